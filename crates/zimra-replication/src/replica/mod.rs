//! One replica of one group: its state, and the transitions that all roles share.

mod announcements;
mod arbiters;
mod ballot;
mod confirmation;
mod election;
mod fixed_group;
mod follower;
mod install;
mod interim_voter;
mod invariants;
mod leader;
mod minority_suffix;
mod orphans;
mod placement;
mod prefetch;
mod progress;
mod quorum_choice;
mod recorded_position;
mod resignation;
mod send_window;
mod shared_hosts;
mod standby;
mod storage;
mod transfer;
mod witnesses;

use std::cell::Cell;
use std::collections::VecDeque;

use smallvec::SmallVec;
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId, StateMachine};

pub(crate) use self::arbiters::select_arbiters;
use self::confirmation::TransferredLease;
use self::election::Election;
use self::install::Installation;
use self::invariants::Watermarks;
use self::leader::Leader;
use self::storage::Storage;
use crate::context::Context;
use crate::log::{Log, MAX_UNSYNCED_TERM_COUNT, Payload, Position, Term};
use crate::membership::{Member, Membership, ReplicaId};
use crate::message::{Commit, Sender};
use crate::record::{MinoritySuffix, StoredReplica};
use crate::tombstones::{History, Tombstone};
use crate::{Defect, Event, GroupStatus, LeaseHint, ProposalId, Role};

enum RoleState {
    Leader(Box<Leader>),
    /// Bound by the engine's grant to `leader`.
    Follower {
        leader: Sender,
    },
    /// Has sent a transfer, and is bound by the grant in it until `expires_at`.
    Transferring {
        /// The other followers, which learn of the resignation when this role ends.
        uninformed: Box<[SatelliteId]>,
        successor: SatelliteId,
        expires_at: MonotonicTime,
    },
    /// Bound by no grant. This is the only role that votes.
    Leaderless(Box<Election>),
}

struct PendingProposal {
    id: ProposalId,
    index: u64,
    expires_at: MonotonicTime,
}

pub(crate) struct Replica<M> {
    group: GroupId,
    member: Member,
    /// The highest term seen. The replica votes only in later ones.
    term: Term,
    /// The highest term in which this satellite may have voted before its restart.
    skipped_term: Term,
    /// Whether the replica was loaded from disk.
    is_from_disk: bool,
    /// The highest term whose leader is known to have resigned.
    resigned_term: Term,
    /// The last lease that this replica has transferred.
    transferred_lease: Option<TransferredLease>,
    role: RoleState,
    /// When a leader last sent entries, or the replica last changed its role.
    contacted_at: MonotonicTime,
    announcement_requested_at: MonotonicTime,
    log: Log,
    /// The last committed entry. Entries are applied as soon as they are committed.
    commit: Position,
    minority_suffix: Option<MinoritySuffix>,
    /// The last entry whose command was prefetched.
    prefetched_index: Cell<u64>,
    /// The satellites known to have synced `commit`.
    stored_on: SmallVec<[SatelliteId; 3]>,
    /// `None` until the first checkpoint is installed.
    state: Option<M>,
    /// The history in the tombstone that this replica replaced. It applies while `state` is `None`.
    previous_history: History,
    installation: Option<Box<Installation<M>>>,
    storage: Storage,
    /// In ascending order of index. They outlive a planned transfer.
    proposals: VecDeque<PendingProposal>,
    /// It confirms the earlier reads of its term.
    last_committed_proposal: Option<(Term, ProposalId)>,
    /// Set when the engine should replace this replica by a tombstone with this history.
    removal: Option<History>,
    watermarks: Watermarks,
    /// The engine's timer for this replica.
    pub(crate) deadline: Option<MonotonicTime>,
    /// Whether the engine will advance this replica in the current turn.
    pub(crate) is_dirty: bool,
}

