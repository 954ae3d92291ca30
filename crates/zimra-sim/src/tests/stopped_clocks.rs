//! A satellite whose monotonic clock stops during a pause gives no stale answer.

use super::assert_seeds_pass;
use crate::parameters::Parameters;
use crate::{FaultKind, Step, Target};

pub(super) fn stop_clocks_of_owners(parameters: &mut Parameters) {
    parameters.hardware.pause_stops_clock = true;
    parameters.fault_kinds = vec![FaultKind::Pause, FaultKind::Pause, FaultKind::Cutoff];
    parameters.fault_targets = vec![Target::Owner];
    parameters.fault_steps = vec![Step::Any];
    parameters.fault_durations_ms = vec![1000..1500, 1500..2500];
    parameters.max_action_interval_ms = 100;
    parameters.long_text_probability = 0.0;
}

#[test]
fn holder_whose_clock_stopped_breaks_no_promise() {
    assert!(assert_seeds_pass(24, stop_clocks_of_owners) > 50);
}
