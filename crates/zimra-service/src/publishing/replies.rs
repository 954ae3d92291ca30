//! Pages of a post's replies.
//!
//! Deleted replies and those of blocked accounts are skipped, and a page ends before a reply whose
//! cell is unreachable. A page that is still short after `MAX_SCAN_ROUNDS` reads has a cursor too.
//!
//! A page that omits a deleted reply reveals the deletion. So it fetches a reply without a link too, if a cache could
//! still show that to the reader: the fetch commits its author's head.

use std::collections::BTreeSet;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Page, PageQuery, Post};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, CursorKind, Error, ErrorCode, PostKey};
use zimra_social::Rules;
use zimra_social::publishing::{ReplyLink, list_removed_replies};
use zimra_social::streams::StreamKey;

use super::fetch::{commit_heads, fetch_posts, list_heads};
use super::lists::{MAX_SCAN_ROUNDS, compute_round_length};
use super::shown_counts::CountsRead;
use super::{is_follow_pending, notices, posts};
use crate::Service;
use crate::block_filter::{BlockPair, FindBlocks};
use crate::reachability::PageRead;
use crate::validation::{check_limit, decrypt_cursor};

/// A position in a reply list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Position {
    /// The forced recoveries of the list's cell. After one, new links take the numbers of lost ones.
    recovery_count: u8,
    skipped_count: u32,
}

impl Position {
    /// The upper half also binds the result to `parent`.
    fn to_bits(self, parent: PostKey) -> u64 {
        let upper_half = parent.sequence ^ u32::from_be_bytes([self.recovery_count, 0, 0, 0]);
        u64::from(upper_half) << 32 | u64::from(self.skipped_count)
    }

    fn from_bits(bits: u64, parent: PostKey) -> Result<Self, Error> {
        match (parent.sequence ^ (bits >> 32) as u32).to_be_bytes() {
            [recovery_count, 0, 0, 0] => Ok(Self { recovery_count, skipped_count: bits as u32 }),
            _ => Err(Error::from(ErrorCode::InvalidCursor).with_field("cursor")),
        }
    }
}

/// Reads at most `count` links of a reply list in the called cell, from `start` or its beginning.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReplyLinks {
    reader: AccountKey,
    parent: PostKey,
    start: Option<Position>,
    count: u32,
}

/// The result of [`ReadReplyLinks`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReplyLinks {
    /// `None` for a link that is removed, lost or of a blocked account.
    replies: Vec<Option<PostKey>>,
    total_count: u32,
    recovery_count: u8,
}

/// Like [`ReadReplyLinks`], with the replies whose links are removed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadAllReplyLinks(pub(super) ReadReplyLinks);

/// Each reply with the index of its link in the [`ReplyLinks`].
pub(super) type RemovedLinks = Vec<(u32, PostKey)>;

pub(super) async fn read_reply_links(
    service: &Service,
    &ReadReplyLinks { reader, parent, start, count }: &ReadReplyLinks,
) -> Result<(ReplyLinks, RemovedLinks), Error> {
    let recovery_count =
        service.host.read_cell(parent.author.cell)?.streams.gaps.count_recoveries();
    if start.is_some_and(|start| start.recovery_count != recovery_count) {
        return Err(Error::from(ErrorCode::CursorExpired).with_field("cursor"));
    }
    append_pending_links(service, reader, parent).await?;
    let skipped_count = start.map_or(0, |start| u64::from(start.skipped_count));
    let sequences = skipped_count + 1..=skipped_count + check_limit(count)? as u64;
    let total_count = service.restore_reply_list(parent).await? as u32;
    // A link that leaves the queue before the read is a tombstone.
    let removed = list_removed_replies(&*service.host.read_cell(parent.author.cell)?, parent);
    let records = service.read_records(StreamKey::Replies(parent), sequences).await?;
    let (mut replies, mut removed_links) = (Vec::new(), Vec::new());
    for (index, (_, record)) in (0..).zip(&records) {
        let mut reply = ReplyLink::decode_reply(record);
        let removed_reply =
            reply.take_if(|it| record.get_payload().is_none() || removed.contains(it));
        removed_links.extend(removed_reply.map(|it| (index, it)));
        replies.push(reply);
    }
    // Nobody sees the replies of an account that the post's author blocks.
    let replies = omit_blocked(service, parent.author, replies, |it| it.is_blocking).await?;
    Ok((ReplyLinks { replies, total_count, recovery_count }, removed_links))
}

