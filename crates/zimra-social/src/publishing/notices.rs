//! The publishing topics of the outbox, and the notices that other cells commit about them.

use serde::{Deserialize, Serialize};

use zimra_protocol::{AccountKey, CellId};

use super::reconciliation::find_lost_head;
use super::{AuthorHead, BlockNotice, FollowerCount, ReplyLink, blocks, feeds, follows, posts};
use crate::engagement::{self, ActivityBatch, CountsUpdate};
use crate::outbox::DeliveryClass;
use crate::{CellState, Effects};

/// Publishing state whose changes other cells must learn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Topic {
    /// A local author's head, for all follower cells. A version is the sequence number of the
    /// first post whose body those cells have not been sent.
    Head { author_index: u32 },
    /// A local author's head, for one cell that may have missed it.
    MissedHead { author_index: u32, destination: CellId },
    /// The number of local followers of `author`. A version is a [`FollowerCount::head_version`].
    FollowerCount { author: AccountKey },
    /// Whether a local account blocks `target`.
    Block { blocker_index: u32, target: AccountKey },
    /// A local reply, for the cell of its parent.
    Reply(ReplyLink),
    /// Asks `destination` for its [`Self::FollowerCount`] of a local author, after a forced recovery.
    FollowerCountQuery { author_index: u32, destination: CellId },
    /// Likewise, asks the cell of `blocker` for its [`Self::Block`] of a local account.
    BlockQuery { target_index: u32, blocker: AccountKey },
    /// The batch of activity for `destination`. A version is its number.
    Activity { destination: CellId },
    /// The counts of a local author's posts, for all follower cells. A version is that of the first change.
    Counts { author_index: u32 },
    /// A local reply that is deleted, for the cell of its parent.
    DeletedReply(ReplyLink),
}

impl Topic {
    pub(crate) fn get_delivery_class(self) -> DeliveryClass {
        match self {
            Self::Block { .. } => DeliveryClass::Interactive,
            _ => DeliveryClass::Bulk,
        }
    }
}

pub(crate) fn publish_topic(state: &mut CellState, topic: Topic, version: u64) {
    state.outbox.publish_topic(crate::outbox::Topic::Publishing(topic), version);
}

/// What a cell commits about a [`Topic`] of another cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// The head of an author that has followers in the cell.
    Head(AccountKey, AuthorHead),
    /// See [`FollowerCount`].
    FollowerCount(FollowerCount),
    /// See [`BlockNotice`].
    Block(BlockNotice),
    /// A reply to a post of the cell.
    Reply(ReplyLink),
    /// Makes the cell publish this topic of its own.
    Query(Topic),
    /// Activity from this cell.
    Activity(CellId, ActivityBatch),
    /// The counts of an author's posts.
    Counts(AccountKey, Vec<CountsUpdate>),
    /// A deleted reply to a post of the cell.
    DeletedReply(ReplyLink),
}

/// Returns the notice that covers the versions of `topic` from `first_version` on, and the cells
/// that must commit it.
pub fn build_notice(state: &CellState, topic: Topic, first_version: u64) -> (Notice, Vec<CellId>) {
    let publishing = &state.publishing;
    let to_key = |index| AccountKey { cell: state.cell, index };
    let build_head = |index| {
        let head = find_lost_head(state, index).unwrap_or_else(|| publishing.get_head(index));
        Notice::Head(to_key(index), head)
    };
    match topic {
        Topic::Head { author_index } => {
            (build_head(author_index), publishing.list_follower_cells(author_index))
        }
        Topic::MissedHead { author_index, destination } => {
            (build_head(author_index), vec![destination])
        }
        Topic::FollowerCount { author } => {
            let count = follows::count_followers(state, author, first_version);
            (Notice::FollowerCount(count), vec![author.cell])
        }
        Topic::Block { blocker_index, target } => {
            let is_deleted = state.accounts.get(blocker_index).is_some_and(|it| it.is_deleted());
            let notice = publishing.blocks.build_notice(
                to_key(blocker_index),
                target,
                is_deleted,
                state.clock.get_rules(),
            );
            (Notice::Block(notice), vec![target.cell])
        }
        Topic::Activity { destination } => (
            Notice::Activity(state.cell, state.engagement.get_batch(destination)),
            vec![destination],
        ),
        Topic::Counts { author_index } => {
            let mut cells = publishing.list_follower_cells(author_index);
            cells.extend((!cells.contains(&state.cell)).then_some(state.cell));
            let counts = engagement::list_changed_counts(state, author_index, first_version);
            (Notice::Counts(to_key(author_index), counts), cells)
        }
        Topic::Reply(link) => (Notice::Reply(link), vec![link.parent.author.cell]),
        Topic::DeletedReply(link) => (Notice::DeletedReply(link), vec![link.parent.author.cell]),
        Topic::FollowerCountQuery { author_index, destination } => (
            Notice::Query(Topic::FollowerCount { author: to_key(author_index) }),
            vec![destination],
        ),
        Topic::BlockQuery { target_index, blocker } => {
            let topic = Topic::Block { blocker_index: blocker.index, target: to_key(target_index) };
            (Notice::Query(topic), vec![blocker.cell])
        }
    }
}

pub(crate) fn apply_notices(state: &mut CellState, notices: Vec<Notice>, effects: &mut Effects) {
    let mut heads = Vec::with_capacity(notices.len());
    for notice in notices {
        match notice {
            Notice::Head(author, head) => heads.push((author, head)),
            Notice::FollowerCount(count) => follows::record_follower_count(state, count),
            Notice::Block(notice) => blocks::record_block(state, notice, effects),
            Notice::Reply(link) => posts::record_reply_link(state, link, effects),
            Notice::DeletedReply(link) => super::reply_removal::queue_removal(state, link, effects),
            Notice::Activity(source, batch) => {
                engagement::apply_batch(state, source, batch, effects)
            }
            Notice::Counts(author, updates) => engagement::apply_updates(state, author, &updates),
            Notice::Query(topic) => publish_topic(state, topic, 0),
        }
    }
    feeds::expand_heads(state, &heads, effects);
}
