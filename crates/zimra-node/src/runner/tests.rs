//! The test's own thread runs the links, so that it decides when they split.

use std::thread;

use tempfile::TempDir;
use tokio::runtime::Builder;
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_orbit::Location;
use zimra_protocol::api::{AccountRequest, ClientFrame, PostRequest, Request, ServerFrame};
use zimra_protocol::{AccountId, ErrorCode, GroupId, SatelliteId, WorkerAddress};
use zimra_transport::{
    Connector, Credential, Listener, Role, TerminalConnection, generate_credentials,
};

use super::*;
use crate::threads::Threads;

const SATELLITE: SatelliteId = SatelliteId(0);
const TIMEOUT: Duration = Duration::from_secs(60);

/// Returns the runner of the links, which has not run yet, and a terminal's connector.
fn start_satellite() -> (TempDir, Runner, Connector) {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::new(root.path());
    let mut cluster = ClusterConfig::load_dev();
    let free_address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    (cluster.base_port, cluster.emulation.enabled) = (free_address.port(), false);
    (cluster.cluster_id, cluster.epoch_unix_ms) = ("test".into(), 1);
    // Without a directory shard, the satellite calls no other port.
    cluster.directory_shard_count = 0;
    generate_credentials(&directory.get_credentials_directory()).unwrap();
    let satellite = Satellite::open(&directory, cluster, SATELLITE, Threads::new().0).unwrap().0;

    satellite.links.start.call_once(|| {});
    let links = Links::new(satellite.clone(), satellite.links.mailbox.clone());
    let mut runner = Runner::new(satellite.clone()).unwrap();
    runner.adopt_components(Components { links: Some(links), ..Components::default() });

    let credential = Credential::load(&directory.get_credentials_directory(), Role::Terminal);
    let connector =
        Connector::new(credential.unwrap(), satellite.cluster.clone(), satellite.schedule.clone());
    let listener = Listener::bind(satellite.network.clone()).unwrap();
    thread::spawn(move || crate::dispatch_sockets(&satellite, listener));
    (root, runner, connector)
}

fn run_until(runner: &mut Runner, is_done: impl Fn(&Components) -> bool) {
    let deadline = read_monotonic_clock() + TIMEOUT;
    while !is_done(&runner.components) {
        let now = read_monotonic_clock();
        assert!(now < deadline, "the condition is still false after {TIMEOUT:?}");
        runner.run_turn(Some(now + Duration::from_millis(5))).unwrap();
    }
}

#[test]
fn turn_is_as_late_as_its_oldest_timer_or_message() {
    const DELAY: Duration = Duration::from_millis(50);
    let (_root, mut runner, _) = start_satellite();
    runner.satellite.links.mailbox.request_turn();
    thread::sleep(DELAY);
    runner.satellite.links.mailbox.request_turn();
    assert!(runner.run_turn(None).unwrap() >= Some(DELAY));
    assert!(runner.run_turn(Some(read_monotonic_clock() - 2 * DELAY)).unwrap() >= Some(2 * DELAY));
}

/// Two connections to each of two workers, so one to each shard.
struct Client {
    runtime: tokio::runtime::Runtime,
    connections: Vec<TerminalConnection>,
}

impl Client {
    fn connect(connector: &Connector) -> Self {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let connect = |worker| {
            let address = WorkerAddress { satellite: SATELLITE, worker };
            runtime.block_on(connector.connect_terminal(address, Location::LAGOS)).unwrap()
        };
        Self { connections: [0, 0, 1, 1].map(connect).into(), runtime }
    }

    /// Sends `count` requests without a token on each connection, and expects each to fail with `code`.
    fn expect_errors(&mut self, count: u64, code: ErrorCode) {
        self.runtime.block_on(async {
            for connection in &mut self.connections {
                for id in 0..count {
                    let operation = AccountRequest::ListSessions.into();
                    let request = Request { token: None, idempotency_key: None, operation };
                    connection.send(&ClientFrame::Request { id, request, elapsed_ms: 0 }).unwrap();
                }
                let mut ids = Vec::new();
                for _ in 0..count {
                    let frame = tokio::time::timeout(TIMEOUT, connection.receive()).await;
                    match frame.unwrap().unwrap() {
                        ServerFrame::Response { id, result: Err(error) } if error.code == code => {
                            ids.push(id)
                        }
                        frame => panic!("unexpected {frame:?}"),
                    }
                }
                ids.sort_unstable();
                assert_eq!(ids, Vec::from_iter(0..count));
            }
        });
    }

    /// Sends `count` pings on each connection, and expects as many pongs.
    fn exchange_pings(&mut self, count: u64) {
        self.runtime.block_on(async {
            for connection in &mut self.connections {
                (0..count).for_each(|_| connection.send(&ClientFrame::Ping).unwrap());
                for _ in 0..count {
                    let frame = tokio::time::timeout(TIMEOUT, connection.receive()).await;
                    assert_eq!(frame.unwrap().unwrap(), ServerFrame::Pong);
                }
            }
        });
    }
}

/// Runs turns while `run_client` runs on another thread.
fn serve_client<T: Send>(runner: &mut Runner, run_client: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let client = scope.spawn(run_client);
        run_until(runner, |_| client.is_finished());
        client.join().unwrap()
    })
}

#[test]
fn terminals_are_read_once_per_request_interval_while_messages_start_turns() {
    const INTERVAL: Duration = Duration::from_millis(50);
    let (_root, mut runner, connector) = start_satellite();
    let mut client = serve_client(&mut runner, || Client::connect(&connector));
    runner.event_loop.pacer = Pacer::new(Duration::ZERO, INTERVAL);
    let start = read_monotonic_clock();
    // The four connections send in turn. A message starts a turn at once, and reads none of them.
    thread::scope(|scope| {
        let pings = scope.spawn(|| client.exchange_pings(1));
        while !pings.is_finished() {
            runner.satellite.links.mailbox.request_turn();
            runner.run_turn(None).unwrap();
            assert!(read_monotonic_clock() - start < TIMEOUT, "no pong after {TIMEOUT:?}");
        }
    });
    assert!(read_monotonic_clock() - start >= 2 * INTERVAL);
}

