//! Posts, follows, blocks and feeds.
//!
//! An author's cell stores the posts, an [`AuthorHead`] that summarizes them, and one follower
//! count for each cell that has followers. It sends every new head to those cells, which expand it
//! into the [`Feed`] of each follower. Feeds hold references only.

mod author;
mod blocks;
mod erasure;
mod feed;
mod feeds;
mod follower_index;
mod follows;
mod head;
mod import;
mod notices;
mod packed_rows;
mod posts;
mod reconciliation;
mod recounts;
mod reply_removal;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, Error};

pub use author::Author;
pub use blocks::{BlockNotice, Blocks, SetBlocked};
pub use erasure::CloseDirect;
pub(crate) use erasure::{erase_follows, erase_posts};
pub use feed::{
    BACKFILL_POST_COUNT, EvictedPosts, Feed, FeedPage, FeedRange, FollowHistories, FollowHistory,
    PostVersion, Source,
};
pub use feeds::{DeliverHead, Feeds, FinishExpansion, PendingExpansion};
pub use follower_index::Follower;
pub use follows::{FollowWithBackfill, FollowerCount, SetFollowing, SetFollowingV1};
pub use head::AuthorHead;
pub(crate) use import::import_batch;
pub(crate) use notices::apply_notices;
pub use notices::{Notice, Topic, build_notice};
pub use posts::{
    AppendReplyLink, CreatePost, DeleteCountedPost, DeletePost, FinishReplyLink, PostContent,
    ReplyLink, build_deletion, build_post_finder,
};
pub(crate) use posts::{handle_display_name_changed, set_author_hidden};
pub(crate) use reconciliation::{
    query_follower_counts, reconcile_with_cells, supersede_lost_heads,
};
pub use recounts::{PostRecount, RecountPosts};
pub(crate) use recounts::{recount_posts, start_post_recount};
pub use reply_removal::{EraseReplyLink, RemoveReplyLink, list_removed_replies};

use crate::recovery::SKIPPED_POSITION_COUNT;
use crate::streams::AppendOutcome;
use crate::{CellState, DenseTable, Table, define_requests};
use feed::FormerEntries;
pub(crate) use notices::publish_topic;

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
    pub(crate) expansion_version: u64,
    /// Reply links that may be duplicates of archived ones, which the holder checks and appends.
    pub pending_reply_links: Table<ReplyLink, ()>,
    /// Rises with every follow and unfollow in the cell.
    pub(crate) follow_version: u64,
}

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

    /// Lists the cells in which the local account `index` has followers.
    pub fn list_follower_cells(&self, index: u32) -> Vec<CellId> {
        self.authors.get(index).map(Author::list_follower_cells).unwrap_or_default()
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
        CloseDirect -> (),
        DeleteCountedPost -> (),
        FollowWithBackfill -> (),
        RemoveReplyLink -> (),
        EraseReplyLink -> (),
    }
}

/// A change on which the holder acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// `pending_expansions` has a new head.
    ExpansionPending,
    /// `pending_reply_links` has a new link.
    ReplyLinkPending,
    /// `removed_reply_links` has a new link.
    ReplyRemovalPending,
    /// The cell's [`crate::accounts::Erasures`] have a new account or conversation.
    ErasurePending,
    /// The cell's [`crate::messaging::Succession`] has a new group.
    PromotionPending,
    /// A group has a new member that the member's cell has yet to confirm.
    ConfirmationPending,
    /// The cell has changed counts or merging notifications.
    RoundPending,
    /// The cell has a new holder, and notifications that merged under an earlier one.
    NotificationsInherited,
    /// The cell has new counts that lack their archived part.
    CountsIncomplete,
    /// A new post has mentions.
    MentionsPending,
    /// A deleted account still counts for others' posts.
    RetractionPending,
}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut crate::Effects,
) -> Result<Outcome, Error> {
    Ok(match command {
        Command::CreatePost(command) => {
            Outcome::CreatePost(posts::create_post(state, command, effects)?)
        }
        Command::AppendReplyLink(AppendReplyLink(append)) => {
            Outcome::AppendReplyLink(posts::append_reply_link(state, append, effects)?)
        }
        Command::SetFollowing(command) => {
            let command = FollowWithBackfill(command, BACKFILL_POST_COUNT);
            let former_entries = FormerEntries::from_rules(state.clock.get_rules());
            Outcome::SetFollowing(follows::set_following(state, command, former_entries, effects)?)
        }
        Command::FollowWithBackfill(command) => {
            let former_entries = FormerEntries::from_rules(state.clock.get_rules());
            follows::set_following(state, command, former_entries, effects)
                .map(Outcome::FollowWithBackfill)?
        }
        Command::SetFollowingV1(SetFollowingV1(command)) => {
            let command = FollowWithBackfill(command, BACKFILL_POST_COUNT);
            follows::set_following(state, command, FormerEntries::Restore, effects)
                .map(Outcome::SetFollowingV1)?
        }
        Command::SetBlocked(command) => {
            blocks::set_blocked(state, command, effects).map(Outcome::SetBlocked)?
        }
        Command::DeletePost(command) => {
            posts::delete_post(state, command);
            Outcome::DeletePost(())
        }
        Command::DeleteCountedPost(DeleteCountedPost(post, contribution)) => {
            if posts::delete_post(state, DeletePost(post)) {
                crate::engagement::record_post_deletion(state, post.author, contribution, effects);
            }
            Outcome::DeleteCountedPost(())
        }
        Command::RemoveReplyLink(RemoveReplyLink(link)) => {
            reply_removal::remove_reply(state, link, effects);
            Outcome::RemoveReplyLink(())
        }
        Command::EraseReplyLink(command) => {
            reply_removal::erase_link(state, command, effects);
            Outcome::EraseReplyLink(())
        }
        Command::FinishReplyLink(FinishReplyLink(link)) => {
            state.publishing.pending_reply_links.remove(&link);
            Outcome::FinishReplyLink(())
        }
        Command::DeliverHead(command) => {
            feeds::deliver_head(state, &command);
            Outcome::DeliverHead(())
        }
        Command::CloseDirect(command) => {
            erasure::close_direct(state, command);
            Outcome::CloseDirect(())
        }
        Command::FinishExpansion(command) => {
            feeds::finish_expansion(&mut state.publishing, command);
            Outcome::FinishExpansion(())
        }
    })
}

fn is_local_account(state: &CellState, account: AccountKey) -> bool {
    account.cell == state.cell && state.accounts.get(account.index).is_some()
}
