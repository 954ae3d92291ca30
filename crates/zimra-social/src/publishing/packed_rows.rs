//! A bit-packed array of integer rows, which has the same form in memory and in a checkpoint.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_bytes::{ByteArray, Bytes};

use crate::prefetch::{prefetch_range, prefetch_value};

const MAX_WIDTH_BITS: u8 = 63;
/// A row and its bit offset within a byte fit in one 128-bit word.
const MAX_ROW_BITS: usize = 120;
const WORD_BYTES: usize = 16;

/// Rows of `N` unsigned integers. Each column is as wide as its largest value, and storing a wider
/// value repacks all rows. The ranges of the columns must add up to at most 120 bits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct PackedRows<const N: usize> {
    bytes: Box<[u8]>,
    row_count: u32,
    widths_bits: [u8; N],
}

impl<const N: usize> PackedRows<N> {
    pub(super) fn len(&self) -> usize {
        self.row_count as usize
    }

    /// Returns the row at `index`, which must be below `len()`.
    #[inline(always)]
    pub(super) fn get(&self, index: usize) -> [u64; N] {
        debug_assert!(index < self.len());
        self.unpack_row(self.read_bits(index))
    }

    #[inline(always)]
    fn unpack_row(&self, mut bits: u128) -> [u64; N] {
        let mut row = [0; N];
        for (column, value) in row.iter_mut().enumerate() {
            let width_bits = self.widths_bits[column];
            *value = bits as u64 & create_mask(width_bits);
            bits >>= width_bits & MAX_WIDTH_BITS;
        }
        row
    }

    /// Starts loading the row at `index`, if there is one, into the processor's cache.
    #[inline(always)]
    pub(super) fn prefetch_row(&self, index: usize) {
        let offset_bytes = index * sum_widths(self.widths_bits) / 8;
        prefetch_range(self.bytes.as_ptr().wrapping_add(offset_bytes), WORD_BYTES);
    }

    /// Starts loading the first rows into the processor's cache.
    pub(super) fn prefetch_first_rows(&self) {
        prefetch_value(&*self.bytes);
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = [u64; N]> {
        (0..self.len()).map(|index| self.get(index))
    }

    /// Replaces the row at `index`, which must be below `len()`.
    #[inline(always)]
    pub(super) fn set(&mut self, index: usize, row: [u64; N]) {
        debug_assert!(index < self.len());
        if (0..N).all(|column| row[column] >> self.widths_bits[column] == 0) {
            self.write_row(index, row);
        } else {
            self.write_wider_row(index, row);
        }
    }

    /// Inserts `row` before `index`, in time linear in `len()`.
    pub(super) fn insert(&mut self, index: usize, row: [u64; N]) {
        self.repack(|rows| rows.insert(index, row));
    }

    /// Appends rows of zeros until there are at least `row_count`.
    pub(super) fn grow_to(&mut self, row_count: usize) {
        if row_count > self.len() {
            let size_bytes = compute_capacity_bytes(row_count, self.widths_bits);
            let mut bytes = std::mem::take(&mut self.bytes).into_vec();
            bytes.reserve_exact(size_bytes - bytes.len());
            bytes.resize(size_bytes, 0);
            (self.bytes, self.row_count) = (bytes.into(), row_count as u32);
        }
    }

    pub(super) fn from_rows(rows: &[[u64; N]]) -> Self {
        let widths_bits = std::array::from_fn(|column| {
            compute_width_bits(rows.iter().fold(0, |union, row| union | row[column]))
        });
        let mut packed = Self::create_zeroed(rows.len(), widths_bits);
        for (index, &row) in rows.iter().enumerate() {
            packed.write_row(index, row);
        }
        packed
    }

    fn create_zeroed(row_count: usize, widths_bits: [u8; N]) -> Self {
        let bytes = vec![0; compute_capacity_bytes(row_count, widths_bits)].into();
        Self { bytes, row_count: row_count as u32, widths_bits }
    }

    /// Equals a `repack` that replaces the row. One post can need this in a million feeds.
    #[cold]
    fn write_wider_row(&mut self, index: usize, row: [u64; N]) {
        for (column, width_bits) in row.map(compute_width_bits).into_iter().enumerate() {
            if width_bits > self.widths_bits[column] {
                self.widen_column(column, width_bits);
            }
        }
        self.write_row(index, row);
        let union = (0..self.len()).fold(0, |union, index| union | self.read_bits(index));
        if self.unpack_row(union).map(compute_width_bits) != self.widths_bits {
            self.repack(|_| {});
        }
    }

    fn widen_column(&mut self, column: usize, width_bits: u8) {
        let mut widths_bits = self.widths_bits;
        let low_mask: u128 = (1 << widths_bits[..=column].iter().sum::<u8>()) - 1;
        let added_bits = width_bits - std::mem::replace(&mut widths_bits[column], width_bits);
        let mut wider = Self::create_zeroed(self.len(), widths_bits);
        for index in 0..self.len() {
            let bits = self.read_bits(index);
            let high_bits =
                (bits & self.create_row_mask() & !low_mask) << (added_bits & MAX_WIDTH_BITS);
            wider.write_bits(index, high_bits | bits & low_mask);
        }
        *self = wider;
    }

    #[cold]
    fn repack(&mut self, edit_rows: impl FnOnce(&mut Vec<[u64; N]>)) {
        let mut rows = self.iter().collect();
        edit_rows(&mut rows);
        *self = Self::from_rows(&rows);
    }

    #[inline(always)]
    fn write_row(&mut self, index: usize, row: [u64; N]) {
        let columns = row.iter().zip(&self.widths_bits);
        let bits = columns.rfold(0, |bits: u128, (&value, &width_bits)| {
            bits << (width_bits & MAX_WIDTH_BITS) | u128::from(value & create_mask(width_bits))
        });
        self.write_bits(index, bits);
    }

    #[inline(always)]
    fn create_row_mask(&self) -> u128 {
        (1 << sum_widths(self.widths_bits)) - 1
    }

    /// Returns a word whose lowest bits are the row at `index`.
    #[inline(always)]
    fn read_bits(&self, index: usize) -> u128 {
        let (start, shift) = self.locate_word(index);
        self.read_word(start) >> shift
    }

    #[inline(always)]
    fn write_bits(&mut self, index: usize, bits: u128) {
        let (start, shift) = self.locate_word(index);
        let word = self.read_word(start) & !(self.create_row_mask() << shift) | bits << shift;
        self.bytes[start..start + WORD_BYTES].copy_from_slice(&word.to_le_bytes());
    }

    /// Returns the first byte of a word that contains the row at `index`, and the row's shift
    /// within that word.
    #[inline(always)]
    fn locate_word(&self, index: usize) -> (usize, u32) {
        let offset_bits = index * sum_widths(self.widths_bits);
        let start = (offset_bits / 8).min(self.bytes.len() - WORD_BYTES);
        (start, (offset_bits - start * 8) as u32)
    }

    #[inline(always)]
    fn read_word(&self, start: usize) -> u128 {
        u128::from_le_bytes(*self.bytes[start..].first_chunk().expect("start is a word's start"))
    }
}

#[inline(always)]
fn sum_widths<const N: usize>(widths_bits: [u8; N]) -> usize {
    let mut sum = 0;
    for &width_bits in &widths_bits {
        sum += usize::from(width_bits);
    }
    sum
}

fn compute_width_bits(value: u64) -> u8 {
    ((u64::BITS - value.leading_zeros()) as u8).min(MAX_WIDTH_BITS)
}

#[inline(always)]
fn create_mask(width_bits: u8) -> u64 {
    (1 << width_bits) - 1
}

fn compute_size_bytes<const N: usize>(row_count: usize, widths_bits: [u8; N]) -> usize {
    match row_count {
        0 => 0,
        _ => (row_count * sum_widths(widths_bits)).div_ceil(8).max(WORD_BYTES),
    }
}

/// An allocator rounds up as much, and a growing feed then reallocates for one entry in 16.
fn compute_capacity_bytes<const N: usize>(row_count: usize, widths_bits: [u8; N]) -> usize {
    compute_size_bytes(row_count, widths_bits).next_multiple_of(WORD_BYTES)
}

impl<const N: usize> Default for PackedRows<N> {
    fn default() -> Self {
        Self::create_zeroed(0, [0; N])
    }
}

impl<const N: usize> Serialize for PackedRows<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = &self.bytes[..compute_size_bytes(self.len(), self.widths_bits)];
        (self.row_count, ByteArray::new(self.widths_bits), Bytes::new(bytes)).serialize(serializer)
    }
}

