//! Continues a sparse feed with its evicted posts, newest first.
//!
//! Nothing is stored, so the posts disappear again when a suspension ends or new posts fill the ring.
//! They have no position in the ring. Their cursor names a post instead, and expires with it.
//!
//! The ring is ordered by arrival, and they by time. So the eviction of an entry that a page has shown
//! can move its post behind the cursor. The cursor expires at the first such eviction.
//!
//! Any number of them may be deleted, so a page reads at most one block of `BLOCK_LENGTH`. If that has
//! too few live posts, the cursor of its last page names the next block. After many follows, the posts are
//! instead the newest of all, in a single block.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use zimra_protocol::api::{Post, SyncPosition};
use zimra_protocol::codec::Encoded;
use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, Cursor, Error, ErrorCode, Timestamp};
use zimra_social::publishing::{EvictedPosts, FeedPage, PostVersion};
use zimra_social::{CellState, POST_NUMBER_BITS};

use super::feed::LoadedPage;
use super::feed_page::SelectedPage;
use super::fetch::{commit_heads, fetch_versions, list_heads};
use super::lists::MAX_SCAN_ROUNDS;
use super::newest_evicted_posts::{LivePost, read_newest_posts, sort_posts};
use super::shown_counts::{CountsRead, FetchScope};
use crate::Service;

const SINCE_BITS: u32 = 18;
pub(super) const BLOCK_LENGTH: usize = MAX_SCAN_ROUNDS as usize * MAX_FEED_ENTRIES;
/// The highest slot that a cursor can hold. No feed has as many sources.
const BLOCK_SLOT: u16 = (u64::MAX >> (SINCE_BITS + u32::BITS)) as u16;

/// The content of a cursor among the evicted posts.
#[derive(Clone, Copy)]
pub(super) struct EvictedPosition {
    /// The slot of the author of the page's first post, or `BLOCK_SLOT` for the start of a block.
    slot: u16,
    /// The lowest `POST_NUMBER_BITS` of that post's sequence number, or the block's index.
    sequence: u32,
    /// The number of live posts in the earlier blocks.
    earlier_count: u8,
    /// The lowest `SINCE_BITS` of the boundary of the first page's `since_cursor`.
    since: u64,
    /// The number of entries that may follow that boundary before the cursor expires.
    lifetime: Option<u8>,
}

impl EvictedPosition {
    /// Returns `None` unless `position` is among the evicted posts.
    pub(super) fn from_position(
        service: &Service,
        reader: AccountKey,
        position: SyncPosition,
    ) -> Option<Self> {
        let SyncPosition::Before(cursor) = position else { return None };
        let (bits, lifetime) = service.shared.cipher.decrypt_evicted_cursor(reader, cursor)?;
        let (post_bits, since) = (bits >> SINCE_BITS, bits % (1 << SINCE_BITS));
        Some(Self {
            slot: (post_bits >> u32::BITS) as u16,
            sequence: truncate_sequence(post_bits as u32),
            earlier_count: (post_bits >> POST_NUMBER_BITS) as u8,
            since,
            lifetime,
        })
    }

