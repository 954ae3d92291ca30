//! Liveness probes. As in `zimra-node`'s `liveness.rs`, the thread that answers them never waits.

use zimra_core::{Input, ProbeAnswer};
use zimra_protocol::timing::HEARTBEAT_INTERVAL;
use zimra_protocol::{SatelliteId, WorkerAddress};

use super::host::ThreadKind;
use super::queue::Event;
use super::{Cluster, Condition};

impl Cluster {
    pub(super) fn send_probe(&mut self, from: WorkerAddress, to: SatelliteId) {
        let round_trip = 2 * self.schedule.estimate_delay(from.satellite, to);
        self.queue.schedule_event(self.queue.now + round_trip, Event::ProbeReturned { from, to });
    }

    /// Gives the worker at `address` the answer of `to`, if there is one that explains a silence.
    pub(super) fn answer_probe(&mut self, address: WorkerAddress, to: SatelliteId) {
        let from = address.satellite;
        let is_local_starved = self.is_starved(from);
        let is_explained = if from == to {
            self.is_thread_runnable((from, ThreadKind::Log))
        } else {
            self.is_connected(from, to) && self.is_connected(to, from) && self.is_starved(to)
        };
        let find_process = |id| {
            let satellite = self.satellites.get(&id)?;
            satellite.process.as_ref().filter(|_| !satellite.conditions.contains(Condition::Paused))
        };
        if is_explained && let (Some(local), Some(remote)) = (find_process(from), find_process(to))
        {
            let now = local.clock.read_time(self.queue.now);
            let started_at = now - (self.queue.now - remote.started_at);
            let answer = ProbeAnswer { from: to, started_at, is_local_starved };
            let input = Input::ProbeAnswered(answer);
            self.find_worker(address).expect("a stop cancels the probes").core.handle_input(input);
        }
    }

    /// Returns whether a worker of `id` needs a core, and has ended no turn lately.
    fn is_starved(&self, id: SatelliteId) -> bool {
        let Some(satellite) = self.satellites.get(&id) else { return false };
        let is_delayed = !satellite.conditions.get_run_queue_delay().is_zero();
        let mut workers = satellite.process.iter().flat_map(|process| process.workers.values());
        workers.any(|worker| {
            (is_delayed || worker.thread.is_in_turn)
                && self.queue.now - worker.turn_ended_at >= HEARTBEAT_INTERVAL
        })
    }
}
