//! Problem documents for the requests that hyper would refuse itself.
//!
//! hyper answers those with a head alone, and offers no hook. In HTTP/1 that is the only output while
//! no response of the router is unsent, so only such output is read here, and never a user's bytes.
//! HTTP/2 output has compression and flow control state, so there hyper gets a higher limit instead.

use axum::extract::Request;
use axum::http::{StatusCode, Version};
use axum::response::IntoResponse;
use zimra_client::ErrorCode;

use crate::problem::{CONTENT_TYPE, Problem};
use crate::slow_requests::{REQUEST_ID_HEADER, generate_request_id};

const EMPTY_BODY_HEADER: &str = "\r\ncontent-length: 0\r\n";
const MAX_HEADER_LIST_BYTES: usize = 16 * 1024;
/// hyper decodes an HTTP/2 header list up to this size.
pub(crate) const MAX_DECODED_HEADER_BYTES: u32 = 256 * 1024;
/// RFC 9113, 6.5.2.
const FIELD_OVERHEAD_BYTES: usize = 32;

/// Refuses an HTTP/2 `request` whose URL and headers exceed [`MAX_HEADER_LIST_BYTES`].
pub(crate) async fn check_header_size(request: Request) -> Result<Request, impl IntoResponse> {
    let fields = request.headers().iter();
    let sizes =
        fields.map(|(name, value)| name.as_str().len() + value.len() + FIELD_OVERHEAD_BYTES);
    if request.version() == Version::HTTP_2
        && request.uri().to_string().len() + sizes.sum::<usize>() > MAX_HEADER_LIST_BYTES
    {
        let (status, code) = (StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, ErrorCode::TooLarge);
        let problem =
            Problem::new(status, code.as_str(), "the URL and headers exceed 16 KiB".into());
        return Err(([(REQUEST_ID_HEADER, generate_request_id())], problem));
    }
    Ok(request)
}

/// Returns the response that replaces `output`, which must be hyper's own, if that is an error.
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
    let headers = format!(
        "\r\n{REQUEST_ID_HEADER}: {}\r\ncontent-type: {CONTENT_TYPE}\r\ncontent-length: {}\r\n",
        generate_request_id(),
        body.len()
    );
    Some((head.replacen(EMPTY_BODY_HEADER, &headers, 1) + &body).into_bytes())
}
