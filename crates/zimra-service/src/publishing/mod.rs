//! Posts, follows, blocks and feeds.
//!
//! Each worker has its own [`PostCache`], which holds the first pages of its active readers. New
//! posts arrive with their notices, a reader's first load fetches the rest, and a holder warms its
//! successor's cache before a handoff.

mod activity_limits;
mod cache;
mod cache_budget;
mod cache_coverage;
mod counts;
mod engagement_tasks;
mod evicted_posts;
mod feed;
mod feed_page;
mod fetch;
mod followers;
mod likes;
mod lists;
mod newest_evicted_posts;
mod notices;
mod notifications;
mod orphaned_reposts;
mod page_bodies;
mod pending;
mod pending_follows;
mod posts;
mod readers;
mod recent_posts;
mod relations;
mod replies;
mod reply_removal;
mod rounds;
mod shown_counts;
#[cfg(test)]
mod tests;
mod warming;
mod work_queue;

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::AbortHandle;
use rustc_hash::FxHashMap;
use zimra_config::ClusterConfig;
use zimra_protocol::api::{PostCounts, PostRequest, Request, Response};
use zimra_protocol::{AccountKey, CellId, Error};
use zimra_social::define_requests;
use zimra_social::engagement::{ShowCounts, ShowLowerBounds};
use zimra_social::publishing::{AuthorHead, Effect, PostVersion};

use cache::PostCache;

pub(crate) use feed::{prefetch_reader, try_handle_request};
pub(crate) use fetch::commit_heads;
use fetch::{CommitHeads, FetchParent, FetchPosts, FetchedParent, FetchedPost, SharedFetch};
use followers::{ListCellFollowers, ListRankedFollowers};
use likes::LikeUpdate;
pub(crate) use likes::list_likes;
use lists::{PostPage, ReadPostPage};
use notices::CommitNotice;
pub(crate) use notices::{accept_attachment, build_envelopes};
use notifications::NotificationRead;
pub(crate) use notifications::list_notifications;
pub use page_bodies::CachedPage;
pub(crate) use pending::{handle_effect, handle_lease_acquired};
use pending_follows::PendingFollows;
pub(crate) use pending_follows::is_follow_pending;
use posts::{PostCreation, PostDeletion, Repost, StorePost};
pub(crate) use posts::{TakeDownPost, take_down_post};
use readers::ActiveReaders;
use recent_posts::Confirmations;
use relations::{BlockChange, FollowChange, PrepareFollow, PreparedFollow, ReadHead};
pub(crate) use relations::{list_blocks, list_following};
use replies::{ReadAllReplyLinks, ReadReplyLinks, RemovedLinks, ReplyLinks};
use reply_removal::ReadPostTime;
use shown_counts::FetchScope;
pub(crate) use shown_counts::mark_cached_posts;
use warming::{Handoffs, WarmCache};
pub(crate) use warming::{is_warming_successor, prepare_handoff};

use crate::accounts::admit_read;
use crate::calls::define_cell_calls;
use crate::writes::execute_write;
use crate::{Service, SharedState};

pub(crate) struct WorkerState {
    cache: RefCell<PostCache>,
    readers: RefCell<ActiveReaders>,
    is_expiry_running: Cell<bool>,
    /// The fetches in flight. Each ends within the timeout of a call.
    fetches: RefCell<FxHashMap<(PostVersion, FetchScope), SharedFetch>>,
    pending_follows: PendingFollows,
    confirmations: Confirmations,
    activity_limits: activity_limits::ActivityLimits,
    handoffs: RefCell<Handoffs>,
    /// Keeps one warming batch in flight, so that a sweep cannot overflow the queue of a slow link.
    warming_lock: futures::lock::Mutex<()>,
    /// The tasks that complete the pending work of held cells.
    tasks: RefCell<FxHashMap<(CellId, Effect), AbortHandle>>,
    counters: Counters,
}

#[derive(Default)]
struct Counters {
    loads: Cell<u64>,
    first_load_misses: Cell<u64>,
    load_misses: Cell<u64>,
    fetched_posts: Cell<u64>,
    warming_bytes: Cell<u64>,
}

