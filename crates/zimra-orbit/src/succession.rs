//! The sequence of a cell's owners, in closed form and in orbit time.
//!
//! Two coordinates of a cell rise linearly with time. The *plane coordinate* is the fractional
//! index of the plane whose track crosses the cell with the cell's [`Heading`]. The *tenure coordinate* counts the
//! satellites that have passed. Tenure `k` lasts while the tenure coordinate is in `k..k + 1`. Its
//! owner is in the plane `p` nearest to the plane coordinate at the tenure's midpoint, at slot
//! `-k - plane_slot_shift * p`. With a `stride` of `n`, a tenure spans `n` units and `n` slots.
//!
//! So all tenures have one length, and the plane index never decreases: there is neither flapping
//! nor a short tenure at a plane change. The price is a small along-track error, which
//! [`Succession::find_margin`] bounds against the exact geometry.
//!
//! A [`Displacement`] adds a constant to the plane coordinate, and a periodic function of that to the
//! tenure coordinate. The order of the owners stays the same, and the tenures' lengths vary a little.

use std::f64::consts::TAU;

use zimra_protocol::SatelliteId;

use crate::ephemeris::{Direction, EARTH_RADIUS_KM, EARTH_ROTATION_RAD_PER_S, Ephemeris};
use crate::zones::AREA_RADIUS_KM;
use crate::{Displacement, Heading, Location, ParameterError};

/// The visibility margins to try, in tenures.
const MARGINS: [f64; 4] = [0.5, 0.25, 0.125, 0.0625];
/// The steps of the fixed-point iteration for a displaced handoff. Each divides the error by about ten.
const START_ITERATION_COUNT: usize = 3;

/// A cell's coordinates at orbit time zero.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CellOrigin {
    pub(crate) plane: f64,
    pub(crate) tenure: f64,
    displacement: Option<Displacement>,
}

