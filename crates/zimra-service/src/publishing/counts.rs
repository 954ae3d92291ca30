//! Brings the counts of posts into their bodies: in the author's cell, and in every cache.
//!
//! A cached body is replaced only by one with later counts, so a feed load reads no count by itself.

use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join};
use zimra_protocol::api::{Post, PostCounts};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, CellId, Error, PostKey};
use zimra_social::CellState;
use zimra_social::engagement::{CompleteCounts, StoredCounts, build_counts_record, find_counts};
use zimra_social::publishing::BACKFILL_POST_COUNT;
use zimra_social::streams::{RestoreReplyList, StreamKey, build_header_record};

use super::warming;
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

/// Lists the counts that `state` has of the posts of `author` that a follow delivers, by post number.
pub(super) fn list_backfill_counts(
    state: &CellState,
    author: AccountKey,
) -> Vec<(u32, PostCounts)> {
    let sequences = (1..=state.publishing.get_head(author.index).sequence).rev();
    Vec::from_iter(sequences.take(BACKFILL_POST_COUNT as usize).filter_map(|sequence| {
        Some((sequence, find_counts(state, PostKey { author, sequence })?.to_counts()?))
    }))
}

/// Updates the cached posts of `author`, here and on the successors of `cells`.
pub(crate) fn accept_counts(
    service: &Service,
    author: AccountKey,
    counts: &[(u32, PostCounts)],
    cells: &[CellId],
) {
    for &(sequence, counts) in counts {
        let post = PostKey { author, sequence };
        let Some(version) = service.publishing.cache.borrow_mut().update_counts(post, counts)
        else {
            continue;
        };
        cells.iter().for_each(|&cell| warming::forward_posts(service, cell, None, [version]));
    }
}

/// Keeps the feed of `reader` from showing earlier counts than `bodies`, which it is about to see.
pub(super) fn record_shown_counts(service: &Service, reader: AccountKey, bodies: &[Encoded<Post>]) {
    for (post_id, counts) in bodies.iter().filter_map(|it| PostCounts::from_body(it.as_bytes())) {
        if let Some(post) = service.shared.cipher.decrypt_post(post_id) {
            accept_counts(service, post.author, &[(post.sequence, counts)], &[reader.cell]);
        }
    }
}
