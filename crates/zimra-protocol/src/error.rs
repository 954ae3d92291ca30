//! The one error type of every request.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::IdempotencyKey;

macro_rules! define_error_codes {
    ($(#[doc = $description:literal] $variant:ident = $status:literal $name:literal,)*) => {
        /// The stable cause of an error. New codes go last, because the encoding is positional.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub enum ErrorCode {
            $(#[doc = $description] $variant,)*
        }

        impl ErrorCode {
            /// Every code.
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// Returns the `code` of the problem document.
            pub const fn as_str(self) -> &'static str {
                match self { $(Self::$variant => $name,)* }
            }

            /// Returns the HTTP status.
            pub const fn to_http_status(self) -> u16 {
                match self { $(Self::$variant => $status,)* }
            }

            /// Returns a one-sentence description.
            const fn get_description(self) -> &'static str {
                match self { $(Self::$variant => $description.trim_ascii(),)* }
            }
        }
    };
}

define_error_codes! {
    /// A field is missing or malformed.
    InvalidRequest = 400 "invalid_request",
    /// The cursor is malformed or belongs to another list.
    InvalidCursor = 400 "invalid_cursor",
    /// The token is missing, malformed or revoked.
    Unauthenticated = 401 "unauthenticated",
    /// The handle or password is wrong.
    InvalidCredentials = 401 "invalid_credentials",
    /// The account is not permitted to do this.
    Forbidden = 403 "forbidden",
    /// One of the accounts blocks the other.
    Blocked = 403 "blocked",
    /// An operator suspended the account.
    Suspended = 403 "suspended",
    /// The resource does not exist, or the account may not see it.
    NotFound = 404 "not_found",
    /// Another account has the handle.
    HandleTaken = 409 "handle_taken",
    /// The idempotency key was already used with other content.
    IdempotencyConflict = 409 "idempotency_conflict",
    /// The cursor is outside the retained range, so the list must be loaded again.
    CursorExpired = 410 "cursor_expired",
    /// The request or one of its fields exceeds its size limit.
    TooLarge = 413 "too_large",
    /// The constellation does not cover the location.
    OutsideCoverage = 422 "outside_coverage",
    /// The request would exceed a limit on members, follows or blocks.
    LimitExceeded = 422 "limit_exceeded",
    /// A rate limit refused the request, and nothing was written.
    RateLimited = 429 "rate_limited",
    /// The satellite is overloaded or its disk is full, and nothing was written.
    Overloaded = 503 "overloaded",
    /// The data is temporarily unreachable, and nothing was written.
    Unavailable = 503 "unavailable",
    /// The write may have been saved, and a retry with the same key is safe.
    OutcomeUnknown = 503 "outcome_unknown",
    /// The satellite does not hold the cell's lease; satellites resubmit such requests themselves.
    NotHolder = 503 "not_holder",
    /// The server met a state that it considers impossible.
    Internal = 500 "internal",
}

impl ErrorCode {
    /// Returns whether the same request may succeed later.
    pub const fn is_retryable(self) -> bool {
        matches!(self.to_http_status(), 429 | 503)
    }
}

/// A failed request. It never contains a cell, a secret or a user's text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{}: {detail}", code.as_str())]
pub struct Error {
    /// The stable cause.
    pub code: ErrorCode,
    /// An explanation for developers.
    pub detail: Cow<'static, str>,
    /// The request field that caused the error.
    pub field: Option<Cow<'static, str>>,
    /// The least delay before a retry; 0 leaves it to the client.
    pub retry_after_ms: u32,
    /// Whether no other attempt of the write has been or will be accepted.
    pub is_final: bool,
    /// Whether the satellite has no room for more work of this kind, whichever account asks. Any other
    /// refusal for load concerns only the request's own account or its far cell.
    pub is_shed: bool,
    /// The key of the write that failed, which makes its repeat safe. Only the Rust client sets it.
    #[serde(skip)]
    pub idempotency_key: Option<Box<IdempotencyKey>>,
}

impl Error {
    /// Creates an error without a field or retry delay.
    pub fn new(code: ErrorCode, detail: impl Into<Cow<'static, str>>) -> Self {
        use ErrorCode::{
            HandleTaken, IdempotencyConflict, InvalidRequest, OutsideCoverage, TooLarge,
        };
        // The cause of any other refusal can begin or end between two attempts.
        let is_final = matches!(
            code,
            InvalidRequest | TooLarge | OutsideCoverage | HandleTaken | IdempotencyConflict
        );
        let (detail, is_shed) = (detail.into(), false);
        Self {
            code,
            detail,
            field: None,
            retry_after_ms: 0,
            is_final,
            is_shed,
            idempotency_key: None,
        }
    }

    /// Marks a refusal that its cell has stored, or whose cause is permanent. A token is checked before
    /// the key is looked up, so its refusal may be that of a repeat of an accepted write.
    pub fn into_final(self) -> Self {
        use ErrorCode::{Internal, Suspended, Unauthenticated};
        let is_final = !self.code.is_retryable()
            && !matches!(self.code, Internal | Unauthenticated | Suspended);
        Self { is_final, ..self }
    }

    /// Marks a refusal that the load of the whole satellite has caused.
    pub fn into_shed(self) -> Self {
        Self { is_shed: true, ..self }
    }

    /// Names the field that caused the error.
    pub fn with_field(self, field: impl Into<Cow<'static, str>>) -> Self {
        Self { field: Some(field.into()), ..self }
    }

    /// Replaces the code and its description, and keeps the retry delay.
    pub fn with_code(self, code: ErrorCode) -> Self {
        Self { retry_after_ms: self.retry_after_ms, ..code.into() }
    }

    /// Converts the error of a step that follows a possible commit of its request. A refusal would
    /// say that nothing was stored, so it becomes `OutcomeUnknown`. `NotHolder` restarts the request.
    pub fn into_unknown_outcome(self) -> Self {
        match self.code {
            ErrorCode::NotHolder | ErrorCode::Internal => self,
            _ => self.with_code(ErrorCode::OutcomeUnknown),
        }
    }

    /// Sets the least delay before a retry.
    pub fn with_retry_after(self, delay: Duration) -> Self {
        Self { retry_after_ms: delay.as_millis().try_into().unwrap_or(u32::MAX), ..self }
    }

    /// Returns an error that names `field` unless the length of `text` is within `range_bytes`.
    pub fn check_length(
        field: &'static str,
        text: &str,
        range_bytes: RangeInclusive<usize>,
    ) -> Result<(), Self> {
        let length = text.len();
        if range_bytes.contains(&length) {
            return Ok(());
        }
        let (minimum, maximum) = range_bytes.into_inner();
        let detail = format!("{field} must be {minimum} to {maximum} bytes long, but is {length}");
        Err(Self::new(ErrorCode::InvalidRequest, detail).with_field(field))
    }
}

impl From<ErrorCode> for Error {
    fn from(code: ErrorCode) -> Self {
        Self::new(code, code.get_description())
    }
}
