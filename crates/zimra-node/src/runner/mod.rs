//! [`Runner`]: a thread that runs some of the satellite's components, in turns.
//!
//! The components are the [`Links`], each [`Worker`], and each worker's [`Terminals`]. They exchange
//! messages through mailboxes, so any of them can move to another thread between two turns.
//!
//! A light satellite runs all on one thread, where they share each wake-up, write and log sync. When
//! that is busy, the links leave it, so that no frame waits for a worker's turn.
//! A busy thread of workers or of terminals gives half of them to a new one, and that of a single worker
//! gives its terminals away. A light thread passes its components to one that has room, and ends.
//! On a saturated machine no thread merges, and one whose turns are very late gives all its terminals
//! away, which then answer for its workers.
//!
//! A thread's load includes the [`LoadForecast`] of its workers, so a successor splits before a handoff.

mod forecast;
mod sync_timer;
#[cfg(test)]
mod tests;
mod thread_loads;
mod utilization;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{io, mem};

use anyhow::{Context, Result};
use zimra_core::{Pressure, SlowdownMeter};
use zimra_protocol::{MemoryPart, MonotonicTime, Now};
use zimra_storage::SchedulerClock;
use zimra_transport::read_monotonic_clock;

pub(crate) use self::forecast::LoadForecast;
use self::sync_timer::SyncTimer;
pub(crate) use self::thread_loads::{Owner, ThreadLoads};
use self::utilization::{Availability, Load, Sample, Utilization};
use crate::arenas;
use crate::event_loop::{EventLoop, WaitCounts};
use crate::links::Links;
use crate::pacer::Pacer;
use crate::process::read_thread_times;
use crate::satellite::Satellite;
use crate::terminals::Terminals;
use crate::worker::{self, TurnOutput, Worker};

/// A longer turn delays heartbeats enough to deserve a warning.
const SLOW_TURN_DURATION: Duration = Duration::from_millis(200);
/// On a saturated machine, three turns that are this late leave a write no time for its answer.
const MAX_TURN_LATENESS: Duration = Duration::from_millis(500);
/// How often a core can advance in one turn: for its input, a local call, and a local reply.
const MAX_PASS_COUNT: usize = 3;
/// A thread with less load follows too few entries to fill one, so it does not sample a forecast.
const MIN_FORECAST_LOAD: f64 = 0.05;
/// For how long a buffer keeps the capacity of its largest burst. No thread wakes up for this.
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(5);

/// Terminals run on the thread of their worker, or on one that has only terminals.
#[derive(Default)]
pub(crate) struct Components {
    pub(crate) links: Option<Links>,
    pub(crate) workers: Vec<Worker>,
    pub(crate) terminals: Vec<Terminals>,
}

impl Components {
    fn get_owner(&self) -> Owner {
        match (&self.links, self.workers.first(), self.terminals.first()) {
            (None, Some(worker), _) => Owner::Worker(worker.index),
            (None, None, Some(terminals)) => Owner::Terminals(terminals.id),
            _ => Owner::Links,
        }
    }

    fn count_components(&self) -> (usize, usize) {
        (self.workers.len(), self.terminals.len())
    }

    fn sum_forecasts(&self) -> f64 {
        self.workers.iter().map(|it| it.forecast.get_load()).sum()
    }

    fn record_load(&self, thread_loads: &ThreadLoads, load: f64) {
        let worker_indexes = self.workers.iter().map(|it| it.index).collect();
        thread_loads.record_load(self.get_owner(), worker_indexes, load);
    }

    /// Returns when the first of the pending mailboxes became pending.
    fn find_oldest_message(&self) -> Option<MonotonicTime> {
        (self.links.iter().filter_map(|it| it.mailbox.get_pending_time()))
            .chain(self.workers.iter().filter_map(|it| it.mailbox.get_pending_time()))
            .chain(self.terminals.iter().filter_map(|it| it.mailbox.get_pending_time()))
            .min()
    }
}

/// Of all runners of a satellite.
#[derive(Default)]
pub(crate) struct RunnerMetrics {
    wait_counts: Arc<WaitCounts>,
    thread_count: AtomicU64,
    started_thread_count: AtomicU64,
}

