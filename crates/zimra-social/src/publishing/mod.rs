//! Posts, follows, blocks and feeds.
//!
//! An author's cell stores the posts, an [`AuthorHead`] that summarizes them, and one follower
//! count for each cell that has followers. It sends every new head to those cells, which expand it
//! into the [`Feed`] of each follower. Feeds hold references only.

mod author;
mod blocks;
mod feed;
mod feeds;
mod follower_index;
mod follows;
mod head;
mod import;
mod packed_rows;
mod posts;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, Error};

pub use author::Author;
pub use blocks::{BlockNotice, Blocks, SetBlocked};
pub use feed::{BACKFILL_POST_COUNT, Feed, FeedPage, FeedRange, PostVersion, Source};
pub use feeds::{DeliverHead, Feeds, FinishExpansion, PendingExpansion};
pub use follower_index::Follower;
pub use follows::{FollowerCount, SetFollowing, SetFollowingV1};
pub use head::AuthorHead;
pub(crate) use import::import_batch;
pub(crate) use posts::handle_display_name_changed;
pub use posts::{AppendReplyLink, CreatePost, DeletePost, FinishReplyLink, PostContent, ReplyLink};

use crate::checkpoint::checkpoint_fields;
use crate::outbox::DeliveryClass;
use crate::recovery::SKIPPED_POSITION_COUNT;
use crate::streams::AppendOutcome;
use crate::{CellState, DenseTable, Effects, Table, define_requests};
use feed::FormerEntries;

/// The publishing state of one cell. Tables by account index end at the last account that wrote.
#[derive(Default)]
pub struct Publishing {
    /// The accounts as authors.
    pub authors: DenseTable<Author>,
    /// The accounts as readers.
    pub feeds: Feeds,
    /// The blocks by and of the cell's accounts.
    pub blocks: Blocks,
    /// Heads with too many followers for one command, which the holder delivers in steps.
    pub pending_expansions: Table<AccountKey, PendingExpansion>,
    /// The highest [`PendingExpansion::version`].
    expansion_version: u64,
    /// Reply links that may be duplicates of archived ones, which the holder checks and appends.
    pub pending_reply_links: Table<ReplyLink, ()>,
    /// Rises with every follow and unfollow in the cell.
    follow_version: u64,
}

checkpoint_fields!(Publishing {
    authors,
    feeds,
    blocks,
    pending_expansions,
    expansion_version,
    pending_reply_links,
    follow_version,
});

/// The counts that a profile shows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProfileCounts {
    /// The sum of the counts that follower cells have reported.
    pub follower_count: u64,
    /// The number of accounts followed.
    pub following_count: u32,
    /// The number of posts that are not deleted.
    pub post_count: u32,
}

impl Publishing {
    /// Returns the counts of the local account `index`.
    pub fn get_counts(&self, index: u32) -> ProfileCounts {
        self.authors.get(index).map(Author::get_counts).unwrap_or_default()
    }

    /// Returns the head of the local account `index`.
    pub fn get_head(&self, index: u32) -> AuthorHead {
        self.authors.get(index).map(|author| author.head.clone()).unwrap_or_default()
    }

    /// Returns whether the local account `follower` follows `author`.
    pub fn is_following(&self, follower: AccountKey, author: AccountKey) -> bool {
        follower != author
            && self.feeds.get_feed(follower.index).find_active_source(author).is_some()
    }

    /// Returns whether the local account `index` blocks `other`.
    pub fn is_blocking(&self, index: u32, other: AccountKey) -> bool {
        self.blocks.is_blocking(index, other)
    }

    /// Returns whether the local account `index` blocks `other` or is blocked by it.
    pub fn is_blocked_between(&self, index: u32, other: AccountKey) -> bool {
        self.blocks.is_blocking(index, other) || self.blocks.is_blocked_by(index, other)
    }

    pub(crate) fn skip_versions(&mut self) {
        self.follow_version += SKIPPED_POSITION_COUNT;
        self.blocks.version += SKIPPED_POSITION_COUNT;
    }
}

