//! [`NodeCore`]: one turn of a worker, from inputs to outputs.
//!
//! A turn handles all input, so replication waits for no backlog. Tasks and reads then run for a
//! bounded time, which the driver measures. The rest is a *backlog*, with which the next turn continues.
//! Admission grants no new batch until that has ended.

use std::cell::Ref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use zimra_config::ClusterConfig;
use zimra_orbit::Schedule;
use zimra_protocol::admin::{AdminResponse, HistogramKey};
use zimra_protocol::admin::{CoreRequest, LeaseEvent, ReplicaFilter, ReplicaStatus, StandbyStatus};
use zimra_protocol::api::ServerFrame;
use zimra_protocol::codec::{self, DecodeError};
use zimra_protocol::prefetch::prefetch_shared_value;
use zimra_protocol::{
    Error, GroupId, Histogram, LEASES_PER_RECOVERY, LogOperation, LogRecord, MemoryPart,
    MonotonicTime, Now, Priority, SatelliteId, WorkerAddress,
};
use zimra_replication::{Engine, GroupStatus};
use zimra_service::{Service, SharedState};
use zimra_social::CellState;

use crate::directory::ProgressRecorder;
use crate::executor::Executor;
use crate::group_state::GroupState;
use crate::groups::Groups;
use crate::host::WorkerHost;
use crate::ingress::admission::MAX_STANDING_DELAY;
use crate::ingress::clients::{Clients, RequestContext};
use crate::ingress::scheduler::Scheduler;
use crate::ingress::slowdown::{Pressure, Slowdown};
use crate::io::{Input, Job, Outputs};
use crate::placement::creation::Creation;
use crate::placement::impairment::{Impairment, PeerReport};
use crate::placement::leases::Leases;
use crate::placement::link_probes::{BURST_TIMEOUT, LinkProbes, SLOW_LINK_DURATION};
use crate::placement::planner::Placer;
use crate::placement::send_rate::SendRate;
use crate::proposals::Round;
use crate::rpc::callee::Callee;
use crate::rpc::caller::CallSender;
use crate::rpc::handlers::Handlers;
use crate::rpc::relay_routes::RelayRoutes;
use crate::rpc::wire::{Holder, PeerMessage};
use crate::status::Status;
use crate::worker::Worker;

/// A wall clock that moves this much against the monotonic clock in one turn has been stepped.
const CLOCK_STEP_THRESHOLD: Duration = Duration::from_millis(20);

/// The time for tasks and reads in a turn. A commit waits for about four turns, and each costs a
/// wake-up of other threads. See journal/short-turns.md.
const MIN_WORK_DURATION: Duration = Duration::from_millis(2);
/// That time grows to the age of the backlog divided by this.
const BACKLOG_AGE_DIVISOR: u32 = 4;

/// What a core needs to start.
pub struct CoreConfig {
    /// The worker that the core is.
    pub address: WorkerAddress,
    /// The cluster's settings.
    pub cluster: Arc<ClusterConfig>,
    /// The schedule built from `cluster`.
    pub schedule: Arc<Schedule>,
    /// The state that all workers of the satellite share.
    pub shared: SharedState,
    /// The source of incarnation ids, salts and tokens. It must be secret and new at every start.
    pub seed: [u8; 32],
    /// The timeouts and bounds of replication.
    pub replication: zimra_replication::Config,
    /// The number of operations that one stands for, which divides the batches, windows and
    /// budgets. It is 1 except in a simulation of load.
    pub work_scale: usize,
}

/// One worker of one satellite.
pub struct NodeCore {
    worker: Rc<Worker>,
    groups: Rc<Groups>,
    scheduler: Rc<Scheduler>,
    handlers: Rc<Handlers>,
    sender: Rc<CallSender>,
    callee: Rc<Callee>,
    leases: Rc<Leases>,
    clients: Clients,
    service: Service,
    tasks: Executor,
    inputs: Vec<Input>,
    /// The sample that the next turn records.
    pressure: Option<Pressure>,
    impairment: Impairment,
    send_rate: SendRate,
    /// When the next turn is due without input.
    timeout: Option<MonotonicTime>,
    /// The time of the first of the latest turns that have all left tasks or reads to the next.
    backlog_since: Option<MonotonicTime>,
    /// The age of the backlog in the last turn. It has delayed the next batch, so it counts as lag.
    backlog_duration: Duration,
}

