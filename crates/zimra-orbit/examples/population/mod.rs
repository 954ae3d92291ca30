//! The benchmark's population data, as the sessions of each cell at the whole peak.

use zimra_protocol::CellId;

const POPULATION_CSV: &str = include_str!("../../../zimra-bench/data/population.csv");
const SESSION_COUNT: f64 = 3e6;

/// Returns every populated cell with its sessions, in order of id.
pub(crate) fn list_cells() -> Vec<(CellId, f64)> {
    let parse_line = |line: &str| {
        let (cell, people) = line.split_once(',')?;
        Some((CellId::from_h3(u64::from_str_radix(cell, 16).ok()?), people.parse::<f64>().ok()?))
    };
    let lines = POPULATION_CSV.lines().skip(1);
    let cells: Vec<_> = lines.map(|it| parse_line(it).expect("population.csv is valid")).collect();
    let total: f64 = cells.iter().map(|(_, people)| people).sum();
    cells.into_iter().map(|(cell, people)| (cell, people / total * SESSION_COUNT)).collect()
}
