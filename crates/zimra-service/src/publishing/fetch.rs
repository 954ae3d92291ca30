//! Reads posts from their authors' cells.
//!
//! Every result carries its author's head. A reader's cell commits a head with a newer revision
//! before it reveals the result, so a feed never shows a post, or a display name, that the same
//! account has already seen deleted or replaced.

use std::collections::BTreeMap;
use std::rc::Rc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Shared, join, join_all, try_join_all};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{AccountSummary, Post, PostCounts};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{AccountKey, CellId, Error, ErrorCode, PostKey, Timestamp};
use zimra_social::engagement::{find_counts, get_partial_counts};
use zimra_social::publishing::{AuthorHead, DeliverHead, Follower, PostContent, PostVersion};
use zimra_social::streams::StreamKey;

use super::counts::read_archived_counts;
use super::relations::ReadHead;
use super::shown_counts::FetchScope;
use super::{add_count, cache_posts};
use crate::Service;

/// Reads posts of the called cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchPosts(pub(super) Vec<PostKey>);

/// One post as its author's cell returned it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchedPost {
    /// Has the author's revision from before the read, so `body` is no older than that.
    pub(super) version: PostVersion,
    /// `None` if the post is deleted or hidden, or does not exist.
    pub(super) body: Option<Encoded<Post>>,
    /// The author's head. It lists a deletion that `body` reflects.
    pub(super) head: AuthorHead,
    /// Whether `body` may lack counts, because their search in the archive has failed. From release 7
    /// on, such a body has counts of `version` 0, which [`CountsRead::commit_counts`] replaces.
    ///
    /// [`CountsRead::commit_counts`]: super::shown_counts::CountsRead::commit_counts
    pub(super) is_incomplete: bool,
}

/// Reads the post of the called cell that a new reply answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchParent(pub(super) PostKey);

/// The result of [`FetchParent`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FetchedParent {
    pub(super) post: FetchedPost,
    /// An error if the post's cell takes no further link.
    pub(super) capacity: Result<(), Error>,
}

/// A fetch in flight, and the index of one post in its result.
pub(super) type SharedFetch = (Shared<oneshot::Receiver<Result<Rc<[FetchedPost]>, Error>>>, usize);

pub(super) fn encode_post(
    service: &Service,
    (post, counts): (PostKey, Option<PostCounts>),
    author: AccountSummary,
    content: PostContent<'_>,
    created_at: Timestamp,
) -> Encoded<Post> {
    let cipher = &service.shared.cipher;
    Encoded::new(&Post {
        post_id: cipher.encrypt_post(post),
        counts,
        repost_of: content.get_original().map(|original| cipher.encrypt_post(original)),
        author,
        text: content.text.to_owned(),
        reply_to: content.reply_to.map(|parent| cipher.encrypt_post(parent)),
        created_at,
        attachments: content
            .list_attachments()
            .iter()
            .map(|it| service.encrypt_attachment(it))
            .collect(),
    })
}

