//! The keys and values of the archive store.
//!
//! A key is the format version, the kind of entry, the cell and partition number, and a suffix, all
//! big-endian. A value is a postcard encoding followed by the CRC-32 of the key and that encoding.
//!
//! | Kind | Suffix | Value |
//! |---|---|---|
//! | `v` | | the partition's version |
//! | `m` | version | the batch's manifest |
//! | `r` | stream, sequence number | the record |
//! | `k` | [`KeyHash`] | the record's sequence number |

use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use zimra_protocol::codec;
use zimra_social::streams::{Record, RecordId, StreamId};

use super::PartitionId;

const FORMAT_VERSION: u8 = 1;

/// The truncated SHA-256 hash of a stream, a sender and an idempotency key.
pub(super) type KeyHash = [u8; 16];

pub(super) fn hash_key(stream: StreamId, record: &Record) -> KeyHash {
    let digest = Sha256::digest(codec::encode(&(stream, record.sender, &record.idempotency_key)));
    std::array::from_fn(|index| digest[index])
}

impl PartitionId {
    pub(super) fn build_version_key(self) -> Vec<u8> {
        self.build_key(b'v', &[])
    }

    pub(super) fn build_manifest_key(self, version: u64) -> Vec<u8> {
        self.build_key(b'm', &[&version.to_be_bytes()])
    }

    pub(super) fn build_record_key(self, (stream, sequence): RecordId) -> Vec<u8> {
        let StreamId { owner, discriminator } = stream;
        self.build_key(
            b'r',
            &[&owner.to_be_bytes(), &discriminator.to_be_bytes(), &sequence.to_be_bytes()],
        )
    }

    pub(super) fn build_index_key(self, hash: &KeyHash) -> Vec<u8> {
        self.build_key(b'k', &[hash])
    }

    fn build_key(self, kind: u8, suffix: &[&[u8]]) -> Vec<u8> {
        let mut key = Vec::with_capacity(32);
        key.extend([FORMAT_VERSION, kind]);
        key.extend(self.cell.0.to_be_bytes());
        key.extend(self.number.to_be_bytes());
        suffix.iter().for_each(|part| key.extend_from_slice(part));
        key
    }
}

pub(super) fn encode_entry(key: Vec<u8>, value: &impl Serialize) -> (Vec<u8>, Vec<u8>) {
    let mut bytes = Vec::with_capacity(codec::measure_size(value) + size_of::<u32>());
    codec::encode_into(value, &mut bytes);
    bytes.extend(compute_checksum(&key, &bytes));
    (key, bytes)
}

/// Returns `None` if `bytes` is corrupt or was stored under another key.
pub(super) fn decode_value<T: DeserializeOwned>(key: &[u8], bytes: &[u8]) -> Option<T> {
    let (encoding, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(key, encoding) == *checksum).then(|| codec::decode(encoding).ok())?
}

fn compute_checksum(key: &[u8], encoding: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(encoding);
    hasher.finalize().to_le_bytes()
}
