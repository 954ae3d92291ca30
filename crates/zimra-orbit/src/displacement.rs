//! [`Displacement`]: which of the satellites in view own an area, instead of those overhead.
//!
//! A pass is longest when a plane is directly above an area, and that is also when the plane carries
//! the whole region. So the displacement along the track varies with the position of the plane.

use std::sync::LazyLock;

use zimra_protocol::CellId;

use crate::heading::parse_area;
use crate::succession::Succession;
use crate::{Heading, Location, ParameterError, Schedule, ScheduleParameters};

/// The output of the `fit_displacements` example. It is fitted to `southbound.csv`, and like that
/// table it decides no placement of data.
const DISPLACEMENTS_CSV: &str = include_str!("../data/displacements.csv");

/// With fewer hosts, the busiest one's load falls by too little to pay for the further owners.
const MIN_HOST_COUNT: usize = 8;

/// The central cell of each displaced area with its displacement, sorted.
static DISPLACEMENTS: LazyLock<Vec<(CellId, Displacement)>> = LazyLock::new(|| {
    let lines = DISPLACEMENTS_CSV.lines().skip(1);
    lines.map(|line| parse_line(line).expect("displacements.csv is valid")).collect()
});

/// How the owners of an area differ from the satellites of its [`Heading`] directly above it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Displacement {
    /// How much earlier the area changes plane, in percent of the time between two changes.
    pub plane_percent: i8,
    /// How much earlier the area hands off, in percent of the time between two satellites. The
    /// values apply at equal intervals from one change of plane to the next, and are interpolated.
    pub slot_percents: [i8; Self::KNOT_COUNT],
}

impl Displacement {
    /// The number of values between which the displacement along the track is interpolated.
    pub const KNOT_COUNT: usize = 8;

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

impl Schedule {
    /// Returns the displacement of the area that contains `cell`, if it has one.
    pub fn get_displacement(&self, cell: CellId) -> Option<Displacement> {
        let table = self.parameters.displacements.then(|| &*DISPLACEMENTS)?;
        let centre = cell.get_centre_cell(Heading::RESOLUTION.into());
        Some(table[table.binary_search_by_key(&centre, |(centre, _)| *centre).ok()?].1)
    }

    /// Returns whether a new cluster should have `displacements`. They are fitted to areas that hand
    /// off at once, and would concentrate the handoffs of smaller zones.
    pub fn select_displacements(&self) -> bool {
        let margin = find_least_margin(&self.parameters, &self.succession);
        self.parameters.host_count >= MIN_HOST_COUNT
            && self.zones.resolution == u8::from(Heading::RESOLUTION)
            && margin.is_ok_and(|margin| margin >= self.margin_tenures)
    }

    /// Returns whether the owners that `displacement` selects have this schedule's visibility margin
    /// in the whole area around `centre`.
    pub fn allows_displacement(
        &self,
        centre: Location,
        heading: Heading,
        displacement: &Displacement,
    ) -> bool {
        let margin = self.succession.find_displaced_margin(centre, heading, displacement);
        margin.is_some_and(|margin| margin >= self.margin_tenures)
    }

    /// Returns the plane and tenure coordinates of `location` at orbit time zero, without offsets.
    pub fn get_overhead_coordinates(&self, location: Location, heading: Heading) -> [f64; 2] {
        let origin = self.succession.get_origin(location, heading, 0.0);
        [origin.plane, origin.tenure]
    }
}

/// Returns the least visibility margin of the displaced areas, in tenures.
pub(crate) fn find_least_margin(
    parameters: &ScheduleParameters,
    succession: &Succession,
) -> Result<f64, ParameterError> {
    if !parameters.phase_offsets {
        return Err(ParameterError("`displacements = true` needs `phase_offsets = true`".into()));
    }
    DISPLACEMENTS.iter().try_fold(f64::INFINITY, |least, (cell, displacement)| {
        let (centre, heading) =
            (Location::from_cell(*cell).unwrap_or_default(), Heading::from_cell(*cell));
        let margin = succession.find_displaced_margin(centre, heading, displacement);
        margin.map(|margin| margin.min(least)).ok_or_else(|| {
            ParameterError(
                "a displaced owner would be out of view during its tenure: set \
                 `displacements = false`, or lower `constellation.minimum_elevation_degrees`"
                    .to_owned(),
            )
        })
    })
}

fn parse_line(line: &str) -> Option<(CellId, Displacement)> {
    let mut fields = line.split(',');
    let centre = parse_area(fields.next()?)?;
    let percents: Vec<i8> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let (&plane_percent, slot_percents) = percents.split_first()?;
    let slot_percents = slot_percents.try_into().ok()?;
    Some((centre, Displacement { plane_percent, slot_percents }))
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
        let displacement = Displacement { slot_percents, plane_percent: 0 };
        let phases = [0.0625, 0.1875, 0.9375, -0.0625, 7.0625];
        assert_eq!(
            phases.map(|it| displacement.get_slot_offset(it)),
            [0.25, 0.5, -0.1, -0.1, 0.25]
        );
    }
}
