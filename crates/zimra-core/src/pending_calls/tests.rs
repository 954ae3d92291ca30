//! One core forwards a client's request twice, and each test supplies the answers.

use std::sync::Arc;

use bytes::Bytes;
use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::api::{
    AccountRequest, ClientFrame, Password, PostRequest, Request, Response, ServerFrame,
};
use zimra_protocol::{
    AccountId, AccountKey, Error, ErrorCode, IdCipher, LogOperation, MonotonicTime, Now, PostId,
    Priority, SatelliteId, SessionKey, Token, WorkerAddress, codec,
};
use zimra_service::MemoryStore;

use crate::jobs::MAX_PASSWORD_HASH_COUNT;
use crate::wire::{Holder, PeerMessage, Reply, Target};
use crate::{ConnectionId, CoreConfig, Input, Job, NodeCore, Outputs, SharedState};

const ID_KEY: [u8; 16] = [0; 16];
const WRITE: PostRequest =
    PostRequest::SetFollowing { account_id: AccountId([0; 16]), is_following: true };
const READ: PostRequest = PostRequest::GetPost { post_id: PostId([0; 16]) };

#[derive(Default)]
struct RecordedOutputs {
    call_ids: Vec<u64>,
    destinations: Vec<SatelliteId>,
    result: Option<Result<Response, ErrorCode>>,
}

impl Outputs for RecordedOutputs {
    fn send_to_peer(&mut self, to: WorkerAddress, _: Priority, frame: Bytes) {
        if let Ok(PeerMessage::HolderCall(caller, ..)) = codec::decode(&frame) {
            self.call_ids.push(caller.call_id);
            self.destinations.push(to.satellite);
        }
    }

    fn send_to_client(&mut self, _: ConnectionId, frame: ServerFrame) {
        if let ServerFrame::Response { result, .. } = frame {
            self.result = Some(result.map_err(|error| error.code));
        }
    }

    fn reply_to_admin(&mut self, _: u64, _: Result<(), Error>) {}
    fn write_log(&mut self, _: u64, _: Vec<LogOperation>) {}
    fn run_job(&mut self, _: Job) {}
    fn prepare_connection(&mut self, _: SatelliteId) {}
    fn record_lease_event(&mut self, _: LeaseEvent) {}
}

fn build_request(operation: PostRequest) -> Input {
    let account = AccountKey { cell: Location::LAGOS.to_cell(), index: 0 };
    let session_id = IdCipher::new(ID_KEY).encrypt_session(SessionKey { account, number: 0 });
    let token = Some(Token { session_id, secret: [0; 16] });
    let request = Request { token, idempotency_key: None, operation: operation.into() };
    let frame = ClientFrame::Request { id: 0, request, elapsed_ms: 0 };
    Input::ClientFrame { connection: ConnectionId(0), frame }
}

fn encode_reply(call_id: u64, result: Result<Response, ErrorCode>) -> Bytes {
    let result = result.map(Reply::Client).map_err(Error::from);
    codec::encode(&PeerMessage::Reply { call_id, answer: result.into() })
}

struct ResentCall {
    core: NodeCore,
    now: Now,
    outputs: RecordedOutputs,
}

impl ResentCall {
    fn new(operation: PostRequest) -> Self {
        let cluster = Arc::new(ClusterConfig::load_dev());
        let config = CoreConfig {
            address: WorkerAddress { satellite: SatelliteId(0), worker: 1 },
            schedule: cluster.build_schedule().unwrap().into(),
            cluster,
            shared: SharedState::new(IdCipher::new(ID_KEY), Arc::new(MemoryStore::default())),
            seed: [0; 32],
            replication: Default::default(),
        };
        let (now, connection) = (Now::default(), ConnectionId(0));
        let mut core = NodeCore::new(config, Vec::new(), now);
        core.handle_input(Input::ClientConnected { connection, terminal: 0 });
        core.handle_input(build_request(operation));
        let mut call = Self { core, now, outputs: RecordedOutputs::default() };
        call.core.advance(now, &mut call.outputs);
        call.advance_to_next_timeout();
        assert_eq!(call.outputs.call_ids.len(), 2);
        call
    }

    fn advance_to_next_timeout(&mut self) {
        self.now.monotonic = self.core.poll_timeout().unwrap();
        self.core.advance(self.now, &mut self.outputs);
    }

