//! `zimra-bench preload`, and the child process in which `zimra-bench run` does the same.
//!
//! The child returns its memory before the satellites need it, and can be ended at any moment.

use std::io;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use zimra_admin::Cluster;
use zimra_protocol::Timestamp;

use super::offline::build_host;
use crate::clock;
use crate::plan::RunPlan;
use crate::population::Population;
use crate::scenario::{Override, Scenario};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// This host's data directory, from `zimra init`
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// This machine's name in `hosts` of cluster.toml; required with several hosts
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// When the cluster will start; required with several hosts, and equal on all [default: now]
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_time: Option<u32>,
    /// Multiplies the accounts; 1 is the whole peak
    #[arg(long, value_name = "X")]
    scale: Option<f64>,
    /// Replace a key of the scenario, as in seed=2
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
}

impl Arguments {
    pub(crate) fn preload_host(self) -> Result<()> {
        let scale = self.scale.map(|scale| Override::new("scale", scale));
        let overrides = Vec::from_iter(scale.into_iter().chain(self.overrides));
        let scenario = Scenario::load(&self.scenario, &overrides)?;
        let cluster = Cluster::open(&self.data_dir)?;
        let hosts = &cluster.config.hosts;
        ensure!(
            hosts.len() == 1 || self.host.is_some() && self.start_time.is_some(),
            "the cluster has {} hosts, so --host and --start-time are required",
            hosts.len()
        );
        let host = self.host.map_or(Ok(0), |name| cluster.config.find_host(&name))?;
        let _lock = cluster.lock_satellite_data()?;
        let time = self.start_time.map(|it| Timestamp(0) + Duration::from_secs(it.into()));
        build_scenario(&scenario, &cluster, host, time.unwrap_or_else(clock::get_time))
    }
}

/// Builds the directories of the new cluster of `plan`. The caller must have locked them.
pub(crate) async fn preload_in_child(plan: &RunPlan) -> Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    let command = command.arg("preload-plan").stdin(Stdio::piped()).kill_on_drop(true);
    let mut child = command.spawn().context("cannot start the preload")?;
    let mut input = child.stdin.take().expect("stdin is piped");
    // A child that has exited reports its own failure.
    let _ = input.write_all(&serde_json::to_vec(plan)?).await;
    drop(input);
    let status = child.wait().await?;
    ensure!(status.success(), "the preload failed with {status}");
    Ok(())
}

/// Is the child of [`preload_in_child`].
pub(crate) fn serve_parent() -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let plan: RunPlan = serde_json::from_reader(io::stdin().lock())?;
    build_scenario(&plan.scenario, &Cluster::open(&plan.cluster_directory)?, 0, clock::get_time())
}

fn build_scenario(
    scenario: &Scenario,
    cluster: &Cluster,
    host: usize,
    time: Timestamp,
) -> Result<()> {
    build_host(cluster, host, &Arc::new(Population::new(scenario, &cluster.schedule)?), time)
}
