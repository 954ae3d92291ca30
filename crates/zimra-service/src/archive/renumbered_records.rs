//! Repeats the deletions of records that a forced recovery has stored again under new numbers.
//!
//! The lost history may have had such a record under its old number, and deleted it. Only the key
//! connects the two. A holder empties the lost batches when it stores the partition's next one, so
//! the cell asks just before that. Every stored batch is on two holders, so one may be down.

use futures::future::join_all;
use zimra_protocol::Error;
use zimra_social::recovery::DeleteRecords;
use zimra_social::streams::{MAX_BATCH_RECORDS, RecordId};

use super::PartitionId;
use super::calls::{BACKGROUND_OPTIONS, FindDeletedKeys, call_holder};
use super::holder::{HolderError, StoredPartition};
use super::key_index::IndexedKey;
use crate::Service;

/// Deletes each record after a gap whose key a holder has on a tombstone. It does nothing once the
/// partition has stored a batch after the last recovery.
pub(super) async fn repeat_renumbered_deletions(
    service: &Service,
    id: PartitionId,
) -> Result<(), Error> {
    let keys = {
        let state = service.host.read_cell(id.cell)?;
        let records = state.streams.list_renumbered_records(id.number);
        Vec::from_iter(
            records.map(|(id, record)| (id, IndexedKey::new(id.0, &record.into_owned()))),
        )
    };
    for keys in keys.chunks(MAX_BATCH_RECORDS) {
        let call = FindDeletedKeys { partition: id, keys: keys.to_vec() };
        let holders = id.read_placement(service)?.holders;
        let calls =
            holders.map(|it| call_holder(service, id, it, call.clone(), BACKGROUND_OPTIONS));
        let replies = Vec::from_iter(join_all(calls).await.into_iter().flatten());
        let mut ids = replies.concat();
        ids.sort_unstable();
        ids.dedup();
        if !ids.is_empty() {
            let now = service.host.get_time().wall;
            service.propose_command(id.cell, DeleteRecords { ids, now }).await?;
        }
    }
    Ok(())
}

impl StoredPartition<'_> {
    /// Returns the ids of those `keys` whose newest record here is a tombstone.
    pub(super) fn find_deleted_keys(
        &self,
        keys: &[(RecordId, IndexedKey)],
    ) -> Result<Vec<RecordId>, HolderError> {
        let mut ids = Vec::new();
        for &(id @ (stream, _), key) in keys {
            let Some(sequence) = self.find_key(key)? else { continue };
            let record = self.find_records(&[(stream, sequence)])?.pop().flatten();
            // A later chunk may have replaced the record that the index names.
            if record
                .is_some_and(|it| it.get_payload().is_none() && IndexedKey::new(stream, &it) == key)
            {
                ids.push(id);
            }
        }
        Ok(ids)
    }
}
