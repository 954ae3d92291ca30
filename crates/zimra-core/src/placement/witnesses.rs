//! Derives from the schedule which satellites would know that a group has left a membership.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use zimra_orbit::{NEAR_CANDIDATE_COUNT, Schedule, Tenure};
use zimra_protocol::{CellId, GroupId, SatelliteId, Timestamp};
use zimra_replication::WitnessSorter;

use crate::worker::Worker;

/// The number of past tenures in which a membership is sought: two days in the `full` profile.
const SEARCHED_TENURE_COUNT: u32 = 1200;
/// The number of future tenures whose owners may have a replica already.
const NEAR_TENURE_COUNT: u32 = 8;

pub(crate) fn create_witness_sorter(worker: Rc<Worker>) -> WitnessSorter {
    Box::new(move |group, members, satellites| match group {
        GroupId::Cell { cell, .. } => {
            sort_witnesses(&worker.schedule, cell, worker.get_time().wall, members, satellites);
        }
        // The near candidates know the voters. All shards share their further witnesses.
        GroupId::Directory(shard) => {
            let mut candidates = worker.schedule.list_directory_candidates(shard);
            candidates.truncate(NEAR_CANDIDATE_COUNT);
            let find_rank = |satellite: &_| candidates.iter().position(|it| it == satellite);
            satellites.sort_by_cached_key(|satellite| find_rank(satellite).unwrap_or(usize::MAX));
        }
    })
}

/// A running cell is on the owners around `time`. One that has stopped has left tombstones on the
/// owners that followed `members`.
fn sort_witnesses(
    schedule: &Schedule,
    cell: CellId,
    time: Timestamp,
    members: &[SatelliteId],
    satellites: &mut [SatelliteId],
) {
    let past_count = if members.is_empty() { NEAR_TENURE_COUNT } else { SEARCHED_TENURE_COUNT };
    let start = time - past_count * schedule.get_tenure_length();
    let end = time + NEAR_TENURE_COUNT * schedule.get_tenure_length();
    let tenures = schedule.list_tenures(cell, start).take_while(|tenure| tenure.start <= end);
    // For each owner, the fewest tenures between one of its own and a member's, or the present.
    let mut distances = FxHashMap::default();
    let mut member_distance = usize::MAX;
    for Tenure { owner, start, .. } in tenures {
        member_distance =
            if members.contains(&owner) { 0 } else { member_distance.saturating_add(1) };
        let time_distance =
            u128::from(start.0.abs_diff(time.0)) / schedule.get_tenure_length().as_micros();
        let distance = distances.entry(owner).or_insert(usize::MAX);
        *distance = member_distance.min(time_distance as usize).min(*distance);
    }
    satellites
        .sort_by_cached_key(|satellite| distances.get(satellite).copied().unwrap_or(usize::MAX));
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use zimra_orbit::{Location, ScheduleParameters};

    use super::*;

    #[test]
    fn current_voters_and_successors_of_the_membership_are_among_the_first_witnesses() {
        let schedule = Schedule::new(ScheduleParameters::default()).unwrap();
        let cell = Location::LAGOS.to_cell();
        let select_voters = |time| schedule.select_voters(cell, time, |_| true);
        for hour_count in 0..48 {
            let start = Timestamp(1_000_000_000) + Duration::from_secs(hour_count * 1000);
            let now = start + Duration::from_secs(hour_count * 3600);
            let mut satellites = Vec::from_iter(schedule.get_constellation().list_satellites());
            sort_witnesses(&schedule, cell, now, &select_voters(start), &mut satellites);
            let successors = select_voters(start + 3 * schedule.get_tenure_length());
            for voter in select_voters(now).into_iter().chain(successors) {
                assert!(satellites[..128].contains(&voter), "{voter} after {hour_count} hours");
            }
        }
    }
}
