//! Streams: the numbered records of conversations, authors' posts and reply lists.
//!
//! A stream's records up to its archived sequence number are in the archive, and the rest are in
//! the cell's tail. Deduplication is exact: the tail is searched when an append is applied, and a
//! key that may be archived is accepted only if the proposer searched the archive up to the
//! boundary that is current at that moment.

mod audits;
mod block;
mod key;
mod membership;
mod partition;
mod record;
mod refusals;
mod reply_lists;
mod results;
mod tail;
#[cfg(test)]
mod tests;
mod watermarks;

use std::iter;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::{CellId, ConversationKey, Error, ErrorCode};

pub use audits::{Audit, RecordAudit};
pub use key::{StreamId, StreamKey};
pub use membership::{Candidate, Membership, RecordProbe, ReplaceHolder, TrimAcknowledgedBatch};
pub use partition::{
    BatchPlan, Command, MAX_BATCH_RECORDS, Manifest, Outcome, Partition, RecordRange, SealBatch,
    TrimBatch, get_seal_time,
};
pub use record::{AUXILIARY_PREFIX, Body, Record, RecordRef};
pub use reply_lists::{EvictReplyLists, RestoreReplyList, build_header_record};
pub(crate) use results::ResultLookup;
pub use results::{ResultKind, ResultQuery, WriteResult};
#[cfg(test)]
pub(crate) use tail::EvictedHeader;

use crate::table::FlatTable;
use crate::{CellClock, Gaps, Rules, Table};
use refusals::Refusals;
use tail::{Tail, Tails};

/// A stream and a sequence number.
pub type RecordId = (StreamId, u64);

/// A request to append a record, which a module embeds in its command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    /// The stream.
    pub stream: StreamKey,
    /// The new record.
    pub record: Record,
    /// The proposer found the record's key in no archived record up to this sequence number.
    pub checked_sequence: u64,
}

/// The result of an [`Append`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AppendOutcome {
    /// The record is new, and has this sequence number.
    Appended(u64),
    /// The append is a retry of this record, which may since have been deleted.
    Duplicate(u64, Record),
    /// Nothing was stored, because the key may be in archived records that were not checked.
    NeedsArchiveCheck,
}

/// The streams whose home is one cell. A stream of another cell reads as empty.
pub struct Streams {
    cell: CellId,
    pub(crate) tails: Tails,
    /// Deleted records whose payload an archive holder may still have.
    pub(crate) erasures: Table<RecordId, ()>,
    pub(crate) partitions: FlatTable<u32, Partition>,
    pub(crate) audits: FlatTable<u32, Audit>,
    pub(crate) memberships: Table<u32, Membership>,
    /// By stream, the last completion of a file in the tail that a member has not confirmed.
    pub(crate) under_replicated_completions: Table<StreamId, u64>,
    pub(crate) refusals: Refusals,
    /// Set if the cell was empty under rules that stored no `read_sequence` of a send.
    pub(crate) has_all_read_sequences: Option<bool>,
    /// The numbers that were skipped. The cell checkpoints them apart from the streams.
    pub gaps: Gaps,
}

impl Streams {
    pub(crate) fn new(cell: CellId) -> Self {
        Self {
            cell,
            tails: Tails::default(),
            erasures: Table::default(),
            partitions: FlatTable::default(),
            audits: FlatTable::default(),
            memberships: Table::default(),
            under_replicated_completions: Table::default(),
            refusals: Refusals::default(),
            has_all_read_sequences: None,
            gaps: Gaps::default(),
        }
    }

    /// Returns the sequence number of the last record, or 0. Records are numbered from 1.
    pub fn get_last_sequence(&self, stream: StreamKey) -> u64 {
        self.get_tail(stream).map_or(0, Tail::get_last_sequence)
    }

    /// Returns the sequence number of the last record that is only in the archive, or 0.
    pub fn get_archived_sequence(&self, stream: StreamKey) -> u64 {
        self.get_tail(stream).map_or(0, Tail::get_archived_sequence)
    }

    /// Returns whether `stream` has the record `sequence` or its tombstone.
    pub fn has_record(&self, stream: StreamKey, sequence: u64) -> bool {
        (1..=self.get_last_sequence(stream)).contains(&sequence)
            && !self.gaps.contains_sequence(stream, sequence)
    }

