//! Starts and stops satellites' processes. As in the runtime, a worker starts on its first input.

use std::collections::BTreeMap;
use std::time::Duration;

use zimra_core::{CoreConfig, Input, NodeCore, SharedState};
use zimra_protocol::{LogRecord, Now, SatelliteId, Timestamp, WorkerAddress};

use super::clock::MonotonicClock;
use super::machines::WorkerThread;
use super::queue::{Event, EventKey};
use super::{Cluster, Condition, Satellite};

pub(super) struct Process {
    pub(super) clock: MonotonicClock,
    pub(super) started_at: Timestamp,
    pub(super) workers: BTreeMap<u8, Worker>,
    shared: SharedState,
}

pub(super) struct Worker {
    pub(super) core: NodeCore,
    /// Unused without machines.
    pub(super) thread: WorkerThread,
    pub(super) next_turn: Option<EventKey>,
    pub(super) turn_ended_at: Timestamp,
    /// The last values of [`Input::Draining`] and [`Input::DiskFull`].
    pub(super) is_draining: bool,
    pub(super) is_disk_full: bool,
    /// Of the last [`Input::Slots`].
    pub(super) slot_digest: u64,
}

impl Satellite {
    /// Returns the readings of the running process's clocks at the true time `now`.
    pub(super) fn read_clocks(&self, now: Timestamp) -> Option<Now> {
        let offset_us = self.conditions.find_clock_offset_us().unwrap_or(self.clock_offset_us);
        let wall = Timestamp(now.0.saturating_add_signed(offset_us));
        Some(Now { monotonic: self.process.as_ref()?.clock.read_time(now), wall })
    }
}

impl Cluster {
    pub(crate) fn add_condition(
        &mut self,
        id: SatelliteId,
        condition: Condition,
        duration: Duration,
    ) {
        let (now, end) = (self.queue.now, self.queue.now + duration);
        let stops_clock = condition == Condition::Paused && self.hardware.pause_stops_clock;
        let satellite = self.get_satellite(id);
        satellite.conditions.insert(condition, end);
        if stops_clock && let Some(process) = &mut satellite.process {
            process.clock.stop_until(now, end);
        }
        if matches!(condition, Condition::Stopped | Condition::Paused) {
            satellite.responsive_since = satellite.responsive_since.max(end);
        }
        if let Condition::CpuThrottle(throttle) = condition {
            self.throttle_threads(id, throttle, end);
        }
        self.queue.schedule_event(end, Event::ConditionEnded(id));
        self.apply_conditions(id);
    }

    /// Cuts the power of every satellite. Each restarts within a second after `duration`.
    pub(crate) fn stop_all(&mut self, duration: Duration) {
        self.stopped_until = self.stopped_until.max(self.queue.now + duration);
        for id in Vec::from_iter(self.satellites.keys().copied()) {
            let restart_time = self.stopped_until + self.random.draw_duration(0..1000);
            self.add_condition(id, Condition::Stopped, restart_time - self.queue.now);
        }
    }

    /// Stops, starts or wakes the satellite's process after its conditions have changed.
    pub(super) fn apply_conditions(&mut self, id: SatelliteId) {
        let now = self.queue.now;
        let satellite = self.get_satellite(id);
        satellite.conditions.remove_expired(now);
        if satellite.conditions.contains(Condition::Stopped) {
            return self.stop_process(id);
        }
        self.start_process(id);
        self.wake_workers(id);
    }

    pub(super) fn wake_workers(&mut self, id: SatelliteId) {
        for worker in 0..self.config.worker_count {
            self.schedule_turn(WorkerAddress { satellite: id, worker }, self.queue.now);
        }
    }

    /// Gives `input` to a worker, unless its satellite is stopped.
    pub(super) fn push_input(&mut self, address: WorkerAddress, input: Input) {
        let has_machines = self.machines.is_some();
        let Some(worker) = self.ensure_worker(address) else { return };
        if has_machines {
            worker.thread.event_loop.push_message(input);
        } else {
            worker.core.handle_input(input);
        }
        self.schedule_turn(address, self.queue.now);
    }

    /// Starts the worker if necessary. Returns `None` if its satellite is stopped.
    pub(super) fn ensure_worker(&mut self, address: WorkerAddress) -> Option<&mut Worker> {
        if self.find_core(address).is_none() {
            self.start_process(address.satellite);
            self.start_worker(address, Vec::new());
        }
        self.find_worker(address)
    }

