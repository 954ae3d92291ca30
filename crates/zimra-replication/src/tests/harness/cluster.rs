//! The event loop of the simulated cluster, and its faults. Node `i` is satellite `i`.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_protocol::{MonotonicTime, Priority, SatelliteId, Timestamp};

use super::checker::Checker;
use super::command_log::build_command;
use super::disk::SimulatedDisk;
use super::{CommandLog, GROUP, from_ms};
use crate::message::{GroupMessage, Message, decode_frame};
use crate::{Config, Engine, Event, Placement, ProbeAnswer, ProposalId, ProposeError};

#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub(crate) from: usize,
    pub(crate) to: usize,
    pub(crate) bytes: Bytes,
}

impl Frame {
    pub(crate) fn contains(&self, predicate: impl Fn(&GroupMessage) -> bool) -> bool {
        let (_, messages) = decode_frame(&self.bytes).unwrap();
        messages.iter().any(|message| matches!(message, Message::Group(_, it) if predicate(it)))
    }
}

pub(crate) struct Node {
    pub(crate) engine: Option<Engine<CommandLog>>,
    pub(crate) disk: SimulatedDisk,
    pub(crate) paused_until: MonotonicTime,
    /// Whether a pause of the node or its log is a wait for a core, so that probes get an answer.
    pub(crate) is_starved: bool,
    pub(crate) started_at: MonotonicTime,
    pub(crate) pending_proposals: BTreeSet<ProposalId>,
    /// Whether a read was refused at the holder, so that `Event::Readable` is owed.
    is_readable_owed: bool,
    /// Whether the replica existed at the last event that makes a core look for it.
    pub(crate) is_replica_tracked: bool,
}

#[derive(Default)]
pub(crate) struct Statistics {
    pub(crate) applied_count: usize,
    pub(crate) applied_after_transfer_count: usize,
    pub(crate) abandoned_count: usize,
    pub(crate) election_count: usize,
    pub(crate) transfer_count: usize,
    pub(crate) installation_count: usize,
    pub(crate) suspicion_change_count: usize,
    pub(crate) bulk_bytes: usize,
    pub(crate) control_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Input {
    Frame,
    Sync(usize),
    Timer(usize),
}

pub(crate) struct Cluster {
    pub(crate) now: MonotonicTime,
    pub(crate) nodes: Vec<Node>,
    pub(crate) config: Config,
    pub(crate) random: ChaCha8Rng,
    /// Whether the group is fixed on nodes 0 to 2.
    pub(crate) is_fixed: bool,
    /// The host of each node, for the engines that start from now on.
    pub(crate) hosts: Vec<u16>,
    /// What the schedule tells each holder.
    pub(crate) placement: Option<Placement>,
    pub(crate) latency: Duration,
    /// The probability with which a frame is lost, and that with which a late copy of it arrives.
    pub(crate) loss_probability: f64,
    pub(crate) cut_links: BTreeSet<(usize, usize)>,
    /// Frames that match are moved to `intercepted` instead of being delivered.
    pub(crate) intercept: fn(&Frame) -> bool,
    pub(crate) intercepted: Vec<Frame>,
    pub(crate) checker: Checker,
    /// Whether a violation panics. Otherwise the caller examines `checker.violation`.
    pub(crate) panics_on_violation: bool,
    pub(crate) statistics: Statistics,
    in_flight: BTreeMap<(MonotonicTime, u64), Frame>,
    wall_time: Rc<Cell<Timestamp>>,
    frame_count: u64,
    command_count: u32,
    is_traced: bool,
}

impl Cluster {
    /// Returns a cluster whose nodes are all stopped.
    pub(crate) fn new(node_count: usize, config: Config, seed: u64) -> Self {
        let build_node = |_| Node {
            engine: None,
            disk: SimulatedDisk::new(),
            paused_until: MonotonicTime(0),
            is_starved: false,
            started_at: MonotonicTime(0),
            pending_proposals: BTreeSet::new(),
            is_readable_owed: false,
            is_replica_tracked: false,
        };
        Self {
            now: MonotonicTime(0),
            nodes: (0..node_count).map(build_node).collect(),
            config,
            random: ChaCha8Rng::seed_from_u64(seed),
            is_fixed: false,
            hosts: vec![0; node_count],
            placement: None,
            latency: from_ms(3),
            loss_probability: 0.0,
            cut_links: BTreeSet::new(),
            intercept: |_| false,
            intercepted: Vec::new(),
            checker: Checker::default(),
            panics_on_violation: true,
            statistics: Statistics::default(),
            in_flight: BTreeMap::new(),
            wall_time: Rc::default(),
            frame_count: 0,
            command_count: 0,
            is_traced: super::read_option("ZIMRA_TRACE", 0) != 0,
        }
    }

