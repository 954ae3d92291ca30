//! Directed simulations. A seed's run changes with any change of the product, so a test names no
//! seed, and instead sets the parameters under which its situation arises within a few seeds.

// Builds without debug assertions cannot enable a defect.
mod archive_check;
mod blocked_workers;
mod creation;
#[cfg(debug_assertions)]
mod defects;
mod directory_healing;
mod failover;
mod far_requests;
mod forced_recovery;
mod full_links;
mod headings;
mod host_partitions;
mod large_groups;
mod large_hosts;
mod missed_slot_changes;
mod random_keys;
mod requests;
mod restarts;
mod rollbacks;
mod shared_hosts;
mod short_turns;
mod slow_holders;
mod standby_lag;
mod starved_start;
mod stopped_clocks;
mod throttled_links;
mod vacant_slots;

use crate::Report;
use crate::parameters::{FaultMode, Parameters};
use crate::simulation::simulate_with_overrides;

/// Simulates the first `seed_count` seeds lazily, by default with overlapping faults.
fn simulate_seeds(
    seed_count: u64,
    apply_overrides: impl Fn(&mut Parameters),
) -> impl Iterator<Item = Report> {
    (0..seed_count).map(move |seed| {
        simulate_with_overrides(seed, |parameters| {
            parameters.fault_mode = FaultMode::Overlapping;
            apply_overrides(parameters);
        })
    })
}

/// Returns the number of injected faults.
fn assert_seeds_pass(seed_count: u64, apply_overrides: impl Fn(&mut Parameters)) -> usize {
    let reports = simulate_seeds(seed_count, apply_overrides);
    let reports = reports.inspect(|report| assert!(report.violations.is_empty(), "{report}"));
    reports.map(|report| report.injections.len()).sum()
}
