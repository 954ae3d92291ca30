//! [`Calls`]: the attempts, deadlines and hedges of the calls that this worker makes, without I/O.
//!
//! A call to a holder is repeated, through handoffs and failovers, until it is answered or its
//! deadline passes. That is safe because every handler is idempotent. It cannot feed an overload:
//!
//! - Every attempt carries the time that is left, and the callee drops it then.
//! - A holder sends a receipt for a call that takes long, and gets no further attempt of it. Nor does a
//!   satellite that is known to work, until the same worker has received a later attempt or a ping. So
//!   only a loss or a silence causes a repeat.
//! - A worker that is silent on a working satellite is slow or blocked. Only its voters can tell, so they
//!   are asked, and the call follows their election.
//! - Repeats and hedges come from one budget, which answers refill.
//!
//! A holder does not store every refusal, so a delayed attempt could still succeed after one. Such a
//! refusal is final only once every attempt has been refused. Until then the outcome is unknown.

mod budget;
mod channels;
mod router;
mod search;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_orbit::Schedule;
use zimra_protocol::timing::ELECTION_TIMEOUT;
use zimra_protocol::{
    Error, ErrorCode, LeaseNumber, MonotonicTime, Now, Priority, SatelliteId, WorkClass,
    WorkerAddress, WorkerLayout,
};

use self::budget::ResendBudget;
use self::channels::Channels;
use self::router::{Guesses, Router};
use self::search::SearchRounds;
use crate::rpc::wire::{
    Answer, Attempts, CallTraits, Caller, Holder, PeerMessage, Reply, Resolution, Route, Target,
};

/// How long an attempt may take beyond its round trip and its handler. It outlasts the 200 ms in
/// which routers detour around a failure, so that one outage cannot drop two attempts.
pub(crate) const ATTEMPT_MARGIN: Duration = Duration::from_millis(220);
/// The time between the receipts of one call. The first follows its handler's time by half a margin.
pub(crate) const RECEIPT_INTERVAL: Duration = ATTEMPT_MARGIN.saturating_mul(2);
/// The delay after `NotHolder` grows by this with every failed attempt, up to `ATTEMPT_MARGIN`.
const MISROUTE_BACKOFF_STEP: Duration = Duration::from_millis(10);
pub(crate) const HOP_LIMIT: u8 = 3;

/// What the state machine needs from its worker.
pub(crate) trait Context {
    fn get_time(&self) -> Now;
    /// Returns what the local replica knows, ignoring every lease below `minimum_lease_number`.
    fn resolve_target(&self, target: Target, minimum_lease_number: LeaseNumber) -> Resolution;
    /// Returns the time that this worker's own congestion adds to a round trip.
    fn get_queue_delay(&self) -> Duration;
    fn send_message(&self, to: WorkerAddress, priority: Priority, message: &PeerMessage);
    /// Tests whether messages to the host of `to` need a relay route.
    fn probe_path(&self, to: WorkerAddress);
}

#[derive(Clone, Copy)]
pub(crate) enum Destination {
    Holder(Target),
    /// Such a call has one attempt. Each receipt restarts its timeout.
    Worker(WorkerAddress),
}

pub(crate) struct NewCall {
    pub(crate) destination: Destination,
    pub(crate) body: Bytes,
    pub(crate) traits: CallTraits,
    pub(crate) priority: Priority,
    pub(crate) deadline: MonotonicTime,
    /// How long a healthy callee may take.
    pub(crate) handler_time: Duration,
    /// Whether an execution on this worker has begun, under a lease that then ended.
    pub(crate) was_interrupted: bool,
}

struct Call<T> {
    request: NewCall,
    receiver: T,
    /// The call's entry in [`Calls::timers`].
    wake_at: MonotonicTime,
    /// The destination of the newest attempt and its time, until it has failed.
    attempt: Option<(Holder, MonotonicTime)>,
    attempt_count: u8,
    /// Where and when each attempt was sent.
    attempt_times: SmallVec<[(Holder, MonotonicTime); 2]>,
    /// The attempts that got neither a refusal nor `NotHolder`.
    open_attempt_count: u8,
    highest_lease_number: LeaseNumber,
    /// The attempts that have failed since the last election.
    failure_count: u32,
    guesses: Guesses,
    /// Whether any attempt got `NotHolder`.
    was_misrouted: bool,
    /// A refusal that waits for the other attempts. No further one is sent.
    refusal: Option<Box<Error>>,
}

