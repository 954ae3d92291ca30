//! The bytes of a segment: a header, then batches, then zeros. See `docs/formats.md`.
//!
//! Each batch's checksum is seeded with the previous batch's, and a segment's header repeats the
//! last checksum of the previous segment. So a batch verifies only at its own position in this log,
//! and a missing batch or segment is always noticed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::{GroupId, codec};

const MAGIC: &[u8; 8] = b"ZIMRAWAL";
const SEGMENT_VERSION: u32 = 1;
const FIELD_BYTES: usize = size_of::<u32>();

/// An operation as it is stored. `index` counts a group's records from its first one, which lets
/// replay notice that the beginning of a group is missing.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Entry {
    Append {
        group: GroupId,
        index: u64,
        payload: Bytes,
    },
    /// Discards the group's records before `index`.
    Truncate {
        group: GroupId,
        index: u64,
    },
}

/// The checksum of a batch, which covers all earlier batches too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Checksum(pub(super) u32);

impl Checksum {
    fn extend(self, bytes: &[u8]) -> Self {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(bytes);
        Self(hasher.finalize())
    }
}

pub(super) fn append_header(buffer: &mut Vec<u8>, previous: Checksum) {
    buffer.extend(MAGIC);
    buffer.extend(SEGMENT_VERSION.to_le_bytes());
    buffer.extend(previous.0.to_le_bytes());
}

/// Removes a valid header from `input`, and returns the checksum that precedes the segment.
pub(super) fn take_header(input: &mut &[u8]) -> Option<Checksum> {
    let rest = input.strip_prefix(MAGIC)?.strip_prefix(&SEGMENT_VERSION.to_le_bytes())?;
    let (previous, rest) = rest.split_first_chunk()?;
    *input = rest;
    Some(Checksum(u32::from_le_bytes(*previous)))
}

/// Appends the checksum, length and encoding of `entries`, and returns the checksum.
pub(super) fn append_batch(
    buffer: &mut Vec<u8>,
    previous: Checksum,
    entries: &[Entry],
) -> Checksum {
    let start = buffer.len();
    buffer.extend([0; 2 * FIELD_BYTES]);
    codec::encode_into(entries, buffer);
    let (checksum_field, covered) = buffer[start..].split_at_mut(FIELD_BYTES);
    let length = u32::try_from(covered.len() - FIELD_BYTES).expect("the queue bounds a batch");
    covered[..FIELD_BYTES].copy_from_slice(&length.to_le_bytes());
    let checksum = previous.extend(covered);
    checksum_field.copy_from_slice(&checksum.0.to_le_bytes());
    checksum
}

/// Removes a valid batch from `input`, and returns its entries and checksum.
pub(super) fn take_batch(input: &mut &[u8], previous: Checksum) -> Option<(Vec<Entry>, Checksum)> {
    let (checksum, rest) = input.split_first_chunk()?;
    let checksum = Checksum(u32::from_le_bytes(*checksum));
    let length = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    let (covered, rest) = rest.split_at_checked(FIELD_BYTES + length)?;
    if previous.extend(covered) != checksum {
        return None;
    }
    let entries = codec::decode(&covered[FIELD_BYTES..]).ok()?;
    *input = rest;
    Some((entries, checksum))
}
