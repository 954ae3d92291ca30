//! [`Pool`]: opens connections on demand, checks that they are alive, and closes unused ones.

use std::time::Duration;

use smallvec::SmallVec;
use zimra_protocol::api::{ClientFrame, LinkFrame, ServerFrame};
use zimra_protocol::{ErrorCode, MonotonicTime, SatelliteId};

use super::round_trip::{MIN_RESPONSE_TIMEOUT, RoundTripEstimator};
use super::{NEVER, Network};
use crate::status::SharedStatus;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The time without a frame after which a connection with requests is pinged.
const ACTIVE_PING_INTERVAL: Duration = Duration::from_secs(2);
/// The same for one with only streams, whose failure no hedge detects. With `MIN_PING_TIMEOUT`, it
/// lets them leave a silent satellite within 2 s.
const STREAM_PING_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a connection on which nothing waits.
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(15);
const PING_TIMEOUT: Duration = Duration::from_millis(1500);
/// The timeout of a connection with only streams. Twice its round trip is added, so a satellite
/// that is far or slow has as much time as on any other connection.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(750);
/// How long a connection stays open after its ping's timeout, unless another satellite does its work.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Keeps an unused connection for the next probe, which saves a handshake.
const UNUSED_TIMEOUT: Duration = Duration::from_secs(2);
/// The same for one that has carried a hedge. A slow satellite then causes one handshake in all.
const ALTERNATIVE_TIMEOUT: Duration = Duration::from_secs(30);
/// A satellite that has completed no work for this long is stalled, if work waits for it.
pub(super) const STALL_THRESHOLD: Duration = Duration::from_millis(250);
/// A frame that arrives within this time may be a batch of events that merely spans two reads.
const SLOW_FRAME_THRESHOLD: Duration = Duration::from_millis(50);

/// The work whose completion shows that a satellite is not stalled.
#[derive(Clone, Copy)]
pub(super) enum Work {
    /// Events do not count: a satellite that can no longer send to the others still receives the
    /// answers to its long polls.
    Requests,
    RequestsOrStreams,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Opened by the next `maintain_connections` that is allowed to.
    Requested,
    Connecting {
        deadline: MonotonicTime,
    },
    Established {
        received_at: MonotonicTime,
    },
    AwaitingPong {
        deadline: MonotonicTime,
    },
    /// The ping has timed out while work waits. A satellite that lacks CPU time is as silent as one that
    /// has failed, so only a suspicion or `deadline` closes the connection.
    Silent {
        deadline: MonotonicTime,
    },
}

/// The arrival of a part of a frame that has taken [`SLOW_FRAME_THRESHOLD`] or longer.
#[derive(Clone, Copy)]
struct SlowPart {
    received_at: MonotonicTime,
    /// The rate of its frame so far.
    bytes_per_second: f64,
}

struct Connection {
    satellite: SatelliteId,
    state: State,
    /// Unanswered requests and open subscriptions.
    outstanding_count: usize,
    /// The requests among them.
    request_count: usize,
    estimator: RoundTripEstimator,
    is_link_slow: bool,
    /// When the first part of the reply that is still incomplete arrived.
    partial_reply_start: Option<MonotonicTime>,
    last_slow_part: Option<SlowPart>,
    is_unresponsive: bool,
    /// When the connection is closed if it is unused.
    expires_at: MonotonicTime,
    /// The last proof of service in a response.
    responded_at: Option<MonotonicTime>,
    /// The last proof of service in any frame.
    succeeded_at: Option<MonotonicTime>,
    /// The end of the handshake, plus the time for which it was stalled.
    stall_ends_at: MonotonicTime,
}

impl Connection {
    fn is_established(&self) -> bool {
        !matches!(self.state, State::Requested | State::Connecting { .. })
    }

