//! Routes received messages and disk completions to replicas, and answers for groups without one.

use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::codec::DecodeError;
use zimra_protocol::prefetch::process_in_batches;
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

use super::Engine;
use crate::disk::Completion;
use crate::log::{Position, Term};
use crate::message::{
    self, Append, DiskStatus, GroupMessage, HeartbeatResponse, Message, Notice, Sender,
    StreamOutcome, VoteKind, VoteRequest, VoteResponse,
};
use crate::peers::GRACE_FACTOR;
use crate::record::validate_entries;
use crate::replica::Replica;
use crate::tombstones::Tombstone;
use crate::{Event, Health};

impl<M: StateMachine> Engine<M> {
    /// Processes a frame from the engine on `from`. Frames may be lost, duplicated, delayed or
    /// reordered. An invalid frame has no effect. Returns the sender's health, if the frame has it.
    pub fn handle_message(
        &mut self,
        now: MonotonicTime,
        from: SatelliteId,
        frame: Bytes,
    ) -> Result<Option<Health>, DecodeError> {
        self.set_time(now);
        let (incarnation, mut messages) = message::decode_frame(&frame)?;
        for message in &messages {
            if let Message::Group(group, GroupMessage::Append(append)) = message {
                validate_entries::<M>(*group, &append.entries)?;
            }
        }
        let sender = Sender { satellite: from, incarnation };
        if let Some(peer) = self.context.peers.get_mut(from) {
            peer.last_frame_at = self.context.now;
        }
        if !self.context.is_on_own_host(from) {
            self.context.other_host_frame_at = Some(self.context.now);
        }
        let mut report = None;
        process_in_batches(self, &mut messages, Self::prefetch_messages, |engine, message| {
            match message {
                Message::Heartbeat { sent_at, grace_period_ms, health, notices } => {
                    report = Some(health);
                    engine.handle_heartbeat(sender, sent_at, grace_period_ms, notices);
                }
                Message::DiskProbeRequest => engine.context.probe_idle_disk(true),
                Message::HeartbeatResponse(response) => {
                    report = Some(response.health);
                    engine.handle_heartbeat_response(from, response);
                }
                Message::ConfirmationRequest { id } => {
                    engine.answer_confirmation_request(sender, id)
                }
                Message::ConfirmationResponse { incarnation, id, epoch } => {
                    if incarnation == engine.context.outbox.get_incarnation() {
                        engine.handle_confirmation_response(from, id, epoch);
                    }
                }
                Message::Group(group, message) => {
                    engine.handle_group_message(sender, group, message)
                }
            }
        });
        Ok(report)
    }

    /// Reports that the batch with `batch_number`, and all earlier ones, are durable.
    pub fn handle_synced(&mut self, now: MonotonicTime, batch_number: u64) {
        self.set_time(now);
        self.context.disk.has_failed &= self.context.is_disk_stalled();
        while let Some(mut completions) = self.context.disk.pop_synced(batch_number) {
            let prefetch = Self::prefetch_completions;
            process_in_batches(self, &mut completions, prefetch, Self::handle_completion);
        }
    }

    fn handle_completion(&mut self, completion: Completion) {
        match completion {
            Completion::Send { to, group, message } => {
                self.context.outbox.send_to_group(to, group, message);
            }
            Completion::AcknowledgeLocally { group, last } => {
                self.update_replica(group, |replica, context| {
                    replica.handle_local_sync(context, last);
                });
            }
        }
    }

    fn handle_heartbeat(
        &mut self,
        sender: Sender,
        sent_at: MonotonicTime,
        grace_period_ms: u16,
        mut notices: Vec<(GroupId, Notice)>,
    ) {
        let context = &mut self.context;
        let grace_period = Duration::from_millis(grace_period_ms.into());
        let config = &context.config;
        let duration = config.election_timeout + config.get_granted_grace(grace_period);
        let extension = config.get_failure_timeout(grace_period) - duration;
        let response = HeartbeatResponse {
            incarnation: sender.incarnation,
            sent_at,
            answered_at: context.now,
            epoch: context.lease_grants.renew(config, context.now, sender, duration),
            grace_period_ms,
            disk: DiskStatus::new(context.is_disk_stalled(), context.disk.get_synced_number()),
            health: context.peers.local_health,
            is_accepting_replicas: context.is_accepting_replicas && !context.disk.has_failed,
        };
        context.lease_grants.set_grace(sender, extension, grace_period / GRACE_FACTOR);
        context.outbox.send(sender.satellite, &Message::HeartbeatResponse(response));
        process_in_batches(
            self,
            &mut notices,
            Self::prefetch_notices,
            |engine, (group, notice)| {
                engine.update_replica(group, |replica, context| {
                    replica.handle_notice(context, sender, notice);
                });
            },
        );
        self.context.probe_idle_disk(false);
    }

