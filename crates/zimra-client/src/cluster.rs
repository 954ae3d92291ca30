//! [`Cluster`]: what the clients of one process share.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxHashSet;
use zimra_config::{ClusterConfig, ConfigError, DataDirectory};
use zimra_orbit::{Location, Schedule};
use zimra_protocol::{STRICT_GENERATION_FLAG, SatelliteId, WorkerAddress};
use zimra_transport::{
    Connector, Credential, CredentialError, Role, TerminalConnection, TransportError,
};

/// Why a cluster's files cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// `cluster.toml` is missing or invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The credential is missing or invalid.
    #[error(transparent)]
    Credential(#[from] CredentialError),
}

/// A cluster's schedule, addresses and terminal credential. Clones share them.
#[derive(Clone, Debug)]
pub struct Cluster {
    config: Arc<ClusterConfig>,
    /// Where `config` was read, if it was.
    directory: Option<Arc<DataDirectory>>,
    schedule: Arc<Schedule>,
    connector: Connector,
    batch_interval: Duration,
    /// The satellites whose failure has been logged since their last connection.
    failed_satellites: Arc<Mutex<FxHashSet<SatelliteId>>>,
}

impl Cluster {
    /// Reads `cluster.toml` and the terminal credential from `data_directory`.
    pub fn open(data_directory: impl Into<PathBuf>) -> Result<Self, OpenError> {
        Self::open_as_role(data_directory.into(), Role::Terminal)
    }

    /// Like [`Self::open`], with the admin credential. Sends and posts then return receipts, which
    /// reveal the home cells of other accounts.
    pub fn open_with_receipts(data_directory: impl Into<PathBuf>) -> Result<Self, OpenError> {
        Self::open_as_role(data_directory.into(), Role::Admin)
    }

    fn open_as_role(data_directory: PathBuf, role: Role) -> Result<Self, OpenError> {
        let directory = DataDirectory::new(data_directory);
        let config = directory.load_config()?;
        let credential = Credential::load(&directory.get_credentials_directory(), role)?;
        Ok(Self { directory: Some(directory.into()), ..Self::new(Arc::new(config), credential)? })
    }

    /// Builds the schedule of `config`. `credential` must have the terminal or admin role.
    pub fn new(config: Arc<ClusterConfig>, credential: Credential) -> Result<Self, ConfigError> {
        let schedule = Arc::new(config.build_schedule()?);
        let connector = Connector::new(credential, config.clone(), schedule.clone());
        Ok(Self {
            config,
            directory: None,
            schedule,
            connector,
            batch_interval: Duration::ZERO,
            failed_satellites: Arc::default(),
        })
    }

    /// It reads `cluster.toml` again, because a terminal keeps running through a restore.
    pub(crate) fn is_restored(&self) -> bool {
        let is_marked =
            |config: &ClusterConfig| config.restore_generation & STRICT_GENERATION_FLAG != 0;
        let load_config = || self.directory.as_ref()?.load_config().ok();
        is_marked(&self.config) || load_config().as_ref().is_some_and(is_marked)
    }

    /// Makes each new client write at most once in `interval`. After an idle interval, a request
    /// does not wait.
    ///
    /// The default is zero, because a request may wait for all of `interval`. Set a few milliseconds
    /// if a client carries hundreds of sessions and packets are scarce: its requests, and their
    /// replies, then share packets. journal/client-packets.md has measurements.
    pub fn with_batch_interval(self, interval: Duration) -> Self {
        Self { batch_interval: interval, ..self }
    }

    /// Returns the configuration.
    pub fn get_config(&self) -> &ClusterConfig {
        &self.config
    }

    /// Returns the schedule.
    pub fn get_schedule(&self) -> &Arc<Schedule> {
        &self.schedule
    }

    /// Connects to the worker of `satellite` that carries the cell of `location`.
    pub(crate) async fn connect_terminal(
        self,
        satellite: SatelliteId,
        location: Location,
    ) -> Result<TerminalConnection, TransportError> {
        let worker = location.to_cell().select_worker(self.config.get_worker_layout());
        let address = WorkerAddress { satellite, worker };
        let result = self.connector.connect_terminal(address, location).await;
        let connection = result.inspect_err(|error| self.log_failure(satellite, error))?;
        self.lock_failed_satellites().remove(&satellite);
        Ok(connection.with_batch_interval(self.batch_interval))
    }

    /// Logs once for each outage of `satellite`, however many clients and attempts fail.
    pub(crate) fn log_failure(&self, satellite: SatelliteId, error: &dyn Display) {
        if self.lock_failed_satellites().insert(satellite) {
            tracing::warn!(%satellite, %error, "cannot connect to a satellite");
        }
    }

    fn lock_failed_satellites(&self) -> MutexGuard<'_, FxHashSet<SatelliteId>> {
        self.failed_satellites.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
