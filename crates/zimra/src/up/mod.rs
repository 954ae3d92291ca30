//! `zimra up`: the satellites of one host, and a terminal in Lagos.

mod host;

use std::time::Duration;
use std::{env, future};

use anyhow::{Result, ensure};
use zimra_admin::{AdminClient, Cluster, Launcher};
use zimra_console::Console;
use zimra_orbit::Location;

use self::host::HostArguments;
use crate::demo::{self, Demo};
use crate::output::print_lines;
use crate::terminal::{HttpArguments, run_until_signal};

const BASE_START_TIMEOUT: Duration = Duration::from_secs(20);
const START_TIMEOUT_PER_SATELLITE: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    host: HostArguments,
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
        let (cluster, host) = self.host.prepare_cluster()?;
        cluster.check_new_host(host).await?;
        cluster.check_restore(host).await?;
        cluster.refresh_slots().await?;
        if self.no_terminal {
            let launcher = Launcher::start(&cluster, host, &env::current_exe()?)?;
            wait_until_ready(&cluster, &launcher).await?;
            print_lines(&[format!("ready {}", describe_host(&cluster, host))]);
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
        let terminal = self.http.bind_terminal(cluster, Location::LAGOS, console.as_ref())?;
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
}

fn describe_host(cluster: &Cluster, host: usize) -> String {
    let slots = cluster.load_slots().unwrap_or_default();
    let satellites = cluster.list_host_satellites(host).into_iter();
    let satellite_count = satellites.filter(|satellite| !slots.is_retired(*satellite)).count();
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

/// Waits for the host's satellites and, on the only host, until every group is served. A cluster
/// that is still degraded at the timeout keeps running, so that an operator can repair it.
async fn wait_until_ready(cluster: &Cluster, launcher: &Launcher) -> Result<()> {
    let satellite_count = cluster.config.constellation.get_satellite_count() as u32;
    let timeout = BASE_START_TIMEOUT + START_TIMEOUT_PER_SATELLITE * satellite_count;
    if let Err(error) = launcher.wait_until_listening(timeout).await {
        print_note!("warning: {error:#}; see `zimra status`");
    } else if cluster.config.hosts.len() == 1 {
        let admin = AdminClient::new(cluster)?;
        let status = admin.wait_for_status(timeout, |status| status.is_serving()).await;
        if !status.is_serving() {
            print_note!("warning: the cluster is degraded after {timeout:?}; see `zimra status`");
        }
    }
    Ok(())
}
