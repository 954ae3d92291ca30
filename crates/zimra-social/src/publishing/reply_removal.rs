//! Removes a reply from the list and the count of its parent, when it is deleted or the parent's author removes it.
//!
//! Safety argument: both causes only queue the link, and the holder takes one attempt at a time for each.
//! The count falls only as a live link becomes a tombstone, so a reply leaves it once for any causes and repeats.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, PostKey, Timestamp};

use super::{Effect, ReplyLink};
use crate::engagement::{Omission, RecordOmissions};
use crate::streams::StreamKey;
use crate::{CellState, Effects, engagement};

/// Queues the removal of a link. From then on, no page has its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveReplyLink(pub ReplyLink);

/// Replaces a queued link with a tombstone, which keeps a repeated notice from adding it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseReplyLink {
    /// The link.
    pub link: ReplyLink,
    /// Its number in the list, unless the holder has read its tombstone.
    pub sequence: Option<u64>,
}

/// Lists the replies to `parent` whose links are queued.
pub fn list_removed_replies(state: &CellState, parent: PostKey) -> BTreeSet<PostKey> {
    let reply = PostKey { author: AccountKey { cell: CellId(0), index: 0 }, sequence: 0 };
    let links =
        state.removed_reply_links.range(ReplyLink { parent, reply, created_at: Timestamp(0) }..);
    links.map_while(|(link, ())| (link.parent == parent).then_some(link.reply)).collect()
}

/// The removal also omits the reply's notification, even one that has yet to arrive.
pub(super) fn remove_reply(state: &mut CellState, link: ReplyLink, effects: &mut Effects) {
    let (index, added) = (link.parent.author.index, vec![Omission::RemovedReply(link.reply)]);
    engagement::record_omissions(state, RecordOmissions { index, added, ..Default::default() });
    queue_removal(state, link, effects);
}

pub(super) fn queue_removal(state: &mut CellState, link: ReplyLink, effects: &mut Effects) {
    state.removed_reply_links.insert(link, ());
    effects.push(crate::Effect::Publishing(Effect::ReplyRemovalPending));
}

pub(super) fn erase_link(
    state: &mut CellState,
    EraseReplyLink { link, sequence }: EraseReplyLink,
    effects: &mut Effects,
) {
    let stream = StreamKey::Replies(link.parent);
    // The list's header can be evicted after the holder has restored it, which needs another attempt.
    if sequence.is_none_or(|it| state.streams.has_record(stream, it))
        && state.removed_reply_links.remove(&link).is_some()
        && sequence.is_some_and(|it| state.streams.delete_record(stream, it))
    {
        engagement::record_link(state, link.parent, -1, effects);
    }
}