#[test]
fn message_starts_no_turn_before_the_turn_interval_of_a_saturated_machine() {
    let (_root, mut runner, _) = start_satellite();
    let slowdown = zimra_core::Slowdown(8.0);
    let interval = slowdown.get_turn_interval(Duration::from_millis(3)).unwrap();
    runner.event_loop.pacer.slowdown = slowdown;
    let start = read_monotonic_clock();
    for _ in 0..4 {
        runner.satellite.links.mailbox.request_turn();
        runner.run_turn(None).unwrap();
    }
    assert!(read_monotonic_clock() - start >= 3 * interval);
}

#[test]
fn terminal_thread_answers_a_write_that_its_worker_has_taken_and_does_not_answer() {
    let (_root, mut runner, connector) = start_satellite();
    let Client { runtime, mut connections } =
        serve_client(&mut runner, || Client::connect(&connector));
    let _links = runner.components.links.take();
    runner.components.workers.iter().for_each(|worker| worker.mailbox.request_turn());
    let second_worker = runner.components.workers.pop();
    runner.split_thread();
    runner.components.workers.extend(second_worker);

    let operation =
        PostRequest::SetFollowing { account_id: AccountId([0; 16]), is_following: true }.into();
    let request = Request { token: None, idempotency_key: None, operation };
    // Its deadline precedes the refusal of a request that no worker has taken.
    let frame = ClientFrame::Request { id: 7, request, elapsed_ms: 1500 };
    let response = thread::scope(|scope| {
        let client = scope.spawn(|| {
            runtime.block_on(async {
                connections[0].send(&frame).unwrap();
                tokio::time::timeout(TIMEOUT, connections[0].receive()).await
            })
        });
        while !client.is_finished() {
            runner.components.workers.iter_mut().for_each(|it| it.take_input(&mut Vec::new()));
            thread::sleep(Duration::from_millis(1));
        }
        client.join().unwrap().expect("the write has no answer").unwrap()
    });
    let result = Err(ErrorCode::OutcomeUnknown.into());
    assert_eq!(response, ServerFrame::Response { id: 7, result });
}

#[test]
fn links_and_then_half_of_the_workers_leave_under_load_and_return_once_light() {
    let (_root, mut runner, connector) = start_satellite();
    let mut client = serve_client(&mut runner, || Client::connect(&connector));
    for _ in 0..2 {
        assert_eq!(runner.components.count_components(), (2, 4));
        thread::scope(|scope| {
            let client = scope.spawn(|| client.exchange_pings(20_000));
            for _ in 0..5 {
                runner.run_turn(Some(read_monotonic_clock() + Duration::from_millis(1))).unwrap();
            }
            for expected_counts in [(2, 4), (1, 2)] {
                runner.split_thread();
                assert!(runner.components.links.is_none());
                assert_eq!(runner.components.count_components(), expected_counts);
            }
            runner.components.record_load(&runner.satellite.thread_loads, 1.0);
            run_until(&mut runner, |_| client.is_finished());
        });
        runner.components.record_load(&runner.satellite.thread_loads, 0.0);
        run_until(&mut runner, |it| it.links.is_some() && it.count_components() == (2, 4));
        serve_client(&mut runner, || client.exchange_pings(10));
    }
    assert_eq!(runner.satellite.runner_metrics.thread_count.load(Relaxed), 0);
}

#[test]
fn terminal_threads_refuse_requests_while_their_worker_is_blocked_and_return_to_it() {
    let (_root, mut runner, connector) = start_satellite();
    let mut client = serve_client(&mut runner, || Client::connect(&connector));
    // Without the links, this is a worker's thread.
    let _links = runner.components.links.take();
    runner.components.workers.iter().for_each(|worker| worker.mailbox.request_turn());
    // Only the thread of a single worker gives up its terminals.
    let second_worker = runner.components.workers.pop();
    runner.split_thread();
    runner.components.workers.extend(second_worker);
    assert_eq!(runner.components.count_components(), (2, 0));
    runner.components.record_load(&runner.satellite.thread_loads, 0.0);

    client.expect_errors(100, ErrorCode::Unavailable);
    serve_client(&mut runner, || client.exchange_pings(10));
    run_until(&mut runner, |components| components.count_components() == (2, 4));
    serve_client(&mut runner, || client.exchange_pings(10));
}

#[test]
fn idle_thread_splits_as_far_as_the_forecast_of_its_workers_requires() {
    // One worker fills a thread at 2,400 entries a second.
    for (entry_count, has_links, expected_counts) in
        [(1_000, true, (2, 4)), (2_000, false, (1, 2)), (3_000, false, (1, 0))]
    {
        let (_root, mut runner, connector) = start_satellite();
        let mut client = serve_client(&mut runner, || Client::connect(&connector));
        serve_client(&mut runner, || client.exchange_pings(1));
        for worker in &mut runner.components.workers {
            for (time, index) in [(0, 0), (1_000_000, entry_count)] {
                let commit_indexes = [(GroupId::Directory(0), index)].into();
                worker.forecast.record_sample(MonotonicTime(time), commit_indexes);
            }
        }
        runner.reset_utilization();
        assert_eq!(runner.components.links.is_some(), has_links);
        assert_eq!(runner.components.count_components(), expected_counts);
        serve_client(&mut runner, || client.exchange_pings(10));
    }
}
