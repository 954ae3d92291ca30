//! [`Cluster`]: a data directory, opened.
//!
//! `cluster.toml` is written last and atomically, so a directory that has it is complete.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use tempfile::NamedTempFile;
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_orbit::Schedule;
use zimra_protocol::{SatelliteId, Timestamp};
use zimra_transport::{Connector, Credential, Role, generate_credentials};

/// The keys that decide where data is stored, with their values.
type FixedKeys = BTreeMap<String, String>;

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
        if config.epoch_unix_ms == 0 {
            config.epoch_unix_ms = Timestamp::from(SystemTime::now()).0 / 1000;
        }
        if config.host_strides.is_none() {
            config.validate()?;
            config.host_strides = config.build_schedule()?.select_host_strides();
        }
        let cluster = Self::new(root, config)?;
        cluster.check_unused()?;
        generate_credentials(&cluster.directory.get_credentials_directory())?;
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
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&target)
            .with_context(|| format!("cannot create {}", target.display()))?;
        for role in Role::ALL.into_iter().filter(|role| role.get_path(&source).exists()) {
            write_atomically(&role.get_path(&target), &fs::read(role.get_path(&source))?)?;
        }
        copy.save_config()?;
        Ok(copy)
    }

    /// Replaces `cluster.toml` with `config`. A satellite reads it when it next starts.
    pub fn update_config(&self, config: ClusterConfig) -> Result<Self> {
        self.check_compatible(&config)?;
        ensure!(
            config.restore_generation >= self.config.restore_generation,
            "`restore_generation` is {}, but {} has the newer {}: use that file on every host",
            config.restore_generation,
            self.directory.get_config_path().display(),
            self.config.restore_generation
        );
        let updated = Self::new(self.directory.get_root(), config)?;
        updated.save_config()?;
        Ok(updated)
    }

    /// Fails if `config` differs from this cluster's in a key that decides where data is stored.
    pub fn check_compatible(&self, config: &ClusterConfig) -> Result<()> {
        compare_fixed_keys(&list_fixed_keys(&self.config), config)
    }

    /// Loads the credential of `role`.
    pub fn load_credential(&self, role: Role) -> Result<Credential> {
        Ok(Credential::load(&self.directory.get_credentials_directory(), role)?)
    }

    /// Creates a connector with the credential of `role`.
    pub fn create_connector(&self, role: Role) -> Result<Connector> {
        Ok(Connector::new(self.load_credential(role)?, self.config.clone(), self.schedule.clone()))
    }

    /// Returns the satellites of the host with index `host`.
    pub fn list_host_satellites(&self, host: usize) -> Vec<SatelliteId> {
        let satellites = self.config.constellation.list_satellites();
        satellites.filter(|satellite| self.schedule.get_host(*satellite) == host).collect()
    }

    /// Records the fixed keys beside the satellites' data at the first start, and compares them at
    /// every later one, which detects an edited or replaced `cluster.toml`.
    pub fn check_satellite_data(&self) -> Result<()> {
        let directory = self.directory.get_satellites_directory();
        let path = directory.join("fixed-keys.json");
        let keys = list_fixed_keys(&self.config);
        if path.exists() {
            let mut recorded: FixedKeys = serde_json::from_slice(&fs::read(&path)?)
                .with_context(|| format!("cannot parse {}", path.display()))?;
            if keys == recorded {
                return Ok(());
            }
            // Version 0.1.0 neither had nor recorded this key.
            recorded.entry(HOST_STRIDES_KEY.into()).or_insert(ABSENT_VALUE.into());
            compare_fixed_keys(&recorded, &self.config).with_context(|| {
            format!(
                "cluster.toml does not match the data in {} (restore it, or use a new --data-dir)",
                directory.display()
            )
        })?;
        }
        fs::create_dir_all(directory)?;
        write_atomically(&path, &serde_json::to_vec(&keys)?)
    }

    fn new(root: &Path, config: ClusterConfig) -> Result<Self> {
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

    fn save_config(&self) -> Result<()> {
        write_atomically(&self.directory.get_config_path(), self.config.to_toml().as_bytes())
    }
}

const HOST_STRIDES_KEY: &str = "host_strides";
const ABSENT_VALUE: &str = "absent";

fn list_fixed_keys(config: &ClusterConfig) -> FixedKeys {
    let constellation = &config.constellation;
    let entries = [
        ("cluster_id", config.cluster_id.clone()),
        ("hosts", format!("a list of {}", config.hosts.len())),
        (HOST_STRIDES_KEY, config.host_strides.map_or(ABSENT_VALUE.into(), |it| it.to_string())),
        ("directory_shard_count", config.directory_shard_count.to_string()),
        ("archive_shard_count", config.archive_shard_count.to_string()),
        ("constellation.plane_count", constellation.plane_count.to_string()),
        ("constellation.slots_per_plane", constellation.slots_per_plane.to_string()),
        ("constellation.phasing", constellation.phasing.to_string()),
        ("constellation.inclination_degrees", constellation.inclination_degrees.to_string()),
    ];
    // A replaced host has a new name, and so a new key. A name that remains must keep its index.
    let host_indexes = config.hosts.iter().enumerate().map(|(index, name)| {
        (format!("hosts.{}", name.to_ascii_lowercase()), format!("index {index}"))
    });
    entries.into_iter().map(|(key, value)| (key.to_owned(), value)).chain(host_indexes).collect()
}

fn compare_fixed_keys(recorded: &FixedKeys, config: &ClusterConfig) -> Result<()> {
    for (key, value) in list_fixed_keys(config) {
        if let Some(expected) = recorded.get(&key) {
            ensure!(
                *expected == value,
                "`{key}` is {value}, but the cluster was created with {expected}"
            );
        }
    }
    Ok(())
}

/// Replaces the file at `path` durably. Only its owner can read the new file.
fn write_atomically(path: &Path, content: &[u8]) -> Result<()> {
    let directory = path.parent().expect("the path is inside a data directory");
    let write_file = || {
        let mut file = NamedTempFile::new_in(directory)?;
        file.write_all(content)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}
