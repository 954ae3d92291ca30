//! Makes the holds on files follow the reports that name them.
//!
//! A notice states whether its report is open, and has a version, so the order of notices does not matter.
//! Only a notice ends a hold, so no difference between two cells' clocks does.

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::REPORT_RETENTION;
use zimra_protocol::moderation::ReportId;
use zimra_protocol::{CellId, MediaKey, MediaName, Timestamp};

use super::{FileTopic, TopicKind, publish_topic};
use crate::media::release_hold;
use crate::{CellState, Rules, Table};

/// A hold with at least this sequence number precedes the commit of its report, and expires by itself.
pub const FIRST_RESERVATION: u64 = 1 << 63;
const NEVER: Timestamp = Timestamp(u64::MAX);

/// Whether a report is open. A later state is greater, because only a forced recovery reopens one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HoldState {
    recovery_count: u8,
    is_closed: bool,
}

impl HoldState {
    pub(super) fn new(state: &CellState, sequence: u64) -> Self {
        let is_closed = !state.reported_files.contains_key(&sequence);
        Self { recovery_count: state.streams.gaps.count_recoveries(), is_closed }
    }
}

/// The latest state of each report that names files of the cell, and when the cell forgets it.
pub(super) type HoldStates = Table<ReportId, (HoldState, Timestamp)>;

/// Follows the start or end of the cell's report `sequence`, which names `files`.
pub(crate) fn publish_holds(state: &mut CellState, sequence: u64, files: &[MediaKey]) {
    if state.clock.get_rules() >= Rules::V0_7 {
        for file in files {
            let (destination, name) = (file.owner.cell, file.get_name());
            publish_topic(state, FileTopic { destination, name, kind: TopicKind::Hold(sequence) });
        }
    }
}

pub(super) fn apply_hold(state: &mut CellState, key: (MediaName, ReportId), hold: HoldState) {
    let states = &mut state.file_effects.hold_states;
    let hold = states.get(&key.1).map_or(hold, |&(earlier, _)| earlier.max(hold));
    if hold.is_closed {
        states.insert(key.1, (hold, state.clock.get_time() + REPORT_RETENTION));
        release_hold(state, key);
    } else {
        states.insert(key.1, (hold, NEVER));
        state.media_holds.expiries.insert(key, NEVER);
    }
}

pub(super) fn expire_states(states: &mut HoldStates, time: Timestamp) {
    let expired = states.iter().filter(|(_, state)| state.1 <= time).map(|(&report, _)| report);
    Vec::from_iter(expired).iter().for_each(|report| _ = states.remove(report));
}

/// Sends the cells that `is_selected` accepts the holds of this cell's reports, and asks for theirs.
pub(super) fn reconcile_holds(state: &mut CellState, is_selected: impl Fn(CellId) -> bool) {
    let reports = state.reported_files.iter();
    let reports = reports.filter(|(_, files)| files.iter().any(|it| is_selected(it.owner.cell)));
    for (sequence, files) in Vec::from_iter(reports.map(|(&key, files)| (key, files.clone()))) {
        publish_holds(state, sequence, &files);
    }
    let holds = state.media_holds.expiries.iter().map(|(&key, _)| key);
    let holds = holds.filter(|(_, it)| it.sequence < FIRST_RESERVATION && is_selected(it.cell));
    for (name, ReportId { cell: destination, sequence }) in Vec::from_iter(holds) {
        publish_topic(state, FileTopic { destination, name, kind: TopicKind::HoldQuery(sequence) });
    }
}
