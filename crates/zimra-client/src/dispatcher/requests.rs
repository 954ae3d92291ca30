//! [`Requests`]: the pending requests of a client, their timers, and the limit on hedges.
//!
//! A hedge is a test of the satellite more than a second chance for one request: when it wins, the
//! satellite is suspected and all of its requests move. So a few hedges are enough, and a satellite
//! that is slow but completes work gets none. A hedge costs a handshake and a forwarded call, which
//! would feed an overload, so a cheap probe on the same connection comes first.
//!
//! No hedge wins while the new holder refuses it or its far cell is down. So the limit does not apply
//! to a write whose first answer is about to be due. Nor does it apply to one behind a slow frame,
//! whose hedge moves no other request.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use zimra_protocol::api::{FrameId, Request, RequestTiming, Response};
use zimra_protocol::{Error, MonotonicTime, SatelliteId};

use super::credit::Decision;
use super::pool::Work;
use super::request::PendingRequest;
use super::{Context, MIN_SCAN_INTERVAL, NEVER, Network, ReplySender};

pub(super) const MAX_HEDGED_REQUESTS: usize = 4;

pub(super) struct Requests<R> {
    /// By frame id, which is the same in every attempt.
    pending: FxHashMap<u64, PendingRequest<R>>,
    timers: Timers,
    /// Includes every request that has several viable attempts.
    hedged_ids: Vec<u64>,
    /// The timers do not run before this time.
    next_run_at: MonotonicTime,
}

/// The times and frame ids of the requests' timeouts, so that a turn costs only those that are due.
/// An entry is obsolete unless it has its request's `timer_at`.
#[derive(Default)]
struct Timers(BinaryHeap<Reverse<(MonotonicTime, u64)>>);

impl Timers {
    fn update_timer<R: ReplySender>(&mut self, id: u64, request: &mut PendingRequest<R>) {
        if request.get_timeout() < request.timer_at {
            request.timer_at = request.get_timeout();
            self.0.push(Reverse((request.timer_at, id)));
        }
    }

    fn get_timeout(&self) -> MonotonicTime {
        self.0.peek().map_or(NEVER, |&Reverse((time, _))| time)
    }
}

impl<R: ReplySender> Requests<R> {
    pub(super) fn new() -> Self {
        let (pending, timers, hedged_ids, next_run_at) = Default::default();
        Self { pending, timers, hedged_ids, next_run_at }
    }

