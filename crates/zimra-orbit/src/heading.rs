//! [`Heading`]: whether northbound or southbound satellites own a cell.
//!
//! Both fly over every cell, but they are up to half a constellation apart by link. So all cells
//! are northbound, except for a few large areas whose borders run through sparse population.

use std::sync::LazyLock;

use h3o::{CellIndex, Resolution};
use zimra_protocol::CellId;

/// The output of the `fit_headings` example. It decides no placement of data, so it may change in
/// any release that also raises the wire version.
const SOUTHBOUND_CSV: &str = include_str!("../data/southbound.csv");

/// The sorted central cells of the southbound areas.
static SOUTHBOUND_CENTRES: LazyLock<Vec<CellId>> = LazyLock::new(|| {
    let lines = SOUTHBOUND_CSV.lines().skip(1);
    lines.map(|line| parse_area(line).expect("southbound.csv is valid")).collect()
});

/// Returns the central cell of the area whose H3 index is `text`.
pub(crate) fn parse_area(text: &str) -> Option<CellId> {
    let centre = text.parse::<CellIndex>().ok()?.center_child(Resolution::Five)?;
    Some(CellId::from_h3(centre.into()))
}

/// The direction in which a satellite crosses the parallels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heading {
    /// The ascending half of an orbit.
    Northbound,
    /// The descending half of an orbit.
    Southbound,
}

impl Heading {
    /// Cells with one ancestor at this H3 resolution have one heading.
    pub const RESOLUTION: Resolution = Resolution::Three;

    /// Returns the heading of the owners of `cell` in a schedule that spreads the load.
    pub(crate) fn from_cell(cell: CellId) -> Self {
        match SOUTHBOUND_CENTRES.binary_search(&cell.get_centre_cell(Self::RESOLUTION.into())) {
            Ok(_) => Self::Southbound,
            Err(_) => Self::Northbound,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn southbound_centres_are_sorted() {
        assert!(SOUTHBOUND_CENTRES.is_sorted_by(|first, second| first < second));
    }
}
