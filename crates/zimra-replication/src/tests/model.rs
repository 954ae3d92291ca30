//! A bounded model check of real engines.
//!
//! A state is a scenario with a list of faults, each tied to a step: the delivery of a group's
//! message, or a disk sync. Its successors add any one fault at any later step, including the steps
//! of the elections and recoveries that the earlier faults caused. Engines cannot be cloned, but
//! they are deterministic, so a state is evaluated by replaying it to its end. Safety is checked
//! after every step, and convergence once the faults have ended. The search is exhaustive up to
//! `ZIMRA_MODEL_FAULT_COUNT` faults; message orders vary only through those faults.

use std::time::Duration;

use stateright::{Checker, Model, Property};

use super::harness::{Cluster, Input, build_placement, from_ms, read_option};
use crate::{Config, Defect, set_defect};

/// How long the last fault lasts. It exceeds the time that a failover takes.
const FAULT_DURATION: Duration = from_ms(1200);

/// Steps are offered for faults until this long after the faults have ended.
const SETTLING_DURATION: Duration = from_ms(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Scenario {
    /// Transfer, staging, membership change and retirement, with a write in flight.
    Handoff,
    /// A fixed group restarts as a whole, when one replica lacks the last acknowledged write.
    Recovery,
    /// A voter returns that was down while the other two retired, and one of those lost its disk.
    MissedRetirement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fault {
    DropFrame,
    DelayFrame { delay_ms: u64 },
    Crash(usize),
    Isolate(usize),
    Restart(usize),
    RestartWithOldDisk(usize),
    RestartWithEmptyDisk(usize),
    RestartAll,
}

impl Fault {
    fn get_bad_disk(self) -> Option<usize> {
        match self {
            Self::RestartWithOldDisk(node) | Self::RestartWithEmptyDisk(node) => Some(node),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Execution {
    scenario: Scenario,
    /// Each fault, with the index of the step that it precedes.
    faults: Vec<(usize, Fault)>,
    node_count: usize,
    /// For each step, whether it delivers a frame.
    steps: Vec<bool>,
    is_safe: bool,
    result: Result<(), String>,
}

struct Replay {
    cluster: Cluster,
    /// The length of each disk before the last acknowledged write.
    old_operation_counts: Vec<usize>,
}

impl Replay {
    fn start(scenario: Scenario) -> Self {
        let mut cluster = match scenario {
            Scenario::Handoff => Cluster::start_with(4, Config::default(), 1),
            Scenario::Recovery => Cluster::start_fixed(Config::default(), 1),
            Scenario::MissedRetirement => Cluster::start_with(6, Config::default(), 1),
        };
        cluster.panics_on_violation = false;
        let nodes = 0..cluster.nodes.len();
        let old_operation_counts = nodes.map(|node| cluster.count_operations(node)).collect();
        let holder = cluster.find_readable().unwrap();
        cluster.isolate((holder + 2) % 3);
        // A full batch is sent to the isolated replica at once, and so is lost.
        cluster.write(holder, 32 << 10);
        cluster.heal();
        match scenario {
            Scenario::Handoff => cluster.set_placement(build_placement(1, [1, 2, 3], &[])),
            Scenario::Recovery => cluster.restart_all(),
            Scenario::MissedRetirement => {
                cluster.crash(2);
                cluster.set_placement(build_placement(3, [3, 4, 5], &[]));
                cluster.run_under_load(from_ms(2000), from_ms(500), 0);
                // The holder forgets its notice of retirement.
                cluster.restart(3);
                cluster.run_under_load(from_ms(6000), from_ms(500), 0);
                cluster.restart_with_old_disk(1, 0);
                cluster.restart(2);
            }
        }
        cluster.propose_everywhere(0);
        Self { cluster, old_operation_counts }
    }

    fn inject(&mut self, fault: Fault) {
        let cluster = &mut self.cluster;
        match fault {
            Fault::DropFrame => _ = cluster.pop_frame(),
            Fault::DelayFrame { delay_ms } => {
                let frame = cluster.pop_frame().unwrap();
                cluster.send_frame(frame, cluster.latency + from_ms(delay_ms));
            }
            Fault::Crash(node) => cluster.crash(node),
            Fault::Isolate(node) => cluster.isolate(node),
            Fault::Restart(node) => cluster.restart(node),
            Fault::RestartWithOldDisk(node) => {
                cluster.restart_with_old_disk(node, self.old_operation_counts[node]);
            }
            Fault::RestartWithEmptyDisk(node) => cluster.restart_with_old_disk(node, 0),
            Fault::RestartAll => cluster.restart_all(),
        }
    }

    /// Runs with `faults`, and returns the steps. Every new holder gets a write.
    fn run(&mut self, mut faults: &[(usize, Fault)]) -> Vec<bool> {
        let mut steps = Vec::new();
        let mut heal_at = Some(self.cluster.now);
        let mut end_at = self.cluster.now;
        let mut lease_count = 0;
        loop {
            let deadline = heal_at.unwrap_or(end_at);
            let input = self.cluster.get_next_input().filter(|&(time, _)| time <= deadline);
            let is_step = match input {
                Some((_, Input::Frame)) => self.cluster.peek_frame().unwrap().contains(|_| true),
                Some((_, Input::Sync(_))) => true,
                Some((_, Input::Timer(_))) | None => false,
            };
            if is_step {
                steps.push(matches!(input, Some((_, Input::Frame))));
                if let [(index, fault), later_faults @ ..] = faults
                    && *index == steps.len() - 1
                {
                    self.inject(*fault);
                    heal_at = Some(self.cluster.now + FAULT_DURATION);
                    faults = later_faults;
                    continue;
                }
            }
            if !self.cluster.step(deadline) {
                if heal_at.take().is_none() {
                    return steps;
                }
                self.cluster.heal();
                end_at = self.cluster.now + SETTLING_DURATION;
            }
            let statistics = &self.cluster.statistics;
            if lease_count < statistics.election_count + statistics.transfer_count {
                lease_count += 1;
                self.cluster.propose_everywhere(0);
            }
        }
    }
}

struct FaultModel {
    max_fault_count: usize,
    defect: Option<Defect>,
}

impl FaultModel {
    fn execute(&self, scenario: Scenario, faults: Vec<(usize, Fault)>) -> Execution {
        let mut replay = Replay::start(scenario);
        set_defect(self.defect);
        let steps = replay.run(&faults);
        let result = replay.cluster.heal_and_check();
        set_defect(None);
        let is_safe = replay.cluster.checker.violation.is_none();
        Execution {
            scenario,
            faults,
            node_count: replay.cluster.nodes.len(),
            steps,
            is_safe,
            result,
        }
    }

    fn check(self) -> impl Checker<Self> {
        let thread_count = read_option("ZIMRA_MODEL_THREAD_COUNT", 2) as usize;
        let builder = self.checker().finish_when(stateright::HasDiscoveries::AnyFailures);
        builder.threads(thread_count).spawn_dfs().join()
    }
}

impl Model for FaultModel {
    type State = Execution;
    type Action = (usize, Fault);

    fn init_states(&self) -> Vec<Execution> {
        [Scenario::Handoff, Scenario::Recovery, Scenario::MissedRetirement]
            .map(|it| self.execute(it, Vec::new()))
            .into()
    }

    fn actions(&self, state: &Execution, actions: &mut Vec<Self::Action>) {
        if state.faults.len() == self.max_fault_count {
            return;
        }
        let bad_disk = state.faults.iter().find_map(|(_, fault)| fault.get_bad_disk());
        let first_index = state.faults.last().map_or(0, |(index, _)| index + 1);
        for (index, &is_frame) in state.steps.iter().enumerate().skip(first_index) {
            let mut faults = vec![Fault::RestartAll];
            if is_frame {
                faults.push(Fault::DropFrame);
                faults.extend([10, 900].map(|delay_ms| Fault::DelayFrame { delay_ms }));
            }
            for node in 0..state.node_count {
                faults.extend([Fault::Crash(node), Fault::Isolate(node), Fault::Restart(node)]);
                if bad_disk.is_none_or(|bad_node| bad_node == node) {
                    faults.extend([
                        Fault::RestartWithOldDisk(node),
                        Fault::RestartWithEmptyDisk(node),
                    ]);
                }
            }
            actions.extend(faults.into_iter().map(|fault| (index, fault)));
        }
    }

    fn next_state(&self, state: &Execution, action: Self::Action) -> Option<Execution> {
        Some(self.execute(state.scenario, [state.faults.as_slice(), &[action]].concat()))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safety", |_, state: &Execution| state.is_safe),
            Property::always("convergence", |model: &Self, state: &Execution| {
                state.result.is_ok() || model.defect.is_some()
            }),
        ]
    }
}

#[test]
fn every_bounded_fault_sequence_is_safe_and_converges() {
    let max_fault_count = read_option("ZIMRA_MODEL_FAULT_COUNT", 1) as usize;
    let checker = FaultModel { max_fault_count, defect: None }.check();
    println!("{} executions", checker.unique_state_count());
    if let Some(path) = checker.discoveries().values().next() {
        let Execution { scenario, faults, result, .. } = path.last_state();
        panic!("{scenario:?} with {faults:?}: {}", result.as_ref().unwrap_err());
    }
}

#[test]
fn model_check_exposes_deliberate_defects() {
    for defect in [
        Defect::AcknowledgeBeforeSecondSync,
        Defect::ReadWithoutLease,
        Defect::VoteFromOldDisk,
        Defect::RecoverWithoutWitnesses,
    ] {
        let checker = FaultModel { max_fault_count: 1, defect: Some(defect) }.check();
        assert!(checker.discovery("safety").is_some(), "{defect:?} caused no violation");
    }
}