#[derive(Default)]
pub(crate) struct Statistics {
    /// The attempts that followed a failed one.
    pub(crate) resend_count: u64,
    /// The backup copies, and the archive's hedges and pushes. No failure precedes them.
    pub(crate) hedge_count: u64,
    /// The resends and hedges that the budget did not allow.
    pub(crate) postponed_resend_count: u64,
}

/// `T` identifies whoever waits for a call's result.
pub(crate) struct Calls<T> {
    address: WorkerAddress,
    worker_layout: WorkerLayout,
    schedule: Arc<Schedule>,
    pub(crate) router: Router,
    budget: ResendBudget,
    probe_budget: ResendBudget,
    last_id: u64,
    calls: FxHashMap<u64, Box<Call<T>>>,
    timers: BTreeSet<(MonotonicTime, u64)>,
    /// The elections since the last `advance`, which share one scan of `calls`.
    elections: FxHashMap<Target, Holder>,
    /// By host index, when one of its satellites last answered a call that was sent to no other.
    host_answer_times: FxHashMap<usize, MonotonicTime>,
    channels: Channels,
    search_rounds: SearchRounds,
    results: Vec<(T, Result<Reply, Error>)>,
    pub(crate) statistics: Statistics,
}

impl<T> Calls<T> {
    /// `first_id` must be random, so that a reply to an earlier process matches no call of this one.
    pub(crate) fn new(
        address: WorkerAddress,
        worker_layout: WorkerLayout,
        schedule: Arc<Schedule>,
        first_id: u64,
        work_scale: usize,
    ) -> Self {
        Self {
            address,
            worker_layout,
            router: Router::new(schedule.clone(), worker_layout),
            schedule,
            budget: ResendBudget::new(work_scale),
            probe_budget: ResendBudget::new(work_scale),
            last_id: first_id,
            calls: FxHashMap::default(),
            timers: BTreeSet::new(),
            elections: FxHashMap::default(),
            host_answer_times: FxHashMap::default(),
            channels: Channels::default(),
            search_rounds: SearchRounds::default(),
            results: Vec::new(),
            statistics: Statistics::default(),
        }
    }

    /// Sends the first attempt, and returns the call's id.
    pub(crate) fn start_call(
        &mut self,
        context: &impl Context,
        request: NewCall,
        receiver: T,
    ) -> u64 {
        self.last_id += 1;
        let mut call = Box::new(Call {
            wake_at: request.deadline,
            request,
            receiver,
            attempt: None,
            attempt_count: 0,
            attempt_times: SmallVec::new(),
            open_attempt_count: 0,
            highest_lease_number: 0,
            failure_count: 0,
            guesses: Guesses::default(),
            was_misrouted: false,
            refusal: None,
        });
        match call.request.destination {
            Destination::Holder(target) => self.try_next(context, self.last_id, &mut call, target),
            Destination::Worker(to) => {
                let NewCall { ref body, priority, deadline, .. } = call.request;
                let caller = Caller { address: self.address, call_id: self.last_id, priority };
                let timeout_ms = get_remaining_ms(context, deadline);
                context.send_message(
                    to,
                    priority,
                    &PeerMessage::WorkerCall(caller, timeout_ms, body),
                );
                let holder = Holder { satellite: to.satellite, lease_number: 0 };
                let now = context.get_time().monotonic;
                call.attempt = Some((holder, now));
                call.attempt_times.push((holder, now));
                // A probe at this time ends before the call's task can repeat it.
                call.wake_at = now + (deadline - now) * 3 / 4;
            }
        }
        self.insert_call(self.last_id, call);
        self.last_id
    }

    pub(crate) fn cancel_call(&mut self, id: u64) {
        self.remove_call(id);
    }

    /// Reduces the budget to `work_share`. A saturated machine has one for each of its many workers.
    pub(crate) fn set_work_share(&mut self, work_share: f32) {
        self.budget.work_share = work_share;
        self.probe_budget.work_share = work_share;
    }

    /// Returns whether the budget allows a hedge that is a call of its own.
    pub(crate) fn take_hedge_token(&mut self, now: MonotonicTime) -> bool {
        self.take_hedge_token_for(now, CallTraits::default())
    }

