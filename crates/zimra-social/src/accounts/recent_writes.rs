//! Deduplication of writes that append no stream record, such as a profile change or a follow.
//!
//! A copy of a write can arrive after later writes. Remembering the latest fingerprints makes that
//! copy change nothing, and detects a key that is reused with other content.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zimra_protocol::{Error, ErrorCode, IdempotencyKey, codec};

/// The hashes of a write's scoped idempotency key and of its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteFingerprint {
    pub(crate) key_hash: [u8; 8],
    content_hash: [u8; 4],
}

impl WriteFingerprint {
    /// Hashes a write. `scope` names its target: equal keys in different scopes are unrelated.
    pub fn new(key: &IdempotencyKey, scope: &impl Serialize, content: &impl Serialize) -> Self {
        Self { key_hash: hash_value(&(key, scope)), content_hash: hash_value(content) }
    }

    /// Returns whether this write repeats `earlier`, or an error if only their keys are equal.
    pub(crate) fn is_repeat_of(&self, earlier: &Self) -> Result<bool, Error> {
        if self.key_hash == earlier.key_hash && self.content_hash != earlier.content_hash {
            return Err(Error::from(ErrorCode::IdempotencyConflict).with_field("Idempotency-Key"));
        }
        Ok(self == earlier)
    }
}

fn hash_value<const N: usize>(value: &impl Serialize) -> [u8; N] {
    let digest = Sha256::digest(codec::encode(value));
    std::array::from_fn(|index| digest[index])
}

/// The fingerprints of the last `CAPACITY` writes, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RecentWrites<const CAPACITY: usize>(Vec<WriteFingerprint>);

impl<const CAPACITY: usize> RecentWrites<CAPACITY> {
    /// Returns whether `write` was recorded, or an error if its key was used with other content.
    pub(crate) fn is_repeat(&self, write: Option<WriteFingerprint>) -> Result<bool, Error> {
        let Some(write) = write else { return Ok(false) };
        let earlier = self.0.iter().find(|earlier| earlier.key_hash == write.key_hash);
        earlier.map_or(Ok(false), |earlier| write.is_repeat_of(earlier))
    }

    /// Remembers a write that is not a repeat.
    pub(crate) fn record_write(&mut self, write: Option<WriteFingerprint>) {
        let Some(write) = write else { return };
        if self.0.len() >= CAPACITY {
            self.0.remove(0);
        }
        self.0.push(write);
    }
}
