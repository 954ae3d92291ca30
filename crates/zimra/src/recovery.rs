//! `zimra recover`.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::ArgGroup;
use zimra_admin::{AdminClient, GroupName, RecoveryOptions};

use crate::arguments::{CellArguments, ClusterArguments};

#[derive(clap::Args)]
#[command(group = ArgGroup::new("group").required(true).args(["at", "cell", "directory_shard", "plane", "all"]))]
pub(crate) struct RecoverArguments {
    #[command(flatten)]
    cell: CellArguments,
    /// The directory shard with this index
    #[arg(long, value_name = "INDEX")]
    directory_shard: Option<u16>,
    /// Retire the destroyed satellites of this orbital plane, and recover all groups that they stopped
    #[arg(long, value_name = "INDEX")]
    plane: Option<u16>,
    /// All groups that have lost two or three voters
    #[arg(long)]
    all: bool,
    /// Start a cell again without accounts if no reachable satellite has a copy of it
    #[arg(long)]
    create_empty: bool,
    /// Confirm that writes which only the unreachable replicas have may be lost
    #[arg(long)]
    accept_data_loss: bool,
    /// How long to wait for the groups to serve again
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
        let name = cell.map(GroupName::Cell).or(shard);
        let plane = self.plane.map(|plane| format!("the groups of plane {plane}"));
        let subject = name.map(|it| it.to_string()).or(plane).unwrap_or("a group".to_owned());
        ensure!(
            self.accept_data_loss,
            "recovering {subject} without all replicas can lose acknowledged writes: restart \
             the satellites that `zimra status` lists as unreachable, or pass --accept-data-loss"
        );
        let timeout = Duration::from_secs(self.timeout.into());
        let options = RecoveryOptions { timeout, creates_empty_cells: self.create_empty };
        let Some(name) = name else { return recover_many(&admin, self.plane, options).await };
        let result = admin.force_recovery(&[name], options).await.remove(&name);
        let is_recovered = result.transpose()?.is_some();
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

/// Recovers the groups that the loss of `plane` has stopped, or else all that have lost their majority.
async fn recover_many(
    admin: &AdminClient,
    plane: Option<u16>,
    options: RecoveryOptions,
) -> Result<()> {
    let mut lost = None;
    if let Some(plane) = plane {
        let satellites = lost.insert(admin.retire_lost_plane(plane).await?);
        println!("Retired {} satellites of plane {plane}.", satellites.len());
    }
    let results = admin.recover_lost_groups(lost.as_deref(), options).await;
    for (name, result) in &results {
        match result {
            Ok(()) => println!("Recovered {name}."),
            Err(error) => print_note!("error: cannot recover {name}: {error:#}"),
        }
    }
    let error_count = results.values().filter(|it| it.is_err()).count();
    ensure!(error_count == 0, "{error_count} of {} groups are not recovered", results.len());
    if results.is_empty() {
        let scope = plane.map(|plane| format!(" of plane {plane}")).unwrap_or_default();
        println!("No group{scope} needs a recovery.");
    }
    Ok(())
}