    pub(super) fn find_worker(&mut self, address: WorkerAddress) -> Option<&mut Worker> {
        let process = self.satellites.get_mut(&address.satellite)?.process.as_mut()?;
        process.workers.get_mut(&address.worker)
    }

    /// Starts the satellite's process, unless it is running or the satellite is stopped.
    pub(super) fn start_process(&mut self, id: SatelliteId) {
        let satellite = self.get_satellite(id);
        if satellite.process.is_some()
            || satellite.conditions.contains(Condition::Stopped)
            || self.is_stopped()
        {
            return;
        }
        let max_drift_ppm = self.hardware.max_clock_drift_ppm;
        let clock = MonotonicClock::new(&self.random, self.queue.now, max_drift_ppm);
        let store = self.satellites[&id].archive.store.clone();
        let shared = SharedState::in_memory(self.cipher.clone(), store)
            .with_push_sender(self.push_sender.clone());
        let (started_at, satellite) = (self.queue.now, self.get_satellite(id));
        satellite.process = Some(Process { clock, started_at, workers: BTreeMap::new(), shared });
        let groups = satellite.log.replay_records();
        tracing::info!(time = self.queue.now.0, satellite = id.0, groups = ?groups.keys(), "start");
        let layout = self.config.get_worker_layout();
        for worker in 0..layout.worker_count {
            let address = WorkerAddress { satellite: id, worker };
            let is_own = |record: &&LogRecord| record.group.select_worker(layout) == worker;
            let records: Vec<_> = groups.values().flatten().filter(is_own).cloned().collect();
            if !records.is_empty()
                || NodeCore::is_needed_at_start(&self.config, &self.schedule, address)
            {
                self.start_worker(address, records);
            }
        }
    }

    /// Starts a worker, unless it is running or its process is not.
    fn start_worker(&mut self, address: WorkerAddress, records: Vec<LogRecord>) {
        if let Some(satellite) = self.satellites.get_mut(&address.satellite)
            && let Some(now) = satellite.read_clocks(self.queue.now)
            && let Some(process) = &mut satellite.process
            && !process.workers.contains_key(&address.worker)
        {
            let mut replication = zimra_replication::Config::default();
            if let Some(machines) = &self.machines {
                let scale = u64::from(machines.size.cost_scale);
                replication.checkpoint_turn_bytes /= scale;
                replication.staging_bytes_per_second /= scale;
                replication.early_staging_bytes_per_second /= scale;
            } else if self.random.draw_bool(0.5) {
                // With one part per turn, a small checkpoint takes several turns, as a large one does.
                replication.checkpoint_turn_bytes = 1;
            }
            let config = CoreConfig {
                address,
                cluster: self.config.clone(),
                schedule: self.schedule.clone(),
                shared: process.shared.clone(),
                seed: self.random.draw_bytes(),
                replication,
                work_scale: self.machines.as_ref().map_or(1, |it| it.size.cost_scale as usize),
            };
            let core = NodeCore::new(config, records, now).expect("the log decodes");
            let worker = Worker {
                core,
                thread: WorkerThread::default(),
                next_turn: None,
                turn_ended_at: self.queue.now,
                is_draining: false,
                is_disk_full: false,
                slot_digest: 0,
            };
            process.workers.insert(address.worker, worker);
            self.schedule_turn(address, self.queue.now);
        }
    }

    fn stop_process(&mut self, id: SatelliteId) {
        let satellite = self.get_satellite(id);
        if satellite.process.take().is_none() {
            return;
        }
        satellite.log.discard_unsynced();
        self.cancel_work(id);
        self.ground.close_connections(id);
        // A frame that has not arrived may still have been in a buffer of the process.
        let loss_probability = self.random.choose_item(&[0.0, 0.5, 1.0]);
        self.queue.cancel_events(|event| match event {
            Event::Turn(address)
            | Event::Job(address, _)
            | Event::ClientInput(address, _)
            | Event::TurnStarted(address)
            | Event::TurnFinished(address, ..)
            | Event::HandshakeFinished(address, _)
            | Event::TerminalFrame(address, ..) => address.satellite == id,
            Event::SyncFinished(satellite) | Event::Work((satellite, _), ..) => *satellite == id,
            Event::PeerFrame { from, to, .. } => {
                *from == id && (to.satellite == id || self.random.draw_bool(loss_probability))
            }
            Event::ProbeReturned { from, .. } => from.satellite == id,
            Event::ServerFrame { .. }
            | Event::ConditionEnded(_)
            | Event::Timer(_)
            | Event::ThreadRan(_) => false,
        });
    }
}
