//! [`RelayRoutes`]: sends calls and answers through a third host while two hosts cannot reach each other.
//!
//! Each side of such a partition keeps its quorums with the third host, so no lease moves. A probe
//! is one direct ping and one through a relay. The relay route lasts while only the second is answered,
//! so a peer that has failed or is slow gets none.
//!
//! Replication takes a relay route only between two workers for which an election has waited, which
//! happens if the voter on the third host fails.

use std::cell::{RefCell, RefMut};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::timing::FAILOVER_TIMEOUT;
use zimra_protocol::{MonotonicTime, Priority, SatelliteId, WorkerAddress, codec};
use zimra_replication::Outgoing;

use crate::rpc::wire::PeerMessage;
use crate::worker::Worker;

/// The least time between a worker's probes of one host.
const PROBE_INTERVAL: Duration = FAILOVER_TIMEOUT.checked_div(3).unwrap();
/// The number of relays through which unanswered probes rotate.
const RELAY_COUNT: usize = 4;

/// The path from this worker to one other host.
#[derive(Default)]
pub(crate) struct HostPath {
    relay: Option<SatelliteId>,
    /// When the newest direct ping that was answered was sent.
    direct_ping_at: Option<MonotonicTime>,
    next_probe_at: MonotonicTime,
    relay_index: usize,
    is_relayed_ping_pending: bool,
    /// The satellites whose replication frames pass `relay` too, until the relay route ends.
    relayed_peers: FxHashSet<SatelliteId>,
}

/// The paths by host index.
pub(crate) type HostPaths = RefCell<FxHashMap<usize, HostPath>>;

/// The operations on a worker's [`HostPaths`].
pub(crate) struct RelayRoutes<'a>(pub(crate) &'a Worker);

