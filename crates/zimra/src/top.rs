//! `zimra top`: the busiest satellites, cells and accounts.

use anyhow::{Result, ensure};
use zimra_admin::{AccountRates, CellRates, Cluster, LoadReport, SatelliteRates};
use zimra_protocol::admin::RequestCounts;

use crate::arguments::ClusterArguments;
use crate::status::{format_ids, print_report};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Count the requests for this long
    #[arg(long, value_name = "MS", default_value_t = 2000)]
    #[arg(value_parser = clap::value_parser!(u32).range(100..=RequestCounts::MAX_DURATION_MS.into()))]
    duration_ms: u32,
    /// The rows of each list
    #[arg(long, value_name = "N", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=RequestCounts::MAX_ACCOUNT_COUNT as i64))]
    limit: u16,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

impl Arguments {
    pub(crate) async fn run(self) -> Result<()> {
        let admin = self.cluster.create_admin_client()?;
        let report = admin.measure_load(self.duration_ms, self.limit.into()).await;
        ensure!(
            !report.satellites.is_empty(),
            "no satellite answered: `zimra status` gives the cause"
        );
        print_report(&report, self.json, |report| describe_load(report, admin.get_cluster()))
    }
}

fn describe_load(report: &LoadReport, cluster: &Cluster) -> Vec<String> {
    let mut lines = vec![format!(
        "{:<24}{:>12}{:>10}{:>8}  HOST",
        "SATELLITE", "REQUESTS/S", "CALLS/S", "CORES"
    )];
    for &SatelliteRates { id, cores, requests_per_s, calls_per_s } in &report.satellites {
        let host = &cluster.config.hosts[cluster.schedule.get_host(id)];
        lines.push(format!(
            "{:<24}{requests_per_s:>12.1}{calls_per_s:>10.1}{cores:>8.2}  {host}",
            id.0
        ));
    }
    lines.push(format!("\n{:<24}{:>12}{:>10}", "CELL", "REQUESTS/S", "CALLS/S"));
    for CellRates { cell, requests_per_s, calls_per_s } in &report.cells {
        lines.push(format!("{:<24}{requests_per_s:>12.1}{calls_per_s:>10.1}", cell.to_string()));
    }
    lines.push(format!("\n{:<24}{:>12}  CELL", "ACCOUNT", "REQUESTS/S"));
    for AccountRates { account_id, cell, requests_per_s } in &report.accounts {
        lines.push(format!("{account_id:<24}{requests_per_s:>12.1}  {cell}"));
    }
    if !report.unreachable.is_empty() {
        lines.push(format!("\nno answer from satellites {}", format_ids(&report.unreachable)));
    }
    lines
}
