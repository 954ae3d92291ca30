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

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use zimra_protocol::api::{Request, Response};
use zimra_protocol::{Error, MonotonicTime, SatelliteId};

use super::request::PendingRequest;
use super::{Context, MIN_SCAN_INTERVAL, NEVER, Network, ReplySender};

pub(super) const MAX_HEDGED_REQUESTS: usize = 4;

pub(super) struct Requests<R> {
    /// By frame id, which is the same in every attempt.
    pending: FxHashMap<u64, PendingRequest<R>>,
    /// At or before the earliest timeout of a request.
    scan_at: MonotonicTime,
}

impl<R: ReplySender> Requests<R> {
    pub(super) fn new() -> Self {
        Self { pending: FxHashMap::default(), scan_at: MonotonicTime::default() }
    }

    pub(super) fn count_pending(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn submit_request<N: Network>(
        &mut self,
        mut request: Request,
        deadline: MonotonicTime,
        reply: R,
        context: &mut Context<N>,
    ) {
        context.page_limits.apply_limit(&mut request, context.now.monotonic);
        let id = context.allocate_frame_id();
        let mut request = PendingRequest::new(id, request, reply, context.now.monotonic, deadline);
        if !context.batching.is_active(context.now.monotonic) {
            request.start_attempt(context);
        }
        self.scan_at = self.scan_at.min(request.get_timeout(context));
        self.pending.insert(id, request);
    }

    pub(super) fn handle_response<N: Network>(
        &mut self,
        satellite: SatelliteId,
        id: u64,
        result: Result<Response, Error>,
        context: &mut Context<N>,
    ) {
        let Entry::Occupied(mut entry) = self.pending.entry(id) else {
            if result.is_ok() {
                context.uplink.record_late_result(id, context.now.monotonic);
            }
            return;
        };
        let request = entry.get_mut();
        match result {
            Err(error) if !request.is_result(&error) => {
                request.handle_retryable_error(satellite, error, context);
                if request.is_expired(context.now.monotonic) {
                    entry.remove().send_timeout_error();
                } else {
                    self.scan_at = self.scan_at.min(request.get_timeout(context));
                }
            }
            result => entry.remove().send_result(satellite, result, context),
        }
    }

    pub(super) fn handle_connected<N: Network>(
        &mut self,
        satellite: SatelliteId,
        context: &mut Context<N>,
    ) {
        for request in self.list_in_order(|_| true) {
            request.transmit_attempt(satellite, context);
        }
    }

    pub(super) fn handle_disconnected<N>(&mut self, satellite: SatelliteId, context: &Context<N>) {
        self.pending.values_mut().for_each(|request| request.remove_attempt(satellite));
        self.handle_route_change(context);
    }

    /// Moves the requests that wait only for suspected satellites.
    pub(super) fn handle_route_change<N>(&mut self, context: &Context<N>) {
        self.pending.values_mut().for_each(|request| request.schedule_retry(context));
        self.scan_at = context.now.monotonic;
    }

    /// Fails, retries and hedges the requests that are due. Returns when to do that again.
    pub(super) fn run_timers<N: Network>(&mut self, context: &mut Context<N>) -> MonotonicTime {
        let now = context.now.monotonic;
        if self.pending.is_empty() {
            self.scan_at = NEVER;
        } else if now >= self.scan_at {
            for (_, mut request) in self.pending.extract_if(|_, request| request.is_expired(now)) {
                request.record_timeout(context);
                request.send_timeout_error();
            }
            if now >= context.batching.next_batch_at {
                self.start_due_attempts(context);
                context.batching.record_batch(now);
            }
            let timeout = self.pending.values().map(|request| request.get_timeout(context)).min();
            self.scan_at = timeout.unwrap_or(NEVER).max(now + MIN_SCAN_INTERVAL);
        }
        self.scan_at
    }

    fn start_due_attempts<N: Network>(&mut self, context: &mut Context<N>) {
        let now = context.now.monotonic;
        let is_hedged = |request: &&PendingRequest<R>| request.count_viable_attempts(context) > 1;
        let mut hedged_count = self.pending.values().filter(is_hedged).count();
        for request in self.list_in_order(|request| request.get_timeout(context) <= now) {
            let attempt_count = request.count_viable_attempts(context);
            if attempt_count > 0 && context.uplink.is_congested(now) && request.is_large_write() {
                request.postpone_hedge(now, false);
                continue;
            }
            if attempt_count > 0
                && request.is_blocked(context)
                && (request.is_write() || hedged_count < MAX_HEDGED_REQUESTS)
            {
                hedged_count += usize::from(attempt_count == 1);
                context.status.lock().statistics.hedge_count += 1;
            } else if attempt_count > 0 {
                let is_over_limit = attempt_count == 1
                    && hedged_count >= MAX_HEDGED_REQUESTS
                    && !request.is_hedge_urgent(now);
                let is_stalled = request.is_stalled(context);
                if is_over_limit || !is_stalled {
                    request.postpone_hedge(now, is_stalled);
                    continue;
                }
                if attempt_count == 1
                    && let Some((satellite, token)) =
                        request.start_probe(now, context.router.get_primary())
                {
                    context.probe_stalled_satellite(satellite, token);
                    continue;
                }
                hedged_count += usize::from(attempt_count == 1);
                context.status.lock().statistics.hedge_count += 1;
            }
            request.start_attempt(context);
        }
    }

    /// Lists the selected requests in the order of submission.
    fn list_in_order(
        &mut self,
        is_selected: impl Fn(&PendingRequest<R>) -> bool,
    ) -> Vec<&mut PendingRequest<R>> {
        let mut requests: Vec<_> =
            self.pending.iter_mut().filter(|(_, request)| is_selected(request)).collect();
        requests.sort_unstable_by_key(|(id, _)| **id);
        requests.into_iter().map(|(_, request)| request).collect()
    }
}
