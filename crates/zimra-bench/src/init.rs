//! `zimra-bench init`: the configuration and credentials of a scenario's cluster on several hosts.

use std::path::PathBuf;

use anyhow::Result;
use zimra_admin::Cluster;
use zimra_config::ClusterConfig;

use crate::scenario::{Override, Scenario};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// The machines' DNS names or IP addresses
    #[arg(long, value_name = "A,B,C", value_delimiter = ',', required = true)]
    hosts: Vec<String>,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Replace a key of the scenario, as in cluster.base_port=10000
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
}

impl Arguments {
    pub(crate) fn create_cluster(self) -> Result<()> {
        let config = Scenario::load(&self.scenario, &self.overrides)?.build_cluster_config()?;
        Cluster::create(&self.output, ClusterConfig { hosts: self.hosts, ..config })?;
        Ok(())
    }
}