    fn handle_heartbeat_response(&mut self, from: SatelliteId, response: HeartbeatResponse) {
        let context = &mut self.context;
        let Some(peer) = context.peers.get_mut(from) else { return };
        if response.incarnation != context.outbox.get_incarnation() {
            return;
        }
        let (was_suspected, availability) = (peer.is_suspected(), peer.get_availability());
        let synced_number = context.disk.get_synced_number();
        let has_recovered =
            peer.handle_response(&context.config, context.now, response, synced_number);
        let has_suspicion_changed =
            (was_suspected || peer.is_suspected()) && peer.get_availability() != availability;
        if response.disk.is_stalled() {
            context.probe_idle_disk(!was_suspected);
        }
        if has_suspicion_changed {
            context.emit(Event::SuspicionChanged { satellite: from });
        }
        if has_recovered || has_suspicion_changed {
            self.wake_leaders_of(from);
        }
    }

    fn answer_confirmation_request(&mut self, sender: Sender, id: u64) {
        let (incarnation, epoch) =
            (sender.incarnation, self.context.lease_grants.get_epoch(sender));
        let response = Message::ConfirmationResponse { incarnation, id, epoch };
        self.context.outbox.send(sender.satellite, &response);
    }

    fn handle_group_message(&mut self, sender: Sender, group: GroupId, message: GroupMessage) {
        let from = sender.satellite;
        let needs_disk = matches!(
            message,
            GroupMessage::Append(_)
                | GroupMessage::VoteRequest(_)
                | GroupMessage::Stream(_)
                | GroupMessage::Standby(_)
                | GroupMessage::RecordTerm { .. }
                | GroupMessage::VoterAnnouncement { .. }
        );
        // Senders retransmit. Dropping their requests bounds what queues up behind a stalled disk.
        if needs_disk && self.context.disk.is_full() {
            return;
        }
        if let GroupMessage::StreamResponse { stream_id, outcome } = message {
            let now = self.context.now;
            let is_stalled = self.context.peers.get(from).is_some_and(|it| it.is_disk_stalled());
            return self
                .context
                .checkpoint_sender
                .handle_response(now, stream_id, outcome, is_stalled);
        }
        if group.is_standby_key() {
            return self.handle_standby_message(from, group, message);
        }
        if let GroupMessage::VoteRequest(request) = &message {
            self.report_newer_copy(from, group, request);
        }
        if !self.replicas.contains_key(&group) {
            return self.handle_without_replica(sender, group, message);
        }
        self.update_replica(group, |replica, context| match message {
            GroupMessage::Append(append) => replica.handle_append(context, sender, append),
            GroupMessage::AppendResponse(response) => {
                replica.handle_append_response(context, from, response);
            }
            GroupMessage::NoReplica { term } => replica.handle_no_replica(context, from, term),
            GroupMessage::StaleTerm { term } => replica.handle_stale_term(context, term),
            GroupMessage::VoteRequest(request) => {
                replica.handle_vote_request(context, from, request);
            }
            GroupMessage::VoteResponse { candidate, response } => {
                replica.handle_vote_response(context, from, candidate, response);
            }
            GroupMessage::Transfer(transfer) => replica.handle_transfer(context, from, transfer),
            GroupMessage::Stream(message) => replica.handle_stream_message(context, from, message),
            GroupMessage::StreamResponse { .. } | GroupMessage::Standby(_) => {}
            GroupMessage::LeaseQuery { term } => replica.handle_lease_query(context, from, term),
            GroupMessage::LeaseEnded { term } => replica.handle_resignation(context, term),
            GroupMessage::Conflict { history } => replica.handle_conflict(context, history),
            GroupMessage::RecordTerm { term } => replica.handle_record_term(context, from, term),
            GroupMessage::TermRecorded { term } => replica.handle_term_recorded(from, term),
            GroupMessage::HistoryQuery => replica.handle_history_query(context, from),
            GroupMessage::HistoryReply { history, is_live } => {
                replica.handle_history_reply(context, history, is_live);
            }
            GroupMessage::UnmarkedPosition(position) => replica.handle_unmarked_position(position),
            GroupMessage::StandbyPosition(position) => replica.handle_standby_position(position),
            GroupMessage::AnnouncementRequest => replica.announce_voters(context, &[from]),
            GroupMessage::VoterAnnouncement { history } => {
                replica.handle_voter_announcement(context, &history)
            }
        });
    }

