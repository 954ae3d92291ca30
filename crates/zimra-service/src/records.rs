//! Appending to and reading from streams, whether their records are in the cell or in the archive.
//!
//! These functions start on the holder of the stream's home cell. A read finishes even if the lease
//! moves while it waits for the archive.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures::future::try_join;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::Receipt;
use zimra_protocol::{CellId, Error, ErrorCode};
use zimra_social::streams::{Append, AppendOutcome, Record, RecordId, ResultQuery, StreamKey};
use zimra_social::{AppendCommand, CellState, Outcome};

use crate::Service;
use crate::archive::{self, ArchiveRead, IndexMatch, Quorum};
use crate::service::require_output;

/// The result of a write, or of the first write with the same idempotency key.
#[derive(Clone, Debug)]
pub(crate) struct StoredRecord {
    pub(crate) sequence: u64,
    /// The record as first stored, or its tombstone.
    pub(crate) record: Record,
    /// For a retry, it describes the retry's own commit.
    pub(crate) receipt: Receipt,
}

/// The result of a search for an idempotency key. It remains true.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum KeyLookup {
    Found(u64, Record),
    /// No record up to this sequence number has the key.
    AbsentThrough(u64),
}

/// The searches of the archive that an append can need, until it has used them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AppendSearches {
    lookup: Option<Box<KeyLookup>>,
    refusal_query: Option<Box<ResultQuery>>,
}

impl AppendSearches {
    pub(crate) fn is_repeat(&self) -> bool {
        matches!(self.lookup.as_deref(), Some(KeyLookup::Found(..)))
    }
}

impl Service {
    /// Appends `record` exactly once for its sender and idempotency key. `build_command` wraps the
    /// [`Append`] in the module's command, which passes it to `Streams::append_record`. `searches` is
    /// the result of [`Self::search_earlier_copies`], if the caller already has it.
    pub(crate) async fn append_record<C>(
        &self,
        stream: StreamKey,
        record: Record,
        searches: Option<&AppendSearches>,
        build_command: impl Fn(Append) -> C,
    ) -> Result<StoredRecord, Error>
    where
        C: AppendCommand,
    {
        // A repeat adds no record, and its sender may need it to resolve an unknown outcome.
        archive::check_append_capacity(self, stream).or_else(|error| {
            let state = self.host.read_cell(stream.get_home_cell())?;
            state.streams.find_tail_key(stream, &record).map(drop).ok_or(error)
        })?;
        let mut searches = searches.cloned().unwrap_or_default();
        let (mut checked_sequence, mut refusal_query) = (0, None::<Box<ResultQuery>>);
        loop {
            let build_entry = || {
                build_command(Append { stream, record: record.clone(), checked_sequence }).into()
            };
            let cell = stream.get_home_cell();
            let (outcome, receipt) =
                self.propose_once(cell, refusal_query.as_deref(), build_entry).await?;
            // Boxing the rare paths keeps the future of every send small.
            if let Outcome::NeedsArchiveCheck(_) = outcome {
                if searches.refusal_query.is_none() {
                    searches = Box::pin(self.search_earlier_copies(stream, &record)).await?;
                }
                refusal_query = searches.refusal_query.take();
                continue;
            }
            match require_output(C::extract_output(outcome))? {
                AppendOutcome::Appended(sequence) => {
                    return Ok(StoredRecord { sequence, record, receipt });
                }
                AppendOutcome::Duplicate(sequence, record) => {
                    return Ok(StoredRecord { sequence, record, receipt });
                }
                AppendOutcome::NeedsArchiveCheck => {
                    let lookup = match searches.lookup.take() {
                        Some(lookup) => *lookup,
                        None => Box::pin(self.look_up_key(stream, &record)).await?,
                    };
                    match lookup {
                        KeyLookup::Found(sequence, original) => {
                            original.check_retry(&record).or_else(|_| {
                                let state =
                                    self.host.peek_cell(cell).ok_or(ErrorCode::NotHolder)?;
                                state.streams.check_retry(stream, &original, &record)
                            })?;
                            return Ok(StoredRecord { sequence, record: original, receipt });
                        }
                        KeyLookup::AbsentThrough(sequence) => checked_sequence = sequence,
                    }
                }
            }
        }
    }

    /// Searches for a stored and for a refused copy of an append, in one round trip to the archive.
    pub(crate) async fn search_earlier_copies(
        &self,
        stream: StreamKey,
        record: &Record,
    ) -> Result<AppendSearches, Error> {
        let cell = stream.get_home_cell();
        let query = self.host.read_cell(cell)?.streams.build_refusal_query(stream, record);
        let (lookup, query) =
            try_join(self.look_up_key(stream, record), self.complete_query(query)).await?;
        Ok(AppendSearches { lookup: Some(lookup.into()), refusal_query: query.map(Box::new) })
    }

