//! What a feed's follows skipped and replaced. The ring holds neither.

use std::ops::Range;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::MAX_FEED_ENTRIES;
use zimra_protocol::{AccountKey, PostKey};

use super::{FormerEntries, PackedRows};
use crate::Table;

/// The posts whose entries a follow removed, or their author's forced recovery hid.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::publishing) struct Replacement {
    pub(super) author: AccountKey,
    pub(super) sequences: Range<u32>,
    /// The boundary before the entries that replaced them.
    pub(super) boundary: u64,
}

/// What a follow did to a feed.
pub(in crate::publishing) struct Backfill {
    pub(in crate::publishing) slot: u16,
    /// The number of the newest post that it did not deliver, or 0.
    pub(super) last_skipped: u32,
    pub(super) replacement: Replacement,
    /// The removals that the slot's previous source had counted.
    pub(super) dropped_removal_count: u32,
}

/// The history of each feed in which a follow has skipped or replaced a post.
#[derive(Default)]
pub struct FollowHistories {
    pub(crate) by_account: Table<u32, FollowHistory>,
    /// By account index, the positions of the entries that its latest follows delivered.
    pub(crate) backfills: Table<u32, Vec<Range<u64>>>,
}

impl FollowHistories {
    /// Returns the history of the account `index`.
    pub fn get_history(&self, index: u32) -> &FollowHistory {
        static EMPTY_HISTORY: LazyLock<FollowHistory> = LazyLock::new(FollowHistory::default);
        self.by_account.get(&index).unwrap_or_else(|| &EMPTY_HISTORY)
    }

    /// Returns the positions in the feed of the account `index` that follows have filled.
    pub fn get_backfills(&self, index: u32) -> &[Range<u64>] {
        self.backfills.get(&index).map_or(&[], Vec::as_slice)
    }

    pub(in crate::publishing) fn record_positions(&mut self, index: u32, positions: Range<u64>) {
        if !positions.is_empty() {
            let backfills = self.backfills.get_or_default(index);
            backfills.retain(|earlier| earlier.end + MAX_FEED_ENTRIES as u64 > positions.end);
            match backfills.last_mut().filter(|last| last.end == positions.start) {
                Some(last) => last.end = positions.end,
                None => backfills.push(positions),
            }
        }
    }

    pub(in crate::publishing) fn record_backfill(&mut self, index: u32, backfill: Backfill) {
        let is_complete = backfill.last_skipped == 0
            && backfill.dropped_removal_count == 0
            && backfill.replacement.sequences.is_empty();
        if !is_complete || self.by_account.contains_key(&index) {
            self.by_account.get_or_default(index).record_backfill(backfill);
        }
    }

    pub(in crate::publishing) fn record_replacement(
        &mut self,
        index: u32,
        replacement: Option<Replacement>,
        former_entries: FormerEntries,
    ) {
        if let Some(replacement) = replacement.filter(|it| !it.sequences.is_empty())
            && former_entries == FormerEntries::ReplaceAndRecord
        {
            self.by_account.get_or_default(index).record_replacement(replacement);
        }
    }
}

/// The [`Backfill`]s of one feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FollowHistory {
    /// By slot. A missing row is 0.
    last_skipped: PackedRows<1>,
    /// Oldest first, with each post once. Those that a full feed of entries follows are dropped
    /// while there are over `MAX_FEED_ENTRIES` posts in all.
    replacements: Vec<Replacement>,
    /// `replacements` is incomplete for the boundaries below this one.
    first_boundary: u64,
    /// The removals of the sources that follows have reset or overwritten.
    pub(super) dropped_removal_count: u32,
}

impl FollowHistory {
    /// Lists the posts whose entries were replaced after `boundary`. Returns `None` if they are no
    /// longer all known. Those that a follow delivered again have a new entry after `boundary`.
    pub fn list_replaced_posts(&self, boundary: u64) -> Option<impl Iterator<Item = PostKey>> {
        let later = self.replacements.iter().filter(move |it| it.boundary >= boundary);
        (boundary >= self.first_boundary).then_some(later.flat_map(|it| {
            it.sequences.clone().map(|sequence| PostKey { author: it.author, sequence })
        }))
    }

    pub(super) fn get_last_skipped(&self, slot: u16) -> u32 {
        let slot = usize::from(slot);
        if slot < self.last_skipped.len() { self.last_skipped.get(slot)[0] as u32 } else { 0 }
    }

    fn record_backfill(&mut self, backfill: Backfill) {
        let Backfill { slot, last_skipped, replacement, dropped_removal_count } = backfill;
        self.dropped_removal_count = self.dropped_removal_count.wrapping_add(dropped_removal_count);
        self.last_skipped.grow_to(usize::from(slot) + 1);
        self.last_skipped.set(slot.into(), [last_skipped.into()]);
        if !replacement.sequences.is_empty() {
            self.record_replacement(replacement);
        }
    }

    fn record_replacement(&mut self, replacement: Replacement) {
        for earlier in self.replacements.iter_mut().filter(|it| it.author == replacement.author) {
            earlier.sequences.end = earlier.sequences.end.min(replacement.sequences.start);
        }
        self.replacements.retain(|earlier| !earlier.sequences.is_empty());
        let retained_boundary = replacement.boundary.saturating_sub(MAX_FEED_ENTRIES as u64);
        self.replacements.push(replacement);
        while self.replacements[0].boundary < retained_boundary
            && self.count_replaced_posts() > MAX_FEED_ENTRIES
        {
            self.first_boundary = self.replacements.remove(0).boundary + 1;
        }
    }

    fn count_replaced_posts(&self) -> usize {
        self.replacements.iter().map(|it| it.sequences.len()).sum()
    }
}
