//! Draining a host, and the conditions under which it is safe to stop.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use tokio::time::{self, Instant};
use zimra_orbit::Schedule;
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::AdminRequest;

use crate::maintenance::{POLL_INTERVAL, REQUEST_TIMEOUT};
use crate::status::{COPY_COUNT, QUORUM_SIZE, STALLED_BATCH_GAUGE};
use crate::{AdminClient, ArchiveShardStatus, Cluster, ClusterStatus, GroupName, GroupStatus};

impl AdminClient {
    /// Moves all cells and leases off the host with index `host`, and returns when stopping the
    /// host would interrupt no group or archive shard. The drain lasts until it is cancelled or the
    /// host restarts.
    pub async fn drain_host(&self, host: usize, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        if let Some(shard) = find_majority_shard(&self.cluster, host) {
            bail!(
                "the host cannot become safe to stop: the cluster has only two hosts, and this one has \
                 two of the three copies of {shard}"
            );
        }
        // With fewer other hosts, a drain would move all copies of every cell to one host.
        let required_count = QUORUM_SIZE.min(self.cluster.config.hosts.len() - 1);
        let can_start = |status: &ClusterStatus| {
            Drain::new(&self.cluster.schedule, host, status).remaining_hosts.len() >= required_count
        };
        ensure!(
            can_start(&self.wait_for_status(timeout, can_start).await),
            "the drain has not started after {timeout:?}: every cell, directory shard and archive \
             shard needs {required_count} other hosts that run, and are neither draining nor misconfigured"
        );
        loop {
            // This is repeated because a satellite that restarts is no longer draining.
            let unresponsive = self.send_draining(host, true).await?;
            let status = self.get_cluster_status().await;
            let drain = Drain::new(&self.cluster.schedule, host, &status);
            // Of two concurrent drains, at least the later one sees the other here.
            if drain.is_other_host_draining() && !can_start(&status) {
                self.set_draining(host, false).await?;
                bail!(
                    "the drain is undone: another host is draining too, and every cell, directory \
                     shard and archive shard needs {required_count} hosts that are not"
                );
            }
            let obstacle = match (drain.list_dependents().as_slice(), unresponsive) {
                ([first, others @ ..], _) => format!(
                    "{first} and {} other groups or shards lack current copies on other hosts",
                    others.len()
                ),
                ([], Some(id)) => format!("satellite {id} runs, but has not accepted the request"),
                ([], None) => return Ok(()),
            };
            ensure!(
                start.elapsed() < timeout,
                "the host is still draining after {timeout:?}: {obstacle}"
            );
            time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Starts or ends the draining of the host with index `host`, without waiting for its effect.
    pub async fn set_draining(&self, host: usize, is_draining: bool) -> Result<()> {
        match self.send_draining(host, is_draining).await? {
            Some(id) => {
                bail!("satellite {id} runs, but has not accepted the request: repeat the command")
            }
            None => Ok(()),
        }
    }

    /// Returns a satellite that runs but has not accepted the request. A stopped one needs none.
    async fn send_draining(&self, host: usize, is_draining: bool) -> Result<Option<SatelliteId>> {
        let satellites = self.cluster.list_host_satellites(host);
        let request =
            AdminRequest::SetDraining { is_draining, issued_at: SystemTime::now().into() };
        let results = self.broadcast_request(satellites, &request, REQUEST_TIMEOUT).await;
        let failed =
            results.iter().filter(|(_, result)| result.is_err()).map(|(id, _)| *id).collect();
        if let Some(Err(error)) = results.into_iter().map(|(_, result)| result).reduce(Result::or) {
            let name = &self.cluster.config.hosts[host];
            bail!("no satellite of {name} accepted the request: {}", error.detail);
        }
        Ok(self.find_listening(failed).await)
    }
}

/// Names a shard that has most of its copies on `host`, if no third host exists to take one.
fn find_majority_shard(cluster: &Cluster, host: usize) -> Option<String> {
    let Cluster { config, schedule, .. } = cluster;
    let has_majority = |copies: [SatelliteId; COPY_COUNT]| {
        config.hosts.len() == QUORUM_SIZE
            && copies.iter().filter(|it| schedule.get_host(**it) == host).count() >= QUORUM_SIZE
    };
    let directory_shard = (0..config.directory_shard_count)
        .find(|shard| has_majority(schedule.get_directory_satellites(*shard)));
    let archive_shard = (0..schedule.get_archive_shard_count())
        .find(|shard| has_majority(schedule.get_archive_satellites(*shard)));
    (directory_shard.map(|shard| format!("directory shard {shard}")))
        .or(archive_shard.map(|shard| format!("archive shard {shard}")))
}

/// The state of the drain of one host.
struct Drain<'a> {
    status: &'a ClusterStatus,
    /// The satellites of the host.
    drained: Vec<SatelliteId>,
    /// The satellites of other hosts that answer, and are neither draining nor misconfigured.
    remaining: BTreeSet<SatelliteId>,
    remaining_hosts: BTreeSet<usize>,
}

impl<'a> Drain<'a> {
    fn new(schedule: &Schedule, host: usize, status: &'a ClusterStatus) -> Self {
        let get_host = |satellite: &SatelliteId| schedule.get_host(*satellite);
        let usable = status.satellites.iter().filter(|satellite| satellite.can_keep_copies());
        let remaining: BTreeSet<_> =
            usable.map(|satellite| satellite.id).filter(|id| get_host(id) != host).collect();
        Self {
            status,
            drained: status
                .satellites
                .iter()
                .map(|it| it.id)
                .filter(|id| get_host(id) == host)
                .collect(),
            remaining_hosts: remaining.iter().map(get_host).collect(),
            remaining,
        }
    }

