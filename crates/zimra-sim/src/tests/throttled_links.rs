//! A handoff to a satellite whose link carries a follower's traffic, but not a holder's.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::api::{ClientFrame, PostRequest, Request, Response, ServerFrame};
use zimra_protocol::{CellId, GroupId, IdempotencyKey, SatelliteId, WorkerAddress};
use zimra_replication::Role;

use super::assert_seeds_pass;
use super::failover::{build_sign_up, run_for, start_cluster, start_cluster_with};
use super::requests::{send_request, sign_up};
use crate::FaultKind;
use crate::cluster::{Cluster, Condition, NetworkQuality};
use crate::parameters::FaultMode;

const WRITE_INTERVAL: Duration = Duration::from_millis(25);
const TEXT_BYTES: usize = 2000;
const WRITE_LEAD_TIME: Duration = Duration::from_secs(6);

#[derive(Debug, PartialEq)]
struct Outcome {
    failed_write_count: usize,
    is_successor_holder: bool,
    /// Whether the successor sends its clients away.
    is_link_slow: bool,
}

fn find_holder(cluster: &Cluster, cell: CellId) -> Option<SatelliteId> {
    cluster.list_cores().find_map(|(address, core)| {
        let is_cell =
            |group: &_| matches!(group, GroupId::Cell { cell: other, .. } if *other == cell);
        let status = core.get_group_status(core.list_groups().into_iter().find(is_cell)?)?;
        (status.role == Role::Holder).then_some(address.satellite)
    })
}

fn run_handoff(bytes_per_second: u64, lead_time: Duration) -> Outcome {
    let throttle = Condition::LinkThrottle { bytes_per_second };
    let (outcome, has_lease_moved) = run_handoff_with(throttle, lead_time);
    assert!(has_lease_moved);
    outcome
}

/// Gives the successor `condition` from `lead_time` before its handoff, and writes until 8 s after it.
/// Also returns whether the lease has left its owner.
fn run_handoff_with(condition: Condition, lead_time: Duration) -> (Outcome, bool) {
    let cluster = &mut start_cluster();
    let (cell, frame) = build_sign_up();
    let first = cluster.schedule.get_tenure(cell, cluster.get_time());
    let address = WorkerAddress { satellite: first.owner, worker: 0 };
    let (_, mut frames) = cluster.open_connection(address, frame);
    let tenure = cluster.schedule.get_tenure(cell, first.end);
    run_for(cluster, tenure.end - cluster.get_time() - WRITE_LEAD_TIME);
    let Ok(ServerFrame::Response { result: Ok(Response::Credentials(credentials)), .. }) =
        frames.try_recv()
    else {
        panic!("the sign-up has no credentials");
    };

    let successor = cluster.schedule.get_tenure(cell, tenure.end).owner;
    let mut condition = Some(condition);
    let (mut replies, mut satellite) = (Vec::new(), tenure.owner);
    while cluster.get_time() < tenure.end + Duration::from_secs(8) {
        if let Some(condition) = condition.take_if(|_| cluster.get_time() >= tenure.end - lead_time)
        {
            cluster.add_condition(successor, condition, Duration::from_secs(60));
        }
        let key_bits = u128::from(cluster.get_time().0 / 1000) << 80;
        let request = Request {
            token: Some(credentials.token),
            idempotency_key: Some(IdempotencyKey::TimeOrdered(key_bits.to_be_bytes())),
            operation: PostRequest::CreatePost {
                text: "x".repeat(TEXT_BYTES),
                reply_to: None,
                attachments: Vec::new(),
            }
            .into(),
        };
        // Like a client that watches the lease, it stays with the holder.
        satellite = find_holder(cluster, cell).unwrap_or(satellite);
        let frame = ClientFrame::Request { id: 0, request, elapsed_ms: 0 };
        replies.push(cluster.open_connection(WorkerAddress { satellite, worker: 0 }, frame).1);
        run_for(cluster, WRITE_INTERVAL);
    }
    let address = WorkerAddress {
        satellite: successor,
        worker: cell.select_worker(cluster.config.get_worker_layout()),
    };
    let (_, mut frames) = cluster.open_connection(address, ClientFrame::Ping);
    run_for(cluster, Duration::from_secs(2));
    let replies = replies.iter_mut().map(|frames| frames.try_recv());
    let failures =
        replies.filter(|it| !matches!(it, Ok(ServerFrame::Response { result: Ok(_), .. })));
    let outcome = Outcome {
        failed_write_count: failures.count(),
        is_successor_holder: satellite == successor,
        is_link_slow: frames.try_recv() == Ok(ServerFrame::SlowLink),
    };
    (outcome, satellite != tenure.owner)
}

