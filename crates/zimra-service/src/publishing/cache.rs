//! [`PostCache`]: one worker's encoded posts.
//!
//! Safety argument: only the counts of a [`PostVersion`] change, and a lookup names the revision
//! that the reader's cell has committed. So nothing else can be stale, and no change invalidates an entry.
//! A reader gets the counts that its cell has committed, and only a copy that its [`Coverage`] trusts.
//!
//! Bodies are appended to a log of segments, and the oldest segment is evicted when the cache is
//! full or the segment expires. A hit in a segment near eviction appends the body again.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use hashbrown::HashTable;
use rustc_hash::{FxBuildHasher, FxHashSet};
use zimra_protocol::api::{Post, PostCounts};
use zimra_protocol::codec::{self, Encoded};
use zimra_protocol::{CellId, MemoryPart, PostKey, SatelliteId};
use zimra_social::publishing::PostVersion;
use zimra_social::{CellState, prefetch_value};

use super::cache_budget::CacheBudget;
use super::cache_coverage::{Coverage, Epochs};
use super::orphaned_reposts::decode_textless_repost;
use super::page_bodies::{PageBodies, SealedSegments, Span};
use super::shown_counts::get_creation_time_s;
use crate::post_bodies::Bodies;

const SEGMENT_BYTES: usize = 256 * 1024;
/// The memory of one post's index entry and key, which counts toward its segment's size.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// The index is split so that growing it rehashes a small part at a time.
const SHARD_COUNT: usize = 64;
/// In calls of [`PostCache::advance_clock`].
const EXPIRY_AGE_TICKS: u32 = 9;

#[derive(Clone, Copy)]
struct Location {
    post: PostKey,
    revision: u32,
    segment_number: u32,
    offset_bytes: u32,
    length_bytes: u16,
    /// Whether the body is a repost without a text, whose original every read must check.
    needs_original: bool,
    /// The satellite that was last sent the body, and the low bits of the tick at that time.
    last_export: Option<(SatelliteId, u16)>,
    /// The `version` of the body's counts, or 0.
    counts_version: u32,
    /// It is 0 until a lookup needs it.
    created_at_s: u32,
    epochs: Epochs,
}

impl Location {
    /// Returns whether the cell of `state`, which needs the `minimum`, knows every change of the post's counts.
    #[inline]
    fn is_covered(&self, minimum: Epochs, state: &CellState) -> bool {
        self.epochs.reaches(minimum)
            || state.shown_counts.has_entry(self.post)
            || state.uncached_counts.find_counts(self.post).is_some_and(|it| it.version > 0)
    }
}

struct Segment {
    keys: Vec<PostKey>,
    creation_tick: u32,
}

/// A byte-bounded cache that holds the highest revision that it has seen of each post.
pub(super) struct PostCache {
    shards: [HashTable<Location>; SHARD_COUNT],
    segments: VecDeque<Segment>,
    /// The bodies of all `segments` but the newest.
    sealed: SealedSegments,
    /// The bodies of the newest segment.
    open_bytes: Vec<u8>,
    /// The number of the oldest segment. Segment numbers wrap.
    first_segment_number: u32,
    budget: CacheBudget,
    /// The limit of `budget` when the newest segment was opened.
    max_segment_count: usize,
    tick: u32,
    /// The posts that were cached in this tick although their archived counts were unreadable.
    incomplete_posts: FxHashSet<PostKey>,
    pub(super) coverage: Coverage,
}

impl PostCache {
    /// The caches of `worker_count` workers share `capacity_bytes`, and count their segments in `used_count`.
    pub(super) fn new(
        capacity_bytes: usize,
        worker_count: u8,
        used_count: Arc<AtomicUsize>,
    ) -> Self {
        let budget = CacheBudget::new(used_count, capacity_bytes / SEGMENT_BYTES, worker_count);
        Self {
            shards: std::array::from_fn(|_| HashTable::new()),
            segments: VecDeque::new(),
            sealed: Arc::default(),
            open_bytes: Vec::new(),
            first_segment_number: 0,
            max_segment_count: budget.compute_limit(),
            budget,
            tick: 0,
            incomplete_posts: FxHashSet::default(),
            coverage: Coverage::default(),
        }
    }

