//! Spreads the slot table over the connections that exist, and closes those of banned satellites.
//!
//! Each side knows the other's digest from the handshake. While it differs from its own, it asks
//! for the other's table at intervals. Equal tables cause no frame and no timer.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::{Priority, SatelliteId, SlotTable, WorkerAddress};

use super::Endpoint;
use super::lifecycle::Timer;
use crate::TransportError;
use crate::satellite::connection::State;
use crate::satellite::peer::PeerState;

/// No worker has this index, which marks the parts of a frame that are a [`Gossip`].
pub(super) const GOSSIP_WORKER: u8 = u8::MAX;
/// An operator's change reaches most satellites directly within this time.
const GOSSIP_INTERVAL: Duration = Duration::from_millis(500);

/// Each message starts with the digest of its sender's table.
#[derive(Serialize, Deserialize)]
enum Gossip {
    Request(u64),
    /// It has the table unless the request had the same digest.
    Reply(u64, Option<SlotTable>),
}

impl Endpoint {
    /// Acts on a change of the slot table, which any thread can make.
    pub(super) fn apply_slots(&mut self) {
        let slots = &self.network.slots;
        if std::mem::replace(&mut self.slot_digest, slots.get_digest()) == self.slot_digest {
            return;
        }
        let banned = self.connections.iter().filter(|(_, connection)| {
            matches!(connection.state, State::Peer(peer, _)
                if slots.check_pair(peer, connection.peer_identity).is_err())
        });
        for id in Vec::from_iter(banned.map(|(id, _)| *id)) {
            self.close_connection(id, &TransportError::Closed);
        }
        self.schedule_gossip();
    }

    pub(super) fn record_slot_digest(&mut self, satellite: SatelliteId, digest: u64) {
        self.peers.entry(satellite).or_default().slot_digest = digest;
        if digest != self.network.slots.get_digest() {
            self.schedule_gossip();
        }
    }

    fn schedule_gossip(&mut self) {
        if !std::mem::replace(&mut self.is_gossip_scheduled, true) {
            let time = self.now.monotonic + GOSSIP_INTERVAL;
            self.timers.insert((time, Timer::Gossip));
            self.limit_timeout(Some(time));
        }
    }

    pub(super) fn request_slot_tables(&mut self) {
        self.is_gossip_scheduled = false;
        let digest = self.network.slots.get_digest();
        let differing = self.peers.iter().filter(|(_, peer)| {
            matches!(peer.state, PeerState::Connected(_)) && peer.slot_digest != digest
        });
        for satellite in Vec::from_iter(differing.map(|(satellite, _)| *satellite)) {
            self.send_gossip(satellite, &Gossip::Request(digest));
            self.schedule_gossip();
        }
    }

    pub(super) fn handle_gossip(
        &mut self,
        from: SatelliteId,
        bytes: &[u8],
    ) -> Result<(), DecodeError> {
        match codec::decode(bytes)? {
            Gossip::Request(digest) => {
                let table = self.network.slots.get_table();
                let content = (table.get_digest() != digest).then(|| (*table).clone());
                self.send_gossip(from, &Gossip::Reply(table.get_digest(), content));
                self.record_slot_digest(from, digest);
            }
            Gossip::Reply(digest, table) => {
                self.network.slots.merge_table(&table.unwrap_or_default());
                self.record_slot_digest(from, digest);
            }
        }
        Ok(())
    }

    fn send_gossip(&mut self, satellite: SatelliteId, gossip: &Gossip) {
        let to = WorkerAddress { satellite, worker: GOSSIP_WORKER };
        self.send_to_peer(to, Priority::Interactive, codec::encode(gossip));
    }
}
