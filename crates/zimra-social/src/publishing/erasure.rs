//! Erases the posts and follows of a deleted account, in steps of about a millisecond.

use serde::{Deserialize, Serialize};
use zimra_protocol::AccountKey;

use super::follows::remove_follow;
use crate::CellState;
use crate::streams::StreamKey;

const STEP_POST_COUNT: usize = 256;
/// Removing a follow scans the feed's sources.
const STEP_FOLLOW_COUNT: usize = 32;

/// Makes this cell refuse further messages between a deleted account and `peer`, as after a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseDirect {
    /// The deleted account.
    pub account: AccountKey,
    /// The other member of the direct conversation. One of the two belongs to the cell.
    pub peer: AccountKey,
}

/// Erases the newest posts of `author` up to `last_sequence`, and returns the next one, or 0. The
/// author's head is hidden, so no feed needs to learn of each.
pub(crate) fn erase_posts(state: &mut CellState, author: AccountKey, last_sequence: u32) -> u32 {
    let find_post = super::build_post_finder(state, author);
    let mut sequence = find_post(last_sequence);
    for _ in 0..STEP_POST_COUNT {
        if sequence > 0 {
            state.streams.delete_record(StreamKey::Posts(author), sequence.into());
            sequence = find_post(sequence - 1);
        }
    }
    sequence
}

/// Removes some follows of `follower`, and returns whether more may remain.
pub(crate) fn erase_follows(state: &mut CellState, follower: AccountKey) -> bool {
    let sources = state.publishing.feeds.get_feed(follower.index).list_active_sources();
    let authors = sources.map(|(_, source)| source.author).filter(|&author| author != follower);
    let authors = Vec::from_iter(authors.take(STEP_FOLLOW_COUNT));
    authors.iter().for_each(|&author| remove_follow(state, follower.index, author));
    authors.len() == STEP_FOLLOW_COUNT
}

pub(super) fn close_direct(state: &mut CellState, CloseDirect { account, peer }: CloseDirect) {
    let (local, other) = if peer.cell == state.cell { (peer, account) } else { (account, peer) };
    state.publishing.blocks.insert_permanent_block(local.index, other, state.clock.get_rules());
    if other.cell == state.cell {
        state.publishing.blocks.insert_permanent_block(other.index, local, state.clock.get_rules());
    }
}