    fn is_other_host_draining(&self) -> bool {
        self.status.satellites.iter().any(|it| it.is_draining && !self.drained.contains(&it.id))
    }

    /// Returns the names of the groups and archive shards for which the host is not safe to stop.
    fn list_dependents(&self) -> Vec<String> {
        let groups = self.status.groups.iter().filter(|group| self.is_needed_by_group(group));
        let shards = self.status.archive_shards.iter().filter(|it| self.is_needed_by_archive(it));
        let shard_names = shards.map(|shard| {
            let unconfirmed = shard.unconfirmed.iter().filter(|it| !self.drained.contains(it));
            let causes = unconfirmed.map(|id| {
                format!(" (satellite {id} is down or not current; retire it if it is lost)")
            });
            format!("archive shard {}{}", shard.archive_shard, String::from_iter(causes))
        });
        let unknown = self.status.list_unknown_archives().map(|(_, name)| name);
        groups.map(|group| group.name.to_string()).chain(shard_names).chain(unknown).collect()
    }

    fn is_needed_by_group(&self, group: &GroupStatus) -> bool {
        let has_voter = group.voters.iter().any(|voter| self.drained.contains(voter));
        match group.name {
            GroupName::Cell(_) => has_voter || self.is_awaiting_voters(group),
            // A directory shard replaces the voter by itself if the host stays down.
            GroupName::DirectoryShard(_) => {
                has_voter
                    && (!group.holder.is_some_and(|holder| self.remaining.contains(&holder))
                        || !self.has_remaining_quorum(&group.voters, &group.unreachable))
            }
        }
    }

    /// Returns whether a served cell has fewer voters, or on fewer hosts, than it can have.
    fn is_awaiting_voters(&self, cell: &GroupStatus) -> bool {
        cell.is_available() && cell.lacks_copies(COPY_COUNT.min(self.remaining_hosts.len()))
    }

    fn is_needed_by_archive(&self, shard: &ArchiveShardStatus) -> bool {
        // The cell does not record which holder has a stalled batch.
        let may_lack_batch = self.status.faults.iter().any(|it| it.metric == STALLED_BATCH_GAUGE);
        shard.holders.iter().any(|holder| self.drained.contains(holder))
            && (may_lack_batch || !self.has_remaining_quorum(&shard.holders, &shard.unconfirmed))
    }

