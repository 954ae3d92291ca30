//! Retires a satellite, and admits a new one to its slot.
//!
//! To the groups and the archive, a retirement is the loss of one disk. So it is permitted only
//! while everything on that disk has two other copies. A running satellite is drained first, and a
//! draining one counts as no copy, so the later of two concurrent retirements sees the other.

use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use tokio::time::{self, Instant};
use zimra_protocol::admin::{AdminRequest, ReplicaFilter};
use zimra_protocol::{SatelliteId, Slot, SlotTable};

use crate::maintenance::{POLL_INTERVAL, REQUEST_TIMEOUT, select_next_generation};
use crate::status::{COPY_COUNT, QUORUM_SIZE, Reports};
use crate::{AdminClient, ClusterStatus, GroupName, GroupStatus};

impl AdminClient {
    /// Bans `satellite` and its disk. It waits up to `timeout` until everything on that disk has two
    /// other copies, and then fails, unless `accepts_data_loss` is set.
    pub async fn retire_satellite(
        &self,
        satellite: SatelliteId,
        timeout: Duration,
        accepts_data_loss: bool,
    ) -> Result<()> {
        let survey = self.survey_slots(satellite, accepts_data_loss).await?;
        let slot = survey.table.get_slot(satellite);
        if !slot.is_retired {
            ensure!(
                survey.active_count >= COPY_COUNT,
                "a cluster needs {COPY_COUNT} satellites, and only {} would remain",
                survey.active_count
            );
            let was_draining = survey.reports[&satellite].as_ref().is_ok_and(|it| it.is_draining);
            match self.wait_until_dispensable(satellite, timeout).await {
                Some(obstacle) if !accepts_data_loss => {
                    if !was_draining {
                        self.send_satellite_draining(satellite, false).await;
                    }
                    bail!(
                        "satellite {satellite} is not retired after {timeout:?}, because {obstacle}. \
                         Start the satellites that `zimra status` lists as unreachable, and repeat \
                         the command. If they are lost, pass --accept-data-loss"
                    );
                }
                _ => {}
            }
        }
        self.publish_slots(&survey, vec![(satellite, Slot { is_retired: true, ..slot })]).await
    }

    /// Bans `satellites`, which have been destroyed, in one change of the slot table.
    pub(crate) async fn retire_lost_satellites(&self, satellites: &[SatelliteId]) -> Result<()> {
        let Some(&first) = satellites.first() else { return Ok(()) };
        let survey = self.survey_slots(first, false).await?;
        let retire =
            |&id: &SatelliteId| (id, Slot { is_retired: true, ..survey.table.get_slot(id) });
        self.publish_slots(&survey, satellites.iter().map(retire).collect()).await
    }

    /// Lets a new satellite start, on an empty disk, in the retired slot `satellite`.
    pub async fn admit_satellite(&self, satellite: SatelliteId) -> Result<()> {
        let survey = self.survey_slots(satellite, false).await?;
        let slot = survey.table.get_slot(satellite);
        ensure!(
            slot.is_retired,
            "slot {satellite} is not vacant: run `zimra retire --satellite {satellite}` first"
        );
        let generation = select_next_generation(slot.generation)?;
        let slot = Slot { generation, is_retired: false, ..slot };
        self.publish_slots(&survey, vec![(satellite, slot)]).await?;
        if self.cluster.config.emulation.enabled {
            self.restore_routes(satellite).await?;
        }
        Ok(())
    }

    /// Fails unless a majority of the other satellites answers, or any if `permits_minority` is set.
    async fn survey_slots(&self, satellite: SatelliteId, permits_minority: bool) -> Result<Survey> {
        self.cluster.check_satellite(satellite)?;
        let reports = self.fetch_reports(self.list_satellites(), ReplicaFilter::None).await;
        let table = self.collect_slots(&reports).await;
        let others = reports.iter().filter(|(id, _)| **id != satellite && !table.is_retired(**id));
        let active_count = others.clone().count();
        let required_count = if permits_minority { 1 } else { active_count / 2 + 1 };
        let answering = others.filter_map(|(_, report)| report.as_ref().ok());
        let answering =
            answering.filter(|it| self.settings.find_peer_mismatch(&it.setting_hashes).is_none());
        let recipients = Vec::from_iter(answering.map(|report| report.satellite));
        ensure!(
            recipients.len() >= required_count,
            "only {} of the {active_count} other satellites answer with this machine's settings, but \
             {required_count} must store the change: see `zimra status`",
            recipients.len()
        );
        Ok(Survey { satellite, reports, table, recipients, active_count, required_count })
    }

    /// Gives `slots` to the satellites that have answered. Gossip carries it to the others.
    async fn publish_slots(&self, survey: &Survey, slots: Vec<(SatelliteId, Slot)>) -> Result<()> {
        let Survey { satellite, required_count, .. } = *survey;
        let change = SlotTable::from(slots.clone());
        let tables = self.merge_slots(survey.recipients.clone(), change.clone()).await;
        // The survey may have missed a later generation, on which the change has no effect.
        let has_change = |it: &&SlotTable| slots.iter().all(|&(id, slot)| it.get_slot(id) == slot);
        let stored_count = tables.iter().filter(has_change).count();
        if survey.reports[&satellite].is_ok() {
            // It ends on receiving this, perhaps without a reply.
            self.merge_slots(vec![satellite], change).await;
        }
        ensure!(
            stored_count >= required_count,
            "only {stored_count} of the required {required_count} satellites have stored the change, \
             which may still take effect: see `zimra status`, and repeat the command"
        );
        Ok(())
    }

