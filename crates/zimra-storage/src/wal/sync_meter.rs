//! [`SyncMeter`]: the time that syncs spend on the disk, without their thread's waits for a core.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// A shorter sync is no sign of a slow disk, and does not justify reading the scheduler's times.
const MAX_FAST_SYNC_DURATION: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct SyncMeter {
    disk_time_us: AtomicU64,
    /// The run queue time of the syncing thread after the last slow sync.
    waiting_time_us: AtomicU64,
}

impl SyncMeter {
    /// Records a sync of the calling thread. All its waits for a core since the last slow sync are
    /// subtracted, so only consecutive slow syncs count in full.
    pub(super) fn record_sync(&self, duration: Duration) {
        let mut disk_time_us = duration.as_micros() as u64;
        if duration > MAX_FAST_SYNC_DURATION
            && let Some((_, waiting)) = read_scheduler_times()
        {
            let total_us = waiting.as_micros() as u64;
            let waited_us = total_us.abs_diff(self.waiting_time_us.swap(total_us, Relaxed));
            disk_time_us = disk_time_us.saturating_sub(waited_us);
        }
        self.disk_time_us.fetch_add(disk_time_us, Relaxed);
    }

    pub(super) fn get_disk_time(&self) -> Duration {
        Duration::from_micros(self.disk_time_us.load(Relaxed))
    }
}

/// Returns the calling thread's total times on a core and in a run queue, or `None` on a kernel
/// without `CONFIG_SCHED_INFO`.
pub fn read_scheduler_times() -> Option<(Duration, Duration)> {
    let text = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut times = text.split(' ').map_while(|field| field.parse().ok()).map(Duration::from_nanos);
    times.next().zip(times.next())
}