impl<'de, const N: usize> Deserialize<'de> for PackedRows<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (row_count, widths_bits, bytes) =
            <(u32, ByteArray<N>, &Bytes)>::deserialize(deserializer)?;
        let widths_bits = widths_bits.into_array();
        if widths_bits.iter().any(|&width_bits| width_bits > MAX_WIDTH_BITS)
            || sum_widths(widths_bits) > MAX_ROW_BITS
            || bytes.len() != compute_size_bytes(row_count as usize, widths_bits)
        {
            return Err(de::Error::custom("packed rows do not match row_count and widths_bits"));
        }
        let padding_bytes = compute_capacity_bytes(row_count as usize, widths_bits) - bytes.len();
        let bytes = [&bytes[..], &[0; WORD_BYTES][..padding_bytes]].concat().into();
        Ok(Self { bytes, row_count, widths_bits })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use zimra_protocol::codec;

    use super::*;

    #[test]
    fn random_edits_match_a_vector() {
        for seed in 0..50 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let (mut packed, mut expected) = (PackedRows::<3>::default(), Vec::new());
            let limits_bits: [u8; 3] = [63, 25, 32]
                .map(|limit_bits| random.random_range(0..=2 * limit_bits).min(limit_bits));
            for _ in 0..100 {
                let row = limits_bits.map(|limit_bits| {
                    random.random::<u64>() & create_mask(random.random_range(0..=limit_bits))
                });
                let index = random.random_range(0..=expected.len());
                if random.random_bool(0.2) {
                    packed.insert(index, row);
                    expected.insert(index, row);
                } else {
                    packed.grow_to(index + 2);
                    expected.resize(expected.len().max(index + 2), [0; 3]);
                    packed.set(index, row);
                    expected[index] = row;
                }
                packed = codec::decode(&codec::encode(&packed)).unwrap();
                assert_eq!(packed.iter().collect::<Vec<_>>(), expected, "seed {seed}");
            }
        }
    }

    #[test]
    fn wider_row_leaves_every_column_at_its_minimum_width() {
        let mut packed = PackedRows::from_rows(&[[1, 255, 1], [1, 3, 2]]);
        for row in [[9, 255, 7], [99, 1, 7]] {
            packed.set(0, row);
            assert_eq!(packed, PackedRows::from_rows(&[row, [1, 3, 2]]));
        }
    }

    #[test]
    fn encoding_with_wrong_row_count_is_rejected() {
        let mut bytes = codec::encode(&PackedRows::from_rows(&[[1 << 60]; 2])).to_vec();
        bytes[0] = 3;
        assert!(codec::decode::<PackedRows<1>>(&bytes).is_err());
    }
}
