//! A dispatcher and mock satellites with real schedulers, on a link that carries packets in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use zimra_orbit::{Location, Schedule, ScheduleParameters};
use zimra_protocol::api::{
    ClientFrame, Flow, FrameId, Operation, PostRequest, Request, Response, ServerFrame,
};
use zimra_protocol::codec::{self, Encoded};
use zimra_protocol::{MonotonicTime, Now, RELEASE, SatelliteId, SessionId, Timestamp, Token};
use zimra_transport::{
    LinkEstimate, LinkScheduler, SatelliteScheduler, ScheduledFrame, TerminalScheduler,
    TransferState,
};

use crate::dispatcher::{Dispatcher, Network, Reply};
use crate::status::SharedStatus;
use crate::{Statistics, generate_key};

/// The sessions from this index on belong to one account. Each other one has its own.
pub(super) const SHARED_ACCOUNT_START: u16 = 10_000;
const PACKET_BYTES: usize = 1400;
const RECORD_OVERHEAD_BYTES: usize = 22;
const MAX_RECORD_BYTES: usize = 16 * 1024;
const LATENCY_MS: u64 = 10;
const PROCESSING_MS: u64 = 20;

/// One direction, which all connections share.
#[derive(Default)]
pub(super) struct Pipe {
    pub(super) bytes_per_second: usize,
    pub(super) carried_bytes: usize,
    /// The TLS records, each with its bytes that have not been carried.
    records: VecDeque<(SatelliteId, Vec<u8>, usize)>,
    /// In thousandths of a byte.
    allowance: usize,
    arrivals: VecDeque<(u64, SatelliteId, Vec<u8>)>,
}

impl Pipe {
    fn write_output(&mut self, satellite: SatelliteId, output: &mut Vec<u8>, record_bytes: usize) {
        for record in std::mem::take(output).chunks(record_bytes.min(MAX_RECORD_BYTES)) {
            self.records.push_back((
                satellite,
                record.into(),
                record.len() + RECORD_OVERHEAD_BYTES,
            ));
        }
    }

    fn carry_packets(&mut self, now_ms: u64) {
        self.allowance += self.bytes_per_second;
        while !self.records.is_empty() {
            let unsent_bytes: usize = self.records.iter().take(64).map(|it| it.2).sum();
            let mut size_bytes = unsent_bytes.min(PACKET_BYTES);
            let Some(allowance) = self.allowance.checked_sub(1000 * size_bytes) else { return };
            (self.allowance, self.carried_bytes) = (allowance, self.carried_bytes + size_bytes);
            while let Some(record) = self.records.pop_front_if(|it| it.2 <= size_bytes) {
                size_bytes -= record.2;
                self.arrivals.push_back((now_ms + LATENCY_MS, record.0, record.1));
            }
            self.records.front_mut().into_iter().for_each(|record| record.2 -= size_bytes);
        }
        self.allowance = 0;
    }
}

struct End<S, R> {
    scheduler: LinkScheduler<S, R>,
    input: Vec<u8>,
    output: Vec<u8>,
}

impl<S: ScheduledFrame, R: ScheduledFrame> End<S, R> {
    fn new(scheduler: LinkScheduler<S, R>) -> Self {
        Self { scheduler, input: Vec::new(), output: Vec::new() }
    }

    fn send_frame(&mut self, frame: &S, now: MonotonicTime) {
        self.scheduler.send_frame(frame, now, &mut self.output).unwrap();
    }

    fn take_frames(&mut self, now: MonotonicTime) -> Vec<R> {
        let (mut frames, mut input) = (Vec::new(), &self.input[..]);
        while let Some((length, rest)) = input.split_first_chunk()
            && let Some((content, rest)) =
                rest.split_at_checked(u32::from_le_bytes(*length) as usize)
        {
            let (frame, size_bytes) = (codec::decode(content).unwrap(), input.len() - rest.len());
            frames.extend(
                self.scheduler.handle_frame(frame, size_bytes, now, &mut self.output).unwrap(),
            );
            input = rest;
        }
        self.scheduler.finish_input(input.len(), now, &mut self.output);
        self.input.drain(..self.input.len() - input.len());
        frames
    }
}

struct Connection {
    terminal: End<ClientFrame, ServerFrame>,
    satellite: End<ServerFrame, ClientFrame>,
    is_established: bool,
    responses: VecDeque<(u64, ServerFrame)>,
}

#[derive(Default)]
pub(super) struct ScheduledNetwork {
    pub(super) uplink: Pipe,
    pub(super) downlink: Pipe,
    /// The byte with which replies are filled.
    pub(super) content: u8,
    pub(super) paused_satellite: Option<SatelliteId>,
    now_ms: u64,
    connections: BTreeMap<SatelliteId, Connection>,
}

impl ScheduledNetwork {
    fn get_time(&self) -> MonotonicTime {
        MonotonicTime(1000 * self.now_ms)
    }

