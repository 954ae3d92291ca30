//! The satellites that keep a cell's standby copy, outside the plane of its owners.
//!
//! A cell's owners pass through all planes once a day. Its standby is in the plane opposite to those
//! of the present half of that cycle, so the copy moves twice a day.

use zimra_protocol::{CellId, SatelliteId, Timestamp};

use crate::Schedule;
use crate::placement::mix_bits;

/// Cells with one ancestor at this H3 resolution have one standby, so that a holder feeds few of them.
const REGION_RESOLUTION: u8 = 2;
/// The candidates alternate between this many planes, so that one lost plane has few of the first.
const PLANE_COUNT: u16 = 3;

impl Schedule {
    /// Lists the candidates for the standby copy of `cell` at `time`, in order of preference. None is
    /// in the plane of the scheduled owner.
    pub fn list_standby_candidates(
        &self,
        cell: CellId,
        time: Timestamp,
    ) -> impl Iterator<Item = SatelliteId> + use<> {
        let owner = self.get_tenure(cell, time).owner;
        let constellation = *self.get_constellation();
        let (plane_count, owner_plane) =
            (constellation.plane_count, constellation.get_plane(owner));
        let half_count = plane_count.div_ceil(2);
        let first_plane =
            i64::from(owner_plane / half_count * half_count + (half_count + plane_count) / 2);
        let first_slot = mix_bits(cell.get_centre_cell(REGION_RESOLUTION).0.into()) as u32;
        let slots = (0..constellation.slots_per_plane).map(i64::from);
        let candidates = slots.flat_map(move |slot| {
            (0..PLANE_COUNT.min(plane_count)).map(i64::from).map(move |offset| {
                constellation.get_satellite(first_plane - offset, i64::from(first_slot) + slot)
            })
        });
        candidates.filter(move |candidate| constellation.get_plane(*candidate) != owner_plane)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Location, ScheduleParameters};

    #[test]
    fn standby_moves_twice_a_day_and_stays_far_from_the_plane_of_the_owner() {
        let schedule = Schedule::new(ScheduleParameters::default()).unwrap();
        let (cell, constellation) = (Location::LAGOS.to_cell(), schedule.get_constellation());
        let end = Timestamp(0) + Duration::from_secs(10 * 86_164);
        let tenures = schedule.list_tenures(cell, Timestamp(0)).take_while(|it| it.start < end);
        let mut standbys = Vec::from_iter(tenures.map(|tenure| {
            let standby = schedule.list_standby_candidates(cell, tenure.start).next().unwrap();
            let distance =
                constellation.get_plane(standby).abs_diff(constellation.get_plane(tenure.owner));
            assert!((5..=17).contains(&distance), "{standby} is near {}", tenure.owner);
            standby
        }));
        standbys.dedup();
        assert_eq!(standbys.len(), 21);
    }
}