    /// Returns when the connection should be closed, unless it is required.
    fn get_expiry(&self) -> MonotonicTime {
        let is_unused = self.is_established() && self.outstanding_count == 0;
        if is_unused { self.expires_at } else { NEVER }
    }

    /// Returns when the current state ends.
    fn get_timeout(&self, connect_at: MonotonicTime) -> MonotonicTime {
        match self.state {
            State::Requested => connect_at,
            State::Connecting { deadline }
            | State::AwaitingPong { deadline }
            | State::Silent { deadline } => deadline,
            State::Established { received_at } if self.outstanding_count == 0 => {
                received_at + IDLE_PING_INTERVAL
            }
            State::Established { received_at } if self.has_only_streams() => {
                received_at + STREAM_PING_INTERVAL
            }
            State::Established { received_at } => received_at + ACTIVE_PING_INTERVAL,
        }
    }

    fn has_only_streams(&self) -> bool {
        self.outstanding_count > 0 && self.request_count == 0
    }

    fn compute_ping_timeout(&self, now: MonotonicTime) -> Duration {
        let round_trips = 2 * self.estimator.get_round_trip();
        if !self.has_only_streams() {
            return PING_TIMEOUT + round_trips;
        }
        let announced_overload = self.succeeded_at.map_or(Duration::ZERO, |time| time - now);
        (MIN_PING_TIMEOUT + round_trips + announced_overload)
            .min(ACTIVE_PING_INTERVAL + PING_TIMEOUT - STREAM_PING_INTERVAL)
    }

    fn add_outstanding(&mut self, now: MonotonicTime) {
        // The first frame after an idle period is answered too, so it needs no ping beside it.
        if let (0, State::Established { received_at }) = (self.outstanding_count, &mut self.state) {
            *received_at = now;
        }
        self.outstanding_count += 1;
    }

    fn remove_outstanding(&mut self) {
        self.outstanding_count = self.outstanding_count.saturating_sub(1);
    }

    fn remove_requests(&mut self, count: usize) {
        self.outstanding_count = self.outstanding_count.saturating_sub(count);
        self.request_count = self.request_count.saturating_sub(count);
    }
}

pub(super) struct Pool<N> {
    network: N,
    status: SharedStatus,
    /// At most one for each visible satellite.
    connections: SmallVec<[Connection; 2]>,
    /// No connection is opened before this time.
    connect_at: MonotonicTime,
}

impl<N: Network> Pool<N> {
    pub(super) fn new(network: N, status: SharedStatus) -> Self {
        Self { network, status, connections: SmallVec::new(), connect_at: MonotonicTime(0) }
    }

    pub(super) fn get_network(&mut self) -> &mut N {
        &mut self.network
    }

    pub(super) fn read_network(&self) -> &N {
        &self.network
    }

    pub(super) fn defer_connections(&mut self, connect_at: MonotonicTime) {
        self.connect_at = connect_at;
    }

    /// Returns the time since `satellite` last completed `work`.
    pub(super) fn get_idle_time(
        &self,
        satellite: SatelliteId,
        work: Work,
        now: MonotonicTime,
    ) -> Duration {
        let succeeded_at = self.find_index(satellite).and_then(|index| match work {
            Work::Requests => self.connections[index].responded_at,
            Work::RequestsOrStreams => self.connections[index].succeeded_at,
        });
        succeeded_at.map_or(Duration::MAX, |time| now - time)
    }

    /// Returns whether `satellite` has been connected for as long as its handshake was stalled. Until
    /// then, its answer is no evidence against another satellite: one pause may have held up both.
    pub(super) fn is_stall_over(&self, satellite: SatelliteId, now: MonotonicTime) -> bool {
        self.find_index(satellite).is_none_or(|index| now >= self.connections[index].stall_ends_at)
    }

