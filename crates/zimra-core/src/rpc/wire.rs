//! The messages between workers. A frame is any number of them, concatenated.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::admin::KnownVoters;
use zimra_protocol::api::{Request, Response};
use zimra_protocol::{
    CellId, Error, GroupId, LeaseNumber, MonotonicTime, Priority, SatelliteId, WorkClass,
    WorkerAddress,
};
use zimra_service::{CellCall, CellReply, WorkerReply};

use crate::directory::{DirectoryCall, DirectoryReply};

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerMessage<'a> {
    /// A frame of the replication engine.
    Replication(#[serde(with = "serde_bytes")] &'a [u8]),
    /// An encoded [`HolderCall`], which is forwarded without being decoded.
    HolderCall(Caller, Route, #[serde(with = "serde_bytes")] &'a [u8]),
    /// An encoded `WorkerCall`, which the receiving worker executes itself within the given
    /// milliseconds.
    WorkerCall(Caller, u32, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The answer to a call, sent to the caller by the worker that executed it.
    Reply {
        call_id: u64,
        answer: Answer,
    },
    /// The sender is still working on a call, whose target it serves under the given lease. That is
    /// 0 for a [`Self::WorkerCall`].
    Receipt {
        call_id: u64,
        lease_number: LeaseNumber,
    },
    /// The satellites that the sender calls, which its successor will therefore call too.
    ExpectedPeers(Vec<SatelliteId>),
    /// A copy of the [`Self::HolderCall`] that was sent to the given satellite.
    BackupCall(SatelliteId, Caller, Route, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A failover has ended, in which the sender may have lost calls of the receiver.
    Elected(Target, Holder),
    /// Asks for a [`Self::LinkBurst`] with the sender's time and the given number of bytes.
    LinkProbe(MonotonicTime, usize),
    LinkBurst(MonotonicTime, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The receiver's bursts were late, while another satellite's of this many bytes were in time.
    SlowLink(usize),
    /// The sender of this answer to a [`Self::WorkerCall`] is giving its leases away.
    Impaired,
    /// Asks for a [`Self::VoterReport`] to the given worker, and for [`Self::Elected`] from the holder.
    VoterQuery(WorkerAddress, Target),
    VoterReport {
        target: Target,
        voters: Option<KnownVoters>,
        is_accepting_replicas: bool,
    },
    /// Asks for a check of the sender's own link.
    CheckLink(LinkCheck),
    /// Asks the receiver to pass an encoded message on to the given worker, as [`Self::Relayed`].
    Relay(WorkerAddress, Priority, #[serde(with = "serde_bytes")] &'a [u8]),
    /// An encoded message of the given satellite.
    Relayed(SatelliteId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Asks for a [`Self::Pong`] to the given worker, with that worker's time.
    Ping(WorkerAddress, MonotonicTime),
    Pong(MonotonicTime),
    /// Asks for a [`Self::SlotProbeReply`] to the given worker. Both only cause traffic, with which
    /// the transport compares the slot tables.
    SlotProbe(WorkerAddress),
    SlotProbeReply,
}

impl PeerMessage<'_> {
    /// Shortens the timeout of a call that has waited for `age`. Returns false if that leaves no time.
    pub(crate) fn deduct_age(&mut self, age: Duration) -> bool {
        let (Self::HolderCall(_, Route { timeout_ms, .. }, _)
        | Self::BackupCall(_, _, Route { timeout_ms, .. }, _)) = self
        else {
            // The timeout of a worker call sets the interval of its receipts.
            return !matches!(*self, Self::WorkerCall(_, it, _) if age.as_millis() > it.into());
        };
        let remaining_ms = u128::from(*timeout_ms).checked_sub(age.as_millis());
        remaining_ms.map(|it| *timeout_ms = it as u32).is_some()
    }
}

/// A comparison of a satellite's bursts with those of `reference`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct LinkCheck {
    pub(crate) reference: SatelliteId,
    pub(crate) size_bytes: usize,
}

/// A satellite, and the lease that it is believed to hold. The greater one is newer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub(crate) lease_number: LeaseNumber,
    pub(crate) satellite: SatelliteId,
}

/// Where the local replica says that a call must go.
#[derive(Clone, Copy)]
pub(crate) enum Resolution {
    /// This worker serves the target under the given lease.
    Local(LeaseNumber),
    /// Another satellite holds the lease.
    Remote(Holder),
    /// The replica knows no usable holder, but should learn of one soon.
    Pending,
    /// There is no local replica, or only a learner that knows no usable holder.
    Absent,
}

/// Where a reply goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// The time that is left until the caller's deadline.
    pub(crate) timeout_ms: u32,
    /// The time after which the caller needs a [`PeerMessage::Receipt`].
    pub(crate) receipt_delay_ms: u32,
    /// Whether a worker without a replica starts an attempt to create the cell.
    pub(crate) creates_cell: bool,
    pub(crate) class: WorkClass,
    pub(crate) attempts: Attempts,
}

/// The attempts of a call that a callee has joined.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Attempts {
    pub(crate) count: u8,
    /// The highest of their numbers, which start at 1.
    pub(crate) newest: u8,
    /// Whether an execution has begun under a lease that then ended.
    pub(crate) was_interrupted: bool,
}

impl Attempts {
    pub(crate) fn from_number(number: u8) -> Self {
        Self { count: 1, newest: number, was_interrupted: false }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.newest = self.newest.max(other.newest);
        self.was_interrupted |= other.was_interrupted;
    }
}

/// What the attempts of a call depend on, besides its destination.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallTraits {
    /// The class of a client's request. Any other call is admitted work.
    pub(crate) request_class: Option<WorkClass>,
    pub(crate) creates_cell: bool,
    /// Whether no user waits for the call, so that it leaves most of the resend budget to others.
    pub(crate) is_optional: bool,
    /// Whether the call only tests its cell. Such calls last as long as an outage, and so have a
    /// resend budget of their own.
    pub(crate) is_probe: bool,
    /// Whether the call is a client's read, which has no outcome that could be unknown.
    pub(crate) is_read: bool,
    /// Whether one attempt could change users' data after another was refused.
    pub(crate) may_write_after_refusal: bool,
}

