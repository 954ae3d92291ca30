//! Reads the counts of posts in their author's cell.

use std::time::Duration;

use futures::future::{Either, select, select_ok, try_join};
use zimra_protocol::api::PostCounts;
use zimra_protocol::{AccountKey, Error, PostKey};
use zimra_social::CellState;
use zimra_social::engagement::{
    CompleteCounts, CountsUpdate, StoredCounts, build_counts_record, find_counts,
};
use zimra_social::publishing::BACKFILL_POST_COUNT;
use zimra_social::streams::{RestoreReplyList, StreamKey, build_header_record};

use crate::Service;
use crate::archive::Quorum;

/// A read searches for archived counts twice, this far apart, and then returns its posts without them.
/// A crash on their route can lose the first calls. The second search needs only one archive holder, like the posts.
const SEARCH_INTERVAL: Duration = Duration::from_millis(500);

/// Searches the archive for the evicted counts and reply list of the local `post`.
pub(super) async fn search_counts(
    service: &Service,
    post: PostKey,
    quorum: Quorum,
) -> Result<CompleteCounts, Error> {
    let probe = build_counts_record(post);
    let counts = service.find_key_with_quorum(StreamKey::Counts(post.author), &probe, quorum);
    let probe = build_header_record(post);
    let header = service.find_key_with_quorum(StreamKey::ReplyHeaders(post.author), &probe, quorum);
    let ((counts, checked_sequence), (header, _)) = try_join(counts, header).await?;
    let record = header.and_then(|(_, record)| record);
    let link_count = RestoreReplyList { post, record, checked_sequence: 0 }.count_records();
    let archived = StoredCounts::from_record(counts.and_then(|(_, record)| record).as_ref());
    Ok(CompleteCounts { post, archived: archived.with_links(link_count), checked_sequence })
}

/// Returns the counts of a local post, of which the cell had only `partial` ones in this turn.
/// Returns `None` if the search fails or times out.
pub(super) async fn read_archived_counts(
    service: &Service,
    post: PostKey,
    partial: StoredCounts,
) -> Option<StoredCounts> {
    let searches = [(Duration::ZERO, Quorum::Two), (SEARCH_INTERVAL, Quorum::First)];
    let searches = searches.map(|(delay, quorum)| {
        Box::pin(async move {
            if !delay.is_zero() {
                service.sleep_for(delay).await;
            }
            search_counts(service, post, quorum).await
        })
    });
    match select(select_ok(searches), service.sleep_for(2 * SEARCH_INTERVAL)).await {
        Either::Left((Ok((search, _)), _)) => Some(partial.add_changes(search.archived)),
        _ => None,
    }
}

/// Lists the counts of the posts of `author` that a follow delivers. Archived ones have the `version` 0.
pub(super) fn list_backfill_counts(state: &CellState, author: AccountKey) -> Vec<CountsUpdate> {
    let head = state.publishing.get_head(author.index);
    let updates = head.list_latest_posts(BACKFILL_POST_COUNT).filter_map(|sequence| {
        let stored = find_counts(state, PostKey { author, sequence });
        let counts = stored.map_or(Some(PostCounts::default()), StoredCounts::to_counts)?;
        Some(CountsUpdate { sequence, counts, created_at_s: None })
    });
    updates.collect()
}
