//! A replica's part in standby copies: as the leader it feeds them, and it can start from one.

use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::{Replica, RoleState};
use crate::Event;
use crate::context::Context;
use crate::record::Record;
use crate::standby::{Receipt, ShippingSource, StandbyCheckpoint};

impl<M: StateMachine> Replica<M> {
    pub(super) fn advance_shipping(&mut self, context: &mut Context<M>) -> Option<MonotonicTime> {
        let Self { role: RoleState::Leader(leader), state: Some(state), log, .. } = self else {
            return None;
        };
        let source = ShippingSource { group: self.group, log, commit: self.commit, state };
        leader.shipper.advance(context, &source)
    }

    pub(crate) fn handle_receipt(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        receipt: Receipt,
    ) {
        if let Self { role: RoleState::Leader(leader), state: Some(state), log, .. } = self {
            let source = ShippingSource { group: self.group, log, commit: self.commit, state };
            leader.shipper.handle_receipt(context, &source, from, receipt);
        }
    }

    pub(crate) fn request_standby_sync(&mut self, context: &Context<M>, index: u64) -> bool {
        let RoleState::Leader(leader) = &mut self.role else { return false };
        context.standby_policy.is_some()
            && self.state.as_ref().is_some_and(M::needs_standby)
            && leader.shipper.request_sync(context.now, index.min(self.commit.index))
    }

    pub(crate) fn measure_standby_lag(&self, now: MonotonicTime) -> Option<Duration> {
        let RoleState::Leader(leader) = &self.role else { return None };
        Some(leader.shipper.measure_lag(now))
    }

    /// Adopts `state`, whose encoding is `checkpoint`, unless this replica has a holder or a newer log.
    pub(crate) fn restore_state(
        &mut self,
        context: &mut Context<M>,
        state: M,
        StandbyCheckpoint { header, chunks }: StandbyCheckpoint,
    ) {
        let group = self.group;
        if !matches!(self.role, RoleState::Leaderless(_))
            || (self.state.is_some() && self.log.get_last() >= header.position)
        {
            return context.emit(Event::ReplicaRemoved { group, state });
        }
        self.cancel_installation(context);
        self.abandon_proposals(context, 0);
        self.raise_term(context, header.position.term);
        self.write_checkpoint_begin(context, Box::new(header.clone()));
        for chunk in chunks {
            self.write_record(context, &Record::CheckpointChunk(chunk));
        }
        self.complete_checkpoint(context, header, state);
        self.minority_suffix = None;
        self.become_leaderless(context);
    }
}
