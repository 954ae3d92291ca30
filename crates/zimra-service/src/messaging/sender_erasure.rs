//! Turns the messages, edits and reactions of a deleted account into tombstones, one page of a
//! conversation at a time.
//!
//! Each erasure updates the inbox of every member, on every replica. So a call proposes a bounded
//! number of inbox updates at a time, and all calls of a worker share one rate, however many accounts
//! and conversations they are for. The concurrent calls of one cell share that rate too, because
//! conversations on many workers can have their members in one cell.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{Either, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::MessageRange;
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, MonotonicTime};
use zimra_social::messaging::{
    ChangeGroup, EraseMessage, GroupChange, MergeNames, NamesUpdate, get_view,
    list_cells_with_stale_names,
};
use zimra_social::publishing::CloseDirect;

use super::annotations::build_annotation_erasure;
use super::erasure_order::{Erasure, list_erasures};
use crate::Service;
use crate::accounts::{IsDeleted, check_erasure_backlog};
use crate::outbox::check_spare_capacity;
use crate::steps::STEP_ITEM_COUNT;

/// The inbox updates of one step, unless a single command has more.
const STEP_UPDATE_COUNT: usize = 1024;
/// The time that the schedule gives one inbox update, which is several times what it takes.
const UPDATE_INTERVAL: Duration = Duration::from_micros(5);
/// The calls of one cell start this far apart, because each begins with a step.
pub(crate) const ERASURE_CALL_INTERVAL: Duration =
    UPDATE_INTERVAL.saturating_mul(STEP_UPDATE_COUNT as u32);
/// A call starts no step later than this, so that it answers before its caller's timeout. It
/// covers one step for each concurrent call of one cell.
pub(super) const MAX_CALL_DURATION: Duration = Duration::from_millis(700);

/// The time at which a worker may start its next step.
#[derive(Default)]
pub(super) struct ErasureSchedule(Cell<MonotonicTime>);

/// Asks a conversation's home cell to erase the messages of `sender` in the page before `end_sequence`,
/// or the newest of them. It returns the `end_sequence` of the next call, or 0.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseSender {
    pub(crate) conversation: ConversationKey,
    pub(crate) sender: AccountKey,
    /// It is `u64::MAX` in the first call.
    pub(crate) end_sequence: u64,
    /// The calls that the cell of `sender` makes at once.
    pub(crate) call_count: u32,
}

pub(super) async fn erase_page(service: &Service, call: &EraseSender) -> Result<u64, Error> {
    let EraseSender { conversation, sender, end_sequence, call_count } = *call;
    let cell = conversation.get_home_cell();
    let mut end = service.host.get_time().monotonic;
    let deadline = end + MAX_CALL_DURATION;
    let inbox_count =
        service.host.read_cell(cell)?.messaging.conversations.count_participants(conversation);
    let step_length = (STEP_UPDATE_COUNT / inbox_count.max(1)).clamp(1, MAX_PAGE_ITEMS as usize);
    let admit_step = || admit_updates(service, conversation, step_length * inbox_count, deadline);
    // The first step includes the departure and the read, so that an admitted call makes progress.
    admit_step().await?;
    if end_sequence == u64::MAX {
        refuse_late_sends(service, conversation, sender).await?;
    }
    let Ok(view) = get_view(&*service.host.read_cell(cell)?, conversation, sender) else {
        return Ok(0);
    };
    check_erasure_backlog(service, cell)?;
    let (ranges, has_more) =
        view.select_page(MessageRange::Before(end_sequence), MAX_PAGE_ITEMS.into());
    let mut next_sequence = ranges.first().filter(|_| has_more).map_or(0, |range| *range.start());
    let records = list_erasures(service, (conversation, sender), view, ranges).await?;
    let mut erasures = Vec::new();
    for (index, step) in records.chunks(step_length).enumerate() {
        if index > 0 && end < deadline {
            service.host.sleep_until(end).await;
        }
        if index > 0 && (end >= deadline || admit_step().await.is_err()) {
            next_sequence = step[0].newest_sequence + 1;
            break;
        }
        end = end + UPDATE_INTERVAL * call_count * (step.len() * inbox_count) as u32;
        let now = service.host.get_time().wall;
        erasures.extend(step.iter().map(|&Erasure { sequence, target_sequence, .. }| {
            let erase = EraseMessage { conversation, sequence, now };
            match build_annotation_erasure(service, &erase, target_sequence) {
                Some(command) => Either::Left(service.propose_command(cell, command)),
                None => Either::Right(service.propose_command(cell, erase)),
            }
        }));
    }
    try_join_all(erasures).await?;
    service.host.sleep_until(end.min(deadline)).await;
    Ok(next_sequence)
}

