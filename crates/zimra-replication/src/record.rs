//! A group's records in the write-ahead log, and their replay.
//!
//! A replica on disk is its last complete checkpoint plus the entries written since that checkpoint
//! began. Older records are discarded only after `CheckpointEnd`, and a crash keeps a prefix of the
//! operations, so a crash at any point leaves either the old or the new checkpoint in force.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::{GroupId, StateMachine};

use crate::log::{Entry, Log, Position, Term};
use crate::message::CheckpointHeader;
use crate::tombstones::History;

const RECORD_VERSION: u8 = 1;

/// A log may reach this multiple of its checkpoint. A lower value saves disk space and costs CPU time.
pub(crate) const LOG_TO_CHECKPOINT_RATIO: u64 = 3;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// The replica may have voted in this term. The candidate is not recorded, because a restarted
    /// replica votes only in later terms.
    Term(Term),
    Entries {
        previous: Position,
        entries: Vec<Entry>,
        commit_index: u64,
    },
    CheckpointBegin {
        term: Term,
        header: Box<CheckpointHeader>,
    },
    CheckpointChunk(Bytes),
    CheckpointEnd {
        size_bytes: u64,
    },
    Tombstone {
        term: Term,
        history: History,
    },
    MinoritySuffix(MinoritySuffix),
    /// The replica has been the leader of this term.
    Lease(Term),
    /// This entry is committed. The next `Entries` would say so too, but none may follow.
    Commit(Position),
}

/// The uncommitted entries that a quorum may have lacked when a replica last lost its leader.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MinoritySuffix {
    pub(crate) first_index: u64,
    /// An entry of a later term shows that another leader has continued them.
    pub(crate) last_term: Term,
    /// Whether the replica proposed them, and so knows that it has acknowledged none.
    pub(crate) is_own: bool,
}

impl Record {
    pub(crate) fn encode(&self) -> Bytes {
        codec::encode(&(RECORD_VERSION, self))
    }

    pub(crate) fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        match payload {
            [RECORD_VERSION, body @ ..] => codec::decode(body),
            _ => Err(DecodeError(format!("record does not have version {RECORD_VERSION}"))),
        }
    }
}

/// Returns whether the log record `payload` has commands, which may erase text of earlier records.
pub fn has_log_entries(payload: &[u8]) -> bool {
    const ENTRIES_VARIANT_INDEX: u8 = 1;
    payload.starts_with(&[RECORD_VERSION, ENTRIES_VARIANT_INDEX])
}

/// A replica as found on disk.
pub(crate) struct StoredReplica<M> {
    /// The state at the start of `log`.
    pub(crate) state: M,
    pub(crate) log: Log,
    pub(crate) commit_index: u64,
    pub(crate) minority_suffix: Option<MinoritySuffix>,
    /// The last term that the replica has led, or 0.
    pub(crate) led_term: Term,
    pub(crate) checkpoint_bytes: u64,
}

pub(crate) enum Stored<M> {
    Replica(Box<StoredReplica<M>>),
    Tombstone(History),
}

/// Returns an error if a command in `entries` does not decode.
pub(crate) fn validate_entries<M: StateMachine>(
    group: GroupId,
    entries: &[Entry],
) -> Result<(), DecodeError> {
    entries.iter().filter_map(Entry::get_command).try_for_each(|it| M::validate_command(group, it))
}

