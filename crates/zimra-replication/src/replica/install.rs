//! Receiving a checkpoint.
//!
//! The new state is built beside the old one, which stays in force, in memory and on disk, until
//! the last part arrives. A checkpoint is accepted only if the log does not contain its position.
//! Whatever the log holds beyond that index then conflicts with a committed entry, so discarding
//! the log loses nothing that was or can be committed.

use bytes::Bytes;
use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::{Replica, RoleState};
use crate::Event;
use crate::checkpoint::receive_part;
use crate::context::Context;
use crate::log::Position;
use crate::message::{CheckpointHeader, GroupMessage, StreamMessage, StreamOutcome, StreamPart};
use crate::record::Record;

pub(super) struct Installation<M> {
    source: SatelliteId,
    stream_id: u64,
    header: CheckpointHeader,
    state: M,
    next_sequence: u64,
    received_at: MonotonicTime,
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn get_installing_position(&self) -> Option<Position> {
        self.installation.as_ref().map(|installation| installation.header.position)
    }

    pub(crate) fn handle_stream_message(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        message: StreamMessage,
    ) {
        let StreamMessage { stream_id, receiver, .. } = message;
        let mut expected_sequence = 0;
        if let Some(installation) = &mut self.installation
            && installation.stream_id == stream_id
        {
            installation.received_at = context.now;
            expected_sequence = installation.next_sequence;
        }
        let outcome = if receiver == self.member.replica {
            receive_part(message, expected_sequence, |part| match part {
                StreamPart::Begin(header) => {
                    self.begin_installation(context, from, stream_id, header)
                }
                StreamPart::Chunk(chunk) => self.install_chunk(context, chunk),
                StreamPart::End => self.finish_installation(context),
            })
        } else {
            StreamOutcome::Refused
        };
        self.send_after_sync(
            context,
            self.storage.last_batch_number,
            from,
            GroupMessage::StreamResponse { stream_id, outcome },
        );
    }

    fn begin_installation(
        &mut self,
        context: &mut Context<M>,
        source: SatelliteId,
        stream_id: u64,
        header: Box<CheckpointHeader>,
    ) -> bool {
        let position = header.position;
        let is_needed = self.get_history().is_covered_by(position)
            && !position.conflicts_with(self.get_committed_position())
            && (self.state.is_none() || !self.log.contains(position));
        let may_replace = self.installation.is_none() || self.get_lease().holder == Some(source);
        if !is_needed || !may_replace || self.is_leader() {
            return false;
        }
        self.cancel_installation(context);
        self.write_checkpoint_begin(context, header.clone());
        self.installation = Some(Box::new(Installation {
            source,
            stream_id,
            header: *header,
            state: M::new(self.group),
            next_sequence: 1,
            received_at: context.now,
        }));
        true
    }

    fn install_chunk(&mut self, context: &mut Context<M>, chunk: Bytes) -> bool {
        let Some(installation) = &mut self.installation else { return false };
        if let Err(error) = installation.state.load_chunk(&chunk) {
            // The sender keeps its state, and no voter is replaced by a replica without one.
            tracing::error!(group = ?self.group, %error, "refusing a checkpoint that does not decode");
            self.cancel_installation(context);
            return false;
        }
        installation.next_sequence += 1;
        self.write_record(context, &Record::CheckpointChunk(chunk));
        true
    }

    fn finish_installation(&mut self, context: &mut Context<M>) -> bool {
        let Some(installation) = self.installation.take() else { return false };
        self.abandon_proposals(context, 0);
        self.complete_checkpoint(context, installation.header, installation.state);
        if let RoleState::Follower { leader } = self.role {
            self.respond_to_leader(context, leader, self.term, Ok(self.commit));
        }
        true
    }

    /// Adopts `state`, all of whose chunks have been written.
    pub(super) fn complete_checkpoint(
        &mut self,
        context: &mut Context<M>,
        header: CheckpointHeader,
        state: M,
    ) {
        let group = self.group;
        self.write_checkpoint_end(context);
        if let Some(state) = self.replace_state(header, state) {
            context.emit(Event::ReplicaRemoved { group, state });
        }
        let checkpoint_bytes = self.storage.checkpoint_bytes;
        context.emit(Event::ReplicaInstalled { group, checkpoint_bytes });
    }

    pub(super) fn cancel_installation(&mut self, context: &mut Context<M>) {
        if let Some(installation) = self.installation.take() {
            context.emit(Event::ReplicaRemoved { group: self.group, state: installation.state });
        }
    }

    /// Discards a checkpoint whose stream has timed out, so that the leader sends another.
    pub(super) fn advance_installation(
        &mut self,
        context: &mut Context<M>,
    ) -> Option<MonotonicTime> {
        let installation = self.installation.as_ref()?;
        let timeout = match self.get_lease().holder {
            Some(holder) if holder != installation.source => 3 * context.config.election_timeout,
            _ => context.config.orphan_timeout,
        };
        let deadline = installation.received_at + timeout;
        if deadline <= context.now {
            self.cancel_installation(context);
            return None;
        }
        Some(deadline)
    }
}
