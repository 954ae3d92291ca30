//! Continues a sparse feed with its evicted posts, newest first.
//!
//! Nothing is stored, so the posts disappear again when a suspension ends or new posts fill the ring.
//! They have no position in the ring. Their cursor holds a [`SortKey`] instead.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use futures::future::try_join_all;
use zimra_protocol::api::{Post, SyncPosition};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, CursorKind, Error, ErrorCode};
use zimra_social::CellState;
use zimra_social::publishing::{FeedPage, PostVersion};

use super::feed::LoadedPage;
use super::fetch::{commit_heads, fetch_versions, list_heads};
use crate::Service;

/// A post's time in milliseconds, and then its sequence number and slot, which order equal times.
/// The highest bit tells it from a boundary of the ring.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct SortKey(u64);

impl SortKey {
    const MARKER: u64 = 1 << 63;
    pub(super) const NEWEST: Self = Self(u64::MAX);

    fn new(post: &Post, version: PostVersion, slot: u16) -> Self {
        let tie_breaker = u64::from(version.post.sequence % 256) << 13 | u64::from(slot % 8192);
        Self(Self::MARKER | (post.created_at.0 / 1000) << 21 | tie_breaker)
    }

    /// Returns the key at which `position` starts, if that is among the evicted posts.
    pub(super) fn from_position(
        service: &Service,
        reader: AccountKey,
        position: SyncPosition,
    ) -> Option<Self> {
        let SyncPosition::Before(cursor) = position else { return None };
        let bits = service.shared.cipher.decrypt_cursor(CursorKind::Feed, reader, cursor).ok()?;
        (bits >= Self::MARKER).then_some(Self(bits))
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
    start: SortKey,
    limit: usize,
    loaded: &mut LoadedPage,
) -> Result<(), Error> {
    let mut candidates = (service.host.read_cell(reader.cell)?.publishing.feeds)
        .get_feed(reader.index)
        .list_evicted_posts(reader);
    // The ring may have evicted entries of the page while that was loading.
    candidates.retain(|(_, it)| loaded.page.items.iter().all(|item| item.post != it.post));
    let mut posts = Vec::new();
    for (slot, version, body) in read_bodies(service, reader, candidates).await? {
        let key = SortKey::new(&body.decode().map_err(|_| ErrorCode::Internal)?, version, slot);
        posts.extend((key <= start).then_some((key, body)));
    }
    posts.sort_unstable_by_key(|&(key, _)| Reverse(key));
    let mut posts = posts.into_iter();
    let free_count = limit.saturating_sub(loaded.bodies.len());
    loaded.bodies.extend(posts.by_ref().take(free_count).map(|(_, body)| body));
    loaded.page.older_boundary = posts.next().map(|(key, _)| key.0);
    loaded.page.has_more = loaded.page.older_boundary.is_some();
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
