//! [`Verifier`]: periodically compares the log's files with what was written to them. Another
//! thread reads them, so that no sync waits for it.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::StorageError;
use crate::log::{SegmentLog, find_damaged_segment};
use crate::verification::draw_first_verification_time;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(super) struct Verifier {
    interval: Duration,
    next_start: Instant,
    thread: Option<JoinHandle<Result<Option<u64>, StorageError>>>,
}

impl Verifier {
    pub(super) fn new(interval: Duration) -> Self {
        Self { interval, next_start: draw_first_verification_time(interval), thread: None }
    }

    /// Returns the time until [`Self::poll_damage`] should be called.
    pub(super) fn get_timeout(&self) -> Duration {
        match self.thread {
            Some(_) => POLL_INTERVAL,
            None => self.next_start.saturating_duration_since(Instant::now()),
        }
    }

    /// Starts a verification if one is due. Once it ends, returns the newest damaged segment of `log`.
    pub(super) fn poll_damage(&mut self, log: &SegmentLog) -> Option<u64> {
        if self.thread.is_none() && Instant::now() >= self.next_start {
            self.start_thread(log);
        }
        let thread = self.thread.take_if(|thread| thread.is_finished())?;
        let result = thread.join().expect("verification does not panic");
        let number = result.inspect_err(|error| tracing::warn!(%error, "cannot verify the log"));
        // A segment that was deleted meanwhile is not damaged.
        number.ok()?.filter(|number| *number >= log.get_oldest_number())
    }

    fn start_thread(&mut self, log: &SegmentLog) {
        self.next_start = Instant::now() + self.interval;
        let (directory, segments) = (log.get_directory().to_owned(), log.list_segments());
        if !segments.is_empty() {
            let builder = thread::Builder::new().name("wal-verifier".into());
            let thread = builder.spawn(move || find_damaged_segment(&directory, &segments));
            self.thread = thread
                .inspect_err(|error| tracing::warn!(%error, "cannot start the log's verifier"))
                .ok();
        }
    }
}
