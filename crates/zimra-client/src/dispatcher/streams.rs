//! [`Streams`]: keeps each event stream subscribed on some satellite.
//!
//! A stream accepts batches from one subscription at a time: the first frame of one ends any other.
//! Each subscription starts at the cursor of the last batch accepted. So the reader gets every event
//! once, however often the stream moves.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::api::{ClientFrame, Event, EventBody, TrafficClass};
use zimra_protocol::limits::check_stream_count;
use zimra_protocol::{AccountId, Cursor, Error, ErrorCode, MonotonicTime, SatelliteId, Token};

use super::pool::Work::RequestsOrStreams;
use super::{BatchSender, Context, EventBatch, MIN_SCAN_INTERVAL, NEVER, Network, backoff};
use crate::event_buffer::{MAX_EXTRA_BYTES, MAX_WINDOW_BYTES, MIN_WINDOW_BYTES};

/// The time within which a satellite should send the first frame of a subscription.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
/// A first frame that is late may be as late on every satellite, because it waits for the home cell
/// and the archive. So each subscription that is abandoned gives the next this many times as long.
const CONFIRMATION_TIMEOUT_FACTOR: u32 = 4;
const MAX_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(64);
/// A stream leaves a failed satellite after the election and the writes that waited for it. On any
/// satellite but the holder it would cost a call for each event, and one each second without any.
pub(super) const FAILOVER_DELAYS: RangeInclusive<Duration> =
    CONFIRMATION_TIMEOUT..=CONFIRMATION_TIMEOUT.saturating_mul(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum SubscriptionState {
    AwaitingConnection,
    Sent,
    Confirmed,
}

#[derive(Clone, Copy)]
struct Subscription {
    id: u64,
    satellite: SatelliteId,
    state: SubscriptionState,
    /// What the satellite may still send. Its last frame may have exceeded that.
    credit_bytes: i64,
}

/// The key of each stream, by the frame ids of its subscriptions.
type KeyIndex = FxHashMap<u64, u64>;

/// What bounds the windows of a client's streams.
#[derive(Default)]
struct Usage {
    /// Includes the streams without credit, which no satellite counts.
    stream_counts: FxHashMap<AccountId, usize>,
    /// The sum of that of the streams.
    extra_bytes: usize,
}

pub(super) struct Stream {
    token: Token,
    cursor: Option<Cursor>,
    /// It applies to every subscription until the stream has caught up.
    backlog_limit: Option<u32>,
    batches: BatchSender,
    /// Its part of [`MAX_EXTRA_BYTES`].
    extra_bytes: usize,
    /// Known from the first batch on.
    account_id: Option<AccountId>,
    /// The deadline for the first batch, until that arrives.
    open_deadline: Option<MonotonicTime>,
    subscription: Option<Subscription>,
    /// An earlier subscription whose first frame is late, and may still arrive first.
    late_subscription: Option<Subscription>,
    subscribe_at: MonotonicTime,
    /// When the current subscription was created.
    subscribed_at: MonotonicTime,
    confirmation_timeout: Duration,
    /// The stalled satellites that were tried since the last batch.
    failed_satellites: SmallVec<[SatelliteId; 4]>,
    failing_since: Option<MonotonicTime>,
}

impl Stream {
    pub(super) fn new(
        token: Token,
        cursor: Option<Cursor>,
        backlog_limit: Option<u32>,
        open_deadline: MonotonicTime,
        batches: BatchSender,
    ) -> Self {
        Self {
            token,
            cursor,
            backlog_limit,
            batches,
            extra_bytes: 0,
            account_id: None,
            open_deadline: Some(open_deadline),
            subscription: None,
            late_subscription: None,
            subscribe_at: NEVER,
            subscribed_at: NEVER,
            confirmation_timeout: CONFIRMATION_TIMEOUT,
            failed_satellites: SmallVec::new(),
            failing_since: None,
        }
    }

    fn is_opening(&self) -> bool {
        self.open_deadline.is_some()
    }

    fn get_timeout(&self) -> MonotonicTime {
        self.subscribe_at.min(self.open_deadline.unwrap_or(NEVER))
    }

    fn subscribe<N: Network>(&mut self, key: u64, keys: &mut KeyIndex, context: &mut Context<N>) {
        self.unsubscribe(keys, context);
        let has_failed = |satellite| self.failed_satellites.contains(&satellite);
        let satellite = context.router.select_satellite(context.now, has_failed);
        let satellite = satellite.unwrap_or_else(|| {
            self.failed_satellites.clear();
            context.router.get_primary()
        });
        let id = context.allocate_frame_id(TrafficClass::Stream, Some(self.token));
        keys.insert(id, key);
        // The first frame is followed by the credit of any larger window.
        let credit_bytes = self.batches.count_free_bytes(MIN_WINDOW_BYTES) as i64;
        let state = SubscriptionState::AwaitingConnection;
        self.subscription = Some(Subscription { id, satellite, state, credit_bytes });
        self.subscribed_at = context.now.monotonic;
        self.subscribe_at = context.now.monotonic + CONFIRMATION_TIMEOUT;
        self.transmit_subscription(context);
    }

    fn transmit_subscription<N: Network>(&mut self, context: &mut Context<N>) {
        let (token, since, is_resumed) = (self.token, self.cursor, !self.is_opening());
        if let Some(subscription) = &mut self.subscription
            && subscription.state == SubscriptionState::AwaitingConnection
        {
            let (id, credit_bytes) = (subscription.id, subscription.credit_bytes as u32);
            let frame = ClientFrame::Subscribe {
                id,
                token,
                since,
                is_resumed,
                credit_bytes,
                backlog_limit: self.backlog_limit,
            };
            if context.try_send(subscription.satellite, &frame) {
                subscription.state = SubscriptionState::Sent;
            }
        }
    }

    /// Raises the credit of a confirmed subscription to the unused part of the window.
    fn grant_credit<N: Network>(&mut self, usage: &mut Usage, context: &mut Context<N>) {
        let stream_count = self.account_id.map_or(1, |account_id| usage.stream_counts[&account_id]);
        usage.extra_bytes -= self.extra_bytes;
        let max_bytes = (MAX_WINDOW_BYTES / stream_count)
            .min(MIN_WINDOW_BYTES + MAX_EXTRA_BYTES.saturating_sub(usage.extra_bytes));
        let free_bytes = self.batches.count_free_bytes(max_bytes) as i64;
        if let Some(subscription) = &mut self.subscription
            && subscription.state == SubscriptionState::Confirmed
            && free_bytes > subscription.credit_bytes.max(0)
        {
            let credit_bytes = (free_bytes - subscription.credit_bytes) as u32;
            let frame = ClientFrame::AddCredit { id: subscription.id, credit_bytes };
            if context.try_send(subscription.satellite, &frame) {
                subscription.credit_bytes = free_bytes;
            }
        }
        let credit_bytes = self.subscription.map_or(0, |it| it.credit_bytes.max(0) as usize);
        self.extra_bytes = self.batches.count_extra_bytes(credit_bytes);
        usage.extra_bytes += self.extra_bytes;
    }

    fn unsubscribe<N: Network>(&mut self, keys: &mut KeyIndex, context: &mut Context<N>) {
        cancel_subscription(self.subscription.take(), keys, context);
    }

    /// Ends every subscription but `id`.
    fn select_subscription<N: Network>(
        &mut self,
        id: u64,
        keys: &mut KeyIndex,
        context: &mut Context<N>,
    ) {
        if let Some(winner) = self.late_subscription.filter(|it| it.id == id) {
            if winner.state == SubscriptionState::Confirmed {
                (self.subscribe_at, self.failing_since) = (NEVER, None);
            }
            self.late_subscription = self.subscription.replace(winner);
            self.failed_satellites.clear();
            self.follow_route(context);
        }
        cancel_subscription(self.late_subscription.take(), keys, context);
    }

    fn get_satellite(&self) -> Option<SatelliteId> {
        self.subscription.map(|subscription| subscription.satellite)
    }

    /// Schedules a new subscription at a random time within `delays`.
    fn schedule_move<N>(&mut self, delays: RangeInclusive<Duration>, context: &mut Context<N>) {
        let time = context.now.monotonic + context.rng.random_range(delays);
        self.subscribe_at = self.subscribe_at.min(time);
    }

    /// Schedules a move if the stream is not on the primary satellite.
    fn follow_route<N>(&mut self, context: &mut Context<N>) {
        let Some(Subscription { satellite, state, .. }) = self.subscription else { return };
        if context.router.is_suspected(satellite) {
            self.schedule_move(FAILOVER_DELAYS, context);
        } else if state == SubscriptionState::Confirmed {
            if satellite == context.router.get_primary() {
                // A suspicion has ended before the stream moved.
                self.subscribe_at = NEVER;
            } else {
                self.schedule_move(Duration::ZERO..=context.router.get_drain_time(), context);
            }
        }
    }

    fn confirm_subscription<N: Network>(&mut self, context: &mut Context<N>) {
        let Some(Subscription {
            state: state @ SubscriptionState::Sent, satellite: winner, ..
        }) = &mut self.subscription
        else {
            return;
        };
        *state = SubscriptionState::Confirmed;
        (self.open_deadline, self.subscribe_at, self.failing_since) = (None, NEVER, None);
        self.confirmation_timeout = CONFIRMATION_TIMEOUT;
        for satellite in self.failed_satellites.drain(..) {
            context.suspect_if_stalled(satellite, *winner, self.subscribed_at, RequestsOrStreams);
        }
        self.follow_route(context);
    }

    fn handle_timeout<N: Network>(
        &mut self,
        key: u64,
        keys: &mut KeyIndex,
        context: &mut Context<N>,
    ) {
        let now = context.now.monotonic;
        if let Some(Subscription { satellite, state, .. }) = self.subscription
            && state != SubscriptionState::Confirmed
        {
            let is_sent = state == SubscriptionState::Sent;
            let may_confirm = is_sent && now < self.subscribed_at + self.confirmation_timeout;
            if may_confirm || !context.is_stalled(satellite, RequestsOrStreams) {
                self.subscribe_at = now + CONFIRMATION_TIMEOUT;
                return;
            }
            if is_sent {
                self.confirmation_timeout = MAX_CONFIRMATION_TIMEOUT
                    .min(self.confirmation_timeout * CONFIRMATION_TIMEOUT_FACTOR);
                self.late_subscription =
                    self.late_subscription.or_else(|| self.subscription.take());
            }
            self.failed_satellites.push(satellite);
        }
        self.subscribe(key, keys, context);
    }
}

fn cancel_subscription<N: Network>(
    subscription: Option<Subscription>,
    keys: &mut KeyIndex,
    context: &mut Context<N>,
) {
    let Some(Subscription { id, satellite, state, .. }) = subscription else { return };
    keys.remove(&id);
    if state != SubscriptionState::AwaitingConnection {
        context.try_send(satellite, &ClientFrame::Unsubscribe { id });
    }
}

#[derive(Default)]
pub(super) struct Streams {
    /// By the key that the application's handle knows.
    streams: FxHashMap<u64, Stream>,
    keys: KeyIndex,
    usage: Usage,
    /// At or before the earliest timeout of a stream.
    scan_at: MonotonicTime,
}

impl Streams {
    pub(super) fn open_stream<N: Network>(
        &mut self,
        key: u64,
        mut stream: Stream,
        context: &mut Context<N>,
    ) {
        stream.subscribe(key, &mut self.keys, context);
        self.scan_at = self.scan_at.min(stream.get_timeout());
        self.streams.insert(key, stream);
    }

    pub(super) fn is_subscribed(&self, id: u64) -> bool {
        self.keys.contains_key(&id)
    }

    pub(super) fn report_cursor<N: Network>(
        &self,
        key: u64,
        cursor: Cursor,
        context: &mut Context<N>,
    ) {
        let subscription = self.streams.get(&key).and_then(|it| it.subscription);
        if let Some(Subscription { id, satellite, state, .. }) = subscription
            && state != SubscriptionState::AwaitingConnection
        {
            context.try_send(satellite, &ClientFrame::ReportCursor { id, cursor });
        }
    }

    pub(super) fn close_stream<N: Network>(&mut self, key: u64, context: &mut Context<N>) {
        let Some(mut stream) = self.streams.remove(&key) else { return };
        stream.unsubscribe(&mut self.keys, context);
        cancel_subscription(stream.late_subscription, &mut self.keys, context);
        self.usage.extra_bytes -= stream.extra_bytes;
        if let Some(account_id) = stream.account_id
            && let Entry::Occupied(mut stream_count) = self.usage.stream_counts.entry(account_id)
        {
            *stream_count.get_mut() -= 1;
            if *stream_count.get() == 0 {
                stream_count.remove();
            }
        }
    }

    pub(super) fn handle_batch<N: Network>(
        &mut self,
        id: u64,
        account_id: Option<AccountId>,
        batch: EventBatch,
        context: &mut Context<N>,
    ) {
        let Some(&key) = self.keys.get(&id) else { return };
        let Some(stream) = self.streams.get_mut(&key) else { return };
        if let Some(account_id) = account_id.filter(|_| stream.account_id.is_none()) {
            let stream_count = self.usage.stream_counts.entry(account_id).or_default();
            if let Err(error) = check_stream_count(*stream_count) {
                return self.fail_stream(key, error, context);
            }
            (*stream_count, stream.account_id) = (*stream_count + 1, Some(account_id));
        }
        let is_expected_by_reader = stream.is_opening() || !batch.events.is_empty();
        stream.select_subscription(id, &mut self.keys, context);
        stream.confirm_subscription(context);
        let size_bytes = Event::measure_total_size(&batch.events);
        stream.subscription.iter_mut().for_each(|it| it.credit_bytes -= size_bytes as i64);
        stream.cursor = Some(batch.cursor);
        stream
            .backlog_limit
            .take_if(|_| batch.events.iter().any(|it| it.body == EventBody::CaughtUp));
        if is_expected_by_reader {
            stream.batches.send_batch(batch, size_bytes);
        }
        if account_id.is_some() {
            stream.grant_credit(&mut self.usage, context);
        }
        self.scan_at = self.scan_at.min(stream.get_timeout());
    }

    pub(super) fn handle_progress<N: Network>(
        &mut self,
        key: u64,
        size_bytes: usize,
        context: &mut Context<N>,
    ) {
        let Some(stream) = self.streams.get_mut(&key) else { return };
        stream.batches.record_progress(size_bytes, context.now.monotonic);
        stream.grant_credit(&mut self.usage, context);
    }

    pub(super) fn handle_error<N: Network>(
        &mut self,
        id: u64,
        error: Error,
        context: &mut Context<N>,
    ) {
        let Some(&key) = self.keys.get(&id) else { return };
        let Some(stream) = self.streams.get_mut(&key) else { return };
        if !error.code.is_retryable() || error.code == ErrorCode::RateLimited && stream.is_opening()
        {
            return self.fail_stream(key, error, context);
        }
        if let late @ Some(_) = stream.late_subscription.take_if(|it| it.id == id) {
            return cancel_subscription(late, &mut self.keys, context);
        }
        let now = context.now.monotonic;
        let stalled = stream
            .get_satellite()
            .filter(|satellite| context.is_stalled(*satellite, RequestsOrStreams));
        stream.failed_satellites.extend(stalled);
        stream.unsubscribe(&mut self.keys, context);
        let elapsed = now - *stream.failing_since.get_or_insert(now);
        stream.subscribe_at = now + backoff::compute_delay(&error, elapsed, &mut context.rng);
        self.scan_at = self.scan_at.min(stream.get_timeout());
    }

    pub(super) fn handle_connected<N: Network>(
        &mut self,
        satellite: SatelliteId,
        context: &mut Context<N>,
    ) {
        for stream in self.streams.values_mut() {
            if stream.get_satellite() == Some(satellite) {
                stream.transmit_subscription(context);
            }
        }
    }

    /// Subscribes one stream of the silent `satellite` on another too. The others follow if that answers first.
    pub(super) fn hedge_stream<N: Network>(
        &mut self,
        satellite: SatelliteId,
        context: &mut Context<N>,
    ) {
        let is_confirmed = |it: Subscription| {
            it.satellite == satellite && it.state == SubscriptionState::Confirmed
        };
        let streams = self.streams.iter_mut();
        let confirmed = streams.filter(|(_, stream)| stream.subscription.is_some_and(is_confirmed));
        let Some((&key, stream)) = confirmed.min_by_key(|(key, _)| **key) else { return };
        // A pong does not show that `satellite` serves.
        context.try_send_probe(satellite, stream.token);
        stream.late_subscription = stream.subscription.take();
        stream.failed_satellites.push(satellite);
        stream.subscribe(key, &mut self.keys, context);
        self.scan_at = self.scan_at.min(stream.get_timeout());
    }

    /// Moves the streams of `satellite`, each after one of `delays`.
    pub(super) fn handle_disconnected<N>(
        &mut self,
        satellite: SatelliteId,
        delays: RangeInclusive<Duration>,
        context: &mut Context<N>,
    ) {
        for stream in self.streams.values_mut() {
            if let Some(late) = stream.late_subscription.take_if(|it| it.satellite == satellite) {
                self.keys.remove(&late.id);
            }
            if let Some(current) = stream.subscription.take_if(|it| it.satellite == satellite) {
                self.keys.remove(&current.id);
                stream.schedule_move(delays.clone(), context);
            }
        }
        self.scan_at = context.now.monotonic;
    }

    pub(super) fn handle_route_change<N>(&mut self, context: &mut Context<N>) {
        self.streams.values_mut().for_each(|stream| stream.follow_route(context));
        self.scan_at = context.now.monotonic;
    }

    /// Fails and moves the streams that are due. Returns when to do that again.
    pub(super) fn run_timers<N: Network>(&mut self, context: &mut Context<N>) -> MonotonicTime {
        let now = context.now.monotonic;
        if now < self.scan_at {
            return self.scan_at;
        }
        let mut expired_keys = Vec::new();
        for (&key, stream) in &mut self.streams {
            if stream.open_deadline.is_some_and(|deadline| now >= deadline) {
                expired_keys.push(key);
            } else if now >= stream.subscribe_at {
                stream.handle_timeout(key, &mut self.keys, context);
            }
        }
        for key in expired_keys {
            let detail = "no satellite opened the event stream within the timeout";
            self.fail_stream(key, Error::new(ErrorCode::Unavailable, detail), context);
        }
        let timeout = self.streams.values().map(Stream::get_timeout).min();
        self.scan_at = timeout.unwrap_or(NEVER).max(now + MIN_SCAN_INTERVAL);
        self.scan_at
    }

    fn fail_stream<N: Network>(&mut self, key: u64, error: Error, context: &mut Context<N>) {
        if let Some(stream) = self.streams.get(&key) {
            stream.batches.send_error(error);
        }
        self.close_stream(key, context);
    }
}
