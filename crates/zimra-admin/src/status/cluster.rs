//! The health of the whole cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use zimra_protocol::admin::{NodeStatus, ReplicaFilter};
use zimra_protocol::{SatelliteId, Timestamp};

use super::group::summarize_groups;
use super::satellite_faults::{MISSED_BATCH_GAUGE, list_archive_shards, list_faults};
use super::{
    ArchiveShardStatus, COPY_COUNT, GroupName, GroupStatus, QUORUM_SIZE, RECHECK_COUNT,
    RECHECK_INTERVAL, Reports, SatelliteFault, SatelliteStatus, is_retired, is_unreachable,
};
use crate::AdminClient;

/// A handoff is late when it has not happened this long after its scheduled time.
const LATE_HANDOFF_THRESHOLD: Duration = Duration::from_secs(2);
/// An older outbox entry means that a feed lags by more than is promised.
const MAX_HEALTHY_OUTBOX_AGE_MS: u64 = 10_000;
/// The third copy of an archive batch may follow the others by this much without any fault.
const THIRD_COPY_TIMEOUT: Duration = Duration::from_secs(1);

/// The state of all satellites and groups.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ClusterStatus {
    /// The cluster's identity.
    pub cluster_id: String,
    /// Whether no satellite is unreachable, is misconfigured or has a fault, every group is served
    /// and registered, no group or archive shard is under-replicated, no standby copy lags,
    /// and no outbox entry is older than 10 s.
    pub healthy: bool,
    /// The number of cells.
    pub cell_count: usize,
    /// The satellites that did not answer, except retired ones.
    pub unreachable: Vec<SatelliteId>,
    /// The slots that are vacant.
    pub retired: Vec<SatelliteId>,
    /// The satellites that differ from this machine in a setting that must be equal everywhere.
    pub misconfigured: Vec<SatelliteId>,
    /// The groups that no satellite serves, or that cannot commit.
    pub unavailable: Vec<GroupStatus>,
    /// The directory shards that may lack cells, and the served cells that the directory does not name.
    pub unregistered: Vec<GroupName>,
    /// The served groups with an unreachable voter, with fewer than three, or with those on fewer
    /// than `required_host_count` hosts, and the directory shards that could be in more planes.
    pub under_replicated: Vec<GroupStatus>,
    /// The number of hosts over which a group's voters can be spread, which is at most three.
    pub required_host_count: usize,
    /// The archive shards that are not known to have three current copies.
    pub under_replicated_archive_shards: Vec<ArchiveShardStatus>,
    /// The served cells without a copy outside their plane that has every write over 5 s old.
    pub lagging_standbys: Vec<GroupStatus>,
    /// The faults that satellites report.
    pub faults: Vec<SatelliteFault>,
    /// The cells that another satellite than the scheduled owner serves.
    pub late_handoffs: Vec<GroupStatus>,
    /// The age of the oldest undelivered outbox entry.
    pub outbox_age_ms: u64,
    /// The size of all logs and archives.
    pub disk_used_bytes: u64,
    /// The number of satellites that refuse writes for lack of space.
    pub full_disk_count: u64,
    /// The satellites' metrics, summed.
    pub metrics: BTreeMap<String, u64>,
    /// All satellites, in order of id.
    pub satellites: Vec<SatelliteStatus>,
    /// All groups, in order of name.
    #[serde(skip)]
    pub groups: Vec<GroupStatus>,
    /// All archive shards, in order of index.
    #[serde(skip)]
    pub archive_shards: Vec<ArchiveShardStatus>,
}

impl ClusterStatus {
    /// Returns whether every satellite answers and every group is served.
    pub fn is_serving(&self) -> bool {
        self.unreachable.is_empty() && self.unavailable.is_empty()
    }

    fn is_healthy(&self) -> bool {
        self.unreachable.is_empty()
            && self.misconfigured.is_empty()
            && self.unavailable.is_empty()
            && self.unregistered.is_empty()
            && self.under_replicated.is_empty()
            && self.under_replicated_archive_shards.is_empty()
            && self.lagging_standbys.is_empty()
            && self.faults.is_empty()
            && self.outbox_age_ms <= MAX_HEALTHY_OUTBOX_AGE_MS
    }

