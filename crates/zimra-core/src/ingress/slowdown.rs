//! [`Slowdown`]: how many times longer a thread's work takes because it waits for a core.
//!
//! All threads of a saturated machine measure about the same factor, so all can yield together.
//! Their lags differ: a light thread is hardly late, although it takes the CPU time that a busy one
//! lacks. They first batch more, which costs only latency, and then start less.
//!
//! [`Pressure`] also counts steal time. No thread gains that when another yields, so it is a reason
//! to move load, not to refuse it.

use std::mem;
use std::time::Duration;

use zimra_protocol::MonotonicTime;

use crate::ingress::admission::{BURST_DURATION, MAX_STANDING_DELAY, TARGET_LAG};

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A thread counts as running for this share of the time, so that a few waits prove little.
const MIN_RUNNING_SHARE: f32 = 0.02;
/// Threads batch more from this factor, and start less work from its square.
pub(crate) const MAX_NORMAL_FACTOR: f32 = 2.0;
/// Threads sleep between their turns from this factor, at first for four poll intervals. A machine with idle
/// cores can reach 2.
const MIN_SLEEP_FACTOR: f32 = 3.0;
/// A send to another cell waits for about six turns, and must end within its timeout.
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(200);

/// How a thread has spent its time.
#[derive(Clone, Copy, Default)]
pub struct ThreadTimes {
    /// The total time on a core.
    pub running: Duration,
    /// The total time in a run queue.
    pub waiting: Duration,
    /// The total time except the sleep that the thread asked for. It includes steal time, and the
    /// time by which sleeps ended late.
    pub active: Duration,
    /// Threads of one host that have the same value wait in the same run queues.
    pub run_queue_id: u16,
    /// The number of syncs of the satellite's log.
    pub sync_count: u64,
    /// Their total duration, except the waits of the log's thread for a core.
    pub sync_time: Duration,
}

/// For how long a thread was stalled in one interval: it had work, and no core. Its own load does
/// not stall it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Pressure {
    /// The stalled time divided by the interval.
    pub stalled_share: f32,
    /// The part of `stalled_share` that was spent in no run queue.
    pub stolen_share: f32,
    /// The stalled time divided by the time on a core.
    pub stall_ratio: f32,
    /// See [`ThreadTimes::run_queue_id`].
    pub run_queue_id: u16,
    /// The mean duration of the log's syncs, if any has ended.
    pub sync_delay: Option<Duration>,
    /// The share of their time that the thread's cores were idle, or 0 if that was not measured.
    pub idle_share: f32,
}

/// A thread's time on a core or in a run queue, divided by its time on a core.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Slowdown(pub f32);

impl Default for Slowdown {
    fn default() -> Self {
        Self(1.0)
    }
}

impl Slowdown {
    /// Returns the time between a thread's polls, given the configured `poll_interval`.
    pub fn stretch_interval(self, poll_interval: Duration) -> Duration {
        let interval = poll_interval.mul_f32((self.0 / MAX_NORMAL_FACTOR).powi(2));
        interval.min(MAX_STANDING_DELAY / 2).max(poll_interval)
    }

    /// Returns the least time between the turns of a thread without a backlog, if its machine is saturated.
    /// All runnable threads get the same share, so a busy one gets what it needs only while the others sleep.
    pub fn get_turn_interval(self, poll_interval: Duration) -> Option<Duration> {
        let factor = (2.0 * self.0 / MIN_SLEEP_FACTOR).powi(2);
        (self.0 > MIN_SLEEP_FACTOR).then(|| poll_interval.mul_f32(factor).min(MAX_TURN_INTERVAL))
    }

    /// Returns the delay for which timeouts must allow. Any thread of the machine may wait that long.
    pub(crate) fn estimate_queue_delay(self) -> Duration {
        TARGET_LAG.mul_f32((self.0 - MAX_NORMAL_FACTOR.powi(2)).max(0.0))
    }

    /// Returns the share of its batch that work which loads other satellites may start.
    pub(crate) fn compute_work_share(self) -> f32 {
        (MAX_NORMAL_FACTOR.powi(2) / self.0).powi(3).min(1.0)
    }
}

/// Derives the [`Slowdown`] and the [`Pressure`] of one thread.
#[derive(Default)]
pub struct SlowdownMeter {
    next_sample_at: MonotonicTime,
    last_times: ThreadTimes,
    last_times_read_at: Option<MonotonicTime>,
    last_wait_ratio: f32,
    smoothed_wait_ratio: f32,
}