    /// Lists the records within `sequences` that are only in the archive.
    pub fn list_archived_ids(
        &self,
        stream: StreamKey,
        sequences: RangeInclusive<u64>,
    ) -> impl Iterator<Item = RecordId> {
        let last = self.get_archived_sequence(stream).min(*sequences.end());
        let find_record = move |sequence| self.gaps.skip_gap(stream, sequence);
        let first = find_record(1.max(*sequences.start()));
        iter::successors(Some(first), move |it| it.checked_add(1).map(find_record))
            .take_while(move |&sequence| sequence <= last)
            .map(move |sequence| (stream.to_id(), sequence))
    }

    /// Returns a record, unless it is archived or does not exist.
    pub fn get_tail_record(&self, stream: StreamKey, sequence: u64) -> Option<RecordRef<'_>> {
        let (_, record) = self.get_tail(stream)?.list_records(sequence..=sequence).next()?;
        Some(record)
    }

    /// Lists the records within `sequences` that are not archived, with their sequence numbers.
    pub fn list_tail_records(
        &self,
        stream: StreamKey,
        sequences: RangeInclusive<u64>,
    ) -> impl DoubleEndedIterator<Item = (u64, RecordRef<'_>)> {
        self.get_tail(stream).map(|tail| tail.list_records(sequences)).into_iter().flatten()
    }

    /// Returns the sequence number of the record of the tail that has the sender and key of `retry`.
    pub fn find_tail_key(&self, stream: StreamKey, retry: &Record) -> Option<u64> {
        self.get_tail(stream)?.find_original(retry).map(|(sequence, _)| sequence)
    }

    /// Returns the newest record of the tail that has the sender and key of `probe`, in a stream
    /// whose keys repeat.
    pub fn find_newest_tail_record(
        &self,
        stream: StreamKey,
        probe: &Record,
    ) -> Option<RecordRef<'_>> {
        let first_sequence = self.find_tail_key(stream, probe)?;
        let records = self.list_tail_records(stream, first_sequence..=u64::MAX);
        records.map(|(_, record)| record).rfind(|record| record.has_same_key(probe))
    }

    /// Returns `false` only if no archived record has the sender and key of `retry`.
    pub fn may_have_archived_key(&self, stream: StreamKey, retry: &Record) -> bool {
        self.get_tail(stream).is_some_and(|tail| tail.may_have_archived_key(retry))
    }

    /// Returns `false` only if [`Self::append_record`] would take the key of `append` for a new one.
    pub(crate) fn may_be_repeat(
        &self,
        Append { stream, record, checked_sequence }: &Append,
    ) -> bool {
        self.find_tail_key(*stream, record).is_some()
            || (*checked_sequence < self.get_archived_sequence(*stream)
                && self.may_have_archived_key(*stream, record))
    }

    /// Returns whether a record is deleted although the archive may still return its payload.
    pub fn is_erasure_pending(&self, record: RecordId) -> bool {
        self.erasures.contains_key(&record)
    }

    /// Counts the deleted records whose payload the archive may still have.
    pub fn count_pending_erasures(&self) -> usize {
        self.erasures.len()
    }

    /// Starts loading the end of each of `streams` into the processor's cache.
    pub fn prefetch_tails<'a>(streams: impl Iterator<Item = (&'a Self, StreamKey)>) {
        Tails::prefetch_ends(streams.map(|(cell, stream)| (&cell.tails, cell.resolve_key(stream))));
    }

    /// Returns `IdempotencyConflict` unless `retry` has the content of the `original` of `stream`.
    pub fn check_retry(
        &self,
        stream: StreamKey,
        original: &Record<impl AsRef<[u8]>>,
        retry: &Record,
    ) -> Result<(), Error> {
        original.check_retry(retry).or_else(|conflict| {
            let former_retry = crate::messaging::remove_read_sequence(stream, retry)
                .filter(|_| self.has_all_read_sequences.is_none());
            original.check_retry(&former_retry.ok_or(conflict)?)
        })
    }

    /// Appends a record unless its key was used before.
    ///
    /// `permission` is the module's decision on a new record. It does not apply to a retry, which
    /// gets its first result even if, for example, the sender has since left the group.
    pub fn append_record(
        &mut self,
        append: Append,
        permission: Result<(), Error>,
        clock: CellClock,
    ) -> Result<AppendOutcome, Error> {
        let Append { stream, record, checked_sequence } = append;
        let id = self.require_local_stream(stream)?;
        if let Some(tail) = self.tails.get_tail(id) {
            if let Some((sequence, original)) = tail.find_original(&record) {
                self.check_retry(stream, &original, &record)?;
                return Ok(AppendOutcome::Duplicate(sequence, original.into_owned()));
            }
            if checked_sequence < tail.get_archived_sequence()
                && tail.may_have_archived_key(&record)
            {
                return Ok(AppendOutcome::NeedsArchiveCheck);
            }
        } else if self.may_be_evicted(stream) {
            return Ok(AppendOutcome::NeedsArchiveCheck);
        }
        if clock.get_rules() < Rules::V0_5 {
            self.refusals.check_permission(id, &record, permission, clock)?;
        } else if let Err(error) = permission {
            return Err(self.push_refusal(stream, &record, error));
        } else {
            self.refusals.check_earlier_copies(id, &record, clock)?;
        }
        Ok(AppendOutcome::Appended(self.push_record(stream, &record)))
    }

    /// Appends a record without deduplication, and returns its sequence number.
    pub fn push_record(&mut self, stream: StreamKey, record: &Record) -> u64 {
        self.push_record_above(stream, record, self.gaps.get_floor(stream))
    }

    /// Is [`Self::push_record`] with a number above `floor`.
    #[inline]
    pub(crate) fn push_record_above(
        &mut self,
        stream: StreamKey,
        record: &Record,
        floor: u64,
    ) -> u64 {
        debug_assert_eq!(stream.get_home_cell(), self.cell, "the stream belongs to another cell");
        let id = self.resolve_key(stream);
        if floor > 0 && self.get_last_sequence(stream) < floor {
            self.gaps.insert_sequences(id, self.get_last_sequence(stream) + 1..floor + 1);
        }
        let (sequence, size_bytes) = self.tails.push_record(id, record, floor);
        self.partitions.get_or_default(id.get_partition()).tail_bytes += size_bytes;
        sequence
    }

    /// Appends those of `records`, numbered from `first_sequence`, that the stream does not have.
    pub(crate) fn import_records(
        &mut self,
        stream: StreamKey,
        first_sequence: u64,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<(), Error> {
        self.require_local_stream(stream)?;
        let next_sequence = self.get_last_sequence(stream) + 1;
        if !(1..=next_sequence).contains(&first_sequence) {
            let detail =
                format!("first_sequence must be 1 to {next_sequence}, but is {first_sequence}");
            return Err(Error::new(ErrorCode::InvalidRequest, detail).with_field("first_sequence"));
        }
        for record in records.into_iter().skip((next_sequence - first_sequence) as usize) {
            self.push_record(stream, &record);
        }
        Ok(())
    }

    /// Replaces a record with a tombstone, in the archive too. Returns whether anything changed.
    ///
    /// The cell does not know an archived record's sender, or that the archive already holds its
    /// tombstone. So a handler reads the record before it proposes the deletion.
    pub(crate) fn delete_record(&mut self, stream: StreamKey, sequence: u64) -> bool {
        let id = (self.resolve_key(stream), sequence);
        if (1..=self.get_archived_sequence(stream)).contains(&sequence) {
            return self.erasures.insert(id, ()).is_none();
        }
        let Some(change_bytes) = self.tails.erase_payload(id) else { return false };
        let partition = self.partitions.get_or_default(id.0.get_partition());
        partition.tail_bytes = partition.tail_bytes.saturating_add_signed(change_bytes);
        if self.is_sealed(id) {
            self.erasures.insert(id, ());
        }
        true
    }

    /// Lists the conversations that have a record.
    pub(crate) fn list_conversations(&self) -> impl Iterator<Item = ConversationKey> {
        let tails = self.tails.list_tails(StreamId::get_range(0..=u32::MAX));
        tails.filter_map(|tail| tail.stream.to_conversation(self.cell))
    }

    fn require_local_stream(&self, stream: StreamKey) -> Result<StreamId, Error> {
        let id = Some(self.resolve_key(stream)).filter(|&id| id != StreamId::NONE);
        id.ok_or_else(|| {
            Error::new(ErrorCode::InvalidRequest, "the stream belongs to another cell")
        })
    }

    fn get_tail(&self, stream: StreamKey) -> Option<Tail<'_>> {
        self.tails.get_tail(self.resolve_key(stream))
    }

    fn resolve_key(&self, stream: StreamKey) -> StreamId {
        if stream.get_home_cell() == self.cell { stream.to_id() } else { StreamId::NONE }
    }
}
