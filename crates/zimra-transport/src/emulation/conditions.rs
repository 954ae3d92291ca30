//! [`Links`]: one satellite's faults, and the routes and rates that follow from them.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use zimra_config::EmulationConfig;
use zimra_orbit::{Link, Outages, Routes, Schedule};
use zimra_protocol::{MonotonicTime, Now, SatelliteId};

use super::Direction;
use super::shaper::Shaper;
use crate::satellite::PeerFrame;

/// In a 64th of a tenure, a satellite moves by less than a tenth of a degree.
const ROUTE_UPDATES_PER_TENURE: u32 = 64;

/// A fault of the emulated network, as one satellite experiences it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum NetworkFault {
    /// Drops all frames from or to other satellites.
    Cutoff { inbound: bool, outbound: bool },
    /// Drops the frames routed over the link until that is detected, and then detours.
    LinkCut(Link),
    /// Drops the frames routed through the satellite until that is detected, and then detours.
    RouterDown(SatelliteId),
    /// Limits the traffic with other satellites, in each direction.
    Throttle { bytes_per_second: u64 },
}

struct ActiveFault {
    fault: NetworkFault,
    /// When routers begin to avoid the fault.
    detected_at: MonotonicTime,
    end: MonotonicTime,
}

/// The state of the network during an interval in which it is taken to be constant.
struct Conditions {
    valid_until: MonotonicTime,
    routes: Routes,
    /// The routes that avoid only the cut links, if some router is down. The satellites of a host are scattered
    /// over the grid, and its failure must not also cut off those that they happen to enclose.
    enclosed_routes: Option<Routes>,
    /// The outages that `routes` does not avoid yet.
    undetected: Outages,
    /// By [`Direction`].
    is_cut_off: [bool; 2],
    throttle_bytes_per_second: Option<u64>,
}

#[derive(Default)]
struct State {
    faults: Vec<ActiveFault>,
    /// Computed on demand, so that an idle satellite needs no timer.
    conditions: Option<Conditions>,
    /// By [`Direction`].
    shapers: [Shaper; 2],
}

/// The emulated links of one satellite, which its workers share.
pub(crate) struct Links {
    satellite: SatelliteId,
    schedule: Arc<Schedule>,
    detection_delay: Duration,
    bytes_per_second: u64,
    state: Mutex<State>,
}

impl Links {
    pub(crate) fn new(
        emulation: &EmulationConfig,
        schedule: Arc<Schedule>,
        satellite: SatelliteId,
    ) -> Self {
        Self {
            satellite,
            schedule,
            detection_delay: Duration::from_secs_f64(emulation.route_detection_delay_ms / 1e3),
            bytes_per_second: (emulation.link_bandwidth_mbit_per_s * 1e6 / 8.0) as u64,
            state: Mutex::default(),
        }
    }

    /// Starts `fault`. If an equal fault is active, only its end changes.
    pub(crate) fn inject_fault(&self, now: MonotonicTime, fault: NetworkFault, duration: Duration) {
        let mut state = self.lock_state();
        let (detected_at, end) = (now + self.detection_delay, now + duration);
        state.faults.retain(|active| active.end > now);
        match state.faults.iter_mut().find(|active| active.fault == fault) {
            Some(active) => active.end = end,
            None => state.faults.push(ActiveFault { fault, detected_at, end }),
        }
        state.conditions = None;
    }

    /// Returns whether either direction is cut off, or `None` if that would wait for the lock.
    pub(crate) fn try_check_cutoff(&self, now: MonotonicTime) -> Option<bool> {
        let is_cutoff = |it: &ActiveFault| matches!(it.fault, NetworkFault::Cutoff { .. });
        Some(self.state.try_lock().ok()?.faults.iter().any(|it| is_cutoff(it) && now < it.end))
    }

    /// Returns how long to hold `frame`, or `None` if it is lost. An inbound frame has already
    /// travelled its route, so only this satellite's own faults apply to it.
    pub(crate) fn compute_delay(
        &self,
        now: Now,
        direction: Direction,
        frame: &PeerFrame,
    ) -> Option<Duration> {
        let State { faults, conditions, shapers } = &mut *self.lock_state();
        conditions.take_if(|conditions| conditions.valid_until <= now.monotonic);
        let conditions = conditions.get_or_insert_with(|| self.compute_conditions(now, faults));
        if conditions.is_cut_off[direction as usize] {
            return None;
        }
        let (route_delay, bytes_per_second) =
            match (direction, conditions.throttle_bytes_per_second) {
                (Direction::Inbound, None) => return Some(Duration::ZERO),
                (Direction::Inbound, Some(throttle)) => (Duration::ZERO, throttle),
                (Direction::Outbound, throttle) => (
                    conditions.get_route_delay(frame.peer)?,
                    throttle.unwrap_or(self.bytes_per_second),
                ),
            };
        let shaper = &mut shapers[direction as usize];
        let length_bytes = frame.payload.len();
        Some(
            route_delay
                + shaper.add_frame(
                    now.monotonic,
                    frame.priority,
                    length_bytes,
                    bytes_per_second,
                )?,
        )
    }

