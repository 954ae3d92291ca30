//! [`PurgeTimer`]: when files that may hold deleted text must be rewritten or removed.
//!
//! The deadline is on the boot clock, which runs while the machine is suspended. A restart would
//! postpone it, so a file's age shortens it then. A wrong wall clock can thereby bring a purge
//! forward, but never delay it beyond one interval after the start.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// A thread's timeout stops while the machine is suspended, so it reads the clock this often.
const MAX_TIMEOUT: Duration = Duration::from_secs(60);

fn read_boot_clock() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since boot is not negative")
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct PurgeTimer {
    interval: Duration,
    deadline: Option<Duration>,
}

impl PurgeTimer {
    /// Returns a stopped timer that expires after half of `retention`. The other half is left for
    /// the deletion to reach this satellite, and for the purge itself.
    pub(crate) fn new(retention: Duration) -> Self {
        Self { interval: retention / 2, deadline: None }
    }

    /// Starts the timer unless it is running.
    pub(crate) fn start(&mut self) {
        self.deadline.get_or_insert_with(|| read_boot_clock() + self.interval);
    }

    /// If `path` exists, runs the timer as if it had been started when `path` was first written.
    pub(crate) fn resume_from_file(&mut self, path: &Path) {
        let Ok(metadata) = fs::symlink_metadata(path) else { return };
        let time = [metadata.created(), metadata.modified()].into_iter().flatten().min();
        // A time in the future shows that the wall clock has stepped, so the age is unknown.
        let age = time.and_then(|time| time.elapsed().ok()).unwrap_or(Duration::MAX);
        self.limit_deadline(read_boot_clock() + self.interval.saturating_sub(age));
    }

    /// Makes the timer expire no later than `other`, unless that is stopped.
    pub(crate) fn merge_deadline(&mut self, other: Self) {
        if let Some(deadline) = other.deadline {
            self.limit_deadline(deadline);
        }
    }

    /// Makes the timer expire now, unless it is stopped.
    pub(crate) fn expire_early(&mut self) {
        self.deadline = self.deadline.min(Some(read_boot_clock()));
    }

    fn limit_deadline(&mut self, deadline: Duration) {
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    pub(crate) fn stop(&mut self) {
        self.deadline = None;
    }

    pub(crate) fn is_running(&self) -> bool {
        self.deadline.is_some()
    }

    pub(crate) fn has_expired(&self) -> bool {
        self.get_remaining_time() == Some(Duration::ZERO)
    }

    /// Returns how long a thread may wait before it tests the timer, or `None` if it is stopped.
    pub(crate) fn get_timeout(&self) -> Option<Duration> {
        self.get_remaining_time().map(|time| time.min(MAX_TIMEOUT))
    }

    fn get_remaining_time(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.saturating_sub(read_boot_clock()))
    }

    /// If the timer has expired, stops it, moves its deadline to `running_timer` and returns true.
    pub(crate) fn transfer_expiry(&mut self, running_timer: &mut Self) -> bool {
        let has_expired = self.has_expired();
        if has_expired {
            running_timer.merge_deadline(*self);
            self.stop();
        }
        has_expired
    }
}

/// The boot time in microseconds at which the oldest deleted text exceeds its retention, or 0. It
/// can be read while the thread that purges waits for the disk.
#[derive(Default)]
pub(crate) struct RetentionDeadline(AtomicU64);

impl RetentionDeadline {
    pub(crate) fn update_from(&self, timers: &[PurgeTimer]) {
        let end = timers.iter().filter_map(|timer| Some(timer.deadline? + timer.interval)).min();
        self.0.store(end.map_or(0, |end| end.as_micros() as u64), Relaxed);
    }

    pub(crate) fn has_passed(&self) -> bool {
        (1..read_boot_clock().as_micros()).contains(&self.0.load(Relaxed).into())
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn deadline_is_on_the_boot_clock_and_is_tested_every_minute() {
        let (interval, start) = (Duration::from_secs(43_200), read_boot_clock());
        let mut timer = PurgeTimer::new(2 * interval);
        timer.start();
        assert!((start..=read_boot_clock()).contains(&(timer.deadline.unwrap() - interval)));
        assert_eq!(timer.get_timeout(), Some(Duration::from_secs(60)));
    }

    #[test]
    fn file_age_shortens_the_interval_and_never_extends_it() {
        let hour = Duration::from_secs(3600);
        let get_remaining_time = |modified| {
            let file = tempfile::NamedTempFile::new().unwrap();
            file.as_file().set_modified(modified).unwrap();
            let mut timer = PurgeTimer::new(24 * hour);
            timer.resume_from_file(file.path());
            timer.get_remaining_time().unwrap()
        };
        let now = SystemTime::now();
        assert!((6 * hour..=7 * hour).contains(&get_remaining_time(now - 5 * hour)));
        assert_eq!(get_remaining_time(now - 100 * hour), Duration::ZERO);
        assert!(get_remaining_time(now + 100 * hour) <= 12 * hour);
    }
}
