//! `zimra node`: one satellite.

use std::convert::Infallible;
use std::os::unix::process::parent_id;

use anyhow::{Context, Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use zimra_protocol::SatelliteId;

use crate::arguments::ClusterArguments;
use crate::output::print_lines;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The satellite's id: plane * slots_per_plane + slot
    #[arg(long, value_name = "ID")]
    satellite: u16,
    /// Exit when this process, which must be the parent, exits
    #[arg(long, value_name = "PID")]
    parent_pid: Option<u32>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(crate) fn get_satellite(&self) -> SatelliteId {
        SatelliteId(self.satellite)
    }

    pub(crate) fn run(self) -> Result<Infallible> {
        if let Some(parent_pid) = self.parent_pid {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have exited before the signal was set.
            ensure!(parent_id() == parent_pid, "--parent-pid {parent_pid} is no longer the parent");
        }
        let (cluster, satellite) = (self.cluster.open_cluster()?, self.get_satellite());
        let host = cluster.schedule.get_host(satellite);
        if self.parent_pid.is_some() {
            // `zimra up` makes the other checks once for all of its satellites.
            cluster.check_satellite_data(host)?;
        } else {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(cluster.check_new_host(host))?;
            cluster.check_satellite_data(host)?;
            runtime.block_on(cluster.check_restore(host))?;
            runtime.block_on(cluster.refresh_slots())?;
            cluster.check_finalized(host)?;
        }
        cluster.wait_for_satellite_data()?;
        crate::huge_pages::start_thread()?;
        zimra_node::run(&cluster.directory, satellite, || print_lines(&["ready".to_owned()]))
            .with_context(|| format!("satellite {satellite}"))
    }
}
