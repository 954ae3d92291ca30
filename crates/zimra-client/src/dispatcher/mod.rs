//! The logic of one client, without sockets or a clock.
//!
//! Any visible satellite forwards any request, and every request is idempotent. So the choice of
//! satellite affects only latency, and a wrong suspicion costs a hop, never a wrong answer.
//!
//! [`Router`] chooses satellites, [`Pool`] tracks the connections to them, and [`Requests`] and
//! [`Streams`] retry the application's work over both. [`Credit`] limits what an overload costs.
//! [`Transfers`] lets a repeat join a request that a slow link has made late.

mod backoff;
mod credit;
mod flows;
mod page_limits;
mod pool;
mod request;
mod requests;
mod round_trip;
mod router;
mod streams;
#[cfg(test)]
mod tests;
mod transfers;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::oneshot;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::api::{
    ClientFrame, FrameId, LinkFrame, Request, Response, ServerFrame, TrafficClass,
};
use zimra_protocol::{Cursor, Error, MonotonicTime, Now, SatelliteId, Token};
use zimra_transport::TransferState;

use self::credit::Credit;
use self::page_limits::PageLimits;
use self::pool::{Pool, Work};
use self::requests::Requests;
use self::router::Router;
use self::streams::Streams;
use self::transfers::Transfers;
use crate::event_buffer::{BatchSender, EventBatch};
use crate::status::{RetryTrace, SharedStatus};

const NEVER: MonotonicTime = MonotonicTime(u64::MAX);
/// The timers of requests and streams run at most this often.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(10);
/// The longest pause in connecting after every visible satellite has failed.
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

pub type Reply = (Result<Response, Error>, RetryTrace);

/// The destination of one request's result.
pub trait ReplySender: From<oneshot::Sender<Reply>> {
    fn send_reply(self, reply: Reply);
    /// Returns whether the application has stopped waiting, which ends the retries.
    fn is_closed(&self) -> bool;
}

impl ReplySender for oneshot::Sender<Reply> {
    fn send_reply(self, reply: Reply) {
        self.send(reply).ok();
    }

    fn is_closed(&self) -> bool {
        oneshot::Sender::is_closed(self)
    }
}

/// The sockets. There is at most one connection to a satellite.
///
/// The default methods are those of connections without a [`zimra_transport::LinkScheduler`].
pub trait Network {
    /// Starts to connect, which ends in `handle_connected` or `handle_disconnected`.
    fn open_connection(&mut self, satellite: SatelliteId);
    /// Queues `frame` on an established connection.
    fn send_frame(&mut self, satellite: SatelliteId, frame: &ClientFrame);
    /// Drops a connection, without a call of `handle_disconnected`.
    fn close_connection(&mut self, satellite: SatelliteId);
    /// Reports that a handshake or ping has timed out.
    fn log_timeout(&mut self, _satellite: SatelliteId) {}
    /// Returns the windows of the uplink and the downlink.
    fn get_windows(&self, _satellite: SatelliteId) -> Option<[u32; 2]> {
        None
    }
    /// Returns whether frames wait for the link, and are making progress.
    fn is_link_busy(&self, _satellite: SatelliteId) -> bool {
        false
    }
    fn get_transfer_state(&self, _satellite: SatelliteId, _id: FrameId) -> TransferState {
        TransferState::Absent
    }
    /// Stops the frames with the key of `id` on every connection.
    fn release_transfer(&mut self, _id: FrameId, _is_unanswered: bool) {}
    /// Returns how many requests the connection has dropped unfinished since the last call.
    fn take_dropped_count(&mut self, _satellite: SatelliteId) -> usize {
        0
    }
}

/// An instruction from the application.
pub enum Command {
    Execute {
        request: Request,
        timeout: Duration,
        reply: oneshot::Sender<Reply>,
    },
    OpenStream {
        key: u64,
        token: Token,
        since: Option<Cursor>,
        backlog_limit: Option<u32>,
        timeout: Duration,
        batches: BatchSender,
    },
    /// The reader of a stream has taken events of `size_bytes`.
    ReportProgress {
        key: u64,
        size_bytes: usize,
    },
    /// The reader of a stream that is about to close may lack the events after `cursor`.
    ReportCursor {
        key: u64,
        cursor: Cursor,
    },
    CloseStream {
        key: u64,
    },
}

/// The state that requests and streams share.
struct Context<N> {
    now: Now,
    router: Router,
    pool: Pool<N>,
    rng: SmallRng,
    credit: Credit,
    page_limits: PageLimits,
    transfers: Transfers,
    status: SharedStatus,
    last_frame_id: u64,
    /// Requests that are late before this time rely on the last probe.
    next_probe_at: MonotonicTime,
    next_flow_question_at: MonotonicTime,
    /// Whether a satellite became suspected or the primary changed since the last `advance`.
    has_route_changed: bool,
}

impl<N: Network> Context<N> {
    fn allocate_frame_id(&mut self, class: TrafficClass, token: Option<Token>) -> u64 {
        self.last_frame_id += 1;
        let flow = token.map(|token| self.select_flow(class, token.session_id));
        FrameId::new(self.last_frame_id, class, flow.unwrap_or_default()).0
    }

