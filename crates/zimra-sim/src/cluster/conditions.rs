//! The temporary impairments of one satellite. They may overlap.

use std::time::Duration;

use zimra_protocol::{SatelliteId, Timestamp};

use super::Throttle;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    /// No process runs.
    Stopped,
    /// No worker runs, and frames that were produced but have not arrived wait too.
    Paused,
    /// The worker with this index takes no turn.
    BlockedWorker {
        worker: u8,
    },
    CpuShortage {
        run_queue_delay: Duration,
    },
    CpuThrottle(Throttle),
    SlowDisk {
        sync_delay: Duration,
    },
    FullDisk,
    Draining,
    InboundCutoff,
    OutboundCutoff,
    LinkCut {
        peer: SatelliteId,
    },
    /// Frames to the satellites of the host with this index are lost.
    HostCut {
        host: usize,
    },
    LinkThrottle {
        bytes_per_second: u64,
    },
    /// Frames leave late but at the full rate, as behind a thread that waits for a core.
    #[cfg_attr(not(test), expect(dead_code, reason = "only directed tests cause it"))]
    OutboundDelay {
        delay: Duration,
    },
    ClockOffset {
        offset_us: i64,
    },
}

/// Each condition with the time at which it ends, oldest first.
#[derive(Default)]
pub(super) struct Conditions(Vec<(Condition, Timestamp)>);

impl Conditions {
    pub(super) fn insert(&mut self, condition: Condition, end: Timestamp) {
        self.0.push((condition, end));
    }

    pub(super) fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|(_, end)| *end > now);
    }

    pub(super) fn contains(&self, condition: Condition) -> bool {
        self.find_end(condition).is_some()
    }

    pub(super) fn find_end(&self, condition: Condition) -> Option<Timestamp> {
        self.0.iter().filter(|(active, _)| *active == condition).map(|(_, end)| *end).max()
    }

    /// Returns the extra delay of a sync that starts at `now`. It ends with its condition.
    pub(super) fn get_sync_delay(&self, now: Timestamp) -> Duration {
        let delays = self.0.iter().filter_map(|&(condition, end)| match condition {
            Condition::SlowDisk { sync_delay } => Some(sync_delay.min(end - now)),
            _ => None,
        });
        delays.max().unwrap_or_default()
    }

    pub(super) fn get_run_queue_delay(&self) -> Duration {
        let delays = self.0.iter().filter_map(|(condition, _)| match *condition {
            Condition::CpuShortage { run_queue_delay } => Some(run_queue_delay),
            _ => None,
        });
        delays.max().unwrap_or_default()
    }

    pub(super) fn get_outbound_delay(&self) -> Duration {
        let delays = self.0.iter().filter_map(|(condition, _)| match *condition {
            Condition::OutboundDelay { delay } => Some(delay),
            _ => None,
        });
        delays.max().unwrap_or_default()
    }

    /// Returns when `cpu_time` of work that has a core from `start` is done.
    pub(super) fn compute_finish_time(&self, start: Timestamp, cpu_time: Duration) -> Timestamp {
        let times = self.0.iter().filter_map(|&(condition, end)| match condition {
            Condition::CpuThrottle(it) => Some(it.compute_finish_time(start, cpu_time, end)),
            _ => None,
        });
        times.max().unwrap_or(start + cpu_time)
    }

    pub(super) fn find_link_rate(&self) -> Option<u64> {
        self.0.iter().rev().find_map(|(condition, _)| match *condition {
            Condition::LinkThrottle { bytes_per_second } => Some(bytes_per_second),
            _ => None,
        })
    }

    pub(super) fn find_clock_offset_us(&self) -> Option<i64> {
        self.0.iter().rev().find_map(|(condition, _)| match *condition {
            Condition::ClockOffset { offset_us } => Some(offset_us),
            _ => None,
        })
    }
}
