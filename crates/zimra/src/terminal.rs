//! `zimra terminal`, and the terminal that `zimra up` runs.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};
use zimra_admin::Cluster;
use zimra_client::Client;
use zimra_console::{Console, Site};
use zimra_orbit::Location;
use zimra_terminal::{Terminal, TlsFiles};

use crate::arguments::{ClusterArguments, find_covered_cell};
use crate::output::print_lines;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The terminal's position, in degrees north
    #[arg(long, allow_negative_numbers = true)]
    latitude: f64,
    /// The terminal's position, in degrees east
    #[arg(long, allow_negative_numbers = true)]
    longitude: f64,
    #[command(flatten)]
    http: HttpArguments,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Where and how a terminal serves HTTP.
#[derive(clap::Args)]
pub(crate) struct HttpArguments {
    /// The address of the HTTP API; port 0 selects a free port
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:8080", value_parser = parse_address)]
    http: SocketAddr,
    /// The PEM certificate chain of the HTTP API, required off loopback
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The PEM private key of that certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// The address of a reverse proxy that sets X-Forwarded-For; may be repeated
    #[arg(long = "trusted-proxy", value_name = "IP", value_delimiter = ',')]
    trusted_proxies: Vec<IpAddr>,
    /// Add receipts to sends and posts; they reveal other accounts' home cells, so this needs the
    /// admin credential
    #[arg(long)]
    receipts: bool,
    /// Log each request that takes this long or longer, with where its time went
    #[arg(long, value_name = "MS", default_value_t = Terminal::DEFAULT_SLOW_REQUEST_MS)]
    slow_request_ms: u64,
}

impl HttpArguments {
    pub(crate) fn bind_terminal(
        &self,
        cluster: &Cluster,
        location: Location,
        console: Option<&Arc<Console>>,
    ) -> Result<Terminal> {
        find_covered_cell(cluster, location)?;
        let root = cluster.directory.get_root();
        let client_cluster = if self.receipts {
            zimra_client::Cluster::open_with_receipts(root)
                .context("--receipts needs the admin credential")?
        } else {
            zimra_client::Cluster::open(root)?
        };
        let client = Client::new(&client_cluster, location)?;
        let tls_paths = self.tls_certificate.clone().zip(self.tls_key.clone());
        let tls =
            tls_paths.map(|(certificate_path, key_path)| TlsFiles { certificate_path, key_path });
        let terminal = Terminal::bind(client, self.http, tls)?
            .with_trusted_proxies(&self.trusted_proxies)
            .with_slow_request_threshold(Duration::from_millis(self.slow_request_ms));
        Ok(match console {
            Some(console) => console.attach_terminal(terminal, location),
            None => terminal,
        })
    }
}

impl Arguments {
    pub(crate) async fn run(self) -> Result<()> {
        run_until_signal(async {
            let location = Location::new(self.latitude, self.longitude)?;
            let cluster = self.cluster.open_cluster()?;
            let console = Console::open(&cluster, vec![Site { name: "This terminal", location }])?;
            let terminal = self.http.bind_terminal(&cluster, location, console.as_ref())?;
            let url = terminal.get_url();
            let mut lines = vec![format!("ready {url}")];
            lines.extend(console.map(|console| format!("map   {}", console.build_link(&url))));
            print_lines(&lines);
            Ok(terminal.serve().await?)
        })
        .await
    }
}

/// Runs `service` until it ends, or drops it at SIGINT or SIGTERM.
pub(crate) async fn run_until_signal(service: impl Future<Output = Result<()>>) -> Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        result = service => result,
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

fn parse_address(text: &str) -> Result<SocketAddr, &'static str> {
    // IPv4 addresses sort first, so `localhost` means 127.0.0.1.
    let address = text.trim().to_socket_addrs().ok().and_then(Iterator::min);
    address.ok_or("expected HOST:PORT, such as 127.0.0.1:8080")
}