    fn has_remaining_quorum(&self, members: &[SatelliteId], unconfirmed: &[SatelliteId]) -> bool {
        let is_current =
            |id: &&SatelliteId| self.remaining.contains(id) && !unconfirmed.contains(id);
        members.iter().filter(is_current).count() > members.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use zimra_orbit::ScheduleParameters;

    use super::*;
    use crate::{SatelliteFault, SatelliteStatus};

    fn create_satellite(id: SatelliteId, is_draining: bool) -> SatelliteStatus {
        SatelliteStatus { is_draining, ..SatelliteStatus::from_id(id) }
    }

    #[test]
    fn stalled_batch_makes_every_archive_holder_needed() {
        let schedule = Schedule::new(ScheduleParameters { host_count: 3, ..Default::default() });
        let schedule = schedule.unwrap();
        let holders = schedule.get_archive_satellites(0);
        let fault =
            SatelliteFault { satellite: holders[0], metric: STALLED_BATCH_GAUGE, description: "" };
        for faults in [Vec::new(), vec![fault]] {
            let shard = ArchiveShardStatus {
                archive_shard: 0,
                holders,
                unconfirmed: Vec::new(),
                has_batches: true,
            };
            let (satellites, archive_shards) =
                (holders.map(|id| create_satellite(id, false)).into(), vec![shard]);
            let status = ClusterStatus { satellites, archive_shards, faults, ..Default::default() };
            let drain = Drain::new(&schedule, schedule.get_host(holders[0]), &status);
            assert_eq!(drain.list_dependents().len(), status.faults.len());
        }
    }

    #[test]
    fn batch_that_only_the_drained_host_lacks_needs_no_wait() {
        let schedule = Schedule::new(ScheduleParameters { host_count: 3, ..Default::default() });
        let schedule = schedule.unwrap();
        let holders = schedule.get_archive_satellites(0);
        let unconfirmed = vec![holders[0]];
        let status = ClusterStatus {
            satellites: holders.map(|id| create_satellite(id, false)).into(),
            archive_shards: vec![ArchiveShardStatus {
                archive_shard: 0,
                holders,
                unconfirmed,
                has_batches: true,
            }],
            faults: vec![SatelliteFault {
                satellite: holders[1],
                metric: "archive_under_replicated_partitions",
                description: "",
            }],
            ..Default::default()
        };
        let count_dependents =
            |id| Drain::new(&schedule, schedule.get_host(id), &status).list_dependents().len();
        assert_eq!(holders.map(count_dependents), [0, 1, 1]);
    }

    #[test]
    fn unavailable_cell_on_other_hosts_may_need_the_host_for_its_archive() {
        let schedule = Schedule::new(ScheduleParameters { host_count: 4, ..Default::default() });
        let name = GroupName::Cell(zimra_protocol::CellId(1));
        let groups = vec![GroupStatus::from_missing_voters(name, &[])];
        let status = ClusterStatus { unavailable: groups.clone(), groups, ..Default::default() };
        assert_eq!(Drain::new(&schedule.unwrap(), 0, &status).list_dependents().len(), 1);
    }

    #[test]
    fn draining_voter_does_not_count_before_its_holder_suspects_it() {
        let parameters = ScheduleParameters { host_count: 5, ..Default::default() };
        let schedule = Schedule::new(parameters).unwrap();
        let voters @ [holder, draining_voter, drained_voter] = schedule.get_directory_satellites(0);
        let mut group = GroupStatus::from_missing_voters(GroupName::DirectoryShard(0), &voters);
        (group.holder, group.unreachable) = (Some(holder), Vec::new());
        for (is_draining, expected_count) in [(false, 0), (true, 1)] {
            let satellites =
                voters.map(|id| create_satellite(id, is_draining && id == draining_voter));
            let (satellites, groups) = (satellites.into(), vec![group.clone()]);
            let status = ClusterStatus { satellites, groups, ..Default::default() };
            let drain = Drain::new(&schedule, schedule.get_host(drained_voter), &status);
            assert_eq!(drain.list_dependents().len(), expected_count);
        }
    }
}