    /// Answers one attempt, and returns what the client has received.
    fn answer_attempt(
        &mut self,
        result: Result<Response, ErrorCode>,
    ) -> Option<Result<Response, ErrorCode>> {
        let frame = encode_reply(self.outputs.call_ids[0], result);
        self.core.handle_input(Input::PeerFrame { from: SatelliteId(1), frame });
        self.core.advance(self.now, &mut self.outputs);
        self.outputs.result.clone()
    }
}

#[test]
fn answer_that_arrives_during_a_backoff_is_returned() {
    let mut call = ResentCall::new(WRITE);
    assert_eq!(call.answer_attempt(Err(ErrorCode::NotHolder)), None);
    assert_eq!(call.answer_attempt(Ok(Response::Done)), Some(Ok(Response::Done)));
}

#[test]
fn election_resends_a_call_at_once_and_only_once() {
    let ResentCall { mut core, now, mut outputs } = ResentCall::new(WRITE);
    let holder = Holder { lease_number: 7, satellite: SatelliteId(9) };
    let frame =
        codec::encode(&PeerMessage::Elected(Target::Cell(Location::LAGOS.to_cell()), holder));
    for from in [SatelliteId(9), SatelliteId(10)] {
        core.handle_input(Input::PeerFrame { from, frame: frame.clone() });
        core.advance(now, &mut outputs);
        assert_eq!(outputs.destinations[2..], [holder.satellite]);
    }
}

#[test]
fn first_destination_is_tried_again_after_a_route_outage() {
    let mut call = ResentCall::new(WRITE);
    call.advance_to_next_timeout();
    let [first, second, third] = call.outputs.destinations[..].try_into().unwrap();
    assert!(first != second && first == third);
    assert_eq!((call.now.monotonic - MonotonicTime(0)).as_millis(), 230);
}

#[test]
fn refused_write_gets_the_result_of_its_last_attempt() {
    for last_result in [Ok(Response::Done), Err(ErrorCode::Blocked)] {
        let mut call = ResentCall::new(WRITE);
        assert_eq!(call.answer_attempt(Err(ErrorCode::Blocked)), None);
        assert_eq!(call.answer_attempt(last_result.clone()), Some(last_result));
    }
}

#[test]
fn refused_write_with_a_lost_attempt_has_an_unknown_outcome() {
    let mut call = ResentCall::new(WRITE);
    call.answer_attempt(Err(ErrorCode::Blocked));
    while call.outputs.result.is_none() {
        call.advance_to_next_timeout();
    }
    assert_eq!(call.outputs.result, Some(Err(ErrorCode::OutcomeUnknown)));
}

#[test]
fn refused_read_does_not_wait_for_other_attempts() {
    let result = Err(ErrorCode::NotFound);
    assert_eq!(ResentCall::new(READ).answer_attempt(result.clone()), Some(result));
}

/// `Overloaded` would keep the clients on a satellite that reaches no other.
#[test]
fn unanswered_sign_ins_at_their_limit_are_refused_as_unavailable() {
    let ResentCall { mut core, now, mut outputs } = ResentCall::new(READ);
    for id in 0..=MAX_PASSWORD_HASH_COUNT as u64 {
        let sign_in = AccountRequest::SignIn {
            handle: format!("user_{id}"),
            password: Password("password".into()),
            source: 0,
        };
        let request = Request { token: None, idempotency_key: None, operation: sign_in.into() };
        let frame = ClientFrame::Request { id, request, elapsed_ms: 0 };
        core.handle_input(Input::ClientFrame { connection: ConnectionId(0), frame });
    }
    core.advance(now, &mut outputs);
    assert_eq!(outputs.result, Some(Err(ErrorCode::Unavailable)));
}

#[test]
fn late_answer_prolongs_the_interval_between_attempts() {
    let ResentCall { mut core, mut now, mut outputs } = ResentCall::new(READ);
    let (first_interval, from) = (now.monotonic - MonotonicTime(0), outputs.destinations[0]);
    let frame = encode_reply(outputs.call_ids[0], Ok(Response::Done));
    core.handle_input(Input::PeerFrame { from, frame });
    core.advance(now, &mut outputs);
    core.handle_input(build_request(READ));
    core.advance(now, &mut outputs);
    now.monotonic = now.monotonic + 2 * first_interval;
    let frame = encode_reply(outputs.call_ids[2], Ok(Response::Done));
    core.handle_input(Input::PeerFrame { from, frame });
    core.handle_input(build_request(READ));
    core.advance(now, &mut outputs);
    assert!(core.poll_timeout().unwrap() - now.monotonic > first_interval * 3 / 2);
}
