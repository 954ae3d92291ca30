//! A former holder drops its copy, which no erasure reaches any more.
//!
//! A satellite asks the cell about each copy that has missed an audit. That also finds the copies of
//! an old disk, and those whose assignment a forced recovery has lost.
//!
//! Safety argument: only the cell allows a drop, and only after each of its holders has confirmed the
//! current version and every file. A satellite that becomes the candidate meanwhile gets a call before
//! it can count, and that call either cancels the drop or finds version 0. Nothing is added to a copy
//! that is not registered, so no content escapes these checks.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::{Error, MonotonicTime, SatelliteId, WorkClass, WriteKind};
use zimra_social::recovery::list_reported_versions;
use zimra_social::streams::get_seal_time;

use super::PartitionId;
use super::audit::{get_audit_interval, start_probe};
use super::calls::{BACKGROUND_OPTIONS, probe_copy, run_holder_job};
use super::holder::{Holder, HolderError, StoredPartition};
use super::layout::encode_entry;
use super::lost_erasures::report_erasures;
use super::media::{TailFiles, probe_files};
use super::placement::Placement;
use crate::{CallOptions, Service};

const MAX_CONCURRENT_CHECKS: usize = 16;
/// Bounds the time for which one step of a drop excludes reads.
const MAX_KEYS_PER_STEP: usize = 1024;

/// Asks a cell whether it needs the copy that `satellite` has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckCopy {
    partition: PartitionId,
    satellite: SatelliteId,
    stored_version: u64,
}

/// The result of [`CheckCopy`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CopyUse {
    /// The satellite is a holder or the candidate.
    Member,
    /// The copy may have something that the holders lack.
    Source,
    /// The copy is to be dropped, once it has reported its erasures within `lost_versions`.
    Obsolete { has_missed_erasure: bool, lost_versions: Vec<Range<u64>> },
}

/// The partitions that a satellite's store may have.
#[derive(Default)]
pub(super) struct CopyRegistry(Mutex<BTreeMap<PartitionId, RegisteredCopy>>);

#[derive(Clone, Copy)]
struct RegisteredCopy {
    placement: Placement,
    /// When the cell is to be asked. It is `None` if nobody has named the copy since the start.
    check_time: Option<MonotonicTime>,
}

impl CopyRegistry {
    fn lock_copies(&self) -> MutexGuard<'_, BTreeMap<PartitionId, RegisteredCopy>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn insert_unchecked(&self, partition: PartitionId, placement: Placement) {
        let copy = RegisteredCopy { placement, check_time: None };
        self.lock_copies().entry(partition).or_insert(copy);
    }

    pub(super) fn postpone_check(
        &self,
        partition: PartitionId,
        placement: Placement,
        check_time: MonotonicTime,
    ) {
        let mut copies = self.lock_copies();
        let copy =
            copies.entry(partition).or_insert(RegisteredCopy { placement, check_time: None });
        copy.placement = std::cmp::max_by_key(copy.placement, placement, |it| it.revision);
        copy.check_time = Some(check_time);
    }

    /// Lists the holders of the partitions that no longer have their first placement.
    pub(super) fn list_later_holders(&self) -> BTreeSet<SatelliteId> {
        let copies = self.lock_copies();
        let placements = copies.values().map(|it| it.placement).filter(|it| it.revision > 0);
        placements.flat_map(|placement| placement.holders).collect()
    }
}

impl Holder {
    /// Fails from the start of a drop, until the cell or a peer names the copy again.
    pub(super) fn require_registered_copy(
        &self,
        partition: PartitionId,
    ) -> Result<(), HolderError> {
        let is_registered = self.copies.lock_copies().contains_key(&partition);
        is_registered.then_some(()).ok_or(HolderError::Dropped)
    }
}

/// A holder starts its purge half of the retention after a drop.
pub(super) fn get_check_interval(service: &Service) -> Duration {
    let retention = Duration::from_secs(service.cluster.deleted_text_retention_s.into());
    (get_audit_interval(&service.cluster) * 5 / 4).min(retention / 4)
}