    /// Returns an upper bound on the memory in use.
    pub(super) fn get_size_bytes(&self) -> usize {
        self.segments.len() * SEGMENT_BYTES
    }

    pub(super) fn get_post(&mut self, version: PostVersion) -> Option<Encoded<Post>> {
        let location = *self.find_location(version)?;
        let body = Bytes::copy_from_slice(self.get_body(&location));
        if self.is_near_eviction(&location) {
            self.append_body(version, &body);
        }
        Some(Encoded::from_bytes(body))
    }

    /// Returns a post for a reader in the cell of `state`, with that cell's counts if it has any.
    pub(super) fn get_shown_post(
        &mut self,
        version: PostVersion,
        state: &CellState,
    ) -> Option<Encoded<Post>> {
        let counts = self.find_shown_counts(version, state)?;
        self.update_counts(version.post, counts);
        self.find_location(version)?.epochs.used = self.coverage.epoch;
        let body = self.get_post(version)?;
        // Later counts would need a commit, and the next notice brings them.
        let has_later = counts.version > 0
            && PostCounts::from_body(body.as_bytes()).is_some_and(|(_, it)| it != counts);
        if has_later { counts.replace_in_body(body.as_bytes()) } else { Some(body) }
    }

    /// Returns `None` if `version` is missing, or if the cell of `state` may lack later counts than it has.
    pub(super) fn find_shown_counts(
        &mut self,
        version: PostVersion,
        state: &CellState,
    ) -> Option<PostCounts> {
        let minimum = self.coverage.get_minimum(state.cell);
        self.find_location(version).filter(|it| it.is_covered(minimum, state))?;
        state
            .shown_counts
            .find_counts(version.post, || self.find_creation_time_s(version.post).unwrap_or(0))
    }

    /// Returns the creation time of any cached revision of `post`.
    pub(super) fn find_creation_time_s(&mut self, post: PostKey) -> Option<u32> {
        let location = *self.find_any_revision(post)?;
        if location.created_at_s > 0 {
            return Some(location.created_at_s);
        }
        let body: Post = codec::decode(self.get_body(&location)).ok()?;
        let created_at_s = get_creation_time_s(&body);
        self.find_any_revision(post)?.created_at_s = created_at_s;
        Some(created_at_s)
    }

    /// Starts loading the index entries of `versions` into the processor's cache.
    pub(super) fn prefetch_locations(&mut self, versions: &[PostVersion]) {
        for &PostVersion { post, .. } in versions {
            self.get_shard(post).iter_hash(hash_key(post)).next().map(prefetch_value);
        }
    }

    pub(super) fn contains_posts(&mut self, versions: &[PostVersion], state: &CellState) -> bool {
        self.prefetch_locations(versions);
        versions.iter().all(|&version| self.find_shown_counts(version, state).is_some())
    }

    /// Returns the posts of `versions`, or `None` if any is missing, is a repost without a text, or has
    /// other counts than the cell of `state`.
    pub(super) fn get_page(
        &mut self,
        versions: &[PostVersion],
        state: &CellState,
    ) -> Option<PageBodies> {
        self.prefetch_locations(versions);
        let (mut spans, mut is_any_near_eviction) = (Vec::with_capacity(versions.len()), false);
        let (shown, epoch) = (&state.shown_counts, self.coverage.epoch);
        let minimum = self.coverage.get_minimum(state.cell);
        for &version in versions {
            let location = *self
                .find_location(version)
                .filter(|it| !it.needs_original && it.is_covered(minimum, state))?;
            let get_created_at_s = || match location.created_at_s {
                0 => self.find_creation_time_s(version.post).unwrap_or(0),
                time_s => time_s,
            };
            if shown.find_counts(version.post, get_created_at_s)?.version != location.counts_version
            {
                return None;
            }
            if location.epochs.used != epoch {
                self.find_location(version)?.epochs.used = epoch;
            }
            is_any_near_eviction |= self.is_near_eviction(&location);
            spans.push(self.get_span(&location));
        }
        let page = PageBodies::new(spans, &self.sealed, &self.open_bytes);
        for &version in versions.iter().filter(|_| is_any_near_eviction) {
            if self.find_location(version).copied().is_some_and(|it| self.is_near_eviction(&it)) {
                self.get_post(version);
            }
        }
        Some(page)
    }

