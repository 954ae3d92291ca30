//! Continues a sparse feed with its evicted posts, newest first.
//!
//! Nothing is stored, so the posts disappear again when a suspension ends or new posts fill the ring.
//! They have no position in the ring. Their cursor names a post instead, and expires with it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::future::try_join_all;
use zimra_protocol::api::{Post, SyncPosition};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, Cursor, CursorKind, Error, ErrorCode};
use zimra_social::CellState;
use zimra_social::publishing::{FeedPage, PostVersion};

use super::feed::LoadedPage;
use super::feed_page::SelectedPage;
use super::fetch::{commit_heads, fetch_versions, list_heads};
use crate::Service;

const SINCE_BITS: u32 = 18;

/// The content of a cursor among the evicted posts.
#[derive(Clone, Copy)]
pub(super) struct EvictedPosition {
    /// The slot of the author of the page's first post.
    slot: u16,
    /// The sequence number of that post.
    sequence: u32,
    /// The lowest `SINCE_BITS` of the boundary of the first page's `since_cursor`.
    since: u64,
}

impl EvictedPosition {
    /// Returns `None` unless `position` is among the evicted posts.
    pub(super) fn from_position(
        service: &Service,
        reader: AccountKey,
        position: SyncPosition,
    ) -> Option<Self> {
        let SyncPosition::Before(cursor) = position else { return None };
        let cipher = &service.shared.cipher;
        let bits = cipher.decrypt_cursor(CursorKind::EvictedPosts, reader, cursor).ok()?;
        let (post_bits, since) = (bits >> SINCE_BITS, bits % (1 << SINCE_BITS));
        Some(Self { slot: (post_bits >> u32::BITS) as u16, sequence: post_bits as u32, since })
    }

    fn to_cursor(self, service: &Service, reader: AccountKey) -> Cursor {
        let post_bits = u64::from(self.slot) << u32::BITS | u64::from(self.sequence);
        let bits = post_bits << SINCE_BITS | (self.since % (1 << SINCE_BITS));
        service.shared.cipher.encrypt_cursor(CursorKind::EvictedPosts, reader, bits)
    }

    /// Returns the empty page that [`continue_page`] fills from this position.
    pub(super) fn start_page(self, state: &CellState, reader: AccountKey) -> LoadedPage {
        let newest = state.publishing.feeds.get_feed(reader.index).get_newest_boundary();
        let distance = newest.wrapping_sub(self.since) % (1 << SINCE_BITS);
        let page = SelectedPage::from_boundary(newest.saturating_sub(distance));
        LoadedPage { page, is_continued: true, ..LoadedPage::default() }
    }
}

/// Returns whether evicted posts follow `page`, which `reader` requested at `position`.
#[inline]
pub(super) fn is_continued(
    state: &CellState,
    reader: AccountKey,
    position: SyncPosition,
    page: &FeedPage,
) -> bool {
    !page.has_more && !matches!(position, SyncPosition::Since(_)) && {
        let feed = state.publishing.feeds.get_feed(reader.index);
        feed.is_sparse() && !feed.list_evicted_posts(reader).is_empty()
    }
}

/// Fills `loaded` up to `limit` with the evicted posts from `start` on.
pub(super) async fn continue_page(
    service: &Service,
    reader: AccountKey,
    start: Option<EvictedPosition>,
    limit: usize,
    loaded: &mut LoadedPage,
) -> Result<(), Error> {
    let mut candidates = (service.host.read_cell(reader.cell)?.publishing.feeds)
        .get_feed(reader.index)
        .list_evicted_posts(reader);
    // The ring may have evicted entries of the page while that was loading.
    candidates.retain(|(_, it)| loaded.page.entries.items.iter().all(|item| item.post != it.post));
    let mut posts = Vec::new();
    for (slot, version, body) in read_bodies(service, reader, candidates).await? {
        let created_at = body.decode().map_err(|_| ErrorCode::Internal)?.created_at;
        posts.push((created_at, (version.post.sequence, slot), body));
    }
    posts.sort_unstable_by_key(|&(created_at, id, _)| Reverse((created_at, id)));
    let start_index = start.map_or(Some(0), |start| {
        posts.iter().position(|&(_, id, _)| id == (start.sequence, start.slot))
    });
    let start_index =
        start_index.ok_or_else(|| Error::from(ErrorCode::CursorExpired).with_field("cursor"))?;
    let mut posts = posts.into_iter().skip(start_index);
    let free_count = limit.saturating_sub(loaded.bodies.len());
    loaded.bodies.extend(posts.by_ref().take(free_count).map(|(.., body)| body));
    let since = loaded.page.entries.newer_boundary;
    let next =
        posts.next().map(|(_, (sequence, slot), _)| EvictedPosition { slot, sequence, since });
    loaded.page.evicted_cursor = next.map(|position| position.to_cursor(service, reader));
    Ok(())
}

/// Omits the posts that are deleted, and those whose cell is unreachable.
async fn read_bodies(
    service: &Service,
    reader: AccountKey,
    candidates: Vec<(u16, PostVersion)>,
) -> Result<Vec<(u16, PostVersion, Encoded<Post>)>, Error> {
    let (mut bodies, mut misses) = (Vec::new(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
    for (slot, version) in candidates {
        match service.publishing.cache.borrow_mut().get_post(version) {
            Some(body) => bodies.push((slot, version, body)),
            None => misses.entry(version.post.author.cell).or_default().extend([(slot, version)]),
        }
    }
    let fetches = misses.iter().map(|(&cell, (_, versions))| {
        service.skip_if_unreachable(cell, fetch_versions(service, versions))
    });
    let fetched = try_join_all(fetches).await?;
    commit_heads(service, reader, fetched.iter().flatten().flat_map(|it| list_heads(it))).await?;
    for ((slots, _), posts) in misses.into_values().zip(fetched) {
        let posts = slots.into_iter().zip(posts.into_iter().flatten());
        bodies.extend(posts.filter_map(|(slot, post)| Some((slot, post.version, post.body?))));
    }
    Ok(bodies)
}
