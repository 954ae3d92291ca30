//! The creation and restart scenarios, and defects that the simulator found in the node core.

use std::sync::Arc;
use std::time::Duration;

use super::simulate_seeds;
use crate::cluster::NetworkQuality;
use crate::parameters::{FaultMode, Parameters};
use crate::workload::Action;
use crate::{FaultKind, Step, Target};

/// Returns the number of injected faults.
fn assert_seeds_pass(seed_count: u64, apply_overrides: impl Fn(&mut Parameters)) -> usize {
    let reports = simulate_seeds(seed_count, apply_overrides);
    let reports = reports.inspect(|report| assert!(report.violations.is_empty(), "{report}"));
    reports.map(|report| report.injections.len()).sum()
}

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
fn delayed_attempt_does_not_store_a_refused_write() {
    use Action::{CreatePost, Follow, GetFeed, OpenDirectConversation, SendMessage, SetBlocked};
    assert_seeds_pass(6, |parameters| {
        parameters.fault_steps.clear();
        parameters.network = NetworkQuality { long_delay_probability: 0.1, ..Default::default() };
        parameters.actions = vec![
            OpenDirectConversation,
            SendMessage,
            SetBlocked,
            SetBlocked,
            Follow,
            CreatePost,
            GetFeed,
        ];
        parameters.max_action_interval_ms = 200;
    });
}

/// A handler that outlasts an attempt's timeout causes resends, some of which get `NotHolder`.
#[test]
fn answer_that_arrives_during_a_backoff_is_kept() {
    assert_seeds_pass(6, |parameters| {
        parameters.fault_mode = FaultMode::None;
        parameters.network = NetworkQuality::default();
        let config = Arc::make_mut(&mut parameters.config);
        config.emulation.hop_delay_ms = 100.0 / f64::from(config.constellation.slots_per_plane);
        config.constellation.propagation_scale = 0.0;
        parameters.max_action_interval_ms = 200;
    });
}