    /// Lists the groups that make `archive_shards` incomplete, each with the name of the data that any
    /// satellite may store. Only a cell names its archive holders, and only its directory shard a silent cell.
    pub(crate) fn list_unknown_archives(&self) -> impl Iterator<Item = (&GroupStatus, String)> {
        let may_hide_archive = |group: &&GroupStatus| {
            matches!(group.name, GroupName::Cell(_)) || self.unreachable.len() >= QUORUM_SIZE
        };
        let groups = self.unavailable.iter().filter(may_hide_archive);
        groups.map(|group| (group, format!("the archive behind the unavailable {}", group.name)))
    }

    /// Returns the status of the group `name`.
    pub fn find_group(&self, name: GroupName) -> Option<&GroupStatus> {
        let index = self.groups.binary_search_by_key(&name, |group| group.name).ok()?;
        Some(&self.groups[index])
    }
}

impl AdminClient {
    /// Asks every satellite for its status. Satellites that do not answer are listed as such.
    pub async fn get_cluster_status(&self) -> ClusterStatus {
        self.fetch_status_and_reports().await.0
    }

    /// Returns the cluster's status, and the reports with all replicas that it is based on.
    pub(crate) async fn fetch_status_and_reports(&self) -> (ClusterStatus, Reports) {
        let start = Timestamp::from(SystemTime::now());
        let mut reports = self.fetch_reports(self.list_satellites(), ReplicaFilter::All).await;
        let mut groups = self.collect_groups(&reports).await;
        let late_handoffs = groups.iter().filter(|it| self.is_handoff_late(it, start, &reports));
        let late_handoffs = late_handoffs.cloned().collect();
        let unregistered = self.collect_unregistered(&groups, &reports).await;
        self.assign_standbys(&mut groups, &reports).await;
        self.recheck_missed_batches(&mut reports).await;
        let select_groups = |predicate: &dyn Fn(&GroupStatus) -> bool| -> Vec<_> {
            groups.iter().filter(|group| predicate(group)).cloned().collect()
        };
        let unavailable = select_groups(&|group| !group.is_available());
        let required_host_count = self.count_required_hosts(&reports);
        let under_replicated = select_groups(&|group| {
            group.is_available()
                && (group.lacks_copies(required_host_count) || self.lacks_planes(group, &reports))
        });
        let unreachable: Vec<_> = reports
            .iter()
            .filter(|(_, report)| is_unreachable(report))
            .map(|(id, _)| *id)
            .collect();
        let satellites: Vec<_> =
            reports.keys().map(|id| self.describe_satellite(*id, &reports)).collect();
        let misconfigured = satellites.iter().filter(|it| it.mismatched_setting.is_some());
        let misconfigured: Vec<_> = misconfigured.map(|satellite| satellite.id).collect();
        let faults = list_faults(&satellites);
        let archive_shards = list_archive_shards(&self.cluster.schedule, &satellites, &reports);
        let mut under_replicated_archive_shards = archive_shards.clone();
        under_replicated_archive_shards.retain(|shard| !shard.unconfirmed.is_empty());
        let outbox_age_ms = groups.iter().map(|group| group.outbox_age_ms).max().unwrap_or(0);
        let metrics = sum_metrics(&reports);
        let get_metric = |name| metrics.get(name).copied().unwrap_or(0);
        let status = ClusterStatus {
            cluster_id: self.cluster.config.cluster_id.clone(),
            healthy: false,
            cell_count: groups
                .iter()
                .filter(|group| matches!(group.name, GroupName::Cell(_)))
                .count(),
            unreachable,
            retired: satellites.iter().filter(|it| it.is_retired).map(|it| it.id).collect(),
            misconfigured,
            unavailable,
            unregistered,
            under_replicated,
            required_host_count,
            under_replicated_archive_shards,
            lagging_standbys: select_groups(&GroupStatus::lacks_standby),
            faults,
            late_handoffs,
            outbox_age_ms,
            disk_used_bytes: get_metric("disk_used_bytes"),
            full_disk_count: get_metric("full_disks"),
            metrics,
            satellites,
            groups,
            archive_shards,
        };
        (ClusterStatus { healthy: status.is_healthy(), ..status }, reports)
    }

    /// Counts the hosts that are not draining, up to three. Draining cannot make one host enough
    /// for a cluster of three or more.
    fn count_required_hosts(&self, reports: &Reports) -> usize {
        let accepting = reports
            .iter()
            .filter(|(_, it)| !is_retired(it) && !it.as_ref().is_ok_and(|it| it.is_draining));
        let hosts =
            BTreeSet::from_iter(accepting.map(|(id, _)| self.cluster.schedule.get_host(*id)));
        hosts.len().clamp(QUORUM_SIZE.min(self.cluster.config.hosts.len() - 1), COPY_COUNT)
    }

