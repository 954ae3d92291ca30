//! The leader: proposals, commitment and the read lease.
//!
//! A read is safe while a quorum of voters is bound by grants to this leader, because every
//! election needs one of them, and once the leader has applied whatever an earlier leader may have
//! revealed. Commitment depends on no clock.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::limits::MAX_COMMAND_BYTES;
use zimra_protocol::{MonotonicTime, Priority, SatelliteId, StateMachine};

use super::arbiters::TermAnnouncement;
use super::progress::{Progress, Source};
use super::{PendingProposal, Replica, RoleState};
use crate::context::Context;
use crate::disk::Completion;
use crate::log::{Entry, Payload, Position, Term};
use crate::membership::{Member, Satellites};
use crate::message::{AppendResponse, Notice};
use crate::peers::Peers;
use crate::standby::Shipper;
use crate::tombstones::History;
use crate::{Defect, Event, Placement, ProposalId, ProposeError};

/// A proposal that takes this long has waited in a queue.
const SLOW_COMMIT_THRESHOLD: Duration = Duration::from_millis(200);
/// The backlog of a congested group. A full one would outlast the timeouts of its requests.
const CONGESTED_BACKLOG_BYTES: u64 = 512 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum CatchUpState {
    Idle,
    /// The group is in the engine's `CatchUp`.
    Queued,
    Due,
}

pub(super) struct Leader {
    /// One entry per satellite with a voter or a learner, other than this one.
    pub(super) followers: Vec<Progress>,
    pub(super) placement: Option<Placement>,
    /// The follower that is kept to replace a voter, although `placement` dropped it.
    pub(super) interim_voter: Option<SatelliteId>,
    /// Whether this lease has retired a follower during its checkpoint.
    pub(super) has_wasted_checkpoint: bool,
    /// The index up to which the leader's own log is synced.
    pub(super) synced_index: u64,
    /// The index of the first entry of this term.
    pub(super) term_start_index: u64,
    /// Whether the lease came by transfer, together with the previous leader's commit index.
    pub(super) is_by_transfer: bool,
    pub(super) is_by_forced_recovery: bool,
    pub(super) acquired_at: MonotonicTime,
    /// Whether a quorum has entries beyond `Replica::limit_commit_index`, which also rises with time.
    is_commit_limited: bool,
    /// When the leader resigns, unless it regains its quorum.
    pub(super) resign_at: Option<MonotonicTime>,
    /// Set in a fixed group, and in the term of a forced recovery.
    pub(super) announcement: Option<Box<TermAnnouncement>>,
    pub(super) shipper: Shipper,
    catch_up: CatchUpState,
    /// Until this time, [`CONGESTED_BACKLOG_BYTES`] applies.
    congested_until: MonotonicTime,
    /// Whether `Event::Readable` is owed: the lease is new, or a read was refused.
    is_readable_awaited: Cell<bool>,
}

impl Leader {
    pub(super) fn find_progress(&self, satellite: SatelliteId) -> Option<&Progress> {
        self.followers.iter().find(|progress| progress.satellite == satellite)
    }

    pub(super) fn find_progress_mut(&mut self, satellite: SatelliteId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|progress| progress.satellite == satellite)
    }

    pub(super) fn find_voter_progress(&self, voter: Member) -> Option<&Progress> {
        self.followers.iter().find(|progress| progress.get_member() == Some(voter))
    }
}

