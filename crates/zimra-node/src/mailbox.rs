//! [`Mailbox`]: the messages for one component, on whichever thread it runs.
//!
//! A sender marks the mailbox as pending and then signals the receiver's thread. That thread resets
//! its signal and then tests its mailboxes before each wait, so no wake-up is lost. A sender makes a
//! system call only if the thread is waiting, so never if both run on the same thread.

use std::mem;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};

use zimra_protocol::MonotonicTime;
use zimra_transport::read_monotonic_clock;

use crate::event_loop::Signal;

const MAX_OFFERED_MESSAGE_COUNT: usize = 16 * 1024;

struct State<M> {
    messages: Vec<M>,
    /// Of the thread that last attached the mailbox.
    signal: Option<Arc<Signal>>,
    dropped_count: u64,
}

pub(crate) struct Mailbox<M> {
    state: Mutex<State<M>>,
    /// Changes only under the lock of `state`.
    is_pending: AtomicBool,
    /// It is set before `is_pending`.
    pending_since_us: AtomicU64,
}

impl<M> Default for Mailbox<M> {
    fn default() -> Self {
        let state = State { messages: Vec::new(), signal: None, dropped_count: 0 };
        Self {
            state: Mutex::new(state),
            is_pending: AtomicBool::new(false),
            pending_since_us: AtomicU64::new(0),
        }
    }
}

impl<M> Mailbox<M> {
    /// Delivers a message that must not be lost. Its source bounds the number of such messages.
    pub(crate) fn send_message(&self, message: M) {
        self.update_state(|state| state.messages.push(message));
    }

    /// Delivers `messages`, and drops those for which the mailbox is full.
    pub(crate) fn offer_messages(&self, messages: impl IntoIterator<Item = M>) {
        self.update_state(|state| {
            let mut messages = messages.into_iter();
            let free_count = MAX_OFFERED_MESSAGE_COUNT.saturating_sub(state.messages.len());
            state.messages.extend(messages.by_ref().take(free_count));
            state.dropped_count += messages.count() as u64;
        });
    }

    /// Makes the receiver run a turn, in which it sees shared state that changed before this call.
    pub(crate) fn request_turn(&self) {
        self.update_state(|_| {});
    }

    /// Makes later senders wake the thread of `signal`.
    pub(crate) fn attach_thread(&self, signal: &Arc<Signal>) {
        self.lock_state().signal = Some(signal.clone());
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.is_pending.load(SeqCst)
    }

    /// Returns when the mailbox became pending, if it is.
    pub(crate) fn get_pending_time(&self) -> Option<MonotonicTime> {
        self.is_pending().then(|| MonotonicTime(self.pending_since_us.load(Relaxed)))
    }

    /// Moves the messages to the empty `messages`, and returns whether the mailbox was pending.
    pub(crate) fn take_messages(&self, messages: &mut Vec<M>) -> bool {
        if !self.is_pending() {
            return false;
        }
        let mut state = self.lock_state();
        self.is_pending.store(false, SeqCst);
        mem::swap(&mut state.messages, messages);
        true
    }

    pub(crate) fn release_memory(&self) {
        self.lock_state().messages.shrink_to_fit();
    }

    pub(crate) fn count_dropped_messages(&self) -> u64 {
        self.lock_state().dropped_count
    }

    fn update_state(&self, update: impl FnOnce(&mut State<M>)) {
        let mut state = self.lock_state();
        update(&mut state);
        if !self.is_pending() {
            self.pending_since_us.store(read_monotonic_clock().0, Relaxed);
        }
        let was_pending = self.is_pending.swap(true, SeqCst);
        let signal = state.signal.as_ref().filter(|_| !was_pending).cloned();
        drop(state);
        if let Some(signal) = signal {
            signal.wake_thread();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State<M>> {
        self.state.lock().expect("no thread panics while it holds the lock")
    }
}
