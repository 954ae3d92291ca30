//! [`Admission`]: decides when work starts, and which work is refused instead.
//!
//! - **Backlogs stay short.** Each class starts a bounded batch in a turn, and the next only when the
//!   worker has run all of it. The batches shrink when that is late, and move apart when heartbeats queue
//!   on the network. So whichever resource is exhausted, the excess waits here, where it costs nothing.
//! - **A saturated machine slows all its workers.** A worker cannot refuse the work that others have
//!   admitted, so each limits the work that loads others by its [`Slowdown`], however light it is.
//! - **No class or cell starves another.** Every class has its batch in every turn, and within a class
//!   the flows take turns.
//! - **A burst is served, and a standing queue is refused.** Once a class has waited too long for
//!   `BURST_DURATION`, whatever waits too long is refused. No wait therefore exceeds the sum of both
//!   durations, and the backlog of an overload ends with it.
//! - **Writes are refused last.** Refusing feed loads may end their wait, so their queue is standing
//!   only after that has been tried for `BURST_DURATION` too.

#[cfg(test)]
mod tests;

use std::mem;
use std::ops::Range;
use std::time::Duration;

use zimra_protocol::{FairQueue, MonotonicTime, WorkClass};
use zimra_service::Permit;

use crate::ingress::slowdown::Slowdown;

/// The longest wait that is no sign of overload: in a queue here, or in one on the network.
pub(crate) const MAX_STANDING_DELAY: Duration = Duration::from_millis(100);
/// Covers the requests that an election has held up, and leaves a write time to complete.
pub const BURST_DURATION: Duration = Duration::from_secs(1);
/// Batches shrink in proportion to the lag beyond this.
pub(crate) const TARGET_LAG: Duration = Duration::from_millis(20);
/// The peak lag falls by the elapsed time divided by this.
const PEAK_LAG_DECAY_DIVISOR: u32 = 10;
/// For each class. Waiting work is also bounded by its arrivals within the longest wait.
const MAX_QUEUE_LENGTH: usize = 256 * 1024;

struct Policy {
    /// The starts in one turn. The clients' classes have about the ratio of their rates at peak, so
    /// that an overload keeps its mix of operations.
    batch_size: f32,
    /// The started work that may be unfinished. It makes a slow dependency limit the rate.
    window: usize,
    /// Whether a standing queue is refused. Other work leaves the queue only at its deadline.
    is_shed: bool,
    /// Whether the work loads other satellites, which cannot refuse it.
    is_distributed: bool,
}

fn get_policy(class: WorkClass, work_scale: usize) -> Policy {
    let (batch_size, window, is_shed) = match class {
        // Each event stream of a client that is attached elsewhere is one waiting call.
        WorkClass::Admitted | WorkClass::Stream => (1024, 512 * 1024, false),
        WorkClass::Write => (230, 32 * 1024, true),
        WorkClass::CachedRead => (1024, 64 * 1024, true),
        // An application repeats it until it succeeds, so a refusal would only add work.
        WorkClass::SessionStart => (256, 32 * 1024, false),
        WorkClass::Fill => (32, 1024, true),
        WorkClass::Password => (32, 64, true),
        WorkClass::Prefetch => (16, 128, true),
        WorkClass::Background => (16, usize::MAX, false),
    };
    let batch_size = batch_size as f32 / work_scale as f32;
    let is_distributed = matches!(class, WorkClass::Write | WorkClass::Fill | WorkClass::Prefetch);
    Policy { batch_size, window: usize::div_ceil(window, work_scale), is_shed, is_distributed }
}

/// Describes one piece of work that is waiting to start.
#[derive(Clone, Copy)]
pub(crate) struct Ticket {
    pub(crate) class: WorkClass,
    /// When the wait began, which may have been in a socket.
    pub(crate) arrived_at: MonotonicTime,
    pub(crate) deadline: MonotonicTime,
}