#[test]
fn throttled_successor_fails_no_write() {
    for bytes_per_second in [125_000_000, 125_000, 175_000, 200_000, 250_000, 300_000] {
        let is_link_slow = bytes_per_second < 125_000_000;
        let expected =
            Outcome { failed_write_count: 0, is_successor_holder: !is_link_slow, is_link_slow };
        assert_eq!(run_handoff(bytes_per_second, WRITE_LEAD_TIME), expected, "{bytes_per_second}");
    }
}

#[test]
fn successor_with_late_turns_is_not_taken_for_one_with_a_slow_link() {
    let condition = Condition::CpuShortage { run_queue_delay: Duration::from_millis(200) };
    let (outcome, _) = run_handoff_with(condition, WRITE_LEAD_TIME);
    assert_eq!((outcome.failed_write_count, outcome.is_link_slow), (0, false));
}

#[test]
fn successor_whose_frames_are_late_is_not_taken_for_one_with_a_slow_link() {
    let condition = Condition::OutboundDelay { delay: Duration::from_millis(150) };
    let (outcome, _) = run_handoff_with(condition, WRITE_LEAD_TIME);
    assert_eq!((outcome.failed_write_count, outcome.is_link_slow), (0, false));
}

#[test]
fn holder_whose_link_is_full_passes_its_cell_on() {
    for bytes_per_second in [125_000, 175_000, 200_000, 250_000, 300_000] {
        let outcome = run_handoff(bytes_per_second, Duration::ZERO);
        let is_served = outcome.failed_write_count == 0 || !outcome.is_successor_holder;
        assert!(is_served, "the throttled holder keeps its cell: {outcome:?}");
    }
}

/// The follower holds no lease, so it sends heartbeats only to the holder that it has lost.
#[test]
fn follower_that_probes_a_throttled_satellite_refuses_no_write() {
    for bytes_per_second in (500..5000).step_by(250) {
        let config =
            ClusterConfig { time_scale: 0.01, worker_count: 1, ..ClusterConfig::load_dev() };
        let cluster = &mut start_cluster_with(config);
        let token = Some(sign_up(cluster, "lagos", 6.5, 3.4).token);
        run_for(cluster, Duration::from_secs(2));
        let [holder, followers @ ..] =
            cluster.schedule.select_voters(build_sign_up().0, cluster.get_time(), |_| true);
        cluster.add_condition(holder, Condition::OutboundCutoff, Duration::from_secs(2));
        for condition in [Condition::Draining, Condition::LinkThrottle { bytes_per_second }] {
            run_for(cluster, Duration::from_secs(1));
            cluster.add_condition(holder, condition, Duration::from_secs(60));
        }
        for satellite in followers.into_iter().cycle().take(50) {
            run_for(cluster, Duration::from_millis(100));
            let post = PostRequest::CreatePost {
                text: "text".into(),
                reply_to: None,
                attachments: Vec::new(),
            };
            let result = send_request(cluster, satellite, token, post);
            assert!(result.is_ok(), "{result:?} at {bytes_per_second} bytes a second");
        }
    }
}

#[test]
#[ignore = "takes minutes: cargo test --release -p zimra-sim throttle_fails_no_write -- --ignored"]
fn throttle_fails_no_write_in_the_cells_of_other_holders() {
    use FaultKind::{CpuShortage, Kill, LinkThrottle};
    assert_seeds_pass(10_000, |parameters| {
        (parameters.fault_mode, parameters.network) =
            (FaultMode::Single, NetworkQuality::default());
        parameters.fault_kinds = vec![LinkThrottle, LinkThrottle, CpuShortage, Kill];
    });
}
