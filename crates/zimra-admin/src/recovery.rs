//! The forced recovery of a group that has lost two replicas, and of a cell's archive.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{self, Instant};
use zimra_protocol::admin::{AdminRequest, CoreRequest};
use zimra_protocol::{CellId, ErrorCode, GroupId, LEASES_PER_RECOVERY, LeaseNumber, SatelliteId};
use zimra_storage::create_directory;

use crate::cluster::write_atomically;
use crate::maintenance::{POLL_INTERVAL, REQUEST_TIMEOUT};
use crate::status::{Reports, list_standby_copies};
use crate::{AdminClient, ClusterStatus, GroupName, GroupStatus};

const RECOVERY_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_RECOVERIES: usize = 256;

/// The last recovery of a group from this data directory.
#[derive(Serialize, Deserialize)]
struct RecoveryRecord {
    /// The group's lease number after the recovery, or before it if it is unfinished.
    lease_number: LeaseNumber,
    /// The satellite that was asked, until the command has seen the group available.
    unfinished_on: Option<SatelliteId>,
    /// It is `None` for a directory shard.
    cell: Option<CellId>,
}

impl RecoveryRecord {
    fn load(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }
}

/// How a forced recovery proceeds.
#[derive(Clone, Copy, Debug)]
pub struct RecoveryOptions {
    /// How long to wait for the groups to commit again.
    pub timeout: Duration,
    /// Whether a cell without any reachable replica or standby copy starts again, empty.
    pub creates_empty_cells: bool,
}

/// By group, whether it can commit again, or why not.
pub type RecoveryResults = BTreeMap<GroupName, Result<()>>;

/// The satellite from whose log a group continues.
struct Source {
    satellite: SatelliteId,
    group: GroupId,
    /// The request that gives the satellite its replica, unless it has one.
    preparation: Option<CoreRequest>,
}

impl AdminClient {
    /// Recovers those of `names` that are unavailable, each from its newest reachable replica or standby
    /// copy, which loses the writes that only the others have. It returns the result of each, which is
    /// `Ok` once it can commit again. A group that cannot be recovered holds back no other.
    pub async fn force_recovery(
        &self,
        names: &[GroupName],
        options: RecoveryOptions,
    ) -> RecoveryResults {
        let deadline = Instant::now() + options.timeout;
        let (status, reports) = self.fetch_status_and_reports().await;
        let is_available = |status: &ClusterStatus, name: GroupName| {
            status.find_group(name).is_some_and(GroupStatus::is_available)
        };
        let names = Vec::from_iter(names.iter().copied().filter(|it| !is_available(&status, *it)));
        if names.iter().any(|name| matches!(name, GroupName::DirectoryShard(_))) {
            self.send_recovery_counts(&status).await;
        }
        let prepare =
            async |&name| (name, self.prepare_recovery(&status, &reports, name, options).await);
        let results = stream::iter(&names).map(prepare).buffered(MAX_CONCURRENT_RECOVERIES);
        let (mut pending, mut errors) = (BTreeMap::new(), BTreeMap::new());
        for (name, result) in results.collect::<Vec<_>>().await {
            match result {
                Ok(request) => _ = pending.insert(name, request),
                Err(error) => _ = errors.insert(name, error),
            }
        }
        while !pending.is_empty() {
            // This is repeated because a holder without a quorum ignores it until it has resigned.
            let results = stream::iter(&pending).map(async |(&name, (satellite, request))| {
                (name, self.send_request(*satellite, request.clone(), REQUEST_TIMEOUT).await)
            });
            for (name, result) in
                results.buffered(MAX_CONCURRENT_RECOVERIES).collect::<Vec<_>>().await
            {
                if let Err(error) = result {
                    pending.remove(&name);
                    errors.insert(name, error.into());
                }
            }
            let is_done = |status: &_| pending.keys().all(|name| is_available(status, *name));
            let status = self.wait_for_status(RECOVERY_RETRY_INTERVAL, is_done).await;
            for (name, _) in pending.extract_if(.., |name, _| is_available(&status, *name)) {
                let lease_number = status.find_group(name).map_or(0, |group| group.lease_number);
                self.save_recovery(name, lease_number, None);
            }
            for (name, _) in pending.extract_if(.., |_, _| Instant::now() >= deadline) {
                let error = anyhow!(
                    "{name} is still unavailable after {:?}: `zimra status` lists the satellites \
                     that it waits for",
                    options.timeout
                );
                errors.insert(name, error);
            }
        }
        names.into_iter().map(|name| (name, errors.remove(&name).map_or(Ok(()), Err))).collect()
    }

