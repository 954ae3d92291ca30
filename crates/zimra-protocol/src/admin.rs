//! The protocol between an operator and a satellite. It requires the admin credential.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::backup::{BackupRequest, BackupResponse};
use crate::import::ImportBatch;
use crate::moderation::{ModerationRequest, ModerationResponse};
use crate::{
    AccountId, CellId, Error, GroupId, Histogram, LeaseNumber, SatelliteId, SlotTable, Timestamp,
};

/// A frame from an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdminFrame {
    /// Matches the reply to the request.
    pub id: u64,
    /// What to do.
    pub request: AdminRequest,
}

/// A frame to an operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AdminReplyFrame {
    /// The request's id.
    pub id: u64,
    /// The result.
    pub result: Result<AdminResponse, Error>,
}

/// A request to a satellite's process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum AdminRequest {
    /// Returns the `Status` of all running workers.
    GetStatus(ReplicaFilter),
    /// Returns the retained `LeaseEvents` that happened after `since`.
    ListLeaseEvents { since: Timestamp },
    /// Makes the satellite give away its cells and decline new ones, or ends that. Returns `Done`.
    /// `issued_at` is the operator's time, by which a delayed request is known to be superseded.
    SetDraining { is_draining: bool, issued_at: Timestamp },
    /// Starts a fault, in an emulated cluster only. Returns `Done`.
    InjectFault { fault: Fault, duration_ms: u64 },
    /// A request that a node core executes.
    Core(CoreRequest),
    /// Relays a message to the control socket of the host's launcher. Returns `LauncherReply`.
    ControlLauncher(Vec<u8>),
    /// Raises the satellite's slot table to these entries, stores it, and returns it as `Slots`.
    MergeSlots(SlotTable),
    /// Returns `Backup`.
    Backup(BackupRequest),
}

/// An operator's request to a node core. Each returns `Done`, unless it names another result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum CoreRequest {
    /// Imports into `cell`, and creates it if necessary. Any worker of any satellite routes it.
    Import { cell: CellId, batch: ImportBatch },
    /// Returns `Moderation`.
    Moderate(ModerationRequest),
    /// Recovers `group` from the replicas that are reachable, which may lose data. It is sent to
    /// the worker that has a replica. `previous_lease_number` is from the group's last forced
    /// recovery, which no reachable satellite may know of, or 0.
    ForceRecovery { group: GroupId, previous_lease_number: LeaseNumber },
    /// Archives the records of `cell` that are due, without waiting for its next inspection. Any
    /// worker of any satellite routes it.
    Archive { cell: CellId },
    /// Replaces the archived records of `cell` of which every copy is lost with tombstones, or fails
    /// with `NotFound` if there are none. Any worker of any satellite routes it.
    RecoverArchive { cell: CellId },
    /// Makes the worker of `cell` on any satellite store `lease_number`, which counts the cell's forced
    /// recoveries. It passes that count to recovered directory shards.
    StorePastLease { cell: CellId, lease_number: LeaseNumber },
    /// Gives a satellite an empty replica of `group`, unless it has one. It serves only after
    /// [`Self::ForceRecovery`].
    CreateEmptyReplica { group: GroupId },
    /// Turns the satellite's standby copy of `group` into a replica, unless it has a newer one. It
    /// serves only after [`Self::ForceRecovery`].
    RestoreStandbyCopy { group: GroupId },
    /// Returns the `RequestCounts` of all running workers during the next `duration_ms`.
    CountRequests { duration_ms: u32 },
}

/// The requests that a satellite received during one measurement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestCounts {
    /// Those from terminals, refused ones included.
    pub request_count: u64,
    /// The CPU time of the process.
    pub cpu_time: Duration,
    /// Each cell with a request or call, once for each worker that received one.
    pub cells: Vec<CellLoad>,
    /// The busiest accounts of each worker.
    pub accounts: Vec<AccountLoad>,
}

impl RequestCounts {
    /// The limit of a measurement's duration.
    pub const MAX_DURATION_MS: u32 = 10_000;
    /// The number of accounts that a worker reports.
    pub const MAX_ACCOUNT_COUNT: usize = 100;
}

