//! [`Record`]: one message, post or reply reference.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::hash::hash_bytes;
use zimra_protocol::{AccountKey, Error, ErrorCode, IdempotencyKey, Timestamp};

/// Starts the payload of an *auxiliary* record, whose tombstone shows that it was one. No encoder
/// writes 0 in these two bytes.
pub const AUXILIARY_PREFIX: [u8; 2] = [0x80, 0];
/// Replaces the start of such a payload's hash. One in 2^48 other hashes has it too.
const AUXILIARY_HASH_PREFIX: [u8; 6] = *b"\x80\0aux.";

/// One element of a stream. Deletion is the only change that it ever undergoes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record<Payload: AsRef<[u8]> = Bytes> {
    /// The account that wrote the record.
    pub sender: AccountKey,
    /// The key of the write. A record without a key is never deduplicated.
    pub idempotency_key: Option<IdempotencyKey>,
    /// The time at which the holder accepted the write.
    pub created_at: Timestamp,
    /// The content.
    pub body: Body<Payload>,
}

/// A record that borrows its payload from its encoding.
pub type RecordRef<'a> = Record<&'a serde_bytes::Bytes>;

/// The content of a record. Its `Debug` form omits users' text.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body<Payload = Bytes> {
    /// Bytes that the stream's module encodes. A retry must produce the same bytes.
    Payload(Payload),
    /// The truncated SHA-256 hash of a deleted payload.
    Tombstone([u8; 16]),
}

impl RecordRef<'_> {
    /// Copies the payload.
    pub fn into_owned(self) -> Record {
        let Self { sender, idempotency_key, created_at, body } = self;
        let body = match body {
            Body::Payload(payload) => Body::Payload(Bytes::copy_from_slice(payload)),
            Body::Tombstone(hash) => Body::Tombstone(hash),
        };
        Record { sender, idempotency_key, created_at, body }
    }
}

impl<Payload: AsRef<[u8]>> Record<Payload> {
    /// Returns the payload, or `None` if the record is deleted.
    pub fn get_payload(&self) -> Option<&[u8]> {
        match &self.body {
            Body::Payload(payload) => Some(payload.as_ref()),
            Body::Tombstone(_) => None,
        }
    }

    /// Returns whether the payload starts with [`AUXILIARY_PREFIX`], or did before its deletion.
    pub fn is_auxiliary(&self) -> bool {
        match &self.body {
            Body::Payload(payload) => payload.as_ref().starts_with(&AUXILIARY_PREFIX),
            Body::Tombstone(hash) => hash.starts_with(&AUXILIARY_HASH_PREFIX),
        }
    }

    /// Replaces the payload with its hash.
    pub fn erase_payload(&mut self) {
        self.body = Body::Tombstone(self.hash_payload());
    }

    /// Returns whether `retry` has this record's sender and idempotency key.
    pub fn has_same_key(&self, retry: &Record) -> bool {
        self.sender == retry.sender && self.idempotency_key == retry.idempotency_key
    }

    /// Returns `IdempotencyConflict` unless `retry` has the payload that this record was given.
    pub fn check_retry(&self, retry: &Record) -> Result<(), Error> {
        if self.hash_payload() == retry.hash_payload() {
            return Ok(());
        }
        Err(Error::from(ErrorCode::IdempotencyConflict).with_field("Idempotency-Key"))
    }

    fn hash_payload(&self) -> [u8; 16] {
        match &self.body {
            Body::Payload(payload) => {
                let mut hash = hash_bytes(payload.as_ref());
                if self.is_auxiliary() {
                    hash[..AUXILIARY_HASH_PREFIX.len()].copy_from_slice(&AUXILIARY_HASH_PREFIX);
                }
                hash
            }
            Body::Tombstone(hash) => *hash,
        }
    }
}

impl<Payload: AsRef<[u8]>> fmt::Debug for Body<Payload> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Payload(payload) => {
                write!(formatter, "Payload({} bytes)", payload.as_ref().len())
            }
            Self::Tombstone(_) => formatter.write_str("Tombstone"),
        }
    }
}
