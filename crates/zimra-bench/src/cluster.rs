//! What every benchmark needs of its cluster: the executable, the id cipher and a health check.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use zimra_admin::{AdminClient, Cluster, ClusterStatus};
use zimra_protocol::IdCipher;
use zimra_transport::Role;

use crate::progress;

/// It counts from the last poll with fewer unhealthy hosts than any before.
const HEALTH_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PRINT_INTERVAL: Duration = Duration::from_secs(3);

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

/// Unlike an operator's wait, it does not pause for as long as a poll took, which can be seconds.
pub(crate) async fn wait_until_healthy(admin: &AdminClient, stage: &str) -> Result<ClusterStatus> {
    let (progress, start) = (progress::start_stage(stage, 1), Instant::now());
    let mut print_time = PRINT_INTERVAL;
    let (mut healthy_after, host_count) = (BTreeMap::new(), admin.get_cluster().config.hosts.len());
    let (mut fewest_count, mut improved_at) = (usize::MAX, start);
    loop {
        let status = admin.get_cluster_status().await;
        let unhealthy_hosts = list_unhealthy_hosts(&status);
        if unhealthy_hosts.len() < fewest_count {
            (fewest_count, improved_at) = (unhealthy_hosts.len(), Instant::now());
        }
        healthy_after.retain(|host: &String, _| !unhealthy_hosts.contains(host.as_str()));
        for host in &admin.get_cluster().config.hosts {
            if !unhealthy_hosts.contains(host.as_str()) {
                healthy_after.entry(host.clone()).or_insert(start.elapsed());
            }
        }
        if status.healthy {
            if progress.is_hidden() && host_count > 1 {
                for (host, time) in healthy_after {
                    eprintln!("  {host} was healthy after {:.1} s", time.as_secs_f64());
                }
            }
            return Ok(status);
        }
        let problems = format!(
            "{} satellites are unreachable and {} have a fault, {} groups are unavailable, {} \
             unregistered and {} under-replicated, {} archive shards are under-replicated, {} \
             standby copies lag, and the oldest outbox entry is {} ms old",
            status.unreachable.len(),
            status.faults.len(),
            status.unavailable.len(),
            status.unregistered.len(),
            status.under_replicated.len(),
            status.under_replicated_archive_shards.len(),
            status.lagging_standbys.len(),
            status.outbox_age_ms,
        );
        ensure!(
            improved_at.elapsed() < HEALTH_TIMEOUT,
            "the cluster is not healthy after {:.0?}: {problems}",
            start.elapsed()
        );
        if progress.is_hidden() && start.elapsed() >= print_time {
            print_time = start.elapsed() + PRINT_INTERVAL;
            eprintln!("  after {:.1?}, {problems}", start.elapsed());
        }
        progress.set_message(problems);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Lists the hosts with a failed satellite, or with a voter or archive copy that lacks its peers.
fn list_unhealthy_hosts(status: &ClusterStatus) -> BTreeSet<&str> {
    let groups = [&status.unavailable, &status.under_replicated, &status.lagging_standbys];
    let shards = &status.under_replicated_archive_shards;
    (status.unreachable.iter())
        .chain(status.faults.iter().map(|fault| &fault.satellite))
        .chain(groups.into_iter().flatten().flat_map(|group| &group.voters))
        .chain(shards.iter().flat_map(|shard| &shard.unconfirmed))
        .map(|id| status.satellites[usize::from(id.0)].host.as_str())
        .collect()
}
