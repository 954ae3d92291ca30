//! [`CellClock`]: the time by which a cell's keys, refusals, changes and failed logins expire.
//!
//! Safety argument: each holder adds only what its own monotonic clock has counted since it took
//! the lease. So the cell's time never goes back and never gains on true time, whatever any wall
//! clock reads. Time that a holder did not commit is lost, which only postpones an expiry.

use serde::{Deserialize, Serialize};
use zimra_protocol::Timestamp;

use crate::{CellState, Command, Outcome, Rules, TypedRequest};

/// The time for which a cell has had a holder. It has no relation to the Unix epoch.
#[derive(Clone, Copy, Debug, Default)]
pub struct CellClock {
    /// It is 0 until the first [`AdvanceClock`].
    pub(crate) time_us: u64,
    /// The last [`crate::SetRules`]. It is here because the clock reaches every module.
    pub(crate) rules: Option<Rules>,
}

impl CellClock {
    /// Stands in frequent commands for a reading that a running clock ignores. It takes one byte,
    /// and expires nothing.
    pub const UNUSED_WALL_TIME: Timestamp = Timestamp(0);

    /// Returns the last committed time.
    pub fn get_time(self) -> Timestamp {
        Timestamp(self.time_us)
    }

    /// Returns `false` while the log has only commands of versions up to 0.3.0.
    pub fn is_running(self) -> bool {
        self.time_us > 0
    }

    /// Returns the rules by which the next command is applied.
    #[inline]
    pub fn get_rules(self) -> Rules {
        self.rules.unwrap_or(if self.is_running() { Rules::V0_4 } else { Rules::V0_3 })
    }

    /// Returns the time at which a command with the wall-clock reading `wall` takes effect. That
    /// reading counts only in the replay of a log that was written without this clock.
    #[inline]
    pub(crate) fn resolve_time(self, wall: Timestamp) -> Timestamp {
        if self.is_running() { self.get_time() } else { wall }
    }
}

/// Raises the [`CellClock`] to this time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AdvanceClock(pub Timestamp);

impl From<AdvanceClock> for Command {
    fn from(command: AdvanceClock) -> Self {
        Self::AdvanceClock(command)
    }
}

impl TypedRequest<Command, Outcome> for AdvanceClock {
    type Output = ();

    fn extract_output(outcome: Outcome) -> Option<()> {
        matches!(outcome, Outcome::ClockAdvanced).then_some(())
    }
}

pub(crate) fn advance_clock(state: &mut CellState, AdvanceClock(time): AdvanceClock) {
    if !state.clock.is_running() {
        crate::upgrade::upgrade_state(state);
    }
    state.clock.time_us = state.clock.time_us.max(time.0).max(1);
}