impl SlowdownMeter {
    /// Returns a new factor once per interval. It rises only to the lower of two samples, so one stall
    /// has no effect. It falls gradually, because a thread may briefly have a core to itself.
    /// The pressure is that since the previous result, so the first result has none.
    pub fn poll_sample(
        &mut self,
        now: MonotonicTime,
        read_times: impl FnOnce() -> Option<ThreadTimes>,
    ) -> Option<(Slowdown, Option<Pressure>)> {
        if now < self.next_sample_at {
            return None;
        }
        let elapsed = now + SAMPLE_INTERVAL - self.next_sample_at;
        self.next_sample_at = now + SAMPLE_INTERVAL;
        let times = read_times().filter(|times| times.running > self.last_times.running)?;
        let last = mem::replace(&mut self.last_times, times);
        let running = (times.running - last.running).max(elapsed.mul_f32(MIN_RUNNING_SHARE));
        let wait_ratio = (times.waiting - last.waiting).div_duration_f32(running);
        let weight = elapsed.div_duration_f32(BURST_DURATION);
        let lasting_ratio = wait_ratio.min(mem::replace(&mut self.last_wait_ratio, wait_ratio));
        let fall = (self.smoothed_wait_ratio - wait_ratio).max(0.0) * weight.min(1.0);
        self.smoothed_wait_ratio = lasting_ratio.max(self.smoothed_wait_ratio - fall);
        let interval = self.last_times_read_at.replace(now).map(|read_at| now - read_at);
        let pressure = interval.map(|interval| measure_pressure(last, times, interval));
        Some((Slowdown(1.0 + self.smoothed_wait_ratio), pressure))
    }
}

fn measure_pressure(start: ThreadTimes, end: ThreadTimes, interval: Duration) -> Pressure {
    let (running, waiting) = (end.running - start.running, end.waiting - start.waiting);
    // The wait in a run queue after input has ended a sleep is not part of `active`.
    let stalled = (end.active - start.active).saturating_sub(running).max(waiting);
    Pressure {
        stalled_share: stalled.div_duration_f32(interval),
        stolen_share: (stalled - waiting).div_duration_f32(interval),
        stall_ratio: stalled.div_duration_f32(running.max(interval.mul_f32(MIN_RUNNING_SHARE))),
        run_queue_id: end.run_queue_id,
        idle_share: 0.0,
        sync_delay: (end.sync_time - start.sync_time)
            .checked_div((end.sync_count - start.sync_count) as u32),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slowdown_ignores_one_stall_and_falls_gradually() {
        let (mut meter, mut times) = (SlowdownMeter::default(), ThreadTimes::default());
        let mut now = MonotonicTime(0);
        let factors = [0, 900, 0, 40, 30, 0].map(|waiting_ms| {
            now = now + SAMPLE_INTERVAL;
            times.running += Duration::from_millis(10);
            times.waiting += Duration::from_millis(waiting_ms);
            meter.poll_sample(now, || Some(times)).unwrap().0.0
        });
        assert_eq!(factors, [1.0, 1.0, 1.0, 1.0, 4.0, 3.25]);
        assert_eq!(meter.poll_sample(now, || Some(times)), None);
    }

    #[test]
    fn steal_time_is_pressure_but_no_slowdown() {
        let mut meter = SlowdownMeter::default();
        let samples = [1, 2].map(|count| {
            let active = SAMPLE_INTERVAL * count;
            let times = ThreadTimes { running: active / 4, active, ..ThreadTimes::default() };
            meter.poll_sample(MonotonicTime(0) + active, || Some(times)).unwrap()
        });
        let pressure = Pressure {
            stalled_share: 0.75,
            stolen_share: 0.75,
            stall_ratio: 3.0,
            ..Pressure::default()
        };
        assert_eq!(samples, [(Slowdown(1.0), None), (Slowdown(1.0), Some(pressure))]);
    }

    #[test]
    fn threads_batch_before_they_start_less() {
        let effects = [1.0, 2.0, 4.0, 8.0, 16.0].map(Slowdown).map(|slowdown| {
            let interval = slowdown.stretch_interval(Duration::from_millis(3));
            (interval.as_millis(), 1.0 / slowdown.compute_work_share())
        });
        assert_eq!(effects, [(3, 1.0), (3, 1.0), (12, 1.0), (48, 8.0), (50, 64.0)]);
    }
}
