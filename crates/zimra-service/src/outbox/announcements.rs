//! [`Announcements`]: paces the notices with which a recovered cell informs every other cell.
//!
//! A plane's recovery has millions of them, and each command with a new one visits the whole state of
//! its cell. So every destination has one *phase* in a period of bulk ticks, and all senders notify it
//! in that tick. It commits their notices together, and no tick has more than its share of the work.
//!
//! A receiver cannot refuse them, and one that times out costs several times as much. So a worker sends
//! only a *quota* in each tick, which shrinks while CPU time is short. The rest waits for another period.

use std::collections::BTreeMap;
use std::time::Duration;

use zimra_protocol::hash::hash_integer;
use zimra_protocol::{CellId, Timestamp};

use super::fair_queue::FirstAttempt;
use super::ticker::BULK_INTERVAL;

/// The ticks of one period. It is shorter than the age at which an outbox is unhealthy.
pub(super) const PHASE_COUNT: u64 = 20;
/// So few announcements do not wait for their phases.
const MAX_UNPACED_COUNT: usize = 256;
/// One phase of the full fleet's cells, for about ten recovered cells.
const MAX_QUOTA: usize = 8192;
/// The quota shrinks with the square of a longer queue delay.
const MAX_NORMAL_QUEUE_DELAY: Duration = Duration::from_millis(50);

/// Returns the announcements that all cells of a worker with `queue_delay` may send in one round.
pub(super) fn compute_quota(queue_delay: Duration) -> usize {
    let share = MAX_NORMAL_QUEUE_DELAY.div_duration_f32(queue_delay.max(MAX_NORMAL_QUEUE_DELAY));
    (MAX_QUOTA as f32 * share.powi(2)).ceil() as usize
}

/// The announcements of one cell that wait for their phases.
#[derive(Default)]
pub(super) struct Announcements {
    /// By phase and position.
    attempts: BTreeMap<(u64, u64), FirstAttempt>,
    /// The phase of the last call of `take_due_attempts` that left an attempt.
    last_phase: Option<u64>,
}

impl Announcements {
    pub(super) fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    pub(super) fn push_attempt(&mut self, destination: CellId, attempt: FirstAttempt) {
        let phase = hash_integer(destination.0.into()) % PHASE_COUNT;
        self.attempts.insert((phase, attempt.position), attempt);
    }

    /// Removes the attempts whose phases have begun since the last call, and subtracts them from `quota`.
    /// Those for one destination are in the order of their positions.
    pub(super) fn take_due_attempts(
        &mut self,
        now: Timestamp,
        quota: &mut usize,
    ) -> Vec<FirstAttempt> {
        if self.last_phase.is_none() && self.attempts.len() <= MAX_UNPACED_COUNT {
            return std::mem::take(&mut self.attempts).into_values().collect();
        }
        // A round starts near its tick, on either side.
        let tick = (now + BULK_INTERVAL / 2).0 / BULK_INTERVAL.as_micros() as u64;
        let phase = tick % PHASE_COUNT;
        let due_count =
            self.last_phase.map_or(1, |last| (phase + PHASE_COUNT - last) % PHASE_COUNT);
        let mut attempts = Vec::new();
        for due_phase in (0..due_count).map(|age| (phase + PHASE_COUNT - age) % PHASE_COUNT) {
            let entries = self.attempts.extract_if((due_phase, 0)..(due_phase + 1, 0), |_, _| true);
            attempts.extend(entries.take(*quota - attempts.len()).map(|(_, attempt)| attempt));
        }
        *quota -= attempts.len();
        self.last_phase = (!self.is_empty()).then_some(phase);
        attempts
    }
}