    pub(crate) fn handle_answer(
        &mut self,
        now: MonotonicTime,
        from: SatelliteId,
        id: u64,
        answer: Answer,
    ) {
        // A satellite that receives nothing still returns the calls that it had when it resigned.
        if !answer.result.as_ref().is_err_and(|error| error.code == ErrorCode::NotHolder) {
            self.router.peers.record_reply(now, from);
        }
        let Some(mut call) = self.remove_call(id) else { return };
        let Answer { lease_number, attempts, result } = answer;
        self.record_arrival(now, &call, from);
        if call.attempt_times.iter().all(|(to, _)| to.satellite == from) {
            self.host_answer_times.insert(self.schedule.get_host(from), now);
        }
        if let (Destination::Holder(target), Some(lease_number)) =
            (call.request.destination, lease_number)
        {
            self.router.record_holder(target, Holder { satellite: from, lease_number });
        }
        let error = match result {
            Err(error) if error.code != ErrorCode::OutcomeUnknown => error,
            result => {
                if result.is_ok() {
                    self.budget.record_answer();
                }
                return self.results.push((call.receiver, result));
            }
        };
        call.open_attempt_count = call.open_attempt_count.saturating_sub(attempts.count);
        call.request.was_interrupted |= attempts.was_interrupted;
        let (traits, is_confirmed) = (call.request.traits, call.open_attempt_count == 0);
        let final_error = match (error.code, call.request.destination) {
            (_, Destination::Worker(_)) => Some(error),
            (ErrorCode::NotHolder, _) => {
                call.was_misrouted = true;
                if let Some(&(_, sent_at)) =
                    call.attempt_times.iter().take(attempts.newest.into()).next_back()
                {
                    self.router.peers.record_receipt(from, sent_at);
                }
                if attempts.newest == call.attempt_count && call.attempt.take().is_some() {
                    let backoff = (MISROUTE_BACKOFF_STEP * call.failure_count).min(ATTEMPT_MARGIN);
                    call.failure_count += 1;
                    call.wake_at = now + backoff;
                }
                call.refusal.take_if(|_| is_confirmed).map(|refusal| *refusal)
            }
            // A retry signal says that nothing was written, which only all attempts together show.
            (code, _) if code.is_retryable() => {
                let is_certain = traits.is_read || (is_confirmed && !call.request.was_interrupted);
                Some(if is_certain { error } else { error.with_code(ErrorCode::OutcomeUnknown) })
            }
            _ if is_confirmed || !traits.may_contradict(&error) => Some(error),
            _ => {
                call.refusal = Some(error.into());
                None
            }
        };
        match final_error {
            Some(error) if call.request.was_interrupted && traits.may_contradict(&error) => {
                self.results.push((call.receiver, Err(error.into_unknown_outcome())))
            }
            Some(error) => self.results.push((call.receiver, Err(error))),
            None => self.insert_call(id, call),
        }
    }

    /// Lets the call `id` wait for `holder`, which is working on it.
    pub(crate) fn handle_receipt(&mut self, context: &impl Context, holder: Holder, id: u64) {
        let Some(mut call) = self.remove_call(id) else { return };
        let now = context.get_time().monotonic;
        self.record_arrival(now, &call, holder.satellite);
        if let (Destination::Worker(_), Some((_, started_at))) =
            (call.request.destination, &mut call.attempt)
        {
            call.request.deadline = now + (call.request.deadline - *started_at);
            (*started_at, call.wake_at) = (now, call.request.deadline);
        } else if holder.lease_number >= call.highest_lease_number {
            call.attempt = Some((holder, now));
            call.highest_lease_number = holder.lease_number;
            call.wake_at = now + RECEIPT_INTERVAL + compute_margin(context) - ATTEMPT_MARGIN / 2;
        }
        self.insert_call(id, call);
    }

    /// Records that an attempt of `call` has reached `satellite`.
    fn record_arrival(&mut self, now: MonotonicTime, call: &Call<T>, satellite: SatelliteId) {
        if let Some(&(_, sent_at)) =
            call.attempt_times.iter().find(|it| it.0.satellite == satellite)
        {
            let to = self.locate_worker(call, satellite);
            self.channels.record_arrival(now, to, call.request.priority, sent_at);
            self.router.peers.record_worker_answer(to);
        }
    }

    pub(crate) fn handle_pong(&mut self, from: SatelliteId, pinged_at: MonotonicTime) {
        self.channels.record_pong(from, pinged_at);
    }

    /// Returns the worker of `satellite` that gets the attempts of `call`.
    fn locate_worker(&self, call: &Call<T>, satellite: SatelliteId) -> WorkerAddress {
        let worker = match call.request.destination {
            Destination::Holder(target) => target.to_group(0).select_worker(self.worker_layout),
            Destination::Worker(to) => to.worker,
        };
        WorkerAddress { satellite, worker }
    }