impl CellOrigin {
    pub(crate) fn apply_displacement(self, displacement: Displacement) -> Self {
        let plane = self.plane + displacement.get_plane_offset();
        Self { plane, displacement: Some(displacement), ..self }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Succession {
    ephemeris: Ephemeris,
    /// How many slots lower the satellite abreast of a given one is in the next plane, rounded.
    plane_slot_shift: i64,
    /// By how many slots the tenure coordinate falls when the plane coordinate rises by one.
    slots_per_plane_shift: f64,
    planes_per_s: f64,
    pub(crate) tenures_per_s: f64,
    stride: u8,
}

impl Succession {
    pub(crate) fn new(ephemeris: Ephemeris, stride: u8) -> Result<Self, ParameterError> {
        let plane_count = f64::from(ephemeris.constellation.plane_count);
        let slot_count = f64::from(ephemeris.constellation.slots_per_plane);
        let phasing_slots = f64::from(ephemeris.constellation.phasing) / plane_count;
        let plane_slot_shift =
            (slot_count / plane_count * ephemeris.inclination_cosine + phasing_slots).round();
        let slots_per_plane_shift = plane_slot_shift - phasing_slots;
        let planes_per_s = EARTH_ROTATION_RAD_PER_S * plane_count / TAU;
        let tenures_per_s = (slot_count / ephemeris.period_s
            - slots_per_plane_shift * planes_per_s)
            / f64::from(stride);
        if tenures_per_s < 2.0 * planes_per_s {
            return Err(ParameterError(
                "fewer than two satellites of a plane pass over a cell: lower \
                 `constellation.altitude_km` or raise `constellation.slots_per_plane`"
                    .to_owned(),
            ));
        }
        let plane_slot_shift = plane_slot_shift as i64;
        Ok(Self {
            ephemeris,
            plane_slot_shift,
            slots_per_plane_shift,
            planes_per_s,
            tenures_per_s,
            stride,
        })
    }

    pub(crate) fn get_origin(
        &self,
        centre: Location,
        heading: Heading,
        phase_offset: f64,
    ) -> CellOrigin {
        let constellation = &self.ephemeris.constellation;
        let (node_rad, anomaly_rad) = self.ephemeris.find_overhead_orbit(centre, heading);
        let plane = node_rad / TAU * f64::from(constellation.plane_count);
        let slot = anomaly_rad / TAU * f64::from(constellation.slots_per_plane);
        let tenure = 0.5
            + (phase_offset - slot - self.slots_per_plane_shift * plane) / f64::from(self.stride);
        CellOrigin { plane, tenure, displacement: None }
    }

    /// Returns coordinates in which the cells of one owner always fill a unit square.
    pub(crate) fn get_square_coordinates(&self, origin: CellOrigin) -> [f64; 2] {
        [origin.plane - origin.tenure * self.planes_per_s / self.tenures_per_s, origin.tenure]
    }

    pub(crate) fn get_tenure_index(&self, origin: CellOrigin, time_s: f64) -> i64 {
        let offset = self.get_tenure_offset(origin, time_s);
        (origin.tenure + offset + time_s * self.tenures_per_s).floor() as i64
    }

    pub(crate) fn get_start_s(&self, origin: CellOrigin, tenure_index: i64) -> f64 {
        let get_time_s =
            |offset| (tenure_index as f64 - origin.tenure - offset) / self.tenures_per_s;
        let iteration_count = origin.displacement.map_or(0, |_| START_ITERATION_COUNT);
        (0..iteration_count)
            .fold(get_time_s(0.0), |time_s, _| get_time_s(self.get_tenure_offset(origin, time_s)))
    }

    /// Returns the term that the displacement of `origin` adds to its tenure coordinate.
    fn get_tenure_offset(&self, origin: CellOrigin, time_s: f64) -> f64 {
        origin.displacement.map_or(0.0, |displacement| {
            let plane_phase = origin.plane + 0.5 + time_s * self.planes_per_s;
            displacement.get_slot_offset(plane_phase) / f64::from(self.stride)
        })
    }

    pub(crate) fn get_owner(&self, origin: CellOrigin, tenure_index: i64) -> SatelliteId {
        let midpoint_s = self.get_start_s(origin, tenure_index) + 0.5 / self.tenures_per_s;
        let plane = (origin.plane + midpoint_s * self.planes_per_s).round() as i64;
        self.advance_owner(SatelliteId(0), tenure_index, plane)
    }

    /// Returns the owner `handoff_count` handoffs after `owner`, of which `plane_change_count`
    /// change plane. Negative counts go back in time.
    pub(crate) fn advance_owner(
        &self,
        owner: SatelliteId,
        handoff_count: i64,
        plane_change_count: i64,
    ) -> SatelliteId {
        let constellation = &self.ephemeris.constellation;
        let plane = i64::from(constellation.get_plane(owner)) + plane_change_count;
        // The phase differences of all planes add up to `phasing` slots.
        let wrap_count = plane.div_euclid(constellation.plane_count.into());
        let slot = i64::from(constellation.get_slot(owner))
            - handoff_count * i64::from(self.stride)
            - self.plane_slot_shift * plane_change_count
            + i64::from(constellation.phasing) * wrap_count;
        constellation.get_satellite(plane, slot)
    }

    /// Returns the largest of [`MARGINS`] for which every owner is visible from its whole zone.
    pub(crate) fn find_margin(
        &self,
        zone_radius_km: f64,
        maximum_phase_offset: f64,
    ) -> Result<f64, ParameterError> {
        const LATITUDE_STEP_COUNT: u8 = 24;
        let minimum_cosine = self.get_minimum_cosine(zone_radius_km);
        let step_degrees =
            self.ephemeris.constellation.latitude_limit_degrees / f64::from(LATITUDE_STEP_COUNT);
        // The southern hemisphere mirrors the northern, and a southbound pass a northbound one.
        let is_visible = |margin: &f64| {
            (0..=LATITUDE_STEP_COUNT).all(|step| {
                let centre = Location { latitude: f64::from(step) * step_degrees, longitude: 0.0 };
                self.get_lowest_cosine(centre, maximum_phase_offset, *margin) >= minimum_cosine
            })
        };
        MARGINS.into_iter().find(is_visible).ok_or_else(|| {
            ParameterError(
                "a cell's owner would be out of view during its tenure: in `constellation`, raise \
                 `plane_count`, `slots_per_plane` or `altitude_km`, or lower \
                 `minimum_elevation_degrees` or `latitude_limit_degrees`; or lower `handoff_stride`"
                    .to_owned(),
            )
        })
    }

    /// Returns the largest of [`MARGINS`] for which the owners that `displacement` selects are
    /// visible from the whole area around `centre`.
    pub(crate) fn find_displaced_margin(
        &self,
        centre: Location,
        heading: Heading,
        displacement: &Displacement,
    ) -> Option<f64> {
        let minimum_cosine = self.get_minimum_cosine(AREA_RADIUS_KM);
        let get_cosine = self.build_cosine_function(centre, heading);
        let planes_per_tenure = self.planes_per_s / self.tenures_per_s;
        // The footprint is convex, so the extremes are at the knots and at the changes of plane.
        let knots =
            (1..Displacement::KNOT_COUNT).map(|it| it as f64 / Displacement::KNOT_COUNT as f64);
        let is_visible = |margin: &f64| {
            [-0.5, 0.5].into_iter().all(|side: f64| {
                let ends = [0.0, 1.0].map(|phase| phase + side * planes_per_tenure);
                ends.into_iter().chain(knots.clone()).all(|phase| {
                    let margin = margin.copysign(side);
                    let plane_error =
                        0.5 + displacement.get_plane_offset() - phase - margin * planes_per_tenure;
                    let slot_offset = displacement.get_slot_offset(phase);
                    get_cosine(plane_error, side + margin, slot_offset) >= minimum_cosine
                })
            })
        };
        MARGINS.into_iter().rev().take_while(is_visible).last()
    }

    /// Returns the least cosine of the angle to a satellite that is visible within `radius_km`.
    fn get_minimum_cosine(&self, radius_km: f64) -> f64 {
        (self.ephemeris.footprint_rad - radius_km / EARTH_RADIUS_KM).cos()
    }

    /// Returns the cosine of the largest angle between `centre` and its owner, which occurs at an
    /// extreme of the plane rounding error, of the phase offset and of the time in the tenure.
    fn get_lowest_cosine(&self, centre: Location, maximum_phase_offset: f64, margin: f64) -> f64 {
        let get_cosine = self.build_cosine_function(centre, Heading::Northbound);
        let mut lowest_cosine = 1.0_f64;
        for elapsed_tenures in [-0.5 - margin, 0.5 + margin] {
            for rounding_error in [-0.5, 0.5] {
                let plane_error =
                    rounding_error - elapsed_tenures * self.planes_per_s / self.tenures_per_s;
                for phase_offset in [-maximum_phase_offset, maximum_phase_offset] {
                    let cosine = get_cosine(plane_error, elapsed_tenures, phase_offset);
                    lowest_cosine = lowest_cosine.min(cosine);
                }
            }
        }
        lowest_cosine
    }

    /// Returns the cosine of the angle between `centre` and its owner, as a function of the owner's
    /// distance in planes, of the tenures since its tenure's midpoint, and of the offset in slots.
    fn build_cosine_function(
        &self,
        centre: Location,
        heading: Heading,
    ) -> impl Fn(f64, f64, f64) -> f64 {
        let plane_rad = TAU / f64::from(self.ephemeris.constellation.plane_count);
        let slot_rad = TAU / f64::from(self.ephemeris.constellation.slots_per_plane);
        let (node_rad, anomaly_rad) = self.ephemeris.find_overhead_orbit(centre, heading);
        let centre = Direction::from(centre);
        move |plane_error, elapsed_tenures, slot_offset| {
            let slot_error = elapsed_tenures * f64::from(self.stride)
                - slot_offset
                - self.slots_per_plane_shift * plane_error;
            let owner = self.ephemeris.get_orbit_direction(
                node_rad + plane_error * plane_rad,
                anomaly_rad + slot_error * slot_rad,
            );
            owner.dot(centre)
        }
    }
}
