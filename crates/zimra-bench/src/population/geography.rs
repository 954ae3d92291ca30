//! Decides which cells are inhabited, and how many accounts and sessions each has.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use h3o::{CellIndex, Resolution};
use zimra_orbit::{Location, Schedule};
use zimra_protocol::{CellId, Timestamp};

use crate::scenario::{PopulationParameters, Region, Scenario};

const POPULATION_CSV: &str = include_str!("../../data/population.csv");
/// Cells with one parent at this resolution are less than 200 km apart.
const CITY_RESOLUTION: Resolution = Resolution::Three;
/// Bounds a search for cells to a radius of about 4,000 km.
const MAX_SEARCH_RING: u32 = 250;

/// An inhabited cell.
pub(crate) struct Cell {
    pub(crate) id: CellId,
    /// The cells of one zone have the same owners, and share terminals.
    pub(crate) zone: CellId,
    pub(crate) region: Option<String>,
    pub(crate) session_count: u32,
    /// The global indexes of the cell's ordinary accounts.
    pub(crate) accounts: Range<u32>,
    /// Those of the cell's city, within which follows and conversations are local.
    pub(crate) city_accounts: Range<u32>,
}

#[derive(Default)]
struct Allocation {
    region: Option<String>,
    account_count: u64,
    /// Fractional, until the sessions of all cells are rounded together.
    session_count: f64,
}

/// Returns the cells that have ordinary accounts, in order of id, so that a city's are adjacent.
pub(super) fn build_cells(scenario: &Scenario, schedule: &Schedule) -> Result<Vec<Cell>> {
    let mut allocations = allocate_scaled_accounts(scenario, schedule)?;
    for (name, region) in &scenario.population.regions {
        let cells = select_region_cells(region, schedule)
            .with_context(|| format!("invalid `population.regions.{name}`"))?;
        for (cell, account_count) in
            cells.iter().zip(split_evenly(region.account_count, cells.len()))
        {
            let allocation = allocations.entry(*cell).or_default();
            if let Some(other) = allocation.region.replace(name.clone()) {
                anyhow::bail!("the regions `{other}` and `{name}` overlap");
            }
            allocation.account_count += u64::from(account_count);
            allocation.session_count += f64::from(region.session_count) / cells.len() as f64;
        }
    }
    allocations.retain(|_, allocation| allocation.account_count > 0);
    let account_count: u64 = allocations.values().map(|it| it.account_count).sum();
    ensure!(
        (2..=1 << 30).contains(&account_count),
        "`scale`, `population.account_count` and the regions must give 2 to 2^30 accounts, but \
         give {account_count}"
    );
    Ok(number_accounts(allocations, schedule))
}

fn allocate_scaled_accounts(
    scenario: &Scenario,
    schedule: &Schedule,
) -> Result<BTreeMap<CellId, Allocation>> {
    let weights = compute_weights(&scenario.population, schedule)?;
    let unscaled_count = f64::from(scenario.population.account_count);
    let accounts_per_weight = unscaled_count * scenario.scale.0 / weights.values().sum::<f64>();
    let online_share = f64::from(scenario.load.session_count.get()) / unscaled_count.max(1.0);
    let mut rounding = CumulativeRounding::default();
    let allocate = |(cell, weight): (CellId, f64)| {
        let account_count = rounding.round_next(weight * accounts_per_weight);
        let session_count = account_count as f64 * online_share;
        (cell, Allocation { region: None, account_count, session_count })
    };
    Ok(weights.into_iter().map(allocate).collect())
}

/// Returns the relative population of each cell.
fn compute_weights(
    parameters: &PopulationParameters,
    schedule: &Schedule,
) -> Result<BTreeMap<CellId, f64>> {
    let mut weights = BTreeMap::new();
    let mut add_centre = |cells: Vec<CellId>, weight: f64| {
        for cell in &cells {
            *weights.entry(*cell).or_default() += weight / cells.len() as f64;
        }
    };
    for centre in &parameters.centres {
        let cells = select_nearest_cells(centre.location, centre.cell_count.get(), schedule)?;
        add_centre(cells, centre.weight.get().into());
    }
    if parameters.centres.is_empty() {
        let people_per_cell = parameters.people_per_km2.0.max(1.0) * Resolution::Five.area_km2();
        for line in POPULATION_CSV.lines().skip(1) {
            let (index, people) = line.split_once(',').context("malformed population.csv")?;
            let (cell, people) =
                (CellId::from_h3(u64::from_str_radix(index, 16)?), people.parse()?);
            let cells = list_rings(cell).take(f64::ceil(people / people_per_cell) as usize);
            add_centre(cells.filter(|cell| schedule.is_covered(*cell)).collect(), people);
        }
    }
    Ok(weights)
}

