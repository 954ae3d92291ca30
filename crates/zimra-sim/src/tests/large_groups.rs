//! A burst of changes and an account's deletion in groups of the largest size.

use std::sync::Arc;

use zimra_config::RateLimit;
use zimra_orbit::Location;

use super::assert_seeds_pass;
use crate::cluster::NetworkQuality;
use crate::parameters::FaultMode;

fn simulate_large_groups(cell_count: usize, fault_mode: FaultMode) {
    assert_seeds_pass(2, |parameters| {
        parameters.large_group_cell_count = Some(cell_count);
        parameters.fault_mode = fault_mode;
        parameters.fault_kinds.retain(|kind| *kind != crate::FaultKind::ClusterStop);
        parameters.fault_kinds.push(crate::FaultKind::Kill);
        parameters.network = NetworkQuality::default();
        let coordinates = [(6.52, 3.38), (-12.0, -77.0)];
        parameters.locations = coordinates.map(|it| Location::new(it.0, it.1).unwrap()).into();
        parameters.state_comparison_interval = 512;
        parameters.max_event_count *= 10;
        let limits = &mut Arc::make_mut(&mut parameters.config).limits;
        let limit = RateLimit { per_second: 10_000.0, burst: 10_000 };
        (limits.account_writes, limits.terminal_sign_ups) = (limit, limit);
    });
}

#[test]
fn members_in_one_cell_get_every_change_and_no_other_user_is_refused() {
    simulate_large_groups(1, FaultMode::None);
}

#[test]
fn members_in_one_cell_get_every_change_through_faults() {
    simulate_large_groups(1, FaultMode::Single);
}

#[test]
fn members_in_many_cells_get_every_change_through_faults() {
    simulate_large_groups(32, FaultMode::Single);
}
