//! `zimra retire` and `admit`.

use std::time::Duration;

use anyhow::Result;
use zimra_protocol::SatelliteId;

use crate::arguments::ClusterArguments;

#[derive(clap::Args)]
pub(crate) struct RetireArguments {
    /// The satellite's id
    #[arg(long, value_name = "ID")]
    satellite: u16,
    /// How long to wait until its data has two other copies
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    timeout: u32,
    /// Retire it after the timeout even if it may have the only copy of a write
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl RetireArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let (admin, id) = (self.cluster.create_admin_client()?, SatelliteId(self.satellite));
        let timeout = Duration::from_secs(self.timeout.into());
        admin.retire_satellite(id, timeout, self.accept_data_loss).await?;
        println!(
            "Satellite {id} is retired. `zimra status --wait-healthy` returns once its copies are \
             rebuilt, and `zimra admit --satellite {id}` gives its slot to a new satellite."
        );
        Ok(())
    }
}

#[derive(clap::Args)]
pub(crate) struct AdmitArguments {
    /// The id of the retired satellite whose slot the new one takes
    #[arg(long, value_name = "ID")]
    satellite: u16,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl AdmitArguments {
    pub(crate) async fn run(self) -> Result<()> {
        let (admin, id) = (self.cluster.create_admin_client()?, SatelliteId(self.satellite));
        admin.admit_satellite(id).await?;
        let cluster = admin.get_cluster();
        let (host, _) = cluster.config.get_address(&cluster.schedule, id);
        println!(
            "Slot {id} is open. The `zimra up` of {host}, or `zimra node --satellite {id}` there, \
             starts a new satellite on an empty disk."
        );
        Ok(())
    }
}
