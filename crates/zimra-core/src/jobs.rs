//! The background jobs that a core has issued, bounded per pool.

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use zimra_protocol::{Error, ErrorCode, JobPool};

use crate::io::{FinishedJob, Job, JobFunction, JobResult, Outputs};

/// For each pool.
const MAX_JOB_COUNT: usize = 4096;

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
        if unfinished.len() >= MAX_JOB_COUNT {
            return Err(ErrorCode::Overloaded.into());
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
