//! Runs a worker's turn, and carries out its outputs.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use zimra_core::{ConnectionId, Input, Job, Outputs};
use zimra_protocol::JobPool;
use zimra_protocol::admin::AdminResponse;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{Error, LogOperation, Priority, SatelliteId, Timestamp, WorkerAddress};

use super::host::{Flow, ThreadKind};
use super::log::{Submission, get_group};
use super::machines::{count_log_bytes, list_ground_writes};
use super::queue::Event;
use super::{Cluster, Condition, Observation, costs};

/// No turn, sync or job takes less time, so a worker that never sleeps cannot stop the clock.
const MIN_DELAY_US: u64 = 10;

#[derive(Default)]
pub(super) struct TurnOutputs {
    pub(super) peer_frames: Vec<(WorkerAddress, Priority, Bytes)>,
    pub(super) client_frames: Vec<(ConnectionId, ServerFrame)>,
    pub(super) log_batches: Vec<(u64, Vec<LogOperation>)>,
    admin_replies: Vec<(u64, Result<(), Error>)>,
    jobs: Vec<Job>,
    lease_events: Vec<LeaseEvent>,
    probes: Vec<SatelliteId>,
    step_duration: Duration,
    /// The sum of `step_duration` for the steps so far.
    elapsed: Duration,
    pub(super) has_yielded: bool,
}

impl Outputs for TurnOutputs {
    fn send_to_peer(&mut self, to: WorkerAddress, priority: Priority, frame: Bytes) {
        self.peer_frames.push((to, priority, frame));
    }

    fn send_to_client(&mut self, connection: ConnectionId, frame: ServerFrame) {
        // It only feeds a terminal's log, and shares the packet of its response.
        if !matches!(frame, ServerFrame::Timing { .. }) {
            self.client_frames.push((connection, frame));
        }
    }

    fn reply_to_admin(&mut self, id: u64, result: Result<AdminResponse, Error>) {
        self.admin_replies.push((id, result.map(drop)));
    }

    fn write_log(&mut self, batch_number: u64, operations: Vec<LogOperation>) {
        self.log_batches.push((batch_number, operations));
    }

    fn run_job(&mut self, job: Job) {
        self.jobs.push(job);
    }

    fn prepare_connection(&mut self, _to: SatelliteId) {}

    fn probe_satellite(&mut self, to: SatelliteId) {
        self.probes.push(to);
    }

    fn record_lease_event(&mut self, event: LeaseEvent) {
        self.lease_events.push(event);
    }

    fn should_yield(&mut self, work_duration: Duration) -> bool {
        self.has_yielded = self.elapsed >= work_duration;
        self.elapsed += self.step_duration;
        self.has_yielded
    }
}

impl Cluster {
    /// Has a running worker take a turn soon after `time`, unless an earlier one is scheduled.
    pub(super) fn schedule_turn(&mut self, address: WorkerAddress, time: Timestamp) {
        let time = time + self.draw_delay(self.hardware.max_turn_delay_us);
        if let Some(satellite) = self.satellites.get_mut(&address.satellite)
            && let time = time + satellite.conditions.get_run_queue_delay()
            && let time = satellite.conditions.compute_finish_time(time, Duration::ZERO)
            && let Some(process) = &mut satellite.process
            && let Some(worker) = process.workers.get_mut(&address.worker)
            && !worker.thread.is_in_turn
            && worker.next_turn.is_none_or(|turn| time < turn.time)
        {
            let turn = self.queue.schedule_event(time, Event::Turn(address));
            if let Some(later_turn) = worker.next_turn.replace(turn) {
                self.queue.cancel_event(later_turn);
            }
        }
    }

    pub(super) fn run_turn(&mut self, address: WorkerAddress) {
        let mut outputs = TurnOutputs::default();
        if let Some(deadline) = self.advance_core(address, &mut outputs) {
            self.schedule_turn(address, deadline);
        }
        self.carry_out_outputs(address, outputs);
    }