impl NodeCore {
    /// Starts a new incarnation from the log `records` of this worker's groups. The driver then
    /// calls [`Self::advance`] without waiting for input. It fails if a record does not decode.
    pub fn new(config: CoreConfig, records: Vec<LogRecord>, now: Now) -> Result<Self, DecodeError> {
        let CoreConfig { address, cluster, schedule, shared, seed, replication, work_scale } =
            config;
        let (tasks, mut random) = (Executor::default(), ChaCha12Rng::from_seed(seed));
        let staging_bytes_per_second = replication.early_staging_bytes_per_second;
        let mut engine = {
            let _scope = MemoryPart::Logs.enter_scope();
            Engine::new(replication, address.satellite, random.random(), records, now.monotonic)?
        };
        engine.set_hosts(schedule.get_hosts());
        for (group, founders) in list_directory_groups(&cluster, &schedule, address) {
            engine.ensure_fixed_group(now.monotonic, group, founders);
        }

        let worker =
            Worker::new(address, cluster.clone(), schedule.clone(), random, tasks.create_spawner());
        worker.timers.set_time(now);
        let worker = Rc::new(worker);
        let scheduler = Rc::new(Scheduler::new(worker.clone(), work_scale));
        let groups = Rc::new(Groups::new(worker.clone(), engine));
        let handlers = Rc::new(Handlers::new(worker.clone(), groups.clone()));
        let sender = CallSender::new(
            worker.clone(),
            groups.clone(),
            scheduler.clone(),
            handlers.clone(),
            work_scale,
        );
        let callee =
            Callee::new(worker.clone(), groups.clone(), scheduler.clone(), handlers.clone());
        let (sender, callee) = (Rc::new(sender), Rc::new(callee));
        let creation = Rc::new(Creation {
            worker: worker.clone(),
            groups: groups.clone(),
            sender: sender.clone(),
        });
        let progress =
            Rc::new(ProgressRecorder::new(worker.clone(), groups.clone(), sender.clone()));
        let host = Rc::new(WorkerHost {
            worker: worker.clone(),
            groups: groups.clone(),
            scheduler: scheduler.clone(),
            sender: sender.clone(),
            creation: creation.clone(),
            progress: progress.clone(),
        });
        let send_rate = SendRate::new(now.monotonic, shared.sent_bytes.clone());
        let service = Service::new(host, address, cluster, schedule, shared);
        handlers.service.replace(Some(service.clone()));
        service.start_background_work();
        let placer = Placer {
            worker: worker.clone(),
            groups: groups.clone(),
            sender: sender.clone(),
            service: service.clone(),
            staging_bytes_per_second,
            placement_outdated: Default::default(),
        };
        let leases = Rc::new(Leases {
            worker: worker.clone(),
            groups: groups.clone(),
            sender: sender.clone(),
            creation,
            progress,
            placer,
            link_probes: LinkProbes::new(
                worker.clone(),
                groups.clone(),
                scheduler.clone(),
                sender.clone(),
            ),
            service: service.clone(),
            held: Default::default(),
        });
        let context = RequestContext {
            worker: worker.clone(),
            groups: groups.clone(),
            scheduler: scheduler.clone(),
            sender: sender.clone(),
            service: service.clone(),
        };
        let stored_groups = groups.engine.borrow().list_groups();
        for group in stored_groups {
            leases.track_replica(group);
            let creation = leases.creation.clone();
            worker.spawn_task(Box::pin(async move { creation.repeat_claim(group).await }));
        }
        let impairment = Impairment::new(worker.address.satellite);
        Ok(Self {
            clients: Clients::new(context, leases.clone()),
            worker,
            groups,
            scheduler,
            handlers,
            sender,
            callee,
            leases,
            service,
            tasks,
            inputs: Vec::new(),
            pressure: None,
            impairment,
            send_rate,
            timeout: Some(now.monotonic),
            backlog_since: None,
            backlog_duration: Duration::ZERO,
        })
    }

