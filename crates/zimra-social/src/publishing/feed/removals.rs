//! Tells a refresh which posts have left the feed, without a log of removals.
//!
//! Every removal changes its source: a deletion or suspension raises the revision, and an unfollow
//! deactivates it. A cursor carries a digest of those fields. While it matches, nothing was removed.
//! Otherwise the refresh names every hidden entry.

use zimra_protocol::PostKey;
use zimra_protocol::hash::{GOLDEN_RATIO_MULTIPLIER, hash_integer};

use super::{Feed, Source};

impl Source {
    /// Returns this source's part of the digest, which is 0 if it cannot have a hidden post.
    #[inline]
    fn hash_removals(self) -> u32 {
        if self.sequence == 0 || (self.revision == 0 && self.is_visible()) {
            return 0;
        }
        let state = u64::from(self.revision) << 1 | u64::from(self.is_active);
        let product = (self.author.to_bits() + 1).wrapping_mul(GOLDEN_RATIO_MULTIPLIER) ^ state;
        let product = product.wrapping_mul(GOLDEN_RATIO_MULTIPLIER);
        hash_integer(product ^ product >> u32::BITS) as u32
    }
}

impl Feed {
    /// Returns a number that changes whenever posts are removed. Most new posts leave it unchanged.
    #[inline]
    pub fn get_removal_digest(&self) -> u32 {
        self.removal_digest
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

    /// Derives the digest of a feed that was decoded or imported.
    pub(in crate::publishing) fn restore_removal_digest(&mut self) {
        self.removal_digest =
            self.list_sources().fold(0, |digest, (_, it)| digest ^ it.hash_removals());
    }

    pub(super) fn set_source(&mut self, slot: usize, source: Source) {
        self.replace_source(slot, Source::from_row(self.sources.get(slot)), source);
    }

    /// Like [`Self::set_source`], for a caller that has read the `previous` value.
    #[inline]
    pub(super) fn replace_source(&mut self, slot: usize, previous: Source, source: Source) {
        self.removal_digest ^= previous.hash_removals() ^ source.hash_removals();
        self.sources.set(slot, source.to_row());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use zimra_protocol::{AccountKey, CellId};

    use super::*;

    #[test]
    #[should_panic(expected = "two revisions have the same digest")]
    fn removal_digests_differ_for_all_revisions() {
        const CURSOR_DIGEST_BITS: u32 = 29;
        let (author, mut digests) = (AccountKey { cell: CellId(1), index: 0 }, BTreeSet::new());
        for revision in 1..1_000_000 {
            let source =
                Source { author, is_active: true, is_hidden: false, sequence: 1, revision };
            let digest = source.hash_removals() % (1 << CURSOR_DIGEST_BITS);
            assert!(digests.insert(digest), "two revisions have the same digest");
        }
    }
}
