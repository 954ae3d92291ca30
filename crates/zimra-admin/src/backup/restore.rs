//! [`Backup`]: verifies a backup, and turns it into one host's data directory.
//!
//! A restored cluster assigns lost indexes and numbers again, so each restore needs a new
//! `restore_generation`, and all hosts need the same. The first host with a satellite selects it. The others get it from
//! that host's running satellites, each only once, so that no operator or script can reuse an earlier one.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use zimra_config::ClusterConfig;
use zimra_protocol::admin::AdminRequest;
use zimra_protocol::backup::BackupRequest;
use zimra_protocol::{ErrorCode, SatelliteId};
use zimra_transport::Role;

use super::manifest::{Manifest, get_snapshot_path};
use super::{BackupSummary, create_empty_directory};
use crate::cluster::write_atomically;
use crate::maintenance::REQUEST_TIMEOUT;
use crate::restore_generation::select_backup_generation;
use crate::{AdminClient, Cluster};

/// A backup whose manifest is intact.
pub struct Backup {
    directory: PathBuf,
    manifest: Manifest,
    /// The configuration of the restored cluster. Only the hosts' names may be changed.
    pub config: ClusterConfig,
}

impl Backup {
    /// Reads the manifest in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let manifest = Manifest::load(directory)?;
        let config = ClusterConfig::parse(&manifest.config)?;
        Ok(Self { directory: directory.into(), manifest, config })
    }

    /// Compares every snapshot with its checksum.
    pub fn verify_snapshots(&self) -> Result<BackupSummary> {
        let cluster = Cluster::new(&self.directory, self.config.clone())?;
        self.verify_satellites(&cluster, self.manifest.snapshots.keys().copied())?;
        Ok(self.manifest.build_summary(&cluster))
    }

    /// Returns the index of the host that is restored first: the first one that will start a satellite.
    pub fn find_first_host(&self) -> Result<usize> {
        let cluster = Cluster::new(&self.directory, self.config.clone())?;
        let satellites = self.config.constellation.list_satellites();
        let active = satellites.filter(|satellite| !self.manifest.slots.is_retired(*satellite));
        let first_host = active.map(|satellite| cluster.schedule.get_host(satellite)).min();
        first_host.context("every satellite of the backup is retired")
    }

    /// Verifies the snapshots of the host with index `host`, and writes that host's data directory to
    /// `root`, which must be absent or empty. Any other host needs that of [`Self::find_first_host`] to run.
    pub async fn restore_host(&self, root: &Path, host: usize) -> Result<Cluster> {
        let cluster = Cluster::new(root, self.config.clone())?;
        create_empty_directory(root)?;
        let result = self.write_data_directory(&cluster, host).await;
        if result.is_err() {
            // The next attempt needs an empty directory, and reports whatever remains.
            let directory = &cluster.directory;
            _ = fs::remove_dir_all(directory.get_satellites_directory());
            _ = fs::remove_dir_all(directory.get_credentials_directory());
        }
        result
    }

    fn verify_satellites(
        &self,
        cluster: &Cluster,
        satellites: impl IntoIterator<Item = SatelliteId>,
    ) -> Result<()> {
        satellites.into_iter().try_for_each(|satellite| {
            let path = get_snapshot_path(cluster, &self.directory, satellite);
            self.manifest.snapshots[&satellite].verify_content(&path)
        })
    }

    /// `cluster.toml` is written last, so no satellite starts from an interrupted restore.
    async fn write_data_directory(&self, cluster: &Cluster, host: usize) -> Result<Cluster> {
        let (directory, manifest) = (&cluster.directory, &self.manifest);
        let credentials_directory = directory.get_credentials_directory();
        zimra_storage::create_directory(&credentials_directory)?;
        for role in Role::ALL {
            let content = manifest.credentials.get(&role.to_string());
            let content = content.with_context(|| format!("the backup lacks {role}.pem"))?;
            write_atomically(&role.get_path(&credentials_directory), content.as_bytes())?;
        }
        let (restore_generation, registrar) = if host == self.find_first_host()? {
            (select_backup_generation(&self.config).await?, None)
        } else {
            self.fetch_generation(cluster).await.map(|(it, source)| (it, Some(source)))?
        };
        let mut satellites = cluster.list_host_satellites(host);
        satellites.retain(|satellite| manifest.snapshots.contains_key(satellite));
        self.verify_satellites(cluster, satellites.clone())?;
        zimra_storage::create_directory_with_mode(&directory.get_satellites_directory(), 0o777)?;
        for satellite in satellites {
            let source = get_snapshot_path(cluster, &self.directory, satellite);
            zimra_storage::unpack_snapshot(&source, &directory.get_satellite_directory(satellite))?;
        }
        zimra_storage::store_slots(&directory.get_slots_directory(), &manifest.slots)?;
        let number = manifest.backup_number.to_string();
        write_atomically(&directory.get_restore_record_path(), number.as_bytes())?;
        let config = ClusterConfig { restore_generation, ..self.config.clone() };
        let restored = Cluster::new(directory.get_root(), config)?;
        if let Some(registrar) = registrar {
            self.register_restore(cluster, registrar, host).await?;
        }
        // A copy of this directory is then refused, like any other that could repeat its generation.
        restored.check_restore(host).await?;
        // Records the generation, so that this data never starts under that of a later restore.
        restored.check_satellite_data(host)?;
        restored.save_config().map(|()| restored)
    }

    /// Fails if `host` was restored into this generation before, and so may have issued its ids.
    async fn register_restore(
        &self,
        cluster: &Cluster,
        registrar: SatelliteId,
        host: usize,
    ) -> Result<()> {
        let request = AdminRequest::Backup(BackupRequest::RegisterRestore { host: host as u32 });
        let (first_name, name) =
            (&self.config.hosts[self.find_first_host()?], &self.config.hosts[host]);
        match AdminClient::new(cluster)?.send_request(registrar, request, REQUEST_TIMEOUT).await {
            Err(error) if error.code == ErrorCode::InvalidRequest => bail!(
                "host {name} was already restored into the cluster that runs on {first_name}: to \
                 return to the backup, stop every host and restore {first_name} first; to replace \
                 only this host's data, start it on an empty disk"
            ),
            result => Ok(result.map(drop)?),
        }
    }

    /// Returns the first host's generation, and the satellite that has reported it.
    async fn fetch_generation(&self, cluster: &Cluster) -> Result<(u64, SatelliteId)> {
        let first_host = self.find_first_host()?;
        let (admin, name) = (AdminClient::new(cluster)?, &self.config.hosts[first_host]);
        let satellites = cluster.list_host_satellites(first_host);
        let results = admin.broadcast_backup_request(satellites, BackupRequest::GetStatus).await;
        let Some((satellite, status)) =
            results.into_iter().find_map(|(id, result)| Some((id, result.ok()?)))
        else {
            bail!(
                "host {name} does not answer: run `zimra restore` and then `zimra up` there first"
            );
        };
        ensure!(
            status.restored_number == Some(self.manifest.backup_number),
            "host {name} was not restored from this backup: stop it, and run `zimra restore` and \
             then `zimra up` there first"
        );
        Ok((status.restore_generation, satellite))
    }
}