    /// Sends the pending and the future calls for `target` to `holder`.
    pub(crate) fn handle_election(&mut self, target: Target, holder: Holder) {
        self.router.record_holder(target, holder);
        self.elections.insert(target, holder);
    }

    /// Repeats the attempts that went to the host of `satellite`, which has answered on a new path.
    pub(crate) fn handle_relay_route(&mut self, context: &impl Context, satellite: SatelliteId) {
        let (now, host) = (context.get_time().monotonic, self.schedule.get_host(satellite));
        self.router.peers.record_reply(now, satellite);
        let mut lost_calls = Vec::from_iter(self.calls.iter().filter_map(|(&id, call)| {
            let Destination::Holder(target) = call.request.destination else { return None };
            let mut holders = call.attempt_times.iter().map(|&(holder, _)| holder);
            let holder = holders.find(|it| self.schedule.get_host(it.satellite) == host)?;
            call.refusal.is_none().then_some((id, target, holder))
        }));
        lost_calls.sort_unstable_by_key(|(id, ..)| *id);
        for (id, target, holder) in lost_calls {
            let Some(mut call) = self.remove_call(id) else { continue };
            if self.take_resend_token(now, call.request.traits) {
                self.send_attempt(context, id, &mut call, target, holder);
            }
            self.insert_call(id, call);
        }
    }

    /// Sends the attempts that are due, and ends the calls whose deadlines have passed.
    pub(crate) fn advance(&mut self, context: &impl Context) {
        self.follow_elections(context);
        self.continue_searches(context);
        let now = context.get_time().monotonic;
        while let Some(&(_, id)) = self.timers.first().filter(|(time, _)| *time <= now)
            && let Some(mut call) = self.remove_call(id)
        {
            self.probe_silent_host(context, &call);
            match call.request.destination {
                Destination::Worker(_) if now < call.request.deadline => {
                    call.wake_at = call.request.deadline;
                    self.insert_call(id, call);
                }
                Destination::Holder(target) if now < call.request.deadline => {
                    self.handle_timeout(context, id, &mut call, target);
                    self.insert_call(id, call);
                }
                destination => {
                    // A call as short as a failover ends before an attempt can start a search, and
                    // so would each of its repeats.
                    if let (Destination::Holder(target), true) = (destination, call.was_misrouted) {
                        self.search_for_voters(context, &call, target);
                    }
                    if let (Destination::Worker(to), Some((_, sent_at))) =
                        (destination, call.attempt)
                    {
                        self.router.peers.record_timeout(now, to.satellite, sent_at);
                        if !self.channels.has_answered_since(to, sent_at) {
                            self.router.peers.record_worker_timeout(now, to);
                        }
                    }
                    self.results.push((call.receiver, Err(ErrorCode::OutcomeUnknown.into())));
                }
            }
        }
    }

    pub(crate) fn drain_results(&mut self) -> impl Iterator<Item = (T, Result<Reply, Error>)> {
        self.results.drain(..)
    }

    pub(crate) fn release_memory(&mut self, now: Now) {
        self.router.remove_expired_entries(now.wall);
        self.results.shrink_to_fit();
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let call_timeout = self.timers.first().map(|(time, _)| *time);
        call_timeout.into_iter().chain(self.search_rounds.poll_timeout()).min()
    }

    fn insert_call(&mut self, id: u64, mut call: Box<Call<T>>) {
        if call.refusal.is_some() || call.wake_at > call.request.deadline {
            call.wake_at = call.request.deadline;
        }
        self.timers.insert((call.wake_at, id));
        self.calls.insert(id, call);
    }

    fn remove_call(&mut self, id: u64) -> Option<Box<Call<T>>> {
        let call = self.calls.remove(&id)?;
        self.timers.remove(&(call.wake_at, id));
        Some(call)
    }

    /// Probes the host of the newest attempt of `call`, unless it has answered another call since.
    fn probe_silent_host(&self, context: &impl Context, call: &Call<T>) {
        let Some((Holder { satellite, .. }, sent_at)) = call.attempt else { return };
        if self.host_answer_times.get(&self.schedule.get_host(satellite)) <= Some(&sent_at) {
            context.probe_path(self.locate_worker(call, satellite));
        }
    }

