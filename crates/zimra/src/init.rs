//! `zimra init`: the configuration and credentials of a cluster on several hosts.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use zimra_admin::Cluster;
use zimra_config::ClusterConfig;

use crate::arguments::ProfileArguments;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The machines' DNS names or IP addresses
    #[arg(long, value_name = "A,B,C", required_unless_present = "hosts_file")]
    hosts: Option<String>,
    /// A file with one host on each line; `#` starts a comment
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    hosts_file: Option<PathBuf>,
    /// The directory to create
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    #[command(flatten)]
    profile: ProfileArguments,
}

impl Arguments {
    pub(crate) fn run(self) -> Result<()> {
        let host_list = match &self.hosts_file {
            Some(path) => fs::read_to_string(path)
                .with_context(|| format!("cannot read --hosts-file {}", path.display()))?,
            None => self.hosts.unwrap_or_default(),
        };
        let profile = self.profile.apply_overrides(self.profile.load_profile()?);
        let config = ClusterConfig { hosts: parse_hosts(&host_list), ..profile };
        let config = Cluster::create(&self.output, config)?.config;
        let output = self.output.display();
        println!(
            "Created cluster {} in {output}: {} satellites on {} hosts.\n\
             Copy the directory to each host; only operators need credentials/admin.pem. Then run:\n  \
             zimra up --profile {output}/cluster.toml --host HOST",
            config.cluster_id,
            config.constellation.get_satellite_count(),
            config.hosts.len()
        );
        Ok(())
    }
}

pub(crate) fn parse_hosts(text: &str) -> Vec<String> {
    text.trim_start_matches('\u{feff}')
        .split(['\r', '\n'])
        .flat_map(|line| line.split_once('#').map_or(line, |(content, _)| content).split(','))
        .map(|host| host.trim().to_owned())
        .filter(|host| !host.is_empty())
        .collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn host_list_may_have_comments_spaces_and_windows_line_endings() {
        let hosts = super::parse_hosts("\u{feff}# rack 1\r\n a \r\n\r\nb, c, # spare\r\n");
        assert_eq!(hosts, ["a", "b", "c"]);
    }
}
