//! One satellite.
#![allow(unused, clippy::todo)]

use std::convert::Infallible;

use zimra_config::DataDirectory;
use zimra_protocol::SatelliteId;

/// Runs `satellite` on the calling thread until it fails. `on_ready` is called once it listens.
pub fn run(
    directory: &DataDirectory,
    satellite: SatelliteId,
    on_ready: impl FnOnce(),
) -> anyhow::Result<Infallible> {
    todo!()
}
