//! Connections from terminals.

use std::time::{Duration, Instant, SystemTime};

use zimra_orbit::Location;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{Error, ErrorCode, Timestamp};
use zimra_transport::{Endpoint, Event, Refusal, Role, TransportError};

use crate::harness::{FIRST, TestCluster, repeat_until};

/// Returns a frame with `id` whose size is about `id` bytes.
fn create_reply(id: u64) -> ServerFrame {
    ServerFrame::StreamClosed {
        id,
        error: Error::new(ErrorCode::NotFound, "x".repeat(id as usize)),
    }
}

fn answer_frame(endpoint: &mut Endpoint, event: Event) {
    if let Event::TerminalFrame { connection, frame: ClientFrame::Unsubscribe { id }, .. } = event {
        endpoint.send_to_client(connection, &create_reply(id));
    }
}

/// Sends a frame for each of `ids` at once, checks the replies, and returns the time that took.
fn create_client(cluster: &TestCluster, ids: Vec<u64>) -> impl Future<Output = Duration> + use<> {
    let (connector, location) =
        (cluster.create_connector(Role::Terminal), cluster.locate_first_satellite());
    async move {
        let mut connection = connector.connect_terminal(FIRST, location).await.unwrap();
        let start = Instant::now();
        ids.iter().for_each(|&id| connection.send(&ClientFrame::Unsubscribe { id }).unwrap());
        for id in ids {
            assert!(connection.receive().await.unwrap() == create_reply(id), "reply {id}");
        }
        start.elapsed()
    }
}

fn exchange_frames(mut cluster: TestCluster, ids: Vec<u64>) -> Duration {
    let client = create_client(&cluster, ids);
    cluster.start_worker(FIRST).serve_client(client, answer_frame)
}

fn list_mixed_ids() -> Vec<u64> {
    (0..15_000).map(|index| index % 300).chain([8_000_000, 1, 3_000_000, 2]).collect()
}

#[test]
fn many_small_and_some_large_frames_arrive_in_order() {
    exchange_frames(TestCluster::without_emulation(), list_mixed_ids());
}

#[test]
fn ground_link_delays_both_directions_and_keeps_order_despite_jitter() {
    let cluster = TestCluster::new(|config| {
        (config.emulation.ground_delay_ms, config.emulation.ground_jitter_ms) = (40.0, 10.0);
    });
    assert!(exchange_frames(cluster, (0..200).collect()) >= Duration::from_millis(80));
}

#[test]
fn lost_packet_waits_for_a_retransmission() {
    let cluster = TestCluster::new(|config| config.emulation.ground_loss_percent = 100.0);
    assert!(exchange_frames(cluster, vec![1]) >= Duration::from_millis(400));
}

#[test]
fn ground_link_closes_when_the_satellite_sets_and_is_refused_afterwards() {
    // The satellite is in view for about three seconds after it is overhead.
    let mut cluster = TestCluster::new(|config| config.time_scale = 45.0);
    let mut satellite = cluster.start_worker(FIRST);
    let (connector, location) =
        (cluster.create_connector(Role::Terminal), cluster.locate_first_satellite());
    let set_time =
        cluster.schedule.get_set_time(location, FIRST.satellite, SystemTime::now().into());
    let client = async move {
        let mut connection = connector.connect_terminal(FIRST, location).await.unwrap();
        assert!(matches!(connection.receive().await, Err(TransportError::Closed)));
        assert!(Timestamp::from(SystemTime::now()) >= set_time);
        connector.connect_terminal(FIRST, location).await.map(drop)
    };
    let mut events = Vec::new();
    let result = satellite.serve_client(client, |_, event| events.push(event));
    assert!(matches!(result, Err(TransportError::Refused(Refusal::NotVisible))));
    assert!(matches!(events[..], [Event::TerminalConnected { .. }, Event::TerminalClosed { .. }]));
}

#[test]
fn client_that_does_not_read_is_disconnected() {
    let mut cluster = TestCluster::without_emulation();
    let mut satellite = cluster.start_worker(FIRST);
    let connector = cluster.create_connector(Role::Terminal);
    let client = async move {
        let mut connection = connector.connect_terminal(FIRST, Location::LAGOS).await.unwrap();
        while connection.send(&ClientFrame::Unsubscribe { id: 2_000_000 }).is_ok() {
            connection.flush().await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    satellite.serve_client(client, answer_frame);
    assert_eq!(satellite.get_metric("slow_client_disconnects_total"), 1);
    assert_eq!(satellite.get_metric("terminal_connections"), 0);
}

#[test]
fn queue_delay_accumulates_while_one_connection_has_a_backlog() {
    const TURN_DURATION: Duration = Duration::from_millis(100);
    /// About as many frames as one read returns.
    const FRAMES_PER_READ: u64 = 1000;
    let mut cluster = TestCluster::without_emulation();
    let connector = cluster.create_connector(Role::Terminal);
    let client = async move {
        let mut connection = connector.connect_terminal(FIRST, Location::LAGOS).await.unwrap();
        for _ in 0..8 * FRAMES_PER_READ {
            connection.send(&ClientFrame::Unsubscribe { id: u64::MAX }).unwrap();
        }
        connection.receive().await.unwrap()
    };
    let (mut frame_count, mut longest_delay) = (0, Duration::ZERO);
    cluster.start_worker(FIRST).serve_client(client, |endpoint, event| {
        let Event::TerminalFrame { connection, queue_delay, .. } = event else { return };
        frame_count += 1;
        longest_delay = longest_delay.max(queue_delay);
        if frame_count == 8 * FRAMES_PER_READ {
            endpoint.send_to_client(connection, &ServerFrame::Pong);
        } else if frame_count % FRAMES_PER_READ == 1 {
            std::thread::sleep(TURN_DURATION);
        }
    });
    assert!(longest_delay >= 2 * TURN_DURATION, "{longest_delay:?}");
}

#[test]
fn worker_with_few_turns_reads_more_of_a_backlog_in_each() {
    /// About 100 reads.
    const FRAME_COUNT: usize = 100_000;
    let mut cluster = TestCluster::without_emulation();
    let connector = cluster.create_connector(Role::Terminal);
    let mut satellite = cluster.start_worker(FIRST);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    runtime.spawn(async move {
        let mut connection = connector.connect_terminal(FIRST, Location::LAGOS).await.unwrap();
        for _ in 0..FRAME_COUNT {
            connection.send(&ClientFrame::Unsubscribe { id: u64::MAX }).unwrap();
        }
        connection.receive().await
    });
    repeat_until(|| !satellite.run_turn().is_empty());
    // One read returns fewer than 1,500 frames.
    repeat_until(|| {
        std::thread::sleep(Duration::from_millis(400));
        satellite.run_turn().len() > 3000
    });
}
