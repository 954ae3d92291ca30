//! One account's follows and feed.
//!
//! Entries have positions 1, 2, 3 and so on in arrival order, and a ring holds the newest
//! `MAX_FEED_ENTRIES`. An entry stores only the slot of its author in the account's list of
//! sources, which takes about one byte.
//!
//! Invariant: a source's entries, newest first, are its posts `sequence`, `sequence - 1` and so on.
//! Following an author again breaks that order, so it removes the author's earlier entries. The
//! author's forced recovery hides them. So the ring shows a post at most once.
//!
//! No entry ever changes its position. The positions of removed entries are added to the span of the
//! next older entry, and their rows become hidden padding at the old end, which is overwritten first.

mod evicted;
mod history;
mod removals;

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use zimra_protocol::limits::{DEFAULT_PAGE_ITEMS, MAX_FEED_ENTRIES};
use zimra_protocol::{AccountKey, CellId, PostKey};

use super::head::AuthorHead;
use super::packed_rows::PackedRows;
use crate::Rules;
use crate::recovery::{POST_NUMBER_BITS, SKIPPED_POSITION_COUNT};
pub use evicted::EvictedPosts;
use history::{Backfill, Replacement};
pub use history::{FollowHistories, FollowHistory};

/// The number of an author's latest posts that a follow brings into the feed.
pub const BACKFILL_POST_COUNT: u32 = 20;
const RING_CAPACITY: u64 = MAX_FEED_ENTRIES as u64;

/// An author whose posts are or were delivered to a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Source {
    /// A followed account, a formerly followed one, or the feed's owner.
    pub author: AccountKey,
    /// False after an unfollow, which stops deliveries and filters the author's entries.
    pub is_active: bool,
    /// Whether the newest head that was delivered is hidden, which filters the entries too.
    pub is_hidden: bool,
    /// The `sequence` of the newest head that was delivered.
    pub sequence: u32,
    /// The `revision` of the newest head that was delivered.
    pub revision: u32,
}

impl Source {
    fn from_row([cell, index, flags, sequence, revision]: [u64; 5]) -> Self {
        Self {
            author: AccountKey { cell: CellId(cell as u32), index: index as u32 },
            is_active: flags & 1 != 0,
            is_hidden: flags & 2 != 0,
            sequence: sequence as u32,
            revision: revision as u32,
        }
    }

    fn is_visible(self) -> bool {
        self.is_active && !self.is_hidden
    }

    fn is_ahead_of(self, head: &AuthorHead) -> bool {
        // A head from after a forced recovery can lack posts that were lost. Their entries stay, and
        // loads omit them. Versions up to 0.4.0 sent no such head.
        let follows_recovery =
            head.revision >> POST_NUMBER_BITS > head.sequence >> POST_NUMBER_BITS;
        head.sequence < self.sequence && !follows_recovery || head.revision < self.revision
    }

    fn to_row(self) -> [u64; 5] {
        let Self { author, is_active, is_hidden, sequence, revision } = self;
        let flags = u32::from(is_active) | u32::from(is_hidden) << 1;
        [author.cell.0, author.index, flags, sequence, revision].map(u64::from)
    }
}

/// A post as it was at one revision of its author.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PostVersion {
    /// The post.
    pub post: PostKey,
    /// The `revision` of the author's head.
    pub revision: u32,
}

/// Where a page starts. Boundary `b` lies between the entries at positions `b` and `b + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedRange {
    /// The newest entries.
    Newest,
    /// The newest entries before a boundary.
    Before(u64),
    /// The oldest entries after a boundary.
    Since(u64),
}

/// The references of one page of a feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FeedPage {
    /// The posts, newest first, each with the revision that the feed has committed.
    pub items: SmallVec<[PostVersion; DEFAULT_PAGE_ITEMS as usize]>,
    /// The boundary of the next older page, if there is one.
    pub older_boundary: Option<u64>,
    /// The boundary after which newer entries follow.
    pub newer_boundary: u64,
    /// Whether more entries follow in the direction of the request.
    pub has_more: bool,
}

