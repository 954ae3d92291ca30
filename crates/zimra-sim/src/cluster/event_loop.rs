//! [`EventLoop`]: how a worker's thread feeds its core in a load scenario.
//!
//! This file mirrors `zimra-node`'s `worker.rs` and `pacer.rs`, and the read budgets
//! of `zimra-transport`'s `receive.rs`. Change it with them. Budgets are divided by the cost scale,
//! so that a turn is as long as a real one. There are no terminal threads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use zimra_core::{ConnectionId, Input, NodeCore, Slowdown, SlowdownMeter, ThreadTimes};
use zimra_protocol::api::ClientFrame;
use zimra_protocol::{CellId, MonotonicTime, Priority, SatelliteId, Timestamp, codec};

const PEER_TURN_BYTES: usize = 2 << 20;
const PEER_READ_BYTES: usize = 256 << 10;
/// The socket buffers of a connection, in which no frame passes another.
const SOCKET_BYTES: usize = 4 << 20;
/// The sender's queue for each priority.
const SEND_QUEUE_BYTES: usize = 32 << 20;
const CLIENT_BUDGET_INTERVAL: Duration = Duration::from_millis(50);
const CLIENT_TURN_BYTES: usize = 128 << 10;
const CLIENT_READ_BYTES: usize = 16 << 10;
const READ_COST_BYTES: usize = 256;
const BURST_POLL_COUNT: u32 = 16;

/// What one turn has read.
#[derive(Default)]
pub(super) struct Reads {
    /// The sender, priority and size of each frame.
    pub(super) peer_frames: Vec<(SatelliteId, Priority, usize)>,
    pub(super) connection_change_count: u32,
    pub(super) client_read_count: u32,
    pub(super) client_frame_count: u32,
}

#[derive(Default)]
struct FrameQueue {
    frames: VecDeque<(Priority, Bytes)>,
    size_bytes: usize,
}

impl FrameQueue {
    fn push_frame(&mut self, frame: (Priority, Bytes)) {
        self.size_bytes += frame.1.len();
        self.frames.push_back(frame);
    }

    fn pop_frame(&mut self) -> Option<(Priority, Bytes)> {
        self.frames.pop_front().inspect(|(_, frame)| self.size_bytes -= frame.len())
    }
}

/// The unread frames of one peer: in the sockets, and in the sender's queues behind them.
#[derive(Default)]
struct PeerInput {
    socket: FrameQueue,
    send_queues: [FrameQueue; 3],
}

impl PeerInput {
    fn fill_socket(&mut self, scale: usize) {
        while self.socket.size_bytes < SOCKET_BYTES / scale
            && let Some(frame) = self.send_queues.iter_mut().find_map(FrameQueue::pop_frame)
        {
            self.socket.push_frame(frame);
        }
    }
}

#[derive(Default)]
pub(super) struct EventLoop {
    mailbox: Vec<Input>,
    peers: VecDeque<(SatelliteId, PeerInput)>,
    /// The unread frames of each connection. `None` is its end.
    clients: BTreeMap<ConnectionId, VecDeque<Option<ClientFrame>>>,
    /// The connections that have become readable since the last poll.
    new_clients: Vec<(CellId, ConnectionId)>,
    /// The readable connections by cell, each with the time of the poll that found it.
    rotation: VecDeque<(CellId, VecDeque<(ConnectionId, Timestamp)>)>,
    /// When the newest input that the last turn read had arrived, if that turn left client input unread.
    backlog_time: Option<Timestamp>,
    next_poll_at: Timestamp,
    /// The end of the last turn, while the thread sleeps.
    pub(super) sleep_start: Option<Timestamp>,
    /// The total time by which sleeps have ended after their deadlines.
    overslept_time: Duration,
    meter: SlowdownMeter,
    slowdown: Slowdown,
}

impl EventLoop {
    /// Queues an input from another thread of the satellite.
    pub(super) fn push_message(&mut self, input: Input) {
        self.mailbox.push(input);
    }

    pub(super) fn push_peer_frame(
        &mut self,
        from: SatelliteId,
        priority: Priority,
        frame: Bytes,
        scale: usize,
    ) {
        let peer = find_or_append(&mut self.peers, from);
        let queue = &mut peer.send_queues[priority as usize];
        if queue.size_bytes < SEND_QUEUE_BYTES / scale {
            queue.push_frame((priority, frame));
        }
        peer.fill_socket(scale);
    }

    pub(super) fn push_client_frame(
        &mut self,
        cell: CellId,
        connection: ConnectionId,
        frame: Option<ClientFrame>,
    ) {
        let frames = self.clients.entry(connection).or_default();
        if frames.is_empty() {
            self.new_clients.push((cell, connection));
        }
        frames.push_back(frame);
    }

    /// Returns when the next turn starts. `deadline` is the core's next timeout.
    pub(super) fn get_turn_time(
        &self,
        now: Timestamp,
        deadline: Option<Timestamp>,
    ) -> Option<Timestamp> {
        if !self.mailbox.is_empty() || !self.rotation.is_empty() {
            Some(now)
        } else if !self.peers.is_empty() || !self.new_clients.is_empty() {
            Some(self.next_poll_at.max(now))
        } else {
            deadline.map(|deadline| deadline.max(self.next_poll_at).max(now))
        }
    }

