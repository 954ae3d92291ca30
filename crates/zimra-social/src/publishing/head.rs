//! Everything that a feed needs to know about an author's posts.

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_FEED_ENTRIES;

use crate::Rules;
use crate::recovery::POST_NUMBER_BITS;

/// Stands in `deleted_sequences` for all posts. No post has this number, and with it a head keeps
/// the encoding that logs and checkpoints of earlier versions have.
const ALL_POSTS: u32 = 0;

/// A complete summary of an author's recent posts. A later head supersedes every earlier one, so
/// heads may be lost, repeated or reordered on their way to a feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorHead {
    /// The sequence number of the newest post.
    pub sequence: u32,
    /// Rises whenever existing posts change: on a deletion, a new display name or a suspension.
    pub revision: u32,
    /// The deleted posts among the newest `MAX_FEED_ENTRIES`, in ascending order. No feed that is
    /// at this head contains an older post.
    pub deleted_sequences: Vec<u32>,
}

impl AuthorHead {
    /// Returns a number that rises with every change of the head.
    pub fn get_version(&self) -> u64 {
        u64::from(self.sequence) + u64::from(self.revision)
    }

    /// Returns whether nobody may see the author's posts, or follow the author.
    #[inline]
    pub fn is_hidden(&self) -> bool {
        self.deleted_sequences.first() == Some(&ALL_POSTS)
    }

    /// Returns the revision at which a live post may be cached, unless the head is hidden. A reader
    /// trusts every cached post of the revision that it has.
    pub fn get_visible_revision(&self) -> Option<u32> {
        (!self.is_hidden()).then_some(self.revision)
    }

    pub(super) fn set_hidden(&mut self, is_hidden: bool) {
        self.deleted_sequences.retain(|&sequence| sequence != ALL_POSTS);
        if is_hidden {
            self.deleted_sequences.insert(0, ALL_POSTS);
        }
    }

    /// Returns the number after which `sequence` has risen without a gap.
    pub(super) fn get_sequence_floor(&self) -> u32 {
        self.sequence >> POST_NUMBER_BITS << POST_NUMBER_BITS
    }

    /// Makes the head supersede those that a forced recovery lost, which are below `floor`.
    pub(super) fn raise_to_floor(&mut self, floor: u32, rules: Rules) {
        self.revision = self.revision.max(floor);
        // A jump of `sequence` hides all earlier posts in feeds, so it now waits for the next post.
        if rules < Rules::V0_5 {
            self.sequence = self.sequence.max(floor);
        }
    }

    /// Returns whether `deleted_sequences` contains `sequence`.
    pub(crate) fn is_deleted(&self, sequence: u32) -> bool {
        self.deleted_sequences.binary_search(&sequence).is_ok()
    }

    /// Lists the latest `post_count` live posts, newest first. It considers only the posts whose
    /// entries fit into a feed, for which `deleted_sequences` is complete.
    pub fn list_latest_posts(&self, post_count: u32) -> impl Iterator<Item = u32> {
        let latest = (self.get_sequence_floor() + 1..=self.sequence).rev().take(MAX_FEED_ENTRIES);
        latest.filter(|&sequence| !self.is_deleted(sequence)).take(post_count as usize)
    }

    /// Returns the number before those of [`Self::list_latest_posts`].
    pub(super) fn find_last_skipped(&self, post_count: u32) -> u32 {
        self.list_latest_posts(post_count).last().map_or(self.sequence, |oldest| oldest - 1)
    }

    pub(super) fn record_post(&mut self, sequence: u32) {
        self.sequence = sequence;
        self.trim_deletions();
    }

    pub(super) fn record_deletion(&mut self, sequence: u32) {
        self.revision += 1;
        if let Err(index) = self.deleted_sequences.binary_search(&sequence) {
            self.deleted_sequences.insert(index, sequence);
        }
        self.trim_deletions();
    }

    fn trim_deletions(&mut self) {
        let last_expired = self.sequence.saturating_sub(MAX_FEED_ENTRIES as u32);
        self.deleted_sequences.retain(|&sequence| sequence > last_expired || sequence == ALL_POSTS);
    }
}
