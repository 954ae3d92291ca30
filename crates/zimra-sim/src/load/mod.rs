//! Load scenarios: many sessions of the real client, on machines whose work takes time.
//!
//! [`simulate_load`] runs the cluster of a seed twice. The first run raises the load until requests
//! fail, which measures the capacity. The second offers a share of that, and causes the scenario's
//! incident.

mod phases;
mod plan;
mod population;
mod sessions;
mod terminal;
#[cfg(test)]
mod tests;
mod timeline;
mod verdict;

use std::cell::RefCell;
use std::fmt;
use std::rc::Rc;

use self::plan::Plan;
use self::timeline::Timeline;
use self::verdict::Capacity;
use crate::Report;
use crate::random::Random;
use crate::simulation::run_simulation;

/// What happens to a cluster under load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub enum LoadScenario {
    /// Nothing
    Steady,
    /// The busy satellite is offered twice its capacity
    SatelliteOverload,
    /// A host that runs every satellite is offered twice its capacity
    HostOverload,
    /// All sessions start, with empty caches
    ColdStart,
    /// The busy satellite loses power
    OwnerPowerLoss,
    /// The busy satellite's successor loses power just before the handoff
    SuccessorPowerLoss,
    /// Every process pauses for 3 s
    Pause,
    /// The busy satellite is stopped for 85 ms of every 100 ms
    CpuThrottle,
    /// A host that runs every satellite is left a quarter of its cores
    CpuShortage,
}

/// Values that replace those that a seed draws or measures.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
#[group(requires = "load", multiple = true)]
pub struct LoadOptions {
    /// The normal load as a percentage of the capacity [default: drawn from 30 to 60]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u32).range(1..=200))]
    pub utilization: Option<u32>,
    /// The capacity in operations a second [default: measured]
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    pub capacity: Option<u32>,
    /// The real operations for which a simulated one stands [default: 20]
    #[arg(long, value_name = "FACTOR", value_parser = clap::value_parser!(u32).range(1..=40))]
    pub cost_scale: Option<u32>,
    /// Starts all sessions within 2 s, and offers 40-70% of the best goodput, even if that sheds writes
    #[arg(long = "heavy")]
    pub is_heavy: bool,
}

/// The result of one seed of a load scenario.
pub struct LoadReport {
    /// The violations of the promises and of the scenario's checks.
    pub report: Report,
    description: String,
    timeline: Timeline,
}

impl LoadReport {
    /// Returns a table of each second, with a further column for each of the cores' `counters`.
    pub fn format_timeline(&self, counters: &[String]) -> String {
        self.timeline.format_table(counters)
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\n{}", self.description, self.report)
    }
}

/// Runs `scenario` on the cluster that `seed` determines.
pub fn simulate_load(scenario: LoadScenario, seed: u64, options: LoadOptions) -> LoadReport {
    let plan = Rc::new(Plan::new(scenario, &Random::new(seed), options));
    let capacity = match options.capacity {
        Some(capacity) => Capacity { goodput: capacity.into(), whole_load: capacity.into() },
        None => {
            let (mut report, timeline) = run_phases(seed, &plan, None);
            match verdict::find_capacity(&timeline) {
                Ok(capacity) => {
                    Capacity { goodput: capacity.goodput.max(plan.get_min_capacity()), ..capacity }
                }
                Err(violation) => {
                    report.violations = vec![violation];
                    return LoadReport { report, description: plan.to_string(), timeline };
                }
            }
        }
    };
    let (mut report, timeline) = run_phases(seed, &plan, Some(capacity));
    let violations = verdict::list_violations(&plan, capacity.goodput, &timeline);
    report.violations.splice(..0, violations);
    let Capacity { goodput, whole_load } = capacity;
    let description = format!(
        "{plan}, capacity {goodput:.0} operations a second, {whole_load:.0} with all writes"
    );
    LoadReport { report, description, timeline }
}

/// Without a `capacity`, runs the phases that measure it.
fn run_phases(seed: u64, plan: &Rc<Plan>, capacity: Option<Capacity>) -> (Report, Timeline) {
    let random = Random::new(!seed);
    let timeline = Rc::new(RefCell::new(Timeline::new(plan.machine_size.core_count)));
    let (task_plan, task_timeline) = (plan.clone(), timeline.clone());
    let parameters = plan.build_parameters(&random, capacity.is_some());
    let report = run_simulation(seed, parameters, random, async move |simulation| {
        phases::run_load(simulation, task_plan, task_timeline, capacity).await
    });
    (report, timeline.take())
}
