//! [`SlotProbes`]: lets a worker whose election is stalled learn that the silent voter is retired.
//!
//! The slot table spreads only over connections that exist, and restarted voters may have none but
//! each other's. A probe opens one to a random satellite. A retirement reaches a majority directly,
//! so each probe finds it with a probability of at least a half.

use std::cell::Cell;
use std::time::Duration;

use rand::seq::IteratorRandom;
use zimra_protocol::timing::USUAL_FAILOVER_DURATION;
use zimra_protocol::{MonotonicTime, Priority};

use crate::rpc::wire::PeerMessage;
use crate::worker::Worker;

/// The least time between a worker's probes. It bounds the connections that they keep open.
const PROBE_INTERVAL: Duration = USUAL_FAILOVER_DURATION.saturating_mul(2);

#[derive(Default)]
pub(crate) struct SlotProbes {
    next_probe_at: Cell<MonotonicTime>,
}

impl SlotProbes {
    /// Sends a probe to a satellite that is not known as retired, at most once in `PROBE_INTERVAL`.
    pub(crate) fn send_probe(&self, worker: &Worker) {
        let now = worker.get_time().monotonic;
        if now < self.next_probe_at.get() {
            return;
        }
        self.next_probe_at.set(now + PROBE_INTERVAL);
        let slots = worker.get_slots();
        let peer = (worker.schedule.get_constellation().list_satellites())
            .filter(|it| *it != worker.address.satellite && !slots.is_retired(*it))
            .choose(&mut *worker.random.borrow_mut());
        if let Some(peer) = peer {
            let message = PeerMessage::SlotProbe(worker.address);
            worker.send_message(worker.get_peer_address(peer), Priority::Control, &message);
        }
    }
}