impl RunnerMetrics {
    pub(crate) fn list_values(&self) -> [(&'static str, u64); 4] {
        [
            ("worker_threads", &self.thread_count),
            ("started_worker_threads_total", &self.started_thread_count),
            ("worker_wakeups_total", &self.wait_counts.blocking_polls),
            ("worker_pauses_total", &self.wait_counts.pauses),
        ]
        .map(|(name, value)| (name, value.load(Relaxed)))
    }
}

pub(crate) struct Runner {
    satellite: Arc<Satellite>,
    event_loop: EventLoop,
    idle_meter: crate::idle_meter::IdleMeter,
    scheduler_clock: SchedulerClock,
    components: Components,
    /// The thread on which a light satellite runs. It never passes its components on.
    is_main: bool,
    /// It is empty between turns.
    arrivals: Vec<Components>,
    /// Between turns, it has only the log batches that `sync_timer` delays.
    output: TurnOutput,
    sync_timer: SyncTimer,
}

impl Runner {
    /// Creates a runner without components.
    pub(crate) fn new(satellite: Arc<Satellite>) -> io::Result<Self> {
        let [poll_interval, request_interval] =
            [satellite.cluster.poll_interval_ms, satellite.cluster.request_interval_ms]
                .map(|interval_ms| Duration::from_millis(interval_ms.into()));
        let wait_counts = satellite.runner_metrics.wait_counts.clone();
        Ok(Self {
            satellite,
            event_loop: EventLoop::new(Pacer::new(poll_interval, request_interval), wait_counts)?,
            idle_meter: Default::default(),
            scheduler_clock: SchedulerClock::default(),
            components: Components::default(),
            is_main: false,
            arrivals: Vec::new(),
            output: TurnOutput::default(),
            sync_timer: SyncTimer::default(),
        })
    }

    /// Runs `links` on the calling thread, into which all others merge.
    pub(crate) fn run_main_thread(self, links: Links) -> Result<()> {
        let components = Components { links: Some(links), ..Components::default() };
        Self { is_main: true, ..self }.run_components(components)
    }

    /// Runs `components` on the calling thread. Returns when it has passed them all on.
    pub(crate) fn run_components(mut self, components: Components) -> Result<()> {
        arenas::enable_thread_cache();
        let satellite = self.satellite.clone();
        satellite.runner_metrics.thread_count.fetch_add(1, Relaxed);
        satellite.runner_metrics.started_thread_count.fetch_add(1, Relaxed);
        let (lateness, _scope) =
            (satellite.threads.lateness.get_recorder(), MemoryPart::Connections.enter_scope());
        self.adopt_components(components);
        let mut utilization = self.reset_utilization();
        let (mut meter, mut stolen_share) = (SlowdownMeter::default(), 0.0);
        let turn_clock = satellite.liveness.watch_thread();
        let mut mean_load = if self.is_main { 0.0 } else { 1.0 };
        let mut next_release_at = read_monotonic_clock();
        loop {
            let component_count = self.components.count_components();
            // A light satellite does not wake up to measure its load.
            let may_merge =
                !self.is_main || satellite.runner_metrics.thread_count.load(Relaxed) > 1;
            if let Some(turn_lateness) =
                self.run_turn(may_merge.then(|| utilization.poll_timeout()))?
            {
                lateness.add_sample(turn_lateness);
                if turn_lateness > MAX_TURN_LATENESS && self.is_machine_saturated() {
                    self.split_terminals();
                }
            }
            if self.components.count_components() != component_count {
                utilization = self.reset_utilization();
            }
            if let Some(pressure) = self.poll_meter(&mut meter) {
                stolen_share = pressure.stolen_share;
            }
            let now = read_monotonic_clock();
            let Components { links, workers, .. } = &self.components;
            let timeout = workers.iter().filter_map(|it| it.core.poll_timeout()).min();
            let sleep_end = self.event_loop.pacer.get_sleep_end().unwrap_or(now);
            turn_clock.record_turn_end(now, timeout.map(|it| it.max(sleep_end)), links.is_some());
            if now >= next_release_at {
                next_release_at = now + MEMORY_RELEASE_INTERVAL;
                self.release_memory();
            }
            if mean_load + self.components.sum_forecasts() >= MIN_FORECAST_LOAD
                && self.sample_forecasts(now)
                && self.split_by_forecast()
            {
                utilization = self.reset_utilization();
            }
            if !utilization.is_sample_due(now) {
                continue;
            }
            let availability = Availability::new(stolen_share, self.event_loop.pacer.slowdown);
            mean_load = match utilization.record_sample(Sample::read_thread(now), availability) {
                Some(Load::Busy) => 1.0,
                Some(Load::Mean(load)) => load,
                None => continue,
            };
            let load = mean_load + self.components.sum_forecasts();
            if load >= 1.0 {
                self.split_thread();
                utilization = self.reset_utilization();
            } else if self.is_machine_saturated() {
                self.components.record_load(&satellite.thread_loads, 1.0);
            } else if self.merge_thread(load) {
                break;
            }
        }
        satellite.runner_metrics.thread_count.fetch_sub(1, Relaxed);
        Ok(())
    }

