//! The engine's interface for standby copies: `standby/mod.rs`.

use std::time::Duration;

use zimra_protocol::admin::StandbyStatus;
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

use super::Engine;
use crate::message::{GroupMessage, VoteKind, VoteRequest};
use crate::replica::Replica;
use crate::standby::{StandbyCheckpoint, StandbyContent, StandbyMessage, StandbyPolicy};

impl<M: StateMachine> Engine<M> {
    /// Makes the holder of each group whose state needs a standby copy feed one.
    pub fn set_standby_policy(&mut self, policy: StandbyPolicy) {
        self.context.standby_policy = Some(policy);
    }

    /// Describes the local standby copies.
    pub fn list_standby_copies(&self, now: MonotonicTime) -> impl Iterator<Item = StandbyStatus> {
        self.standby_store.list_copies(now)
    }

    /// Returns the local standby copy of `group`.
    pub fn get_standby_content(&self, group: GroupId) -> Option<&StandbyContent> {
        self.standby_store.get_content(group.to_standby_key())
    }

    /// Returns for how long no standby has confirmed the commits of a held group, within this lease.
    pub fn measure_standby_lag(&self, now: MonotonicTime, group: GroupId) -> Option<Duration> {
        self.replicas.get(&group)?.measure_standby_lag(now)
    }

    /// Ships the commits of a held `group` up to `index` without waiting for the interval. Returns `true`
    /// while a standby that answers has yet to sync them. [`Event::StandbyAnswered`](crate::Event::StandbyAnswered)
    /// then follows, unless that standby fails or the lease ends.
    pub fn request_standby_sync(&mut self, now: MonotonicTime, group: GroupId, index: u64) -> bool {
        self.set_time(now);
        self.update_replica(group, |it, context| it.request_standby_sync(context, index))
            == Some(true)
    }

    /// Answers an [`Event::CompactionRequired`](crate::Event::CompactionRequired), with `None` if it failed.
    pub fn finish_compaction(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        checkpoint: Option<StandbyCheckpoint>,
    ) {
        self.set_time(now);
        self.standby_store.finish_compaction(&mut self.context, group.to_standby_key(), checkpoint);
    }

    /// Gives `group` a replica with `state`, whose encoding is `checkpoint`, unless it has a newer one
    /// or a holder. Only [`Self::force_recovery`] can make that replica the holder.
    pub fn restore_replica(
        &mut self,
        now: MonotonicTime,
        group: GroupId,
        state: M,
        checkpoint: StandbyCheckpoint,
    ) {
        self.set_time(now);
        if !self.replicas.contains_key(&group) {
            let tombstone = self.context.tombstones.get(group).cloned().unwrap_or_default();
            let first_index = checkpoint.header.position.index;
            let replica = Replica::create_learner(&mut self.context, group, tombstone, first_index);
            self.insert_replica(group, replica);
        }
        self.update_replica(group, |it, context| it.restore_state(context, state, checkpoint));
    }

    /// Tells the sender of `request` if the local copy of `group` has a commit that its log lacks.
    pub(super) fn report_newer_copy(
        &mut self,
        to: SatelliteId,
        group: GroupId,
        request: &VoteRequest,
    ) {
        if request.kind == VoteKind::PreVote
            && self.context.slots.get_release() >= 7
            && let Some(position) =
                self.get_standby_content(group).map(StandbyContent::get_position)
            && position > request.last
        {
            self.context.outbox.send_to_group(to, group, GroupMessage::StandbyPosition(position));
        }
    }

    pub(super) fn handle_standby_message(
        &mut self,
        from: SatelliteId,
        key: GroupId,
        message: GroupMessage,
    ) {
        let Self { standby_store, context, .. } = self;
        match message {
            GroupMessage::Standby(StandbyMessage::Receipt(receipt)) => {
                self.update_replica(key.to_copied_group(), |replica, context| {
                    replica.handle_receipt(context, from, receipt);
                });
            }
            GroupMessage::Standby(message) => {
                standby_store.handle_message(context, from, key, message);
            }
            GroupMessage::Stream(message) => {
                standby_store.handle_stream_message(context, from, key, message);
            }
            _ => {}
        }
    }
}
