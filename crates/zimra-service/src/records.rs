//! Appending to and reading from streams, whether their records are in the cell or in the archive.
//!
//! These functions run on the holder of the stream's home cell.

use std::ops::RangeInclusive;

use zimra_protocol::api::Receipt;
use zimra_protocol::{CellId, Error};
use zimra_social::streams::{Append, AppendOutcome, Record, StreamKey};
use zimra_social::{Command, Outcome, TypedRequest};

use crate::Service;

/// The result of a write, or of the first write with the same idempotency key.
#[derive(Clone, Debug)]
pub(crate) struct StoredRecord {
    pub(crate) sequence: u64,
    /// The record as first stored, or its tombstone.
    pub(crate) record: Record,
    /// `None` outside emulated clusters, and for a retry of an archived record.
    pub(crate) receipt: Option<Receipt>,
}

impl Service {
    /// Appends `record` exactly once for its sender and idempotency key. `build_command` wraps the
    /// [`Append`] in the module's command, which passes it to `Streams::append_record`.
    pub(crate) async fn append_record<C>(
        &self,
        stream: StreamKey,
        record: Record,
        build_command: impl Fn(Append) -> C,
    ) -> Result<StoredRecord, Error>
    where
        C: TypedRequest<Command, Outcome, Output = AppendOutcome>,
    {
        let command = build_command(Append { stream, record: record.clone(), checked_sequence: 0 });
        match self.propose_with_receipt(stream.get_home_cell(), command).await? {
            (AppendOutcome::Appended(sequence), receipt) => {
                Ok(StoredRecord { sequence, record, receipt })
            }
            (AppendOutcome::Duplicate(sequence, record), receipt) => {
                Ok(StoredRecord { sequence, record, receipt })
            }
            (AppendOutcome::NeedsArchiveCheck, _) => todo!(),
        }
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
        let mut results = self.read_ranges(stream.get_home_cell(), &[(stream, sequences)]).await?;
        Ok(results.pop().unwrap_or_default())
    }

    /// Like [`Self::read_records`] for several streams of `cell`, in one archive round trip.
    pub(crate) async fn read_ranges(
        &self,
        cell: CellId,
        ranges: &[(StreamKey, RangeInclusive<u64>)],
    ) -> Result<Vec<Vec<(u64, Record)>>, Error> {
        let state = self.host.read_cell(cell)?;
        Ok(ranges
            .iter()
            .map(|(stream, sequences)| {
                state
                    .streams
                    .list_tail_records(*stream, sequences.clone())
                    .map(|(sequence, record)| (sequence, record.clone()))
                    .collect()
            })
            .collect())
    }
}
