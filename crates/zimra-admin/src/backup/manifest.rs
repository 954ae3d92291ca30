//! [`Manifest`]: the file that makes a backup complete, and the layout of the backup's directory.
//!
//! It contains `cluster.toml` and the credentials. As files, they would let `zimra up` start an empty
//! cluster with the same ids in the backup's directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};
use zimra_protocol::{RELEASE, SatelliteId, SlotTable};
use zimra_transport::Role;

use super::{BackupSummary, Cut};
use crate::Cluster;
use crate::cluster::write_atomically;

const MANIFEST_FILE_NAME: &str = "manifest";
/// It starts the first line, which goes on with the release and the checksum of the other lines.
const SIGNATURE: &str = "zimra-backup";
const READ_BUFFER_BYTES: usize = 1024 * 1024;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) backup_number: u64,
    /// The content of `cluster.toml`.
    pub(super) config: String,
    /// The content of each role's file, by the role's name.
    pub(super) credentials: BTreeMap<String, String>,
    pub(super) slots: SlotTable,
    pub(super) snapshots: BTreeMap<SatelliteId, SnapshotFile>,
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SnapshotFile {
    size_bytes: u64,
    checksum: String,
}

impl SnapshotFile {
    pub(super) fn new(size_bytes: u64, hasher: &Xxh3) -> Self {
        Self { size_bytes, checksum: format_checksum(hasher.digest128()) }
    }

    /// Fails unless the file at `path` has this size and checksum.
    pub(super) fn verify_content(&self, path: &Path) -> Result<()> {
        let read_file = || {
            let (mut file, mut hasher) = (File::open(path)?, Xxh3::new());
            let (mut buffer, mut size_bytes) = (vec![0; READ_BUFFER_BYTES], 0);
            while let length @ 1.. = file.read(&mut buffer)? {
                hasher.update(&buffer[..length]);
                size_bytes += length as u64;
            }
            std::io::Result::Ok(Self::new(size_bytes, &hasher))
        };
        let path = path.display();
        let found =
            read_file().with_context(|| format!("cannot read {path}, which the backup needs"))?;
        ensure!(
            found.size_bytes == self.size_bytes,
            "the backup is damaged: {path} has {} bytes, expected {}",
            found.size_bytes,
            self.size_bytes
        );
        ensure!(found == *self, "the backup is damaged: {path} does not match its checksum");
        Ok(())
    }
}

impl Manifest {
    /// Returns a manifest without snapshots. It fails if this machine lacks a credential.
    pub(super) fn from_cluster(cluster: &Cluster) -> Result<Self> {
        let mut credentials = BTreeMap::new();
        let id_key = cluster.load_credential(Role::Admin)?.get_id_key();
        for role in Role::ALL {
            let credential = cluster.load_credential(role).with_context(|| {
                format!("a restore needs {role}.pem, so the backup must contain it: copy it here")
            })?;
            let path = role.get_path(&cluster.directory.get_credentials_directory());
            ensure!(
                credential.get_id_key().zip(id_key).is_none_or(|(key, expected)| key == expected),
                "{} has another id key than admin.pem",
                path.display()
            );
            credentials.insert(role.to_string(), fs::read_to_string(path)?);
        }
        Ok(Self {
            backup_number: 0,
            config: cluster.config.to_toml(),
            credentials,
            slots: SlotTable::default(),
            snapshots: BTreeMap::new(),
        })
    }

    pub(super) fn set_content(&mut self, cut: &Cut, files: BTreeMap<SatelliteId, SnapshotFile>) {
        (self.backup_number, self.slots) = (cut.backup_number, cut.slots.clone());
        self.snapshots = files;
    }

    pub(super) fn save(&self, directory: &Path) -> Result<()> {
        let json = serde_json::to_string_pretty(self)?;
        let checksum = format_checksum(xxh3_128(json.as_bytes()));
        let content = format!("{SIGNATURE} {} {checksum}\n{json}", self.slots.get_release());
        write_atomically(&directory.join(MANIFEST_FILE_NAME), content.as_bytes())
    }

    pub(super) fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(MANIFEST_FILE_NAME);
        let content = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound && directory.is_dir() => bail!(
                "{} has no `{MANIFEST_FILE_NAME}`: its `zimra backup` was interrupted or still runs, \
                 or it is not a backup",
                directory.display()
            ),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let (release, json) = parse_content(&content).with_context(|| {
            format!("the backup is damaged: {} does not match its checksum", path.display())
        })?;
        ensure!(
            release <= RELEASE,
            "{} has format {release}, but this version of Zimra reads up to {RELEASE}",
            path.display()
        );
        serde_json::from_str(json).with_context(|| format!("cannot decode {}", path.display()))
    }

    pub(super) fn build_summary(&self, cluster: &Cluster) -> BackupSummary {
        let is_omitted =
            |it: &SatelliteId| !self.snapshots.contains_key(it) && !self.slots.is_retired(*it);
        BackupSummary {
            satellite_count: self.snapshots.len(),
            size_bytes: self.snapshots.values().map(|file| file.size_bytes).sum(),
            omitted: cluster.config.constellation.list_satellites().filter(is_omitted).collect(),
        }
    }
}

/// Returns the release and the JSON text, or `None` if `content` is damaged.
fn parse_content(content: &[u8]) -> Option<(u32, &str)> {
    let (first_line, json) = str::from_utf8(content).ok()?.split_once('\n')?;
    let [SIGNATURE, release, checksum] = Vec::from_iter(first_line.split(' '))[..] else {
        return None;
    };
    (checksum == format_checksum(xxh3_128(json.as_bytes())))
        .then_some((release.parse().ok()?, json))
}

fn format_checksum(checksum: u128) -> String {
    format!("{checksum:032x}")
}

fn get_host_directory(directory: &Path, host: usize) -> PathBuf {
    directory.join(format!("host-{host}"))
}

pub(super) fn get_snapshot_path(
    cluster: &Cluster,
    directory: &Path,
    satellite: SatelliteId,
) -> PathBuf {
    get_host_directory(directory, cluster.schedule.get_host(satellite))
        .join(format!("{satellite}.snapshot"))
}

/// Deletes what a failed attempt has written to `directory`.
pub(super) fn delete_snapshot_files(cluster: &Cluster, directory: &Path) -> Result<()> {
    let paths = (0..cluster.config.hosts.len()).map(|host| get_host_directory(directory, host));
    for path in paths.filter(|path| path.exists()) {
        fs::remove_dir_all(&path).with_context(|| format!("cannot delete {}", path.display()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn manifest_names_the_release_whose_formats_the_cluster_uses() {
        let directory = tempfile::tempdir().unwrap();
        for (slots, expected) in
            [(SlotTable::default(), RELEASE - 1), (SlotTable::from_release(RELEASE), RELEASE)]
        {
            let (config, credentials, snapshots) = Default::default();
            Manifest { backup_number: 1, config, credentials, slots, snapshots }
                .save(directory.path())
                .unwrap();
            let content = fs::read(directory.path().join(MANIFEST_FILE_NAME)).unwrap();
            assert_eq!(parse_content(&content).unwrap().0, expected);
        }
    }
}