fn number_accounts(allocations: BTreeMap<CellId, Allocation>, schedule: &Schedule) -> Vec<Cell> {
    let (mut next_index, mut rounding) = (0, CumulativeRounding::default());
    let create_cell = |(id, allocation): (CellId, Allocation)| {
        let accounts = next_index..next_index + allocation.account_count as u32;
        next_index = accounts.end;
        Cell {
            id,
            zone: schedule.get_zone(id),
            region: allocation.region,
            session_count: rounding.round_next(allocation.session_count) as u32,
            city_accounts: accounts.clone(),
            accounts,
        }
    };
    let mut cells: Vec<_> = allocations.into_iter().map(create_cell).collect();
    for city in cells.chunk_by_mut(|first, second| get_city(first.id) == get_city(second.id)) {
        let accounts = city[0].accounts.start..city[city.len() - 1].accounts.end;
        city.iter_mut().for_each(|cell| cell.city_accounts = accounts.clone());
    }
    cells
}

pub(super) fn select_nearest_cells(
    location: Location,
    cell_count: u16,
    schedule: &Schedule,
) -> Result<Vec<CellId>> {
    select_cells(location, cell_count, schedule, |_| true)
}

fn select_region_cells(region: &Region, schedule: &Schedule) -> Result<Vec<CellId>> {
    // All tenures have one length, so the offset between two cells' handoffs is constant.
    let reference_time = Timestamp(0) + 2 * schedule.get_tenure_length();
    let handoff = schedule.get_tenure(region.location.to_cell(), reference_time).end;
    let has_same_owners = |cell, duration: Duration| {
        // With an epoch of 0, the start of the first tenure is truncated.
        let start = schedule.get_epoch() + schedule.get_tenure_length();
        let tenures = schedule.list_tenures(region.location.to_cell(), start);
        tenures.take_while(|tenure| tenure.start < schedule.get_epoch() + duration).all(|tenure| {
            let midpoint = tenure.start + (tenure.end - tenure.start) / 2;
            schedule.get_tenure(cell, midpoint).owner == tenure.owner
        })
    };
    select_cells(region.location, region.cell_count.get(), schedule, |cell| {
        region.sweep_s.map(|sweep| sweep.to_duration() / 2).is_none_or(|half_width| {
            schedule.get_tenure(cell, handoff - half_width).end <= handoff + half_width
        }) && region.same_owners_s.is_none_or(|it| has_same_owners(cell, it.to_duration()))
    })
}

fn select_cells(
    location: Location,
    cell_count: u16,
    schedule: &Schedule,
    is_eligible: impl Fn(CellId) -> bool,
) -> Result<Vec<CellId>> {
    ensure!(schedule.is_covered(location.to_cell()), "the constellation does not cover {location}");
    let cells: Vec<_> = list_rings(location.to_cell())
        .filter(|cell| schedule.is_covered(*cell) && is_eligible(*cell))
        .take(cell_count.into())
        .collect();
    ensure!(
        cells.len() == usize::from(cell_count),
        "`cell_count` is {cell_count}, but only {} cells near {location} qualify",
        cells.len()
    );
    Ok(cells)
}

/// Returns `centre`, then the cells around it ring by ring.
fn list_rings(centre: CellId) -> impl Iterator<Item = CellId> {
    // A search allocates 10 MB, and most centres need only their own cell.
    let disk = iter::once_with(move || to_index(centre).grid_disk_safe(MAX_SEARCH_RING)).flatten();
    iter::once(centre).chain(disk.skip(1).map(|index| CellId::from_h3(index.into())))
}

/// Returns the central cell of the city that contains `cell`.
pub(crate) fn get_city(cell: CellId) -> CellId {
    let parent = to_index(cell).parent(CITY_RESOLUTION);
    let centre = parent.and_then(|parent| parent.center_child(Resolution::Five));
    CellId::from_h3(centre.expect("a city is coarser than a cell").into())
}

pub(crate) fn get_centre(cell: CellId) -> Location {
    Location::from_cell(cell).expect("the population has only valid cells")
}

fn to_index(cell: CellId) -> CellIndex {
    CellIndex::try_from(cell.to_h3()).expect("the population has only valid cells")
}

/// Splits `total` into `part_count` parts that differ by at most 1, the larger ones first.
pub(crate) fn split_evenly(total: u32, part_count: usize) -> impl Iterator<Item = u32> {
    let part_count = part_count as u32;
    (0..part_count).map(move |index| total / part_count + u32::from(index < total % part_count))
}

/// Rounds a series so that every prefix sum stays within 0.5 of the exact one.
#[derive(Default)]
struct CumulativeRounding {
    error: f64,
}

impl CumulativeRounding {
    fn round_next(&mut self, value: f64) -> u64 {
        let rounded = (value + self.error).round() as u64;
        self.error += value - rounded as f64;
        rounded
    }
}