/// What a follow does with the entries that an earlier follow of the same author left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FormerEntries {
    /// Delivers the latest posts as new entries, which no cursor has passed.
    Replace,
    /// Shows the entries again, unless many posts have been missed since.
    Restore,
    /// Like `Replace`, but counts only live posts, and updates the feed's [`FollowHistory`].
    ReplaceAndRecord,
}

impl FormerEntries {
    pub(super) fn from_rules(rules: Rules) -> Self {
        if rules >= Rules::V0_5 { Self::ReplaceAndRecord } else { Self::Replace }
    }
}

#[derive(Clone, Copy)]
struct Entry {
    position: u64,
    /// The number of positions from this entry to the next newer one. It is 0 for most padding.
    span: u64,
    slot: usize,
    is_hidden: bool,
}

impl Entry {
    /// `last_position` is the end of the entry's span.
    fn from_row([slot, bits]: [u64; 2], last_position: u64) -> Self {
        let span = bits >> 1 ^ 1;
        let position = (last_position + 1).saturating_sub(span);
        Self { position, span, slot: slot as usize, is_hidden: bits & 1 != 0 }
    }

    /// The usual span of 1 takes no bit.
    fn to_row(self) -> [u64; 2] {
        [self.slot as u64, (self.span ^ 1) << 1 | u64::from(self.is_hidden)]
    }
}

/// The sources and entries of one account's feed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feed {
    sources: PackedRows<5>,
    /// A ring of [`Entry::to_row`], whose newest row has the ring index of `newest_position`.
    entries: PackedRows<2>,
    newest_position: u64,
    /// The part of [`Self::count_removals`] that is derived from `sources`.
    #[serde(skip)]
    removal_count: u32,
}

impl Feed {
    /// Builds a feed from `posts`, oldest first. Returns `None` if they break the invariant.
    pub(super) fn from_import(sources: &[Source], posts: &[PostKey]) -> Option<Self> {
        let mut slots: rustc_hash::FxHashMap<_, _> = (sources.iter().zip(0..))
            .map(|(source, slot)| (source.author, (slot, source.sequence)))
            .collect();
        let mut entries = Vec::with_capacity(MAX_FEED_ENTRIES);
        for post in posts.iter().rev().take(MAX_FEED_ENTRIES) {
            let (slot, expected_sequence) = slots.get_mut(&post.author)?;
            (post.sequence == *expected_sequence).then_some(())?;
            *expected_sequence = expected_sequence.checked_sub(1)?;
            entries.push([*slot, 0]);
        }
        entries.reverse();
        let rows: Vec<_> = sources.iter().map(|source| source.to_row()).collect();
        (slots.len() == sources.len()).then(|| Self {
            sources: PackedRows::from_rows(&rows),
            entries: PackedRows::from_rows(&entries),
            newest_position: entries.len() as u64,
            removal_count: 0,
        })
    }

    /// Returns the active sources with their slots, in slot order.
    pub fn list_active_sources(&self) -> impl Iterator<Item = (u16, Source)> {
        self.list_sources().filter(|(_, source)| source.is_active)
    }

    /// Counts the sources, including the inactive ones.
    pub fn count_sources(&self) -> u32 {
        self.sources.len() as u32
    }

    /// Returns the source at `slot`, which must exist.
    pub(super) fn get_source(&self, slot: u16) -> Source {
        Source::from_row(self.sources.get(slot.into()))
    }

    /// Returns the slot and state of `author`, if it is an active source.
    pub(crate) fn find_active_source(&self, author: AccountKey) -> Option<(u16, Source)> {
        self.find_source(author).filter(|(_, source)| source.is_active)
    }

    /// Returns at most `limit` visible entries, or `None` if the boundary of `range` is ahead of
    /// the feed or its entries are no longer retained.
    pub fn select_page(&self, range: FeedRange, limit: usize) -> Option<FeedPage> {
        match range {
            FeedRange::Newest => Some(self.select_before(self.newest_position, limit)),
            FeedRange::Before(boundary) | FeedRange::Since(boundary)
                if boundary > self.newest_position =>
            {
                None
            }
            FeedRange::Before(boundary) => {
                let order = self.compare_with_oldest(boundary);
                (order.is_gt() || order.is_eq() && boundary == 0)
                    .then(|| self.select_before(boundary, limit))
            }
            FeedRange::Since(boundary) => self
                .compare_with_oldest(boundary)
                .is_ge()
                .then(|| self.select_since(boundary, limit)),
        }
    }

