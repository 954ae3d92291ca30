//! Appending to and reading from streams, whether their records are in the cell or in the archive.
//!
//! These functions start on the holder of the stream's home cell. A read finishes even if the lease
//! moves while it waits for the archive.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join};
use serde::{Deserialize, Serialize};
use zimra_protocol::api::Receipt;
use zimra_protocol::{CellId, ConversationKey, Error, ErrorCode};
use zimra_social::messaging::RecordFilter;
use zimra_social::streams::{Append, AppendOutcome, Record, RecordId, ResultQuery, StreamKey};
use zimra_social::{AppendCommand, CellState, Outcome};

use crate::Service;
use crate::archive::{self, ArchiveRead, IndexMatch, Quorum};
use crate::costs::Payer;
use crate::service::require_output;

/// It is shorter than the time from a record's commit to that of its archiving.
const SEARCH_INTERVAL: Duration = Duration::from_millis(50);

/// The result of a write, or of the first write with the same idempotency key.
#[derive(Clone, Debug)]
pub(crate) struct StoredRecord {
    pub(crate) sequence: u64,
    /// The record as first stored, or its tombstone.
    pub(crate) record: Record,
    /// For a retry, it describes the retry's own commit.
    pub(crate) receipt: Receipt,
}

/// A read that needs only a part of its records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordSearch {
    pub(crate) filter: RecordFilter,
    /// It takes turns with other accounts at the archive.
    pub(crate) payer: Payer,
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
        let (checked_sequence, mut refusal_query) = (Cell::new(0), None::<Box<ResultQuery>>);
        if searches.lookup.is_none() && self.needs_first_search(stream, &record) {
            // A proposal would only ask for this search, and put the record into the log twice.
            searches = Box::pin(self.search_earlier_copies(stream, &record)).await?;
            refusal_query = searches.refusal_query.take();
        }
        if let Some(&KeyLookup::AbsentThrough(sequence)) = searches.lookup.as_deref() {
            checked_sequence.set(sequence);
            searches.lookup = None;
        }
        loop {
            let build_entry = || {
                let checked_sequence = checked_sequence.get();
                build_command(Append { stream, record: record.clone(), checked_sequence }).into()
            };
            let cell = stream.get_home_cell();
            let (outcome, receipt) = {
                let proposal = pin!(self.propose_once(
                    cell,
                    Some(record.sender),
                    refusal_query.as_deref(),
                    build_entry
                ));
                match checked_sequence.get() {
                    0 => proposal.await?,
                    _ => {
                        Box::pin(self.extend_search(stream, &record, &checked_sequence, proposal))
                            .await?
                    }
                }
            };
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
                        KeyLookup::AbsentThrough(sequence) => checked_sequence.set(sequence),
                    }
                }
            }
        }
    }

    /// Runs `proposal`, which may wait for its turn. Meanwhile it raises `checked_sequence` over the new
    /// records of `stream` before they are archived, unless one has the key of `record`.
    async fn extend_search<T>(
        &self,
        stream: StreamKey,
        record: &Record,
        checked_sequence: &Cell<u64>,
        mut proposal: impl Future<Output = T> + Unpin,
    ) -> T {
        loop {
            if let Some(state) = self.host.peek_cell(stream.get_home_cell())
                && state.streams.get_archived_sequence(stream) <= checked_sequence.get()
                && state.streams.find_tail_key(stream, record).is_none()
            {
                checked_sequence.update(|it| it.max(state.streams.get_last_sequence(stream)));
            }
            if let Either::Left((result, _)) =
                select(&mut proposal, self.sleep_for(SEARCH_INTERVAL)).await
            {
                return result;
            }
        }
    }

    /// Returns whether the key of `record` has no time, and only the archive can have its earlier result.
    fn needs_first_search(&self, stream: StreamKey, record: &Record) -> bool {
        record.idempotency_key.as_ref().is_some_and(|key| key.get_time_ms().is_none())
            && self.host.read_cell(stream.get_home_cell()).is_ok_and(|state| {
                let streams = &state.streams;
                streams.may_have_archived_key(stream, record)
                    && streams.find_tail_key(stream, record).is_none()
                    && streams.build_refusal_query(stream, record).is_none_or(|query| {
                        streams.find_tail_key(query.get_stream(), &query.build_probe()).is_none()
                    })
            })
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
        self.search_ranges(cell, ranges, None).await
    }

    /// Returns at least those records in the ascending `ranges` of `conversation` that `filter` selects.
    pub(crate) async fn search_conversation(
        &self,
        conversation: ConversationKey,
        ranges: impl IntoIterator<Item = RangeInclusive<u64>>,
        filter: RecordFilter,
        payer: Payer,
    ) -> Result<Vec<(u64, Record)>, Error> {
        let ranges = Vec::from_iter(ranges.into_iter().map(|range| (conversation.into(), range)));
        let (cell, search) = (conversation.get_home_cell(), RecordSearch { filter, payer });
        Ok(self.search_ranges(cell, &ranges, Some(&search)).await?.concat())
    }

    /// Like [`Self::read_ranges`], for ranges of one conversation if there is a `search`. It may then omit
    /// the records that its filter does not select.
    pub(crate) async fn search_ranges(
        &self,
        cell: CellId,
        ranges: &[(StreamKey, RangeInclusive<u64>)],
        search: Option<&RecordSearch>,
    ) -> Result<Vec<Vec<(u64, Record)>>, Error> {
        loop {
            let (read, parts) = plan_read(&*self.host.read_cell(cell)?, ranges, search);
            if read.is_empty() {
                return Ok(parts.into_iter().map(|part| part.tail_records).collect());
            }
            if let Some(archived_records) = Box::pin(read.fetch_records(self, cell, search)).await?
            {
                return Ok(parts
                    .into_iter()
                    .map(|it| it.join_records(&archived_records))
                    .collect());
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
    search: Option<&RecordSearch>,
) -> (ArchiveRead, Vec<DividedRange>) {
    let mut read = ArchiveRead::default();
    let parts = ranges.iter().cloned().map(|(stream, sequences)| {
        let archived_ids =
            Vec::from_iter(state.streams.list_archived_ids(stream, sequences.clone()));
        read.add_records(state, &archived_ids);
        let tail_records = state.streams.list_tail_records(stream, sequences);
        let tail_records = match search {
            Some(search) => search.filter.select_records(tail_records.collect()),
            None => {
                tail_records.map(|(sequence, record)| (sequence, record.into_owned())).collect()
            }
        };
        DividedRange { archived_ids, tail_records }
    });
    let parts = parts.collect();
    (read, parts)
}

impl DividedRange {
    fn join_records(self, archived_records: &BTreeMap<RecordId, Record>) -> Vec<(u64, Record)> {
        let ids = self.archived_ids.into_iter();
        let records = ids.filter_map(|id| Some((id.1, archived_records.get(&id)?.clone())));
        records.chain(self.tail_records).collect()
    }
}
