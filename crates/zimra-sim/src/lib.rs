//! Deterministic simulation of a whole cluster: the real node cores on a seeded clock, network and
//! disk.
//!
//! [`simulate_seed`] derives a cluster, a workload and faults from one number, runs them on the
//! calling thread, and returns a [`Report`]. Equal seeds give equal runs of the same build.
//!
//! - `cluster` is the environment of the cores, and knows nothing of users or promises.
//! - `workload` (users' devices) and `faults` are async tasks that act on the cluster.
//! - `checks` judges what the cluster and the devices observed, and changes nothing.
//! - `scenario` orders the phases of a run.
//! - `load` has the workload, phases and verdict of [`simulate_load`], in which work takes time.

mod checks;
mod cluster;
mod faults;
mod load;
mod parameters;
mod random;
mod report;
mod scenario;
mod simulation;
#[cfg(test)]
mod tests;
mod workload;

pub use faults::{FaultKind, Injection, Step, Target};
pub use load::{LoadOptions, LoadReport, LoadScenario, simulate_load};
pub use report::{Report, Summary};
pub use simulation::{
    simulate_archive_healing, simulate_file_faults, simulate_missed_retirement,
    simulate_plane_loss, simulate_seed, simulate_turnover,
};