struct Class<T> {
    policy: Policy,
    queue: FairQueue<u64, (Ticket, T)>,
    /// Each piece of started work holds a clone.
    permit: Permit,
    /// The starts that are left in this turn. A fraction carries over to the next.
    quota: f32,
    /// The `quota` with which the current batch began.
    granted_count: usize,
    /// Counts toward every wait, because no request's age includes its thread's wait for a core.
    run_queue_wait: Duration,
    /// The turns between which waits have been too long, with no gap of `BURST_DURATION`.
    congestion: Option<Range<MonotonicTime>>,
    /// The turn of `congestion` in which the queue was first found standing.
    standing_since: Option<MonotonicTime>,
}

impl<T> Class<T> {
    fn has_open_window(&self) -> bool {
        self.permit.count_clones() < self.policy.window
    }

    fn take_permit(&mut self) -> Option<Permit> {
        (self.quota >= 1.0 && self.has_open_window()).then(|| {
            self.quota -= 1.0;
            self.permit.clone()
        })
    }

    /// Returns for how long waits have been too long beyond `burst_duration`, if they have.
    /// A `burst_duration` that falls does not make the time in which nothing was shed count.
    fn update_standing_time(&mut self, burst_duration: Duration) -> Option<Duration> {
        let Some(Range { start, end }) = self.congestion else {
            self.standing_since = None;
            return None;
        };
        (end - start >= burst_duration).then(|| end - *self.standing_since.get_or_insert(end))
    }

    fn refuse_overdue(&mut self, now: MonotonicTime, is_standing: bool, mut refuse: impl FnMut(T)) {
        let max_wait = match (self.policy.is_shed, is_standing) {
            (false, _) => Duration::MAX,
            (true, false) => MAX_STANDING_DELAY + BURST_DURATION,
            (true, true) => MAX_STANDING_DELAY,
        };
        // Local work costs little more than its refusal, so what one batch can start is not shed.
        let is_startable = !self.policy.is_distributed && self.has_open_window();
        let startable_count = if is_startable { self.granted_count } else { 0 };
        let mut excess_count = self.queue.len().saturating_sub(startable_count);
        let mut has_long_wait = false;
        let is_overdue = |(ticket, _): &(Ticket, T)| {
            let wait = now - ticket.arrived_at + self.run_queue_wait;
            has_long_wait |= wait > MAX_STANDING_DELAY;
            let is_overdue = (wait > max_wait && excess_count > 0) || now >= ticket.deadline;
            excess_count = excess_count.saturating_sub(is_overdue.into());
            is_overdue
        };
        self.queue.remove_oldest(is_overdue, |(_, work)| refuse(work));
        if has_long_wait {
            self.congestion.get_or_insert(now..now).end = now;
        } else if self.congestion.take_if(|it| now - it.end > BURST_DURATION).is_some() {
            self.queue.release_memory();
        }
    }
}

/// Each turn is `begin_turn`, `try_start` or `enqueue` for what has arrived, `refuse_overdue`, and
/// `start_queued`. One that continues a backlog has `continue_turn` instead of `begin_turn`.
pub(crate) struct Admission<T> {
    classes: [Class<T>; WorkClass::ALL.len()],
    now: MonotonicTime,
    /// The moving average of how late the turns are.
    lag: Duration,
    last_lag: Duration,
    /// The lesser lag of the last two turns, so that one pause has no effect.
    lasting_lag: Duration,
    /// The greatest recent `lasting_lag`, up to `BURST_DURATION`.
    peak_lag: Duration,
    /// The part of the round trips' queueing that `lag` does not explain.
    network_delay: Duration,
    pub(crate) slowdown: Slowdown,
    /// The least batch to which a slowdown reduces a class, so that it refuses no trickle.
    min_batch_size: f32,
    /// No work but admitted work starts before this time.
    next_batch_at: MonotonicTime,
}