    fn to_cursor(self, service: &Service, reader: AccountKey) -> Cursor {
        let post_bits = u64::from(self.slot) << u32::BITS
            | u64::from(self.earlier_count) << POST_NUMBER_BITS
            | u64::from(self.sequence);
        let bits = post_bits << SINCE_BITS | (self.since % (1 << SINCE_BITS));
        service.shared.cipher.encrypt_evicted_cursor(reader, bits, self.lifetime)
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
    !page.has_more
        && !matches!(position, SyncPosition::Since(_))
        && state
            .publishing
            .feeds
            .get_feed(reader.index)
            .is_sparse(state.follow_histories.get_backfills(reader.index))
        && list_evicted_posts(state, reader).count_posts() > 0
}

fn list_evicted_posts(state: &CellState, reader: AccountKey) -> EvictedPosts {
    state
        .publishing
        .feeds
        .get_feed(reader.index)
        .list_evicted_posts(reader, &state.follow_histories)
}

fn truncate_sequence(sequence: u32) -> u32 {
    sequence % (1 << POST_NUMBER_BITS)
}

/// Fills `loaded` up to `limit` with the evicted posts from `start` on.
pub(super) async fn continue_page(
    service: &Service,
    reader: AccountKey,
    start: Option<EvictedPosition>,
    limit: usize,
    loaded: &mut LoadedPage,
) -> Result<(), Error> {
    let (evicted, newest_boundary) = {
        let state = service.host.read_cell(reader.cell)?;
        let feed = state.publishing.feeds.get_feed(reader.index);
        (list_evicted_posts(&state, reader), feed.get_newest_boundary())
    };
    let create_expired_error = || Error::from(ErrorCode::CursorExpired).with_field("cursor");
    let since = loaded.page.entries.newer_boundary;
    let first =
        EvictedPosition { slot: BLOCK_SLOT, sequence: 0, earlier_count: 0, since, lifetime: None };
    let start = EvictedPosition { since, ..start.unwrap_or(first) };
    if start.lifetime.is_some_and(|entry_count| newest_boundary > since + u64::from(entry_count)) {
        return Err(create_expired_error());
    }
    let block_index = match start.slot {
        BLOCK_SLOT => start.sequence as usize,
        _ if evicted.is_caused_by_follows => 0,
        slot => {
            evicted.find_index(slot, start.sequence).ok_or_else(create_expired_error)?
                / BLOCK_LENGTH
        }
    };
    if evicted.is_caused_by_follows && (block_index > 0 || start.earlier_count > 0) {
        return Err(create_expired_error());
    }
    // The ring may have evicted entries of the page while that was loading.
    let items = &loaded.page.entries.items;
    let is_unseen = |(_, it): &(u16, PostVersion)| items.iter().all(|item| item.post != it.post);
    let evicted_items = items.iter().filter(|it| evicted.contains_post(it.post));
    let evicted_items = evicted_items.map(|&version| (since, version));
    let evictions = Vec::from_iter(evicted_items.chain(evicted.next_evictions.iter().copied()));
    let build_cursor = |position: EvictedPosition, last_boundary: Option<u64>| {
        let lifetime =
            last_boundary.map(|it| u8::try_from(it.saturating_sub(since)).unwrap_or(u8::MAX));
        EvictedPosition { lifetime, ..position }.to_cursor(service, reader)
    };
    // Every eviction moves the start of a block.
    let last_block_boundary = evictions.first().map(|&(boundary, _)| boundary);
    let max_count = evicted.max_post_count.saturating_sub(start.earlier_count.into());
    let counts_read = CountsRead::from_reader(service, reader)?;
    let read = BodyRead { service, reader, scope: counts_read.get_fetch_scope() };
    let live_posts = if evicted.is_caused_by_follows {
        let sources = evicted.list_posts_by_source().into_iter().map(|it| it.filter(is_unseen));
        read_newest_posts(read, sources.collect(), max_count).await?
    } else {
        let block = evicted.list_posts().skip(block_index * BLOCK_LENGTH).take(BLOCK_LENGTH);
        read_first_posts(read, block.filter(is_unseen).collect(), max_count).await?
    };
    let Some(live_posts) = live_posts else {
        if loaded.bodies.is_empty() {
            return Err(Error::new(ErrorCode::Unavailable, "an author's cell is unreachable"));
        }
        loaded.page.evicted_cursor = Some(build_cursor(start, last_block_boundary));
        return Ok(());
    };
    let has_next_block = !evicted.is_caused_by_follows
        && live_posts.len() < max_count
        && (block_index + 1) * BLOCK_LENGTH < evicted.count_posts();
    let next_block = has_next_block.then(|| EvictedPosition {
        sequence: block_index as u32 + 1,
        earlier_count: start.earlier_count + live_posts.len() as u8,
        ..first
    });
    let get_id = |it: &LivePost| (truncate_sequence(it.sequence), it.slot);
    let start_index = match start.slot {
        BLOCK_SLOT => Some(0),
        slot => live_posts.iter().position(|it| get_id(it) == (start.sequence, slot)),
    };
    let mut posts = live_posts.into_iter().skip(start_index.ok_or_else(create_expired_error)?);
    let ring_count = loaded.bodies.len();
    loaded.bodies.extend(posts.by_ref().take(limit.saturating_sub(ring_count)).map(|it| it.body));
    counts_read.commit_counts(service, &mut loaded.bodies[ring_count..]).await?;
    loaded.page.evicted_cursor = match posts.next() {
        Some(post) => {
            let (sequence, slot) = get_id(&post);
            let last_boundary = match block_index > 0 || has_next_block {
                true => last_block_boundary,
                false => find_older_eviction(read, &evictions, post.time).await?,
            };
            Some(build_cursor(EvictedPosition { slot, sequence, ..start }, last_boundary))
        }
        None => next_block.map(|position| build_cursor(position, last_block_boundary)),
    };
    Ok(())
}

/// Returns the boundary of the first of `evictions` whose post may be no newer than `time`.
async fn find_older_eviction(
    read: BodyRead<'_>,
    evictions: &[(u64, PostVersion)],
    time: Timestamp,
) -> Result<Option<u64>, Error> {
    let Some(bodies) = read.read_bodies(evictions).await? else {
        return Ok(evictions.first().map(|&(boundary, _)| boundary));
    };
    for (&(boundary, _), body) in evictions.iter().zip(bodies) {
        if let Some(body) = body
            && decode_time(&body)? <= time
        {
            return Ok(Some(boundary));
        }
    }
    Ok(None)
}

fn decode_time(body: &Encoded<Post>) -> Result<Timestamp, Error> {
    Ok(body.decode().map_err(|_| ErrorCode::Internal)?.created_at)
}

/// Returns the first `max_count` live posts of `block`, sorted, or `None` if a cell is unreachable.
async fn read_first_posts(
    read: BodyRead<'_>,
    block: Vec<(u16, PostVersion)>,
    max_count: usize,
) -> Result<Option<Vec<LivePost>>, Error> {
    let (mut posts, mut unread) = (Vec::new(), block.as_slice());
    let mut round_length = max_count;
    while posts.len() < max_count && !unread.is_empty() {
        let candidates;
        (candidates, unread) = unread.split_at(round_length.min(unread.len()));
        let Some(live_posts) = read.read_live_posts(candidates).await? else { return Ok(None) };
        posts.extend(live_posts);
        round_length = MAX_FEED_ENTRIES;
    }
    posts.truncate(max_count);
    sort_posts(&mut posts);
    Ok(Some(posts))
}

/// Reads posts for `reader`, and leaves the commit of their counts to the [`CountsRead`] of `scope`.
#[derive(Clone, Copy)]
pub(super) struct BodyRead<'a> {
    service: &'a Service,
    reader: AccountKey,
    scope: FetchScope,
}

