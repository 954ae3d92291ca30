//! [`HostStrides`]: an assignment of satellites to hosts, and its validation.
//!
//! The assignment is periodic over planes and slots, so it looks nearly the same from the ground at
//! any time. Its offsets vary the step from a satellite's host to its successor's host, so that the
//! satellites of a lost host fail over to several others.

use std::fmt;

use serde::{Deserialize, Serialize};
use zimra_protocol::SatelliteId;

use crate::hosts::{LOAD_PENALTY, assign_hosts, list_conflicts};
use crate::{Constellation, ParameterError, Schedule};

/// A satellite's host index is `plane` times its plane, plus `slot` times its slot, plus the entry
/// of `offsets` for its slot, modulo the number of hosts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostStrides {
    /// The step of the host index from one plane to the next.
    pub plane: u16,
    /// The step of the host index from one slot to the next.
    pub slot: u16,
    /// The further term of each slot, repeated along the plane.
    #[serde(default)]
    pub offsets: [u16; 6],
}

impl HostStrides {
    /// Returns the host index of `satellite`. Changing the result breaks existing clusters.
    pub(crate) fn get_host(
        &self,
        constellation: &Constellation,
        host_count: u16,
        satellite: SatelliteId,
    ) -> u16 {
        let slot = constellation.get_slot(satellite);
        let sum = u64::from(self.plane) * u64::from(constellation.get_plane(satellite))
            + u64::from(self.slot) * u64::from(slot)
            + u64::from(self.offsets[usize::from(slot) % self.offsets.len()]);
        (sum % u64::from(host_count)) as u16
    }

    /// Returns the host index of each satellite.
    pub(crate) fn assign_hosts(self, constellation: &Constellation, host_count: u16) -> Vec<u16> {
        let get_host = |satellite| self.get_host(constellation, host_count, satellite);
        constellation.list_satellites().map(get_host).collect()
    }
}

/// Existing clusters have recorded this text without `offsets`, and compare it at every start.
impl fmt::Display for HostStrides {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{{ plane = {}, slot = {}", self.plane, self.slot)?;
        if self.offsets != Self::default().offsets {
            write!(formatter, ", offsets = {:?}", self.offsets)?;
        }
        write!(formatter, " }}")
    }
}

impl Schedule {
    /// Fails if `host_strides` loads the hosts unevenly, or puts two voters of a cell on one host
    /// more often than its absence would. Call it only for a new cluster: an existing one cannot
    /// change the key, and must still open.
    pub fn validate_host_strides(&self) -> Result<(), ParameterError> {
        let Some(strides) = self.parameters.host_strides else { return Ok(()) };
        let host_count = self.parameters.host_count;
        let create_error = |problem: String| {
            Err(ParameterError(format!(
                "with {host_count} hosts, `host_strides = {strides}` {problem}: remove the key to \
                 have it selected"
            )))
        };
        if let Some((host, count)) = self.find_unbalanced_host(&self.hosts) {
            let total = self.hosts.len();
            return create_error(format!("gives host index {host} {count} of {total} satellites"));
        }
        let pairs = self.list_voter_pairs();
        let list_shared_pairs = |hosts: &[u16]| -> Vec<_> {
            let shares_host = |[first, second]: &[SatelliteId; 2]| {
                hosts[usize::from(first.0)] == hosts[usize::from(second.0)]
            };
            pairs.iter().filter(|(pair, _)| shares_host(pair)).collect()
        };
        let rotation = assign_hosts(self.get_constellation(), &self.succession, host_count as u16);
        let shared_pairs = [&*self.hosts, &rotation].map(list_shared_pairs);
        let [penalty, rotation_penalty] =
            shared_pairs.each_ref().map(|it| it.iter().map(|(_, penalty)| penalty).sum::<u32>());
        match shared_pairs[0].first() {
            Some(([first, second], _)) if penalty > rotation_penalty => create_error(format!(
                "puts satellites {first} and {second} on one host, although they replicate the \
                 same cells"
            )),
            _ => Ok(()),
        }
    }

    /// Returns a host whose number of satellites is zero or far from the mean, with that number.
    pub(crate) fn find_unbalanced_host(&self, hosts: &[u16]) -> Option<(usize, usize)> {
        let mut satellite_counts = vec![0_usize; self.parameters.host_count];
        hosts.iter().for_each(|host| satellite_counts[usize::from(*host)] += 1);
        let mean = hosts.len() / satellite_counts.len();
        let mut counts = satellite_counts.into_iter().enumerate();
        counts.find(|(_, count)| *count == 0 || count.abs_diff(mean) > 1 + mean / 20)
    }

    /// Returns the satellites that are voters of one cell together, with the penalty of one host.
    pub(crate) fn list_voter_pairs(&self) -> Vec<([SatelliteId; 2], u32)> {
        let list_pairs = |satellite| {
            (list_conflicts(&self.succession, satellite).into_iter())
                .map(move |[(later, penalty), _]| ([satellite, later], penalty))
                .filter(|(_, penalty)| *penalty != LOAD_PENALTY)
        };
        self.get_constellation().list_satellites().flat_map(list_pairs).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ScheduleParameters;

    fn build_schedule(host_count: usize, host_strides: Option<HostStrides>) -> Schedule {
        Schedule::new(ScheduleParameters { host_count, host_strides, ..Default::default() })
            .unwrap()
    }

    fn build_lattice(plane: u16, slot: u16) -> Option<HostStrides> {
        Some(HostStrides { plane, slot, ..Default::default() })
    }

    #[test]
    fn assignments_of_existing_clusters_do_not_change() {
        let hashes = [None, build_lattice(12, 1)]
            .map(|strides| u64::from_le_bytes(build_schedule(24, strides).hash_host_assignment()));
        assert_eq!(hashes, [4_977_354_534_088_057_143, 7_881_560_761_106_059_993]);
        assert_eq!(build_lattice(12, 1).unwrap().to_string(), "{ plane = 12, slot = 1 }");
    }

    #[test]
    fn strides_that_idle_a_host_or_join_voters_are_refused() {
        for (host_count, plane, slot, expected) in [
            (16, 0, 0, "gives host index 0 1584 of 1584 satellites"),
            (16, 4, 2, "gives host index 0 198 of 1584 satellites"),
            (11, 1, 0, "puts satellites 0 and 71 on one host"),
            (11, 3, 1, "on one host"),
            (2, 1, 0, "on one host"),
        ] {
            let schedule = build_schedule(host_count, build_lattice(plane, slot));
            let message = schedule.validate_host_strides().unwrap_err().0;
            assert!(message.contains(expected), "{message}");
        }
        for (host_count, plane, slot) in [(1, 0, 0), (11, 1, 1), (16, 8, 1), (24, 12, 1)] {
            build_schedule(host_count, build_lattice(plane, slot)).validate_host_strides().unwrap();
        }
    }
}
