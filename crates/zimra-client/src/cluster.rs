//! [`Cluster`]: what the clients of one process share.

use std::path::PathBuf;
use std::sync::Arc;

use zimra_config::{ClusterConfig, ConfigError, DataDirectory};
use zimra_orbit::Schedule;
use zimra_transport::{Connector, Credential, CredentialError, Role};

/// Why a cluster's files cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// `cluster.toml` is missing or invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The terminal credential is missing or invalid.
    #[error(transparent)]
    Credential(#[from] CredentialError),
}

/// A cluster's schedule, addresses and terminal credential. Clones share them.
#[derive(Clone, Debug)]
pub struct Cluster {
    config: Arc<ClusterConfig>,
    schedule: Arc<Schedule>,
    connector: Connector,
}

impl Cluster {
    /// Reads `cluster.toml` and the terminal credential from `data_directory`.
    pub fn open(data_directory: impl Into<PathBuf>) -> Result<Self, OpenError> {
        let directory = DataDirectory::new(data_directory);
        let config = directory.load_config()?;
        let credential = Credential::load(&directory.get_credentials_directory(), Role::Terminal)?;
        Ok(Self::new(Arc::new(config), credential)?)
    }

    /// Builds the schedule of `config`. `credential` must have the terminal role.
    pub fn new(config: Arc<ClusterConfig>, credential: Credential) -> Result<Self, ConfigError> {
        let schedule = Arc::new(config.build_schedule()?);
        let connector = Connector::new(credential, config.clone(), schedule.clone());
        Ok(Self { config, schedule, connector })
    }

    /// Returns the configuration.
    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Returns the schedule.
    pub fn get_schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    pub(crate) fn get_connector(&self) -> &Connector {
        &self.connector
    }
}
