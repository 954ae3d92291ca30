//! Checks the schedule and the assignment to hosts against the real population at the whole peak.

#[path = "../examples/host_figures/host_loads.rs"]
mod host_loads;
#[path = "../examples/population/mod.rs"]
mod population;

use std::collections::BTreeSet;

use h3o::CellIndex;
use zimra_orbit::{Heading, Location, Schedule, ScheduleParameters};
use zimra_protocol::{CellId, Timestamp};

const START: Timestamp = Timestamp(1_800_000_000_000_000);

fn build_schedule(zone_resolution: u8) -> Schedule {
    Schedule::new(ScheduleParameters { zone_resolution, ..Default::default() }).unwrap()
}

/// Returns instants that span a day, at an interval that is no multiple of a tenure.
fn list_times() -> impl Iterator<Item = Timestamp> {
    (0..60).map(|index| Timestamp(START.0 + index * 1_439_000_000))
}

#[test]
fn no_satellite_owns_more_than_140_000_sessions() {
    let cells = population::list_cells();
    for schedule in [3, 4, 5].map(build_schedule) {
        for time in list_times() {
            let mut loads = vec![0.0; schedule.get_constellation().get_satellite_count()];
            for (cell, session_count) in &cells {
                loads[usize::from(schedule.get_tenure(*cell, time).owner.0)] += session_count;
            }
            let peak = loads.into_iter().fold(0.0, f64::max);
            assert!(peak <= 140_000.0, "{peak} sessions at {time:?}");
        }
    }
}

#[test]
fn owner_of_either_heading_is_visible_from_its_whole_zone_and_hands_off_to_a_neighbour() {
    let cells = population::list_cells();
    for schedule in [3, 4, 5].map(build_schedule) {
        let margin = schedule.get_visibility_margin();
        let mut southbound_count = 0;
        for &(cell, _) in cells.iter().step_by(97) {
            let is_southbound = schedule.get_heading(cell) == Heading::Southbound;
            southbound_count += u32::from(is_southbound);
            let vertices: Vec<_> = (CellIndex::try_from(cell.to_h3()).unwrap().boundary().iter())
                .map(|vertex| Location::new(vertex.lat(), vertex.lng()).unwrap())
                .collect();
            // 100 tenures include two changes of plane.
            let tenures: Vec<_> = schedule.list_tenures(cell, START).take(100).collect();
            for pair in tenures.windows(2) {
                let (tenure, next_owner) = (pair[0], pair[1].owner);
                let times = [tenure.start - margin, tenure.end + margin];
                for (vertex, time) in vertices.iter().flat_map(|it| times.map(|time| (*it, time))) {
                    let delay = schedule.get_ground_delay(vertex, tenure.owner, time);
                    assert!(delay.is_some(), "{vertex} does not see {tenure:?} at {time:?}");
                }
                let [first, last] =
                    times.map(|it| schedule.get_position(tenure.owner, it).latitude);
                assert!(vertices[0].latitude.abs() > 45.0 || (last < first) == is_southbound);
                assert!(schedule.estimate_delay(tenure.owner, next_owner).as_millis() < 25);
            }
        }
        assert!(southbound_count > 10);
    }
}

#[test]
fn cells_of_a_zone_hand_off_together() {
    let centre = "19.07,72.88".parse::<Location>().unwrap().to_cell().get_centre_cell(3);
    let city = CellIndex::try_from(centre.to_h3()).unwrap().parent(Heading::RESOLUTION).unwrap();
    for (zone_resolution, owner_resolution, expected_count) in
        [(3, 5, 1), (4, 5, 7), (5, 5, 49), (5, 3, 1), (5, 4, 7)]
    {
        let parameters =
            ScheduleParameters { zone_resolution, owner_resolution, ..Default::default() };
        let schedule = Schedule::new(parameters).unwrap();
        let cells = city.children(h3o::Resolution::Five).map(|it| CellId::from_h3(it.into()));
        let handoffs: BTreeSet<_> =
            cells.map(|cell| schedule.get_tenure(cell, START).end).collect();
        assert_eq!(handoffs.len(), expected_count);
    }
}

#[test]
fn lost_host_needs_a_quarter_of_spare_capacity() {
    let cells = population::list_cells();
    for host_count in [11, 16] {
        let parameters = ScheduleParameters { host_count, ..Default::default() };
        let host_strides = Schedule::new(parameters).unwrap().select_host_strides();
        let schedule = Schedule::new(ScheduleParameters { host_strides, ..parameters }).unwrap();
        schedule.validate_host_strides().unwrap();
        let samples =
            list_times().map(|time| host_loads::compute_host_peaks(&schedule, &cells, time));
        let [peak, peak_after_loss] =
            samples.fold([0.0; 2], |it, sample| [sample[0].max(it[0]), sample[1].max(it[1])]);
        assert!(peak_after_loss <= 1.25 * peak, "{host_count} hosts: {peak}%, {peak_after_loss}%");
        for host in 0..host_count {
            let successor_hosts: BTreeSet<_> = (schedule.get_constellation().list_satellites())
                .filter(|satellite| schedule.get_host(*satellite) == host)
                .map(|it| schedule.get_host(schedule.get_constellation().list_neighbours(it)[1]))
                .collect();
            assert!(successor_hosts.len() >= 3, "host {host} fails over to {successor_hosts:?}");
        }
    }
}
