//! One account's recent changes, from which its event streams resume.
//!
//! Every event has its own position: 1, 2, 3 and so on. Consecutive messages of one conversation
//! share an entry, which then covers several positions. Only the last position is stored, so a
//! reader finds its own by counting back from the end.
//!
//! The command that fills a log moves its oldest entries to a stream, and thereby to the archive.
//! Entries are discarded only in the replay of commands before [`crate::Rules::V0_5`].

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_protocol::Timestamp;

/// The length from which entries are archived.
const FULL_ENTRY_COUNT: usize = 64;
/// The entries that stay behind. They serve slow readers.
const RETAINED_ENTRY_COUNT: usize = 16;
const MAX_SPLIT_ENTRY_COUNT: usize = 256;
/// The entries that never expire.
const MIN_ENTRY_COUNT: usize = 128;
const MAX_ENTRY_COUNT: usize = 16_384;
/// The least time for which an entry is kept, unless the log reaches `MAX_ENTRY_COUNT`.
const RETENTION: Duration = Duration::from_secs(600);

/// The row index of a change that concerns no conversation.
pub(super) const NO_ROW: u32 = u32::MAX;

/// What happened at one position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// The record with the sequence number arrived.
    Message,
    /// The read position rose to the sequence number.
    Read,
    /// The account joined the conversation.
    Joined,
    /// The message with the sequence number was deleted.
    Deleted,
    /// The row changed without an event, as when a read reveals a deletion before its notice.
    RowChanged,
    /// The peer's positions rose. The number is their [version](super::get_position_version).
    PeerPosition,
    /// The account got the notification with the sequence number.
    Notification,
    /// The read position of its notifications rose to the sequence number.
    NotificationsRead,
    /// The account accepted, hid, muted or unmuted the conversation.
    Settings,
}

