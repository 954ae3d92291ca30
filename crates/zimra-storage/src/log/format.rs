//! The bytes of a segment: a header, then batches, then zeros. See `docs/formats.md`.
//!
//! Each batch's checksum is seeded with the previous batch's, and a segment's header repeats the
//! checksum of the batch that it follows. So a batch verifies only at its own position in this log,
//! and a missing batch or segment is always noticed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec;

use super::tail_copy::{self, TAIL_COPY_BYTES, TailCopy};
use crate::verification::BLOCK_BYTES;

const MAGIC: &[u8; 8] = b"ZIMRAWAL";
/// Earlier versions have no tail copy. The batches of version 1 are never padded, and those of 2 always.
const SEGMENT_VERSION: u32 = 3;
const FIELD_BYTES: usize = size_of::<u32>();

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

/// Appends the checksum, length and encoding of `batch`, and returns the checksum.
pub(super) fn append_batch(
    buffer: &mut Vec<u8>,
    previous: Checksum,
    batch: &impl Serialize,
) -> Checksum {
    let start = buffer.len();
    buffer.reserve(2 * FIELD_BYTES + codec::measure_size(batch));
    buffer.extend([0; 2 * FIELD_BYTES]);
    codec::encode_into(batch, buffer);
    let (checksum_field, covered) = buffer[start..].split_at_mut(FIELD_BYTES);
    let length = u32::try_from(covered.len() - FIELD_BYTES).expect("a batch is below 4 GiB");
    covered[..FIELD_BYTES].copy_from_slice(&length.to_le_bytes());
    let checksum = previous.extend(covered);
    checksum_field.copy_from_slice(&checksum.0.to_le_bytes());
    checksum
}

/// The batches of a segment, up to the first that does not verify.
pub(super) struct DecodedSegment<B> {
    pub(super) batches: Vec<B>,
    /// The checksum that precedes the segment, then that of each batch.
    pub(super) checksums: Vec<Checksum>,
    /// The offset after the last batch.
    pub(super) end_offset: usize,
    pub(super) tail_copy_offset: Option<u64>,
    /// The size of a tail copy that is torn or damaged.
    pub(super) damaged_copy_bytes: usize,
}

/// Returns `None` unless the file's `bytes` have a valid header and at least one valid batch. It turns
/// them into the segment's [content](TailCopy::restore_content).
pub(super) fn decode_segment<B: DeserializeOwned>(bytes: &mut [u8]) -> Option<DecodedSegment<B>> {
    let mut input = bytes.strip_prefix(MAGIC)?;
    let version = take_field(&mut input).filter(|it| (1..=SEGMENT_VERSION).contains(it))?;
    let first_checksum = Checksum(take_field(&mut input)?);
    let (first_batch, mut previous) = take_batch(&mut input, first_checksum)?;
    let mut segment = DecodedSegment {
        batches: vec![first_batch],
        checksums: vec![first_checksum, previous],
        end_offset: bytes.len() - input.len(),
        tail_copy_offset: None,
        damaged_copy_bytes: 0,
    };
    if version == SEGMENT_VERSION {
        let offset = tail_copy::compute_offset(segment.end_offset);
        let copy = TailCopy::decode(offset as u64, bytes.get(offset..).unwrap_or_default());
        copy.restore_content(0, bytes);
        segment.tail_copy_offset = Some(offset as u64);
        segment.damaged_copy_bytes = copy.damaged_bytes;
        segment.end_offset = bytes.len().min(offset + TAIL_COPY_BYTES);
    }
    loop {
        // A batch follows the previous one at once, or at the next block.
        let offsets = [segment.end_offset, segment.end_offset.next_multiple_of(BLOCK_BYTES)];
        let found = offsets.into_iter().find_map(|offset| {
            let mut input = bytes.get(offset..)?;
            take_batch(&mut input, previous).map(|it| (it, bytes.len() - input.len()))
        });
        let Some(((batch, checksum), end_offset)) = found else { return Some(segment) };
        segment.batches.push(batch);
        segment.checksums.push(checksum);
        (previous, segment.end_offset) = (checksum, end_offset);
    }
}

fn take_field(input: &mut &[u8]) -> Option<u32> {
    let field;
    (field, *input) = input.split_first_chunk()?;
    Some(u32::from_le_bytes(*field))
}

fn take_batch<B: DeserializeOwned>(input: &mut &[u8], previous: Checksum) -> Option<(B, Checksum)> {
    let checksum = Checksum(take_field(input)?);
    let length = u32::from_le_bytes(*input.first_chunk()?) as usize;
    let covered = input.split_off(..FIELD_BYTES + length)?;
    if previous.extend(covered) != checksum {
        return None;
    }
    Some((codec::decode(&covered[FIELD_BYTES..]).ok()?, checksum))
}