    /// Returns what the schedulers hold, at both ends.
    pub(super) fn count_held_bytes(&self) -> usize {
        let count_bytes = |Connection { terminal, satellite, .. }: &Connection| {
            let (terminal, satellite) = (&terminal.scheduler, &satellite.scheduler);
            let queued_bytes = terminal.count_queued_bytes() + satellite.count_queued_bytes();
            queued_bytes + terminal.count_buffered_bytes() + satellite.count_buffered_bytes()
        };
        self.connections.values().map(count_bytes).sum()
    }

    pub(super) fn count_connections(&self) -> usize {
        self.connections.len()
    }

    fn carry_packets(&mut self) {
        self.now_ms += 1;
        for (pipe, is_uplink) in [(&mut self.uplink, true), (&mut self.downlink, false)] {
            pipe.carry_packets(self.now_ms);
            while let Some((_, id, bytes)) = pipe.arrivals.pop_front_if(|it| it.0 <= self.now_ms) {
                if let Some(Connection { terminal, satellite, .. }) = self.connections.get_mut(&id)
                {
                    if is_uplink { &mut satellite.input } else { &mut terminal.input }
                        .extend(bytes);
                }
            }
        }
    }

    fn run_satellites(&mut self) {
        let now = self.get_time();
        for (&satellite_id, Connection { satellite, responses, .. }) in &mut self.connections {
            if self.paused_satellite == Some(satellite_id) {
                continue;
            }
            for frame in satellite.take_frames(now) {
                match frame {
                    ClientFrame::Request { id, request, .. } => {
                        let content = vec![self.content; count_reply_bytes(&request.operation)];
                        let result = Ok(Response::Post(Encoded::from_bytes(content.into()), None));
                        let frame = ServerFrame::Response { id, result };
                        responses.push_back((self.now_ms + PROCESSING_MS, frame));
                    }
                    ClientFrame::GetFlow { session_id } => {
                        let index =
                            u128::from_le_bytes(session_id.0).min(SHARED_ACCOUNT_START.into());
                        let flow = Flow::from_id(index.to_le_bytes());
                        satellite.send_frame(&ServerFrame::Flow { session_id, flow }, now);
                    }
                    ClientFrame::Ping => satellite.send_frame(&ServerFrame::Pong, now),
                    ClientFrame::Probe { .. } => satellite.send_frame(&ServerFrame::Serving, now),
                    _ => {}
                }
            }
            while let Some((_, frame)) = responses.pop_front_if(|it| it.0 <= self.now_ms) {
                satellite.send_frame(&frame, now);
            }
            let record_bytes = satellite.scheduler.get_record_bytes();
            self.downlink.write_output(satellite_id, &mut satellite.output, record_bytes);
        }
    }
}

/// A post is echoed, a page has 1,000 bytes for each item, and an export is a page of 60.
fn count_reply_bytes(operation: &Operation) -> usize {
    use zimra_protocol::api::{AccountRequest, MediaRequest};
    match operation {
        Operation::Post(PostRequest::CreatePost { text, .. }) => text.len(),
        Operation::Post(PostRequest::GetFeed { limit, .. }) => 1000 * *limit as usize,
        Operation::Account(AccountRequest::Export { .. }) => 60_000,
        Operation::Media(MediaRequest::ReadMedia { limit_bytes, .. }) => *limit_bytes as usize,
        _ => 0,
    }
}

impl Network for ScheduledNetwork {
    fn open_connection(&mut self, satellite: SatelliteId) {
        let scheduler = TerminalScheduler::new(RELEASE, LinkEstimate::default(), self.get_time());
        let connection = Connection {
            terminal: End::new(scheduler),
            satellite: End::new(SatelliteScheduler::default()),
            is_established: false,
            responses: VecDeque::new(),
        };
        self.connections.insert(satellite, connection);
    }

    fn send_frame(&mut self, satellite: SatelliteId, frame: &ClientFrame) {
        let now = self.get_time();
        self.connections.get_mut(&satellite).unwrap().terminal.send_frame(frame, now);
    }

    fn close_connection(&mut self, satellite: SatelliteId) {
        self.connections.remove(&satellite);
        for pipe in [&mut self.uplink, &mut self.downlink] {
            pipe.records.retain(|record| record.0 != satellite);
            pipe.arrivals.retain(|arrival| arrival.1 != satellite);
        }
    }

    fn get_windows(&self, satellite: SatelliteId) -> Option<[u32; 2]> {
        self.connections.get(&satellite)?.terminal.scheduler.get_windows(self.get_time())
    }

    fn is_link_busy(&self, satellite: SatelliteId) -> bool {
        self.connections
            .get(&satellite)
            .is_some_and(|it| it.terminal.scheduler.is_busy(self.get_time()))
    }

    fn get_transfer_state(&self, satellite: SatelliteId, id: FrameId) -> TransferState {
        let connection = self.connections.get(&satellite);
        connection.map_or(TransferState::Absent, |it| it.terminal.scheduler.get_transfer_state(id))
    }

