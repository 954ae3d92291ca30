//! Reads posts by their ids, with no call while they are cached.
//!
//! The cache needs the author's revision. A reader's feed has that of a followed author. That of any
//! other is confirmed by a fetch of the post, for `CONFIRMATION_DURATION`, and every head that a reader
//! of the same cell sees raises it. So a post that a reader has seen deleted does not return.
//!
//! Notices keep only the counts of the posts in a feed current, so those of any other need that fetch too.

use std::cell::{LazyCell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use zimra_protocol::api::{Page, Post};
use zimra_protocol::codec::Encoded;
use zimra_protocol::limits::{MAX_FEED_ENTRIES, MAX_PAGE_ITEMS};
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, MonotonicTime, PostId, PostKey};
use zimra_social::messaging::get_peer_revision;
use zimra_social::publishing::{FeedRange, PostVersion};

use super::fetch::{FetchPosts, FetchedPost, cache_fetched_posts, commit_heads, list_heads};
use super::orphaned_reposts::omit_orphaned_reposts;
use super::shown_counts::CountsRead;
use super::warming;
use crate::Service;
use crate::service::EXPIRY_INTERVAL;
use crate::validation::check_item_count;

const CONFIRMATION_DURATION: Duration = Duration::from_secs(5);
const MAX_CONFIRMATION_COUNT: usize = 65_536;

/// The result of reading one post.
pub(super) enum RecentPost {
    Found(Encoded<Post>),
    /// It is deleted, or does not exist.
    Deleted,
    /// Its author is suspended or deleted.
    Hidden,
    Unreachable,
}

impl RecentPost {
    /// Returns the body unless the post is missing, or a retry signal.
    pub(super) fn require_answer(self) -> Result<Option<Encoded<Post>>, Error> {
        match self {
            Self::Found(body) => Ok(Some(body)),
            Self::Deleted | Self::Hidden => Ok(None),
            Self::Unreachable => {
                Err(Error::new(ErrorCode::Unavailable, "the cell of the post is unreachable"))
            }
        }
    }
}

struct Confirmation {
    revision: u32,
    expiry_time: MonotonicTime,
}

/// The revisions at which the readers of each held cell may see cached posts that they do not follow.
#[derive(Default)]
pub(super) struct Confirmations(RefCell<BTreeMap<(CellId, PostKey), Confirmation>>);

impl Confirmations {
    /// Records that a reader of `cell` is about to see `revision` of `author`.
    pub(super) fn raise_revision(&self, cell: CellId, author: AccountKey, revision: u32) {
        let [first, last] = [0, u32::MAX].map(|sequence| (cell, PostKey { author, sequence }));
        for (_, confirmation) in self.0.borrow_mut().range_mut(first..=last) {
            confirmation.revision = confirmation.revision.max(revision);
        }
    }

    /// Returns whether a reader of `cell` may get `post` without a further fetch, now or once one has ended.
    pub(super) fn contains_post(&self, cell: CellId, post: PostKey) -> bool {
        self.0.borrow().contains_key(&(cell, post))
    }

    /// Another holder may show later revisions before the lease returns.
    pub(super) fn remove_cell(&self, cell: CellId) {
        self.0.borrow_mut().retain(|key, _| key.0 != cell);
    }

    /// Returns whether any confirmation remains. One stays until its fetch has ended.
    pub(super) fn remove_expired(&self, now: MonotonicTime) -> bool {
        self.0.borrow_mut().retain(|_, it| now < it.expiry_time + EXPIRY_INTERVAL);
        !self.0.borrow().is_empty()
    }

    /// Returns the confirmed revision of `key`. Otherwise prepares for [`Self::confirm_revision`].
    fn find_revision(&self, key: (CellId, PostKey), now: MonotonicTime) -> Option<u32> {
        let mut confirmations = self.0.borrow_mut();
        if confirmations.len() < MAX_CONFIRMATION_COUNT {
            confirmations.entry(key).or_insert(Confirmation { revision: 0, expiry_time: now });
        }
        let confirmation = confirmations.get_mut(&key)?;
        confirmation.expiry_time = confirmation.expiry_time.max(now);
        (now < confirmation.expiry_time).then_some(confirmation.revision)
    }

    fn confirm_revision(&self, cell: CellId, version: PostVersion, fetch_start: MonotonicTime) {
        if let Some(confirmation) = self.0.borrow_mut().get_mut(&(cell, version.post)) {
            confirmation.revision = confirmation.revision.max(version.revision);
            confirmation.expiry_time = fetch_start + CONFIRMATION_DURATION;
        }
    }
}

/// Returns `keys` in order, whatever the blocks of `reader` are. Their counts are not for `reader` to see.
pub(super) async fn read_recent_posts(
    service: &Service,
    reader: AccountKey,
    keys: &[PostKey],
) -> Result<Vec<RecentPost>, Error> {
    read_posts(service, reader, keys, false).await
}

