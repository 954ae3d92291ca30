//! `zimra drain`, `replace` and `mark-restored`.

use std::time::Duration;

use anyhow::Result;

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub(crate) struct DrainArguments {
    /// The host, as cluster.toml names it
    #[arg(long)]
    host: String,
    /// End the drain without restarting the host
    #[arg(long)]
    undo: bool,
    /// How long to wait for the cells to move
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl DrainArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let admin = self.cluster.create_admin_client()?;
        let host = admin.get_cluster().config.find_host(&self.host)?;
        if self.undo {
            admin.set_draining(host, false).await?;
            println!("Host {} accepts cells again.", self.host);
        } else {
            admin.drain_host(host, Duration::from_secs(self.timeout.into())).await?;
            println!("Host {} is safe to stop.", self.host);
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub(crate) struct ReplaceArguments {
    /// The lost host, as cluster.toml names it
    #[arg(long)]
    host: String,
    /// The DNS name or IP address of the new machine
    #[arg(long, value_name = "HOST")]
    with: String,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl ReplaceArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let admin = self.cluster.create_admin_client()?;
        let host = admin.get_cluster().config.find_host(&self.host)?;
        let cluster = admin.replace_host(host, &self.with).await?;
        let (path, new_name) = (cluster.directory.get_config_path(), &cluster.config.hosts[host]);
        println!(
            "Replaced {} with {new_name} in {}. Next:\n\
             1. Copy that file and the credentials to {new_name}, and run `zimra up --host {new_name}` there.\n\
             2. Copy the file to every other host and terminal, and restart them one at a time.\n\
             3. Run `zimra status --wait-healthy`.",
            self.host,
            path.display()
        );
        Ok(())
    }
}

#[derive(clap::Args)]
pub(crate) struct MarkRestoredArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl MarkRestoredArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let cluster = self.cluster.create_admin_client()?.mark_restored().await?;
        let path = cluster.directory.get_config_path();
        let generation = cluster.config.restore_generation;
        println!("Set restore_generation to {generation} in {}.", path.display());
        if cluster.config.hosts.len() > 1 {
            println!("Copy that file to every host before starting any.");
        }
        Ok(())
    }
}
