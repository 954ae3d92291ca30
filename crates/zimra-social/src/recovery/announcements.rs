//! Makes a recovered cell and the other cells agree again.
//!
//! The recovered cell has lost notices that others have delivered, and others keep notices of writes
//! that it has lost. It cannot know which cells those are, so it tells all of them. Each then sends
//! its state again, and asks for or drops its copies of the recovered cell's.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::CellId;

use crate::checkpoint::checkpoint_fields;
use crate::outbox::Topic;
use crate::{CellState, Effects, Table, accounts, messaging, publishing};

/// The recoveries that a cell has acted on.
#[derive(Default)]
pub struct Announcements {
    /// Their number for each recovered cell, including this one.
    recovery_counts: Table<CellId, u8>,
}

checkpoint_fields!(Announcements { recovery_counts });

impl Announcements {
    fn is_new(&self, RecoveryNotice { cell, recovery_count }: RecoveryNotice) -> bool {
        recovery_count > self.recovery_counts.get(&cell).copied().unwrap_or(0)
    }

    /// Returns whether `notice` was new.
    fn record_notice(&mut self, notice: RecoveryNotice) -> bool {
        let is_new = self.is_new(notice);
        if is_new {
            self.recovery_counts.insert(notice.cell, notice.recovery_count);
        }
        is_new
    }
}

/// Tells another cell of a cell's forced recoveries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecoveryNotice {
    cell: CellId,
    recovery_count: u8,
}

impl RecoveryNotice {
    /// Returns the notice of the cell of `state`.
    pub fn from_state(state: &CellState) -> Self {
        Self { cell: state.cell, recovery_count: state.streams.gaps.count_recoveries() }
    }
}

impl CellState {
    /// Returns whether the holder must propose an [`AnnounceRecovery`].
    pub fn has_unannounced_recovery(&self) -> bool {
        self.announcements.is_new(RecoveryNotice::from_state(self))
    }
}

/// Announces the last recovery to these cells, which are all that exist. A repeat does nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnounceRecovery(pub Vec<CellId>);

pub(super) fn announce_recovery(state: &mut CellState, AnnounceRecovery(cells): AnnounceRecovery) {
    if state.announcements.record_notice(RecoveryNotice::from_state(state)) {
        let own_cell = state.cell;
        publishing::supersede_lost_heads(state);
        publishing::query_follower_counts(state, |cell| cell != own_cell);
        publish_notices(state, cells.into_iter().filter(|&cell| cell != own_cell));
    }
}

/// It visits the whole state once for all new `notices`.
pub(crate) fn apply_notices(
    state: &mut CellState,
    mut notices: Vec<RecoveryNotice>,
    effects: &mut Effects,
) {
    notices.retain(|&notice| state.announcements.record_notice(notice));
    if notices.is_empty() {
        return;
    }
    let cells = BTreeSet::from_iter(notices.iter().map(|notice| notice.cell));
    accounts::restart_erasures(state, |cell| cells.contains(&cell), effects);
    publishing::reconcile_with_cells(state, &cells);
    messaging::reconcile_with_cells(state, &cells);
    if !state.streams.gaps.is_empty() {
        // Those cells may have lost this one's announcement.
        publish_notices(state, cells.into_iter());
    }
}

fn publish_notices(state: &mut CellState, destinations: impl Iterator<Item = CellId>) {
    destinations.for_each(|cell| state.outbox.publish_topic(Topic::Recovery(cell), 0));
}
