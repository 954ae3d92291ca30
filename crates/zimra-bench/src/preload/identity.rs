//! Tells which population a running cluster was preloaded with.
//!
//! An offline preload gives all cells one attempt number: a hash of the population in the high half,
//! and one of the start time in the low half. Hosts that were given different arguments therefore
//! build different groups, and never different replicas of one.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::{StreamExt, stream};
use zimra_admin::AdminClient;
use zimra_protocol::admin::{AdminRequest, AdminResponse, ReplicaFilter};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{GroupId, Timestamp};

use crate::population::Population;

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_SATELLITES: usize = 256;

pub(super) fn compute_attempt(population: &Population, time: Timestamp) -> u32 {
    u32::from(population.compute_hash()) << u16::BITS
        | u32::from(u16::from_le_bytes(hash_value(&time)))
}

/// Fails if a reachable satellite has served a client, or has a cell that is not from the same
/// offline preload of `population` as all others.
pub(crate) async fn check_joined_cluster(
    admin: &AdminClient,
    population: &Population,
) -> Result<()> {
    let request = || AdminRequest::GetStatus(ReplicaFilter::All);
    let mut responses = stream::iter(admin.list_satellites())
        .map(|satellite| admin.send_request(satellite, request(), STATUS_TIMEOUT))
        .buffer_unordered(MAX_CONCURRENT_SATELLITES);
    let (mut attempts, mut request_count) = (BTreeSet::new(), 0);
    while let Some(response) = responses.next().await {
        let Ok(AdminResponse::Status(status)) = response else { continue };
        request_count += status.metrics.get("client_requests_total").unwrap_or(&0);
        attempts.extend(status.replicas.iter().filter_map(|replica| match replica.group {
            GroupId::Cell { attempt, .. } => Some(attempt),
            GroupId::Directory(_) => None,
        }));
    }
    let population_hash = u32::from(population.compute_hash());
    ensure!(
        attempts.iter().all(|attempt| attempt >> u16::BITS == population_hash),
        "--join needs a cluster that is empty, or that `zimra-bench preload` built from the same \
         scenario, --scale and --set, but this one has other cells"
    );
    ensure!(
        attempts.len() <= 1,
        "the hosts of the cluster were preloaded with different --start-time"
    );
    ensure!(
        attempts.is_empty() || request_count == 0,
        "--join needs an unused cluster, but this one has received {request_count} requests"
    );
    Ok(())
}