    /// Gives a satellite the newest state of `name`, and returns it with the request that recovers the group.
    async fn prepare_recovery(
        &self,
        status: &ClusterStatus,
        reports: &Reports,
        name: GroupName,
        options: RecoveryOptions,
    ) -> Result<(SatelliteId, AdminRequest)> {
        let Source { satellite, group, preparation } = match find_newest_source(reports, name) {
            Some(source) => source,
            None => self.select_empty_source(status, reports, name, options)?,
        };
        if let Some(request) = preparation {
            let timeout = options.timeout.max(REQUEST_TIMEOUT);
            self.send_request(satellite, AdminRequest::Core(request), timeout).await?;
        }
        let previous_lease_number = self.load_recovery(name, satellite).unwrap_or(0);
        // The recovery continues if this process ends.
        let lease_number = status.find_group(name).map_or(0, |group| group.lease_number);
        self.save_recovery(name, lease_number.max(previous_lease_number), Some(satellite));
        let request = CoreRequest::ForceRecovery { group, previous_lease_number };
        Ok((satellite, AdminRequest::Core(request)))
    }

    /// Replaces the archived records of `cell` of which every copy is lost with tombstones, and
    /// returns whether there were any. A failed attempt is repeated until `timeout`.
    pub async fn recover_archive(&self, cell: CellId, timeout: Duration) -> Result<bool> {
        let (start, request) =
            (Instant::now(), AdminRequest::Core(CoreRequest::RecoverArchive { cell }));
        loop {
            let status = self.get_cluster_status().await;
            let (satellite, _) = require_newest_replica(&status, GroupName::Cell(cell))?;
            match self.send_request(satellite, request.clone(), REQUEST_TIMEOUT).await {
                Err(error) if error.code == ErrorCode::NotFound => return Ok(false),
                Err(error) if error.code.is_retryable() && start.elapsed() < timeout => {
                    time::sleep(POLL_INTERVAL).await
                }
                result => return Ok(result.map(|_| true)?),
            }
        }
    }

    /// Selects where a group starts empty. The registration after a shard's recovery restores its entries
    /// from the cells, but nothing restores a cell.
    fn select_empty_source(
        &self,
        status: &ClusterStatus,
        reports: &Reports,
        name: GroupName,
        options: RecoveryOptions,
    ) -> Result<Source> {
        let schedule = &self.cluster.schedule;
        let cause = format!("no reachable satellite has a replica of {name}");
        ensure!(status.find_group(name).is_some(), cause);
        let (group, candidates) = match name {
            GroupName::DirectoryShard(shard) => {
                (GroupId::Directory(shard), schedule.list_directory_candidates(shard))
            }
            GroupName::Cell(cell) => {
                let replicas = reports.values().flatten().flat_map(|report| &report.replicas);
                let mut registered = replicas.flat_map(|replica| &replica.registered_cells);
                let group = registered.find(|it| GroupName::from(**it) == name);
                let group = *group.with_context(|| cause.clone())?;
                ensure!(
                    options.creates_empty_cells,
                    "{cause}, nor its standby copy. Start one that has, or pass --create-empty, which \
                     gives up all of its accounts for good"
                );
                (group, schedule.list_cell_candidates(cell, SystemTime::now().into()))
            }
        };
        let satellite = candidates.into_iter().find(|id| reports[id].is_ok());
        let satellite = satellite.context("no satellite is reachable")?;
        Ok(Source {
            satellite,
            group,
            preparation: Some(CoreRequest::CreateEmptyReplica { group }),
        })
    }

