//! [`CpuLimit`]: takes CPU time from a process, as a hypervisor or a smaller machine would.

use std::fs;
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum CpuLimit {
    /// The process is stopped for this share of every period. Like steal time, that shows in no
    /// run queue.
    Throttle { stopped_percent: u8 },
    /// The process runs only on this share of the launcher's cores, and on at least one.
    Confinement { core_percent: u8 },
}

/// A limit that is in force.
pub(super) struct ActiveLimit {
    limit: CpuLimit,
    end: Instant,
    /// Whether the limit requires the process to be stopped.
    pub(super) is_stopped: bool,
    /// When to call [`Self::advance`].
    pub(super) next_step_at: Instant,
}

impl ActiveLimit {
    pub(super) fn new(limit: CpuLimit, duration: Duration) -> Self {
        let now = Instant::now();
        Self { limit, end: now + duration, is_stopped: false, next_step_at: now }
    }

    /// Takes the next step for the process `pid`. Returns `None` once the limit has ended.
    pub(super) fn advance(mut self, pid: Option<Pid>) -> Option<Self> {
        let now = Instant::now();
        if now >= self.end {
            self.release(pid);
            return None;
        }
        self.next_step_at = match self.limit {
            CpuLimit::Throttle { stopped_percent } => {
                self.is_stopped = !self.is_stopped;
                let stopped_time = THROTTLE_PERIOD * stopped_percent.into() / 100;
                let running_time = THROTTLE_PERIOD.saturating_sub(stopped_time);
                self.end.min(now + if self.is_stopped { stopped_time } else { running_time })
            }
            CpuLimit::Confinement { core_percent } => {
                confine_process(pid, core_percent);
                self.end
            }
        };
        Some(self)
    }

    /// Returns all cores to the process `pid`. The caller resumes it.
    pub(super) fn release(self, pid: Option<Pid>) {
        if let CpuLimit::Confinement { .. } = self.limit {
            confine_process(pid, 100);
        }
    }
}

fn confine_process(pid: Option<Pid>, core_percent: u8) {
    let (Some(pid), Ok(available)) = (pid, sched_getaffinity(None)) else { return };
    let core_count = (available.count() as usize * usize::from(core_percent) / 100).max(1);
    let mut cores = CpuSet::new();
    let indexes = (0..CpuSet::MAX_CPU).filter(|index| available.is_set(*index));
    indexes.take(core_count).for_each(|index| cores.set(index));
    // The second pass covers threads that started during the first.
    for _ in 0..2 {
        let entries = fs::read_dir(format!("/proc/{}/task", pid.as_raw_pid()));
        let names = entries.into_iter().flatten().flatten().map(|entry| entry.file_name());
        for thread in names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?)) {
            // It fails only if the thread has ended.
            let _ = sched_setaffinity(Some(thread), &cores);
        }
    }
}
