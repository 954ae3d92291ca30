//! The layout of a cluster's data directory.

use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

use zimra_protocol::SatelliteId;

use crate::{ClusterConfig, ConfigError};

/// The paths of a cluster's files on one machine. Creating the value touches no file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataDirectory {
    root: PathBuf,
}

impl DataDirectory {
    /// The directory that commands use without `--data-dir`.
    pub const DEFAULT_ROOT: &str = "zimra-data";

    /// Names the data directory at `root`.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into() }
    }

    /// Returns the directory itself.
    pub fn get_root(&self) -> &Path {
        &self.root
    }

    /// Returns the path of `cluster.toml`.
    pub fn get_config_path(&self) -> PathBuf {
        self.root.join("cluster.toml")
    }

    /// Returns the path of the copy of the `cluster.toml` that `zimra up` last had as its profile.
    pub fn get_last_profile_path(&self) -> PathBuf {
        self.root.join("last-profile.toml")
    }

    /// Returns the directory with the lease number of each group's last `zimra recover` from here.
    pub fn get_recoveries_directory(&self) -> PathBuf {
        self.root.join("recoveries")
    }

    /// Returns the directory of certificates and keys.
    pub fn get_credentials_directory(&self) -> PathBuf {
        self.root.join("credentials")
    }

    /// Returns the directory that the launcher of the host with index `host` locks and listens in.
    pub fn get_launcher_directory(&self, host: usize) -> PathBuf {
        self.root.join("launchers").join(host.to_string())
    }

    /// Names the socket through the descriptor of `launcher_directory`, since a socket's path has a
    /// 108-byte limit.
    pub fn get_control_socket_path(launcher_directory: &impl AsRawFd) -> PathBuf {
        format!("/proc/self/fd/{}/control.sock", launcher_directory.as_raw_fd()).into()
    }

    /// Returns the parent of all satellites' directories.
    pub fn get_satellites_directory(&self) -> PathBuf {
        self.root.join("satellites")
    }

    /// Returns the directory with this machine's copy of the slot table.
    pub fn get_slots_directory(&self) -> PathBuf {
        self.get_satellites_directory().join("slots")
    }

    /// Returns the path of the file with the number of the backup that `zimra restore` wrote here.
    pub fn get_restore_record_path(&self) -> PathBuf {
        self.get_satellites_directory().join("restored-backup")
    }

    /// Returns the directory that is the disk of `satellite`.
    pub fn get_satellite_directory(&self, satellite: SatelliteId) -> PathBuf {
        self.get_satellites_directory().join(satellite.to_string())
    }

    /// Reads and validates `cluster.toml`.
    pub fn load_config(&self) -> Result<ClusterConfig, ConfigError> {
        ClusterConfig::load(&self.get_config_path())
    }
}
