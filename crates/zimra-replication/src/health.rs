//! What a satellite reports about its own state: its [`Health`], and the answer to a probe.
//!
//! Heartbeats and their responses both carry the sender's health, so a holder knows that of its
//! followers, and a follower that of its holders. No decision about safety depends on it.

use serde::{Deserialize, Serialize};
use zimra_protocol::{MonotonicTime, SatelliteId};

/// How well a satellite is supplied with CPU time, and how fast its disk is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// The time for which it is denied a core, in percent of its time on a core.
    pub stall_percent: u16,
    /// The longest recent sync of its log, in milliseconds.
    pub sync_delay_ms: u16,
    /// Satellites of one host that have the same value wait in the same run queues.
    pub run_queue_id: u16,
    /// The idle time of its cores, in percent. It is measured only for a starved peer on another host.
    pub idle_percent: u8,
    /// Whether it asks its peers to measure their stalls, because it may give up its leases.
    pub is_starved: bool,
}

impl Health {
    /// Returns whether the satellite spends less time stalled than on a core.
    pub(crate) fn has_spare_cpu(self) -> bool {
        self.stall_percent < 100
    }
}

/// The evidence that a shortage of CPU time, and no failure, explains a satellite's silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeAnswer {
    /// The probed satellite. If it is this one, its log thread is waiting for a core.
    pub from: SatelliteId,
    /// When its process started, on the local clock. The answer says nothing about an earlier one.
    pub started_at: MonotonicTime,
    /// Whether a thread of this satellite is waiting for a core.
    pub is_local_starved: bool,
}
