//! [`Schedule`]: the intended owners and voters of every cell, on the wall clock.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use zimra_protocol::{CellId, SatelliteId, Timestamp};

use crate::displacement::find_least_margin;
use crate::ephemeris::Ephemeris;
use crate::hosts::assign_hosts;
use crate::placement::mix_bits;
use crate::succession::{CellOrigin, Succession};
use crate::zones::Zones;
use crate::{Constellation, Heading, HostStrides, Location, ParameterError};

/// Everything that a [`Schedule`] depends on. All members of a cluster must agree on it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduleParameters {
    /// The orbits.
    pub constellation: Constellation,
    /// The wall time at which orbit time is `start_offset_s`.
    pub epoch: Timestamp,
    /// The orbit time at `epoch`.
    pub start_offset_s: f64,
    /// Speeds up the orbits, on top of the constellation's `speed_scale`.
    pub time_scale: f64,
    /// Whether the cells of a region are spread over the satellites in view: their handoffs over
    /// the tenure length, and the most populous regions over both headings.
    pub phase_offsets: bool,
    /// Whether the most populous regions have their built-in [`crate::Displacement`]s. It
    /// needs `phase_offsets`.
    pub displacements: bool,
    /// Cells with one ancestor at this H3 resolution form a zone, and have the same tenures.
    pub zone_resolution: u8,
    /// Zones with one ancestor at this H3 resolution have the same tenures too.
    pub owner_resolution: u8,
    /// The number of slots between consecutive owners of a cell.
    pub handoff_stride: u8,
    /// The number of machines that run the satellites.
    pub host_count: usize,
    /// The assignment of satellites to those machines. `None` assigns them in rotation.
    pub host_strides: Option<HostStrides>,
    /// The number of archive shards whose placement is memoized.
    pub archive_shard_count: u16,
    /// The delay that each hop of a route adds to propagation.
    pub hop_delay: Duration,
}

/// The real constellation in real time, on one host.
impl Default for ScheduleParameters {
    fn default() -> Self {
        Self {
            constellation: Constellation::FULL,
            epoch: Timestamp(0),
            start_offset_s: 0.0,
            time_scale: 1.0,
            phase_offsets: true,
            displacements: false,
            zone_resolution: 5,
            owner_resolution: 5,
            handoff_stride: 1,
            host_count: 1,
            host_strides: None,
            archive_shard_count: 0,
            hop_delay: Duration::from_millis(1),
        }
    }
}

/// The interval `start..end` during which `owner` should hold a cell's lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure {
    /// The scheduled owner.
    pub owner: SatelliteId,
    /// The end of the previous tenure.
    pub start: Timestamp,
    /// The time of the next handoff.
    pub end: Timestamp,
}

/// A pure function of wall time that gives owners, placement, visibility and routes.
/// Clones share their tables.
#[derive(Clone, Debug)]
pub struct Schedule {
    pub(crate) parameters: ScheduleParameters,
    pub(crate) ephemeris: Ephemeris,
    /// The host index of each satellite.
    pub(crate) hosts: Arc<[u16]>,
    pub(crate) archive_satellites: Arc<[OnceLock<[SatelliteId; 3]>]>,
    pub(crate) succession: Succession,
    pub(crate) zones: Zones,
    pub(crate) margin_tenures: f64,
    wall_us_per_orbit_s: f64,
}

impl Schedule {
    /// Validates `parameters`, including that every owner is visible throughout its tenure.
    pub fn new(parameters: ScheduleParameters) -> Result<Self, ParameterError> {
        let ScheduleParameters { constellation, time_scale, host_count, .. } = parameters;
        constellation.validate()?;
        ParameterError::check_range("time_scale", time_scale, 0.001..=1000.0)?;
        ParameterError::check_range("start_offset_s", parameters.start_offset_s, -1e12..=1e12)?;
        let satellite_count = constellation.get_satellite_count();
        if !(1..=satellite_count).contains(&host_count) {
            return Err(ParameterError(format!(
                "`hosts` must have between 1 and {satellite_count} entries (the number of \
                 satellites), but has {host_count}"
            )));
        }
        let ephemeris = Ephemeris::new(constellation);
        ParameterError::check_range("handoff_stride", parameters.handoff_stride, 1..=3)?;
        let succession = Succession::new(ephemeris, parameters.handoff_stride)?;
        let zones = Zones::new(parameters.zone_resolution, parameters.owner_resolution)?;
        let maximum_phase_offset =
            if parameters.phase_offsets { zones.maximum_phase_offset } else { 0.0 };
        let mut margin_tenures = succession.find_margin(zones.radius_km, maximum_phase_offset)?;
        if parameters.displacements {
            margin_tenures = margin_tenures.min(find_least_margin(&parameters, &succession)?);
        }
        let hosts = match parameters.host_strides {
            Some(strides) => strides.assign_hosts(&constellation, host_count as u16),
            None => assign_hosts(&constellation, &succession, host_count as u16),
        };
        Ok(Self {
            parameters,
            ephemeris,
            hosts: hosts.into(),
            archive_satellites: (0..parameters.archive_shard_count)
                .map(|_| OnceLock::new())
                .collect(),
            succession,
            margin_tenures,
            zones,
            wall_us_per_orbit_s: 1e6 / (time_scale * constellation.speed_scale),
        })
    }