impl<M: StateMachine> Replica<M> {
    fn new(context: &mut Context<M>, group: GroupId, term: Term, first_index: u64) -> Self {
        let replica = ReplicaId { nonce: context.allocate_id(), first_index };
        Self {
            group,
            member: Member { satellite: context.satellite, replica },
            term,
            skipped_term: term + MAX_UNSYNCED_TERM_COUNT,
            is_from_disk: false,
            resigned_term: 0,
            transferred_lease: None,
            role: RoleState::Leaderless(Election::new(context.now)),
            contacted_at: context.now,
            announcement_requested_at: context.now,
            log: Log::new(Position::default(), Membership::default()),
            commit: Position::default(),
            minority_suffix: None,
            prefetched_index: Cell::new(0),
            stored_on: SmallVec::new(),
            state: None,
            previous_history: History::Unknown,
            installation: None,
            storage: Storage::default(),
            proposals: VecDeque::new(),
            last_committed_proposal: None,
            removal: None,
            watermarks: Watermarks::default(),
            deadline: None,
            is_dirty: false,
        }
    }

    /// Returns a replica without state, which waits for a checkpoint at `first_index` or later.
    pub(crate) fn create_learner(
        context: &mut Context<M>,
        group: GroupId,
        tombstone: Tombstone,
        first_index: u64,
    ) -> Self {
        let replica = Self::new(context, group, tombstone.term, first_index);
        Self { previous_history: tombstone.history, ..replica }
    }

    /// Returns a new member whose log is the one found on disk.
    pub(crate) fn from_disk(
        context: &mut Context<M>,
        group: GroupId,
        term: Term,
        stored: StoredReplica<M>,
    ) -> Self {
        let mut replica = Self::new(context, group, term, stored.commit_index);
        replica.is_from_disk = true;
        replica.storage = Storage::from_disk(&stored);
        replica.commit = stored.log.get_start();
        replica.minority_suffix = stored.minority_suffix;
        replica.log = stored.log;
        replica.state = Some(stored.state);
        replica.commit_through(context, stored.commit_index);
        replica.mark_suffix_after_crash(stored.led_term);
        replica.compact_log(context, 0);

        let membership = replica.log.get_membership();
        if membership.has_single_voter() && replica.log.get_last().term == 1 {
            // The group committed nothing, or this disk was rolled back to the group's creation.
            // The satellite may have become a voter since, and must then not count as a bad disk.
            replica.removal = Some(replica.get_history());
        }
        if Defect::VoteFromOldDisk.is_enabled() {
            replica.member = membership.find_voter(context.satellite).unwrap_or(replica.member);
        }
        replica
    }

    /// Returns the leader and only voter of a new group.
    pub(crate) fn create_group(context: &mut Context<M>, group: GroupId) -> Self {
        let mut replica = Self::new(context, group, 1, 1);
        let membership = Membership::from_single_voter(replica.member);
        replica.initialize_state(context, Position { term: 1, index: 1 }, membership);
        replica.acquire_lease(context, false);
        replica
    }

    pub(crate) fn get_state(&self) -> Option<&M> {
        self.state.as_ref()
    }

    pub(crate) fn is_leader(&self) -> bool {
        matches!(self.role, RoleState::Leader(_))
    }

    pub(crate) fn is_following(&self, sender: Sender) -> bool {
        matches!(self.role, RoleState::Follower { leader } if leader == sender)
    }

    pub(crate) fn is_removed(&self) -> bool {
        self.removal.is_some()
    }

    fn is_voter(&self) -> bool {
        self.log.get_membership().contains(self.member)
    }

    /// Returns whether this or an earlier replica on this satellite is a voter.
    fn is_on_voter_satellite(&self) -> bool {
        self.log.get_membership().contains_satellite(self.member.satellite)
    }

    pub(crate) fn get_lease(&self) -> LeaseHint {
        let holder = match self.role {
            RoleState::Leader(_) => Some(self.member.satellite),
            RoleState::Follower { leader } => Some(leader.satellite),
            RoleState::Transferring { successor, .. } => Some(successor),
            RoleState::Leaderless(_) => None,
        };
        LeaseHint { lease_number: self.term, holder }
    }

