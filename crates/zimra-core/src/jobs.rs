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
    unfinished: FxHashMap<JobPool, FxHashMap<u64, oneshot::Sender<Result<JobResult, Error>>>>,
}

impl Jobs {
    /// Queues `function`, which is not cancelled with the returned receiver.
    pub(crate) fn submit_job(
        &mut self,
        pool: JobPool,
        function: JobFunction,
    ) -> Result<oneshot::Receiver<Result<JobResult, Error>>, Error> {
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Hashes take 1 s on one thread, and arrive twice as fast.
    #[test]
    fn hashes_finish_within_their_timeout_although_they_arrive_too_fast() {
        let (mut jobs, mut now, mut timely_count) = (Jobs::default(), Duration::ZERO, 0);
        for arrived_at in (0..200).map(|index| index * Duration::from_millis(500)) {
            let function = Box::new(|| Box::new(()) as JobResult);
            let mut receiver = jobs.submit_job(JobPool::PasswordHash, function).unwrap();
            let job = jobs.unsent.pop().unwrap().run_after_delay(now.saturating_sub(arrived_at));
            jobs.finish_job(job);
            if receiver.try_recv().unwrap().unwrap().is_ok() {
                now += Duration::from_secs(1);
                timely_count += u32::from(now - arrived_at < Duration::from_secs(8));
            }
        }
        assert!(timely_count >= 100, "timely_count is {timely_count}");
    }
}
