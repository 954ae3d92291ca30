//! [`Zones`]: groups of neighbouring cells that have the same owners at all times.
//!
//! A zone follows the schedule of its central cell. An owner must be visible from the whole zone,
//! so a larger zone leaves less of a pass for phase offsets.

use std::f64::consts::TAU;

use crate::ephemeris::EARTH_RADIUS_KM;
use crate::{Constellation, ParameterError};

/// An upper bound on the distance from the centre of an area, a zone of resolution 3, to its points.
pub(crate) const AREA_RADIUS_KM: f64 = 80.0;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Zones {
    /// The H3 resolution of a zone.
    pub(crate) resolution: u8,
    /// An upper bound on the distance from the centre of a zone to its points.
    pub(crate) radius_km: f64,
    /// The largest phase offset of a zone, in slots. With 0.1 more, an equatorial zone midway
    /// between two planes of the real constellation would have no visibility margin left.
    pub(crate) maximum_phase_offset: f64,
}

impl Zones {
    pub(crate) fn new(zone_resolution: u8, owner_resolution: u8) -> Result<Self, ParameterError> {
        ParameterError::check_range("zone_resolution", zone_resolution, 3..=5)?;
        ParameterError::check_range("owner_resolution", owner_resolution, 3..=5)?;
        let resolution = zone_resolution.min(owner_resolution);
        let (radius_km, maximum_phase_offset) = match resolution {
            3 => (AREA_RADIUS_KM, 0.15),
            4 => (30.0, 0.3),
            _ => (11.0, 0.4),
        };
        Ok(Self { resolution, radius_km, maximum_phase_offset })
    }

    /// Returns the largest phase offset of a zone in a displaced area, in slots. A displacement leaves
    /// room for the radius of the area. A smaller zone uses most of the difference, and leaves the rest
    /// because its latitude is not that of the area's centre.
    pub(crate) fn get_displaced_phase_offset(&self, constellation: &Constellation) -> f64 {
        let slot_km = TAU * EARTH_RADIUS_KM / f64::from(constellation.slots_per_plane);
        0.8 * (AREA_RADIUS_KM - self.radius_km) / slot_km
    }
}
