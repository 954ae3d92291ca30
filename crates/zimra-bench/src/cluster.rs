//! What every benchmark needs of its cluster: the executable, the id cipher and a health check.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zimra_admin::{AdminClient, Cluster, ClusterStatus};
use zimra_protocol::IdCipher;
use zimra_transport::Role;

use crate::progress;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the path of the `zimra` binary.
pub(crate) fn find_executable() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("zimra"))
}

/// Loads the cipher with which the ids and tokens of preloaded accounts are computed.
pub(crate) fn load_cipher(cluster: &Cluster) -> Result<IdCipher> {
    let key = cluster.load_credential(Role::Admin)?.get_id_key();
    let cipher = IdCipher::new(key.context("the admin credential has no id key")?);
    Ok(cipher.with_restore_generation(cluster.config.restore_generation))
}

pub(crate) async fn wait_until_healthy(admin: &AdminClient, stage: &str) -> Result<ClusterStatus> {
    let _progress = progress::start_stage(stage, 1);
    let status = admin.wait_for_status(HEALTH_TIMEOUT, |status| status.healthy).await;
    ensure!(
        status.healthy,
        "the cluster is not healthy after {HEALTH_TIMEOUT:?}: {} satellites are unreachable, {} \
         groups unavailable and {} under-replicated, and the oldest outbox entry is {} ms old",
        status.unreachable.len(),
        status.unavailable.len(),
        status.under_replicated.len(),
        status.outbox_age_ms,
    );
    Ok(status)
}
