//! Deliberate defects, which the simulator enables to show that its checks can fail.

use std::cell::Cell;

/// A deliberate defect of the cell state machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Loading a checkpoint drops idempotency keys, so a retry after a handoff is stored twice.
    DropIdempotencyKeys,
    /// The outbox drops the entry of every third version, so other cells never learn of it.
    DropOutboxEntry,
    /// A sender's view is not merged, so a read can miss the account's own send to another cell.
    DropSenderView,
}

thread_local! {
    static ENABLED_DEFECT: Cell<Option<Defect>> = const { Cell::new(None) };
}

/// Selects the defect of all state machines that run on the calling thread.
pub fn set_defect(defect: Option<Defect>) {
    ENABLED_DEFECT.set(defect);
}

/// It is false without debug assertions, so that no release build contains a defect.
pub(crate) fn is_enabled(defect: Defect) -> bool {
    cfg!(debug_assertions) && ENABLED_DEFECT.get() == Some(defect)
}