    pub(super) fn count_pending(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn is_pending(&self, id: u64) -> bool {
        self.pending.contains_key(&id)
    }

    pub(super) fn submit_request<N: Network>(
        &mut self,
        mut request: Request,
        deadline: MonotonicTime,
        reply: R,
        context: &mut Context<N>,
    ) {
        context.page_limits.apply_limit(&mut request, context.now.monotonic);
        let id = context.allocate_request_id(&request);
        let mut request = PendingRequest::new(id, request, reply, context.now.monotonic, deadline);
        request.request_attempt(context);
        self.timers.update_timer(id, &mut request);
        self.pending.insert(id, request);
    }

    pub(super) fn handle_response<N: Network>(
        &mut self,
        satellite: SatelliteId,
        id: u64,
        result: Result<Response, Error>,
        context: &mut Context<N>,
    ) {
        let now = context.now.monotonic;
        let Entry::Occupied(mut entry) = self.pending.entry(id) else {
            context.handle_unexpected_input(FrameId(id));
            // The result is late, possibly because of a queue on the link.
            return context.pool.send_ping(satellite, now);
        };
        let request = entry.get_mut();
        context.credit.record_answer(request.class, result.as_ref().err(), now);
        match result {
            Err(error) if !request.is_result(&error) => {
                request.handle_retryable_error(satellite, error, context);
                if request.is_expired(now) {
                    entry.remove().send_timeout_error(context);
                } else {
                    self.timers.update_timer(id, request);
                }
            }
            result => entry.remove().send_result(satellite, result, context),
        }
    }

    pub(super) fn handle_timing(&mut self, satellite: SatelliteId, id: u64, timing: RequestTiming) {
        if let Some(request) = self.pending.get_mut(&id) {
            request.trace_attempt(satellite, Some(timing));
        }
    }

    pub(super) fn handle_connected<N: Network>(
        &mut self,
        satellite: SatelliteId,
        context: &mut Context<N>,
    ) {
        let mut requests = Vec::from_iter(&mut self.pending);
        requests.sort_unstable_by_key(|(id, _)| **id);
        requests.into_iter().for_each(|(_, request)| request.transmit_attempt(satellite, context));
    }

    pub(super) fn handle_disconnected<N>(&mut self, satellite: SatelliteId, context: &Context<N>) {
        self.pending.values_mut().for_each(|request| request.remove_attempt(satellite));
        self.handle_route_change(context);
    }

    /// Moves the requests that wait only for suspected satellites.
    pub(super) fn handle_route_change<N>(&mut self, context: &Context<N>) {
        for (&id, request) in &mut self.pending {
            request.schedule_retry(context);
            self.timers.update_timer(id, request);
        }
        self.next_run_at = context.now.monotonic;
    }

    /// Fails, retries and hedges the requests that are due. Returns when to do that again.
    pub(super) fn run_timers<N: Network>(&mut self, context: &mut Context<N>) -> MonotonicTime {
        let now = context.now.monotonic;
        if self.pending.is_empty() {
            self.timers.0.clear();
        }
        if now >= self.get_timeout(context) {
            let pending = &self.pending;
            let is_hedged = |it: &PendingRequest<R>| it.count_viable_attempts(context) > 1;
            self.hedged_ids.retain(|id| pending.get(id).is_some_and(is_hedged));
            self.take_due_ids(now).into_iter().for_each(|id| self.handle_timeout(id, context));
            if now >= context.credit.get_timeout() {
                self.send_batch(context);
            }
            self.next_run_at = now + MIN_SCAN_INTERVAL;
        }
        self.get_timeout(context)
    }

    fn get_timeout<N>(&self, context: &Context<N>) -> MonotonicTime {
        self.timers.get_timeout().min(context.credit.get_timeout()).max(self.next_run_at)
    }

    /// Returns the requests whose timers have expired, in the order of submission.
    fn take_due_ids(&mut self, now: MonotonicTime) -> Vec<u64> {
        let mut ids = Vec::new();
        while let Some(&Reverse((time, id))) = self.timers.0.peek() {
            match self.pending.get_mut(&id).filter(|request| request.timer_at == time) {
                Some(_) if time > now => break,
                Some(request) => {
                    request.timer_at = NEVER;
                    ids.push(id);
                }
                None => {}
            }
            self.timers.0.pop();
        }
        ids.sort_unstable();
        ids
    }

    fn handle_timeout<N: Network>(&mut self, id: u64, context: &mut Context<N>) {
        let Entry::Occupied(mut entry) = self.pending.entry(id) else { return };
        let (request, now) = (entry.get_mut(), context.now.monotonic);
        request.extend_deadline(context);
        if request.is_expired(now) {
            return entry.remove().send_timeout_error(context);
        }
        if request.get_timeout() <= now {
            match request.count_viable_attempts(context) {
                0 => request.request_attempt(context),
                count if prepare_hedge(request, count, self.hedged_ids.len(), context) => {
                    self.hedged_ids.extend((count == 1).then_some(id));
                    context.status.lock().statistics.hedge_count += 1;
                    request.start_attempt(context);
                }
                _ => {}
            }
        }
        self.timers.update_timer(id, request);
    }

    /// Starts the waiting requests that get credit, and refuses those that may wait no longer.
    fn send_batch<N: Network>(&mut self, context: &mut Context<N>) {
        let (now, primary) = (context.now.monotonic, context.router.get_primary());
        let is_responsive = !context.pool.get_estimator(primary).is_ping_unanswered();
        let mut ids = Vec::new();
        for waiter in context.credit.take_batch(is_responsive, now) {
            let Entry::Occupied(mut entry) = self.pending.entry(waiter.id) else { continue };
            let request = entry.get_mut();
            if !request.is_expired(now) {
                if !context.credit.has_credit(waiter.class) {
                    request.record_postponement(&mut context.credit);
                }
                let has_reserve = context.credit.has_reserve();
                match context.credit.take_credit(waiter.class, now) {
                    Decision::Send => {
                        ids.push(waiter.id);
                        continue;
                    }
                    Decision::Refuse(error, refused_at) => {
                        request.handle_local_refusal(error, refused_at, has_reserve, now)
                    }
                }
            }
            if request.is_expired(now) {
                entry.remove().send_timeout_error(context);
            } else {
                context.credit.keep_waiter(waiter);
            }
        }
        ids.sort_unstable();
        for &id in &ids {
            let request = self.pending.get_mut(&id).expect("no request has ended since its credit");
            request.start_attempt(context);
            self.timers.update_timer(id, request);
        }
        if context.is_stalled(primary, Work::Requests) {
            context.pool.send_ping(primary, now);
        }
    }
}

/// Returns whether to hedge `request`, which has `attempt_count` viable attempts, while `hedged_count`
/// requests have several. Otherwise it sets the time of the next check, and may send a probe.
fn prepare_hedge<R: ReplySender, N: Network>(
    request: &mut PendingRequest<R>,
    attempt_count: usize,
    hedged_count: usize,
    context: &mut Context<N>,
) -> bool {
    let (now, is_within_limit) = (context.now.monotonic, hedged_count < MAX_HEDGED_REQUESTS);
    if request.wait_for_link(context) {
        request.postpone_hedge(now, false);
        return false;
    }
    if request.is_blocked(context) && (request.is_write() || is_within_limit) {
        return true;
    }
    // A read has no time limit, so it is hedged only as the test of its satellite.
    let is_within_limit = is_within_limit && (request.is_write() || hedged_count == 0);
    let is_stalled = request.is_stalled(context);
    if !is_stalled || (attempt_count == 1 && !is_within_limit && !request.is_hedge_urgent(now)) {
        request.postpone_hedge(now, is_stalled);
        return false;
    }
    let probe = (attempt_count == 1).then(|| request.start_probe(context)).flatten();
    probe.map(|(satellite, token)| context.probe_stalled_satellite(satellite, token)).is_none()
}
