//! Rebuilds each group's records from the log's batches at start-up.
//!
//! Damage ends the log early. Each group is then returned exactly as it was at that point, or not
//! at all: a group whose beginning was deleted on the strength of a truncation that is now lost is
//! left out. To replication a damaged disk is therefore an old or empty disk, which its restart
//! rule tolerates.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Once;

use bytes::Bytes;
use zimra_protocol::{GroupId, LogRecord};

use super::retention::{Entry, Retention};
use crate::StorageError;
use crate::log::SegmentLog;

/// What a log held at start-up.
#[derive(Debug, Default)]
pub struct Replay {
    /// The retained records, in log order within each group.
    pub records: Vec<LogRecord>,
    /// The size of what followed the last valid batch: a torn write, or damage.
    pub discarded_bytes: u64,
}

pub(super) fn replay_log(
    directory: &Path,
) -> Result<(SegmentLog, Retention, Replay), StorageError> {
    let (mut groups, warning) = (BTreeMap::new(), Once::new());
    let wait_for_space = || {
        warning.call_once(|| tracing::error!("the disk is full; start-up waits for free space"));
        true
    };
    let (log, discarded_bytes) =
        SegmentLog::open(directory, wait_for_space, |segment, entries: Vec<Entry>| {
            entries.into_iter().for_each(|entry| apply_entry(&mut groups, segment, entry));
        })?;
    let (retention, records) = collect_records(groups);
    Ok((log, retention, Replay { records, discarded_bytes }))
}

fn collect_records(groups: BTreeMap<GroupId, GroupRecords>) -> (Retention, Vec<LogRecord>) {
    let (mut retention, mut records) = (Retention::default(), Vec::new());
    for (group, GroupRecords { first_index, has_beginning, payloads }) in groups {
        if !has_beginning {
            tracing::warn!(?group, "discarding a replica whose first records are missing");
            continue;
        }
        for (segment, payload) in payloads {
            retention.add_record(group, first_index, payload.len(), segment);
            records.push(LogRecord { group, payload });
        }
    }
    (retention, records)
}

/// Consecutive records of one group.
#[derive(Default)]
struct GroupRecords {
    first_index: u64,
    /// Whether the group retains no record before `first_index`.
    has_beginning: bool,
    /// Each payload with the number of its segment.
    payloads: Vec<(u64, Bytes)>,
}

fn apply_entry(groups: &mut BTreeMap<GroupId, GroupRecords>, segment: u64, entry: Entry) {
    match entry {
        Entry::Append { group, index, payload } => {
            let records = groups.entry(group).or_default();
            // Index 0 also follows the records of a group that an earlier replay left out.
            if index == 0 || records.payloads.is_empty() {
                let has_beginning = index == 0;
                *records = GroupRecords { first_index: index, has_beginning, payloads: vec![] };
            }
            records.payloads.push((segment, payload));
        }
        Entry::Truncate { group, index } => {
            let Some(records) = groups.get_mut(&group) else { return };
            let Some(discarded_count) = index.checked_sub(records.first_index) else { return };
            if discarded_count >= records.payloads.len() as u64 {
                groups.remove(&group);
            } else {
                records.payloads.drain(..discarded_count as usize);
                (records.first_index, records.has_beginning) = (index, true);
            }
        }
    }
}
