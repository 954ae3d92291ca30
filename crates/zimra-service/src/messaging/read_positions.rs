//! The read position after a send that names how far its sender has read.
//!
//! A message that was written offline follows records that its sender has not seen. Several kinds of
//! notices tell the sender's cell of a message, and each would raise the position past those. So the
//! first such send detaches the row's position from its owner's messages, before it is appended.

use zimra_protocol::Error;
use zimra_social::messaging::{DetachReadPosition, MarkRead};

use super::Membership;
use super::recounts::recount_rows;

/// Returns whether a send must raise the position itself, or may have to because the cell has left.
/// A former holder's replica may lack the command that has detached the position.
pub(super) fn is_detached(Membership { service, caller, conversation }: Membership<'_>) -> bool {
    (service.host.read_cell(caller.cell).ok())
        .is_none_or(|state| state.messaging.inboxes.is_read_position_detached(caller, conversation))
}

/// Returns whether any replica of the caller's cell shows that the row is detached, which is permanent.
pub(super) fn is_known_detached(
    Membership { service, caller, conversation }: Membership<'_>,
) -> bool {
    (service.host.peek_cell(caller.cell)).is_some_and(|state| {
        state.messaging.inboxes.is_read_position_detached(caller, conversation)
    })
}

/// Precedes a send that has a `read_sequence`.
pub(super) async fn detach_position(membership: Membership<'_>) -> Result<(), Error> {
    let Membership { service, caller, conversation } = membership;
    if service
        .host
        .read_cell(caller.cell)?
        .messaging
        .inboxes
        .is_read_position_detached(caller, conversation)
    {
        return Ok(());
    }
    service
        .propose_command(caller.cell, DetachReadPosition { index: caller.index, conversation })
        .await
}

/// Follows a send to a detached row, which already has the record `sequence`.
pub(super) async fn raise_position(membership: Membership<'_>, sequence: u64) -> Result<(), Error> {
    let Membership { service, caller, conversation } = membership;
    let (is_raised, needs_recount) =
        service.host.peek_cell(caller.cell).map_or((false, false), |state| {
            let inboxes = &state.messaging.inboxes;
            let read_sequence = inboxes.get_row(caller, conversation).map(|row| row.read_sequence);
            (read_sequence >= Some(sequence), inboxes.get_recount(caller, conversation).is_some())
        });
    if !is_raised {
        let command = MarkRead { index: caller.index, conversation, sequence, write: None };
        service.call_cell(caller.cell, command).await.map_err(Error::into_unknown_outcome)?;
    }
    if needs_recount {
        // Only the rules of 0.6.0 leave one. The next list would do it too, but the conversation's cell may be unreachable by then.
        service.spawn_task(async move |service| {
            drop(recount_rows(&service, caller, vec![conversation]).await)
        });
    }
    Ok(())
}
