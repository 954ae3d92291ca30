//! Satellite positions in the Earth-fixed frame, as a function of orbit time in seconds.

use std::f64::consts::{PI, TAU};

use zimra_protocol::SatelliteId;

use crate::{Constellation, Heading, Location};

pub(crate) const EARTH_RADIUS_KM: f64 = 6371.0;
pub(crate) const EARTH_ROTATION_RAD_PER_S: f64 = 7.292_115_9e-5;
const EARTH_GRAVITATIONAL_PARAMETER_KM3_PER_S2: f64 = 398_600.441_8;
const LIGHT_SPEED_KM_PER_US: f64 = 0.299_792_458;

/// A unit vector from the Earth's centre.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Direction([f64; 3]);

impl Direction {
    /// Returns the cosine of the angle to `other`.
    pub(crate) fn dot(self, other: Self) -> f64 {
        self.0[0] * other.0[0] + self.0[1] * other.0[1] + self.0[2] * other.0[2]
    }

    pub(crate) fn to_location(self) -> Location {
        let [x, y, z] = self.0;
        Location { latitude: z.asin().to_degrees(), longitude: y.atan2(x).to_degrees() }
    }
}

impl From<Location> for Direction {
    fn from(location: Location) -> Self {
        let (z, radius) = location.latitude.to_radians().sin_cos();
        let (y, x) = location.longitude.to_radians().sin_cos();
        Self([radius * x, radius * y, z])
    }
}

/// A constellation and the constants derived from it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Ephemeris {
    pub(crate) constellation: Constellation,
    pub(crate) period_s: f64,
    /// The largest angle, at the Earth's centre, between a satellite and a point that sees it.
    pub(crate) footprint_rad: f64,
    pub(crate) inclination_sine: f64,
    pub(crate) inclination_cosine: f64,
    footprint_cosine: f64,
    orbit_radius_km: f64,
}

impl Ephemeris {
    pub(crate) fn new(constellation: Constellation) -> Self {
        let orbit_radius_km = EARTH_RADIUS_KM + constellation.altitude_km;
        let elevation_rad = constellation.minimum_elevation_degrees.to_radians();
        let footprint_rad =
            (EARTH_RADIUS_KM / orbit_radius_km * elevation_rad.cos()).acos() - elevation_rad;
        let (inclination_sine, inclination_cosine) =
            constellation.inclination_degrees.to_radians().sin_cos();
        Self {
            constellation,
            period_s: TAU
                * (orbit_radius_km.powi(3) / EARTH_GRAVITATIONAL_PARAMETER_KM3_PER_S2).sqrt(),
            footprint_rad,
            inclination_sine,
            inclination_cosine,
            footprint_cosine: footprint_rad.cos(),
            orbit_radius_km,
        }
    }

    pub(crate) fn get_direction(&self, satellite: SatelliteId, time_s: f64) -> Direction {
        let constellation = &self.constellation;
        let plane_turns =
            f64::from(constellation.get_plane(satellite)) / f64::from(constellation.plane_count);
        let slots = f64::from(constellation.get_slot(satellite))
            + f64::from(constellation.phasing) * plane_turns;
        self.get_orbit_direction(
            TAU * plane_turns - EARTH_ROTATION_RAD_PER_S * time_s,
            TAU * (slots / f64::from(constellation.slots_per_plane) + time_s / self.period_s),
        )
    }

    /// Returns whether any point of the orbit of `plane` is visible from `ground`.
    pub(crate) fn is_plane_visible(&self, ground: Direction, plane: u16, time_s: f64) -> bool {
        let plane_turns = f64::from(plane) / f64::from(self.constellation.plane_count);
        let node_rad = TAU * plane_turns - EARTH_ROTATION_RAD_PER_S * time_s;
        let [x, y] = [0.0, TAU / 4.0].map(|it| ground.dot(self.get_orbit_direction(node_rad, it)));
        x.hypot(y) >= self.footprint_cosine
    }

    /// Returns the point `anomaly_rad` past an ascending node at longitude `node_rad`.
    pub(crate) fn get_orbit_direction(&self, node_rad: f64, anomaly_rad: f64) -> Direction {
        let (node_sine, node_cosine) = node_rad.sin_cos();
        let (anomaly_sine, x) = anomaly_rad.sin_cos();
        let y = anomaly_sine * self.inclination_cosine;
        let z = anomaly_sine * self.inclination_sine;
        Direction([x * node_cosine - y * node_sine, x * node_sine + y * node_cosine, z])
    }

    /// Returns `(node_rad, anomaly_rad)` of a satellite with `heading` directly above `location`.
    /// Above the inclination, it returns the highest point of an orbit at the same longitude.
    pub(crate) fn find_overhead_orbit(&self, location: Location, heading: Heading) -> (f64, f64) {
        let anomaly_sine =
            (location.latitude.to_radians().sin() / self.inclination_sine).clamp(-1.0, 1.0);
        let anomaly_cosine = (1.0 - anomaly_sine * anomaly_sine).sqrt();
        let east_of_node_rad = (anomaly_sine * self.inclination_cosine).atan2(anomaly_cosine);
        let longitude_rad = location.longitude.to_radians();
        match heading {
            Heading::Northbound => (longitude_rad - east_of_node_rad, anomaly_sine.asin()),
            Heading::Southbound => {
                (longitude_rad + east_of_node_rad - PI, PI - anomaly_sine.asin())
            }
        }
    }

    /// Returns the one-way delay of a ground link whose ends are at an angle with `cosine`, or
    /// `None` if the satellite is below the minimum elevation.
    pub(crate) fn get_ground_delay_us(&self, cosine: f64) -> Option<f64> {
        (cosine >= self.footprint_cosine).then(|| self.get_delay_us(EARTH_RADIUS_KM, cosine))
    }

    /// Returns the one-way delay between two satellites at an angle with `cosine`.
    pub(crate) fn get_link_delay_us(&self, cosine: f64) -> f64 {
        self.get_delay_us(self.orbit_radius_km, cosine)
    }

    fn get_delay_us(&self, other_radius_km: f64, cosine: f64) -> f64 {
        let squared_distance = self.orbit_radius_km.powi(2) + other_radius_km.powi(2)
            - 2.0 * self.orbit_radius_km * other_radius_km * cosine;
        squared_distance.max(0.0).sqrt() / LIGHT_SPEED_KM_PER_US
            * self.constellation.propagation_scale
    }
}
