//! [`StandbyStore`]: the copies that a satellite keeps for other satellites' groups.
//!
//! Each is in memory and in the write-ahead log, with the records of a replica but under the group's
//! standby key, because the satellite may also have a replica or a tombstone of that group.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use zimra_protocol::admin::StandbyStatus;
use zimra_protocol::codec::DecodeError;
use zimra_protocol::{GroupId, LogOperation, LogRecord, MonotonicTime, SatelliteId, StateMachine};

use super::{Receipt, StandbyCheckpoint, StandbyContent, StandbyMessage, StandbyPolicy};
use crate::Event;
use crate::checkpoint::receive_part;
use crate::context::Context;
use crate::log::{Entry, Position};
use crate::message::{CheckpointHeader, GroupMessage, StreamMessage, StreamPart};
use crate::record::Record;

/// The first query goes to this many candidates, and later ones to all.
const FIRST_QUERY_CANDIDATE_COUNT: usize = 2;

struct Installation {
    stream_id: u64,
    next_sequence: u64,
    received_at: MonotonicTime,
    content: StandbyContent,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Rewrite {
    #[default]
    Idle,
    /// The driver is applying the entries.
    Compacting,
    /// The `CheckpointWriter` has made this many steps.
    Writing(usize),
}

#[derive(Default)]
struct StandbyCopy {
    content: Option<StandbyContent>,
    installation: Option<Installation>,
    rewrite: Rewrite,
    is_rewrite_requested: bool,
    last_batch_number: u64,
    /// When this process last compacted the copy.
    compacted_at: Option<MonotonicTime>,
    /// When a holder last continued the copy, or the process started.
    fed_at: MonotonicTime,
    /// When it last had every entry that its holder had committed.
    completed_at: Option<MonotonicTime>,
    /// Whether it has asked for its replacement since `fed_at`. Silence may be a lost frame, so it never backs off.
    has_queried: bool,
    queried_at: MonotonicTime,
}

impl StandbyCopy {
    fn get_position(&self) -> Option<Position> {
        self.content.as_ref().map(StandbyContent::get_position)
    }

    fn write_payload<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        key: GroupId,
        payload: Bytes,
    ) {
        context.disk.push(context.now, LogOperation::Append(LogRecord { group: key, payload }));
        self.last_batch_number = context.disk.get_newest_number();
    }

