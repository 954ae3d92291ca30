//! Checks that each read of an account reflects everything that the account wrote or read, on any
//! device, before the read started. Feed contents have their own module.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use rustc_hash::FxHashMap;
use zimra_protocol::api::PeerPositions;
use zimra_protocol::{ConversationKey, ErrorCode};

use super::blocks::may_hide_request;
use super::pages::list_absent_ranges;
use super::{AccountHistory, Relations, Streams};
use crate::{
    AppendKind, Call, Content, ConversationRow, Operation, Reply, StreamKey, ViolationKind,
    Violations,
};

/// What an account knows, each fact with the operation that established it.
struct Knowledge<'a> {
    streams: &'a Streams,
    relations: &'a Relations,
    /// The highest known sequence number of each stream, among those that lists must show.
    last_sequences: BTreeMap<StreamKey, (u64, &'a Operation)>,
    read_positions: FxHashMap<ConversationKey, (u64, &'a Operation)>,
    /// The delivery position of each conversation's peer, and then its read position.
    peer_positions: FxHashMap<ConversationKey, [(u64, &'a Operation); 2]>,
    deletions: FxHashMap<(StreamKey, u64), &'a Operation>,
    history: &'a AccountHistory,
}

pub(super) fn check_monotonic_reads(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    violations: &mut Violations,
) {
    let mut knowledge = Knowledge {
        streams,
        relations,
        last_sequences: BTreeMap::new(),
        read_positions: FxHashMap::default(),
        peer_positions: FxHashMap::default(),
        deletions: FxHashMap::default(),
        history,
    };
    let mut by_end: Vec<_> = history.operations.iter().collect();
    by_end.sort_by_key(|operation| operation.end);
    let mut by_end = by_end.into_iter().peekable();
    for read in &history.operations {
        while let Some(earlier) =
            by_end.next_if(|earlier| history.own_timing.is_before(earlier.end, read.start))
        {
            knowledge.add_operation(earlier);
        }
        // An event may have left the server long before it arrived.
        if read.call != Call::ReceiveEvent {
            knowledge.check_read(read, violations);
        }
    }
}

impl<'a> Knowledge<'a> {
    fn add_operation(&mut self, operation: &'a Operation) {
        match (operation.call, &operation.reply) {
            (Call::Append { stream, kind, .. }, Reply::Appended { entry, .. })
                if kind != AppendKind::Reply =>
            {
                self.raise_last_sequence(stream, entry.sequence, operation);
                let read_sequence = match kind {
                    AppendKind::Plain => entry.sequence,
                    AppendKind::Queued(sequence) => sequence.min(entry.sequence),
                    _ => 0,
                };
                if let StreamKey::Conversation(conversation) = stream {
                    self.raise_read_position(conversation, read_sequence, operation);
                }
            }
            (_, &Reply::PositionEvent { conversation, positions }) => {
                self.raise_peer_positions(conversation, positions, operation);
            }
            (Call::Delete { stream, sequence }, Reply::Done) => {
                self.deletions.insert((stream, sequence), operation);
            }
            (Call::GetPost(post), Reply::Failed(ErrorCode::NotFound)) => {
                let (stream, sequence) = (StreamKey::Posts(post.author), post.sequence.into());
                if self.streams.get(stream).get_deletion_time(sequence).is_some()
                    && self.relations.has_full_view(operation.account, stream)
                {
                    self.deletions.insert((stream, sequence), operation);
                }
            }
            (_, &Reply::DeleteEvent { conversation, sequence }) => {
                self.deletions.insert((StreamKey::Conversation(conversation), sequence), operation);
            }
            (Call::MarkRead { conversation, sequence }, Reply::Done) => {
                // A position beyond the last message may be clamped to it.
                let last = self.last_sequences.get(&StreamKey::Conversation(conversation));
                let sequence = sequence.min(last.map_or(0, |(last_sequence, _)| *last_sequence));
                self.raise_read_position(conversation, sequence, operation);
            }
            (_, &Reply::ReadEvent { conversation, sequence }) => {
                self.raise_read_position(conversation, sequence, operation);
            }
            (_, Reply::Conversations { rows, .. }) => {
                for row in rows {
                    let stream = StreamKey::Conversation(row.conversation);
                    self.raise_last_sequence(stream, row.last_sequence, operation);
                    self.raise_read_position(row.conversation, row.read_sequence, operation);
                    self.raise_peer_positions(row.conversation, row.peer_positions, operation);
                }
            }
            (_, Reply::Feed { .. }) => return,
            _ => {}
        }
        operation.visit_entries(|stream, entry| {
            self.raise_last_sequence(stream, entry.sequence, operation);
            if entry.content == Content::Deleted {
                self.deletions.insert((stream, entry.sequence), operation);
            }
        });
    }

    fn raise_last_sequence(&mut self, stream: StreamKey, sequence: u64, source: &'a Operation) {
        let may_be_omitted = matches!(stream, StreamKey::Posts(_))
            && self.streams.get(stream).get_deletion_time(sequence).is_some();
        if sequence > 0 && !may_be_omitted && self.relations.has_full_view(source.account, stream) {
            let known = self.last_sequences.entry(stream).or_insert((sequence, source));
            raise_bound(known, sequence, source);
        }
    }

    fn raise_read_position(&mut self, key: ConversationKey, sequence: u64, source: &'a Operation) {
        raise_bound(self.read_positions.entry(key).or_insert((sequence, source)), sequence, source);
    }

    fn raise_peer_positions(
        &mut self,
        key: ConversationKey,
        positions: PeerPositions,
        source: &'a Operation,
    ) {
        if positions != PeerPositions::default() {
            let [delivered, read] = self.peer_positions.entry(key).or_insert([(0, source); 2]);
            raise_bound(delivered, positions.delivered_sequence, source);
            raise_bound(read, positions.read_sequence, source);
        }
    }

    /// Returns the operation that showed that the entry `sequence` is deleted, or the message that it edits.
    fn find_deletion(&self, stream: StreamKey, sequence: u64) -> Option<&'a Operation> {
        let deletion = self.deletions.get(&(stream, sequence)).or_else(|| {
            let AppendKind::Edit(target) = self.streams.get(stream).get_entry(sequence)?.kind
            else {
                return None;
            };
            self.deletions.get(&(stream, target))
        });
        deletion.copied()
    }

    fn check_read(&self, read: &Operation, violations: &mut Violations) {
        if let Some((stream, absent_ranges)) = list_absent_ranges(read) {
            for range in absent_ranges {
                self.check_absent_range(stream, range, read, violations);
            }
        }
        if let Reply::Conversations { rows, has_more } = &read.reply {
            rows.iter().for_each(|row| self.check_row(row, read, violations));
            if !has_more && read.call == (Call::ListConversations { is_first_page: true }) {
                self.check_complete_list(rows, read, violations);
            }
        }
        if !self.deletions.is_empty() {
            read.visit_entries(|stream, entry| {
                if entry.content != Content::Deleted
                    && let Some(source) = self.find_deletion(stream, entry.sequence)
                {
                    let description = format_args!("{entry} of {stream} had been deleted");
                    report_regression(source, read, description, violations);
                }
            });
        }
    }

    fn check_absent_range(
        &self,
        stream: StreamKey,
        absent_range: Range<u64>,
        read: &Operation,
        violations: &mut Violations,
    ) {
        if let Some((sequence, source)) = self.last_sequences.get(&stream)
            && absent_range.contains(sequence)
        {
            let description = format_args!("a read of {stream} lacks #{sequence}");
            report_regression(source, read, description, violations);
        }
    }

    fn check_row(&self, row: &ConversationRow, read: &Operation, violations: &mut Violations) {
        let stream = StreamKey::Conversation(row.conversation);
        let absent_range = row.last_sequence.saturating_add(1)..u64::MAX;
        self.check_absent_range(stream, absent_range, read, violations);
        let PeerPositions { delivered_sequence, read_sequence } = row.peer_positions;
        let known_positions = self.peer_positions.get(&row.conversation).into_iter().flatten();
        for (&(known, source), position) in known_positions.zip([delivered_sequence, read_sequence])
        {
            if position < known {
                let description = format_args!(
                    "a position of the peer in {stream} fell from {known} to {position}"
                );
                report_regression(source, read, description, violations);
            }
        }
        if let Some(&(position, source)) = self.read_positions.get(&row.conversation)
            && row.read_sequence < position
        {
            let description = format_args!(
                "the read position in {stream} fell from {position} to {}",
                row.read_sequence
            );
            report_regression(source, read, description, violations);
        }
    }

    fn check_complete_list(
        &self,
        rows: &[ConversationRow],
        read: &Operation,
        violations: &mut Violations,
    ) {
        for (stream, (_, source)) in &self.last_sequences {
            if let StreamKey::Conversation(conversation) = *stream
                && rows.iter().all(|row| row.conversation != conversation)
                && !may_hide_request(self.history, self.streams, self.relations, conversation, read)
            {
                let description = format_args!("the conversation list lacks {stream}");
                report_regression(source, read, description, violations);
            }
        }
    }
}

fn raise_bound<'a>(bound: &mut (u64, &'a Operation), value: u64, source: &'a Operation) {
    if value > bound.0 {
        *bound = (value, source);
    }
}

fn report_regression(
    source: &Operation,
    read: &Operation,
    description: fmt::Arguments<'_>,
    violations: &mut Violations,
) {
    use ViolationKind::{BackwardRead, UnreadOwnWrite};
    let kind = if source.call.is_write() { UnreadOwnWrite } else { BackwardRead };
    violations.push(kind, &[source, read], description);
}
