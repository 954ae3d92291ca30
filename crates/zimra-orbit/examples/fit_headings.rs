//! Prints `data/southbound.csv`: headings that keep every satellite under a session limit at the
//! whole peak, and separate as few neighbours as possible.
//!
//! `cargo run --release -p zimra-orbit --example fit_headings -- LIMIT SEED`
//!
//! Simulated annealing sets the headings of discs of areas. Each possible position of a satellite
//! is a constraint. There are millions, so each round adds only those that its result violates most.

mod population;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;

use h3o::{CellIndex, Resolution};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use zimra_orbit::{Heading, Location, Schedule, ScheduleParameters};
use zimra_protocol::CellId;

const LOCAL_DISTANCE_KM: f64 = 300.0;
const MAX_MOVE_RADIUS_KM: f64 = 500.0;
/// The bins along one side of a satellite's unit square.
const BIN_COUNT: usize = 100;
const ZONE_RESOLUTIONS: [u8; 3] = [3, 4, 5];
const ROUND_COUNT: u32 = 60;
const MOVES_PER_ROUND: u32 = 150_000;
/// The unit of cost is a session whose local traffic all crosses a border between headings.
const FIRST_TEMPERATURE: f64 = 6000.0;
const LAST_TEMPERATURE: f64 = 0.1;
const EXCESS_SESSION_COST: f64 = 4.0;
/// These two keep an area northbound if no constraint needs it.
const SOUTHBOUND_AREA_COST: f64 = 2.0;
const SOUTHBOUND_SESSION_COST: f64 = 0.15;
/// Keeps an empty area with its neighbours.
const BORDER_COST: f64 = 10.0;

/// The cells with one ancestor at [`Heading::RESOLUTION`].
#[derive(Default)]
struct Area {
    is_southbound: bool,
    session_count: f64,
    /// Other areas, with the cost of having another heading.
    border_costs: BTreeMap<usize, f64>,
    /// The areas within [`MAX_MOVE_RADIUS_KM`], nearest first.
    disc: Vec<usize>,
    /// Constraints, with the change of their load when this area becomes southbound.
    load_changes: Vec<(usize, f64)>,
}

/// One cell's area index, sessions and bin, for one heading and zone resolution.
type Point = (usize, f64, [i64; 2]);

struct Search {
    areas: Vec<Area>,
    /// The sessions of the satellite of each constraint.
    loads: Vec<f64>,
    limit: f64,
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [limit, seed] = &arguments[..] else { return Err("expected LIMIT SEED".into()) };
    let (cells, mut random) = (population::list_cells(), StdRng::seed_from_u64(seed.parse()?));
    let indexes: BTreeSet<_> =
        cells.iter().flat_map(|(cell, _)| get_ancestor(*cell).grid_disk::<Vec<_>>(2)).collect();
    let indexes: Vec<_> = indexes.into_iter().collect();
    let find_area = |cell| indexes.binary_search(&get_ancestor(cell)).expect("it is listed");
    let areas = build_areas(&indexes, &cells, find_area);
    let mut search = Search { areas, loads: Vec::new(), limit: limit.parse()? };
    let mut layers = Vec::new();
    for zone_resolution in ZONE_RESOLUTIONS {
        let schedule = Schedule::new(ScheduleParameters { zone_resolution, ..Default::default() })?;
        for heading in [Heading::Northbound, Heading::Southbound] {
            let build_point = |&(cell, session_count): &(CellId, f64)| {
                let coordinates = schedule.get_coordinates(cell, heading);
                let bin = coordinates.map(|it| (it * BIN_COUNT as f64).floor() as i64);
                (find_area(cell), session_count, bin)
            };
            layers.push((heading, cells.iter().map(build_point).collect::<Vec<_>>()));
        }
    }
    for round in 0..=ROUND_COUNT {
        let peaks = layers.iter().map(|(heading, points)| search.add_constraints(*heading, points));
        let peak = peaks.fold(0.0, f64::max);
        eprintln!("round {round}: at most {peak:.0} sessions, cost {:.0}", search.sum_costs());
        let progress = f64::from(round) / f64::from(ROUND_COUNT);
        if round < ROUND_COUNT {
            let cooling = (LAST_TEMPERATURE / FIRST_TEMPERATURE).powf(progress * progress);
            search.anneal(FIRST_TEMPERATURE * cooling, &mut random);
        }
    }
    println!("cell");
    let southbound = indexes.iter().zip(&search.areas).filter(|(_, area)| area.is_southbound);
    southbound.for_each(|(index, _)| println!("{index}"));
    Ok(())
}

