//! Promotes a member of each group whose admins are all suspended. The queue of those groups is
//! replicated, so every holder continues it.

use futures::{StreamExt, stream};
use zimra_protocol::{CellId, ConversationKey, Error};
use zimra_social::messaging::PromoteMember;

use super::sender_erasure::{MAX_CALL_DURATION, pace_updates};
use crate::Service;
use crate::outbox::check_spare_capacity;
use crate::steps::STEP_ITEM_COUNT;

/// Makes one attempt for each queued group of `cell`. A failure holds back no other group.
pub(crate) async fn promote_members(service: &Service, cell: CellId) -> Result<(), Error> {
    let groups = {
        let state = service.host.read_cell(cell)?;
        Vec::from_iter(state.messaging.succession.pending_groups.iter().map(|(&group, ())| group))
    };
    let attempts = stream::iter(groups).map(|group| promote_member(service, group));
    attempts.buffer_unordered(STEP_ITEM_COUNT).fold(Ok(()), async |all, one| all.and(one)).await
}

/// A promotion updates the inbox of every member, so it shares the rate of erasures.
async fn promote_member(service: &Service, conversation: ConversationKey) -> Result<(), Error> {
    check_spare_capacity(service, conversation)?;
    pace_change(service, conversation).await?;
    let command = PromoteMember { conversation, now: service.host.get_time().wall };
    service.propose_command(conversation.get_home_cell(), command).await
}

/// Waits until the worker may propose a change that updates the inbox of every member of `group`.
pub(super) async fn pace_change(service: &Service, group: ConversationKey) -> Result<(), Error> {
    let inbox_count = service
        .host
        .read_cell(group.get_home_cell())?
        .messaging
        .conversations
        .count_participants(group);
    pace_updates(service, inbox_count, service.host.get_time().monotonic + MAX_CALL_DURATION).await
}
