//! Reads the counts of posts in their author's cell.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join};

use zimra_protocol::{AccountKey, Error, PostKey};
use zimra_social::CellState;
use zimra_social::engagement::{
    CompleteCounts, CountsUpdate, StoredCounts, build_counts_record, build_counts_update,
};
use zimra_social::publishing::BACKFILL_POST_COUNT;
use zimra_social::streams::{RestoreReplyList, StreamKey, build_header_record};

use crate::Service;

/// A read returns its posts without archived counts after this time. Their search needs two archive
/// holders, and the posts only one.
const SEARCH_TIMEOUT: Duration = Duration::from_millis(600);

/// Searches the archive for the evicted counts and reply list of the local `post`.
pub(super) async fn search_counts(
    service: &Service,
    post: PostKey,
) -> Result<CompleteCounts, Error> {
    let probe = build_counts_record(post);
    let counts = service.find_key(StreamKey::Counts(post.author), &probe);
    let probe = build_header_record(post);
    let header = service.find_key(StreamKey::ReplyHeaders(post.author), &probe);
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
    match select(pin!(search_counts(service, post)), service.sleep_for(SEARCH_TIMEOUT)).await {
        Either::Left((Ok(search), _)) => Some(partial.add_changes(search.archived)),
        _ => None,
    }
}

/// Lists the counts that `state` has of the posts of `author` that a follow delivers.
pub(super) fn list_backfill_counts(state: &CellState, author: AccountKey) -> Vec<CountsUpdate> {
    let sequences = (1..=state.publishing.get_head(author.index).sequence).rev();
    let posts =
        sequences.take(BACKFILL_POST_COUNT as usize).map(|sequence| PostKey { author, sequence });
    posts.filter_map(|post| build_counts_update(state, post)).collect()
}
