//! The values that pass between the engine and the node core.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::{
    GroupId, LeaseNumber, LogRecord, Priority, SatelliteId, StateMachine, Timestamp,
};

use crate::StandbyContent;

/// The satellites on which a group should be. The holder converges to it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Placement {
    /// The satellite that should hold the lease. It must be one of `voters`.
    pub leader: SatelliteId,
    /// Three distinct satellites.
    pub voters: [SatelliteId; 3],
    /// Satellites to stage as future voters.
    pub learners: SmallVec<[SatelliteId; 2]>,
}

/// Whether a satellite can take a replica, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Availability {
    /// It answers, and accepts replicas.
    Accepting,
    /// It is draining or impaired, but would sync a replica's entries.
    Declining,
    /// It is silent, or its disk is stalled.
    Failed,
}

/// Given a group and the satellites of one of its memberships, sorts other satellites so that those
/// most likely to have had a later replica come first. Without members, those are the satellites
/// on which the group should be now.
pub type WitnessSorter = Box<dyn Fn(GroupId, &[SatelliteId], &mut [SatelliteId])>;

/// Returns how many satellites should hold a group's lease in preference to the local one. It
/// decides an election between equal logs.
pub type CandidateRanker = Box<dyn Fn(GroupId) -> u8>;

/// Reads the wall clock. It only orders forced recoveries that cannot learn of each other.
pub type WallClock = Box<dyn Fn() -> Timestamp>;

/// Identifies a proposal within one engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProposalId(pub(crate) u64);

/// Why a command was not appended to the log. A refused command is never applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// This satellite does not hold the group's lease.
    #[error("this satellite does not hold the lease of the group")]
    NotHolder,
    /// The group's uncommitted commands exceed `Config::max_uncommitted_bytes`.
    #[error("the uncommitted commands of the group exceed max_uncommitted_bytes")]
    Overloaded,
    /// No frame could carry the command to a follower.
    #[error("the command exceeds MAX_COMMAND_BYTES")]
    TooLarge,
}

/// What a satellite knows about a group's lease. It may be out of date.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseHint {
    /// The highest lease number seen.
    pub lease_number: LeaseNumber,
    /// The holder of that lease, if known.
    pub holder: Option<SatelliteId>,
}

/// The role of a local replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The Raft leader, which holds the lease.
    Holder,
    /// A voter that is not the holder.
    Follower,
    /// A voter that is running an election.
    Candidate,
    /// A complete replica without a vote.
    Learner,
    /// A replica that is waiting for, or receiving, its first checkpoint.
    Staging,
    /// A replica loaded from disk that has neither rejoined nor recovered its group.
    Booting,
}

/// A local replica's view of its group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupStatus {
    /// The replica's role.
    pub role: Role,
    /// The highest lease number seen.
    pub lease_number: LeaseNumber,
    /// The holder of that lease, if known.
    pub holder: Option<SatelliteId>,
    /// The satellites of all voters, of both sets when joint, in ascending order.
    pub voters: Vec<SatelliteId>,
    /// The satellites with a replica that is not a voter. Only the holder knows them.
    pub learners: Vec<SatelliteId>,
    /// Whether a membership change is in progress.
    pub is_joint: bool,
    /// The highest log index known to be committed.
    pub commit_index: u64,
    /// The lease number and index of the last log entry; `None` while the replica has no state.
    pub last_position: Option<(LeaseNumber, u64)>,
    /// The size of the replica's latest checkpoint on disk.
    pub checkpoint_bytes: u64,
    /// The satellites without whose answer a recovery election cannot finish. On the holder, the
    /// satellites that have restarted and whose new replica is not a voter yet.
    pub waiting_for: Vec<SatelliteId>,
    /// A recorded position beyond the log, which stops this replica's recovery election.
    pub missing_position: Option<(LeaseNumber, u64)>,
}

/// A frame for the engine with the same worker index on another satellite.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outgoing {
    /// The destination.
    pub to: SatelliteId,
    /// It is below `Control` if no commit, election or handoff waits for the frame.
    pub priority: Priority,
    /// The argument for the destination's `Engine::handle_message`.
    pub frame: Bytes,
}

/// A change that the node core must act on.
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum Event<M: StateMachine> {
    /// The events that follow acknowledge commands. `record` is to follow the group's log at the next start,
    /// if only the process has crashed. It needs no sync, and replaces the group's previous one.
    Committing { record: LogRecord },
    /// A command was committed and applied. Emitted for own proposals, and for every command while
    /// this satellite is the holder. The satellites in `stored_on` are known to have synced it.
    Applied {
        group: GroupId,
        proposal: Option<ProposalId>,
        output: M::Output,
        stored_on: SmallVec<[SatelliteId; 3]>,
    },
    /// A later holder's command was applied, on a replica that has transferred the lease.
    AppliedAfterTransfer { group: GroupId, output: M::Output },
    /// The outcome of `proposal` is unknown: its command may still be committed.
    ProposalAbandoned { group: GroupId, proposal: ProposalId },
    /// This satellite became the holder, and may propose. `previous_number` is that of the lease
    /// whose log it continues, or 0 if that is unknown. Failed elections use the numbers between.
    LeaseAcquired {
        group: GroupId,
        lease_number: LeaseNumber,
        previous_number: LeaseNumber,
        by_transfer: bool,
    },
    /// `Engine::read_state` turned from `None` to `Some`.
    Readable { group: GroupId },
    /// This satellite stopped being the holder. `successor` is set after a planned transfer.
    LeaseReleased { group: GroupId, lease_number: LeaseNumber, successor: Option<SatelliteId> },
    /// The holder in `Engine::get_lease` changed, or a replica without state was removed.
    HolderChanged { group: GroupId },
    /// A new set of voters was committed.
    MembershipChanged { group: GroupId },
    /// `Engine::is_suspected` changed for `satellite`, or its availability did while it is suspected.
    SuspicionChanged { satellite: SatelliteId },
    /// A candidate that no voter has refused gets no response from the voter on `satellite`.
    ElectionStalled { satellite: SatelliteId },
    /// A recovery election waits for `Engine::handle_recorded_position`, and repeats this until then.
    RecordedPositionRequired { group: GroupId },
    /// A standby copy waits for `Engine::finish_compaction`, with the checkpoint of `content`.
    CompactionRequired { group: GroupId, content: Box<StandbyContent> },
    /// The result of `Engine::request_standby_sync` may have changed.
    StandbyAnswered { group: GroupId },
    /// A checkpoint of `checkpoint_bytes` was received completely.
    ReplicaInstalled { group: GroupId, checkpoint_bytes: u64 },
    /// The engine no longer needs `state`, which may be too large to drop on a worker thread. The
    /// group still has a local replica if `state` was only replaced by a newer checkpoint.
    ReplicaRemoved { group: GroupId, state: M },
}
