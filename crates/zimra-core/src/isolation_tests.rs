//! One core whose calls nobody answers.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::api::{
    AccountRequest, ClientFrame, Password, PostRequest, Request, ServerFrame,
};
use zimra_protocol::{
    AccountId, AccountKey, CellId, Error, ErrorCode, IdCipher, LogOperation, Now, PostId, Priority,
    SatelliteId, SessionKey, Token, WorkClass, WorkerAddress, codec,
};
use zimra_service::MemoryStore;

use crate::rpc::wire::{Attempts, Caller, HolderCall, PeerMessage, Route, Target};
use crate::{ConnectionId, CoreConfig, Input, Job, NodeCore, Outputs, SharedState, Slowdown};

const ID_KEY: [u8; 16] = [0; 16];
const CONNECTION: ConnectionId = ConnectionId(0);
const WRITE: PostRequest =
    PostRequest::SetFollowing { account_id: AccountId([0; 16]), is_following: true };
const READ: PostRequest = PostRequest::GetPost { post_id: PostId([0; 16]) };

#[derive(Default)]
struct RecordedOutputs {
    targets: Vec<Target>,
    /// Those of the forwarded requests.
    tokens: Vec<Token>,
    errors: Vec<ErrorCode>,
    pong_count: usize,
    /// The tasks after which the turn must yield, if it is bounded.
    remaining_step_count: Option<usize>,
}

impl Outputs for RecordedOutputs {
    fn send_to_peer(&mut self, _: WorkerAddress, _: Priority, frame: Bytes) {
        let mut remainder = &frame[..];
        while let Ok(message) = codec::decode_next(&mut remainder) {
            if let PeerMessage::HolderCall(_, route, body) = message {
                self.targets.push(route.target);
                if let Ok(HolderCall::Client { request, .. }) = codec::decode(body) {
                    self.tokens.extend(request.token);
                }
            }
        }
    }

    fn send_to_client(&mut self, _: ConnectionId, frame: ServerFrame) {
        match frame {
            ServerFrame::Response { result, .. } => self.errors.push(result.unwrap_err().code),
            ServerFrame::Pong => self.pong_count += 1,
            _ => {}
        }
    }

    fn reply_to_admin(&mut self, _: u64, _: Result<zimra_protocol::admin::AdminResponse, Error>) {}
    fn write_log(&mut self, _: u64, _: Vec<LogOperation>) {}
    fn run_job(&mut self, _: Job) {}
    fn prepare_connection(&mut self, _: SatelliteId) {}
    fn record_lease_event(&mut self, _: LeaseEvent) {}

    fn should_yield(&mut self, _: Duration) -> bool {
        let count = self.remaining_step_count;
        self.remaining_step_count = count.map(|it| it.saturating_sub(1));
        count == Some(0)
    }
}

struct Harness {
    core: NodeCore,
    shared: SharedState,
    now: Now,
}

impl Harness {
    fn new() -> Self {
        let cluster = Arc::new(ClusterConfig::load_dev());
        let shared =
            SharedState::in_memory(IdCipher::new(ID_KEY), Arc::new(MemoryStore::default()));
        let config = CoreConfig {
            address: WorkerAddress { satellite: SatelliteId(0), worker: 1 },
            schedule: cluster.build_schedule().unwrap().into(),
            cluster,
            shared: shared.clone(),
            seed: [0; 32],
            replication: Default::default(),
            work_scale: 1,
        };
        let mut core = NodeCore::new(config, Vec::new(), Now::default()).unwrap();
        core.handle_input(Input::ClientConnected {
            connection: CONNECTION,
            terminal: 0,
            unacknowledged_bytes: Default::default(),
        });
        Self { core, shared, now: Now::default() }
    }