/// Waits until the worker may propose `update_count` inbox updates of `conversation`. Returns
/// `Overloaded` if that is after `deadline`, or if other cells are behind with the earlier ones.
pub(super) async fn admit_updates(
    service: &Service,
    conversation: ConversationKey,
    update_count: usize,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    check_spare_capacity(service, conversation)?;
    pace_updates(service, update_count, deadline).await
}

/// Like [`admit_updates`], whatever the outbox holds.
pub(super) async fn pace_updates(
    service: &Service,
    update_count: usize,
    deadline: MonotonicTime,
) -> Result<(), Error> {
    let next_start = &service.messaging.erasure_schedule.0;
    let start = next_start.get().max(service.host.get_time().monotonic);
    if start > deadline {
        return Err(ErrorCode::Overloaded.into());
    }
    next_start.set(start + UPDATE_INTERVAL * update_count as u32);
    service.host.sleep_until(start).await;
    Ok(())
}

/// Commits the hidden names of the deleted `account` in its peers' cells, ahead of the outbox. Those
/// then accept no message to it. The deletion is already stored, so no failure is reported as a refusal.
pub(crate) async fn commit_hidden_names(
    service: &Service,
    account: AccountKey,
) -> Result<(), Error> {
    let updates = {
        let state = service.host.read_cell(account.cell)?;
        let cells = list_cells_with_stale_names(&state, account.index).into_iter();
        Vec::from_iter(
            cells.map(|cell| (cell, NamesUpdate::from_state(&state, account.index, cell))),
        )
    };
    let calls = stream::iter(updates)
        .map(async |(cell, update)| {
            // A request that waits holds a permit that other accounts' sign-ins need.
            let call = service.call_monitored_cell(cell, MergeNames(vec![update]));
            service
                .skip_if_unreachable(cell, call)
                .await
                .ok()
                .flatten()
                .ok_or(ErrorCode::OutcomeUnknown)
        })
        .buffer_unordered(STEP_ITEM_COUNT);
    calls.try_collect().await.map_err(Error::from)
}

/// Closes the direct conversation of `caller` and `account` if the latter is deleted. Its own cell
/// does so only when it learns of the conversation, which can be after the first message.
pub(super) async fn close_if_deleted(
    service: &Service,
    caller: AccountKey,
    account: AccountKey,
) -> Result<(), Error> {
    if service.call_monitored_cell(account.cell, IsDeleted(account.index)).await? {
        let cell = ConversationKey::from_pair(caller, account).get_home_cell();
        service.call_cell(cell, CloseDirect { account, peer: caller }).await?;
    }
    Ok(())
}

/// A send can be in flight when its account is deleted, and must not be stored behind the scan.
async fn refuse_late_sends(
    service: &Service,
    conversation: ConversationKey,
    account: AccountKey,
) -> Result<(), Error> {
    let cell = conversation.get_home_cell();
    if let Some(peer) = conversation.find_peer(account) {
        return service.propose_command(cell, CloseDirect { account, peer }).await;
    }
    let (change, now) = (GroupChange::RemoveMember(account), service.host.get_time().wall);
    let departure =
        ChangeGroup { conversation, actor: account, change, is_blocked: false, write: None, now };
    match service.propose_command(cell, departure).await {
        Err(error) if error.code == ErrorCode::NotFound => Ok(()),
        result => result,
    }
}