    /// Returns whether the worker at `address` must run even without log records or input.
    pub fn is_needed_at_start(
        cluster: &ClusterConfig,
        schedule: &Schedule,
        address: WorkerAddress,
    ) -> bool {
        list_directory_groups(cluster, schedule, address)
            .any(|(_, founders)| founders.contains(&address.satellite))
            || zimra_service::is_archive_monitor(address)
    }

    /// Queues `input` for the next [`Self::advance`]. The driver bounds the input of one turn.
    pub fn handle_input(&mut self, input: Input) {
        self.inputs.push(input);
    }

    /// Reports the slowdown of the thread that runs this core.
    pub fn set_slowdown(&mut self, slowdown: Slowdown) {
        self.scheduler.admission.borrow_mut().slowdown = slowdown;
        self.worker.slowdown.set(slowdown);
        self.sender.calls.borrow_mut().set_work_share(slowdown.compute_work_share());
        self.groups.engine.borrow_mut().set_queue_delay(slowdown.estimate_queue_delay());
    }

    /// Returns whether the next [`Pressure`] should have its `idle_share`.
    pub fn needs_idle_share(&self) -> bool {
        self.impairment.is_measuring_idle_time
    }

    /// Reports the pressure on the thread that runs this core.
    pub fn set_pressure(&mut self, pressure: Pressure) {
        self.pressure = Some(pressure);
    }

    /// Runs one turn: handles the queued input and the expired timers.
    ///
    /// `now` must be read after the input was received. A read lease that is valid at `now` then
    /// proves that the state is no older than any request in the input, however long the process
    /// is paused afterwards.
    pub fn advance(&mut self, now: Now, outputs: &mut impl Outputs) {
        self.prefetch_components();
        self.set_time(now);
        let network_delay = self.groups.measure_network_delay();
        if self.backlog_since.is_some() {
            self.scheduler.admission.borrow_mut().continue_turn(now.monotonic);
        } else {
            let lag = self.timeout.map_or(Duration::ZERO, |timeout| now.monotonic - timeout)
                + self.backlog_duration;
            self.scheduler.admission.borrow_mut().begin_turn(now.monotonic, lag, network_delay);
        }
        if network_delay > MAX_STANDING_DELAY {
            let sent_bytes = self.send_rate.estimate_bytes(now.monotonic, BURST_TIMEOUT);
            self.leases.link_probes.report_congestion(sent_bytes);
        }
        self.callee.begin_turn(self.timeout.map_or(Duration::ZERO, |it| now.monotonic - it));
        let mut inputs = std::mem::take(&mut self.inputs);
        inputs.drain(..).for_each(|input| self.apply_input(input));
        self.inputs = inputs;
        self.update_impairment(now.monotonic);
        // The service learns of every applied command before a request reads the state.
        self.handle_engine_results(outputs);
        self.clients.dispatch_work();
        let backlog_since = self.backlog_since.unwrap_or(now.monotonic);
        let backlog_age = now.monotonic - backlog_since;
        // Input starts tasks too, so a fixed time would let a flood of it starve them.
        let work_duration = MIN_WORK_DURATION.max(backlog_age / BACKLOG_AGE_DIVISOR);
        loop {
            self.sender.advance_calls();
            let is_finished = self.clients.answer_confirmed_reads(outputs, work_duration)
                && self.tasks.run_until_stalled(|| outputs.should_yield(work_duration));
            self.backlog_since = (!is_finished).then_some(backlog_since);
            let is_any_refused = self.advance_engine(now.monotonic);
            if !self.handle_engine_results(outputs) && !is_any_refused {
                break;
            }
        }
        self.backlog_duration = backlog_age;
        self.callee.send_receipts();
        self.flush_outputs(outputs);
        self.timeout = self.compute_timeout(now.monotonic);
    }

    /// Frees what earlier turns needed. It changes the result of no later one.
    pub fn release_memory(&mut self) {
        self.inputs.shrink_to_fit();
        self.clients.release_memory();
        self.groups.engine.borrow_mut().release_memory();
        self.sender.calls.borrow_mut().release_memory(self.worker.get_time());
        self.worker.outgoing.borrow_mut().client_frames.shrink_to_fit();
    }

