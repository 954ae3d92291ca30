//! Pages of an author's posts, and of an account's other streams.
//!
//! Deleted posts are skipped. A page that is still short after `MAX_SCAN_ROUNDS` reads is returned as
//! it is, with a cursor.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Page, PageQuery, Post};
use zimra_protocol::codec::Encoded;
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, CursorKind, Error, ErrorCode, PostKey};
use zimra_social::Rules;
use zimra_social::accounts::create_not_found_error;
use zimra_social::publishing::{AuthorHead, build_post_finder};
use zimra_social::streams::{Record, StreamKey};

use super::fetch::{commit_heads, fetch_posts};
use super::orphaned_reposts::omit_orphaned_reposts;
use super::shown_counts::CountsRead;
use crate::Service;
use crate::validation::{check_limit, decrypt_cursor};

pub(super) const MAX_SCAN_ROUNDS: u32 = 3;

/// Returns the number of records that round number `round` of a scan reads.
pub(super) fn compute_round_length(limit: usize, round: u32) -> u32 {
    (limit << (4 * round)).min(MAX_PAGE_ITEMS as usize) as u32
}

/// Reads the newest posts of an author of the called cell, up to `last_sequence`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadPostPage {
    author: AccountKey,
    last_sequence: u32,
    limit: u32,
}

/// The result of [`ReadPostPage`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PostPage {
    items: Vec<Encoded<Post>>,
    /// The `last_sequence` of the next page, or 0.
    next_sequence: u32,
    head: AuthorHead,
}

pub(super) async fn list_posts(
    service: &Service,
    reader: AccountKey,
    author: AccountKey,
    PageQuery { cursor, limit }: PageQuery,
) -> Result<Page<Encoded<Post>>, Error> {
    check_limit(limit)?;
    let last_sequence = match cursor {
        Some(cursor) => {
            decrypt_cursor(service, CursorKind::Posts, author, cursor, "cursor")? as u32
        }
        None => u32::MAX,
    };
    let counts_read = CountsRead::from_reader(service, reader)?;
    let PostPage { mut items, next_sequence, head } =
        service.call_cell(author.cell, ReadPostPage { author, last_sequence, limit }).await?;
    commit_heads(service, reader, [(author, &head)]).await?;
    if head.is_hidden() || service.has_block(reader, author).await? {
        return Err(create_not_found_error());
    }
    counts_read.commit_counts(service, &mut items).await?;
    omit_orphaned_reposts(service, reader, &mut items).await;
    let cursor =
        service.shared.cipher.encrypt_cursor(CursorKind::Posts, author, next_sequence.into());
    Ok(Page { items, next_cursor: (next_sequence > 0).then_some(cursor) })
}

pub(super) async fn read_post_page(
    service: &Service,
    &ReadPostPage { author, last_sequence, limit }: &ReadPostPage,
) -> Result<PostPage, Error> {
    let limit = check_limit(limit)?;
    let mut head = read_head(service, author)?;
    let find_post = build_post_finder(&*service.host.read_cell(author.cell)?, author);
    let mut next_sequence = find_post(last_sequence);
    let mut items = Vec::new();
    for round in 0..MAX_SCAN_ROUNDS {
        if items.len() == limit || next_sequence == 0 || head.is_hidden() {
            break;
        }
        let sequences = std::iter::successors(Some(next_sequence), |sequence| {
            Some(find_post(sequence - 1)).filter(|&previous| previous > 0)
        });
        let sequences = sequences.take(compute_round_length(limit, round) as usize);
        let keys = sequences.map(|sequence| PostKey { author, sequence });
        for post in fetch_posts(service, keys).await? {
            head = std::cmp::max_by_key(head, post.head, AuthorHead::get_version);
            if items.len() < limit {
                items.extend(post.body);
                next_sequence = find_post(next_sequence - 1);
            }
        }
    }
    Ok(PostPage { items, next_sequence, head })
}

/// Returns the head of `author`, or `NotFound`, on the holder of its cell.
pub(super) fn read_head(service: &Service, author: AccountKey) -> Result<AuthorHead, Error> {
    let state = service.host.read_cell(author.cell)?;
    state.accounts.get(author.index).ok_or_else(create_not_found_error)?;
    Ok(state.publishing.get_head(author.index))
}

/// The bits of a position in [`read_newest_records`] below its recovery count.
const CURSOR_SEQUENCE_BITS: u32 = 56;

/// Returns a page of a stream of the caller's cell, newest first.
pub(super) async fn read_newest_records(
    service: &Service,
    (stream, kind): (StreamKey, CursorKind),
    PageQuery { cursor, limit }: PageQuery,
) -> Result<Page<(u64, Record)>, Error> {
    let (owner, limit) = (stream.get_owner(), check_limit(limit)?);
    let position =
        cursor.map(|it| decrypt_cursor(service, kind, owner, it, "cursor")).transpose()?;
    let (last, next, recovery_bits) = {
        let state = service.host.read_cell(owner.cell)?;
        // A forced recovery skips no numbers of likes, so it ends their cursors.
        let is_renumbered = kind == CursorKind::Likes && state.clock.get_rules() >= Rules::V0_7;
        let earlier_count = state.earlier_recovery_count.unwrap_or(0);
        let recovery_count =
            if is_renumbered { state.streams.gaps.count_recoveries() - earlier_count } else { 0 };
        let recovery_bits = u64::from(recovery_count) << CURSOR_SEQUENCE_BITS;
        let start = position.map(|it| it ^ recovery_bits);
        if start.is_some_and(|it| it >> CURSOR_SEQUENCE_BITS != 0) {
            return Err(Error::from(ErrorCode::CursorExpired).with_field("cursor"));
        }
        let last = state.streams.get_last_sequence(stream).min(start.unwrap_or(u64::MAX));
        (last, state.streams.gaps.subtract_distance(stream, last, limit as u64), recovery_bits)
    };
    let mut items = service.read_records(stream, next + 1..=last).await?;
    items.reverse();
    let next_cursor =
        (next > 0).then(|| service.shared.cipher.encrypt_cursor(kind, owner, recovery_bits | next));
    Ok(Page { items, next_cursor })
}
