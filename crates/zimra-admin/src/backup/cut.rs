//! [`Cut`]: the snapshots of one backup number. `zimra-node/src/backup.rs` shows why they are consistent.
//!
//! A satellite without a snapshot is restored with an empty disk. The cluster tolerates one such disk among
//! the copies of each group and archive shard, so a cut may omit satellites only within that limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::anyhow;
use tokio::time::{self, Instant};
use zimra_protocol::backup::{
    BackupRequest, BackupStatus, DELETION_CAUSE, SnapshotId, SnapshotState,
};
use zimra_protocol::{SatelliteId, SlotTable};

use super::{BackupProgress, Failure, PROGRESS_INTERVAL};
use crate::maintenance::select_next_generation;
use crate::{AdminClient, ClusterStatus};

/// For how long a cut waits for a satellite that is still linking its files.
const CAPTURE_TIMEOUT: Duration = Duration::from_secs(600);

pub(super) struct Cut {
    pub(super) backup_number: u64,
    /// Each with its size in bytes.
    pub(super) snapshots: BTreeMap<SatelliteId, (SnapshotId, u64)>,
    /// The satellites that are not retired and have no snapshot, each with the cause.
    pub(super) omitted: BTreeMap<SatelliteId, String>,
    pub(super) slots: SlotTable,
    /// From before the first snapshot, and after the last.
    statuses: [ClusterStatus; 2],
}

impl Cut {
    /// Fails unless a restore without the `omitted` satellites has every write.
    pub(super) fn check_omissions(
        &self,
        omitted: &BTreeMap<SatelliteId, String>,
    ) -> Result<(), Failure> {
        let Some((first, cause)) = omitted.first_key_value() else { return Ok(()) };
        let omitted = BTreeSet::from_iter(omitted.keys().copied());
        match self.statuses.iter().find_map(|status| find_dependent_data(status, &omitted)) {
            None => Ok(()),
            Some(subject) => Err(Failure::Temporary(format!(
                "{} satellites have no snapshot, and {subject} may have no current copy on the \
                 others; see `zimra status` (satellite {first}: {cause})",
                omitted.len()
            ))),
        }
    }
}

/// Names a group or archive shard that has a copy on `omitted`, and another that is not known to be good.
fn find_dependent_data(status: &ClusterStatus, omitted: &BTreeSet<SatelliteId>) -> Option<String> {
    // The status of a satellite to which cells can move holds only for a moment.
    let mut accepting = status.satellites.iter().filter(|it| it.accepts_replicas());
    if omitted.len() > 1 && accepting.any(|it| omitted.contains(&it.id)) {
        return Some("a cell that moves to them".to_owned());
    }
    // The result is the number of doubtful copies, or 0 if none of them is omitted.
    let count_doubtful = |copies: &[SatelliteId], unconfirmed: &[SatelliteId]| {
        let mut doubtful = BTreeSet::from_iter(unconfirmed.iter().copied());
        doubtful.extend(copies.iter().filter(|it| omitted.contains(it)));
        if doubtful.is_disjoint(omitted) { 0 } else { doubtful.len() }
    };
    let group = status.groups.iter().find(|group| {
        count_doubtful(&group.voters, &group.unreachable) > usize::from(group.is_available())
    });
    let mut used_shards = status.archive_shards.iter().filter(|it| it.has_batches);
    let shard = used_shards.find(|it| count_doubtful(&it.holders, &it.unconfirmed) > 1);
    (group.map(|group| group.name.to_string()))
        .or(shard.map(|shard| format!("archive shard {}", shard.archive_shard)))
        .or_else(|| Some(status.list_unknown_archives().next()?.1))
}

/// Returns the snapshot of `backup_number` in `status`. It fails if a later backup has replaced that.
pub(super) fn select_snapshot(
    status: BackupStatus,
    backup_number: u64,
) -> Result<Option<(SnapshotId, SnapshotState)>, Failure> {
    if status.backup_number > backup_number {
        return Err(
            anyhow!("another `zimra backup` has started, and has superseded this one").into()
        );
    }
    Ok(status.snapshot)
}

impl AdminClient {
    /// See [`super::BackupOptions::request_interval`] for `request_interval`.
    pub(super) async fn take_cut(
        &self,
        request_interval: Duration,
        report_progress: &impl Fn(BackupProgress),
    ) -> Result<Cut, Failure> {
        let (status, slots) = self.fetch_status_and_slots().await;
        if let Some(satellite) = status.misconfigured.first() {
            return Err(Failure::Fatal(anyhow!(
                "satellite {satellite} has other settings than this machine's cluster.toml and \
                 credentials, which the backup would contain: see `zimra status`"
            )));
        }
        let mut satellites = self.list_satellites();
        satellites.retain(|satellite| !slots.is_retired(*satellite));
        let results = self.broadcast_backup_request(satellites.clone(), BackupRequest::GetStatus);
        let (mut pids, mut omitted, mut last_number) = (BTreeMap::new(), BTreeMap::new(), 0);
        for (satellite, result) in results.await {
            match result {
                Ok(status) => {
                    pids.insert(satellite, status.pid);
                    last_number = last_number.max(status.backup_number);
                }
                Err(error) => _ = omitted.insert(satellite, error.detail.to_string()),
            }
        }
        if pids.is_empty() {
            let cause = omitted.values().next().map_or("all are retired", String::as_str);
            return Err(anyhow!(
                "no satellite answers, but a backup needs a running cluster: {cause}"
            )
            .into());
        }
        let backup_number = select_next_generation(last_number)?;
        let complete_cut = async {
            let request = BackupRequest::Start { backup_number };
            for satellite in pids.keys().filter(|_| !request_interval.is_zero()) {
                self.broadcast_backup_request(vec![*satellite], request.clone()).await;
                time::sleep(request_interval).await;
            }
            self.broadcast_backup_request(pids.keys().copied().collect(), request).await;
            let (later_status, later_slots) = self.fetch_status_and_slots().await;
            if later_slots != slots {
                return Err(Failure::Temporary("the slot table has changed".to_owned()));
            }
            let snapshots =
                self.wait_for_snapshots(backup_number, pids, &mut omitted, report_progress).await?;
            let cut =
                Cut { backup_number, snapshots, omitted, slots, statuses: [status, later_status] };
            cut.check_omissions(&cut.omitted).map(|()| cut)
        };
        let result = complete_cut.await;
        if result.is_err() {
            self.release_snapshots(backup_number).await;
        }
        result
    }