impl WorkerState {
    pub(crate) fn new(cluster: &ClusterConfig, shared: &SharedState) -> Self {
        let satellite_capacity_bytes = (cluster.post_cache_mib as usize) << 20;
        let cache = PostCache::new(
            satellite_capacity_bytes,
            cluster.worker_count,
            shared.cache_segment_count.clone(),
        );
        Self {
            cache: RefCell::new(cache),
            readers: RefCell::default(),
            is_expiry_running: Cell::default(),
            fetches: RefCell::default(),
            pending_follows: PendingFollows::default(),
            confirmations: Confirmations::default(),
            activity_limits: Default::default(),
            handoffs: RefCell::default(),
            warming_lock: Default::default(),
            tasks: RefCell::default(),
            counters: Counters::default(),
        }
    }
}

pub(crate) async fn handle_request(
    service: &Service,
    request: &Request,
    operation: &PostRequest,
) -> Result<Response, Error> {
    let admit_reader = || admit_read(service, request).map(|session| session.account);
    let decrypt_post = |post_id| posts::decrypt_post(service, post_id);
    match *operation {
        PostRequest::GetFeed { position, limit } => {
            feed::get_feed(service, admit_reader()?, position, limit).await
        }
        PostRequest::CreatePost { ref text, reply_to, ref attachments } => {
            execute_write::<PostCreation>(service, request, (text, reply_to, attachments)).await
        }
        PostRequest::GetPost { post_id } => {
            let post = posts::get_post(service, admit_reader()?, decrypt_post(post_id)?).await?;
            Ok(Response::Post(post, None))
        }
        PostRequest::DeletePost { post_id } => {
            execute_write::<PostDeletion>(service, request, post_id).await
        }
        PostRequest::RemoveReply { post_id, reply_id } => {
            execute_write::<reply_removal::ReplyRemoval>(service, request, (post_id, reply_id))
                .await
        }
        PostRequest::ListReplies { post_id, page } => {
            let (reader, parent) = (admit_reader()?, decrypt_post(post_id)?);
            replies::list_replies(service, reader, parent, page).await.map(Response::Posts)
        }
        PostRequest::ListPosts { account_id, page } => {
            let reader = admit_reader()?;
            let author = account_id.map_or(Ok(reader), |id| service.decrypt_account(id))?;
            lists::list_posts(service, reader, author, page).await.map(Response::Posts)
        }
        PostRequest::SetFollowing { account_id, is_following } => {
            execute_write::<FollowChange>(service, request, (account_id, is_following, None)).await
        }
        PostRequest::FollowWithBackfill { account_id, backfill_count } => {
            let input = (account_id, true, Some(backfill_count));
            execute_write::<FollowChange>(service, request, input).await
        }
        PostRequest::ListFollowers { page } => {
            let page = Box::pin(followers::list_followers(service, admit_reader()?, page));
            page.await.map(Response::Accounts)
        }
        PostRequest::ListFollowing { page } => {
            relations::list_following(service, admit_reader()?, page).await.map(Response::Accounts)
        }
        PostRequest::SetBlocked { account_id, is_blocked } => {
            execute_write::<BlockChange>(service, request, (account_id, is_blocked)).await
        }
        PostRequest::Repost { post_id, ref text } => {
            execute_write::<Repost>(service, request, (post_id, text)).await
        }
        PostRequest::GetPosts { ref post_ids } => {
            recent_posts::get_posts(service, admit_reader()?, post_ids).await.map(Response::Posts)
        }
        PostRequest::SetLiked { post_id, is_liked } => {
            execute_write::<LikeUpdate>(service, request, (post_id, is_liked)).await
        }
        PostRequest::ListLikes { page } => {
            list_likes(service, admit_reader()?, page).await.map(Response::Likes)
        }
        PostRequest::ListNotifications { page } => {
            let page = Box::pin(list_notifications(service, admit_reader()?, page));
            Ok(Response::Notifications(Box::new(page.await?)))
        }
        PostRequest::MarkNotificationsRead { sequence } => {
            execute_write::<NotificationRead>(service, request, sequence).await
        }
        PostRequest::ListBlocks { page } => {
            let reader = admit_reader()?;
            let page = relations::list_blocks(service, reader, page).await?;
            service.apply_blocks(reader, Response::Accounts(page)).await
        }
    }
}

