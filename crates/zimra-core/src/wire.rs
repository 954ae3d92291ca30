//! The messages between workers. A frame is any number of them, concatenated.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{ConversationRequest, Operation, PostRequest, Request, Response};
use zimra_protocol::{
    CellId, Error, ErrorCode, GroupId, LeaseNumber, Priority, SatelliteId, WorkerAddress,
};
use zimra_service::{CellCall, CellReply, WorkerCall, WorkerReply};

use crate::directory::{DirectoryCall, DirectoryEntry};

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerMessage<'a> {
    /// A frame of the replication engine.
    Replication(#[serde(with = "serde_bytes")] &'a [u8]),
    /// An encoded [`HolderCall`], which is forwarded without being decoded.
    HolderCall(Caller, Route, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A call that the receiving worker executes itself.
    WorkerCall(Caller, WorkerCall),
    /// The answer to a call, sent straight to the caller by the worker that executed it.
    Reply { call_id: u64, answer: Answer },
    /// The satellites that the sender calls, which its successor will therefore call too.
    ExpectedPeers(Vec<SatelliteId>),
    /// A copy of the [`Self::HolderCall`] that was sent to the given satellite.
    BackupCall(SatelliteId, Caller, Route, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A failover has ended, in which the sender may have lost calls of the receiver.
    Elected(Target, Holder),
}

/// A satellite, and the lease that it is believed to hold. The greater one is newer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub(crate) lease_number: LeaseNumber,
    pub(crate) satellite: SatelliteId,
}

/// Where a reply goes.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Caller {
    pub(crate) address: WorkerAddress,
    /// The same for all attempts of a call.
    pub(crate) call_id: u64,
    pub(crate) priority: Priority,
}

impl Caller {
    pub(crate) fn build_reply(self, answer: Answer) -> PeerMessage<'static> {
        PeerMessage::Reply { call_id: self.call_id, answer }
    }
}

/// A group as its callers name it, without knowing a cell's creation attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Target {
    Cell(CellId),
    Directory(u16),
}

impl Target {
    pub(crate) fn to_group(self, attempt: u32) -> GroupId {
        match self {
            Self::Cell(cell) => GroupId::Cell { cell, attempt },
            Self::Directory(shard) => GroupId::Directory(shard),
        }
    }
}

impl From<GroupId> for Target {
    fn from(group: GroupId) -> Self {
        match group {
            GroupId::Cell { cell, .. } => Self::Cell(cell),
            GroupId::Directory(shard) => Self::Directory(shard),
        }
    }
}

/// How a call finds its holder.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Route {
    pub(crate) target: Target,
    /// The highest lease number seen on the way. A holder with a lower one does not execute the call.
    pub(crate) lease_number: LeaseNumber,
    /// How many more times the call may be forwarded.
    pub(crate) hop_limit: u8,
    /// How long the call may wait for a holder, after which its caller has resent it.
    pub(crate) wait_limit_ms: u32,
    /// Whether a worker without a replica starts an attempt to create the cell.
    pub(crate) creates_cell: bool,
    /// For a client's request, the time left until its caller gives up. An overloaded worker
    /// refuses such a call, but not for its own backlog if it `was_interrupted`.
    pub(crate) request_timeout_ms: Option<u32>,
    /// Whether an execution may have begun: in an earlier attempt, or under a lease that ended.
    pub(crate) was_interrupted: bool,
    /// One, plus the further attempts that arrived during an interrupted execution.
    pub(crate) attempt_count: u32,
}

/// A call that only the holder of its target executes. Each may be executed more than once.
#[derive(Serialize, Deserialize)]
pub(crate) enum HolderCall {
    Client {
        request: Request,
        terminal: u64,
    },
    Cell(CellCall),
    Directory(DirectoryCall),
    /// Succeeds as soon as the cell is served.
    CreateCell,
}

impl HolderCall {
    pub(crate) fn is_client_request(&self) -> bool {
        matches!(self, Self::Client { .. })
    }

    /// Returns whether one attempt could change users' data after another was refused.
    pub(crate) fn may_write_after_refusal(&self) -> bool {
        match self {
            Self::Client { request, .. } => request.operation.is_write(),
            Self::Cell(call) => call.may_write_after_refusal(),
            Self::Directory(_) | Self::CreateCell => false,
        }
    }

    /// Returns whether every other attempt is refused too if one is refused with `code`.
    pub(crate) fn is_refusal_final(&self, code: ErrorCode) -> bool {
        // A key stays used, and a stream stores its refusals.
        let is_stored = match (self, code) {
            (_, ErrorCode::IdempotencyConflict) => true,
            (Self::Client { request, .. }, ErrorCode::Blocked | ErrorCode::NotFound) => matches!(
                request.operation,
                Operation::Conversation(ConversationRequest::SendMessage { .. })
                    | Operation::Post(PostRequest::CreatePost { .. })
            ),
            _ => false,
        };
        is_stored || !self.may_write_after_refusal()
    }

    /// Returns how long a healthy holder may wait for other satellites before it answers.
    pub(crate) fn estimate_handler_time(&self) -> Duration {
        match self {
            Self::Cell(call) => call.estimate_handler_time(),
            _ => Duration::ZERO,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Answer {
    /// The lease under which the call was executed.
    pub(crate) lease_number: Option<LeaseNumber>,
    /// The number of attempts that `result` answers.
    pub(crate) attempt_count: u32,
    pub(crate) result: Result<Reply, Error>,
}

/// The answer to one attempt that needed no lease.
impl From<Result<Reply, Error>> for Answer {
    fn from(result: Result<Reply, Error>) -> Self {
        Self { lease_number: None, attempt_count: 1, result }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Client(Response),
    Cell(CellReply),
    Directory(Option<DirectoryEntry>),
    CellCreated,
    Worker(WorkerReply),
}