impl<M: StateMachine> Replica<M> {
    /// Takes the lease of the current term. The caller appends the term's first entry, unless that
    /// is already the last one.
    pub(super) fn acquire_lease(&mut self, context: &mut Context<M>, by_transfer: bool) {
        self.cancel_installation(context);
        self.write_lease(context);
        let last = self.log.get_last();
        let membership = self.log.get_membership();
        let is_forced = membership.has_single_voter() && self.term > 1;
        let announcement = (is_forced || context.founders.contains_key(&self.group))
            .then(|| TermAnnouncement::new(context, membership));
        let leader = Leader {
            followers: Vec::new(),
            placement: None,
            interim_voter: None,
            has_wasted_checkpoint: false,
            synced_index: 0,
            term_start_index: last.index + u64::from(last.term < self.term),
            is_by_transfer: by_transfer,
            is_by_forced_recovery: is_forced,
            acquired_at: context.now,
            is_commit_limited: false,
            resign_at: None,
            announcement,
            shipper: Shipper::new(context.now),
            catch_up: CatchUpState::Idle,
            congested_until: MonotonicTime(0),
            is_readable_awaited: Cell::new(true),
        };
        let previous = self.log.get_position(leader.term_start_index.saturating_sub(1));
        self.set_role(context, RoleState::Leader(Box::new(leader)));
        for satellite in self.log.get_membership().list_satellites() {
            self.add_follower(context, satellite);
        }
        context.emit(Event::LeaseAcquired {
            group: self.group,
            lease_number: self.term,
            previous_number: previous.map_or(0, |position| position.term),
            by_transfer,
        });
    }

    /// Ends the lease of `leader`, after the role has changed and before the term does.
    pub(super) fn release_lease(&mut self, context: &mut Context<M>, leader: &Leader) {
        let (group, term) = (self.group, self.term);
        self.resigned_term = term;
        self.write_entries(context);
        self.write_commit(context);
        let successor = match self.role {
            RoleState::Transferring { successor, .. } => Some(successor),
            _ => None,
        };
        let followers = leader.followers.iter().map(|progress| progress.satellite);
        self.announce_resignation(
            context,
            followers.filter(|it| successor.is_none_or(|to| to == *it)),
        );
        context.emit(Event::LeaseReleased { group, lease_number: term, successor });
        if successor.is_none() {
            self.abandon_proposals(context, 0);
        }
    }

    /// Removes this replica, and with it all others, of a creation attempt that lost.
    pub(crate) fn dissolve(&mut self, context: &mut Context<M>) {
        let mut satellites = self.log.get_membership().list_satellites();
        satellites.extend(self.list_followers());
        self.become_leaderless(context);
        for satellite in satellites.into_iter().filter(|&other| other != self.member.satellite) {
            let notice =
                Notice::Retire { term: self.term, replica: None, history: History::Dissolved };
            context.peers.post_notice(satellite, self.group, notice);
        }
        self.removal = Some(History::Dissolved);
    }

    /// Starts replicating to `satellite`, unless that is this one or a follower already.
    pub(super) fn add_follower(&mut self, context: &mut Context<M>, satellite: SatelliteId) {
        if let RoleState::Leader(leader) = &mut self.role
            && satellite != self.member.satellite
            && leader.find_progress(satellite).is_none()
        {
            context.peers.cancel_notice(satellite, self.group);
            leader.followers.reserve_exact(1);
            leader.followers.push(Progress::new(satellite, self.log.get_last().index));
        }
    }

    /// Returns the satellites to which this replica, as the leader, replicates.
    pub(crate) fn list_followers(&self) -> impl Iterator<Item = SatelliteId> {
        let followers = match &self.role {
            RoleState::Leader(leader) => leader.followers.as_slice(),
            _ => &[],
        };
        followers.iter().map(|progress| progress.satellite)
    }

    pub(super) fn append_entry(&mut self, payload: Payload) -> u64 {
        self.log.push(Entry { term: self.term, payload })
    }

    pub(crate) fn propose(
        &mut self,
        context: &mut Context<M>,
        command: Bytes,
    ) -> Result<ProposalId, ProposeError> {
        if !self.is_leader() {
            return Err(ProposeError::NotHolder);
        }
        if command.len() > MAX_COMMAND_BYTES {
            // The entry would never commit, and neither would any after it.
            tracing::error!(group = ?self.group, size_bytes = command.len(), "refused a command");
            return Err(ProposeError::TooLarge);
        }
        if self.count_uncommitted_bytes() >= context.config.max_uncommitted_bytes {
            return Err(ProposeError::Overloaded);
        }
        let id = ProposalId(context.allocate_id());
        let index = self.append_entry(Payload::Command(command));
        let expires_at = context.now + context.config.proposal_timeout;
        self.proposals.push_back(PendingProposal { id, index, expires_at });
        Ok(id)
    }

