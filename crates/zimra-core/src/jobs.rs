//! The background jobs that a core has issued, bounded per pool.

use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use zimra_protocol::{Error, ErrorCode, JobPool};

use crate::io::{FinishedJob, Job, JobFunction, JobResult, Outputs};

/// At about 25 ms a hash, a longer queue would outlast its requests' timeout.
pub(crate) const MAX_PASSWORD_HASH_COUNT: usize = 64;
const FULL_POOL_RETRY_DELAY: Duration = Duration::from_millis(500);

const fn get_job_limit(pool: JobPool) -> usize {
    match pool {
        JobPool::PasswordHash => MAX_PASSWORD_HASH_COUNT,
        JobPool::Archive | JobPool::Cleanup => 4096,
    }
}

#[derive(Default)]
pub(crate) struct Jobs {
    next_id: u64,
    unsent: Vec<Job>,
    unfinished: FxHashMap<JobPool, FxHashMap<u64, oneshot::Sender<JobResult>>>,
}

impl Jobs {
    /// Queues `function`, which runs even if the returned receiver is dropped.
    pub(crate) fn submit_job(
        &mut self,
        pool: JobPool,
        function: JobFunction,
    ) -> Result<oneshot::Receiver<JobResult>, Error> {
        let unfinished = self.unfinished.entry(pool).or_default();
        if unfinished.len() >= get_job_limit(pool) {
            return Err(Error::from(ErrorCode::Overloaded).with_retry_after(FULL_POOL_RETRY_DELAY));
        }
        let (sender, receiver) = oneshot::channel();
        self.next_id += 1;
        unfinished.insert(self.next_id, sender);
        self.unsent.push(Job { pool, id: self.next_id, function });
        Ok(receiver)
    }

    pub(crate) fn finish_job(&mut self, job: FinishedJob) {
        if let Some(sender) = self.unfinished.entry(job.pool).or_default().remove(&job.id) {
            _ = sender.send(job.result);
        }
    }

    pub(crate) fn flush(&mut self, outputs: &mut impl Outputs) {
        self.unsent.drain(..).for_each(|job| outputs.run_job(job));
    }
}
