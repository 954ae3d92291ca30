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
//! Its parts have their own state, and each uses only those before it:
//!
//! | Part | Job |
//! |---|---|
//! | `worker` | Time, tasks and output |
//! | `scheduler`, around `admission` | When work starts, and which is refused |
//! | `groups` | The replicas, and commands for them |
//! | `handlers` | Executes a call on its holder |
//! | `caller`, around `calls`; `callee` | The two sides of calls between workers |
//! | `creation`, `placement`, `leases` | The life of a group and of its leases |
//! | `clients`, `host` | Clients' requests, and the service's view of the worker |
//!
//! Equal inputs, times and seed give equal outputs.

mod admission;
mod callee;
mod caller;
mod calls;
mod clients;
mod creation;
mod detours;
mod directory;
mod failovers;
mod group_state;
mod groups;
mod handlers;
mod host;
mod io;
#[cfg(test)]
mod isolation_tests;
mod jobs;
mod leases;
mod link_probes;
mod metrics;
mod node;
mod outgoing;
mod placement;
mod proposals;
mod scheduler;
mod slowdown;
mod status;
mod timers;
mod unconfirmed_reads;
mod unreachable_targets;
mod wire;
mod witnesses;
mod worker;

pub use admission::BURST_DURATION;
pub use io::{ConnectionId, FinishedJob, Input, Job, Outputs};
pub use node::{CoreConfig, NodeCore};
pub use proposals::Round;
pub use slowdown::{Slowdown, SlowdownMeter, ThreadTimes};
pub use zimra_replication::has_log_entries;
pub use zimra_service::SharedState;
