//! A handoff to a satellite whose link carries a follower's traffic, but not a holder's.

use std::time::Duration;

use zimra_protocol::api::{ClientFrame, PostRequest, Request, Response, ServerFrame};
use zimra_protocol::{CellId, GroupId, IdempotencyKey, SatelliteId, WorkerAddress};
use zimra_replication::Role;

use super::failover::{build_sign_up, run_for, start_cluster};
use crate::cluster::{Cluster, Condition};

const WRITE_INTERVAL: Duration = Duration::from_millis(25);
const TEXT_BYTES: usize = 2000;

fn find_holder(cluster: &Cluster, cell: CellId) -> Option<SatelliteId> {
    cluster.list_cores().find_map(|(address, core)| {
        let is_cell =
            |group: &_| matches!(group, GroupId::Cell { cell: other, .. } if *other == cell);
        let status = core.get_group_status(core.list_groups().into_iter().find(is_cell)?)?;
        (status.role == Role::Holder).then_some(address.satellite)
    })
}

/// Limits the successor's link, and writes from 6 s before its handoff until 8 s after it.
/// Checks that the successor then has the lease, or else sends its clients away.
fn count_failed_writes(bytes_per_second: u64, is_sufficient: bool) -> usize {
    let cluster = &mut start_cluster();
    let (cell, frame) = build_sign_up();
    let first = cluster.schedule.get_tenure(cell, cluster.get_time());
    let address = WorkerAddress { satellite: first.owner, worker: 0 };
    let (_, mut frames) = cluster.open_connection(address, frame);
    let tenure = cluster.schedule.get_tenure(cell, first.end);
    run_for(cluster, tenure.end - cluster.get_time() - Duration::from_secs(6));
    let Ok(ServerFrame::Response { result: Ok(Response::Credentials(credentials)), .. }) =
        frames.try_recv()
    else {
        panic!("the sign-up has no credentials");
    };

    let successor = cluster.schedule.get_tenure(cell, tenure.end).owner;
    let throttle = Condition::LinkThrottle { bytes_per_second };
    cluster.add_condition(successor, throttle, Duration::from_secs(60));
    let (mut replies, mut satellite) = (Vec::new(), tenure.owner);
    while cluster.get_time() < tenure.end + Duration::from_secs(8) {
        let key_bits = u128::from(cluster.get_time().0 / 1000) << 80;
        let request = Request {
            token: Some(credentials.token),
            idempotency_key: Some(IdempotencyKey::TimeOrdered(key_bits.to_be_bytes())),
            operation: PostRequest::CreatePost { text: "x".repeat(TEXT_BYTES), reply_to: None }
                .into(),
        };
        // Like a client that watches the lease, it stays with the holder.
        satellite = find_holder(cluster, cell).unwrap_or(satellite);
        let frame = ClientFrame::Request { id: 0, request, elapsed_ms: 0 };
        replies.push(cluster.open_connection(WorkerAddress { satellite, worker: 0 }, frame).1);
        run_for(cluster, WRITE_INTERVAL);
    }
    assert_ne!(satellite, tenure.owner);
    assert_eq!(satellite == successor, is_sufficient);
    let address = WorkerAddress {
        satellite: successor,
        worker: cell.select_worker(cluster.config.get_worker_layout()),
    };
    let (_, mut frames) = cluster.open_connection(address, ClientFrame::Ping);
    run_for(cluster, Duration::from_secs(2));
    assert_eq!(frames.try_recv() == Ok(ServerFrame::SlowLink), !is_sufficient);
    let replies = replies.iter_mut().map(|frames| frames.try_recv());
    replies.filter(|it| !matches!(it, Ok(ServerFrame::Response { result: Ok(_), .. }))).count()
}

#[test]
fn throttled_successor_fails_no_write() {
    assert_eq!(count_failed_writes(125_000_000, true), 0);
    let counts =
        [125_000, 175_000, 200_000, 250_000, 300_000].map(|it| count_failed_writes(it, false));
    assert_eq!(counts, [0; 5], "the throttled successor failed writes");
}
