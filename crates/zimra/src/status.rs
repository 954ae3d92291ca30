//! `zimra status`: the health of the cluster, or the lease of one cell.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use zimra_admin::{CellState, CellStatus, ClusterStatus, GroupStatus, SatelliteStatus, Standby};
use zimra_config::get_mismatch_advice;
use zimra_protocol::SatelliteId;

use crate::arguments::{CellArguments, ClusterArguments};

/// The text output lists this many problems of each kind; `--json` lists all.
const MAX_LISTED_PROBLEMS: usize = 10;
const ROLLBACK_CAUSE: &str = "rolled back: its logs lack commits that the directory records. \
                              Start a satellite with a newer replica, or run `zimra recover`";

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    cell: CellArguments,
    /// Print JSON
    #[arg(long)]
    json: bool,
    /// First wait until the cluster is healthy, for at most this long [default: 60]
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "60")]
    wait_healthy: Option<u32>,
}

impl Arguments {
    /// Returns whether the cluster or the cell is healthy.
    pub(crate) async fn run(self) -> Result<bool> {
        let admin = self.cluster.create_admin_client()?;
        let timeout = Duration::from_secs(self.wait_healthy.unwrap_or(0).into());
        let cluster_status = admin.wait_for_status(timeout, |status| status.healthy);
        let Some(cell) = self.cell.find_cell(admin.get_cluster())? else {
            let status = cluster_status.await;
            print_report(&status, self.json, describe_cluster)?;
            return Ok(status.healthy);
        };
        let is_wait_satisfied = self.wait_healthy.is_none() || cluster_status.await.healthy;
        let mut status = admin.get_cell_status(cell).await;
        admin.add_standby(&mut status).await;
        print_report(&status, self.json, describe_cell)?;
        Ok(is_wait_satisfied && status.state != CellState::Unavailable)
    }
}

/// Prints `report` as JSON, or as the lines of `describe`. A closed pipe is no error.
pub(crate) fn print_report<T: Serialize>(
    report: &T,
    is_json: bool,
    describe: impl FnOnce(&T) -> Vec<String>,
) -> Result<()> {
    let text =
        if is_json { serde_json::to_string_pretty(report)? } else { describe(report).join("\n") };
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

fn describe_cluster(status: &ClusterStatus) -> Vec<String> {
    let satellite_count = status.satellites.len() - status.retired.len();
    let reachable_count = satellite_count - status.unreachable.len();
    let draining_count = status.satellites.iter().filter(|satellite| satellite.is_draining).count();
    let health = if status.healthy { "healthy" } else { "UNHEALTHY" };
    let mut lines = vec![
        format_row("cluster", format_args!("{} is {health}", status.cluster_id)),
        format_row(
            "satellites",
            format_args!("{reachable_count} of {satellite_count} up, {draining_count} draining"),
        ),
        format_row("retired", format_ids(&status.retired)),
        format_row("cells", status.cell_count),
        format_row("outbox age", format_args!("{} ms", status.outbox_age_ms)),
        format_row(
            "disk use",
            format_args!(
                "{} MiB, {} disks full",
                status.disk_used_bytes.div_ceil(1 << 20),
                status.full_disk_count
            ),
        ),
    ];
    let errors =
        status.satellites.iter().filter(|satellite| !satellite.is_retired).filter_map(
            |satellite| Some(format!("{}, {}", satellite.host, satellite.error.as_ref()?)),
        );
    let mismatched_settings = (status.satellites.iter())
        .filter(|satellite| satellite.error.is_none() && !satellite.is_retired)
        .map(|satellite| satellite.mismatched_setting);
    let mismatches = status.satellites.iter().filter_map(|satellite| {
        let (SatelliteStatus { host, id, .. }, name) = (satellite, satellite.mismatched_setting?);
        let advice = select_mismatch_advice(name, mismatched_settings.clone());
        Some(format!("{host}, satellite {id} has another `{name}`: {advice}"))
    });
    let describe_groups = |groups: &[GroupStatus]| groups.iter().map(describe_group).collect();
    let faults = status.faults.iter().map(|fault| {
        format!("satellite {} {} (`{}`)", fault.satellite, fault.description, fault.metric)
    });
    let archive_shards = status.under_replicated_archive_shards.iter().map(|shard| {
        let (holders, unconfirmed) = (format_ids(&shard.holders), format_ids(&shard.unconfirmed));
        format!(
            "archive shard {}: holders {holders}, unconfirmed {unconfirmed}",
            shard.archive_shard
        )
    });
    let under_replicated = status.under_replicated.iter().map(describe_group).chain(archive_shards);
    let lagging_standbys = (status.lagging_standbys.iter())
        .map(|group| format!("{}: standby {}", group.name, describe_standby(group.standby)));
    for (label, problems) in [
        ("unreachable", errors.collect::<Vec<_>>()),
        ("misconfigured", mismatches.collect()),
        ("unavailable", describe_groups(&status.unavailable)),
        ("unregistered", status.unregistered.iter().map(ToString::to_string).collect()),
        ("under-replicated", under_replicated.collect()),
        ("lagging standbys", lagging_standbys.collect()),
        ("faults", faults.collect()),
        ("late handoffs", describe_groups(&status.late_handoffs)),
    ] {
        lines.push(format_row(label, problems.len()));
        lines.extend(problems.iter().take(MAX_LISTED_PROBLEMS).map(|line| format!("  {line}")));
        if problems.len() > MAX_LISTED_PROBLEMS {
            lines.push("  ... (--json lists all)".to_owned());
        }
    }
    lines
}

/// Returns the advice for the setting `name`, given the mismatch of each satellite that has answered.
fn select_mismatch_advice<'a>(
    name: &str,
    mut mismatched_settings: impl Iterator<Item = Option<&'a str>>,
) -> String {
    let advice = get_mismatch_advice(name);
    match mismatched_settings.all(|setting| setting == Some(name)) {
        true => format!(
            "every satellite differs from this machine, so first check its own files; otherwise {advice}"
        ),
        false => advice.to_owned(),
    }
}

