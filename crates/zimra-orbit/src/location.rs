//! Points on the ground and the H3 cells that contain them.

use std::fmt;
use std::str::FromStr;

use h3o::{CellIndex, LatLng, Resolution};
use serde::{Deserialize, Serialize};
use zimra_protocol::CellId;

use crate::ephemeris::{Direction, EARTH_RADIUS_KM};

/// A validated point on the ground, in degrees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Coordinates")]
#[non_exhaustive]
pub struct Location {
    /// Degrees north of the equator, from -90 to 90.
    pub latitude: f64,
    /// Degrees east of Greenwich, from -180 to 180.
    pub longitude: f64,
}

/// Why coordinates are not a [`Location`].
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum LocationError {
    /// The latitude is out of range or not a number.
    #[error("latitude must be between -90 and 90 degrees, but is {0}")]
    Latitude(f64),
    /// The longitude is out of range or not a number.
    #[error("longitude must be between -180 and 180 degrees, but is {0}")]
    Longitude(f64),
    /// The text is not two numbers separated by a comma.
    #[error("expected LATITUDE,LONGITUDE in decimal degrees, such as 6.52,3.38, but got {0:?}")]
    Syntax(String),
}

impl Location {
    /// Lagos, Nigeria: the default location of a terminal.
    pub const LAGOS: Self = Self { latitude: 6.5244, longitude: 3.3792 };

    /// Validates `latitude` and `longitude`, in degrees.
    pub fn new(latitude: f64, longitude: f64) -> Result<Self, LocationError> {
        if !(-90.0..=90.0).contains(&latitude) {
            return Err(LocationError::Latitude(latitude));
        }
        if !(-180.0..=180.0).contains(&longitude) {
            return Err(LocationError::Longitude(longitude));
        }
        Ok(Self { latitude, longitude })
    }

    /// Returns the great-circle distance to `other`.
    pub fn measure_distance_km(self, other: Self) -> f64 {
        EARTH_RADIUS_KM * Direction::from(self).dot(other.into()).clamp(-1.0, 1.0).acos()
    }

    /// Returns the centre of `cell`, or `None` if `cell` is not an H3 cell of resolution 5.
    pub fn from_cell(cell: CellId) -> Option<Self> {
        if cell.0 >> CellId::BIT_COUNT != 0 {
            return None;
        }
        let centre = LatLng::from(CellIndex::try_from(cell.to_h3()).ok()?);
        Some(Self { latitude: centre.lat(), longitude: centre.lng() })
    }

    /// Returns the cell that contains this location.
    pub fn to_cell(self) -> CellId {
        let point = LatLng::new(self.latitude, self.longitude).expect("a location is finite");
        CellId::from_h3(point.to_cell(Resolution::Five).into())
    }
}

/// Parses `LATITUDE,LONGITUDE`.
impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, LocationError> {
        let create_error = || LocationError::Syntax(text.to_owned());
        let parse_degrees = |part: &str| part.trim().parse().map_err(|_| create_error());
        let (latitude, longitude) = text.split_once(',').ok_or_else(create_error)?;
        Self::new(parse_degrees(latitude)?, parse_degrees(longitude)?)
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{},{}", self.latitude, self.longitude)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Coordinates {
    latitude: f64,
    longitude: f64,
}

impl TryFrom<Coordinates> for Location {
    type Error = LocationError;

    fn try_from(coordinates: Coordinates) -> Result<Self, LocationError> {
        Self::new(coordinates.latitude, coordinates.longitude)
    }
}
