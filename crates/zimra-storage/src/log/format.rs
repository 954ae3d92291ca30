//! The bytes of a segment: a header, then batches, then zeros. See `docs/formats.md`.
//!
//! Each batch's checksum is seeded with the previous batch's, and a segment's header repeats the
//! checksum of the batch that it follows. So a batch verifies only at its own position in this log,
//! and a missing batch or segment is always noticed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use zimra_protocol::codec;

use crate::verification::BLOCK_BYTES;

const MAGIC: &[u8; 8] = b"ZIMRAWAL";
/// The version of directory formats 1 to 3, whose batches have no padding.
const UNPADDED_VERSION: u32 = 1;
const SEGMENT_VERSION: u32 = 2;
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
    /// The size of the padding before `end_offset`.
    pub(super) padding_bytes: usize,
}

/// Returns `None` unless `content` has a valid header and at least one valid batch.
pub(super) fn decode_segment<B: DeserializeOwned>(content: &[u8]) -> Option<DecodedSegment<B>> {
    let mut input = content.strip_prefix(MAGIC)?;
    let alignment = match take_field(&mut input)? {
        UNPADDED_VERSION => 1,
        SEGMENT_VERSION => BLOCK_BYTES,
        _ => return None,
    };
    let mut previous = Checksum(take_field(&mut input)?);
    let mut segment = DecodedSegment {
        batches: Vec::new(),
        checksums: vec![previous],
        end_offset: 0,
        padding_bytes: 0,
    };
    while let Some((batch, checksum)) = take_batch(&mut input, previous) {
        segment.batches.push(batch);
        segment.checksums.push(checksum);
        previous = checksum;
        let batch_end = content.len() - input.len();
        segment.end_offset = batch_end.next_multiple_of(alignment).min(content.len());
        segment.padding_bytes += segment.end_offset - batch_end;
        input = &content[segment.end_offset..];
    }
    (!segment.batches.is_empty()).then_some(segment)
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
