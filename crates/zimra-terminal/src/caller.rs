//! [`Caller`]: the credential and idempotency key of an HTTP request, and the call to a satellite.

use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue};
use zimra_client::api::{Operation, Request};
use zimra_client::{Client, ErrorCode, FromResponse, IdempotencyKey, Session, Token};

use crate::extract::get_header;
use crate::problem::{Problem, Result, create_field_problem};
use crate::slow_requests::record_call;

pub(crate) const KEY_HEADER: &str = "Idempotency-Key";
const AUTHORIZATION_HEADER: &str = "Authorization";

/// A write is answered within 2 s, including the HTTP exchange.
const WRITE_TIMEOUT: Duration = Duration::from_millis(1800);
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(4);
/// Password hashes wait in a queue during a login storm.
const PASSWORD_TIMEOUT: Duration = Duration::from_secs(15);

/// The sender of a request that has a well-formed token. Satellites verify the token.
#[derive(Clone)]
pub(crate) struct Caller {
    anonymous: AnonymousCaller,
    token: Token,
}

/// The sender of a request that needs no token.
#[derive(Clone)]
pub(crate) struct AnonymousCaller {
    pub(crate) client: Client,
    idempotency_key: Option<IdempotencyKey>,
}

impl Caller {
    /// Fails unless the request has a key. With a generated key, the sender's retry would duplicate.
    pub(crate) fn require_key(&self) -> Result<()> {
        if self.anonymous.idempotency_key.is_some() {
            return Ok(());
        }
        let reason = "this header is required: send a unique string, preferably a UUIDv7";
        Err(create_field_problem(ErrorCode::InvalidRequest, KEY_HEADER, reason))
    }

    /// Returns a session for a transfer, each of whose requests has the timeout of a read, and the key.
    pub(crate) fn into_session(self) -> (Session, Option<IdempotencyKey>) {
        let AnonymousCaller { client, idempotency_key } = self.anonymous;
        (client.with_timeout(READ_TIMEOUT).create_session(self.token), idempotency_key)
    }

    pub(crate) async fn execute<T: FromResponse>(
        self,
        operation: impl Into<Operation>,
    ) -> Result<T> {
        self.anonymous.execute_with_token(Some(self.token), operation.into()).await
    }
}

impl AnonymousCaller {
    pub(crate) async fn execute<T: FromResponse>(
        self,
        operation: impl Into<Operation>,
    ) -> Result<T> {
        self.execute_with_token(None, operation.into()).await
    }

    async fn execute_with_token<T: FromResponse>(
        self,
        token: Option<Token>,
        operation: Operation,
    ) -> Result<T> {
        let client = self.client.with_timeout(select_timeout(&operation));
        let request = Request { token, idempotency_key: self.idempotency_key, operation };
        let started_at = Instant::now();
        let (result, trace) = client.execute_traced(request).await;
        record_call(started_at.elapsed(), trace);
        Ok(T::from_response(result?)?)
    }
}

impl FromRequestParts<Client> for Caller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, client: &Client) -> Result<Self> {
        let token = require_token(&parts.headers)?;
        Ok(Self { anonymous: AnonymousCaller::from_request_parts(parts, client).await?, token })
    }
}

impl FromRequestParts<Client> for AnonymousCaller {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, client: &Client) -> Result<Self> {
        let key = get_header(&parts.headers, KEY_HEADER)?.filter(|_| !parts.method.is_safe());
        Ok(Self { client: client.clone(), idempotency_key: key.map(str::parse).transpose()? })
    }
}

fn select_timeout(operation: &Operation) -> Duration {
    if operation.hashes_password() {
        PASSWORD_TIMEOUT
    } else if operation.is_write() {
        WRITE_TIMEOUT
    } else {
        READ_TIMEOUT
    }
}

pub(crate) fn require_token(headers: &HeaderMap) -> Result<Token> {
    get_bearer_token(headers).and_then(|text| text.parse().ok()).ok_or_else(|| {
        let reason = "expected `Bearer TOKEN`, with the token of a sign-up or sign-in";
        create_field_problem(ErrorCode::Unauthenticated, AUTHORIZATION_HEADER, reason)
    })
}

/// Returns the token of an `Authorization: Bearer TOKEN` header.
pub fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    parse_bearer_token(headers.get(AUTHORIZATION_HEADER)?)
}

pub(crate) fn parse_bearer_token(authorization: &HeaderValue) -> Option<&str> {
    let (scheme, token) = str::from_utf8(authorization.as_bytes()).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("Bearer").then_some(token.trim())
}
