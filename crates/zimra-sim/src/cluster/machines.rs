//! [`Machines`]: makes work take time in a load scenario.
//!
//! A turn waits for a core, reads within its budget, and advances the core. Its outputs leave when
//! its thread has run for the cost of all that. Without [`Machines`], a turn takes no time.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_core::{ConnectionId, NodeCore};
use zimra_protocol::{
    GroupId, LogOperation, Priority, SatelliteId, Timestamp, WorkerAddress, codec,
};

use super::event_loop::{EventLoop, Reads};
use super::host::{Flow, Host, ThreadId, ThreadKind};
use super::queue::Event;
use super::turn::TurnOutputs;
use super::{Cluster, Condition, Throttle, costs};

const PACKET_BYTES: f64 = 9000.0;

/// The size of every host.
#[derive(Clone, Copy, Debug)]
pub(crate) struct MachineSize {
    pub(crate) core_count: usize,
    /// The real packets that a host can send.
    pub(crate) packets_per_s: u32,
    /// The real operations for which a simulated one stands.
    pub(crate) cost_scale: u32,
}

impl MachineSize {
    pub(crate) fn get_turn_step_duration(self) -> Duration {
        costs::TURN_STEP * self.cost_scale
    }
}

pub(super) struct Machines {
    pub(super) size: MachineSize,
    hosts: Vec<Host>,
    /// Work is free until the state has been preloaded.
    is_charging: bool,
    /// The sum of each counter over all cores that have ever run.
    totals: FxHashMap<&'static str, u64>,
}

/// The cumulative use of all machines.
#[derive(Clone, Default)]
pub(crate) struct Usage {
    pub(crate) counters: FxHashMap<&'static str, u64>,
    pub(crate) worker_times: BTreeMap<WorkerAddress, Duration>,
    /// The running time of all threads of each host.
    pub(crate) host_times: Vec<Duration>,
}

/// The state of a worker's thread.
#[derive(Default)]
pub(super) struct WorkerThread {
    pub(super) event_loop: EventLoop,
    /// From the thread's wake-up until the outputs of its turn leave.
    pub(super) is_in_turn: bool,
    /// The core's next timeout.
    deadline: Option<Timestamp>,
    /// Whether the last turn has left work for the next, which then follows without a pause.
    has_yielded: bool,
    /// Their values after the previous turn.
    metrics: Vec<(&'static str, u64)>,
    commit_indexes: FxHashMap<GroupId, u64>,
}

impl WorkerThread {
    pub(super) fn get_turn_time(&self, now: Timestamp) -> Option<Timestamp> {
        if self.has_yielded { Some(now) } else { self.event_loop.get_turn_time(now, self.deadline) }
    }

    /// Returns the cost of what `core` has done since the previous call, and adds that to `totals`.
    fn measure_core(
        &mut self,
        core: &NodeCore,
        totals: &mut FxHashMap<&'static str, u64>,
    ) -> Duration {
        let previous = mem::replace(&mut self.metrics, core.list_metrics());
        if previous.is_empty() {
            totals.extend(Vec::from_iter(
                self.metrics
                    .iter()
                    .filter_map(|(name, _)| (!totals.contains_key(name)).then_some((*name, 0))),
            ));
            for (name, _) in costs::METRIC_COSTS {
                assert!(totals.contains_key(name), "METRIC_COSTS names the unknown metric {name}");
            }
        }
        let mut cost = Duration::ZERO;
        for (index, &(name, value)) in self.metrics.iter().enumerate() {
            let increase = value.saturating_sub(previous.get(index).map_or(0, |(_, it)| *it));
            if increase > 0 && name.ends_with("_total") {
                *totals.entry(name).or_default() += increase;
                let entry = costs::METRIC_COSTS.iter().find(|(other, _)| *other == name);
                cost += entry.map_or(Duration::ZERO, |(_, cost)| *cost * increase as u32);
            }
        }
        let previous_indexes = mem::take(&mut self.commit_indexes);
        for group in core.list_groups() {
            let commit_index = core.get_group_status(group).map_or(0, |it| it.commit_index);
            self.commit_indexes.insert(group, commit_index);
            // A new replica loads a checkpoint in place of its first commands.
            if let Some(previous_index @ 1..) = previous_indexes.get(&group) {
                cost +=
                    costs::APPLIED_COMMAND * commit_index.saturating_sub(*previous_index) as u32;
            }
        }
        cost
    }
}

impl Cluster {
    /// Makes the workers run on hosts of `size`. Call it before the first event.
    pub(crate) fn install_machines(&mut self, size: MachineSize) {
        let hosts = self.config.hosts.iter().map(|_| Host::new(size.core_count)).collect();
        self.machines =
            Some(Machines { size, hosts, is_charging: false, totals: FxHashMap::default() });
    }

