//! [`PendingRequest`]: the attempts of one request.
//!
//! A write is reported as refused only if every attempt that was transmitted came back with an
//! error that says that nothing was written. Otherwise its outcome is unknown.

use std::time::Duration;

use smallvec::SmallVec;
use zimra_protocol::api::{ClientFrame, Operation, Request, Response};
use zimra_protocol::{Error, ErrorCode, MonotonicTime, SatelliteId, SessionId, Token, codec};

use super::pool::{STALL_THRESHOLD, Work};
use super::slow_uplink::LARGE_WRITE_BYTES;
use super::{Context, Network, RECONNECT_DELAY, ReplySender, backoff};
use crate::{Client, RetryTrace};

/// Connections that share one slow link differ by less than this factor.
const SLOW_CONNECTION_FACTOR: u32 = 4;
/// Longer than a round trip over the longest route. With `PROBE_TIMEOUT`, shorter than an election.
const HEDGE_DELAY: Duration = Duration::from_millis(400);
/// The time for which a request's first hedge waits for the answer to a probe.
pub(super) const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// The time without completed work after which a late request's satellite is probed. One that is cut
/// off serves reads for 500 ms, so the hedge then follows when the next holder has just been elected.
const PROBE_THRESHOLD: Duration = Duration::from_millis(100);
/// The first hedge's satellite may have failed too. It need not hold a replica, so that is no second
/// fault of the cell, and the write must still end within the failover target.
const SECOND_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// The latest age at which a probe and a hedge, each in its own batch, bring an answer within 2 s.
const LAST_HEDGE_DELAY: Duration = Duration::from_millis(1200);
/// The least time after which TCP resends a lost packet, which holds up all frames behind it.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Password hashes wait in a queue, and a hedge computes a second one.
const PASSWORD_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// A part of a file normally waits up to a second for a slow link, which a hedge would load twice.
const PART_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The interval at which a late request that could not be hedged is examined again.
const HEDGE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A retry with less time left would risk turning a refusal into an unknown outcome.
const OVERLOADED_RESPONSE_TIME: Duration = Duration::from_secs(1);
/// A refused request is retried only within this time of its start, or a write of its first refusal.
/// Later retries would compete with new requests, and prolong an overload whose cause has ended.
const OVERLOADED_RETRY_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum AttemptState {
    AwaitingConnection,
    Sent,
    /// Kept so that the next attempt goes to another satellite.
    Failed,
}

#[derive(Clone, Copy)]
struct Attempt {
    satellite: SatelliteId,
    state: AttemptState,
    /// The time of its transmission, or until then of its creation.
    started_at: MonotonicTime,
}

pub(super) struct PendingRequest<R> {
    frame: ClientFrame,
    reply: R,
    is_write: bool,
    hashes_password: bool,
    transfers_part: bool,
    /// Whether the stalled satellite has had the time to answer a probe.
    is_probed: bool,
    is_behind_partial_reply: bool,
    started_at: MonotonicTime,
    deadline: MonotonicTime,
    next_attempt_at: MonotonicTime,
    /// The end of the current backoff.
    retry_at: MonotonicTime,
    /// Oldest first, and at most one for each satellite.
    attempts: SmallVec<[Attempt; 4]>,
    transmission_count: u32,
    refusal_count: u32,
    last_refusal: Option<Box<Error>>,
    /// That of the last retry signal.
    retry_after_ms: u32,
    trace: RetryTrace,
}

impl<R: ReplySender> PendingRequest<R> {
    pub(super) fn new(
        id: u64,
        request: Request,
        reply: R,
        now: MonotonicTime,
        deadline: MonotonicTime,
    ) -> Self {
        let operation = &request.operation;
        Self {
            is_write: operation.is_write(),
            hashes_password: operation.hashes_password(),
            transfers_part: operation.transfers_part(),
            is_probed: false,
            is_behind_partial_reply: false,
            frame: ClientFrame::Request { id, request, elapsed_ms: 0 },
            reply,
            started_at: now,
            deadline,
            next_attempt_at: now,
            retry_at: now,
            attempts: SmallVec::new(),
            transmission_count: 0,
            refusal_count: 0,
            last_refusal: None,
            retry_after_ms: 0,
            trace: RetryTrace::default(),
        }
    }

