//! The slot table on disk, and the generation of a satellite's directory.
//!
//! Both are names of empty files. Entries only rise, so the processes of a host add theirs to one
//! directory without a lock, and no crash or flipped data bit can damage one.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;

use zimra_protocol::{SatelliteId, Slot, SlotTable};

use crate::directory::{IDENTITY_FILE_NAME, remove_if_present, sync_directory};
use crate::error::IoContext;
use crate::{SatelliteDirectory, StorageError, create_directory_with_mode};

pub(crate) const GENERATION_PREFIX: &str = "generation-";
const RELEASE_PREFIX: &str = "release-";

/// Reads the table in `directory`, which is empty if that does not exist.
pub fn load_slots(directory: &Path) -> Result<SlotTable, StorageError> {
    let names = list_names(directory)?;
    let releases =
        names.iter().filter_map(|it| it.strip_prefix(RELEASE_PREFIX)?.parse::<u32>().ok());
    let entries = Vec::from_iter(names.iter().filter_map(|name| parse_entry(name)));
    Ok((entries, releases.max().unwrap_or(0)).into())
}

/// Durably raises the table in `directory` to `table`.
pub fn store_slots(directory: &Path, table: &SlotTable) -> Result<(), StorageError> {
    if *table == SlotTable::default() {
        return Ok(());
    }
    create_directory_with_mode(directory, 0o777)?;
    let stored = load_slots(directory)?;
    for (id, slot) in table.list_entries().filter(|(id, slot)| stored.get_slot(*id) != *slot) {
        let state = if slot.is_retired { "retired" } else { "active" };
        let name = format!("{id}-{}-{state}-{}", slot.generation, slot.host_generation);
        File::create(directory.join(name)).describe_error("create a file in", directory)?;
    }
    if let Some(release) = table.get_finalized_release() {
        let path = directory.join(format!("{RELEASE_PREFIX}{release}"));
        File::create(path).describe_error("create a file in", directory)?;
    }
    // Another process may have created a file and not synced it yet.
    sync_directory(directory)
}

fn parse_entry(name: &str) -> Option<(SatelliteId, Slot)> {
    let [id, generation, state @ ("active" | "retired"), host_generation] =
        Vec::from_iter(name.split('-'))[..]
    else {
        return None;
    };
    let slot = Slot {
        generation: generation.parse().ok()?,
        is_retired: state == "retired",
        host_generation: host_generation.parse().ok()?,
    };
    Some((SatelliteId(id.parse().ok()?), slot))
}

pub(crate) fn list_names(directory: &Path) -> Result<Vec<String>, StorageError> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.describe_error("list", directory)?,
    };
    let names = entries.map(|entry| entry.map(|it| it.file_name().to_string_lossy().into_owned()));
    names.collect::<Result<_, _>>().describe_error("list", directory)
}

impl SatelliteDirectory {
    /// Returns the generation of the satellite that wrote the directory.
    pub fn read_generation(&self) -> Result<u64, StorageError> {
        let names = list_names(self.get_path())?;
        let numbers =
            names.iter().filter_map(|it| it.strip_prefix(GENERATION_PREFIX)?.parse().ok());
        Ok(numbers.max().unwrap_or(0))
    }

    /// Deletes the data of a retired satellite, if any, and gives the directory to `generation`.
    pub fn reset_to_generation(&self, generation: u64) -> Result<(), StorageError> {
        let path = self.get_path();
        // The directory may be a mount point.
        let kept_names = [IDENTITY_FILE_NAME, "lost+found"];
        for name in list_names(path)?.iter().filter(|name| !kept_names.contains(&name.as_str())) {
            remove_if_present(&path.join(name))?;
        }
        sync_directory(path)?;
        File::create(path.join(format!("{GENERATION_PREFIX}{generation}")))
            .describe_error("create a file in", path)?;
        sync_directory(path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_table_and_stray_file_do_not_lower_the_stored_table() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("slots");
        let [old, new] = [(0, true, 6), (8, false, 7)].map(|(generation, is_retired, release)| {
            let slot = Slot { generation, is_retired, host_generation: 3 };
            SlotTable::from((vec![(SatelliteId(7), slot)], release))
        });
        for (table, expected) in [(&old, &old), (&new, &new), (&old, &new)] {
            store_slots(&directory, table).unwrap();
            File::create(directory.join(".7-9-active-3.tmp")).unwrap();
            assert_eq!(load_slots(&directory).unwrap(), *expected);
        }
    }
}