    /// Searches the whole stream for the sender and key of `retry`. Including the tail means that
    /// trimming during the lookup does not invalidate it, so a hot stream cannot starve an append.
    pub(crate) async fn look_up_key(
        &self,
        stream: StreamKey,
        retry: &Record,
    ) -> Result<KeyLookup, Error> {
        if let StreamKey::Replies(post) = stream {
            Box::pin(self.restore_reply_list(post)).await?;
        }
        Ok(match self.find_key(stream, retry).await? {
            (Some((sequence, Some(record))), _) => KeyLookup::Found(sequence, record),
            (_, last_sequence) => KeyLookup::AbsentThrough(last_sequence),
        })
    }

    /// Returns the newest match for the sender and key of `retry`, and the last sequence number that
    /// was searched. A match has no record if a forced recovery lost that.
    pub(crate) async fn find_key(
        &self,
        stream: StreamKey,
        retry: &Record,
    ) -> Result<(Option<IndexMatch>, u64), Error> {
        self.find_key_with_quorum(stream, retry, Quorum::Two).await
    }

    /// Like [`Self::find_key`], from the replies of `quorum` archive holders.
    pub(crate) async fn find_key_with_quorum(
        &self,
        stream: StreamKey,
        retry: &Record,
        quorum: Quorum,
    ) -> Result<(Option<IndexMatch>, u64), Error> {
        let (last_sequence, tail_match, lookup) = {
            let state = self.host.read_cell(stream.get_home_cell())?;
            let lookup = (state.streams.may_have_archived_key(stream, retry))
                .then(|| archive::find_key(self, &state, stream, retry, quorum));
            (
                state.streams.get_last_sequence(stream),
                state.streams.find_tail_key(stream, retry),
                lookup,
            )
        };
        let found = match (tail_match, lookup) {
            (None, Some(lookup)) => lookup.await?,
            (Some(sequence), _) => Some((sequence, self.read_record(stream, sequence).await?)),
            (None, None) => None,
        };
        let has_key = |record: &Record| record.has_same_key(retry);
        Ok((found.map(|(sequence, record)| (sequence, record.filter(has_key))), last_sequence))
    }

    /// Returns one record, or `None` if the stream has no such sequence number.
    pub(crate) async fn read_record(
        &self,
        stream: StreamKey,
        sequence: u64,
    ) -> Result<Option<Record>, Error> {
        Ok(self.read_records(stream, sequence..=sequence).await?.pop().map(|(_, record)| record))
    }

    /// Returns all existing records within `sequences`, tombstones included, in ascending order.
    /// It does not wait if they are all in the tail. The caller bounds the range, to about a page.
    pub(crate) async fn read_records(
        &self,
        stream: StreamKey,
        sequences: RangeInclusive<u64>,
    ) -> Result<Vec<(u64, Record)>, Error> {
        if let StreamKey::Replies(post) = stream {
            Box::pin(self.restore_reply_list(post)).await?;
        }
        let mut results = self.read_ranges(stream.get_home_cell(), &[(stream, sequences)]).await?;
        Ok(results.pop().unwrap_or_default())
    }

    /// Like [`Self::read_records`] for several streams of `cell` other than reply lists, in one
    /// archive round trip.
    pub(crate) async fn read_ranges(
        &self,
        cell: CellId,
        ranges: &[(StreamKey, RangeInclusive<u64>)],
    ) -> Result<Vec<Vec<(u64, Record)>>, Error> {
        loop {
            let (read, parts) = plan_read(&*self.host.read_cell(cell)?, ranges);
            if read.is_empty() {
                return Ok(parts.into_iter().map(|part| part.tail_records).collect());
            }
            if let Some(archived_records) = Box::pin(read.fetch_records(self, cell)).await? {
                return parts
                    .into_iter()
                    .map(|part| part.join_records(&archived_records))
                    .collect();
            }
        }
    }
}

/// One requested range, divided at the archive boundary of the moment at which the read began.
struct DividedRange {
    archived_ids: Vec<RecordId>,
    tail_records: Vec<(u64, Record)>,
}

fn plan_read(
    state: &CellState,
    ranges: &[(StreamKey, RangeInclusive<u64>)],
) -> (ArchiveRead, Vec<DividedRange>) {
    let mut read = ArchiveRead::default();
    let parts = ranges.iter().cloned().map(|(stream, sequences)| {
        let archived_ids =
            Vec::from_iter(state.streams.list_archived_ids(stream, sequences.clone()));
        read.add_records(state, &archived_ids);
        let tail_records = state.streams.list_tail_records(stream, sequences);
        let tail_records = tail_records.map(|(sequence, record)| (sequence, record.into_owned()));
        DividedRange { archived_ids, tail_records: tail_records.collect() }
    });
    let parts = parts.collect();
    (read, parts)
}

impl DividedRange {
    fn join_records(
        self,
        archived_records: &BTreeMap<RecordId, Record>,
    ) -> Result<Vec<(u64, Record)>, Error> {
        let archived_records = self.archived_ids.into_iter().map(|id @ (_, sequence)| {
            let record = archived_records.get(&id).cloned().ok_or_else(|| {
                Error::new(ErrorCode::Internal, format!("the archive omitted record {sequence}"))
            })?;
            Ok((sequence, record))
        });
        archived_records.chain(self.tail_records.into_iter().map(Ok)).collect()
    }
}