    /// Returns the boundary after the newest entry.
    pub fn get_newest_boundary(&self) -> u64 {
        self.newest_position
    }

    /// Activates `author`, which is not an active source, and delivers its latest `post_count` posts.
    pub(super) fn activate_source(
        &mut self,
        author: AccountKey,
        (head, post_count): (&AuthorHead, u32),
        former_entries: FormerEntries,
    ) -> Backfill {
        let (slot, mut source) = self.find_source(author).unwrap_or_else(|| {
            (
                self.allocate_slot(),
                Source { author, is_active: false, is_hidden: false, sequence: 0, revision: 0 },
            )
        });
        let should_replace = former_entries != FormerEntries::Restore;
        let head = if should_replace && source.is_ahead_of(head) {
            &self.reconstruct_head(source, former_entries)
        } else {
            head
        };
        let last_skipped = match former_entries {
            FormerEntries::ReplaceAndRecord => head.find_last_skipped(post_count),
            _ => head.sequence.saturating_sub(BACKFILL_POST_COUNT),
        };
        let replacement = self.build_replacement(slot.into(), source);
        if should_replace {
            self.remove_entries(slot.into());
        }
        let has_entries = self.list_entries(0).any(|entry| entry.slot == usize::from(slot));
        if should_replace || source.sequence < last_skipped || !has_entries {
            self.hide_entries(slot.into(), |_| true);
            source = Source { sequence: last_skipped, revision: 0, ..source };
        }
        let previous_count = self.removal_count;
        self.set_source(slot.into(), Source { is_active: true, ..source });
        let dropped_removal_count = previous_count.wrapping_sub(self.removal_count);
        self.deliver_head(slot, author, head);
        Backfill { slot, last_skipped, replacement, dropped_removal_count }
    }

    /// Stops deliveries from `author`. Returns its slot if it was active.
    pub(super) fn deactivate_source(&mut self, author: AccountKey) -> Option<u16> {
        let (slot, source) = self.find_active_source(author)?;
        self.set_source(slot.into(), Source { is_active: false, ..source });
        Some(slot)
    }

    /// Appends the posts and hides the deletions that are new in `head`. Does nothing unless
    /// `author` is the active source at `slot`. Returns the posts that the author's forced recovery
    /// hides, because their entries no longer give their numbers.
    pub(super) fn deliver_head(
        &mut self,
        slot: u16,
        author: AccountKey,
        head: &AuthorHead,
    ) -> Option<Replacement> {
        let slot = usize::from(slot);
        if slot >= self.sources.len() {
            return None;
        }
        let source = Source::from_row(self.sources.get(slot));
        if source.author != author || !source.is_active || source.is_ahead_of(head) {
            return None;
        }
        let (sequence, revision) = (head.sequence.max(source.sequence), head.revision);
        self.replace_source(
            slot,
            source,
            Source { is_hidden: head.is_hidden(), sequence, revision, ..source },
        );
        let floor = head.get_sequence_floor();
        let replacement = (source.sequence < floor).then(|| {
            self.hide_entries(slot, |_| true);
            self.build_replacement(slot, source)
        });
        self.append_entries(slot, u64::from(sequence - source.sequence.max(floor)));
        // Every deletion raises the revision, so an unchanged revision has no new deletion.
        if revision > source.revision && !head.deleted_sequences.is_empty() {
            self.hide_entries(slot, |age| head.is_deleted(sequence.wrapping_sub(age)));
        }
        replacement
    }

    /// Returns the posts of all entries of `slot`, whose newest post is that of `source`.
    fn build_replacement(&self, slot: usize, source: Source) -> Replacement {
        let entry_count = self.list_entries(0).filter(|entry| entry.slot == slot).count();
        let sequences = source.sequence.saturating_sub(entry_count as u32) + 1..source.sequence + 1;
        Replacement { author: source.author, sequences, boundary: self.newest_position }
    }

