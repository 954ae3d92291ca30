//! What a replica writes to the write-ahead log. `record.rs` reads it back.

use bytes::Bytes;
use zimra_protocol::{LogOperation, LogRecord, SatelliteId, StateMachine};

use super::Replica;
use crate::Event;
use crate::checkpoint::Chunks;
use crate::context::Context;
use crate::log::{Log, Position, Term};
use crate::membership::Membership;
use crate::message::{CheckpointHeader, GroupMessage};
use crate::record::{LOG_TO_CHECKPOINT_RATIO, Record, StoredReplica};

/// An estimate of what the write-ahead log adds to each record.
const RECORD_OVERHEAD_BYTES: u64 = 32;

#[derive(Default)]
pub(super) struct Storage {
    /// The last entry that was submitted to the disk.
    pub(super) written_index: u64,
    /// The last commit index that was submitted to the disk.
    written_commit_index: u64,
    /// The last term that the replica has led since its start.
    led_term: Term,
    /// The batch with the replica's latest record.
    pub(super) last_batch_number: u64,
    /// The batch with the replica's latest term.
    pub(super) term_batch_number: u64,
    pub(super) checkpoint_bytes: u64,
    /// The size of the records, other than chunks, since the last complete checkpoint.
    log_bytes: u64,
    is_checkpoint_requested: bool,
    /// Whether the group is in the queue of the `CheckpointWriter`.
    is_queued: bool,
    /// The remaining chunks of the local checkpoint in progress.
    chunks: Option<Chunks>,
    /// The size so far of the checkpoint in progress, local or received.
    partial_checkpoint_bytes: u64,
}

impl Storage {
    pub(super) fn from_disk<M>(stored: &StoredReplica<M>) -> Self {
        Self {
            written_index: stored.log.get_last().index,
            checkpoint_bytes: stored.checkpoint_bytes,
            log_bytes: stored.log.count_bytes_after(0),
            ..Self::default()
        }
    }
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn write_record(&mut self, context: &mut Context<M>, record: &Record) {
        let size_bytes = context.disk.append(context.now, self.group, record);
        self.storage.last_batch_number = context.disk.get_newest_number();
        match record {
            Record::CheckpointChunk(chunk) => {
                self.storage.partial_checkpoint_bytes += chunk.len() as u64;
            }
            _ => self.storage.log_bytes += size_bytes + RECORD_OVERHEAD_BYTES,
        }
    }

    /// Sends `message` once the batch with `batch_number` is synced.
    pub(super) fn send_after_sync(
        &self,
        context: &mut Context<M>,
        batch_number: u64,
        to: SatelliteId,
        message: GroupMessage,
    ) {
        context.send_after_sync(batch_number, to, self.group, message);
    }

    pub(super) fn raise_term(&mut self, context: &mut Context<M>, term: Term) {
        if term > self.term {
            self.term = term;
            self.write_record(context, &Record::Term(term));
            self.storage.term_batch_number = self.storage.last_batch_number;
        }
    }

    /// Writes the entries after `written_index`, and returns whether there were any.
    pub(super) fn write_entries(&mut self, context: &mut Context<M>) -> bool {
        let first_index = self.storage.written_index;
        while self.storage.written_index < self.log.get_last().index
            && let Some(previous) = self.log.get_position(self.storage.written_index)
        {
            let entries = self.log.copy_batch_after(previous.index);
            self.storage.written_index += entries.len() as u64;
            let commit_index = self.commit.index;
            self.storage.written_commit_index = commit_index.min(self.storage.written_index);
            self.write_record(context, &Record::Entries { previous, entries, commit_index });
        }
        self.storage.written_index > first_index
    }

    /// Writes the commit index, unless a record of entries has it. Without it, a forced recovery
    /// after a crash would give the last commands new ids: `minority_suffix.rs`.
    pub(super) fn write_commit(&mut self, context: &mut Context<M>) {
        if (self.storage.written_commit_index + 1..=self.storage.written_index)
            .contains(&self.commit.index)
        {
            self.storage.written_commit_index = self.commit.index;
            context.disk.append_lazily(self.group, &Record::Commit(self.commit));
        }
    }

    /// Precedes the commit up to `index`, if that acknowledges a proposal. The record of
    /// [`Self::write_commit`] follows up to 2 s later, and a crash before then would change its id.
    pub(super) fn announce_commit(&self, context: &mut Context<M>, index: u64) {
        if self.proposals.front().is_some_and(|first| first.index <= index)
            && let Some(position) = self.log.get_position(index)
        {
            let record =
                LogRecord { group: self.group, payload: Record::Commit(position).encode() };
            context.emit(Event::Committing { record });
        }
    }