impl RelayRoutes<'_> {
    pub(crate) fn find_relay(&self, satellite: SatelliteId) -> Option<SatelliteId> {
        self.0.host_paths.borrow().get(&self.0.schedule.get_host(satellite))?.relay
    }

    /// Sends `message` on the current path to `to`. A relay route is probed while it is in use.
    pub(crate) fn send_message(
        &self,
        to: WorkerAddress,
        priority: Priority,
        message: &PeerMessage,
    ) {
        let relay = self.find_relay(to.satellite);
        self.send_through(relay, to, priority, message);
        if relay.is_some() {
            self.probe_path(to);
        }
    }

    pub(crate) fn send_replication_frame(&self, Outgoing { to, priority, frame }: Outgoing) {
        let is_relayed =
            self.find_relay(to).is_some() && self.get_path(to).relayed_peers.contains(&to);
        let (address, message) = (self.0.get_peer_address(to), PeerMessage::Replication(&frame));
        if is_relayed {
            self.send_message(address, priority, &message);
        } else {
            self.0.send_message(address, priority, &message);
        }
    }

    /// Makes the replication frames for `peer` take its host's relay route, or else probes for one.
    pub(crate) fn relay_replication(&self, peer: SatelliteId) {
        if self.find_relay(peer).is_some() {
            self.get_path(peer).relayed_peers.insert(peer);
        } else {
            self.probe_path(self.0.get_peer_address(peer));
        }
    }

    /// Does nothing if `to` is on this host, or the cluster has no third host.
    pub(crate) fn probe_path(&self, to: WorkerAddress) {
        let Worker { address, cluster, schedule, .. } = self.0;
        let hosts = [address.satellite, to.satellite].map(|it| schedule.get_host(it));
        let (now, mut path) = (self.0.get_time().monotonic, self.get_path(to.satellite));
        if hosts[0] == hosts[1] || cluster.hosts.len() < 3 || now < path.next_probe_at {
            return;
        }
        path.next_probe_at = now + PROBE_INTERVAL;
        if std::mem::replace(&mut path.is_relayed_ping_pending, true) {
            path.relay_index = (path.relay_index + 1) % RELAY_COUNT;
        }
        // Satellites with consecutive ids are neighbours, so the relay adds little delay.
        let satellites = Vec::from_iter(schedule.get_constellation().list_satellites());
        let (lower, higher) = satellites.split_at(address.satellite.0.into());
        let slots = self.0.get_slots();
        let relays = (higher.iter().chain(lower))
            .filter(|it| !hosts.contains(&schedule.get_host(**it)) && !slots.is_retired(**it));
        for relay in [None, relays.cycle().nth(path.relay_index).copied()] {
            self.send_through(relay, to, Priority::Control, &PeerMessage::Ping(*address, now));
        }
    }

    /// Answers through the `relay` that the ping has passed, so that a pong proves both directions.
    pub(crate) fn answer_ping(
        &self,
        from: WorkerAddress,
        relay: Option<SatelliteId>,
        sent_at: MonotonicTime,
    ) {
        self.send_through(relay, from, Priority::Control, &PeerMessage::Pong(sent_at));
    }

    /// Returns whether the pong starts a relay route, or changes its relay.
    pub(crate) fn handle_pong(
        &self,
        from: SatelliteId,
        relay: Option<SatelliteId>,
        sent_at: MonotonicTime,
    ) -> bool {
        let mut path = self.get_path(from);
        path.is_relayed_ping_pending &= relay.is_none();
        // A `sent_at` in the future is from before a reboot.
        if path.direct_ping_at >= Some(sent_at) || sent_at > self.0.get_time().monotonic {
            return false;
        }
        if relay.is_none() {
            path.direct_ping_at = Some(sent_at);
            path.relayed_peers.clear();
        }
        std::mem::replace(&mut path.relay, relay) != relay && relay.is_some()
    }

    /// Makes the answers to a call of `from` return through its `relay`. After a direct pong, the
    /// caller first gets the time to probe, or two workers would renew each other's relay routes forever.
    pub(crate) fn record_relayed_call(&self, from: SatelliteId, relay: SatelliteId) {
        let (now, mut path) = (self.0.get_time().monotonic, self.get_path(from));
        if path.direct_ping_at.is_none_or(|time| now - time > 3 * PROBE_INTERVAL) {
            path.relay.get_or_insert(relay);
        }
    }

    fn get_path(&self, satellite: SatelliteId) -> RefMut<'_, HostPath> {
        let host = self.0.schedule.get_host(satellite);
        RefMut::map(self.0.host_paths.borrow_mut(), |paths| paths.entry(host).or_default())
    }

    fn send_through(
        &self,
        relay: Option<SatelliteId>,
        to: WorkerAddress,
        priority: Priority,
        message: &PeerMessage,
    ) {
        let Some(relay) = relay else { return self.0.send_message(to, priority, message) };
        let request = PeerMessage::Relay(to, priority, &codec::encode(message));
        self.0.send_message(self.0.get_peer_address(relay), priority, &request);
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use zimra_config::ClusterConfig;
    use zimra_protocol::Now;

    use super::*;

    const PEER: SatelliteId = SatelliteId(1);
    const RELAY: Option<SatelliteId> = Some(SatelliteId(2));
    const NOW_US: u64 = 10;

    fn create_worker() -> Worker {
        let hosts = (0..3).map(|index| format!("host{index}")).collect();
        let cluster = ClusterConfig { hosts, ..ClusterConfig::load_dev() };
        let schedule = cluster.build_schedule().unwrap().into();
        let address = WorkerAddress { satellite: SatelliteId(0), worker: 0 };
        let (random, spawner) = (SeedableRng::seed_from_u64(0), Default::default());
        let worker = Worker::new(address, cluster.into(), schedule, random, spawner);
        worker.timers.set_time(Now { monotonic: MonotonicTime(NOW_US), ..Now::default() });
        worker
    }

    #[test]
    fn direct_pong_ends_a_relay_route_despite_relayed_messages_in_flight() {
        let relay_routes = RelayRoutes(&create_worker());
        assert!(relay_routes.handle_pong(PEER, RELAY, MonotonicTime(1)));
        relay_routes.handle_pong(PEER, None, MonotonicTime(2));
        relay_routes.handle_pong(PEER, RELAY, MonotonicTime(2));
        relay_routes.record_relayed_call(PEER, RELAY.unwrap());
        assert_eq!(relay_routes.find_relay(PEER), None);
    }

    #[test]
    fn pong_for_a_ping_before_a_reboot_prevents_no_relay_route() {
        let relay_routes = RelayRoutes(&create_worker());
        relay_routes.handle_pong(PEER, None, MonotonicTime(1000 * NOW_US));
        relay_routes.handle_pong(PEER, RELAY, MonotonicTime(NOW_US));
        assert_eq!(relay_routes.find_relay(PEER), RELAY);
    }
}
