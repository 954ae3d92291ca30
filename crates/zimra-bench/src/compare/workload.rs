//! [`Workload`]: the keys and texts that every system gets, and the checks of its answers.
//!
//! A key is a conversation or a feed. Each key also has one post, and a feed holds the posts of 20
//! uniformly chosen other keys.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand_distr::Zipf;
use xxhash_rust::xxh3::xxh3_64;

use super::Operation;
use crate::random::create_rng;

pub(super) const TEXT_BYTES: usize = 150;
/// A post as a peer stores it: the text, and 50 bytes that stand for Zimra's ids, names and time.
pub(super) const POST_BYTES: usize = 200;
pub(super) const PAGE_POST_COUNT: usize = 20;
const FOLLOWED_ACCOUNT_COUNT: usize = 75;
const ZIPF_EXPONENT: f64 = 0.99;
/// Texts are windows of one random string. It is much longer than a compressor's block.
const TEXT_POOL_BYTES: usize = 1024 * 1024;

pub(super) struct Workload {
    pub(super) operation: Operation,
    pub(super) key_count: u32,
    pub(super) seed: u32,
    popularity: Zipf<f64>,
    /// In random order, so that popular keys are not neighbours.
    keys_by_rank: Vec<u32>,
    text_pool: String,
    pages: Vec<[u32; PAGE_POST_COUNT]>,
    sequences: Vec<SequenceSet>,
}

impl Workload {
    pub(super) fn new(operation: Operation, key_count: u32, seed: u32) -> Self {
        let random = &mut create_rng(seed, "workload");
        let keys = rand::seq::index::sample(random, key_count as usize, key_count as usize);
        let mut workload = Self {
            operation,
            key_count,
            seed,
            popularity: Zipf::new(key_count.into(), ZIPF_EXPONENT).expect("key_count is positive"),
            keys_by_rank: keys.into_iter().map(|key| key as u32).collect(),
            text_pool: Alphanumeric.sample_string(random, TEXT_POOL_BYTES + POST_BYTES),
            pages: Vec::new(),
            sequences: (0..key_count).map(|_| SequenceSet::default()).collect(),
        };
        if operation == Operation::Page {
            let following = (0..key_count).map(|key| workload.list_following(key));
            workload.pages = following.map(|keys| std::array::from_fn(|it| keys[it])).collect();
        }
        workload
    }

    pub(super) fn sample_key(&self, random: &mut SmallRng) -> u32 {
        self.keys_by_rank[random.sample(self.popularity) as usize - 1]
    }

    pub(super) fn sample_text(&self, random: &mut SmallRng) -> &str {
        &self.text_pool[random.random_range(..TEXT_POOL_BYTES)..][..TEXT_BYTES]
    }

    /// Returns the distinct keys that `key` follows. They start with its page.
    pub(super) fn list_following(&self, key: u32) -> Vec<u32> {
        let (random, other_count) = (&mut create_rng(self.seed, key), self.key_count - 1);
        let others = rand::seq::index::sample(random, other_count as usize, FOLLOWED_ACCOUNT_COUNT);
        others.into_iter().map(|offset| (key + 1 + offset as u32) % self.key_count).collect()
    }

    /// Returns the authors of the feed of `key`, newest first.
    pub(super) fn get_page(&self, key: u32) -> [u32; PAGE_POST_COUNT] {
        self.pages[key as usize]
    }

    /// Returns the post of `author`, whose first [`TEXT_BYTES`] are its text.
    pub(super) fn get_post(&self, author: u32) -> &str {
        &self.text_pool[author as usize..][..POST_BYTES]
    }

    pub(super) fn record_sequence(&self, stream: u32, sequence: u64) {
        self.sequences[stream as usize].add_sequence(sequence);
    }

    /// Checks that each stream acknowledged the sequence numbers 1, 2, 3 and so on, once each.
    pub(super) fn check_sequences(&self) -> Result<()> {
        for (stream, sequences) in self.sequences.iter().enumerate() {
            ensure!(sequences.is_consecutive(), "stream {stream} has a gap or a duplicate");
        }
        Ok(())
    }
}

/// An order-independent hash of a multiset of sequence numbers.
#[derive(Default)]
struct SequenceSet {
    count: AtomicU64,
    /// The sum of the members' hashes, minus the sum of the hashes of 1 to `count`.
    hash_difference: AtomicU64,
}

impl SequenceSet {
    fn add_sequence(&self, sequence: u64) {
        let count = self.count.fetch_add(1, Relaxed) + 1;
        let [actual, expected] = [sequence, count].map(|value| xxh3_64(&value.to_le_bytes()));
        self.hash_difference.fetch_add(actual.wrapping_sub(expected), Relaxed);
    }

    fn is_consecutive(&self) -> bool {
        self.hash_difference.load(Relaxed) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sequence_check_accepts_any_order_and_rejects_gaps_and_duplicates() {
        for (sequences, is_valid) in [([3, 1, 2], true), ([1, 2, 4], false), ([2, 2, 2], false)] {
            let workload = Workload::new(Operation::Send, 100, 0);
            sequences.into_iter().for_each(|sequence| workload.record_sequence(7, sequence));
            assert_eq!(workload.check_sequences().is_ok(), is_valid, "{sequences:?}");
        }
    }
}