    /// Drains `satellite` if it runs. Returns the obstacle that remains after `timeout`, if any.
    async fn wait_until_dispensable(
        &self,
        satellite: SatelliteId,
        timeout: Duration,
    ) -> Option<String> {
        let start = Instant::now();
        loop {
            let (status, reports) = self.fetch_status_and_reports().await;
            let retirement = Retirement { satellite, status: &status, reports: &reports };
            // This is repeated because a satellite that restarts is no longer draining.
            let obstacle = if reports[&satellite].as_ref().is_ok_and(|it| !it.is_draining) {
                if self.send_satellite_draining(satellite, true).await {
                    continue;
                }
                Some("it runs, but has not accepted the request to drain".to_owned())
            } else {
                retirement.find_obstacle()
            };
            if obstacle.is_none() || start.elapsed() >= timeout {
                return obstacle;
            }
            time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether `satellite` has accepted the request.
    async fn send_satellite_draining(&self, satellite: SatelliteId, is_draining: bool) -> bool {
        let request =
            AdminRequest::SetDraining { is_draining, issued_at: SystemTime::now().into() };
        self.send_request(satellite, request, REQUEST_TIMEOUT).await.is_ok()
    }
}

/// The state of the cluster before a change of the slot `satellite`.
struct Survey {
    satellite: SatelliteId,
    reports: Reports,
    table: SlotTable,
    /// The other satellites that answer.
    recipients: Vec<SatelliteId>,
    /// The number of other slots that are not retired.
    active_count: usize,
    /// The number of `recipients` that must store the change.
    required_count: usize,
}

/// What depends on one satellite.
struct Retirement<'a> {
    satellite: SatelliteId,
    status: &'a ClusterStatus,
    reports: &'a Reports,
}

impl Retirement<'_> {
    fn find_obstacle(&self) -> Option<String> {
        let mut groups = self.status.groups.iter().filter_map(|group| self.check_group(group));
        let mut shards = self.status.archive_shards.iter().filter_map(|shard| {
            let name = format!("archive shard {}", shard.archive_shard);
            let is_current = |holder| !shard.unconfirmed.contains(&holder);
            (shard.has_batches && shard.holders.contains(&self.satellite)).then_some(())?;
            self.check_copies(&name, &shard.holders, is_current)
        });
        let is_moving = |group: &&GroupStatus| {
            group.holder == Some(self.satellite)
                || matches!(group.name, GroupName::Cell(_))
                    && group.is_available()
                    && group.voters.contains(&self.satellite)
                    && self.reports[&self.satellite].is_ok()
        };
        // The retirement of a lost satellite can be what lets a group continue. `check_group` then
        // requires two voters with its log, which name its archive holders.
        let is_unchecked = |group: &GroupStatus| {
            self.reports[&self.satellite].is_ok() && !group.voters.contains(&self.satellite)
        };
        let unknown = self.status.list_unknown_archives().filter(|it| is_unchecked(it.0));
        let mut unknown = unknown.map(|(_, name)| format!("it may have the only copy of {name}"));
        groups.next().or_else(|| shards.next()).or_else(|| unknown.next()).or_else(|| {
            let group = self.status.groups.iter().find(is_moving)?;
            Some(format!("{} has not moved off it", group.name))
        })
    }

    fn check_group(&self, group: &GroupStatus) -> Option<String> {
        let has_log = |satellite: SatelliteId| {
            let mut replicas = self.reports[&satellite].iter().flat_map(|it| &it.replicas);
            replicas.any(|replica| {
                GroupName::from(replica.group) == group.name
                    && replica.last_position.is_some_and(|(_, index)| index > 0)
            })
        };
        let is_standby = group.standby.is_some_and(|it| it.satellite == self.satellite);
        // The voters of a group without a holder may be outdated, and a silent disk can have anything.
        let may_have_copy = group.voters.contains(&self.satellite)
            || !group.is_available()
                && (self.reports[&self.satellite].is_err()
                    || has_log(self.satellite)
                    || is_standby);
        may_have_copy.then_some(())?;
        self.check_copies(&group.name.to_string(), &group.voters, |voter| {
            if group.is_available() { !group.unreachable.contains(&voter) } else { has_log(voter) }
        })
    }

    /// Describes the problem unless all other `members`, and at least two, have a current copy.
    fn check_copies(
        &self,
        name: &str,
        members: &[SatelliteId],
        is_current: impl Fn(SatelliteId) -> bool,
    ) -> Option<String> {
        let others = members.iter().copied().filter(|member| *member != self.satellite);
        let (current, lacking): (Vec<_>, Vec<_>) = others.partition(|member| {
            self.status.satellites[usize::from(member.0)].can_keep_copies() && is_current(*member)
        });
        if current.len() >= QUORUM_SIZE.max(members.len().saturating_sub(1)) {
            return None;
        }
        let cause = match Vec::from_iter(lacking.iter().map(SatelliteId::to_string)).join(", ") {
            ids if ids.is_empty() => format!("it has {} other replicas", current.len()),
            ids => format!("these satellites are down, draining or not current: {ids}"),
        };
        Some(format!("it may have the only copy of a write of {name} ({cause})"))
    }
}
