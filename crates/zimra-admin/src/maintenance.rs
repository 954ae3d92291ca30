//! Operator procedures: replacing hosts, restores, suspensions.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use tokio::time::{self, Instant};
use zimra_protocol::STRICT_GENERATION_FLAG;
use zimra_protocol::admin::{AccountSelector, AdminRequest, CoreRequest, ReplicaFilter};

use crate::status::is_retired;
use crate::{AdminClient, Cluster, ClusterStatus};

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The number of satellites that are asked to route a request before it fails.
const ROUTING_ATTEMPT_COUNT: usize = 5;
/// They are the first of this many slots that are not retired.
const ROUTING_CANDIDATE_COUNT: usize = 32;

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
        let previous = config.restore_generation & !STRICT_GENERATION_FLAG;
        config.restore_generation = select_next_generation(previous)? | STRICT_GENERATION_FLAG;
        self.cluster.update_config(config)
    }

    /// Suspends or reinstates `account`.
    pub async fn set_suspended(&self, account: AccountSelector, is_suspended: bool) -> Result<()> {
        let request =
            AdminRequest::Core(CoreRequest::Suspend { account, is_suspended, key: rand::random() });
        let mut failures = Vec::new();
        let mut satellites = self.list_satellites();
        satellites.truncate(ROUTING_CANDIDATE_COUNT);
        let reports = self.fetch_reports(satellites.clone(), ReplicaFilter::None).await;
        satellites.retain(|satellite| !is_retired(&reports[satellite]));
        // Satellites with consecutive ids are on different hosts.
        for satellite in satellites.into_iter().take(ROUTING_ATTEMPT_COUNT) {
            match self.send_request(satellite, request.clone(), REQUEST_TIMEOUT).await {
                Err(error) if error.code.is_retryable() => failures.push(error.detail),
                result => return Ok(result.map(drop)?),
            }
        }
        bail!("no satellite completed the request: {}", failures.join("; "))
    }
}

/// Returns the time, because a counter would repeat a generation after a restore of `cluster.toml`.
pub(crate) fn select_next_generation(generation: u64) -> Result<u64> {
    Ok((UNIX_EPOCH.elapsed()?.as_millis() as u64).max(generation + 1))
}
