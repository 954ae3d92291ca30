//! Bounds the tail of a partition whose records arrive faster than the archive stores them.

use zimra_protocol::{AccountKey, Error, ErrorCode};
use zimra_social::streams::StreamKey;

use crate::{RETRY_DELAY, Service};

/// A partition whose tail has this size refuses messages and posts.
pub(super) const APPEND_LIMIT_BYTES: usize = 192 * 1024 * 1024;
/// Other writes add at most small records, so a user can sign out, block and delete up to this size.
pub(super) const WRITE_LIMIT_BYTES: usize = 256 * 1024 * 1024;

/// Fails with `Overloaded` if `stream` takes no new message or post.
pub(crate) fn check_append_capacity(service: &Service, stream: StreamKey) -> Result<(), Error> {
    match stream {
        // A link belongs to a reply that is already stored.
        StreamKey::Replies(_) => Ok(()),
        _ => check_tail_size(service, stream, APPEND_LIMIT_BYTES),
    }
}

/// Fails with `Overloaded` if the partition of `account` takes no write of any kind.
pub(crate) fn check_write_capacity(service: &Service, account: AccountKey) -> Result<(), Error> {
    check_tail_size(service, StreamKey::Posts(account), WRITE_LIMIT_BYTES)
}

fn check_tail_size(service: &Service, stream: StreamKey, limit_bytes: usize) -> Result<(), Error> {
    let Some(state) = service.host.peek_cell(stream.get_home_cell()) else { return Ok(()) };
    let partition = state.streams.get_partition(stream.to_id().get_partition());
    if partition.is_some_and(|partition| partition.tail_bytes >= limit_bytes) {
        let detail =
            format!("the cell has {limit_bytes} bytes of records that wait for the archive");
        return Err(Error::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_DELAY));
    }
    Ok(())
}