    /// Records that this replica leads its term, before the entries of that term.
    pub(super) fn write_lease(&mut self, context: &mut Context<M>) {
        self.storage.led_term = self.term;
        context.disk.append_lazily(self.group, &Record::Lease(self.term));
    }

    /// Gives the replica the empty state at `position`, in memory and on disk.
    pub(super) fn initialize_state(
        &mut self,
        context: &mut Context<M>,
        position: Position,
        membership: Membership,
    ) {
        let header = CheckpointHeader { position, membership };
        self.write_checkpoint_begin(context, Box::new(header.clone()));
        self.write_checkpoint_end(context);
        self.replace_state(header, M::new(self.group));
    }

    /// Discards the log, adopts `state` as the state at `header`, and returns the previous state.
    pub(super) fn replace_state(&mut self, header: CheckpointHeader, state: M) -> Option<M> {
        self.commit = header.position;
        self.storage.written_index = header.position.index;
        self.stored_on.clear();
        self.log = Log::new(header.position, header.membership);
        self.state.replace(state)
    }

    pub(super) fn take_checkpoint(&self) -> Option<(Box<CheckpointHeader>, Chunks)> {
        let chunks = self.state.as_ref()?.take_checkpoint();
        let membership = self.log.get_membership_at(self.commit.index).clone();
        Some((Box::new(CheckpointHeader { position: self.commit, membership }), chunks))
    }

    /// Begins a checkpoint on disk, which supersedes any incomplete one.
    pub(super) fn write_checkpoint_begin(
        &mut self,
        context: &mut Context<M>,
        header: Box<CheckpointHeader>,
    ) {
        self.storage.chunks = None;
        self.storage.partial_checkpoint_bytes = 0;
        context.disk.push(context.now, LogOperation::Mark(self.group));
        self.write_record(context, &Record::CheckpointBegin { term: self.term, header });
    }

    pub(super) fn write_checkpoint_end(&mut self, context: &mut Context<M>) {
        let size_bytes = self.storage.partial_checkpoint_bytes;
        self.write_record(context, &Record::CheckpointEnd { size_bytes });
        context.disk.push(context.now, LogOperation::TruncateToMark(self.group));
        self.storage.chunks = None;
        self.storage.checkpoint_bytes = size_bytes;
        self.storage.log_bytes = 0;
        self.storage.is_checkpoint_requested = false;
    }

    pub(crate) fn request_checkpoint(&mut self) {
        self.storage.is_checkpoint_requested = true;
    }

    /// A group that has grown since its last checkpoint, or has none, is estimated from its log.
    pub(crate) fn estimate_state_bytes(&self) -> u64 {
        self.storage.checkpoint_bytes.max(self.storage.log_bytes / LOG_TO_CHECKPOINT_RATIO)
    }

    fn needs_checkpoint(&self, context: &Context<M>) -> bool {
        let storage = &self.storage;
        let interval_bytes = context
            .config
            .checkpoint_interval_bytes
            .max(LOG_TO_CHECKPOINT_RATIO * storage.checkpoint_bytes);
        (storage.is_checkpoint_requested || storage.log_bytes > interval_bytes)
            && self.state.is_some()
            && self.installation.is_none()
    }

    pub(super) fn schedule_checkpoint(&mut self, context: &mut Context<M>) {
        if !self.storage.is_queued && self.needs_checkpoint(context) {
            self.storage.is_queued = true;
            context.checkpoint_writer.enqueue(self.group);
        }
    }

    /// Writes and returns the next chunk of a local checkpoint, or ends it and returns `None`.
    pub(crate) fn write_next_chunk(&mut self, context: &mut Context<M>) -> Option<Bytes> {
        if self.storage.chunks.is_none()
            && self.needs_checkpoint(context)
            && let Some((header, chunks)) = self.take_checkpoint()
        {
            self.write_checkpoint_begin(context, header);
            self.storage.chunks = Some(chunks);
            // The records of the uncommitted entries precede the mark, and will be discarded.
            self.storage.written_index = self.commit.index;
            self.write_entries(context);
            self.write_minority_suffix(context);
            if self.storage.led_term == self.log.get_last().term {
                self.write_record(context, &Record::Lease(self.storage.led_term));
            }
        }
        match self.storage.chunks.as_mut().map(Iterator::next) {
            Some(Some(chunk)) => {
                self.write_record(context, &Record::CheckpointChunk(chunk.clone()));
                return Some(chunk);
            }
            Some(None) => self.write_checkpoint_end(context),
            None => {}
        }
        self.storage.is_queued = false;
        None
    }
}