    /// Summarizes all groups, and asks again about those that may have been reported in mid-change.
    async fn collect_groups(&self, reports: &Reports) -> Vec<GroupStatus> {
        let schedule = &self.cluster.schedule;
        let mut groups = summarize_groups(reports, schedule);
        self.trace_lost_groups(reports, &mut groups).await;
        let has_answered = |satellite: &SatelliteId| matches!(reports.get(satellite), Some(Ok(_)));
        let needs_recheck =
            |it: &GroupStatus| !it.is_available() || it.unreachable.iter().any(has_answered);
        for _ in 0..RECHECK_COUNT {
            let mut satellites = BTreeSet::new();
            for group in groups.values().filter(|group| needs_recheck(group)) {
                satellites.extend(group.voters.iter().chain(&group.learners));
            }
            satellites.retain(has_answered);
            if satellites.is_empty() {
                break;
            }
            tokio::time::sleep(RECHECK_INTERVAL).await;
            let mut rechecked =
                self.fetch_reports(Vec::from_iter(satellites), ReplicaFilter::All).await;
            let failures = reports.iter().filter(|(_, report)| report.is_err());
            rechecked.extend(failures.map(|(id, report)| (*id, report.clone())));
            let mut rechecked = summarize_groups(&rechecked, schedule);
            rechecked
                .retain(|name, it| it.is_available() && groups.get(name).is_none_or(needs_recheck));
            groups.extend(rechecked);
        }
        groups.into_values().collect()
    }

    /// Updates the reports of the satellites that report a missed archive batch, until each has
    /// reported none. While a satellite is unreachable, such a report is expected to last.
    async fn recheck_missed_batches(&self, reports: &mut Reports) {
        let deadline = Instant::now() + THIRD_COPY_TIMEOUT;
        while !reports.values().any(is_unreachable) && Instant::now() < deadline {
            let has_missed_batch = |it: &&NodeStatus| {
                it.metrics.get(MISSED_BATCH_GAUGE).is_some_and(|count| *count > 0)
            };
            let satellites = reports.values().flatten().filter(has_missed_batch);
            let satellites: Vec<_> = satellites.map(|report| report.satellite).collect();
            if satellites.is_empty() {
                break;
            }
            tokio::time::sleep(RECHECK_INTERVAL).await;
            reports.extend(self.fetch_reports(satellites, ReplicaFilter::All).await);
        }
    }

    /// Returns whether `group` is a directory shard that the running satellites could hold in more planes.
    fn lacks_planes(&self, group: &GroupStatus, reports: &Reports) -> bool {
        let (GroupName::DirectoryShard(shard), schedule) = (group.name, &self.cluster.schedule)
        else {
            return false;
        };
        let is_usable = |id| matches!(reports.get(&id), Some(Ok(status)) if !status.is_draining);
        let candidates = schedule.list_directory_candidates(shard);
        let best = schedule.select_directory_voters(&candidates, &group.voters, is_usable);
        group.plane_count < schedule.measure_spread(&best).plane_count
    }

    /// Returns whether the holder, reported after `start`, is not a recently scheduled owner,
    /// although those could serve.
    fn is_handoff_late(&self, group: &GroupStatus, start: Timestamp, reports: &Reports) -> bool {
        let (GroupName::Cell(cell), Some(holder)) = (group.name, group.holder) else {
            return false;
        };
        let now = Timestamp::from(SystemTime::now());
        let tenures = self.cluster.schedule.list_tenures(cell, start - LATE_HANDOFF_THRESHOLD);
        tenures.take_while(|tenure| tenure.start <= now).all(|tenure| {
            tenure.owner != holder
                && matches!(reports.get(&tenure.owner), Some(Ok(status)) if !status.is_draining)
        })
    }
}

fn sum_metrics(reports: &Reports) -> BTreeMap<String, u64> {
    let mut sums = BTreeMap::<String, u64>::new();
    for (name, value) in reports.values().flatten().flat_map(|status| &status.metrics) {
        let sum = sums.entry(name.clone()).or_default();
        *sum = sum.saturating_add(*value);
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outbox_entry_older_than_10_s_is_unhealthy_without_another_fault() {
        let build_status = |outbox_age_ms| ClusterStatus { outbox_age_ms, ..Default::default() };
        assert!(build_status(10_000).is_healthy());
        assert!(!build_status(10_001).is_healthy());
    }
}
