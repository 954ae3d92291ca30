//! Checks the closed-form schedule, the placement and the routes against the exact geometry.

use std::collections::BTreeSet;
use std::time::Duration;

use zimra_orbit::{Constellation, Link, Location, Outages, Schedule, ScheduleParameters};
use zimra_protocol::{CellId, SatelliteId, Timestamp};

const START: Timestamp = Timestamp(1_800_000_000_000_000);
const SMALL_CONSTELLATION: Constellation = Constellation {
    plane_count: 4,
    slots_per_plane: 8,
    phasing: 0,
    altitude_km: 15_000.0,
    minimum_elevation_degrees: 2.0,
    speed_scale: 474.0,
    ..Constellation::FULL
};

fn build_schedule(host_count: usize) -> Schedule {
    Schedule::new(ScheduleParameters { host_count, archive_shard_count: 8, ..Default::default() })
        .unwrap()
}

fn build_both_schedules() -> [Schedule; 2] {
    let small = ScheduleParameters { constellation: SMALL_CONSTELLATION, ..Default::default() };
    [build_schedule(1), Schedule::new(small).unwrap()]
}

/// Covers all served latitudes and both sides of the antimeridian.
fn list_locations() -> impl Iterator<Item = Location> {
    (-17..=17).flat_map(|step| {
        [-180.0, -179.9, -61.0, 3.4, 179.9]
            .map(|longitude| Location::new(f64::from(step) * 3.4, longitude).unwrap())
    })
}

fn count_distinct<T: Ord>(values: impl IntoIterator<Item = T>) -> usize {
    values.into_iter().collect::<BTreeSet<_>>().len()
}

#[test]
fn owner_is_visible_for_its_tenure_and_both_margins() {
    for schedule in build_both_schedules() {
        let margin = schedule.get_visibility_margin();
        for location in list_locations() {
            assert!(schedule.is_covered(location.to_cell()));
            // 1,100 tenures pass through every plane.
            for tenure in schedule.list_tenures(location.to_cell(), START).take(1100) {
                for time in [tenure.start - margin, tenure.start, tenure.end + margin] {
                    let delay = schedule.get_ground_delay(location, tenure.owner, time);
                    assert!(delay.is_some(), "{location} does not see {tenure:?} at {time:?}");
                }
            }
        }
    }
}

#[test]
fn tenures_partition_time_to_the_microsecond() {
    for schedule in build_both_schedules() {
        for cell in list_locations().map(Location::to_cell) {
            let mut previous_end = schedule.get_tenure(cell, START).start;
            for tenure in schedule.list_tenures(cell, START).take(50) {
                assert_eq!(tenure.start, previous_end);
                assert_eq!(schedule.get_tenure(cell, tenure.start), tenure);
                assert_eq!(schedule.get_tenure(cell, Timestamp(tenure.end.0 - 1)), tenure);
                previous_end = tenure.end;
            }
        }
    }
}

#[test]
fn handoffs_go_to_a_near_neighbour_and_never_to_the_previous_plane() {
    let schedule = build_schedule(1);
    let tenures: Vec<_> =
        schedule.list_tenures(Location::LAGOS.to_cell(), START).take(1100).collect();
    let mut plane_change_count = 0;
    for pair in tenures.windows(2) {
        let [old, new] = [0, 1].map(|index| Constellation::FULL.get_plane(pair[index].owner));
        if old == new {
            assert!(Constellation::FULL.list_neighbours(pair[0].owner).contains(&pair[1].owner));
            continue;
        }
        plane_change_count += 1;
        assert_eq!(new, (old + 1) % 22);
        let routes = schedule.compute_routes(pair[0].owner, pair[0].end, &Outages::default());
        assert!(routes.list_hops(pair[1].owner).count() <= 4);
    }
    assert!((23..=24).contains(&plane_change_count));
}

#[test]
fn phase_offsets_spread_the_handoffs_of_a_city() {
    let count_handoff_seconds = |phase_offsets| {
        let schedule =
            Schedule::new(ScheduleParameters { phase_offsets, ..Default::default() }).unwrap();
        let locations = (0..100).map(|index| {
            Location::new(6.0 + f64::from(index / 10) * 0.08, 3.0 + f64::from(index % 10) * 0.08)
                .unwrap()
        });
        count_distinct(
            locations
                .map(|location| schedule.get_tenure(location.to_cell(), START).end.0 / 5_000_000),
        ) * 5
    };
    assert!(count_handoff_seconds(false) <= 30);
    assert!(count_handoff_seconds(true) >= 55);
}

