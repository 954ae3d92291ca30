//! The keys and values of the archive store.
//!
//! A key is the format version, the kind of entry, the cell and partition number, and a suffix, all
//! big-endian. A value is a postcard encoding followed by the CRC-32 of the key and that encoding.
//!
//! | Kind | Suffix | Value |
//! |---|---|---|
//! | `v` | | the partition's version |
//! | `h` | | the partition's placement, unless it is the first |
//! | `d` | | nothing; it exists while the copy is being dropped |
//! | `m` | version | the batch's manifest |
//! | `e` | | the records that were erased ahead of their batch, each with a version |
//! | `f` | owner, purpose, sequence number | a complete file that the holder must have |
//! | `p` | owner, purpose, sequence number | a complete file without a batch, and the placement at its completion |
//! | `r` | stream, first sequence number | a chunk of consecutive records |
//! | `t` | key period, version | the [`KeyHash`] and sequence number of the batch's timely keys |
//! | `k` | [`KeyHash`] of any other key | the record's sequence number |

use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::{CellId, MediaName, codec};
use zimra_social::streams::{RecordId, StreamId};

use super::PartitionId;
use super::key_index::KeyHash;

const FORMAT_VERSION: u8 = 1;
const MAX_SUFFIX_BYTES: usize = 32;

/// A key and its value.
pub(super) type Entry = (Vec<u8>, Vec<u8>);

impl PartitionId {
    pub(super) const MIN: Self = Self { cell: CellId(0), number: 0 };
    pub(super) const MAX: Self = Self { cell: CellId(u32::MAX), number: u32::MAX };

    /// Parses a key that has no suffix.
    pub(super) fn from_key(key: &[u8]) -> Option<Self> {
        let (cell, number) = key.strip_prefix(&[FORMAT_VERSION])?.get(1..)?.split_first_chunk()?;
        let number = u32::from_be_bytes(number.try_into().ok()?);
        Some(Self { cell: CellId(u32::from_be_bytes(*cell)), number })
    }

    pub(super) fn build_version_key(self) -> Vec<u8> {
        self.build_key(b'v', &[])
    }

    pub(super) fn build_placement_key(self) -> Vec<u8> {
        self.build_key(b'h', &[])
    }

    pub(super) fn build_drop_key(self) -> Vec<u8> {
        self.build_key(b'd', &[])
    }

    /// Returns the first and the last possible key of the partition's chunks.
    pub(super) fn build_chunk_range(self) -> [Vec<u8>; 2] {
        self.build_range(b'r')
    }

    /// Returns the ranges of all keys except those of the version and the drop, in ascending order.
    pub(super) fn list_content_ranges(self) -> [[Vec<u8>; 2]; 8] {
        b"efhkmprt".map(|kind| self.build_range(kind))
    }

    fn build_range(self, kind: u8) -> [Vec<u8>; 2] {
        [self.build_key(kind, &[]), self.build_key(kind, &[&[u8::MAX; MAX_SUFFIX_BYTES]])]
    }

    pub(super) fn build_manifest_key(self, version: u64) -> Vec<u8> {
        self.build_key(b'm', &[&version.to_be_bytes()])
    }

    /// Returns the first and the last possible key of the partition's files.
    pub(super) fn build_file_range(self) -> [Vec<u8>; 2] {
        self.build_range(b'f')
    }

    pub(super) fn build_file_key(self, name: MediaName) -> Vec<u8> {
        self.build_name_key(b'f', name)
    }

    /// Returns the first and the last possible key of the partition's pending files.
    pub(super) fn build_pending_range(self) -> [Vec<u8>; 2] {
        self.build_range(b'p')
    }

    pub(super) fn build_pending_key(self, name: MediaName) -> Vec<u8> {
        self.build_name_key(b'p', name)
    }

