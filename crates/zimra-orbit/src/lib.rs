//! Orbits, cells, visibility, routes and the handoff schedule. Nothing here does I/O.
//!
//! A [`Constellation`] describes the orbits. A [`Schedule`] ties them to the wall clock and answers
//! every question that nodes and clients must answer alike: who should own a cell ([`Tenure`]),
//! where shards live, which satellites a [`Location`] sees, and how long packets travel
//! ([`Routes`]). The schedule triggers moves; it never grants authority.

mod constellation;
mod directory;
mod displacement;
mod ephemeris;
mod ground;
mod heading;
mod host_search;
mod host_strides;
mod hosts;
mod location;
mod placement;
mod routes;
mod schedule;
mod standby;
mod succession;
mod zones;

pub use constellation::{Constellation, ParameterError};
pub use directory::{NEAR_CANDIDATE_COUNT, Spread};
pub use displacement::Displacement;
pub use heading::Heading;
pub use host_strides::HostStrides;
pub use location::{Location, LocationError};
pub use routes::{Link, Outages, Routes};
pub use schedule::{Schedule, ScheduleParameters, Tenure};
