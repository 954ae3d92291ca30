//! The phases of a load scenario: import, the sessions' start, open-loop load, and reading back.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use zimra_history::CheckOptions;
use zimra_orbit::Location;
use zimra_protocol::{AccountKey, Timestamp};

use super::LoadScenario;
use super::plan::{LOAD_START, PRELOAD_DURATION, Plan};
use super::population::Population;
use super::sessions::{REQUEST_TIMEOUT, Session};
use super::terminal::start_terminal;
use super::timeline::Timeline;
use super::verdict::{Capacity, STEP_DURATION_S};
use crate::cluster::{Condition, Throttle};
use crate::simulation::Simulation;

const SESSIONS_PER_TERMINAL: usize = 32;
/// As in `scenarios/peak.toml`.
const ACTIONS_PER_SESSION_S: f64 = 0.83;
/// Unless their start is the incident, sessions start for free within this time before the load.
const WARM_START_DURATION: Duration = Duration::from_secs(8);
const HEAVY_WARM_START_DURATION: Duration = Duration::from_secs(2);
/// They then act for this time before the load is measured.
const WARM_UP_DURATION: Duration = Duration::from_secs(2);
/// The capacity is measured from this share of `ACTIONS_PER_SESSION_S`, in steps of this ratio.
const FIRST_STEP_SHARE: f64 = 0.5;
const STEP_RATIO: f64 = 1.25;
/// The measurement ends with a step whose goodput is below this share of its load.
const SATURATED_GOODPUT_SHARE: f64 = 0.85;
const MAX_STEP_COUNT: usize = 20;
const CONCURRENT_READ_BACK_COUNT: usize = 16;

/// Sessions whose actions arrive at one common rate.
struct Group {
    /// Those that have started.
    sessions: RefCell<Vec<Rc<Session>>>,
    session_count: usize,
    /// The actions a second of all `session_count` sessions. Zero ends them.
    rate: Cell<f64>,
}

struct Run {
    simulation: Rc<Simulation>,
    plan: Rc<Plan>,
    timeline: Rc<RefCell<Timeline>>,
    measured: Rc<Group>,
    /// The other cities, which keep their load.
    background: Rc<Group>,
}

/// Without a `capacity`, raises the load until it exceeds that.
pub(super) async fn run_load(
    simulation: Rc<Simulation>,
    plan: Rc<Plan>,
    timeline: Rc<RefCell<Timeline>>,
    capacity: Option<Capacity>,
) -> Result<(), String> {
    simulation.cluster.borrow_mut().install_machines(plan.machine_size);
    let population = Rc::new(Population::new(&plan, &simulation.random));
    let timeout = PRELOAD_DURATION - WARM_START_DURATION - WARM_UP_DURATION;
    let import = simulation.run_with_timeout(timeout, population.import_cells(&simulation)).await;
    import.ok_or(format!("the import took more than {timeout:?}"))??;

    let (start, start_duration) = if plan.scenario == LoadScenario::ColdStart && capacity.is_some()
    {
        (LOAD_START, Duration::from_secs(plan.incident_s.end as u64))
    } else {
        let duration = if plan.is_heavy { HEAVY_WARM_START_DURATION } else { WARM_START_DURATION };
        (LOAD_START - WARM_UP_DURATION - duration, duration)
    };
    sleep_until(&simulation, start).await;
    let start_group = |cities: &[Vec<AccountKey>], timeline| {
        Group::start(&simulation, &plan, &population, cities.concat(), timeline, start_duration)
    };
    let (measured_cities, other_cities) =
        population.online_accounts.split_at(plan.measured_city_count);
    let run = Run {
        measured: start_group(measured_cities, Some(timeline.clone())),
        background: start_group(other_cities, None),
        simulation,
        plan,
        timeline,
    };
    sleep_until(&run.simulation, LOAD_START - WARM_UP_DURATION).await;
    for group in [run.measured.clone(), run.background.clone()] {
        run.simulation.spawn_task(async move |it| group.generate_arrivals(&it).await);
    }
    match capacity {
        Some(capacity) => run.run_incident(capacity).await,
        None => run.raise_load().await,
    }
}

impl Run {
    async fn raise_load(&self) -> Result<(), String> {
        let rate = &self.measured.rate;
        rate.update(|rate| rate * FIRST_STEP_SHARE);
        self.start_measuring().await;
        for start in (0..MAX_STEP_COUNT).map(|index| index * STEP_DURATION_S) {
            let seconds = start..start + STEP_DURATION_S;
            for second in seconds.clone() {
                self.finish_second(second).await;
            }
            if self.timeline.borrow().get_goodput(seconds) < SATURATED_GOODPUT_SHARE * rate.get() {
                break;
            }
            rate.update(|rate| rate * STEP_RATIO);
        }
        Ok(())
    }

