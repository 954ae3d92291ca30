//! The key that makes a retried write return its first result.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::Error;
use crate::limits::IDEMPOTENCY_KEY_BYTES;

/// An idempotency key. Its text form is preserved exactly.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum IdempotencyKey {
    /// A UUIDv7 in lowercase hyphenated form. Such keys rise with time, so a stream can prove that
    /// one is new without reading the archive.
    TimeOrdered([u8; 16]),
    /// Any other text.
    Text(Box<str>),
}

impl IdempotencyKey {
    /// Returns the time field of a UUIDv7, in milliseconds since the Unix epoch.
    #[inline]
    pub fn get_time_ms(&self) -> Option<u64> {
        match self {
            Self::TimeOrdered(uuid) => Some((u128::from_be_bytes(*uuid) >> 80) as u64),
            Self::Text(_) => None,
        }
    }

    /// Checks the length of a key that arrived in a frame.
    pub fn validate(&self) -> Result<(), Error> {
        match self {
            Self::TimeOrdered(_) => Ok(()),
            Self::Text(text) => Error::check_length("Idempotency-Key", text, IDEMPOTENCY_KEY_BYTES),
        }
    }
}

impl FromStr for IdempotencyKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let key = match Uuid::try_parse(text) {
            Ok(uuid)
                if uuid.get_version_num() == 7
                    && uuid.hyphenated().encode_lower(&mut Uuid::encode_buffer()) == text =>
            {
                Self::TimeOrdered(uuid.into_bytes())
            }
            _ => Self::Text(text.into()),
        };
        key.validate().map(|()| key)
    }
}

impl fmt::Display for IdempotencyKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TimeOrdered(bytes) => Uuid::from_bytes(*bytes).fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_is_preserved() {
        let uuid = "01944f3c-7b1a-7c3d-8e4f-0123456789ab";
        assert!(matches!(uuid.parse(), Ok(IdempotencyKey::TimeOrdered(_))));
        for text in [uuid, &uuid.to_uppercase(), "retry 1"] {
            assert_eq!(text.parse::<IdempotencyKey>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn length_outside_limit_is_refused() {
        for text in [String::new(), "k".repeat(129)] {
            let error = text.parse::<IdempotencyKey>().unwrap_err();
            assert_eq!(error.field.as_deref(), Some("Idempotency-Key"));
        }
    }
}
