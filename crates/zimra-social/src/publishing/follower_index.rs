//! Finds the accounts of one cell that follow an author.
//!
//! The index is derived from the feeds, so a checkpoint omits it and every new replica rebuilds
//! it. That makes insertion its most frequent operation. It is therefore a linear hash table of
//! large unsorted buckets: an insertion is one append, and growth splits one bucket at a time.
//!
//! An edge has only a fingerprint of its author, because the follower's feed has the whole key. So a
//! lookup returns *candidates*: all followers, and on average a tenth of one follower of another author.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::AccountKey;
use zimra_protocol::hash::GOLDEN_RATIO_MULTIPLIER;

use crate::prefetch::{prefetch_range, prefetch_value, prefetch_values};
use crate::table::reserve_size_class;

const MEAN_BUCKET_LENGTH: usize = 96;
/// Bounds what a damaged checkpoint can allocate.
const MAX_INITIAL_BUCKETS: usize = 1 << 19;
/// The followers in a longer bucket are counted as they change, so that a count reads no feed. The first
/// count reads a feed for each edge, on every new replica, and most replicas would never use it.
const MAX_UNCOUNTED_BUCKET_LENGTH: usize = 8192;
const FINGERPRINT_BITS: u32 = 10;
/// Nearly every bucket gets a slot of over 8 bits, and a wider edge copies the bucket.
const MIN_SLOT_BITS: u8 = 10;
const MIN_EDGE_BYTES: u8 = 4;
/// An index of more edges usually has account indexes that do not fit in `MIN_EDGE_BYTES`.
const MAX_NARROW_EDGE_COUNT: usize = 400_000;
const BATCH_LENGTH: usize = 64;
const WORD_BYTES: usize = size_of::<u64>();

/// An account of this cell that follows an author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Follower {
    /// The account's index in the cell.
    pub index: u32,
    /// The author's slot in the account's feed.
    pub slot: u16,
}

/// Returns the author that an edge of the index follows.
pub(super) trait GetAuthor: Fn(Follower) -> AccountKey + Copy {}

impl<F: Fn(Follower) -> AccountKey + Copy> GetAuthor for F {}

#[derive(Clone, Copy)]
struct Edge {
    fingerprint: u16,
    follower: Follower,
}

impl Edge {
    fn new(author: AccountKey, follower: Follower) -> Self {
        Self { fingerprint: compute_fingerprint(author), follower }
    }

    fn to_bits(self, slot_bits: u8) -> u64 {
        let Follower { index, slot } = self.follower;
        (u64::from(index) << slot_bits | u64::from(slot)) << FINGERPRINT_BITS
            | u64::from(self.fingerprint)
    }

    #[inline]
    fn from_bytes(bytes: &[u8], slot_bits: u8) -> Self {
        let bits = bytes.iter().rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
        let follower_bits = bits >> FINGERPRINT_BITS;
        let slot = (follower_bits % (1 << slot_bits)) as u16;
        let follower = Follower { index: (follower_bits >> slot_bits) as u32, slot };
        Self { fingerprint: read_fingerprint(bytes), follower }
    }
}

/// Edges of one width, which is that of the widest.
#[derive(Clone)]
struct Bucket {
    bytes: Vec<u8>,
    edge_bytes: u8,
    slot_bits: u8,
    /// Whether `FollowerIndex::counts` has all authors of this bucket.
    is_counted: bool,
}

impl Bucket {
    const EMPTY: Self = Self {
        bytes: Vec::new(),
        edge_bytes: MIN_EDGE_BYTES,
        slot_bits: MIN_SLOT_BITS,
        is_counted: false,
    };

    fn list_edges(&self) -> impl Iterator<Item = Edge> {
        let edges = self.bytes.chunks_exact(self.edge_bytes.into());
        edges.map(|bytes| Edge::from_bytes(bytes, self.slot_bits))
    }

    /// Lists the followers with the fingerprint of `author`, each with the index of its edge.
    #[inline]
    fn list_candidates(&self, author: AccountKey) -> impl Iterator<Item = (usize, Follower)> {
        let fingerprint = compute_fingerprint(author);
        (self.bytes.chunks_exact(self.edge_bytes.into()).enumerate())
            .filter(move |(_, bytes)| read_fingerprint(bytes) == fingerprint)
            .map(|(index, bytes)| (index, Edge::from_bytes(bytes, self.slot_bits).follower))
    }

