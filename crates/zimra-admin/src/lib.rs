//! Operating a cluster, for the command line, the tests and the load generator.
//!
//! - [`Cluster`] creates or opens a data directory.
//! - [`Launcher`] runs one host's satellites as child processes and restarts them.
//! - [`AdminClient`] sends admin requests. On top of them it reports a [`ClusterStatus`] or a
//!   [`CellStatus`], injects a [`FaultKind`], drains hosts, retires satellites and overrides recovery.
//! - [`Backup`] restores what [`AdminClient::create_backup`] has written.

mod backup;
mod client;
mod cluster;
mod drain;
mod fault;
mod fixed_keys;
mod launcher;
mod maintenance;
mod moderation;
mod plane_recovery;
mod recovery;
mod restore_detection;
mod restore_generation;
mod retirement;
mod satellite_data;
mod slots;
mod status;
mod top;
mod upgrade;

pub use backup::{Backup, BackupOptions, BackupProgress, BackupSummary};
pub use client::AdminClient;
pub use cluster::Cluster;
pub use fault::{CutoffDirection, FaultKind, FaultStore, FaultTarget};
pub use launcher::{Launcher, list_pids, raise_descriptor_limit};
pub use moderation::{CellListing, Moderator};
pub use recovery::{RecoveryOptions, RecoveryResults};
pub use status::{
    ArchiveShardStatus, CellState, CellStatus, ClusterStatus, GroupName, GroupStatus,
    SatelliteFault, SatelliteStatus, Standby, serialize_cell,
};
pub use top::{AccountRates, CellRates, LoadReport, SatelliteRates};
pub use upgrade::UpgradeStatus;
