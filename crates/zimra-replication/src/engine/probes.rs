//! Liveness probes, which tell a starved satellite from a failed one.
//!
//! A busy worker on a saturated machine can be seconds late, so no timeout separates the two. A
//! probe is answered by a thread that has no other work, and only while another one waits for a core.
//! A satellite that is dead, paused, cut off or blocked gives no answer. An answer only delays an
//! election, and prolongs no read lease, so no safety depends on it.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::Engine;
use crate::ProbeAnswer;

impl<M: StateMachine> Engine<M> {
    /// Returns the next satellite to probe. This satellite stands for its log thread.
    pub fn poll_probe(&mut self) -> Option<SatelliteId> {
        self.probes.pop()
    }

    /// Postpones the timeouts that the starved satellite would otherwise reach.
    pub fn handle_probe_answer(&mut self, now: MonotonicTime, answer: ProbeAnswer) {
        self.set_time(now);
        let context = &mut self.context;
        if answer.from == context.satellite {
            return context.disk.exclude_pause(context.now, Duration::MAX);
        }
        let has_spare_cpu = context.peers.local_health.has_spare_cpu() && !answer.is_local_starved;
        let (config, now) = (&context.config, context.now);
        context.lease_grants.handle_probe_answer(config, now, answer, has_spare_cpu);
        if let Some(peer) = context.peers.get_mut(answer.from) {
            peer.handle_probe_answer(answer, has_spare_cpu);
        }
    }

    /// Probes the holders whose heartbeats are overdue, and the log thread if its sync is.
    pub(super) fn probe_late_threads(&mut self) {
        let context = &mut self.context;
        context.lease_grants.take_due_probes(&context.config, context.now, &mut self.probes);
        if context.is_sync_late() && self.next_log_probe_at <= context.now {
            self.next_log_probe_at = context.now + context.config.heartbeat_interval;
            self.probes.push(context.satellite);
        }
    }
}