    fn follow_elections(&mut self, context: &impl Context) {
        if self.elections.is_empty() {
            return;
        }
        let elections = std::mem::take(&mut self.elections);
        let mut outdated_calls = Vec::from_iter(self.calls.iter().filter_map(|(&id, call)| {
            let Destination::Holder(target) = call.request.destination else { return None };
            let holder = *elections.get(&target)?;
            (holder.lease_number > call.highest_lease_number && call.refusal.is_none())
                .then_some((id, target, holder))
        }));
        outdated_calls.sort_unstable_by_key(|(id, ..)| *id);
        for (id, target, holder) in outdated_calls {
            let Some(mut call) = self.remove_call(id) else { continue };
            call.failure_count = 0;
            self.send_attempt(context, id, &mut call, target, holder);
            self.insert_call(id, call);
        }
    }

    /// A satellite works if it answers other calls, or if it sends frames and the local replica names
    /// it as the holder. Its worker has then lost this attempt if it has received a later one or a
    /// ping, and is behind with its input otherwise. A callee that cannot find the holder says so.
    fn handle_timeout(
        &mut self,
        context: &impl Context,
        id: u64,
        call: &mut Call<T>,
        target: Target,
    ) {
        let now = context.get_time().monotonic;
        if let Some((holder, sent_at)) = call.attempt {
            let (satellite, margin) = (holder.satellite, compute_margin(context));
            let (peers, resolution) = (&self.router.peers, context.resolve_target(target, 0));
            let is_working = peers.has_replied_since(satellite, now - margin / 2)
                || matches!(resolution, Resolution::Remote(it) if it.satellite == satellite
                    && it.lease_number >= holder.lease_number
                    && !peers.is_silent(now, satellite, margin));
            let (to, priority) = (self.locate_worker(call, satellite), call.request.priority);
            let is_lost = self.channels.has_received_after(to, priority, sent_at);
            // A route outage silences the right satellite too, and the next guess may be its cause.
            let is_first_guess =
                call.attempt_count == 1 && matches!(resolution, Resolution::Absent);
            call.wake_at = now + margin / 2;
            if (if is_working { is_lost } else { is_first_guess })
                && self.take_resend_token(now, call.request.traits)
            {
                self.send_attempt(context, id, call, target, holder);
            }
            if is_working {
                let interval = self.estimate_round_trip(satellite) + margin;
                if !is_lost && self.channels.try_start_ping(now, to, priority, interval) {
                    context.send_message(to, priority, &PeerMessage::Ping(self.address, now));
                }
                if matches!(resolution, Resolution::Absent)
                    && now - sent_at >= ELECTION_TIMEOUT
                    && !self.channels.has_answered_since(to, now - ELECTION_TIMEOUT)
                {
                    let work_share = self.budget.work_share;
                    let satellites =
                        self.router.start_holder_query(now, target, satellite, work_share);
                    self.send_queries(context, target, &satellites);
                }
                return;
            }
            self.router.peers.record_timeout(now, satellite, sent_at);
            (call.attempt, call.failure_count) = (None, call.failure_count + 1);
        }
        self.try_next(context, id, call, target);
    }

    /// Chooses the next destination, and sends an attempt to it if that is allowed.
    fn try_next(&mut self, context: &impl Context, id: u64, call: &mut Call<T>, target: Target) {
        let (now, satellite) = (context.get_time(), self.address.satellite);
        let lease_number = self.router.get_lease_number(target);
        let resolution = context.resolve_target(target, lease_number);
        // The local replica may be cut off or retired, so the schedule gets every third attempt.
        let trusts_replica = call.failure_count % 3 < 2;
        let reported = match resolution {
            Resolution::Local(lease_number) => Some(Holder { satellite, lease_number }),
            Resolution::Remote(holder) if trusts_replica => Some(holder),
            // This worker keeps the call until its replica knows a holder.
            Resolution::Pending if call.failure_count == 0 => {
                Some(Holder { satellite, lease_number })
            }
            _ => None,
        };
        let holder = reported.unwrap_or_else(|| Holder {
            satellite: call.guesses.guess_next(&mut self.router, now, target),
            lease_number,
        });
        // A resent call would be lost too, and the local replica will report the next holder.
        let is_holder_silent = matches!(resolution, Resolution::Remote(holder)
            if self.router.peers.is_silent(now.monotonic, holder.satellite, ATTEMPT_MARGIN));
        // A lease change is rare and makes the earlier attempts useless, so following it is free.
        let is_allowed = call.attempt_count == 0
            || holder.lease_number > call.highest_lease_number && reported.is_some()
            || !is_holder_silent && self.take_resend_token(now.monotonic, call.request.traits);
        if is_allowed {
            self.send_attempt(context, id, call, target, holder);
            if reported.is_none() {
                self.search_for_voters(context, call, target);
                if call.attempt_count == 1 {
                    self.query_far_voters(context, target, holder.satellite);
                }
            }
        } else {
            call.failure_count += 1;
            call.wake_at = now.monotonic + ATTEMPT_MARGIN;
        }
    }