    fn update_route(&mut self) {
        if let Some(change) = self.router.update_primary(self.now, &mut self.rng) {
            self.status.lock().record_change(change);
            self.has_route_changed = true;
        }
    }

    fn suspect_satellite(&mut self, satellite: SatelliteId) {
        self.has_route_changed |= self.router.add_suspect(satellite);
        if self.router.select_satellite(self.now, |_| false).is_none() {
            self.router.clear_suspects();
            let delay = backoff::apply_jitter(RECONNECT_DELAY, &mut self.rng);
            self.pool.defer_connections(self.now.monotonic + delay);
        }
        self.update_route();
    }

    /// Handles work that `winner` got at `sent_at`, and completed after `satellite` failed to. If `satellite`
    /// has completed any `work` since then, the cause was a far cell or its own load, and it stays in use.
    fn suspect_if_stalled(
        &mut self,
        satellite: SatelliteId,
        winner: SatelliteId,
        sent_at: MonotonicTime,
        work: Work,
    ) {
        let now = self.now.monotonic;
        if self.pool.is_stall_over(winner, now)
            && self.is_stalled(satellite, work)
            && self.pool.get_idle_time(satellite, work, now) >= now - sent_at
        {
            self.suspect_satellite(satellite);
        }
    }

    fn find_unresponsive(&self) -> Option<SatelliteId> {
        self.pool.find_unresponsive(self.now.monotonic, |it| self.router.is_suspected(it))
    }

    fn is_stalled(&self, satellite: SatelliteId, work: Work) -> bool {
        let threshold = self.pool.get_estimator(satellite).get_response_timeout();
        self.pool.get_idle_time(satellite, work, self.now.monotonic)
            >= threshold.max(pool::STALL_THRESHOLD)
    }

    /// Returns false, and starts to connect, if the connection is not established.
    fn try_send(&mut self, satellite: SatelliteId, frame: &ClientFrame) -> bool {
        self.pool.try_send(satellite, frame, self.now.monotonic)
    }

    fn probe_stalled_satellite(&mut self, satellite: SatelliteId, token: Token) {
        if self.now.monotonic >= self.next_probe_at && self.try_send_probe(satellite, token) {
            self.pool.send_ping(satellite, self.now.monotonic);
            self.next_probe_at = self.now.monotonic + round_trip::MIN_RESPONSE_TIMEOUT;
        }
    }

    /// Asks whether `satellite` holds the lease. A ping would not do: a satellite that is cut off from
    /// the others still answers it. The result is that of [`Self::try_send`].
    fn try_send_probe(&mut self, satellite: SatelliteId, token: Token) -> bool {
        self.try_send(satellite, &ClientFrame::Probe { token })
    }
}

/// The state machine. Each turn is `set_time`, any number of `handle_*` calls, and `advance`.
pub struct Dispatcher<N, R = oneshot::Sender<Reply>> {
    context: Context<N>,
    requests: Requests<R>,
    streams: Streams,
    /// A probe that waits for its connection.
    unsent_probe: Option<(SatelliteId, Token)>,
}

