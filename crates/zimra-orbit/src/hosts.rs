//! The assignment of satellites to hosts, by greedy graph colouring. It applies to clusters without
//! [`crate::HostStrides`].
//!
//! Satellites that are voters of one cell together should not share a host, and neither should
//! satellites that are over one region together, because they are busy at the same time. The result
//! decides where data is stored, so changing it breaks existing clusters.

use std::collections::VecDeque;

use zimra_protocol::SatelliteId;

use crate::Constellation;
use crate::succession::Succession;

/// The penalty of a satellite that is busy at the same time, but never a voter of the same cell.
pub(crate) const LOAD_PENALTY: u32 = 1;
/// `(handoff_count, plane_change_count, penalty)`: the cost of sharing a host with the satellite
/// that owns the same cell that much later or earlier. The last entry is the satellite abreast.
const CONFLICTS: [(i64, i64, u32); 5] =
    [(1, 0, 64), (2, 0, 32), (1, 1, 8), (2, 1, 4), (0, 1, LOAD_PENALTY)];

/// Returns the host index of each satellite.
pub(crate) fn assign_hosts(
    constellation: &Constellation,
    succession: &Succession,
    host_count: u16,
) -> Vec<u16> {
    let mut hosts = vec![None; constellation.get_satellite_count()];
    // The least recently used host is first, which keeps the hosts balanced.
    let mut queue: VecDeque<u16> = (0..host_count).collect();
    // One slot is at nearly the same latitude in every plane, and latitude decides who is busy.
    let mut satellites: Vec<_> = constellation.list_satellites().collect();
    satellites.sort_by_key(|satellite| constellation.get_slot(*satellite));
    for satellite in satellites {
        let conflicts = list_conflicts(succession, satellite);
        let conflicts = conflicts.as_flattened();
        let get_penalty = |host: u16| -> u32 {
            let is_on_host = |other: SatelliteId| hosts[usize::from(other.0)] == Some(host);
            conflicts
                .iter()
                .filter(|(other, _)| is_on_host(*other))
                .map(|(_, penalty)| penalty)
                .sum()
        };
        // One of any `conflicts.len() + 1` hosts has no conflict.
        let candidate_count = queue.len().min(conflicts.len() + 1);
        let index = (0..candidate_count).min_by_key(|index| get_penalty(queue[*index]));
        let host = index.and_then(|index| queue.remove(index)).expect("host_count is positive");
        hosts[usize::from(satellite.0)] = Some(host);
        queue.push_back(host);
    }
    hosts.into_iter().flatten().collect()
}

pub(crate) fn list_conflicts(
    succession: &Succession,
    satellite: SatelliteId,
) -> [[(SatelliteId, u32); 2]; CONFLICTS.len()] {
    CONFLICTS.map(|(handoff_count, plane_change_count, penalty)| {
        [1, -1].map(|sign| {
            let other = succession.advance_owner(
                satellite,
                sign * handoff_count,
                sign * plane_change_count,
            );
            (other, penalty)
        })
    })
}
