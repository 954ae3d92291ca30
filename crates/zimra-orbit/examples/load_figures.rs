//! Prints how a day of the real constellation's schedule spreads the whole peak over satellites,
//! and what that costs in handoffs and in round trips between owners.
//!
//! `cargo run --release -p zimra-orbit --example load_figures -- [ZONE_RESOLUTION [DISPLACEMENTS]]`

mod population;

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use zimra_orbit::{Heading, Location, Outages, Schedule, ScheduleParameters};
use zimra_protocol::{CellId, Timestamp};

const START_US: u64 = 1_000_000_000;
const DAY_US: u64 = 86_400_000_000;
const LOCAL_DISTANCE_KM: f64 = 300.0;
const PAIR_COUNT: usize = 20_000;
/// The share of the benchmark's conversations that stay within an H3 cell of resolution 3.
const CITY_SHARE: f64 = 0.7;

fn main() -> Result<(), Box<dyn Error>> {
    let zone_resolution = std::env::args().nth(1).map_or(Ok(5), |text| text.parse())?;
    let displacements = std::env::args().nth(2).map_or(Ok(false), |text| text.parse())?;
    let parameters = ScheduleParameters { zone_resolution, displacements, ..Default::default() };
    let schedule = Schedule::new(parameters)?;
    let cells = population::list_cells();
    let southbound = cells.iter().filter(|it| schedule.get_heading(it.0) == Heading::Southbound);
    println!("southbound sessions: {:.0}", southbound.map(|it| it.1).sum::<f64>());
    println!("visibility margin: {:.1?}", schedule.get_visibility_margin());
    print_load(&schedule, &cells);
    print_ground_links(&schedule, &cells)?;
    let measure_distance_km = |first, second| {
        let [first, second] = [first, second].map(|it| Location::from_cell(it).unwrap_or_default());
        first.measure_distance_km(second)
    };
    let is_local = |first, second| measure_distance_km(first, second) <= LOCAL_DISTANCE_KM;
    let is_same_city =
        |first: CellId, second: CellId| first.get_centre_cell(3) == second.get_centre_cell(3);
    let any_pairs = sample_pairs(&cells, PAIR_COUNT, |_, _| true)?;
    let mut benchmark_pairs = sample_pairs(&cells, PAIR_COUNT, is_same_city)?;
    let far_count = (PAIR_COUNT as f64 * (1.0 - CITY_SHARE) / CITY_SHARE) as usize;
    benchmark_pairs.extend(any_pairs[..far_count].iter().filter(|it| is_local(it[0], it[1])));
    print_round_trips("the benchmark's local sends", &schedule, &benchmark_pairs);
    let local_pairs = sample_pairs(&cells, PAIR_COUNT, is_local)?;
    print_round_trips("to anyone within 300 km", &schedule, &local_pairs);
    print_round_trips("to anyone", &schedule, &any_pairs);
    Ok(())
}

/// Applies every handoff of a day in order, so that it misses no peak.
fn print_load(schedule: &Schedule, cells: &[(CellId, f64)]) {
    let constellation = schedule.get_constellation();
    let mut loads = vec![(0.0, 0_u32); constellation.get_satellite_count()];
    let mut owners = Vec::new();
    for (cell, session_count) in cells {
        let mut tenures = schedule.list_tenures(*cell, Timestamp(START_US));
        let tenure = tenures.next().expect("tenures have no end");
        let load = &mut loads[usize::from(tenure.owner.0)];
        *load = (load.0 + session_count, load.1 + 1);
        owners.push((tenure, tenures, *session_count));
    }
    let (mut peak, mut handoff_count, mut plane_change_count) = (0.0_f64, 0_u32, 0_u32);
    let (mut owner_counts, mut peaks) = (Vec::new(), Vec::new());
    let mut lengths = (Duration::MAX, Duration::ZERO);
    // No tenure is shorter than a step, so a cell hands off at most once in each.
    let step_us = schedule.get_tenure_length().as_micros() as usize / 2;
    for step_end in (START_US..START_US + DAY_US).step_by(step_us).map(Timestamp) {
        owners.sort_by_key(|(tenure, ..)| tenure.end);
        let due_count = owners.partition_point(|(tenure, ..)| tenure.end <= step_end);
        for zone in owners[..due_count].chunk_by_mut(|first, second| first.0.end == second.0.end) {
            for (old, tenures, session_count) in zone {
                let new = tenures.next().expect("tenures have no end");
                let load = &mut loads[usize::from(old.owner.0)];
                *load = (load.0 - *session_count, load.1 - 1);
                let load = &mut loads[usize::from(new.owner.0)];
                *load = (load.0 + *session_count, load.1 + 1);
                peak = peak.max(load.0);
                handoff_count += 1;
                let planes = [old.owner, new.owner].map(|id| constellation.get_plane(id));
                plane_change_count += u32::from(planes[0] != planes[1]);
                lengths = (lengths.0.min(new.end - new.start), lengths.1.max(new.end - new.start));
                *old = new;
            }
        }
        owner_counts.push(loads.iter().filter(|load| load.1 > 0).count() as f64);
        peaks.push(loads.iter().map(|load| load.0).fold(0.0, f64::max));
    }
    println!(
        "busiest satellite: {peak:.0} sessions at most, median {:.0}; owners: median {:.0}",
        compute_percentiles(peaks)[0],
        compute_percentiles(owner_counts)[0]
    );
    println!(
        "handoffs: {:.0} a second, {:.2}% cross-plane; tenures of {lengths:.1?}",
        f64::from(handoff_count) * 1e6 / DAY_US as f64,
        f64::from(plane_change_count) * 100.0 / f64::from(handoff_count)
    );
}

