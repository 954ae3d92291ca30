//! [`Threads`]: starts the satellite's threads, and turns the failure of any into that of all.

use std::convert::Infallible;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use anyhow::{Error, Result, anyhow};

use crate::lateness::Lateness;

#[derive(Clone)]
pub(crate) struct Threads {
    failures: SyncSender<Error>,
    pub(crate) lateness: Lateness,
}

impl Threads {
    /// Also returns the receiver of the first failure.
    pub(crate) fn new() -> (Self, Receiver<Error>) {
        let (failures, receiver) = mpsc::sync_channel(1);
        (Self { failures, lateness: Lateness::default() }, receiver)
    }

    pub(crate) fn spawn_thread(
        &self,
        name: &str,
        body: impl FnOnce() -> Result<Infallible> + Send + 'static,
    ) {
        self.spawn_finite_thread(name, || body().map(drop));
    }

    pub(crate) fn spawn_finite_thread(
        &self,
        name: &str,
        body: impl FnOnce() -> Result<()> + Send + 'static,
    ) {
        let (threads, context) = (self.clone(), format!("the {name} thread failed"));
        let result = thread::Builder::new().name(name.to_owned()).spawn(move || {
            let result = panic::catch_unwind(AssertUnwindSafe(body));
            if let Err(error) = result.unwrap_or_else(|_| Err(anyhow!("it panicked"))) {
                threads.report_failure(error.context(context));
            }
        });
        if let Err(error) = result {
            self.report_failure(anyhow!("cannot start the {name} thread: {error}"));
        }
    }

    pub(crate) fn report_failure(&self, error: Error) {
        // A full channel means that the satellite is already stopping.
        let _ = self.failures.try_send(error);
    }
}
