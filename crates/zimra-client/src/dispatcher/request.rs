//! [`PendingRequest`]: the attempts of one request.
//!
//! A write is reported as refused only if every attempt that was transmitted came back with an
//! error that says that nothing was written. Otherwise its outcome is unknown.

mod link;

use std::time::Duration;

use smallvec::SmallVec;
use zimra_protocol::api::{
    ClientFrame, FrameId, MediaRequest, Operation, Request, RequestTiming, Response,
};
use zimra_protocol::{Error, ErrorCode, MonotonicTime, SatelliteId, Token, WorkClass, codec};

use super::credit::{Credit, Waiter};
use super::pool::{STALL_THRESHOLD, Work};
use super::round_trip::MIN_RESPONSE_TIMEOUT;
use super::{Context, NEVER, Network, RECONNECT_DELAY, ReplySender, backoff};
use crate::{AttemptTrace, Client, RetryTrace};

/// A slower result is followed by a ping, which measures the round trip again.
const SLOW_RESULT_THRESHOLD: Duration = Duration::from_millis(500);
/// Connections that share one slow link differ by less than this factor.
const SLOW_CONNECTION_FACTOR: u32 = 4;
/// Longer than a round trip over the longest route. With a probe, shorter than an election.
const HEDGE_DELAY: Duration = MIN_RESPONSE_TIMEOUT.saturating_mul(2);
/// The time without completed work after which a late request's satellite is probed. One that is cut
/// off serves reads for 500 ms, so the hedge then follows when the next holder has just been elected.
const PROBE_THRESHOLD: Duration = Duration::from_millis(100);
/// The first hedge's satellite may have failed too. It need not hold a replica, so that is no second
/// fault of the cell, and the write must still end within the failover target.
const SECOND_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// The latest age at which a probe and a hedge bring an answer within 2 s.
const LAST_HEDGE_DELAY: Duration = Duration::from_millis(1200);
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
    id: FrameId,
    frame: ClientFrame,
    reply: R,
    is_write: bool,
    /// A part of an upload is scheduled as a read, but its result keeps the contract of a write.
    stores_part: bool,
    hashes_password: bool,
    transfers_part: bool,
    pub(super) class: WorkClass,
    /// Whether the next attempt needs credit. One that follows an unanswered attempt has that one's.
    needs_credit: bool,
    has_drawn_from_reserve: bool,
    /// The time of its valid entry among the timers.
    pub(super) timer_at: MonotonicTime,
    /// Whether the stalled satellite has had the time to answer a probe.
    is_probed: bool,
    is_behind_partial_reply: bool,
    started_at: MonotonicTime,
    timeout: Duration,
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
            stores_part: matches!(operation, Operation::Media(MediaRequest::WritePart { .. })),
            hashes_password: operation.hashes_password(),
            transfers_part: operation.transfers_part(),
            class: operation.get_work_class(),
            // An account has few unanswered parts.
            needs_credit: !operation.transfers_part(),
            has_drawn_from_reserve: false,
            timer_at: NEVER,
            is_probed: false,
            is_behind_partial_reply: false,
            id: FrameId(id),
            timeout: deadline - now,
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

    pub(super) fn get_timeout(&self) -> MonotonicTime {
        self.next_attempt_at.max(self.retry_at).min(self.deadline)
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
        self.list_active_satellites().all(|satellite| match is_probe_next {
            true => {
                context.pool.get_idle_time(satellite, Work::Requests, context.now.monotonic)
                    >= PROBE_THRESHOLD
            }
            false => context.is_stalled(satellite, Work::Requests),
        })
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

    /// Returns whether this is a write whose first answer would be late if its hedge waited longer.
    pub(super) fn is_hedge_urgent(&self, now: MonotonicTime) -> bool {
        self.needs_prompt_answer() && now - self.started_at >= LAST_HEDGE_DELAY
    }

    /// Returns whether P5 requires this request to end or get a retry signal within 2 s of its start.
    fn needs_prompt_answer(&self) -> bool {
        self.is_unanswered_write() && !self.hashes_password
    }

    fn is_unanswered_write(&self) -> bool {
        self.is_write && self.trace.first_signal.is_none()
    }

    /// Starts an attempt, unless it has to wait for credit.
    pub(super) fn request_attempt<N: Network>(&mut self, context: &mut Context<N>) {
        if let ClientFrame::Request { id, request, .. } = &self.frame
            && self.needs_credit
            && self.count_viable_attempts(context) == 0
        {
            let session_id = request.token.map(|token| token.session_id);
            let is_repeated_write = self.is_write && !self.is_unanswered_write();
            let waiter = Waiter { id: *id, class: self.class, session_id, is_repeated_write };
            if !context.credit.try_start(waiter, context.now.monotonic) {
                self.next_attempt_at = NEVER;
                return;
            }
        }
        self.start_attempt(context);
    }

    /// Records that this request was shed or lacks credit. A write draws from the reserve once.
    pub(super) fn record_postponement(&mut self, credit: &mut Credit) {
        if self.class == WorkClass::Write && !self.has_drawn_from_reserve {
            self.has_drawn_from_reserve = credit.try_draw_from_reserve();
        }
    }

    /// Handles a batch that has no credit for this request, because of `error` at `refused_at`.
    pub(super) fn handle_local_refusal(
        &mut self,
        error: &Error,
        refused_at: MonotonicTime,
        has_reserve: bool,
        now: MonotonicTime,
    ) {
        // No later attempt would bring the result of a read, or the first answer to a write, within 2 s.
        let is_answer_due = (self.needs_prompt_answer() || !self.is_write)
            && now - self.started_at + OVERLOADED_RESPONSE_TIME >= OVERLOADED_RETRY_PERIOD;
        if self.last_refusal.is_none() {
            self.last_refusal = Some(Box::new(error.clone()));
        }
        if self.transmission_count == self.refusal_count
            && (is_answer_due || !self.may_retry(error, now, refused_at, has_reserve))
        {
            self.retry_at = self.deadline;
        }
    }

    /// Returns whether a request that was refused for load, with `error`, may start at `retry_at`. The
    /// retry delay of `error` is the time for which the overload is expected to last after `refused_at`.
    fn may_retry(
        &self,
        error: &Error,
        retry_at: MonotonicTime,
        refused_at: MonotonicTime,
        has_reserve: bool,
    ) -> bool {
        let expected_at =
            retry_at.max(refused_at + Duration::from_millis(error.retry_after_ms.into()));
        expected_at + OVERLOADED_RESPONSE_TIME < self.deadline
            && (expected_at <= self.get_retry_end()
                || has_reserve && error.is_shed && self.class == WorkClass::Write)
    }

    fn get_retry_end(&self) -> MonotonicTime {
        // An election and its backlog can use up a write's whole period before its first refusal.
        let first_signal = self.trace.first_signal.filter(|_| self.is_write);
        self.started_at
            + first_signal.map_or(Duration::ZERO, |(_, delay)| delay)
            + OVERLOADED_RETRY_PERIOD
    }

    pub(super) fn start_attempt<N: Network>(&mut self, context: &mut Context<N>) {
        self.needs_credit = false;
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
            if satellite != context.router.get_primary() {
                context.pool.keep_alternative(satellite, context.now.monotonic);
            }
            self.attempts.push(Attempt {
                satellite,
                state: AttemptState::AwaitingConnection,
                started_at: context.now.monotonic,
            });
            self.transmit_attempt(satellite, context);
        }
        self.next_attempt_at = context.now.monotonic + self.get_hedge_delay(context);
        self.is_probed = false;
    }

    fn get_hedge_delay<N: Network>(&self, context: &Context<N>) -> Duration {
        let active_count = self.list_active_satellites().count().max(1) as u32;
        let find_slow_delay = || {
            let estimators = self.list_active_satellites().map(|it| context.pool.get_estimator(it));
            estimators.map(|it| 2 * it.get_response_timeout()).max().filter(|it| *it > HEDGE_DELAY)
        };
        match active_count {
            // An attempt that waits for its connection has cost no hash.
            _ if self.hashes_password && self.transmission_count > 0 => {
                PASSWORD_HEDGE_DELAY * active_count
            }
            _ if self.transfers_part => PART_HEDGE_DELAY * active_count,
            // A read has no time limit that a slow satellite's neighbour could help to keep.
            _ if !self.is_write
                && let Some(delay) = find_slow_delay() =>
            {
                delay * active_count
            }
            2 => SECOND_HEDGE_DELAY,
            _ => HEDGE_DELAY * active_count,
        }
    }

    pub(super) fn postpone_hedge(&mut self, now: MonotonicTime, is_stalled: bool) {
        self.next_attempt_at = now + HEDGE_POLL_INTERVAL;
        self.is_probed &= is_stalled;
    }

    /// Unless the satellite was probed, postpones the hedge and returns the arguments of a probe.
    /// Only the primary is probed: a hedge from another satellite to it needs no handshake.
    pub(super) fn start_probe<N: Network>(
        &mut self,
        context: &Context<N>,
    ) -> Option<(SatelliteId, Token)> {
        let (now, primary) = (context.now.monotonic, context.router.get_primary());
        let ClientFrame::Request { request, .. } = &self.frame else { return None };
        let token = request.token.filter(|_| !self.is_probed)?;
        let satellite = self.list_active_satellites().find(|satellite| *satellite == primary)?;
        let last_probe_at = now.max(self.started_at + LAST_HEDGE_DELAY);
        let timeout = context.pool.get_estimator(satellite).get_response_timeout();
        self.next_attempt_at = (now + timeout).min(last_probe_at + MIN_RESPONSE_TIMEOUT);
        self.is_probed = true;
        Some((satellite, token))
    }

    /// Returns the time by which a satellite must shorten its timeout. The first answer to a write is
    /// due 2 s after its start, whichever attempt brings it, and even if packets are lost. A write
    /// whose own deadline answers in time needs no `allowance` for that.
    fn compute_timeout_reduction(&self, now: MonotonicTime, allowance: Duration) -> Duration {
        if !self.is_unanswered_write() {
            Duration::ZERO
        } else if self.deadline - self.started_at <= Client::DEFAULT_WRITE_TIMEOUT
            || self.hashes_password
        {
            now - self.started_at
        } else {
            now - self.started_at + allowance
        }
    }

    /// Sends the attempt that waits for the connection to `satellite`, if there is one.
    pub(super) fn transmit_attempt<N: Network>(
        &mut self,
        satellite: SatelliteId,
        context: &mut Context<N>,
    ) {
        let allowance = context.pool.get_estimator(satellite).get_answer_allowance();
        let reduction = self.compute_timeout_reduction(context.now.monotonic, allowance);
        if let ClientFrame::Request { elapsed_ms, .. } = &mut self.frame {
            *elapsed_ms = reduction.as_millis().try_into().unwrap_or(u16::MAX);
        }
        if let Some(index) = self.find_attempt(satellite)
            && self.attempts[index].state == AttemptState::AwaitingConnection
            && context.try_send(satellite, &self.frame)
        {
            self.attempts[index].state = AttemptState::Sent;
            self.transmission_count += 1;
            self.is_behind_partial_reply = context.pool.has_partial_reply(satellite);
            self.attempts[index].started_at = context.now.monotonic;
            self.trace_attempt(satellite, None);
            if self.hashes_password {
                // Each transmission costs a hash, and counts in the limits on sign-ups and guesses.
                self.attempts.retain(|it| it.state != AttemptState::AwaitingConnection);
            }
            // A satellite that has just completed a slow handshake is alive.
            self.next_attempt_at =
                self.next_attempt_at.max(context.now.monotonic + self.get_hedge_delay(context));
            self.is_probed = false;
            if self.transmission_count > 1 {
                self.trace.retry_count += 1;
                context.status.lock().statistics.retry_count += 1;
            }
        }
    }

    /// Makes the attempt on `satellite`, if there is one, that of the trace.
    pub(super) fn trace_attempt(&mut self, satellite: SatelliteId, timing: Option<RequestTiming>) {
        if let Some(index) = self.find_attempt(satellite) {
            let delay_ms = (self.attempts[index].started_at - self.started_at).as_millis() as u32;
            self.trace.attempt = Some(AttemptTrace { satellite, delay_ms, timing });
        }
    }

    pub(super) fn remove_attempt(&mut self, satellite: SatelliteId) {
        self.attempts.retain(|attempt| attempt.satellite != satellite);
    }

    /// Makes the next attempt due when the backoff ends, unless one may still be answered.
    pub(super) fn schedule_retry<N>(&mut self, context: &Context<N>) {
        let awaits_credit = self.next_attempt_at == NEVER;
        if !awaits_credit && self.count_viable_attempts(context) == 0 {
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
        self.needs_credit = true;
        self.retry_after_ms = error.retry_after_ms;
        // An attempt that timed out has already waited, so the backoff starts at the first signal.
        let (_, first_signal_time) = *self.trace.first_signal.get_or_insert((error.code, elapsed));
        let mut delay =
            backoff::compute_delay(&error, elapsed - first_signal_time, &mut context.rng);
        let is_for_load = error.code == ErrorCode::Overloaded
            || (error.code == ErrorCode::Unavailable && error.retry_after_ms > 0);
        // Only a success resolves an unknown outcome, so such a write is retried until its deadline.
        let is_limited = is_for_load && !self.may_be_saved_by_other_attempt();
        if error.is_shed {
            // Its credit paces it.
            delay = Duration::ZERO;
            self.record_postponement(&mut context.credit);
        } else if is_limited && self.is_write {
            // The backoff doubles, so it would otherwise leave half of the period unused.
            let retry_after = Duration::from_millis(error.retry_after_ms.into());
            let remaining = self.get_retry_end() - now;
            delay = delay.min(remaining.max(retry_after + backoff::MIN_BACKOFF));
        }
        let may_retry =
            !is_limited || self.may_retry(&error, now + delay, now, context.credit.has_reserve());
        self.retry_at = self.retry_at.max(if may_retry { now + delay } else { self.deadline });
        match self.find_attempt(satellite) {
            Some(index) if context.is_stalled(satellite, Work::Requests) => {
                self.attempts[index].state = AttemptState::Failed;
            }
            _ => self.remove_attempt(satellite),
        }
        // A satellite reports an unconfirmed part as it does a read that has failed.
        let is_unconfirmed_part = self.stores_part && error.code == ErrorCode::Unavailable;
        if !is_unconfirmed_part
            && !matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::NotHolder)
        {
            self.refusal_count += 1;
            self.last_refusal = Some(Box::new(error));
        }
        self.schedule_retry(context);
    }

    /// Passes on the final answer of `satellite`, and blames the satellites that were tried first.
    pub(super) fn send_result<N: Network>(
        mut self,
        satellite: SatelliteId,
        result: Result<Response, Error>,
        context: &mut Context<N>,
    ) {
        if self.trace.attempt.is_some_and(|it| it.satellite != satellite) {
            self.trace_attempt(satellite, None);
        }
        let winner = self.find_attempt(satellite).map(|index| self.attempts[index]);
        let sent_at = winner.map_or(self.started_at, |attempt| attempt.started_at);
        for earlier in self.attempts.iter().take_while(|attempt| attempt.satellite != satellite) {
            context.suspect_if_stalled(earlier.satellite, satellite, sent_at, Work::Requests);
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
        if context.now.monotonic - self.started_at > SLOW_RESULT_THRESHOLD {
            context.pool.send_ping(satellite, context.now.monotonic);
        }
        if self.has_drawn_from_reserve {
            context.credit.return_to_reserve();
        }
        context.end_transfer(self.id, self.attempts.len() > 1);
        let is_ambiguous = self.may_be_saved_by_other_attempt();
        let result = result.map_err(|error| qualify_refusal(error, is_ambiguous));
        self.reply.send_reply((result, self.trace));
    }

    pub(super) fn send_timeout_error<N: Network>(mut self, context: &mut Context<N>) {
        self.leave_link(context);
        let timeout_ms = self.timeout.as_millis();
        let error = if self.may_store_data() && self.transmission_count > self.refusal_count {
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
        self.may_store_data() && self.transmission_count > self.refusal_count + 1
    }

    fn may_store_data(&self) -> bool {
        self.is_write || self.stores_part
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