fn get_ancestor(cell: CellId) -> CellIndex {
    let index = CellIndex::try_from(cell.to_h3()).expect("the population has valid cells");
    index.parent(Heading::RESOLUTION).expect("an area is coarser than a cell")
}

fn get_centre(index: CellIndex) -> Location {
    let centre = index.center_child(Resolution::Five).expect("an area is coarser than a cell");
    Location::from_cell(CellId::from_h3(centre.into())).expect("the centre is a valid cell")
}

/// Builds northbound areas. A session's local traffic goes evenly to all within 300 km of it.
fn build_areas(
    indexes: &[CellIndex],
    cells: &[(CellId, f64)],
    find_area: impl Fn(CellId) -> usize,
) -> Vec<Area> {
    let mut areas: Vec<_> = indexes.iter().map(|_| Area::default()).collect();
    let mut members = vec![Vec::new(); indexes.len()];
    for &(cell, session_count) in cells {
        let centre = Location::from_cell(cell).expect("the population has valid cells");
        members[find_area(cell)].push((centre, session_count));
        areas[find_area(cell)].session_count += session_count;
    }
    for (index, ancestor) in indexes.iter().enumerate() {
        let mut disc: Vec<_> = (ancestor.grid_disk::<Vec<_>>(5).into_iter())
            .map(|it| (get_centre(*ancestor).measure_distance_km(get_centre(it)), it))
            .filter(|(distance_km, _)| *distance_km <= MAX_MOVE_RADIUS_KM)
            .filter_map(|(distance_km, it)| Some((distance_km, indexes.binary_search(&it).ok()?)))
            .collect();
        disc.sort_by(|first, second| first.0.total_cmp(&second.0));
        let disc: Vec<_> = disc.into_iter().map(|(_, other)| other).collect();
        let mut costs: Vec<_> = (disc.iter())
            .map(|other| ancestor.is_neighbor_with(indexes[*other]) == Ok(true))
            .map(|is_adjacent| if is_adjacent { BORDER_COST } else { 0.0 })
            .collect();
        for (centre, session_count) in &members[index] {
            let sum_local_sessions = |other: &usize| -> f64 {
                (members[*other].iter())
                    .filter(|(location, _)| {
                        centre.measure_distance_km(*location) <= LOCAL_DISTANCE_KM
                    })
                    .map(|(_, session_count)| session_count)
                    .sum()
            };
            let weights: Vec<_> = disc.iter().map(sum_local_sessions).collect();
            let scale = session_count / weights.iter().sum::<f64>();
            costs.iter_mut().zip(weights).for_each(|(cost, weight)| *cost += weight * scale);
        }
        for (&other, cost) in disc.iter().zip(costs).skip(1).filter(|(_, cost)| *cost > 0.0) {
            *areas[index].border_costs.entry(other).or_default() += cost;
            *areas[other].border_costs.entry(index).or_default() += cost;
        }
        areas[index].disc = disc;
    }
    areas
}

impl Search {
    /// Adds the most violated constraints of `points`, and returns an upper bound on their load.
    fn add_constraints(&mut self, heading: Heading, points: &[Point]) -> f64 {
        const SIDE: i64 = BIN_COUNT as i64;
        let is_southbound = heading == Heading::Southbound;
        let mut tiles = BTreeMap::<[i64; 2], Vec<Point>>::new();
        for point in points {
            let [x, y] = point.2.map(|bin| bin.div_euclid(SIDE));
            for tile in [[x, y], [x - 1, y], [x, y - 1], [x - 1, y - 1]] {
                tiles.entry(tile).or_default().push(*point);
            }
        }
        let mut peak = 0.0_f64;
        for (tile, points) in tiles {
            let owned = points.iter().filter(|it| self.areas[it.0].is_southbound == is_southbound);
            if owned.clone().map(|it| it.1).sum::<f64>() < self.limit / 2.0 {
                continue;
            }
            let (load, corner) = find_heaviest_square(tile.map(|it| it * SIDE), owned);
            peak = peak.max(load);
            if load > self.limit {
                let mut changes = BTreeMap::<usize, f64>::new();
                for (area, session_count, bin) in points {
                    if (0..2).all(|axis| (0..=SIDE).contains(&(bin[axis] - corner[axis]))) {
                        *changes.entry(area).or_default() +=
                            if is_southbound { session_count } else { -session_count };
                    }
                }
                for (area, change) in changes {
                    self.areas[area].load_changes.push((self.loads.len(), change));
                }
                self.loads.push(load);
            }
        }
        peak
    }