/// Runs on the cell's holder.
pub(super) async fn check_copy(service: &Service, call: &CheckCopy) -> Result<CopyUse, Error> {
    let &CheckCopy { partition: id, satellite, stored_version } = call;
    let (partition, placement, tail_files, lost_versions) = {
        let state = service.host.read_cell(id.cell)?;
        let (streams, placement) = (&state.streams, id.get_placement(service, &state));
        let partition = streams.get_partition(id.number).cloned().unwrap_or_default();
        let has_batches = partition.get_last_version() > 0;
        if streams.has_archived_data(id.number) && placement.has_member(satellite) {
            return Ok(CopyUse::Member);
        }
        // The cell has been rolled back and awaits its recovery, or has yet to ask for lost erasures.
        if stored_version > partition.get_last_version().max(streams.get_version_floor())
            || (has_batches && streams.gaps.lost_batches.find_versions(id.number).is_some())
        {
            return Ok(CopyUse::Source);
        }
        let lost_versions =
            list_reported_versions(&state, id.number).filter(|it| stored_version < it.end);
        (
            partition,
            placement,
            TailFiles::from_state(service, id, &state),
            Vec::from_iter(lost_versions),
        )
    };
    let (holders, version) = (placement.holders, partition.version);
    if (version > 0 && !has_three_copies(service, id, holders, version).await)
        || !tail_files.confirm_copies(service, &holders).await
    {
        start_probe(service, id);
        return Ok(CopyUse::Source);
    }
    Ok(CopyUse::Obsolete {
        has_missed_erasure: stored_version < partition.erasure_version,
        lost_versions,
    })
}

/// Returns whether each of `holders` has `version` and its files.
async fn has_three_copies(
    service: &Service,
    id: PartitionId,
    holders: [SatelliteId; 3],
    version: u64,
) -> bool {
    let (copies, files) = futures::join!(
        join_all(holders.map(|it| probe_copy(service, id, it, version))),
        try_join_all(holders.map(|it| probe_files(service, id, it))),
    );
    copies.into_iter().all(|copy| copy.is_ok_and(|it| it.has_version))
        && files.is_ok_and(|states| !states.iter().any(|it| it.may_lack_files))
}

/// Asks the cell of each copy whose check is due. Only one task of a satellite may call it.
pub(super) async fn drop_obsolete_copies(service: &Service) {
    let now = service.host.get_time().monotonic;
    let due_copies = Vec::from_iter(
        (service.shared.archive.copies.lock_copies().iter())
            .filter(|(_, copy)| copy.check_time <= Some(now))
            .map(|(partition, copy)| (*partition, *copy)),
    );
    // After a failure the check is still due.
    let check = async |(partition, copy)| _ = drop_if_obsolete(service, partition, copy).await;
    stream::iter(due_copies).for_each_concurrent(MAX_CONCURRENT_CHECKS, check).await;
}

