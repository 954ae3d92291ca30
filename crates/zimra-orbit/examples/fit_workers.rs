//! Prints zimra-protocol's `data/workers.csv`, and on stderr the busiest worker's load with and without it.
//!
//! `cargo run --release -p zimra-orbit --example fit_workers -- DIVIDED_SESSIONS LISTED_SESSIONS`
//!
//! A zone is divided if it has `DIVIDED_SESSIONS` at the whole peak, and listed if it has `LISTED_SESSIONS`.
//! Coordinate descent then chooses the listed zones' central workers, for both schedules and both populations.

mod population;

use std::collections::BTreeMap;
use std::error::Error;

use h3o::{CellIndex, Resolution};
use zimra_orbit::{Schedule, ScheduleParameters};
use zimra_protocol::{CellId, Timestamp, WorkerLayout, ZoneWorkers};

const WORKER_COUNT: u8 = 4;
const HASH_LAYOUT: WorkerLayout = WorkerLayout {
    worker_count: WORKER_COUNT,
    zone_resolution: ZoneWorkers::RESOLUTION,
    has_worker_table: false,
};
const INSTANT_COUNT: usize = 601;
const DAY_US: u64 = 86_400_000_000;
/// The work of a cell's three voters, as shares of its holder's.
const VOTER_WEIGHTS: [f64; 3] = [1.0, 0.29, 0.14];
/// The work of relaying a cell's post notices, which is worker 0's, likewise.
const RELAY_WEIGHT: f64 = 0.03;
/// The sessions of a cell with 10,000 people on each square kilometre.
const SESSIONS_PER_FULL_CELL: f64 = 5350.0;

type Loads = [f64; WORKER_COUNT as usize];

struct Zone {
    id: CellId,
    workers: ZoneWorkers,
    /// With their sessions, for each population.
    cells: [Vec<(CellId, f64)>; 2],
    /// For each instant of each schedule.
    voters: Vec<[usize; 3]>,
}

impl Zone {
    fn count_sessions(&self) -> f64 {
        self.cells.iter().map(|cells| cells.iter().map(|it| it.1).sum()).fold(0.0, f64::max)
    }

    /// Adds `sign` times this zone's work to `loads`. Returns by how much that raises the cost.
    fn add_work(&self, loads: &mut [Vec<Loads>; 2], sign: f64) -> f64 {
        let compute_cost = |loads: &Loads| loads.iter().map(|it| it.powi(4)).sum::<f64>();
        let mut cost = 0.0;
        for (cells, loads) in self.cells.iter().zip(loads) {
            let mut sessions = Loads::default();
            for &(cell, count) in cells {
                sessions[usize::from(self.workers.select_worker(cell, WORKER_COUNT))] +=
                    sign * count;
            }
            for voters in &self.voters {
                for (&voter, weight) in voters.iter().zip(VOTER_WEIGHTS) {
                    let loads = &mut loads[voter];
                    cost -= compute_cost(loads);
                    loads.iter_mut().zip(sessions).for_each(|(load, it)| *load += weight * it);
                    if voter == voters[0] {
                        loads[0] += RELAY_WEIGHT * sessions.iter().sum::<f64>();
                    }
                    cost += compute_cost(loads);
                }
            }
        }
        cost
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let [divided_sessions, listed_sessions] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        return Err("expected the arguments DIVIDED_SESSIONS and LISTED_SESSIONS".into());
    };
    let (divided_sessions, listed_sessions): (f64, f64) =
        (divided_sessions.parse()?, listed_sessions.parse()?);
    let (mut zones, satellite_count) = list_zones()?;
    let mut loads = [(); 2].map(|()| vec![Loads::default(); 2 * INSTANT_COUNT * satellite_count]);
    zones.iter().for_each(|zone| _ = zone.add_work(&mut loads, 1.0));
    print_peaks("hash", &loads, satellite_count);

    zones.retain(|zone| zone.count_sessions() >= listed_sessions);
    zones.sort_by(|first, second| second.count_sessions().total_cmp(&first.count_sessions()));
    for zone in &mut zones {
        zone.add_work(&mut loads, -1.0);
        zone.workers.is_divided = zone.count_sessions() >= divided_sessions;
        zone.add_work(&mut loads, 1.0);
    }
    print_peaks("divided", &loads, satellite_count);
    while zones.iter_mut().map(|zone| move_zone(zone, &mut loads)).filter(|it| *it).count() > 0 {}
    print_peaks("divided and fitted", &loads, satellite_count);
    let divided = Vec::from_iter(zones.iter().filter(|zone| zone.workers.is_divided));
    let session_count: f64 = divided.iter().flat_map(|it| &it.cells[1]).map(|it| it.1).sum();
    eprintln!("{} divided zones have {session_count:.0} sessions", divided.len());

