//! [`StandbyContent`]: a copy in its encoded form, which takes far less memory than its state.

use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::codec::DecodeError;
use zimra_protocol::prefetch::{PREFETCH_BATCH_LENGTH, PrefetchBatch};
use zimra_protocol::{GroupId, StateMachine};

use crate::log::{Entry, Payload, Position};
use crate::membership::Membership;
use crate::message::CheckpointHeader;
use crate::record::{LOG_TO_CHECKPOINT_RATIO, Record, validate_entries};

/// The memory that a batch takes beside its record.
const BATCH_OVERHEAD_BYTES: u64 = 80;
/// Entries up to this size, or up to half of the checkpoint's, start no compaction.
const MIN_COMPACTION_BYTES: u64 = 16 << 10;
/// A compaction decodes and encodes the whole state. So for this long after one, the entries may grow
/// as large as a voter's log.
const COMPACTION_INTERVAL: Duration = Duration::from_secs(30);

/// An encoded state. The default one is empty, and precedes every other.
#[derive(Clone, Default)]
pub struct StandbyCheckpoint {
    pub(crate) header: CheckpointHeader,
    pub(crate) chunks: Vec<Bytes>,
}

impl StandbyCheckpoint {
    pub(super) fn count_bytes(&self) -> u64 {
        self.chunks.iter().map(|chunk| chunk.len() as u64).sum()
    }
}

/// A checkpoint and the entries that follow it. A clone shares their bytes.
#[derive(Clone)]
pub struct StandbyContent {
    pub(super) checkpoint: StandbyCheckpoint,
    /// Encoded records of entries, each with its last position.
    pub(super) batches: Vec<(Position, Bytes)>,
    batch_bytes: u64,
    /// The voters after the last entry.
    pub(super) membership: Membership,
}

impl StandbyContent {
    pub(super) fn new(header: CheckpointHeader) -> Self {
        let membership = header.membership.clone();
        let checkpoint = StandbyCheckpoint { header, chunks: Vec::new() };
        Self { checkpoint, batches: Vec::new(), batch_bytes: 0, membership }
    }

