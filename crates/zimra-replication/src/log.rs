//! The part of a replica's log that is in memory.
//!
//! Checkpoints are taken from the live state on demand, so an applied entry is kept only while
//! another replica may need it, independently of what is on disk.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::prefetch::prefetch_value;

use crate::membership::Membership;

pub(crate) type Term = zimra_protocol::LeaseNumber;

/// By how much the term of a voter's vote, or of a transfer, may exceed the term on its disk.
pub(crate) const MAX_UNSYNCED_TERM_COUNT: Term = 2;

/// The least lead in terms that shows a forced recovery. An election raises the highest term that
/// it has seen by at most `MAX_UNSYNCED_TERM_COUNT + 1`, and logs of directory format 4 and earlier
/// have forced recoveries that raised it by 1,000.
const MIN_FORCED_TERM_LEAD: Term = 500;

/// The size at which a sequence of entries is split into several messages or records.
pub(crate) const MAX_BATCH_BYTES: u64 = 256 << 10;

/// The capacity, in entries, that an empty log may keep allocated.
const IDLE_CAPACITY: usize = 16;

/// Identifies an entry. The order is Raft's "at least as up to date".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub(crate) term: Term,
    pub(crate) index: u64,
}

impl Position {
    /// Returns whether a log with this entry lacks the entry `committed`, although no forced
    /// recovery has discarded that. Terms ascend within a log, so a later term needs a later index.
    pub(crate) fn conflicts_with(self, committed: Self) -> bool {
        let term_lead = self.term.saturating_sub(committed.term);
        self.index <= committed.index && (1..MIN_FORCED_TERM_LEAD).contains(&term_lead)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Payload {
    /// The first entry of a term.
    Empty,
    Command(Bytes),
    Membership(Box<Membership>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) term: Term,
    pub(crate) payload: Payload,
}

impl Entry {
    pub(crate) fn get_command(&self) -> Option<&Bytes> {
        match &self.payload {
            Payload::Command(command) => Some(command),
            Payload::Empty | Payload::Membership(_) => None,
        }
    }
}

struct Slot {
    entry: Entry,
    /// The total size of all earlier entries, compacted ones included.
    offset_bytes: u64,
}

pub(crate) struct Log {
    /// The position of the last compacted entry.
    start: Position,
    slots: VecDeque<Slot>,
    end_offset_bytes: u64,
    /// The membership in force at `start`.
    start_membership: Membership,
    /// The membership entries in `slots`.
    membership_changes: Vec<(Position, Membership)>,
}

impl Log {
    pub(crate) fn new(start: Position, start_membership: Membership) -> Self {
        Self {
            start,
            slots: VecDeque::new(),
            end_offset_bytes: 0,
            start_membership,
            membership_changes: Vec::new(),
        }
    }

    pub(crate) fn get_start(&self) -> Position {
        self.start
    }

    pub(crate) fn get_last(&self) -> Position {
        let term = self.slots.back().map_or(self.start.term, |slot| slot.entry.term);
        Position { term, index: self.start.index + self.slots.len() as u64 }
    }

    fn get_slot(&self, index: u64) -> Option<&Slot> {
        self.slots.get(usize::try_from(index.checked_sub(self.start.index + 1)?).ok()?)
    }

    /// Starts loading the first slot, the last, and that of `index` into the processor's cache.
    pub(crate) fn prefetch_slots(&self, index: u64) {
        for slot in [self.slots.front(), self.slots.back(), self.get_slot(index)] {
            slot.map(prefetch_value);
        }
    }

    pub(crate) fn get_entry(&self, index: u64) -> Option<&Entry> {
        self.get_slot(index).map(|slot| &slot.entry)
    }

    pub(crate) fn get_command(&self, index: u64) -> Option<&Bytes> {
        self.get_entry(index)?.get_command()
    }

    pub(crate) fn get_position(&self, index: u64) -> Option<Position> {
        if index == self.start.index {
            return Some(self.start);
        }
        self.get_entry(index).map(|entry| Position { term: entry.term, index })
    }

    pub(crate) fn contains(&self, position: Position) -> bool {
        self.get_position(position.index) == Some(position)
    }

    /// Returns the newest membership, which is in force whether or not it is committed.
    pub(crate) fn get_membership(&self) -> &Membership {
        self.get_membership_at(u64::MAX)
    }

    pub(crate) fn get_membership_at(&self, index: u64) -> &Membership {
        let change = self.membership_changes.iter().rfind(|(position, _)| position.index <= index);
        change.map_or(&self.start_membership, |(_, membership)| membership)
    }

    /// Returns the position of the newest membership, or `start` if that entry is compacted.
    pub(crate) fn get_membership_position(&self) -> Position {
        self.membership_changes.last().map_or(self.start, |&(position, _)| position)
    }

    /// Returns the memory used by the entries after `index`.
    pub(crate) fn count_bytes_after(&self, index: u64) -> u64 {
        let first_slot = self.get_slot(index.max(self.start.index) + 1);
        first_slot.map_or(0, |slot| self.end_offset_bytes - slot.offset_bytes)
    }

    /// Returns the entries after `index`, ending with the one that reaches `MAX_BATCH_BYTES`.
    pub(crate) fn copy_batch_after(&self, index: u64) -> Vec<Entry> {
        let Some(first_slot) = self.get_slot(index + 1) else { return Vec::new() };
        self.slots
            .range((index - self.start.index) as usize..)
            .take_while(|slot| slot.offset_bytes - first_slot.offset_bytes < MAX_BATCH_BYTES)
            // Every caller encodes the commands, which have left the cache unless they are new.
            .inspect(|slot| _ = slot.entry.get_command().map(|it| prefetch_value(&it[..])))
            .map(|slot| slot.entry.clone())
            .collect()
    }

    /// Appends `entry` and returns its index.
    pub(crate) fn push(&mut self, entry: Entry) -> u64 {
        let position = Position { term: entry.term, index: self.get_last().index + 1 };
        let offset_bytes = self.end_offset_bytes;
        self.end_offset_bytes += size_of::<Slot>() as u64;
        match &entry.payload {
            Payload::Empty => {}
            Payload::Command(command) => self.end_offset_bytes += command.len() as u64,
            Payload::Membership(membership) => {
                self.membership_changes.push((position, Membership::clone(membership)));
            }
        }
        self.slots.push_back(Slot { entry, offset_bytes });
        position.index
    }

    /// Returns the index of the first of `entries`, which follow `previous_index`, at which this
    /// log has an entry of another term.
    pub(crate) fn find_conflict(&self, previous_index: u64, entries: &[Entry]) -> Option<u64> {
        (previous_index + 1..)
            .zip(entries)
            .map_while(|(index, entry)| Some((index, self.get_entry(index)?.term != entry.term)))
            .find_map(|(index, is_conflict)| is_conflict.then_some(index))
    }

    /// Adds `entries` after `previous_index`, which must be in the log. Existing entries are
    /// removed only from the first conflict on.
    pub(crate) fn merge(&mut self, previous_index: u64, entries: Vec<Entry>) {
        if let Some(index) = self.find_conflict(previous_index, &entries) {
            self.truncate(index);
        }
        let known_count = (self.get_last().index - previous_index) as usize;
        for entry in entries.into_iter().skip(known_count) {
            self.push(entry);
        }
    }

    /// Removes the entries from `index` on, which must be in the log.
    pub(crate) fn truncate(&mut self, index: u64) {
        self.end_offset_bytes -= self.count_bytes_after(index - 1);
        self.slots.truncate((index - 1 - self.start.index) as usize);
        self.membership_changes.retain(|(position, _)| position.index < index);
    }

    /// Discards the entries up to `unneeded_index`, and further ones while the log exceeds
    /// `max_bytes`, but none after `applied_index`.
    pub(crate) fn compact(&mut self, applied_index: u64, unneeded_index: u64, max_bytes: u64) {
        while self.start.index < applied_index
            && (self.start.index < unneeded_index || self.count_bytes_after(0) > max_bytes)
            && let Some(Slot { entry, .. }) = self.slots.pop_front()
        {
            self.start = Position { term: entry.term, index: self.start.index + 1 };
            if let Payload::Membership(membership) = entry.payload {
                self.start_membership = *membership;
                self.membership_changes.remove(0);
                self.membership_changes.shrink_to_fit();
            }
        }
        if self.slots.is_empty() {
            self.slots.shrink_to(IDLE_CAPACITY);
        }
    }
}
