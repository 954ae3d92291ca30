//! The populated areas and their surroundings, with the cost of a border between two headings.

use std::collections::{BTreeMap, BTreeSet};

use h3o::{CellIndex, Resolution};
use zimra_orbit::{Heading, Location};
use zimra_protocol::CellId;

const LOCAL_DISTANCE_KM: f64 = 300.0;
const MAX_MOVE_RADIUS_KM: f64 = 500.0;
/// Keeps an empty area with its neighbours.
const BORDER_COST: f64 = 10.0;

/// The cells with one ancestor at [`Heading::RESOLUTION`].
pub(crate) struct Area {
    pub(crate) index: CellIndex,
    pub(crate) session_count: f64,
    /// Other areas, with the cost of having another heading. The unit is a session whose local traffic
    /// all crosses a border.
    pub(crate) border_costs: BTreeMap<usize, f64>,
    /// The areas within [`MAX_MOVE_RADIUS_KM`], nearest first.
    pub(crate) disc: Vec<usize>,
}

/// Returns the position in `areas` of the one that contains `cell`.
pub(crate) fn find_area(areas: &[Area], cell: CellId) -> usize {
    areas.binary_search_by_key(&get_ancestor(cell), |area| area.index).expect("it is listed")
}

fn get_ancestor(cell: CellId) -> CellIndex {
    let index = CellIndex::try_from(cell.to_h3()).expect("the population has valid cells");
    index.parent(Heading::RESOLUTION).expect("an area is coarser than a cell")
}

pub(crate) fn get_centre(index: CellIndex) -> Location {
    let centre = index.center_child(Resolution::Five).expect("an area is coarser than a cell");
    Location::from_cell(CellId::from_h3(centre.into())).expect("the centre is a valid cell")
}

/// Builds the areas in and around `cells`, sorted. A session's local traffic goes evenly to all
/// within 300 km of it.
pub(crate) fn build_areas(cells: &[(CellId, f64)]) -> Vec<Area> {
    let indexes: BTreeSet<_> =
        cells.iter().flat_map(|(cell, _)| get_ancestor(*cell).grid_disk::<Vec<_>>(2)).collect();
    let indexes: Vec<_> = indexes.into_iter().collect();
    let create_area = |&index: &CellIndex| Area {
        index,
        session_count: 0.0,
        border_costs: BTreeMap::new(),
        disc: Vec::new(),
    };
    let mut areas: Vec<_> = indexes.iter().map(create_area).collect();
    let mut members = vec![Vec::new(); indexes.len()];
    for &(cell, session_count) in cells {
        let centre = Location::from_cell(cell).expect("the population has valid cells");
        let area = find_area(&areas, cell);
        members[area].push((centre, session_count));
        areas[area].session_count += session_count;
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
