//! Restores the entries of cells that a shard may have lost in a forced recovery.
//!
//! Safety argument: a claimed cell has replicas on at least two satellites. So once all satellites but
//! one have listed their replicas, a cell without an entry does not exist. Until then the shard
//! permits no new cell. Hosts prove nothing, because a cell's voters share them while others are down.

use std::cell::Ref;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use zimra_protocol::{Error, ErrorCode, GroupId, Priority, SatelliteId};
use zimra_service::{CellReplica, Service};

use super::{DirectoryEntry, DirectoryKey, DirectoryState};
use crate::group_state::GroupState;
use crate::groups::Groups;
use crate::wire::Target;
use crate::worker::Worker;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_SATELLITES: usize = 128;

pub(crate) struct Registration<'a> {
    pub(crate) worker: &'a Worker,
    pub(crate) groups: &'a Groups,
    pub(crate) service: &'a Service,
    pub(crate) shard: u16,
}

impl Registration<'_> {
    /// Runs on the shard's holder, and returns once the shard has all of its cells.
    pub(crate) async fn register_cells(&self) {
        while !self.groups.replicas.borrow().served.contains_key(&Target::Directory(self.shard)) {
            self.groups.replica_changed.listen().await;
        }
        while self.get_state().is_some_and(|state| state.is_registration_pending()) {
            let satellites = self.worker.schedule.get_constellation().list_satellites().collect();
            let (replicas, silent) = self.fetch_replicas(satellites).await;
            let is_complete = silent.len() <= 1;
            let is_committed = self.commit_claims(replicas, is_complete).await.is_ok();
            // The others are asked again only when a silent satellite has returned.
            loop {
                let time = self.worker.get_time().monotonic + RETRY_INTERVAL;
                self.worker.timers.sleep_until(time).await;
                if is_complete
                    || !is_committed
                    || self.fetch_replicas(silent.clone()).await.1.len() < silent.len()
                {
                    break;
                }
            }
        }
    }

    fn get_state(&self) -> Option<Ref<'_, DirectoryState>> {
        let state = Ref::filter_map(self.groups.engine.borrow(), |engine| {
            match engine.get_state(GroupId::Directory(self.shard))? {
                GroupState::Directory(state) => Some(state),
                _ => None,
            }
        });
        state.ok()
    }

    /// Returns the replicas of `satellites`, and those of them that did not answer.
    async fn fetch_replicas(
        &self,
        satellites: Vec<SatelliteId>,
    ) -> (Vec<CellReplica>, Vec<SatelliteId>) {
        let calls = stream::iter(satellites)
            .map(async |id| self.service.fetch_replicas(id).await.map_err(|_| id));
        let results: Vec<_> = calls.buffer_unordered(MAX_CONCURRENT_SATELLITES).collect().await;
        let silent = results.iter().filter_map(|result| result.as_ref().err()).copied().collect();
        (results.into_iter().flatten().flatten().collect(), silent)
    }

    async fn commit_claims(
        &self,
        mut replicas: Vec<CellReplica>,
        is_complete: bool,
    ) -> Result<(), Error> {
        // An inactive replica may have an activation in its log. It is the cell if none is active.
        replicas.retain(|replica| replica.is_active || is_complete);
        replicas.sort_by_key(|replica| (!replica.is_active, replica.group));
        replicas.dedup_by_key(|replica| replica.group);
        let group = GroupId::Directory(self.shard);
        let propose_command = |it| self.groups.propose_command(group, it, Priority::Interactive);
        let claims = {
            let state = self.get_state().ok_or(ErrorCode::NotHolder)?;
            Vec::from_iter(replicas.into_iter().filter_map(|replica| {
                let GroupId::Cell { cell, attempt } = replica.group else { return None };
                let key = DirectoryKey::Cell(cell);
                let shard = key.select_shard(self.worker.cluster.directory_shard_count);
                (shard == self.shard && state.get_entry(&key).is_none())
                    .then(|| DirectoryState::encode_claim(&key, DirectoryEntry::Attempt(attempt)))
            }))
        };
        try_join_all(claims.into_iter().map(propose_command)).await?;
        if is_complete {
            propose_command(DirectoryState::encode_registration(false)).await?;
        }
        Ok(())
    }
}
