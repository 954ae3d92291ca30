//! Hashes whose results are stored or decide where data is stored, so they never change.

use serde::{Serialize, Serializer};
use sha2::{Digest, Sha256};

use crate::codec;

/// 2^64 divided by the golden ratio.
pub const GOLDEN_RATIO_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// A hashed value of up to this size needs no allocation.
const SHORT_ENCODING_BYTES: usize = 128;

/// Returns the first `N` bytes of the SHA-256 hash of `bytes`.
pub fn hash_bytes<const N: usize>(bytes: &[u8]) -> [u8; N] {
    let digest = Sha256::digest(bytes);
    std::array::from_fn(|index| digest[index])
}

/// Returns the first `N` bytes of the SHA-256 hash of the encoding of `value`.
pub fn hash_value<const N: usize>(value: &impl Serialize) -> [u8; N] {
    match postcard::to_slice(value, &mut [0; SHORT_ENCODING_BYTES]) {
        Ok(encoding) => hash_bytes(encoding),
        Err(_) => hash_bytes(&codec::encode(value)),
    }
}

/// The name and value of an optional field that a later release appends to a hashed tuple. It adds no
/// bytes while it is absent, so the hashes of earlier releases still match.
pub struct AddedField<T>(pub &'static str, pub Option<T>);

impl<T: Serialize> Serialize for AddedField<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.1 {
            Some(value) => (self.0, value).serialize(serializer),
            None => serializer.serialize_unit(),
        }
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn added_field_changes_a_hash_only_if_it_is_present() {
        let compute_hash = |width: Option<u32>, height: Option<u32>| -> [u8; 16] {
            hash_value(&("text", AddedField("width", width), AddedField("height", height)))
        };
        assert_eq!(compute_hash(None, None), hash_value(&"text"));
        let hashes = [None, Some(0)].map(|width| [None, Some(0)].map(|it| compute_hash(width, it)));
        assert_eq!(std::collections::BTreeSet::from_iter(hashes.as_flattened()).len(), 4);
    }
}
