//! [`Cluster`]: a data directory, opened.
//!
//! `cluster.toml` is written last and atomically, so a directory that has it is complete.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{self, Path};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use tempfile::NamedTempFile;
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_orbit::Schedule;
use zimra_protocol::{RELEASE, SatelliteId, Timestamp};
use zimra_storage::{create_directory, create_directory_with_mode};
use zimra_transport::{Connector, Credential, Role, generate_credentials};

use crate::fixed_keys::FixedKeys;

const ROOT_USER_ID: u32 = 0;

/// A cluster's configuration, schedule and files on this machine. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Cluster {
    /// The data directory, with an absolute path.
    pub directory: DataDirectory,
    /// The content of `cluster.toml`.
    pub config: Arc<ClusterConfig>,
    /// The schedule built from `config`.
    pub schedule: Arc<Schedule>,
}

impl Cluster {
    /// Creates a cluster from the profile `config` in `root`, with a new identity and credentials.
    /// An epoch of zero becomes the current time.
    pub fn create(root: &Path, mut config: ClusterConfig) -> Result<Self> {
        config.cluster_id = format!("{:016x}", rand::random::<u64>());
        config.initial_release = Some(RELEASE);
        if config.epoch_unix_ms == 0 {
            config.epoch_unix_ms = Timestamp::from(SystemTime::now()).0 / 1000;
        }
        config.validate()?;
        if config.displacements.is_none() {
            config.displacements = Some(config.build_schedule()?.select_displacements());
        }
        let schedule = config.build_schedule()?;
        schedule.validate_host_strides()?;
        config.host_strides = config.host_strides.or_else(|| schedule.select_host_strides());
        let cluster = Self::new(root, config)?;
        cluster.check_unused()?;
        let credentials_directory = cluster.directory.get_credentials_directory();
        create_directory_with_mode(root, 0o777)?;
        create_directory(&credentials_directory)?;
        generate_credentials(&credentials_directory)?;
        cluster.save_config()?;
        Ok(cluster)
    }

    /// Opens the cluster in `root`.
    pub fn open(root: &Path) -> Result<Self> {
        ensure!(
            Self::exists(root),
            "{} has no cluster.toml: pass --data-dir with the directory of `zimra up` or `zimra init`",
            root.display()
        );
        let cluster = Self::new(root, DataDirectory::new(root).load_config()?)?;
        ensure!(
            !cluster.config.cluster_id.is_empty(),
            "{} has no `cluster_id`: if it is a profile, move it out of the data directory and \
             pass it as --profile",
            cluster.directory.get_config_path().display()
        );
        Ok(cluster)
    }

    /// Returns whether `root` holds a cluster.
    pub fn exists(root: &Path) -> bool {
        DataDirectory::new(root).get_config_path().exists()
    }

    /// Creates another data directory of this cluster in `root`, with the credentials present here.
    pub fn copy_to(&self, root: &Path) -> Result<Self> {
        let copy = Self::new(root, (*self.config).clone())?;
        copy.check_unused()?;
        let source = self.directory.get_credentials_directory();
        let target = copy.directory.get_credentials_directory();
        create_directory(&target)?;
        for role in Role::ALL.into_iter().filter(|role| role.get_path(&source).exists()) {
            write_atomically(&role.get_path(&target), &fs::read(role.get_path(&source))?)?;
        }
        copy.save_config()?;
        Ok(copy)
    }

    /// Replaces `cluster.toml` with `config`. A satellite reads it when it next starts.
    pub fn update_config(&self, config: ClusterConfig) -> Result<Self> {
        self.check_update(&config)?;
        let updated = Self::new(self.directory.get_root(), config)?;
        updated.save_config()?;
        Ok(updated)
    }

    /// Returns the profile that [`Self::save_last_profile`] saved, unless it is absent or damaged.
    pub fn load_last_profile(&self) -> Option<ClusterConfig> {
        ClusterConfig::load(&self.directory.get_last_profile_path()).ok()
    }

    /// Saves `profile`, so that a later start can tell whether it or `cluster.toml` was edited.
    pub fn save_last_profile(&self, profile: &ClusterConfig) -> Result<()> {
        write_atomically(&self.directory.get_last_profile_path(), profile.to_toml().as_bytes())
    }

    /// Fails if `config` has other fixed keys, or predates a restore or replacement of this cluster.
    pub fn check_update(&self, config: &ClusterConfig) -> Result<()> {
        self.check_compatible(config)?;
        ensure!(
            config.restore_generation >= self.config.restore_generation,
            "`restore_generation` is {}, but {} has the newer {}: use that file on every host",
            config.restore_generation,
            self.directory.get_config_path().display(),
            self.config.restore_generation
        );
        for (host, name) in self.config.hosts.iter().enumerate() {
            ensure!(
                config.get_host_generation(host) >= self.config.get_host_generation(host),
                "`host_generations` predates the `zimra replace` that added {name} to {}: use that \
                 file on every host",
                self.directory.get_config_path().display()
            );
        }
        Ok(())
    }