impl CallTraits {
    /// Returns whether `error` is a refusal, and another attempt may be accepted nonetheless.
    pub(crate) fn may_contradict(self, error: &Error) -> bool {
        self.may_write_after_refusal && !error.code.is_retryable() && !error.is_final
    }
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
    /// Returns the cells of a directory shard.
    ListCells,
    SearchHandles {
        prefix: Box<str>,
        limit: u32,
    },
}

impl HolderCall {
    pub(crate) fn get_traits(&self) -> CallTraits {
        match self {
            Self::Client { request: Request { operation, .. }, .. } => CallTraits {
                request_class: Some(operation.get_work_class()),
                is_read: !operation.is_write(),
                may_write_after_refusal: operation.is_write(),
                ..CallTraits::default()
            },
            Self::Cell(call) => CallTraits {
                is_optional: matches!(call, CellCall::Outbox(_)),
                is_probe: call.is_probe(),
                may_write_after_refusal: call.may_write_after_refusal(),
                ..CallTraits::default()
            },
            Self::Directory(_) | Self::ListCells | Self::SearchHandles { .. } => {
                CallTraits::default()
            }
            Self::CreateCell => CallTraits { creates_cell: true, ..CallTraits::default() },
        }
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
    /// Those that `result` answers.
    pub(crate) attempts: Attempts,
    pub(crate) result: Result<Reply, Error>,
}

/// The answer to one attempt that needed no lease.
impl From<Result<Reply, Error>> for Answer {
    fn from(result: Result<Reply, Error>) -> Self {
        Self { lease_number: None, attempts: Attempts::from_number(1), result }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reply {
    Client(Response),
    Cell(CellReply),
    Directory(DirectoryReply),
    CellCreated,
    Worker(WorkerReply),
    Cells(Vec<GroupId>),
    Handles(Vec<(String, zimra_protocol::AccountKey)>),
}

#[cfg(test)]
mod tests {
    use zimra_protocol::admin::{AdminFrame, AdminReplyFrame};
    use zimra_protocol::api::{ClientFrame, Post, ServerFrame};
    use zimra_service::WorkerCall;

    use super::*;

    #[test]
    fn wire_messages_match_their_golden_file() {
        zimra_golden::Golden::default()
            .add_type::<(ClientFrame, ServerFrame)>("terminal_frames")
            .add_type::<(AdminFrame, AdminReplyFrame)>("admin_frames")
            .add_type::<PeerMessage<'_>>("peer_message")
            .add_type::<(HolderCall, WorkerCall)>("call_bodies")
            .add_type::<Post>("encoded_post")
            .assert_file("golden/wire.txt");
    }
}
