//! Tells satellites outside a group who its voters are, so that none keeps a replica for ever.
//!
//! A replica that missed its retirement asks the voters that it knows, which may never return. So it
//! also asks where the group should be now. Only a holder with a quorum answers, so this never removes
//! a replica from which a lost group could be recovered.

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::witnesses::SCHEDULED_WITNESS_COUNT;
use super::{Replica, RoleState};
use crate::context::Context;
use crate::message::GroupMessage;
use crate::tombstones::History;

impl<M: StateMachine> Replica<M> {
    /// Asks for an announcement after each `orphan_timeout` without a leader.
    pub(super) fn request_announcement(
        &mut self,
        context: &mut Context<M>,
    ) -> Option<MonotonicTime> {
        if !matches!(self.role, RoleState::Leaderless(_)) || self.state.is_none() {
            return None;
        }
        let timeout = context.config.orphan_timeout;
        if self.contacted_at.max(self.announcement_requested_at) + timeout <= context.now {
            self.announcement_requested_at = context.now;
            let mut satellites = Vec::from_iter(context.list_satellites());
            satellites.retain(|&it| it != self.member.satellite && !context.is_retired(it));
            (context.sort_witnesses)(self.group, &[], &mut satellites);
            for satellite in satellites.into_iter().take(SCHEDULED_WITNESS_COUNT) {
                context.outbox.send_to_group(
                    satellite,
                    self.group,
                    GroupMessage::AnnouncementRequest,
                );
            }
        }
        Some(self.contacted_at.max(self.announcement_requested_at) + timeout)
    }

    /// Removes this replica if the group has left it. It may lead a history that a forced recovery
    /// has abandoned, and must then stop serving.
    pub(crate) fn handle_voter_announcement(
        &mut self,
        context: &mut Context<M>,
        history: &History,
    ) {
        if history.get_position().term >= self.term {
            self.remove_if_superseded(history);
        }
        if self.is_removed() {
            self.become_leaderless(context);
        }
    }

    /// Sends the committed voters to those of `satellites` that have no part in the group.
    pub(crate) fn announce_voters(&self, context: &mut Context<M>, satellites: &[SatelliteId]) {
        let RoleState::Leader(leader) = &self.role else { return };
        if self.commit.term < self.term
            || self.commit < self.log.get_membership_position()
            || self.is_unconfirmed_leader(context)
        {
            return;
        }
        for &satellite in satellites {
            if satellite != self.member.satellite && leader.find_progress(satellite).is_none() {
                let message = GroupMessage::VoterAnnouncement { history: self.get_history() };
                context.outbox.send_to_group(satellite, self.group, message);
            }
        }
    }
}