    fn compute_conditions(&self, now: Now, faults: &[ActiveFault]) -> Conditions {
        let mut valid_until =
            now.monotonic + self.schedule.get_tenure_length() / ROUTE_UPDATES_PER_TENURE;
        let (mut detected, mut undetected) = (Outages::default(), Outages::default());
        let mut is_cut_off = [false; 2];
        let mut throttles = Vec::new();
        for active in faults.iter().filter(|active| active.end > now.monotonic) {
            valid_until = valid_until.min(active.end);
            let outages = if active.detected_at <= now.monotonic {
                &mut detected
            } else {
                valid_until = valid_until.min(active.detected_at);
                &mut undetected
            };
            match active.fault {
                NetworkFault::Cutoff { inbound, outbound } => {
                    is_cut_off[Direction::Inbound as usize] |= inbound;
                    is_cut_off[Direction::Outbound as usize] |= outbound;
                }
                NetworkFault::LinkCut(link) => outages.cut_links.extend([link]),
                NetworkFault::RouterDown(satellite) => outages.dead_satellites.extend([satellite]),
                NetworkFault::Throttle { bytes_per_second } => throttles.push(bytes_per_second),
            }
        }
        let routes = self.schedule.compute_routes(self.satellite, now.wall, &detected);
        let mut satellites = self.schedule.get_constellation().list_satellites();
        let has_enclosed = !detected.dead_satellites.is_empty()
            && satellites.any(|it| routes.get_delay(it).is_none());
        detected.dead_satellites.clear();
        let enclosed_routes =
            has_enclosed.then(|| self.schedule.compute_routes(self.satellite, now.wall, &detected));
        let throttle_bytes_per_second = throttles.into_iter().min();
        Conditions {
            valid_until,
            routes,
            enclosed_routes,
            undetected,
            is_cut_off,
            throttle_bytes_per_second,
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }
}

impl Conditions {
    fn get_route_delay(&self, destination: SatelliteId) -> Option<Duration> {
        let is_lost = self.undetected != Outages::default()
            && self.routes.passes_through(destination, &self.undetected);
        let find_enclosed_delay = || self.enclosed_routes.as_ref()?.get_delay(destination);
        self.routes.get_delay(destination).or_else(find_enclosed_delay).filter(|_| !is_lost)
    }
}

#[cfg(test)]
mod tests {
    use zimra_config::ClusterConfig;
    use zimra_protocol::{Priority, Timestamp};

    use super::Direction::{Inbound, Outbound};
    use super::*;

    /// Returns the links of satellite 0, with `fault` active from 0 to 1,000 ms.
    fn create_links(fault: NetworkFault) -> Links {
        let cluster = ClusterConfig::load_full();
        let schedule = Arc::new(cluster.build_schedule().unwrap());
        let links = Links::new(&cluster.emulation, schedule, SatelliteId(0));
        links.inject_fault(MonotonicTime(0), fault, Duration::from_secs(1));
        links
    }

    fn compute_delay_ms(links: &Links, time_ms: u64, direction: Direction) -> Option<u128> {
        let now = Now { monotonic: MonotonicTime(time_ms * 1000), wall: Timestamp(time_ms * 1000) };
        let payload = vec![0; 1000].into();
        let frame =
            PeerFrame { peer: SatelliteId(2), transit: None, priority: Priority::Bulk, payload };
        links.compute_delay(now, direction, &frame).map(|delay| delay.as_millis())
    }

    #[test]
    fn outage_loses_frames_until_detected_and_then_detours_until_it_ends() {
        let link = Link::new(SatelliteId(1), SatelliteId(2));
        for fault in [NetworkFault::RouterDown(SatelliteId(1)), NetworkFault::LinkCut(link)] {
            let links = create_links(fault);
            assert_eq!(compute_delay_ms(&links, 199, Outbound), None);
            assert!(compute_delay_ms(&links, 200, Outbound).unwrap() > 10);
            assert_eq!(compute_delay_ms(&links, 1000, Outbound), Some(6));
        }
    }

    #[test]
    fn satellite_whose_neighbours_are_all_down_stays_reachable_unless_its_links_are_cut() {
        for enclosed in [0, 2].map(SatelliteId) {
            let neighbours = ClusterConfig::load_full().constellation.list_neighbours(enclosed);
            let faults = [
                neighbours.map(NetworkFault::RouterDown),
                neighbours.map(|it| NetworkFault::LinkCut(Link::new(enclosed, it))),
            ];
            let delays_ms = faults.map(|faults| {
                let links = create_links(faults[0]);
                for fault in faults {
                    links.inject_fault(MonotonicTime(0), fault, Duration::from_secs(1));
                }
                compute_delay_ms(&links, 200, Outbound)
            });
            assert_eq!(delays_ms, [Some(6), None]);
        }
    }

    #[test]
    fn one_way_cutoff_leaves_the_other_direction_open() {
        let links = create_links(NetworkFault::Cutoff { inbound: true, outbound: false });
        assert_eq!(compute_delay_ms(&links, 0, Inbound), None);
        assert_eq!(compute_delay_ms(&links, 0, Outbound), Some(6));
        assert_eq!(compute_delay_ms(&links, 1000, Inbound), Some(0));
    }

    #[test]
    fn throttle_queues_each_direction_separately() {
        let links = create_links(NetworkFault::Throttle { bytes_per_second: 10_000 });
        assert_eq!(compute_delay_ms(&links, 0, Inbound), Some(100));
        assert_eq!(compute_delay_ms(&links, 0, Inbound), Some(200));
        assert_eq!(compute_delay_ms(&links, 0, Outbound), Some(106));
    }
}