/// Reads `keys` in order, on the holder of their `cell`, from the cache, the cell or the archive.
pub(super) async fn read_local_posts(
    service: &Service,
    cell: CellId,
    keys: &[PostKey],
) -> Result<Vec<FetchedPost>, Error> {
    let (mut posts, mut misses) = (Vec::with_capacity(keys.len()), Vec::new());
    let (mut counts, mut searches) = (Vec::new(), Vec::new());
    {
        let state = service.host.read_cell(cell)?;
        for &post in keys {
            let head = state.publishing.get_head(post.author.index);
            let version = PostVersion { post, revision: head.revision };
            if head.is_hidden() {
                posts.push(FetchedPost { version, body: None, head, is_incomplete: false });
                continue;
            }
            let index = posts.len();
            match find_counts(&state, post) {
                Some(stored) => counts.extend(stored.to_counts().map(|it| (index, it))),
                None => {
                    let search =
                        read_archived_counts(service, post, get_partial_counts(&state, post));
                    searches.push(search.map(move |stored| (index, stored)));
                }
            }
            let body = service.publishing.cache.borrow_mut().get_post(version);
            if body.is_none()
                && state.streams.has_record(StreamKey::Posts(post.author), post.sequence.into())
            {
                let author = service.get_local_summary(&state, post.author.index);
                misses.push((post, posts.len(), author));
            }
            posts.push(FetchedPost { version, body, head, is_incomplete: false });
        }
    }
    misses.sort_unstable_by_key(|&(post, ..)| post);
    let ranges = merge_into_ranges(misses.iter().map(|&(post, ..)| post));
    let (archived_counts, records) =
        join(join_all(searches), service.read_ranges(cell, &ranges)).await;
    let records = records?.concat();
    if records.len() != misses.len() {
        return Err(Error::new(ErrorCode::Internal, "a stream lacks a post that its head covers"));
    }
    let mut tombstones = Vec::new();
    for ((post, index, author), (_, record)) in misses.into_iter().zip(records) {
        posts[index].body = PostContent::from_record(&record)
            .map(|content| encode_post(service, (post, None), author, content, record.created_at));
        tombstones.extend(posts[index].body.is_none().then_some((index, post.author)));
    }
    for (index, stored) in archived_counts {
        posts[index].is_incomplete = stored.is_none();
        counts.extend(stored.and_then(|it| it.to_counts()).map(|it| (index, it)));
    }
    for (index, counts) in counts {
        let body = &mut posts[index].body;
        *body = body.take().map(|it| counts.update_body(it.as_bytes()).unwrap_or(it));
    }
    for post in posts.iter_mut().filter(|it| it.is_incomplete) {
        if service.host.get_slots().get_release() >= 7
            && let Some(body) = post.body.as_ref().and_then(|it| it.decode().ok())
        {
            post.body = Some(Encoded::new(&Post { counts: Some(PostCounts::default()), ..body }));
        }
    }
    // A post may have been deleted during the read.
    let heads = tombstones.iter().map(|&(_, author)| service.call_cell(cell, ReadHead(author)));
    for (&(index, _), head) in tombstones.iter().zip(try_join_all(heads).await?) {
        posts[index].head = head;
    }
    cache_fetched_posts(service, &posts);
    Ok(posts)
}

pub(super) async fn read_local_parent(
    service: &Service,
    key: PostKey,
) -> Result<FetchedParent, Error> {
    let capacity = crate::archive::check_write_capacity(service, key.author);
    let post = read_local_posts(service, key.author.cell, &[key]).await?.pop();
    Ok(FetchedParent { post: post.ok_or(ErrorCode::Internal)?, capacity })
}

fn merge_into_ranges(
    posts: impl Iterator<Item = PostKey>,
) -> Vec<(StreamKey, std::ops::RangeInclusive<u64>)> {
    let mut ranges: Vec<(_, std::ops::RangeInclusive<u64>)> = Vec::new();
    for post in posts {
        let (stream, sequence) = (StreamKey::Posts(post.author), u64::from(post.sequence));
        match ranges.last_mut() {
            Some((last_stream, range)) if *last_stream == stream && range.end() + 1 == sequence => {
                *range = *range.start()..=sequence;
            }
            _ => ranges.push((stream, sequence..=sequence)),
        }
    }
    ranges
}

pub(super) fn cache_fetched_posts(service: &Service, posts: &[FetchedPost]) {
    let complete_posts = posts.iter().filter(|post| !post.is_incomplete);
    let bodies = complete_posts.filter_map(|it| Some((it.version, it.body.as_ref()?.as_bytes())));
    cache_posts(service, bodies);
    for post in posts.iter().filter(|post| post.is_incomplete) {
        let remove_counts =
            |it: &Encoded<Post>| PostCounts::default().replace_in_body(it.as_bytes());
        if let Some(body) = post.body.as_ref().and_then(remove_counts) {
            cache_posts(service, [(post.version, body.as_bytes())]);
            service.publishing.cache.borrow_mut().mark_incomplete(post.version.post);
        }
    }
}

/// Returns the current state of `keys` in order, with one call to each author's cell.
pub(super) async fn fetch_posts(
    service: &Service,
    keys: impl IntoIterator<Item = PostKey>,
) -> Result<Vec<FetchedPost>, Error> {
    let keys = Vec::from_iter(keys);
    crate::archive::prefetch_ranges(service, merge_into_ranges(keys.iter().copied()));
    service.call_cells(keys.into_iter().map(|key| (key.author.cell, key)), FetchPosts).await
}

/// Like [`fetch_posts`] and [`commit_heads`], for the parent of a new reply by `author`.
pub(super) async fn fetch_parent(
    service: &Service,
    author: AccountKey,
    key: PostKey,
) -> Result<FetchedParent, Error> {
    crate::archive::prefetch_ranges(service, merge_into_ranges([key].into_iter()));
    let parent = service.call_monitored_cell(key.author.cell, FetchParent(key)).await?;
    commit_heads(service, author, [(key.author, &parent.post.head)]).await?;
    Ok(parent)
}