define_cell_calls! {
    Publishing(service, cell, call) {
        FetchPosts -> Vec<FetchedPost> = fetch::read_local_posts(service, cell, &call.0).await,
        ListCellFollowers -> Vec<(u64, AccountKey)> =
            followers::list_cell_followers(service, cell, call, zimra_social::Rules::V0_6).await,
        ReadHead -> AuthorHead = lists::read_head(service, call.0),
        ReadPostPage -> PostPage = lists::read_post_page(service, call).await,
        ReadReplyLinks -> ReplyLinks = replies::read_reply_links(service, call).await.map(|it| it.0),
        CommitNotice -> () = notices::commit_notice(service, cell, call).await,
        CommitHeads -> () = fetch::commit_local_heads(service, call).await,
        StorePost -> Response = posts::store_post(service, call).await,
        PrepareFollow -> PreparedFollow = relations::prepare_follow(service, call),
        FetchParent -> FetchedParent = fetch::read_local_parent(service, call.0).await,
        ReadPostTime -> Option<zimra_protocol::Timestamp> =
            reply_removal::read_post_time(service, call).await,
        ShowCounts -> Vec<PostCounts> = shown_counts::show_counts(service, cell, call).await,
        ListRankedFollowers -> Vec<(u64, AccountKey)> =
            followers::list_cell_followers(service, cell, &call.0, zimra_social::Rules::V0_7).await,
        ReadAllReplyLinks -> (ReplyLinks, RemovedLinks) = replies::read_reply_links(service, &call.0).await,
        ShowLowerBounds -> Vec<PostCounts> = service.propose_command(cell, call.clone()).await,
    }
}

define_requests! {
    Publishing: WorkerCall -> WorkerReply {
        WarmCache -> (),
    }
}

pub(crate) fn handle_worker_call(service: &Service, call: &WorkerCall) -> WorkerReply {
    let WorkerCall::WarmCache(batch) = call;
    warming::accept_batch(service, batch);
    WorkerReply::WarmCache(())
}

/// Returns whether `reader` has loaded its feed lately.
pub(crate) fn is_reader_active(service: &Service, reader: AccountKey) -> bool {
    let now = service.host.get_time().monotonic;
    service.publishing.readers.borrow().is_any_active(reader.cell, [reader.index].into_iter(), now)
}

pub(crate) fn handle_lease_released(service: &Service, cell: CellId) {
    warming::finish_handoff(service, cell);
    pending::stop_tasks(service, cell);
    service.publishing.confirmations.remove_cell(cell);
    service.publishing.activity_limits.stalled_post_counts.borrow_mut().remove(&cell);
    service.publishing.cache.borrow_mut().coverage.end_lease(cell);
}

pub(crate) fn list_metrics(service: &Service) -> Vec<(&'static str, u64)> {
    let WorkerState { cache, counters, .. } = &service.publishing;
    vec![
        ("feed_loads_total", counters.loads.get()),
        ("feed_first_load_misses_total", counters.first_load_misses.get()),
        ("feed_load_misses_total", counters.load_misses.get()),
        ("post_fetches_total", counters.fetched_posts.get()),
        ("post_cache_warming_bytes_total", counters.warming_bytes.get()),
        ("post_cache_bytes", cache.borrow().get_size_bytes() as u64),
    ]
}

fn add_count(counter: &Cell<u64>, count: usize) {
    counter.update(|total| total + count as u64);
}

/// Inserts `posts` into the cache, and makes sure that they will expire.
fn cache_posts<'a>(service: &Service, posts: impl IntoIterator<Item = (PostVersion, &'a [u8])>) {
    let mut cache = service.publishing.cache.borrow_mut();
    for (version, body) in posts {
        cache.insert_post(version, body);
    }
    if !service.publishing.is_expiry_running.replace(true) {
        service.spawn_task(expire_entries);
    }
}

/// Expires cached posts and readers until none is left, so that an idle worker has no timer. An
/// unread post stays cached for one to three minutes.
async fn expire_entries(service: Service) {
    let WorkerState { cache, readers, confirmations, is_expiry_running, .. } = &service.publishing;
    while confirmations.remove_expired(service.host.get_time().monotonic)
        || cache.borrow().get_size_bytes() > 0
        || !readers.borrow().is_empty()
    {
        service.wait_for_expiry_tick().await;
        readers.borrow_mut().remove_inactive_cells(service.host.get_time().monotonic);
        cache.borrow_mut().advance_clock();
        while cache.borrow_mut().evict_expired_segment() {
            service.sleep_for(Duration::ZERO).await;
        }
    }
    is_expiry_running.set(false);
}
