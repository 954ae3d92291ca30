//! Tells the replication engine where a cell's standby copy belongs, and decodes copies on a background
//! thread: to compact them, and to restore their cells.

use std::rc::Rc;
use std::time::Duration;

use zimra_protocol::timing::STANDBY_INTERVAL;
use zimra_protocol::{Error, ErrorCode, GroupId, JobPool, StateMachine};
use zimra_replication::{StandbyCheckpoint, StandbyContent, StandbyPolicy};

use super::leases::Leases;
use crate::group_state::GroupState;
use crate::worker::Worker;

/// A holder tries this many satellites, and a former standby asks them for its replacement.
const CANDIDATE_COUNT: usize = 12;
/// A restart then copies nothing.
const MAX_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn create_standby_policy(worker: Rc<Worker>) -> StandbyPolicy {
    let constellation = *worker.schedule.get_constellation();
    let tenure_length = worker.schedule.get_tenure_length();
    let retention = Duration::from_secs(worker.cluster.deleted_text_retention_s.into());
    StandbyPolicy {
        // A deletion must reach the copy before the purge, and each holder must get some receipts.
        interval: STANDBY_INTERVAL.min(retention / 8).min(tenure_length / 3),
        replacement_timeout: (tenure_length / 3)
            .clamp(MIN_REPLACEMENT_TIMEOUT, MAX_REPLACEMENT_TIMEOUT),
        list_candidates: Box::new(move |group, handoff_count| {
            let GroupId::Cell { cell, .. } = group else { return Vec::new() };
            let time = worker.get_time().wall + tenure_length * handoff_count as u32;
            let (candidates, slots) =
                (worker.schedule.list_standby_candidates(cell, time), worker.slots.borrow());
            candidates.filter(|it| !slots.is_retired(*it)).take(CANDIDATE_COUNT).collect()
        }),
        get_domain: Box::new(move |satellite| constellation.get_plane(satellite)),
    }
}

impl Leases {
    /// Applies the entries of `content` on a background thread, which also runs `extract`.
    async fn decode_copy<T: Send + 'static>(
        &self,
        group: GroupId,
        content: StandbyContent,
        extract: fn((GroupState, StandbyCheckpoint)) -> T,
    ) -> Result<T, Error> {
        let job = Box::new(move || {
            let result = content.apply_entries(group).map(extract).map_err(|error| {
                tracing::error!(?group, %error, "a standby copy does not decode");
                Error::new(ErrorCode::Internal, format!("the standby copy is damaged: {error}"))
            });
            Box::new(result) as _
        });
        let receiver = self.worker.jobs.borrow_mut().submit_job(JobPool::Cleanup, job)?;
        let result = receiver.await.map_err(|_| ErrorCode::Internal)??;
        *result.downcast().map_err(|_| ErrorCode::Internal)?
    }

    pub(super) fn start_compaction(self: &Rc<Self>, group: GroupId, content: StandbyContent) {
        let leases = self.clone();
        self.worker.spawn_task(Box::pin(async move {
            let result = leases.decode_copy(group, content, |(_, checkpoint)| checkpoint).await;
            let now = leases.worker.get_time().monotonic;
            leases.groups.engine.borrow_mut().finish_compaction(now, group, result.ok());
        }));
    }

    /// Turns the local standby copy of `group` into a replica, from which a forced recovery can start.
    pub(crate) async fn restore_standby_copy(&self, group: GroupId) -> Result<(), Error> {
        let content = self.groups.engine.borrow().get_standby_content(group).cloned();
        let content = content.ok_or(Error::new(ErrorCode::NotFound, "it has no standby copy"))?;
        let (state, checkpoint) = self.decode_copy(group, content, |decoded| decoded).await?;
        self.restore_replica(group, state, checkpoint);
        // The directory may have lost the cell too.
        let creation = self.creation.clone();
        self.worker.spawn_task(Box::pin(async move { creation.repeat_claim(group).await }));
        Ok(())
    }

    /// Gives `group` an empty replica unless it has one. Only a forced recovery makes it serve.
    pub(crate) fn create_empty_replica(&self, group: GroupId) {
        if let GroupId::Directory(_) = group {
            let now = self.worker.get_time().monotonic;
            self.groups.engine.borrow_mut().ensure_fixed_replica(now, group);
        } else {
            self.restore_replica(group, GroupState::new(group), StandbyCheckpoint::default());
        }
    }

    fn restore_replica(&self, group: GroupId, state: GroupState, checkpoint: StandbyCheckpoint) {
        let now = self.worker.get_time().monotonic;
        self.groups.engine.borrow_mut().restore_replica(now, group, state, checkpoint);
    }
}
