//! Problem documents for the HTTP/1 requests that hyper cannot parse.
//!
//! hyper answers those itself, with a head alone, and offers no hook. Every error of the router has a
//! body, and no body contains a raw CRLF, so such a head identifies itself in the output.

use axum::http::StatusCode;
use zimra_client::ErrorCode;

use crate::problem::{CONTENT_TYPE, Problem};

const EMPTY_BODY_HEADER: &str = "\r\ncontent-length: 0\r\n";

/// Returns the response that replaces `output`, if that is hyper's own error.
pub(crate) fn add_problem_document(output: &[u8]) -> Option<Vec<u8>> {
    if !output.starts_with(b"HTTP/1.1 4") || !output.ends_with(b"\r\n\r\n") {
        return None;
    }
    let head = str::from_utf8(output).ok().filter(|head| head.contains(EMPTY_BODY_HEADER))?;
    let status: StatusCode = head.split(' ').nth(1)?.parse().ok()?;
    let (code, detail) = match status {
        StatusCode::BAD_REQUEST => {
            (ErrorCode::InvalidRequest, "the request line or a header is malformed")
        }
        StatusCode::URI_TOO_LONG => (ErrorCode::TooLarge, "the URL exceeds 64 KiB"),
        StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE => {
            (ErrorCode::TooLarge, "the request's head exceeds 100 headers or 64 KiB")
        }
        _ => return None,
    };
    let body = serde_json::to_string(&Problem::new(status, code.as_str(), detail.into())).ok()?;
    let headers = format!("\r\ncontent-type: {CONTENT_TYPE}\r\ncontent-length: {}\r\n", body.len());
    Some((head.replacen(EMPTY_BODY_HEADER, &headers, 1) + &body).into_bytes())
}
