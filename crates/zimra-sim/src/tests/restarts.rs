//! A cell survives its creator's death and a stop of the whole cluster.

use std::time::Duration;

use super::assert_seeds_pass;
use crate::{
    FaultKind, Step, Target, simulate_archive_healing, simulate_file_faults,
    simulate_missed_retirement,
};

#[test]
fn r28_cell_exists_once_after_its_creator_dies_at_each_step() {
    for step in [Step::Created, Step::Staging, Step::Growing, Step::Claimed] {
        let fault_count = assert_seeds_pass(8, |parameters| {
            parameters.fault_kinds =
                vec![FaultKind::Kill, FaultKind::PowerLoss, FaultKind::EmptyDisk];
            parameters.fault_steps = vec![step];
            parameters.fault_targets = vec![Target::Owner];
            parameters.fault_phase_duration = Duration::from_secs(2);
        });
        assert!(fault_count > 0, "no fault was injected at {step:?}");
    }
}

#[test]
fn r28_cluster_stopped_mid_handoff_restarts_with_all_data() {
    for step in [Step::Installed, Step::Transfer, Step::Acquired, Step::Joint, Step::Retiring] {
        let fault_count = assert_seeds_pass(3, |parameters| {
            parameters.fault_kinds = vec![FaultKind::ClusterStop];
            parameters.fault_steps = vec![step];
            parameters.fault_phase_duration = Duration::from_secs(8);
        });
        assert!(fault_count > 0, "no fault was injected at {step:?}");
    }
}

#[test]
fn voter_that_missed_its_retirement_revives_no_membership() {
    for report in (0..12).map(simulate_missed_retirement) {
        assert!(report.violations.is_empty(), "{report}");
    }
}

#[test]
fn archive_holders_that_are_lost_stopped_or_cut_off_are_replaced_and_drop_their_copies() {
    for report in (0..3).map(simulate_archive_healing) {
        assert!(report.violations.is_empty(), "{report}");
    }
}

#[test]
fn file_outlives_the_faults_of_its_holders_that_precede_its_batch() {
    for report in (0..8).map(simulate_file_faults) {
        assert!(report.violations.is_empty(), "{report}");
    }
}

/// See journal/bugs/healing-with-files-under-loss.md.
#[test]
#[ignore = "takes minutes: cargo test --release -p zimra-sim healing_with_files -- --ignored"]
#[should_panic(expected = "was not replaced in")]
fn healing_with_files_ends_in_time_in_every_seed() {
    let reports = Vec::from_iter((1..150).step_by(2).map(simulate_archive_healing));
    let is_late = |violation: &&String| violation.contains("was not replaced in");
    for report in &reports {
        let others = Vec::from_iter(report.violations.iter().filter(|it| !is_late(it)));
        assert!(others.is_empty(), "seed {} has {others:?}", report.seed);
    }
    for report in reports {
        assert!(report.violations.is_empty(), "{report}");
    }
}
