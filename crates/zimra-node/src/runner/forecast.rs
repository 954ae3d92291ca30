//! [`LoadForecast`]: the load that a worker is about to take over with the leases of its cells.
//!
//! A handoff multiplies the successor's load within a millisecond, and each split of a busy thread
//! takes over 12 ms. But the successor follows the cells' logs, so it can measure their rates in advance.

use std::collections::BTreeMap;
use std::time::Duration;

use zimra_core::NodeCore;
use zimra_orbit::Schedule;
use zimra_protocol::{CellId, GroupId, MonotonicTime, Now, SatelliteId, Timestamp};

use super::utilization::MAX_UTILIZATION;

/// A holder's CPU time for each log entry, including the reads and event streams of the usual traffic.
/// `hot_zone.toml` takes 225 µs outside handoffs. An error only moves a split by a few seconds.
const CPU_TIME_PER_ENTRY: Duration = Duration::from_micros(250);
/// It spans many commit rounds, and leaves several samples before a handoff.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LoadForecast {
    sampled_at: MonotonicTime,
    /// Of the incoming cells, at `sampled_at`.
    commit_indexes: BTreeMap<GroupId, u64>,
    load: f64,
}

impl LoadForecast {
    /// Returns the added load, as a share of the CPU time that a thread may use.
    pub(super) fn get_load(&self) -> f64 {
        self.load
    }

    pub(super) fn is_sample_due(&self, now: MonotonicTime) -> bool {
        now >= self.sampled_at + SAMPLE_INTERVAL
    }

    /// Samples the replicas in `core` whose leases are moving to `satellite`.
    pub(super) fn sample_core(
        &mut self,
        core: &NodeCore,
        schedule: &Schedule,
        satellite: SatelliteId,
        now: Now,
    ) {
        let commit_indexes = core.list_groups().into_iter().filter_map(|group| {
            let GroupId::Cell { cell, .. } = group else { return None };
            is_lease_incoming(schedule, cell, satellite, now.wall).then_some(())?;
            let status = core.get_group_status(group).filter(|it| it.last_position.is_some())?;
            Some((group, status.commit_index))
        });
        self.record_sample(now.monotonic, commit_indexes.collect());
    }

    pub(super) fn record_sample(
        &mut self,
        time: MonotonicTime,
        commit_indexes: BTreeMap<GroupId, u64>,
    ) {
        let count_entries = |(group, index): (_, &u64)| {
            Some(index.saturating_sub(*self.commit_indexes.get(group)?))
        };
        let entry_count: u64 = commit_indexes.iter().filter_map(count_entries).sum();
        let allowed_s = (time - self.sampled_at).as_secs_f64() * MAX_UTILIZATION;
        let used_s = entry_count as f64 * CPU_TIME_PER_ENTRY.as_secs_f64();
        let load = if entry_count == 0 { 0.0 } else { used_s / allowed_s };
        *self = Self { sampled_at: time, commit_indexes, load };
    }
}

/// Returns whether the clients of `cell` are moving to `satellite` at `time`. They connect within the
/// overlap before its tenure, and move their event streams within the overlap after its start.
fn is_lease_incoming(
    schedule: &Schedule,
    cell: CellId,
    satellite: SatelliteId,
    time: Timestamp,
) -> bool {
    let overlap = schedule.get_client_overlap();
    let tenure = schedule.get_tenure(cell, time + overlap);
    tenure.owner == satellite && time < tenure.start + overlap
}

#[cfg(test)]
mod tests {
    use zimra_orbit::{Location, ScheduleParameters};

    use super::*;

    #[test]
    fn load_counts_the_entries_between_two_samples_of_a_group() {
        let mut forecast = LoadForecast::default();
        let mut record_sample = |time_s: u64, indexes: &[(u32, u64)]| {
            let create_group = |cell| GroupId::Cell { cell: CellId(cell), attempt: 0 };
            let indexes = indexes.iter().map(|&(cell, index)| (create_group(cell), index));
            forecast.record_sample(MonotonicTime(time_s * 1_000_000), indexes.collect());
            (forecast.get_load() * 100.0).round()
        };
        assert_eq!(record_sample(1, &[(1, 50_000)]), 0.0);
        assert_eq!(record_sample(2, &[(1, 51_200), (2, 90_000)]), 50.0);
        assert_eq!(record_sample(4, &[(1, 53_600), (2, 97_200)]), 200.0);
        assert_eq!(record_sample(5, &[]), 0.0);
    }

    #[test]
    fn lease_is_incoming_only_around_the_start_of_the_tenure() {
        let schedule = Schedule::new(ScheduleParameters::default()).unwrap();
        let cell = Location::LAGOS.to_cell();
        let previous = schedule.get_tenure(cell, Timestamp(1_000_000_000));
        let tenure = schedule.get_tenure(cell, previous.end);
        let (start, overlap) = (tenure.start, schedule.get_client_overlap());
        let times = [start - 2 * overlap, start - overlap, start + overlap / 2, start + overlap];
        let list_results =
            |owner| times.map(|time| is_lease_incoming(&schedule, cell, owner, time));
        assert_eq!(list_results(tenure.owner), [false, true, true, false]);
        assert_eq!(list_results(previous.owner), [false; 4]);
    }
}