    fn is_machine_saturated(&self) -> bool {
        self.event_loop.pacer.get_sleep_end().is_some()
    }

    /// Passes a sample of `meter` to the pacer and the cores, if one is due. Returns its pressure.
    fn poll_meter(&mut self, meter: &mut SlowdownMeter) -> Option<Pressure> {
        let now = read_monotonic_clock();
        let read_times = || {
            read_thread_times(
                &mut self.scheduler_clock,
                self.event_loop.get_active_time(now),
                &self.satellite.wal,
            )
        };
        let (slowdown, pressure) = meter.poll_sample(now, read_times)?;
        self.event_loop.pacer.slowdown = slowdown;
        let is_asked = self.components.workers.iter().any(|it| it.core.needs_idle_share());
        let idle_share = self.idle_meter.measure_share(is_asked).unwrap_or(0.0);
        let pressure = pressure.map(|pressure| Pressure { idle_share, ..pressure });
        for worker in &mut self.components.workers {
            worker.core.set_slowdown(slowdown);
            pressure.into_iter().for_each(|pressure| worker.core.set_pressure(pressure));
        }
        pressure
    }

    /// Frees the spare capacity of the buffers that turns reuse.
    fn release_memory(&mut self) {
        let Components { links, workers, terminals } = &mut self.components;
        links.iter_mut().for_each(Links::release_memory);
        workers.iter_mut().for_each(Worker::release_memory);
        terminals.iter_mut().for_each(Terminals::release_memory);
        self.submit_log_batches();
        self.output = TurnOutput::default();
    }

    /// A worker's batches must all be submitted before it leaves the thread, to stay in order.
    fn submit_log_batches(&mut self) {
        self.sync_timer = SyncTimer::default();
        if !self.output.log_submissions.is_empty() {
            self.satellite.wal.submit_batches(&mut self.output.log_submissions);
        }
    }

    /// Submits the log batches, unless all of their workers can wait for the next turn.
    fn submit_due_log_batches(&mut self, now: MonotonicTime) {
        let submissions = &self.output.log_submissions;
        let has_batch = |worker: &&Worker| submissions.iter().any(|it| it.worker == worker.index);
        let workers = self.components.workers.iter().filter(has_batch);
        if let Some(slack) = workers.map(|it| it.core.get_sync_slack()).min()
            && !self.sync_timer.try_delay(now + slack, self.event_loop.pacer.get_pause_end(now))
        {
            self.submit_log_batches();
        }
    }

    /// Samples the forecasts that are due. Returns whether any was.
    fn sample_forecasts(&mut self, now: MonotonicTime) -> bool {
        let Satellite { schedule, id, clock, .. } = &*self.satellite;
        let mut has_sample = false;
        for Worker { forecast, core, .. } in &mut self.components.workers {
            if forecast.is_sample_due(now) {
                forecast.sample_core(core, schedule, *id, clock.read_time());
                has_sample = true;
            }
        }
        has_sample
    }

    /// Splits for as long as the forecasts alone make the thread busy. Returns whether it did.
    fn split_by_forecast(&mut self) -> bool {
        let mut has_split = false;
        while self.components.sum_forecasts() >= 1.0 && self.split_thread() {
            has_split = true;
        }
        has_split
    }

    /// Starts a new interval for changed components. Until it has ended, nothing merges into this thread.
    fn reset_utilization(&mut self) -> Utilization {
        self.split_by_forecast();
        self.components.record_load(&self.satellite.thread_loads, 1.0);
        Utilization::new(Sample::read_thread(read_monotonic_clock()))
    }

