//! Tells which population a running cluster was preloaded with.
//!
//! An offline preload gives all cells one attempt number: a hash of the population in the high half,
//! and one of the start time in the low half. Hosts that were given different arguments therefore
//! build different groups, and never different replicas of one.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use zimra_admin::AdminClient;
use zimra_client::Client;
use zimra_protocol::admin::{AdminRequest, AdminResponse, ReplicaFilter};
use zimra_protocol::hash::hash_value;
use zimra_protocol::{ErrorCode, GroupId, Timestamp};

use crate::population::{Population, get_centre};

const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_SATELLITES: usize = 256;
const RUN_HANDLE: &str = "zimra_bench_run";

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

/// Signs up [`RUN_HANDLE`], and fails if an earlier run has. Unlike the request counters, that
/// account survives a restart.
pub(crate) async fn claim_joined_cluster(
    admin: &AdminClient,
    population: &Population,
) -> Result<()> {
    let cluster = zimra_client::Cluster::open(admin.get_cluster().directory.get_root())?;
    let cell = population.cells.first().context("the population has no cell")?;
    let client = Client::new(&cluster, get_centre(cell.id))?;
    // A sign-up with the earlier run's password could be answered as its retry.
    let password = format!("{:032x}", rand::random::<u128>());
    match client.sign_up(RUN_HANDLE, &password).await {
        Err(error) if error.code == ErrorCode::HandleTaken => {
            bail!("--join needs an unused cluster, but an earlier run has signed up `{RUN_HANDLE}`")
        }
        result => result.map(drop).with_context(|| format!("cannot sign up `{RUN_HANDLE}`")),
    }
}
