//! The blocks after a segment's first batch, which hold a copy of the segment's last bytes or of earlier
//! ones. See `appender.rs`.
//!
//! The bytes of a segment never change, so a copy with a valid checksum is right at any later time.

use std::ops::Range;

use crate::verification::BLOCK_BYTES;

pub(super) const TAIL_COPY_BYTES: usize = 4 * BLOCK_BYTES;
/// The checksum of what follows it, the length of the copied bytes, and their offset.
const HEADER_BYTES: usize = 16;
pub(super) const MAX_TAIL_BYTES: usize = TAIL_COPY_BYTES - HEADER_BYTES;

/// Returns the offset of the copy in a segment whose first batch ends at `end_offset`.
pub(super) fn compute_offset(end_offset: usize) -> usize {
    end_offset.next_multiple_of(BLOCK_BYTES)
}

/// Returns what precedes `tail` in the copy. `tail_offset` is its own position.
pub(super) fn encode_header(tail_offset: u64, tail: &[u8]) -> [u8; HEADER_BYTES] {
    let fields = u128::from(tail_offset) << 64 | (tail.len() as u128) << 32;
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&fields.to_le_bytes()[size_of::<u32>()..]);
    hasher.update(tail);
    (fields | u128::from(hasher.finalize())).to_le_bytes()
}

/// What a segment's tail copy held when it was read.
pub(super) struct TailCopy {
    /// The position of the copy.
    range: Range<u64>,
    /// Without a valid checksum, it is empty.
    tail: Vec<u8>,
    tail_offset: u64,
    /// The size of the copy, if it is not valid and not all zeros.
    pub(super) damaged_bytes: usize,
}

impl TailCopy {
    /// Decodes `bytes`, which start at the copy's `offset`.
    pub(super) fn decode(offset: u64, bytes: &[u8]) -> Self {
        let bytes = &bytes[..bytes.len().min(TAIL_COPY_BYTES)];
        let valid_tail = bytes.split_first_chunk().and_then(|(header, remainder)| {
            let fields = u128::from_le_bytes(*header);
            let tail = remainder.get(..(fields >> 32) as u32 as usize)?;
            let tail_offset = (fields >> 64) as u64;
            (encode_header(tail_offset, tail) == *header).then(|| (tail_offset, tail.to_vec()))
        });
        let damaged_bytes = if valid_tail.is_some() { 0 } else { super::measure_used_bytes(bytes) };
        let (tail_offset, tail) = valid_tail.unwrap_or_default();
        Self { range: offset..offset + TAIL_COPY_BYTES as u64, tail, tail_offset, damaged_bytes }
    }

    /// Turns `bytes`, which are at `offset` in the file, into the segment's content: that has the tail
    /// at its own position, and zeros in place of the copy.
    pub(super) fn restore_content(&self, offset: u64, bytes: &mut [u8]) {
        let end_offset = offset + bytes.len() as u64;
        let to_index = |it: u64| (it.clamp(offset, end_offset) - offset) as usize;
        let tail_end = self.tail_offset.saturating_add(self.tail.len() as u64);
        let target = to_index(self.tail_offset)..to_index(tail_end);
        if !target.is_empty() {
            let start = offset.saturating_sub(self.tail_offset) as usize;
            bytes[target.clone()].copy_from_slice(&self.tail[start..][..target.len()]);
        }
        bytes[to_index(self.range.start)..to_index(self.range.end)].fill(0);
    }
}
