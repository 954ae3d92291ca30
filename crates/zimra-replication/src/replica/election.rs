//! Elections: ordinary, recovery and forced.
//!
//! A candidate asks the satellites of its newest membership, first for a pre-vote and then for a
//! vote. Each response names the replica that gave it. The candidate wins in one of two ways:
//!
//! - **Quorum.** A majority of the voters themselves grant, as in Raft. Restarted replicas are not
//!   voters, so no disk is trusted.
//! - **Recovery.** Every satellite grants, through whichever replica or tombstone it has now. The
//!   first committed entry that the candidate lacks would be on two of these satellites, and with
//!   at most one bad disk in each set of voters one of them would refuse. A surviving leader or
//!   bound follower refuses too, so no lease survives. The winner's first entry makes the
//!   responding replicas the voters. Every surviving old voter is among them, so old and new
//!   quorums intersect.
//!   The candidate first asks other satellites for a newer membership: `witnesses.rs`. Its log must
//!   also reach the position that is recorded outside the group: `recorded_position.rs`.
//!   A retired satellite counts as one that grants from an empty disk.
//!
//! A voter's vote waits for no sync, so that a slow disk does not prolong a failover. A voter never
//! forgets it, and its disk is at most `MAX_UNSYNCED_TERM_COUNT` terms behind. Whatever replaces it
//! on that satellite is no voter, and skips that many terms, so a recovery reuses none.
//!
//! A forced recovery finds the newest reachable log and makes its replica the only voter. It
//! raises the term so far that no log from before it can be elected in a later term. The
//! arbiters keep that term for the voters that it gave up: `arbiters.rs`.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use smallvec::SmallVec;
use zimra_protocol::{MonotonicTime, SatelliteId, StateMachine};

use super::ballot::{Ballot, ElectionResult};
use super::witnesses::{WitnessQuorum, Witnesses};
use super::{Replica, RoleState};
use crate::context::Context;
use crate::log::{Entry, MAX_UNSYNCED_TERM_COUNT, Payload, Position, Term};
use crate::membership::{Membership, ReplicaId};
use crate::message::{Commit, GroupMessage, VoteKind, VoteRequest, VoteResponse};
use crate::peers::GRACE_FACTOR;
use crate::recovery_term::{compute_recovery_term, count_recoveries, shows_missed_recovery};
use crate::tombstones::History;
use crate::{Defect, Event};

/// The least delay before the second attempt. It doubles up to `MAX_RETRY_DOUBLING_COUNT` times.
const RETRY_DELAY: Duration = Duration::from_millis(75);
const MAX_RETRY_DOUBLING_COUNT: u32 = 3;
/// The attempt from which a silent voter is reported, because even the longest route would have answered.
const FIRST_STALLED_ATTEMPT: u32 = 4;

/// The position of a fixed group's first entry. No election has so low a term.
const INITIAL_POSITION: Position = Position { term: 1, index: 1 };

pub(super) struct Election {
    next_attempt_at: MonotonicTime,
    attempt_count: u32,
    /// Whether enough pre-votes start a vote. It is false while another candidate has priority.
    is_campaigning: bool,
    /// Whether this replica has deferred to another candidate since it last requested votes.
    has_yielded: bool,
    pub(super) pre_votes: Ballot,
    /// The votes for this replica in the current term, if it is a candidate in that term.
    votes: Option<Ballot>,
    /// The newest history in any response. Its satellites are asked too, so that a replica that
    /// missed its retirement follows the group until it finds proof of it.
    pub(super) newest_history: History,
    /// Whether this replica has searched for a newer copy as an orphan.
    pub(super) has_searched_copy: bool,
    /// The highest recorded position that has been beyond this log. A stale answer does not lower it.
    pub(super) missing_position: Option<Position>,
    /// The newest standby copy that a witness has reported.
    pub(super) standby_position: Position,
    /// The other satellites, once a recovery needs their answers.
    pub(super) witnesses: Option<Witnesses>,
    /// When a forced recovery takes effect, unless a replica objects first.
    pub(super) force_at: Option<MonotonicTime>,
}

