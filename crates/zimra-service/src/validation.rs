//! Checks of request fields. Each error names its field.

use zimra_protocol::limits::{HANDLE_BYTES, MAX_PAGE_ITEMS, MAX_TEXT_BYTES};
use zimra_protocol::{AccountKey, Cursor, CursorKind, Error, ErrorCode, IdempotencyKey};

use crate::Service;

pub(crate) fn create_field_error(field: &'static str, detail: impl Into<String>) -> Error {
    Error::new(ErrorCode::InvalidRequest, detail.into()).with_field(field)
}

/// Checks the text of a post or message.
pub(crate) fn check_text(text: &str) -> Result<(), Error> {
    check_size("text", text, MAX_TEXT_BYTES)?;
    Error::check_length("text", text, 1..=MAX_TEXT_BYTES)
}

/// Returns `TooLarge` if `text` is longer than `max_bytes`.
pub(crate) fn check_size(field: &'static str, text: &str, max_bytes: usize) -> Result<(), Error> {
    if text.len() <= max_bytes {
        return Ok(());
    }
    let detail = format!("{field} must be at most {max_bytes} bytes long, but is {}", text.len());
    Err(Error::new(ErrorCode::TooLarge, detail).with_field(field))
}

/// Fails if the list in `field` has more than `max_count` items.
pub(crate) fn check_item_count(
    field: &'static str,
    count: usize,
    max_count: usize,
) -> Result<(), Error> {
    let detail = || format!("{field} must have at most {max_count} items, but has {count}");
    (count <= max_count).then_some(()).ok_or_else(|| create_field_error(field, detail()))
}

/// Returns the number of items of a page.
pub(crate) fn check_limit(limit: u32) -> Result<usize, Error> {
    if (1..=MAX_PAGE_ITEMS).contains(&limit) {
        return Ok(limit as usize);
    }
    Err(create_field_error("limit", format!("limit must be 1 to {MAX_PAGE_ITEMS}, but is {limit}")))
}

/// Returns the key of a write that a retry would otherwise duplicate.
pub(crate) fn require_key(key: Option<&IdempotencyKey>) -> Result<&IdempotencyKey, Error> {
    key.ok_or_else(|| {
        let detail = "this write requires an Idempotency-Key, preferably a UUIDv7";
        create_field_error("Idempotency-Key", detail)
    })
}

/// Returns `handle` in lowercase and without surrounding whitespace.
pub(crate) fn normalize_handle(handle: &str) -> Result<String, Error> {
    let handle = handle.trim();
    if !handle.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
        return Err(create_field_error("handle", "handle may contain only a-z, 0-9 and _"));
    }
    Error::check_length("handle", handle, HANDLE_BYTES)?;
    Ok(handle.to_ascii_lowercase())
}

/// Returns the position of `cursor`, the value of `field`, in the list `kind` of `owner`.
pub(crate) fn decrypt_cursor(
    service: &Service,
    kind: CursorKind,
    owner: AccountKey,
    cursor: Cursor,
    field: &'static str,
) -> Result<u64, Error> {
    let position = service.shared.cipher.decrypt_cursor(kind, owner, cursor);
    position.map_err(|code| Error::from(code).with_field(field))
}
