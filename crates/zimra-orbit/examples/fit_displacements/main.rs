//! Prints `data/displacements.csv`: for each area of a populous region, the owners in view that
//! spread the whole peak most evenly.
//!
//! `cargo run --release -p zimra-orbit --example fit_displacements -- LIMIT SEED`
//!
//! Simulated annealing minimizes a cost that rises with each satellite's sessions, and steeply above
//! `LIMIT`. It keeps the headings of `data/southbound.csv`.

mod loads;
#[path = "../population/mod.rs"]
mod population;

use std::collections::BTreeMap;
use std::error::Error;

use h3o::CellIndex;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use zimra_orbit::{Displacement, Heading, Location, Schedule, ScheduleParameters};
use zimra_protocol::CellId;

use crate::loads::Loads;

const KNOT_COUNT: usize = Displacement::KNOT_COUNT;
/// The largest difference between consecutive knots. It keeps a tenure within a tenth of the mean.
const MAX_KNOT_STEP_PERCENT: u8 = 50;
/// Keeps an area with the satellites overhead unless that matters, because each further owner has a
/// fixed cost.
const DISPLACED_AREA_COST: f64 = 40.0;
const ROUND_COUNT: u32 = 40;
const MOVES_PER_ROUND: u32 = 200_000;
/// The temperatures for each session of the moved area, so that large and small areas cool together.
const FIRST_TEMPERATURE: f64 = 5.0;
const LAST_TEMPERATURE: f64 = 0.003;

/// The cells with one ancestor at [`Heading::RESOLUTION`].
struct Area {
    centre_cell: CellId,
    centre: Location,
    heading: Heading,
    coordinates: [f64; 2],
    /// An integer, so that a load returns exactly to its value when a move is undone.
    session_count: f64,
    /// The equivalent of the phase offset that the area has if it is not displaced.
    phase_offset: Displacement,
    displacement: Option<Displacement>,
}

struct Search {
    schedule: Schedule,
    loads: Loads,
    random: StdRng,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [limit, seed] = &arguments[..] else {
        return Err("expected LIMIT SEED".into());
    };
    let zone_resolution = Heading::RESOLUTION.into();
    let mut search = Search {
        schedule: Schedule::new(ScheduleParameters { zone_resolution, ..Default::default() })?,
        loads: Loads::new(limit.parse()?),
        random: StdRng::seed_from_u64(seed.parse()?),
    };
    let mut areas = build_areas(&search.schedule);
    let mut cost: f64 = areas.iter().map(|area| search.add_area(area, 1.0)).sum();
    let weights = WeightedIndex::new(areas.iter().map(|area| area.session_count.sqrt()))?;
    for round in 0..=ROUND_COUNT {
        let progress = f64::from(round) / f64::from(ROUND_COUNT);
        let temperature = FIRST_TEMPERATURE * (LAST_TEMPERATURE / FIRST_TEMPERATURE).powf(progress);
        for _ in 0..MOVES_PER_ROUND {
            let index = search.random.sample(&weights);
            cost += search.try_move(&mut areas[index], temperature);
        }
        eprintln!("round {round}: {:.0} sessions, cost {cost:.0}", search.loads.find_peak());
    }
    let knot_names = Vec::from_iter((0..KNOT_COUNT).map(|knot| format!("slot_{knot}")));
    println!("cell,plane,{}", knot_names.join(","));
    for area in areas {
        let Some(Displacement { plane_percent, slot_percents }) = area.displacement else {
            continue;
        };
        let index = CellIndex::try_from(area.centre_cell.to_h3())?.parent(Heading::RESOLUTION);
        let index = index.expect("an area is coarser than a cell");
        println!("{index},{plane_percent},{}", slot_percents.map(|it| it.to_string()).join(","));
    }
    Ok(())
}

