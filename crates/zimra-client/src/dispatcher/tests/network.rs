//! Mock satellites that share one cell and one event log.

use std::collections::{BTreeMap, BTreeSet};

use zimra_protocol::api::{
    ClientFrame, Event, EventBody, Operation, Request, Response, ServerFrame,
};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountId, ConversationId, Cursor, Error, ErrorCode, SatelliteId};

use crate::dispatcher::Network;

pub(super) const ROUND_TRIP_MS: u64 = 10;
const HANDSHAKE_MS: u64 = 3 * ROUND_TRIP_MS;
const SERVER_TIMEOUT_MS: u64 = 1900;

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum Behaviour {
    #[default]
    Healthy,
    /// Closes and refuses connections.
    Dead,
    /// Sends nothing.
    Paused,
    /// Answers pings, and requests with a timeout.
    CutOff,
    /// Like `CutOff`, but its open streams still deliver events.
    OutboundCutOff,
    /// Answers a request with a timeout when its `elapsed_ms` has reached the server's timeout.
    TimingOut,
    /// Answers every request at once with the error.
    Failing(Error),
}

pub(super) enum Input {
    Connected,
    Disconnected,
    Frame(ServerFrame),
}

pub(super) struct ReceivedRequest {
    pub(super) time_ms: u64,
    pub(super) satellite: SatelliteId,
    pub(super) request: Request,
}

#[derive(Default)]
pub(super) struct MockNetwork {
    pub(super) now_ms: u64,
    /// Healthy satellites hold requests until this time, as they do during an election.
    pub(super) elected_at_ms: u64,
    /// When the owner releases a watched lease. With `None`, it does not hold the lease.
    pub(super) released_at_ms: Option<u64>,
    pub(super) processing_ms: u64,
    /// The further time that a handshake takes.
    pub(super) handshake_delay_ms: u64,
    /// The writes that healthy satellites serve in each 100 ms. They shed the others.
    pub(super) write_capacity: Option<usize>,
    /// The further time that a write takes.
    pub(super) commit_ms: u64,
    /// The further time that a read takes, as from a far or overloaded cell.
    pub(super) read_ms: u64,
    /// The further time that a batch of events takes.
    pub(super) batch_ms: u64,
    /// The time for which each reply to a read occupies the link that all connections share.
    pub(super) download_ms: u64,
    /// The same for each write.
    pub(super) upload_ms: u64,
    /// The size of a successful reply, if it is not empty.
    pub(super) reply_bytes: Option<usize>,
    pub(super) event_count: u64,
    /// Without it, a subscription that has any credit is sent all events.
    pub(super) max_batch_length: Option<u64>,
    /// Whether each subscription has an account of its own.
    pub(super) has_many_accounts: bool,
    pub(super) default_behaviour: Behaviour,
    pub(super) connections: BTreeSet<SatelliteId>,
    pub(super) connect_times_ms: Vec<u64>,
    /// The pings and probes.
    pub(super) probe_count: usize,
    pub(super) subscribe_times_ms: Vec<u64>,
    /// The subscriptions with `is_resumed`.
    pub(super) resumed_count: u64,
    /// The `elapsed_ms` of each of `requests`.
    pub(super) elapsed_times_ms: Vec<u64>,
    /// The writes.
    pub(super) requests: Vec<ReceivedRequest>,
    pub(super) last_operation: Option<Operation>,
    /// The number of events sent and the remaining credit, by satellite and frame id.
    pub(super) subscriptions: BTreeMap<(SatelliteId, u64), (u64, i64)>,
    /// The subscriptions that have had their first frame, which needs no credit.
    confirmed_ids: BTreeSet<u64>,
    link_idle_at_ms: u64,
    behaviours: BTreeMap<SatelliteId, Behaviour>,
    inputs: Vec<(u64, SatelliteId, Input)>,
}

impl MockNetwork {
    pub(super) fn set_behaviour(&mut self, satellite: SatelliteId, behaviour: Behaviour) {
        if behaviour == Behaviour::Dead && self.connections.contains(&satellite) {
            self.queue_input(0, satellite, Input::Disconnected);
        }
        self.behaviours.insert(satellite, behaviour);
    }

