//! More large writes than the links of a cell can replicate.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::{ClientFrame, PostRequest, Request, ServerFrame};
use zimra_protocol::{IdempotencyKey, WorkerAddress};

use super::failover::{build_sign_up, run_for, start_cluster_with};
use super::requests::sign_up;
use crate::cluster::{Cluster, Condition};

const CLIENT_COUNT: usize = 150;
const TEXT_BYTES: u64 = 16_000;
const LOAD_DURATION: Duration = Duration::from_secs(6);

fn count_elections(cluster: &Cluster) -> u64 {
    let metrics = cluster.list_cores().flat_map(|(_, core)| core.list_metrics());
    metrics.filter(|(name, _)| *name == "elections_total").map(|(_, count)| count).sum()
}

#[test]
fn full_link_causes_no_election_and_keeps_its_goodput() {
    assert_overload_is_shed(1_500_000);
}

#[test]
#[should_panic(expected = "the goodput is")]
fn link_of_10_mbit_keeps_its_goodput() {
    assert_overload_is_shed(625_000);
}

/// Each of the two followers has `bytes_per_second`, which is half of the holder's link.
fn assert_overload_is_shed(bytes_per_second: u64) {
    let mut config = ClusterConfig { time_scale: 0.01, ..ClusterConfig::load_dev() };
    config.limits.account_writes.burst = u32::MAX;
    let cluster = &mut start_cluster_with(config);
    let (cell, token) = (build_sign_up().0, Some(sign_up(cluster, "lagos", 6.5, 3.4).token));
    run_for(cluster, Duration::from_secs(2));
    for satellite in cluster.schedule.select_voters(cell, cluster.get_time(), |_| true) {
        let throttle = Condition::LinkThrottle { bytes_per_second };
        cluster.add_condition(satellite, throttle, 2 * LOAD_DURATION);
    }
    let address = WorkerAddress {
        satellite: cluster.schedule.get_tenure(cell, cluster.get_time()).owner,
        worker: cell.select_worker(cluster.config.get_worker_layout()),
    };
    let (election_count, end) = (count_elections(cluster), cluster.get_time() + LOAD_DURATION);
    let (mut connections, mut stored_bytes) = (Vec::new(), 0);
    while cluster.get_time() < end {
        for index in connections.len()..CLIENT_COUNT {
            let key_bits = u128::from(cluster.get_time().0 / 1000) << 80 | index as u128;
            let text = "x".repeat(TEXT_BYTES as usize);
            let request = Request {
                token,
                idempotency_key: Some(IdempotencyKey::TimeOrdered(key_bits.to_be_bytes())),
                operation: PostRequest::CreatePost {
                    text,
                    reply_to: None,
                    attachments: Vec::new(),
                }
                .into(),
            };
            let frame = ClientFrame::Request { id: 0, request, elapsed_ms: 0 };
            connections.push(cluster.open_connection(address, frame).1);
        }
        run_for(cluster, Duration::from_millis(100));
        connections.retain_mut(|frames| {
            let Ok(ServerFrame::Response { result, .. }) = frames.try_recv() else { return true };
            stored_bytes += result.map_or(0, |_| TEXT_BYTES);
            false
        });
    }
    assert_eq!(count_elections(cluster), election_count);
    let goodput_percent = 100 * stored_bytes / (bytes_per_second * LOAD_DURATION.as_secs());
    assert!(goodput_percent >= 60, "the goodput is {goodput_percent}% of the link's rate");
}