    /// Fails if `config` differs from this cluster's in a key that decides where data is stored.
    pub fn check_compatible(&self, config: &ClusterConfig) -> Result<()> {
        FixedKeys::new(&self.config).check_unchanged(&FixedKeys::new(config))
    }

    /// Loads the credential of `role`.
    pub fn load_credential(&self, role: Role) -> Result<Credential> {
        Ok(Credential::load(&self.directory.get_credentials_directory(), role)?)
    }

    /// Creates a connector with the credential of `role`.
    pub fn create_connector(&self, role: Role) -> Result<Connector> {
        Ok(Connector::new(self.load_credential(role)?, self.config.clone(), self.schedule.clone()))
    }

    /// Fails if the constellation has no slot `satellite`.
    pub fn check_satellite(&self, satellite: SatelliteId) -> Result<()> {
        let satellite_count = self.config.constellation.get_satellite_count();
        ensure!(
            self.config.constellation.contains(satellite),
            "satellite {satellite} does not exist: ids are below {satellite_count}"
        );
        Ok(())
    }

    /// Returns the satellites of the host with index `host`.
    pub fn list_host_satellites(&self, host: usize) -> Vec<SatelliteId> {
        let satellites = self.config.constellation.list_satellites();
        satellites.filter(|satellite| self.schedule.get_host(*satellite) == host).collect()
    }

    pub(crate) fn new(root: &Path, config: ClusterConfig) -> Result<Self> {
        config.validate()?;
        Ok(Self {
            directory: DataDirectory::new(path::absolute(root)?),
            schedule: Arc::new(config.build_schedule()?),
            config: Arc::new(config),
        })
    }

    fn check_unused(&self) -> Result<()> {
        let directory = &self.directory;
        let paths = [
            directory.get_config_path(),
            directory.get_satellites_directory(),
            directory.get_credentials_directory(),
        ];
        match paths.iter().find(|path| path.exists()) {
            Some(path) => {
                bail!(
                    "cannot create a cluster, because {} exists: choose another directory",
                    path.display()
                )
            }
            None => Ok(()),
        }
    }

    pub(crate) fn save_config(&self) -> Result<()> {
        write_atomically(&self.directory.get_config_path(), self.config.to_toml().as_bytes())
    }
}

/// Replaces the file at `path` durably. Only its owner can read the new file.
pub(crate) fn write_atomically(path: &Path, content: &[u8]) -> Result<()> {
    replace_file(path, |file| file.write_all(content))
}

/// Is [`write_atomically`] for content that `write_content` derives from the new file.
pub(crate) fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> Result<()> {
    let directory = path.parent().expect("the path is inside a data directory");
    let write_file = || {
        let mut file = NamedTempFile::new_in(directory)?;
        // After a command under `sudo`, the service's user must still be able to read the file.
        if let Ok(replaced) = path.metadata()
            && file.as_file().metadata()?.uid() == ROOT_USER_ID
        {
            fchown(&file, Some(replaced.uid()), Some(replaced.gid()))?;
        }
        write_content(file.as_file_mut())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::chown;

    use super::*;

    #[test]
    fn only_a_new_cluster_selects_displacements() {
        let directory = tempfile::tempdir().unwrap();
        let hosts = (0..8).map(|index| format!("host{index}")).collect();
        let host_strides = Some(zimra_orbit::HostStrides { plane: 7, slot: 1, offsets: [0; 6] });
        let profile =
            ClusterConfig { hosts, host_strides, zone_resolution: 3, ..ClusterConfig::load_full() };
        let open_displacement = |root: &Path| {
            let schedule = Cluster::open(root).unwrap().schedule;
            schedule.get_displacement(zimra_orbit::Location::LAGOS.to_cell())
        };
        let [selected, declined] = ["selected", "declined"].map(|it| directory.path().join(it));
        let cluster = Cluster::create(&selected, profile.clone()).unwrap();
        assert!(open_displacement(&selected).is_some());
        Cluster::create(&declined, ClusterConfig { displacements: Some(false), ..profile })
            .unwrap();
        assert_eq!(open_displacement(&declined), None);

        // An earlier version wrote no such key.
        let earlier =
            ClusterConfig { displacements: None, ..ClusterConfig::clone(&cluster.config) };
        fs::write(selected.join("cluster.toml"), earlier.to_toml()).unwrap();
        assert_eq!(open_displacement(&selected), None);
        let [new_settings, earlier_settings] =
            [&*cluster.config, &earlier].map(|it| zimra_config::SharedSettings::new(it, None));
        let mismatch = new_settings.find_peer_mismatch(&earlier_settings.list_hashes());
        assert_eq!(mismatch, Some("displacements"));
    }

    #[test]
    fn replaced_file_keeps_its_owner() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("cluster.toml");
        fs::write(&path, "old").unwrap();
        // Only root can give a file to another user.
        let expected = match chown(&path, Some(12345), None) {
            Ok(()) => 12345,
            Err(_) => path.metadata().unwrap().uid(),
        };
        write_atomically(&path, b"new").unwrap();
        let metadata = path.metadata().unwrap();
        assert_eq!((metadata.uid(), metadata.mode() & 0o777), (expected, 0o600));
    }
}
