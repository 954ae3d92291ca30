//! Seeded randomness. Each use has its own RNG, so any process can compute any part of a run's
//! population without computing the rest.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};
use zimra_protocol::limits::MAX_TEXT_BYTES;

use crate::scenario::SizeDistribution;

const FEISTEL_ROUND_COUNT: u64 = 4;
/// A label consists of literals and numbers, never of input.
const MAX_LABEL_BYTES: usize = 96;

/// Returns the RNG that `seed` and `label` identify.
pub(crate) fn create_rng(seed: u32, label: impl Hash) -> SmallRng {
    let mut hasher = LabelHasher { bytes: [0; MAX_LABEL_BYTES], length: 0 };
    (seed, label).hash(&mut hasher);
    SmallRng::seed_from_u64(hasher.finish())
}

/// XXH3 of at most [`MAX_LABEL_BYTES`], without the 500 bytes of state that streaming needs.
struct LabelHasher {
    bytes: [u8; MAX_LABEL_BYTES],
    length: usize,
}

impl Hasher for LabelHasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        self.bytes[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    fn finish(&self) -> u64 {
        xxh3_64(&self.bytes[..self.length])
    }
}

/// Generates poorly compressible text.
pub(crate) fn generate_text(length_bytes: SizeDistribution, random: &mut SmallRng) -> String {
    let length = length_bytes.sample(random).clamp(1, MAX_TEXT_BYTES);
    Alphanumeric.sample_string(random, length)
}

/// Draws an exponentially distributed interval. An infinite `mean_s` gives about 30 years.
pub(crate) fn sample_interval(mean_s: f64, random: &mut SmallRng) -> Duration {
    Duration::from_secs_f64((random.sample::<f64, _>(Exp1) * mean_s).min(1e9))
}

/// A random permutation of `0..length` that needs no table: a Feistel network with cycle walking.
pub(crate) struct Permutation {
    length: u32,
    half_bit_count: u32,
    key: u64,
}

impl Permutation {
    pub(crate) fn new(length: u32, mut random: SmallRng) -> Self {
        let half_bit_count = (u32::BITS - length.leading_zeros()).div_ceil(2);
        Self { length, half_bit_count, key: random.random() }
    }

    pub(crate) fn map_forward(&self, index: u32) -> u32 {
        self.run_rounds(index, 0..FEISTEL_ROUND_COUNT)
    }

    pub(crate) fn map_backward(&self, index: u32) -> u32 {
        self.run_rounds(index, (0..FEISTEL_ROUND_COUNT).rev())
    }

    fn run_rounds(&self, mut index: u32, rounds: impl Iterator<Item = u64> + Clone) -> u32 {
        let mask = (1 << self.half_bit_count) - 1;
        loop {
            let (mut left, mut right) = (index >> self.half_bit_count, index & mask);
            for round in rounds.clone() {
                let input = round << 32 | u64::from(right);
                let hash = xxh3_64_with_seed(&input.to_le_bytes(), self.key);
                (left, right) = (right, left ^ (hash as u32 & mask));
            }
            index = right << self.half_bit_count | left;
            if index < self.length {
                return index;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permutation_is_invertible() {
        for length in [1, 2, 3, 16, 17, 1000] {
            let permutation = Permutation::new(length, create_rng(1, length));
            for index in 0..length {
                let position = permutation.map_forward(index);
                assert!(position < length);
                assert_eq!(permutation.map_backward(position), index);
            }
        }
    }
}