    /// Returns when [`Self::advance`] must next be called without input. A later call shows the
    /// core that its machine is short of CPU time.
    pub fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.timeout
    }

    /// Returns whether the last turn has left tasks or reads to the next.
    pub fn has_backlog(&self) -> bool {
        self.backlog_since.is_some()
    }

    /// Returns whether clients should stay with this worker, although its turns are too late to tell them so.
    pub fn is_late_but_serving(&self) -> bool {
        self.scheduler.admission.borrow().can_lag_explain(MAX_STANDING_DELAY)
            && self.groups.impairment_expiry.get().is_none()
            && self.groups.is_any_serving()
    }

    /// Returns whether an [`Input::LogSynced`] needs a turn at once. Otherwise it may wait for the next.
    pub fn is_sync_awaited(&self) -> bool {
        self.groups.engine.borrow().is_sync_awaited()
    }

    /// Returns for how long the driver may delay the start of a sync without delaying any output.
    pub fn get_sync_slack(&self) -> Duration {
        self.groups.engine.borrow().get_sync_slack()
    }

    /// Returns the commit round that this core starts at `now`, or would start to share the sync or
    /// the frames of any core's output. The least [`Round`] of a thread's cores is the one to join.
    pub fn find_round(&self, now: MonotonicTime, has_output: bool) -> Option<Round> {
        self.groups.proposals.borrow().find_round(now, has_output && self.backlog_since.is_none())
    }

    /// Joins the `round` of any core. Returns whether the driver must advance this one at `now`.
    pub fn join_round(&mut self, now: MonotonicTime, round: Round) -> bool {
        self.groups.proposals.borrow_mut().join_round(now, round)
    }

    /// Describes the local replicas that `filter` selects, as of the last turn.
    pub fn list_replicas(&self, filter: ReplicaFilter) -> Vec<ReplicaStatus> {
        self.get_status().list_replicas(filter)
    }

    /// Describes the local standby copies that `filter` selects.
    pub fn list_standby_copies(&self, filter: &ReplicaFilter) -> Vec<StandbyStatus> {
        self.get_status().list_standby_copies(filter)
    }

    /// Returns the satellites whose archive stores this one has caught up with, on one of its workers.
    pub fn list_compared_archive_peers(&self) -> Vec<SatelliteId> {
        self.get_status().service.list_compared_archive_peers()
    }

    /// Returns the metrics of the core and the service. A counter's name ends in `_total`.
    pub fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        self.get_status().list_metrics()
    }

    /// Returns the distributions of the stages of writes, and of the confirmation of reads.
    pub fn list_histograms(&self) -> Vec<(HistogramKey, Histogram)> {
        let round_trips = self.groups.engine.borrow().get_confirmation_round_trips().clone();
        let mut histograms = self.worker.counters.write_stages.list_histograms();
        histograms.push((HistogramKey::ConfirmationRoundTrip, round_trips));
        histograms
    }

    /// Returns the groups with a local replica, in ascending order.
    pub fn list_groups(&self) -> Vec<GroupId> {
        self.groups.engine.borrow().list_groups()
    }

    /// Returns the local replica's view of `group`. Unlike [`Self::list_replicas`], it does not
    /// test the read lease, so it has no effect on later turns.
    pub fn get_group_status(&self, group: GroupId) -> Option<GroupStatus> {
        self.groups.get_status(group)
    }

    /// Returns the committed state of the local replica, if `group` is an active cell.
    pub fn get_cell_state(&self, group: GroupId) -> Option<Ref<'_, CellState>> {
        let engine = self.groups.engine.borrow();
        Ref::filter_map(engine, |engine| engine.get_state(group)?.as_cell()).ok()
    }

    /// Returns the state in the local standby copy of `group`. It takes as long as loading a replica.
    pub fn decode_standby_copy(&self, group: GroupId) -> Option<Box<CellState>> {
        let content = self.groups.engine.borrow().get_standby_content(group)?.clone();
        let (GroupState::Cell(state), _) = content.apply_entries(group).ok()? else { return None };
        Some(state)
    }

    /// Every turn reads these one after another, and other processes have run since the last one.
    fn prefetch_components(&self) {
        prefetch_shared_value(Rc::as_ptr(&self.worker));
        prefetch_shared_value(Rc::as_ptr(&self.scheduler));
        prefetch_shared_value(Rc::as_ptr(&self.groups));
        prefetch_shared_value(Rc::as_ptr(&self.sender));
        prefetch_shared_value(Rc::as_ptr(&self.leases));
    }

    fn set_time(&mut self, now: Now) {
        let previous = self.worker.get_time();
        let expected_wall = previous.wall + (now.monotonic - previous.monotonic);
        if (now.wall - expected_wall).max(expected_wall - now.wall) > CLOCK_STEP_THRESHOLD {
            self.leases.placer.invalidate_plans();
        }
        // The answer at a write's deadline and the start of a handoff must not wait for a backlog.
        self.tasks.wake_first(|| self.worker.timers.set_time(now));
    }

    fn get_status(&self) -> Status<'_> {
        let Self { worker, groups, scheduler, sender, service, .. } = self;
        Status { worker, groups, scheduler, sender, service }
    }

    /// Handles the engine's events and decided tickets, and returns whether there was any.
    fn handle_engine_results(&mut self, outputs: &mut impl Outputs) -> bool {
        self.leases.handle_engine_events(outputs)
            | self.groups.wake_decided_reads()
            | self.clients.start_decided_reads()
    }

    /// Returns whether the engine refused a command, which wakes a task.
    fn advance_engine(&self, now: MonotonicTime) -> bool {
        let _scope = MemoryPart::Logs.enter_scope();
        let (mut engine, mut proposals) =
            (self.groups.engine.borrow_mut(), self.groups.proposals.borrow_mut());
        let is_postponed = self.backlog_since.is_some() && proposals.is_round_recent(now);
        let is_any_refused =
            !is_postponed && proposals.submit_proposals(now, &mut engine, &self.worker.counters);
        engine.postpone_confirmations(is_postponed);
        engine.advance(now);
        is_any_refused
    }

    fn compute_timeout(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        let engine = self.groups.engine.borrow();
        let timeouts = [
            self.backlog_since,
            engine.poll_timeout(),
            self.groups.impairment_expiry.get(),
            self.impairment.get_wake_time(now),
            self.groups.proposals.borrow().get_round_deadline(now, &engine),
            self.scheduler.admission.borrow().poll_timeout(),
            self.sender.calls.borrow().poll_timeout(),
            self.callee.poll_timeout(),
            self.worker.timers.get_next_deadline(),
            self.worker.outgoing.borrow().get_deadline(),
        ];
        timeouts.into_iter().flatten().min().map(|timeout| timeout.max(now))
    }

    fn apply_input(&mut self, input: Input) {
        let Self { worker, groups, .. } = &*self;
        match input {
            Input::PeerFrame { from, frame, age } => {
                if let Err(error) = self.handle_peer_frame(from, None, &frame, age) {
                    worker.counters.malformed_frames.increment();
                    tracing::warn!(%from, %error, "dropped the rest of a malformed frame");
                }
            }
            Input::ProbeAnswered(answer) => {
                worker.counters.answered_probes.increment();
                groups.engine.borrow_mut().handle_probe_answer(worker.get_time().monotonic, answer)
            }
            Input::ClientConnected { connection, terminal, unacknowledged_bytes } => {
                self.clients.open_connection(connection, terminal, unacknowledged_bytes)
            }
            Input::ClientFrame { connection, frame, age } => {
                self.clients.handle_frame(connection, frame, age)
            }
            Input::ClientClosed { connection } => self.clients.close_connection(connection),
            Input::Admin { id, request } => {
                let leases = self.leases.clone();
                self.worker.spawn_task(Box::pin(async move {
                    let result = execute_admin_request(&leases, request).await;
                    leases.worker.outgoing.borrow_mut().admin_replies.push((id, result));
                }))
            }
            Input::LogSynced { batch_number } => {
                let _scope = MemoryPart::Logs.enter_scope();
                groups.engine.borrow_mut().handle_synced(worker.get_time().monotonic, batch_number);
            }
            Input::CheckpointRequested(group) => {
                groups.engine.borrow_mut().request_checkpoint(group)
            }
            Input::JobFinished(job) => worker.jobs.borrow_mut().finish_job(job),
            Input::Draining(is_draining) => {
                groups.is_draining.set(is_draining);
                self.update_replica_acceptance();
            }
            Input::Slots(slots) => {
                groups.engine.borrow_mut().set_slots(slots.clone());
                self.sender.borrow_health().slots = slots.clone();
                if worker.slots.replace(slots.clone()).get_release() != slots.get_release() {
                    self.service.handle_slots_changed();
                }
            }
            Input::DiskFull(is_full) => {
                groups.is_disk_full.set(is_full);
                self.update_replica_acceptance();
            }
        }
    }

    /// `relay` is the satellite through which `from` has sent `frame`, if any.
    fn handle_peer_frame(
        &self,
        from: SatelliteId,
        relay: Option<SatelliteId>,
        frame: &Bytes,
        age: Duration,
    ) -> Result<(), DecodeError> {
        let (now, calls) = (self.worker.get_time().monotonic, &self.sender.calls);
        let relay_routes = RelayRoutes(&self.worker);
        // A relayed frame shows nothing about the direct path, which bursts and most replication take.
        if relay.is_none() {
            self.sender.borrow_health().record_frame(now, from);
        }
        let mut remainder = &frame[..];
        while !remainder.is_empty() {
            let mut message: PeerMessage = codec::decode_next(&mut remainder)?;
            match message {
                PeerMessage::HolderCall(..)
                | PeerMessage::BackupCall(..)
                | PeerMessage::WorkerCall(..) => {
                    self.worker.counters.received_calls.increment();
                    if let Some(relay) = relay {
                        relay_routes.record_relayed_call(from, relay);
                    }
                }
                PeerMessage::Reply { .. } => self.worker.counters.received_replies.increment(),
                _ => {}
            }
            if !message.deduct_age(age) {
                self.worker.counters.expired_calls.increment();
                continue;
            }
            match message {
                PeerMessage::Replication(message) => {
                    if let Some(relay) = relay {
                        relay_routes.record_relayed_call(from, relay);
                        relay_routes.relay_replication(from);
                    }
                    let message = frame.slice_ref(message);
                    let _scope = MemoryPart::Logs.enter_scope();
                    let report =
                        self.groups.engine.borrow_mut().handle_message(now, from, message)?;
                    if let Some(health) = report {
                        self.sender.borrow_health().record_health(now, from, health);
                    }
                }
                PeerMessage::HolderCall(caller, route, body) => {
                    self.callee.accept_holder_call(caller, route, frame.slice_ref(body));
                }
                PeerMessage::BackupCall(destination, caller, route, body) => {
                    self.callee.accept_backup_call(
                        destination,
                        caller,
                        route,
                        frame.slice_ref(body),
                    );
                }
                PeerMessage::WorkerCall(caller, timeout_ms, body) => {
                    self.callee.accept_worker_call(caller, timeout_ms, codec::decode(body)?);
                }
                PeerMessage::Reply { call_id, answer } => {
                    calls.borrow_mut().handle_answer(now, from, call_id, answer)
                }
                PeerMessage::Receipt { call_id, lease_number } => {
                    let holder = Holder { satellite: from, lease_number };
                    calls.borrow_mut().handle_receipt(&*self.sender, holder, call_id)
                }
                PeerMessage::Elected(target, holder) => {
                    calls.borrow_mut().handle_election(target, holder)
                }
                PeerMessage::LinkProbe(sent_at, size_bytes) => {
                    self.leases.link_probes.answer_probe(from, sent_at, size_bytes)
                }
                PeerMessage::LinkBurst(sent_at, _) => {
                    self.leases.link_probes.handle_burst(from, sent_at)
                }
                PeerMessage::CheckLink(check) => {
                    let leases = self.leases.clone();
                    let task = async move { leases.link_probes.check_holder(from, check).await };
                    self.worker.spawn_task(Box::pin(task));
                }
                PeerMessage::Relay(to, priority, message) => {
                    self.worker.counters.relayed_messages.increment();
                    self.worker.send_message(to, priority, &PeerMessage::Relayed(from, message));
                }
                PeerMessage::Relayed(origin, message) => {
                    self.handle_peer_frame(origin, Some(from), &frame.slice_ref(message), age)?
                }
                PeerMessage::Ping(address, sent_at) => {
                    relay_routes.answer_ping(address, relay, sent_at)
                }
                // It answers a ping from before a reboot.
                PeerMessage::Pong(sent_at) if sent_at > now => {}
                PeerMessage::Pong(sent_at) => {
                    calls.borrow_mut().handle_pong(from, sent_at);
                    if relay.is_none() {
                        self.leases.link_probes.handle_pong(from, sent_at);
                    }
                    if relay_routes.handle_pong(from, relay, sent_at) {
                        calls.borrow_mut().handle_relay_route(&*self.sender, from);
                    }
                }
                PeerMessage::SlotProbe(sender) => self.worker.send_message(
                    sender,
                    Priority::Control,
                    &PeerMessage::SlotProbeReply,
                ),
                PeerMessage::SlotProbeReply => {}
                PeerMessage::Impaired => self.sender.borrow_health().record_impairment(now, from),
                PeerMessage::SlowLink(proven_bytes)
                    if self.leases.link_probes.is_worker_late()
                        || self.impairment.is_measuring_cpu
                        || self.send_rate.estimate_bytes(now, BURST_TIMEOUT) > proven_bytes => {}
                PeerMessage::SlowLink(_) => self.prolong_impairment(
                    now + SLOW_LINK_DURATION,
                    format_args!("satellite {from} reports a slow link"),
                ),
                PeerMessage::VoterQuery(caller, target) => {
                    self.callee.answer_voter_query(caller, target)
                }
                PeerMessage::VoterReport { target, voters, is_accepting_replicas } => {
                    let router = &mut calls.borrow_mut().router;
                    if router.peers.record_report(now, from, is_accepting_replicas) {
                        self.leases.placer.invalidate_plans();
                    }
                    voters
                        .into_iter()
                        .for_each(|voters| router.record_voters(target, from, voters));
                }
                PeerMessage::ExpectedPeers(satellites) => {
                    calls.borrow_mut().router.expected_peers.extend(satellites)
                }
            }
        }
        Ok(())
    }

    /// Records the pending sample of the pressure, and ends an impairment that has expired.
    fn update_impairment(&mut self, now: MonotonicTime) {
        if let Some(pressure) = self.pressure.take() {
            let Worker { schedule, address, .. } = &*self.worker;
            let reports = self.sender.borrow_health().list_health(now);
            let peers = Vec::from_iter(reports.into_iter().map(|(satellite, health)| PeerReport {
                health,
                is_on_same_host: schedule.get_host(satellite)
                    == schedule.get_host(address.satellite),
            }));
            if let Some(expiry) = self.impairment.record_sample(now, pressure, &peers) {
                let peers = peers.iter().map(|it| it.health);
                let cause = format_args!("{pressure:.2?}; peers: {:?}", Vec::from_iter(peers));
                self.prolong_impairment(expiry, cause);
            }
            let mut engine = self.groups.engine.borrow_mut();
            engine.set_health(self.impairment.get_health());
            if self.impairment.is_measuring_disk {
                engine.probe_disk(now);
            }
        }
        if self.groups.impairment_expiry.get().is_some_and(|expiry| expiry <= now) {
            self.groups.impairment_expiry.set(None);
            self.update_replica_acceptance();
        }
    }

    /// Keeps leases, replicas and clients away at least until `expiry`.
    fn prolong_impairment(&self, expiry: MonotonicTime, cause: std::fmt::Arguments<'_>) {
        let previous_expiry = self.groups.impairment_expiry.get();
        self.groups.impairment_expiry.set(previous_expiry.max(Some(expiry)));
        if previous_expiry.is_none() {
            self.worker.counters.impairments.increment();
            tracing::warn!("giving up leases: {cause}");
            self.update_replica_acceptance();
            self.clients.announce_impairment();
        }
    }

    fn update_replica_acceptance(&self) {
        self.groups.engine.borrow_mut().set_accepting_replicas(self.groups.is_accepting_replicas());
        self.leases.placer.invalidate_plans();
    }

    fn flush_outputs(&mut self, outputs: &mut impl Outputs) {
        let worker = &self.worker;
        let mut engine = self.groups.engine.borrow_mut();
        while let Some((batch_number, operations)) = engine.poll_log_batch() {
            outputs.write_log(batch_number, operations);
        }
        while let Some(message) = engine.poll_message() {
            RelayRoutes(worker).send_replication_frame(message);
        }
        while let Some(satellite) = engine.poll_probe() {
            outputs.probe_satellite(satellite);
        }
        worker.outgoing.borrow_mut().flush(worker.get_time().monotonic, outputs);
        self.send_rate
            .record_turn(worker.get_time().monotonic, worker.outgoing.borrow().sent_bytes);
        worker.jobs.borrow_mut().flush(outputs);
        for satellite in self.sender.calls.borrow_mut().router.expected_peers.drain(..) {
            if satellite != worker.address.satellite {
                outputs.prepare_connection(satellite);
            }
        }
    }
}