    pub(super) fn insert_post(&mut self, version: PostVersion, body: &[u8]) {
        match self.find_any_revision(version.post).copied() {
            Some(stored) if stored.revision >= version.revision => {
                if stored.revision == version.revision && self.is_near_eviction(&stored) {
                    self.get_post(version);
                }
                if let Some((_, counts)) = PostCounts::from_body(body) {
                    self.update_counts(version.post, counts);
                }
            }
            stored => {
                let counts = stored.and_then(|it| PostCounts::from_body(self.get_body(&it)));
                let updated = counts.and_then(|(_, counts)| counts.update_body(body));
                self.append_body(version, updated.as_ref().map_or(body, Encoded::as_bytes));
            }
        }
        let epoch = self.coverage.epoch;
        self.find_any_revision(version.post).into_iter().for_each(|it| it.epochs.used = epoch);
    }

    /// Records that another holder has sent the cached `post`.
    pub(super) fn mark_warmed(&mut self, post: PostKey) {
        let epoch = self.coverage.epoch;
        self.find_any_revision(post).into_iter().for_each(|it| it.epochs.warmed = epoch);
    }

    /// Gives a cached `post` these counts, unless it has later ones.
    pub(super) fn update_counts(&mut self, post: PostKey, counts: PostCounts) {
        if let Some(location) = self.find_any_revision(post).copied()
            && location.counts_version < counts.version
            && let Some(body) = counts.replace_in_body(self.get_body(&location))
        {
            self.append_body(PostVersion { post, revision: location.revision }, body.as_bytes());
        }
    }

    /// Keeps a cached `post` only until the next tick, because no notice will bring its counts.
    pub(super) fn mark_incomplete(&mut self, post: PostKey) {
        self.incomplete_posts.insert(post);
    }

    /// Adds a cached post to `bodies`, unless it is incomplete, may be outdated for `cell`, or was exported
    /// to `destination` in the current tick.
    pub(super) fn export_post(
        &mut self,
        version: PostVersion,
        (cell, destination): (CellId, SatelliteId),
        bodies: &mut Bodies,
    ) {
        let (export, minimum) = ((destination, self.tick as u16), self.coverage.get_minimum(cell));
        if !self.incomplete_posts.contains(&version.post)
            && let Some(location) = self.find_location(version)
            && location.epochs.reaches(minimum)
            && location.last_export.replace(export) != Some(export)
        {
            let location = *location;
            bodies.push(version, self.get_body(&location));
        }
    }

    /// Makes every body one tick older, and evicts the incomplete posts.
    pub(super) fn advance_clock(&mut self) {
        self.tick += 1;
        self.coverage.advance_clock();
        for post in mem::take(&mut self.incomplete_posts) {
            if let Ok(entry) = self.get_shard(post).find_entry(hash_key(post), |it| it.post == post)
            {
                entry.remove();
            }
        }
    }

    /// Evicts the oldest segment if it has expired, and returns whether it had.
    pub(super) fn evict_expired_segment(&mut self) -> bool {
        let is_expired = (self.segments.front())
            .is_some_and(|segment| self.tick - segment.creation_tick >= EXPIRY_AGE_TICKS);
        if is_expired {
            self.evict_segment();
        }
        is_expired
    }

    fn get_shard(&mut self, key: PostKey) -> &mut HashTable<Location> {
        &mut self.shards[key.author.index.wrapping_add(key.sequence) as usize % SHARD_COUNT]
    }

    fn find_any_revision(&mut self, post: PostKey) -> Option<&mut Location> {
        self.get_shard(post).find_mut(hash_key(post), |location| location.post == post)
    }

    fn find_location(&mut self, version: PostVersion) -> Option<&mut Location> {
        let location = self.find_any_revision(version.post)?;
        (location.revision == version.revision).then_some(location)
    }

    fn get_segment_index(&self, location: &Location) -> usize {
        location.segment_number.wrapping_sub(self.first_segment_number) as usize
    }