    fn handle_without_replica(&mut self, sender: Sender, group: GroupId, message: GroupMessage) {
        let tombstone = self.context.tombstones.get(group).cloned().unwrap_or_default();
        let response = match message {
            GroupMessage::Append(append) if append.term < tombstone.term => {
                GroupMessage::StaleTerm { term: tombstone.term }
            }
            GroupMessage::Append(append)
                if append.commit.position.conflicts_with(tombstone.history.get_position()) =>
            {
                GroupMessage::Conflict { history: tombstone.history }
            }
            GroupMessage::Append(append) if append.may_create => {
                return self.create_learner(sender, group, tombstone, append);
            }
            GroupMessage::Append(append) => GroupMessage::NoReplica { term: append.term },
            GroupMessage::VoteRequest(request) => {
                return self.vote_as_tombstone(sender.satellite, group, tombstone, request);
            }
            GroupMessage::Stream(message) => GroupMessage::StreamResponse {
                stream_id: message.stream_id,
                outcome: StreamOutcome::Refused,
            },
            GroupMessage::LeaseQuery { term } => GroupMessage::LeaseEnded { term },
            GroupMessage::HistoryQuery => {
                GroupMessage::HistoryReply { history: tombstone.history, is_live: false }
            }
            GroupMessage::RecordTerm { term } => {
                let message = GroupMessage::TermRecorded { term };
                return self.answer_after_recording(
                    sender.satellite,
                    group,
                    tombstone,
                    term,
                    message,
                );
            }
            GroupMessage::VoterAnnouncement { history } => {
                return self.record_voters(group, tombstone, history);
            }
            _ => return,
        };
        self.context.outbox.send_to_group(sender.satellite, group, response);
    }

    /// Creates a replica, unless `append` was sent before the previous one retired.
    fn create_learner(
        &mut self,
        sender: Sender,
        group: GroupId,
        tombstone: Tombstone,
        append: Append,
    ) {
        let leader_position = Position { term: append.term, index: append.commit.position.index };
        if tombstone.history.is_covered_by(leader_position) {
            let mut replica =
                Replica::create_learner(&mut self.context, group, tombstone, leader_position.index);
            replica.handle_append(&mut self.context, sender, append);
            self.insert_replica(group, replica);
        }
    }

    /// Answers a vote request without a replica. The vote counts only toward a recovery.
    fn vote_as_tombstone(
        &mut self,
        to: SatelliteId,
        group: GroupId,
        tombstone: Tombstone,
        request: VoteRequest,
    ) {
        let min_term = tombstone.term.max(tombstone.skipped_term) + 1;
        let is_covered = tombstone.history.is_covered_by(request.last)
            && !request.last.conflicts_with(tombstone.history.get_position());
        let is_granted = match request.kind {
            VoteKind::PreVote => is_covered,
            VoteKind::Forced => true,
            VoteKind::Vote(term) => is_covered && term >= min_term,
        };
        let response = VoteResponse {
            kind: request.kind,
            is_granted,
            replica: None,
            term: tombstone.term,
            min_term,
            history: tombstone.history.clone(),
            slot_digest: self.context.slots.get_digest(),
        };
        let message = GroupMessage::VoteResponse { candidate: request.candidate, response };
        if let (VoteKind::Vote(term), true) = (request.kind, is_granted) {
            self.answer_after_recording(to, group, tombstone, term, message);
        } else {
            self.context.outbox.send_to_group(to, group, message);
        }
    }

    /// Raises the term of `tombstone` to `term`, and sends `message` once that is synced.
    fn answer_after_recording(
        &mut self,
        to: SatelliteId,
        group: GroupId,
        tombstone: Tombstone,
        term: Term,
        message: GroupMessage,
    ) {
        let context = &mut self.context;
        context.raise_tombstone_term(group, tombstone, term);
        context.send_after_sync(context.disk.get_newest_number(), to, group, message);
    }
}
