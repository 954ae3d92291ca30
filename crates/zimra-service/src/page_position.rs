//! [`PagePosition`]: the content of a `next_cursor` of the feed or the conversation list.

/// Positions stay within this many bits, after any permitted number of forced recoveries.
pub(crate) const BOUNDARY_BITS: u32 = 34;

/// Where an older page starts, and the `since_cursor` that it repeats from the first page. A later
/// one would skip what arrived above the pages meanwhile, and an earlier one would repeat items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PagePosition {
    /// The highest position that the page may hold.
    pub boundary: u64,
    /// It is at least `boundary`.
    pub(crate) since: u64,
}

impl PagePosition {
    /// Decodes the value of a cursor. `boundary` is also right for a feed's `since_cursor`.
    pub fn from_bits(bits: u64) -> Self {
        let boundary = bits % (1 << BOUNDARY_BITS);
        Self { boundary, since: boundary + (bits >> BOUNDARY_BITS) }
    }

    /// Lowers `since` if it is too far from `boundary`, which skips nothing.
    pub(crate) fn to_bits(self) -> u64 {
        let distance = self.since.saturating_sub(self.boundary).min(u64::MAX >> BOUNDARY_BITS);
        distance << BOUNDARY_BITS | self.boundary
    }
}