    fn get_span(&self, location: &Location) -> Span {
        let Location { offset_bytes, length_bytes, .. } = *location;
        Span { segment_index: self.get_segment_index(location) as u32, offset_bytes, length_bytes }
    }

    fn get_body(&self, location: &Location) -> &[u8] {
        self.get_span(location).get_body(&self.sealed, &self.open_bytes)
    }

    fn is_near_eviction(&self, location: &Location) -> bool {
        let index = self.get_segment_index(location);
        self.segments.get(index).is_none_or(|segment| {
            let newer_segment_count = self.segments.len() - 1 - index;
            let is_in_last_quarter = |position: usize, end: usize| (position + 1) * 4 > end * 3;
            is_in_last_quarter(newer_segment_count, self.max_segment_count.max(2))
                || is_in_last_quarter(
                    (self.tick - segment.creation_tick) as usize,
                    EXPIRY_AGE_TICKS as usize,
                )
        })
    }

    fn append_body(&mut self, version: PostVersion, body: &[u8]) {
        let _scope = MemoryPart::Caches.enter_scope();
        // The limits on texts and names keep every valid post far below this length.
        let Ok(length_bytes) = u16::try_from(body.len()) else { return };
        let has_room = self.segments.back().is_some_and(|segment| {
            let overhead_bytes = (segment.keys.len() + 1) * ENTRY_OVERHEAD_BYTES;
            segment.creation_tick == self.tick
                && self.open_bytes.len() + body.len() + overhead_bytes <= SEGMENT_BYTES
        });
        if !has_room {
            self.open_segment();
        }
        let epochs = self.find_any_revision(version.post).map(|it| it.epochs).unwrap_or_default();
        let index = self.segments.len() - 1;
        let segment = &mut self.segments[index];
        let location = Location {
            post: version.post,
            revision: version.revision,
            segment_number: self.first_segment_number.wrapping_add(index as u32),
            offset_bytes: self.open_bytes.len() as u32,
            length_bytes,
            needs_original: decode_textless_repost(body).is_some(),
            last_export: None,
            counts_version: PostCounts::from_body(body).map_or(0, |(_, it)| it.version),
            created_at_s: 0,
            epochs,
        };
        self.open_bytes.extend_from_slice(body);
        segment.keys.push(version.post);
        let is_same_post = |other: &Location| other.post == version.post;
        self.get_shard(version.post)
            .entry(hash_key(version.post), is_same_post, hash_location)
            .insert(location);
    }

    fn open_segment(&mut self) {
        // A light worker fills a small part of a segment before the next tick.
        let expected_bytes = self.open_bytes.len();
        if let Some(previous) = self.segments.back_mut() {
            let bytes = mem::take(&mut self.open_bytes).into_boxed_slice();
            Arc::make_mut(&mut self.sealed).push_back(bytes.into());
            previous.keys.shrink_to_fit();
        }
        self.max_segment_count = self.budget.compute_limit();
        // A second eviction shrinks the cache, in steps that keep a turn short.
        for _ in 0..(self.segments.len() + 1).saturating_sub(self.max_segment_count).min(2) {
            self.evict_segment();
        }
        self.budget.set_usage(self.segments.len() + 1);
        self.open_bytes = Vec::with_capacity(expected_bytes.next_power_of_two());
        self.segments.push_back(Segment { keys: Vec::new(), creation_tick: self.tick });
    }

    fn evict_segment(&mut self) {
        let _scope = MemoryPart::Caches.enter_scope();
        let Some(segment) = self.segments.pop_front() else { return };
        if Arc::make_mut(&mut self.sealed).pop_front().is_none() {
            self.open_bytes = Vec::new();
        }
        self.budget.set_usage(self.segments.len());
        let number = self.first_segment_number;
        self.first_segment_number = number.wrapping_add(1);
        for key in segment.keys {
            let shard = self.get_shard(key);
            if let Ok(entry) = shard.find_entry(hash_key(key), |location| location.post == key)
                && entry.get().segment_number == number
            {
                entry.remove();
            }
            if shard.len() * 8 < shard.capacity() {
                shard.shrink_to(shard.len() * 2, hash_location);
            }
        }
    }
}

fn hash_key(post: PostKey) -> u64 {
    FxBuildHasher.hash_one(post)
}

