//! Operator procedures: replacing hosts, and restores.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use tokio::time::{self, Instant};

use crate::restore_generation::select_marked_generation;
use crate::{AdminClient, Cluster, ClusterStatus};

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl AdminClient {
    /// Polls the cluster's status until `is_done` accepts it or `timeout` has passed, and returns
    /// the last status.
    pub async fn wait_for_status(
        &self,
        timeout: Duration,
        is_done: impl Fn(&ClusterStatus) -> bool,
    ) -> ClusterStatus {
        let start = Instant::now();
        loop {
            let poll_start = Instant::now();
            let status = self.get_cluster_status().await;
            if is_done(&status) || start.elapsed() >= timeout {
                return status;
            }
            // A large cluster is polled at most half of the time.
            time::sleep(poll_start.elapsed().max(POLL_INTERVAL)).await;
        }
    }

    /// Gives the satellites of the stopped host with index `host` to the machine `new_name`, in
    /// this machine's `cluster.toml`. Hosts that start with that file refuse the old machine.
    pub async fn replace_host(&self, host: usize, new_name: &str) -> Result<Cluster> {
        let mut config = (*self.cluster.config).clone();
        ensure!(
            self.find_listening(self.cluster.list_host_satellites(host)).await.is_none(),
            "host {} still runs satellites: drain and stop it first",
            config.hosts[host]
        );
        config.hosts[host] = new_name.trim().to_owned();
        config.host_generations.resize(config.hosts.len(), 0);
        config.host_generations[host] = select_next_generation(config.host_generations[host])?;
        self.cluster.update_config(config)
    }

    /// Raises `restore_generation` in this machine's `cluster.toml`. The cluster must be stopped.
    pub async fn mark_restored(&self) -> Result<Cluster> {
        if let Some(satellite) = self.find_listening(self.list_satellites()).await {
            bail!("satellite {satellite} is running: stop every host first");
        }
        let mut config = (*self.cluster.config).clone();
        config.restore_generation = select_marked_generation(&config)?;
        self.cluster.update_config(config)
    }
}

/// Returns the time, because a counter would repeat a generation after a restore of `cluster.toml`.
pub(crate) fn select_next_generation(generation: u64) -> Result<u64> {
    Ok((UNIX_EPOCH.elapsed()?.as_millis() as u64).max(generation + 1))
}