    /// Batching delays attempts, but not the answer that is due at the deadline.
    pub(super) fn get_timeout<N>(&self, context: &Context<N>) -> MonotonicTime {
        let attempt_at = self.next_attempt_at.max(self.retry_at);
        attempt_at.max(context.batching.next_batch_at).min(self.deadline)
    }

    /// Returns whether the request cannot succeed any more, or nobody waits for it.
    pub(super) fn is_expired(&self, now: MonotonicTime) -> bool {
        let is_retry_too_late =
            self.retry_at >= self.deadline && self.list_active_satellites().next().is_none();
        now >= self.deadline || is_retry_too_late || self.reply.is_closed()
    }

    /// Counts the unanswered attempts on satellites that are not suspected.
    pub(super) fn count_viable_attempts<N>(&self, context: &Context<N>) -> usize {
        self.list_active_satellites().filter(|id| !context.router.is_suspected(*id)).count()
    }

    /// Returns whether no satellite that has the request is completing other work.
    pub(super) fn is_stalled<N: Network>(&self, context: &Context<N>) -> bool {
        let is_probe_next = !self.is_probed && self.attempts.len() == 1 && !self.hashes_password;
        let threshold = if is_probe_next { PROBE_THRESHOLD } else { STALL_THRESHOLD };
        let get_idle_time = |satellite| {
            context.pool.get_idle_time(satellite, Work::Requests, context.now.monotonic)
        };
        self.list_active_satellites().all(|satellite| get_idle_time(satellite) >= threshold)
    }

    /// Returns whether the request has spent half of its time, and its answer is behind a slow frame.
    /// That frame can be a read's own answer, unless one was already arriving when the read was sent.
    pub(super) fn is_blocked<N: Network>(&self, context: &Context<N>) -> bool {
        let now = context.now.monotonic;
        let is_slow = |satellite| context.pool.get_slow_rate(satellite, now).is_some();
        (self.is_write || self.is_behind_partial_reply)
            && now - self.started_at >= self.deadline - now
            && self.list_active_satellites().all(is_slow)
    }

    pub(super) fn is_write(&self) -> bool {
        self.is_write
    }

    pub(super) fn is_large_write(&self) -> bool {
        self.is_write && codec::measure_size(&self.frame) > LARGE_WRITE_BYTES
    }

    /// Returns whether this is a write whose first answer would be late if its hedge waited longer.
    pub(super) fn is_hedge_urgent(&self, now: MonotonicTime) -> bool {
        self.is_unanswered_write()
            && !self.hashes_password
            && now - self.started_at >= LAST_HEDGE_DELAY
    }

    fn is_unanswered_write(&self) -> bool {
        self.is_write && self.trace.first_signal.is_none()
    }

    pub(super) fn start_attempt<N: Network>(&mut self, context: &mut Context<N>) {
        let now = context.now.monotonic;
        // A hedge is exempt, because the reads that fill the window may wait for a failed satellite.
        if let Some((_, session_id)) = self.identify_counted_read()
            && self.count_viable_attempts(context) == 0
            && !context
                .pool
                .read_window
                .admit_read(session_id, now, |it| context.router.is_suspected(it))
        {
            return self.postpone_read(now);
        }
        let satellite = self.select_satellite(context).or_else(|| {
            self.attempts.retain(|attempt| attempt.state != AttemptState::Failed);
            self.select_satellite(context)
        });
        // A stalled request needs a second satellite, even if all others have failed before.
        let satellite = satellite.or_else(|| {
            (self.attempts.len() == 1).then(|| context.router.clear_unprobed_suspects())?;
            self.select_satellite(context)
        });
        if let Some(satellite) = satellite {
            self.attempts.push(Attempt {
                satellite,
                state: AttemptState::AwaitingConnection,
                started_at: context.now.monotonic,
            });
            self.transmit_attempt(satellite, context);
        }
        self.next_attempt_at = context.now.monotonic + self.get_hedge_delay();
        self.is_probed = false;
    }

