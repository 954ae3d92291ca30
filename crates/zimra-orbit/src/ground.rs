//! Ground links: which satellites a location sees, with what delay, and until when.

use std::time::Duration;

use zimra_protocol::{SatelliteId, Timestamp};

use crate::ephemeris::Direction;
use crate::{Location, Schedule, Tenure};

/// The search for a set time advances in steps of this fraction of the longest pass.
const STEPS_PER_PASS: f64 = 8.0;
/// Bounds that search, in case a slow orbit keeps a satellite in view for many passes.
const MAXIMUM_STEP_COUNT: usize = 1000;
const BISECTION_COUNT: usize = 26;

impl Schedule {
    /// Returns the point on the ground directly below `satellite`.
    pub fn get_position(&self, satellite: SatelliteId, time: Timestamp) -> Location {
        self.ephemeris.get_direction(satellite, self.get_orbit_time_s(time)).to_location()
    }

    /// Returns the one-way propagation delay, or `None` if `satellite` is not visible.
    pub fn get_ground_delay(
        &self,
        location: Location,
        satellite: SatelliteId,
        time: Timestamp,
    ) -> Option<Duration> {
        self.compute_ground_delay(location.into(), satellite, self.get_orbit_time_s(time))
    }

    /// Returns when `satellite` stops being visible from `location`: `time` if it is not visible.
    pub fn get_set_time(
        &self,
        location: Location,
        satellite: SatelliteId,
        time: Timestamp,
    ) -> Timestamp {
        let ground = Direction::from(location);
        let is_visible = |time_s| self.compute_ground_delay(ground, satellite, time_s).is_some();
        let mut visible_s = self.get_orbit_time_s(time);
        if !is_visible(visible_s) {
            return time;
        }
        let pass_s = self.ephemeris.footprint_rad / std::f64::consts::PI * self.ephemeris.period_s;
        let mut step_s = pass_s / STEPS_PER_PASS;
        let visible_step_count = (1..MAXIMUM_STEP_COUNT)
            .take_while(|step| is_visible(visible_s + *step as f64 * step_s))
            .count();
        visible_s += visible_step_count as f64 * step_s;
        for _ in 0..BISECTION_COUNT {
            step_s /= 2.0;
            if is_visible(visible_s + step_s) {
                visible_s += step_s;
            }
        }
        self.get_wall_time(visible_s).max(time)
    }

    /// Returns until when the owner of `tenure` can serve `location` directly if its handoff is
    /// late. That leaves time to move the event streams before it sets, and half of the next tenure.
    pub fn get_latest_handoff(&self, location: Location, tenure: Tenure) -> Timestamp {
        let set_time = self.get_set_time(location, tenure.owner, tenure.end);
        let limit = tenure.end + self.get_tenure_length() / 2;
        (set_time - self.get_client_overlap() * 4 / 3).clamp(tenure.end, limit)
    }

    /// Returns the satellites visible from `location`, nearest first.
    pub fn list_visible(&self, location: Location, time: Timestamp) -> Vec<SatelliteId> {
        let (ground, time_s) = (Direction::from(location), self.get_orbit_time_s(time));
        let constellation = self.get_constellation();
        let is_plane_visible: Vec<_> = (0..constellation.plane_count)
            .map(|plane| self.ephemeris.is_plane_visible(ground, plane, time_s))
            .collect();
        let mut visible: Vec<_> = (constellation.list_satellites())
            .filter(|id| is_plane_visible[usize::from(constellation.get_plane(*id))])
            .filter_map(|id| Some((self.compute_ground_delay(ground, id, time_s)?, id)))
            .collect();
        visible.sort_unstable();
        visible.into_iter().map(|(_, satellite)| satellite).collect()
    }

    fn compute_ground_delay(
        &self,
        ground: Direction,
        satellite: SatelliteId,
        time_s: f64,
    ) -> Option<Duration> {
        let cosine = ground.dot(self.ephemeris.get_direction(satellite, time_s));
        Some(Duration::from_micros(self.ephemeris.get_ground_delay_us(cosine)? as u64))
    }
}
