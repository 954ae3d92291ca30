//! `zimra upgrade`.

use anyhow::Result;
use zimra_protocol::RELEASE;

use crate::arguments::ClusterArguments;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// List the release that each host runs
    Status(ClusterArguments),
    /// Let the cluster use this release's formats, after which no host can go back
    Finalize(ClusterArguments),
}

impl Command {
    pub(crate) async fn run(self) -> Result<()> {
        match self {
            Self::Status(cluster) => {
                let status = cluster.create_admin_client()?.fetch_upgrade_status().await?;
                println!("The cluster uses the formats of release {}.", status.finalized_release);
                println!("{}", status.list_lines(None).join("\n"));
            }
            Self::Finalize(cluster) => {
                cluster.create_admin_client()?.finalize_upgrade().await?;
                println!("The cluster uses the formats of release {RELEASE}.");
            }
        }
        Ok(())
    }
}
