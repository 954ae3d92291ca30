//! `zimra drain`, `replace`, `mark-restored` and `recover`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use zimra_admin::GroupName;

use crate::arguments::{CellArguments, ClusterArguments};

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

#[derive(clap::Args)]
#[command(group = ArgGroup::new("group").required(true).args(["at", "cell", "directory_shard"]))]
pub(crate) struct RecoverArguments {
    #[command(flatten)]
    cell: CellArguments,
    /// The directory shard with this index
    #[arg(long, value_name = "INDEX")]
    directory_shard: Option<u16>,
    /// Confirm that writes which only the unreachable replicas have may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// How long to wait for the group to serve again
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl RecoverArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let admin = self.cluster.create_admin_client()?;
        let cell = self.cell.find_cell(admin.get_cluster())?;
        let shard = self.directory_shard.map(GroupName::DirectoryShard);
        let name = cell.map(GroupName::Cell).or(shard).expect("the argument group is required");
        ensure!(
            self.accept_data_loss,
            "recovering {name} without all of its replicas can lose acknowledged writes: restart \
             the satellites that `zimra status` lists as unreachable, or pass --accept-data-loss"
        );
        let timeout = Duration::from_secs(self.timeout.into());
        let is_recovered = admin.force_recovery(name, timeout).await?;
        if is_recovered {
            println!("Recovered {name}.");
        }
        if let Some(cell) = cell {
            // The archive's holders may have been lost with the replicas, and not run yet.
            let timeout = if is_recovered { Duration::ZERO } else { timeout };
            match admin.recover_archive(cell, timeout).await {
                Ok(true) => {
                    println!("Recovered the archive of {name}. Its lost records read as deleted.");
                    return Ok(());
                }
                Ok(false) => {}
                Err(error) if is_recovered => println!(
                    "Its archive was not checked ({error:#}). Repeat this command once the lost \
                     satellites are retired or run again, on any disk."
                ),
                Err(error) => {
                    return Err(error.context(format!("cannot check the archive of {name}")));
                }
            }
        }
        ensure!(is_recovered, "{name} is available and needs no recovery");
        if shard.is_some() {
            println!(
                "It permits new cells once the lost satellites are retired or run again, on any disk."
            );
        }
        Ok(())
    }
}
