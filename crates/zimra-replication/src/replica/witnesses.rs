//! Asks the satellites outside a membership whether the group has left it.
//!
//! A recovery election is safe while at most one satellite of the membership has forgotten the entry
//! that superseded it. But nothing repairs a lost tombstone, so a satellite that knows nothing may
//! have lost it long ago, and another disk may have been rolled back since. The three voters of a
//! newer membership can be anywhere, so the candidate asks every satellite, and continues only when
//! those that have not answered cannot include all that know of such a membership.

use std::collections::BTreeSet;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use crate::context::Context;
use crate::membership::Membership;

pub(super) struct Witnesses {
    unanswered: BTreeSet<SatelliteId>,
    /// Answers are not used after this time, because the group may have moved since.
    expires_at: MonotonicTime,
}

impl Witnesses {
    pub(super) fn new<M: StateMachine>(context: &Context<M>, membership: &Membership) -> Self {
        let satellites = (0..=u16::MAX).take(context.hosts.len()).map(SatelliteId);
        Self {
            unanswered: satellites.filter(|&it| !membership.contains_satellite(it)).collect(),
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