    pub(crate) fn is_backlogged(&self, context: &Context<M>) -> bool {
        let is_congested =
            matches!(&self.role, RoleState::Leader(leader) if context.now < leader.congested_until);
        let size_bytes = self.count_uncommitted_bytes();
        size_bytes >= context.config.max_uncommitted_bytes / 2
            || (is_congested && size_bytes >= CONGESTED_BACKLOG_BYTES)
    }

    /// Records whether a large backlog commits slowly.
    fn detect_congestion(&mut self, context: &Context<M>) {
        let expires_at = context.now + context.config.proposal_timeout;
        if self
            .proposals
            .front()
            .is_some_and(|it| expires_at - it.expires_at >= SLOW_COMMIT_THRESHOLD)
            && self.count_uncommitted_bytes() >= CONGESTED_BACKLOG_BYTES
            && let RoleState::Leader(leader) = &mut self.role
        {
            leader.congested_until = expires_at;
        }
    }

    fn count_uncommitted_bytes(&self) -> u64 {
        self.log.count_bytes_after(self.commit.index)
    }

    /// Returns whether a quorum of voters is bound to `leader`, so that no later leader exists.
    fn has_granted_quorum(&self, leader: &Leader, peers: &Peers, now: MonotonicTime) -> bool {
        let is_bound = |voter| {
            voter == self.member
                || leader.find_voter_progress(voter).is_some_and(|it| it.has_grant(peers, now))
        };
        self.log.get_membership().has_quorum(is_bound)
    }

    /// Returns whether the state has every entry that an earlier leader has committed.
    fn has_current_state(&self, leader: &Leader) -> bool {
        leader.is_by_transfer || self.commit.term == self.term
    }

    pub(crate) fn get_held_state(&self) -> Option<&M> {
        let RoleState::Leader(leader) = &self.role else { return None };
        self.state.as_ref().filter(|_| self.has_current_state(leader))
    }

    fn is_readable(&self, leader: &Leader, peers: &Peers, now: MonotonicTime) -> bool {
        self.has_current_state(leader)
            && (self.has_granted_quorum(leader, peers, now)
                || Defect::ReadWithoutLease.is_enabled())
    }

    pub(crate) fn read_state(&self, peers: &Peers, now: MonotonicTime) -> Option<&M> {
        let RoleState::Leader(leader) = &self.role else { return None };
        if !self.is_readable(leader, peers, now) {
            leader.is_readable_awaited.set(true);
            return None;
        }
        self.state.as_ref()
    }

    pub(super) fn announce_if_readable(&self, context: &mut Context<M>) {
        if let RoleState::Leader(leader) = &self.role
            && leader.is_readable_awaited.get()
            && self.is_readable(leader, &context.peers, context.now)
        {
            leader.is_readable_awaited.set(false);
            context.emit(Event::Readable { group: self.group });
        }
    }

    pub(crate) fn handle_append_response(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        response: AppendResponse,
    ) {
        if let RoleState::Leader(leader) = &mut self.role
            && response.term == self.term
            && let Some(progress) = leader.find_progress_mut(from)
        {
            progress.handle_response(context, self.group, &self.log, response);
            if progress.match_index > leader.synced_index {
                context.disk.await_batch(self.storage.last_batch_number);
            }
            self.advance_commit(context);
        }
    }

    pub(crate) fn handle_no_replica(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        term: Term,
    ) {
        if let RoleState::Leader(leader) = &mut self.role
            && term == self.term
            && let Some(progress) = leader.find_progress_mut(from)
            && progress.replica.is_some()
        {
            progress.reset(context, self.group, &self.log);
        }
    }

