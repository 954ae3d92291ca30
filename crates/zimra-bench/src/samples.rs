//! The timings that generators write for the report. They are classified only after the run,
//! when the lease changes and faults are known.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, ErrorCode, Timestamp};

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
    /// From the first reconnect after an outage until one queued write was stored, with all repeats.
    QueuedWrite,
    Like,
}

impl SampleKind {
    /// Returns whether the operation counts toward throughput.
    pub(crate) fn is_main_operation(self) -> bool {
        use SampleKind::{FarSend, FeedPage, FeedRefresh, LocalSend, Post};
        matches!(self, LocalSend | FarSend | Post | FeedPage | FeedRefresh)
    }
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
    /// Whether over half of `latency` was a stall of the generator, which also explains a retry signal.
    pub(crate) is_generator_stalled: bool,
}

/// A terminal's change of satellite.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TerminalMove {
    pub(crate) terminal: u32,
    pub(crate) time: Timestamp,
}
