//! A leader's replication to one satellite.
//!
//! Messages are addressed to the satellite, and each response names the replica that gave it. What
//! a replica has acknowledged counts only for the voter with that replica's id.

use std::time::Duration;

use zimra_protocol::{GroupId, MonotonicTime, Priority, SatelliteId, StateMachine};

use super::send_window::SendWindow;
use crate::context::Context;
use crate::log::{Log, Position, Term};
use crate::membership::{Member, ReplicaId};
use crate::message::{
    Append, AppendResponse, Commit, Epoch, GroupMessage, Message, Notice, Rejection,
};
use crate::peers::Peers;

/// The size at which unsent entries stop waiting for others.
const FULL_BATCH_BYTES: u64 = 32 << 10;
/// The interval between probes of a replica that is waiting for a checkpoint.
const STAGING_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval between retransmissions to a silent satellite, while a commit waits.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(25);
/// Unacknowledged entries beyond this size are retransmitted only after a probe was rejected.
const MAX_RETRANSMISSION_BYTES: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Replicating,
    /// Waiting for a free checkpoint stream.
    Queued,
    /// Receiving the checkpoint at `index`, from this leader or an earlier one.
    Installing {
        index: u64,
    },
}

/// The leader's state, as far as replication to one satellite needs it.
pub(super) struct Source<'a> {
    pub(super) group: GroupId,
    pub(super) term: Term,
    pub(super) log: &'a Log,
    pub(super) commit: Commit,
}

pub(super) struct Progress {
    pub(super) satellite: SatelliteId,
    /// The replica that last answered.
    pub(super) replica: Option<ReplicaId>,
    /// Whether an earlier replica of the satellite has been forgotten.
    was_reset: bool,
    /// The index up to which `replica` has synced the leader's log.
    pub(super) match_index: u64,
    pub(super) sent_index: u64,
    window: SendWindow,
    mode: Mode,
    round: u32,
    /// The epoch of the grant under which `replica` follows this leader.
    pub(super) epoch: Option<Epoch>,
    /// The end of the grant in the transfer, if `replica` was the previous leader.
    transfer_grant_expires_at: MonotonicTime,
    /// The priority of its entries and probes. They yield to other traffic unless a commit or a
    /// transfer may wait for them.
    pub(super) priority: Priority,
    /// The previous leader has proposals up to this index, and needs to learn their commit at once.
    awaited_commit_index: Option<u64>,
    /// The commit index of the last notice or acknowledged append.
    announced_commit_index: u64,
    /// The highest index sent, and the commit index that first accompanied it. An acknowledgement does not
    /// show which transmission has arrived.
    carried_commit: (u64, u64),
    /// When the current wait for a response began. `None` makes the next probe immediate.
    waiting_since: Option<MonotonicTime>,
    /// The leader's last index at some time, until `replica` acknowledges it.
    lag_sample: Option<(u64, MonotonicTime)>,
    /// How long the previous `lag_sample` took.
    lag: Duration,
    retransmitted_at: MonotonicTime,
}

impl Progress {
    /// Returns the progress of a satellite that is presumed to have the log up to `sent_index`.
    pub(super) fn new(satellite: SatelliteId, sent_index: u64) -> Self {
        Self {
            satellite,
            replica: None,
            was_reset: false,
            match_index: 0,
            sent_index,
            window: SendWindow::default(),
            mode: Mode::Replicating,
            round: 0,
            epoch: None,
            transfer_grant_expires_at: MonotonicTime(0),
            priority: Priority::Control,
            awaited_commit_index: None,
            announced_commit_index: 0,
            carried_commit: (sent_index, 0),
            waiting_since: None,
            lag_sample: None,
            lag: Duration::MAX,
            retransmitted_at: MonotonicTime(0),
        }
    }

    /// Records what a transfer says about its sender, whose log ends at `sent_index`.
    pub(super) fn set_predecessor(
        &mut self,
        replica: ReplicaId,
        synced_index: u64,
        grant_expires_at: MonotonicTime,
    ) {
        self.replica = Some(replica);
        self.match_index = synced_index.min(self.sent_index);
        self.transfer_grant_expires_at = grant_expires_at;
        self.awaited_commit_index = Some(self.sent_index);
    }

    pub(super) fn is_predecessor(&self) -> bool {
        self.transfer_grant_expires_at > MonotonicTime(0)
    }