#[test]
fn handoff_stride_lengthens_tenures_and_needs_a_wider_footprint() {
    let cell = Location::LAGOS.to_cell();
    for (handoff_stride, minimum_elevation_degrees) in [(2, 17.0), (3, 10.0)] {
        let parameters = ScheduleParameters { handoff_stride, ..Default::default() };
        assert!(Schedule::new(parameters).unwrap_err().0.contains("handoff_stride"));
        let constellation = Constellation { minimum_elevation_degrees, ..Constellation::FULL };
        let schedule = Schedule::new(ScheduleParameters { constellation, ..parameters }).unwrap();
        assert_eq!(schedule.get_tenure_length().as_secs() / 82, handoff_stride.into());
        for tenure in schedule.list_tenures(cell, START).take(1000) {
            for time in [tenure.start, tenure.end] {
                assert!(schedule.get_ground_delay(Location::LAGOS, tenure.owner, time).is_some());
            }
        }
    }
}

#[test]
fn invalid_input_is_refused_without_a_panic() {
    let schedule = build_schedule(4);
    for cell in
        [CellId(u32::MAX), CellId((1 << 22) - 1), Location::new(70.0, 0.0).unwrap().to_cell()]
    {
        assert!(!schedule.is_covered(cell));
        for time in [Timestamp(0), Timestamp(u64::MAX)] {
            assert_eq!(count_distinct(schedule.select_voters(cell, time, |_| true)), 3);
        }
    }
    let routes = schedule.compute_routes(SatelliteId(u16::MAX), START, &Outages::default());
    assert_eq!(routes.get_delay(SatelliteId(0)), None);
    for text in ["91,0", "0,181", "nan,0", "6.5", "a,b"] {
        assert!(text.parse::<Location>().is_err(), "{text}");
    }
    assert_eq!(" 6.5244 , 3.3792".parse(), Ok(Location::LAGOS));
}

#[test]
fn voters_are_the_next_usable_owners() {
    let (schedule, cell) = (build_schedule(1), Location::LAGOS.to_cell());
    let owners: Vec<_> =
        schedule.list_tenures(cell, START).map(|tenure| tenure.owner).take(4).collect();
    assert_eq!(schedule.select_voters(cell, START, |_| true), owners[..3]);
    assert_eq!(
        schedule.select_voters(cell, START, |id| id != owners[1]),
        [owners[0], owners[2], owners[3]]
    );
    assert_eq!(schedule.select_voters(cell, START, |_| false), owners[..3]);
}

#[test]
fn copies_are_on_distinct_hosts_and_hosts_are_balanced() {
    let build_schedules = |host_count| {
        [None, build_schedule(host_count).select_host_strides()].map(|host_strides| {
            let parameters = ScheduleParameters { host_count, host_strides, ..Default::default() };
            (host_count, Schedule::new(parameters).unwrap())
        })
    };
    for (host_count, schedule) in
        [1, 2, 3, 4, 5, 7, 8, 16, 32, 71, 200, 1000].into_iter().flat_map(build_schedules)
    {
        let count_hosts = |satellites: [SatelliteId; 3]| {
            count_distinct(satellites.map(|id| schedule.get_host(id)))
        };
        let cell = Location::LAGOS.to_cell();
        let tenures: Vec<_> = schedule.list_tenures(cell, START).take(1100).collect();
        for window in tenures.windows(4) {
            let voters = schedule.select_voters(cell, window[1].start, |_| true);
            assert_eq!(count_hosts(voters), host_count.min(3));
            if host_count >= 5 {
                let planes = [1, 2].map(|index| Constellation::FULL.get_plane(window[index].owner));
                let third_index = if planes[0] == planes[1] { 3 } else { 0 };
                assert_eq!(voters, [1, 2, third_index].map(|index| window[index].owner));
            }
        }
        for shard in 0..32 {
            assert_eq!(count_hosts(schedule.get_directory_satellites(shard)), host_count.min(3));
            let holders = schedule.get_archive_satellites(shard);
            assert_eq!(count_hosts(holders), host_count.min(3));
            assert_eq!(count_distinct(holders.map(|id| Constellation::FULL.get_plane(id))), 3);
        }
        let mut satellite_counts = vec![0_usize; host_count];
        for satellite in Constellation::FULL.list_satellites() {
            satellite_counts[schedule.get_host(satellite)] += 1;
        }
        let mean = 1584 / host_count;
        assert!(
            satellite_counts.iter().all(|count| count.abs_diff(mean) <= 1 + mean / 20),
            "{satellite_counts:?}"
        );
    }
}