    fn release_transfer(&mut self, id: FrameId, is_unanswered: bool) {
        let now = self.get_time();
        for Connection { terminal, .. } in self.connections.values_mut() {
            terminal.scheduler.release_transfer(id, is_unanswered, now, &mut terminal.output);
        }
    }

    fn take_dropped_count(&mut self, satellite: SatelliteId) -> usize {
        self.connections
            .get_mut(&satellite)
            .map_or(0, |it| it.terminal.scheduler.take_dropped_count())
    }
}

pub(super) fn create_request(session_index: u16, operation: impl Into<Operation>) -> Request {
    let session_id = SessionId(u128::from(session_index).to_le_bytes());
    let (token, operation): (_, Operation) =
        (Token { session_id, secret: [2; 16] }, operation.into());
    Request {
        token: Some(token),
        idempotency_key: operation.is_write().then(generate_key),
        operation,
    }
}

pub(super) struct LinkHarness {
    /// The terminal and the satellites each run only at multiples of their interval.
    pub(super) turn_intervals_ms: [u64; 2],
    dispatcher: Dispatcher<ScheduledNetwork>,
    status: SharedStatus,
    start: Timestamp,
    requests: Vec<(Request, Duration, oneshot::Sender<Reply>)>,
}

impl LinkHarness {
    /// Returns a client that is connected, and has measured nothing.
    pub(super) fn start(uplink_kbit_s: usize, downlink_kbit_s: usize) -> Self {
        let schedule = Arc::new(Schedule::new(ScheduleParameters::default()).unwrap());
        let (location, status) = (Location::LAGOS, SharedStatus::default());
        let start = schedule.get_tenure(location.to_cell(), Timestamp(0)).end;
        let mut network = ScheduledNetwork::default();
        network.uplink.bytes_per_second = 125 * uplink_kbit_s;
        network.downlink.bytes_per_second = 125 * downlink_kbit_s;
        let now = Now { monotonic: MonotonicTime(0), wall: start };
        let dispatcher = Dispatcher::new(schedule, location, network, status.clone(), 0, now);
        let mut harness =
            Self { turn_intervals_ms: [1, 1], dispatcher, status, start, requests: Vec::new() };
        harness.run_for(10);
        harness
    }

    pub(super) fn get_network(&mut self) -> &mut ScheduledNetwork {
        self.dispatcher.get_network()
    }

    pub(super) fn get_time_ms(&mut self) -> u64 {
        self.get_network().now_ms
    }

    pub(super) fn describe_link(&mut self) -> String {
        let ScheduledNetwork { uplink, downlink, .. } = self.get_network();
        format!(
            "{} kbit/s up, {} down",
            uplink.bytes_per_second / 125,
            downlink.bytes_per_second / 125
        )
    }

    pub(super) fn get_primary(&self) -> SatelliteId {
        self.dispatcher.context.router.get_primary()
    }

    /// Ends all connections, as the satellites do that set.
    pub(super) fn drop_connections(&mut self) {
        for satellite in Vec::from_iter(self.get_network().connections.keys().copied()) {
            self.get_network().close_connection(satellite);
            self.dispatcher.handle_disconnected(satellite);
        }
    }

    pub(super) fn get_statistics(&self) -> Statistics {
        self.status.get_statistics()
    }

    /// The request has a terminal's timeout, from the next turn on.
    pub(super) fn submit_request(&mut self, request: Request) -> oneshot::Receiver<Reply> {
        let timeout = Duration::from_millis(if request.operation.is_write() { 1800 } else { 4000 });
        let (reply, receiver) = oneshot::channel();
        self.requests.push((request, timeout, reply));
        receiver
    }

    pub(super) fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.get_network().carry_packets();
            let now_ms = self.get_time_ms();
            let [runs_terminal, runs_satellites] =
                self.turn_intervals_ms.map(|it| now_ms.is_multiple_of(it));
            if runs_satellites {
                self.get_network().run_satellites();
            }
            if runs_terminal {
                self.run_terminal();
            }
        }
    }

    fn run_terminal(&mut self) {
        let (now, dispatcher) = (self.get_network().get_time(), &mut self.dispatcher);
        dispatcher.set_time(Now { monotonic: now, wall: self.start + (now - MonotonicTime(0)) });
        for satellite in Vec::from_iter(dispatcher.get_network().connections.keys().copied()) {
            let connection = dispatcher.get_network().connections.get_mut(&satellite).unwrap();
            let frames = connection.terminal.take_frames(now);
            if !std::mem::replace(&mut connection.is_established, true) {
                dispatcher.handle_connected(satellite);
            }
            frames.into_iter().for_each(|frame| dispatcher.handle_frame(satellite, frame));
        }
        for (request, timeout, reply) in self.requests.drain(..) {
            dispatcher.submit_request(request, timeout, reply);
        }
        dispatcher.advance();
        let ScheduledNetwork { connections, uplink, .. } = dispatcher.get_network();
        for (&satellite, Connection { terminal, .. }) in connections {
            uplink.write_output(
                satellite,
                &mut terminal.output,
                terminal.scheduler.get_record_bytes(),
            );
        }
    }
}
