//! [`LocalCluster`]: a temporary `dev` cluster for the benchmarks that measure single operations.

use std::path::Path;

use anyhow::{Context, Result};
use tempfile::TempDir;
use zimra_admin::{AdminClient, Cluster, Launcher};
use zimra_config::{ClusterConfig, RateLimit};
use zimra_orbit::Location;
use zimra_protocol::import::ImportedAccount;
use zimra_protocol::{AccountKey, CellId, IdCipher};

use crate::cluster::{find_executable, load_cipher, wait_until_healthy};
use crate::population::derive_token;

/// The rate limiters run, but refuse nothing.
const UNLIMITED_RATE: RateLimit = RateLimit { per_second: 1e6, burst: 1_000_000 };

/// Dropping it stops the satellites and deletes their data.
pub(crate) struct LocalCluster {
    pub(crate) admin: AdminClient,
    pub(crate) cipher: IdCipher,
    _launcher: Launcher,
    _directory: TempDir,
}

impl LocalCluster {
    /// Returns the `dev` profile with a lease of 1,000 s, so that no measurement has a handoff.
    pub(crate) fn build_config(base_port: u16) -> ClusterConfig {
        let mut config = ClusterConfig { base_port, time_scale: 0.01, ..ClusterConfig::load_dev() };
        config.limits.account_writes = UNLIMITED_RATE;
        config.limits.account_new_conversations = UNLIMITED_RATE;
        config.limits.terminal_sign_ups = UNLIMITED_RATE;
        config
    }

    pub(crate) async fn start(config: ClusterConfig, temp_directory: &Path) -> Result<Self> {
        let directory = tempfile::tempdir_in(temp_directory).context("invalid --temp-dir")?;
        let cluster = Cluster::create(directory.path(), config)?;
        let launcher = Launcher::start(&cluster, 0, &find_executable()?)?;
        let admin = AdminClient::new(&cluster)?;
        wait_until_healthy(&admin, "waiting for the cluster").await?;
        let cipher = load_cipher(&cluster)?;
        Ok(Self { admin, cipher, _launcher: launcher, _directory: directory })
    }

    /// Returns an account without data, whose token is [`derive_token`].
    pub(crate) fn build_account(&self, account: AccountKey) -> ImportedAccount {
        ImportedAccount {
            index: account.index,
            handle: format!("u{:05}", account.index),
            token_hashes: vec![derive_token(&self.cipher, account).hash_secret()],
            ..ImportedAccount::default()
        }
    }
}

/// Numbers accounts round-robin over the cells around Lagos, starting with that of Lagos.
pub(crate) struct AccountLayout {
    pub(crate) cells: Vec<CellId>,
}

impl AccountLayout {
    pub(crate) fn new(cell_count: usize) -> Result<Self> {
        let centre = h3o::CellIndex::try_from(Location::LAGOS.to_cell().to_h3())?;
        let cells = centre.grid_disk_safe(cell_count as u32).take(cell_count);
        Ok(Self { cells: cells.map(|cell| CellId::from_h3(cell.into())).collect() })
    }

    pub(crate) fn get_account(&self, number: u32) -> AccountKey {
        let cell_count = self.cells.len() as u32;
        AccountKey { cell: self.cells[(number % cell_count) as usize], index: number / cell_count }
    }

    /// Lists the numbers below `account_count` whose home is `cells[cell_index]`.
    pub(crate) fn list_numbers(
        &self,
        cell_index: usize,
        account_count: u32,
    ) -> impl Iterator<Item = u32> {
        (cell_index as u32..account_count).step_by(self.cells.len())
    }
}
