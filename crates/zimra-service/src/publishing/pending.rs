//! Completes the work that a notice leaves in its cell: expansions to many followers, and reply
//! links that need an archive check. It also runs the erasure of deleted accounts, promotions and confirmations in groups,
//! and the [`engagement_tasks`]. The work is replicated and idempotent, so each holder simply starts it again.

use std::time::Duration;

use futures::future::try_join_all;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, WorkClass};
use zimra_social::publishing::{DeliverHead, Effect, FinishExpansion, FinishReplyLink};
use zimra_social::{CellState, Command, Outcome, TypedRequest};

use super::notices::append_reply_link;
use super::work_queue::drain_table;
use super::{engagement_tasks, rounds};
use crate::accounts::erase_accounts;
use crate::messaging::{confirm_members, promote_members};
use crate::steps::{Pacer, STEP_ITEM_COUNT, run_jobs};
use crate::{RETRY_DELAY, Service};

/// A large expansion is spread over this time, which leaves its replicas mostly idle.
const EXPANSION_DURATION: Duration = Duration::from_millis(600);

/// Resumes the work that the previous holder left.
pub(crate) fn handle_lease_acquired(service: &Service, cell: CellId) {
    super::shown_counts::update_earlier_copies(service, cell);
    for effect in [
        Effect::ExpansionPending,
        Effect::ReplyLinkPending,
        Effect::ReplyRemovalPending,
        Effect::ErasurePending,
        Effect::PromotionPending,
        Effect::ConfirmationPending,
        Effect::RoundPending,
        Effect::NotificationsInherited,
        Effect::CountsIncomplete,
        Effect::MentionsPending,
        Effect::RetractionPending,
    ] {
        handle_effect(service, cell, effect);
    }
}

/// Makes sure that a task is working through the table that `effect` names.
pub(crate) fn handle_effect(service: &Service, cell: CellId, effect: Effect) {
    if !has_work(service, cell, effect) {
        return;
    }
    service.publishing.tasks.borrow_mut().entry((cell, effect)).or_insert_with(|| {
        let (task, handle) = futures::future::abortable(run_task(service.clone(), cell, effect));
        service.spawn_task(async |_| task.await.unwrap_or_default());
        handle
    });
}

pub(super) fn stop_tasks(service: &Service, cell: CellId) {
    let mut tasks = service.publishing.tasks.borrow_mut();
    tasks.extract_if(|key, _| key.0 == cell).for_each(|(_, handle)| handle.abort());
}

fn has_work(service: &Service, cell: CellId, effect: Effect) -> bool {
    service.host.peek_cell(cell).is_some_and(|state| match effect {
        Effect::ExpansionPending => !state.publishing.pending_expansions.is_empty(),
        Effect::ReplyLinkPending => !state.publishing.pending_reply_links.is_empty(),
        Effect::ReplyRemovalPending => !state.removed_reply_links.is_empty(),
        Effect::RoundPending => state.engagement.has_pending_round(),
        Effect::NotificationsInherited => {
            state.engagement.list_merging_notifications().next().is_some()
        }
        Effect::CountsIncomplete => !state.engagement.incomplete_counts.is_empty(),
        Effect::MentionsPending => !state.engagement.pending_mentions.is_empty(),
        Effect::RetractionPending => !state.engagement.retractions.is_empty(),
        Effect::ConfirmationPending => {
            state.messaging.conversations.list_unconfirmed_changes().next().is_some()
        }
        Effect::ErasurePending => !state.erasures.is_empty(),
        Effect::PromotionPending => !state.messaging.succession.pending_groups.is_empty(),
    })
}

async fn run_task(service: Service, cell: CellId, effect: Effect) {
    while has_work(&service, cell, effect) {
        let result = match effect {
            Effect::ExpansionPending => expand_heads(&service, cell).await,
            Effect::ReplyLinkPending => append_reply_links(&service, cell).await,
            Effect::ReplyRemovalPending => super::reply_removal::erase_links(&service, cell).await,
            Effect::RoundPending => rounds::run_rounds(&service, cell).await,
            Effect::NotificationsInherited => {
                // It fails only without the cell's state.
                _ = rounds::flush_notifications(&service, cell, u32::MAX).await;
                break;
            }
            Effect::CountsIncomplete => engagement_tasks::complete_counts(&service, cell).await,
            Effect::MentionsPending => engagement_tasks::resolve_mentions(&service, cell).await,
            Effect::RetractionPending => {
                engagement_tasks::retract_contributions(&service, cell).await
            }
            Effect::ConfirmationPending => confirm_members(&service, cell).await,
            Effect::ErasurePending => erase_accounts(&service, cell).await,
            Effect::PromotionPending => promote_members(&service, cell).await,
        };
        if result.is_err() {
            service.sleep_for(RETRY_DELAY).await;
        }
    }
    service.publishing.tasks.borrow_mut().remove(&(cell, effect));
}

/// Starts new expansions while earlier ones run, so that none waits for the end of a large one. They
/// are admitted in order, so busy authors starve no other.
async fn expand_heads(service: &Service, cell: CellId) -> Result<(), Error> {
    let list_authors =
        |state: &CellState| state.publishing.pending_expansions.iter().map(|it| *it.0).collect();
    run_jobs(service, cell, list_authors, |author| expand_head(service, cell, author)).await
}

async fn expand_head(service: &Service, cell: CellId, author: AccountKey) -> Result<(), Error> {
    service.host.admit_work(WorkClass::Background, cell).await?;
    let (pending, followers): (_, Vec<_>) = {
        let publishing = &service.host.read_cell(cell)?.publishing;
        let Some(pending) = publishing.pending_expansions.get(&author) else { return Ok(()) };
        (pending.clone(), publishing.feeds.list_followers(author).collect())
    };
    let chunks = followers.chunks(STEP_ITEM_COUNT);
    let pacer = Pacer::new(service, chunks.len(), EXPANSION_DURATION);
    let steps = chunks.enumerate().map(async |(index, followers)| {
        pacer.wait_for_step(index, cell).await?;
        let command =
            DeliverHead { author, head: pending.head.clone(), followers: followers.to_vec() };
        propose_until_accepted(service, cell, command).await
    });
    try_join_all(steps).await?;
    let command = FinishExpansion { author, version: pending.version };
    propose_until_accepted(service, cell, command).await
}

/// Repeats only a refused step. An error would restart every running expansion of the cell.
async fn propose_until_accepted<C>(service: &Service, cell: CellId, command: C) -> Result<(), Error>
where
    C: TypedRequest<Command, Outcome, Output = ()> + Clone,
{
    loop {
        match service.propose_command(cell, command.clone()).await {
            Err(error) if error.code == ErrorCode::Overloaded => {
                service.sleep_for(RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

async fn append_reply_links(service: &Service, cell: CellId) -> Result<(), Error> {
    let list_links =
        |state: &CellState| state.publishing.pending_reply_links.iter().map(|it| *it.0).collect();
    let append_link = async |link| {
        append_reply_link(service, link).await?;
        service.propose_command(cell, FinishReplyLink(link)).await
    };
    drain_table(service, cell, list_links, append_link, drop).await
}
