//! Tells a refresh which posts have left the feed, without a log of removals.
//!
//! Every removal changes its source: a deletion or suspension raises the revision, and an unfollow
//! deactivates it. A cursor carries the number of those changes, which never falls. While it matches,
//! nothing was removed. Otherwise the refresh names every hidden entry.

use zimra_protocol::{AccountKey, PostKey};

use super::{Feed, FollowHistory, Source};
use crate::publishing::Follower;
use crate::recovery::POST_NUMBER_BITS;

/// What a forced recovery adds to a count. It is 2^29, a cursor's modulus, divided by the golden ratio.
/// The revision's own jump is a power of two, so those of 32 authors would cancel out.
const RECOVERY_WEIGHT: u32 = 331_804_471;

impl Source {
    /// Returns this source's part of the count, which is 0 if it cannot have a hidden post.
    #[inline]
    fn count_removals(self) -> u32 {
        if self.sequence == 0 {
            return 0;
        }
        let change_count = self.revision % (1 << POST_NUMBER_BITS) + u32::from(!self.is_visible());
        (self.revision >> POST_NUMBER_BITS).wrapping_mul(RECOVERY_WEIGHT).wrapping_add(change_count)
    }
}

impl Feed {
    /// Returns a number that rises whenever posts are removed. Most new posts leave it unchanged.
    #[inline]
    pub fn count_removals(&self, history: &FollowHistory) -> u32 {
        self.removal_count.wrapping_add(history.dropped_removal_count)
    }

    /// Lists the posts of the hidden entries.
    pub fn list_removed_posts(&self) -> impl Iterator<Item = PostKey> {
        // Padding can count below a source's first post.
        let posts = self.list_posts(0).filter(|(entry, source, post)| {
            (entry.is_hidden || !source.is_visible())
                && (1..=source.sequence).contains(&post.sequence)
        });
        posts.map(|(.., post)| post)
    }

    /// Derives `removal_count` of a feed that was decoded or imported, and in the same pass the follows
    /// of its account, which has `index`.
    pub(in crate::publishing) fn restore_sources(
        &mut self,
        index: u32,
    ) -> Vec<(AccountKey, Follower)> {
        let (mut follows, mut removal_count) = (Vec::with_capacity(self.sources.len()), 0_u32);
        for slot in 0..self.sources.len().min(1 << u16::BITS) {
            let source = Source::from_row(self.sources.get(slot));
            removal_count = removal_count.wrapping_add(source.count_removals());
            if source.is_active {
                follows.push((source.author, Follower { index, slot: slot as u16 }));
            }
        }
        self.removal_count = removal_count;
        follows
    }

    pub(super) fn set_source(&mut self, slot: usize, source: Source) {
        self.replace_source(slot, Source::from_row(self.sources.get(slot)), source);
    }

    /// Like [`Self::set_source`], for a caller that has read the `previous` value.
    #[inline]
    pub(super) fn replace_source(&mut self, slot: usize, previous: Source, source: Source) {
        let increase = source.count_removals().wrapping_sub(previous.count_removals());
        self.removal_count = self.removal_count.wrapping_add(increase);
        self.sources.set(slot, source.to_row());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use zimra_protocol::{AccountKey, CellId};

    use super::*;
    use crate::publishing::feed::FormerEntries;
    use crate::publishing::feeds::Feeds;
    use crate::publishing::{AuthorHead, FollowHistories};

    #[test]
    fn every_removal_gives_the_cursor_a_new_value() {
        const CURSOR_COUNT_BITS: u32 = 29;
        let (mut feeds, mut histories) = (Feeds::default(), FollowHistories::default());
        let (mut revisions, mut counts) = ([0; 32], BTreeSet::new());
        let mut deliver_revision = |index: u32, revision, should_unfollow| {
            let author = AccountKey { cell: CellId(1), index };
            let head = AuthorHead { sequence: 1, revision, deleted_sequences: Vec::new() };
            if should_unfollow {
                feeds.deactivate_source(0, author);
            }
            feeds.activate_source(
                0,
                author,
                (&head, crate::publishing::BACKFILL_POST_COUNT),
                FormerEntries::ReplaceAndRecord,
                &mut histories,
            );
            let count = feeds.get_feed(0).count_removals(histories.get_history(0));
            assert!(counts.insert(count % (1 << CURSOR_COUNT_BITS)), "two states have one value");
        };
        for step in 0..100_000 {
            let (index, should_unfollow) = (step % 32, step >= 32 && step % 5 == 0);
            revisions[index as usize] += u32::from(!should_unfollow);
            deliver_revision(index, revisions[index as usize], should_unfollow);
        }
        (0..32).for_each(|index| deliver_revision(index, 1 << POST_NUMBER_BITS | 1, false));
    }
}
