//! Feed loads: the references come from the reader's cell, and the bodies from the cache.

use zimra_protocol::api::{Operation, Post, PostRequest, Request, Response, SyncPosition};
use zimra_protocol::codec::Encoded;
use zimra_protocol::limits::DEFAULT_PAGE_ITEMS;
use zimra_protocol::{AccountKey, Error, WorkClass};

use super::evicted_posts::{EvictedPosition, continue_page, is_continued};
use super::feed_page::{SelectedPage, build_page, select_page};
use super::fetch::{FetchedPost, commit_heads, fetch_versions, list_heads};
use super::orphaned_reposts::omit_orphaned_reposts;
use super::readers::{ACTIVITY_S, Activation};
use super::shown_counts::{CountsRead, FetchScope};
use super::{CachedPage, add_count, warming};
use crate::Service;
use crate::accounts::authenticate_request;
use crate::reachability::PageRead;
use crate::validation::check_limit;

/// Starts loading the activity of `reader` into the processor's cache.
pub(crate) fn prefetch_reader(service: &Service, reader: AccountKey) {
    service.publishing.readers.borrow().prefetch_reader(reader);
}

/// Answers a feed load whose bodies are all cached. Errors are left to [`get_feed`].
pub(crate) fn try_handle_request(service: &Service, request: &Request) -> Option<CachedPage> {
    let Operation::Post(PostRequest::GetFeed { position, limit }) = request.operation else {
        return None;
    };
    let (session, state) = authenticate_request(service, request).ok()?;
    let page = select_page(service, &state, session.account, position, limit).ok()?;
    if is_continued(&state, session.account, position, &page.entries) {
        return None;
    }
    let items = service.publishing.cache.borrow_mut().get_page(&page.entries.items, &state)?;
    record_load(service, session.account);
    Some(CachedPage(build_page(service, session.account, page, items)))
}

pub(super) async fn get_feed(
    service: &Service,
    reader: AccountKey,
    position: SyncPosition,
    limit: u32,
) -> Result<Response, Error> {
    let is_first_load = record_load(service, reader);
    let evicted_start = EvictedPosition::from_position(service, reader, position);
    let mut loaded = match evicted_start {
        Some(start) => start.start_page(&*service.host.read_cell(reader.cell)?, reader),
        None => load_page(service, reader, position, limit, WorkClass::Fill).await?,
    };
    let counters = &service.publishing.counters;
    let misses = if is_first_load { &counters.first_load_misses } else { &counters.load_misses };
    add_count(misses, loaded.has_missed.into());
    if loaded.has_missed {
        warming::forward_posts(
            service,
            reader.cell,
            None,
            loaded.page.entries.items.iter().copied(),
        );
    }
    if loaded.is_continued {
        continue_page(service, reader, evicted_start, check_limit(limit)?, &mut loaded).await?;
    }
    omit_orphaned_reposts(service, reader, &mut loaded.bodies).await;
    let items = Encoded::from_items(loaded.bodies.iter().map(Encoded::as_bytes));
    Ok(Response::Feed(build_page(service, reader, loaded.page, items)))
}

/// Keeps `reader` active, and returns whether it was inactive.
fn record_load(service: &Service, reader: AccountKey) -> bool {
    add_count(&service.publishing.counters.loads, 1);
    let now = service.host.get_time().monotonic;
    let activation =
        service.publishing.readers.borrow_mut().activate_reader(reader, ACTIVITY_S, now);
    match activation {
        Activation::New => prefetch_first_page(service, reader),
        Activation::Renewed => warming::forward_posts(service, reader.cell, Some(reader), []),
        Activation::Unchanged => {}
    }
    activation == Activation::New
}

/// Caches the first page of an active reader in the background, here and on the successor.
pub(super) fn prefetch_first_page(service: &Service, reader: AccountKey) {
    service.spawn_task(async move |service| {
        let (position, limit) = (SyncPosition::Newest, DEFAULT_PAGE_ITEMS);
        let result = load_page(&service, reader, position, limit, WorkClass::Prefetch).await;
        let versions = result.into_iter().flat_map(|loaded| loaded.page.entries.items);
        warming::forward_posts(&service, reader.cell, Some(reader), versions);
    });
}

#[derive(Default)]
pub(super) struct LoadedPage {
    pub(super) page: SelectedPage,
    pub(super) bodies: Vec<Encoded<Post>>,
    pub(super) has_missed: bool,
    /// See [`is_continued`].
    pub(super) is_continued: bool,
}

/// Selects a page and fetches its missing bodies, as work of `class`. An unreachable post lowers `limit`.
/// A fetch that finds a deleted post hides it in the feed, and the page is selected once more. The head
/// that hides it can append posts that are deleted in turn, so the second page omits those.
async fn load_page(
    service: &Service,
    reader: AccountKey,
    position: SyncPosition,
    mut limit: u32,
    class: WorkClass,
) -> Result<LoadedPage, Error> {
    let (mut permit, mut is_reselected) = (None, false);
    loop {
        let (is_continued, page, counts_read, cached) = {
            let state = service.host.read_cell(reader.cell)?;
            let page = select_page(service, &state, reader, position, limit)?;
            let (mut cache, shown) = (service.publishing.cache.borrow_mut(), &state.shown_counts);
            let versions = &page.entries.items;
            let cached = (permit.is_some() || cache.contains_posts(versions, &state)).then(|| {
                Vec::from_iter(versions.iter().map(|&it| cache.get_shown_post(it, &state)))
            });
            let is_continued = is_continued(&state, reader, position, &page.entries);
            (is_continued, page, CountsRead::new(reader.cell, shown), cached)
        };
        let Some(cached) = cached else {
            // Other loads may fetch some of the posts meanwhile.
            permit = Some(service.host.admit_work(class, reader.cell).await?);
            continue;
        };
        let scope = counts_read.get_fetch_scope();
        let fetched = match fetch_missing_posts(service, position, &page, &cached, scope).await? {
            PageRead::Complete(posts) => posts,
            PageRead::Truncated(item_count) => {
                limit = item_count as u32;
                continue;
            }
        };
        commit_heads(service, reader, list_heads(&fetched)).await?;
        let mut fetched = fetched.into_iter();
        let bodies = cached.into_iter().filter_map(|body| body.or_else(|| fetched.next()?.body));
        let mut bodies = Vec::from_iter(bodies);
        if bodies.len() == page.entries.items.len() || is_reselected {
            counts_read.commit_counts(service, &mut bodies).await?;
            return Ok(LoadedPage { page, bodies, has_missed: permit.is_some(), is_continued });
        }
        is_reselected = true;
    }
}

/// Fetches the posts of `page` that have no body in `cached`.
async fn fetch_missing_posts(
    service: &Service,
    position: SyncPosition,
    page: &SelectedPage,
    cached: &[Option<Encoded<Post>>],
    scope: FetchScope,
) -> Result<PageRead<Vec<FetchedPost>>, Error> {
    let misses =
        page.entries.items.iter().zip(cached).map(|(&it, body)| body.is_none().then_some(it));
    let mut cells = Vec::from_iter(misses.clone().map(|miss| Some(miss?.post.author.cell)));
    if let SyncPosition::Since(_) = position {
        // Such a page starts at its oldest post.
        cells.reverse();
    }
    let versions = Vec::from_iter(misses.flatten());
    service.read_page_items(&cells, fetch_versions(service, &versions, scope)).await
}