    async fn fetch_status_and_slots(&self) -> (ClusterStatus, SlotTable) {
        let (status, reports) = self.fetch_status_and_reports().await;
        (status, self.collect_slots(&reports).await)
    }

    /// Polls the processes `pids` until each has a complete snapshot, or is added to `omitted`.
    ///
    /// A snapshot counts only if the last round finds it, and an earlier round had found all. So all were
    /// taken while the frames of every other satellite still carried the number.
    async fn wait_for_snapshots(
        &self,
        backup_number: u64,
        mut pids: BTreeMap<SatelliteId, u32>,
        omitted: &mut BTreeMap<SatelliteId, String>,
        report_progress: &impl Fn(BackupProgress),
    ) -> Result<BTreeMap<SatelliteId, (SnapshotId, u64)>, Failure> {
        let (start, mut is_first_round) = (Instant::now(), true);
        loop {
            let (request, mut snapshots) =
                (BackupRequest::Start { backup_number }, BTreeMap::new());
            let satellites = pids.keys().copied().collect();
            for (satellite, result) in self.broadcast_backup_request(satellites, request).await {
                let snapshot = match result {
                    // If it could not store the number, its later frames have lacked it.
                    Ok(status) if status.pid != pids[&satellite] => {
                        let cause = format!("satellite {satellite} has restarted during the cut");
                        return Err(Failure::Temporary(cause));
                    }
                    Ok(status) => {
                        select_snapshot(status, backup_number)?.ok_or(DELETION_CAUSE.to_owned())
                    }
                    Err(error) => Err(error.detail.to_string()),
                };
                let cause = match snapshot {
                    Ok((id, SnapshotState::Complete(size_bytes))) => {
                        snapshots.insert(satellite, (id, size_bytes));
                        continue;
                    }
                    Ok((_, SnapshotState::Capturing)) if start.elapsed() < CAPTURE_TIMEOUT => {
                        continue;
                    }
                    Ok((_, SnapshotState::Capturing)) => "its disk does not respond".to_owned(),
                    Ok((_, SnapshotState::Failed(cause))) | Err(cause) => cause,
                };
                pids.remove(&satellite);
                omitted.insert(satellite, cause);
            }
            if std::mem::take(&mut is_first_round) {
                continue;
            }
            match pids.len() - snapshots.len() {
                0 => return Ok(snapshots),
                pending_count => report_progress(BackupProgress::Capturing { pending_count }),
            }
            time::sleep(PROGRESS_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ArchiveShardStatus, GroupName, GroupStatus, SatelliteStatus};

    fn find_subject(status: &ClusterStatus, omitted: &[u16]) -> Option<String> {
        find_dependent_data(status, &omitted.iter().copied().map(SatelliteId).collect())
    }

    #[test]
    fn cut_may_omit_one_copy_of_each_group_and_archive_shard() {
        let voters = [1, 2, 3].map(SatelliteId);
        let mut group = GroupStatus::from_missing_voters(GroupName::DirectoryShard(0), &voters);
        (group.holder, group.unreachable) = (Some(voters[0]), vec![voters[2]]);
        let holders = [4, 5, 6].map(SatelliteId);
        let unconfirmed = vec![holders[2]];
        let mut status = ClusterStatus {
            unreachable: [3, 6].map(SatelliteId).into(),
            satellites: [7, 8].map(|id| SatelliteStatus::from_id(SatelliteId(id))).into(),
            groups: vec![group],
            archive_shards: vec![ArchiveShardStatus {
                archive_shard: 9,
                holders,
                unconfirmed,
                has_batches: true,
            }],
            ..ClusterStatus::default()
        };
        assert_eq!(find_subject(&status, &[3, 6]), None);
        assert_eq!(find_subject(&status, &[7]), None);
        assert_eq!(find_subject(&status, &[2]).unwrap(), "directory shard 0");
        assert_eq!(find_subject(&status, &[5]).unwrap(), "archive shard 9");
        assert_eq!(find_subject(&status, &[3, 7]).unwrap(), "a cell that moves to them");
        status.satellites[0].metrics.insert("full_disks".into(), 1);
        status.satellites[1].is_draining = true;
        assert_eq!(find_subject(&status, &[3, 7, 8]), None);
        status.archive_shards[0].has_batches = false;
        assert_eq!(find_subject(&status, &[5]), None);
        let cell = GroupName::Cell(zimra_protocol::CellId(1));
        status.unavailable = vec![GroupStatus::from_missing_voters(cell, &[])];
        assert!(
            find_subject(&status, &[7])
                .unwrap()
                .contains("the archive behind the unavailable cell")
        );
        status.groups[0].holder = None;
        assert_eq!(find_subject(&status, &[3]).unwrap(), "directory shard 0");
    }
}
