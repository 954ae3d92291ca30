//! [`Simulation`]: what the tasks of one run share, and the loop that drives them and the cluster.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::{LocalPool, LocalSpawner};
use futures::future::{Either, select};
use futures::task::LocalSpawnExt;
use zimra_orbit::Schedule;
use zimra_protocol::{IdCipher, Timestamp};

use crate::checks::Checks;
use crate::cluster::{Cluster, NetworkQuality, START_TIME};
use crate::faults::{FaultKind, Faults};
use crate::parameters::{FULL_PROFILE, FaultMode, Parameters, list_locations};
use crate::random::Random;
use crate::report::Report;
use crate::scenario::{run_plane_loss, run_scenario};
use crate::workload::{Ledger, Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// No borrow of a field is held across an await.
pub(crate) struct Simulation {
    pub(crate) parameters: Parameters,
    pub(crate) random: Random,
    pub(crate) schedule: Arc<Schedule>,
    pub(crate) cipher: IdCipher,
    pub(crate) cluster: RefCell<Cluster>,
    pub(crate) checks: RefCell<Checks>,
    pub(crate) faults: RefCell<Faults>,
    pub(crate) workload: Workload,
    spawner: LocalSpawner,
}

/// Runs the simulation that `seed` determines. An odd one has edits, reactions and shared positions too.
pub fn simulate_seed(seed: u64) -> Report {
    simulate_with_overrides(seed, |parameters| {
        parameters.has_files = seed % 4 == 3;
        parameters.has_rich_actions = seed % 2 == 1;
        parameters.has_push = seed % 8 == 5;
    })
}

/// Like [`simulate_seed`], but two retired voters of a cell first lose their logs, one after the
/// other, while the third is down.
pub fn simulate_missed_retirement(seed: u64) -> Report {
    simulate_with_overrides(seed, |parameters| {
        parameters.damages_retired_voters = true;
        parameters.fault_mode = FaultMode::Overlapping;
        // A lost frame could prolong the repair of the first log beyond the damage to the second.
        parameters.network = NetworkQuality::default();
    })
}

/// Like [`simulate_seed`], after three archive holders have been down until they were replaced: one
/// is lost, one returns with its disk, and one was only cut off.
pub fn simulate_archive_healing(seed: u64) -> Report {
    use crate::faults::ArchiveOutage::{FalseSuspicion, Loss, Stop};
    simulate_with_overrides(seed, |parameters| {
        parameters.archive_outages = vec![Loss, Stop, FalseSuspicion];
        parameters.has_files = seed % 2 == 1;
        parameters.archive_outages.rotate_left(seed as usize % 3);
        let config = std::sync::Arc::make_mut(&mut parameters.config);
        config.archive_tail_age_s = config.archive_tail_age_s.min(3);
        parameters.fault_mode = FaultMode::Overlapping;
        // The run is ten times as long as others.
        parameters.max_action_interval_ms = 3000;
        parameters.max_event_count *= 10;
    })
}

/// Like [`simulate_seed`], after faults of a file's holders between its acknowledgement and its batch:
/// the silence of the two that have it, or in an odd seed a joint restart and three lost stores.
pub fn simulate_file_faults(seed: u64) -> Report {
    use crate::faults::FileFault::{RestartAndLosses, SilentCopies};
    simulate_with_overrides(seed, |parameters| {
        let (fault, tail_age_s) = [(SilentCopies, 3), (RestartAndLosses, 60)][seed as usize % 2];
        (parameters.has_files, parameters.file_fault) = (true, Some(fault));
        Arc::make_mut(&mut parameters.config).archive_tail_age_s = tail_age_s;
        parameters.fault_mode = FaultMode::Overlapping;
        // Lost frames would delay the fault until after the file's batch.
        parameters.network = NetworkQuality::default();
        parameters.max_action_interval_ms = 3000;
        parameters.max_event_count *= 10;
    })
}

/// Like [`simulate_seed`], but during the faults satellites are destroyed in turn, retired and
/// replaced: 32 of them, which is all of the `dev` profile, if `seed` is a multiple of four.
pub fn simulate_turnover(seed: u64) -> Report {
    simulate_with_overrides(seed, |parameters| {
        parameters.has_files = seed % 2 == 1;
        parameters.destroyed_count = if seed.is_multiple_of(4) { 32 } else { 10 };
        parameters.max_event_count *= parameters.destroyed_count as u64;
        parameters.fault_mode = FaultMode::Overlapping;
        // Only a read finds a flipped value, so no later disk could be lost in bounded time.
        parameters.fault_kinds.retain(|kind| *kind != FaultKind::BitFlip);
        parameters.fault_kinds.push(FaultKind::Kill);
        // The run is ten times as long, and the final reads expect lists of one page.
        parameters.max_action_interval_ms = 3000;
    })
}

/// Runs the random faults of [`simulate_seed`], and then destroys a whole plane under load. Each cell
/// must be restored, with every write that was over 5 s old and no id issued twice.
pub fn simulate_plane_loss(seed: u64) -> Report {
    let random = Random::new(seed);
    let mut parameters = Parameters::new(&random);
    parameters.locations = list_locations().into();
    parameters.max_event_count *= 10;
    let config = Arc::make_mut(&mut parameters.config);
    // The files of lost uploads then leave the holders before the run ends.
    config.deleted_text_retention_s = 600;
    config.limits.account_writes = FULL_PROFILE.limits.account_writes;
    run_simulation(seed, parameters, random, async |simulation| {
        let ledger = Ledger::start_writers(&simulation).await?;
        run_plane_loss(&simulation, &ledger).await
    })
}

pub(crate) fn simulate_with_overrides(
    seed: u64,
    apply_overrides: impl Fn(&mut Parameters),
) -> Report {
    let random = Random::new(seed);
    let mut parameters = Parameters::new(&random);
    apply_overrides(&mut parameters);
    run_simulation(seed, parameters, random, async |simulation| run_scenario(&simulation).await)
}

/// Handles events until `scenario` ends. Its error is a violation.
pub(crate) fn run_simulation(
    seed: u64,
    parameters: Parameters,
    random: Random,
    scenario: impl AsyncFnOnce(Rc<Simulation>) -> Result<(), String> + 'static,
) -> Report {
    tracing::info!(seed, ?parameters);
    let max_event_count = parameters.max_event_count;
    let mut tasks = LocalPool::new();
    let simulation = Rc::new(Simulation::new(parameters, random, tasks.spawner()));
    let result = Rc::new(RefCell::new(None));
    let scenario_result = result.clone();
    simulation.spawn_task(async move |simulation| {
        scenario_result.replace(Some(scenario(simulation).await));
    });
    let result = loop {
        // Tasks run after every event, so a fault can land between any two events.
        tasks.run_until_stalled();
        if let Some(result) = result.take() {
            break result;
        }
        if simulation.handle_next_event() > max_event_count {
            break Err(format!("the run exceeded {max_event_count} events"));
        }
    };
    // Dropping the tasks records the requests that are still unanswered.
    drop(tasks);
    simulation.workload.drop_sessions();
    let simulation = Rc::into_inner(simulation).expect("no reference cycle leaks the simulation");
    simulation.build_report(seed, result)
}

impl Simulation {
    fn new(parameters: Parameters, random: Random, spawner: LocalSpawner) -> Self {
        let Parameters { ref config, hardware, network, .. } = parameters;
        let cluster = Cluster::new(config.clone(), hardware, network, random.clone());
        let cipher = cluster.cipher.clone();
        Self {
            checks: Checks::new(cipher.clone(), &parameters).into(),
            parameters,
            random,
            schedule: cluster.schedule.clone(),
            cipher,
            cluster: cluster.into(),
            faults: RefCell::default(),
            workload: Workload::default(),
            spawner,
        }
    }

    /// Returns the number of events so far.
    fn handle_next_event(&self) -> u64 {
        let mut cluster = self.cluster.borrow_mut();
        cluster.handle_next_event();
        for observation in std::mem::take(&mut cluster.observations) {
            self.checks.borrow_mut().check_observation(&cluster, &observation);
            self.faults.borrow_mut().steps.handle_observation(&cluster, &observation);
        }
        cluster.event_count
    }

    fn build_report(&self, seed: u64, result: Result<(), String>) -> Report {
        let cluster = self.cluster.borrow();
        let mut checks = self.checks.borrow_mut();
        checks.record_result(cluster.get_time(), result);
        let (violations, statistics) = checks.collect_findings();
        Report {
            seed,
            violations,
            injections: self.faults.borrow().injections.clone(),
            statistics,
            event_count: cluster.event_count,
            duration: cluster.get_time() - START_TIME,
            traffic_hash: cluster.traffic_hash.digest(),
        }
    }

    pub(crate) fn get_time(&self) -> Timestamp {
        self.cluster.borrow().get_time()
    }

    /// Records a violation if `result` is an error.
    pub(crate) fn record_result(&self, result: Result<(), String>) {
        self.checks.borrow_mut().record_result(self.get_time(), result);
    }

    pub(crate) fn spawn_task(self: &Rc<Self>, task: impl AsyncFnOnce(Rc<Self>) + 'static) {
        let simulation = self.clone();
        let result = self.spawner.spawn_local(async move { task(simulation).await });
        result.expect("tasks are spawned only while the pool exists");
    }

    pub(crate) fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> + Unpin + use<> {
        self.cluster.borrow_mut().start_timer(duration).map(drop)
    }

    pub(crate) async fn wait_until(&self, mut is_satisfied: impl FnMut() -> bool) {
        while !is_satisfied() {
            self.sleep_for(POLL_INTERVAL).await;
        }
    }

    /// Returns the output of `future`, or `None` if `timeout` passes first.
    pub(crate) async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        match select(pin!(future), self.sleep_for(timeout)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }
}
