//! Shortest routes over the +Grid of inter-satellite links.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::f64::consts::TAU;
use std::iter;
use std::time::Duration;

use zimra_protocol::{SatelliteId, Timestamp};

use crate::Schedule;

const UNREACHABLE_US: u32 = u32::MAX;

/// An undirected link between two satellites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Link(SatelliteId, SatelliteId);

impl Link {
    /// Returns the link between `first` and `second`, in either order.
    pub fn new(first: SatelliteId, second: SatelliteId) -> Self {
        Self(first.min(second), first.max(second))
    }
}

/// The parts of the grid that forward no packets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outages {
    /// Satellites that do not relay. A route may still start or end at one.
    pub dead_satellites: BTreeSet<SatelliteId>,
    /// Links that carry nothing.
    pub cut_links: BTreeSet<Link>,
}

/// The shortest routes from one satellite to all others at one time.
#[derive(Clone, Debug)]
pub struct Routes {
    source: SatelliteId,
    delays_us: Vec<u32>,
    predecessors: Vec<Option<SatelliteId>>,
}

impl Routes {
    /// Returns the one-way delay to `destination`, or `None` if no route reaches it.
    pub fn get_delay(&self, destination: SatelliteId) -> Option<Duration> {
        let delay_us = *self.delays_us.get(usize::from(destination.0))?;
        (delay_us != UNREACHABLE_US).then(|| Duration::from_micros(delay_us.into()))
    }

    /// Returns the `(sender, receiver)` hops of the route to `destination`, last hop first.
    pub fn list_hops(
        &self,
        destination: SatelliteId,
    ) -> impl Iterator<Item = (SatelliteId, SatelliteId)> {
        let get_hop = |receiver: SatelliteId| {
            Some(((*self.predecessors.get(usize::from(receiver.0))?)?, receiver))
        };
        iter::successors(get_hop(destination), move |(sender, _)| get_hop(*sender))
    }

    /// Returns whether the route to `destination` uses a relay or a link listed in `outages`.
    pub fn passes_through(&self, destination: SatelliteId, outages: &Outages) -> bool {
        self.list_hops(destination)
            .any(|(sender, receiver)| self.is_blocked(sender, receiver, outages))
    }

    fn is_blocked(&self, sender: SatelliteId, receiver: SatelliteId, outages: &Outages) -> bool {
        (sender != self.source && outages.dead_satellites.contains(&sender))
            || outages.cut_links.contains(&Link::new(sender, receiver))
    }
}

impl Schedule {
    /// Computes the shortest routes from `source` that avoid `outages`, by Dijkstra's algorithm.
    pub fn compute_routes(
        &self,
        source: SatelliteId,
        time: Timestamp,
        outages: &Outages,
    ) -> Routes {
        let constellation = self.get_constellation();
        let in_plane_us = self.get_hop_delay_us(self.get_slot_angle_rad().cos());
        let next_plane_us = self.list_next_plane_delays_us(time);
        let mut routes = Routes {
            source,
            delays_us: vec![UNREACHABLE_US; next_plane_us.len()],
            predecessors: vec![None; next_plane_us.len()],
        };
        let mut queue = BinaryHeap::new();
        if constellation.contains(source) {
            routes.delays_us[usize::from(source.0)] = 0;
            queue.push(Reverse((0_u32, source)));
        }
        while let Some(Reverse((delay_us, sender))) = queue.pop() {
            if delay_us > routes.delays_us[usize::from(sender.0)] {
                continue;
            }
            let [next_slot, previous_slot, next_plane, previous_plane] =
                constellation.list_neighbours(sender);
            for (receiver, hop_us) in [
                (next_slot, in_plane_us),
                (previous_slot, in_plane_us),
                (next_plane, next_plane_us[usize::from(sender.0)]),
                (previous_plane, next_plane_us[usize::from(previous_plane.0)]),
            ] {
                let (index, total_us) = (usize::from(receiver.0), delay_us.saturating_add(hop_us));
                if total_us < routes.delays_us[index]
                    && !routes.is_blocked(sender, receiver, outages)
                {
                    routes.delays_us[index] = total_us;
                    routes.predecessors[index] = Some(sender);
                    queue.push(Reverse((total_us, receiver)));
                }
            }
        }
        routes
    }

    /// Returns, in constant time, an upper bound on the one-way delay in a grid without outages.
    pub fn estimate_delay(&self, from: SatelliteId, to: SatelliteId) -> Duration {
        let constellation = self.get_constellation();
        let count_hops = |first: u16, second: u16, ring_size: u16| {
            let distance = first.abs_diff(second) % ring_size;
            u64::from(distance.min(ring_size - distance))
        };
        let plane_hop_count = count_hops(
            constellation.get_plane(from),
            constellation.get_plane(to),
            constellation.plane_count,
        );
        let slot_hop_count = count_hops(
            constellation.get_slot(from),
            constellation.get_slot(to),
            constellation.slots_per_plane,
        );
        // A cross-plane link spans at most the plane spacing plus the phase difference. The one
        // from the last plane to the first is up to `phasing` slots longer.
        let slot_rad = self.get_slot_angle_rad();
        let phasing_rad = f64::from(constellation.phasing) * slot_rad;
        let plane_rad = ((TAU + phasing_rad) / f64::from(constellation.plane_count)).min(TAU / 2.0);
        let phasing_hop_count = plane_hop_count.min(1) * u64::from(constellation.phasing);
        Duration::from_micros(
            plane_hop_count * u64::from(self.get_hop_delay_us(plane_rad.cos()))
                + (slot_hop_count + phasing_hop_count)
                    * u64::from(self.get_hop_delay_us(slot_rad.cos())),
        )
    }

    /// Returns, for each satellite, the delay of the hop to its neighbour in the next plane.
    fn list_next_plane_delays_us(&self, time: Timestamp) -> Vec<u32> {
        let (constellation, time_s) = (self.get_constellation(), self.get_orbit_time_s(time));
        let directions: Vec<_> = constellation
            .list_satellites()
            .map(|satellite| self.ephemeris.get_direction(satellite, time_s))
            .collect();
        let neighbours = directions.iter().cycle().skip(constellation.slots_per_plane.into());
        iter::zip(&directions, neighbours)
            .map(|(direction, neighbour)| self.get_hop_delay_us(direction.dot(*neighbour)))
            .collect()
    }

    fn get_slot_angle_rad(&self) -> f64 {
        TAU / f64::from(self.get_constellation().slots_per_plane)
    }

    fn get_hop_delay_us(&self, cosine: f64) -> u32 {
        (self.ephemeris.get_link_delay_us(cosine) + self.parameters.hop_delay.as_secs_f64() * 1e6)
            as u32
    }
}
