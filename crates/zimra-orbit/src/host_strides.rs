//! [`HostStrides`]: an assignment of satellites to hosts, and the search for the best one.
//!
//! The assignment is a lattice over planes and slots, so it looks the same from the ground at any
//! time. A lattice that separates the satellites over the largest populations once therefore
//! separates them nearly always. The search runs only when a cluster is created, and may change.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, SatelliteId};

use crate::hosts::{LOAD_PENALTY, list_conflicts};
use crate::{Constellation, Schedule};

/// The most populous cell of each of the largest regions, with the region's population.
const REGIONS: &str = include_str!("../data/regions.csv");
const MAX_PLANE_STRIDE: u16 = 72;
const MAX_SLOT_STRIDE: u16 = 8;
/// The samples span a day, and their interval is no multiple of a tenure.
const SAMPLE_COUNT: u32 = 48;
const SAMPLE_INTERVAL_S: u32 = 1801;
/// The shares of a cell's work that its owner and its next two owners do.
const VOTER_WEIGHTS: [u64; 3] = [7, 2, 1];

/// A satellite's host index is `plane` times its plane plus `slot` times its slot, modulo the
/// number of hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostStrides {
    /// The step of the host index from one plane to the next.
    pub plane: u16,
    /// The step of the host index from one slot to the next.
    pub slot: u16,
}

impl HostStrides {
    /// Returns the host index of each satellite. Changing the result breaks existing clusters.
    pub(crate) fn assign_hosts(self, constellation: &Constellation, host_count: u16) -> Vec<u16> {
        let get_host = |satellite| {
            let sum = u64::from(self.plane) * u64::from(constellation.get_plane(satellite))
                + u64::from(self.slot) * u64::from(constellation.get_slot(satellite));
            (sum % u64::from(host_count)) as u16
        };
        constellation.list_satellites().map(get_host).collect()
    }
}

impl fmt::Display for HostStrides {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{{ plane = {}, slot = {} }}", self.plane, self.slot)
    }
}

impl Schedule {
    /// Returns the strides that load the busiest host least, or `None` if no strides both separate
    /// the voters of every cell and improve on the current assignment.
    pub fn select_host_strides(&self) -> Option<HostStrides> {
        let host_count = self.parameters.host_count as u16;
        let planes = 0..host_count.min(MAX_PLANE_STRIDE + 1);
        let slots = 1..host_count.min(MAX_SLOT_STRIDE + 1);
        let candidates = planes
            .flat_map(|plane| slots.clone().map(move |slot| HostStrides { plane, slot }))
            .map(|it| (Some(it), it.assign_hosts(self.get_constellation(), host_count)))
            .filter(|(_, hosts)| self.is_balanced(hosts) && self.separates_voters(hosts));
        let samples = self.sample_loads();
        let assignments = [(None, self.hosts.to_vec())].into_iter().chain(candidates);
        assignments.min_by_key(|(_, hosts)| self.sum_peak_loads(hosts, &samples))?.0
    }

    fn is_balanced(&self, hosts: &[u16]) -> bool {
        let mut satellite_counts = vec![0_usize; self.parameters.host_count];
        hosts.iter().for_each(|host| satellite_counts[usize::from(*host)] += 1);
        let mean = hosts.len() / satellite_counts.len();
        satellite_counts.iter().all(|&count| count > 0 && count.abs_diff(mean) <= 1 + mean / 20)
    }

    fn separates_voters(&self, hosts: &[u16]) -> bool {
        self.get_constellation().list_satellites().zip(hosts).all(|(satellite, host)| {
            let mut conflicts = list_conflicts(&self.succession, satellite).into_iter().flatten();
            conflicts.all(|(other, penalty)| {
                penalty == LOAD_PENALTY || hosts[usize::from(other.0)] != *host
            })
        })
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

    fn sum_peak_loads(&self, hosts: &[u16], samples: &[Vec<(SatelliteId, u64)>]) -> u64 {
        let find_peak_load = |sample: &Vec<(SatelliteId, u64)>| {
            let mut loads = vec![0; self.parameters.host_count];
            for (satellite, load) in sample {
                loads[usize::from(hosts[usize::from(satellite.0)])] += load;
            }
            loads.into_iter().max()
        };
        samples.iter().filter_map(find_peak_load).sum()
    }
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
        let [before, after] = [rotation, lattice].map(|it| it.sum_peak_loads(&it.hosts, &samples));
        assert!(after < before * 9 / 10);
    }

    #[test]
    fn assignments_of_existing_clusters_do_not_change() {
        let hashes = [None, Some(HostStrides { plane: 12, slot: 1 })]
            .map(|strides| u64::from_le_bytes(build_schedule(strides).hash_host_assignment()));
        assert_eq!(hashes, [4_977_354_534_088_057_143, 7_881_560_761_106_059_993]);
    }
}