    pub(crate) fn trace(&self, describe: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:10.3} {}", self.now.0 as f64 / 1000.0, describe());
        }
    }

    /// Stops a node. Its unsynced writes are lost.
    pub(crate) fn crash(&mut self, node: usize) {
        self.trace(|| format!("crash {node}"));
        let node = &mut self.nodes[node];
        node.engine = None;
        node.disk.unsynced.clear();
        node.pending_proposals.clear();
        node.paused_until = self.now;
    }

    /// Is [`Self::crash`] without a loss of power.
    pub(crate) fn kill_process(&mut self, node: usize) {
        self.crash(node);
        let disk = &mut self.nodes[node].disk;
        disk.operations
            .extend(disk.unsynced_record.take().map(zimra_protocol::LogOperation::Append));
    }

    pub(crate) fn restart(&mut self, node: usize) {
        self.nodes[node].started_at = self.now;
        self.crash(node);
        self.trace(|| format!("start {node} with {} operations", self.count_operations(node)));
        let records = self.nodes[node].disk.read_records();
        let (satellite, seed) = (SatelliteId(node as u16), self.random.random());
        let mut engine =
            Engine::new(self.config.clone(), satellite, seed, records, self.now).unwrap();
        engine.set_hosts(self.hosts.as_slice().into());
        let wall_time = self.wall_time.clone();
        engine.set_wall_clock(Box::new(move || wall_time.get()));
        if self.is_fixed {
            engine.ensure_fixed_group(self.now, GROUP, [0, 1, 2].map(SatelliteId));
        }
        self.nodes[node].engine = Some(engine);
        self.run_turn(node);
    }

    /// Restarts a node on its disk as it was after `operation_count` operations.
    pub(crate) fn restart_with_old_disk(&mut self, node: usize, operation_count: usize) {
        self.nodes[node].disk.operations.truncate(operation_count);
        self.restart(node);
    }

    pub(crate) fn count_operations(&self, node: usize) -> usize {
        self.nodes[node].disk.operations.len()
    }

    pub(crate) fn isolate(&mut self, node: usize) {
        self.trace(|| format!("isolate {node}"));
        self.cut_links
            .extend((0..self.nodes.len()).flat_map(|other| [(node, other), (other, node)]));
    }

    /// Ends all network and disk faults, and starts the nodes that are stopped.
    pub(crate) fn heal(&mut self) {
        self.trace(|| "heal".into());
        self.cut_links.clear();
        self.loss_probability = 0.0;
        self.intercept = |_| false;
        for node in 0..self.nodes.len() {
            self.nodes[node].disk.latency = SimulatedDisk::DEFAULT_LATENCY;
            if self.nodes[node].engine.is_none() {
                self.restart(node);
            }
        }
    }

    /// Calls the engine of a running node, and then runs one turn of its event loop.
    pub(crate) fn call_engine<T>(
        &mut self,
        node: usize,
        call: impl FnOnce(&mut Engine<CommandLog>, MonotonicTime) -> T,
    ) -> T {
        let result = call(self.nodes[node].engine.as_mut().unwrap(), self.now);
        self.run_turn(node);
        result
    }

    pub(crate) fn propose(
        &mut self,
        node: usize,
        padding_bytes: usize,
    ) -> Result<(), ProposeError> {
        self.command_count += 1;
        let command = build_command(self.command_count, padding_bytes);
        let proposal =
            self.nodes[node].engine.as_mut().unwrap().propose(self.now, GROUP, command)?;
        self.nodes[node].pending_proposals.insert(proposal);
        self.run_turn(node);
        Ok(())
    }

    pub(crate) fn send_frame(&mut self, frame: Frame, delay: Duration) {
        self.frame_count += 1;
        self.in_flight.insert((self.now + delay, self.frame_count), frame);
    }

    pub(crate) fn peek_frame(&self) -> Option<&Frame> {
        self.in_flight.values().next()
    }

    pub(crate) fn pop_frame(&mut self) -> Option<Frame> {
        self.in_flight.pop_first().map(|(_, frame)| frame)
    }

    pub(crate) fn get_next_input(&self) -> Option<(MonotonicTime, Input)> {
        let frame = self.in_flight.keys().next().map(|&(time, _)| (time, Input::Frame));
        let local_inputs = self.nodes.iter().enumerate().flat_map(|(index, node)| {
            let timeout = node.engine.as_ref().and_then(Engine::poll_timeout);
            [(node.disk.get_next_sync_time(), Input::Sync(index)), (timeout, Input::Timer(index))]
                .map(|(time, input)| Some((time?.max(node.paused_until).max(self.now), input)))
        });
        local_inputs.chain([frame]).flatten().min()
    }

    /// Processes the next input. Returns false, with the clock at `deadline`, if none precedes it.
    pub(crate) fn step(&mut self, deadline: MonotonicTime) -> bool {
        let Some((time, input)) = self.get_next_input().filter(|&(time, _)| time <= deadline)
        else {
            self.now = deadline;
            return false;
        };
        self.now = time;
        match input {
            Input::Frame => self.deliver_frame(),
            Input::Sync(node) => {
                let batch_number = self.nodes[node].disk.sync_batch();
                self.call_engine(node, |engine, now| engine.handle_synced(now, batch_number));
            }
            Input::Timer(node) => self.run_turn(node),
        }
        true
    }

    fn deliver_frame(&mut self) {
        let frame = self.pop_frame().unwrap();
        let Frame { from, to, .. } = frame;
        let pause = self.nodes[to].paused_until - self.now;
        if !pause.is_zero() {
            self.send_frame(frame, pause);
        } else if self.nodes[to].engine.is_some() && !self.cut_links.contains(&(from, to)) {
            self.trace(|| format!("{from} -> {to} {:?}", decode_frame(&frame.bytes).unwrap().1));
            let from = SatelliteId(from as u16);
            self.call_engine(to, |engine, now| engine.handle_message(now, from, frame.bytes))
                .unwrap();
        }
    }

    fn run_turn(&mut self, node: usize) {
        let mut engine = self.nodes[node].engine.take().unwrap();
        self.wall_time.set(Timestamp(self.now.0));
        engine.advance(self.now);
        while let Some(event) = engine.poll_event() {
            self.handle_event(node, &mut engine, event);
        }
        while let Some((batch_number, operations)) = engine.poll_log_batch() {
            self.nodes[node].disk.unsynced.push_back((self.now, batch_number, operations));
        }
        while let Some(outgoing) = engine.poll_message() {
            match outgoing.priority {
                Priority::Control => self.statistics.control_bytes += outgoing.frame.len(),
                Priority::Interactive => {}
                Priority::Bulk => self.statistics.bulk_bytes += outgoing.frame.len(),
            }
            self.transmit(Frame { from: node, to: outgoing.to.0.into(), bytes: outgoing.frame });
        }
        while let Some(from) = engine.poll_probe() {
            let (index, probed) = (usize::from(from.0), &self.nodes[usize::from(from.0)]);
            let is_cut =
                [(node, index), (index, node)].iter().any(|it| self.cut_links.contains(it));
            if probed.is_starved && (index == node || probed.engine.is_some()) && !is_cut {
                let is_local_starved = self.nodes[node].is_starved;
                let answer = ProbeAnswer { from, started_at: probed.started_at, is_local_starved };
                engine.handle_probe_answer(self.now, answer);
            }
        }
        if let Some(state) = engine.get_state(GROUP) {
            self.checker.check_state(node, state);
        }
        if let Some(hint) = engine.get_lease(GROUP) {
            self.checker.check_hint(node, hint);
        }
        self.nodes[node].engine = Some(engine);
        self.read_everywhere();
        if let Some(violation) = &self.checker.violation {
            assert!(!self.panics_on_violation, "at {:?}: {violation}", self.now);
        }
    }

    /// Attempts a read on every node, paused ones included, as a client might at any moment.
    fn read_everywhere(&mut self) {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            match node.engine.as_ref().and_then(|engine| engine.read_state(self.now, GROUP)) {
                Some(state) => {
                    self.checker.check_read(index, state);
                    self.checker.require(!node.is_readable_owed, || {
                        format!("node {index} became readable without an event")
                    });
                }
                None => node.is_readable_owed = true,
            }
        }
    }

    fn transmit(&mut self, frame: Frame) {
        if (self.intercept)(&frame) {
            return self.intercepted.push(frame);
        }
        if self.random.random_bool(self.loss_probability) {
            let max_delay_ms = if self.random.random_bool(0.5) { 20 } else { 3000 };
            let delay = from_ms(self.random.random_range(0..max_delay_ms));
            self.send_frame(frame.clone(), self.latency + delay);
        }
        if !self.random.random_bool(self.loss_probability) {
            self.send_frame(frame, self.latency);
        }
    }

    fn handle_event(
        &mut self,
        node: usize,
        engine: &mut Engine<CommandLog>,
        event: Event<CommandLog>,
    ) {
        match event {
            Event::Applied { proposal, output: (id, command_count), stored_on, .. } => {
                let satellites = BTreeSet::from_iter(stored_on);
                let disks = satellites.iter().map(|it| &self.nodes[usize::from(it.0)].disk);
                let copies: Vec<bool> = disks.map(|disk| disk.command_ids.contains(&id)).collect();
                self.checker.check_acknowledgement(command_count, &copies);
                if let Some(proposal) = proposal {
                    self.statistics.applied_count += 1;
                    self.end_proposal(node, proposal);
                }
            }
            Event::Committing { record } => self.nodes[node].disk.unsynced_record = Some(record),
            Event::AppliedAfterTransfer { .. } => self.statistics.applied_after_transfer_count += 1,
            Event::ProposalAbandoned { proposal, .. } => {
                self.statistics.abandoned_count += 1;
                self.end_proposal(node, proposal);
            }
            Event::LeaseAcquired { lease_number, by_transfer, .. } => {
                self.trace(|| format!("node {node} acquires lease {lease_number}"));
                self.checker.check_lease(node, lease_number);
                self.statistics.transfer_count += usize::from(by_transfer);
                self.statistics.election_count += usize::from(!by_transfer);
                if let Some(placement) = &self.placement {
                    engine.set_placement(self.now, GROUP, placement.clone());
                }
            }
            Event::LeaseReleased { lease_number, successor: Some(_), .. } => {
                self.checker.transfers.insert((node, lease_number + 1));
            }
            Event::Readable { .. } => self.nodes[node].is_readable_owed = false,
            Event::ReplicaInstalled { .. } => self.statistics.installation_count += 1,
            Event::SuspicionChanged { .. } => self.statistics.suspicion_change_count += 1,
            Event::ElectionStalled { .. } | Event::RecordedPositionRequired { .. } => {}
            Event::HolderChanged { .. }
            | Event::MembershipChanged { .. }
            | Event::ReplicaRemoved { .. } => {
                self.nodes[node].is_replica_tracked = engine.get_status(GROUP).is_some();
            }
            Event::LeaseReleased { .. }
            | Event::CompactionRequired { .. }
            | Event::StandbyAnswered { .. } => {}
        }
    }

    fn end_proposal(&mut self, node: usize, proposal: ProposalId) {
        let was_pending = self.nodes[node].pending_proposals.remove(&proposal);
        self.checker.require(was_pending, || format!("{proposal:?} ended twice on node {node}"));
    }
}
