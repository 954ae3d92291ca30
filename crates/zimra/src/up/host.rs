//! The data directory of `zimra up`: created from a profile, resumed, or joined to a cluster.

use std::path::{self, Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use zimra_admin::{Cluster, Launcher};
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_protocol::Timestamp;

use crate::arguments::{DATA_DIRECTORY_VARIABLE, ProfileArguments, select_host};

#[derive(clap::Args)]
pub(super) struct HostArguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// The cluster's directory, created or resumed [default: zimra-data, or the directory of a
    /// --profile that `zimra init` wrote]
    #[arg(long, value_name = "DIR", env = DATA_DIRECTORY_VARIABLE)]
    data_dir: Option<PathBuf>,
    /// This machine, as cluster.toml names it; required if the cluster has several hosts
    #[arg(long)]
    host: Option<String>,
}

impl HostArguments {
    /// Returns the cluster, with the overrides saved, and the index of this host, which is stopped.
    pub(super) fn prepare_cluster(&self) -> Result<(Cluster, usize)> {
        let profile = self.profile.load_profile()?;
        if let Some(path) = self.profile.profile.as_ref().filter(|_| !profile.cluster_id.is_empty())
        {
            let cluster = self.join_cluster(Path::new(path), &profile)?;
            let config = self.select_config(&cluster, &profile)?;
            let (cluster, host) = self.prepare_host(cluster, config)?;
            if cluster.directory.get_config_path() != path::absolute(path)? {
                cluster.save_last_profile(&profile)?;
            }
            return Ok((cluster, host));
        }
        let root = self.data_dir.as_deref().unwrap_or(Path::new(DataDirectory::DEFAULT_ROOT));
        let cluster = if Cluster::exists(root) {
            self.resume_cluster(root, profile)?
        } else {
            Cluster::create(root, self.profile.apply_overrides(profile))?
        };
        let config = (*cluster.config).clone();
        self.prepare_host(cluster, config)
    }

    /// `config` is the configuration that `cluster` should have, before overrides.
    fn prepare_host(&self, cluster: Cluster, config: ClusterConfig) -> Result<(Cluster, usize)> {
        let host = select_host(&config, self.host.as_deref())?;
        Launcher::check_stopped(&cluster, host)?;
        Ok((self.update_config(cluster, config)?, host))
    }

    /// Returns whichever of `profile` and the directory's `cluster.toml` was edited since the last
    /// start, so that neither edit is lost.
    fn select_config(&self, cluster: &Cluster, profile: &ClusterConfig) -> Result<ClusterConfig> {
        let (own, path) = (&*cluster.config, cluster.directory.get_config_path());
        let is_own = |config: &ClusterConfig| {
            config == own || self.profile.apply_overrides(config.clone()) == *own
        };
        let is_profile_current = match cluster.load_last_profile() {
            _ if is_own(profile) => true,
            Some(last_profile) if last_profile == *profile => false,
            Some(last_profile) if is_own(&last_profile) => true,
            Some(_) => bail!(
                "--profile and {} have both changed since the last start: copy the right one over \
                 the other",
                path.display()
            ),
            None => {
                cluster.check_update(profile)?;
                (profile.restore_generation, &profile.host_generations)
                    != (own.restore_generation, &own.host_generations)
            }
        };
        if !is_profile_current {
            print_resume_note(cluster);
        }
        Ok(if is_profile_current { profile } else { own }.clone())
    }

    /// Opens or creates this host's directory of the existing cluster that `profile_path` defines.
    fn join_cluster(&self, profile_path: &Path, profile: &ClusterConfig) -> Result<Cluster> {
        let profile_path = path::absolute(profile_path)?;
        let source = profile_path.parent().expect("an absolute file path has a parent");
        let root = self.data_dir.as_deref().unwrap_or(source);
        if Cluster::exists(root) {
            let cluster = Cluster::open(root)?;
            return check_profile(&cluster, profile).map(|()| cluster);
        }
        ensure!(
            Cluster::exists(source),
            "{} names an existing cluster, but is not in that cluster's directory: copy the whole \
             directory, or remove `cluster_id` from the file to create a new cluster",
            profile_path.display()
        );
        Cluster::open(source)?.copy_to(root)
    }

    fn resume_cluster(&self, root: &Path, profile: ClusterConfig) -> Result<Cluster> {
        let cluster = Cluster::open(root)?;
        if self.profile.profile.is_some() {
            let ClusterConfig { epoch_unix_ms, start_offset_s, base_port, time_scale, .. } =
                *cluster.config;
            let cluster_id = cluster.config.cluster_id.clone();
            let profile = ClusterConfig {
                cluster_id,
                initial_release: cluster.config.initial_release,
                restore_generation: cluster.config.restore_generation,
                host_generations: cluster.config.host_generations.clone(),
                host_strides: profile.host_strides.or(cluster.config.host_strides),
                displacements: profile.displacements.or(cluster.config.displacements),
                worker_table: profile.worker_table.or(cluster.config.worker_table),
                epoch_unix_ms,
                start_offset_s,
                base_port,
                time_scale,
                ..profile
            };
            check_profile(&cluster, &profile)?;
            if profile != *cluster.config {
                print_resume_note(&cluster);
            }
        }
        Ok(cluster)
    }

    /// Applies the overrides to `config` and saves it, if that differs from the saved one.
    fn update_config(&self, cluster: Cluster, config: ClusterConfig) -> Result<Cluster> {
        let mut updated = self.profile.apply_overrides(config.clone());
        ensure!(
            updated == config || config.hosts.len() == 1,
            "all hosts must agree on --base-port and --time-scale: pass them to `zimra init`, or \
             edit cluster.toml on every host"
        );
        if updated == *cluster.config {
            return Ok(cluster);
        }
        if updated.time_scale != config.time_scale {
            // Moving the epoch keeps the satellites where they are.
            let now = Timestamp::from(SystemTime::now());
            updated.start_offset_s = cluster.schedule.get_orbit_time_s(now);
            updated.epoch_unix_ms = now.0 / 1000;
        }
        cluster.update_config(updated)
    }
}

fn print_resume_note(cluster: &Cluster) {
    let path = cluster.directory.get_config_path();
    print_note!("note: resuming with {}, which differs from --profile", path.display());
}

fn check_profile(cluster: &Cluster, profile: &ClusterConfig) -> Result<()> {
    // In a cluster of several hosts, a new directory would only discard this host's data.
    let is_only_host = cluster.config.hosts.len() == 1;
    let advice = if is_only_host { ", or pass a new --data-dir for a new cluster" } else { "" };
    cluster.check_compatible(profile).with_context(|| {
        format!(
            "--profile does not match the cluster in {} (omit it to resume{advice})",
            cluster.directory.get_root().display()
        )
    })
}
