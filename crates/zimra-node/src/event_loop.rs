//! [`EventLoop`]: one wait for both a thread's connections and its [`Mailbox`].
//!
//! A sender makes a system call only if the receiver is waiting. The receiver announces a wait
//! under the same lock under which it finds the mailbox empty, so no wake-up is lost.

use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, mem};

use zimra_protocol::MonotonicTime;
use zimra_transport::{Endpoint, Network, Service, Waker};

const MAX_OFFERED_MESSAGE_COUNT: usize = 16 * 1024;

struct State<M> {
    messages: Vec<M>,
    needs_turn: bool,
    /// Present while the receiver waits.
    waker: Option<Arc<Waker>>,
    dropped_count: u64,
}

/// The messages for one thread from the others.
pub(crate) struct Mailbox<M>(Mutex<State<M>>);

impl<M> Default for Mailbox<M> {
    fn default() -> Self {
        Self(Mutex::new(State {
            messages: Vec::new(),
            needs_turn: false,
            waker: None,
            dropped_count: 0,
        }))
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
        let waker = state.waker.take();
        drop(state);
        if let Some(waker) = waker {
            waker.wake().expect("an open eventfd accepts a write");
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State<M>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

pub(crate) struct EventLoop<M> {
    pub(crate) endpoint: Endpoint,
    pub(crate) mailbox: Arc<Mailbox<M>>,
    waker: Arc<Waker>,
}

impl<M> EventLoop<M> {
    pub(crate) fn new(
        network: Arc<Network>,
        service: Service,
        mailbox: Arc<Mailbox<M>>,
    ) -> io::Result<Self> {
        let (endpoint, waker) = Endpoint::new(network, service)?;
        Ok(Self { endpoint, mailbox, waker: Arc::new(waker) })
    }

    /// Waits for input, at most until `deadline`. The endpoint then has its events, and the empty
    /// `messages` receives the mailbox's.
    pub(crate) fn wait_for_input(
        &mut self,
        mut deadline: Option<MonotonicTime>,
        messages: &mut Vec<M>,
    ) -> io::Result<()> {
        match &mut *self.mailbox.lock_state() {
            State { needs_turn: true, .. } => deadline = Some(MonotonicTime(0)),
            State { waker, .. } => *waker = Some(self.waker.clone()),
        }
        self.endpoint.receive_events(deadline)?;
        let mut state = self.mailbox.lock_state();
        (state.needs_turn, state.waker) = (false, None);
        mem::swap(&mut state.messages, messages);
        Ok(())
    }
}
