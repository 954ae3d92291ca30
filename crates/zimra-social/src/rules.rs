//! [`Rules`]: which release's behaviour a command has.
//!
//! Safety argument: replicas replay from different checkpoints, and users already hold the results.
//! So for a given state and command, the outcome and the next checkpoint never change. A release
//! that changes either adds a variant, tests it in each changed branch, and keeps the old branch. The
//! variant changes only by a logged command, at the same position on every replica.

use serde::{Deserialize, Serialize};

use crate::{AdvanceClock, CellState, Command, Effects, Outcome, TypedRequest, accounts};

/// The behaviour of commands, named after the release that introduced it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rules {
    /// Until the first [`AdvanceClock`]. It also covers the earlier releases.
    V0_3,
    /// Until the first [`SetRules`].
    V0_4,
    /// After a [`SetRules`] with this variant.
    V0_5,
    /// After a [`SetRules`] with this variant.
    V0_6,
    /// After a [`SetRules`] with this variant.
    V0_7,
}

impl Rules {
    /// The newest rules.
    pub const CURRENT: Self = Self::V0_7;

    /// Returns the rules that a holder sets once the cluster may use the formats of `release`.
    pub fn from_release(release: u32) -> Self {
        match release {
            ..7 => Self::V0_6,
            7.. => Self::V0_7,
        }
    }
}

/// Raises the [`Rules`] of a cell, and converts its state to them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SetRules(pub Rules);

impl From<SetRules> for Command {
    fn from(command: SetRules) -> Self {
        Self::SetRules(command)
    }
}

impl TypedRequest<Command, Outcome> for SetRules {
    type Output = ();

    fn extract_output(outcome: Outcome) -> Option<()> {
        matches!(outcome, Outcome::RulesSet).then_some(())
    }
}

/// Runs the migration of every version that the cell passes, in ascending order. Each runs under its
/// own rules, so a cell that skips a release gets the state of one that did not.
pub(crate) fn set_rules(state: &mut CellState, SetRules(target): SetRules, effects: &mut Effects) {
    crate::clock::advance_clock(state, AdvanceClock(state.clock.get_time()));
    while state.clock.get_rules() < target {
        let (rules, migrate): (_, fn(&mut CellState, &mut Effects)) = match state.clock.get_rules()
        {
            Rules::V0_3 => unreachable!("a running clock implies the rules of 0.4.0"),
            Rules::V0_4 => (Rules::V0_5, migrate_to_v0_5),
            Rules::V0_5 => (Rules::V0_6, migrate_to_v0_6),
            Rules::V0_6 => (Rules::V0_7, migrate_to_v0_7),
            Rules::V0_7 => unreachable!("no rules follow the current ones"),
        };
        state.clock.rules = Some(rules);
        migrate(state, effects);
    }
}

fn migrate_to_v0_5(state: &mut CellState, effects: &mut Effects) {
    accounts::restart_erasures(state, |_| true, effects);
    state.messaging.inboxes.require_recounts();
    crate::messaging::copy_feed_revisions(state);
    accounts::track_sign_ups(state);
    crate::recovery::complete_earlier_recovery(state);
}

fn migrate_to_v0_6(state: &mut CellState, effects: &mut Effects) {
    crate::messaging::migrate_suspensions(state, effects);
    crate::messaging::migrate_blocks(state, effects);
}

fn migrate_to_v0_7(state: &mut CellState, effects: &mut Effects) {
    state.accounts.convert_to_verifiers();
    state.earlier_recovery_count = Some(state.streams.gaps.count_recoveries()).filter(|&it| it > 0);
    if state.get_account_count() == 0 {
        state.streams.has_all_read_sequences = Some(true);
    } else {
        state.edit_windows.admit_undated_messages();
    }
    crate::messaging::migrate_inboxes(state, effects);
    crate::messaging::migrate_unconfirmed_members(state);
    crate::media::migrate_expiries(state);
    crate::file_effects::migrate_files(state);
}
