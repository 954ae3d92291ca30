//! The parameters of a Walker delta constellation, and the numbering of its satellites.

use std::fmt::Display;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::SatelliteId;

/// A parameter from which no schedule can be built. The message names it and says what to change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ParameterError(pub String);

impl ParameterError {
    /// Fails unless `range` contains `value`, the value of the parameter `key`.
    pub fn check_range<T: PartialOrd + Display>(
        key: &str,
        value: T,
        range: RangeInclusive<T>,
    ) -> Result<(), Self> {
        if range.contains(&value) {
            return Ok(());
        }
        let (minimum, maximum) = range.into_inner();
        Err(Self(format!("`{key}` must be between {minimum} and {maximum}, but is {value}")))
    }
}

/// A Walker delta constellation with circular orbits around a spherical Earth.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Constellation {
    /// The number of orbital planes.
    pub plane_count: u16,
    /// The number of satellites in each plane.
    pub slots_per_plane: u16,
    /// The Walker phasing factor: each plane leads the previous by `phasing / plane_count` slots.
    pub phasing: u16,
    /// The inclination of every plane.
    pub inclination_degrees: f64,
    /// The height of every orbit above the ground.
    pub altitude_km: f64,
    /// The elevation below which a ground link closes.
    pub minimum_elevation_degrees: f64,
    /// Cells whose centre is further than this from the equator are not served.
    pub latitude_limit_degrees: f64,
    /// Multiplies the speed of the orbits and of the Earth's rotation; 1 for a real constellation.
    pub speed_scale: f64,
    /// Multiplies every propagation delay; 1 for a real constellation.
    pub propagation_scale: f64,
}

impl Constellation {
    /// The real constellation: Walker delta 53°: 1584/22/1 at 550 km.
    pub const FULL: Self = Self {
        plane_count: 22,
        slots_per_plane: 72,
        phasing: 1,
        inclination_degrees: 53.0,
        altitude_km: 550.0,
        minimum_elevation_degrees: 25.0,
        latitude_limit_degrees: 58.0,
        speed_scale: 1.0,
        propagation_scale: 1.0,
    };

    /// Returns the number of satellites.
    pub fn get_satellite_count(&self) -> usize {
        usize::from(self.plane_count) * usize::from(self.slots_per_plane)
    }

    /// Returns every satellite, in ascending order of id.
    pub fn list_satellites(&self) -> impl ExactSizeIterator<Item = SatelliteId> + Clone + use<> {
        (0..self.get_satellite_count() as u16).map(SatelliteId)
    }

    /// Returns whether `satellite` is part of this constellation.
    pub fn contains(&self, satellite: SatelliteId) -> bool {
        usize::from(satellite.0) < self.get_satellite_count()
    }

    /// Returns the index of the plane of `satellite`.
    pub fn get_plane(&self, satellite: SatelliteId) -> u16 {
        satellite.0 / self.slots_per_plane
    }

    /// Returns the index of `satellite` within its plane.
    pub fn get_slot(&self, satellite: SatelliteId) -> u16 {
        satellite.0 % self.slots_per_plane
    }

    /// Returns the satellite at `plane` and `slot`. Both indexes wrap around.
    pub fn get_satellite(&self, plane: i64, slot: i64) -> SatelliteId {
        let plane = plane.rem_euclid(self.plane_count.into()) as u16;
        let slot = slot.rem_euclid(self.slots_per_plane.into()) as u16;
        SatelliteId(plane * self.slots_per_plane + slot)
    }

    /// Returns the +Grid neighbours: next slot, previous slot, next plane, previous plane.
    pub fn list_neighbours(&self, satellite: SatelliteId) -> [SatelliteId; 4] {
        let (plane, slot) = (self.get_plane(satellite), self.get_slot(satellite));
        let increment = |index: u16, count| if index >= count - 1 { 0 } else { index + 1 };
        let decrement = |index: u16, count: u16| index.checked_sub(1).unwrap_or(count - 1);
        [
            (plane, increment(slot, self.slots_per_plane)),
            (plane, decrement(slot, self.slots_per_plane)),
            (increment(plane, self.plane_count), slot),
            (decrement(plane, self.plane_count), slot),
        ]
        .map(|(plane, slot)| SatelliteId((plane * self.slots_per_plane).wrapping_add(slot)))
    }

    pub(crate) fn validate(&self) -> Result<(), ParameterError> {
        [
            ("plane_count", self.plane_count.into(), 3.0..=255.0),
            ("slots_per_plane", self.slots_per_plane.into(), 4.0..=255.0),
            ("phasing", self.phasing.into(), 0.0..=f64::from(self.plane_count) - 1.0),
            ("inclination_degrees", self.inclination_degrees, 1.0..=89.0),
            ("altitude_km", self.altitude_km, 160.0..=30_000.0),
            ("minimum_elevation_degrees", self.minimum_elevation_degrees, 0.0..=89.0),
            ("latitude_limit_degrees", self.latitude_limit_degrees, 1.0..=90.0),
            ("speed_scale", self.speed_scale, 0.001..=10_000.0),
            ("propagation_scale", self.propagation_scale, 0.0..=100.0),
        ]
        .into_iter()
        .try_for_each(|(key, value, range)| {
            ParameterError::check_range(&format!("constellation.{key}"), value, range)
        })
    }
}