    /// Sends `count` requests, and returns the outputs of the next `duration_ms`.
    fn send_requests(
        &mut self,
        build_request: impl Fn(u32) -> Request,
        count: u64,
        duration_ms: u64,
    ) -> RecordedOutputs {
        for id in 0..count {
            let frame =
                ClientFrame::Request { id, request: build_request(id as u32), elapsed_ms: 0 };
            let age = Duration::ZERO;
            self.core.handle_input(Input::ClientFrame { connection: CONNECTION, frame, age });
        }
        let mut outputs = RecordedOutputs::default();
        for _ in 0..duration_ms {
            self.core.advance(self.now, &mut outputs);
            self.now.monotonic = self.now.monotonic + Duration::from_millis(1);
        }
        outputs
    }
}

/// Returns a function from the index of an account of `cell` to its request.
fn create_requests(cell: CellId, operation: PostRequest) -> impl Fn(u32) -> Request {
    move |index| {
        let account = AccountKey { cell, index };
        let session_id = IdCipher::new(ID_KEY).encrypt_session(SessionKey { account, number: 0 });
        let token = Some(Token { session_id, secret: [0; 16] });
        Request { token, idempotency_key: None, operation: operation.clone().into() }
    }
}

#[test]
fn turn_yields_within_a_backlog_and_the_next_handles_its_input_first() {
    let mut harness = Harness::new();
    harness.send_requests(create_requests(Location::LAGOS.to_cell(), WRITE), 0, 1);
    harness.send_requests(create_requests(Location::LAGOS.to_cell(), WRITE), 200, 0);
    let mut sent_count = 0;
    while sent_count < 200 {
        let frame = ClientFrame::Ping;
        let ping = Input::ClientFrame { connection: CONNECTION, frame, age: Duration::ZERO };
        harness.core.handle_input(ping);
        let mut outputs = RecordedOutputs { remaining_step_count: Some(10), ..Default::default() };
        harness.core.advance(harness.now, &mut outputs);
        assert_eq!(outputs.pong_count, 1);
        assert!((1..=10).contains(&outputs.targets.len()), "{}", outputs.targets.len());
        sent_count += outputs.targets.len();
        assert!(sent_count == 200 || harness.core.poll_timeout() == Some(harness.now.monotonic));
        assert!(harness.core.list_metrics().contains(&("overload_refusals_total", 0)));
    }
}

#[test]
fn read_passes_the_queued_reads_of_another_account_in_its_cell() {
    let build_request = create_requests(Location::LAGOS.to_cell(), READ);
    let outputs = Harness::new().send_requests(|id| build_request(id / 1000), 1000 + 1, 3);
    assert!(outputs.tokens.len() < 200, "{} reads have started", outputs.tokens.len());
    assert!(outputs.tokens.contains(&build_request(1).token.unwrap()), "the other account waits");
}

#[test]
fn unreachable_cell_delays_no_other_before_its_first_timeout() {
    let mut harness = Harness::new();
    let [cell, other_cell] = [Location::LAGOS, Location::default()].map(|it| it.to_cell());
    harness.send_requests(create_requests(cell, READ), 2048, 100);
    let outputs = harness.send_requests(create_requests(other_cell, READ), 1, 1000);
    assert!(outputs.targets.contains(&Target::Cell(other_cell)), "the read of another cell waits");
}

#[test]
fn unreachable_cell_exhausts_only_its_own_permits_and_reads_first() {
    let mut harness = Harness::new();
    let [cell, other_cell] = [Location::LAGOS, Location::default()].map(|it| it.to_cell());
    assert_eq!(harness.send_requests(create_requests(cell, READ), 1, 2000).errors.len(), 1);
    for operation in [READ, WRITE] {
        let outputs = harness.send_requests(create_requests(cell, operation), 2048 + 1, 100);
        assert_eq!(outputs.errors, [ErrorCode::Unavailable]);
    }
    let outputs = harness.send_requests(create_requests(other_cell, READ), 1, 1);
    assert!(outputs.targets.contains(&Target::Cell(other_cell)));

    harness.send_requests(create_requests(cell, READ), 0, 2000);
    let outputs = harness.send_requests(create_requests(cell, WRITE), 4096 + 1, 100);
    assert_eq!(outputs.errors, [ErrorCode::Unavailable]);
}

