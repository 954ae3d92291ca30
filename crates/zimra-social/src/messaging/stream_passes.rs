//! [`StreamPass`]: which changes an event stream has yet to deliver, if its cursor cannot say that.
//!
//! A pass goes once through the change log and skips a fixed set of cells. So the number of a stored
//! pass and one position describe every step of it. A stream starts another pass when that set changes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, codec};

use super::Change;
use super::commands::StorePass;
use crate::streams::{Body, Record, StreamKey};
use crate::{CellClock, CellState};

/// One record of a [`StreamKey::Passes`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamPass {
    /// Earlier passes have delivered the changes up to this position, except as below.
    last_position: u64,
    /// For each cell that this pass catches up with, the position from which its changes are undelivered.
    first_positions: BTreeMap<CellId, u64>,
    /// The first undelivered change of each cell that this pass skips.
    pub deferred: Vec<Change>,
}

impl StreamPass {
    /// Returns the position after which the pass starts.
    pub fn get_start(&self) -> u64 {
        self.first_positions.values().min().map_or(self.last_position, |it| it.saturating_sub(1))
    }

    /// Returns whether the pass delivers `change`.
    pub fn contains_change(&self, change: &Change) -> bool {
        let cell = change.conversation.get_home_cell();
        let first_position = self.first_positions.get(&cell);
        self.deferred.iter().all(|first| first.conversation.get_home_cell() != cell)
            && (change.position > self.last_position
                || first_position.is_some_and(|&first| first <= change.position))
    }

    /// Returns whether exactly the changes up to `position` are delivered once the pass is there.
    pub fn is_complete(&self, position: u64) -> bool {
        self.deferred.is_empty() && position >= self.last_position
    }

    /// Returns the pass that follows if this one ends at `position`. `first_changes` has the first
    /// undelivered change of some cells, including all that this pass skips. The result skips those of
    /// them that are `is_deferred`.
    pub fn build_next(
        &self,
        position: u64,
        first_changes: impl Iterator<Item = Change>,
        is_deferred: impl Fn(Change) -> bool,
    ) -> Self {
        let (mut first_positions, mut deferred) = (self.first_positions.clone(), Vec::new());
        first_positions.values_mut().for_each(|first| *first = (position + 1).max(*first));
        for change in first_changes {
            let cell = change.conversation.get_home_cell();
            if is_deferred(change) {
                first_positions.remove(&cell);
                deferred.push(change);
            } else {
                first_positions.insert(cell, change.position);
            }
        }
        let last_position = self.last_position.max(position);
        first_positions.retain(|_, first| *first <= last_position);
        Self { last_position, first_positions, deferred }
    }
}

/// The streams of an account usually need the same pass, and then share its record.
pub(super) fn store_pass(state: &mut CellState, StorePass { index, pass }: StorePass) -> u64 {
    let sender = AccountKey { cell: state.cell, index };
    let (stream, payload) = (StreamKey::Passes(sender), codec::encode(&pass));
    let stored_number = (state.streams.list_tail_records(stream, 1..=u64::MAX).rev())
        .find_map(|(number, record)| (record.get_payload() == Some(&payload)).then_some(number));
    stored_number.unwrap_or_else(|| {
        let (created_at, body) = (CellClock::UNUSED_WALL_TIME, Body::Payload(payload));
        state
            .streams
            .push_record(stream, &Record { sender, idempotency_key: None, created_at, body })
    })
}