    /// Returns false, and requests the connection, if it is not established.
    pub(super) fn try_send(
        &mut self,
        satellite: SatelliteId,
        frame: &ClientFrame,
        now: MonotonicTime,
    ) -> bool {
        let connection = self.request_connection(satellite, now);
        connection.expires_at = connection.expires_at.max(now + UNUSED_TIMEOUT);
        if !connection.is_established() {
            return false;
        }
        match frame {
            ClientFrame::Request { .. } | ClientFrame::Subscribe { .. } => {
                connection.add_outstanding(now);
                connection.request_count +=
                    usize::from(matches!(frame, ClientFrame::Request { .. }));
            }
            ClientFrame::Unsubscribe { .. } => connection.remove_outstanding(),
            ClientFrame::Ping
            | ClientFrame::WatchLease { .. }
            | ClientFrame::Probe { .. }
            | ClientFrame::AddCredit { .. }
            | ClientFrame::ReportCursor { .. }
            | ClientFrame::Link(_)
            | ClientFrame::GetFlow { .. }
            | ClientFrame::Acknowledge => {}
        }
        // Only further samples lower a raised timeout.
        let is_slow = connection.estimator.get_response_timeout() > MIN_RESPONSE_TIMEOUT;
        self.network.send_frame(satellite, frame);
        if is_slow {
            self.send_ping(satellite, now);
        }
        true
    }

    /// Keeps the connection to `satellite` for further hedges.
    pub(super) fn keep_alternative(&mut self, satellite: SatelliteId, now: MonotonicTime) {
        self.request_connection(satellite, now).expires_at = now + ALTERNATIVE_TIMEOUT;
    }

    pub(super) fn handle_connected(&mut self, satellite: SatelliteId, now: MonotonicTime) {
        let connection = self.request_connection(satellite, now);
        if let State::Connecting { deadline } = connection.state {
            let duration = CONNECT_TIMEOUT.saturating_sub(deadline - now);
            connection.estimator = RoundTripEstimator::from_handshake(duration);
            connection.stall_ends_at = now + duration.saturating_sub(STALL_THRESHOLD);
        }
        connection.state = State::Established { received_at: now };
        let mut status = self.status.lock();
        status.statistics.connection_count += 1;
        status.is_connected = true;
        status.windows = self.network.get_windows(satellite);
    }

    pub(super) fn record_frame(
        &mut self,
        satellite: SatelliteId,
        frame: &ServerFrame,
        now: MonotonicTime,
    ) {
        let connection = self.request_connection(satellite, now);
        connection.estimator.record_input(Some(frame), now);
        connection.state = State::Established { received_at: now };
        connection.partial_reply_start = None;
        let proof_end = now + get_announced_overload(frame);
        let succeeded_at = is_proof_of_service(frame).then_some(proof_end);
        connection.succeeded_at = succeeded_at.max(connection.succeeded_at);
        if let ServerFrame::Response { .. } | ServerFrame::Link(LinkFrame::Dropped { .. }) = frame {
            connection.remove_requests(1);
        }
        if is_proof_of_requests(frame) {
            connection.responded_at = connection.responded_at.max(Some(proof_end));
        }
    }

    /// Returns whether `satellite` has reported a slow link since it last answered a probe.
    pub(super) fn update_slow_link(
        &mut self,
        satellite: SatelliteId,
        frame: &ServerFrame,
        now: MonotonicTime,
    ) -> bool {
        let connection = self.request_connection(satellite, now);
        match frame {
            ServerFrame::SlowLink => connection.is_link_slow = true,
            ServerFrame::Serving => connection.is_link_slow = false,
            _ => {}
        }
        connection.is_link_slow
    }

