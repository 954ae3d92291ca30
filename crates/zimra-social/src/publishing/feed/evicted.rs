//! The posts that continue a feed whose ring holds mostly hidden entries.
//!
//! One author's flood evicts every other entry, and a block then hides the flood. The evicted posts
//! need no storage: by the ring's invariant, they are each source's posts before its oldest entry.

use std::ops::RangeInclusive;

use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, PostKey};

use super::{Feed, PostVersion, RING_CAPACITY, Source};
use crate::publishing::AuthorHead;

impl Feed {
    /// Returns whether the ring has evicted entries, and most of those that it holds are hidden.
    pub fn is_sparse(&self) -> bool {
        self.newest_position > RING_CAPACITY
            && self.list_visible_posts(0).nth(MAX_FEED_ENTRIES / 2).is_none()
    }

    /// Returns one post with its source's slot for each hidden entry, as far as there are any. The
    /// sources take turns, starting with `owner`. The posts may be deleted.
    pub fn list_evicted_posts(&self, owner: AccountKey) -> Vec<(u16, PostVersion)> {
        let post_count = MAX_FEED_ENTRIES - self.list_visible_posts(0).count();
        let retained_counts = self.count_retained_posts();
        let sources = self.list_sources().filter(|(_, source)| source.is_visible());
        let mut sources = Vec::from_iter(sources.map(|(slot, source)| {
            (slot, source, list_older_sequences(source, retained_counts[usize::from(slot)]))
        }));
        sources.sort_by_key(|(_, source, _)| source.author != owner);
        let mut posts = Vec::new();
        while posts.len() < post_count && !sources.is_empty() {
            sources.retain_mut(|(slot, Source { author, revision, .. }, sequences)| {
                let Some(sequence) = sequences.next_back() else { return false };
                let post = PostKey { author: *author, sequence };
                posts.push((*slot, PostVersion { post, revision: *revision }));
                true
            });
        }
        posts.truncate(post_count);
        posts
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

fn list_older_sequences(source: Source, retained_count: u32) -> RangeInclusive<u32> {
    let head = AuthorHead { sequence: source.sequence, ..AuthorHead::default() };
    head.get_sequence_floor() + 1..=source.sequence.saturating_sub(retained_count)
}