/// Returns `versions` in order, each at that revision or a later one, and caches them.
///
/// Concurrent loads share a fetch of the same version: whoever started it had already seen that
/// revision committed, so its result is no older.
pub(super) async fn fetch_versions(
    service: &Service,
    versions: &[PostVersion],
    scope: FetchScope,
) -> Result<Vec<FetchedPost>, Error> {
    let fetches = &service.publishing.fetches;
    let mut new_versions = BTreeMap::<_, Vec<_>>::new();
    for version in
        versions.iter().filter(|&&version| !fetches.borrow().contains_key(&(version, scope)))
    {
        new_versions.entry(version.post.author.cell).or_default().push(*version);
    }
    new_versions.into_values().for_each(|versions| start_fetch(service, versions, scope));
    let waits: Vec<_> =
        versions.iter().map(|&version| fetches.borrow()[&(version, scope)].clone()).collect();
    let mut posts = Vec::with_capacity(waits.len());
    for (fetch, index) in waits {
        posts.push(fetch.await.map_err(|_| ErrorCode::Unavailable)??[index].clone());
    }
    Ok(posts)
}

/// Runs the fetch as its own task, so that it fills the cache even after its waiters' deadlines.
fn start_fetch(service: &Service, versions: Vec<PostVersion>, scope: FetchScope) {
    add_count(&service.publishing.counters.fetched_posts, versions.len());
    let (sender, receiver) = oneshot::channel();
    let fetch = receiver.shared();
    let entries =
        versions.iter().enumerate().map(|(index, &key)| ((key, scope), (fetch.clone(), index)));
    service.publishing.fetches.borrow_mut().extend(entries);
    service.spawn_task(async move |service| {
        let result = fetch_posts(&service, versions.iter().map(|version| version.post)).await;
        for &version in &versions {
            service.publishing.fetches.borrow_mut().remove(&(version, scope));
        }
        _ = sender.send(result.inspect(|posts| cache_fetched_posts(&service, posts)).map(Rc::from));
    });
}

/// Commits to the feed of `reader` those of `heads` whose revision it has yet to receive, and to its
/// conversation list their names.
pub(crate) async fn commit_heads<'a>(
    service: &Service,
    reader: AccountKey,
    heads: impl IntoIterator<Item = (AccountKey, &'a AuthorHead)>,
) -> Result<(), Error> {
    let mut newest_heads = BTreeMap::new();
    for (author, head) in heads.into_iter().filter(|(_, head)| head.revision > 0) {
        let newest = newest_heads.entry(author).or_insert(head);
        *newest = std::cmp::max_by_key(*newest, head, |head| head.revision);
    }
    if newest_heads.is_empty() {
        return Ok(());
    }
    service.refresh_names(reader, newest_heads.iter().map(|(&key, it)| (key, it.revision))).await?;
    let heads = newest_heads.into_iter().map(|(author, head)| (author, head.clone())).collect();
    service.call_cell(reader.cell, CommitHeads { reader, heads }).await
}

/// Asks the cell of `reader` for [`commit_heads`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitHeads {
    reader: AccountKey,
    heads: BTreeMap<AccountKey, AuthorHead>,
}

pub(super) async fn commit_local_heads(
    service: &Service,
    &CommitHeads { reader, ref heads }: &CommitHeads,
) -> Result<(), Error> {
    for (&author, head) in heads {
        service.publishing.confirmations.raise_revision(reader.cell, author, head.revision);
    }
    let follows = &service.publishing.pending_follows;
    join_all(heads.keys().filter_map(|&author| follows.watch_follow((reader, author)))).await;
    let mut commits = Vec::new();
    {
        let state = service.host.read_cell(reader.cell)?;
        for (slot, source) in state.publishing.feeds.get_feed(reader.index).list_active_sources() {
            if let Some(head) = heads.get(&source.author)
                && head.revision > source.revision
            {
                let followers = vec![Follower { index: reader.index, slot }];
                let command = DeliverHead { author: source.author, head: head.clone(), followers };
                commits.push(service.propose_command(reader.cell, command));
            }
        }
    }
    try_join_all(commits).await.map(drop)
}

/// Lists the heads of `posts` for [`commit_heads`].
pub(super) fn list_heads(posts: &[FetchedPost]) -> impl Iterator<Item = (AccountKey, &AuthorHead)> {
    posts.iter().map(|post| (post.version.post.author, &post.head))
}
