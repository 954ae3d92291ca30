//! [`StreamPass`]: which changes an event stream has yet to deliver, if its cursor cannot say that.
//!
//! A pass goes once through the change log, and skips a fixed set of unreachable cells and of
//! conversations that yield to the others. So the number of a stored pass and one position describe
//! every step of it. A stream starts another pass when that set changes.
//!
//! Each conversation has one position from which its changes are undelivered, and a pass delivers
//! either all of those or none. So no sequence of passes reorders, repeats or omits any of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey, codec};

use super::Change;
use super::commands::{StorePass, StorePassV2};
use crate::streams::{Body, Record, StreamKey};
use crate::{CellClock, CellState};

/// Starts the record of a [`StreamPass`]. That of a [`StreamPassV1`] starts with a position.
const RECORD_TAG: u64 = u64::MAX;

/// One record of a [`StreamKey::Passes`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamPass {
    /// Earlier passes have delivered the changes up to this position, except as below.
    last_position: u64,
    /// For some cells, including the skipped ones, the position from which their changes are undelivered.
    cell_positions: BTreeMap<CellId, u64>,
    /// The same for some conversations, including the skipped ones. It overrides that of their cell.
    conversation_positions: BTreeMap<ConversationKey, u64>,
    /// An undelivered change of each cell that this pass skips.
    pub deferred: Vec<Change>,
    /// The conversations that this pass skips.
    yielding: BTreeSet<ConversationKey>,
    /// The position at which those continue, if there are any.
    round_end: Option<u64>,
}

/// The record that version 0.5.0 stored. Cursors of any age name one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StreamPassV1 {
    last_position: u64,
    /// Has no entry for a skipped cell.
    first_positions: BTreeMap<CellId, u64>,
    /// The first undelivered change of each skipped cell.
    deferred: Vec<Change>,
}

impl From<StreamPassV1> for StreamPass {
    fn from(StreamPassV1 { last_position, first_positions, deferred }: StreamPassV1) -> Self {
        let mut cell_positions = first_positions;
        cell_positions.extend(deferred.iter().map(|it| (it.get_cell(), it.position)));
        Self { last_position, cell_positions, deferred, ..Self::default() }
    }
}

impl StreamPass {
    /// Describes a stream that has delivered the changes up to `last_position`, except those of some
    /// cells from their `first_changes` on.
    pub fn new(last_position: u64, first_changes: impl Iterator<Item = Change>) -> Self {
        let cell_positions = first_changes.map(|it| (it.get_cell(), it.position)).collect();
        Self { last_position, cell_positions, ..Self::default() }
    }

    /// Decodes the `payload` of a record of any version.
    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        match codec::decode(payload) {
            Ok((RECORD_TAG, pass)) => Some(pass),
            _ => codec::decode::<StreamPassV1>(payload).ok().map(Self::from),
        }
    }

    /// Returns the position after which the pass starts.
    pub fn get_start(&self) -> u64 {
        let cells = self.cell_positions.iter().filter(|(cell, _)| !self.skips_cell(**cell));
        let conversations =
            self.conversation_positions.iter().filter(|(it, _)| !self.skips_conversation(**it));
        let positions = cells.map(|(_, first)| first).chain(conversations.map(|(_, first)| first));
        positions.map(|first| first.saturating_sub(1)).fold(self.last_position, u64::min)
    }

    /// Returns the position beyond which the pass does not go, if conversations yield.
    pub fn get_round_end(&self) -> Option<u64> {
        self.round_end
    }

    /// Returns the position up to which every change is delivered once the pass is at `position`.
    pub fn get_complete_position(&self, position: u64) -> u64 {
        let next = self.clone().advance_to(position);
        let positions = next.cell_positions.values().chain(next.conversation_positions.values());
        positions.map(|first| first.saturating_sub(1)).fold(position, u64::min)
    }

    /// Returns whether the pass delivers the change of `conversation` at `position`.
    pub fn contains_change(&self, conversation: ConversationKey, position: u64) -> bool {
        !self.skips_conversation(conversation) && position >= self.get_first_position(conversation)
    }

    /// Returns whether exactly the changes up to `position` are delivered once the pass is there.
    pub fn is_complete(&self, position: u64) -> bool {
        self.deferred.is_empty() && self.yielding.is_empty() && position >= self.last_position
    }

    /// Returns the pass that continues this one from `position`, and skips the same.
    pub fn advance_to(mut self, position: u64) -> Self {
        let mut conversations = std::mem::take(&mut self.conversation_positions);
        let mut cells = std::mem::take(&mut self.cell_positions);
        let advance = |first: &mut u64| *first = (position + 1).max(*first);
        self.last_position = self.last_position.max(position);
        cells.retain(|&cell, first| {
            self.skips_cell(cell) || {
                advance(first);
                *first <= self.last_position
            }
        });
        self.cell_positions = cells;
        conversations.retain(|&conversation, first| {
            self.skips_conversation(conversation) || {
                advance(first);
                *first != self.get_first_position(conversation)
            }
        });
        Self { conversation_positions: conversations, ..self }
    }

    /// Skips exactly the cells of `deferred`, each of which is the first change that the pass has of its cell.
    pub fn defer_cells(mut self, deferred: Vec<Change>) -> Self {
        for change in &deferred {
            let first = self.cell_positions.entry(change.get_cell());
            let first = first.or_insert(self.last_position + 1);
            *first = change.position.max(*first);
        }
        Self { deferred, ..self }
    }

    /// Also skips `conversations` until the round ends. A round that starts here ends at `round_end`.
    pub fn yield_conversations(
        mut self,
        conversations: &[ConversationKey],
        round_end: u64,
    ) -> Self {
        for &conversation in conversations {
            self.conversation_positions.insert(conversation, self.get_first_position(conversation));
            self.yielding.insert(conversation);
        }
        Self { round_end: self.round_end.or(Some(round_end)), ..self }
    }

    /// Stops skipping conversations.
    pub fn end_round(self) -> Self {
        Self { yielding: BTreeSet::new(), round_end: None, ..self }
    }

    fn get_first_position(&self, conversation: ConversationKey) -> u64 {
        let first = (self.conversation_positions.get(&conversation))
            .or_else(|| self.cell_positions.get(&conversation.get_home_cell()));
        first.copied().unwrap_or(self.last_position + 1)
    }

    fn skips_cell(&self, cell: CellId) -> bool {
        self.deferred.iter().any(|change| change.get_cell() == cell)
    }

    fn skips_conversation(&self, conversation: ConversationKey) -> bool {
        self.yielding.contains(&conversation) || self.skips_cell(conversation.get_home_cell())
    }
}

