//! [`SyncMeter`]: the time that syncs spend on the disk, without their thread's waits for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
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
            && let Some((_, waiting)) = SchedulerClock::default().read_times()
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

/// The scheduler's times of the thread that first reads them. Their file stays open, because opening
/// it costs several times as much as reading it.
#[derive(Default)]
pub struct SchedulerClock(Option<File>);

impl SchedulerClock {
    /// Returns the total times on a core and in a run queue, or `None` on a kernel without
    /// `CONFIG_SCHED_INFO`.
    pub fn read_times(&mut self) -> Option<(Duration, Duration)> {
        if self.0.is_none() {
            self.0 = File::open("/proc/thread-self/schedstat").ok();
        }
        let mut buffer = [0; 64];
        let length_bytes = self.0.as_ref()?.read_at(&mut buffer, 0).ok()?;
        let fields = str::from_utf8(&buffer[..length_bytes]).ok()?.split(' ');
        let mut times = fields.map_while(|field| field.parse().ok()).map(Duration::from_nanos);
        times.next().zip(times.next())
    }
}
