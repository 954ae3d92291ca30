//! Divides a long background job into steps, between which the worker serves requests.
//!
//! Fan-out, cache warming, archiving and the other jobs have no pacers of their own. A [`Pacer`]
//! spreads a job over its time, which also spares the replicas that apply its commands, and the
//! admission controller holds back the steps of all jobs while the worker is short of time.

use std::hash::Hash;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use rustc_hash::FxHashSet;
use zimra_protocol::{CellId, Error, MonotonicTime, WorkClass};
use zimra_social::CellState;

use crate::Service;

/// The notices, readers or other items of one step, which then takes well under a millisecond.
pub(crate) const STEP_ITEM_COUNT: usize = 128;
/// A call or a job of one step takes no further item once it has this size.
pub(crate) const STEP_BYTES: usize = 128 * 1024;
/// Steps this far apart commit in different rounds.
pub(crate) const STEP_INTERVAL: Duration = Duration::from_millis(20);

/// The start times of one job's steps.
#[derive(Clone, Copy)]
pub(crate) struct Pacer<'a> {
    service: &'a Service,
    start: MonotonicTime,
    interval: Duration,
}

impl<'a> Pacer<'a> {
    /// The steps are [`STEP_INTERVAL`] apart, or closer if they would exceed `max_duration`.
    pub(crate) fn new(service: &'a Service, step_count: usize, max_duration: Duration) -> Self {
        let interval = STEP_INTERVAL.min(max_duration / step_count.max(1) as u32);
        // The workers of a satellite may share a thread, so their long jobs take turns.
        let rank = if step_count > 1 { service.address.worker } else { 0 };
        let offset = interval * rank.into() / service.cluster.worker_count.into();
        Self { service, start: service.host.get_time().monotonic + offset, interval }
    }

    /// Waits until the step `index`, which works on `cell`, is due and admitted.
    pub(crate) async fn wait_for_step(self, index: usize, cell: CellId) -> Result<(), Error> {
        self.wait_until_due(index).await;
        self.service.host.admit_work(WorkClass::Background, cell).await.map(drop)
    }

    /// Waits until the step `index` is due. A call's steps need no more, because the call was admitted.
    /// Holding them back would make it time out and be sent again.
    pub(crate) async fn wait_until_due(self, index: usize) {
        let (host, start) = (&self.service.host, self.start + self.interval * index as u32);
        if start > host.get_time().monotonic {
            host.sleep_until(start).await;
        }
    }
}

/// Runs each job that `list_jobs` finds in `cell`, until none is left or one fails. New jobs start
/// while earlier ones run, and a job that is still listed after its end runs again.
pub(crate) async fn run_jobs<Job: Copy + Eq + Hash, F: Future<Output = Result<(), Error>>>(
    service: &Service,
    cell: CellId,
    list_jobs: impl Fn(&CellState) -> Vec<Job>,
    run_job: impl Fn(Job) -> F,
) -> Result<(), Error> {
    let (mut runs, mut started_jobs) = (FuturesUnordered::new(), FxHashSet::default());
    loop {
        let jobs = service.host.peek_cell(cell).map(|state| list_jobs(&state)).unwrap_or_default();
        for job in jobs.into_iter().filter(|&job| started_jobs.insert(job)) {
            runs.push(run_job(job).map_ok(move |()| job));
        }
        if runs.is_empty() {
            return Ok(());
        }
        let mut finished = runs.by_ref().take_until(service.sleep_for(STEP_INTERVAL));
        while let Some(job) = finished.try_next().await? {
            started_jobs.remove(&job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestCluster;

    #[test]
    fn steps_move_closer_only_to_end_within_the_duration() {
        let cluster = TestCluster::new();
        let service = cluster.get_access_service();
        for (step_count, expected_ms) in [(1, 0), (6, 100), (400, 399)] {
            let start = cluster.get_time().monotonic;
            let pacer = Pacer::new(&service, step_count, Duration::from_millis(400));
            cluster.block_on(pacer.wait_for_step(step_count - 1, CellId(1))).unwrap();
            assert_eq!((cluster.get_time().monotonic - start).as_millis(), expected_ms);
        }
    }
}
