//! [`Displacement`]: which of the satellites in view own an area, instead of those overhead.
//!
//! A pass is longest when a plane is directly above an area, and that is also when the plane carries
//! the whole region. So the displacement along the track varies with the position of the plane.

use std::sync::LazyLock;

use zimra_protocol::CellId;

use crate::Heading;
use crate::heading::parse_area;

/// The output of the `fit_displacements` example. Like the headings, it decides no placement of data.
const DISPLACEMENTS_CSV: &str = include_str!("../data/displacements.csv");

/// The central cell of each displaced area with its displacement, sorted.
static DISPLACEMENTS: LazyLock<Vec<(CellId, Displacement)>> = LazyLock::new(|| {
    let lines = DISPLACEMENTS_CSV.lines().skip(1);
    lines.map(|line| parse_line(line).expect("displacements.csv is valid")).collect()
});

/// How the owners of an area differ from the northbound satellites directly above it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Displacement {
    /// The heading of the owners.
    pub heading: Heading,
    /// How much earlier the area changes plane, in percent of the time between two changes.
    pub plane_percent: i8,
    /// How much earlier the area hands off, in percent of the time between two satellites. The
    /// values apply at equal intervals from one change of plane to the next, and are interpolated.
    pub slot_percents: [i8; Self::KNOT_COUNT],
}

impl Displacement {
    /// The number of values between which the displacement along the track is interpolated.
    pub const KNOT_COUNT: usize = 8;

    /// Returns the displacement that selects the satellites of `heading` directly above.
    pub fn from_heading(heading: Heading) -> Self {
        Self { heading, plane_percent: 0, slot_percents: [0; Self::KNOT_COUNT] }
    }

    /// Returns the built-in displacement of the area that contains `cell`, if it has one.
    pub(crate) fn from_cell(cell: CellId) -> Option<Self> {
        let centre = cell.get_centre_cell(Heading::RESOLUTION.into());
        let index = DISPLACEMENTS.binary_search_by_key(&centre, |(centre, _)| *centre).ok()?;
        Some(DISPLACEMENTS[index].1)
    }

    /// Returns the central cell of each displaced area, with its displacement.
    pub(crate) fn list_all() -> &'static [(CellId, Self)] {
        &DISPLACEMENTS
    }

    /// Returns the displacement across the track, in planes.
    pub fn get_plane_offset(&self) -> f64 {
        f64::from(self.plane_percent) / 100.0
    }

    /// Returns the displacement along the track in slots, at `plane_phase`. That rises by one from
    /// each of the area's changes of plane to the next, and is an integer at each.
    pub fn get_slot_offset(&self, plane_phase: f64) -> f64 {
        let position = plane_phase * Self::KNOT_COUNT as f64;
        let index = position.floor();
        let [before, after] = [0, 1].map(|step| {
            let knot = (index as i64 + step).rem_euclid(Self::KNOT_COUNT as i64);
            f64::from(self.slot_percents[knot as usize])
        });
        (before + (after - before) * (position - index)) / 100.0
    }
}

fn parse_line(line: &str) -> Option<(CellId, Displacement)> {
    let mut fields = line.split(',');
    let centre = parse_area(fields.next()?)?;
    let heading = match fields.next()? {
        "N" => Heading::Northbound,
        "S" => Heading::Southbound,
        _ => return None,
    };
    let percents: Vec<i8> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let (&plane_percent, slot_percents) = percents.split_first()?;
    let slot_percents = slot_percents.try_into().ok()?;
    Some((centre, Displacement { heading, plane_percent, slot_percents }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn displaced_areas_are_sorted() {
        assert!(DISPLACEMENTS.is_sorted_by(|first, second| first.0 < second.0));
    }

    #[test]
    fn slot_offset_is_interpolated_and_periodic() {
        let slot_percents = [0, 50, 50, 0, 0, 0, 0, -20];
        let displacement =
            Displacement { slot_percents, ..Displacement::from_heading(Heading::Northbound) };
        let phases = [0.0625, 0.1875, 0.9375, -0.0625, 7.0625];
        assert_eq!(
            phases.map(|it| displacement.get_slot_offset(it)),
            [0.25, 0.5, -0.1, -0.1, 0.25]
        );
    }
}
