//! Prints handoff and cost figures for two hours of the real constellation's schedule.
//!
//! `cargo run --release -p zimra-orbit --example schedule_figures`

mod population;

use std::error::Error;
use std::hint::black_box;
use std::time::{Duration, Instant};

use zimra_orbit::{Location, Outages, Schedule, ScheduleParameters};
use zimra_protocol::{CellId, SatelliteId, Timestamp};

const END: Timestamp = Timestamp(7_200_000_000);

fn main() -> Result<(), Box<dyn Error>> {
    let cells = population::list_cells();
    let parameters = ScheduleParameters { hop_delay: Duration::ZERO, ..Default::default() };
    for phase_offsets in [false, true] {
        println!("phase_offsets = {phase_offsets}");
        let schedule = Schedule::new(ScheduleParameters { phase_offsets, ..parameters })?;
        print_handoffs(&schedule, &cells);
    }
    for host_count in [2, 3, 4, 5, 6, 7, 8, 16] {
        print_host_conflicts(
            &Schedule::new(ScheduleParameters { host_count, ..parameters })?,
            host_count,
        );
    }
    print_costs(&Schedule::new(parameters)?, &cells);
    Ok(())
}

fn print_percentiles(label: &str, mut values: Vec<f64>) {
    values.sort_by(f64::total_cmp);
    let percentiles = [50, 99, 100].map(|percent| values[(values.len() - 1) * percent / 100]);
    println!("  {label} p50/p99/max: {percentiles:.1?}");
}

fn print_handoffs(schedule: &Schedule, cells: &[(CellId, f64)]) {
    let mut delays_ms = Vec::new();
    let mut plane_change_count = 0_u32;
    for (cell, _) in cells.iter().step_by(50) {
        for old in schedule.list_tenures(*cell, Timestamp(0)).take_while(|tenure| tenure.end < END)
        {
            let new_owner = schedule.get_tenure(*cell, old.end).owner;
            let routes = schedule.compute_routes(old.owner, old.end, &Outages::default());
            delays_ms.extend(routes.get_delay(new_owner).map(|delay| delay.as_secs_f64() * 1e3));
            let planes =
                [old.owner, new_owner].map(|id| schedule.get_constellation().get_plane(id));
            plane_change_count += u32::from(planes[0] != planes[1]);
        }
    }
    println!(
        "  tenure {:.1?}, visibility margin {:.1?}, cross-plane handoffs {:.1}%",
        schedule.get_tenure_length(),
        schedule.get_visibility_margin(),
        f64::from(plane_change_count) * 100.0 / delays_ms.len() as f64
    );
    print_percentiles("old to new owner, ms", delays_ms);
}

fn print_host_conflicts(schedule: &Schedule, host_count: usize) {
    let tenures = schedule.list_tenures(Location::LAGOS.to_cell(), Timestamp(0));
    let hosts: Vec<_> =
        tenures.map(|tenure| schedule.get_host(tenure.owner)).take(100_000).collect();
    let count_repeats = |distance: usize| {
        hosts.windows(distance + 1).filter(|window| window[0] == window[distance]).count()
    };
    println!(
        "{host_count} hosts: of 100,000 owners, {} share a host with the next and {} with the second next",
        count_repeats(1),
        count_repeats(2)
    );
}

fn print_costs(schedule: &Schedule, cells: &[(CellId, f64)]) {
    print_cost("Schedule::new", |_| Schedule::new(ScheduleParameters::default()));
    print_cost("get_tenure", |index| schedule.get_tenure(cells[index % cells.len()].0, END));
    print_cost("select_voters", |index| {
        schedule.select_voters(cells[index % cells.len()].0, END, |_| true)
    });
    print_cost("list_visible", |_| schedule.list_visible(Location::LAGOS, END));
    print_cost("compute_routes", |index| {
        schedule.compute_routes(SatelliteId(index as u16), END, &Outages::default())
    });
}

fn print_cost<T>(label: &str, operation: impl Fn(usize) -> T) {
    const CALL_COUNT: u32 = 1500;
    let start = Instant::now();
    for index in 0..CALL_COUNT as usize {
        black_box(operation(index));
    }
    println!("{label}: {:.2?} a call", start.elapsed() / CALL_COUNT);
}