fn hash_location(location: &Location) -> u64 {
    hash_key(location.post)
}

#[cfg(test)]
mod tests {
    use zimra_protocol::AccountKey;

    use super::*;

    fn create_version(sequence: u32, revision: u32) -> PostVersion {
        let author = AccountKey { cell: CellId(1), index: 2 };
        PostVersion { post: PostKey { author, sequence }, revision }
    }

    fn create_cache(segment_count: usize) -> PostCache {
        PostCache::new(segment_count * SEGMENT_BYTES, 1, Arc::default())
    }

    fn create_body(sequence: u32) -> Vec<u8> {
        // The first bytes read as a post's id, and no counts.
        [vec![0; 24], sequence.to_le_bytes().repeat(244)].concat()
    }

    fn get_page(cache: &mut PostCache, sequences: &[u32]) -> Option<PageBodies> {
        let versions = Vec::from_iter(sequences.iter().map(|&it| create_version(it, 0)));
        cache.get_page(&versions, &CellState::from_cell(CellId(1)))
    }

    #[test]
    fn lookup_matches_only_the_highest_inserted_revision() {
        let mut cache = create_cache(1);
        for (revision, body) in [(0, b"first"), (2, b"third"), (1, b"stale")] {
            cache.insert_post(create_version(1, revision), body);
        }
        for revision in [0, 1, 3] {
            assert_eq!(cache.get_post(create_version(1, revision)), None);
        }
        assert_eq!(cache.get_post(create_version(1, 2)).unwrap().as_bytes(), b"third");
    }

    #[test]
    fn full_cache_keeps_the_posts_that_are_read() {
        let mut cache = create_cache(8);
        for sequence in 0..10_000 {
            cache.insert_post(create_version(sequence, 0), &create_body(sequence));
            let page = get_page(&mut cache, &[0, sequence]).unwrap();
            let expected = [vec![2], create_body(0), create_body(sequence)].concat();
            assert_eq!(page.encode_posts().as_bytes(), expected);
        }
        assert_eq!(cache.get_size_bytes(), 8 * SEGMENT_BYTES);
        assert_eq!(cache.get_post(create_version(1, 0)), None);
    }

    #[test]
    fn page_keeps_its_bodies_after_their_eviction() {
        let mut cache = create_cache(8);
        let insert_posts = |cache: &mut PostCache, sequences: std::ops::Range<u32>| {
            sequences.for_each(|it| cache.insert_post(create_version(it, 0), &create_body(it)))
        };
        insert_posts(&mut cache, 0..600);
        let sequences = [599, 1, 598, 300];
        let page = get_page(&mut cache, &sequences).unwrap();
        insert_posts(&mut cache, 600..5000);
        assert!(get_page(&mut cache, &[599]).is_none());
        let expected = [vec![4], sequences.map(create_body).concat()].concat();
        assert_eq!(page.encode_posts().as_bytes(), expected);
    }

    #[test]
    fn unread_posts_expire_and_release_their_memory() {
        let mut cache = create_cache(8);
        cache.insert_post(create_version(1, 0), b"read");
        cache.insert_post(create_version(2, 0), b"unread");
        for _ in 0..EXPIRY_AGE_TICKS {
            cache.advance_clock();
            while cache.evict_expired_segment() {}
            assert!(cache.get_post(create_version(1, 0)).is_some());
        }
        assert_eq!(cache.get_post(create_version(2, 0)), None);
        (0..EXPIRY_AGE_TICKS).for_each(|_| cache.advance_clock());
        while cache.evict_expired_segment() {}
        assert_eq!(cache.get_size_bytes(), 0);
        assert!(cache.shards.iter().all(|shard| shard.capacity() == 0));
    }

    #[test]
    fn post_is_exported_once_to_each_destination() {
        let (mut cache, mut bodies) = (create_cache(1), Bodies::default());
        cache.insert_post(create_version(1, 0), b"body");
        for destination in [7, 7, 8] {
            cache.export_post(
                create_version(1, 0),
                (CellId(1), SatelliteId(destination)),
                &mut bodies,
            );
        }
        assert_eq!(bodies.iter().count(), 2);
    }
}
