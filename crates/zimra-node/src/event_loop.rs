//! [`EventLoop`]: one wait for both a thread's connections and its [`Mailbox`].
//!
//! A sender makes a system call only if the receiver is waiting. The receiver announces a wait
//! under the same lock under which it finds the mailbox empty, so no wake-up is lost.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{io, mem};

use zimra_protocol::MonotonicTime;
use zimra_transport::{Endpoint, Network, Service, Waker, read_monotonic_clock};

use crate::pacer::Pacer;

const MAX_OFFERED_MESSAGE_COUNT: usize = 16 * 1024;
const NOT_POISONED: &str = "no thread panics while it holds the lock";

/// What the receiver is blocked in.
enum Wait {
    Poll(Arc<Waker>),
    Pause,
}

struct State<M> {
    messages: Vec<M>,
    needs_turn: bool,
    wait: Option<Wait>,
    dropped_count: u64,
}

/// The messages for one thread from the others.
pub(crate) struct Mailbox<M> {
    state: Mutex<State<M>>,
    pause_ended: Condvar,
}

impl<M> Default for Mailbox<M> {
    fn default() -> Self {
        let state = State { messages: Vec::new(), needs_turn: false, wait: None, dropped_count: 0 };
        Self { state: Mutex::new(state), pause_ended: Condvar::new() }
    }
}

impl<M> Mailbox<M> {
    /// Delivers a message that must not be lost. Its source bounds the number of such messages.
    pub(crate) fn send_message(&self, message: M) {
        self.update_state(|state| state.messages.push(message));
    }

    /// Delivers a message, or drops it if the mailbox is full.
    pub(crate) fn offer_message(&self, message: M) {
        self.update_state(|state| {
            if state.messages.len() < MAX_OFFERED_MESSAGE_COUNT {
                state.messages.push(message);
            } else {
                state.dropped_count += 1;
            }
        });
    }

    /// Makes the receiver run a turn, in which it sees shared state that changed before this call.
    pub(crate) fn request_turn(&self) {
        self.update_state(|_| {});
    }

    pub(crate) fn count_dropped_messages(&self) -> u64 {
        self.lock_state().dropped_count
    }

    fn update_state(&self, update: impl FnOnce(&mut State<M>)) {
        let mut state = self.lock_state();
        update(&mut state);
        state.needs_turn = true;
        let wait = state.wait.take();
        drop(state);
        match wait {
            Some(Wait::Poll(waker)) => waker.wake().expect("an open eventfd accepts a write"),
            Some(Wait::Pause) => self.pause_ended.notify_one(),
            None => {}
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State<M>> {
        self.state.lock().expect(NOT_POISONED)
    }
}

pub(crate) struct EventLoop<M> {
    pub(crate) endpoint: Endpoint,
    pub(crate) mailbox: Arc<Mailbox<M>>,
    waker: Arc<Waker>,
    pacer: Pacer,
    pub(crate) pause_count: u64,
}

impl<M> EventLoop<M> {
    pub(crate) fn new(
        network: Arc<Network>,
        service: Service,
        mailbox: Arc<Mailbox<M>>,
        poll_interval: Duration,
    ) -> io::Result<Self> {
        let (endpoint, waker) = Endpoint::new(network, service)?;
        Ok(Self {
            endpoint,
            mailbox,
            waker: Arc::new(waker),
            pacer: Pacer::new(poll_interval),
            pause_count: 0,
        })
    }

    /// Waits for input, until `deadline` or the end of the pacer's pause, whichever is later. The
    /// endpoint then has its events, and the empty `messages` receives the mailbox's.
    pub(crate) fn wait_for_input(
        &mut self,
        mut deadline: Option<MonotonicTime>,
        messages: &mut Vec<M>,
    ) -> io::Result<()> {
        let now = read_monotonic_clock();
        let pause = self.pacer.get_pause(now);
        let mut state = self.mailbox.lock_state();
        if state.needs_turn {
            deadline = Some(now);
        }
        if pause.is_zero() || !self.endpoint.is_idle() {
            state.wait = Some(Wait::Poll(self.waker.clone()));
            drop(state);
            self.endpoint.receive_events(deadline)?;
            if pause.is_zero() {
                self.pacer.record_poll(read_monotonic_clock());
            }
            state = self.mailbox.lock_state();
        } else if deadline.is_none_or(|deadline| deadline > now) {
            // A message interrupts the pause, so that a follower acknowledges as soon as it has synced.
            state.wait = Some(Wait::Pause);
            self.pause_count += 1;
            state = self.mailbox.pause_ended.wait_timeout(state, pause).expect(NOT_POISONED).0;
            if !state.needs_turn {
                drop(state);
                return self.wait_for_input(deadline, messages);
            }
        }
        (state.needs_turn, state.wait) = (false, None);
        mem::swap(&mut state.messages, messages);
        Ok(())
    }
}
