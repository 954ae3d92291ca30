//! The choice of three satellites on distinct hosts, and the fixed placement of shards.
//! The results decide where data is stored, so changing them breaks existing clusters.

use std::sync::Arc;

use zimra_protocol::SatelliteId;
use zimra_protocol::hash::{GOLDEN_RATIO_MULTIPLIER, hash_value};

use crate::Schedule;

/// On average. Among this many, three in distinct planes and on distinct hosts are likely.
const LOW_RANK_SATELLITE_COUNT: u64 = 12;

/// The SplitMix64 output function. Library hashers do not promise a result that never changes.
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = value.wrapping_add(GOLDEN_RATIO_MULTIPLIER);
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl Schedule {
    /// Returns the index of the host that runs `satellite`; 0 for an unknown satellite.
    pub fn get_host(&self, satellite: SatelliteId) -> usize {
        self.hosts.get(usize::from(satellite.0)).map_or(0, |host| usize::from(*host))
    }

    /// Returns the host index of every satellite, by its id.
    pub fn get_hosts(&self) -> Arc<[u16]> {
        self.hosts.clone()
    }

    /// Returns a hash of the host indexes of all satellites.
    pub fn hash_host_assignment(&self) -> [u8; 8] {
        hash_value(&&*self.hosts)
    }

    /// Returns the number of archive shards.
    pub fn get_archive_shard_count(&self) -> u16 {
        self.parameters.archive_shard_count
    }

    /// Returns the first holders of archive shard `shard`, by rendezvous hash: in three planes, and
    /// on distinct hosts if there are three.
    pub fn get_archive_satellites(&self, shard: u16) -> [SatelliteId; 3] {
        match self.archive_satellites.get(usize::from(shard)) {
            Some(entry) => *entry.get_or_init(|| self.compute_archive_satellites(shard)),
            None => self.compute_archive_satellites(shard),
        }
    }

    /// Returns all satellites, in the order in which archive shard `shard` prefers them as holders.
    pub fn rank_archive_candidates(&self, shard: u16) -> Vec<SatelliteId> {
        let mut satellites = Vec::from_iter(self.get_constellation().list_satellites());
        satellites.sort_by_cached_key(|&satellite| rank_archive_satellite(shard, satellite));
        satellites
    }

    /// Every satellite computes all shards at its start, so the few of the lowest rank are tried first.
    fn compute_archive_satellites(&self, shard: u16) -> [SatelliteId; 3] {
        let constellation = self.get_constellation();
        let max_rank = (u64::MAX / constellation.get_satellite_count() as u64)
            .saturating_mul(LOW_RANK_SATELLITE_COUNT);
        let has_low_rank = |it: &SatelliteId| rank_archive_satellite(shard, *it) <= max_rank;
        let low_ranks = Vec::from_iter(constellation.list_satellites().filter(has_low_rank));
        select_three(|selected| {
            let compute_key = |&it: &SatelliteId| self.compute_archive_key(shard, it, selected);
            let are_all_hosts_used = (0..self.parameters.host_count)
                .all(|host| selected.iter().any(|it| self.get_host(*it) == host));
            (low_ranks.iter().copied().min_by_key(compute_key))
                .filter(|it| compute_key(it) <= (false, are_all_hosts_used, max_rank))
                .or_else(|| constellation.list_satellites().min_by_key(compute_key))
        })
    }

    /// The satellite with the lowest key is the next holder of `shard` after `selected`.
    fn compute_archive_key(
        &self,
        shard: u16,
        satellite: SatelliteId,
        selected: &[SatelliteId],
    ) -> (bool, bool, u64) {
        let get_plane = |satellite| self.get_constellation().get_plane(satellite);
        (
            selected.iter().any(|other| get_plane(*other) == get_plane(satellite)),
            self.shares_host(satellite, selected),
            rank_archive_satellite(shard, satellite),
        )
    }

    /// Selects three distinct satellites from `preferred`, then from the whole constellation.
    /// Usable satellites on a new host come first, then other usable ones, then any.
    pub(crate) fn select_replicas(
        &self,
        preferred: impl Iterator<Item = SatelliteId> + Clone,
        is_usable: impl Fn(SatelliteId) -> bool,
    ) -> [SatelliteId; 3] {
        let candidates = preferred.chain(self.get_constellation().list_satellites());
        select_three(|selected| {
            let mut remaining =
                candidates.clone().filter(|satellite| !selected.contains(satellite));
            let mut usable = remaining.clone().filter(|satellite| is_usable(*satellite));
            let are_all_hosts_used = selected.len() >= self.parameters.host_count;
            usable
                .clone()
                .find(|satellite| are_all_hosts_used || !self.shares_host(*satellite, selected))
                .or_else(|| usable.next())
                .or_else(|| remaining.next())
        })
    }

    fn shares_host(&self, satellite: SatelliteId, others: &[SatelliteId]) -> bool {
        others.iter().any(|other| self.get_host(*other) == self.get_host(satellite))
    }
}

fn rank_archive_satellite(shard: u16, satellite: SatelliteId) -> u64 {
    mix_bits(u64::from(shard) << 16 | u64::from(satellite.0))
}

/// Calls `select_next` three times, with the satellites selected so far.
fn select_three(select_next: impl Fn(&[SatelliteId]) -> Option<SatelliteId>) -> [SatelliteId; 3] {
    let mut selected = [SatelliteId(0); 3];
    for index in 0..selected.len() {
        selected[index] =
            select_next(&selected[..index]).expect("a constellation has more than 3 satellites");
    }
    selected
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ScheduleParameters;

    #[test]
    fn archive_satellites_are_those_of_a_search_of_all_satellites() {
        for host_count in [1, 2, 3, 64] {
            let parameters = ScheduleParameters { host_count, ..ScheduleParameters::default() };
            let schedule = Schedule::new(parameters).unwrap();
            for shard in 0..1024 {
                let expected = select_three(|selected| {
                    (schedule.get_constellation().list_satellites())
                        .min_by_key(|&it| schedule.compute_archive_key(shard, it, selected))
                });
                assert_eq!(schedule.get_archive_satellites(shard), expected);
            }
        }
    }
}
