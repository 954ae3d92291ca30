//! The satellites on which a directory shard starts, and those to which it moves.
//!
//! Every satellite is a candidate, so no set of losses leaves a shard without a replacement. The
//! candidates' order keeps the voters close together, and tells a caller where to search first.

use std::collections::BTreeSet;

use zimra_protocol::SatelliteId;
use zimra_protocol::hash::select_bucket;

use crate::Schedule;

/// The number of a group's first candidates, which a search for it asks at once. A directory shard
/// has a voter beyond them only while they cannot supply three hosts and planes.
pub const NEAR_CANDIDATE_COUNT: usize = 16;

/// The failure domains of a set of satellites, each counted up to three. The greater one is safer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spread {
    /// The number of distinct hosts.
    pub host_count: usize,
    /// The number of distinct orbital planes.
    pub plane_count: usize,
}

impl Schedule {
    /// Returns the satellites that run the first election of `shard`: neighbours in one plane, on
    /// distinct hosts if there are three. Up to format 5 the shard stayed there, so the result never changes.
    pub fn get_directory_founders(&self, shard: u16) -> [SatelliteId; 3] {
        let constellation = self.get_constellation();
        let first = SatelliteId(select_bucket(shard.into(), self.hosts.len() as u16));
        let plane = i64::from(constellation.get_plane(first));
        let slot = i64::from(constellation.get_slot(first));
        let nearest_first = (0..i64::from(constellation.slots_per_plane) / 2)
            .flat_map(|distance| [slot - distance, slot + distance + 1])
            .map(|slot| constellation.get_satellite(plane, slot));
        self.select_replicas(nearest_first, |_| true)
    }

    /// Returns the voters of `shard` in a cluster that has lost none of them.
    pub fn get_directory_satellites(&self, shard: u16) -> [SatelliteId; 3] {
        let candidates = self.list_directory_candidates(shard);
        [candidates[0], candidates[1], candidates[2]]
    }

    /// Returns all satellites in the order in which `shard` prefers them: the nearest three that are
    /// spread, the founders, and then the others by their number of links from the first founder.
    pub fn list_directory_candidates(&self, shard: u16) -> Vec<SatelliteId> {
        let (constellation, founders) =
            (self.get_constellation(), self.get_directory_founders(shard));
        let count_ring_links = |a: u16, b: u16, size: u16| a.abs_diff(b).min(size - a.abs_diff(b));
        let mut candidates = Vec::from_iter(constellation.list_satellites());
        candidates.sort_by_cached_key(|&satellite| {
            let planes = [satellite, founders[0]].map(|it| constellation.get_plane(it));
            let slots = [satellite, founders[0]].map(|it| constellation.get_slot(it));
            count_ring_links(planes[0], planes[1], constellation.plane_count)
                + count_ring_links(slots[0], slots[1], constellation.slots_per_plane)
        });
        let voters = self.select_directory_voters(&candidates, &[], |_| true);
        candidates.sort_by_key(|it| (!voters.contains(it), !founders.contains(it)));
        candidates
    }

    /// Returns the first three usable `candidates` with the greatest [`Spread`]. Those of `voters` that
    /// are near count as the first, so a former voter that returns displaces none of them.
    /// Unusable satellites complete the result only if fewer than three are usable.
    pub fn select_directory_voters(
        &self,
        candidates: &[SatelliteId],
        voters: &[SatelliteId],
        is_usable: impl Fn(SatelliteId) -> bool,
    ) -> [SatelliteId; 3] {
        let kept = candidates.iter().take(NEAR_CANDIDATE_COUNT).filter(|it| voters.contains(it));
        let preferred = kept.chain(candidates).copied();
        // A second satellite with the same host and plane adds to no spread.
        let mut domains = BTreeSet::new();
        let distinct = Vec::from_iter(preferred.clone().filter(|&it| {
            is_usable(it)
                && domains.insert((self.get_host(it), self.get_constellation().get_plane(it)))
        }));
        let Spread { host_count, plane_count } = self.measure_spread(&distinct);
        let find_voters = |plane_count| {
            let mut triples = list_triples(&distinct);
            triples.find(|it| self.measure_spread(it) == Spread { host_count, plane_count })
        };
        (2..=plane_count).rev().find_map(find_voters).unwrap_or_else(|| {
            self.select_replicas(distinct.iter().copied().chain(preferred), is_usable)
        })
    }