impl<T> Admission<T> {
    pub(crate) fn new(work_scale: usize) -> Self {
        let create_class = |class| Class {
            policy: get_policy(class, work_scale),
            queue: FairQueue::default(),
            permit: Permit::default(),
            quota: 0.0,
            granted_count: 0,
            run_queue_wait: Duration::ZERO,
            congestion: None,
            standing_since: None,
        };
        Self {
            classes: WorkClass::ALL.map(create_class),
            now: MonotonicTime::default(),
            lag: Duration::ZERO,
            last_lag: Duration::ZERO,
            lasting_lag: Duration::ZERO,
            peak_lag: Duration::ZERO,
            network_delay: Duration::ZERO,
            slowdown: Slowdown::default(),
            min_batch_size: 1.0 / work_scale as f32,
            next_batch_at: MonotonicTime::default(),
        }
    }

    /// `lag` is the time by which this turn is late, and `network_delay` the time that queues add
    /// to a round trip, this worker's own included.
    pub(crate) fn begin_turn(
        &mut self,
        now: MonotonicTime,
        lag: Duration,
        network_delay: Duration,
    ) {
        // A driver can advance a core several times in one turn of its thread.
        if now > self.now {
            self.lasting_lag = lag.min(mem::replace(&mut self.last_lag, lag));
            let decay = (now - self.now) / PEAK_LAG_DECAY_DIVISOR;
            self.peak_lag =
                self.peak_lag.saturating_sub(decay).max(self.lasting_lag).min(BURST_DURATION);
            self.lag = (3 * self.lag + lag.min(BURST_DURATION)) / 4;
        }
        self.now = now;
        // A heartbeat waits for the end of its turn, and its response for the start of another.
        self.network_delay = network_delay.saturating_sub(2 * self.lag);
        let work_share = self.slowdown.compute_work_share();
        // Replies that share packets drain a queue that is too short for refusals.
        let is_saturated = work_share < 1.0 || self.network_delay > MAX_STANDING_DELAY / 2;
        let min_pause = if is_saturated { TARGET_LAG } else { Duration::ZERO };
        let pause = self.network_delay.saturating_sub(MAX_STANDING_DELAY).max(min_pause);
        let is_paused = now < self.next_batch_at;
        if !is_paused {
            self.next_batch_at = now + pause;
        }
        for (class, name) in self.classes.iter_mut().zip(WorkClass::ALL) {
            let compute_share = |interval| TARGET_LAG.div_duration_f32(TARGET_LAG.max(interval));
            let share = match name {
                WorkClass::Admitted => compute_share(self.lag),
                _ if is_paused => 0.0,
                // Its steps deliver posts that are already acknowledged, and late turns are few.
                WorkClass::Background => 1.0,
                // The pause alone limits them. A network's delay is measured a round trip late, and
                // smaller batches on top of that would starve them whenever it overshoots.
                WorkClass::CachedRead => compute_share(self.lag),
                _ => compute_share(self.lag.max(pause)),
            };
            let batch_size = class.policy.batch_size;
            let mut max_quota = batch_size;
            if class.policy.is_distributed {
                max_quota = self.min_batch_size.max(batch_size * work_share);
                class.run_queue_wait = self.slowdown.estimate_queue_delay() / 2;
            }
            // Refused clients send in batches, between which the queue of feed loads is empty. The
            // quota of those turns would go to retried writes, which cost ten times as much.
            let keeps_quota = name == WorkClass::CachedRead && class.congestion.is_some();
            let rest = if keeps_quota { class.quota.min(batch_size) } else { class.quota.fract() };
            class.quota = rest + max_quota.min(batch_size * share);
            class.granted_count = class.quota as usize;
        }
    }

    /// Leaves each class the rest of its batch.
    pub(crate) fn continue_turn(&mut self, now: MonotonicTime) {
        self.now = now;
    }

    /// Returns a permit if the work need not be queued.
    pub(crate) fn try_start(&mut self, ticket: Ticket) -> Option<Permit> {
        let class = &mut self.classes[ticket.class as usize];
        let is_prompt = self.now - ticket.arrived_at + class.run_queue_wait <= MAX_STANDING_DELAY
            && self.now < ticket.deadline;
        (is_prompt && class.queue.is_empty()).then(|| class.take_permit())?
    }