impl<N: Network, R: ReplySender> Dispatcher<N, R> {
    pub fn new(
        schedule: Arc<Schedule>,
        location: Location,
        network: N,
        status: SharedStatus,
        seed: u64,
        now: Now,
    ) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let router = Router::new(schedule, location, now, &mut rng);
        let pool = Pool::new(network, status.clone());
        let context = Context {
            now,
            router,
            pool,
            rng,
            credit: Credit::default(),
            page_limits: Default::default(),
            transfers: Transfers::default(),
            status,
            last_frame_id: 0,
            next_probe_at: now.monotonic,
            next_flow_question_at: now.monotonic,
            has_route_changed: false,
        };
        Self { context, requests: Requests::new(), streams: Streams::default(), unsent_probe: None }
    }

    pub fn get_network(&mut self) -> &mut N {
        self.context.pool.get_network()
    }

    pub fn set_time(&mut self, now: Now) {
        self.context.now = now;
        self.context.update_route();
    }

    pub fn handle_command(&mut self, command: Command) {
        let now = self.context.now.monotonic;
        match command {
            Command::Execute { request, timeout, reply } => {
                self.submit_request(request, timeout, reply.into())
            }
            Command::OpenStream { key, token, since, backlog_limit, timeout, batches } => {
                let stream =
                    streams::Stream::new(token, since, backlog_limit, now + timeout, batches);
                self.streams.open_stream(key, stream, &mut self.context);
            }
            Command::ReportProgress { key, size_bytes } => {
                self.streams.handle_progress(key, size_bytes, &mut self.context)
            }
            Command::ReportCursor { key, cursor } => {
                self.streams.report_cursor(key, cursor, &mut self.context)
            }
            Command::CloseStream { key } => self.streams.close_stream(key, &mut self.context),
        }
    }

    pub fn submit_request(&mut self, request: Request, timeout: Duration, reply: R) {
        let context = &mut self.context;
        if let Some(token) = request.token
            && let Some(owner) = context.router.poll_probe(context.now, &mut context.rng)
        {
            if let Some((substitute, cell)) = context.router.find_unwatched_substitute() {
                context.try_send(substitute, &ClientFrame::WatchLease { cell });
            }
            self.send_probe(owner, token);
        }
        let deadline = self.context.now.monotonic + timeout;
        self.requests.submit_request(request, deadline, reply, &mut self.context);
    }

    pub fn count_pending_requests(&self) -> usize {
        self.requests.count_pending()
    }

    pub fn handle_connected(&mut self, satellite: SatelliteId) {
        self.context.pool.handle_connected(satellite, self.context.now.monotonic);
        self.requests.handle_connected(satellite, &mut self.context);
        self.streams.handle_connected(satellite, &mut self.context);
        if let Some((_, token)) = self.unsent_probe.take_if(|(owner, _)| *owner == satellite) {
            self.send_probe(satellite, token);
        }
    }

    /// Handles a connection that failed or that the satellite closed.
    pub fn handle_disconnected(&mut self, satellite: SatelliteId) {
        self.abandon_connection(satellite, streams::FAILOVER_DELAYS);
    }

    fn abandon_connection(
        &mut self,
        satellite: SatelliteId,
        stream_delays: RangeInclusive<Duration>,
    ) {
        self.context.pool.remove_connection(satellite);
        self.context.suspect_satellite(satellite);
        self.requests.handle_disconnected(satellite, &self.context);
        self.streams.handle_disconnected(satellite, stream_delays, &mut self.context);
    }

    /// Handles the arrival of a further part of a frame, behind which all others wait.
    pub fn handle_partial_reply(&mut self, satellite: SatelliteId, buffered_bytes: usize) {
        let context = &mut self.context;
        context.pool.record_partial_reply(satellite, buffered_bytes, context.now.monotonic);
    }

    pub fn handle_frame(&mut self, satellite: SatelliteId, frame: ServerFrame) {
        let context = &mut self.context;
        context.pool.record_frame(satellite, &frame, context.now.monotonic);
        let is_link_slow = context.pool.update_slow_link(satellite, &frame, context.now.monotonic);
        if pool::is_proof_of_requests(&frame) && !is_link_slow {
            context.router.remove_suspect(satellite);
        }
        match frame {
            ServerFrame::Response { id, result } => {
                self.requests.handle_response(satellite, id, result, context);
            }
            ServerFrame::Events { id, events, cursor, account_id } => {
                self.streams.handle_batch(id, account_id, EventBatch { events, cursor }, context);
            }
            ServerFrame::StreamClosed { id, error } => {
                self.streams.handle_error(id, error, context)
            }
            ServerFrame::AcknowledgementRequest => {
                context.try_send(satellite, &ClientFrame::Acknowledge);
            }
            ServerFrame::Timing { id, timing } => {
                self.requests.handle_timing(satellite, id, timing)
            }
            ServerFrame::Link(LinkFrame::Fragment { id, .. }) => {
                if !self.requests.is_pending(id.0) && !self.streams.is_subscribed(id.0) {
                    context.handle_unexpected_input(id);
                }
            }
            ServerFrame::Flow { session_id, flow } => {
                context.status.lock().record_flow(session_id, flow)
            }
            ServerFrame::Pong | ServerFrame::Serving | ServerFrame::Link(_) => {}
            ServerFrame::SlowLink => context.suspect_satellite(satellite),
            ServerFrame::LeaseHeld => context.router.handle_lease_held(satellite),
            ServerFrame::LeaseReleased => {
                context.router.handle_lease_released(satellite, context.now);
                context.update_route();
            }
        }
    }

    /// Runs the timers that are due, and returns when the next one is.
    pub fn advance(&mut self) -> MonotonicTime {
        let now = self.context.now;
        while let Some(satellite) = self.context.pool.take_silent(now.monotonic) {
            self.streams.hedge_stream(satellite, &mut self.context);
        }
        while let Some(satellite) = self.context.find_unresponsive() {
            self.get_network().log_timeout(satellite);
            // Its silence has outlasted an election already.
            self.abandon_connection(satellite, Duration::ZERO..=Duration::ZERO);
        }
        let context = &mut self.context;
        if std::mem::take(&mut context.has_route_changed) {
            self.requests.handle_route_change(context);
            self.streams.handle_route_change(context);
        }
        if let Some((owner, cell)) = context.router.poll_lease_watch(now) {
            context.try_send(owner, &ClientFrame::WatchLease { cell });
        }
        let requests_timeout = self.requests.run_timers(context).min(context.expire_transfers());
        let streams_timeout = self.streams.run_timers(context);
        let required = context.router.list_required(now);
        let pool_timeout = context.pool.maintain_connections(required, now.monotonic);
        requests_timeout.min(streams_timeout).min(pool_timeout).min(context.router.get_timeout(now))
    }

    /// Tests a suspected scheduled owner, as soon as there is a connection to it.
    fn send_probe(&mut self, owner: SatelliteId, token: Token) {
        if !self.context.try_send_probe(owner, token) {
            self.unsent_probe = Some((owner, token));
        }
    }
}