    fn anneal(&mut self, temperature: f64, random: &mut StdRng) {
        let is_near_constraint =
            |area: &Area| area.disc.iter().any(|other| !self.areas[*other].load_changes.is_empty());
        let candidates: Vec<_> =
            (0..self.areas.len()).filter(|index| is_near_constraint(&self.areas[*index])).collect();
        for _ in 0..MOVES_PER_ROUND {
            let centre = &self.areas[candidates[random.random_range(0..candidates.len())]];
            let size = 1 + (random.random::<f64>().powi(4) * centre.disc.len() as f64) as usize;
            let changed: Vec<_> = (centre.disc[..size].iter().copied())
                .filter(|index| self.areas[*index].is_southbound == centre.is_southbound)
                .collect();
            let cost: f64 = changed.iter().map(|index| self.flip_heading(*index)).sum();
            if cost > -temperature * random.random::<f64>().ln() {
                for index in changed {
                    self.flip_heading(index);
                }
            }
        }
        // A disc can leave a southbound area behind that is no candidate.
        for index in 0..self.areas.len() {
            if self.flip_heading(index) > 0.0 {
                self.flip_heading(index);
            }
        }
    }

    /// Reverses the heading of the area at `index`, and returns the change of the cost.
    fn flip_heading(&mut self, index: usize) -> f64 {
        self.areas[index].is_southbound ^= true;
        let area = &self.areas[index];
        let sign = if area.is_southbound { 1.0 } else { -1.0 };
        let mut cost = sign * (SOUTHBOUND_AREA_COST + SOUTHBOUND_SESSION_COST * area.session_count);
        for (other, border_cost) in &area.border_costs {
            let is_border = self.areas[*other].is_southbound != area.is_southbound;
            cost += if is_border { *border_cost } else { -border_cost };
        }
        for (constraint, change) in &area.load_changes {
            let load = &mut self.loads[*constraint];
            let previous = std::mem::replace(load, *load + sign * change);
            cost += EXCESS_SESSION_COST * (load.max(self.limit) - previous.max(self.limit));
        }
        cost
    }

    fn sum_costs(&self) -> f64 {
        let borders =
            self.areas.iter().filter(|it| it.is_southbound).flat_map(|it| &it.border_costs);
        borders.filter(|(other, _)| !self.areas[**other].is_southbound).map(|(_, cost)| cost).sum()
    }
}

/// Returns the load and the first bin of the heaviest square that starts in the tile at `origin`.
/// The square has an extra row and column, so that it covers any unit square that starts in its bin.
fn find_heaviest_square<'a>(
    origin: [i64; 2],
    points: impl Iterator<Item = &'a Point>,
) -> (f64, [i64; 2]) {
    let mut sums = vec![[0.0; 2 * BIN_COUNT + 1]; 2 * BIN_COUNT + 1];
    for (_, session_count, [x, y]) in points {
        sums[(x - origin[0]) as usize + 1][(y - origin[1]) as usize + 1] += session_count;
    }
    for x in 1..sums.len() {
        for y in 1..sums.len() {
            sums[x][y] += sums[x - 1][y] + sums[x][y - 1] - sums[x - 1][y - 1];
        }
    }
    let corners = (0..BIN_COUNT).flat_map(|x| (0..BIN_COUNT).map(move |y| (x, y)));
    let squares = corners.map(|(x, y)| {
        let (end_x, end_y) = (x + BIN_COUNT + 1, y + BIN_COUNT + 1);
        let load = sums[end_x][end_y] - sums[x][end_y] - sums[end_x][y] + sums[x][y];
        (load, [origin[0] + x as i64, origin[1] + y as i64])
    });
    squares.max_by(|first, second| first.0.total_cmp(&second.0)).expect("a tile has bins")
}