fn describe_group(group: &GroupStatus) -> String {
    let cause = if group.is_rolled_back { format!("; {ROLLBACK_CAUSE}") } else { String::new() };
    format!(
        "{}: lease {}, holder {}, voters {}, unreachable {}, planes {}, hosts {}{cause}",
        group.name,
        group.lease_number,
        format_ids(group.holder.as_slice()),
        format_ids(&group.voters),
        format_ids(&group.unreachable),
        group.plane_count,
        group.host_count
    )
}

fn describe_cell(status: &CellStatus) -> Vec<String> {
    let state = match status.state {
        CellState::Available => "is available",
        CellState::Unavailable => "is UNAVAILABLE",
        CellState::Absent => "does not exist yet: the first sign-up in it creates it",
    };
    let mut lines = vec![
        format_row("cell", format_args!("{} {state}", status.cell)),
        format_row("lease number", status.lease_number),
    ];
    lines.extend(status.is_rolled_back.then(|| format_row("cause", ROLLBACK_CAUSE)));
    lines.extend(status.owner.iter().map(|owner| format_row("owner", describe_satellite(owner))));
    lines.extend(
        status.replicas.iter().map(|voter| format_row("replica", describe_satellite(voter))),
    );
    lines.extend([
        format_row("standby", describe_standby(status.standby)),
        format_row("staging", format_ids(&status.learners)),
        format_row("unreachable", format_ids(&status.unreachable)),
        format_row("scheduled owner", status.scheduled_owner),
        format_row("next handoff", format_args!("in {:.1} s", status.next_handoff_ms as f64 / 1e3)),
    ]);
    lines
}

fn describe_standby(standby: Option<Standby>) -> String {
    match standby {
        None => "none".to_owned(),
        Some(Standby { satellite, lag_ms: None }) => format!("{satellite}, of unknown age"),
        Some(Standby { satellite, lag_ms: Some(lag_ms) }) => {
            format!("{satellite}, {:.1} s behind", lag_ms as f64 / 1e3)
        }
    }
}

fn describe_satellite(satellite: &SatelliteStatus) -> String {
    let SatelliteStatus { id, plane, slot, host, pid, .. } = satellite;
    let process = pid.map_or("unreachable".to_owned(), |pid| format!("pid {pid}"));
    format!("{id} (plane {plane}, slot {slot}) on {host}, {process}")
}

fn format_row(label: &str, value: impl Display) -> String {
    format!("{label:<18}{value}")
}

pub(crate) fn format_ids(satellites: &[SatelliteId]) -> String {
    let ids: Vec<_> = satellites.iter().map(SatelliteId::to_string).collect();
    if ids.is_empty() { "none".to_owned() } else { ids.join(" ") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn advice_names_this_machine_only_if_every_satellite_differs() {
        let name = "zone_resolution";
        for (other_setting, expected) in [(Some(name), true), (None, false)] {
            let advice = select_mismatch_advice(name, [Some(name), other_setting].into_iter());
            assert_eq!(advice.contains("this machine"), expected, "{advice}");
        }
    }
}