    /// Reports `slowdown` to a core of a cluster without machines.
    #[cfg(test)]
    pub(crate) fn set_slowdown(&mut self, address: WorkerAddress, slowdown: zimra_core::Slowdown) {
        self.find_worker(address).expect("the worker runs").core.set_slowdown(slowdown);
    }

    pub(crate) fn start_charging(&mut self) {
        self.machines.as_mut().expect("machines are installed").is_charging = true;
    }

    /// Leaves every host `core_count` cores.
    pub(crate) fn set_core_count(&mut self, core_count: usize) {
        let hosts = &mut self.machines.as_mut().expect("machines are installed").hosts;
        hosts.iter_mut().for_each(|host| host.set_core_count(&mut self.queue, core_count));
    }

    pub(super) fn throttle_threads(&mut self, id: SatelliteId, throttle: Throttle, end: Timestamp) {
        if let Some(machines) = &mut self.machines {
            machines.hosts[self.schedule.get_host(id)].throttles.insert(id, (throttle, end));
        }
    }

    pub(crate) fn measure_usage(&self) -> Usage {
        let Some(Machines { hosts, totals, .. }) = &self.machines else { return Usage::default() };
        let mut usage = Usage { counters: totals.clone(), ..Usage::default() };
        for host in hosts {
            usage.host_times.push(host.list_times().map(|(_, times)| times.running).sum());
            for ((satellite, kind), times) in host.list_times() {
                if let ThreadKind::Worker(worker) = kind {
                    usage.worker_times.insert(WorkerAddress { satellite, worker }, times.running);
                }
            }
        }
        usage
    }

    pub(super) fn is_thread_runnable(&self, thread: ThreadId) -> bool {
        let host = self.schedule.get_host(thread.0);
        self.machines.as_ref().is_some_and(|machines| machines.hosts[host].is_runnable(thread))
    }

    pub(super) fn get_cost_scale(&self) -> u32 {
        self.machines.as_ref().map_or(1, |machines| machines.size.cost_scale)
    }

    /// Has `event` happen once `thread` has run for `cost`, starting at `time`.
    pub(super) fn schedule_work(
        &mut self,
        time: Timestamp,
        thread: ThreadId,
        cost: Duration,
        event: Event,
    ) {
        let has_machines = self.machines.is_some();
        let event = if has_machines { Event::Work(thread, cost, Box::new(event)) } else { event };
        self.queue.schedule_event(time, event);
    }

    pub(super) fn submit_work(&mut self, thread: ThreadId, cost: Duration, event: Event) {
        let Machines { hosts, is_charging, .. } = self.machines.as_mut().expect("there is work");
        let cost = if *is_charging { cost } else { Duration::ZERO };
        hosts[self.schedule.get_host(thread.0)].submit_work(&mut self.queue, thread, cost, event);
    }

    pub(super) fn handle_thread_ran(&mut self, thread: ThreadId) {
        let index = self.schedule.get_host(thread.0);
        let machines = self.machines.as_mut().expect("a thread has run");
        if let Some(event) = machines.hosts[index].take_finished_work(thread) {
            self.handle_event(event);
        }
        let machines = self.machines.as_mut().expect("a thread has run");
        machines.hosts[index].continue_thread(&mut self.queue, thread);
    }

    pub(super) fn cancel_work(&mut self, satellite: SatelliteId) {
        if let Some(machines) = &mut self.machines {
            machines.hosts[self.schedule.get_host(satellite)].cancel_work(satellite);
        }
    }

    /// Returns when the host of `from` has sent `size_bytes` that stand for `frame_count` frames.
    pub(super) fn reserve_packets(
        &mut self,
        from: SatelliteId,
        flow: Flow,
        size_bytes: usize,
        frame_count: u32,
    ) -> Timestamp {
        let Some(Machines { size, hosts, is_charging: true, .. }) = &mut self.machines else {
            return self.queue.now;
        };
        let full_count = (size_bytes * size.cost_scale as usize) as f64 / PACKET_BYTES;
        let [duration, shared_duration] = [full_count.max(frame_count.into()), full_count]
            .map(|count| Duration::from_secs_f64(count / f64::from(size.packets_per_s)));
        hosts[self.schedule.get_host(from)].queue_write(
            self.queue.now,
            flow,
            duration,
            shared_duration,
        )
    }

    /// Returns the number of real frames for which one between `from` and `to` stands.
    pub(super) fn count_real_frames(&self, from: SatelliteId, to: SatelliteId) -> u32 {
        let scale = self.get_cost_scale();
        let is_far = || self.schedule.estimate_delay(from, to) > costs::MAX_NEIGHBOUR_DELAY;
        if scale > 1 && is_far() { scale } else { 1 }
    }

