//! A cluster's configuration and the layout of its data directory.
//!
//! [`ClusterConfig`] is the content of `cluster.toml`, which every satellite and client of a
//! cluster shares. A profile is the same file without an identity. `profiles/dev.toml` holds the
//! default of every key. [`DataDirectory`] names the files of a cluster on one machine.
//! [`SharedSettings`] finds the setting in which two machines differ.

mod cluster;
mod data_directory;
mod file;
mod push;
mod sections;
mod shared_settings;
mod validation;

pub use cluster::ClusterConfig;
pub use data_directory::DataDirectory;
pub use file::ConfigError;
pub use push::PushConfig;
pub use sections::{EmulationConfig, LimitsConfig, MediaConfig, PasswordHashConfig, RateLimit};
pub use shared_settings::{ABSENT_VALUE, ID_KEY_NAME, SharedSettings, get_mismatch_advice};
