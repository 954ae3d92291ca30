//! [`PurgeTimer`]: when files that may hold deleted text must be rewritten or removed.
//!
//! The deadline is on the monotonic clock. A restart would postpone it, so a file's age shortens it
//! then. A wrong wall clock can thereby bring a purge forward, but never delay it beyond one
//! interval after the start.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug)]
pub(crate) struct PurgeTimer {
    interval: Duration,
    deadline: Option<Instant>,
}

impl PurgeTimer {
    /// Returns a stopped timer that expires after half of `retention`. The other half is left for
    /// the deletion to reach this satellite, and for the purge itself.
    pub(crate) fn new(retention: Duration) -> Self {
        Self { interval: retention / 2, deadline: None }
    }

    /// Starts the timer unless it is running.
    pub(crate) fn start(&mut self) {
        self.deadline.get_or_insert_with(|| Instant::now() + self.interval);
    }

    /// If `path` exists, runs the timer as if it had been started when `path` was first written.
    pub(crate) fn resume_from_file(&mut self, path: &Path) {
        let Ok(metadata) = fs::symlink_metadata(path) else { return };
        let time = [metadata.created(), metadata.modified()].into_iter().flatten().min();
        // A time in the future shows that the wall clock has stepped, so the age is unknown.
        let age = time.and_then(|time| time.elapsed().ok()).unwrap_or(Duration::MAX);
        let deadline = Instant::now() + self.interval.saturating_sub(age);
        self.deadline = Some(self.deadline.map_or(deadline, |earlier| earlier.min(deadline)));
    }

    pub(crate) fn is_running(&self) -> bool {
        self.deadline.is_some()
    }

    /// Returns the time until the timer expires, or `None` if it is stopped.
    pub(crate) fn get_remaining_time(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()))
    }

    /// Stops the timer and returns true if it has expired.
    pub(crate) fn take_expiry(&mut self) -> bool {
        self.deadline.take_if(|deadline| *deadline <= Instant::now()).is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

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
