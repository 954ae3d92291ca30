//! [`Omissions`]: which notifications an account may have seen omitted, so that no outage brings one back.
//!
//! Safety argument: the account's cell commits an omission before a page reveals it, and the summary only grows.
//! A page that cannot check an item which the summary covers gets a retry signal.

use serde::{Deserialize, Serialize};
use zimra_protocol::CellId;
use zimra_protocol::hash::hash_integer;

use crate::{CellState, Rules};

/// A superset of an account's omitted notifications, of constant size.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Omissions {
    /// The newest of them.
    last_sequence: u64,
    /// One bit for the hash of each cell that has the post or the actor of one.
    cell_mask: u64,
}

impl Omissions {
    /// Returns the summary of the item `sequence`, whose post or actor is in `cell`.
    pub fn from_item(sequence: u64, cell: CellId) -> Self {
        let bit = hash_integer(cell.0.into()) % u64::from(u64::BITS);
        Self { last_sequence: sequence, cell_mask: 1 << bit }
    }

    /// Returns whether all items of `other` may be among these.
    pub fn covers(self, other: Self) -> bool {
        other.last_sequence <= self.last_sequence && other.cell_mask & !self.cell_mask == 0
    }

    /// Adds the items of `other`.
    pub fn merge(&mut self, other: Self) {
        self.last_sequence = self.last_sequence.max(other.last_sequence);
        self.cell_mask |= other.cell_mask;
    }
}

/// Adds to the [`Omissions`] of the account with this index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordOmissions(pub u32, pub Omissions);

pub(crate) fn record_omissions(state: &mut CellState, command: RecordOmissions) {
    if state.clock.get_rules() >= Rules::V0_7 {
        state.omitted_notifications.get_or_default(command.0).merge(command.1);
    }
}
