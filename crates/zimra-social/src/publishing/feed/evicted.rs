//! The posts that continue a feed whose ring holds mostly hidden entries.
//!
//! One author's flood evicts every other entry, and a block then hides the flood. Many follows
//! in a row evict them too, with older posts. The evicted posts
//! need no storage: by the ring's invariant, they are each source's posts before its oldest entry,
//! back to the first one that its follow delivered.

use std::collections::VecDeque;
use std::ops::Range;

use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, PostKey};

use super::{Feed, FollowHistories, PostVersion, RING_CAPACITY, Source};
use crate::publishing::AuthorHead;
use crate::recovery::POST_NUMBER_BITS;

/// The evicted posts of a feed, which may be deleted. In their order, the sources take turns, each
/// with its newest post first.
pub struct EvictedPosts {
    /// The number of entries that make the feed sparse, and so of the posts that may continue the feed.
    pub max_post_count: usize,
    /// Whether follows, and not hidden entries alone, make the feed sparse.
    pub is_caused_by_follows: bool,
    /// The visible entries, oldest first, each with the last boundary at which the ring holds it.
    pub next_evictions: Vec<(u64, PostVersion)>,
    /// Each with its slot and a range that is not empty.
    sources: Vec<(u16, Source, Range<u32>)>,
}

impl EvictedPosts {
    /// Returns the number of posts.
    pub fn count_posts(&self) -> usize {
        self.sources.iter().map(|(.., sequences)| sequences.len()).sum()
    }

    /// Lists the posts in order, each with its source's slot.
    pub fn list_posts(&self) -> impl Iterator<Item = (u16, PostVersion)> + use<> {
        let mut turns = VecDeque::from(self.list_posts_by_source());
        std::iter::from_fn(move || {
            let mut posts = turns.pop_front()?;
            let post = posts.next();
            turns.extend((posts.len() > 0).then_some(posts));
            post
        })
    }

    /// Lists each source's posts, newest first, each with the source's slot.
    pub fn list_posts_by_source(
        &self,
    ) -> Vec<impl ExactSizeIterator<Item = (u16, PostVersion)> + use<>> {
        Vec::from_iter(self.sources.iter().cloned().map(|(slot, source, sequences)| {
            let Source { author, revision, .. } = source;
            let posts = sequences.rev().map(move |sequence| PostKey { author, sequence });
            posts.map(move |post| (slot, PostVersion { post, revision }))
        }))
    }

    /// Returns whether `post` is one of the posts.
    pub fn contains_post(&self, post: PostKey) -> bool {
        self.sources.iter().any(|it| it.1.author == post.author && it.2.contains(&post.sequence))
    }

    /// Returns the index in [`Self::list_posts`] of the post of `slot` whose number has the same
    /// lowest `POST_NUMBER_BITS` as `sequence`.
    pub fn find_index(&self, slot: u16, sequence: u32) -> Option<usize> {
        let source_index = self.sources.iter().position(|source| source.0 == slot)?;
        let (.., sequences) = &self.sources[source_index];
        let age = ((sequences.end - 1).wrapping_sub(sequence) % (1 << POST_NUMBER_BITS)) as usize;
        let earlier_counts = (self.sources.iter().enumerate())
            .map(|(index, source)| source.2.len().min(age + usize::from(index < source_index)));
        (age < sequences.len()).then(|| earlier_counts.sum())
    }
}

impl Feed {
    /// Returns whether the ring has evicted entries, and most of those that it holds are hidden or at
    /// the positions `backfills`.
    pub fn is_sparse(&self, backfills: &[Range<u64>]) -> bool {
        self.newest_position > RING_CAPACITY
            && self.count_arrivals(backfills) <= MAX_FEED_ENTRIES / 2
    }

    /// Counts the visible entries that are not at the positions `backfills`.
    fn count_arrivals(&self, backfills: &[Range<u64>]) -> usize {
        let positions = self.list_visible_posts(0).map(|(position, _)| position);
        positions.filter(|position| !backfills.iter().any(|it| it.contains(position))).count()
    }

    /// Returns the evicted posts of the visible sources. `owner` has the first turn.
    pub fn list_evicted_posts(
        &self,
        owner: AccountKey,
        histories: &FollowHistories,
    ) -> EvictedPosts {
        let history = histories.get_history(owner.index);
        let retained_counts = self.count_retained_posts();
        let sources = self.list_sources().filter(|(_, source)| source.is_visible());
        let mut sources = Vec::from_iter(sources.map(|(slot, source)| {
            let head = AuthorHead { sequence: source.sequence, ..AuthorHead::default() };
            let last_skipped = head.get_sequence_floor().max(history.get_last_skipped(slot));
            let last_evicted = source.sequence.saturating_sub(retained_counts[usize::from(slot)]);
            (slot, source, last_skipped + 1..last_evicted + 1)
        }));
        sources.retain(|(.., sequences)| !sequences.is_empty());
        sources.sort_by_key(|(_, source, _)| source.author != owner);
        let last_boundaries = (self.newest_position..self.newest_position + RING_CAPACITY).rev();
        let entries = self.list_posts(0).zip(last_boundaries);
        let mut next_evictions =
            Vec::from_iter(entries.filter_map(|((entry, source, post), boundary)| {
                (source.is_visible() && !entry.is_hidden)
                    .then_some((boundary, PostVersion { post, revision: source.revision }))
            }));
        next_evictions.reverse();
        let is_caused_by_follows = !self.is_sparse(&[]);
        let backfills =
            if is_caused_by_follows { histories.get_backfills(owner.index) } else { &[] };
        let max_post_count = MAX_FEED_ENTRIES - self.count_arrivals(backfills);
        EvictedPosts { max_post_count, is_caused_by_follows, next_evictions, sources }
    }

    /// Counts, by slot, the newest posts of each source that certainly have an entry.
    fn count_retained_posts(&self) -> Vec<u32> {
        let mut counts = vec![(0, false); self.sources.len()];
        for entry in self.list_entries(0).filter(|entry| entry.span > 0) {
            counts[entry.slot] = (counts[entry.slot].0 + 1, entry.is_hidden);
        }
        // A source's oldest hidden entry can be padding that has a span.
        counts
            .iter()
            .map(|&(count, is_oldest_hidden)| count - u32::from(is_oldest_hidden))
            .collect()
    }
}