/// Returns the populated areas, sorted and not displaced.
fn build_areas(schedule: &Schedule) -> Vec<Area> {
    let mut session_counts = BTreeMap::<CellId, f64>::new();
    for (cell, session_count) in population::list_cells() {
        *session_counts.entry(schedule.get_zone(cell)).or_default() += session_count;
    }
    let build_area = |(centre_cell, session_count): (CellId, f64)| {
        let centre = Location::from_cell(centre_cell).expect("the population has valid cells");
        let heading = schedule.get_heading(centre_cell);
        let coordinates = schedule.get_overhead_coordinates(centre, heading);
        let offset = schedule.get_coordinates(centre_cell, heading)[1] - coordinates[1];
        let slot_percents = [(offset * 100.0).round() as i8; KNOT_COUNT];
        Area {
            centre_cell,
            centre,
            heading,
            coordinates,
            session_count: session_count.ceil(),
            phase_offset: Displacement { plane_percent: 0, slot_percents },
            displacement: None,
        }
    };
    session_counts.into_iter().map(build_area).collect()
}

impl Search {
    /// Changes the displacement of `area` at random, or not. Returns the change of the cost.
    fn try_move(&mut self, area: &mut Area, temperature: f64) -> f64 {
        let (previous, next) = (area.displacement, self.draw_displacement(area));
        if next == previous || next.is_some_and(|it| !self.is_valid(area, &it)) {
            return 0.0;
        }
        let cost = self.set_displacement(area, next);
        if cost <= -temperature * area.session_count * self.random.random::<f64>().ln() {
            return cost;
        }
        self.set_displacement(area, previous);
        0.0
    }

    fn draw_displacement(&mut self, area: &Area) -> Option<Displacement> {
        let random = &mut self.random;
        let mut next = area.displacement.unwrap_or(area.phase_offset);
        let knots = &mut next.slot_percents;
        let step = (2.0 * 30.0_f64.powf(random.random()) * random.random_range(-1.0..1.0)) as i8;
        match random.random_range(0..20) {
            0 => return None,
            1 => *knots = knots.map(i8::saturating_neg),
            2..=5 => {
                // The first knot limits the plane offset, because the plane changes there.
                next.plane_percent = next.plane_percent.saturating_add(step / 4);
                knots[0] = knots[0].saturating_add(random.random_range(-10..=10));
            }
            _ => {
                let first = random.random_range(0..KNOT_COUNT);
                let count = 1 + (random.random::<f64>().powi(2) * KNOT_COUNT as f64) as usize;
                for knot in (first..first + count).map(|knot| knot % KNOT_COUNT) {
                    knots[knot] = knots[knot].saturating_add(step);
                }
            }
        }
        Some(next)
    }

    fn is_valid(&self, area: &Area, displacement: &Displacement) -> bool {
        let knots = displacement.slot_percents;
        let get_step = |knot: usize| knots[knot].abs_diff(knots[(knot + 1) % KNOT_COUNT]);
        (0..KNOT_COUNT).all(|knot| get_step(knot) <= MAX_KNOT_STEP_PERCENT)
            && self.schedule.allows_displacement(area.centre, area.heading, displacement)
    }

    /// Returns the change of the cost.
    fn set_displacement(&mut self, area: &mut Area, displacement: Option<Displacement>) -> f64 {
        let removal_cost = self.add_area(area, -1.0);
        area.displacement = displacement;
        removal_cost + self.add_area(area, 1.0)
    }

    /// Adds `area` to the loads, or removes it if `sign` is negative. Returns the change of the cost.
    fn add_area(&mut self, area: &Area, sign: f64) -> f64 {
        let displacement = area.displacement.unwrap_or(area.phase_offset);
        let session_count = (sign * area.session_count) as f32;
        let load_cost =
            self.loads.add_sessions(area.heading, area.coordinates, &displacement, session_count);
        load_cost + area.displacement.map_or(0.0, |_| sign * DISPLACED_AREA_COST)
    }
}
