//! [`UnsyncedRecords`]: one short record for each group, which survives a crash of the process.
//!
//! The file is mapped into memory, so a write is a copy without a system call. It is never synced, and any
//! slot may be old or damaged. So a record must stay true for ever, and its loss must be safe.

use std::fs;
use std::sync::Mutex;

use memmap2::MmapMut;
use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{GroupId, LogRecord, codec};

use crate::SatelliteDirectory;
use crate::mapped_file::map_new_content;

const FILE_NAME: &str = "wal.unsynced";
/// A slot has a CRC-32 of its other bytes, an encoded [`LogRecord`] and zeros.
const SLOT_BYTES: usize = 64;
const CHECKSUM_BYTES: usize = 4;
/// A record is needed for 2 s, in which no satellite serves as many groups.
const SLOT_COUNT: usize = 2048;

/// The records of one satellite. It stores nothing if the disk had no space for its file.
pub struct UnsyncedRecords(Option<Mutex<Slots>>);

struct Slots {
    memory: MmapMut,
    /// By group, the index of its slot and the number of the last write to it.
    owners: FxHashMap<GroupId, (usize, u64)>,
    write_count: u64,
}

impl UnsyncedRecords {
    /// Appends to `log_records` the stored record of each group in them, and discards the others.
    pub fn open(directory: &SatelliteDirectory, log_records: &mut Vec<LogRecord>) -> Self {
        let path = directory.get_path().join(FILE_NAME);
        let groups = FxHashSet::from_iter(log_records.iter().map(|record| record.group));
        let content = fs::read(&path).unwrap_or_default();
        let stored = content.chunks_exact(SLOT_BYTES).filter_map(decode_slot);
        let stored = Vec::from_iter(stored.filter(|record| groups.contains(&record.group)));
        let memory = map_new_content(&path, &vec![0; SLOT_COUNT * SLOT_BYTES]).inspect_err(
            |error| tracing::warn!(%error, path = %path.display(), "cannot map a file"),
        );
        let create_slots = |memory| Slots { memory, owners: FxHashMap::default(), write_count: 0 };
        let records = Self(memory.ok().map(create_slots).map(Mutex::new));
        stored.iter().for_each(|record| records.store_record(record));
        log_records.extend(stored);
        records
    }

    /// Replaces the record of the group of `record`, or else the oldest one if no slot is free.
    pub fn store_record(&self, record: &LogRecord) {
        let (Some(slots), Some(content)) = (&self.0, encode_slot(record)) else { return };
        let mut slots = slots.lock().expect("no thread panics while it holds the lock");
        let offset = slots.claim_slot(record.group) * SLOT_BYTES;
        slots.memory[offset..][..SLOT_BYTES].copy_from_slice(&content);
    }
}

impl Slots {
    fn claim_slot(&mut self, group: GroupId) -> usize {
        let index = match self.owners.get(&group) {
            Some(&(index, _)) => index,
            None if self.owners.len() < SLOT_COUNT => self.owners.len(),
            None => {
                let oldest = self.owners.iter().min_by_key(|(_, (_, number))| number);
                let (&owner, &(index, _)) = oldest.expect("every slot has an owner");
                self.owners.remove(&owner);
                index
            }
        };
        self.write_count += 1;
        self.owners.insert(group, (index, self.write_count));
        index
    }
}

fn encode_slot(record: &LogRecord) -> Option<[u8; SLOT_BYTES]> {
    let (encoded, mut slot) = (codec::encode(record), [0; SLOT_BYTES]);
    let (checksum, content) = slot.split_at_mut(CHECKSUM_BYTES);
    content.get_mut(..encoded.len())?.copy_from_slice(&encoded);
    checksum.copy_from_slice(&crc32fast::hash(content).to_le_bytes());
    Some(slot)
}

fn decode_slot(slot: &[u8]) -> Option<LogRecord> {
    let (checksum, mut content) = slot.split_at(CHECKSUM_BYTES);
    (checksum == crc32fast::hash(content).to_le_bytes()).then_some(())?;
    codec::decode_next(&mut content).ok()
}

#[cfg(test)]
mod tests {
    use zimra_protocol::SatelliteId;

    use super::*;

    fn build_record(shard: u16, payload: &'static [u8]) -> LogRecord {
        LogRecord { group: GroupId::Directory(shard), payload: payload.into() }
    }

    #[test]
    fn last_intact_record_of_each_recent_group_follows_its_log_at_every_start() {
        let root = tempfile::tempdir().unwrap();
        let directory = SatelliteDirectory::open(root.path(), "test", SatelliteId(0)).unwrap();
        let records = UnsyncedRecords::open(&directory, &mut Vec::new());
        for shard in (0..SLOT_COUNT as u16).chain([0, 5000]) {
            records.store_record(&build_record(shard, b"old"));
        }
        records.store_record(&build_record(0, b"new"));
        drop(records);
        let path = root.path().join(FILE_NAME);
        let mut content = fs::read(&path).unwrap();
        content[2 * SLOT_BYTES + CHECKSUM_BYTES + 3] ^= 1;
        fs::write(path, content).unwrap();
        for _ in 0..2 {
            let mut log = Vec::from([0, 1, 2, 5000].map(|shard| build_record(shard, b"log")));
            UnsyncedRecords::open(&directory, &mut log);
            assert_eq!(log[4..], [build_record(0, b"new"), build_record(5000, b"old")]);
        }
    }
}