    pub(super) fn get_member(&self) -> Option<Member> {
        self.replica.map(|replica| Member { satellite: self.satellite, replica })
    }

    /// Returns whether the satellite has lost `replica`, as it does in a restart, or may have
    /// because it has not answered since its grant was interrupted.
    pub(super) fn may_have_lost_replica(&self, peers: &Peers, replica: ReplicaId) -> bool {
        let is_interrupted = self.epoch.is_some()
            && peers.get(self.satellite).is_some_and(|peer| !peer.has_epoch(self.epoch));
        is_interrupted || self.has_lost_replica(replica)
    }

    pub(super) fn has_lost_replica(&self, replica: ReplicaId) -> bool {
        self.replica.map_or(self.was_reset, |current| current != replica)
    }

    pub(super) fn has_grant(&self, peers: &Peers, now: MonotonicTime) -> bool {
        now < self.transfer_grant_expires_at
            || peers.get(self.satellite).is_some_and(|peer| peer.has_grant(now, self.epoch))
    }

    /// Returns the newest confirmation request that was answered under the replica's grant.
    pub(super) fn get_confirmed_id(&self, peers: &Peers) -> Option<u64> {
        peers.get(self.satellite)?.confirmation.get_answered_id(self.epoch?)
    }

    /// Returns the index up to which this satellite needs no entries.
    pub(super) fn get_unneeded_index(&self) -> u64 {
        match self.mode {
            Mode::Replicating => self.match_index,
            Mode::Queued => u64::MAX,
            Mode::Installing { index } => index,
        }
    }

    /// Returns whether the replica could vote or lead without delaying writes or reads. Under load
    /// a distant replica never reaches the commit index, so a steady short lag also qualifies.
    pub(super) fn is_caught_up<M: StateMachine>(
        &self,
        context: &Context<M>,
        commit_index: u64,
    ) -> bool {
        context.peers.get(self.satellite).is_some_and(|peer| {
            let max_lag = peer.get_response_timeout(&context.config);
            peer.is_responsive(&context.config, context.now)
                && self.has_lag_within(context, commit_index, max_lag)
        })
    }

    /// Returns whether the replica could vote, although writes that wait for it may be slow.
    pub(super) fn is_replicating<M: StateMachine>(
        &self,
        context: &Context<M>,
        commit_index: u64,
    ) -> bool {
        let peer = context.peers.get(self.satellite);
        peer.is_some_and(|peer| peer.is_reachable() && !peer.is_disk_stalled())
            && self.has_lag_within(context, commit_index, context.config.proposal_timeout)
    }

    fn has_lag_within<M: StateMachine>(
        &self,
        context: &Context<M>,
        commit_index: u64,
        max_lag: Duration,
    ) -> bool {
        let current_lag = self.lag_sample.map_or(Duration::ZERO, |(_, since)| context.now - since);
        let peer = context.peers.get(self.satellite);
        self.mode == Mode::Replicating
            && peer.is_some_and(|peer| peer.has_grant(context.now, self.epoch))
            && (self.match_index >= commit_index || self.lag.max(current_lag) <= max_lag)
    }

    pub(super) fn is_installing(&self) -> bool {
        matches!(self.mode, Mode::Installing { .. })
    }