    fn build_name_key(
        self,
        kind: u8,
        MediaName { owner, purpose, sequence }: MediaName,
    ) -> Vec<u8> {
        self.build_key(kind, &[&owner.to_be_bytes(), &[purpose as u8], &sequence.to_be_bytes()])
    }

    pub(super) fn build_erasure_key(self) -> Vec<u8> {
        self.build_key(b'e', &[])
    }

    pub(super) fn build_chunk_key(self, (stream, sequence): RecordId) -> Vec<u8> {
        let StreamId { owner, discriminator } = stream;
        self.build_key(
            b'r',
            &[&owner.to_be_bytes(), &discriminator.to_be_bytes(), &sequence.to_be_bytes()],
        )
    }

    pub(super) fn build_index_key(self, hash: &KeyHash) -> Vec<u8> {
        self.build_key(b'k', &[hash.as_slice()])
    }

    pub(super) fn build_period_key(self, period: u64, version: u64) -> Vec<u8> {
        self.build_key(b't', &[&period.to_be_bytes(), &version.to_be_bytes()])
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

pub(super) fn encode_entry(key: Vec<u8>, value: &impl Serialize) -> Entry {
    let mut bytes = Vec::with_capacity(codec::measure_size(value) + size_of::<u32>());
    codec::encode_into(value, &mut bytes);
    bytes.extend(compute_checksum(&key, &bytes));
    (key, bytes)
}

/// Returns `None` if `bytes` is corrupt or was stored under another key.
pub(super) fn decode_value<T: DeserializeOwned>(key: &[u8], bytes: &[u8]) -> Option<T> {
    codec::decode(verify_value(key, bytes)?).ok()
}

/// Returns the encoding in `bytes` if its checksum is valid for `key`.
pub(super) fn verify_value<'a>(key: &[u8], bytes: &'a [u8]) -> Option<&'a [u8]> {
    let (encoding, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(key, encoding) == *checksum).then_some(encoding)
}

fn compute_checksum(key: &[u8], encoding: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(encoding);
    hasher.finalize().to_le_bytes()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use zimra_social::streams::Manifest;

    use super::super::chunks::Chunk;
    use super::super::placement::Placement;
    use super::*;

    #[test]
    fn values_match_their_golden_file() {
        zimra_golden::Golden::default()
            .add_type::<Manifest>("manifest")
            .add_type::<BTreeMap<RecordId, u64>>("early_erasures")
            .add_type::<Chunk>("chunk")
            .add_type::<Vec<(KeyHash, u64)>>("timely_keys")
            .add_type::<Placement>("placement")
            .add_type::<super::super::media::StoredFile>("file")
            .add_type::<super::super::media::PendingFile>("pending_file")
            .assert_file("golden/archive.txt");
    }

    #[test]
    fn keys_and_checksum_have_their_documented_bytes() {
        let partition = PartitionId { cell: CellId(2), number: 3 };
        let stream = StreamId { owner: 4, discriminator: 5 };
        let to_digits =
            |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        for (key, kind, suffix) in [
            (partition.build_version_key(), b'v', String::new()),
            (partition.build_manifest_key(6), b'm', format!("{:016x}", 6)),
            (partition.build_erasure_key(), b'e', String::new()),
            (partition.build_placement_key(), b'h', String::new()),
            (partition.build_drop_key(), b'd', String::new()),
            (
                partition.build_chunk_key((stream, 6)),
                b'r',
                format!("{:08x}{:016x}{:016x}", 4, 5, 6),
            ),
            (partition.build_period_key(6, 7), b't', format!("{:016x}{:016x}", 6, 7)),
            (partition.build_index_key(&KeyHash::new([8; 16])), b'k', "08".repeat(16)),
        ] {
            assert_eq!(to_digits(&key), format!("01{kind:02x}0000000200000003{suffix}"));
        }
        // The CRC-32 of "123456789" is 0xcbf43926.
        assert_eq!(to_digits(&encode_entry(b"12345678".to_vec(), &b'9').1), "392639f4cb");
    }
}
