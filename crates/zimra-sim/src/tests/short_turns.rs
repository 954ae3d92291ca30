//! Turns that yield, so that input, commits and changes of lease fall between any two tasks.

use std::time::Duration;

use super::assert_seeds_pass;

#[test]
fn faults_break_no_promise_if_each_turn_runs_one_or_two_tasks() {
    let fault_count = assert_seeds_pass(4, |parameters| {
        parameters.hardware.turn_step_duration = Duration::from_millis(1);
        parameters.hardware.max_turn_delay_us = 50;
    });
    assert!(fault_count > 0);
}