    /// Returns the constellation.
    pub fn get_constellation(&self) -> &Constellation {
        &self.parameters.constellation
    }

    /// Returns the wall time at which orbit time is `start_offset_s`.
    pub fn get_epoch(&self) -> Timestamp {
        self.parameters.epoch
    }

    /// Returns the orbit time at the wall time `time`.
    pub fn get_orbit_time_s(&self, time: Timestamp) -> f64 {
        let elapsed_us = time.0 as f64 - self.parameters.epoch.0 as f64;
        self.parameters.start_offset_s + elapsed_us / self.wall_us_per_orbit_s
    }

    pub(crate) fn get_wall_time(&self, orbit_time_s: f64) -> Timestamp {
        let elapsed_us = (orbit_time_s - self.parameters.start_offset_s) * self.wall_us_per_orbit_s;
        Timestamp(self.parameters.epoch.0.saturating_add_signed(elapsed_us as i64))
    }

    /// Returns the wall time that one orbit takes.
    pub fn get_orbit_period(&self) -> Duration {
        Duration::from_micros((self.ephemeris.period_s * self.wall_us_per_orbit_s) as u64)
    }

    /// Returns the mean wall time between two handoffs of a cell, which is the same for all cells.
    /// Only the tenures of a displaced area differ from it.
    pub fn get_tenure_length(&self) -> Duration {
        Duration::from_micros((self.wall_us_per_orbit_s / self.succession.tenures_per_s) as u64)
    }

    /// Returns how long before and after its tenure an owner is certain to be visible from
    /// everywhere in a covered cell.
    pub fn get_visibility_margin(&self) -> Duration {
        self.get_tenure_length().mul_f64(self.margin_tenures)
    }

    /// Returns how long before and after its tenure a client may be connected to an owner.
    pub fn get_client_overlap(&self) -> Duration {
        const MAX_OVERLAP: Duration = Duration::from_secs(4);
        (self.get_visibility_margin() * 3 / 4).min(MAX_OVERLAP)
    }

    /// Returns whether `cell` is a valid cell whose centre is within the latitude limit.
    pub fn is_covered(&self, cell: CellId) -> bool {
        let limit_degrees = self.get_constellation().latitude_limit_degrees;
        Location::from_cell(cell).is_some_and(|centre| centre.latitude.abs() <= limit_degrees)
    }

    /// Returns `None` if `location` is beyond the latitude limit. Otherwise returns it, moved toward
    /// the equator as far as needed for its cell to be covered.
    pub fn find_covered_location(&self, location: Location) -> Option<Location> {
        const STEP_DEGREES: f64 = 0.01;
        let Location { latitude, longitude } = location;
        let is_valid = latitude.abs() <= self.get_constellation().latitude_limit_degrees
            && longitude.is_finite();
        let latitudes = std::iter::successors(is_valid.then_some(latitude), |latitude| {
            Some(latitude - STEP_DEGREES.copysign(*latitude))
        });
        (latitudes.map(|latitude| Location { latitude, longitude }))
            .find(|location| self.is_covered(location.to_cell()))
    }

    /// Returns the tenure of `cell` that contains `time`, in constant time. A cell that is not
    /// covered has tenures too, but their owners may be out of its view.
    pub fn get_tenure(&self, cell: CellId, time: Timestamp) -> Tenure {
        let origin = self.get_origin(cell);
        self.build_tenure(origin, self.find_tenure_index(origin, time))
    }

    /// Returns the tenure of `cell` that contains `time`, then all following ones, without end.
    pub fn list_tenures(
        &self,
        cell: CellId,
        time: Timestamp,
    ) -> impl Iterator<Item = Tenure> + Clone {
        self.list_tenures_with_past(cell, time, 0)
    }

    /// Returns the `past_count` tenures of `cell` before the one that contains `time`, then that one
    /// and all following ones.
    pub fn list_tenures_with_past(
        &self,
        cell: CellId,
        time: Timestamp,
        past_count: u32,
    ) -> impl Iterator<Item = Tenure> + Clone {
        let origin = self.get_origin(cell);
        let first_index = self.find_tenure_index(origin, time) - i64::from(past_count);
        (first_index..).map(move |index| self.build_tenure(origin, index))
    }