    fn adopt_components(&mut self, Components { links, workers, terminals }: Components) {
        let signal = &self.event_loop.signal;
        links.iter().for_each(|it| it.mailbox.attach_thread(signal));
        workers.iter().for_each(|it| it.mailbox.attach_thread(signal));
        terminals.iter().for_each(|it| it.mailbox.attach_thread(signal));
        if links.is_some() {
            self.components.links = links;
        }
        self.components.workers.extend(workers);
        self.components.terminals.extend(terminals);
    }

    /// Moves a part of the load to a new thread. Returns whether any component moved.
    fn split_thread(&mut self) -> bool {
        let Components { links, workers, terminals } = &self.components;
        match (links.is_some(), workers.len()) {
            (true, 0) => false,
            (true, _) => self.move_components(true, 0, 0),
            (false, 0) => self.move_components(false, 0, terminals.len() / 2),
            (false, 1) => self.split_terminals(),
            (false, count) => self.move_components(false, count / 2, 0),
        }
    }

    /// Moves the terminals of the thread's workers to a new thread. Returns whether any moved.
    fn split_terminals(&mut self) -> bool {
        let (worker_count, shard_count) = self.components.count_components();
        worker_count > 0 && self.move_components(false, 0, shard_count)
    }

    /// Workers take their terminals along. A process that is out of file descriptors moves nothing.
    fn move_components(
        &mut self,
        moves_links: bool,
        moved_worker_count: usize,
        moved_shard_count: usize,
    ) -> bool {
        if !moves_links && moved_worker_count + moved_shard_count == 0 {
            return false;
        }
        let Ok(runner) = Self::new(self.satellite.clone()) else { return false };
        self.submit_log_batches();
        let Components { links, workers, terminals } = &mut self.components;
        let workers = workers.split_off(workers.len() - moved_worker_count);
        let mut shards = terminals.split_off(terminals.len() - moved_shard_count);
        let is_moved = |index| workers.iter().any(|worker| worker.index == index);
        shards.extend(terminals.extract_if(.., |it| is_moved(it.id.worker_index)));
        let moved =
            Components { links: links.take_if(|_| moves_links), workers, terminals: shards };
        let name = match moved.get_owner() {
            Owner::Links => "links".to_owned(),
            Owner::Worker(index) => format!("worker-{index}"),
            Owner::Terminals(id) => format!("terminals-{}", id.worker_index),
        };
        // Otherwise the links could merge into a thread that is merging into theirs.
        self.components.record_load(&self.satellite.thread_loads, 1.0);
        self.satellite.threads.spawn_finite_thread(&name, || {
            arenas::select_added_arena();
            runner.run_components(moved)
        });
        true
    }

    /// Publishes the thread's `load`, and passes its components to threads that have room for them.
    /// Returns whether it did.
    fn merge_thread(&mut self, load: f64) -> bool {
        self.submit_log_batches();
        let Self { satellite, components, is_main, .. } = self;
        let (owner, loads) = (components.get_owner(), &satellite.thread_loads);
        components.record_load(loads, load);
        if *is_main {
            return false;
        }
        let worker_indexes =
            Vec::from_iter(components.terminals.iter().map(|it| it.id.worker_index));
        // Terminals must go on refusing the requests for a worker that is blocked.
        if matches!(owner, Owner::Terminals(_))
            && worker_indexes.iter().all(|&index| satellite.is_running(Owner::Worker(index)))
            && loads.return_terminals(owner, &worker_indexes)
        {
            for (shard, index) in components.terminals.drain(..).zip(worker_indexes) {
                let moved = Components { terminals: vec![shard], ..Components::default() };
                satellite.send_components(Owner::Worker(index), moved);
            }
            return true;
        }
        let target = loads.merge_thread(owner, |it| satellite.is_running(it));
        target.map(|target| satellite.send_components(target, mem::take(components))).is_some()
    }