    /// Returns the frame id and session of a read that counts toward the read window.
    fn identify_counted_read(&self) -> Option<(u64, SessionId)> {
        let ClientFrame::Request { id, request, .. } = &self.frame else { return None };
        let has_small_reply =
            matches!(request.operation, Operation::Account(_) | Operation::Media(_));
        (!self.is_write && !has_small_reply).then_some((*id, request.token?.session_id))
    }

    /// Waits for room in the read window, for at most half of the timeout.
    fn postpone_read(&mut self, now: MonotonicTime) {
        self.next_attempt_at = now + HEDGE_POLL_INTERVAL;
        if now - self.started_at >= self.deadline - now {
            let error =
                Error::new(ErrorCode::Overloaded, "replies exceed the capacity of the link");
            self.last_refusal = Some(Box::new(error.with_retry_after(OVERLOADED_RESPONSE_TIME)));
            self.retry_at = self.deadline;
        }
    }

    fn get_hedge_delay(&self) -> Duration {
        let active_count = self.list_active_satellites().count().max(1) as u32;
        match active_count {
            _ if self.hashes_password => PASSWORD_HEDGE_DELAY * active_count,
            _ if self.transfers_part => PART_HEDGE_DELAY * active_count,
            2 => SECOND_HEDGE_DELAY,
            _ => HEDGE_DELAY * active_count,
        }
    }

    pub(super) fn postpone_hedge(&mut self, now: MonotonicTime, is_stalled: bool) {
        self.next_attempt_at = now + HEDGE_POLL_INTERVAL;
        self.is_probed &= is_stalled;
    }

    /// Unless the satellite was probed, postpones the hedge and returns the arguments of a probe.
    /// Only the `primary` is probed: a hedge from another satellite to it needs no handshake.
    pub(super) fn start_probe(
        &mut self,
        now: MonotonicTime,
        primary: SatelliteId,
    ) -> Option<(SatelliteId, Token)> {
        let ClientFrame::Request { request, .. } = &self.frame else { return None };
        let token = request.token.filter(|_| !self.is_probed)?;
        let satellite = self.list_active_satellites().find(|satellite| *satellite == primary)?;
        (self.is_probed, self.next_attempt_at) = (true, now + PROBE_TIMEOUT);
        Some((satellite, token))
    }

    /// Returns the time by which a satellite must shorten its timeout. The first answer to a write is
    /// due 2 s after its start, whichever attempt brings it, and even if a packet is lost. A write
    /// whose own deadline answers in time needs no allowance for that loss.
    fn compute_timeout_reduction(&self, now: MonotonicTime) -> Duration {
        if !self.is_unanswered_write() {
            Duration::ZERO
        } else if self.deadline - self.started_at <= Client::DEFAULT_WRITE_TIMEOUT
            || self.hashes_password
        {
            now - self.started_at
        } else {
            now - self.started_at + RETRANSMISSION_TIMEOUT
        }
    }

    /// Sends the attempt that waits for the connection to `satellite`, if there is one.
    pub(super) fn transmit_attempt<N: Network>(
        &mut self,
        satellite: SatelliteId,
        context: &mut Context<N>,
    ) {
        let reduction = self.compute_timeout_reduction(context.now.monotonic);
        if let ClientFrame::Request { elapsed_ms, .. } = &mut self.frame {
            *elapsed_ms = reduction.as_millis().try_into().unwrap_or(u16::MAX);
        }
        if let Some(index) = self.find_attempt(satellite)
            && self.attempts[index].state == AttemptState::AwaitingConnection
            && context.try_send(satellite, &self.frame)
        {
            self.attempts[index].state = AttemptState::Sent;
            self.transmission_count += 1;
            if let Some((id, session_id)) = self.identify_counted_read() {
                let now = context.now.monotonic;
                context.pool.read_window.record_read(satellite, id, session_id, now);
            }
            self.is_behind_partial_reply = context.pool.has_partial_reply(satellite);
            self.attempts[index].started_at = context.now.monotonic;
            // A satellite that has just completed a slow handshake is alive.
            self.next_attempt_at =
                self.next_attempt_at.max(context.now.monotonic + self.get_hedge_delay());
            self.is_probed = false;
            if self.transmission_count > 1 {
                self.trace.retry_count += 1;
                context.status.lock().statistics.retry_count += 1;
            }
        }
    }