/// The part of [`RequestCounts`] that concerns one cell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    /// The cell.
    pub cell: CellId,
    /// The requests of its accounts.
    pub request_count: u64,
    /// The calls to it from other workers.
    pub call_count: u64,
}

/// The part of [`RequestCounts`] that concerns one account.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccountLoad {
    /// The account.
    pub account_id: AccountId,
    /// Its home cell.
    pub cell: CellId,
    /// The requests with a token that names it.
    pub request_count: u64,
}

/// How an operator names an account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountSelector {
    /// By id.
    Id(AccountId),
    /// By handle.
    Handle(String),
}

/// A fault that a satellite emulates inside its own process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Fault {
    /// Drops frames from or to other satellites. Clients stay connected.
    Cutoff { inbound: bool, outbound: bool },
    /// Cuts the link between two neighbours. Every satellite that routes over it must be told.
    LinkCut(SatelliteId, SatelliteId),
    /// Stops routing through a satellite. Every satellite that routes through it must be told.
    RouterDown(SatelliteId),
    /// Limits the satellite's traffic with other satellites, in each direction.
    LinkThrottle { bytes_per_second: u64 },
    /// Delays every sync.
    SlowDisk { sync_delay_ms: u64 },
    /// Reports the disk as full.
    FullDisk,
    /// Steps the wall clock to an offset from true time.
    ClockOffset { offset_ms: i64 },
    /// Discards or tears the writes that are not synced, and exits.
    PowerLoss,
    /// Fails a sync of the write-ahead log, and exits.
    FailingLogSync,
    /// Fails every sync of an archive batch.
    FailingArchiveSync,
    /// Fails every read of the archive store's present files.
    FailingArchiveRead,
}

/// The replicas that a status lists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReplicaFilter {
    /// None, for counters alone.
    None,
    /// Those of one cell.
    Cell(CellId),
    /// All.
    All,
    /// The tombstones of these groups. Each has only `voters`, and their `last_position` and `lease_number`.
    Tombstones(Vec<GroupId>),
}

/// The result of an operator's request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminResponse {
    /// The request succeeded.
    Done,
    /// The satellite's status.
    Status(NodeStatus),
    /// Lease events, oldest first.
    LeaseEvents(Vec<TimedLeaseEvent>),
    /// The message with which the host's launcher answered.
    LauncherReply(Vec<u8>),
    /// The satellite's slot table.
    Slots(SlotTable),
    /// The result of a [`CoreRequest::Moderate`].
    Moderation(ModerationResponse),
    /// The result of an [`AdminRequest::Backup`].
    Backup(BackupResponse),
    /// The result of a [`CoreRequest::CountRequests`].
    RequestCounts(RequestCounts),
}

/// The hash of one setting's value.
pub type SettingHash = [u8; 6];

/// The status of one satellite.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The satellite.
    pub satellite: SatelliteId,
    /// The [`crate::RELEASE`] of its program.
    pub release: u32,
    /// The process id.
    pub pid: u32,
    /// The satellite's data directory.
    pub data_directory: String,
    /// Whether the satellite is giving away its cells.
    pub is_draining: bool,
    /// The hashes of the settings that must be equal on all machines.
    pub setting_hashes: Vec<SettingHash>,
    /// The digest of the satellite's slot table.
    pub slot_digest: u64,
    /// The replicas that the filter selected.
    pub replicas: Vec<ReplicaStatus>,
    /// The standby copies that the filter selected.
    pub standby_copies: Vec<StandbyStatus>,
    /// The satellites whose archive stores this one has caught up with since it last lost data.
    pub compared_archive_peers: Vec<SatelliteId>,
    /// Metrics by name, summed over workers. A counter's name ends in `_total`.
    pub metrics: BTreeMap<String, u64>,
    /// The distributions since the start of the process.
    pub histograms: BTreeMap<HistogramKey, Histogram>,
}

/// What a histogram of a satellite measures.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HistogramKey {
    /// From when work was due until the thread of this name started it.
    ThreadLateness(String),
    /// From a holder's request to confirm its lease for reads until it handled the voter's answer.
    ConfirmationRoundTrip,
    /// The time that a write spent in this stage.
    WriteStage(WriteStage),
}

