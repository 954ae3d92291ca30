//! The JSON that the map reads. `web/types.d.ts` declares the same shapes.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use axum::Json;
use axum::extract::{Query, State};
use serde::{Deserialize, Serialize};
use zimra_admin::{GroupName, GroupStatus, serialize_cell};
use zimra_orbit::{Constellation, Location, Schedule};
use zimra_protocol::{CellId, LeaseNumber, SatelliteId, Timestamp};

use crate::Console;
use crate::latency::Sample;
use crate::poller::{HISTORY_LENGTH, Handoff};
use crate::ring::Tail;

/// What is constant while the process runs.
#[derive(Serialize)]
pub(crate) struct Layout {
    constellation: Constellation,
    started_at_us: Timestamp,
    /// The orbit time at `started_at_us`.
    orbit_time_s: f64,
    time_scale: f64,
    orbit_period_us: u128,
    tenure_length_us: u128,
    history_length_us: u128,
    sites: Vec<NamedCell>,
}

#[derive(Serialize)]
struct NamedCell {
    name: &'static str,
    #[serde(serialize_with = "serialize_cell")]
    cell: CellId,
    latitude: f64,
    longitude: f64,
}

pub(crate) async fn get_layout(State(console): State<Arc<Console>>) -> Json<Layout> {
    let (config, schedule) = (&console.cluster.config, &console.cluster.schedule);
    let sites = console.sites.iter().map(|site| NamedCell {
        name: site.name,
        cell: site.location.to_cell(),
        latitude: site.location.latitude,
        longitude: site.location.longitude,
    });
    Json(Layout {
        constellation: config.constellation,
        started_at_us: console.started_at,
        orbit_time_s: schedule.get_orbit_time_s(console.started_at),
        time_scale: config.time_scale,
        orbit_period_us: schedule.get_orbit_period().as_micros(),
        tenure_length_us: schedule.get_tenure_length().as_micros(),
        history_length_us: HISTORY_LENGTH.as_micros(),
        sites: sites.collect(),
    })
}

/// The `next_position` values of the viewer's previous state.
#[derive(Default, Deserialize)]
#[serde(default)]
pub(crate) struct Positions {
    handoffs: u64,
    samples: u64,
}

#[derive(Serialize)]
pub(crate) struct MapState {
    /// Another value than the layout's means that the layout and all positions are obsolete.
    started_at_us: Timestamp,
    time_us: Timestamp,
    /// The time until a newer state can be requested.
    refresh_after_ms: u128,
    healthy: bool,
    unreachable: Vec<SatelliteId>,
    cells: Vec<Cell>,
    /// False while a directory shard is unavailable: a cell without replicas may then be missing.
    has_all_cells: bool,
    handoffs: Tail<Handoff>,
    samples: Tail<Sample>,
}

#[derive(Serialize)]
struct Cell {
    #[serde(serialize_with = "serialize_cell")]
    cell: CellId,
    latitude: f32,
    longitude: f32,
    owner: Option<SatelliteId>,
    lease_number: LeaseNumber,
    voters: Vec<SatelliteId>,
    learners: Vec<SatelliteId>,
    /// The voters that do not answer, or have lost their replicas.
    unreachable: Vec<SatelliteId>,
    is_under_replicated: bool,
    next_handoff_us: Timestamp,
}

pub(crate) async fn get_state(
    State(console): State<Arc<Console>>,
    Query(positions): Query<Positions>,
) -> Json<MapState> {
    let mut poller = console.poller.lock().await;
    let (status, expiry) = poller.get_status().await;
    let handoffs = poller.read_handoffs(positions.handoffs);
    drop(poller);
    let (schedule, now) = (&console.cluster.schedule, SystemTime::now().into());
    let cells = status
        .groups
        .iter()
        .filter_map(|group| describe_cell(group, status.required_host_count, schedule, now));
    Json(MapState {
        started_at_us: console.started_at,
        time_us: now,
        refresh_after_ms: expiry.saturating_duration_since(Instant::now()).as_millis() + 1,
        healthy: status.healthy,
        unreachable: status.unreachable.clone(),
        cells: cells.collect(),
        has_all_cells: status.unavailable.iter().all(|it| matches!(it.name, GroupName::Cell(_))),
        handoffs,
        samples: console.get_recorder().read_samples(positions.samples),
    })
}

fn describe_cell(
    group: &GroupStatus,
    required_host_count: usize,
    schedule: &Schedule,
    now: Timestamp,
) -> Option<Cell> {
    let GroupName::Cell(cell) = group.name else { return None };
    let centre = Location::from_cell(cell)?;
    Some(Cell {
        cell,
        latitude: centre.latitude as f32,
        longitude: centre.longitude as f32,
        owner: group.holder.filter(|_| group.is_available()),
        lease_number: group.lease_number,
        voters: group.voters.clone(),
        learners: group.learners.clone(),
        unreachable: group.unreachable.clone(),
        is_under_replicated: group.lacks_copies(required_host_count),
        next_handoff_us: schedule.get_tenure(cell, now).end,
    })
}