    /// Returns the first three distinct usable owners of `cell` from `time` on, on distinct hosts
    /// if three hosts have usable satellites. Unusable satellites complete the result only if
    /// fewer than three satellites are usable.
    ///
    /// In the last tenure of a plane, the previous owner stays as the third voter. Otherwise every
    /// commit would wait for a round trip to the next plane, which takes five times as long.
    pub fn select_voters(
        &self,
        cell: CellId,
        time: Timestamp,
        is_usable: impl Fn(SatelliteId) -> bool,
    ) -> [SatelliteId; 3] {
        self.select_replicas(self.list_preferred_voters(cell, time), is_usable)
    }

    /// Returns all satellites, in the order in which [`Self::select_voters`] tries them.
    pub fn list_cell_candidates(&self, cell: CellId, time: Timestamp) -> Vec<SatelliteId> {
        let mut is_listed = vec![false; self.hosts.len()];
        let preferred = self.list_preferred_voters(cell, time);
        let candidates = preferred.chain(self.get_constellation().list_satellites());
        candidates
            .filter(|it| !std::mem::replace(&mut is_listed[usize::from(it.0)], true))
            .collect()
    }

    fn list_preferred_voters(
        &self,
        cell: CellId,
        time: Timestamp,
    ) -> impl Iterator<Item = SatelliteId> + Clone {
        let (constellation, origin) = (self.get_constellation(), self.get_origin(cell));
        let index = self.find_tenure_index(origin, time);
        let get_owner = move |offset| self.succession.get_owner(origin, index + offset);
        let changes_plane =
            constellation.get_plane(get_owner(0)) != constellation.get_plane(get_owner(1));
        let offsets = (0..2)
            .chain(changes_plane.then_some(-1))
            .chain(2..constellation.slots_per_plane.into());
        offsets.map(get_owner)
    }

    /// Returns the central cell of the zone that contains `cell`.
    pub fn get_zone(&self, cell: CellId) -> CellId {
        cell.get_centre_cell(self.parameters.zone_resolution)
    }

    /// Returns the heading of the owners of `cell`.
    pub fn get_heading(&self, cell: CellId) -> Heading {
        if self.parameters.phase_offsets { Heading::from_cell(cell) } else { Heading::Northbound }
    }

    /// Returns the position that `cell` would have with `heading` and no displacement, in planes and
    /// tenures. At any time, a satellite owns such cells within one unit square of these coordinates.
    pub fn get_coordinates(&self, cell: CellId, heading: Heading) -> [f64; 2] {
        let origin = self.compute_origin(cell, heading, self.get_maximum_phase_offset());
        self.succession.get_square_coordinates(origin)
    }

    fn get_maximum_phase_offset(&self) -> f64 {
        if self.parameters.phase_offsets { self.zones.maximum_phase_offset } else { 0.0 }
    }

    fn get_origin(&self, cell: CellId) -> CellOrigin {
        let heading = self.get_heading(cell);
        let Some(displacement) = self.get_displacement(cell) else {
            return self.compute_origin(cell, heading, self.get_maximum_phase_offset());
        };
        let maximum_phase_offset = self.zones.get_displaced_phase_offset(self.get_constellation());
        self.compute_origin(cell, heading, maximum_phase_offset).apply_displacement(displacement)
    }

    fn compute_origin(
        &self,
        cell: CellId,
        heading: Heading,
        maximum_phase_offset: f64,
    ) -> CellOrigin {
        let cell = cell.get_centre_cell(self.zones.resolution);
        let phase_offset =
            mix_bits(cell.0.into()) as i64 as f64 / i64::MAX as f64 * maximum_phase_offset;
        self.succession.get_origin(
            Location::from_cell(cell).unwrap_or_default(),
            heading,
            phase_offset,
        )
    }

    fn find_tenure_index(&self, origin: CellOrigin, time: Timestamp) -> i64 {
        // Boundaries are rounded, so the estimate can be off by one next to them.
        let estimate = self.succession.get_tenure_index(origin, self.get_orbit_time_s(time));
        estimate - i64::from(time < self.get_start(origin, estimate))
            + i64::from(time >= self.get_start(origin, estimate + 1))
    }

    fn get_start(&self, origin: CellOrigin, tenure_index: i64) -> Timestamp {
        self.get_wall_time(self.succession.get_start_s(origin, tenure_index))
    }

    fn build_tenure(&self, origin: CellOrigin, tenure_index: i64) -> Tenure {
        Tenure {
            owner: self.succession.get_owner(origin, tenure_index),
            start: self.get_start(origin, tenure_index),
            end: self.get_start(origin, tenure_index + 1),
        }
    }
}
