//! The timings that generators write for the report. They are classified only after the run,
//! when the lease changes and faults are known.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, ErrorCode, Timestamp, codec};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum SampleKind {
    LocalSend,
    FarSend,
    Post,
    FeedPage,
    FeedRefresh,
    /// The first feed page or conversation list after signing in or reconnecting.
    FirstLoad,
    HistoryPage,
    RelationChange,
    BulkSend,
    SignIn,
    /// From a celebrity's post, numbered across the scenario, to one follower's sight of it.
    FanOut(u16),
    Other,
}

/// One operation, as the application saw it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub(crate) kind: SampleKind,
    pub(crate) terminal: u32,
    /// The account's home cell, and the cell of the data if that is another.
    pub(crate) cells: [CellId; 2],
    pub(crate) scheduled_at: Timestamp,
    /// From `scheduled_at` until the generator started the operation.
    pub(crate) generator_lag: Duration,
    /// From `scheduled_at` until the result, including all retries.
    pub(crate) latency: Duration,
    /// The first retry signal that the client absorbed.
    pub(crate) retry_signal: Option<ErrorCode>,
    pub(crate) error: Option<ErrorCode>,
}

/// A terminal's change of satellite.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TerminalMove {
    pub(crate) terminal: u32,
    pub(crate) time: Timestamp,
}

/// Appends `value` to `output`. Unlike `postcard::to_io`, it does not flush `output`.
pub(crate) fn write_value(value: &impl Serialize, output: &mut impl Write) -> Result<()> {
    const MAX_VALUE_BYTES: usize = 128;
    Ok(output.write_all(postcard::to_slice(value, &mut [0; MAX_VALUE_BYTES])?)?)
}

/// Calls `visit` with each of the values that were encoded one after another into `path`.
pub(crate) fn read_values<T: DeserializeOwned>(
    path: &Path,
    mut visit: impl FnMut(T),
) -> Result<()> {
    let mut read_file = || -> Result<()> {
        let mut bytes = &std::fs::read(path)?[..];
        while !bytes.is_empty() {
            visit(codec::decode_next(&mut bytes)?);
        }
        Ok(())
    };
    read_file().with_context(|| format!("cannot read {}", path.display()))
}