    pub(super) fn carry_out_outputs(&mut self, address: WorkerAddress, outputs: TurnOutputs) {
        let (satellite, scale) = (address.satellite, self.get_cost_scale());
        let ground_writes = self.machines.is_some().then(|| list_ground_writes(&outputs));
        let now = self.queue.now;
        self.find_worker(address).into_iter().for_each(|worker| worker.turn_ended_at = now);
        outputs.probes.into_iter().for_each(|to| self.send_probe(address, to));
        for (id, result) in outputs.admin_replies {
            let sender = self.admin_replies[id as usize].take();
            _ = sender.expect("a request has one reply").send(result);
        }
        for event in outputs.lease_events {
            self.observations.push(Observation::Lease(satellite, event));
        }
        for (to, priority, frame) in outputs.peer_frames {
            self.send_peer_frame(satellite, to, priority, frame);
        }
        let departures = ground_writes.into_iter().flatten().map(|(connection, size_bytes)| {
            (
                connection,
                self.reserve_packets(satellite, Flow::Ground(connection), size_bytes, scale),
            )
        });
        let departures = BTreeMap::from_iter(departures);
        for (connection, frame) in outputs.client_frames {
            let sent_at = departures.get(&connection).copied().unwrap_or(self.queue.now);
            self.send_server_frame(satellite, connection, frame, sent_at);
        }
        for (batch_number, operations) in outputs.log_batches {
            self.observe_log_batch(address, &operations);
            let submission = Submission { worker: address.worker, batch_number, operations };
            self.get_satellite(satellite).log.submit_batch(submission);
        }
        self.start_sync(satellite);
        for job in outputs.jobs {
            let end = match job.pool {
                // A hash has its own threads, and waits for no disk.
                JobPool::PasswordHash => {
                    self.queue.now + self.draw_delay(self.hardware.max_sync_delay_us)
                }
                _ => self.draw_sync_end(satellite),
            };
            let thread = (satellite, ThreadKind::Jobs(job.pool));
            self.schedule_work(end, thread, costs::JOB * scale, Event::Job(address, job));
        }
    }

    /// Returns the true time of the core's next timeout. The end of a pause schedules its own turn.
    pub(super) fn advance_core(
        &mut self,
        address: WorkerAddress,
        outputs: &mut TurnOutputs,
    ) -> Option<Timestamp> {
        let satellite = self.satellites.get_mut(&address.satellite)?;
        let now = satellite.read_clocks(self.queue.now)?;
        let process = satellite.process.as_mut()?;
        let worker = process.workers.get_mut(&address.worker)?;
        worker.next_turn = None;
        let [is_paused, is_draining, is_disk_full] =
            [Condition::Paused, Condition::Draining, Condition::FullDisk]
                .map(|condition| satellite.conditions.contains(condition));
        if is_paused
            || satellite.conditions.contains(Condition::BlockedWorker { worker: address.worker })
        {
            return None;
        }
        if mem::replace(&mut worker.is_draining, is_draining) != is_draining {
            worker.core.handle_input(Input::Draining(is_draining));
        }
        if mem::replace(&mut worker.is_disk_full, is_disk_full) != is_disk_full {
            worker.core.handle_input(Input::DiskFull(is_disk_full));
        }
        let slots = &satellite.slots.table;
        if mem::replace(&mut worker.slot_digest, slots.get_digest()) != slots.get_digest() {
            worker.core.handle_input(Input::Slots(slots.clone()));
        }
        outputs.step_duration = self.hardware.turn_step_duration;
        worker.core.advance(now, outputs);
        worker.core.poll_timeout().map(|deadline| process.clock.to_true_time(deadline))
    }

    fn observe_log_batch(&mut self, address: WorkerAddress, operations: &[LogOperation]) {
        let mut groups = BTreeMap::new();
        for operation in operations {
            let is_checkpoint_incomplete = groups.entry(get_group(operation)).or_insert(false);
            match operation {
                LogOperation::Mark(_) => *is_checkpoint_incomplete = true,
                LogOperation::TruncateToMark(_) => *is_checkpoint_incomplete = false,
                LogOperation::Append(_) => {}
            }
        }
        for (group, is_checkpoint_incomplete) in groups {
            let observation = Observation::Written { address, group, is_checkpoint_incomplete };
            self.observations.push(observation);
        }
    }

    fn start_sync(&mut self, satellite: SatelliteId) {
        if self.get_satellite(satellite).log.start_sync() {
            let end = self.draw_sync_end(satellite);
            let size_bytes = count_log_bytes(self.satellites[&satellite].log.list_syncing());
            let cost = costs::SYNC + costs::LOG_BYTE * size_bytes * self.get_cost_scale();
            let thread = (satellite, ThreadKind::Log);
            self.schedule_work(end, thread, cost, Event::SyncFinished(satellite));
        }
    }

    /// Makes the batch that the satellite is writing, if any, durable.
    pub(crate) fn finish_sync(&mut self, satellite: SatelliteId) {
        for submission in self.get_satellite(satellite).log.finish_sync() {
            let Submission { worker, batch_number, operations } = submission;
            for operation in operations {
                if let LogOperation::Append(record) = operation {
                    self.observations.push(Observation::Synced(satellite, record));
                }
            }
            self.push_input(WorkerAddress { satellite, worker }, Input::LogSynced { batch_number });
        }
        self.start_sync(satellite);
    }

    fn draw_sync_end(&self, satellite: SatelliteId) -> Timestamp {
        let now = self.queue.now;
        let fault_delay = self.satellites[&satellite].conditions.get_sync_delay(now);
        now + fault_delay + self.draw_delay(self.hardware.max_sync_delay_us)
    }

    fn draw_delay(&self, max_delay_us: u64) -> Duration {
        Duration::from_micros(self.random.draw_number(MIN_DELAY_US..=max_delay_us))
    }
}
