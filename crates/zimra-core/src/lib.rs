//! The logic of one satellite worker, without sockets, disk, threads or clock.
//!
//! A driver, which is the runtime or the simulator, gives a [`NodeCore`] its [`Input`]s and the
//! time, and carries out its [`Outputs`]. The core joins three parts:
//!
//! - the replication engine, which decides who holds each cell's lease;
//! - the schedule, from which a holder derives where its cells go next, and any worker derives
//!   where to send a call;
//! - the service, whose request handlers run as tasks on the core's single-threaded executor.
//!
//! Equal inputs, times and seed give equal outputs.

mod admission;
mod backup_calls;
mod callee;
mod caller;
mod clients;
mod congestion;
mod creation;
mod directory;
mod execution;
mod failovers;
mod group_state;
mod host;
mod io;
mod jobs;
mod leases;
mod metrics;
mod node;
mod outgoing;
mod peers;
mod pending_calls;
mod placement;
mod proposals;
mod remote_call;
mod replicas;
mod resend_budget;
mod router;
mod status;
mod timers;
mod wire;
mod worker;

pub use io::{ConnectionId, FinishedJob, Input, Job, Outputs};
pub use node::{CoreConfig, NodeCore};
pub use zimra_replication::has_log_entries;
pub use zimra_service::SharedState;