    fn write_checkpoint_begin<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        key: GroupId,
        header: Box<CheckpointHeader>,
    ) {
        context.disk.push(context.now, LogOperation::Mark(key));
        let record = Record::CheckpointBegin { term: header.position.term, header };
        self.write_payload(context, key, record.encode());
    }

    /// Completes the checkpoint of `content` on disk, and discards the records before it.
    fn write_checkpoint_end<M: StateMachine>(&mut self, context: &mut Context<M>, key: GroupId) {
        let Some(content) = self.content.clone() else { return };
        let size_bytes = content.checkpoint.count_bytes();
        for (_, record) in content.batches {
            self.write_payload(context, key, record);
        }
        self.write_payload(context, key, Record::CheckpointEnd { size_bytes }.encode());
        context.disk.push(context.now, LogOperation::TruncateToMark(key));
    }

    fn record_feeding(&mut self, now: MonotonicTime) {
        (self.fed_at, self.has_queried) = (now, false);
    }

    /// Appends those of `entries` that follow the copy. Returns whether it then ends with them.
    fn append_entries<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        key: GroupId,
        previous: Position,
        mut entries: Vec<Entry>,
    ) -> bool {
        let Some(own) = self.get_position() else { return false };
        let mut terms = std::iter::once(previous.term).chain(entries.iter().map(|it| it.term));
        let known_count = own.index.checked_sub(previous.index).map(|count| count as usize);
        let Some(known_count) = known_count.filter(|&count| terms.nth(count) == Some(own.term))
        else {
            return false;
        };
        self.record_feeding(context.now);
        entries.drain(..known_count);
        if let Some(term) = entries.last().map(|entry| entry.term) {
            let index = own.index + entries.len() as u64;
            self.content.iter_mut().for_each(|it| it.apply_memberships(&entries));
            let record = Record::Entries { previous: own, entries, commit_index: index }.encode();
            self.write_payload(context, key, record.clone());
            self.content
                .iter_mut()
                .for_each(|it| it.push_batch(Position { term, index }, record.clone()));
            self.installation = None;
        }
        self.start_due_rewrite(context, key);
        true
    }

    fn accept_part<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        key: GroupId,
        stream_id: u64,
        part: StreamPart,
    ) -> bool {
        match (part, &mut self.installation) {
            (StreamPart::Begin(header), installation) => {
                let installing = installation.as_ref().map(|it| it.content.get_position());
                let position = Some(header.position);
                if position <= self.get_position() || position < installing {
                    return false;
                }
                let content = StandbyContent::new((*header).clone());
                let received_at = context.now;
                self.installation =
                    Some(Installation { stream_id, next_sequence: 1, received_at, content });
                self.rewrite = Rewrite::Idle;
                self.write_checkpoint_begin(context, key, header);
            }
            (StreamPart::Chunk(chunk), Some(installation)) => {
                installation.next_sequence += 1;
                installation.content.checkpoint.chunks.push(chunk.clone());
                self.write_payload(context, key, Record::CheckpointChunk(chunk).encode());
            }
            (StreamPart::End, installation @ Some(_)) => {
                self.content = installation.take().map(|it| it.content);
                self.write_checkpoint_end(context, key);
                self.record_feeding(context.now);
            }
            (_, None) => return false,
        }
        true
    }

    /// Only a compaction removes deleted text, so a rewrite begins with one if there are entries.
    fn start_due_rewrite<M: StateMachine>(&mut self, context: &mut Context<M>, key: GroupId) {
        let age = self.compacted_at.map_or(Duration::MAX, |time| context.now - time);
        if let (Some(content), None, Rewrite::Idle) =
            (&self.content, &self.installation, self.rewrite)
            && (std::mem::take(&mut self.is_rewrite_requested) || content.is_compaction_due(age))
        {
            if content.batches.is_empty() {
                self.start_writing(context, key);
            } else {
                self.rewrite = Rewrite::Compacting;
                let (group, content) = (key.to_copied_group(), Box::new(content.clone()));
                context.emit(Event::CompactionRequired { group, content });
            }
        }
    }

    fn start_writing<M: StateMachine>(&mut self, context: &mut Context<M>, key: GroupId) {
        self.rewrite = Rewrite::Writing(0);
        context.checkpoint_writer.enqueue(key);
    }

    fn get_query_time(&self, policy: &StandbyPolicy) -> MonotonicTime {
        if self.has_queried {
            self.queried_at + policy.interval
        } else {
            self.fed_at + policy.get_stale_age()
        }
    }
}

/// The copies by their standby keys.
#[derive(Default)]
pub(crate) struct StandbyStore {
    copies: BTreeMap<GroupId, StandbyCopy>,
    swept_at: MonotonicTime,
    next_sweep_at: Option<MonotonicTime>,
}

impl StandbyStore {
    /// Adds the copy in the log records `payloads`.
    pub(crate) fn load_copy(
        &mut self,
        now: MonotonicTime,
        key: GroupId,
        payloads: Vec<Bytes>,
    ) -> Result<(), DecodeError> {
        let content = StandbyContent::from_records(payloads)?;
        self.copies.insert(key, StandbyCopy { content, fed_at: now, ..Default::default() });
        self.next_sweep_at = Some(now);
        Ok(())
    }

    pub(crate) fn get_content(&self, key: GroupId) -> Option<&StandbyContent> {
        self.copies.get(&key)?.content.as_ref()
    }

