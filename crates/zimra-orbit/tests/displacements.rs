//! Checks the displaced areas against the exact geometry and the real population.

#[path = "../examples/population/mod.rs"]
mod population;

use std::collections::BTreeSet;

use h3o::{CellIndex, Resolution};
use zimra_orbit::{Constellation, Heading, Location, Schedule, ScheduleParameters};
use zimra_protocol::{CellId, Timestamp};

const START: Timestamp = Timestamp(1_800_000_000_000_000);

fn build_parameters(zone_resolution: u8) -> ScheduleParameters {
    ScheduleParameters { zone_resolution, displacements: true, ..Default::default() }
}

fn build_schedule(zone_resolution: u8) -> Schedule {
    Schedule::new(build_parameters(zone_resolution)).unwrap()
}

fn list_displaced_areas() -> BTreeSet<CellId> {
    let schedule = build_schedule(3);
    let mut areas =
        BTreeSet::from_iter(population::list_cells().iter().map(|it| schedule.get_zone(it.0)));
    areas.retain(|area| schedule.get_displacement(*area).is_some());
    assert!(areas.len() > 100);
    areas
}

/// Returns the cells of `area` that are furthest from its centre, each with its furthest vertex.
fn list_outer_points(area: CellId) -> Vec<(CellId, Location)> {
    let centre = Location::from_cell(area).unwrap();
    let compare_distances = |first: &Location, second: &Location| {
        centre.measure_distance_km(*first).total_cmp(&centre.measure_distance_km(*second))
    };
    let find_outer_point = |cell: CellIndex| {
        let boundary = cell.boundary();
        let vertices = boundary.iter().map(|it| Location::new(it.lat(), it.lng()).unwrap());
        (CellId::from_h3(cell.into()), vertices.max_by(compare_distances).unwrap())
    };
    let ancestor = CellIndex::try_from(area.to_h3()).unwrap().parent(Heading::RESOLUTION).unwrap();
    let mut points = Vec::from_iter(ancestor.children(Resolution::Five).map(find_outer_point));
    points.sort_by(|first, second| compare_distances(&second.1, &first.1));
    points.truncate(18);
    points
}

#[test]
fn displaced_owner_is_visible_from_its_whole_area_with_the_usual_margin() {
    let points = Vec::from_iter(list_displaced_areas().into_iter().flat_map(list_outer_points));
    for zone_resolution in [3, 4, 5] {
        let schedule = build_schedule(zone_resolution);
        let undisplaced = ScheduleParameters { zone_resolution, ..Default::default() };
        let margin = Schedule::new(undisplaced).unwrap().get_visibility_margin();
        assert_eq!(schedule.get_visibility_margin(), margin);
        for &(cell, point) in &points {
            // 150 tenures include three changes of plane.
            for tenure in schedule.list_tenures(cell, START).take(150) {
                for time in [tenure.start - margin, tenure.end + margin] {
                    let delay = schedule.get_ground_delay(point, tenure.owner, time);
                    assert!(delay.is_some(), "{point} does not see {tenure:?} at {time:?}");
                }
            }
        }
    }
}

#[test]
fn displaced_tenures_partition_time_vary_by_a_tenth_and_follow_their_plane() {
    let (schedule, constellation) = (build_schedule(3), Constellation::FULL);
    for area in list_displaced_areas() {
        let tenures = Vec::from_iter(schedule.list_tenures_with_past(area, START, 3).take(210));
        assert_eq!(tenures[3], schedule.get_tenure(area, START));
        let mut plane_change_count = 0;
        for pair in tenures.windows(2) {
            let (tenure, next) = (pair[0], pair[1]);
            assert_eq!(tenure.end, next.start);
            assert_eq!(schedule.get_tenure(area, tenure.start), tenure);
            assert_eq!(schedule.get_tenure(area, Timestamp(tenure.end.0 - 1)), tenure);
            let length = (tenure.end - tenure.start).div_duration_f64(schedule.get_tenure_length());
            assert!((0.9..1.1).contains(&length), "{tenure:?}");
            let [old_plane, new_plane] = [tenure, next].map(|it| constellation.get_plane(it.owner));
            if old_plane == new_plane {
                assert_eq!(next.owner, constellation.list_neighbours(tenure.owner)[1]);
            } else {
                assert_eq!(new_plane, (old_plane + 1) % constellation.plane_count);
                plane_change_count += 1;
            }
        }
        assert!((4..=5).contains(&plane_change_count), "{plane_change_count} changes of plane");
    }
}

#[test]
fn busiest_satellite_usually_owns_under_72_000_sessions_and_never_95_000() {
    let cells = population::list_cells();
    for zone_resolution in [3, 4, 5] {
        let schedule = build_schedule(zone_resolution);
        let find_peak = |index: u64| {
            let time = Timestamp(START.0 + index * 719_000_000);
            let mut loads = vec![0.0; Constellation::FULL.get_satellite_count()];
            for (cell, session_count) in &cells {
                loads[usize::from(schedule.get_tenure(*cell, time).owner.0)] += session_count;
            }
            loads.into_iter().fold(0.0, f64::max) as u32
        };
        let mut peaks = Vec::from_iter((0..121).map(find_peak));
        peaks.sort_unstable();
        assert!(peaks[60] < 72_000 && peaks[120] < 95_000, "{zone_resolution}: {peaks:?}");
    }
}

#[test]
fn displacements_are_selected_for_gateways_on_many_hosts_and_refused_if_out_of_view() {
    let selected =
        ScheduleParameters { host_count: 8, displacements: false, ..build_parameters(3) };
    let constellation =
        Constellation { plane_count: 36, minimum_elevation_degrees: 30.0, ..Constellation::FULL };
    let short_passes = ScheduleParameters { constellation, ..selected };
    for (parameters, is_selected, expected_error) in [
        (selected, true, None),
        (ScheduleParameters { zone_resolution: 5, owner_resolution: 3, ..selected }, true, None),
        (ScheduleParameters { host_count: 7, ..selected }, false, None),
        (ScheduleParameters { zone_resolution: 4, ..selected }, false, None),
        (ScheduleParameters { phase_offsets: false, ..selected }, false, Some("`phase_offsets")),
        (short_passes, false, Some("out of view")),
    ] {
        let schedule = Schedule::new(parameters).unwrap();
        assert_eq!(schedule.select_displacements(), is_selected, "{parameters:?}");
        let error = Schedule::new(ScheduleParameters { displacements: true, ..parameters }).err();
        assert_eq!(error.is_some(), expected_error.is_some(), "{parameters:?}");
        assert!(error.zip(expected_error).is_none_or(|(error, text)| error.0.contains(text)));
    }
}
