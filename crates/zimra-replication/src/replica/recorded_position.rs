//! Compares the log of a recovery election with a position that is recorded outside the group.
//!
//! If every satellite that has had a later entry is lost, old disks of the voters look like good
//! ones, and no witness contradicts them. The engine's owner therefore records committed positions
//! elsewhere. The winner of an election has every committed entry, so a log that ends before such a
//! position shows a loss. The group then stays unavailable until a newer replica returns, or an
//! operator forces a recovery. A standby copy has only committed entries, so its position counts too.

use zimra_protocol::{GroupId, StateMachine};

use super::ballot::ElectionResult;
use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::Position;
use crate::{Defect, Event};

impl<M: StateMachine> Replica<M> {
    fn is_position_recorded(&self, context: &Context<M>) -> bool {
        context.records_cell_positions
            && !Defect::RecoverWithoutWitnesses.is_enabled()
            && matches!(self.group, GroupId::Cell { .. })
    }

    /// Asks the engine's owner for the recorded position if the pre-votes permit a recovery.
    pub(super) fn request_recorded_position(&self, context: &mut Context<M>) {
        if let RoleState::Leaderless(election) = &self.role
            && self.is_position_recorded(context)
            && election.witnesses.as_ref().is_some_and(|it| it.recorded_position.is_none())
            && let Some(ElectionResult::Recovery(_)) =
                election.pre_votes.count_votes(&self.log, self.member)
        {
            context.emit(Event::RecordedPositionRequired { group: self.group });
        }
    }

    pub(crate) fn handle_recorded_position(&mut self, context: &Context<M>, position: Position) {
        let (group, last) = (self.group, self.log.get_last());
        let RoleState::Leaderless(election) = &mut self.role else { return };
        let Some(witnesses) = &mut election.witnesses else { return };
        let position = election.missing_position.map_or(position, |it| it.max(position));
        witnesses.recorded_position = witnesses.recorded_position.max(Some(position));
        if position <= last {
            election.hasten_campaign(context);
        } else if election.missing_position.replace(position).is_some() {
            // The first answer may be the record of a candidate that has just won.
            tracing::error!(
                ?group,
                "the log ends at {last:?}, but {position:?} was committed: start a satellite with a \
                 newer replica, or run `zimra recover`"
            );
        }
    }

    pub(crate) fn handle_standby_position(&mut self, position: Position) {
        if let RoleState::Leaderless(election) = &mut self.role {
            election.standby_position = election.standby_position.max(position);
        }
    }

    pub(super) fn get_missing_position(&self) -> Option<Position> {
        let RoleState::Leaderless(election) = &self.role else { return None };
        // The log of a replica that cannot win may simply be outdated.
        let standby_position = Some(election.standby_position).filter(|it| {
            *it > self.log.get_last()
                && election.pre_votes.count_votes(&self.log, self.member).is_some()
        });
        election.missing_position.max(standby_position)
    }

    pub(super) fn has_recorded_position(&self, context: &Context<M>) -> bool {
        let RoleState::Leaderless(election) = &self.role else { return false };
        let position = election.witnesses.as_ref().and_then(|it| it.recorded_position);
        let position = position.map(|it| it.max(election.standby_position));
        !self.is_position_recorded(context) || position.is_some_and(|it| it <= self.log.get_last())
    }
}
