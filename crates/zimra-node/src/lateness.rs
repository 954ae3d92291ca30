//! [`Lateness`]: how long work has waited for each thread of a satellite.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use zimra_protocol::Histogram;

/// By the name of the thread. Threads of one name share a histogram, which outlives them.
#[derive(Clone, Default)]
pub(crate) struct Lateness(Arc<Mutex<BTreeMap<String, LatenessRecorder>>>);

#[derive(Clone, Default)]
pub(crate) struct LatenessRecorder(Arc<Mutex<Histogram>>);

impl Lateness {
    /// Returns the recorder of the calling thread.
    pub(crate) fn get_recorder(&self) -> LatenessRecorder {
        let name = thread::current().name().unwrap_or_default().to_owned();
        lock_mutex(&self.0).entry(name).or_default().clone()
    }

    pub(crate) fn list_histograms(&self) -> Vec<(String, Histogram)> {
        let recorders = lock_mutex(&self.0);
        recorders.iter().map(|(name, it)| (name.clone(), lock_mutex(&it.0).clone())).collect()
    }
}

impl LatenessRecorder {
    pub(crate) fn add_sample(&self, lateness: Duration) {
        lock_mutex(&self.0).add_sample(lateness);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the lock")
}
