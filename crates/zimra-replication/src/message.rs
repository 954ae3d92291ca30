//! The messages between engines, and the frames that carry them.
//!
//! A frame is a version, the sender's incarnation, and any number of messages.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId};

use crate::Health;
use crate::log::{Entry, Position, Term};
use crate::membership::{Membership, ReplicaId, Satellites};
use crate::standby::StandbyMessage;
use crate::tombstones::History;

const WIRE_VERSION: u8 = 1;

/// The highest term or index that a replica adopts from a message, so that no sum overflows.
const MAX_COUNTER: u64 = 1 << 62;

/// The random id of one run of an engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Incarnation(pub(crate) u64);

/// Identifies one uninterrupted grant of one engine to another. Never reused, even after a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch(pub(crate) u64);

/// The engine that sent a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Sender {
    pub(crate) satellite: SatelliteId,
    pub(crate) incarnation: Incarnation,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Heartbeat {
        sent_at: MonotonicTime,
        grace_period_ms: u16,
        health: Health,
        notices: Vec<(GroupId, Notice)>,
    },
    HeartbeatResponse(HeartbeatResponse),
    Group(GroupId, GroupMessage),
    ConfirmationRequest {
        id: u64,
    },
    /// The `epoch` of the grant to the engine `incarnation` when its request `id` arrived.
    ConfirmationResponse {
        incarnation: Incarnation,
        id: u64,
        epoch: Option<Epoch>,
    },
    /// Makes an idle receiver sync, so that the sender can compare its own late disk with that one.
    DiskProbeRequest,
}

/// Whether a disk is stalled, and the number of its last synced batch modulo 128.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DiskStatus(u8);

impl DiskStatus {
    pub(crate) fn new(is_stalled: bool, synced_number: u64) -> Self {
        Self((synced_number as u8) << 1 | u8::from(is_stalled))
    }

    pub(crate) fn is_stalled(self) -> bool {
        self.0 & 1 == 1
    }

