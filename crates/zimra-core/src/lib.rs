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
//! | Module | Job |
//! |---|---|
//! | `worker` | Time, tasks and output |
//! | `groups`, `proposals` | The replicas, and commands for them |
//! | `ingress` | Clients' requests; when work starts, and which is refused |
//! | `rpc` | The two sides of calls between workers |
//! | `placement` | The life of a group and of its leases |
//! | `directory` | The state of a directory shard |
//! | `image` | Replicas that are built offline |
//! | `host` | The service's view of the worker |
//!
//! Equal inputs, times and seed give equal outputs.

mod directory;
mod executor;
mod group_state;
mod groups;
mod health_table;
mod host;
mod image;
mod ingress;
mod io;
#[cfg(test)]
mod isolation_tests;
mod jobs;
mod metrics;
mod node;
mod placement;
mod proposals;
mod rpc;
mod status;
mod timers;
mod worker;

pub use image::ReplicaImage;
pub use ingress::admission::BURST_DURATION;
pub use ingress::slowdown::{Pressure, Slowdown, SlowdownMeter, ThreadTimes};
pub use io::{ConnectionId, FinishedJob, Input, Job, Outputs};
pub use node::{CoreConfig, NodeCore};
pub use proposals::Round;
pub use zimra_replication::{ProbeAnswer, has_log_entries};
pub use zimra_service::{CachedPage, REQUEST_TIMEOUT, SharedState};