    #[inline]
    fn push_edge(&mut self, edge: Edge) {
        let (bits, edge_bytes) = (edge.to_bits(self.slot_bits), usize::from(self.edge_bytes));
        if u32::from(edge.follower.slot) >> self.slot_bits != 0
            || measure_bytes(bits) > self.edge_bytes
        {
            return self.push_wider_edge(edge);
        }
        // A copy of a whole word needs no call.
        let length = self.bytes.len();
        let min_bytes = (length + WORD_BYTES).max(MEAN_BUCKET_LENGTH / 2 * edge_bytes);
        reserve_size_class(&mut self.bytes, min_bytes);
        self.bytes.extend_from_slice(&bits.to_le_bytes());
        self.bytes.truncate(length + edge_bytes);
    }

    #[cold]
    fn push_wider_edge(&mut self, edge: Edge) {
        let edges = Vec::from_iter(self.list_edges().chain([edge]));
        let slot_bits = (u16::BITS - edge.follower.slot.leading_zeros()) as u8;
        self.slot_bits = self.slot_bits.max(slot_bits);
        let union = edges.iter().fold(0, |union, edge| union | edge.to_bits(self.slot_bits));
        self.edge_bytes = self.edge_bytes.max(measure_bytes(union));
        self.bytes.clear();
        edges.into_iter().for_each(|edge| self.push_edge(edge));
    }

    fn swap_remove_edge(&mut self, index: usize) {
        let edge_bytes = usize::from(self.edge_bytes);
        let last_offset = self.bytes.len() - edge_bytes;
        self.bytes.copy_within(last_offset.., index * edge_bytes);
        self.bytes.truncate(last_offset);
    }
}

pub(super) struct FollowerIndex {
    buckets: Vec<Bucket>,
    edge_count: usize,
    /// The number of followers of each author in a bucket that `is_counted`.
    counts: FxHashMap<AccountKey, usize>,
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
        let edge_bytes = MIN_EDGE_BYTES + u8::from(edge_count > MAX_NARROW_EDGE_COUNT);
        let buckets = vec![Bucket { edge_bytes, ..Bucket::EMPTY }; bucket_count];
        Self { buckets, edge_count: 0, counts: FxHashMap::default() }
    }

    pub(super) fn len(&self) -> usize {
        self.edge_count
    }

    /// Inserts `follows`, with the cache misses of each batch overlapping.
    pub(super) fn extend(
        &mut self,
        follows: &[(AccountKey, Follower)],
        get_author: impl GetAuthor,
    ) {
        for batch in follows.chunks(BATCH_LENGTH) {
            let mut indexes = [0; BATCH_LENGTH];
            let indexes = &mut indexes[..batch.len()];
            for offset in 0..batch.len() {
                indexes[offset] = select_bucket(batch[offset].0, self.buckets.len());
                prefetch_value(&self.buckets[indexes[offset]]);
            }
            for &index in &*indexes {
                prefetch_range(self.buckets[index].bytes.as_ptr_range().end, WORD_BYTES);
            }
            for (offset, &(author, follower)) in batch.iter().enumerate() {
                let bucket = &mut self.buckets[indexes[offset]];
                bucket.push_edge(Edge::new(author, follower));
                let max_bytes = MAX_UNCOUNTED_BUCKET_LENGTH * usize::from(bucket.edge_bytes);
                if bucket.is_counted {
                    *self.counts.entry(author).or_default() += 1;
                } else if bucket.bytes.len() > max_bytes {
                    bucket.is_counted = true;
                    for edge in bucket.list_edges() {
                        *self.counts.entry(get_author(edge.follower)).or_default() += 1;
                    }
                }
            }
            self.edge_count += batch.len();
            while self.edge_count > self.buckets.len() * MEAN_BUCKET_LENGTH {
                self.split_bucket(get_author);
            }
        }
    }

    pub(super) fn remove(&mut self, author: AccountKey, follower: Follower) {
        let index = select_bucket(author, self.buckets.len());
        let bucket = &mut self.buckets[index];
        let found = bucket.list_candidates(author).find(|&(_, other)| other == follower);
        let Some((index, _)) = found else { return };
        bucket.swap_remove_edge(index);
        self.edge_count -= 1;
        if let Some(count @ 2..) = self.counts.remove(&author) {
            self.counts.insert(author, count - 1);
        }
    }

    /// Lists the candidates for `author`, each once, in an order that differs between replicas.
    #[inline]
    pub(super) fn list_candidates(&self, author: AccountKey) -> impl Iterator<Item = Follower> {
        self.get_bucket(author).list_candidates(author).map(|(_, follower)| follower)
    }

    /// Returns the exact number of followers. It is known for every author that has many candidates.
    pub(super) fn get_count(&self, author: AccountKey) -> Option<usize> {
        self.get_bucket(author).is_counted.then(|| self.counts.get(&author).copied().unwrap_or(0))
    }

    /// Starts loading the buckets of `authors` into the processor's cache.
    pub(super) fn prefetch_followers(&self, authors: impl Iterator<Item = AccountKey>) {
        for bucket in prefetch_values(authors.map(|author| self.get_bucket(author))) {
            prefetch_value(bucket.bytes.as_slice());
        }
    }

    fn get_bucket(&self, author: AccountKey) -> &Bucket {
        &self.buckets[select_bucket(author, self.buckets.len())]
    }

    fn split_bucket(&mut self, get_author: impl GetAuthor) {
        let new_index = self.buckets.len();
        let bucket = &mut self.buckets[new_index - (1 << new_index.ilog2())];
        let mut halves = [(); 2].map(|()| Bucket { bytes: Vec::new(), ..*bucket });
        for edge in bucket.list_edges() {
            let is_moved = select_bucket(get_author(edge.follower), new_index + 1) == new_index;
            halves[usize::from(is_moved)].push_edge(edge);
        }
        let [kept, moved] = halves;
        *bucket = kept;
        reserve_size_class(&mut self.buckets, new_index + 1);
        self.buckets.push(moved);
    }
}