    pub(super) fn remove_attempt(&mut self, satellite: SatelliteId) {
        self.attempts.retain(|attempt| attempt.satellite != satellite);
    }

    /// Makes the next attempt due when the backoff ends, unless one may still be answered.
    pub(super) fn schedule_retry<N>(&mut self, context: &Context<N>) {
        if self.count_viable_attempts(context) == 0 {
            self.next_attempt_at = context.now.monotonic;
        }
    }

    /// Returns whether `error`, the answer to one attempt, is the result of the request.
    pub(super) fn is_result(&self, error: &Error) -> bool {
        match error.code {
            // It says that nothing was written, which another attempt may contradict.
            ErrorCode::RateLimited => !self.may_be_saved_by_other_attempt(),
            code => !code.is_retryable(),
        }
    }

    pub(super) fn handle_retryable_error<N: Network>(
        &mut self,
        satellite: SatelliteId,
        error: Error,
        context: &mut Context<N>,
    ) {
        let now = context.now.monotonic;
        let elapsed = now - self.started_at;
        self.trace.signal_count += 1;
        self.retry_after_ms = error.retry_after_ms;
        // An attempt that timed out has already waited, so the backoff starts at the first signal.
        let (_, first_signal_time) = *self.trace.first_signal.get_or_insert((error.code, elapsed));
        let mut delay =
            backoff::compute_delay(&error, elapsed - first_signal_time, &mut context.rng);
        let is_shed = error.code == ErrorCode::Overloaded
            || (error.code == ErrorCode::Unavailable && error.retry_after_ms > 0);
        if error.code == ErrorCode::Overloaded && !self.hashes_password {
            context
                .batching
                .record_refusal(now, Duration::from_millis(error.retry_after_ms.into()));
        }
        // An election and its backlog can use up a write's whole period before its first refusal.
        let retry_time = if self.is_write { elapsed - first_signal_time } else { elapsed };
        if is_shed && self.is_write && !self.may_be_saved_by_other_attempt() {
            // The backoff doubles, so it would otherwise leave half of the period unused.
            let retry_after = Duration::from_millis(error.retry_after_ms.into());
            let remaining = OVERLOADED_RETRY_PERIOD.saturating_sub(retry_time);
            delay = delay.min(remaining.max(retry_after + backoff::MIN_BACKOFF));
        }
        // Only a success resolves an unknown outcome, so such a write is retried until its deadline.
        let may_retry = !is_shed
            || self.may_be_saved_by_other_attempt()
            || (now + delay + OVERLOADED_RESPONSE_TIME < self.deadline
                && retry_time + delay <= OVERLOADED_RETRY_PERIOD
                && context.retry_budget.take_retry(now, self.is_write));
        self.retry_at = self.retry_at.max(if may_retry { now + delay } else { self.deadline });
        match self.find_attempt(satellite) {
            Some(index) if context.is_stalled(satellite, Work::Requests) => {
                self.attempts[index].state = AttemptState::Failed;
            }
            _ => self.remove_attempt(satellite),
        }
        if !matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::NotHolder) {
            self.refusal_count += 1;
            self.last_refusal = Some(Box::new(error));
        }
        self.schedule_retry(context);
    }

    /// Passes on the final answer of `satellite`, and blames the satellites that were tried first.
    pub(super) fn send_result<N: Network>(
        self,
        satellite: SatelliteId,
        result: Result<Response, Error>,
        context: &mut Context<N>,
    ) {
        for earlier in self.attempts.iter().take_while(|attempt| attempt.satellite != satellite) {
            context.suspect_if_stalled(earlier.satellite, satellite, Work::Requests);
            if let Some(rate) = context.pool.get_slow_rate(earlier.satellite, context.now.monotonic)
                && let (Some(index), Ok(response)) = (self.find_attempt(satellite), &result)
                && exceeds_rate(
                    response,
                    context.now.monotonic - self.attempts[index].started_at,
                    rate,
                )
            {
                context.pool.mark_unresponsive(earlier.satellite);
            }
        }
        let now = context.now.monotonic;
        if result.is_ok() && context.uplink.is_congested(now) && self.is_large_write() {
            context.uplink.record_timely_result(now - self.started_at);
        }
        let is_ambiguous = self.may_be_saved_by_other_attempt();
        let result = result.map_err(|error| qualify_refusal(error, is_ambiguous));
        self.reply.send_reply((result, self.trace));
    }

    /// Records that this request has expired, in case it or its reply is still on a slow link.
    pub(super) fn record_timeout<N: Network>(&mut self, context: &mut Context<N>) {
        let now = context.now.monotonic;
        if now < self.deadline {
            // It was cancelled or refused.
            return;
        }
        let may_be_uploading = self.is_unanswered_write() && self.is_large_write();
        let may_be_downloading =
            self.list_active_satellites().any(|it| context.pool.get_slow_rate(it, now).is_some());
        let ClientFrame::Request { id, request, .. } = &mut self.frame else { return };
        if may_be_uploading {
            context.uplink.record_timeout(*id, self.started_at);
        } else if may_be_downloading {
            context.page_limits.record_timeout(request, now);
        }
    }

    pub(super) fn send_timeout_error(self) {
        let timeout_ms = (self.deadline - self.started_at).as_millis();
        let error = if self.is_write && self.transmission_count > self.refusal_count {
            let detail = format!(
                "the write was not confirmed within {timeout_ms} ms and may have been saved; \
                 retry it with the same idempotency key"
            );
            Error {
                retry_after_ms: self.retry_after_ms,
                ..Error::new(ErrorCode::OutcomeUnknown, detail)
            }
        } else if let Some(refusal) = self.last_refusal {
            *refusal
        } else {
            let detail =
                format!("no satellite answered within {timeout_ms} ms; nothing was written");
            Error::new(ErrorCode::Unavailable, detail).with_retry_after(RECONNECT_DELAY)
        };
        self.reply.send_reply((Err(error), self.trace));
    }

    /// Returns whether an attempt other than the one just answered may have saved the write.
    fn may_be_saved_by_other_attempt(&self) -> bool {
        self.is_write && self.transmission_count > self.refusal_count + 1
    }

    fn select_satellite<N>(&self, context: &mut Context<N>) -> Option<SatelliteId> {
        context.router.select_satellite(context.now, |id| self.find_attempt(id).is_some())
    }

    fn find_attempt(&self, satellite: SatelliteId) -> Option<usize> {
        self.attempts.iter().position(|attempt| attempt.satellite == satellite)
    }

    fn list_active_satellites(&self) -> impl Iterator<Item = SatelliteId> {
        let active = self.attempts.iter().filter(|attempt| attempt.state != AttemptState::Failed);
        active.map(|attempt| attempt.satellite)
    }
}

/// Returns whether `response`, which took `duration`, cannot have shared a link with a connection of
/// `bytes_per_second`. A small one proves nothing, because a link may permit a burst.
fn exceeds_rate(response: &Response, duration: Duration, bytes_per_second: f64) -> bool {
    let permitted_duration = SLOW_CONNECTION_FACTOR * duration + STALL_THRESHOLD;
    codec::measure_size(response) as f64 > bytes_per_second * permitted_duration.as_secs_f64()
}

/// Returns the result of a write of which one attempt has failed with `error`. If `is_ambiguous`, another
/// is unanswered, and may have another result unless `error` is final.
fn qualify_refusal(mut error: Error, is_ambiguous: bool) -> Error {
    // The application is not told whether the handle or the password was wrong.
    error.field.take_if(|field| error.code == ErrorCode::InvalidCredentials && field == "handle");
    if is_ambiguous && !error.is_final && error.code != ErrorCode::Internal {
        let detail = format!("one attempt was not confirmed, and another failed with {error}");
        return Error::new(ErrorCode::OutcomeUnknown, detail);
    }
    error
}