    pub(crate) fn get_status(&self, context: &Context<M>) -> GroupStatus {
        let membership = self.log.get_membership();
        let role = match self.role {
            RoleState::Leader(_) => Role::Holder,
            _ if self.state.is_none() => Role::Staging,
            RoleState::Leaderless(_) if self.is_voter() => Role::Candidate,
            RoleState::Leaderless(_) if self.is_from_disk => Role::Booting,
            _ if self.is_voter() => Role::Follower,
            _ => Role::Learner,
        };
        let is_learner = |satellite: &SatelliteId| !membership.contains_satellite(*satellite);
        let last = self.log.get_last();
        GroupStatus {
            role,
            lease_number: self.term,
            holder: self.get_lease().holder,
            voters: membership.list_satellites().to_vec(),
            learners: self.list_followers().filter(is_learner).collect(),
            is_joint: membership.is_joint() || self.log.get_membership_position() > self.commit,
            commit_index: self.commit.index,
            last_position: self.state.is_some().then_some((last.term, last.index)),
            checkpoint_bytes: self.storage.checkpoint_bytes,
            waiting_for: self.list_awaited_satellites(context),
            missing_position: self.get_missing_position().map(|it| (it.term, it.index)),
        }
    }

    pub(crate) fn get_history(&self) -> History {
        if self.state.is_none() {
            return self.previous_history.clone();
        }
        let satellites = self.log.get_membership_at(self.commit.index).list_satellites();
        History::Committed { position: self.commit, satellites }
    }

    /// Returns the position of `get_history`.
    pub(crate) fn get_committed_position(&self) -> Position {
        if self.state.is_none() { self.previous_history.get_position() } else { self.commit }
    }

    fn describe_commit(&self) -> Commit {
        Commit {
            position: self.commit,
            stored_on: self.stored_on.clone(),
            compacted_index: self.log.get_start().index,
        }
    }

    /// Does the replica's pending work, and returns when it next needs to be advanced.
    pub(crate) fn advance(
        &mut self,
        context: &mut Context<M>,
        is_heartbeat_due: bool,
    ) -> Option<MonotonicTime> {
        let now = context.now;
        // A leader still commits a slow proposal, which its proposer would otherwise append again.
        while !self.is_leader()
            && let Some(proposal) = self.proposals.pop_front_if(|first| first.expires_at <= now)
        {
            context.emit(Event::ProposalAbandoned { group: self.group, proposal: proposal.id });
        }
        // Each step may change the role for the steps after it.
        let deadlines = [
            self.advance_shipping(context),
            self.advance_leader(context, is_heartbeat_due),
            self.announce_term(context),
            self.advance_transfer(context),
            self.advance_election(context),
            self.advance_installation(context),
            self.advance_orphan(context),
            self.query_silent_leader(context),
            self.request_announcement(context),
            self.proposals.front().filter(|_| !self.is_leader()).map(|it| it.expires_at),
        ];
        self.schedule_checkpoint(context);
        self.assert_invariants();
        deadlines.into_iter().flatten().min()
    }

    /// Returns whether `history` shows that the group no longer counts on this replica: its satellite
    /// is not among the committed voters, and nothing in its log is a later promotion.
    fn is_superseded_by(&self, history: &History) -> bool {
        match history {
            History::Unknown => false,
            History::Committed { position, satellites } => {
                !satellites.contains(&self.member.satellite)
                    && *position >= self.log.get_membership_position()
                    && self.get_history().is_covered_by(*position)
                    && !position.conflicts_with(self.get_committed_position())
            }
            History::Dissolved => true,
        }
    }

    fn remove_if_superseded(&mut self, history: &History) {
        if self.is_superseded_by(history) {
            self.removal = Some(history.clone());
        }
    }

    /// Removes this replica if it has committed an entry that conflicts with `history`, which
    /// another satellite committed in an earlier term. Only a superseded membership can do so.
    pub(crate) fn handle_conflict(&mut self, context: &mut Context<M>, history: History) {
        if self.commit.conflicts_with(history.get_position()) {
            tracing::error!(group = ?self.group, "removing a replica of a superseded membership");
            self.become_leaderless(context);
            self.removal = Some(history);
        }
    }

