//! A satellite's disk.
//!
//! [`SatelliteDirectory`] locks a directory and checks that it belongs to this satellite. [`Wal`]
//! is the write-ahead log that all of the satellite's replication groups share. [`ArchiveStore`]
//! holds its archive shards.

mod archive;
mod directory;
mod error;
mod log;
mod purge_timer;
mod wal;

pub use archive::{ArchiveFault, ArchiveStore};
pub use directory::SatelliteDirectory;
pub use error::StorageError;
pub use wal::{DiskFault, Replay, Submission, Wal, WalConfig, WalEvent};

/// The version of a satellite's directory. Each version can read the records of all earlier ones.
pub const FORMAT_VERSION: u32 = 4;

/// Whether the experiment `name` is in the environment variable `X_LOG`.
fn is_experiment(name: &str) -> bool {
    static NAMES: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("X_LOG").unwrap_or_default());
    NAMES.contains(name)
}
