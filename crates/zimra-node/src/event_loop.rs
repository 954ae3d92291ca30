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
    pub(crate) fn new(pacer: Pacer, counts: Arc<WaitCounts>) -> io::Result<Self> {
        let waiter = Waiter::new()?;
        let (state, waker) = (Mutex::new(State::Running), waiter.get_waker());
        let signal = Arc::new(Signal { state, pause_ended: Condvar::new(), waker });
        let active_origin = read_monotonic_clock();
        Ok(Self { signal, waiter, pacer, counts, active_origin })
    }

    /// Returns the total time until `now`, except the sleep that the thread has asked for.
    pub(crate) fn get_active_time(&self, now: MonotonicTime) -> Duration {
        now - self.active_origin
    }

    /// Forgets earlier signals. The thread then tests its mailboxes for [`Self::wait_for_input`].
    pub(crate) fn reset_signal(&self) {
        *self.signal.lock_state() = State::Running;
    }

    /// Sleeps until `sleep_end`, whatever arrives, and then waits for input until `deadline`.
    pub(crate) fn sleep_and_wait_for_input(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        sleep_end: MonotonicTime,
        deadline: Option<MonotonicTime>,
        has_messages: bool,
    ) -> io::Result<()> {
        let start = read_monotonic_clock();
        if start < sleep_end {
            self.counts.pauses.fetch_add(1, Relaxed);
            std::thread::sleep(sleep_end - start);
            self.active_origin = self.active_origin + measure_sleep(start, Some(sleep_end));
        }
        let (now, mut state) = (read_monotonic_clock(), self.signal.lock_state());
        let deadline =
            if has_messages || *state == State::Signalled { Some(now) } else { deadline };
        *state = select_poll_state(now, deadline);
        drop(state);
        self.receive_events(endpoints, now, deadline)?;
        self.pacer.record_poll(read_monotonic_clock());
        Ok(())
    }

    /// Waits for input, until `deadline` or the end of the pacer's pause, whichever is later. The
    /// `endpoints` then have their events. The last `terminal_count` of them serve terminals.
    pub(crate) fn wait_for_input(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        terminal_count: usize,
        deadline: Option<MonotonicTime>,
        has_messages: bool,
    ) -> io::Result<()> {
        let first_terminal = endpoints.len() - terminal_count;
        let has_work = |endpoints: &[&mut Endpoint]| endpoints.iter().any(|it| !it.is_idle());
        let window = (self.pacer.get_terminal_window())
            .filter(|_| terminal_count > 0 && !has_work(&endpoints[first_terminal..]));
        if let Some(window) = window {
            let (links, terminals) = endpoints.split_at_mut(first_terminal);
            let deadline = deadline.map_or(window.end, |it| it.min(window.end));
            self.poll_endpoints(links, Some(deadline), Some(window.end), has_messages)?;
            let now = read_monotonic_clock();
            if now < window.start {
                return Ok(());
            }
            self.waiter.receive_events(terminals, Some(now))?;
        } else if !self.poll_endpoints(endpoints, deadline, None, has_messages)? {
            return Ok(());
        }
        let has_input = has_work(&endpoints[first_terminal..]);
        self.pacer.record_terminal_poll(read_monotonic_clock(), has_input);
        Ok(())
    }

    /// Pauses, at most until `max_pause_end`, and then polls. Returns false if a message or an expired
    /// `deadline` needs a turn before that.
    fn poll_endpoints(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        mut deadline: Option<MonotonicTime>,
        max_pause_end: Option<MonotonicTime>,
        has_messages: bool,
    ) -> io::Result<bool> {
        let mut now = read_monotonic_clock();
        let mut state = self.signal.lock_state();
        if has_messages || *state == State::Signalled {
            deadline = Some(now);
        }
        let pause_end = self.pacer.get_pause_end(now);
        let has_leftovers = endpoints.iter().any(|endpoint| !endpoint.is_idle());
        if let Some(end) = pause_end.filter(|_| !has_leftovers) {
            // A commit or a read may wait for a control frame.
            let arrivals = endpoints.iter().filter_map(|it| it.find_control_arrival(end));
            let arrivals = arrivals.filter(|_| !self.pacer.is_stretched());
            let end = arrivals.chain(max_pause_end.map(round_up_to_tick)).fold(end, Ord::min);
            if now < end {
                if deadline.is_some_and(|deadline| deadline <= now) {
                    return Ok(false);
                }
                // A message interrupts the pause, so that a follower acknowledges as soon as it has synced.
                *state = State::Paused;
                self.counts.pauses.fetch_add(1, Relaxed);
                state =
                    self.signal.pause_ended.wait_timeout(state, end - now).expect(NOT_POISONED).0;
                self.active_origin = self.active_origin + measure_sleep(now, Some(end));
                if *state != State::Paused {
                    return Ok(false);
                }
                now = read_monotonic_clock();
            }
        }
        *state = select_poll_state(now, deadline);
        drop(state);
        self.receive_events(endpoints, now, deadline)?;
        if pause_end.is_none() || !has_leftovers {
            self.pacer.record_poll(read_monotonic_clock());
        }
        Ok(true)
    }

    fn receive_events(
        &mut self,
        endpoints: &mut [&mut Endpoint],
        now: MonotonicTime,
        deadline: Option<MonotonicTime>,
    ) -> io::Result<()> {
        if self.waiter.receive_events(endpoints, deadline)? {
            self.counts.blocking_polls.fetch_add(1, Relaxed);
            self.active_origin = self.active_origin + measure_sleep(now, deadline);
        }
        self.reset_signal();
        Ok(())
    }
}

fn select_poll_state(now: MonotonicTime, deadline: Option<MonotonicTime>) -> State {
    if deadline.is_some_and(|deadline| deadline <= now) { State::Running } else { State::Polling }
}

/// Returns how much of the time since `start` a thread that waited until `deadline` chose to sleep.
fn measure_sleep(start: MonotonicTime, deadline: Option<MonotonicTime>) -> Duration {
    let latest_end = deadline.map(|deadline| round_up_to_tick(deadline) + WAKE_UP_LATENCY);
    let now = read_monotonic_clock();
    latest_end.map_or(now, |latest_end| latest_end.min(now)) - start
}