/// One position of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LoggedChange {
    pub(super) position: u64,
    pub(super) row_index: u32,
    pub(super) kind: ChangeKind,
    pub(super) sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Entry {
    kind: ChangeKind,
    row_index: u32,
    first_sequence: u64,
    position_count: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ChangeLog {
    entries: VecDeque<Entry>,
    last_position: u64,
    period_start: Timestamp,
    /// The entries added since `period_start`.
    period_entry_count: u32,
}

impl ChangeLog {
    /// Returns a log without entries that ends at `last_position`.
    pub(super) fn from_position(last_position: u64) -> Self {
        Self { last_position, ..Self::default() }
    }

    /// Returns whether the log holds a change that `push_change` added.
    pub(super) fn contains_change(&self, row_index: u32, kind: ChangeKind, sequence: u64) -> bool {
        self.entries.iter().rev().take(MAX_ENTRY_COUNT).any(|it| {
            let offset = sequence.checked_sub(it.first_sequence);
            (it.kind, it.row_index) == (kind, row_index)
                && offset.is_some_and(|offset| offset < it.position_count.into())
        })
    }

    pub(super) fn get_last_position(&self) -> u64 {
        self.last_position
    }

    pub(super) fn is_full(&self) -> bool {
        self.entries.len() >= FULL_ENTRY_COUNT
    }

    /// Moves the oldest entries of a full log to a log of their own.
    pub(super) fn split_off_oldest(&mut self) -> Option<Self> {
        let entry_count = self.is_full().then(|| self.entries.len() - RETAINED_ENTRY_COUNT)?;
        let entries = self.entries.drain(..entry_count.min(MAX_SPLIT_ENTRY_COUNT)).collect();
        self.entries.shrink_to(FULL_ENTRY_COUNT);
        let retained_count: u64 = self.entries.iter().map(|it| u64::from(it.position_count)).sum();
        Some(Self {
            entries,
            ..Self::from_position(self.last_position.checked_sub(retained_count)?)
        })
    }

    pub(super) fn list_row_indexes(&self) -> impl Iterator<Item = u32> {
        self.entries.iter().map(|entry| entry.row_index)
    }

    pub(super) fn prefetch_last_entry(&self) {
        self.entries.back().map(crate::prefetch_value);
    }

    /// Logs a change other than a message, and returns its position.
    pub(super) fn push_change(&mut self, row_index: u32, kind: ChangeKind, sequence: u64) -> u64 {
        self.push_entry(Entry { kind, row_index, first_sequence: sequence, position_count: 1 });
        self.last_position += 1;
        self.last_position
    }

    /// Logs one position for each of `sequences`, and returns the last.
    pub(super) fn push_messages(&mut self, row_index: u32, sequences: RangeInclusive<u64>) -> u64 {
        let kind = ChangeKind::Message;
        let (mut first_sequence, last_sequence) = sequences.into_inner();
        while first_sequence <= last_sequence {
            let open_entry = self.entries.back_mut().filter(|entry| {
                (entry.kind, entry.row_index) == (kind, row_index)
                    && entry.first_sequence + u64::from(entry.position_count) == first_sequence
                    && entry.position_count < u16::MAX
            });
            let Some(entry) = open_entry else {
                self.push_entry(Entry { kind, row_index, first_sequence, position_count: 0 });
                continue;
            };
            let free_count = u64::from(u16::MAX - entry.position_count);
            let added_count = free_count.min(last_sequence - first_sequence + 1);
            entry.position_count += added_count as u16;
            first_sequence += added_count;
            self.last_position += added_count;
        }
        self.last_position
    }

    fn push_entry(&mut self, entry: Entry) {
        if self.entries.len() == self.entries.capacity() {
            // A loaded log has no spare capacity, and most get few entries before the next handoff.
            self.entries.reserve_exact((self.entries.len() / 8).max(4));
        }
        self.entries.push_back(entry);
        self.period_entry_count = self.period_entry_count.saturating_add(1);
    }

    /// Removes the oldest entries beyond `MAX_ENTRY_COUNT`.
    pub(super) fn remove_excess_entries(&mut self) {
        self.entries.drain(..self.entries.len().saturating_sub(MAX_ENTRY_COUNT));
    }

    /// Once per `RETENTION`, removes the entries that are older than the period that has just ended.
    pub(super) fn remove_expired_entries(&mut self, now: Timestamp) {
        if now - self.period_start < RETENTION {
            return;
        }
        let kept_count = MIN_ENTRY_COUNT.max(self.period_entry_count as usize);
        self.entries.drain(..self.entries.len().saturating_sub(kept_count));
        self.entries.shrink_to(kept_count);
        (self.period_start, self.period_entry_count) = (now, 0);
    }

    pub(super) fn reset_times(&mut self) {
        self.period_start = Timestamp(0);
    }

    /// Adjusts the entries after a row was inserted at `row_index`.
    pub(super) fn shift_row_indexes(&mut self, row_index: u32) {
        for entry in self.entries.iter_mut().filter(|entry| entry.row_index != NO_ROW) {
            entry.row_index += u32::from(entry.row_index >= row_index);
        }
    }

    /// Adjusts the entries after the row at `row_index` was removed. The log then starts after the
    /// last entry of that row, so that a reader gets an error rather than a gap.
    pub(super) fn remove_row(&mut self, row_index: u32) {
        if let Some(index) = self.entries.iter().rposition(|entry| entry.row_index == row_index) {
            self.entries.drain(..=index);
        }
        for entry in self.entries.iter_mut().filter(|entry| entry.row_index != NO_ROW) {
            entry.row_index -= u32::from(entry.row_index > row_index);
        }
    }

    /// Returns the changes after `position` in order, or `None` if it is outside the log.
    pub(super) fn list_changes(&self, position: u64) -> Option<impl Iterator<Item = LoggedChange>> {
        let change_count = self.last_position.checked_sub(position)?;
        let (mut start_index, mut covered_count) = (self.entries.len(), 0);
        while covered_count < change_count {
            start_index = start_index.checked_sub(1)?;
            covered_count += u64::from(self.entries[start_index].position_count);
        }
        let mut skipped_count = covered_count - change_count;
        let changes = self.entries.range(start_index..).flat_map(move |entry| {
            let offsets = std::mem::take(&mut skipped_count)..entry.position_count.into();
            offsets.map(move |offset| (entry, entry.first_sequence + offset))
        });
        Some(changes.zip(position + 1..).map(|((entry, sequence), position)| LoggedChange {
            position,
            row_index: entry.row_index,
            kind: entry.kind,
            sequence,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push_unmergeable_entries(log: &mut ChangeLog, entry_count: usize) {
        for _ in 0..entry_count {
            log.push_change(0, ChangeKind::Read, 1);
        }
    }

    #[test]
    fn reader_resumes_inside_a_range_of_a_million_messages() {
        let mut log = ChangeLog::default();
        log.push_change(3, ChangeKind::Joined, 0);
        log.push_messages(3, 1..=5);
        log.push_messages(3, 6..=1_000_000);
        assert_eq!(log.entries.len(), 17);
        let changes = log.list_changes(65_000).unwrap();
        let expected = (65_000..=1_000_000).map(|sequence| (sequence + 1, sequence));
        assert!(changes.map(|change| (change.position, change.sequence)).eq(expected));
    }

    #[test]
    fn position_outside_the_log_is_refused() {
        let mut log = ChangeLog::default();
        push_unmergeable_entries(&mut log, MAX_ENTRY_COUNT + 10);
        log.remove_excess_entries();
        assert!(log.list_changes(9).is_none());
        assert_eq!(log.list_changes(10).unwrap().count(), MAX_ENTRY_COUNT);
        assert_eq!(log.list_changes(log.get_last_position()).unwrap().count(), 0);
        assert!(log.list_changes(log.get_last_position() + 1).is_none());
    }

    #[test]
    fn entries_expire_after_a_full_retention_period() {
        let mut log = ChangeLog::default();
        push_unmergeable_entries(&mut log, 1000);
        log.remove_expired_entries(Timestamp(0) + RETENTION);
        assert_eq!(log.entries.len(), 1000);
        log.remove_expired_entries(Timestamp(0) + 2 * RETENTION);
        assert_eq!(log.entries.len(), MIN_ENTRY_COUNT);
    }
}