// SAFETY: a core is not `Send` only because of its `Rc`s and its tasks. Every clone of those `Rc`s is
// owned by the core's private fields, so all move together. None can leave: `Input`, `Job` and the
// arguments of `Outputs` are `Send`, the other methods return `Send` values or borrow the core, and
// no crate that a core runs keeps an `Rc` in a thread-local variable.
#[expect(unsafe_code, reason = "see the comment above")]
unsafe impl Send for NodeCore {}

// No type in the signature of a public method, or of a method of `Outputs`, can hold an `Rc`.
const _: () = {
    const fn require_send<T: Send>() {}
    require_send::<(CoreConfig, LogRecord, Input, Pressure, Slowdown, Round, ReplicaFilter)>();
    require_send::<(DecodeError, ReplicaStatus, GroupStatus, CellState)>();
    require_send::<(ServerFrame, crate::CachedPage, Error, LogOperation, Job, LeaseEvent)>();
};

impl Drop for NodeCore {
    fn drop(&mut self) {
        self.handlers.service.take();
    }
}

/// Lists the directory shards that the worker at `address` would run, each with its founders.
fn list_directory_groups(
    cluster: &ClusterConfig,
    schedule: &Schedule,
    address: WorkerAddress,
) -> impl Iterator<Item = (GroupId, [SatelliteId; 3])> {
    (0..cluster.directory_shard_count)
        .map(|shard| (GroupId::Directory(shard), schedule.get_directory_founders(shard)))
        .filter(move |(group, _)| {
            group.select_worker(cluster.get_worker_layout()) == address.worker
        })
}

