//! Which messages have a file, so that a group's admin deletes it only with the last one.
//!
//! A *reference* is a hash that identifies a message. A file's first one is the payload of a
//! [`FileMarker::Attachment`], which moves to the archive. So the cell has entries only for a file that
//! a further send has named.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::MediaPurpose;
use zimra_protocol::hash::hash_value;
use zimra_protocol::{Error, ErrorCode, MediaName, Timestamp};

use crate::checkpoint::checkpoint_fields;
#[cfg(doc)]
use crate::media::FileMarker;
use crate::media::delete_file;
use crate::streams::{Append, AppendOutcome, Record, StreamKey};
use crate::{CellState, Rules, Table};

/// A file that more sends have named gets [`UNTRACKED_REFERENCE`] in place of theirs.
const MAX_REFERENCE_COUNT: usize = 256;
/// No deletion ends it.
const UNTRACKED_REFERENCE: u64 = u64::MAX;

/// `None` stands for the file's first reference.
type ReferenceKey = (MediaName, Option<u64>);

#[derive(Default)]
pub(super) struct References {
    /// Whether the message of each reference may be live.
    entries: Table<ReferenceKey, bool>,
    /// By account index, the last file that earlier rules may have attached without a reference.
    untracked_sequences: Table<u32, u32>,
    /// When all of those have expired.
    untracked_expiry: Option<Timestamp>,
}

checkpoint_fields!(References { entries, untracked_sequences, untracked_expiry });

fn get_key_range(name: MediaName) -> RangeInclusive<ReferenceKey> {
    (name, None)..=(name, Some(u64::MAX))
}

impl References {
    fn end_reference(&mut self, name: MediaName, reference: u64) {
        let is_first = !self.entries.contains_key(&(name, Some(reference)));
        self.entries.insert((name, (!is_first).then_some(reference)), false);
    }

    pub(super) fn expire_entries(&mut self, time: Timestamp) {
        if self.untracked_expiry.take_if(|expiry| *expiry <= time).is_some() {
            self.untracked_sequences = Table::default();
        }
    }
}

/// Returns the reference of the live message `record` of `stream`. Every copy of a send has the same.
pub fn compute_reference(stream: StreamKey, record: &Record) -> u64 {
    u64::from_le_bytes(hash_value(&(stream, &record.idempotency_key, record.get_payload())))
}

/// Appends a [`FileMarker::Attachment`]. It gets `IdempotencyConflict` if the file has another reference.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AttachFile(pub Append);

/// Adds a reference that is not the file's first. Returns `false` if the file is deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShareFile(pub MediaName, pub u64);

impl ShareFile {
    pub(super) fn apply_command(self, state: &mut CellState) -> bool {
        let Self(name, reference) = self;
        if state.is_media_unreadable(name) {
            return false;
        }
        let entries = &mut state.file_effects.references.entries;
        let has_room = entries.count_range(get_key_range(name)) < MAX_REFERENCE_COUNT;
        let is_tracked = has_room || entries.contains_key(&(name, Some(reference)));
        for reference in [None, Some(if is_tracked { reference } else { UNTRACKED_REFERENCE })] {
            entries.get_or_insert_with((name, reference), || true);
        }
        true
    }
}

/// Ends the reference of a send that is refused for good, and deletes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseFiles(pub Vec<MediaName>, pub u64);

impl ReleaseFiles {
    pub(super) fn apply_command(self, state: &mut CellState) {
        for name in self.0 {
            if !state.is_media_unreadable(name) {
                state.file_effects.references.end_reference(name, self.1);
            }
        }
    }
}

/// Refuses a message or post that has a deleted file, unless it is a repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefuseAttachments(pub Append);

impl RefuseAttachments {
    pub(super) fn apply_command(self, state: &mut CellState) -> Result<AppendOutcome, Error> {
        let detail = "attachments has the media_id of a file that is deleted or has expired";
        let refusal = Error::new(ErrorCode::NotFound, detail).with_field("attachments");
        state.streams.append_record(self.0, Err(refusal), state.clock)
    }
}

/// Ends `reference`, and deletes the file `name` unless another message may have it.
pub(super) fn detach_file(state: &mut CellState, name: MediaName, reference: u64) {
    let references = &mut state.file_effects.references;
    let last_untracked = references.untracked_sequences.get(&name.owner);
    if state.clock.get_rules() < Rules::V0_7 || last_untracked >= Some(&name.sequence) {
        return;
    }
    references.end_reference(name, reference);
    if references.entries.range(get_key_range(name)).all(|(_, &is_live)| !is_live) {
        delete_file(state, name);
    }
}

/// Follows the deletion of the file `name`.
pub(crate) fn remove_references(state: &mut CellState, name: MediaName) {
    let entries = &mut state.file_effects.references.entries;
    for key in Vec::from_iter(entries.range(get_key_range(name)).map(|(&key, _)| key)) {
        entries.remove(&key);
    }
}

pub(super) fn mark_untracked_files(state: &mut CellState) {
    let references = &mut state.file_effects.references;
    for (&(expiry, owner, purpose), &(_, last)) in state.media.expiries.iter() {
        if purpose == MediaPurpose::Message {
            let sequence = references.untracked_sequences.get_or_default(owner);
            (*sequence, references.untracked_expiry) = (last.max(*sequence), Some(expiry));
        }
    }
}
