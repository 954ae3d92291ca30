//! Refuses a data directory that was restored from a copy without `zimra mark-restored`.
//!
//! Every start writes a new file that names its own birth time, which no copy preserves. A file
//! system snapshot does preserve it, and is not detected. The birth time also reveals data that has run
//! after the cluster left its generation.

use std::fs::{File, Metadata};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use zimra_protocol::STRICT_GENERATION_FLAG;
use zimra_protocol::hash::hash_value;

use crate::Cluster;
use crate::cluster::replace_file;
use crate::restore_generation::{create_abandoned_error, get_selection_time};
use crate::status::QUORUM_SIZE;

const RECORD_FILE_NAME: &str = "last-start.json";
/// How far the clock of the machine that runs `mark-restored` may be behind a host's.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(1);

#[derive(serde::Serialize, serde::Deserialize)]
struct StartRecord {
    file_identity: u64,
    restore_generation: u64,
}

impl StartRecord {
    /// Returns the record and the metadata of its file, or `None` if that is absent or damaged.
    fn load(path: &Path) -> Result<Option<(Self, Metadata)>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let read_record = || {
            let mut json = Vec::new();
            (&file).read_to_end(&mut json).ok()?;
            let (record, checksum): (Self, [u8; 8]) = serde_json::from_slice(&json).ok()?;
            (hash_value(&record) == checksum).then_some((record, file.metadata().ok()?))
        };
        Ok(read_record())
    }

    fn save(path: &Path, restore_generation: u64) -> Result<()> {
        replace_file(path, |file| {
            let file_identity = get_file_identity(&file.metadata()?);
            let record = Self { file_identity, restore_generation };
            file.write_all(&serde_json::to_vec(&(&record, hash_value::<8>(&record)))?)
        })
    }

    /// Returns whether the record's file, which has `metadata`, is a copy that `restore_generation`
    /// does not account for. A generation from before the copy belongs to an earlier restore.
    fn is_unmarked_copy(&self, metadata: &Metadata, restore_generation: u64) -> bool {
        let mark_time = get_selection_time(restore_generation);
        let is_marked = restore_generation > self.restore_generation
            && get_birth_time(metadata).is_none_or(|time| time <= mark_time + MAX_CLOCK_OFFSET);
        self.file_identity != get_file_identity(metadata) && !is_marked
    }

    /// Returns whether the recorded start was in an earlier generation than `restore_generation`, and
    /// after its selection. The data is then not the restored one.
    fn is_abandoned(&self, metadata: &Metadata, restore_generation: u64) -> bool {
        let mark_time = get_selection_time(restore_generation);
        self.restore_generation < restore_generation
            && restore_generation & STRICT_GENERATION_FLAG != 0
            && self.file_identity == get_file_identity(metadata)
            && get_birth_time(metadata).is_some_and(|time| time > mark_time + MAX_CLOCK_OFFSET)
    }
}

impl Cluster {
    /// Fails if the data of the host with index `host` is a copy, unless `mark-restored` has run since,
    /// or the cluster runs without this host, which then catches up. It also fails if that data has
    /// missed a restore. Otherwise it records this start.
    pub async fn check_restore(&self, host: usize) -> Result<()> {
        let directory = self.directory.get_satellites_directory();
        let (path, generation) = (directory.join(RECORD_FILE_NAME), self.config.restore_generation);
        let start = StartRecord::load(&path)?;
        if start
            .as_ref()
            .is_some_and(|(record, metadata)| record.is_abandoned(metadata, generation))
        {
            return Err(create_abandoned_error(&directory));
        }
        if start.is_some_and(|(record, metadata)| record.is_unmarked_copy(&metadata, generation)) {
            // One running host is no proof, because it may have started on an empty disk.
            let required_count = (self.config.hosts.len() - 1).clamp(1, QUORUM_SIZE);
            let results = self.probe_other_hosts(host).await?;
            ensure!(
                results.iter().filter(|(_, result)| result.is_ok()).count() >= required_count,
                "{} is a copy, and a cluster that continues from a backup would issue ids again. After \
                 a restore, run `zimra mark-restored` and give every host that cluster.toml. If only \
                 this host was restored, start the others first. If the directory was only moved, \
                 delete {}",
                directory.display(),
                path.display()
            );
        }
        zimra_storage::create_directory_with_mode(&directory, 0o777)?;
        // A host with a full disk must start. The old record still reveals any copy to a new file.
        if let Err(error) = StartRecord::save(&path, generation) {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }
}

fn get_birth_time(metadata: &Metadata) -> Option<Duration> {
    metadata.created().ok()?.duration_since(UNIX_EPOCH).ok()
}

/// Prefers the birth time, because inode numbers are reused, and some file systems change them.
fn get_file_identity(metadata: &Metadata) -> u64 {
    get_birth_time(metadata).map_or(metadata.ino(), |time| time.as_nanos() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_generation_from_after_the_copy_marks_it() {
        let metadata = tempfile::tempfile().unwrap().metadata().unwrap();
        let record = StartRecord { file_identity: 0, restore_generation: 0 };
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        assert!(record.is_unmarked_copy(&metadata, 0));
        assert!(!record.is_unmarked_copy(&metadata, now_ms | STRICT_GENERATION_FLAG));
        let earlier_generation = (now_ms - 3_600_000) | STRICT_GENERATION_FLAG;
        assert_eq!(
            record.is_unmarked_copy(&metadata, earlier_generation),
            metadata.created().is_ok()
        );
    }
}
