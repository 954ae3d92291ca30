//! Asks the satellites outside a membership whether the group has left it.
//!
//! A recovery election is safe while at most one satellite of the membership has forgotten the entry
//! that superseded it. But nothing repairs a lost tombstone, so a satellite that knows nothing may
//! have lost it long ago, and another disk may have been rolled back since. The three voters of a
//! newer membership can be anywhere, so the candidate asks every satellite, and continues only when
//! those that have not answered cannot include all that know of such a membership.
//!
//! Connections between all pairs of a large constellation would exhaust its hosts. There the
//! candidate asks the `MAX_WITNESS_COUNT` satellites to which the group most likely moved.
//!
//! A forced recovery can supersede a membership without the knowledge of any of its satellites. So a
//! recovery on good disks asks too, but only where the group would be running, and for a limited time.
//! If no voter has survived, the operator may have stopped them all for a forced recovery. The
//! candidate then waits for so many arbiters that a recovery on the others is unlikely: see
//! `has_enough_arbiters`.
//!
//! Retired slots are not asked, because their disks are gone. A new satellite may have taken such a
//! slot and the group, so a witness counts only if it has the candidate's slot table.

use std::collections::BTreeSet;

use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

use crate::context::Context;
use crate::log::Position;
use crate::membership::{Membership, Satellites};

const MAX_WITNESS_COUNT: usize = 128;
/// The first candidates for the standby copy. A holder passes over one only while it is silent or draining.
const STANDBY_WITNESS_COUNT: usize = 3;
pub(super) const SCHEDULED_WITNESS_COUNT: usize = 12;

/// The answers that a recovery needs, in ascending order of strictness.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum WitnessQuorum {
    /// Those that the satellites nearest in the schedule give within `election_timeout`.
    Scheduled,
    /// The same, and those of enough arbiters however long they take.
    Arbiters,
    /// All but those of one satellite, or of one of three or more hosts.
    AllButOne,
    All,
}

pub(super) struct Witnesses {
    quorum: WitnessQuorum,
    unanswered: BTreeSet<SatelliteId>,
    started_at: MonotonicTime,
    slot_digest: u64,
    /// The answer of the engine's owner, which expires with those of the satellites.
    pub(super) recorded_position: Option<Position>,
}

impl Witnesses {
    pub(super) fn new<M: StateMachine>(
        context: &Context<M>,
        group: GroupId,
        membership: &Membership,
        quorum: WitnessQuorum,
    ) -> Self {
        let (members, count) = match quorum {
            WitnessQuorum::Scheduled | WitnessQuorum::Arbiters => {
                (Satellites::new(), SCHEDULED_WITNESS_COUNT)
            }
            _ => (membership.list_satellites(), MAX_WITNESS_COUNT),
        };
        let mut satellites = Vec::from_iter(context.list_satellites());
        let is_witness =
            |it: &SatelliteId| !membership.contains_satellite(*it) && !context.is_retired(*it);
        satellites.retain(is_witness);
        (context.sort_witnesses)(group, &members, &mut satellites);
        satellites.truncate(count);
        if quorum >= WitnessQuorum::Arbiters {
            satellites.extend(context.arbiters.iter().copied().filter(is_witness));
        }
        if let Some(policy) = &context.standby_policy {
            let standbys = (policy.list_candidates)(group, 0).into_iter().filter(is_witness);
            satellites.extend(standbys.take(STANDBY_WITNESS_COUNT));
        }
        let unanswered = satellites.into_iter().collect();
        Self {
            quorum,
            unanswered,
            started_at: context.now,
            slot_digest: context.slots.get_digest(),
            recorded_position: None,
        }
    }

    pub(super) fn record_answer(&mut self, from: SatelliteId) {
        self.unanswered.remove(&from);
    }

    pub(super) fn list_unanswered(&self) -> Vec<SatelliteId> {
        self.unanswered.iter().copied().collect()
    }

    pub(super) fn covers_quorum(&self, quorum: WitnessQuorum) -> bool {
        self.quorum >= quorum
    }

    /// Returns whether the group may have moved, or the slot table has changed, since the first answers.
    pub(super) fn is_expired<M: StateMachine>(&self, context: &Context<M>) -> bool {
        self.started_at + context.config.orphan_timeout <= context.now
            || self.slot_digest != context.slots.get_digest()
    }

    pub(super) fn has_enough_answers<M: StateMachine>(
        &self,
        context: &Context<M>,
        quorum: WitnessQuorum,
    ) -> bool {
        let mut hosts = self.unanswered.iter().map(|it| context.hosts.get(usize::from(it.0)));
        let Some(first_host) = hosts.next() else { return true };
        let has_timed_out = self.started_at + context.config.election_timeout <= context.now;
        match quorum {
            WitnessQuorum::Scheduled => has_timed_out,
            WitnessQuorum::Arbiters => has_timed_out && self.has_enough_arbiters(context),
            WitnessQuorum::AllButOne => {
                hosts.all(|host| host == first_host && context.has_three_hosts())
            }
            WitnessQuorum::All => false,
        }
    }

    /// Only a forced recovery that has reached none but the silent arbiters goes unnoticed. They may be
    /// those of one host, which must stop no restart, or a quarter, like the slots that may be vacant.
    /// On fewer than four hosts they may be half.
    fn has_enough_arbiters<M: StateMachine>(&self, context: &Context<M>) -> bool {
        let silent = context.arbiters.iter().filter(|it| self.unanswered.contains(it));
        let hosts = Vec::from_iter(silent.map(|it| context.hosts.get(usize::from(it.0))));
        let arbiter_count = context.count_active_arbiters();
        2 * hosts.len() <= arbiter_count
            && (4 * hosts.len() <= arbiter_count
                || hosts.iter().all(|host| *host == hosts[0])
                || !context.hosts.iter().any(|&host| host >= 3))
    }
}