    zones.sort_by_key(|zone| zone.id);
    println!("zone,central_worker,is_divided");
    for Zone { id, workers, .. } in zones {
        let index = CellIndex::try_from(id.to_h3())?.parent(Resolution::Three);
        let index = index.ok_or("a cell has no parent at resolution 3")?;
        println!("{index},{},{}", workers.central_worker, workers.is_divided);
    }
    Ok(())
}

/// Gives `zone` its best central worker. Returns whether that is another one.
fn move_zone(zone: &mut Zone, loads: &mut [Vec<Loads>; 2]) -> bool {
    let previous = zone.workers.central_worker;
    let mut best = (-0.999 * zone.add_work(loads, -1.0), previous);
    for worker in 0..WORKER_COUNT {
        zone.workers.central_worker = worker;
        let cost = zone.add_work(loads, 1.0);
        zone.add_work(loads, -1.0);
        best = if cost < best.0 { (cost, worker) } else { best };
    }
    zone.workers.central_worker = best.1;
    zone.add_work(loads, 1.0);
    best.1 != previous
}

/// Also returns the number of satellites.
fn list_zones() -> Result<(Vec<Zone>, usize), Box<dyn Error>> {
    let mut cells_by_zone = BTreeMap::<_, [Vec<_>; 2]>::new();
    let mut add_cell = |population: usize, cell: CellId, session_count: f64| {
        let cells = cells_by_zone.entry(cell.get_centre_cell(ZoneWorkers::RESOLUTION)).or_default();
        cells[population].push((cell, session_count));
    };
    for (cell, session_count) in population::list_cells() {
        // The data has each city in one cell. The benchmark spreads it over the cells around that.
        add_cell(0, cell, session_count);
        let count = (session_count / SESSIONS_PER_FULL_CELL).ceil();
        for index in CellIndex::try_from(cell.to_h3())?.grid_disk_safe(2).take(count as usize) {
            add_cell(1, CellId::from_h3(index.into()), session_count / count);
        }
    }
    let zone_resolution = ZoneWorkers::RESOLUTION;
    let parameters = ScheduleParameters { zone_resolution, ..Default::default() };
    let schedules = [
        Schedule::new(parameters)?,
        Schedule::new(ScheduleParameters { displacements: true, ..parameters })?,
    ];
    let satellite_count = schedules[0].get_constellation().get_satellite_count();
    let zones = cells_by_zone.into_iter().map(|(id, cells)| {
        let list_voters = |sample: usize| {
            let time = DAY_US + (sample % INSTANT_COUNT) as u64 * DAY_US / INSTANT_COUNT as u64;
            let voters =
                schedules[sample / INSTANT_COUNT].select_voters(id, Timestamp(time), |_| true);
            voters.map(|voter| sample * satellite_count + usize::from(voter.0))
        };
        let workers =
            ZoneWorkers { central_worker: id.select_worker(HASH_LAYOUT), is_divided: false };
        Zone { id, workers, cells, voters: (0..2 * INSTANT_COUNT).map(list_voters).collect() }
    });
    Ok((zones.collect(), satellite_count))
}

/// Prints the median and the maximum over time of the busiest worker's work, in sessions that it holds.
fn print_peaks(label: &str, loads: &[Vec<Loads>; 2], satellite_count: usize) {
    eprintln!("{label}:");
    for (loads, population) in loads.iter().zip(["cities in one cell", "spread cities"]) {
        let find_peak = |loads: &[Loads]| loads.as_flattened().iter().copied().fold(0.0, f64::max);
        let mut peaks = Vec::from_iter(loads.chunks(satellite_count).map(find_peak));
        for (peaks, displacements) in peaks.chunks_mut(INSTANT_COUNT).zip([false, true]) {
            peaks.sort_by(f64::total_cmp);
            let (median, maximum) = (peaks[INSTANT_COUNT / 2], peaks[INSTANT_COUNT - 1]);
            eprintln!("  {population}, displacements = {displacements}: {median:.0}; {maximum:.0}");
        }
    }
}