#[test]
fn every_band_of_slots_is_spread_over_all_hosts() {
    const BAND_SLOT_COUNT: u16 = 6;
    for host_count in [8, 24, 32, 36, 48, 72] {
        let schedule = build_schedule(host_count);
        for band in 0..Constellation::FULL.slots_per_plane / BAND_SLOT_COUNT {
            let mut satellite_counts = vec![0_usize; host_count];
            for satellite in Constellation::FULL.list_satellites() {
                satellite_counts[schedule.get_host(satellite)] +=
                    usize::from(Constellation::FULL.get_slot(satellite) / BAND_SLOT_COUNT == band);
            }
            let mean = satellite_counts.iter().sum::<usize>() / host_count;
            let is_balanced = satellite_counts.iter().all(|count| count.abs_diff(mean) <= 1);
            assert!(is_balanced, "band {band}: {satellite_counts:?}");
        }
    }
}

#[test]
fn visible_satellites_are_those_with_a_ground_link() {
    for schedule in build_both_schedules() {
        for degrees in (-58..=58).map(f64::from) {
            let location = Location::new(degrees, 3.0 * degrees).unwrap();
            let expected: Vec<_> = (schedule.get_constellation().list_satellites())
                .filter(|id| schedule.get_ground_delay(location, *id, START).is_some())
                .collect();
            let mut visible = schedule.list_visible(location, START);
            visible.sort_unstable();
            assert_eq!(visible, expected, "at {location}");
        }
    }
}

#[test]
fn ground_link_closes_at_the_set_time() {
    for schedule in build_both_schedules() {
        let visible = schedule.list_visible(Location::LAGOS, START);
        assert!(visible.contains(&schedule.get_tenure(Location::LAGOS.to_cell(), START).owner));
        for satellite in visible {
            let set_time = schedule.get_set_time(Location::LAGOS, satellite, START);
            let is_visible =
                |time| schedule.get_ground_delay(Location::LAGOS, satellite, time).is_some();
            let later = set_time + Duration::from_micros(10);
            assert!(is_visible(set_time - Duration::from_micros(10)) && !is_visible(later));
            assert_eq!(schedule.get_set_time(Location::LAGOS, satellite, later), later);
        }
    }
}

#[test]
fn propagation_delays_match_an_independent_model() {
    let schedule =
        Schedule::new(ScheduleParameters { hop_delay: Duration::ZERO, ..Default::default() })
            .unwrap();
    let compute_routes =
        |source| schedule.compute_routes(source, Timestamp(0), &Outages::default());
    assert_eq!(
        compute_routes(SatelliteId(0)).get_delay(SatelliteId(1)).unwrap().as_micros() / 10,
        201
    );
    let longest = (0..72).map(SatelliteId).map(compute_routes).flat_map(|routes| {
        Constellation::FULL.list_satellites().map(move |id| routes.get_delay(id).unwrap())
    });
    assert!((longest.max().unwrap().as_secs_f64() - 0.115).abs() < 0.001);
}

#[test]
fn estimated_delay_is_an_upper_bound() {
    for schedule in build_both_schedules() {
        let satellites = schedule.get_constellation().list_satellites();
        for source in satellites.clone().step_by(7) {
            let routes = schedule.compute_routes(source, START, &Outages::default());
            for destination in satellites.clone() {
                assert!(
                    routes.get_delay(destination).unwrap()
                        <= schedule.estimate_delay(source, destination)
                );
            }
        }
    }
}

#[test]
fn routes_detour_around_outages() {
    let schedule = build_schedule(1);
    let [source, relay, destination] = [0, 1, 2].map(SatelliteId);
    let direct = schedule.compute_routes(source, START, &Outages::default());
    let dead_relay = Outages { dead_satellites: [relay].into(), ..Default::default() };
    let cut_link =
        Outages { cut_links: [Link::new(destination, relay)].into(), ..Default::default() };
    for outages in [dead_relay, cut_link] {
        assert!(direct.passes_through(destination, &outages));
        assert!(!direct.passes_through(relay, &outages));
        let detour = schedule.compute_routes(source, START, &outages);
        assert!(!detour.passes_through(destination, &outages));
        assert!(detour.get_delay(destination) > direct.get_delay(destination));
    }
    let cut_links =
        Constellation::FULL.list_neighbours(relay).map(|other| Link::new(relay, other)).into();
    let routes =
        schedule.compute_routes(source, START, &Outages { cut_links, ..Default::default() });
    assert_eq!(routes.get_delay(relay), None);
}
