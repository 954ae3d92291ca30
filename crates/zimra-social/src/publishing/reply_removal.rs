//! Removes a reply from the list of its parent. The reply stays among its author's posts.

use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, ErrorCode, PostKey};

use crate::CellState;
use crate::streams::StreamKey;

/// Replaces the link with this number in a post's reply list with a tombstone, which keeps a repeated
/// notice from adding the link again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveReplyLink(pub PostKey, pub u64);

pub(super) fn remove_link(
    state: &mut CellState,
    &RemoveReplyLink(parent, sequence): &RemoveReplyLink,
) -> Result<(), Error> {
    let stream = StreamKey::Replies(parent);
    if !state.streams.has_record(stream, sequence) {
        // The list's header was evicted after the handler had restored it.
        return Err(ErrorCode::Unavailable.into());
    }
    state.streams.delete_record(stream, sequence);
    Ok(())
}
