//! Finds the writes whose frames a failed router or link dropped, before routes detoured around it.

use std::ops::Range;
use std::time::Duration;

use zimra_admin::FaultKind;
use zimra_orbit::{Outages, Schedule};
use zimra_protocol::{CellId, SatelliteId, Timestamp};

use super::Observations;
use super::timeline::{Timeline, is_overlap};
use crate::faults::PlannedFault;

/// The profiles' `route_detection_delay_ms`, and 50 ms to report the fault to every satellite.
const OUTAGE_DURATION: Duration = Duration::from_millis(250);

/// Returns whether an outage that was undetected during `interval` lay on a route between the
/// holders and voters of `cells`. The failed satellite's own routes do not count.
pub(super) fn is_route_interrupted(
    observations: &Observations<'_>,
    timeline: &Timeline<'_>,
    cells: [CellId; 2],
    interval: &Range<Timestamp>,
) -> bool {
    let Observations { schedule, faults, .. } = observations;
    let is_undetected =
        |fault: &&PlannedFault| is_overlap(&(fault.start..fault.start + OUTAGE_DURATION), interval);
    faults.iter().filter(is_undetected).any(|fault| {
        let holders = cells.map(|id| {
            let cell = timeline.get_cell(id);
            cell.find_holder(fault.start).unwrap_or_else(|| cell.get_scheduled_owner(fault.start))
        });
        let voters = cells.map(|cell| schedule.select_voters(cell, fault.start, |_| true));
        let destinations = [&holders, voters.as_flattened()].concat();
        holders.into_iter().any(|holder| is_on_route(fault, schedule, holder, &destinations))
    })
}

fn is_on_route(
    fault: &PlannedFault,
    schedule: &Schedule,
    source: SatelliteId,
    destinations: &[SatelliteId],
) -> bool {
    let routes = schedule.compute_routes(source, fault.start, &Outages::default());
    let mut hops = destinations.iter().flat_map(|satellite| routes.list_hops(*satellite));
    hops.any(|hop| drops_frames(fault, hop))
}

/// A cut of any link of a satellite counts for all four.
fn drops_frames(fault: &PlannedFault, (sender, receiver): (SatelliteId, SatelliteId)) -> bool {
    match fault.kind {
        FaultKind::LinkCut { .. } => [sender, receiver].contains(&fault.satellite),
        FaultKind::Cutoff { .. } => sender == fault.satellite,
        _ => fault.is_restart() && sender == fault.satellite,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_router_of_the_middle_voter_interrupts_replication() {
        let schedule = Schedule::new(Default::default()).unwrap();
        let voters = [0, 1, 2].map(SatelliteId);
        for (kind, index, expected) in
            [(FaultKind::Kill, 1, true), (FaultKind::Pause, 1, false), (FaultKind::Kill, 2, false)]
        {
            let (name, start, end) = Default::default();
            let fault = PlannedFault { name, kind, satellite: voters[index], start, end };
            assert_eq!(is_on_route(&fault, &schedule, voters[0], &voters), expected, "{fault:?}");
        }
    }
}