impl BodyRead<'_> {
    /// Returns the `candidates` that are not deleted, in order, or `None` if a cell is unreachable.
    pub(super) async fn read_live_posts(
        self,
        candidates: &[(u16, PostVersion)],
    ) -> Result<Option<Vec<LivePost>>, Error> {
        let Some(bodies) = self.read_bodies(candidates).await? else { return Ok(None) };
        let live = candidates.iter().zip(bodies).filter_map(|(it, body)| Some((it, body?)));
        live.map(|(&(slot, version), body)| {
            let sequence = version.post.sequence;
            Ok(Some(LivePost { time: decode_time(&body)?, sequence, slot, body }))
        })
        .collect()
    }

    /// Returns the body of each candidate that is not deleted, or `None` if a cell is unreachable.
    async fn read_bodies<T>(
        self,
        candidates: &[(T, PostVersion)],
    ) -> Result<Option<Vec<Option<Encoded<Post>>>>, Error> {
        let Self { service, reader, scope } = self;
        let (mut bodies, mut misses) = (Vec::new(), BTreeMap::<_, (Vec<_>, Vec<_>)>::new());
        {
            let state = service.host.read_cell(reader.cell)?;
            for (index, &(_, version)) in candidates.iter().enumerate() {
                bodies.push(service.publishing.cache.borrow_mut().get_shown_post(version, &state));
                if bodies[index].is_none() {
                    misses.entry(version.post.author.cell).or_default().extend([(index, version)]);
                }
            }
        }
        let fetches = misses.iter().map(|(&cell, (_, versions))| {
            service.skip_if_unreachable(cell, fetch_versions(service, versions, scope))
        });
        let fetched: Option<Vec<_>> = try_join_all(fetches).await?.into_iter().collect();
        let Some(fetched) = fetched else { return Ok(None) };
        commit_heads(service, reader, fetched.iter().flat_map(|it| list_heads(it))).await?;
        let indexes = misses.into_values().flat_map(|(indexes, _)| indexes);
        indexes
            .zip(fetched.into_iter().flatten())
            .for_each(|(index, post)| bodies[index] = post.body);
        Ok(Some(bodies))
    }
}