    /// Sends each subscription the events that it lacks.
    pub(super) fn publish_events(&mut self) {
        for ((satellite, id), (sent_count, credit_bytes)) in self.subscriptions.clone() {
            match self.get_behaviour(satellite) {
                Behaviour::Healthy | Behaviour::OutboundCutOff
                    if sent_count < self.event_count
                        && (credit_bytes > 0 || !self.confirmed_ids.contains(&id)) =>
                {
                    self.send_events(satellite, id);
                }
                Behaviour::CutOff => {
                    self.close_stream(
                        SERVER_TIMEOUT_MS,
                        satellite,
                        id,
                        ErrorCode::Unavailable.into(),
                    );
                }
                Behaviour::Failing(error) => self.close_stream(ROUND_TRIP_MS, satellite, id, error),
                _ => {}
            }
        }
    }

    pub(super) fn take_input(&mut self) -> Option<(SatelliteId, Input)> {
        let index = self.inputs.iter().position(|(time_ms, ..)| *time_ms <= self.now_ms)?;
        let (_, satellite, input) = self.inputs.remove(index);
        Some((satellite, input))
    }

    fn get_behaviour(&self, satellite: SatelliteId) -> Behaviour {
        self.behaviours.get(&satellite).unwrap_or(&self.default_behaviour).clone()
    }

    fn queue_input(&mut self, delay_ms: u64, satellite: SatelliteId, input: Input) {
        if self.get_behaviour(satellite) != Behaviour::Paused {
            self.inputs.push((self.now_ms + delay_ms, satellite, input));
        }
    }

    fn close_stream(&mut self, delay_ms: u64, satellite: SatelliteId, id: u64, error: Error) {
        self.subscriptions.remove(&(satellite, id));
        self.queue_input(
            delay_ms,
            satellite,
            Input::Frame(ServerFrame::StreamClosed { id, error }),
        );
    }

    fn send_events(&mut self, satellite: SatelliteId, id: u64) {
        let encode_cursor = |count: u64| Cursor(u128::from(count).to_le_bytes());
        let (sent_count, credit_bytes) = self.subscriptions.get_mut(&(satellite, id)).unwrap();
        self.confirmed_ids.insert(id);
        let mut events = Vec::new();
        let end =
            self.event_count.min(self.max_batch_length.map_or(u64::MAX, |it| *sent_count + it));
        let end = if *credit_bytes > 0 { end } else { 0 };
        while *sent_count < end {
            *sent_count += 1;
            let (conversation_id, sequence) = (ConversationId([0; 16]), *sent_count);
            let body = EventBody::Read { conversation_id, sequence };
            let event = events.push_mut(Event { cursor: encode_cursor(sequence), body });
            *credit_bytes -= event.measure_size() as i64;
        }
        let cursor = encode_cursor(*sent_count);
        let frame = ServerFrame::Events {
            id,
            events,
            cursor,
            account_id: Some(AccountId(
                u128::from(if self.has_many_accounts { id } else { 3 }).to_le_bytes(),
            )),
        };
        self.queue_input(ROUND_TRIP_MS + self.batch_ms, satellite, Input::Frame(frame));
    }

    fn is_over_capacity(&self) -> bool {
        let recent =
            self.requests.iter().rev().take_while(|it| it.time_ms / 100 == self.now_ms / 100);
        self.write_capacity.is_some_and(|capacity| recent.count() >= capacity)
    }

    fn answer_request(&mut self, satellite: SatelliteId, id: u64, is_write: bool, elapsed_ms: u64) {
        let processing_ms =
            self.processing_ms + if is_write { self.commit_ms } else { self.read_ms };
        let election_ms = self.elected_at_ms.saturating_sub(self.now_ms);
        let (delay_ms, result) = match self.get_behaviour(satellite) {
            Behaviour::Healthy if is_write && self.is_over_capacity() => {
                (0, Err(Error { retry_after_ms: 1000, ..ErrorCode::Overloaded.into() }.into_shed()))
            }
            Behaviour::Healthy => {
                let build_post =
                    |size| Response::Post(Encoded::from_bytes(vec![0; size].into()), None);
                (
                    election_ms + processing_ms,
                    Ok(self.reply_bytes.map_or(Response::Done, build_post)),
                )
            }
            Behaviour::CutOff | Behaviour::OutboundCutOff => {
                (SERVER_TIMEOUT_MS, Err(ErrorCode::OutcomeUnknown.into()))
            }
            Behaviour::TimingOut => (
                SERVER_TIMEOUT_MS.saturating_sub(elapsed_ms),
                Err(ErrorCode::OutcomeUnknown.into()),
            ),
            Behaviour::Failing(error) => (0, Err(error)),
            Behaviour::Dead | Behaviour::Paused => return,
        };
        let transfer_ms = if is_write { self.upload_ms } else { self.download_ms };
        self.link_idle_at_ms = self.link_idle_at_ms.max(self.now_ms) + transfer_ms;
        let delay_ms = delay_ms.max(self.link_idle_at_ms - self.now_ms);
        let frame = ServerFrame::Response { id, result };
        self.queue_input(ROUND_TRIP_MS + delay_ms, satellite, Input::Frame(frame));
    }
}