async fn execute_admin_request(
    leases: &Leases,
    request: CoreRequest,
) -> Result<AdminResponse, Error> {
    let Leases { worker, groups, creation, progress, service, .. } = leases;
    let result = match request {
        CoreRequest::Import { cell, batch } => service.import_batch(cell, batch).await,
        CoreRequest::Archive { cell } => service.archive_cell(cell).await,
        CoreRequest::RecoverArchive { cell } => service.recover_archive(cell).await,
        CoreRequest::Moderate(request) => {
            return service.moderate(request).await.map(AdminResponse::Moderation);
        }
        CoreRequest::CountRequests { duration_ms } => {
            let duration = Duration::from_millis(duration_ms.into());
            let counts = worker.request_counters.measure_load(
                duration,
                &worker.timers,
                service.get_cipher(),
            );
            return Ok(AdminResponse::RequestCounts(counts.await));
        }
        CoreRequest::ForceRecovery { group, previous_lease_number } => {
            let mut first_lease_number = creation.claim_before_recovery(group).await?;
            if let GroupId::Cell { .. } = group
                && let Some(recorded) = progress.fetch_progress(service, group).await
            {
                let lease_number = u64::from(recorded.recovery_count) * LEASES_PER_RECOVERY;
                first_lease_number = first_lease_number.max(lease_number);
            }
            let (now, mut engine) = (worker.get_time().monotonic, groups.engine.borrow_mut());
            engine.record_past_lease(now, group, previous_lease_number.max(first_lease_number));
            engine.force_recovery(now, group);
            Ok(())
        }
        CoreRequest::CreateEmptyReplica { group } => {
            leases.create_empty_replica(group);
            Ok(())
        }
        CoreRequest::RestoreStandbyCopy { group } => leases.restore_standby_copy(group).await,
        CoreRequest::StorePastLease { cell, lease_number } => {
            let (now, mut engine) = (worker.get_time().monotonic, groups.engine.borrow_mut());
            // The operator does not know the attempt, and a registration counts all of a cell's.
            engine.store_past_lease(now, GroupId::Cell { cell, attempt: 0 }, lease_number);
            Ok(())
        }
    };
    result.map(|()| AdminResponse::Done)
}