    /// Each part of a frame shows that its satellite is alive. The answer to a probe cannot pass a slow frame, so its parts
    /// count as that too.
    pub(super) fn record_partial_reply(
        &mut self,
        satellite: SatelliteId,
        buffered_bytes: usize,
        now: MonotonicTime,
    ) {
        let connection = self.request_connection(satellite, now);
        connection.estimator.record_input(None, now);
        connection.state = State::Established { received_at: now };
        let start = *connection.partial_reply_start.get_or_insert(now);
        if now - start >= SLOW_FRAME_THRESHOLD {
            connection.responded_at = connection.responded_at.max(Some(now));
            connection.succeeded_at = connection.succeeded_at.max(Some(now));
            let bytes_per_second = buffered_bytes as f64 / (now - start).as_secs_f64();
            connection.last_slow_part = Some(SlowPart { received_at: now, bytes_per_second });
        }
    }

    pub(super) fn has_partial_reply(&self, satellite: SatelliteId) -> bool {
        self.find_index(satellite)
            .is_some_and(|it| self.connections[it].partial_reply_start.is_some())
    }

    /// Returns the bytes a second of `satellite`, while its slow frames keep it from counting as stalled.
    pub(super) fn get_slow_rate(&self, satellite: SatelliteId, now: MonotonicTime) -> Option<f64> {
        let part = self.connections[self.find_index(satellite)?].last_slow_part?;
        (now - part.received_at < STALL_THRESHOLD).then_some(part.bytes_per_second)
    }

    pub(super) fn get_estimator(&self, satellite: SatelliteId) -> RoundTripEstimator {
        self.find_index(satellite).map(|it| self.connections[it].estimator).unwrap_or_default()
    }

    /// Measures the round trip to `satellite`, if it is connected and a ping is due.
    pub(super) fn send_ping(&mut self, satellite: SatelliteId, now: MonotonicTime) {
        if let Some(connection) = self.connections.iter_mut().find(|it| it.satellite == satellite)
            && connection.is_established()
            && connection.estimator.try_start_ping(now)
        {
            self.network.send_frame(satellite, &ClientFrame::Ping);
        }
    }

    pub(super) fn remove_connection(&mut self, satellite: SatelliteId) {
        self.connections.retain(|connection| connection.satellite != satellite);
        self.network.close_connection(satellite);
        self.status.lock().is_connected = self.connections.iter().any(Connection::is_established);
    }

    /// Has the connection closed as if its ping had timed out, which discards the replies that it has queued.
    pub(super) fn mark_unresponsive(&mut self, satellite: SatelliteId) {
        if let Some(index) = self.find_index(satellite) {
            self.connections[index].is_unresponsive = true;
        }
    }

    /// Returns a satellite whose ping has timed out while work waits for it, once for each silence.
    pub(super) fn take_silent(&mut self, now: MonotonicTime) -> Option<SatelliteId> {
        let connection = self.connections.iter_mut().find(|it| {
            matches!(it.state, State::AwaitingPong { deadline } if now >= deadline)
                && it.outstanding_count > 0
        })?;
        connection.state = State::Silent { deadline: now + SILENCE_TIMEOUT };
        Some(connection.satellite)
    }

    /// Returns a satellite whose connection has timed out, was marked, or is silent and `is_suspected`.
    pub(super) fn find_unresponsive(
        &self,
        now: MonotonicTime,
        is_suspected: impl Fn(SatelliteId) -> bool,
    ) -> Option<SatelliteId> {
        self.connections.iter().find_map(|connection| match connection.state {
            _ if connection.is_unresponsive => Some(connection.satellite),
            State::Silent { .. } if is_suspected(connection.satellite) => {
                Some(connection.satellite)
            }
            State::Connecting { deadline }
            | State::AwaitingPong { deadline }
            | State::Silent { deadline } => (now >= deadline).then_some(connection.satellite),
            State::Requested | State::Established { .. } => None,
        })
    }