    /// Replaces this replica by a tombstone, in memory and on disk.
    pub(crate) fn destroy(mut self, context: &mut Context<M>) {
        self.abandon_proposals(context, 0);
        self.cancel_installation(context);
        self.save_last_confirmation(context);
        if let RoleState::Transferring { uninformed, .. } = &self.role {
            self.announce_resignation(context, uninformed.iter().copied());
        }
        let history = self.removal.take().unwrap_or_default();
        let term = self.term.max(history.get_position().term);
        // An empty disk must remain a bad one, whatever outdated history it has been told.
        let history = if self.is_initial() { History::Unknown } else { history };
        let has_hint = term == self.term && history != History::Dissolved;
        let holder = self.get_lease().holder.filter(|_| has_hint);
        let tombstone = Tombstone {
            term,
            skipped_term: self.skipped_term,
            history,
            holder,
            created_at: context.now,
        };
        context.write_tombstone(self.group, tombstone);
        context.emit(match self.state {
            Some(state) => Event::ReplicaRemoved { group: self.group, state },
            None => Event::HolderChanged { group: self.group },
        });
    }

    /// Changes the role. A leader must do so before it adopts a later term.
    fn set_role(&mut self, context: &mut Context<M>, role: RoleState) {
        let previous_holder = self.get_lease().holder;
        if matches!(self.role, RoleState::Leader(_) | RoleState::Transferring { .. }) {
            context.review_all_tickets();
        }
        match std::mem::replace(&mut self.role, role) {
            RoleState::Leader(leader) => self.release_lease(context, &leader),
            RoleState::Transferring { uninformed, .. } => {
                self.announce_resignation(context, uninformed)
            }
            _ => {}
        }
        self.contacted_at = context.now;
        if self.get_lease().holder != previous_holder {
            context.emit(Event::HolderChanged { group: self.group });
        }
    }

    pub(crate) fn become_leaderless(&mut self, context: &mut Context<M>) {
        self.mark_minority_suffix(context);
        self.set_role(context, RoleState::Leaderless(Election::new(context.now)));
    }

    /// Commits and applies the entries up to `index`.
    fn commit_through(&mut self, context: &mut Context<M>, index: u64) {
        let (group, is_leader) = (self.group, self.is_leader());
        self.announce_commit(context, index);
        while self.commit.index < index
            && let Some(entry) = self.log.get_entry(self.commit.index + 1)
        {
            if self.prefetched_index.get() <= self.commit.index {
                self.prefetch_commands(index);
            }
            let Some(state) = &mut self.state else { return };
            self.commit = Position { term: entry.term, index: self.commit.index + 1 };
            match &entry.payload {
                Payload::Command(command) => {
                    let output = state.apply_command(command);
                    let pending =
                        self.proposals.pop_front_if(|first| first.index == self.commit.index);
                    let proposal = pending.map(|pending| pending.id);
                    if let Some(id) = proposal {
                        self.last_committed_proposal = Some((entry.term, id));
                    }
                    if is_leader || proposal.is_some() {
                        let stored_on = self.stored_on.clone();
                        context.emit(Event::Applied { group, proposal, output, stored_on });
                    } else if self.transferred_lease.is_some() {
                        context.emit(Event::AppliedAfterTransfer { group, output });
                    }
                }
                Payload::Membership(membership) if !membership.is_joint() => {
                    context.emit(Event::MembershipChanged { group });
                }
                Payload::Membership(_) | Payload::Empty => {}
            }
        }
    }

    fn compact_log(&mut self, context: &Context<M>, unneeded_index: u64) {
        let max_bytes = context.config.max_log_bytes.max(self.storage.checkpoint_bytes);
        self.log.compact(self.commit.index, unneeded_index, max_bytes);
    }

    /// Abandons the proposals at `first_index` and later.
    fn abandon_proposals(&mut self, context: &mut Context<M>, first_index: u64) {
        let kept_count = self.proposals.partition_point(|proposal| proposal.index < first_index);
        for proposal in self.proposals.drain(kept_count..) {
            context.emit(Event::ProposalAbandoned { group: self.group, proposal: proposal.id });
        }
    }
}