impl Election {
    pub(super) fn new(first_attempt_at: MonotonicTime) -> Box<Self> {
        Box::new(Self {
            next_attempt_at: first_attempt_at,
            attempt_count: 0,
            is_campaigning: false,
            has_yielded: false,
            pre_votes: Ballot::default(),
            votes: None,
            newest_history: History::Unknown,
            has_searched_copy: false,
            missing_position: None,
            standby_position: Position::default(),
            witnesses: None,
            force_at: None,
        })
    }

    /// Starts the next attempt now, unless another candidate has priority.
    pub(super) fn hasten_campaign<M: StateMachine>(&mut self, context: &Context<M>) {
        if self.is_campaigning {
            self.next_attempt_at = context.now;
        }
    }

    /// Waits long enough for a vote in progress to finish over the longest route.
    pub(super) fn pause_campaign<M: StateMachine>(&mut self, context: &mut Context<M>) {
        self.is_campaigning = false;
        self.next_attempt_at = context.draw_deadline(context.config.election_timeout / 2);
    }
}

impl<M: StateMachine> Replica<M> {
    /// Returns the lowest term in which this replica may vote.
    ///
    /// A deposed leader can append a promotion, so only a committed one shows that no skipped term
    /// had a leader before.
    fn get_min_vote_term(&self) -> Term {
        1 + if self.is_promoted() { self.term } else { self.term.max(self.skipped_term) }
    }

    pub(super) fn is_promoted(&self) -> bool {
        self.log.get_membership_at(self.commit.index).contains(self.member)
    }

    /// Enters `term` to vote in it, and returns the batch that must be synced before that is known.
    fn record_vote(&mut self, context: &mut Context<M>, term: Term) -> u64 {
        let may_precede_sync = self.is_voter() && term <= self.term + MAX_UNSYNCED_TERM_COUNT;
        let previous_batch_number = self.storage.term_batch_number;
        self.raise_term(context, term);
        if may_precede_sync { previous_batch_number } else { self.storage.term_batch_number }
    }

    /// Writes a fixed group's first entry before a vote in its first election. That election is
    /// unanimous, so afterwards only a bad disk has an empty log.
    fn write_initial_entry(&mut self, context: &mut Context<M>) {
        if self.is_initial() {
            self.log.push(Entry { term: INITIAL_POSITION.term, payload: Payload::Empty });
            self.write_entries(context);
        }
    }

    /// Returns the position that a candidate's log must reach.
    ///
    /// A replica outside its own membership never campaigns, so it would block recovery for ever if
    /// it insisted on its uncommitted entries. It need not: its commit position includes the joint
    /// entry that removed it, and any later entry was committed by a majority of the other voters.
    fn get_vote_threshold(&self) -> Position {
        if self.is_on_voter_satellite() {
            self.log.get_last()
        } else {
            self.get_history().get_position()
        }
    }

    fn build_vote_response(
        &self,
        context: &Context<M>,
        kind: VoteKind,
        is_granted: bool,
    ) -> VoteResponse {
        // A replica on an empty disk can learn the current term, which must not vouch for that disk.
        VoteResponse {
            kind,
            is_granted,
            replica: Some(self.member.replica),
            term: if self.is_initial() { 0 } else { self.term },
            min_term: self.get_min_vote_term(),
            history: self.get_history(),
            slot_digest: context.slots.get_digest(),
        }
    }

