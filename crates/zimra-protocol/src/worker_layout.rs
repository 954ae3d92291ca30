//! [`WorkerLayout`]: which worker carries a cell. The result is the same on every satellite, because a
//! worker replicates only with the workers that have its index.

use std::sync::LazyLock;

use rustc_hash::FxHashMap;

use crate::CellId;
use crate::hash::select_bucket;

/// The output of zimra-orbit's `fit_workers` example. Satellites with different tables would ask the
/// wrong workers for replicas, so another table needs another value of the key `worker_table`.
const WORKERS_CSV: &str = include_str!("../data/workers.csv");

/// By the central cell of the zone.
static WORKER_TABLE: LazyLock<FxHashMap<CellId, ZoneWorkers>> = LazyLock::new(|| {
    let lines = WORKERS_CSV.lines().skip(1);
    lines.map(|line| parse_row(line).expect("workers.csv is valid")).collect()
});

fn parse_row(line: &str) -> Option<(CellId, ZoneWorkers)> {
    let [zone, central_worker, is_divided] = Vec::from_iter(line.split(','))[..] else {
        return None;
    };
    let zone = CellId::from_h3(u64::from_str_radix(zone, 16).ok()?);
    let workers = ZoneWorkers {
        central_worker: central_worker.parse().ok()?,
        is_divided: is_divided.parse().ok()?,
    };
    Some((zone.get_centre_cell(ZoneWorkers::RESOLUTION), workers))
}

/// The settings that divide cells among a satellite's workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerLayout {
    /// The number of workers.
    pub worker_count: u8,
    /// Cells with one ancestor at this H3 resolution have one worker, unless the table divides them.
    pub zone_resolution: u8,
    /// Whether the table of populous zones overrides the hash.
    pub has_worker_table: bool,
}

impl WorkerLayout {
    /// Returns the worker of `cell`, if the table decides it.
    #[inline]
    pub fn find_table_worker(self, cell: CellId) -> Option<u8> {
        let table = self.has_worker_table.then(|| &*WORKER_TABLE)?;
        let workers = table.get(&cell.get_centre_cell(ZoneWorkers::RESOLUTION))?;
        Some(workers.select_worker(cell, self.worker_count))
    }

    #[inline]
    pub(crate) fn select_worker(self, cell: CellId) -> u8 {
        self.find_table_worker(cell).unwrap_or_else(|| {
            let zone = cell.get_centre_cell(self.zone_resolution);
            select_bucket(zone.0.into(), self.worker_count.into()) as u8
        })
    }
}

/// A row of the table of populous zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneWorkers {
    /// The worker of the zone's central cell, modulo the number of workers.
    pub central_worker: u8,
    /// Whether the zone's cells use all workers.
    pub is_divided: bool,
}

impl ZoneWorkers {
    /// The H3 resolution of the table's zones.
    pub const RESOLUTION: u8 = 3;

    /// Returns the worker of `cell`, which is in this zone.
    ///
    /// A city's heaviest cells are adjacent, wherever in the zone they lie. So a divided zone is a
    /// colouring of the grid: with four or more workers, no two adjacent cells have the same one.
    pub fn select_worker(self, cell: CellId, worker_count: u8) -> u8 {
        // The bits of an H3 digit are steps along the axes i, j and k, which add 1, 2 and -3 to the
        // colour. A step at resolution 4 is (3, 0, 1), (1, 3, 0) or (0, 1, 3) steps at resolution 5.
        const COLOURS_BY_BIT: [i32; 6] = [-3, 2, 1, -7, 7, 0];
        let steps = COLOURS_BY_BIT.iter().enumerate().filter(|(bit, _)| cell.0 >> bit & 1 == 1);
        let colour = if self.is_divided { steps.map(|(_, colour)| colour).sum() } else { 0 };
        (i32::from(self.central_worker) + colour).rem_euclid(worker_count.into()) as u8
    }
}