    pub(crate) fn handle_stale_term(&mut self, context: &mut Context<M>, term: Term) {
        if self.is_leader() && term > self.term {
            self.become_leaderless(context);
            self.raise_term(context, term);
        }
    }

    pub(crate) fn handle_local_sync(&mut self, context: &mut Context<M>, last: Position) {
        if let RoleState::Leader(leader) = &mut self.role
            && last.term == self.term
        {
            leader.synced_index = last.index;
            self.advance_commit(context);
        }
    }

    fn advance_commit(&mut self, context: &mut Context<M>) {
        let RoleState::Leader(leader) = &self.role else { return };
        context.ticket_progress.version += 1;
        let membership = self.log.get_membership();
        let quorum_index = membership.compute_quorum_index(|voter| {
            if voter == self.member || Defect::AcknowledgeBeforeSecondSync.is_enabled() {
                return leader.synced_index;
            }
            leader.find_voter_progress(voter).map_or(0, |progress| progress.match_index)
        });
        let index = self.limit_commit_index(context, leader, quorum_index);
        let RoleState::Leader(leader) = &mut self.role else { return };
        leader.is_commit_limited = index < quorum_index;
        // Counting copies of an earlier term's entry is unsafe if a leader of a term in between
        // could still overwrite it. A transfer leaves no term in between.
        let may_count = index >= leader.term_start_index || leader.is_by_transfer;
        if index <= self.commit.index || !may_count || membership.has_single_voter() {
            return;
        }
        let own_copy = (leader.synced_index >= index).then_some(self.member.satellite);
        let other_copies = leader.followers.iter().filter(|progress| progress.match_index >= index);
        let mut copies = Satellites::from_iter(other_copies.map(|it| it.satellite));
        // The receipt must show the second host.
        copies.sort_by_key(|&satellite| context.is_on_own_host(satellite));
        self.stored_on = own_copy.into_iter().chain(copies).take(3).collect();
        self.assert_two_copies(index);
        context.catch_up.entry_count += index - self.commit.index;
        self.clear_minority_suffix(context);
        self.commit_through(context, index);
    }

    /// Returns whether this replica leads, but may have been deposed. Its checkpoint would make a
    /// satellite that has lost a newer state look like a good disk in a recovery election.
    pub(crate) fn is_unconfirmed_leader(&self, context: &Context<M>) -> bool {
        let RoleState::Leader(leader) = &self.role else { return false };
        !self.has_granted_quorum(leader, &context.peers, context.now)
    }

    /// Starts the checkpoint stream that the follower on `to` is queued for.
    pub(crate) fn start_stream(&mut self, context: &mut Context<M>, to: SatelliteId) {
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(progress) = leader.find_progress_mut(to)
            && let Some(receiver) = progress.begin_checkpoint(self.commit.index)
            && let Some(checkpoint) = self.take_checkpoint()
        {
            let id = context.allocate_id();
            context.checkpoint_sender.start_stream(
                context.now,
                id,
                self.group,
                receiver,
                checkpoint,
            );
        }
    }

    /// Makes the next `advance` send every follower all that it lacks.
    pub(crate) fn start_catch_up(&mut self) {
        if let RoleState::Leader(leader) = &mut self.role {
            leader.catch_up = CatchUpState::Due;
        }
    }