/// Returns the links whose replies a page fetches, and those of the replies that it omits nevertheless.
async fn read_page_links(
    service: &Service,
    call: ReadReplyLinks,
) -> Result<(ReplyLinks, BTreeSet<PostKey>), Error> {
    let (reader, cell) = (call.reader, call.parent.author.cell);
    let (mut links, mut removed_links) = match service.get_cluster_rules() >= Rules::V0_7 {
        true => service.call_cell(cell, ReadAllReplyLinks(call)).await?,
        false => (service.call_cell(cell, call).await?, Vec::new()),
    };
    if !removed_links.is_empty() {
        let publishing = &service.host.read_cell(reader.cell)?.publishing;
        removed_links.retain(|&(_, reply)| {
            service.publishing.confirmations.contains_post(reader.cell, reply)
                || publishing.is_following(reader, reply.author)
                || is_follow_pending(service, reader, reply.author)
        });
    }
    for &(index, reply) in &removed_links {
        *links.replies.get_mut(index as usize).ok_or(ErrorCode::Internal)? = Some(reply);
    }
    links.replies = omit_blocked(service, reader, links.replies, BlockPair::has_block).await?;
    Ok((links, removed_links.into_iter().map(|(_, reply)| reply).collect()))
}

/// Replaces with `None` each of `replies` for whose author's blocks with `account` `is_omitted` holds.
async fn omit_blocked(
    service: &Service,
    account: AccountKey,
    mut replies: Vec<Option<PostKey>>,
    is_omitted: fn(BlockPair) -> bool,
) -> Result<Vec<Option<PostKey>>, Error> {
    let authors = replies.iter().flatten().map(|reply| reply.author).collect();
    let pairs = service.call_cell(account.cell, FindBlocks(account, authors)).await?;
    for (reply, pair) in replies.iter_mut().filter(|it| it.is_some()).zip(pairs) {
        reply.take_if(|_| is_omitted(pair));
    }
    Ok(replies)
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
    let (kind, cipher) = (CursorKind::Replies, &service.shared.cipher);
    let start = query.cursor.map(|cursor| {
        Position::from_bits(decrypt_cursor(service, kind, parent.author, cursor, "cursor")?, parent)
    });
    let scan = scan_replies(service, reader, parent, start.transpose()?, check_limit(query.limit)?);
    let counts_read = CountsRead::from_reader(service, reader)?;
    let (_, (mut items, next)) =
        try_join(posts::read_visible_post(service, reader, parent), scan).await?;
    counts_read.commit_counts(service, &mut items).await?;
    let next_cursor = next.map(|it| cipher.encrypt_cursor(kind, parent.author, it.to_bits(parent)));
    Ok(Page { items, next_cursor })
}

/// Returns a page of replies, and the start of the next page if there is one.
async fn scan_replies(
    service: &Service,
    reader: AccountKey,
    parent: PostKey,
    mut start: Option<Position>,
    limit: usize,
) -> Result<(Vec<Encoded<Post>>, Option<Position>), Error> {
    let (mut items, mut links, mut removed) = (Vec::new(), ReplyLinks::default(), BTreeSet::new());
    let mut skipped_count = start.map_or(0, |start| start.skipped_count);
    for round in 0..MAX_SCAN_ROUNDS {
        if links.replies.is_empty() {
            // Links are small, so one read also covers the next round.
            let count = compute_round_length(limit, round + 1);
            let call = ReadReplyLinks { reader, parent, start, count };
            (links, removed) = read_page_links(service, call).await?;
        }
        let keys = links.replies.iter().take(compute_round_length(limit, round) as usize);

        let bodies = fetch_replies(service, reader, items.len(), keys.copied()).await?;
        for (key, body) in links.replies.drain(..bodies.len()).zip(bodies) {
            if items.len() < limit {
                items.extend(body.filter(|_| key.is_some_and(|it| !removed.contains(&it))));
                skipped_count += 1;
            }
        }
        start = (skipped_count < links.total_count)
            .then_some(Position { recovery_count: links.recovery_count, skipped_count });
        if start.is_none() || items.len() == limit {
            break;
        }
    }
    Ok((items, start))
}

/// Returns the bodies of `keys`, which continue a page of `item_count` replies, up to the first
/// unreachable one. A key of `None` and a deleted reply have no body.
async fn fetch_replies(
    service: &Service,
    reader: AccountKey,
    item_count: usize,
    keys: impl Iterator<Item = Option<PostKey>>,
) -> Result<Vec<Option<Encoded<Post>>>, Error> {
    let mut keys = Vec::from_iter(std::iter::repeat_n(None, item_count).chain(keys));
    let replies = loop {
        let cells = Vec::from_iter(keys.iter().map(|key| key.map(|key| key.author.cell)));
        let fetch = fetch_posts(service, keys.iter().flatten().copied());
        match service.read_page_items(&cells, fetch).await? {
            PageRead::Complete(replies) => break replies,
            PageRead::Truncated(key_count) => keys.truncate(key_count),
        }
    };
    commit_heads(service, reader, list_heads(&replies)).await?;
    let mut replies = replies.into_iter();
    Ok(keys[item_count..].iter().map(|key| key.and_then(|_| replies.next()?.body)).collect())
}