/// Prints what sessions see of their owners, at random times.
fn print_ground_links(schedule: &Schedule, cells: &[(CellId, f64)]) -> Result<(), Box<dyn Error>> {
    let mut random = StdRng::seed_from_u64(1);
    let (mut delays_ms, mut visible_successor_count, mut short_postponement_count) =
        (Vec::new(), 0, 0);
    for [cell, _] in sample_pairs(cells, PAIR_COUNT, |_, _| true)? {
        let time = Timestamp(random.random_range(START_US..START_US + DAY_US));
        let location = Location::from_cell(cell).unwrap_or_default();
        let tenure = schedule.get_tenure(cell, time);
        let delay = schedule.get_ground_delay(location, tenure.owner, time);
        delays_ms.push(delay.ok_or("an owner is out of view")?.as_secs_f64() * 1e3);
        let successor = schedule.get_tenure(cell, tenure.end).owner;
        visible_successor_count +=
            usize::from(schedule.get_ground_delay(location, successor, time).is_some());
        let postponement = schedule.get_latest_handoff(location, tenure) - tenure.end;
        short_postponement_count += usize::from(postponement < Duration::from_secs(20));
    }
    let [visible_percent, short_percent] =
        [visible_successor_count, short_postponement_count].map(|count| count * 100 / PAIR_COUNT);
    println!(
        "ground delay p50/p90/p99/p99.9 {:.2?} ms; {visible_percent}% see the successor; \
         {short_percent}% can postpone a handoff by less than 20 s",
        compute_percentiles(delays_ms)
    );
    Ok(())
}

/// Draws a sender by sessions, then a recipient by sessions from the cells that `is_eligible`.
fn sample_pairs(
    cells: &[(CellId, f64)],
    pair_count: usize,
    is_eligible: impl Fn(CellId, CellId) -> bool,
) -> Result<Vec<[CellId; 2]>, Box<dyn Error>> {
    let mut random = StdRng::seed_from_u64(1);
    let weights = WeightedIndex::new(cells.iter().map(|(_, session_count)| session_count))?;
    let mut draw_cell = || cells[random.sample(&weights)].0;
    let draw_pair = |_| {
        let sender = draw_cell();
        let recipient = (0..10_000).map(|_| draw_cell()).find(|it| is_eligible(sender, *it));
        [sender, recipient.unwrap_or(sender)]
    };
    Ok((0..pair_count).map(draw_pair).collect())
}

fn print_round_trips(label: &str, schedule: &Schedule, pairs: &[[CellId; 2]]) {
    const INSTANT_COUNT: u64 = 41;
    let (mut round_trips_ms, mut split_counts) = (Vec::new(), [0; 2]);
    for time in (0..INSTANT_COUNT).map(|it| Timestamp(START_US + it * DAY_US / INSTANT_COUNT)) {
        let mut routes = BTreeMap::new();
        for pair in pairs {
            let [source, destination] = pair.map(|cell| schedule.get_tenure(cell, time).owner);
            let planes = [source, destination].map(|it| schedule.get_constellation().get_plane(it));
            split_counts[0] += usize::from(source != destination);
            split_counts[1] += usize::from(planes[0] != planes[1]);
            let compute_routes = || schedule.compute_routes(source, time, &Outages::default());
            let delay = routes.entry(source).or_insert_with(compute_routes).get_delay(destination);
            round_trips_ms.extend(delay.map(|delay| delay.as_secs_f64() * 2e3));
        }
    }
    let mean_ms = round_trips_ms.iter().sum::<f64>() / round_trips_ms.len() as f64;
    let compute_percent = |count: usize| count as f64 * 100.0 / round_trips_ms.len() as f64;
    let [satellite_percent, plane_percent] = split_counts.map(compute_percent);
    let is_split =
        |pair: &&[CellId; 2]| schedule.get_heading(pair[0]) != schedule.get_heading(pair[1]);
    println!(
        "{label}: {satellite_percent:.2}% between satellites, {plane_percent:.2}% planes, {:.2}% \
         headings; round trip mean {mean_ms:.1}, p50/p90/p99/p99.9 {:.1?} ms",
        pairs.iter().filter(is_split).count() as f64 * 100.0 / pairs.len() as f64,
        compute_percentiles(round_trips_ms)
    );
}

fn compute_percentiles(mut values: Vec<f64>) -> [f64; 4] {
    values.sort_by(f64::total_cmp);
    [500, 900, 990, 999].map(|permille| values[(values.len() - 1) * permille / 1000])
}
