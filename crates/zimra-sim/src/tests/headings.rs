//! Cells with southbound owners beside cells with northbound ones, alone, in zones and displaced.

use std::sync::Arc;

use zimra_orbit::{Heading, Location};
use zimra_protocol::CellId;

use super::assert_seeds_pass;

/// Mumbai, a cell next to it, Lahore and Delhi.
const COORDINATES: [(f64, f64); 4] =
    [(19.07, 72.88), (19.22, 72.98), (31.55, 74.34), (28.61, 77.21)];

#[test]
fn promises_hold_between_headings_and_within_zones() {
    assert_promises_hold(false);
}

#[test]
fn promises_hold_with_displaced_owners() {
    assert_promises_hold(true);
}

#[test]
fn promises_hold_within_a_divided_zone() {
    assert_seeds_pass(6, |parameters| {
        let config = Arc::make_mut(&mut parameters.config);
        (config.zone_resolution, config.worker_table, config.worker_count) = (3, Some(true), 4);
        let zone = Location::new(28.47, 77.2).unwrap().to_cell().get_centre_cell(3);
        let cells = [0, 1, 2, 4].map(|digit| CellId(zone.0 + digit));
        let workers = cells.map(|cell| cell.select_worker(config.get_worker_layout()));
        assert!(workers[1..].iter().all(|worker| *worker != workers[0]));
        parameters.locations = cells.into_iter().filter_map(Location::from_cell).collect();
    });
}

fn assert_promises_hold(has_displacements: bool) {
    let locations = COORDINATES.map(|(latitude, longitude)| Location::new(latitude, longitude));
    for zone_resolution in [5, 3] {
        assert_seeds_pass(6, |parameters| {
            let config = Arc::make_mut(&mut parameters.config);
            (config.phase_offsets, config.zone_resolution) = (true, zone_resolution);
            config.displacements = Some(has_displacements);
            parameters.locations = locations.iter().flatten().copied().collect();
            let schedule = config.build_schedule().unwrap();
            let headings =
                [0, 3].map(|it| schedule.get_heading(parameters.locations[it].to_cell()));
            assert_eq!(headings, [Heading::Southbound, Heading::Northbound]);
            let displacement = schedule.get_displacement(parameters.locations[0].to_cell());
            assert_eq!(displacement.is_some(), has_displacements);
        });
    }
}