define_requests! {
    Publishing: Command -> Outcome {
        CreatePost -> AppendOutcome,
        DeletePost -> (),
        AppendReplyLink -> AppendOutcome,
        FinishReplyLink -> (),
        SetFollowingV1 -> (),
        SetBlocked -> (),
        DeliverHead -> (),
        FinishExpansion -> (),
        SetFollowing -> (),
    }
}

/// A change on which the holder acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// `pending_expansions` has a new head.
    ExpansionPending,
    /// `pending_reply_links` has a new link.
    ReplyLinkPending,
}

pub(crate) fn apply_command(state: &mut CellState, command: Command) -> Result<Outcome, Error> {
    Ok(match command {
        Command::CreatePost(command) => Outcome::CreatePost(posts::create_post(state, command)?),
        Command::AppendReplyLink(AppendReplyLink(append)) => {
            Outcome::AppendReplyLink(state.streams.append_record(append, Ok(()))?)
        }
        Command::SetFollowing(command) => {
            Outcome::SetFollowing(follows::set_following(state, command, FormerEntries::Replace)?)
        }
        Command::SetFollowingV1(SetFollowingV1(command)) => {
            Outcome::SetFollowingV1(follows::set_following(state, command, FormerEntries::Restore)?)
        }
        Command::SetBlocked(command) => {
            blocks::set_blocked(state, command).map(Outcome::SetBlocked)?
        }
        Command::DeletePost(command) => {
            posts::delete_post(state, command);
            Outcome::DeletePost(())
        }
        Command::FinishReplyLink(FinishReplyLink(link)) => {
            state.publishing.pending_reply_links.remove(&link);
            Outcome::FinishReplyLink(())
        }
        Command::DeliverHead(command) => {
            feeds::deliver_head(&mut state.publishing, &command);
            Outcome::DeliverHead(())
        }
        Command::FinishExpansion(command) => {
            feeds::finish_expansion(&mut state.publishing, command);
            Outcome::FinishExpansion(())
        }
    })
}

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
}

impl Topic {
    pub(crate) fn get_delivery_class(self) -> DeliveryClass {
        match self {
            Self::Block { .. } => DeliveryClass::Interactive,
            _ => DeliveryClass::Bulk,
        }
    }
}

fn publish_topic(state: &mut CellState, topic: Topic, version: u64) {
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
}

/// Returns the notice that covers the versions of `topic` from `first_version` on, and the cells
/// that must commit it.
pub fn build_notice(state: &CellState, topic: Topic, first_version: u64) -> (Notice, Vec<CellId>) {
    let publishing = &state.publishing;
    let to_key = |index| AccountKey { cell: state.cell, index };
    let build_head = |index| Notice::Head(to_key(index), publishing.get_head(index));
    match topic {
        Topic::Head { author_index } => {
            let author = publishing.authors.get(author_index);
            (build_head(author_index), author.map(Author::list_follower_cells).unwrap_or_default())
        }
        Topic::MissedHead { author_index, destination } => {
            (build_head(author_index), vec![destination])
        }
        Topic::FollowerCount { author } => {
            let count = follows::count_followers(state, author, first_version);
            (Notice::FollowerCount(count), vec![author.cell])
        }
        Topic::Block { blocker_index, target } => {
            let notice = publishing.blocks.build_notice(to_key(blocker_index), target);
            (Notice::Block(notice), vec![target.cell])
        }
        Topic::Reply(link) => (Notice::Reply(link), vec![link.parent.author.cell]),
    }
}

pub(crate) fn apply_notices(state: &mut CellState, notices: Vec<Notice>, effects: &mut Effects) {
    let mut heads = Vec::with_capacity(notices.len());
    for notice in notices {
        match notice {
            Notice::Head(author, head) => heads.push((author, head)),
            Notice::FollowerCount(count) => follows::record_follower_count(state, count),
            Notice::Block(notice) => blocks::record_block(state, notice),
            Notice::Reply(link) => posts::record_reply_link(state, link, effects),
        }
    }
    feeds::expand_heads(&mut state.publishing, &heads, effects);
}

fn is_local_account(state: &CellState, account: AccountKey) -> bool {
    account.cell == state.cell && state.accounts.get(account.index).is_some()
}