    /// Forgets the replica, because the satellite now has another one or none.
    pub(super) fn reset<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        group: GroupId,
        log: &Log,
    ) {
        context.checkpoint_sender.cancel_stream(group, self.satellite);
        *self = Self {
            round: self.round,
            was_reset: true,
            ..Self::new(self.satellite, log.get_last().index)
        };
    }

    pub(super) fn handle_response<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        group: GroupId,
        log: &Log,
        response: AppendResponse,
    ) {
        if self.replica.is_some_and(|replica| replica != response.replica) {
            self.reset(context, group, log);
        }
        self.replica = Some(response.replica);
        // The replica has ignored any commit notice that arrived between its two grants.
        if self.epoch.replace(response.epoch).is_some_and(|epoch| epoch != response.epoch) {
            self.announced_commit_index = 0;
        }
        match response.outcome {
            Ok(last) if log.contains(last) => {
                let size_bytes = (log.count_bytes_after(self.match_index))
                    .saturating_sub(log.count_bytes_after(last.index));
                if let Some(peer) = context.peers.get(self.satellite).filter(|_| size_bytes > 0) {
                    let timeout = peer.get_response_timeout(&context.config);
                    let is_link_idle = peer.is_responsive(&context.config, context.now)
                        && peer.get_smoothed_round_trip(&context.config, context.now).is_some_and(
                            |it| {
                                it < peer.get_round_trip() + context.config.max_replication_lag / 4
                            },
                        );
                    self.window.record_acknowledgement(
                        context.now,
                        size_bytes,
                        timeout,
                        is_link_idle,
                    );
                }
                self.handle_acknowledgement(context.now, log, last);
            }
            Err(rejection) if rejection.round == self.round => {
                self.handle_rejection(context, group, log, &rejection);
            }
            Ok(_) | Err(_) => {}
        }
    }

    fn handle_acknowledgement(&mut self, now: MonotonicTime, log: &Log, last: Position) {
        if self.mode != Mode::Replicating {
            self.rewind(last.index);
        }
        if last.index > self.match_index {
            self.match_index = last.index;
            self.sent_index = self.sent_index.max(last.index);
            self.waiting_since = Some(now);
        }
        let (carrier_index, commit_index) = self.carried_commit;
        if last.index == carrier_index {
            self.announced_commit_index =
                self.announced_commit_index.max(commit_index.min(last.index));
        }
        if let Some((_, since)) = self.lag_sample.take_if(|(index, _)| *index <= last.index) {
            self.lag = now - since;
            let last_index = log.get_last().index;
            self.lag_sample = (self.match_index < last_index).then_some((last_index, now));
        }
    }

    fn rewind(&mut self, sent_index: u64) {
        self.mode = Mode::Replicating;
        self.round = self.round.wrapping_add(1);
        self.sent_index = sent_index.max(self.match_index);
        self.announced_commit_index = 0;
        self.waiting_since = None;
    }

    fn handle_rejection<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        group: GroupId,
        log: &Log,
        rejection: &Rejection,
    ) {
        let start_index = log.get_start().index;
        if let Some(positions @ [last, _]) = rejection.positions {
            if let Some(common) = positions.into_iter().find(|&position| log.contains(position)) {
                return self.rewind(common.index);
            }
            // The logs may still agree at an entry between the two positions.
            if self.mode == Mode::Replicating
                && last.index.min(rejection.previous_index) > start_index
            {
                return self.rewind(start_index);
            }
        }
        let has_stream = context.checkpoint_sender.has_stream(group, self.satellite);
        match (self.mode, rejection.installing) {
            (Mode::Installing { index }, _) if has_stream && index >= start_index => {}
            (_, Some(position)) if log.contains(position) => {
                self.mode = Mode::Installing { index: position.index };
            }
            (Mode::Queued, _) => {}
            _ => {
                self.mode = Mode::Queued;
                context.checkpoint_sender.cancel_stream(group, self.satellite);
                context.checkpoint_sender.enqueue(group, self.satellite);
            }
        }
    }

    /// Returns the receiver of a checkpoint at `index`, if the satellite still waits for one.
    pub(super) fn begin_checkpoint(&mut self, index: u64) -> Option<Member> {
        let receiver = self.get_member().filter(|_| self.mode == Mode::Queued)?;
        self.mode = Mode::Installing { index };
        Some(receiver)
    }

    pub(super) fn has_full_batch(&self, log: &Log) -> bool {
        log.count_bytes_after(self.sent_index) >= FULL_BATCH_BYTES
    }

    /// Sends the new entries that the window allows.
    pub(super) fn send_entries<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &Source<'_>,
    ) {
        let log = source.log;
        let last_index = log.get_last().index;
        // If entries were compacted before they were sent, the rejection leads to a checkpoint.
        self.sent_index = self.sent_index.max(log.get_start().index);
        while self.mode == Mode::Replicating
            && self.sent_index < last_index
            && log.count_bytes_after(self.match_index) - log.count_bytes_after(self.sent_index)
                < self.window.get_size_bytes()
            && context.peers.is_reachable(self.satellite)
        {
            if self.match_index == self.sent_index {
                self.waiting_since = Some(context.now);
            }
            self.lag_sample.get_or_insert((last_index, context.now));
            self.send_append(context, source, true);
            if self.sent_index > self.carried_commit.0 {
                self.carried_commit = (self.sent_index, source.commit.position.index);
            }
        }
    }

    fn may_retransmit(&self, log: &Log) -> bool {
        self.mode == Mode::Replicating
            && self.match_index >= log.get_start().index.max(1)
            && log.count_bytes_after(self.match_index) <= MAX_RETRANSMISSION_BYTES
    }

    /// Repeats the unacknowledged entries, unless they are too large.
    pub(super) fn retransmit_entries<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &Source<'_>,
    ) {
        if self.may_retransmit(source.log) {
            (self.sent_index, self.retransmitted_at) = (self.match_index, context.now);
            self.send_entries(context, source);
        }
    }

    /// Repeats the unacknowledged entries while the satellite sends no frame at all, and returns
    /// when to do so again. The first frame that passes a repaired route then completes the commit,
    /// without the wait for a probe and its rejection. A satellite that is only slow is not silent.
    pub(super) fn retransmit_if_silent<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &Source<'_>,
    ) -> Option<MonotonicTime> {
        let (_, sent_at) = self.lag_sample?;
        let peer = context.peers.get(self.satellite).filter(|peer| peer.is_reachable())?;
        if !self.may_retransmit(source.log) {
            return None;
        }
        let overdue_at =
            sent_at.max(peer.last_frame_at) + peer.get_response_timeout(&context.config);
        let due_at = overdue_at.max(self.retransmitted_at + RETRANSMISSION_INTERVAL);
        if context.now < due_at {
            return Some(due_at);
        }
        self.retransmit_entries(context, source);
        Some(context.now + RETRANSMISSION_INTERVAL)
    }

    /// Sends a message without entries, if one must not wait.
    pub(super) fn send_due_probe<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &Source<'_>,
    ) {
        let commit_index = source.commit.position.index;
        if self.waiting_since.is_none()
            || self.awaited_commit_index.is_some_and(|index| index <= commit_index)
        {
            self.send_append(context, source, false);
        }
    }

    fn send_append<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &Source<'_>,
        includes_entries: bool,
    ) {
        let Some(previous) = source.log.get_position(self.sent_index) else { return };
        let entries =
            if includes_entries { source.log.copy_batch_after(previous.index) } else { Vec::new() };
        self.sent_index += entries.len() as u64;
        self.waiting_since.get_or_insert(context.now);
        self.awaited_commit_index.take_if(|index| *index <= source.commit.position.index);
        let append = Append {
            term: source.term,
            round: self.round,
            may_create: self.replica.is_none(),
            previous,
            entries,
            commit: source.commit.clone(),
        };
        let message = Message::Group(source.group, GroupMessage::Append(append));
        context.outbox.send_with_priority(self.satellite, &message, self.priority);
    }

    /// Returns whether the replica has acknowledged all that was sent, under its current grant.
    pub(super) fn is_confirmed(&self, peers: &Peers) -> bool {
        self.match_index == self.sent_index
            && self.mode == Mode::Replicating
            && peers.get(self.satellite).is_some_and(|peer| peer.has_epoch(self.epoch))
    }

    /// Returns whether any entry or the commit index has yet to be sent.
    pub(super) fn is_behind(&self, source: &Source<'_>) -> bool {
        self.announced_commit_index < source.commit.position.index
            || self.sent_index < source.log.get_last().index
    }

    pub(super) fn announce_commit<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        source: &Source<'_>,
    ) {
        let commit_index = source.commit.position.index;
        if self.announced_commit_index < commit_index && commit_index <= self.match_index {
            self.announced_commit_index = commit_index;
            let notice = Notice::Commit(source.commit.clone());
            context.peers.post_notice(self.satellite, source.group, notice);
        }
    }

    /// Probes a replica whose response is overdue. The probe carries no entries: its rejection says
    /// which ones to retransmit.
    pub(super) fn handle_heartbeat_timer<M: StateMachine>(&mut self, context: &mut Context<M>) {
        let peer = context.peers.get_or_add(self.satellite);
        let timeout = match self.mode {
            Mode::Replicating => peer.get_response_timeout(&context.config),
            Mode::Queued | Mode::Installing { .. } => STAGING_PROBE_INTERVAL,
        };
        if peer.is_reachable()
            && self.waiting_since.is_some_and(|since| context.now - since >= timeout)
            && !self.is_confirmed(&context.peers)
        {
            self.waiting_since = None;
        }
    }
}