    pub(super) fn advance_leader(
        &mut self,
        context: &mut Context<M>,
        is_heartbeat_due: bool,
    ) -> Option<MonotonicTime> {
        self.resign_if_required(context);
        self.detect_congestion(context);
        if matches!(&self.role, RoleState::Leader(leader) if leader.is_commit_limited) {
            self.advance_commit(context);
        }
        let RoleState::Leader(leader) = &self.role else { return None };
        let (resign_at, host_deadline) =
            (leader.resign_at, self.find_shared_host_deadline(context, leader));
        let successor = self.converge_to_placement(context);
        if self.write_entries(context) {
            let (group, last) = (self.group, self.log.get_last());
            let completion = Completion::AcknowledgeLocally { group, last };
            context.disk.defer(self.storage.last_batch_number, completion);
        }
        let quorum = self.choose_quorum(context);
        let only_follower = quorum.as_ref().map(|quorum| quorum.follower);
        let needs_timer = self.replicate(context, is_heartbeat_due, only_follower);
        if let Some(successor) = successor {
            self.send_transfer(context, successor);
        }
        self.announce_if_readable(context);
        let resend_at = match quorum {
            Some(quorum) => quorum.hedge_at,
            None => self.retransmit_uncommitted(context),
        };
        [needs_timer.then_some(context.next_heartbeat_at), host_deadline, resend_at, resign_at]
            .into_iter()
            .flatten()
            .min()
    }

    /// Retransmits to the silent followers while a commit waits. Returns when to do so again.
    fn retransmit_uncommitted(&mut self, context: &mut Context<M>) -> Option<MonotonicTime> {
        self.proposals.front()?;
        let commit = self.describe_commit();
        let source = Source { group: self.group, term: self.term, log: &self.log, commit };
        let RoleState::Leader(leader) = &mut self.role else { return None };
        leader.followers.iter_mut().filter_map(|it| it.retransmit_if_silent(context, &source)).min()
    }

    /// Sends what is due to each follower, and returns whether the next heartbeat has work.
    /// New entries go to `only_follower` if there is one.
    fn replicate(
        &mut self,
        context: &mut Context<M>,
        is_heartbeat_due: bool,
        only_follower: Option<SatelliteId>,
    ) -> bool {
        let RoleState::Leader(leader) = &self.role else { return false };
        let unneeded_index = (leader.followers.iter().map(Progress::get_unneeded_index))
            .fold(leader.shipper.retained_index, u64::min);
        if leader.catch_up == CatchUpState::Due {
            self.write_commit(context);
        }
        self.compact_log(context, unneeded_index);

        let commit = self.describe_commit();
        let source = Source { group: self.group, term: self.term, log: &self.log, commit };
        let RoleState::Leader(leader) = &mut self.role else { return false };
        let mut needs_timer = false;
        let is_catch_up_due = leader.catch_up == CatchUpState::Due;
        if is_catch_up_due {
            leader.catch_up = CatchUpState::Idle;
        }
        for progress in &mut leader.followers {
            if is_heartbeat_due {
                progress.handle_heartbeat_timer(context);
            }
            // A predecessor is kept as a learner only because its clients wait for these entries.
            let is_draining = progress.is_predecessor()
                && leader
                    .placement
                    .as_ref()
                    .is_some_and(|it| it.learners.contains(&progress.satellite));
            let is_voter = self.log.get_membership().contains_satellite(progress.satellite);
            let is_awaited = only_follower.is_none_or(|only| only == progress.satellite);
            let rank = (leader.placement.as_ref())
                .and_then(|it| it.voters.iter().position(|&voter| voter == progress.satellite));
            progress.priority = match rank {
                _ if is_draining && !is_voter => Priority::Bulk,
                Some(0 | 1) => Priority::Control,
                _ if is_awaited && (is_voter || rank.is_some()) => Priority::Control,
                _ => Priority::Interactive,
            };
            if is_catch_up_due || is_draining || is_awaited || progress.has_full_batch(&self.log) {
                progress.send_entries(context, &source);
            }
            if is_catch_up_due || is_heartbeat_due {
                progress.announce_commit(context, &source);
            }
            progress.send_due_probe(context, &source);
            // A peer that returns wakes its groups.
            if context.peers.is_reachable(progress.satellite) {
                let is_behind = progress.is_behind(&source);
                needs_timer |= !progress.is_confirmed(&context.peers)
                    || (is_behind && only_follower.is_none());
                if is_behind && leader.catch_up == CatchUpState::Idle {
                    leader.catch_up = CatchUpState::Queued;
                    context.catch_up.groups.push_back(self.group);
                }
            }
        }
        needs_timer
    }
}
