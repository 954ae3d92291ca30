//! The holder's work on likes, counts and notifications. Each function is one pass of a pending task.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use zimra_protocol::hash::hash_integer;
use zimra_protocol::{AccountKey, CellId, Error, PostKey, WorkClass};
use zimra_social::engagement::{
    Contribution, FlushNotifications, PublishCounts, ResolveMentions, RetractContributions,
};
use zimra_social::streams::StreamKey;

use super::counts::search_counts;
use crate::Service;
use crate::steps::STEP_ITEM_COUNT;

/// Likes, reposts and follows merge into one notification for up to this long.
const ROUND_INTERVAL_US: u64 = 5_000_000;
/// One in this many rounds publishes counts, and appends the notifications of many actors.
const FULL_ROUND_PERIOD: u64 = 4;
const MANY_ACTORS: u32 = 10;

/// Waits for the next round of `cell`, and runs it. Rounds follow the wall clock, so that no handoff
/// postpones one.
pub(super) async fn run_round(service: &Service, cell: CellId) -> Result<(), Error> {
    let offset_us = hash_integer(cell.0.into()) % (FULL_ROUND_PERIOD * ROUND_INTERVAL_US);
    let time_us = service.host.get_time().wall.0 + offset_us;
    service.sleep_for(Duration::from_micros(ROUND_INTERVAL_US - time_us % ROUND_INTERVAL_US)).await;
    let is_full = (time_us / ROUND_INTERVAL_US).is_multiple_of(FULL_ROUND_PERIOD);
    let (mut recipients, authors) = {
        let engagement = &service.host.read_cell(cell)?.engagement;
        let due =
            engagement.list_merging_notifications().filter(|it| is_full || it.1 < MANY_ACTORS);
        let authors = engagement.changed_authors.iter().take_while(|_| is_full);
        (Vec::from_iter(due.map(|it| it.0)), Vec::from_iter(authors.map(|it| *it.0)))
    };
    recipients.dedup();
    for indexes in recipients.chunks(STEP_ITEM_COUNT) {
        service.host.admit_work(WorkClass::Background, cell).await?;
        service.propose_command(cell, FlushNotifications(indexes.to_vec())).await?;
    }
    for indexes in authors.chunks(STEP_ITEM_COUNT) {
        service.host.admit_work(WorkClass::Background, cell).await?;
        service.propose_command(cell, PublishCounts(indexes.to_vec())).await?;
    }
    Ok(())
}

pub(super) async fn complete_counts(service: &Service, cell: CellId) -> Result<(), Error> {
    let posts = Vec::from_iter(
        (service.host.read_cell(cell)?.engagement.incomplete_counts.iter().take(STEP_ITEM_COUNT))
            .map(|(&(index, sequence), _)| PostKey {
                author: AccountKey { cell, index },
                sequence,
            }),
    );
    let steps = posts.into_iter().map(async |post| {
        service.propose_in_background(cell, search_counts(service, post).await?).await
    });
    join_all(steps).await.into_iter().collect()
}

pub(super) async fn resolve_mentions(service: &Service, cell: CellId) -> Result<(), Error> {
    let posts = Vec::from_iter(
        (service.host.read_cell(cell)?.engagement.pending_mentions.iter().take(STEP_ITEM_COUNT))
            .map(|(&post, mentions)| (post, mentions.handles.clone())),
    );
    let steps = posts.into_iter().map(async |(post, handles)| {
        let owners = try_join_all(handles.iter().map(|it| service.host.look_up_handle(it))).await?;
        let command = ResolveMentions(post, owners.into_iter().flatten().collect());
        service.propose_in_background(cell, command).await
    });
    join_all(steps).await.into_iter().collect()
}

pub(super) async fn retract_contributions(service: &Service, cell: CellId) -> Result<(), Error> {
    let accounts = Vec::from_iter(
        service.host.read_cell(cell)?.engagement.retractions.iter().map(|it| (*it.0, *it.1)),
    );
    let mut result = Ok(());
    for (index, last) in accounts {
        let step = async {
            service.host.admit_work(WorkClass::Background, cell).await?;
            let stream = StreamKey::Contributions(AccountKey { cell, index });
            let first = last.saturating_sub(STEP_ITEM_COUNT as u64) + 1;
            let records = service.read_records(stream, first..=last).await?.into_iter();
            let records = records.map(|(sequence, it)| (sequence, Contribution::from_record(&it)));
            let command = RetractContributions { index, records: records.collect() };
            service.propose_in_background(cell, command).await
        };
        result = step.await.and(result);
    }
    result
}