    /// Returns the number of hosts and planes of `satellites`.
    pub fn measure_spread(&self, satellites: &[SatelliteId]) -> Spread {
        let count_domains = |get_domain: &dyn Fn(SatelliteId) -> usize| {
            BTreeSet::from_iter(satellites.iter().copied().map(get_domain)).len().min(3)
        };
        Spread {
            host_count: count_domains(&|it| self.get_host(it)),
            plane_count: count_domains(&|it| self.get_constellation().get_plane(it).into()),
        }
    }
}

/// Lists the subsets of three of `satellites`, in lexicographic order of their indexes.
fn list_triples(satellites: &[SatelliteId]) -> impl Iterator<Item = [SatelliteId; 3]> {
    let count = satellites.len();
    let pairs = (0..count).flat_map(move |a| (a + 1..count).map(move |b| (a, b)));
    pairs.flat_map(move |(a, b)| (b + 1..count).map(move |c| [a, b, c].map(|it| satellites[it])))
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;

    use super::*;
    use crate::ScheduleParameters;

    fn create_schedule(host_count: usize) -> Schedule {
        Schedule::new(ScheduleParameters { host_count, ..Default::default() }).unwrap()
    }

    #[test]
    fn voters_are_spread_whichever_quarter_is_vacant() {
        let mut random = StdRng::seed_from_u64(0);
        for host_count in [1, 2, 3, 5, 40] {
            let schedule = create_schedule(host_count);
            let expected = Spread { host_count: host_count.min(3), plane_count: 3 };
            for shard in 0..16 {
                let candidates = schedule.list_directory_candidates(shard);
                let mut shuffled = candidates.clone();
                shuffled.shuffle(&mut random);
                let vacant_count = candidates.len() / 4;
                for vacant in [&[], &candidates[..vacant_count], &shuffled[..vacant_count]] {
                    let vacant = BTreeSet::from_iter(vacant);
                    let is_usable = |it| !vacant.contains(&it);
                    let voters = schedule.select_directory_voters(&candidates, &[], is_usable);
                    assert_eq!(schedule.measure_spread(&voters), expected);
                    assert!(voters.into_iter().all(is_usable));
                }
            }
        }
    }

    #[test]
    fn founders_are_near_and_move_to_the_first_three_candidates() {
        for host_count in [1, 2, 3, 5] {
            let schedule = create_schedule(host_count);
            for shard in 0..16 {
                let candidates = schedule.list_directory_candidates(shard);
                let founders = schedule.get_directory_founders(shard);
                assert!(founders.iter().all(|it| candidates[..NEAR_CANDIDATE_COUNT].contains(it)));
                let voters = schedule.select_directory_voters(&candidates, &founders, |_| true);
                assert_eq!(voters, schedule.get_directory_satellites(shard));
            }
        }
    }

    #[test]
    fn returning_candidate_displaces_only_a_voter_that_is_not_near() {
        let schedule = create_schedule(1);
        let candidates = schedule.list_directory_candidates(0);
        for (vacant_count, is_kept) in [(3, true), (NEAR_CANDIDATE_COUNT, false)] {
            let is_usable = |it| !candidates[..vacant_count].contains(&it);
            let voters = schedule.select_directory_voters(&candidates, &[], is_usable);
            let expected = if is_kept { voters } else { schedule.get_directory_satellites(0) };
            assert_eq!(schedule.select_directory_voters(&candidates, &voters, |_| true), expected);
        }
    }
}
