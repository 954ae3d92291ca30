//! A satellite's disk.
//!
//! [`SatelliteDirectory`] locks a directory and checks that it belongs to this satellite. [`Wal`]
//! is the write-ahead log that all of the satellite's replication groups share. [`ArchiveStore`]
//! holds its archive shards, and [`MediaFiles`] their users' files. A [`Snapshot`] keeps all three as
//! they were at one instant, for a backup.

mod archive;
mod directory;
mod error;
mod free_space;
mod log;
mod mapped_file;
mod media;
mod purge_timer;
mod slots;
mod snapshot;
mod unsynced_records;
mod verification;
mod wal;

pub use archive::{ARCHIVE_DIRECTORY, ArchiveFault, ArchiveLoader, ArchiveStore};
pub use directory::{SatelliteDirectory, create_directory, create_directory_with_mode};
pub use error::StorageError;
pub use media::MediaFiles;
pub use slots::{load_slots, store_slots};
pub use snapshot::{CurrentSnapshot, Snapshot, unpack_snapshot};
pub use unsynced_records::UnsyncedRecords;
pub use wal::{DiskFault, Replay, SchedulerClock, Submission, Wal, WalConfig, WalEvent, WalLoader};

/// The newest version of a satellite's directory. Each version can read the records of all earlier ones.
pub const FORMAT_VERSION: u32 = zimra_protocol::RELEASE;
