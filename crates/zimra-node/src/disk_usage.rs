//! [`DiskUsage`]: the size of a satellite's directory, which no status request has to wait for.
//!
//! A measurement visits every file, and the directory has one for each upload. So it runs on a thread
//! of its own, for a fixed share of the time, and a request takes the latest result.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use zimra_storage::ARCHIVE_DIRECTORY;

/// How long the request that starts a measurement waits for it, so that a small directory's is current.
const RESULT_TIMEOUT: Duration = Duration::from_millis(50);
/// The next measurement starts no sooner than the duration of the last one times this.
const PAUSE_FACTOR: u32 = 100;
const NOT_POISONED: &str = "no holder of the lock panics";

type Metrics = Vec<(&'static str, u64)>;

#[derive(Default)]
pub(crate) struct DiskUsage(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    metrics: Metrics,
    is_measuring: bool,
    next_start: Option<Instant>,
}

impl DiskUsage {
    /// Returns the latest metrics of `directory`, or none before the first measurement has ended.
    pub(crate) fn list_metrics(&self, directory: &Path) -> Metrics {
        let directory = directory.to_owned();
        self.refresh_metrics(move || measure_metrics(&directory))
    }

    fn refresh_metrics(&self, measure: impl FnOnce() -> Metrics + Send + 'static) -> Metrics {
        let mut state = self.0.0.lock().expect(NOT_POISONED);
        if !state.is_measuring && state.next_start.is_none_or(|time| time <= Instant::now()) {
            let shared = self.0.clone();
            let thread = thread::Builder::new().name("disk-usage".into()).spawn(move || {
                let started_at = Instant::now();
                let metrics = measure();
                let next_start = Some(Instant::now() + started_at.elapsed() * PAUSE_FACTOR);
                *shared.0.lock().expect(NOT_POISONED) =
                    State { metrics, is_measuring: false, next_start };
                shared.1.notify_all();
            });
            state.is_measuring = thread.is_ok();
            let result = self.0.1.wait_timeout_while(state, RESULT_TIMEOUT, |it| it.is_measuring);
            state = result.expect(NOT_POISONED).0;
        }
        state.metrics.clone()
    }
}

fn measure_metrics(directory: &Path) -> Metrics {
    let metrics = [
        ("disk_used_bytes", measure_directory_bytes(directory)),
        ("archive_disk_bytes", measure_directory_bytes(&directory.join(ARCHIVE_DIRECTORY))),
    ];
    metrics.into_iter().filter_map(|(name, value)| Some((name, value?))).collect()
}

/// Returns the space allocated to the files below `directory`, which may change meanwhile.
fn measure_directory_bytes(directory: &Path) -> Option<u64> {
    const STAT_BLOCK_BYTES: u64 = 512;
    let sizes = fs::read_dir(directory).ok()?.flatten().filter_map(|entry| {
        let metadata = entry.metadata().ok()?;
        if metadata.is_dir() {
            measure_directory_bytes(&entry.path())
        } else {
            // A snapshot's links share their blocks.
            Some(metadata.blocks() * STAT_BLOCK_BYTES / metadata.nlink().max(1))
        }
    });
    Some(sizes.sum())
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn requests_neither_wait_for_a_long_measurement_nor_repeat_it() {
        let usage = DiskUsage::default();
        let (sender, receiver) = mpsc::channel();
        assert_eq!(usage.refresh_metrics(move || receiver.recv().unwrap()), []);
        let repeat_measurement = || vec![("disk_used_bytes", 8)];
        assert_eq!(usage.refresh_metrics(repeat_measurement), []);
        sender.send(vec![("disk_used_bytes", 7)]).unwrap();
        let state = usage.0.1.wait_while(usage.0.0.lock().unwrap(), |it| it.is_measuring).unwrap();
        assert_eq!(state.metrics, [("disk_used_bytes", 7)]);
        assert!(state.next_start.is_some());
    }
}