    /// Searches for the voters of `target`, if the guesses of `call` make that due.
    fn search_for_voters(&mut self, context: &impl Context, call: &Call<T>, target: Target) {
        let now = context.get_time().monotonic;
        if self.router.is_search_due(now, target, &call.guesses, call.failure_count > 0) {
            self.run_search(context, target);
        }
    }

    fn send_attempt(
        &mut self,
        context: &impl Context,
        call_id: u64,
        call: &mut Call<T>,
        target: Target,
        holder: Holder,
    ) {
        let NewCall { ref body, traits, priority, deadline, handler_time, .. } = call.request;
        let now = context.get_time().monotonic;
        let round_trip = self.estimate_round_trip(holder.satellite);
        call.attempt = Some((holder, now));
        call.attempt_count = call.attempt_count.saturating_add(1);
        call.attempt_times.push((holder, now));
        call.open_attempt_count = call.open_attempt_count.saturating_add(1);
        call.highest_lease_number = call.highest_lease_number.max(holder.lease_number);
        call.wake_at = now + round_trip + handler_time + compute_margin(context);

        let caller = Caller { address: self.address, call_id, priority };
        let route = Route {
            target,
            lease_number: holder.lease_number,
            hop_limit: HOP_LIMIT,
            timeout_ms: get_remaining_ms(context, deadline),
            receipt_delay_ms: (handler_time + ATTEMPT_MARGIN / 2).as_millis() as u32,
            creates_cell: traits.creates_cell,
            class: traits.request_class.unwrap_or(WorkClass::Admitted),
            attempts: Attempts::from_number(call.attempt_count),
        };
        let to = self.locate_worker(call, holder.satellite);
        context.send_message(to, priority, &PeerMessage::HolderCall(caller, route, body));

        // A lost attempt on a distant satellite costs much of a request's time. So unless that
        // satellite has lately sent a frame, another voter gets a copy, and discards it if the
        // satellite holds the lease. A discarded copy is never answered, so it would hide a refusal.
        // A directory shard's failover takes round trips between planes, so it is distant for all.
        if (round_trip >= ATTEMPT_MARGIN / 2 || matches!(target, Target::Directory(_)))
            && priority < Priority::Bulk
            && !traits.may_write_after_refusal
            && let Some(satellite) = self.router.find_backup(now, target, to.satellite)
            && self.take_hedge_token_for(now, traits)
        {
            let message = PeerMessage::BackupCall(to.satellite, caller, route, body);
            context.send_message(WorkerAddress { satellite, ..to }, priority, &message);
        }
    }

    fn estimate_round_trip(&self, satellite: SatelliteId) -> Duration {
        2 * self.schedule.estimate_delay(self.address.satellite, satellite)
    }

    fn take_resend_token(&mut self, now: MonotonicTime, traits: CallTraits) -> bool {
        let has_token = self.take_token(now, traits);
        self.statistics.resend_count += u64::from(has_token);
        has_token
    }

    fn take_hedge_token_for(&mut self, now: MonotonicTime, traits: CallTraits) -> bool {
        let has_token = self.take_token(now, CallTraits { is_optional: true, ..traits });
        self.statistics.hedge_count += u64::from(has_token);
        has_token
    }

    fn take_token(&mut self, now: MonotonicTime, traits: CallTraits) -> bool {
        let budget = if traits.is_probe { &mut self.probe_budget } else { &mut self.budget };
        let has_token = budget.take_token(now, traits.is_optional);
        self.statistics.postponed_resend_count += u64::from(!has_token);
        has_token
    }
}

fn compute_margin(context: &impl Context) -> Duration {
    ATTEMPT_MARGIN + 2 * context.get_queue_delay()
}

fn get_remaining_ms(context: &impl Context, deadline: MonotonicTime) -> u32 {
    (deadline - context.get_time().monotonic).as_millis().try_into().unwrap_or(u32::MAX)
}
