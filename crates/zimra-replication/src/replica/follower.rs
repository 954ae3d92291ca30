//! Receiving a leader's entries and notices. Voters and learners behave alike.

use zimra_protocol::StateMachine;

use super::{Replica, RoleState};
use crate::Defect;
use crate::context::Context;
use crate::log::{Position, Term};
use crate::message::{Append, AppendResponse, Commit, GroupMessage, Notice, Rejection, Sender};

impl<M: StateMachine> Replica<M> {
    pub(crate) fn handle_append(&mut self, context: &mut Context<M>, from: Sender, append: Append) {
        let term = append.term;
        if !Defect::AcceptOldLease.is_enabled() {
            if term < self.term {
                let message = GroupMessage::StaleTerm { term: self.term };
                return context.outbox.send_to_group(from.satellite, self.group, message);
            }
            // Following a resigned leader would bind this replica for as long as that engine sends
            // heartbeats for its other groups.
            if term <= self.resigned_term || (term == self.term && self.is_leader()) {
                return;
            }
            if self.conflicts_with_commit(&append) {
                let message = GroupMessage::Conflict { history: self.get_history() };
                return context.outbox.send_to_group(from.satellite, self.group, message);
            }
        }
        if term > self.term {
            self.mark_minority_suffix(context);
        }
        self.set_role(context, RoleState::Follower { leader: from });
        self.raise_term(context, term);
        let outcome = self.accept_entries(context, append);
        self.respond_to_leader(context, from, term, outcome);
    }

    /// Returns whether the sender of `append` lacks an entry that is committed here. It then leads
    /// a superseded membership, and its term must not depose the group's leader.
    fn conflicts_with_commit(&self, append: &Append) -> bool {
        let committed = self.get_committed_position();
        let entries = (append.previous.index.saturating_add(1)..=committed.index)
            .zip(&append.entries)
            .map(|(index, entry)| Position { term: entry.term, index });
        let mut positions = entries.chain([append.previous, append.commit.position]);
        positions.any(|position| position.conflicts_with(committed))
    }

    pub(super) fn respond_to_leader(
        &self,
        context: &mut Context<M>,
        leader: Sender,
        term: Term,
        outcome: Result<Position, Rejection>,
    ) {
        let Context { config, now, lease_grants, .. } = context;
        let epoch = lease_grants.renew(config, *now, leader, config.election_timeout);
        let response = AppendResponse { term, replica: self.member.replica, epoch, outcome };
        self.send_after_sync(
            context,
            self.storage.last_batch_number,
            leader.satellite,
            GroupMessage::AppendResponse(response),
        );
    }

    fn accept_entries(
        &mut self,
        context: &mut Context<M>,
        append: Append,
    ) -> Result<Position, Rejection> {
        let Append { round, previous, entries, commit, .. } = append;
        if self.state.is_none() || !self.log.contains(previous) {
            return Err(self.build_rejection(round, previous));
        }
        if let Some(index) = self.log.find_conflict(previous.index, &entries) {
            // Only a forced recovery discards committed entries. A checkpoint must undo them.
            if index <= self.commit.index {
                return Err(self.build_rejection(round, previous));
            }
            self.abandon_proposals(context, index);
            self.storage.written_index = index - 1;
        }
        self.cancel_installation(context);

        let last = Position {
            term: entries.last().map_or(previous.term, |entry| entry.term),
            index: previous.index + entries.len() as u64,
        };
        self.log.merge(previous.index, entries);
        self.follow_commit(context, commit, last.index);
        Ok(last)
    }

    fn build_rejection(&self, round: u32, previous: Position) -> Rejection {
        Rejection {
            round,
            previous_index: previous.index,
            positions: self.state.as_ref().map(|_| [self.log.get_last(), self.commit]),
            installing: self.get_installing_position(),
        }
    }

    /// Adopts the leader's `commit`, for a log that matches the leader's up to `matched_index`.
    pub(super) fn follow_commit(
        &mut self,
        context: &mut Context<M>,
        commit: Commit,
        matched_index: u64,
    ) {
        let index = commit.position.index.min(matched_index);
        if index >= self.commit.index {
            // A leader that read its commit index from disk cannot supply a receipt.
            if commit.stored_on.is_empty() {
                self.abandon_proposals(context, 0);
            }
            self.stored_on = commit.stored_on;
            self.commit_through(context, index);
        }
        // The record includes the new commit index, on which `get_vote_threshold` relies.
        self.write_entries(context);
        self.compact_log(context, commit.compacted_index);
    }

    pub(crate) fn handle_notice(&mut self, context: &mut Context<M>, from: Sender, notice: Notice) {
        match notice {
            Notice::Commit(commit) => {
                if self.is_following(from) && self.log.contains(commit.position) {
                    let matched_index = commit.position.index;
                    self.follow_commit(context, commit, matched_index);
                    if !self.is_voter() {
                        self.write_commit(context);
                    }
                }
            }
            Notice::Resign { term } => self.handle_resignation(context, term),
            Notice::Retire { term, replica, history } => {
                if term >= self.term && replica.is_none_or(|id| id == self.member.replica) {
                    self.remove_if_superseded(&history);
                }
                if self.is_removed() {
                    // The tombstone's hint then names the sender.
                    self.set_role(context, RoleState::Follower { leader: from });
                    self.term = term;
                }
            }
        }
    }
}
