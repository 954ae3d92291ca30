//! The search for the [`HostStrides`] that load the busiest host least, with all hosts up and with
//! any one lost. It runs only when a cluster is created, and may change.

use std::collections::BTreeMap;
use std::mem;

use zimra_protocol::{CellId, SatelliteId};

use crate::placement::mix_bits;
use crate::{HostStrides, Schedule};

/// The most populous cell of each of the largest regions, with the region's population.
const REGIONS: &str = include_str!("../data/regions.csv");
const MAX_PLANE_STRIDE: u16 = 72;
const MAX_SLOT_STRIDE: u16 = 8;
/// The samples span a day, and their interval is no multiple of a tenure.
const SAMPLE_COUNT: u32 = 400;
const SAMPLE_INTERVAL_S: u32 = 217;
/// The shares of a cell's work that its owner and its next two owners do.
const VOTER_WEIGHTS: [u64; 3] = [7, 2, 1];
/// Strides with offsets are too many to list, so the search draws some, and rates the first valid.
const DRAW_COUNT: u64 = 200_000;
const MAX_CANDIDATE_COUNT: usize = 30_000;

impl Schedule {
    /// Returns the strides that load the busiest host least, or `None` if no strides both separate
    /// the voters of every cell and improve on the current assignment.
    pub fn select_host_strides(&self) -> Option<HostStrides> {
        let (constellation, host_count) =
            (self.get_constellation(), self.parameters.host_count as u16);
        let pairs = self.list_voter_pairs();
        let separates_voters = |strides: &HostStrides| {
            let get_host = |satellite| strides.get_host(constellation, host_count, satellite);
            pairs.iter().all(|([first, second], _)| get_host(*first) != get_host(*second))
        };
        let mut candidates = (list_strides(host_count).filter(separates_voters))
            .take(MAX_CANDIDATE_COUNT)
            .map(|strides| (Some(strides), strides.assign_hosts(constellation, host_count)))
            .filter(|(_, hosts)| self.find_unbalanced_host(hosts).is_none())
            .peekable();
        candidates.peek()?;
        let samples = self.sample_loads();
        let (mut best_strides, mut best_cost) = (None, u64::MAX);
        for (strides, hosts) in [(None, self.hosts.to_vec())].into_iter().chain(candidates) {
            // The capacity that a host needs: for the worst loss, and a quarter spare without one.
            let mut costs = (self.list_peak_loads(&hosts, &samples))
                .map(|[peak, peak_after_loss]| peak_after_loss.max(peak * 5 / 4));
            let keep_maximum = |maximum: u64, cost| (cost < best_cost).then(|| maximum.max(cost));
            if let Some(cost) = costs.try_fold(0, keep_maximum) {
                (best_strides, best_cost) = (strides, cost);
            }
        }
        best_strides
    }

    /// Returns the loaded satellites at each sampled time, with their loads.
    fn sample_loads(&self) -> Vec<Vec<(SatelliteId, u64)>> {
        let sample_at = |index| {
            let time = self.get_wall_time(
                self.parameters.start_offset_s + f64::from(index * SAMPLE_INTERVAL_S),
            );
            let mut loads = BTreeMap::new();
            for (cell, population) in list_regions() {
                let voters = self.select_voters(cell, time, |_| true);
                for (voter, weight) in voters.into_iter().zip(VOTER_WEIGHTS) {
                    *loads.entry(voter).or_default() += weight * population;
                }
            }
            loads.into_iter().collect()
        };
        (1..=SAMPLE_COUNT).map(sample_at).collect()
    }

    /// Returns the busiest host's load in each of `samples`: with all hosts up, and after the worst loss of
    /// one, which moves the load of each of its satellites to that satellite's successor.
    fn list_peak_loads(
        &self,
        hosts: &[u16],
        samples: &[Vec<(SatelliteId, u64)>],
    ) -> impl Iterator<Item = [u64; 2]> {
        let host_count = self.parameters.host_count;
        let get_host = move |satellite: SatelliteId| usize::from(hosts[usize::from(satellite.0)]);
        let successor_hosts: Vec<_> = (self.get_constellation().list_satellites())
            .map(|satellite| get_host(self.succession.advance_owner(satellite, 1, 0)))
            .collect();
        let mut moved_loads = vec![0; host_count * host_count];
        samples.iter().map(move |sample| {
            let get_hosts = |id: SatelliteId| (get_host(id), successor_hosts[usize::from(id.0)]);
            let mut loads = vec![0; host_count];
            for (satellite, load) in sample {
                let (from, to) = get_hosts(*satellite);
                loads[from] += load;
                moved_loads[from * host_count + to] += load;
            }
            let peak = loads.iter().copied().max().unwrap_or(0);
            let loads_after_loss = (sample.iter().map(|(satellite, _)| get_hosts(*satellite)))
                .map(|(from, to)| loads[to] + mem::take(&mut moved_loads[from * host_count + to]));
            [peak, loads_after_loss.fold(peak, u64::max)]
        })
    }
}

/// Returns the small strides without offsets, then pseudo-random ones with offsets.
fn list_strides(host_count: u16) -> impl Iterator<Item = HostStrides> {
    let slots = 1..host_count.min(MAX_SLOT_STRIDE + 1);
    let lattices = (0..host_count.min(MAX_PLANE_STRIDE + 1)).flat_map(move |plane| {
        slots.clone().map(move |slot| HostStrides { plane, slot, ..Default::default() })
    });
    let draw_strides = move |seed: u64| {
        let [plane, slot, offsets @ ..] = std::array::from_fn::<_, 8, _>(|index| {
            (mix_bits(seed << 8 | index as u64) % u64::from(host_count)) as u16
        });
        HostStrides { plane, slot, offsets }
    };
    lattices.chain((0..DRAW_COUNT).map(draw_strides))
}

fn list_regions() -> impl Iterator<Item = (CellId, u64)> {
    let parse_line = |line: &str| {
        let (cell, population) = line.split_once(',')?;
        Some((CellId::from_h3(u64::from_str_radix(cell, 16).ok()?), population.parse().ok()?))
    };
    REGIONS.lines().skip(1).map(move |line| parse_line(line).expect("regions.csv is valid"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ScheduleParameters;

    fn build_schedule(host_strides: Option<HostStrides>) -> Schedule {
        Schedule::new(ScheduleParameters { host_count: 24, host_strides, ..Default::default() })
            .unwrap()
    }

    #[test]
    fn selected_strides_lower_the_load_of_the_busiest_host() {
        let rotation = build_schedule(None);
        let (lattice, samples) =
            (build_schedule(rotation.select_host_strides()), rotation.sample_loads());
        let [before, after] = [rotation, lattice].map(|schedule| {
            let peaks = schedule.list_peak_loads(&schedule.hosts, &samples);
            peaks.fold([0, 0], |sums, peaks| [sums[0] + peaks[0], sums[1] + peaks[1]])
        });
        assert!(after[0] < before[0] * 19 / 20, "{before:?} before, {after:?} after");
        assert!(after[1] < before[1] * 8 / 10, "{before:?} before, {after:?} after");
    }
}