/// A part of a write's time on a satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriteStage {
    /// From the arrival of a client's write until it was admitted.
    Admission,
    /// From a command that a user waits for until its commit round started.
    Batching,
    /// From the start of that round until the command was applied.
    Commit,
    /// From the admission of a client's write until its result, with all its commands and calls.
    Execution,
}

impl WriteStage {
    /// All stages, in the order of their discriminants.
    pub const ALL: [Self; 4] = [Self::Admission, Self::Batching, Self::Commit, Self::Execution];

    /// Returns the stage's name in metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Admission => "admission",
            Self::Batching => "batching",
            Self::Commit => "commit",
            Self::Execution => "execution",
        }
    }
}

/// The voters of a group at a committed entry. The greater value is newer.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KnownVoters {
    /// The lease number and index of the entry.
    pub position: (LeaseNumber, u64),
    /// The satellites of the voters, of both sets during a change, in ascending order.
    pub voters: Vec<SatelliteId>,
}

/// One replica's view of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// The group.
    pub group: GroupId,
    /// The highest lease number that the replica has seen.
    pub lease_number: LeaseNumber,
    /// The holder of that lease, if the replica knows it.
    pub holder: Option<SatelliteId>,
    /// Whether this replica holds the lease and answers requests.
    pub is_serving: bool,
    /// Whether the replica's own log names it as a voter. A restarted replica is a new member.
    pub is_voter: bool,
    /// The lease number and index of the last log entry; `None` while the replica has no state.
    pub last_position: Option<(LeaseNumber, u64)>,
    /// A committed position that the directory records, if a recovery election found the log to lack it.
    pub missing_position: Option<(LeaseNumber, u64)>,
    /// The voters.
    pub voters: Vec<SatelliteId>,
    /// The replicas that are being staged.
    pub learners: Vec<SatelliteId>,
    /// The voters that do not answer, that a recovery election is waiting for, or that have
    /// restarted and cannot vote yet.
    pub unreachable: Vec<SatelliteId>,
    /// The age of the holder's oldest undelivered outbox entry.
    pub outbox_age_ms: u64,
    /// For how long no standby has confirmed the commits of the holder's present lease.
    pub standby_lag_ms: u64,
    /// The cells that exist according to a served directory shard.
    pub registered_cells: Vec<GroupId>,
    /// Whether a served directory shard may lack cells, because of a forced recovery.
    pub is_registration_pending: bool,
    /// The holders of each archive partition of a cell that has a batch.
    pub archive_holders: Vec<ArchiveHolders>,
}

/// A cell's standby copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyStatus {
    /// The cell.
    pub group: GroupId,
    /// The lease number and index of the last entry.
    pub position: (LeaseNumber, u64),
    /// The cell's voters at that entry.
    pub voters: Vec<SatelliteId>,
    /// The time since it last had all that the holder had committed; `None` if not since the start.
    pub age: Option<Duration>,
    /// The size of its checkpoint and entries.
    pub size_bytes: u64,
}

/// The satellites that store an archive partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveHolders {
    /// The partition's shard.
    pub shard: u16,
    /// The satellites whose copies count.
    pub holders: [SatelliteId; 3],
    /// For each of `holders`, whether the cell's batches and probes show that it may lack a batch.
    pub may_be_outdated: [bool; 3],
}

/// A lease event, and when it happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedLeaseEvent {
    /// The host's time, which has no emulated offset.
    pub time: Timestamp,
    /// The age on the host's monotonic clock, for a reader whose wall clock differs.
    pub age: Duration,
    /// What happened.
    pub event: LeaseEvent,
}

/// A change of a cell's lease or replicas on one satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum LeaseEvent {
    /// The satellite may propose under the lease, which follows the lease `previous_number`.
    Acquired {
        cell: CellId,
        lease_number: LeaseNumber,
        previous_number: LeaseNumber,
        by_transfer: bool,
    },
    /// The satellite stopped proposing. A planned handoff has a successor.
    Released { cell: CellId, lease_number: LeaseNumber, successor: Option<SatelliteId> },
    /// The satellite received a complete checkpoint.
    Staged { cell: CellId, checkpoint_bytes: u64, account_count: u32 },
}