#[test]
fn unanswered_sign_ins_at_their_limit_are_refused_as_unavailable() {
    let outputs = Harness::new().send_requests(build_sign_in, 64 + 1, 1300);
    assert_eq!(outputs.errors, [ErrorCode::Unavailable]);
}

#[test]
fn sign_ins_that_wait_for_an_unreachable_target_leave_the_password_window_open() {
    let mut harness = Harness::new();
    assert_eq!(harness.send_requests(build_sign_in, 1, 9000).errors.len(), 1);
    assert_eq!(harness.send_requests(build_sign_in, 200, 1300).errors, []);
}

#[test]
fn cut_off_satellite_on_a_saturated_machine_refuses_requests_as_unavailable() {
    let [cell, other_cell] = [Location::LAGOS, Location::default()].map(|it| it.to_cell());
    let find_first_error = |build_request: &dyn Fn(u32) -> Request| {
        let mut harness = Harness::new();
        assert_eq!(harness.send_requests(create_requests(cell, WRITE), 1, 2000).errors.len(), 1);
        harness.core.set_slowdown(Slowdown(20.0));
        harness.send_requests(build_request, 200, 1200).errors[0]
    };
    assert_eq!(find_first_error(&create_requests(other_cell, WRITE)), ErrorCode::Overloaded);
    assert_eq!(find_first_error(&create_requests(cell, WRITE)), ErrorCode::Unavailable);
    assert_eq!(find_first_error(&build_sign_in), ErrorCode::Unavailable);
}

#[test]
fn write_is_answered_earlier_if_the_queues_grow_after_it_has_arrived() {
    let (mut harness, build_write) =
        (Harness::new(), create_requests(Location::LAGOS.to_cell(), WRITE));
    assert_eq!(harness.send_requests(&build_write, 1, 500).errors, []);
    // That is a queue delay of 200 ms each way.
    harness.core.set_slowdown(Slowdown(14.0));
    assert_eq!(harness.send_requests(&build_write, 0, 850).errors, []);
    assert_eq!(harness.send_requests(&build_write, 0, 100).errors, [ErrorCode::OutcomeUnknown]);
}

#[test]
fn write_is_answered_within_two_seconds_although_turns_are_long() {
    const TURN_DURATION: Duration = Duration::from_millis(400);
    let (mut harness, build_write) =
        (Harness::new(), create_requests(Location::LAGOS.to_cell(), WRITE));
    // A full queue asks for each next turn at once.
    let mut run_turn = |write_count| {
        harness.send_requests(&build_write, write_count, 0);
        let outputs =
            harness.send_requests(create_requests(Location::default().to_cell(), READ), 100, 1);
        harness.now.monotonic = harness.now.monotonic + TURN_DURATION;
        outputs.errors.contains(&ErrorCode::OutcomeUnknown)
    };
    assert_eq!([0, 0, 1].map(&mut run_turn), [false; 3]);
    let turn_count = (1..10).find(|_| run_turn(0)).expect("the write has no answer");
    // The write waited a turn in its socket, and its answer leaves at the end of a turn.
    assert!((turn_count + 2) * TURN_DURATION < Duration::from_secs(2), "{turn_count} turns");
}

#[test]
fn write_is_refused_at_once_if_its_next_turn_would_answer_late() {
    const TURN_DURATION: Duration = Duration::from_millis(740);
    let mut harness = Harness::new();
    // A full queue asks for each next turn at once.
    for _ in 0..2 {
        harness.send_requests(create_requests(Location::default().to_cell(), READ), 100, 1);
        harness.now.monotonic = harness.now.monotonic + TURN_DURATION;
    }
    // This refuses the overdue reads.
    harness.core.advance(harness.now, &mut RecordedOutputs::default());
    let outputs = harness.send_requests(create_requests(Location::LAGOS.to_cell(), WRITE), 1, 1);
    assert_eq!(outputs.errors, [ErrorCode::Unavailable]);

    let outputs = harness.send_requests(create_requests(Location::LAGOS.to_cell(), WRITE), 1, 1);
    assert!(
        outputs.targets.contains(&Target::Cell(Location::LAGOS.to_cell())),
        "after a short turn"
    );
}

