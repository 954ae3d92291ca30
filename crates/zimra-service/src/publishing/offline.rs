//! Prototype: archives the feeds of inactive readers, and restores a feed on its first use.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, Error, ErrorCode, codec};
use zimra_social::publishing::{
    ArchiveFeeds, CatchUpFeed, Feed, Follower, RestoreFeed, should_archive_feeds,
};
use zimra_social::streams::StreamKey;

use crate::Service;

/// Returns the heads of accounts of the called cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHeads(pub(super) Vec<AccountKey>);

pub(super) fn is_feed_archived(service: &Service, account: AccountKey) -> bool {
    let state = service.host.peek_cell(account.cell);
    state.is_some_and(|state| state.publishing.feeds.get_feed(account.index).is_archived())
}

pub(super) async fn restore_feed(service: &Service, account: AccountKey) -> Result<(), Error> {
    let stream = StreamKey::Feeds(account);
    let sequence = service.host.read_cell(account.cell)?.streams.get_last_sequence(stream);
    let record = service.read_record(stream, sequence).await?;
    let feed: Feed = (record.and_then(|record| codec::decode(record.get_payload()?).ok()))
        .ok_or_else(|| Error::new(ErrorCode::Internal, "an archived feed is missing"))?;
    let sources = Vec::from_iter(feed.list_active_sources());
    service.propose_command(account.cell, RestoreFeed { account, sequence, feed }).await?;
    let authors = sources.iter().map(|(_, source)| (source.author.cell, source.author));
    let heads = service.call_cells(authors, ReadHeads).await?;
    let missed: Vec<_> = (sources.into_iter().zip(heads))
        .filter(|((_, it), head)| (it.sequence, it.revision) != (head.sequence, head.revision))
        .map(|((slot, it), head)| (Follower { index: account.index, slot }, it.author, head))
        .collect();
    if !missed.is_empty() {
        service.propose_command(account.cell, CatchUpFeed(missed)).await?;
    }
    Ok(())
}

pub(super) fn archive_inactive_feeds(service: &Service) {
    if !should_archive_feeds() {
        return;
    }
    let now = service.host.get_time();
    for (cell, indexes) in service.publishing.readers.borrow_mut().take_expired(now.monotonic) {
        service.spawn_task(async move |service| {
            let command = ArchiveFeeds { indexes, now: now.wall };
            service.propose_in_background(cell, command).await.unwrap_or_default();
        });
    }
}