fn measure_bytes(bits: u64) -> u8 {
    (u64::BITS - bits.leading_zeros()).div_ceil(8) as u8
}

#[inline]
fn read_fingerprint(edge: &[u8]) -> u16 {
    u16::from_le_bytes([edge[0], edge[1]]) % (1 << FINGERPRINT_BITS)
}

/// The lowest bits select the bucket, and the highest are the fingerprint.
fn hash_author(author: AccountKey) -> u64 {
    let product = u128::from(author.to_bits()) * u128::from(GOLDEN_RATIO_MULTIPLIER);
    (product >> 64 ^ product) as u64
}

fn compute_fingerprint(author: AccountKey) -> u16 {
    (hash_author(author) >> (u64::BITS - FINGERPRINT_BITS)) as u16
}

fn select_bucket(author: AccountKey, bucket_count: usize) -> usize {
    let capacity = bucket_count.next_power_of_two();
    let index = hash_author(author) as usize & (capacity - 1);
    if index < bucket_count { index } else { index - capacity / 2 }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use zimra_protocol::CellId;

    use super::*;

    #[test]
    fn followers_survive_splits_and_removals() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut index, mut authors) = (FollowerIndex::default(), BTreeMap::new());
        let mut expected = BTreeMap::<_, BTreeSet<_>>::new();
        for step in 0..40_000 {
            let (cell_count, index_count) =
                if random.random_bool(0.6) { (2, 1) } else { (9, 1000) };
            let cell = CellId((1 << CellId::BIT_COUNT) - random.random_range(1..=cell_count));
            let author = AccountKey { cell, index: random.random_range(0..index_count) };
            let followers = expected.entry(author).or_default();
            if random.random_bool(0.2)
                && let Some(follower) = followers.pop_first()
            {
                index.remove(author, follower);
                authors.remove(&follower);
            }
            // Both fields widen with the steps, until they have all bits.
            let follower = Follower {
                index: random.random::<u32>() >> 22_u32.saturating_sub(step / 1500),
                slot: random.random::<u16>() >> 10_u32.saturating_sub(step / 3000),
            };
            if *authors.entry(follower).or_insert(author) == author && followers.insert(follower) {
                index.extend(&[(author, follower)], |it| authors[&it]);
            }
        }
        assert!(index.buckets.len() > 100 && index.buckets.iter().any(|it| it.is_counted));
        let (author_count, mut foreign_count) = (expected.len(), 0);
        for (author, followers) in expected {
            let (mut actual, foreign): (Vec<_>, Vec<_>) =
                index.list_candidates(author).partition(|it| authors[it] == author);
            actual.sort();
            let is_short = followers.len() <= MAX_UNCOUNTED_BUCKET_LENGTH;
            assert!(index.get_count(author).map_or(is_short, |count| count == followers.len()));
            assert_eq!(actual, Vec::from_iter(followers));
            foreign_count += foreign.len();
        }
        assert!(foreign_count < author_count / 2, "{foreign_count} of {author_count}");
    }
}