async fn drop_if_obsolete(
    service: &Service,
    partition: PartitionId,
    RegisteredCopy { placement, check_time }: RegisteredCopy,
) -> Option<()> {
    let read_version = run_holder_job(service, Some(partition), move |holder| {
        holder.read_partition(partition, 0, |stored| stored.get_version())
    });
    let stored_version = read_version.await.ok()?.ok()?;
    let call = CheckCopy { partition, satellite: service.address.satellite, stored_version };
    let options =
        CallOptions { handler_time: CallOptions::default().timeout, ..BACKGROUND_OPTIONS };
    let registry = &service.shared.archive.copies;
    let kind = match service.call_cell_with(partition.cell, call, options).await.ok()? {
        CopyUse::Member => {
            let check_time = service.host.get_time().monotonic + get_check_interval(service);
            registry.postpone_check(partition, placement, check_time);
            return None;
        }
        CopyUse::Source => return None,
        CopyUse::Obsolete { has_missed_erasure, lost_versions } => {
            for versions in lost_versions {
                report_erasures(service, partition, versions).await.ok()?;
            }
            match has_missed_erasure && stored_version > 0 {
                true => WriteKind::ErasureSince(get_seal_time(stored_version)),
                false => WriteKind::Erasure,
            }
        }
    };
    let start_drop = run_holder_job(service, Some(partition), move |holder| {
        holder.write_partition(partition, |stored| {
            let unclaimed_copy = match holder.copies.lock_copies().entry(partition) {
                Entry::Occupied(copy) if copy.get().check_time == check_time => Some(copy.remove()),
                _ => None,
            };
            unclaimed_copy.map(|_| stored.start_drop()).transpose()
        })
    });
    let result = async {
        start_drop.await.ok()?.ok()??;
        finish_drop(service, partition, kind).await
    };
    if result.await.is_none() {
        registry.insert_unchecked(partition, placement);
        return None;
    }
    service.archive.dropped_copy_count.update(|count| count + 1);
    Some(())
}

/// Deletes the entries of `partition`, if its drop has started. `kind` is that of the last write.
pub(super) async fn finish_drop(
    service: &Service,
    partition: PartitionId,
    kind: WriteKind,
) -> Option<()> {
    run_holder_job(service, Some(partition), move |holder| holder.drop_files(partition))
        .await
        .ok()?
        .ok()?;
    let mut cursor = Some(Vec::new());
    while let Some(first_key) = cursor {
        let _permit = service.host.admit_work(WorkClass::Prefetch, partition.cell).await.ok()?;
        let step = run_holder_job(service, Some(partition), move |holder| {
            holder.write_partition(partition, |stored| stored.continue_drop(first_key, kind))
        });
        cursor = step.await.ok()?.ok()?;
    }
    Some(())
}

impl StoredPartition<'_> {
    pub(super) fn is_dropping(&self) -> Result<bool, HolderError> {
        Ok(self.store.get(&self.partition.build_drop_key())?.is_some())
    }

    /// Afterwards the copy answers no read and accepts no batch, until it is gone.
    fn start_drop(&self) -> Result<(), HolderError> {
        let entries = vec![
            encode_entry(self.partition.build_drop_key(), &()),
            encode_entry(self.partition.build_version_key(), &0_u64),
        ];
        Ok(self.store.write_removal(entries, WriteKind::Update)?)
    }

    /// Deletes the next entries from `first_key`, and returns where to continue. Manifests precede
    /// chunks, so a peer's repair finds no batch with missing records.
    fn continue_drop(
        &self,
        first_key: Vec<u8>,
        last_kind: WriteKind,
    ) -> Result<Option<Vec<u8>>, HolderError> {
        if !self.is_dropping()? {
            return Ok(None);
        }
        let mut keys = Vec::new();
        for [first, last] in self.partition.list_content_ranges() {
            if first_key <= last && keys.len() < MAX_KEYS_PER_STEP {
                self.store.scan_range((&first).max(&first_key), &last, &mut |key, _| {
                    keys.push(key.to_vec());
                    match keys.len() {
                        MAX_KEYS_PER_STEP => ControlFlow::Break(()),
                        _ => ControlFlow::Continue(()),
                    }
                })?;
            }
        }
        // The last step starts from the first key, because a call may have added one meanwhile.
        let (next_key, kind) = match keys.len() {
            MAX_KEYS_PER_STEP => (keys.last().cloned(), WriteKind::Erasure),
            _ if !first_key.is_empty() => (Some(Vec::new()), WriteKind::Erasure),
            _ => {
                keys.extend([self.partition.build_drop_key(), self.partition.build_version_key()]);
                (None, last_kind)
            }
        };
        self.store.write_removal(keys.into_iter().map(|key| (key, Vec::new())).collect(), kind)?;
        Ok(next_key)
    }
}