    pub(super) fn list_awaited_satellites(&self, context: &Context<M>) -> Vec<SatelliteId> {
        match &self.role {
            RoleState::Leaderless(election) if election.attempt_count > 0 => {
                match (&election.witnesses, election.pre_votes.count_votes(&self.log, self.member))
                {
                    (Some(witnesses), Some(_)) => witnesses.list_unanswered(),
                    _ => election.pre_votes.list_awaited(&self.log),
                }
            }
            RoleState::Leader(leader) => {
                // An election may still count the committed voters.
                let committed = self.log.get_membership_at(self.commit.index);
                let voters = self.log.get_membership().iter().chain(committed.iter());
                let lost_voters = voters.filter(|voter| {
                    let progress = leader.find_progress(voter.satellite);
                    progress.is_some_and(|progress| {
                        progress.may_have_lost_replica(&context.peers, voter.replica)
                    })
                });
                Vec::from_iter(BTreeSet::from_iter(lost_voters.map(|voter| voter.satellite)))
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn advance_election(&mut self, context: &mut Context<M>) -> Option<MonotonicTime> {
        let (may_campaign, is_voter) = (self.is_on_voter_satellite(), self.is_voter());
        let RoleState::Leaderless(election) = &mut self.role else { return None };
        if election.force_at.is_some_and(|force_at| force_at <= context.now) {
            let highest_term = election.pre_votes.get_highest_term();
            self.become_single_voter(context, highest_term);
            return Some(context.now);
        }
        if !may_campaign && election.force_at.is_none() {
            return None;
        }
        let is_due = election.next_attempt_at <= context.now;
        if is_due {
            let factor = 1 << election.attempt_count.min(MAX_RETRY_DOUBLING_COUNT);
            // All groups of a restarted cluster campaign at once. A failover must not wait.
            let min_delay =
                if is_voter { Duration::ZERO } else { GRACE_FACTOR * context.queue_delay };
            election.next_attempt_at = context.draw_deadline(min_delay.max(factor * RETRY_DELAY));
            election.attempt_count = election.attempt_count.saturating_add(1);
        }
        if is_due
            && election.attempt_count >= FIRST_STALLED_ATTEMPT
            && !election.pre_votes.has_refusal()
        {
            for satellite in election.pre_votes.list_unresponsive(&self.log) {
                context.emit(Event::ElectionStalled { satellite });
            }
        }
        let deadline = election.force_at.into_iter().chain([election.next_attempt_at]).min();
        if is_due && !context.is_disk_stalled() {
            self.request_pre_votes(context);
        }
        deadline
    }

    fn request_pre_votes(&mut self, context: &mut Context<M>) {
        let own_response = self.build_vote_response(context, VoteKind::PreVote, true);
        let RoleState::Leaderless(election) = &mut self.role else { return };
        election.is_campaigning = true;
        election.pre_votes.record_response(self.member.satellite, own_response);
        election.pre_votes.record_retired_voters(&self.log, &context.slots, VoteKind::PreVote);
        let kind = if election.force_at.is_some() { VoteKind::Forced } else { VoteKind::PreVote };
        let mut recipients = self.log.get_membership().list_satellites();
        if let History::Committed { position, satellites } = &election.newest_history
            && *position > self.commit
        {
            recipients.extend_from_slice(satellites);
        }
        if kind == VoteKind::PreVote {
            self.renew_witnesses(context);
            recipients.extend(self.list_unanswered_witnesses());
        } else {
            recipients.extend_from_slice(&context.arbiters);
        }
        recipients.sort_unstable();
        recipients.dedup();
        self.send_vote_requests(context, self.storage.term_batch_number, kind, &recipients);
    }

    /// Returns whether this replica or a responder has seen the term of a forced recovery that this
    /// log lacks.
    fn has_missed_forced_recovery(&self, ballot: &Ballot) -> bool {
        shows_missed_recovery(ballot.get_highest_term().max(self.term), self.log.get_last().term)
    }

    /// Returns the answers that show that the grants in `ballot` hide no newer membership.
    fn select_witness_quorum(
        &self,
        context: &Context<M>,
        ballot: &Ballot,
    ) -> Option<WitnessQuorum> {
        let membership = self.log.get_membership();
        // The host may have been restored from a backup.
        let shares_host = context.has_three_hosts()
            && [&membership.voters, &membership.outgoing].into_iter().any(|voters| {
                !context.are_hosts_distinct(voters.iter().map(|voter| voter.satellite))
            });
        let is_recovery =
            matches!(ballot.count_votes(&self.log, self.member), Some(ElectionResult::Recovery(_)));
        if Defect::RecoverWithoutWitnesses.is_enabled() {
            None
        } else if is_recovery && ballot.has_unusable_majority(&self.log) {
            // A fixed group starts empty, although it may have existed.
            Some(WitnessQuorum::All)
        } else if self.log.get_last().index == 0 {
            None
        } else if ballot.has_unusable_grant(&self.log) {
            Some(WitnessQuorum::AllButOne)
        } else if is_recovery && !ballot.has_surviving_voter(&self.log) {
            Some(if shares_host { WitnessQuorum::AllButOne } else { WitnessQuorum::Arbiters })
        } else {
            (is_recovery || self.has_missed_forced_recovery(ballot))
                .then_some(WitnessQuorum::Scheduled)
        }
    }

    /// Selects new witnesses if the pre-votes need them, and returns whether it did. A replica that
    /// cannot win asks each until it has answered once, which tells a stale replica to remove itself.
    fn renew_witnesses(&mut self, context: &Context<M>) -> bool {
        let RoleState::Leaderless(election) = &self.role else { return false };
        let Some(quorum) = self.select_witness_quorum(context, &election.pre_votes) else {
            return false;
        };
        let RoleState::Leaderless(election) = &mut self.role else { return false };
        let can_win = election.pre_votes.count_votes(&self.log, self.member).is_some();
        let is_outdated = election.witnesses.as_ref().is_none_or(|witnesses| {
            !witnesses.covers_quorum(quorum) || (can_win && witnesses.is_expired(context))
        });
        if is_outdated {
            election.witnesses =
                Some(Witnesses::new(context, self.group, self.log.get_membership(), quorum));
        }
        is_outdated
    }

    fn list_unanswered_witnesses(&self) -> Vec<SatelliteId> {
        let RoleState::Leaderless(election) = &self.role else { return Vec::new() };
        election.witnesses.as_ref().map(Witnesses::list_unanswered).unwrap_or_default()
    }

    /// Returns the result of `ballot`, unless its membership may be superseded.
    fn decide_election(&self, context: &Context<M>, ballot: &Ballot) -> Option<ElectionResult> {
        let RoleState::Leaderless(election) = &self.role else { return None };
        let result = ballot.count_votes(&self.log, self.member)?;
        let is_confirmed = |quorum| {
            election.witnesses.as_ref().is_some_and(|witnesses| {
                witnesses.covers_quorum(quorum)
                    && !witnesses.is_expired(context)
                    && witnesses.has_enough_answers(context, quorum)
            })
        };
        let is_current = matches!(result, ElectionResult::Quorum)
            || (election.newest_history.is_covered_by(self.log.get_last())
                && self.has_recorded_position(context)
                && self.select_witness_quorum(context, ballot).is_none_or(is_confirmed));
        (is_current && !self.has_missed_forced_recovery(ballot)).then_some(result)
    }

    /// Pre-votes wait for the term's batch, so that they cannot overtake the votes of an earlier round.
    fn send_vote_requests(
        &self,
        context: &mut Context<M>,
        batch_number: u64,
        kind: VoteKind,
        to: &[SatelliteId],
    ) {
        let request = VoteRequest {
            kind,
            candidate: self.member.replica,
            last: self.log.get_last(),
            is_voter: self.is_voter(),
            rank: (context.rank_candidate)(self.group),
            resigned_term: self.resigned_term,
        };
        for &satellite in to.iter().filter(|&&satellite| satellite != self.member.satellite) {
            self.send_after_sync(
                context,
                batch_number,
                satellite,
                GroupMessage::VoteRequest(request),
            );
        }
    }

    pub(crate) fn handle_vote_request(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        request: VoteRequest,
    ) {
        self.handle_resignation(context, request.resigned_term);
        let is_granted = matches!(self.role, RoleState::Leaderless(_))
            && match request.kind {
                VoteKind::PreVote => self.decide_pre_vote(context, from, &request),
                VoteKind::Forced => self.decide_forced_vote(context, from, &request),
                VoteKind::Vote(term) => self.decide_vote(context, term, &request),
            };
        let batch_number = match request.kind {
            VoteKind::Vote(term) if is_granted => {
                if request.last == INITIAL_POSITION {
                    self.write_initial_entry(context);
                }
                self.record_vote(context, term)
            }
            _ => self.storage.term_batch_number,
        };
        let response = self.build_vote_response(context, request.kind, is_granted);
        let message = GroupMessage::VoteResponse { candidate: request.candidate, response };
        self.send_after_sync(context, batch_number, from, message);
    }

    fn decide_pre_vote(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        request: &VoteRequest,
    ) -> bool {
        let is_granted = request.last >= self.get_vote_threshold();
        let own_rank = Reverse((context.rank_candidate)(self.group));
        let own_priority = (self.is_voter(), self.log.get_last(), own_rank, self.member.satellite);
        let has_priority =
            own_priority > (request.is_voter, request.last, Reverse(request.rank), from);
        let is_preferred = !is_granted || (has_priority && request.last == self.log.get_last());
        let RoleState::Leaderless(election) = &mut self.role else { return false };
        if is_preferred && election.is_campaigning {
            // The requester is free to vote now, even if it was not when this replica asked.
            self.send_vote_requests(
                context,
                self.storage.term_batch_number,
                VoteKind::PreVote,
                &[from],
            );
        } else if is_granted && !election.has_yielded && !has_priority {
            // Followers lose their leader at the same moment. One of them yields, but only once,
            // in case the other cannot win.
            election.pause_campaign(context);
            election.has_yielded = true;
        }
        is_granted
    }

    fn decide_vote(&mut self, context: &mut Context<M>, term: Term, request: &VoteRequest) -> bool {
        if term < self.get_min_vote_term() || request.last < self.get_vote_threshold() {
            return false;
        }
        if let RoleState::Leaderless(election) = &mut self.role {
            election.pause_campaign(context);
            election.votes = None;
        }
        true
    }

    pub(crate) fn handle_vote_response(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        candidate: ReplicaId,
        response: VoteResponse,
    ) {
        if candidate != self.member.replica || !matches!(self.role, RoleState::Leaderless(_)) {
            return;
        }
        // The operator may be recovering from this replica, or have to, because all newer ones are lost.
        let is_unneeded = response.replica.is_some()
            || response.history == History::Dissolved
            || self.is_initial();
        if self.is_on_voter_satellite() && response.kind != VoteKind::Forced && is_unneeded {
            self.remove_if_superseded(&response.history);
        }
        if response.kind == VoteKind::Forced {
            self.adopt_commit(context, response.history.get_position());
        }
        self.handle_conflict(context, response.history.clone());
        let (RoleState::Leaderless(election), None) = (&mut self.role, &self.removal) else {
            return;
        };
        if response.history.get_position() > election.newest_history.get_position() {
            election.newest_history = response.history.clone();
        }
        if response.kind == VoteKind::Forced && !response.is_granted {
            election.force_at = None;
        }

        if !matches!(response.kind, VoteKind::Vote(_)) {
            let may_proceed = election.is_campaigning && response.is_granted;
            if let Some(witnesses) = &mut election.witnesses
                && context.slots.is_confirmed_by(response.slot_digest)
            {
                witnesses.record_answer(from);
            }
            if self.log.get_membership().contains_satellite(from) {
                election.pre_votes.record_response(from, response);
            } else {
                election.pre_votes.record_witness_term(response.term);
            }
            if may_proceed && self.renew_witnesses(context) {
                let witnesses = self.list_unanswered_witnesses();
                let batch_number = self.storage.term_batch_number;
                self.send_vote_requests(context, batch_number, VoteKind::PreVote, &witnesses);
            }
            if may_proceed {
                self.request_recorded_position(context);
            }
            if may_proceed
                && let RoleState::Leaderless(election) = &self.role
                && self.decide_election(context, &election.pre_votes).is_some()
            {
                let min_term = election.pre_votes.get_min_term();
                self.request_votes(context, min_term);
            }
        } else if response.kind == VoteKind::Vote(self.term)
            && response.is_granted
            && let Some(votes) = &mut election.votes
        {
            votes.record_response(from, response);
            let RoleState::Leaderless(election) = &self.role else { return };
            let Some(votes) = &election.votes else { return };
            let commit_positions = votes.list_commit_positions();
            let payload = match self.decide_election(context, votes) {
                None => return,
                Some(ElectionResult::Quorum) => Payload::Empty,
                Some(ElectionResult::Recovery(membership)) => {
                    commit_positions.iter().for_each(|&(_, it)| self.adopt_commit(context, it));
                    Payload::Membership(membership)
                }
            };
            self.extend_minority_suffix(context);
            self.acquire_lease(context, false);
            for (satellite, position) in commit_positions {
                self.replicate_after(satellite, position);
            }
            self.append_entry(payload);
        }
    }

    /// Commits up to a responder's commit `position`. A responder without state refuses an older
    /// checkpoint, and the winner of a recovery may be unable to commit without that responder.
    fn adopt_commit(&mut self, context: &mut Context<M>, position: Position) {
        if position > self.commit && self.log.contains(position) {
            let commit = Commit { position, stored_on: SmallVec::new(), compacted_index: 0 };
            self.follow_commit(context, commit, position.index);
        }
    }

    /// Makes a new leader send `satellite` the entries after `position`. A voter outside the chosen
    /// quorum usually lacks some, and its rejection would add a round trip to the failover.
    fn replicate_after(&mut self, satellite: SatelliteId, position: Position) {
        if let RoleState::Leader(leader) = &mut self.role
            && let Some(progress) = leader.find_progress_mut(satellite)
            && self.log.contains(position)
        {
            progress.sent_index = position.index;
        }
    }

    fn request_votes(&mut self, context: &mut Context<M>, min_term: Term) {
        // A resigned leader may have named a successor for the next term in its lease hints.
        let term = min_term.max(self.get_min_vote_term()).max(self.resigned_term + 2);
        self.write_initial_entry(context);
        let batch_number = self.record_vote(context, term);
        let kind = VoteKind::Vote(term);
        let [pre_votes, votes] = [VoteKind::PreVote, kind].map(|kind| {
            let mut ballot = Ballot::default();
            ballot.record_response(
                self.member.satellite,
                self.build_vote_response(context, kind, true),
            );
            ballot.record_retired_voters(&self.log, &context.slots, kind);
            ballot
        });
        if let RoleState::Leaderless(election) = &mut self.role {
            election.pause_campaign(context);
            election.has_yielded = false;
            election.pre_votes = pre_votes;
            election.votes = Some(votes);
        }
        self.send_vote_requests(
            context,
            batch_number,
            kind,
            &self.log.get_membership().list_satellites(),
        );
    }

    pub(crate) fn record_past_term(&mut self, context: &mut Context<M>, term: Term) {
        if matches!(self.role, RoleState::Leaderless(_)) {
            self.raise_term(context, term);
        }
    }

    /// Starts a forced recovery. It has no effect on a replica that has a leader or no state.
    pub(crate) fn force_recovery(&mut self, context: &Context<M>) {
        if let RoleState::Leaderless(election) = &mut self.role
            && self.state.is_some()
            && election.force_at.is_none()
        {
            election.force_at = Some(context.now + context.config.election_timeout);
            election.next_attempt_at = context.now;
            election.attempt_count = 0;
            self.contacted_at = context.now;
        }
    }

    /// The replica with the better log takes over the forced recovery.
    fn decide_forced_vote(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        request: &VoteRequest,
    ) -> bool {
        let own_priority = (self.log.get_last(), self.is_voter(), self.member.satellite);
        let is_granted =
            self.state.is_none() || (request.last, request.is_voter, from) > own_priority;
        if !is_granted {
            self.force_recovery(context);
        } else if let RoleState::Leaderless(election) = &mut self.role {
            election.force_at = None;
        }
        // A learner that crashed before directory format 6 has marked nothing.
        if is_granted && self.is_on_voter_satellite() {
            let message = GroupMessage::UnmarkedPosition(self.get_last_unmarked());
            context.outbox.send_to_group(from, self.group, message);
        }
        is_granted
    }

    fn become_single_voter(&mut self, context: &mut Context<M>, highest_term: Term) {
        tracing::warn!(group = ?self.group, "forced recovery: acknowledged writes may be lost");
        let [mut commands, later_commands] = self.take_uncertain_commands(context);
        self.commit_through(context, self.log.get_last().index);
        let loss_count = self.state.as_ref().map_or(0, M::count_data_losses);
        let recovery_count = 1 + loss_count.max(count_recoveries(highest_term.max(self.term)));
        self.raise_term(
            context,
            compute_recovery_term(recovery_count, (context.read_wall_clock)()),
        );
        if let Some(command) = self.state.as_ref().and_then(M::encode_data_loss) {
            commands.extend((loss_count..recovery_count).map(|_| command.clone()));
        }
        for command in commands.into_iter().chain(later_commands) {
            self.append_entry(Payload::Command(command));
        }
        let membership = Membership::from_single_voter(self.member);
        let index = self.append_entry(Payload::Membership(Box::new(membership)));
        self.commit_through(context, index);
        self.stored_on.clear();
        self.acquire_lease(context, false);
        self.announce_if_readable(context);
    }
}
