//! Checks that the satellites' data in a data directory belongs to this host and its settings.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use rustix::io::Errno;
use zimra_config::{ABSENT_VALUE, ClusterConfig, ID_KEY_NAME, get_mismatch_advice};
use zimra_protocol::SlotTable;
use zimra_protocol::hash::hash_value;
use zimra_transport::{Refusal, Role, TransportError};

use crate::cluster::write_atomically;
use crate::fixed_keys::FixedKeys;
use crate::restore_generation::{create_abandoned_error, is_backup_generation};
use crate::slots::fetch_first_table;
use crate::{Cluster, Launcher};

const RECORD_FILE_NAME: &str = "fixed-keys.json";
const PRELOAD_MARKER_FILE_NAME: &str = "incomplete-preload";
const UNKNOWN_RELEASE_MARKER_FILE_NAME: &str = "unknown-release";
const CHECKSUM_KEY: &str = "checksum";
const ID_KEY_HASH_KEY: &str = "id_key_hash";
const RESTORE_GENERATION_KEY: &str = "restore_generation";

/// The settings with which the data was written. Versions up to 0.4.0 recorded only `fixed_keys`.
#[derive(PartialEq, Eq)]
struct SettingsRecord {
    fixed_keys: FixedKeys,
    id_key_hash: Option<String>,
    restore_generation: u64,
}

impl SettingsRecord {
    fn new(config: &ClusterConfig, id_key: Option<[u8; 16]>) -> Self {
        Self {
            fixed_keys: FixedKeys::new(config),
            id_key_hash: id_key.as_ref().map(format_hash),
            restore_generation: config.restore_generation,
        }
    }

    /// Returns `None` if the file is absent or damaged.
    fn load(path: &Path) -> Result<Option<Self>> {
        let content = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let record = Self::from_json(&content);
        if record.is_none() {
            tracing::warn!(path = %path.display(), "rewriting a damaged record of the fixed keys");
        }
        Ok(record)
    }

    fn from_json(json: &[u8]) -> Option<Self> {
        let mut entries: BTreeMap<String, String> = serde_json::from_slice(json).ok()?;
        let checksum = entries.remove(CHECKSUM_KEY);
        // Only a record of a version up to 0.4.0 has neither key.
        let is_checked = checksum.is_some() || entries.contains_key(RESTORE_GENERATION_KEY);
        if is_checked && checksum? != format_hash(&entries) {
            return None;
        }
        // Version 0.1.0 neither had nor recorded this key.
        entries.entry("host_strides".to_owned()).or_insert(ABSENT_VALUE.to_owned());
        let generation = entries.remove(RESTORE_GENERATION_KEY);
        Some(Self {
            restore_generation: generation.map_or(Ok(0), |text| text.parse()).ok()?,
            id_key_hash: entries.remove(ID_KEY_HASH_KEY),
            fixed_keys: FixedKeys(entries),
        })
    }

    fn to_json(&self) -> Vec<u8> {
        let mut entries = self.fixed_keys.0.clone();
        entries.insert(RESTORE_GENERATION_KEY.to_owned(), self.restore_generation.to_string());
        entries.extend(self.id_key_hash.clone().map(|hash| (ID_KEY_HASH_KEY.to_owned(), hash)));
        entries.insert(CHECKSUM_KEY.to_owned(), format_hash(&entries));
        serde_json::to_vec(&entries).expect("a map of strings has a JSON representation")
    }

    /// Fails if the data that this record at `path` describes cannot be used with `new`.
    fn check_successor(&self, new: &Self, path: &Path) -> Result<()> {
        let path = path.display();
        self.fixed_keys.check_unchanged(&new.fixed_keys).with_context(|| {
            // A record without `id_key_hash` has no checksum either.
            let advice = match self.id_key_hash {
                Some(_) => {
                    "; if the cluster has the new value and this host has never served, delete \
                    that file's directory"
                }
                None => "; if cluster.toml has not changed, delete that damaged file",
            };
            format!(
                "cluster.toml does not match {path} (restore the key's value, which cannot change \
                 on any host{advice})"
            )
        })?;
        ensure!(
            self.id_key_hash.is_none() || self.id_key_hash == new.id_key_hash,
            "host.pem has another `{ID_KEY_NAME}` than {path} records: {}",
            get_mismatch_advice(ID_KEY_NAME)
        );
        ensure!(
            self.restore_generation <= new.restore_generation,
            "`restore_generation` is {}, but {path} records the newer {}: {}",
            new.restore_generation,
            self.restore_generation,
            get_mismatch_advice(RESTORE_GENERATION_KEY)
        );
        Ok(())
    }
}

