//! The effects of messages, posts and reports on the files that they name.
//!
//! Safety argument: the command that changes a record also publishes its effects, which the cell of the
//! files' owner applies at least once. So no failure leaves a record without its files, or the reverse.
//! After a forced recovery of either cell, both publish those effects again.

mod deletions;
mod holds;
mod references;

use std::collections::BTreeSet;

pub use deletions::{DeleteWithFiles, FileDeletion};
pub(crate) use holds::publish_holds;
pub use holds::{FIRST_RESERVATION, HoldState};
pub(crate) use references::remove_references;
pub use references::{AttachFile, RefuseAttachments, ReleaseFiles, ShareFile, compute_reference};
use serde::{Deserialize, Serialize};
use zimra_protocol::moderation::ReportId;
use zimra_protocol::{CellId, Error, MediaName};

use crate::checkpoint::checkpoint_fields;
use crate::media::{delete_file, release_hold};
use crate::outbox::{DeliveryClass, Topic};
use crate::streams::AppendOutcome;
use crate::{CellState, Effects, Rules, define_requests};

/// It is empty in a cell without shared, reported or recently deleted attachments.
#[derive(Default)]
pub struct FileEffects {
    /// The recent deletions of the cell's messages that had files.
    pub deletions: deletions::RecentDeletions,
    references: references::References,
    hold_states: holds::HoldStates,
}

checkpoint_fields!(FileEffects { deletions, references, hold_states });

/// What another cell must learn about one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileTopic {
    /// That cell.
    pub destination: CellId,
    name: MediaName,
    kind: TopicKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum TopicKind {
    Deletion,
    /// Has the reference of the message.
    Detachment(u64),
    /// Has the sequence number of a report of this cell.
    Hold(u64),
    /// Has the sequence number of a report of the destination.
    HoldQuery(u64),
}

/// What a cell commits about a file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum FileNotice {
    /// The file is deleted.
    Deletion(MediaName),
    /// A group's admin has deleted the message with this reference.
    Detachment(MediaName, u64),
    /// The report keeps the file, or no longer does.
    Hold(MediaName, ReportId, HoldState),
    /// The cell of the file asks for the [`Self::Hold`] of the receiver's report with this number.
    HoldQuery(CellId, MediaName, u64),
    /// The hold that preceded a report's commit has ended.
    ReservationEnd(MediaName, ReportId),
}

impl FileTopic {
    /// Returns the notice that the current `state` implies.
    pub fn build_notice(self, state: &CellState) -> FileNotice {
        let (name, cell) = (self.name, state.cell);
        match self.kind {
            TopicKind::Deletion => FileNotice::Deletion(name),
            TopicKind::Detachment(reference) => FileNotice::Detachment(name, reference),
            TopicKind::Hold(sequence) => {
                FileNotice::Hold(name, ReportId { cell, sequence }, HoldState::new(state, sequence))
            }
            TopicKind::HoldQuery(sequence) => FileNotice::HoldQuery(cell, name, sequence),
        }
    }

    /// Returns the index of the file's owner.
    pub fn get_owner_index(self) -> u32 {
        self.name.owner
    }
}

/// Lists the notices about the file `name` that `destination` may not have committed.
pub fn list_pending_notices(
    state: &CellState,
    destination: CellId,
    name: MediaName,
) -> impl Iterator<Item = FileNotice> {
    let queue = state.outbox.get_queue(DeliveryClass::Interactive);
    let [first, last] = [TopicKind::Deletion, TopicKind::HoldQuery(u64::MAX)]
        .map(|kind| Topic::Files(FileTopic { destination, name, kind }));
    let queued = queue.list_entries(0).map(|it| it.1).filter(move |it| (first..=last).contains(it));
    let deferred = queue.list_backlog_range(destination, first..=last).map(|it| it.0);
    queued.chain(deferred).filter_map(|topic| match topic {
        Topic::Files(topic) => Some(topic.build_notice(state)),
        _ => None,
    })
}

define_requests! {
    Files: Command -> Outcome {
        DeleteWithFiles -> (),
        AttachFile -> AppendOutcome,
        ShareFile -> bool,
        ReleaseFiles -> (),
        RefuseAttachments -> AppendOutcome,
    }
}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    Ok(match command {
        Command::DeleteWithFiles(it) => Outcome::DeleteWithFiles(it.apply_command(state, effects)?),
        Command::AttachFile(AttachFile(append)) => {
            Outcome::AttachFile(state.streams.append_record(append, Ok(()), state.clock)?)
        }
        Command::ShareFile(it) => Outcome::ShareFile(it.apply_command(state)),
        Command::ReleaseFiles(it) => {
            it.apply_command(state);
            Outcome::ReleaseFiles(())
        }
        Command::RefuseAttachments(it) => Outcome::RefuseAttachments(it.apply_command(state)?),
    })
}

/// Applies `topic` at once if its destination is this cell.
fn publish_topic(state: &mut CellState, topic: FileTopic) {
    if topic.destination == state.cell {
        apply_notice(state, topic.build_notice(state));
    } else {
        state.outbox.publish_topic(Topic::Files(topic), 0);
    }
}

pub(crate) fn apply_notice(state: &mut CellState, notice: FileNotice) {
    match notice {
        FileNotice::Deletion(name) => delete_file(state, name),
        FileNotice::Detachment(name, reference) => references::detach_file(state, name, reference),
        FileNotice::Hold(name, report, hold) => holds::apply_hold(state, (name, report), hold),
        FileNotice::HoldQuery(destination, name, sequence) => {
            publish_topic(state, FileTopic { destination, name, kind: TopicKind::Hold(sequence) })
        }
        FileNotice::ReservationEnd(name, id) => release_hold(state, (name, id)),
    }
}

/// Follows each advance of the cell's clock.
pub(crate) fn expire_entries(state: &mut CellState) {
    let (time, effects) = (state.clock.get_time(), &mut state.file_effects);
    effects.deletions.expire_entries(time);
    effects.references.expire_entries(time);
    holds::expire_states(&mut effects.hold_states, time);
}

/// Publishes again what the recovered `cells` may have lost, and asks them for what they may have undone.
pub(crate) fn reconcile_with_cells(state: &mut CellState, cells: &BTreeSet<CellId>) {
    if state.clock.get_rules() >= Rules::V0_7 {
        // A recovery of this cell concerns every other.
        let is_own_recovery = cells.contains(&state.cell);
        holds::reconcile_holds(state, |cell| is_own_recovery || cells.contains(&cell));
        deletions::repeat_deletions(state, cells);
    }
}

/// Earlier rules have recorded no references, and may have lost the start or end of a hold.
pub(crate) fn migrate_files(state: &mut CellState) {
    references::mark_untracked_files(state);
    holds::reconcile_holds(state, |_| true);
}
