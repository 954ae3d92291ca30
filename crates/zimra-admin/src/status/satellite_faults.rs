//! The faults that satellites report as gauges, and the archive shards that they affect.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use zimra_orbit::Schedule;
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::ArchiveHolders;

use super::{Reports, SatelliteStatus};

/// A gauge that is above 0 only while the cluster is unhealthy.
struct FaultGauge {
    name: &'static str,
    description: &'static str,
    /// Whether the satellite's copies of archive shards cannot be relied on meanwhile.
    affects_archive: bool,
}

/// The holder of a cell reports it for a partition that lacks a copy.
pub(crate) const MISSED_BATCH_GAUGE: &str = "archive_under_replicated_partitions";
/// Likewise, for a batch that fewer than two holders have stored.
pub(crate) const STALLED_BATCH_GAUGE: &str = "archive_stalled_partitions";

const FAULT_GAUGES: [FaultGauge; 9] = [
    FaultGauge {
        name: "unconfirmed_archive_stores",
        description: "has not yet compared its archive shards with both other holders, or is copying",
        // A copy counts as soon as its own two peers are compared.
        affects_archive: false,
    },
    FaultGauge {
        name: MISSED_BATCH_GAUGE,
        description: "serves a cell whose history has only two current copies",
        affects_archive: false,
    },
    FaultGauge {
        name: STALLED_BATCH_GAUGE,
        description: "serves a cell that cannot archive its history",
        affects_archive: false,
    },
    FaultGauge {
        name: "full_disks",
        description: "refuses writes for lack of disk space",
        affects_archive: true,
    },
    FaultGauge {
        name: "nearly_full_disks",
        description: "refuses uploads for lack of free blocks or inodes",
        affects_archive: false,
    },
    FaultGauge {
        name: "damaged_stores",
        description: "has damage on its disk that is not repaired yet",
        affects_archive: true,
    },
    FaultGauge {
        name: "unwritable_archive_stores",
        description: "cannot write its archive store",
        affects_archive: true,
    },
    FaultGauge {
        name: "overdue_purges",
        description: "keeps deleted text beyond `deleted_text_retention_s`",
        affects_archive: false,
    },
    FaultGauge {
        name: "stalled_account_erasures",
        description: "serves a cell that cannot finish erasing a deleted account",
        affects_archive: false,
    },
];

/// A fault that a satellite reports.
#[derive(Clone, Debug, Serialize)]
pub struct SatelliteFault {
    /// The satellite.
    pub satellite: SatelliteId,
    /// The name of the gauge that is above 0.
    pub metric: &'static str,
    /// What that means, as a predicate of the satellite.
    pub description: &'static str,
}

/// The three copies of those partitions of an archive shard that have the same holders.
#[derive(Clone, Debug, Serialize)]
pub struct ArchiveShardStatus {
    /// The shard's index.
    pub archive_shard: u16,
    /// The satellites that store it.
    pub holders: [SatelliteId; 3],
    /// The holders that are not known to have a current copy.
    pub unconfirmed: Vec<SatelliteId>,
    /// Whether a cell has archived anything on these holders.
    #[serde(skip)]
    pub has_batches: bool,
}

impl SatelliteStatus {
    fn list_raised_gauges(&self) -> impl Iterator<Item = &'static FaultGauge> {
        FAULT_GAUGES.iter().filter(|gauge| self.metrics.get(gauge.name).is_some_and(|it| *it > 0))
    }

    fn has_current_archive(&self) -> bool {
        self.error.is_none() && !self.list_raised_gauges().any(|gauge| gauge.affects_archive)
    }
}

pub(super) fn list_faults(satellites: &[SatelliteStatus]) -> Vec<SatelliteFault> {
    let faults = satellites.iter().flat_map(|satellite| {
        satellite.list_raised_gauges().map(|gauge| SatelliteFault {
            satellite: satellite.id,
            metric: gauge.name,
            description: gauge.description,
        })
    });
    faults.collect()
}

/// Lists each shard with each set of holders that a cell names, by its most recent replica. A value
/// has the holders that may lack a batch of any of those partitions.
fn list_used_holders(
    reports: &Reports,
) -> BTreeMap<(u16, [SatelliteId; 3]), BTreeSet<SatelliteId>> {
    let mut replicas = Vec::from_iter(reports.values().flatten().flat_map(|it| &it.replicas));
    replicas.retain(|replica| !replica.archive_holders.is_empty());
    replicas.sort_by_key(|replica| (replica.is_serving, replica.last_position));
    let by_group =
        BTreeMap::from_iter(replicas.into_iter().map(|it| (it.group, &it.archive_holders)));
    let mut used_holders = BTreeMap::<_, BTreeSet<_>>::new();
    for &ArchiveHolders { shard, holders, may_be_outdated } in by_group.into_values().flatten() {
        let outdated = holders.into_iter().zip(may_be_outdated).filter(|it| it.1).map(|it| it.0);
        used_holders.entry((shard, holders)).or_default().extend(outdated);
    }
    used_holders
}

/// Describes every archive shard. One without a batch has its first holders, unless one of those is
/// retired. `satellites` has all satellites, in order of id.
pub(super) fn list_archive_shards(
    schedule: &Schedule,
    satellites: &[SatelliteStatus],
    reports: &Reports,
) -> Vec<ArchiveShardStatus> {
    let get_satellite = |id: SatelliteId| &satellites[usize::from(id.0)];
    let used_holders = list_used_holders(reports);
    let used_shards = BTreeSet::from_iter(used_holders.keys().map(|it| it.0));
    let first_holders = (0..schedule.get_archive_shard_count())
        .filter(|shard| !used_shards.contains(shard))
        .map(|shard| (shard, schedule.get_archive_satellites(shard)))
        .filter(|(_, holders)| !holders.iter().any(|&holder| get_satellite(holder).is_retired));
    let describe_shard = |(archive_shard, holders): (u16, [SatelliteId; 3])| {
        let has_batches = used_shards.contains(&archive_shard);
        let has_compared_with = |holder: SatelliteId, peer: SatelliteId| {
            let Ok(report) = &reports[&holder] else { return false };
            peer == holder || report.compared_archive_peers.contains(&peer)
        };
        // Nobody can compare with a silent holder any more. A peer that has done so, and has lost no
        // data since, stands in for it.
        let has_compared = |holder: SatelliteId| {
            holders.iter().all(|&peer| {
                let can_stand_in = |&it: &SatelliteId| {
                    has_compared_with(holder, it) && has_compared_with(it, peer)
                };
                has_compared_with(holder, peer)
                    || reports[&peer].is_err() && holders.iter().any(can_stand_in)
            })
        };
        // A comparison of stores covers only the batches before it.
        let outdated = used_holders.get(&(archive_shard, holders));
        let mut unconfirmed = holders.to_vec();
        unconfirmed.retain(|&it| {
            !get_satellite(it).has_current_archive()
                || outdated.is_some_and(|outdated| outdated.contains(&it) || !has_compared(it))
        });
        ArchiveShardStatus { archive_shard, holders, unconfirmed, has_batches }
    };
    let rows = BTreeSet::from_iter(used_holders.keys().copied().chain(first_holders));
    rows.into_iter().map(describe_shard).collect()
}
