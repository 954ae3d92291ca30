//! Prints `data/displacements.csv`.

#[path = "../areas/mod.rs"]
mod areas;
mod loads;
#[path = "../population/mod.rs"]
mod population;

use std::error::Error;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use zimra_orbit::{Displacement, Heading, Location, Schedule, ScheduleParameters};

use crate::areas::Area;
use crate::loads::Loads;

const KNOT_COUNT: usize = Displacement::KNOT_COUNT;
const ROUND_COUNT: u32 = 40;

fn env(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

struct Site {
    centre: Location,
    /// The coordinates for each heading.
    coordinates: [[f64; 2]; 2],
    /// The area's offset in a schedule without displacements.
    initial: Displacement,
    displacement: Displacement,
}

struct Search {
    schedule: Schedule,
    areas: Vec<Area>,
    sites: Vec<Site>,
    loads: Loads,
    load_price: f64,
    displaced_cost: f64,
    south_cost: f64,
    max_step: i8,
    flip_share: f64,
    is_constant: bool,
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut random = StdRng::seed_from_u64(env("SEED", 1.0) as u64);
    let schedule = Schedule::new(ScheduleParameters { zone_resolution: 3, ..Default::default() })?;
    let areas = areas::build_areas(&population::list_cells());
    let sites = areas
        .iter()
        .map(|area| {
            let centre = areas::get_centre(area.index);
            let heading = schedule.get_heading(centre.to_cell());
            let coordinates = [Heading::Northbound, Heading::Southbound]
                .map(|it| schedule.get_overhead_coordinates(centre, it));
            let offset = schedule.get_coordinates(centre.to_cell(), heading)[1]
                - schedule.get_overhead_coordinates(centre, heading)[1];
            let initial = Displacement {
                slot_percents: [(offset * 100.0) as i8; KNOT_COUNT],
                ..Displacement::from_heading(heading)
            };
            Site { centre, coordinates, initial, displacement: initial }
        })
        .collect();
    let mut search = Search {
        schedule,
        areas,
        sites,
        loads: Loads::new(env("THRESHOLD", 30e3) as f32),
        load_price: env("PRICE", 1000.0),
        displaced_cost: env("DISPLACED", 5.0),
        south_cost: env("SOUTH", 0.15),
        max_step: env("STEP", 50.0) as i8,
        flip_share: env("FLIP", 0.1),
        is_constant: env("CONSTANT", 0.0) > 0.0,
    };
    let mut load_cost: f64 = (0..search.areas.len()).map(|it| search.add_area(it, 1.0)).sum();
    let weights = search.areas.iter().map(|area| {
        let near: f64 = area.disc.iter().map(|it| search.areas[*it].session_count).sum();
        if near < 15_000.0 { 0.0 } else { (area.session_count + 3.0).sqrt() }
    });
    let weights = WeightedIndex::new(weights)?;
    let (first, last) = (env("T0", 0.5), env("T1", 0.003));
    for round in 0..=ROUND_COUNT {
        let temperature = first * (last / first).powf(f64::from(round) / f64::from(ROUND_COUNT));
        for _ in 0..env("MOVES", 100e3) as u32 {
            load_cost += search.try_move(random.sample(&weights), temperature, &mut random);
        }
        if round % 10 == 0 {
            let south = || {
                (0..search.areas.len())
                    .filter(|it| search.sites[*it].displacement.heading == Heading::Southbound)
            };
            let border: f64 = south()
                .flat_map(|it| &search.areas[it].border_costs)
                .filter(|(o, _)| search.sites[**o].displacement.heading == Heading::Northbound)
                .map(|it| it.1)
                .sum();
            eprintln!(
                "round {round}: peak {:.0} total {load_cost:.0} border {border:.0} south {:.0} rows {}",
                search.loads.find_peak(),
                south().map(|it| search.areas[it].session_count).sum::<f64>(),
                search.sites.iter().filter(|it| it.displacement != it.initial).count()
            );
        }
    }
    let mut top: Vec<_> = (0..search.areas.len())
        .filter(|it| search.areas[*it].session_count > 8000.0)
        .map(|it| {
            let s = &search.sites[it];
            search.loads.seen = 0.0;
            search.loads.add_sessions(
                s.coordinates[usize::from(s.displacement.heading == Heading::Southbound)],
                &s.displacement,
                0.0,
            );
            (
                search.loads.seen as u32,
                search.areas[it].session_count as u32,
                format!("{:.1},{:.1} {:?}", s.centre.latitude, s.centre.longitude, s.displacement),
            )
        })
        .collect();
    top.sort();
    if env("TOP", 0.0) > 0.0 {
        for it in top.iter().rev().take(40) {
            eprintln!("{it:?}");
        }
    }
    println!(
        "cell,heading,plane,{}",
        Vec::from_iter((0..KNOT_COUNT).map(|it| format!("slot_{it}"))).join(",")
    );
    for (area, site) in search.areas.iter().zip(&search.sites) {
        let Displacement { heading, plane_percent, slot_percents } = site.displacement;
        if site.displacement != site.initial {
            let heading = if heading == Heading::Southbound { 'S' } else { 'N' };
            println!(
                "{},{heading},{plane_percent},{}",
                area.index,
                slot_percents.map(|it| it.to_string()).join(",")
            );
        }
    }
    Ok(())
}

impl Search {
    fn try_move(&mut self, index: usize, temperature: f64, random: &mut StdRng) -> f64 {
        let changes = self.draw_changes(index, random);
        let (mut cost, mut previous) = (0.0, Vec::new());
        for (index, displacement) in changes {
            previous.push((index, self.sites[index].displacement));
            cost += self.set_displacement(index, displacement);
        }
        let weight: f64 =
            previous.iter().map(|(it, _)| self.areas[*it].session_count + 50.0).fold(0.0, f64::max);
        if cost > -temperature * weight * random.random::<f64>().ln() {
            for (index, displacement) in previous {
                self.set_displacement(index, displacement);
            }
            return 0.0;
        }
        cost
    }

    fn draw_changes(&self, index: usize, random: &mut StdRng) -> Vec<(usize, Displacement)> {
        let (site, disc) = (&self.sites[index], &self.areas[index].disc);
        if random.random_bool(self.flip_share) {
            let size = 1 + (random.random::<f64>().powi(6) * disc.len() as f64) as usize;
            let heading = site.displacement.heading;
            let changed =
                disc[..size].iter().filter(|it| self.sites[**it].displacement.heading == heading);
            let mut changes = Vec::new();
            for &it in changed {
                let mut flipped = reverse_heading(self.sites[it].displacement);
                if random.random_bool(0.3) {
                    flipped = Displacement::from_heading(flipped.heading);
                }
                if flipped.heading == self.sites[it].initial.heading && random.random_bool(0.3) {
                    flipped = self.sites[it].initial;
                }
                changes.push((it, flipped));
            }
            changes.retain(|(it, displacement)| self.is_valid(*it, displacement));
            return changes;
        }
        for _ in 0..8 {
            let mut next = site.displacement;
            let scale = 2.0 * 30.0_f64.powf(random.random());
            let step = (scale * random.random_range(-1.0..1.0)).round() as i8;
            match random.random_range(0..20) {
                0 => next = Displacement { heading: next.heading, ..site.initial },
                1 => {
                    // Jump to an extreme.
                    next.slot_percents = next.slot_percents.map(|it| -it);
                }
                2..=5 => {
                    next.plane_percent = next
                        .plane_percent
                        .saturating_add(if env("NOPLANE", 0.0) > 0.0 { 0 } else { step / 4 });
                    if !self.is_constant {
                        next.slot_percents[0] =
                            next.slot_percents[0].saturating_add(random.random_range(-10..=10));
                    }
                }
                _ => {
                    let first = random.random_range(0..KNOT_COUNT);
                    let count = if self.is_constant {
                        KNOT_COUNT
                    } else {
                        1 + (random.random::<f64>().powi(2) * KNOT_COUNT as f64) as usize
                    };
                    for knot in first..first + count {
                        let value = &mut next.slot_percents[knot % KNOT_COUNT];
                        *value = value.saturating_add(step).max(-127);
                    }
                }
            }
            if next != site.displacement && self.is_valid(index, &next) {
                return vec![(index, next)];
            }
        }
        Vec::new()
    }

    fn is_valid(&self, index: usize, displacement: &Displacement) -> bool {
        let (site, knots) = (&self.sites[index], displacement.slot_percents);
        *displacement == site.initial
            || (0..KNOT_COUNT)
                .all(|it| knots[it].abs_diff(knots[(it + 1) % KNOT_COUNT]) <= self.max_step as u8)
                && self.schedule.allows_displacement(site.centre, displacement)
    }

    fn set_displacement(&mut self, index: usize, displacement: Displacement) -> f64 {
        let mut cost = self.add_area(index, -1.0);
        let previous = std::mem::replace(&mut self.sites[index].displacement, displacement);
        cost += self.add_area(index, 1.0);
        if previous.heading != displacement.heading {
            for (other, border_cost) in &self.areas[index].border_costs {
                let is_border = self.sites[*other].displacement.heading != displacement.heading;
                cost += if is_border { *border_cost } else { -border_cost };
            }
        }
        cost
    }

    fn add_area(&mut self, index: usize, sign: f64) -> f64 {
        let (site, session_count) = (&self.sites[index], self.areas[index].session_count.round());
        let is_southbound = site.displacement.heading == Heading::Southbound;
        let mut cost = 0.0;
        if is_southbound {
            cost += sign * (2.0 + self.south_cost * session_count);
        }
        if site.displacement != site.initial {
            cost += sign * self.displaced_cost;
        }
        if session_count > 0.0 {
            cost += self.load_price
                * self.loads.add_sessions(
                    site.coordinates[usize::from(is_southbound)],
                    &site.displacement,
                    (sign * session_count) as f32,
                );
        }
        cost
    }
}

/// Returns the mirror image of `displacement`, whose owners are as near.
fn reverse_heading(displacement: Displacement) -> Displacement {
    let heading = match displacement.heading {
        Heading::Northbound => Heading::Southbound,
        Heading::Southbound => Heading::Northbound,
    };
    let slot_percents =
        std::array::from_fn(|it| -displacement.slot_percents[(KNOT_COUNT - it) % KNOT_COUNT]);
    Displacement { heading, plane_percent: -displacement.plane_percent, slot_percents }
}