    /// Moves all entries to higher positions, so that every earlier cursor is expired.
    pub(super) fn skip_positions(&mut self) {
        const { assert!(SKIPPED_POSITION_COUNT.is_multiple_of(RING_CAPACITY)) };
        let entry_count = self.entries.len();
        self.sources.grow_to(1);
        self.entries.grow_to(MAX_FEED_ENTRIES);
        (entry_count..MAX_FEED_ENTRIES).for_each(|index| self.entries.set(index, [0, 1]));
        self.newest_position += SKIPPED_POSITION_COUNT;
    }

    /// Returns the head that `source` received last. With `Replace`, a post without an entry counts
    /// as deleted. Otherwise it counts as live, and a load omits it if it is not.
    fn reconstruct_head(&self, source: Source, former_entries: FormerEntries) -> AuthorHead {
        let Source { author, sequence, revision, .. } = source;
        let mut entries = (self.list_entries(0))
            .filter(|entry| Source::from_row(self.sources.get(entry.slot)).author == author);
        let latest = (1..=sequence).rev();
        let mut deleted_sequences = if former_entries == FormerEntries::Replace {
            let latest = latest.take(BACKFILL_POST_COUNT as usize);
            Vec::from_iter(latest.filter(|_| entries.next().is_none_or(|entry| entry.is_hidden)))
        } else {
            let hidden = latest.zip(entries).filter(|(_, entry)| entry.is_hidden && entry.span > 0);
            Vec::from_iter(hidden.map(|(sequence, _)| sequence))
        };
        deleted_sequences.reverse();
        let mut head = AuthorHead { sequence, revision, deleted_sequences };
        head.set_hidden(source.is_hidden);
        head
    }

    /// Starts loading what a refresh or a full page reads into the processor's cache.
    #[inline]
    pub fn prefetch_page(&self, is_refresh: bool) {
        self.entries.prefetch_row(to_ring_index(self.newest_position.max(1)));
        if !is_refresh {
            self.sources.prefetch_first_rows();
        }
    }

    /// Starts loading the rows that a delivery to `slot` writes.
    pub(super) fn prefetch_delivery(&self, slot: u16) {
        self.sources.prefetch_row(slot.into());
        self.entries.prefetch_row(to_ring_index(self.newest_position + 1));
    }

    fn append_entries(&mut self, slot: usize, entry_count: u64) {
        self.newest_position += entry_count;
        self.entries.grow_to(self.newest_position.min(RING_CAPACITY) as usize);
        for boundary in self.newest_position - entry_count.min(RING_CAPACITY)..self.newest_position
        {
            self.entries.set(to_ring_index(boundary + 1), [slot as u64, 0]);
        }
    }

    /// Hides the entries of `slot` for which `should_hide` accepts the number of newer entries
    /// of that slot.
    fn hide_entries(&mut self, slot: usize, should_hide: impl Fn(u32) -> bool) {
        let entries = self.list_entries(0).zip(self.list_ring_indexes());
        let selected: SmallVec<[_; 8]> = (entries.filter(|(entry, _)| entry.slot == slot).zip(0..))
            .filter_map(|(indexed_entry, age)| should_hide(age).then_some(indexed_entry))
            .collect();
        for (entry, index) in selected {
            self.entries.set(index, Entry { is_hidden: true, ..entry }.to_row());
        }
    }

    /// Removes the entries of `slot`, so that as many new ones evict no other entry.
    fn remove_entries(&mut self, slot: usize) {
        let (mut rows, mut removed_span) = (Vec::with_capacity(self.entries.len()), 0);
        for entry in self.list_entries(0) {
            let span = entry.span + std::mem::take(&mut removed_span);
            if entry.slot == slot {
                removed_span = span;
            } else {
                rows.push(Entry { span, ..entry }.to_row());
            }
        }
        if rows.len() < self.entries.len() {
            rows.resize_with(self.entries.len(), || {
                let span = std::mem::take(&mut removed_span);
                Entry { position: 0, span, slot, is_hidden: true }.to_row()
            });
            self.list_ring_indexes()
                .zip(rows)
                .for_each(|(index, row)| self.entries.set(index, row));
        }
    }