    pub(crate) fn has_synced_since(self, earlier: Self) -> bool {
        self.0 >> 1 != earlier.0 >> 1
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HeartbeatResponse {
    /// The engine that sent the heartbeat, whose clock `sent_at` is from.
    pub(crate) incarnation: Incarnation,
    pub(crate) sent_at: MonotonicTime,
    /// The responder's clock.
    pub(crate) answered_at: MonotonicTime,
    pub(crate) epoch: Epoch,
    /// The heartbeat's grace period, which prolongs the grant.
    pub(crate) grace_period_ms: u16,
    pub(crate) disk: DiskStatus,
    pub(crate) health: Health,
    pub(crate) is_accepting_replicas: bool,
}

/// A leader's announcement that is not urgent. Heartbeats repeat it until one is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Notice {
    Commit(Commit),
    /// The lease of `term` has ended, which releases the grants made for it.
    Resign {
        term: Term,
    },
    /// The replica with the id `replica`, or any if `None`, is no longer needed.
    Retire {
        term: Term,
        replica: Option<ReplicaId>,
        history: History,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum GroupMessage {
    Append(Append),
    AppendResponse(AppendResponse),
    /// Answers an `Append` of `term` for a group that has no replica here.
    NoReplica {
        term: Term,
    },
    /// Answers an `Append` from before `term`.
    StaleTerm {
        term: Term,
    },
    VoteRequest(VoteRequest),
    /// It names the `candidate`, because after a restart on an old disk that satellite may run in
    /// the same term again, with a shorter log.
    VoteResponse {
        candidate: ReplicaId,
        response: VoteResponse,
    },
    Transfer(Transfer),
    Stream(StreamMessage),
    StreamResponse {
        stream_id: u64,
        outcome: StreamOutcome,
    },
    /// Asks a silent leader whether it still holds the lease of `term`.
    LeaseQuery {
        term: Term,
    },
    /// The sender does not hold the lease of `term`. It has resigned, or is answering a `LeaseQuery`.
    LeaseEnded {
        term: Term,
    },
    /// Answers an `Append` whose commit position conflicts with the sender's `history`.
    Conflict {
        history: History,
    },
    /// Asks an arbiter to sync `term`, in which the sender has committed an entry.
    RecordTerm {
        term: Term,
    },
    TermRecorded {
        term: Term,
    },
    /// Accompanies the grant of a forced vote: the last entry that the sender would commit in place.
    UnmarkedPosition(Position),
    /// Asks for a `VoterAnnouncement`, if the receiver is the holder.
    AnnouncementRequest,
    /// From the holder to a satellite that should have no replica.
    VoterAnnouncement {
        history: History,
    },
    /// An orphan's search for a newer copy.
    HistoryQuery,
    HistoryReply {
        history: History,
        /// Whether the sender has a complete replica that knows a holder.
        is_live: bool,
    },
    Standby(StandbyMessage),
    /// Precedes the answer to a pre-vote whose log ends before the sender's standby copy. From release 7 on.
    StandbyPosition(Position),
}

/// The leader's commit state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Commit {
    pub(crate) position: Position,
    /// The satellites known to have synced `position`.
    pub(crate) stored_on: SmallVec<[SatelliteId; 3]>,
    /// Followers keep the entries after this index, so that a successor can serve every replica
    /// that the leader can.
    pub(crate) compacted_index: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    pub(crate) term: Term,
    /// Counts retransmissions, so that the leader reacts to one rejection per lost message.
    pub(crate) round: u32,
    /// Whether a satellite without a replica should create one.
    pub(crate) may_create: bool,
    pub(crate) previous: Position,
    pub(crate) entries: Vec<Entry>,
    pub(crate) commit: Commit,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AppendResponse {
    pub(crate) term: Term,
    pub(crate) replica: ReplicaId,
    /// The replica elects no other leader while its engine's grant of this epoch lasts.
    pub(crate) epoch: Epoch,
    /// The position up to which the log is synced, or why it does not match.
    pub(crate) outcome: Result<Position, Rejection>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Rejection {
    pub(crate) round: u32,
    pub(crate) previous_index: u64,
    /// The last and the committed position, unless the replica has no state yet.
    pub(crate) positions: Option<[Position; 2]>,
    /// The position of the checkpoint that the replica is receiving.
    pub(crate) installing: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VoteKind {
    PreVote,
    /// A pre-vote that searches for the newest reachable log on behalf of an operator.
    Forced,
    Vote(Term),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VoteRequest {
    pub(crate) kind: VoteKind,
    pub(crate) candidate: ReplicaId,
    pub(crate) last: Position,
    /// Whether the candidate is a voter, and so can win without unanimity.
    pub(crate) is_voter: bool,
    /// The result of the candidate's `CandidateRanker`.
    pub(crate) rank: u8,
    /// The highest term whose leader the candidate knows to have resigned.
    pub(crate) resigned_term: Term,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct VoteResponse {
    pub(crate) kind: VoteKind,
    pub(crate) is_granted: bool,
    /// `None` from a satellite without a replica.
    pub(crate) replica: Option<ReplicaId>,
    /// The highest term that the responder has seen, or 0 if it has only the initial state.
    pub(crate) term: Term,
    /// The lowest term in which the responder can vote.
    pub(crate) min_term: Term,
    pub(crate) history: History,
    /// The digest of the responder's slot table.
    pub(crate) slot_digest: u64,
}

/// The vote of the leader of `term` for `successor` in the next term, with a grant.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub(crate) term: Term,
    pub(crate) successor: ReplicaId,
    pub(crate) last: Position,
    pub(crate) commit: Commit,
    /// The index up to which the sender's log is synced.
    pub(crate) synced_index: u64,
    /// A past reading of the successor's clock, from which it may measure the grant.
    pub(crate) granted_at: MonotonicTime,
    /// The satellites to which the sender was replicating, learners included.
    pub(crate) followers: Satellites,
}

/// The log position that a checkpoint represents.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CheckpointHeader {
    pub(crate) position: Position,
    pub(crate) membership: Membership,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StreamPart {
    Begin(Box<CheckpointHeader>),
    Chunk(Bytes),
    End,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StreamMessage {
    pub(crate) stream_id: u64,
    pub(crate) receiver: ReplicaId,
    /// Counts retransmissions, like `Append::round`.
    pub(crate) round: u32,
    pub(crate) sequence: u64,
    /// `None` asks whether all parts before `sequence` have arrived.
    pub(crate) part: Option<StreamPart>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum StreamOutcome {
    Synced { part_count: u64 },
    Missing { round: u32, sequence: u64 },
    Refused,
}

impl Message {
    /// Returns the highest term or index that the receiver might adopt without finding it in its log.
    fn get_highest_counter(&self) -> u64 {
        let get_notice_term = |(_, notice): &(GroupId, Notice)| match notice {
            Notice::Commit(_) => 0,
            Notice::Resign { term } => *term,
            Notice::Retire { term, history, .. } => history.get_position().term.max(*term),
        };
        match self {
            Self::Heartbeat { notices, .. } => {
                notices.iter().map(get_notice_term).max().unwrap_or(0)
            }
            Self::HeartbeatResponse(_)
            | Self::DiskProbeRequest
            | Self::ConfirmationRequest { .. }
            | Self::ConfirmationResponse { .. } => 0,
            Self::Group(_, message) => message.get_highest_counter(),
        }
    }
}

impl GroupMessage {
    fn get_highest_counter(&self) -> u64 {
        match self {
            Self::Append(Append { term, .. })
            | Self::StaleTerm { term }
            | Self::LeaseEnded { term }
            | Self::Transfer(Transfer { term, .. }) => *term,
            Self::VoteRequest(request) => match request.kind {
                VoteKind::Vote(term) => term.max(request.resigned_term),
                VoteKind::PreVote | VoteKind::Forced => request.resigned_term,
            },
            Self::VoteResponse { response, .. } => {
                response.min_term.max(response.history.get_position().term)
            }
            Self::Conflict { history } | Self::HistoryReply { history, .. } => {
                history.get_position().term
            }
            Self::Stream(StreamMessage { part: Some(StreamPart::Begin(header)), .. }) => {
                header.position.index.max(header.position.term)
            }
            Self::Standby(StandbyMessage::Entries { entries, .. }) => {
                entries.iter().map(|entry| entry.term).max().unwrap_or(0)
            }
            _ => 0,
        }
    }
}

/// Appends a frame's header to `buffer`. Encoded messages follow it.
pub(crate) fn begin_frame(incarnation: Incarnation, buffer: &mut Vec<u8>) {
    codec::encode_into(&(WIRE_VERSION, incarnation), buffer);
}

pub(crate) fn decode_frame(mut frame: &[u8]) -> Result<(Incarnation, Vec<Message>), DecodeError> {
    let (version, incarnation): (u8, Incarnation) = codec::decode_next(&mut frame)?;
    if version != WIRE_VERSION {
        return Err(DecodeError(format!("frame has version {version}, expected {WIRE_VERSION}")));
    }
    let mut messages = Vec::new();
    while !frame.is_empty() {
        let message: Message = codec::decode_next(&mut frame)?;
        let counter = message.get_highest_counter();
        if counter > MAX_COUNTER {
            return Err(DecodeError(format!("term or index {counter} exceeds {MAX_COUNTER}")));
        }
        messages.push(message);
    }
    Ok((incarnation, messages))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_match_their_golden_file() {
        zimra_golden::Golden::default()
            .add_type::<(Incarnation, Message)>("frame")
            .assert_file("golden/wire.txt");
    }
}
