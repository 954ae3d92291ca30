//! `zimra up`: the satellites of one host, and a terminal in Lagos.

use std::path::{self, Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{env, future};

use anyhow::{Context, Result, ensure};
use zimra_admin::{AdminClient, Cluster, Launcher};
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_console::Console;
use zimra_orbit::Location;
use zimra_protocol::Timestamp;

use crate::arguments::DATA_DIRECTORY_VARIABLE;
use crate::demo::{self, Demo};
use crate::init::ProfileArguments;
use crate::terminal::{HttpArguments, print_lines, run_until_signal};

const BASE_START_TIMEOUT: Duration = Duration::from_secs(20);
const START_TIMEOUT_PER_SATELLITE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    profile: ProfileArguments,
    /// The cluster's directory, created or resumed [default: zimra-data, or the directory of a
    /// --profile that `zimra init` wrote]
    #[arg(long, value_name = "DIR", env = DATA_DIRECTORY_VARIABLE)]
    data_dir: Option<PathBuf>,
    /// This machine, as cluster.toml names it; required if the cluster has several hosts
    #[arg(long)]
    host: Option<String>,
    #[command(flatten)]
    http: HttpArguments,
    /// Run satellites only
    #[arg(long, conflicts_with = "HttpArguments")]
    no_terminal: bool,
    /// Add demo accounts and light traffic in several cities
    #[arg(long, conflicts_with = "no_terminal")]
    demo: bool,
}

impl Arguments {
    pub(crate) async fn run(self) -> Result<()> {
        run_until_signal(self.run_host()).await
    }

    async fn run_host(&self) -> Result<()> {
        let (cluster, config) = self.open_or_create_cluster()?;
        let host = self.find_host(&config)?;
        Launcher::check_stopped(&cluster, host)?;
        let cluster = self.update_config(cluster, config)?;
        if self.no_terminal {
            let launcher = Launcher::start(&cluster, host, &env::current_exe()?)?;
            wait_until_ready(&cluster, &launcher).await?;
            println!("ready {}", describe_host(&cluster, host));
            return future::pending().await;
        }
        self.run_with_terminal(&cluster, host).await
    }

    async fn run_with_terminal(&self, cluster: &Cluster, host: usize) -> Result<()> {
        let sites = demo::list_sites().filter(|site| self.demo || site.location == Location::LAGOS);
        let console = Console::open(cluster, sites.collect())?;
        ensure!(
            !self.demo || cluster.config.emulation.enabled && console.is_some(),
            "--demo creates accounts with a public password, so it needs `emulation.enabled = true` \
             and credentials/admin.pem"
        );
        let terminal = self.http.bind_terminal(cluster, Location::LAGOS, console.as_ref()).await?;
        let url = terminal.get_url();
        let mut lines = vec![format!("ready {url} {}", describe_host(cluster, host))];
        lines.extend(console.iter().map(|console| format!("map   {}", console.build_link(&url))));
        let launcher = Launcher::start(cluster, host, &env::current_exe()?)?;
        let announce_ready = async {
            wait_until_ready(cluster, &launcher).await?;
            match console.filter(|_| self.demo) {
                Some(console) => run_demo(cluster, &console, lines).await?,
                None => print_lines(&lines),
            }
            future::pending().await
        };
        tokio::select! {
            result = announce_ready => result,
            result = terminal.serve() => Ok(result?),
        }
    }

    /// Returns the cluster and the configuration that it should have, before overrides.
    fn open_or_create_cluster(&self) -> Result<(Cluster, ClusterConfig)> {
        let profile = self.profile.load_profile()?;
        if let Some(path) = self.profile.profile.as_ref().filter(|_| !profile.cluster_id.is_empty())
        {
            return Ok((self.join_cluster(Path::new(path), &profile)?, profile));
        }
        let root = self.data_dir.as_deref().unwrap_or(Path::new(DataDirectory::DEFAULT_ROOT));
        let cluster = if Cluster::exists(root) {
            self.resume_cluster(root, profile)?
        } else {
            Cluster::create(root, self.profile.apply_overrides(profile))?
        };
        let config = (*cluster.config).clone();
        Ok((cluster, config))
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
                restore_generation: cluster.config.restore_generation,
                host_strides: profile.host_strides.or(cluster.config.host_strides),
                epoch_unix_ms,
                start_offset_s,
                base_port,
                time_scale,
                ..profile
            };
            check_profile(&cluster, &profile)?;
            if profile != *cluster.config {
                let path = cluster.directory.get_config_path();
                eprintln!("note: resuming with {}, which differs from --profile", path.display());
            }
        }
        Ok(cluster)
    }

    fn find_host(&self, config: &ClusterConfig) -> Result<usize> {
        let Some(name) = &self.host else {
            ensure!(config.hosts.len() == 1, "pass --host with one of {}", config.hosts.join(", "));
            return Ok(0);
        };
        Ok(config.find_host(name)?)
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

fn describe_host(cluster: &Cluster, host: usize) -> String {
    let satellite_count = cluster.list_host_satellites(host).len();
    format!("({satellite_count} satellites, data in {})", cluster.directory.get_root().display())
}

/// Prints `ready_lines` once the demo accounts exist, and then generates their traffic.
async fn run_demo(
    cluster: &Cluster,
    console: &Console,
    mut ready_lines: Vec<String>,
) -> Result<()> {
    let cluster = zimra_client::Cluster::open(cluster.directory.get_root())?;
    let demo = Demo::create_accounts(&cluster).await?;
    ready_lines.push(format!("demo  sign in as demo_lagos_1, password {}", demo::PASSWORD));
    print_lines(&ready_lines);
    demo.generate_traffic(console.get_recorder()).await;
    Ok(())
}

fn check_profile(cluster: &Cluster, profile: &ClusterConfig) -> Result<()> {
    cluster.check_compatible(profile).with_context(|| {
        format!(
            "--profile does not match the cluster in {} (omit it to resume, or pass a new --data-dir)",
            cluster.directory.get_root().display()
        )
    })
}

/// Waits for the host's satellites and, on the only host, until every group is served. A cluster
/// that is still degraded at the timeout keeps running, so that an operator can repair it.
async fn wait_until_ready(cluster: &Cluster, launcher: &Launcher) -> Result<()> {
    let satellite_count = cluster.config.constellation.get_satellite_count() as u32;
    let timeout = BASE_START_TIMEOUT + START_TIMEOUT_PER_SATELLITE * satellite_count;
    if let Err(error) = launcher.wait_until_listening(timeout).await {
        eprintln!("warning: {error:#}; see `zimra status`");
    } else if cluster.config.hosts.len() == 1 {
        let admin = AdminClient::new(cluster)?;
        let status = admin.wait_for_status(timeout, |status| status.is_serving()).await;
        if !status.is_serving() {
            eprintln!("warning: the cluster is degraded after {timeout:?}; see `zimra status`");
        }
    }
    Ok(())
}