    /// Returns an inactive slot to which no entry refers, adding one if there is none.
    fn allocate_slot(&mut self) -> u16 {
        let mut is_used: Vec<_> = self.list_sources().map(|(_, source)| source.is_active).collect();
        for entry in self.list_entries(0) {
            is_used[entry.slot] = true;
        }
        let slot = is_used.iter().position(|&is_used| !is_used).unwrap_or(is_used.len());
        self.sources.grow_to(slot + 1);
        slot as u16
    }

    fn select_before(&self, boundary: u64, limit: usize) -> FeedPage {
        let mut visible = self.list_visible_posts(0).filter(|&(position, _)| position <= boundary);
        let items = visible.by_ref().take(limit).map(|(_, item)| item).collect();
        let older_boundary = visible.next().map(|(position, _)| position);
        FeedPage {
            items,
            older_boundary,
            newer_boundary: boundary,
            has_more: older_boundary.is_some(),
        }
    }

    fn select_since(&self, boundary: u64, limit: usize) -> FeedPage {
        let unseen: SmallVec<[_; 8]> = self.list_visible_posts(boundary).collect();
        let (remainder, page) = unseen.split_at(unseen.len().saturating_sub(limit));
        let has_older = !page.is_empty() && self.compare_with_oldest(boundary).is_gt();
        FeedPage {
            items: page.iter().map(|&(_, item)| item).collect(),
            older_boundary: has_older.then_some(boundary),
            newer_boundary: remainder
                .last()
                .map_or(self.newest_position, |(position, _)| position - 1),
            has_more: !remainder.is_empty(),
        }
    }

    /// Returns the visible posts after `boundary` with their positions, newest first.
    fn list_visible_posts(&self, boundary: u64) -> impl Iterator<Item = (u64, PostVersion)> {
        self.list_posts(boundary).filter_map(|(entry, source, post)| {
            (source.is_visible() && !entry.is_hidden)
                .then_some((entry.position, PostVersion { post, revision: source.revision }))
        })
    }

    /// Returns the entries after `boundary` with their sources and posts, newest first.
    fn list_posts(&self, boundary: u64) -> impl Iterator<Item = (Entry, Source, PostKey)> {
        let mut entry_counts: SmallVec<[u8; 256]> = smallvec![0; self.sources.len()];
        self.list_entries(boundary).map(move |entry| {
            let source = Source::from_row(self.sources.get(entry.slot));
            let sequence = source.sequence.wrapping_sub(entry_counts[entry.slot].into());
            entry_counts[entry.slot] += 1;
            (entry, source, PostKey { author: source.author, sequence })
        })
    }

    /// Returns the retained entries after `boundary`, newest first.
    fn list_entries(&self, boundary: u64) -> impl Iterator<Item = Entry> {
        self.list_ring_indexes().scan(self.newest_position, move |last_position, index| {
            let entry = Entry::from_row(self.entries.get(index), *last_position);
            *last_position = last_position.saturating_sub(entry.span);
            (entry.position > boundary).then_some(entry)
        })
    }

    /// Returns the index of each row of the ring, newest first.
    fn list_ring_indexes(&self) -> impl Iterator<Item = usize> + use<> {
        let boundaries = self.newest_position.saturating_sub(RING_CAPACITY)..self.newest_position;
        boundaries.rev().map(|boundary| to_ring_index(boundary + 1))
    }

    /// Returns all sources with their slots, including those of ended follows.
    pub fn list_sources(&self) -> impl Iterator<Item = (u16, Source)> {
        (0..=u16::MAX).zip(self.sources.iter().map(Source::from_row))
    }

    fn find_source(&self, author: AccountKey) -> Option<(u16, Source)> {
        self.list_sources().find(|(_, source)| source.author == author)
    }

    /// Compares `boundary` with the one before the oldest entry.
    fn compare_with_oldest(&self, boundary: u64) -> Ordering {
        // The ring spans at least as many positions as it has rows.
        if boundary > self.newest_position.saturating_sub(RING_CAPACITY) {
            return Ordering::Greater;
        }
        boundary.cmp(&self.list_entries(0).last().map_or(0, |oldest| oldest.position - 1))
    }
}

fn to_ring_index(position: u64) -> usize {
    ((position - 1) % RING_CAPACITY) as usize
}
