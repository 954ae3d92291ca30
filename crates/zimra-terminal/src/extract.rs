//! Extractors whose rejections are problem documents that name the field.

use std::fmt::Display;
use std::str::FromStr;

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, RawPathParams, Request};
use axum::http::HeaderMap;
use axum::http::request::Parts;
use futures::StreamExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use zimra_client::ErrorCode;
use zimra_protocol::limits::MAX_REQUEST_BYTES;

use crate::caller::require_token;
use crate::memory_allowances::{MAX_UNCOUNTED_BYTES, MemoryAllowances};
use crate::problem::{Problem, Result, create_field_problem};

const BODY_FIELD: &str = "body";
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A JSON object. An empty body and `null` are the empty object. `Content-Type` is ignored, because `curl -d`
/// sends a form type; that permits no cross-site request forgery, since there are no cookies.
/// `T` denies unknown fields, because the write would otherwise succeed and lose them.
pub(crate) struct Body<T>(pub(crate) T);

/// The body of a write that has no fields.
pub(crate) type EmptyBody = Body<NoFields>;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoFields {}

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        parse_body(&read_body(request, MAX_REQUEST_BYTES).await?).map(Self)
    }
}

/// Returns the body of `request`, which may have `limit_bytes`. One over [`MAX_UNCOUNTED_BYTES`] counts in
/// an allowance until it is dropped, with its declared length, or else with the limit.
pub(crate) async fn read_body(request: Request, limit_bytes: usize) -> Result<Bytes> {
    let (parts, body) = request.into_parts();
    let length = get_header(&parts.headers, "Content-Length")?;
    let declared_bytes = length.and_then(|text| text.parse::<usize>().ok());
    let (mut chunks, mut content, mut reservation) = (body.into_data_stream(), Vec::new(), None);
    let mut chunk = Bytes::new();
    loop {
        // The declared length is checked first, because a slow link takes minutes for the limit.
        let size_bytes = declared_bytes.unwrap_or(0).max(content.len() + chunk.len());
        if size_bytes > limit_bytes {
            let reason = format!("exceeds the limit of {limit_bytes} bytes");
            return Err(create_field_problem(ErrorCode::TooLarge, BODY_FIELD, reason));
        }
        if size_bytes > MAX_UNCOUNTED_BYTES && reservation.is_none() {
            let allowances = parts.extensions.get::<MemoryAllowances>();
            let allowances = allowances.expect("the middleware adds the extension");
            let reserved_bytes = declared_bytes.unwrap_or(limit_bytes);
            let token = require_token(&parts.headers).ok();
            reservation = Some(allowances.reserve_bytes(token, reserved_bytes).await?);
            content.reserve_exact(reserved_bytes.saturating_sub(content.len()));
        }
        content.extend_from_slice(&chunk);
        drop(chunk);
        match chunks.next().await {
            Some(next) => chunk = next.map_err(|error| create_syntax_problem(BODY_FIELD, error))?,
            None => break,
        }
    }
    Ok(match reservation {
        Some(reservation) => reservation.attach_content(content.into()),
        None => content.into(),
    })
}

fn parse_body<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let json = match bytes.strip_prefix(BYTE_ORDER_MARK).unwrap_or(bytes).trim_ascii() {
        [] if bytes.is_empty() => b"{}",
        b"null" => b"{}",
        // serde would also read a struct from an array.
        json @ [b'{', ..] => json,
        _ => return Err(create_syntax_problem(BODY_FIELD, "expected a JSON object")),
    };
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let value = serde_path_to_error::deserialize(&mut deserializer)
        .map_err(|error| create_syntax_problem(&find_field(&error, BODY_FIELD), error.inner()))?;
    deserializer.end().map_err(|error| create_syntax_problem(BODY_FIELD, error))?;
    Ok(value)
}

/// The query string. Unknown parameters are ignored.
pub(crate) struct Query<T>(pub(crate) T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let pairs = form_urlencoded::parse(parts.uri.query().unwrap_or_default().as_bytes());
        let result = serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs));
        result.map(Self).map_err(|error| match find_field(&error, "query").as_str() {
            field @ ("cursor" | "since") => {
                create_field_problem(ErrorCode::InvalidCursor, field, error.inner())
            }
            field => create_syntax_problem(field, error.inner()),
        })
    }
}

/// The path parameter at `INDEX`. Ids are opaque, so a malformed one is simply not found.
pub(crate) struct Path<T, const INDEX: usize = 0>(pub(crate) T);

impl<T, S, const INDEX: usize> FromRequestParts<S> for Path<T, INDEX>
where
    T: FromStr<Err: Display>,
    S: Send + Sync,
{
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let parameters = RawPathParams::from_request_parts(parts, state)
            .await
            .map_err(|rejection| create_field_problem(ErrorCode::NotFound, "path", rejection))?;
        let (name, value) = parameters.iter().nth(INDEX).expect("the route has this parameter");
        value
            .parse()
            .map(Self)
            .map_err(|error| create_field_problem(ErrorCode::NotFound, name, error))
    }
}

/// Returns the value of the header `name`, which must be UTF-8.
pub(crate) fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>> {
    let value = headers.get(name).map(|value| str::from_utf8(value.as_bytes()));
    value.transpose().map_err(|error| create_syntax_problem(name, error))
}

/// Creates an `invalid_request` problem about `field`.
pub(crate) fn create_syntax_problem(field: &str, reason: impl Display) -> Problem {
    create_field_problem(ErrorCode::InvalidRequest, field, reason)
}

/// Returns the top-level field that caused `error`, or `container` if there is none.
fn find_field(error: &serde_path_to_error::Error<impl Display>, container: &str) -> String {
    if let Some(serde_path_to_error::Segment::Map { key }) = error.path().iter().next() {
        return key.clone();
    }
    // serde raises these errors at the container, and names the field only in the message.
    let message = error.inner().to_string();
    let remainder = ["missing field `", "duplicate field `"]
        .iter()
        .find_map(|prefix| message.strip_prefix(prefix)?.split_once('`'));
    remainder.map_or(container, |(field, _)| field).to_owned()
}

/// Reads an optional sequence number, whose schema is `int64`.
pub(crate) fn deserialize_sequence<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> std::result::Result<Option<u64>, D::Error> {
    let sequence: Option<i64> = serde::Deserialize::deserialize(deserializer)?;
    let convert =
        |it| u64::try_from(it).map_err(|_| serde::de::Error::custom("must not be negative"));
    sequence.map(convert).transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn body_of_only_whitespace_is_refused() {
        let is_accepted = |body: &str| parse_body::<serde_json::Value>(body.as_bytes()).is_ok();
        assert_eq!(["", "\x0c", "\r\n", " {}\r\n"].map(is_accepted), [true, false, false, true]);
    }
}