impl Cluster {
    /// Fails if the satellites' data belongs to another host than the one with index `host`, or was
    /// written with other fixed keys, another id key or a newer `restore_generation`, or before a
    /// `zimra restore`. Otherwise it records the current values.
    pub fn check_satellite_data(&self, host: usize) -> Result<()> {
        let directory = self.directory.get_satellites_directory();
        let path = self.get_record_path();
        let id_key = self.load_credential(Role::Host)?.get_id_key();
        let current = SettingsRecord::new(&self.config, id_key);
        let recorded = SettingsRecord::load(&path)?;
        if let Some(recorded) = &recorded {
            recorded.check_successor(&current, &path)?;
            let generation = current.restore_generation;
            if recorded.restore_generation < generation && is_backup_generation(generation) {
                return Err(create_abandoned_error(&directory));
            }
        }
        self.check_data_owner(host)?;
        if recorded.is_some_and(|recorded| recorded == current) {
            return Ok(());
        }
        zimra_storage::create_directory_with_mode(&directory, 0o777)?;
        write_atomically(&path, &current.to_json())
    }

    /// Fails if a key needs a later release than the data of the host with index `host` shows to be finalized.
    /// An empty disk shows none, also after its first start, until a peer has told it.
    pub fn check_finalized(&self, host: usize) -> Result<()> {
        let directory = self.directory.get_satellites_directory();
        let marker_path = directory.join(UNKNOWN_RELEASE_MARKER_FILE_NAME);
        match self.config.check_finalized(&self.load_slots()?) {
            Ok(()) => Ok(()),
            // Another satellite of the host creates the marker before its directory.
            Err(_) if !self.has_host_data(host) => File::create(&marker_path)
                .and_then(|_| File::open(&directory)?.sync_all())
                .with_context(|| format!("cannot create {}", marker_path.display())),
            Err(_) if marker_path.exists() => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Keeps the satellites of this data directory from starting until the result is dropped.
    pub fn lock_satellite_data(&self) -> Result<File> {
        let path = self.directory.get_satellites_directory();
        zimra_storage::create_directory_with_mode(&path, 0o777)?;
        let result = File::open(&path).and_then(|file| Ok(file.try_lock().map(|()| file)?));
        result.with_context(|| format!("cannot lock {}", path.display()))
    }

    /// Runs `write_data`, which creates and syncs the satellites' directories. Unless it succeeds,
    /// no satellite starts from them. The caller must hold [`Self::lock_satellite_data`].
    pub fn preload_satellite_data(&self, write_data: impl FnOnce() -> Result<()>) -> Result<()> {
        let directory = self.directory.get_satellites_directory();
        zimra_storage::create_directory_with_mode(&directory, 0o777)?;
        let path = self.get_preload_marker_path();
        write_atomically(&path, b"")?;
        write_data()?;
        fs::remove_file(&path)
            .and_then(|()| File::open(&directory)?.sync_all())
            .with_context(|| format!("cannot remove {}", path.display()))
    }

    /// Waits until no process holds the result of [`Self::lock_satellite_data`], and fails if that
    /// process left incomplete data.
    pub fn wait_for_satellite_data(&self) -> Result<()> {
        let path = self.directory.get_satellites_directory();
        let result = File::open(&path).and_then(|file| file.lock_shared().map(|()| file));
        let _lock = result.with_context(|| format!("cannot lock {}", path.display()))?;
        self.check_preload_finished()
    }

    /// Fails if a call of [`Self::preload_satellite_data`] has not succeeded.
    pub fn check_preload_finished(&self) -> Result<()> {
        ensure!(
            !self.get_preload_marker_path().exists(),
            "{} is incomplete, because `zimra-bench preload` has not finished: if it has ended, \
             delete that directory and repeat the preload",
            self.directory.get_satellites_directory().display()
        );
        Ok(())
    }

    fn get_record_path(&self) -> PathBuf {
        self.directory.get_satellites_directory().join(RECORD_FILE_NAME)
    }

    fn get_preload_marker_path(&self) -> PathBuf {
        self.directory.get_satellites_directory().join(PRELOAD_MARKER_FILE_NAME)
    }

    /// While the host with index `host` has no data, or no record that can reveal a wrong value,
    /// fails if a running host has another id key, or if all running hosts have another fixed key.
    pub async fn check_new_host(&self, host: usize) -> Result<()> {
        let record = SettingsRecord::load(&self.get_record_path())?;
        if self.has_host_data(host) && record.is_some_and(|it| it.id_key_hash.is_some()) {
            return Ok(());
        }
        let results = self.probe_other_hosts(host).await?;
        let is_accepted = results.iter().any(|(_, result)| result.is_ok());
        for (other, result) in results {
            let Err(TransportError::Refused(Refusal::OtherSetting(name))) = result else {
                continue;
            };
            let file_name = match &*name {
                ID_KEY_NAME => "host.pem",
                key if !is_accepted && FixedKeys::new(&self.config).0.contains_key(key) => {
                    "cluster.toml"
                }
                _ => continue,
            };
            let (other, advice) = (&self.config.hosts[other], get_mismatch_advice(&name));
            bail!("{file_name} has another `{name}` than host {other}: {advice}");
        }
        Ok(())
    }

    /// Returns the index of each host other than `host`, and whether it accepts that one as a peer.
    pub(crate) async fn probe_other_hosts(
        &self,
        host: usize,
    ) -> Result<Vec<(usize, Result<(), TransportError>)>> {
        let connector = &self.create_connector(Role::Host)?;
        let known = &self.load_slots()?;
        let (satellite, generation) =
            (self.list_host_satellites(host)[0], self.config.get_host_generation(host));
        let others = (0..self.config.hosts.len()).filter(|other| *other != host);
        let probes = others.map(|other| async move {
            let result =
                fetch_first_table(connector, self.list_host_satellites(other), known).await;
            let check_generation = |table: SlotTable| {
                let is_current = table.get_slot(satellite).host_generation <= generation;
                is_current.then_some(()).ok_or(Refusal::ReplacedHost.into())
            };
            (other, result.and_then(check_generation))
        });
        Ok(join_all(probes).await)
    }

    /// Returns whether the data directory has a satellite of the host with index `host`.
    fn has_host_data(&self, host: usize) -> bool {
        let mut satellites = self.list_host_satellites(host).into_iter();
        satellites.any(|satellite| self.directory.get_satellite_directory(satellite).exists())
    }

    /// Hosts on one machine may share a data directory, so that of a running host is accepted.
    fn check_data_owner(&self, host: usize) -> Result<()> {
        if self.has_host_data(host) {
            return Ok(());
        }
        let hosts = &self.config.hosts;
        let owners: Vec<_> = (0..hosts.len()).filter(|other| self.has_host_data(*other)).collect();
        // Another satellite of this host may have created its directory since the first check.
        let is_shared = |owner: &usize| *owner == host || Launcher::is_running(self, *owner);
        match owners.first() {
            Some(owner) if !owners.iter().any(is_shared) => bail!(
                "{} has the satellites of host {}, and none of {}: correct --host, or give each \
                 host its own copy of the data directory",
                self.directory.get_satellites_directory().display(),
                hosts[*owner],
                hosts[host]
            ),
            _ => Ok(()),
        }
    }
}

fn format_hash(value: &impl serde::Serialize) -> String {
    format!("{:016x}", u64::from_le_bytes(hash_value(value)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_of_a_record_is_recognized_as_damage() {
        let record = SettingsRecord::new(&ClusterConfig::load_dev(), Some([1; 16]));
        let json = record.to_json();
        assert!(SettingsRecord::from_json(&json) == Some(record));
        for bit_index in 0..json.len() * 8 {
            let mut damaged = json.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(SettingsRecord::from_json(&damaged).is_none(), "bit {bit_index}");
        }
    }
}
