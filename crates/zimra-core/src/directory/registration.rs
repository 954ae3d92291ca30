//! Restores the entries of cells and handles that a shard may have lost in a forced recovery.
//!
//! Safety argument: a claimed cell has replicas on at least two satellites. So once all satellites but
//! one have listed their replicas, a cell without an entry does not exist. Until then the shard
//! permits no new cell, and no new handle, which such a cell may have.
//! Hosts prove nothing, because a cell's voters share them while others are down.
//! Retired slots are skipped, provided that those which answer have the same slot table.
//! For a cell without an entry, it records the forced recoveries that arbiters or the operator know of.

use std::cell::Ref;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, GroupId, Priority, SatelliteId};
use zimra_service::{KnownCells, Service};

use super::{DirectoryEntry, DirectoryKey, DirectoryState};
use crate::group_state::GroupState;
use crate::groups::Groups;
use crate::rpc::wire::Target;
use crate::worker::Worker;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_SATELLITES: usize = 128;
const MAX_CONCURRENT_CELLS: usize = 16;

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
        let mut registered_cells = BTreeSet::new();
        while self.get_state().is_some_and(|state| state.is_registration_pending()) {
            let slots = self.worker.get_slots();
            let has_new_slots = || self.worker.get_slots().get_digest() != slots.get_digest();
            let satellites = self.worker.schedule.get_constellation().list_satellites();
            let satellites = satellites.filter(|it| !slots.is_retired(*it)).collect();
            let (cells, silent) = self.fetch_replicas(satellites).await;
            let is_complete = silent.len() <= 1 && !has_new_slots();
            let is_committed =
                self.commit_claims(cells, is_complete, &mut registered_cells).await.is_ok();
            // The others are asked again only when a silent satellite has returned or is retired.
            loop {
                let time = self.worker.get_time().monotonic + RETRY_INTERVAL;
                self.worker.timers.sleep_until(time).await;
                if is_complete
                    || !is_committed
                    || has_new_slots()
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
    async fn fetch_replicas(&self, satellites: Vec<SatelliteId>) -> (KnownCells, Vec<SatelliteId>) {
        let calls = stream::iter(satellites)
            .map(async |id| self.service.fetch_replicas(id).await.map_err(|_| id));
        let results: Vec<_> = calls.buffer_unordered(MAX_CONCURRENT_SATELLITES).collect().await;
        let silent = results.iter().filter_map(|result| result.as_ref().err()).copied().collect();
        let mut cells = KnownCells::default();
        results.into_iter().flatten().for_each(|result| cells.merge(result));
        (cells, silent)
    }

    /// `registered_cells` are those whose handles are committed.
    async fn commit_claims(
        &self,
        KnownCells { mut replicas, recovery_counts, .. }: KnownCells,
        is_complete: bool,
        registered_cells: &mut BTreeSet<CellId>,
    ) -> Result<(), Error> {
        // An inactive replica may have an activation in its log. It is the cell if none is active.
        replicas.retain(|replica| replica.is_active || is_complete);
        replicas.sort_by_key(|replica| (!replica.is_active, replica.group));
        replicas.dedup_by_key(|replica| replica.group);
        let (mut claims, mut cells) = (Vec::new(), BTreeSet::new());
        for replica in replicas {
            let GroupId::Cell { cell, attempt } = replica.group else { continue };
            claims.push((DirectoryKey::Cell(cell), DirectoryEntry::Attempt(attempt)));
            cells.extend((replica.is_active && !registered_cells.contains(&cell)).then_some(cell));
        }
        self.insert_entries(claims).await?;
        self.record_lost_cells(recovery_counts).await?;
        let registrations = stream::iter(cells.clone())
            .map(async |cell| self.register_handles(cell).await.map(|()| cell));
        let results: Vec<_> = registrations.buffer_unordered(MAX_CONCURRENT_CELLS).collect().await;
        registered_cells.extend(results.into_iter().flatten());
        if !cells.is_subset(registered_cells) {
            return Err(ErrorCode::Unavailable.into());
        }
        if !is_complete {
            return Ok(());
        }
        let entry = DirectoryEntry::Registration { is_pending: false };
        self.propose_command(DirectoryState::encode_claim(&DirectoryKey::Registration, entry)).await
    }

    /// Commits the highest of `recovery_counts` for each cell of this shard that has no entry.
    async fn record_lost_cells(
        &self,
        mut recovery_counts: Vec<(CellId, u64)>,
    ) -> Result<(), Error> {
        recovery_counts.sort_unstable();
        let mut claims = Vec::new();
        for (cell, count) in BTreeMap::from_iter(recovery_counts) {
            let (key, count) = (DirectoryKey::LostCell(cell), count.try_into().unwrap_or(u8::MAX));
            let state = self.get_state().ok_or(ErrorCode::NotHolder)?;
            if self.is_missing(&state, &DirectoryKey::Cell(cell)) && count > state.get_count(&key) {
                claims
                    .push(DirectoryState::encode_claim(&key, DirectoryEntry::RecoveryCount(count)));
            }
        }
        try_join_all(claims.into_iter().map(|claim| self.propose_command(claim))).await.map(drop)
    }

    /// Returns whether `key` belongs to this shard, and has no entry in its `state`.
    fn is_missing(&self, state: &DirectoryState, key: &DirectoryKey) -> bool {
        key.select_shard(self.worker.cluster.directory_shard_count) == self.shard
            && state.get_entry(key).is_none()
    }

    async fn register_handles(&self, cell: CellId) -> Result<(), Error> {
        let mut next_position = Some(0);
        while let Some(position) = next_position {
            let page = self.service.fetch_handles(cell, position).await?;
            let claims = page.handles.into_iter().map(|(index, handle)| {
                (DirectoryKey::Handle(handle), DirectoryEntry::Account(AccountKey { cell, index }))
            });
            self.insert_entries(claims.collect()).await?;
            next_position = page.next_position;
        }
        Ok(())
    }

    /// Commits those of `entries` that belong to this shard and are missing, in their order.
    async fn insert_entries(
        &self,
        mut entries: Vec<(DirectoryKey, DirectoryEntry)>,
    ) -> Result<(), Error> {
        {
            let state = self.get_state().ok_or(ErrorCode::NotHolder)?;
            entries.retain(|(key, _)| self.is_missing(&state, key));
        }
        let claims = entries.iter().map(|(key, entry)| DirectoryState::encode_claim(key, *entry));
        try_join_all(claims.map(|claim| self.propose_command(claim))).await.map(drop)
    }

    async fn propose_command(&self, command: Bytes) -> Result<(), Error> {
        let group = GroupId::Directory(self.shard);
        self.groups.propose_command(group, command, Priority::Interactive).await.map(drop)
    }
}
