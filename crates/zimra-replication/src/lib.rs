//! Multi-group Raft without I/O: replication, leases, handoff and recovery.
//!
//! An [`Engine`] carries the replicas of one worker thread. Its owner feeds it frames, disk
//! completions and the time (`handle_*`), calls [`Engine::advance`] once per turn of its event
//! loop, and drains frames, log batches and [`Event`]s (`poll_*`). The holder of a group's lease is
//! its Raft leader, and the lease number is the term. The holder moves its group toward a
//! [`Placement`], which is the only way in which the schedule affects replication.
//!
//! The protocol is Raft with pre-vote and joint consensus, and these differences, each of which is
//! argued in the file named:
//!
//! - A voter is one instantiation of a replica and does not survive a restart (`membership.rs`). A
//!   group without a live quorum recovers by a unanimous election (`replica/election.rs`).
//! - Heartbeats and read leases are per pair of engines, not per group (`lease_grants.rs`).
//! - A planned transfer takes one message and waits for no disk (`replica/transfer.rs`).
//! - Learners are volatile state of the leader, not log entries (`replica/placement.rs`).
//! - A standby stores the committed log for an operator, and is no member (`standby/mod.rs`).

mod api;
mod catch_up;
mod checkpoint;
mod config;
mod confirmation;
mod context;
mod defects;
mod disk;
mod engine;
mod health;
mod heartbeat_grid;
mod image;
mod lease_grants;
mod log;
mod membership;
mod message;
mod outbox;
mod peers;
mod record;
mod recovery_term;
mod replica;
mod standby;
mod sync_lag;
#[cfg(test)]
mod tests;
mod tombstones;

pub use api::{
    Availability, CandidateRanker, Event, GroupStatus, LeaseHint, Outgoing, Placement, ProposalId,
    ProposeError, Role, WallClock, WitnessSorter,
};
pub use config::Config;
pub use confirmation::{ReadTicket, TicketProgress};
pub use defects::Defect;
#[cfg(any(test, feature = "defects"))]
pub use defects::set_defect;
pub use engine::Engine;
pub use health::{Health, ProbeAnswer};
pub use image::encode_replica_image;
pub use record::has_log_entries;
pub use standby::{
    DomainSelector, StandbyCheckpoint, StandbyContent, StandbyPolicy, StandbySelector,
};
