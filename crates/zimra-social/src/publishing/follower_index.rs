//! Finds the accounts of one cell that follow an author.
//!
//! The index is derived from the feeds, so a checkpoint omits it and every new replica rebuilds
//! it. That makes insertion its most frequent operation. It is therefore a linear hash table of
//! large unsorted buckets: an insertion is one append, and growth splits one bucket at a time.

use serde::{Deserialize, Serialize};
use zimra_protocol::hash::GOLDEN_RATIO_MULTIPLIER;
use zimra_protocol::{AccountKey, CellId};

use crate::prefetch::{PrefetchBatch, prefetch_range, prefetch_value, prefetch_values};

const MEAN_BUCKET_LENGTH: usize = 96;
/// Bounds what a damaged checkpoint can allocate.
const MAX_INITIAL_BUCKETS: usize = 1 << 19;
const SLOT_BITS: u32 = 14;
/// The slot bits that share a word with the cell; the rest share one with the account index.
const SLOT_HIGH_BITS: u32 = u32::BITS - CellId::BIT_COUNT;
const SLOT_LOW_BITS: u32 = SLOT_BITS - SLOT_HIGH_BITS;

/// An account of this cell that follows an author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Follower {
    /// The account's index in the cell.
    pub index: u32,
    /// The author's slot in the account's feed.
    pub slot: u16,
}

/// An author and a follower in 12 bytes, which leaves 28 bits for the follower's index.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Edge {
    author_index: u32,
    cell_and_slot: u32,
    follower_and_slot: u32,
}

impl Edge {
    fn new(author: AccountKey, follower: Follower) -> Self {
        let slot = u32::from(follower.slot);
        Self {
            author_index: author.index,
            cell_and_slot: author.cell.0 << SLOT_HIGH_BITS | slot >> SLOT_LOW_BITS,
            follower_and_slot: follower.index << SLOT_LOW_BITS | (slot % (1 << SLOT_LOW_BITS)),
        }
    }

    fn get_author(self) -> AccountKey {
        AccountKey { cell: CellId(self.cell_and_slot >> SLOT_HIGH_BITS), index: self.author_index }
    }

    fn get_follower(self) -> Follower {
        let slot_high = self.cell_and_slot % (1 << SLOT_HIGH_BITS);
        let slot = slot_high << SLOT_LOW_BITS | (self.follower_and_slot % (1 << SLOT_LOW_BITS));
        Follower { index: self.follower_and_slot >> SLOT_LOW_BITS, slot: slot as u16 }
    }
}

pub(super) struct FollowerIndex {
    buckets: Vec<Vec<Edge>>,
    edge_count: usize,
}

impl Default for FollowerIndex {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl FollowerIndex {
    /// Returns an index that takes `edge_count` follows without splitting a bucket.
    pub(super) fn with_capacity(edge_count: usize) -> Self {
        let bucket_count = (edge_count / MEAN_BUCKET_LENGTH + 1).min(MAX_INITIAL_BUCKETS);
        Self { buckets: vec![Vec::new(); bucket_count], edge_count: 0 }
    }

    pub(super) fn len(&self) -> usize {
        self.edge_count
    }

    /// Inserts `follows`, with the cache misses of each batch overlapping.
    pub(super) fn extend(&mut self, mut follows: impl Iterator<Item = (AccountKey, Follower)>) {
        let mut batch = PrefetchBatch::new();
        loop {
            batch.extend(follows.by_ref().take(batch.inline_size()).map(|(author, follower)| {
                let index = select_bucket(author, self.buckets.len());
                prefetch_value(&self.buckets[index]);
                (index, Edge::new(author, follower))
            }));
            if batch.is_empty() {
                return;
            }
            for &(index, _) in &batch {
                prefetch_range(self.buckets[index].as_ptr_range().end.cast(), size_of::<Edge>());
            }
            self.edge_count += batch.len();
            for (index, edge) in batch.drain(..) {
                let bucket = &mut self.buckets[index];
                if bucket.len() == bucket.capacity() {
                    bucket.reserve_exact(compute_capacity(bucket.len()) - bucket.len());
                }
                bucket.push(edge);
            }
            while self.edge_count > self.buckets.len() * MEAN_BUCKET_LENGTH {
                self.split_bucket();
            }
        }
    }

    pub(super) fn remove(&mut self, author: AccountKey, follower: Follower) {
        let index = select_bucket(author, self.buckets.len());
        let (bucket, removed) = (&mut self.buckets[index], Edge::new(author, follower));
        if let Some(index) = bucket.iter().position(|&edge| edge == removed) {
            bucket.swap_remove(index);
            self.edge_count -= 1;
        }
    }

    /// Returns the followers of `author` in an order that differs between replicas.
    pub(super) fn list_followers(&self, author: AccountKey) -> impl Iterator<Item = Follower> {
        self.buckets[select_bucket(author, self.buckets.len())]
            .iter()
            .filter(move |edge| edge.author_index == author.index && edge.get_author() == author)
            .map(|edge| edge.get_follower())
    }

    /// Starts loading the buckets of `authors` into the processor's cache.
    pub(super) fn prefetch_followers(&self, authors: impl Iterator<Item = AccountKey>) {
        let buckets = authors.map(|it| &self.buckets[select_bucket(it, self.buckets.len())]);
        for bucket in prefetch_values(buckets) {
            prefetch_value(bucket.as_slice());
        }
    }

    fn split_bucket(&mut self) {
        let new_index = self.buckets.len();
        let bucket = &mut self.buckets[new_index - (1 << new_index.ilog2())];
        let mut moved: Vec<_> = bucket
            .extract_if(.., |edge| select_bucket(edge.get_author(), new_index + 1) == new_index)
            .collect();
        bucket.shrink_to_fit();
        moved.shrink_to_fit();
        self.buckets.push(moved);
    }
}

/// Returns the capacity for a full bucket of `length` edges. It fills the allocator's next size class,
/// of which there are four for each power of two.
fn compute_capacity(length: usize) -> usize {
    let size_bytes = (length + 1).max(MEAN_BUCKET_LENGTH / 2) * size_of::<Edge>();
    size_bytes.next_multiple_of(1 << (size_bytes.ilog2() - 2)) / size_of::<Edge>()
}

fn select_bucket(author: AccountKey, bucket_count: usize) -> usize {
    let product = u128::from(author.to_bits()) * u128::from(GOLDEN_RATIO_MULTIPLIER);
    let hash = (product >> 64 ^ product) as usize;
    let capacity = bucket_count.next_power_of_two();
    let index = hash & (capacity - 1);
    if index < bucket_count { index } else { index - capacity / 2 }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn followers_survive_splits_and_removals() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut index = FollowerIndex::default();
        let mut expected = BTreeMap::<_, BTreeSet<_>>::new();
        for _ in 0..20_000 {
            let cell = CellId((1 << CellId::BIT_COUNT) - random.random_range(1..10));
            let author = AccountKey { cell, index: random.random_range(0..100) };
            let followers = expected.entry(author).or_default();
            if random.random_bool(0.2)
                && let Some(follower) = followers.pop_first()
            {
                index.remove(author, follower);
            }
            let follower = Follower {
                index: random.random_range(0..1 << 28),
                slot: random.random_range(0..1 << SLOT_BITS),
            };
            followers.insert(follower);
            index.extend([(author, follower)].into_iter());
        }
        assert!(index.buckets.len() > 100);
        for (author, followers) in expected {
            let mut actual: Vec<_> = index.list_followers(author).collect();
            actual.sort();
            assert_eq!(actual, Vec::from_iter(followers));
        }
    }
}
