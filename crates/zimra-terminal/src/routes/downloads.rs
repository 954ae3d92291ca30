//! Downloads of files, with the ranges and conditions of RFC 9110.

use std::ops::Range;

use axum::http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use headers::{ETag, HeaderMapExt, IfMatch, IfNoneMatch};
use zimra_client::api::Media;
use zimra_client::{ErrorCode, MediaId};

use super::media::FileContent;
use crate::caller::Caller;
use crate::extract::{Path, get_header};
use crate::problem::{Problem, Result};

/// If a browser opens a file as a document, that has no script, and an origin of its own.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; sandbox";

/// One range of a `Range` header.
#[derive(Debug, PartialEq, Eq)]
enum RangeRequest {
    Offsets(Range<u32>),
    /// This many bytes at the end.
    Suffix(u32),
}

/// Returns `None` for anything but one valid range of bytes, which RFC 9110 lets a server ignore.
fn parse_range(text: &str) -> Option<RangeRequest> {
    let (first, last) = text.trim().strip_prefix("bytes=")?.trim().split_once('-')?;
    let parse_offset = |text: &str| Some(text.parse::<u64>().ok()?.try_into().unwrap_or(u32::MAX));
    if first.is_empty() {
        return parse_offset(last).map(RangeRequest::Suffix);
    }
    let (first, last) =
        (parse_offset(first)?, if last.is_empty() { u32::MAX } else { parse_offset(last)? });
    (first <= last).then(|| RangeRequest::Offsets(first..last.saturating_add(1)))
}

/// Returns a file, or the one range of it that a `Range` header names.
#[utoipa::path(
    get, path = "/v1/media/{id}", tag = "media",
    params(("Range" = Option<String>, Header, nullable = false, example = "bytes=0-1023")),
    responses(
        (status = OK, description = "The file, with the `Content-Type` of its upload.",
            content((FileContent = "application/octet-stream"), (FileContent = "*/*"))),
        (status = PARTIAL_CONTENT, description = "The range.",
            content((FileContent = "application/octet-stream"), (FileContent = "*/*"))),
        (status = NOT_MODIFIED, description = "The file of `If-None-Match` still exists."),
    )
)]
pub(super) async fn download_media(
    method: Method,
    caller: Caller,
    Path(media_id): Path<MediaId>,
    request_headers: HeaderMap,
) -> Result<Response> {
    let (session, entity_tag) = (caller.into_session().0, format!("\"{media_id}\""));
    let get_media = async || session.download_media(media_id, 0..0).await.map(|(media, _)| media);
    let cache_headers =
        [(header::ETAG, &*entity_tag), (header::CACHE_CONTROL, "private, no-cache")];
    let current_tag: ETag = entity_tag.parse().expect("an id has no quotation mark");
    if request_headers
        .typed_get::<IfMatch>()
        .is_some_and(|it| !it.precondition_passes(&current_tag))
    {
        get_media().await?;
        let detail = format!("If-Match lacks the file's ETag, which is {entity_tag}");
        let code = ErrorCode::InvalidRequest.as_str();
        return Err(Problem::new(StatusCode::PRECONDITION_FAILED, code, detail.into()));
    }
    let cached_tags = request_headers.typed_get::<IfNoneMatch>();
    if cached_tags.is_some_and(|it| !it.precondition_passes(&current_tag)) {
        get_media().await?;
        return Ok((StatusCode::NOT_MODIFIED, cache_headers).into_response());
    }
    if method == Method::HEAD {
        let media = get_media().await?;
        let length = [(header::CONTENT_LENGTH, media.byte_count)];
        return Ok((cache_headers, list_file_headers(&media), length, ()).into_response());
    }
    // Only the strong tag matches, because a file has no date (RFC 9110, 13.1.5).
    let is_range_current = request_headers.get(header::IF_RANGE).is_none_or(|it| *it == entity_tag);
    let range = get_header(&request_headers, "Range")?.filter(|_| is_range_current);
    let range = match range.and_then(parse_range) {
        Some(RangeRequest::Offsets(range)) => Some(range),
        Some(RangeRequest::Suffix(length)) => {
            Some(get_media().await?.byte_count.saturating_sub(length)..u32::MAX)
        }
        None => None,
    };
    let (media, content) =
        session.download_media(media_id, range.clone().unwrap_or(0..u32::MAX)).await?;
    let (headers, byte_count) = (list_file_headers(&media), media.byte_count);
    let Some(Range { start, .. }) = range else {
        return Ok((cache_headers, headers, content).into_response());
    };
    let (offsets, mut response) = if content.is_empty() {
        let detail = format!("Range starts at {start}, but the file has {byte_count} bytes");
        let (status, code) =
            (StatusCode::RANGE_NOT_SATISFIABLE, ErrorCode::InvalidRequest.as_str());
        ("*".to_owned(), Problem::new(status, code, detail.into()).into_response())
    } else {
        let offsets = format!("{start}-{}", start as usize + content.len() - 1);
        (offsets, (StatusCode::PARTIAL_CONTENT, cache_headers, headers, content).into_response())
    };
    let value = HeaderValue::try_from(format!("bytes {offsets}/{byte_count}"));
    response.headers_mut().insert(header::CONTENT_RANGE, value.expect("the value is ASCII"));
    Ok(response)
}

fn list_file_headers(media: &Media) -> [(HeaderName, &'static str); 4] {
    let content_type = media.media_type.as_str();
    let is_document = content_type.starts_with("application/");
    [
        (header::CONTENT_TYPE, content_type),
        (header::CONTENT_DISPOSITION, if is_document { "attachment" } else { "inline" }),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::ACCEPT_RANGES, "bytes"),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_valid_range_of_bytes_is_parsed() {
        assert_eq!(parse_range("bytes=0-0"), Some(RangeRequest::Offsets(0..1)));
        assert_eq!(parse_range("bytes=5-"), Some(RangeRequest::Offsets(5..u32::MAX)));
        assert_eq!(parse_range("bytes=5-99999999999"), Some(RangeRequest::Offsets(5..u32::MAX)));
        assert_eq!(parse_range("bytes=-5"), Some(RangeRequest::Suffix(5)));
        for text in ["bytes=5-4", "bytes=0-1,3-4", "bytes=-", "items=0-1", "bytes=a-"] {
            assert_eq!(parse_range(text), None, "{text}");
        }
    }
}