    /// Returns the last complete copy in the log records `payloads`.
    pub(super) fn from_records(payloads: Vec<Bytes>) -> Result<Option<Self>, DecodeError> {
        let (mut complete, mut partial) = (None, None::<Self>);
        for payload in payloads {
            match Record::decode(&payload)? {
                Record::CheckpointBegin { header, .. } => partial = Some(Self::new(*header)),
                Record::CheckpointChunk(chunk) => {
                    partial.iter_mut().for_each(|it| it.checkpoint.chunks.push(chunk.clone()));
                }
                Record::CheckpointEnd { size_bytes } => {
                    let content = partial.take();
                    complete = content.filter(|it| it.checkpoint.count_bytes() == size_bytes);
                }
                Record::Entries { previous, entries, commit_index: index } => {
                    let term = entries.last().map_or(previous.term, |entry| entry.term);
                    for content in complete.iter_mut().chain(&mut partial) {
                        if content.get_position() == previous {
                            content.apply_memberships(&entries);
                            content.push_batch(Position { term, index }, payload.clone());
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(complete)
    }

    pub(crate) fn get_position(&self) -> Position {
        self.batches.last().map_or(self.checkpoint.header.position, |&(last, _)| last)
    }

    /// Records the changes of voters among `entries`, which are to be the next batch.
    pub(super) fn apply_memberships(&mut self, entries: &[Entry]) {
        for entry in entries {
            if let Payload::Membership(membership) = &entry.payload {
                self.membership.clone_from(membership);
            }
        }
    }

    pub(super) fn push_batch(&mut self, last: Position, record: Bytes) {
        self.batch_bytes += record.len() as u64 + BATCH_OVERHEAD_BYTES;
        self.batches.push((last, record));
    }

    pub(super) fn count_bytes(&self) -> u64 {
        self.checkpoint.count_bytes() + self.batch_bytes
    }

    pub(super) fn is_compaction_due(&self, checkpoint_age: Duration) -> bool {
        let checkpoint_bytes = self.checkpoint.count_bytes();
        let limit_bytes = if checkpoint_age < COMPACTION_INTERVAL {
            checkpoint_bytes * LOG_TO_CHECKPOINT_RATIO
        } else {
            checkpoint_bytes / 2
        };
        self.batch_bytes > limit_bytes.max(MIN_COMPACTION_BYTES)
    }

    /// Replaces the batches that `checkpoint` covers. Returns false if it ends at none of them.
    pub(super) fn replace_checkpoint(&mut self, checkpoint: StandbyCheckpoint) -> bool {
        let position = checkpoint.header.position;
        let Some(index) = self.batches.iter().position(|&(last, _)| last == position) else {
            return false;
        };
        (self.checkpoint, self.batch_bytes) = (checkpoint, 0);
        for (last, record) in std::mem::take(&mut self.batches).into_iter().skip(index + 1) {
            self.push_batch(last, record);
        }
        true
    }

    /// Returns the state after all entries, and its checkpoint. This takes too long for a worker's turn.
    pub fn apply_entries<M: StateMachine>(
        self,
        group: GroupId,
    ) -> Result<(M, StandbyCheckpoint), DecodeError> {
        let (position, mut state) = (self.get_position(), M::new(group));
        self.checkpoint.chunks.iter().try_for_each(|chunk| state.load_chunk(chunk))?;
        for (_, record) in self.batches {
            let Record::Entries { entries, .. } = Record::decode(&record)? else { continue };
            validate_entries::<M>(group, &entries)?;
            for batch in entries.chunks(PREFETCH_BATCH_LENGTH) {
                let commands = batch.iter().filter_map(Entry::get_command);
                M::prefetch_commands(&PrefetchBatch::from_iter(
                    commands.clone().map(|command| (&state, &command[..])),
                ));
                commands.for_each(|command| _ = state.apply_command(command));
            }
        }
        let chunks = state.take_checkpoint().collect();
        let header = CheckpointHeader { position, membership: self.membership };
        Ok((state, StandbyCheckpoint { header, chunks }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_begin(index: u64) -> Record {
        let header =
            CheckpointHeader { position: Position { term: 2, index }, ..Default::default() };
        Record::CheckpointBegin { term: 2, header: Box::new(header) }
    }

    fn build_entry(index: u64) -> Record {
        let entries = vec![Entry { term: 2, payload: Payload::Empty }];
        let previous = Position { term: 2, index: index - 1 };
        Record::Entries { previous, entries, commit_index: index }
    }

    #[test]
    fn entries_outgrow_half_of_a_checkpoint_only_while_it_is_new() {
        let build_bytes = || Bytes::from(vec![0; 2 * MIN_COMPACTION_BYTES as usize]);
        let mut content = StandbyContent::new(CheckpointHeader::default());
        content.checkpoint.chunks.push(build_bytes());
        let mut push_batch = || {
            content.push_batch(Position::default(), build_bytes());
            [Duration::ZERO, COMPACTION_INTERVAL].map(|age| content.is_compaction_due(age))
        };
        assert_eq!([(); 3].map(|()| push_batch()), [[false, true], [false, true], [true, true]]);
    }

    #[test]
    fn crash_at_any_record_of_a_rewrite_keeps_every_written_entry() {
        let build_chunk = || Record::CheckpointChunk(Bytes::from_static(b"state"));
        let build_end = || Record::CheckpointEnd { size_bytes: 5 };
        // The compaction ends at entry 11. Entry 12 arrives during it, and 13 during its rewrite.
        let steps = [
            (build_begin(10), None),
            (build_chunk(), None),
            (build_end(), Some((10, 10))),
            (build_entry(11), Some((10, 11))),
            (build_entry(12), Some((10, 12))),
            (build_begin(11), Some((10, 12))),
            (build_entry(13), Some((10, 13))),
            (build_chunk(), Some((10, 13))),
            (build_entry(12), Some((10, 13))),
            (build_entry(13), Some((10, 13))),
            (build_end(), Some((11, 13))),
        ];
        let load_indexes = |steps: &[(Record, _)]| {
            let payloads = steps.iter().map(|(record, _)| record.encode()).collect();
            let content = StandbyContent::from_records(payloads).unwrap()?;
            Some((content.checkpoint.header.position.index, content.get_position().index))
        };
        for (index, (_, expected)) in steps.iter().enumerate() {
            assert_eq!(load_indexes(&steps[..=index]), *expected, "after record {index}");
        }
        assert_eq!(load_indexes(&steps[5..]), Some((11, 13)), "after the truncation");
    }
}
