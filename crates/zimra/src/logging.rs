//! Log lines on standard error, which a launcher shares with all of its satellites.

use std::{env, fmt, io};

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::prelude::*;
use zimra_protocol::SatelliteId;

/// Installs the process's subscriber, with the filter in `ZIMRA_LOG`.
pub(crate) fn install_subscriber(satellite: Option<SatelliteId>) -> Result<()> {
    let filter: Targets = env::var("ZIMRA_LOG")
        .as_deref()
        .unwrap_or("warn")
        .parse()
        .context("ZIMRA_LOG must be a filter such as `info` or `warn,zimra_core=debug`")?;
    let output = tracing_subscriber::fmt::layer()
        .with_ansi(false)
        .with_timer(LinePrefix(satellite))
        .with_writer(io::stderr);
    Ok(tracing_subscriber::registry().with(filter).with(output).try_init()?)
}

/// The time and the satellite. A span could not name the satellite on every thread.
struct LinePrefix(Option<SatelliteId>);

impl FormatTime for LinePrefix {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        SystemTime.format_time(writer)?;
        self.0.map_or(Ok(()), |satellite| write!(writer, " satellite={satellite}"))
    }
}
