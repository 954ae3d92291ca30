//! Deletes a message or post together with its files.
//!
//! A tombstone names no file. So the cell remembers those of a message until they have expired, for a
//! repeat of the deletion, a later takedown, and a forced recovery of the files' cell.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{CellId, Error, MediaName, Timestamp};

use super::{FileTopic, TopicKind, publish_topic};
use crate::checkpoint::checkpoint_fields;
use crate::streams::RecordId;
use crate::{CellState, Command, Effects, Table};

/// Beyond this, which takes about 10 MB, the deletion with the earliest expiry is forgotten.
const MAX_DELETION_COUNT: usize = 64 * 1024;
/// The deletions that one advance of the clock forgets at most.
const MAX_EXPIRY_COUNT: usize = 1024;

/// What the deletion of a record does to its files.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileDeletion {
    /// The cell of their owner.
    pub cell: CellId,
    /// The files.
    pub names: Vec<MediaName>,
    /// The message's reference, if a file remains for as long as another message has it.
    pub reference: Option<u64>,
}

impl FileDeletion {
    /// Lists one topic for each file.
    pub fn list_topics(&self) -> impl Iterator<Item = FileTopic> {
        let kind = self.reference.map_or(TopicKind::Deletion, TopicKind::Detachment);
        self.names.iter().map(move |&name| FileTopic { destination: self.cell, name, kind })
    }
}

/// See the module.
#[derive(Default)]
pub struct RecentDeletions {
    by_record: Table<RecordId, FileDeletion>,
    expiries: Table<(Timestamp, RecordId), ()>,
}

checkpoint_fields!(RecentDeletions { by_record, expiries });

impl RecentDeletions {
    /// Returns the effect of the deletion of `record`, unless that is complete in this cell or forgotten.
    pub fn find_deletion(&self, record: RecordId) -> Option<&FileDeletion> {
        self.by_record.get(&record)
    }

    fn insert_deletion(&mut self, record: RecordId, deletion: FileDeletion, expiry: Timestamp) {
        if let Some(earlier) = self.by_record.get_mut(&record) {
            earlier.reference = earlier.reference.and(deletion.reference);
            return;
        }
        if self.by_record.len() >= MAX_DELETION_COUNT {
            self.remove_deletions(Timestamp(u64::MAX), 1);
        }
        self.by_record.insert(record, deletion);
        self.expiries.insert((expiry, record), ());
    }

    pub(super) fn expire_entries(&mut self, time: Timestamp) {
        self.remove_deletions(time, MAX_EXPIRY_COUNT);
    }

    fn remove_deletions(&mut self, last_expiry: Timestamp, max_count: usize) {
        let keys = self.expiries.iter().map(|(&key, ())| key).take(max_count);
        for key in Vec::from_iter(keys.take_while(|key| key.0 <= last_expiry)) {
            self.expiries.remove(&key);
            self.by_record.remove(&key.1);
        }
    }
}

/// Applies a command that deletes a record, and publishes the effect on its files unless that is refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteWithFiles {
    /// That command.
    pub command: Encoded<Command>,
    /// The record.
    pub record: RecordId,
    /// The effect.
    pub deletion: FileDeletion,
    /// When the cell forgets `deletion`, on its clock.
    pub expiry: Timestamp,
}

impl DeleteWithFiles {
    pub(super) fn apply_command(
        self,
        state: &mut CellState,
        effects: &mut Effects,
    ) -> Result<(), Error> {
        let Self { command, record, deletion, expiry } = self;
        state.dispatch_command(state.unwrap_command(&command)?, effects)?;
        deletion.list_topics().for_each(|topic| publish_topic(state, topic));
        if deletion.cell != state.cell || deletion.reference.is_some() {
            state.file_effects.deletions.insert_deletion(record, deletion, expiry);
        }
        Ok(())
    }
}

pub(super) fn repeat_deletions(state: &mut CellState, cells: &BTreeSet<CellId>) {
    let deletions = state.file_effects.deletions.by_record.iter().map(|(_, deletion)| deletion);
    let deletions = deletions.filter(|it| it.cell != state.cell && cells.contains(&it.cell));
    for topic in Vec::from_iter(deletions.flat_map(FileDeletion::list_topics)) {
        publish_topic(state, topic);
    }
}