pub(super) fn store_pass(state: &mut CellState, StorePassV2 { index, pass }: StorePassV2) -> u64 {
    store_payload(state, index, codec::encode(&(RECORD_TAG, pass)))
}

pub(super) fn store_pass_v1(state: &mut CellState, StorePass { index, pass }: StorePass) -> u64 {
    store_payload(state, index, codec::encode(&pass))
}

/// The streams of an account usually need the same pass, and then share its record.
fn store_payload(state: &mut CellState, index: u32, payload: bytes::Bytes) -> u64 {
    let sender = AccountKey { cell: state.cell, index };
    let stream = StreamKey::Passes(sender);
    let stored_number = (state.streams.list_tail_records(stream, 1..=u64::MAX).rev())
        .find_map(|(number, record)| (record.get_payload() == Some(&payload)).then_some(number));
    stored_number.unwrap_or_else(|| {
        let (created_at, body) = (CellClock::UNUSED_WALL_TIME, Body::Payload(payload));
        state
            .streams
            .push_record(stream, &Record { sender, idempotency_key: None, created_at, body })
    })
}

#[cfg(test)]
mod tests {
    use zimra_protocol::hash::hash_integer;

    use super::*;
    use crate::messaging::ChangeKind;

    fn create_change(position: u64, number: u32) -> Change {
        let creator = AccountKey { cell: CellId(number % 3), index: 0 };
        let conversation = ConversationKey::Group { creator, number };
        Change { position, conversation, kind: ChangeKind::Message, sequence: position }
    }

    #[test]
    fn record_of_0_5_0_keeps_its_meaning() {
        // Cell 0 is delivered up to 9, cell 1 catches up from 4 on, and cell 2 is skipped from 2 on.
        let first_positions = BTreeMap::from([(CellId(1), 4)]);
        let old =
            StreamPassV1 { last_position: 9, first_positions, deferred: vec![create_change(2, 2)] };
        let pass = StreamPass::from_payload(&codec::encode(&old)).unwrap();
        let find_first = |pass: &StreamPass, number| {
            (1..20).find(|&it| pass.contains_change(create_change(it, number).conversation, it))
        };
        assert_eq!((pass.get_start(), pass.get_complete_position(6)), (3, 1));
        assert_eq!([0, 1, 2].map(|it| find_first(&pass, it)), [Some(10), Some(4), None]);
        let next = pass.advance_to(6).defer_cells(Vec::new());
        assert_eq!([0, 1, 2].map(|it| find_first(&next, it)), [Some(10), Some(7), Some(2)]);
    }

    #[test]
    fn any_sequence_of_passes_delivers_each_conversation_once_and_in_order() {
        for seed in 0..500 {
            let mut numbers = (seed << 32..).map(hash_integer);
            let mut draw = |bound| numbers.next().unwrap() % bound;
            let log = Vec::from_iter((1..=200).map(|it| create_change(it, draw(7) as u32)));
            let (mut pass, mut delivered) = (StreamPass::default(), Vec::<Change>::new());
            for step in 0..=40 {
                let start = pass.get_start();
                let end = if step == 40 { 200 } else { (start + draw(40)).min(200) };
                let select = |pass: &StreamPass, positions: std::ops::Range<u64>| {
                    let changes = &log[positions.start as usize..positions.end as usize];
                    let is_selected =
                        |it: &Change| pass.contains_change(it.conversation, it.position);
                    Vec::from_iter(changes.iter().copied().filter(is_selected))
                };
                delivered.extend(select(&pass, start..end));
                let complete = &log[..pass.get_complete_position(end) as usize];
                assert!(complete.iter().all(|it| delivered.contains(it)), "seed {seed}");
                pass = pass.advance_to(end);
                let (mut deferred, cell) = (pass.deferred.clone(), CellId(draw(3) as u32));
                pass = match draw(4) {
                    _ if step >= 39 => pass.end_round().defer_cells(Vec::new()),
                    0 => pass.yield_conversations(&[log[draw(200) as usize].conversation], 200),
                    1 => pass.end_round(),
                    _ => {
                        let first =
                            select(&pass, end..200).into_iter().find(|it| it.get_cell() == cell);
                        deferred.retain(|it| it.get_cell() != cell);
                        deferred.extend(first);
                        pass.defer_cells(deferred)
                    }
                };
            }
            let mut expected = log;
            for changes in [&mut delivered, &mut expected] {
                changes.sort_by_key(|it| it.conversation);
            }
            assert_eq!(delivered, expected, "seed {seed}");
        }
    }
}