    /// Sends the number of each cell's recorded recoveries to the reachable satellites. A cell may be
    /// lost with its directory entry, and with every satellite that knew of them.
    async fn send_recovery_counts(&self, status: &ClusterStatus) {
        let Ok(files) = fs::read_dir(self.cluster.directory.get_recoveries_directory()) else {
            return;
        };
        let requests = files.filter_map(|file| {
            let record = RecoveryRecord::load(&file.ok()?.path())?;
            let unfinished_count = u64::from(record.unfinished_on.is_some());
            let lease_number =
                record.lease_number.saturating_add(unfinished_count * LEASES_PER_RECOVERY);
            Some(AdminRequest::Core(CoreRequest::StorePastLease {
                cell: record.cell?,
                lease_number,
            }))
        });
        let reachable = status.satellites.iter().filter(|it| it.error.is_none()).map(|it| it.id);
        let reachable = Vec::from_iter(reachable);
        for request in Vec::from_iter(requests) {
            self.broadcast_request(reachable.clone(), &request, REQUEST_TIMEOUT).await;
        }
    }

    fn get_recovery_path(&self, name: GroupName) -> PathBuf {
        self.cluster.directory.get_recoveries_directory().join(name.to_string().replace(' ', "-"))
    }

    /// Returns a lease number that counts the earlier recoveries, for one that starts on `satellite`.
    /// An unfinished one counts unless it ran on that satellite, which knows its outcome.
    fn load_recovery(&self, name: GroupName, satellite: SatelliteId) -> Option<LeaseNumber> {
        let RecoveryRecord { lease_number, unfinished_on, .. } =
            RecoveryRecord::load(&self.get_recovery_path(name))?;
        let is_unknown = unfinished_on.is_some_and(|other| other != satellite);
        Some(lease_number.saturating_add(if is_unknown { LEASES_PER_RECOVERY } else { 0 }))
    }

    /// Returns whether a command from this data directory has begun to recover `name`, and not finished.
    pub(crate) fn has_unfinished_recovery(&self, name: GroupName) -> bool {
        RecoveryRecord::load(&self.get_recovery_path(name))
            .is_some_and(|it| it.unfinished_on.is_some())
    }

    /// The next recovery may reach none of the satellites that know of this one.
    fn save_recovery(
        &self,
        name: GroupName,
        lease_number: LeaseNumber,
        unfinished_on: Option<SatelliteId>,
    ) {
        let cell = match name {
            GroupName::Cell(cell) => Some(cell),
            GroupName::DirectoryShard(_) => None,
        };
        let write_record = || {
            create_directory(&self.cluster.directory.get_recoveries_directory())?;
            let bytes = serde_json::to_vec(&RecoveryRecord { lease_number, unfinished_on, cell })?;
            write_atomically(&self.get_recovery_path(name), &bytes)
        };
        if let Err(error) = write_record() {
            tracing::warn!("cannot record the recovery of {name}: {error:#}");
        }
    }
}

/// Returns the replica or standby copy of `name` with the newest log. A replica goes before an equal copy.
fn find_newest_source(reports: &Reports, name: GroupName) -> Option<Source> {
    let replicas = reports.values().flatten().flat_map(|report| {
        let replicas = report.replicas.iter();
        replicas.filter_map(|it| Some((it.last_position?, true, report.satellite, it.group)))
    });
    let copies = list_standby_copies(reports).map(|(id, it)| (it.position, false, id, it.group));
    let logs = replicas.chain(copies).filter(|&(.., group)| GroupName::from(group) == name);
    let (_, is_replica, satellite, group) =
        logs.max_by_key(|&(position, is_replica, id, _)| (position, is_replica, Reverse(id)))?;
    let preparation = (!is_replica).then_some(CoreRequest::RestoreStandbyCopy { group });
    Some(Source { satellite, group, preparation })
}

fn require_newest_replica(
    status: &ClusterStatus,
    name: GroupName,
) -> Result<(SatelliteId, GroupId)> {
    (status.find_group(name).and_then(|group| group.newest_replica))
        .with_context(|| format!("no reachable satellite has a replica of {name}"))
}
