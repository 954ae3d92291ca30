//! Pages of an author's posts and of a post's replies.
//!
//! Deleted and blocked posts are skipped. A page that is still short after `MAX_SCAN_ROUNDS` reads
//! is returned as it is, with a cursor.

use std::collections::BTreeSet;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Page, PageQuery, Post};
use zimra_protocol::codec::Encoded;
use zimra_protocol::limits::MAX_PAGE_ITEMS;
use zimra_protocol::{AccountKey, CursorKind, Error, ErrorCode, PostKey};
use zimra_social::CellState;
use zimra_social::publishing::{AuthorHead, ReplyLink};
use zimra_social::streams::StreamKey;

use super::fetch::{commit_heads, fetch_posts, list_heads};
use super::{notices, posts};
use crate::Service;
use crate::validation::{check_limit, decrypt_cursor};

const MAX_SCAN_ROUNDS: u32 = 3;

/// Returns the number of records that round number `round` of a scan reads.
fn compute_round_length(limit: usize, round: u32) -> u32 {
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
    let PostPage { items, next_sequence, head } =
        service.call_cell(author.cell, ReadPostPage { author, last_sequence, limit }).await?;
    commit_heads(service, reader, [(author, &head)]).await?;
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
        if items.len() == limit || next_sequence == 0 {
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

/// Returns a function from a number to that of the newest post of `author` up to it, or to 0.
fn build_post_finder(state: &CellState, author: AccountKey) -> impl Fn(u32) -> u32 + use<> {
    let stream = StreamKey::Posts(author);
    let last_sequence = state.streams.get_last_sequence(stream);
    let gaps = Vec::from_iter(state.streams.gaps.list_sequences(stream));
    move |sequence| {
        let sequence = last_sequence.min(sequence.into());
        gaps.iter().find(|gap| gap.contains(&sequence)).map_or(sequence, |gap| gap.start - 1) as u32
    }
}

/// Returns the head of `author`, or `NotFound`, on the holder of its cell.
pub(super) fn read_head(service: &Service, author: AccountKey) -> Result<AuthorHead, Error> {
    let state = service.host.read_cell(author.cell)?;
    state.accounts.require_account(author.index)?;
    Ok(state.publishing.get_head(author.index))
}

/// Reads at most `count` links after the first `skipped_count` of a reply list in the called cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReplyLinks {
    reader: AccountKey,
    parent: PostKey,
    skipped_count: u32,
    count: u32,
}

/// The result of [`ReadReplyLinks`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplyLinks {
    replies: Vec<PostKey>,
    total_count: u32,
}

pub(super) async fn read_reply_links(
    service: &Service,
    &ReadReplyLinks { reader, parent, skipped_count, count }: &ReadReplyLinks,
) -> Result<ReplyLinks, Error> {
    append_pending_links(service, reader, parent).await?;
    let (stream, skipped_count) = (StreamKey::Replies(parent), u64::from(skipped_count));
    let sequences = skipped_count + 1..=skipped_count + check_limit(count)? as u64;
    let total_count = service.restore_reply_list(parent).await? as u32;
    let records = service.read_records(stream, sequences).await?;
    Ok(ReplyLinks {
        replies: records.iter().filter_map(|(_, record)| ReplyLink::decode_reply(record)).collect(),
        total_count,
    })
}

/// Appends the pending links of `reader`, whose replies may already have been acknowledged.
async fn append_pending_links(
    service: &Service,
    reader: AccountKey,
    parent: PostKey,
) -> Result<(), Error> {
    let links: Vec<_> = {
        let state = service.host.read_cell(parent.author.cell)?;
        let links = state.publishing.pending_reply_links.iter().map(|(&link, ())| link);
        links.filter(|link| link.parent == parent && link.reply.author == reader).collect()
    };
    for link in links {
        notices::append_reply_link(service, link).await?;
    }
    Ok(())
}

pub(super) async fn list_replies(
    service: &Service,
    reader: AccountKey,
    parent: PostKey,
    query: PageQuery,
) -> Result<Page<Encoded<Post>>, Error> {
    // The upper half of a cursor's position binds it to the parent.
    let start = u64::from(parent.sequence) << 32;
    let position = query.cursor.map_or(Ok(start), |cursor| {
        decrypt_cursor(service, CursorKind::Replies, parent.author, cursor, "cursor")
    })?;
    let skipped_count = u32::try_from(position ^ start)
        .map_err(|_| Error::from(ErrorCode::InvalidCursor).with_field("cursor"))?;
    let scan = scan_replies(service, reader, parent, skipped_count, check_limit(query.limit)?);
    let (_, (items, next_count)) = try_join(posts::get_post(service, reader, parent), scan).await?;
    let next_cursor = next_count.map(|count| {
        let position = start | u64::from(count);
        service.shared.cipher.encrypt_cursor(CursorKind::Replies, parent.author, position)
    });
    Ok(Page { items, next_cursor })
}

/// Returns a page of replies, and the `skipped_count` of the next page if there is one.
async fn scan_replies(
    service: &Service,
    reader: AccountKey,
    parent: PostKey,
    mut skipped_count: u32,
    limit: usize,
) -> Result<(Vec<Encoded<Post>>, Option<u32>), Error> {
    let blocked: BTreeSet<_> = (service.host.read_cell(reader.cell)?.publishing.blocks)
        .list_blocked(reader.index)
        .map(|(_, account)| account)
        .collect();
    let (mut items, mut links) = (Vec::new(), ReplyLinks::default());
    for round in 0..MAX_SCAN_ROUNDS {
        if links.replies.is_empty() {
            // Links are small, so one read also covers the next round.
            let count = compute_round_length(limit, round + 1);
            let call = ReadReplyLinks { reader, parent, skipped_count, count };
            links = service.call_cell(parent.author.cell, call).await?;
        }
        let length = links.replies.len().min(compute_round_length(limit, round) as usize);
        let replies = fetch_posts(service, links.replies.drain(..length)).await?;
        commit_heads(service, reader, list_heads(&replies)).await?;
        for reply in replies {
            if items.len() < limit {
                items.extend(reply.body.filter(|_| !blocked.contains(&reply.version.post.author)));
                skipped_count += 1;
            }
        }
        if skipped_count >= links.total_count {
            return Ok((items, None));
        }
        if items.len() == limit {
            break;
        }
    }
    Ok((items, Some(skipped_count)))
}
