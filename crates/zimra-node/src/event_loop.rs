//! [`EventLoop`]: one paced wait for a thread's endpoints and for its [`Signal`].

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use zimra_protocol::MonotonicTime;
use zimra_transport::{Endpoint, Waiter, Waker, read_monotonic_clock, round_up_to_tick};

use crate::pacer::Pacer;

const NOT_POISONED: &str = "no thread panics while it holds the lock";
/// How late a timer may end a sleep on a machine with idle cores.
const WAKE_UP_LATENCY: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Running,
    Signalled,
    Polling,
    Paused,
}

/// Ends the wait of one thread.
pub(crate) struct Signal {
    state: Mutex<State>,
    pause_ended: Condvar,
    waker: Waker,
}

impl Signal {
    pub(crate) fn wake_thread(&self) {
        let state = std::mem::replace(&mut *self.lock_state(), State::Signalled);
        match state {
            State::Polling => self.waker.wake(),
            State::Paused => self.pause_ended.notify_one(),
            State::Running | State::Signalled => {}
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }
}

/// The waits of any number of event loops.
#[derive(Default)]
pub(crate) struct WaitCounts {
    pub(crate) blocking_polls: AtomicU64,
    pub(crate) pauses: AtomicU64,
}

pub(crate) struct EventLoop {
    pub(crate) signal: Arc<Signal>,
    waiter: Waiter,
    pub(crate) pacer: Pacer,
    counts: Arc<WaitCounts>,
    /// The time of creation, plus all sleep that the thread has asked for.
    active_origin: MonotonicTime,
}

impl EventLoop {
    pub(crate) fn new(poll_interval: Duration, counts: Arc<WaitCounts>) -> io::Result<Self> {
        let waiter = Waiter::new()?;
        let (state, waker) = (Mutex::new(State::Running), waiter.get_waker());
        let signal = Arc::new(Signal { state, pause_ended: Condvar::new(), waker });
        let active_origin = read_monotonic_clock();
        Ok(Self { signal, waiter, pacer: Pacer::new(poll_interval), counts, active_origin })
    }

    /// Returns the total time until `now`, except the sleep that the thread has asked for.
    pub(crate) fn get_active_time(&self, now: MonotonicTime) -> Duration {
        now - self.active_origin
    }

    /// Forgets earlier signals. The thread then tests its mailboxes for [`Self::wait_for_input`].
    pub(crate) fn reset_signal(&self) {
        *self.signal.lock_state() = State::Running;
    }

    /// Waits for input, until `deadline` or the end of the pacer's pause, whichever is later. The
    /// `endpoints` then have their events.
    pub(crate) fn wait_for_input(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        deadline: Option<MonotonicTime>,
        has_messages: bool,
    ) -> io::Result<()> {
        let now = read_monotonic_clock();
        let pause = self.pacer.get_pause(now);
        let must_poll = pause.is_zero() || endpoints.iter().any(|endpoint| !endpoint.is_idle());
        let mut state = self.signal.lock_state();
        let deadline =
            if has_messages || *state == State::Signalled { Some(now) } else { deadline };
        let is_due = deadline.is_some_and(|deadline| deadline <= now);
        if must_poll {
            *state = if is_due { State::Running } else { State::Polling };
            drop(state);
            if self.waiter.receive_events(endpoints, deadline)? {
                self.counts.blocking_polls.fetch_add(1, Relaxed);
                self.active_origin = self.active_origin + measure_sleep(now, deadline);
            }
            if pause.is_zero() {
                self.pacer.record_poll(read_monotonic_clock());
            }
            self.reset_signal();
        } else if !is_due {
            // A message interrupts the pause, so that a follower acknowledges as soon as it has synced.
            *state = State::Paused;
            self.counts.pauses.fetch_add(1, Relaxed);
            state = self.signal.pause_ended.wait_timeout(state, pause).expect(NOT_POISONED).0;
            self.active_origin = self.active_origin + measure_sleep(now, Some(now + pause));
            if *state == State::Paused {
                *state = State::Running;
                drop(state);
                return self.wait_for_input(endpoints, deadline, false);
            }
        }
        Ok(())
    }
}

/// Returns how much of the time since `start` a thread that waited until `deadline` chose to sleep.
fn measure_sleep(start: MonotonicTime, deadline: Option<MonotonicTime>) -> Duration {
    let latest_end = deadline.map(|deadline| round_up_to_tick(deadline) + WAKE_UP_LATENCY);
    let now = read_monotonic_clock();
    latest_end.map_or(now, |latest_end| latest_end.min(now)) - start
}