    /// Opens, pings and closes connections. Returns when that is next due.
    pub(super) fn maintain_connections(
        &mut self,
        required: [SatelliteId; 2],
        now: MonotonicTime,
    ) -> MonotonicTime {
        for satellite in required {
            self.request_connection(satellite, now);
        }
        let get_expiry = |connection: &Connection| {
            if required.contains(&connection.satellite) { NEVER } else { connection.get_expiry() }
        };
        while let Some(unused) = self.connections.iter().find(|other| get_expiry(other) <= now) {
            self.remove_connection(unused.satellite);
        }
        let mut timeout = NEVER;
        for connection in &mut self.connections {
            connection.remove_requests(self.network.take_dropped_count(connection.satellite));
            // Nothing depends on an unused connection, so it gets no ping.
            if matches!(connection.state, State::Established { .. })
                && get_expiry(connection) < NEVER
            {
                timeout = timeout.min(get_expiry(connection));
                continue;
            }
            let is_due = connection.get_timeout(self.connect_at) <= now;
            match connection.state {
                State::Requested if is_due => {
                    self.network.open_connection(connection.satellite);
                    connection.state = State::Connecting { deadline: now + CONNECT_TIMEOUT };
                }
                State::Established { .. } if is_due => {
                    if connection.estimator.try_start_ping(now) {
                        self.network.send_frame(connection.satellite, &ClientFrame::Ping);
                    }
                    let deadline = now + connection.compute_ping_timeout(now);
                    connection.state = State::AwaitingPong { deadline };
                }
                _ => {}
            }
            timeout =
                timeout.min(connection.get_timeout(self.connect_at)).min(get_expiry(connection));
        }
        timeout
    }

    fn find_index(&self, satellite: SatelliteId) -> Option<usize> {
        self.connections.iter().position(|connection| connection.satellite == satellite)
    }

    fn request_connection(
        &mut self,
        satellite: SatelliteId,
        now: MonotonicTime,
    ) -> &mut Connection {
        let index = self.find_index(satellite).unwrap_or_else(|| {
            self.connections.push(Connection {
                satellite,
                state: State::Requested,
                outstanding_count: 0,
                request_count: 0,
                estimator: RoundTripEstimator::default(),
                is_link_slow: false,
                partial_reply_start: None,
                last_slow_part: None,
                is_unresponsive: false,
                expires_at: now + UNUSED_TIMEOUT,
                responded_at: None,
                succeeded_at: None,
                stall_ends_at: now,
            });
            self.connections.len() - 1
        });
        &mut self.connections[index]
    }
}

/// Returns for how long `frame` says that its satellite will be slow, so that silence is no stall.
fn get_announced_overload(frame: &ServerFrame) -> Duration {
    match frame {
        ServerFrame::Response { result: Err(error), .. } if error.code == ErrorCode::Overloaded => {
            Duration::from_millis(error.retry_after_ms.into())
        }
        _ => Duration::ZERO,
    }
}

/// Returns whether `frame` shows that its satellite completes [`Work::Requests`].
pub(super) fn is_proof_of_requests(frame: &ServerFrame) -> bool {
    matches!(frame, ServerFrame::Response { .. } | ServerFrame::Serving)
        && is_proof_of_service(frame)
}

/// Returns whether only a satellite that serves sends `frame`. One that is cut off from the others
/// still sends pongs and other errors. Leaving an overloaded satellite would add the cost of
/// forwarding to the same holder.
fn is_proof_of_service(frame: &ServerFrame) -> bool {
    match frame {
        ServerFrame::Response { result: Ok(_), .. }
        | ServerFrame::Events { .. }
        | ServerFrame::Link(LinkFrame::Fragment { .. })
        | ServerFrame::Serving => true,
        ServerFrame::Response { result: Err(error), .. }
        | ServerFrame::StreamClosed { error, .. } => error.code == ErrorCode::Overloaded,
        ServerFrame::Pong
        | ServerFrame::LeaseHeld
        | ServerFrame::LeaseReleased
        | ServerFrame::SlowLink
        | ServerFrame::Timing { .. }
        | ServerFrame::Link(_)
        | ServerFrame::Flow { .. }
        | ServerFrame::AcknowledgementRequest => false,
    }
}