    pub(crate) fn list_copies(&self, now: MonotonicTime) -> impl Iterator<Item = StandbyStatus> {
        self.copies.iter().filter_map(move |(key, copy)| {
            let content = copy.content.as_ref()?;
            let Position { term, index } = content.get_position();
            Some(StandbyStatus {
                group: key.to_copied_group(),
                position: (term, index),
                voters: content.membership.list_satellites().to_vec(),
                age: copy.completed_at.map(|time| now - time),
                size_bytes: content.count_bytes(),
            })
        })
    }

    pub(crate) fn handle_message<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        key: GroupId,
        message: StandbyMessage,
    ) {
        let now = context.now;
        match (message, self.copies.get_mut(&key)) {
            (StandbyMessage::ReceiptRequest { id }, _) => {
                self.send_receipt(context, from, key, Some(id));
            }
            (StandbyMessage::Entries { previous, entries, is_complete }, Some(copy)) => {
                let is_continued = copy.append_entries(context, key, previous, entries);
                if is_continued && is_complete {
                    copy.completed_at = Some(now);
                }
            }
            (StandbyMessage::CopyQuery { position, fed_at }, Some(copy)) => {
                let stale_age = context.standby_policy.as_ref().map(StandbyPolicy::get_stale_age);
                if copy.completed_at.is_some_and(|time| Some(now - time) < stale_age)
                    && copy.get_position() >= Some(position)
                {
                    let message = GroupMessage::Standby(StandbyMessage::CopySuperseded { fed_at });
                    context.send_after_sync(copy.last_batch_number, from, key, message);
                }
            }
            (StandbyMessage::CopySuperseded { fed_at }, Some(copy))
                if fed_at == copy.fed_at && copy.installation.is_none() =>
            {
                self.remove_copy(context, key);
            }
            _ => {}
        }
    }

    fn send_receipt<M: StateMachine>(
        &self,
        context: &mut Context<M>,
        to: SatelliteId,
        key: GroupId,
        id: Option<u64>,
    ) {
        let copy = self.copies.get(&key);
        let installation = copy.and_then(|copy| copy.installation.as_ref());
        // The stream of a holder that has crashed must not make its successor wait.
        let timeout = 3 * context.config.election_timeout;
        let installation = installation.filter(|it| context.now - it.received_at < timeout);
        let receipt = Receipt {
            id,
            position: copy.and_then(StandbyCopy::get_position),
            installing: installation.map(|it| it.content.get_position()),
            is_accepting_replicas: context.is_accepting_replicas && !context.is_disk_stalled(),
        };
        let message = GroupMessage::Standby(StandbyMessage::Receipt(receipt));
        context.send_after_sync(copy.map_or(0, |it| it.last_batch_number), to, key, message);
    }

    pub(crate) fn handle_stream_message<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        from: SatelliteId,
        key: GroupId,
        message: StreamMessage,
    ) {
        let (copy, stream_id) = (self.copies.entry(key).or_default(), message.stream_id);
        let installation = copy.installation.as_mut().filter(|it| it.stream_id == stream_id);
        let expected_sequence = installation.map_or(0, |installation| {
            installation.received_at = context.now;
            installation.next_sequence
        });
        let outcome = receive_part(message, expected_sequence, |part| {
            copy.accept_part(context, key, stream_id, part)
        });
        let response = GroupMessage::StreamResponse { stream_id, outcome };
        context.send_after_sync(copy.last_batch_number, from, key, response);
        if expected_sequence > 0 && copy.installation.is_none() {
            self.send_receipt(context, from, key, None);
        }
        self.next_sweep_at.get_or_insert(context.now);
    }

    fn remove_copy<M: StateMachine>(&mut self, context: &mut Context<M>, key: GroupId) {
        self.copies.remove(&key);
        context.disk.push(context.now, LogOperation::Mark(key));
        context.disk.push(context.now, LogOperation::TruncateToMark(key));
    }

    pub(crate) fn request_rewrite<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        key: GroupId,
    ) {
        if let Some(copy) = self.copies.get_mut(&key) {
            copy.is_rewrite_requested = true;
            copy.start_due_rewrite(context, key);
        }
    }

    pub(crate) fn finish_compaction<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        key: GroupId,
        checkpoint: Option<StandbyCheckpoint>,
    ) {
        let Some(copy) = self.copies.get_mut(&key) else { return };
        if let (Rewrite::Compacting, Some(content)) = (copy.rewrite, &mut copy.content) {
            (copy.rewrite, copy.compacted_at) = (Rewrite::Idle, Some(context.now));
            if checkpoint.is_some_and(|checkpoint| content.replace_checkpoint(checkpoint)) {
                copy.start_writing(context, key);
            }
        }
    }

    /// Writes and returns the next chunk of a rewrite, or ends it and returns `None`.
    pub(crate) fn write_next_chunk<M: StateMachine>(
        &mut self,
        context: &mut Context<M>,
        key: GroupId,
    ) -> Option<Bytes> {
        let copy = self.copies.get_mut(&key)?;
        let Rewrite::Writing(index) = copy.rewrite else { return None };
        let checkpoint = &copy.content.as_ref()?.checkpoint;
        let chunk = checkpoint.chunks.get(index).cloned();
        if index == 0 {
            copy.write_checkpoint_begin(context, key, Box::new(checkpoint.header.clone()));
        }
        if let Some(chunk) = &chunk {
            copy.write_payload(context, key, Record::CheckpointChunk(chunk.clone()).encode());
            copy.rewrite = Rewrite::Writing(index + 1);
        } else {
            copy.write_checkpoint_end(context, key);
            copy.rewrite = Rewrite::Idle;
            copy.start_due_rewrite(context, key);
        }
        chunk
    }

    pub(crate) fn get_deadline(&self) -> Option<MonotonicTime> {
        self.next_sweep_at
    }

    /// Ends silent streams, and asks whether the copies that are no longer fed have been replaced. It
    /// runs early in turns that happen anyway, so that a standby whose copies are fed needs no timer.
    pub(crate) fn sweep_copies<M: StateMachine>(&mut self, context: &mut Context<M>) {
        let (Some(deadline), now) = (self.next_sweep_at, context.now) else { return };
        let Some(policy) = &context.standby_policy else { return self.next_sweep_at = None };
        if now < deadline && now - self.swept_at < policy.interval / 3 {
            return;
        }
        let mut empty_keys = Vec::new();
        for (&key, copy) in &mut self.copies {
            copy.installation.take_if(|it| now - it.received_at >= context.config.orphan_timeout);
            match copy.get_position() {
                None if copy.installation.is_none() => empty_keys.push(key),
                _ if now < copy.get_query_time(policy) => {}
                position => {
                    let mut candidates = (policy.list_candidates)(key.to_copied_group(), 0);
                    candidates.retain(|candidate| *candidate != context.satellite);
                    if !copy.has_queried {
                        candidates.truncate(FIRST_QUERY_CANDIDATE_COUNT);
                    }
                    for (to, position) in position.iter().flat_map(|position| {
                        candidates.iter().map(move |candidate| (*candidate, *position))
                    }) {
                        let query = StandbyMessage::CopyQuery { position, fed_at: copy.fed_at };
                        context.outbox.send_to_group(to, key, GroupMessage::Standby(query));
                    }
                    (copy.has_queried, copy.queried_at) = (true, now);
                }
            }
        }
        self.swept_at = now;
        let next_query_at = self.copies.values().map(|copy| copy.get_query_time(policy)).min();
        self.next_sweep_at = next_query_at.map(|time| time.max(now + policy.interval / 8));
        empty_keys.into_iter().for_each(|key| self.remove_copy(context, key));
    }
}
