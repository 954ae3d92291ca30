//! The holder's work on counts, mentions and deleted accounts' likes. Each function empties one table of its cell.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeSet;

use futures::future::try_join_all;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, PostKey, WorkClass};
use zimra_social::CellState;
use zimra_social::engagement::{
    Contribution, MAX_BATCH_ROW_COUNT, ResolveMentions, RetractContributions,
};
use zimra_social::streams::StreamKey;

use super::activity_limits::wait_for_capacity;
use super::counts::search_counts;
use super::work_queue::{MAX_FIRST_ATTEMPT_COUNT, drain_table};
use crate::Service;
use crate::archive::Quorum;
use crate::steps::STEP_ITEM_COUNT;

/// The records of a deleted account that one round trip to the archive reads.
const RETRACTION_RECORD_COUNT: u64 = MAX_BATCH_ROW_COUNT as u64 / 2;

pub(super) async fn complete_counts(service: &Service, cell: CellId) -> Result<(), Error> {
    let list_posts = |state: &CellState| {
        let keys = state.engagement.incomplete_counts.iter().map(|(&key, _)| key);
        keys.map(|(index, sequence)| PostKey { author: AccountKey { cell, index }, sequence })
            .collect()
    };
    let complete_post = async |post| {
        service.host.admit_work(WorkClass::Background, cell).await?;
        service.propose_in_background(cell, search_counts(service, post, Quorum::Two).await?).await
    };
    drain_table(service, cell, list_posts, complete_post, drop).await
}

pub(super) async fn resolve_mentions(service: &Service, cell: CellId) -> Result<(), Error> {
    let stalled_posts = RefCell::new(list_older_posts(&*service.host.read_cell(cell)?));
    let list_posts =
        |state: &CellState| state.engagement.pending_mentions.iter().map(|it| *it.0).collect();
    let take_stalled = |post| stalled_posts.borrow_mut().remove(&post);
    let resolve_post = async |post| match take_stalled(post) {
        true => Err(ErrorCode::Unavailable.into()),
        false => resolve_post(service, post).await,
    };
    let stalled_counts = &service.publishing.activity_limits.stalled_post_counts;
    let report_failures = |post_count| _ = stalled_counts.borrow_mut().insert(cell, post_count);
    drain_table(service, cell, list_posts, resolve_post, report_failures).await
}

/// Lists the posts that a new holder treats as stalled, so that their timeouts delay no new one.
fn list_older_posts(state: &CellState) -> BTreeSet<PostKey> {
    let posts = state.engagement.pending_mentions.iter();
    let mut posts = Vec::from_iter(posts.map(|(&post, it)| (Reverse(it.created_at), post)));
    posts.sort_unstable();
    posts.into_iter().skip(MAX_FIRST_ATTEMPT_COUNT / 2).map(|(_, post)| post).collect()
}

async fn resolve_post(service: &Service, post: PostKey) -> Result<(), Error> {
    let cell = post.author.cell;
    let pending = service.host.read_cell(cell)?.engagement.pending_mentions.get(&post).cloned();
    let handles = pending.map(|it| it.handles).unwrap_or_default();
    let owners = try_join_all(handles.iter().map(|it| service.host.look_up_handle(it))).await?;
    let owners = Vec::from_iter(owners.into_iter().flatten());
    wait_for_capacity(service, cell, &owners.iter().map(|it| it.cell).collect()).await?;
    service.propose_in_background(cell, ResolveMentions(post, owners)).await
}

pub(super) async fn retract_contributions(service: &Service, cell: CellId) -> Result<(), Error> {
    let list_accounts =
        |state: &CellState| state.engagement.retractions.iter().map(|it| *it.0).collect();
    let retract = async |index| retract_records(service, AccountKey { cell, index }).await;
    drain_table(service, cell, list_accounts, retract, drop).await
}

/// Undoes the newest records of `account` that still count. Their steps commit together, in order.
async fn retract_records(service: &Service, account: AccountKey) -> Result<(), Error> {
    let AccountKey { cell, index } = account;
    service.host.admit_work(WorkClass::Background, cell).await?;
    let last = service.host.read_cell(cell)?.engagement.retractions.get(&index).copied();
    let Some(last) = last else { return Ok(()) };
    let sequences = last.saturating_sub(RETRACTION_RECORD_COUNT) + 1..=last;
    let records = service.read_records(StreamKey::Contributions(account), sequences).await?;
    let records = Vec::from_iter(
        records.iter().map(|(sequence, it)| (*sequence, Contribution::from_record(it))),
    );
    let destinations = records.iter().filter_map(|(_, it)| Some(it.as_ref()?.post.author.cell));
    // The log bounds these rows, so an unreachable cell holds back no other.
    _ = wait_for_capacity(service, cell, &destinations.collect()).await;
    let steps = records.rchunks(STEP_ITEM_COUNT).map(|records| {
        service
            .propose_in_background(cell, RetractContributions { index, records: records.to_vec() })
    });
    try_join_all(Vec::from_iter(steps)).await.map(drop)
}