fn build_sign_in(_: u32) -> Request {
    let password = Password("password".into());
    let sign_in = AccountRequest::SignIn { handle: "amara".into(), password, source: 0 };
    Request { token: None, idempotency_key: None, operation: sign_in.into() }
}

#[test]
fn worker_whose_time_is_stolen_ignores_a_report_of_a_slow_link() {
    for (stolen_share, expected_count) in [(0.0, 1), (0.3, 0)] {
        let mut harness = Harness::new();
        let build_request = create_requests(Location::LAGOS.to_cell(), READ);
        harness.core.set_pressure(crate::Pressure {
            stalled_share: 0.3,
            stolen_share,
            stall_ratio: 1.0,
            run_queue_id: 0,
            sync_delay: None,
            idle_share: 0.0,
        });
        harness.send_requests(&build_request, 0, 1);
        let frame = codec::encode(&PeerMessage::SlowLink(100_000));
        harness.core.handle_input(Input::PeerFrame {
            from: SatelliteId(1),
            frame,
            age: Duration::ZERO,
        });
        harness.send_requests(&build_request, 0, 1);
        assert!(harness.core.list_metrics().contains(&("impairments_total", expected_count)));
    }
}

#[test]
fn satellite_that_sends_more_than_a_timely_burst_keeps_its_leases() {
    for (other_worker_bytes, expected_count) in [(50_000, 1), (200_000, 0)] {
        let mut harness = Harness::new();
        let build_request = create_requests(Location::LAGOS.to_cell(), READ);
        for _ in 0..10 {
            harness.shared.sent_bytes.fetch_add(other_worker_bytes, Ordering::Relaxed);
            harness.send_requests(&build_request, 0, 100);
        }
        let frame = codec::encode(&PeerMessage::SlowLink(100_000));
        harness.core.handle_input(Input::PeerFrame {
            from: SatelliteId(1),
            frame,
            age: Duration::ZERO,
        });
        harness.send_requests(&build_request, 0, 1);
        assert!(harness.core.list_metrics().contains(&("impairments_total", expected_count)));
    }
}

#[test]
fn call_that_has_waited_for_longer_than_its_timeout_starts_no_task() {
    let started_counts = [900, 1100].map(|age_ms| {
        let mut harness = Harness::new();
        let build_request = create_requests(Location::LAGOS.to_cell(), READ);
        let count_tasks = |harness: &mut Harness| {
            harness.send_requests(&build_request, 0, 1);
            let metrics = harness.core.list_metrics();
            metrics.iter().find(|(name, _)| *name == "started_tasks_total").unwrap().1
        };
        let initial_count = count_tasks(&mut harness);
        let address = WorkerAddress { satellite: SatelliteId(1), worker: 0 };
        let caller = Caller { address, call_id: 0, priority: Priority::Interactive };
        let route = Route {
            target: Target::Directory(0),
            lease_number: 0,
            hop_limit: 0,
            timeout_ms: 1000,
            receipt_delay_ms: 100,
            creates_cell: false,
            class: WorkClass::Admitted,
            attempts: Attempts::from_number(1),
        };
        let frame = codec::encode(&PeerMessage::HolderCall(caller, route, &[]));
        let age = Duration::from_millis(age_ms);
        harness.core.handle_input(Input::PeerFrame { from: address.satellite, frame, age });
        count_tasks(&mut harness) - initial_count
    });
    assert_eq!(started_counts, [1, 0]);
}