    /// Schedules the turn that the worker's new input needs.
    pub(super) fn wake_worker(&mut self, address: WorkerAddress) {
        let now = self.queue.now;
        if let Some(time) = self.find_worker(address).and_then(|it| it.thread.get_turn_time(now)) {
            self.schedule_turn(address, time);
        }
    }

    /// Puts the worker's thread in the run queue.
    pub(super) fn request_charged_turn(&mut self, address: WorkerAddress) {
        let now = self.queue.now;
        let Some(worker) = self.find_worker(address) else { return };
        (worker.next_turn, worker.thread.is_in_turn) = (None, true);
        worker.thread.event_loop.end_sleep(now, worker.thread.deadline);
        self.submit_work(get_thread(address), costs::TURN, Event::TurnStarted(address));
    }

    pub(super) fn start_charged_turn(&mut self, address: WorkerAddress) {
        let (now, scale) = (self.queue.now, self.get_cost_scale());
        let is_paused = self.satellites[&address.satellite].conditions.contains(Condition::Paused);
        let poll_interval = Duration::from_millis(self.config.poll_interval_ms.into());
        let Some(machines) = &mut self.machines else { return };
        let mut totals = mem::take(&mut machines.totals);
        let times = machines.hosts.iter().find_map(|host| host.get_times(get_thread(address)));
        let worker = self.find_worker(address).expect("stopping a process cancels its work");
        worker.thread.is_in_turn = !is_paused;
        if !is_paused {
            let event_loop = &mut worker.thread.event_loop;
            let reads =
                event_loop.feed_core(&mut worker.core, now, poll_interval, times, scale as usize);
            let mut outputs = TurnOutputs::default();
            let deadline = self.advance_core(address, &mut outputs);
            let io_cost = self.compute_io_cost(address.satellite, &reads, &outputs);
            let worker = self.find_worker(address).expect("the worker has just run");
            (worker.thread.deadline, worker.thread.has_yielded) = (deadline, outputs.has_yielded);
            let cost = io_cost + worker.thread.measure_core(&worker.core, &mut totals) * scale;
            let event = Event::TurnFinished(address, Box::new(outputs));
            self.submit_work(get_thread(address), cost, event);
        }
        self.machines.as_mut().expect("it was set above").totals = totals;
    }

    pub(super) fn finish_charged_turn(&mut self, address: WorkerAddress, outputs: TurnOutputs) {
        let now = self.queue.now;
        let worker = self.find_worker(address).expect("stopping a process cancels its work");
        worker.thread.is_in_turn = false;
        worker.thread.event_loop.sleep_start = Some(now);
        self.wake_worker(address);
        self.carry_out_outputs(address, outputs);
    }

    fn compute_io_cost(&self, own: SatelliteId, reads: &Reads, outputs: &TurnOutputs) -> Duration {
        let scale = self.get_cost_scale();
        let sent =
            outputs.peer_frames.iter().map(|(to, it, frame)| (to.satellite, *it, frame.len()));
        let frames =
            reads.peer_frames.iter().copied().chain(sent).filter(|(peer, ..)| *peer != own);
        let peer_costs = frames.map(|(peer, priority, size_bytes)| {
            let frame_count = self.count_real_frames(own, peer);
            costs::compute_frame_cost(size_bytes, priority == Priority::Control, frame_count, scale)
        });
        let ground_writes = list_ground_writes(outputs);
        let operations = outputs.log_batches.iter().flat_map(|(_, operations)| operations);
        let ground_frame_count = reads.client_frame_count + outputs.client_frames.len() as u32;
        let unscaled_cost = costs::GROUND_READ * reads.client_read_count
            + costs::CONNECTION_CHANGE * reads.connection_change_count
            + costs::GROUND_WRITE * ground_writes.len() as u32
            + costs::GROUND_FRAME * ground_frame_count
            + costs::GROUND_BYTE * ground_writes.values().sum::<usize>() as u32
            + costs::LOG_BYTE * count_log_bytes(operations);
        peer_costs.sum::<Duration>() + unscaled_cost * scale
    }
}

/// Returns the bytes that a turn writes to each terminal's connection.
pub(super) fn list_ground_writes(outputs: &TurnOutputs) -> BTreeMap<ConnectionId, usize> {
    let mut writes = BTreeMap::new();
    for (connection, frame) in &outputs.client_frames {
        *writes.entry(*connection).or_default() += codec::measure_size(frame);
    }
    writes
}

pub(super) fn count_log_bytes<'a>(operations: impl Iterator<Item = &'a LogOperation>) -> u32 {
    let sizes = operations.map(|operation| match operation {
        LogOperation::Append(record) => record.payload.len() as u32,
        LogOperation::Mark(_) | LogOperation::TruncateToMark(_) => 0,
    });
    sizes.sum()
}

fn get_thread(address: WorkerAddress) -> ThreadId {
    (address.satellite, ThreadKind::Worker(address.worker))
}
