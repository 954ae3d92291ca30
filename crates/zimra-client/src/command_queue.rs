//! [`CommandQueue`]: carries commands from a client's handles to its task.
//!
//! It is part of the handles' shared state, and holds no memory while it is empty. A channel would
//! add several allocations, which are out of the processor's cache when a request starts.

use std::mem;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use crate::dispatcher::Command;

/// Bounded by the client's request permits and its number of streams.
#[derive(Default)]
pub(crate) struct CommandQueue(Mutex<State>);

#[derive(Default)]
struct State {
    commands: Vec<Command>,
    waker: Option<Waker>,
    is_closed: bool,
}

impl CommandQueue {
    /// If the task has stopped, `command` is dropped, which closes its reply channel.
    pub(crate) fn push_command(&self, command: Command) {
        let mut state = self.lock_state();
        if state.is_closed {
            return;
        }
        state.commands.push(command);
        if let Some(waker) = state.waker.take() {
            drop(state);
            waker.wake();
        }
    }

    /// Removes all commands. The next one, or dropping the queue, wakes `waker`.
    pub(crate) fn take_commands(&self, waker: &Waker) -> Vec<Command> {
        let mut state = self.lock_state();
        state.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
        mem::take(&mut state.commands)
    }

    pub(crate) fn close(&self) {
        *self.lock_state() = State { is_closed: true, ..State::default() };
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for CommandQueue {
    fn drop(&mut self) {
        if let Some(waker) = self.lock_state().waker.take() {
            waker.wake();
        }
    }
}
