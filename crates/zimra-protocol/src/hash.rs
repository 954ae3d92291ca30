//! Hashes whose results are stored or decide where data is stored, so they never change.

use serde::Serialize;
use sha2::{Digest, Sha256};

use crate::codec;

/// 2^64 divided by the golden ratio.
pub const GOLDEN_RATIO_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// Returns the first `N` bytes of the SHA-256 hash of `bytes`.
pub fn hash_bytes<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let digest = Sha256::digest(bytes);
    std::array::from_fn(|index| digest[index])
}

/// Returns the first `N` bytes of the SHA-256 hash of the encoding of `value`.
pub fn hash_value<const N: usize>(value: &impl Serialize) -> [u8; N] {
    hash_bytes(&codec::encode(value))
}

/// Returns the 32-bit Fibonacci hash of `key`. It does not resist chosen keys.
#[inline]
pub const fn hash_integer(key: u64) -> u64 {
    key.wrapping_mul(GOLDEN_RATIO_MULTIPLIER) >> 32
}

/// Maps `key` to an index below `bucket_count`.
#[inline]
pub const fn select_bucket(key: u64, bucket_count: u16) -> u16 {
    ((hash_integer(key) * bucket_count as u64) >> 32) as u16
}