/// Like [`read_recent_posts`], with counts that `reader` may see.
pub(super) async fn read_shown_posts(
    service: &Service,
    reader: AccountKey,
    keys: &[PostKey],
) -> Result<Vec<RecentPost>, Error> {
    let counts_read = CountsRead::from_reader(service, reader)?;
    let mut posts = read_posts(service, reader, keys, true).await?;
    let bodies = posts.iter_mut().filter_map(|post| match post {
        RecentPost::Found(body) => Some(body),
        RecentPost::Deleted | RecentPost::Hidden | RecentPost::Unreachable => None,
    });
    counts_read.commit_counts(service, bodies).await?;
    Ok(posts)
}

async fn read_posts(
    service: &Service,
    reader: AccountKey,
    keys: &[PostKey],
    needs_counts: bool,
) -> Result<Vec<RecentPost>, Error> {
    let (confirmations, now) =
        (&service.publishing.confirmations, service.host.get_time().monotonic);
    let mut confirmed_revisions = Vec::new();
    let cached = {
        let state = service.host.read_cell(reader.cell)?;
        let feed = state.publishing.feeds.get_feed(reader.index);
        let feed_page = LazyCell::new(|| feed.select_page(FeedRange::Newest, MAX_FEED_ENTRIES));
        let is_in_feed = |post| feed_page.iter().flat_map(|it| &it.items).any(|it| it.post == post);
        let mut find_cached = |post: PostKey| {
            (post.author.cell != reader.cell).then_some(())?;
            let mut sources = feed.list_sources();
            let source = sources.find_map(|(_, it)| (it.author == post.author).then_some(it));
            let mut revision = source.map_or(0, |it| it.revision);
            if !source.is_some_and(|it| it.is_active) || needs_counts && !is_in_feed(post) {
                revision = revision.max(confirmations.find_revision((reader.cell, post), now)?);
                confirmed_revisions.push((post.author, revision));
            }
            let peer_revision = get_peer_revision(&state, post.author);
            // The feed would go on to show an earlier name, until a fetch commits the author's head.
            (!source.is_some_and(|it| it.is_active && it.revision < peer_revision)).then_some(())?;
            let revision = revision.max(peer_revision);
            let (mut cache, version) =
                (service.publishing.cache.borrow_mut(), PostVersion { post, revision });
            if needs_counts {
                cache.find_shown_counts(version, &state)?;
            }
            cache.get_post(version)
        };
        Vec::from_iter(keys.iter().map(|&post| find_cached(post)))
    };
    service.refresh_names(reader, confirmed_revisions.into_iter()).await?;
    let misses = keys.iter().zip(&cached).filter(|(_, body)| body.is_none());
    let misses = Vec::from_iter(misses.map(|(&key, _)| (key.author.cell, key)));
    let mut fetched = Vec::new();
    if !misses.is_empty() {
        fetched = Box::pin(service.call_reachable_cells(misses, FetchPosts)).await?;
        let posts = Vec::from_iter(fetched.iter().flatten().cloned());
        cache_fetched_posts(service, &posts);
        warming::forward_posts(service, reader.cell, None, posts.iter().map(|it| it.version));
        posts.iter().for_each(|it| confirmations.confirm_revision(reader.cell, it.version, now));
        Box::pin(commit_heads(service, reader, list_heads(&posts))).await?;
    }
    let mut fetched = fetched.into_iter().map(|post| match post {
        Some(FetchedPost { body: Some(body), .. }) => RecentPost::Found(body),
        Some(post) if post.head.is_hidden() => RecentPost::Hidden,
        Some(_) => RecentPost::Deleted,
        None => RecentPost::Unreachable,
    });
    Ok(cached
        .into_iter()
        .filter_map(|it| it.map(RecentPost::Found).or_else(|| fetched.next()))
        .collect())
}

/// Returns those of `post_ids` that `reader` may see now, in order.
pub(super) async fn get_posts(
    service: &Service,
    reader: AccountKey,
    post_ids: &[PostId],
) -> Result<Page<Encoded<Post>>, Error> {
    check_item_count("ids", post_ids.len(), MAX_PAGE_ITEMS as usize)?;
    let mut keys = Vec::new();
    {
        let publishing = &service.host.read_cell(reader.cell)?.publishing;
        for key in post_ids.iter().filter_map(|&id| service.shared.cipher.decrypt_post(id)) {
            if !publishing.is_blocked_between(reader.index, key.author) && !keys.contains(&key) {
                keys.push(key);
            }
        }
    }
    let posts = read_shown_posts(service, reader, &keys).await?.into_iter();
    let items = posts.filter_map(|post| match post {
        RecentPost::Found(body) => Some(body),
        RecentPost::Deleted | RecentPost::Hidden | RecentPost::Unreachable => None,
    });
    let mut items = items.collect();
    omit_orphaned_reposts(service, reader, &mut items).await;
    Ok(Page { items, next_cursor: None })
}
