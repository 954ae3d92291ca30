//! The worker table of zimra-protocol, against H3's geometry and the schedule.

use h3o::{CellIndex, Resolution};
use zimra_orbit::Location;
use zimra_protocol::{CellId, WorkerLayout};

fn build_layout(worker_count: u8, has_worker_table: bool) -> WorkerLayout {
    WorkerLayout { worker_count, zone_resolution: 3, has_worker_table }
}

fn list_zone_cells(location: &str) -> Vec<CellIndex> {
    let cell =
        CellIndex::try_from(location.parse::<Location>().unwrap().to_cell().to_h3()).unwrap();
    cell.parent(Resolution::Three).unwrap().children(Resolution::Five).collect()
}

fn select_worker(cell: CellIndex, layout: WorkerLayout) -> u8 {
    CellId::from_h3(cell.into()).select_worker(layout)
}

#[test]
fn adjacent_cells_of_a_divided_zone_have_different_workers() {
    for location in ["28.47,77.2", "19.07,72.88", "14.6,121.0", "6.52,3.38"] {
        let cells = list_zone_cells(location);
        for layout in (4..=8).map(|worker_count| build_layout(worker_count, true)) {
            for (first, second) in cells.iter().flat_map(|it| cells.iter().map(move |to| (it, to)))
            {
                let is_shared = select_worker(*first, layout) == select_worker(*second, layout);
                assert!(
                    !(is_shared && first.is_neighbor_with(*second).unwrap()),
                    "{first}, {second}"
                );
            }
        }
    }
}

#[test]
fn light_zone_keeps_the_worker_of_its_hash() {
    let cells = list_zone_cells("16.77,-3.0");
    let expected = select_worker(cells[0], build_layout(4, false));
    assert!(cells.iter().all(|cell| select_worker(*cell, build_layout(4, true)) == expected));
}