    /// Records that the thread wakes at `now`. `deadline` is the core's next timeout.
    pub(super) fn end_sleep(&mut self, now: Timestamp, deadline: Option<Timestamp>) {
        if let Some((start, deadline)) = self.sleep_start.take().zip(deadline) {
            self.overslept_time += now - deadline.max(self.next_poll_at).max(start);
        }
    }

    /// Gives `core` the input of a turn that starts at `now`.
    pub(super) fn feed_core(
        &mut self,
        core: &mut NodeCore,
        now: Timestamp,
        poll_interval: Duration,
        times: Option<ThreadTimes>,
        scale: usize,
    ) -> Reads {
        let times = times.map(|it| ThreadTimes { active: it.active + self.overslept_time, ..it });
        if let Some((slowdown, pressure)) = self.meter.poll_sample(MonotonicTime(now.0), || times) {
            self.slowdown = slowdown;
            core.set_slowdown(slowdown);
            pressure.into_iter().for_each(|pressure| core.set_pressure(pressure));
        }
        let poll_interval = self.slowdown.stretch_interval(poll_interval);
        let mut reads = Reads::default();
        for input in self.mailbox.drain(..) {
            reads.connection_change_count +=
                u32::from(matches!(input, Input::ClientConnected { .. }));
            core.handle_input(input);
        }
        if self.next_poll_at <= now || !self.rotation.is_empty() {
            self.read_peers(core, &mut reads, scale);
            self.read_clients(core, &mut reads, now, scale);
        }
        // Input that is left over is read without a pause.
        if self.next_poll_at <= now && self.peers.is_empty() {
            self.next_poll_at =
                self.next_poll_at.max(now - BURST_POLL_COUNT * poll_interval) + poll_interval;
        }
        reads
    }

    fn read_peers(&mut self, core: &mut NodeCore, reads: &mut Reads, scale: usize) {
        let mut spent_bytes = 0;
        for _ in 0..self.peers.len() {
            let has_budget = spent_bytes < PEER_TURN_BYTES / scale;
            let Some((from, mut peer)) = self.peers.pop_front_if(|_| has_budget) else { break };
            let limit_bytes = spent_bytes + PEER_READ_BYTES / scale;
            while spent_bytes < limit_bytes
                && let Some((priority, frame)) = peer.socket.pop_frame()
            {
                spent_bytes += frame.len();
                reads.peer_frames.push((from, priority, frame.len()));
                core.handle_input(Input::PeerFrame { from, frame, age: Duration::ZERO });
            }
            spent_bytes += READ_COST_BYTES;
            peer.fill_socket(scale);
            if !peer.socket.frames.is_empty() {
                self.peers.push_back((from, peer));
            }
        }
    }

    fn read_clients(
        &mut self,
        core: &mut NodeCore,
        reads: &mut Reads,
        now: Timestamp,
        scale: usize,
    ) {
        for (cell, connection) in self.new_clients.drain(..) {
            find_or_append(&mut self.rotation, cell).push_back((connection, now));
        }
        let backlog_age = self.backlog_time.map_or(Duration::ZERO, |time| now - time);
        let budget_count = backlog_age.div_duration_f32(CLIENT_BUDGET_INTERVAL) as usize;
        let turn_bytes = (budget_count.max(1) * CLIENT_TURN_BYTES).min(PEER_TURN_BYTES);
        let (mut spent_bytes, mut newest_read_time) = (0, None);
        while spent_bytes < turn_bytes / scale
            && let Some((cell, mut connections)) = self.rotation.pop_front()
        {
            let (connection, polled_at) = connections.pop_front().expect("no queue is empty");
            let (age, mut read_bytes) = (now - polled_at, 0);
            let mut frames = self.clients.remove(&connection).unwrap_or_default();
            while let Some(frame) = frames.pop_front_if(|_| read_bytes < CLIENT_READ_BYTES) {
                read_bytes += frame.as_ref().map_or(0, codec::measure_size);
                reads.client_frame_count += 1;
                reads.connection_change_count += u32::from(frame.is_none());
                core.handle_input(match frame {
                    Some(frame) => Input::ClientFrame { connection, frame, age },
                    None => Input::ClientClosed { connection },
                });
            }
            reads.client_read_count += 1;
            newest_read_time = newest_read_time.max(Some(polled_at));
            spent_bytes += READ_COST_BYTES + read_bytes;
            if !frames.is_empty() {
                self.clients.insert(connection, frames);
                connections.push_back((connection, polled_at));
            }
            if !connections.is_empty() {
                self.rotation.push_back((cell, connections));
            }
        }
        self.backlog_time = newest_read_time.filter(|_| !self.rotation.is_empty());
    }
}

fn find_or_append<K: PartialEq, V: Default>(entries: &mut VecDeque<(K, V)>, key: K) -> &mut V {
    let index = entries.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
        entries.push_back((key, V::default()));
        entries.len() - 1
    });
    &mut entries[index].1
}
