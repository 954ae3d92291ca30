//! Converts the state that versions up to 0.3.0 stored.
//!
//! The first [`crate::AdvanceClock`] of a cell runs the conversion. It has the same position in every
//! replica's log, so replicas that replay from different checkpoints reach equal states.

use crate::CellState;

/// Replaces every stored wall-clock reading that expires with the origin of the cell's clock.
pub(crate) fn upgrade_state(state: &mut CellState) {
    for index in Vec::from_iter(state.accounts.list_indexes()) {
        state.accounts.reset_times(index);
        state.messaging.inboxes.reset_times(index);
    }
    state.streams.refusals.reset_times();
    state.outbox.reset_times();
}