/// Returns the highest term in a group's `payloads`, and what they store.
///
/// Missing records have the effect of an old or empty disk, which the protocol tolerates. A payload
/// that does not decode is an error: it passed its checksum, so every replica may have the same.
pub(crate) fn replay<M: StateMachine>(
    group: GroupId,
    payloads: Vec<Bytes>,
) -> Result<(Term, Stored<M>), DecodeError> {
    let records = payloads.into_iter().map(|payload| Record::decode(&payload));
    let mut records = records.collect::<Result<Vec<_>, _>>()?;

    let mut highest_term = 0;
    let mut begin_index = None;
    let mut base_index = None;
    for (index, record) in records.iter().enumerate() {
        match record {
            Record::Term(term) => highest_term = highest_term.max(*term),
            Record::CheckpointBegin { term, .. } => {
                highest_term = highest_term.max(*term);
                begin_index = Some(index);
            }
            Record::CheckpointEnd { .. } => base_index = begin_index.take().or(base_index),
            Record::Tombstone { term, .. } => {
                highest_term = highest_term.max(*term);
                base_index = Some(index);
            }
            Record::Entries { .. }
            | Record::CheckpointChunk(_)
            | Record::MinoritySuffix(_)
            | Record::Lease(_)
            | Record::Commit(_) => {}
        }
    }

    let mut records = records.drain(base_index.unwrap_or(records.len())..);
    let stored = match records.next() {
        Some(Record::CheckpointBegin { header, .. }) if has_all_chunks(records.as_slice()) => {
            Stored::Replica(load_replica(group, *header, records)?)
        }
        Some(Record::CheckpointBegin { .. }) => {
            tracing::warn!(?group, "damaged replica: its checkpoint lacks chunks");
            Stored::Tombstone(History::Unknown)
        }
        Some(Record::Tombstone { history, .. }) => Stored::Tombstone(history),
        _ => Stored::Tombstone(History::Unknown),
    };
    Ok((highest_term, stored))
}

/// Returns whether the chunks before the first `CheckpointEnd` in `records` have the size in it.
fn has_all_chunks(records: &[Record]) -> bool {
    let mut chunk_bytes = 0;
    for record in records {
        match record {
            Record::CheckpointChunk(chunk) => chunk_bytes += chunk.len() as u64,
            Record::CheckpointEnd { size_bytes } => return chunk_bytes == *size_bytes,
            _ => {}
        }
    }
    false
}

/// Loads the `records` that follow the beginning of a complete checkpoint.
fn load_replica<M: StateMachine>(
    group: GroupId,
    header: CheckpointHeader,
    records: impl Iterator<Item = Record>,
) -> Result<Box<StoredReplica<M>>, DecodeError> {
    let mut replica = Box::new(StoredReplica {
        state: M::new(group),
        log: Log::new(header.position, header.membership),
        commit_index: header.position.index,
        minority_suffix: None,
        led_term: 0,
        checkpoint_bytes: 0,
    });
    // Chunks after the end belong to a later checkpoint, which is incomplete.
    let mut has_ended = false;
    for record in records {
        match record {
            Record::CheckpointChunk(chunk) if !has_ended => {
                replica.state.load_chunk(&chunk)?;
                replica.checkpoint_bytes += chunk.len() as u64;
            }
            Record::CheckpointEnd { .. } => has_ended = true,
            Record::MinoritySuffix(suffix) => replica.minority_suffix = Some(suffix),
            Record::Lease(term) => replica.led_term = term,
            Record::Commit(Position { term, index }) => {
                // Two followers can commit an entry that its leader has yet to write. That
                // commits the earlier entries of its term too.
                let index = index.min(replica.log.get_last().index);
                if replica.log.contains(Position { term, index }) {
                    replica.commit_index = replica.commit_index.max(index);
                }
            }
            Record::Entries { previous, entries, commit_index }
                if replica.log.contains(previous) =>
            {
                validate_entries::<M>(group, &entries)?;
                let last_index = previous.index + entries.len() as u64;
                replica.log.merge(previous.index, entries);
                replica.commit_index = replica.commit_index.max(commit_index.min(last_index));
            }
            _ => {}
        }
    }
    Ok(replica)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_record_of_entries_has_log_entries() {
        let previous = Position::default();
        let entries = Record::Entries { previous, entries: Vec::new(), commit_index: 0 };
        assert!(has_log_entries(&entries.encode()));
        assert!(!has_log_entries(&Record::Term(1).encode()));
        assert!(!has_log_entries(&Record::CheckpointChunk(entries.encode()).encode()));
    }

    #[test]
    fn records_match_their_golden_file() {
        zimra_golden::Golden::default()
            .add_type::<Record>("record")
            .assert_file("golden/records.txt");
    }
}