    /// Queues `work` behind that of the same `flow`. Returns it if the queue is full.
    pub(crate) fn enqueue(&mut self, ticket: Ticket, flow: u64, work: T) -> Result<(), T> {
        let queue = &mut self.classes[ticket.class as usize].queue;
        if queue.len() >= MAX_QUEUE_LENGTH {
            return Err(work);
        }
        queue.push(flow, (ticket, work));
        Ok(())
    }

    /// Passes to `refuse` the work that is past its deadline or in a standing queue, with its retry
    /// delay. An overload is expected to last as long again, so a long one is not retried.
    pub(crate) fn refuse_overdue(&mut self, mut refuse: impl FnMut(T, Duration)) {
        // That queue is standing already, and only refusals make the clients send fewer packets.
        let is_network_congested = self.network_delay > MAX_STANDING_DELAY;
        let queue_delay = self.network_delay.max(self.slowdown.estimate_queue_delay());
        let do_reads_wait = self.classes[WorkClass::CachedRead as usize].congestion.is_some();
        for (class, name) in self.classes.iter_mut().zip(WorkClass::ALL) {
            let burst_count = if name == WorkClass::Write && do_reads_wait { 2 } else { 1 };
            let standing_time = class.update_standing_time(BURST_DURATION * burst_count);
            // So is a machine's run queue. A burst that it delays would only slow the answers of all satellites.
            let is_machine_congested = class.run_queue_wait > MAX_STANDING_DELAY;
            let is_standing =
                is_network_congested || is_machine_congested || standing_time.is_some();
            // Clients batch for this long too, which must outlast the queue and its measurement.
            let delay = standing_time.unwrap_or_default().max(2 * queue_delay);
            let delay = delay.clamp(MAX_STANDING_DELAY, 2 * BURST_DURATION);
            class.refuse_overdue(self.now, is_standing, |work| refuse(work, delay));
        }
    }

    /// Passes to `start` the queued work that fits into this turn, most urgent first.
    pub(crate) fn start_queued(&mut self, mut start: impl FnMut(T, Permit)) {
        for class in &mut self.classes {
            while !class.queue.is_empty()
                && let Some(permit) = class.take_permit()
                && let Some((_, work)) = class.queue.pop()
            {
                start(work, permit);
            }
        }
    }

    /// Returns when queued work may start, or must be examined again.
    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let classes = self.classes.iter().zip(WorkClass::ALL);
        let timeouts = classes.filter(|(class, _)| !class.queue.is_empty()).map(|(class, name)| {
            let check_at = self.now + MAX_STANDING_DELAY;
            match name {
                _ if !class.has_open_window() => check_at,
                WorkClass::Admitted => self.now,
                _ => self.next_batch_at.min(check_at),
            }
        });
        timeouts.min()
    }

    /// Returns the time that a shortage of CPU time or bandwidth currently adds to a round trip.
    pub(crate) fn get_queue_delay(&self) -> Duration {
        self.lag.max(self.slowdown.estimate_queue_delay().min(BURST_DURATION / 4))
            + self.network_delay
    }

    /// Returns the time that a request of `class` and its answer spend where its age does not count.
    /// A write must never be late, so it allows for three long turns: one before it is read, one by
    /// which its timer is late, and the one that sends its answer. A peak that has passed
    /// counts for at most `BURST_DURATION`, which leaves the write time to succeed.
    pub(crate) fn estimate_transit_time(&self, class: WorkClass) -> Duration {
        let turn_count = if class == WorkClass::Write { 3 } else { 0 };
        let peak_time = BURST_DURATION.min(turn_count * self.peak_lag);
        (2 * self.get_queue_delay()).max(peak_time).max(turn_count * self.lasting_lag)
    }

    /// Returns whether waits for a turn can prolong a round trip by `delay`.
    pub(crate) fn can_lag_explain(&self, delay: Duration) -> bool {
        2 * self.peak_lag > delay || !self.slowdown.estimate_queue_delay().is_zero()
    }

    pub(crate) fn count_started(&self, class: WorkClass) -> usize {
        self.classes[class as usize].permit.count_clones()
    }

    pub(crate) fn count_queued(&self) -> usize {
        self.classes.iter().map(|class| class.queue.len()).sum()
    }
}