    /// Waits at most until `deadline`, reads, advances the cores, submits their log batches together
    /// and writes each connection once. Returns the time for which a timer or message had waited.
    fn run_turn(&mut self, deadline: Option<MonotonicTime>) -> Result<Option<Duration>> {
        let due_at = self.wait_for_work(deadline).context("cannot wait for input")?;
        let now = read_monotonic_clock();
        let Components { links, workers, terminals } = &mut self.components;
        links.iter_mut().for_each(Links::forward_input);
        let is_worker_remote = workers.is_empty();
        terminals.iter_mut().for_each(|it| it.forward_input(is_worker_remote));
        let worker_scope = MemoryPart::Workers.enter_scope();
        workers.iter_mut().for_each(|worker| worker.take_input(&mut self.arrivals));
        terminals.iter_mut().for_each(Terminals::refuse_overdue);
        if !is_worker_remote {
            // The clock is read after the input, which the safety of read leases requires.
            self.advance_workers(self.satellite.clock.read_time());
        }
        drop(worker_scope);
        let Components { links, terminals, .. } = &mut self.components;
        links.iter_mut().for_each(|links| links.write_output(&mut self.arrivals));
        terminals.iter_mut().for_each(|it| it.write_output(is_worker_remote, &mut self.arrivals));
        for components in mem::take(&mut self.arrivals) {
            self.adopt_components(components);
        }
        Ok(due_at.filter(|due_at| *due_at <= now).map(|due_at| now - due_at))
    }

    /// Waits at most until `deadline`, and reads. Returns the time of the first timer or message.
    fn wait_for_work(
        &mut self,
        deadline: Option<MonotonicTime>,
    ) -> io::Result<Option<MonotonicTime>> {
        self.event_loop.reset_signal();
        let deadline = deadline.into_iter().chain(self.sync_timer.poll_timeout()).min();
        let has_messages = self.components.find_oldest_message().is_some();
        let Components { links, workers, terminals } = &mut self.components;
        let deadline = (workers.iter().filter_map(|it| it.core.poll_timeout()))
            .chain(terminals.iter().filter_map(Terminals::poll_timeout))
            .chain(deadline)
            .min();
        let terminal_count = terminals.len();
        let mut endpoints: Vec<_> = (links.iter_mut().map(|it| &mut it.endpoint))
            .chain(terminals.iter_mut().map(|it| &mut it.endpoint))
            .collect();
        let has_backlog = workers.iter().any(|it| it.core.has_backlog())
            || endpoints.iter().any(|it| !it.is_idle());
        let event_loop = &mut self.event_loop;
        match event_loop.pacer.get_sleep_end().filter(|_| !has_backlog) {
            Some(end) => {
                event_loop.sleep_and_wait_for_input(&mut endpoints, end, deadline, has_messages)
            }
            None => {
                event_loop.wait_for_input(&mut endpoints, terminal_count, deadline, has_messages)
            }
        }?;
        Ok(self.components.find_oldest_message().into_iter().chain(deadline).min())
    }

    /// Advances the cores as if they were one. A frame between two of them stems from input that was
    /// received before `now`, so it is handled at `now` too.
    fn advance_workers(&mut self, now: Now) {
        let Self { satellite, components: Components { workers, .. }, output, .. } = self;
        for pass in 1..=MAX_PASS_COUNT {
            let mut has_advanced = false;
            for worker in workers.iter_mut() {
                let timeout = worker.core.poll_timeout().filter(|_| pass == 1);
                if worker.has_input() || timeout.is_some_and(|it| it <= now.monotonic) {
                    worker.advance_core(now, output);
                    has_advanced = true;
                }
            }
            if !has_advanced {
                break;
            }
            let has_output = !output.log_submissions.is_empty() || !output.link_messages.is_empty();
            let rounds =
                workers.iter().filter_map(|it| it.core.find_round(now.monotonic, has_output));
            if let Some(round) = rounds.min().filter(|_| pass < MAX_PASS_COUNT) {
                workers.iter_mut().for_each(|worker| worker.join_round(now, round));
            }
            for (index, input) in output.local_frames.drain(..) {
                match workers.iter_mut().find(|worker| worker.index == index) {
                    Some(worker) if pass < MAX_PASS_COUNT => worker.push_input(input),
                    _ => satellite
                        .start_worker(index)
                        .offer_messages([worker::Message::Input(input)]),
                }
            }
        }
        self.submit_due_log_batches(now.monotonic);
        let Self { satellite, components: Components { workers, .. }, output, .. } = self;
        if !output.link_messages.is_empty() {
            satellite.start_links().offer_messages(output.link_messages.drain(..));
        }
        workers.iter_mut().for_each(Worker::flush_replies);

        let duration = read_monotonic_clock() - now.monotonic;
        // On a saturated machine, writing to a log that all satellites share blocks for seconds.
        if duration > SLOW_TURN_DURATION.mul_f32(self.event_loop.pacer.slowdown.0) {
            tracing::warn!(duration_ms = duration.as_millis(), "slow turn");
        }
    }
}
