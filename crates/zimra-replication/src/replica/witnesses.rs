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

use std::collections::BTreeSet;

use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

use crate::context::Context;
use crate::membership::Membership;

const MAX_WITNESS_COUNT: usize = 128;

pub(super) struct Witnesses {
    unanswered: BTreeSet<SatelliteId>,
    /// Answers are not used after this time, because the group may have moved since.
    expires_at: MonotonicTime,
}

impl Witnesses {
    pub(super) fn new<M: StateMachine>(
        context: &Context<M>,
        group: GroupId,
        membership: &Membership,
    ) -> Self {
        let mut satellites = Vec::from_iter(context.list_satellites());
        satellites.retain(|&satellite| !membership.contains_satellite(satellite));
        (context.sort_witnesses)(group, &membership.list_satellites(), &mut satellites);
        Self {
            unanswered: satellites.into_iter().take(MAX_WITNESS_COUNT).collect(),
            expires_at: context.now + context.config.orphan_timeout,
        }
    }

    pub(super) fn record_answer(&mut self, from: SatelliteId) {
        self.unanswered.remove(&from);
    }

    pub(super) fn list_unanswered(&self) -> Vec<SatelliteId> {
        self.unanswered.iter().copied().collect()
    }

    pub(super) fn is_expired(&self, now: MonotonicTime) -> bool {
        self.expires_at <= now
    }

    /// Returns whether at most one satellite, or one of three or more hosts, has not answered.
    pub(super) fn has_enough_answers<M: StateMachine>(&self, context: &Context<M>) -> bool {
        let mut hosts = self.unanswered.iter().map(|it| context.hosts.get(usize::from(it.0)));
        let first_host = hosts.next();
        self.unanswered.len() <= 1
            || (context.has_three_hosts() && hosts.all(|host| Some(host) == first_host))
    }
}