impl Network for MockNetwork {
    fn open_connection(&mut self, satellite: SatelliteId) {
        assert!(self.connections.insert(satellite), "second connection to satellite {satellite}");
        self.connect_times_ms.push(self.now_ms);
        let is_dead = self.get_behaviour(satellite) == Behaviour::Dead;
        let input = if is_dead { Input::Disconnected } else { Input::Connected };
        self.queue_input(HANDSHAKE_MS + self.handshake_delay_ms, satellite, input);
    }

    fn send_frame(&mut self, satellite: SatelliteId, frame: &ClientFrame) {
        assert!(self.connections.contains(&satellite), "no connection to satellite {satellite}");
        self.probe_count +=
            usize::from(matches!(frame, ClientFrame::Ping | ClientFrame::Probe { .. }));
        match frame.clone() {
            ClientFrame::Request { id, request, elapsed_ms } => {
                self.answer_request(satellite, id, request.operation.is_write(), elapsed_ms.into());
                self.last_operation = Some(request.operation.clone());
                if request.operation.is_write() {
                    self.elapsed_times_ms.push(elapsed_ms.into());
                    self.requests.push(ReceivedRequest {
                        time_ms: self.now_ms,
                        satellite,
                        request,
                    });
                }
            }
            ClientFrame::Subscribe { id, since, is_resumed, credit_bytes, .. } => {
                self.resumed_count += u64::from(is_resumed);
                self.subscribe_times_ms.push(self.now_ms);
                let sent_count =
                    since.map_or(self.event_count, |cursor| u128::from_le_bytes(cursor.0) as u64);
                self.subscriptions.insert((satellite, id), (sent_count, credit_bytes.into()));
                if self.get_behaviour(satellite) == Behaviour::Healthy {
                    self.send_events(satellite, id);
                }
            }
            ClientFrame::ReportCursor { .. } => {}
            ClientFrame::Unsubscribe { id } => drop(self.subscriptions.remove(&(satellite, id))),
            ClientFrame::WatchLease { .. } => {
                if let Some(time_ms) = self.released_at_ms {
                    self.queue_input(
                        ROUND_TRIP_MS,
                        satellite,
                        Input::Frame(ServerFrame::LeaseHeld),
                    );
                    let release = Input::Frame(ServerFrame::LeaseReleased);
                    self.queue_input(time_ms - self.now_ms, satellite, release);
                }
            }
            ClientFrame::AddCredit { id, credit_bytes } => {
                if let Some((_, credit)) = self.subscriptions.get_mut(&(satellite, id)) {
                    *credit += i64::from(credit_bytes);
                }
            }
            ClientFrame::Acknowledge | ClientFrame::Link(_) | ClientFrame::GetFlow { .. } => {}
            ClientFrame::Probe { .. } => {
                if self.get_behaviour(satellite) == Behaviour::Healthy
                    && self.elected_at_ms <= self.now_ms
                {
                    // A probe waits behind the writes that are still being sent.
                    let sent_at_ms = if self.upload_ms > 0 { self.link_idle_at_ms } else { 0 };
                    let queue_ms = sent_at_ms.saturating_sub(self.now_ms);
                    let delay_ms = ROUND_TRIP_MS + self.processing_ms + queue_ms;
                    self.queue_input(delay_ms, satellite, Input::Frame(ServerFrame::Serving));
                }
            }
            ClientFrame::Ping => {
                let queue_ms = self.link_idle_at_ms.saturating_sub(self.now_ms);
                let delay_ms = ROUND_TRIP_MS + self.processing_ms + queue_ms;
                self.queue_input(delay_ms, satellite, Input::Frame(ServerFrame::Pong));
            }
        }
    }

    fn close_connection(&mut self, satellite: SatelliteId) {
        self.connections.remove(&satellite);
        self.inputs.retain(|(_, source, _)| *source != satellite);
        self.subscriptions.retain(|(source, _), _| *source != satellite);
    }
}
