//! Counts the responses of one round of an election.

use zimra_protocol::{SatelliteId, SlotTable};

use crate::log::{Log, Position, Term};
use crate::membership::{Member, Membership};
use crate::message::{VoteKind, VoteResponse};
use crate::tombstones::History;

pub(super) enum ElectionResult {
    /// A quorum of voters granted.
    Quorum,
    /// Every voter's satellite granted. The membership names the replicas that did.
    Recovery(Box<Membership>),
}

/// The latest response of each satellite, the candidate's own included.
#[derive(Default)]
pub(super) struct Ballot {
    responses: Vec<(SatelliteId, VoteResponse)>,
    /// The highest term in a response from outside the membership.
    witness_term: Term,
}

impl Ballot {
    pub(super) fn record_response(&mut self, from: SatelliteId, response: VoteResponse) {
        self.responses.retain(|(satellite, _)| *satellite != from);
        self.responses.push((from, response));
    }

    /// Records for each retired satellite of the membership what an empty disk would answer.
    pub(super) fn record_retired_voters(&mut self, log: &Log, slots: &SlotTable, kind: VoteKind) {
        for voter in log.get_membership().iter().filter(|it| slots.is_retired(it.satellite)) {
            let response = VoteResponse {
                kind,
                is_granted: true,
                replica: None,
                term: 0,
                min_term: 1,
                history: History::Unknown,
                slot_digest: slots.get_digest(),
            };
            self.record_response(voter.satellite, response);
        }
    }

    pub(super) fn record_witness_term(&mut self, term: Term) {
        self.witness_term = self.witness_term.max(term);
    }

    fn find_response(&self, from: SatelliteId) -> Option<&VoteResponse> {
        self.responses
            .iter()
            .find(|(satellite, _)| *satellite == from)
            .map(|(_, response)| response)
    }

    fn find_grant(&self, from: SatelliteId) -> Option<&VoteResponse> {
        self.find_response(from).filter(|response| response.is_granted)
    }

    /// Returns the lowest term in which every responder can vote.
    pub(super) fn get_min_term(&self) -> Term {
        self.responses.iter().map(|(_, response)| response.min_term).max().unwrap_or(0)
    }

    /// Returns an upper bound of the terms that the responders and the witnesses have seen.
    pub(super) fn get_highest_term(&self) -> Term {
        self.get_min_term().max(self.witness_term)
    }

    /// Returns whether anything shows that the group has committed an entry.
    fn shows_commit(&self) -> bool {
        self.witness_term > 0
            || self.responses.iter().any(|(_, it)| it.history.get_position().index > 0)
    }

    /// Returns whether `voter` itself has granted, so that its satellite has not restarted.
    fn has_granted(&self, voter: Member) -> bool {
        self.find_grant(voter.satellite).is_some_and(|it| it.replica == Some(voter.replica))
    }

    /// Returns whether a voter has run since it became one. An operator who forces a recovery stops
    /// the satellites that it cannot reach.
    pub(super) fn has_surviving_voter(&self, log: &Log) -> bool {
        log.get_membership().iter().any(|voter| self.has_granted(voter))
    }

    /// Returns each responder with the last entry that it knew to be committed.
    pub(super) fn list_commit_positions(&self) -> Vec<(SatelliteId, Position)> {
        Vec::from_iter(self.responses.iter().map(|(from, it)| (*from, it.history.get_position())))
    }

    pub(super) fn count_votes(&self, log: &Log, candidate: Member) -> Option<ElectionResult> {
        let membership = log.get_membership();
        // A single voter cannot tell whether its disk was rolled back to before the group grew.
        if membership.has_single_voter() || !membership.contains_satellite(candidate.satellite) {
            return None;
        }
        if membership.contains(candidate) && membership.has_quorum(|it| self.has_granted(it)) {
            return Some(ElectionResult::Quorum);
        }

        let mut recovered = membership.clone();
        for voter in recovered.voters.iter_mut().chain(&mut recovered.outgoing) {
            voter.replica = self.find_grant(voter.satellite)?.replica.unwrap_or(voter.replica);
        }
        // The disks of a fixed group look alike until its first commit.
        (!self.has_unusable_majority(log) || !self.shows_commit())
            .then(|| ElectionResult::Recovery(Box::new(recovered)))
    }

    /// Returns the satellites that have not granted, or whose grant shows a bad disk: they know
    /// nothing of the group, or only what they knew before their voter existed. A fixed group's
    /// replica on an empty disk reports term 0.
    fn list_unusable_grants(&self, log: &Log) -> Vec<SatelliteId> {
        let membership = log.get_membership();
        let has_usable_grant = |voter: Member| {
            self.find_grant(voter.satellite).is_some_and(|grant| {
                grant.history != History::Unknown
                    && grant.term > 0
                    && (grant.history.get_position().index >= voter.replica.first_index
                        || grant.term >= log.get_membership_position().term)
            })
        };
        let mut satellites = membership.list_satellites().to_vec();
        satellites
            .retain(|&satellite| !membership.find_voter(satellite).is_some_and(has_usable_grant));
        satellites
    }

    /// Returns whether two satellites of one set of voters, which may have held the only copies of
    /// an entry, have no usable grant. A joint membership can have one in each set on the same host.
    pub(super) fn has_unusable_majority(&self, log: &Log) -> bool {
        let unusable = self.list_unusable_grants(log);
        !log.get_membership().has_quorum(|voter| !unusable.contains(&voter.satellite))
    }

    /// Returns whether a satellite has granted from a bad disk.
    pub(super) fn has_unusable_grant(&self, log: &Log) -> bool {
        self.list_unusable_grants(log).into_iter().any(|it| self.find_grant(it).is_some())
    }

    pub(super) fn has_refusal(&self) -> bool {
        self.responses.iter().any(|(_, response)| !response.is_granted)
    }

    pub(super) fn list_unresponsive(&self, log: &Log) -> Vec<SatelliteId> {
        let mut satellites = log.get_membership().list_satellites().to_vec();
        satellites.retain(|&satellite| self.find_response(satellite).is_none());
        satellites
    }

    /// Returns the satellites that have not responded or, if all have, those that prevent recovery.
    pub(super) fn list_awaited(&self, log: &Log) -> Vec<SatelliteId> {
        let unresponsive = self.list_unresponsive(log);
        if unresponsive.is_empty() { self.list_unusable_grants(log) } else { unresponsive }
    }
}
