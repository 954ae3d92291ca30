//! Makes a recovered cell and the other cells agree again.
//!
//! The recovered cell has lost notices that others have delivered, and others keep notices of writes
//! that it has lost. It cannot know which cells those are, so it tells all of them. Each then sends
//! its state again, and asks for or drops its copies of the recovered cell's. The loss of archive
//! batches is announced alike, because it changes records without a notice.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zimra_protocol::CellId;

use crate::checkpoint::checkpoint_fields;
use crate::outbox::Topic;
use crate::{CellState, Effects, Rules, Table, accounts, messaging, publishing};

/// A forced recovery can lower the second count, so the first orders them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct RecoveryCounts {
    forced_recovery_count: u8,
    archive_mismatch_count: u32,
}

/// The recoveries that a cell has acted on.
#[derive(Default)]
pub struct Announcements {
    /// Their number for each recovered cell, including this one.
    recovery_counts: Table<CellId, RecoveryCounts>,
}

checkpoint_fields!(Announcements { recovery_counts });

impl Announcements {
    fn get_counts(&self, cell: CellId) -> RecoveryCounts {
        self.recovery_counts.get(&cell).copied().unwrap_or_default()
    }

    /// Returns whether the cell has yet to act on `notice`.
    pub fn is_new(&self, notice: RecoveryNotice) -> bool {
        notice.counts > self.get_counts(notice.cell)
    }

    /// Returns whether `notice` was new.
    pub(super) fn record_notice(&mut self, notice: RecoveryNotice) -> bool {
        let is_new = self.is_new(notice);
        if is_new {
            self.recovery_counts.insert(notice.cell, notice.counts);
        }
        is_new
    }
}

/// Tells another cell of the recoveries of a cell and its archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecoveryNotice {
    cell: CellId,
    counts: RecoveryCounts,
}

impl RecoveryNotice {
    /// Returns the notice of the cell of `state`.
    pub fn from_state(state: &CellState) -> Self {
        let counts = RecoveryCounts {
            forced_recovery_count: state.streams.gaps.count_recoveries(),
            archive_mismatch_count: state.archive_mismatch_count.unwrap_or(0),
        };
        Self { cell: state.cell, counts }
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

pub(super) fn announce_recovery(
    state: &mut CellState,
    AnnounceRecovery(cells): AnnounceRecovery,
    effects: &mut Effects,
) {
    let (own_cell, notice) = (state.cell, RecoveryNotice::from_state(state));
    let previous = state.announcements.get_counts(own_cell);
    if state.clock.get_rules() >= Rules::V0_5 && state.announcements.record_notice(notice) {
        if notice.counts.archive_mismatch_count > previous.archive_mismatch_count {
            accounts::restart_erasures(state, |cell| cell == own_cell, effects);
            messaging::reset_rows(state, |cell| cell == own_cell);
        }
        messaging::publish_suspensions(state);
        publishing::supersede_lost_heads(state);
        publishing::query_follower_counts(state, |cell| cell != own_cell);
        crate::file_effects::reconcile_with_cells(state, &BTreeSet::from([own_cell]));
        publish_notices(state, cells.into_iter().filter(|&cell| cell != own_cell));
    }
}

/// Records that archived records may differ from what this cell and others have derived from them.
pub(super) fn record_archive_mismatch(state: &mut CellState) {
    *state.archive_mismatch_count.get_or_insert(0) += 1;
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
    let counts = notices.iter().map(|it| (it.cell, it.counts.forced_recovery_count));
    let counts = BTreeMap::from_iter(counts);
    messaging::forget_suspensions(state, |cell, count| {
        counts.get(&cell).is_some_and(|it| count < *it)
    });
    messaging::reconcile_with_cells(state, &cells);
    crate::file_effects::reconcile_with_cells(state, &cells);
    if RecoveryNotice::from_state(state).counts != RecoveryCounts::default() {
        // Those cells may have lost this one's announcement.
        publish_notices(state, cells.into_iter());
    }
}

fn publish_notices(state: &mut CellState, destinations: impl Iterator<Item = CellId>) {
    destinations.for_each(|cell| state.outbox.publish_topic(Topic::Recovery(cell), 0));
}