    async fn run_incident(&self, capacity: Capacity) -> Result<(), String> {
        let Self { simulation, plan, measured, background, .. } = self;
        let is_overload =
            matches!(plan.scenario, LoadScenario::SatelliteOverload | LoadScenario::HostOverload);
        let base_load = if plan.is_heavy { capacity.goodput } else { capacity.whole_load };
        let normal_rate = plan.utilization * base_load;
        measured.rate.set(normal_rate);
        self.start_measuring().await;
        for second in 0..plan.get_recovered_s().end {
            let is_doubled = is_overload && plan.incident_s.contains(&second);
            measured.rate.set(if is_doubled { 2.0 * capacity.goodput } else { normal_rate });
            if second == plan.incident_s.start {
                self.inject_fault();
            }
            if plan.scenario == LoadScenario::CpuShortage {
                let divisor = if plan.incident_s.contains(&second) { 4 } else { 1 };
                let core_count = plan.machine_size.core_count / divisor;
                simulation.cluster.borrow_mut().set_core_count(core_count);
            }
            self.finish_second(second).await;
        }
        measured.rate.set(0.0);
        background.rate.set(0.0);
        let duration = REQUEST_TIMEOUT.max(CheckOptions::default().lag_limit);
        simulation.sleep_for(duration + Duration::from_secs(1)).await;
        let sessions = [measured.sessions.take(), background.sessions.take()].concat();
        let reads = stream::iter(&sessions).map(|session| session.read_back());
        reads.buffer_unordered(CONCURRENT_READ_BACK_COUNT).try_collect().await
    }

    fn inject_fault(&self) {
        let Self { simulation, plan, .. } = self;
        let now = simulation.get_time();
        let mut cluster = simulation.cluster.borrow_mut();
        let duration = Duration::from_secs(plan.incident_s.len() as u64);
        let mut tenures = simulation.schedule.list_tenures(plan.cities[0][0], now);
        let power_loss = (Condition::Stopped, plan.outage_duration);
        let throttle = (Condition::CpuThrottle(Throttle { stopped_percent: 85 }), duration);
        let fault = match plan.scenario {
            LoadScenario::OwnerPowerLoss => tenures.next().zip(Some(power_loss)),
            LoadScenario::SuccessorPowerLoss => tenures.nth(1).zip(Some(power_loss)),
            LoadScenario::CpuThrottle => tenures.next().zip(Some(throttle)),
            _ => None,
        };
        if let Some((tenure, (condition, duration))) = fault {
            cluster.add_condition(tenure.owner, condition, duration);
        }
        if plan.scenario == LoadScenario::Pause {
            simulation.checks.borrow_mut().options.time_limits_start = now + duration;
            // A client may hedge to a satellite that has not started yet.
            let visible = plan.cities.iter().flatten().flat_map(|cell| {
                let location = Location::from_cell(*cell).expect("the cell is valid");
                simulation.schedule.list_visible(location, now)
            });
            let satellites = cluster.satellites.keys().copied().chain(visible);
            for satellite in BTreeSet::from_iter(satellites) {
                cluster.add_condition(satellite, Condition::Paused, duration);
            }
        }
    }

    async fn start_measuring(&self) {
        sleep_until(&self.simulation, LOAD_START).await;
        self.simulation.cluster.borrow_mut().start_charging();
        self.record_usage();
    }

    async fn finish_second(&self, second: usize) {
        sleep_until(&self.simulation, LOAD_START + Duration::from_secs(second as u64 + 1)).await;
        self.record_usage();
    }

    fn record_usage(&self) {
        self.timeline.borrow_mut().usages.push(self.simulation.cluster.borrow().measure_usage());
    }
}

impl Group {
    /// Starts the sessions of `accounts` within `start_duration`, and each terminal with its first.
    fn start(
        simulation: &Rc<Simulation>,
        plan: &Plan,
        population: &Rc<Population>,
        accounts: Vec<AccountKey>,
        timeline: Option<Rc<RefCell<Timeline>>>,
        start_duration: Duration,
    ) -> Rc<Self> {
        let group = Rc::new(Self {
            sessions: RefCell::default(),
            session_count: accounts.len(),
            rate: Cell::new(accounts.len() as f64 * ACTIONS_PER_SESSION_S),
        });
        let mut cells = BTreeMap::<_, Vec<_>>::new();
        accounts.into_iter().for_each(|it| cells.entry(it.cell).or_default().push(it));
        for accounts in cells.values().flat_map(|it| it.chunks(SESSIONS_PER_TERMINAL)) {
            let ground = plan.ground;
            let terminal = Rc::new(OnceCell::new());
            for &account in accounts {
                let (group, population) = (group.clone(), population.clone());
                let (terminal, timeline) = (terminal.clone(), timeline.clone());
                let delay = start_duration.mul_f64(simulation.random.draw_number(0.0..1.0));
                simulation.spawn_task(async move |simulation| {
                    simulation.sleep_for(delay).await;
                    let terminal = terminal.get_or_init(|| {
                        start_terminal(&simulation, account.cell, ground, Default::default())
                    });
                    let account = (account, &population.accounts[&account]);
                    let session = Session::start(&simulation, terminal.clone(), timeline, account);
                    group.sessions.borrow_mut().push(session);
                });
            }
        }
        group
    }

    /// Each action starts on time, whether or not earlier ones have finished.
    async fn generate_arrivals(&self, simulation: &Rc<Simulation>) {
        while self.rate.get() > 0.0 {
            let index = simulation.random.draw_number(0..self.session_count);
            if let Some(session) = self.sessions.borrow().get(index).cloned() {
                simulation.spawn_task(async move |_| session.perform_action().await);
            }
            simulation.sleep_for(simulation.random.draw_interval(self.rate.get())).await;
        }
    }
}

async fn sleep_until(simulation: &Simulation, time: Timestamp) {
    simulation.sleep_for(time - simulation.get_time()).await;
}
