//! `zimra fault`: aims, times and injects one fault.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use rand::seq::IndexedRandom;
use zimra_admin::{FaultKind, FaultTarget};
use zimra_orbit::Schedule;
use zimra_protocol::{CellId, SatelliteId, Timestamp};

use crate::arguments::{CellArguments, ClusterArguments};

/// The target of a timed fault is resolved this long before the fault or the handoff.
const RESOLUTION_LEAD_TIME: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(subcommand_value_name = "KIND", subcommand_help_heading = "Kinds")]
pub(crate) struct Arguments {
    #[command(subcommand)]
    kind: FaultKind,
    /// Aim at this satellite
    #[arg(long, global = true, value_name = "ID")]
    satellite: Option<u16>,
    /// Aim at a random satellite
    #[arg(long, global = true)]
    random: bool,
    /// Aim at every satellite of this host
    #[arg(long, global = true, value_name = "NAME")]
    host: Option<String>,
    #[command(flatten)]
    cell: CellArguments,
    /// Aim at the cell's next owner instead of its owner
    #[arg(long, global = true)]
    successor: bool,
    /// Inject this long after the cell's next handoff, or before it if negative
    #[arg(long, global = true, value_name = "MS", allow_negative_numbers = true)]
    handoff_offset_ms: Option<i32>,
    /// How long the fault lasts, or how long an ended process stays down
    #[arg(long, global = true, value_name = "MS", default_value_t = 5000)]
    duration_ms: u32,
    #[command(flatten)]
    cluster: ClusterArguments,
}

impl Arguments {
    pub(crate) async fn run(self) -> Result<()> {
        let admin = self.cluster.create_admin_client()?;
        let cell = self.cell.find_cell(admin.get_cluster())?;
        let duration = Duration::from_millis(self.duration_ms.into());
        if let Some(host) = &self.host {
            let has_other_target = cell.is_some() || self.satellite.is_some() || self.random;
            ensure!(
                !has_other_target && !self.successor && self.handoff_offset_ms.is_none(),
                "--host cannot be combined with another target or --handoff-offset-ms"
            );
            admin.inject_host_fault(host, self.kind, duration).await?;
            println!("Injected {:?} into host {host} for {duration:?}.", self.kind);
            return Ok(());
        }
        let is_cluster_wide = matches!(self.kind, FaultKind::CpuShortage { .. });
        let target = match (cell, self.successor, self.satellite, self.random) {
            (Some(cell), false, None, false) => FaultTarget::Owner(cell),
            (Some(cell), true, None, false) => FaultTarget::Successor(cell),
            (None, false, Some(id), false) => FaultTarget::Satellite(SatelliteId(id)),
            (None, false, None, true) => FaultTarget::Satellite(
                *admin.list_satellites().choose(&mut rand::rng()).expect("satellites exist"),
            ),
            (None, false, None, false) if is_cluster_wide => FaultTarget::Satellite(SatelliteId(0)),
            _ => bail!(
                "pass one target: --satellite ID, --host NAME, --random, or a cell (--at LAT,LON \
                 or --cell INDEX), optionally with --successor"
            ),
        };
        let mut injection_time = Timestamp::default();
        if let Some(offset_ms) = self.handoff_offset_ms {
            let cell = cell.context("--handoff-offset-ms needs --at or --cell")?;
            let resolution_time;
            (resolution_time, injection_time) =
                plan_times(&admin.get_cluster().schedule, cell, offset_ms);
            sleep_until(resolution_time).await;
        }
        let satellite = admin.resolve_target(target).await?;
        sleep_until(injection_time).await;
        admin.inject_fault(satellite, self.kind, duration).await?;
        let scope = match is_cluster_wide {
            true => "all satellites".to_owned(),
            false => format!("satellite {satellite}"),
        };
        println!("Injected {:?} into {scope} for {duration:?}.", self.kind);
        Ok(())
    }
}

/// Returns when to resolve the target and when to inject, for the first handoff of `cell` that
/// leaves time for both. The target is resolved before the handoff, whatever `offset_ms` is.
fn plan_times(schedule: &Schedule, cell: CellId, offset_ms: i32) -> (Timestamp, Timestamp) {
    let lead_time =
        RESOLUTION_LEAD_TIME + Duration::from_millis(offset_ms.min(0).unsigned_abs().into());
    let handoff = schedule.get_tenure(cell, Timestamp::from(SystemTime::now()) + lead_time).end;
    (handoff - lead_time, Timestamp(handoff.0.saturating_add_signed(i64::from(offset_ms) * 1000)))
}

async fn sleep_until(time: Timestamp) {
    tokio::time::sleep(time - Timestamp::from(SystemTime::now())).await;
}
