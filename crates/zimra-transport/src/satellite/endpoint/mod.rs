//! [`Endpoint`]: a set of connections of one service.

mod deferred_events;
mod gossip;
mod lifecycle;
mod receive;
mod send;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zimra_protocol::admin::AdminFrame;
use zimra_protocol::api::ClientFrame;
use zimra_protocol::{CellId, MonotonicTime, Now, SatelliteId};

use self::lifecycle::Timer;
use self::receive::ReadQueues;
use self::send::ClientOutput;
use super::bundle::Bundles;
use super::connection::{Connection, Received, State};
use super::peer::Peer;
use super::poller::{EndpointId, Poller};
use super::stream::SharedBuffers;
use super::{ConnectionId, Network};
use crate::emulation::DelayQueue;
use crate::{PRIORITY_COUNT, Service, read_clocks};

/// Something that an endpoint received. Each service receives only the events of its own kind.
#[derive(Debug, PartialEq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Event {
    /// A frame from another satellite for this satellite's worker with the index `worker`.
    PeerFrame { from: SatelliteId, worker: u8, frame: Bytes },
    /// The next `PeerFrame`s were sent after their satellite's snapshot for the backup with this number.
    BackupNumber(u64),
    /// A terminal in `cell` connected. `terminal` is a hash of its certificate and IP address.
    TerminalConnected {
        connection: ConnectionId,
        terminal: u64,
        cell: CellId,
        unacknowledged_bytes: SharedCount,
    },
    /// A terminal sent a frame, which waited at least `queue_delay` for the read budget.
    TerminalFrame { connection: ConnectionId, frame: ClientFrame, queue_delay: Duration },
    /// A terminal's connection closed.
    TerminalClosed { connection: ConnectionId },
    /// An operator sent a frame.
    AdminFrame { connection: ConnectionId, frame: AdminFrame },
}

/// A count that all workers of one connection update. It equals only its clones.
#[derive(Clone, Debug, Default)]
pub struct SharedCount(pub Arc<AtomicUsize>);

impl PartialEq for SharedCount {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Default)]
struct Counters {
    sent_bytes: u64,
    received_bytes: u64,
}

#[derive(Default)]
struct Metrics {
    peer_traffic: Counters,
    client_traffic: Counters,
    opened_connection_count: u64,
    failed_handshake_count: u64,
    slow_client_count: u64,
    dropped_frame_count: u64,
    /// By priority.
    sent_frame_counts: [u64; PRIORITY_COUNT],
}

impl Metrics {
    fn get_traffic(&mut self, connection: &Connection) -> &mut Counters {
        match connection.get_peer() {
            Some(_) => &mut self.peer_traffic,
            None => &mut self.client_traffic,
        }
    }
}

/// Connections that one thread at a time serves. A client is a terminal, an operator, or a connection that has not
/// said which it is; a peer is another satellite.
///
/// One turn is [`crate::Waiter::receive_events`], then [`Self::drain_events`] and any sends, then
/// [`Self::flush_output`].
pub struct Endpoint {
    network: Arc<Network>,
    service: Service,
    pub(super) id: EndpointId,
    /// Of the thread that last waited for this endpoint.
    poller: Option<Poller>,
    /// The connections whose sockets `poller` does not have yet.
    unregistered: Vec<ConnectionId>,
    /// The machine's time when the current receive or flush began.
    now: Now,
    connections: FxHashMap<ConnectionId, Box<Connection>>,
    peers: FxHashMap<SatelliteId, Peer>,
    /// Of the slot table against which the connections were last checked.
    slot_digest: u64,
    is_gossip_scheduled: bool,
    timers: BTreeSet<(MonotonicTime, Timer)>,
    /// No timer expires, and no delayed frame arrives, before this time.
    timeout: Option<MonotonicTime>,
    readable: ReadQueues,
    /// Connections with output that their socket may take.
    writable: VecDeque<ConnectionId>,
    /// The terminals whose events wait for a reply, each with its deadline, oldest first.
    deferrals: VecDeque<(MonotonicTime, ConnectionId)>,
    /// The frames for peers since the last flush.
    new_frames: Bundles,
    delay_queue: DelayQueue,
    /// The unsent output of clients whose sockets are full, as of their last frame.
    blocked_bytes_by_client: FxHashMap<ConnectionId, usize>,
    blocked_bytes: usize,
    client_output: ClientOutput,
    buffers: SharedBuffers,
    received: Vec<Received>,
    events: Vec<Event>,
    metrics: Metrics,
}

impl Endpoint {
    /// Creates the endpoint of `service`.
    pub fn new(network: Arc<Network>, service: Service) -> Self {
        Self {
            delay_queue: DelayQueue::new(network.links.clone()),
            slot_digest: network.slots.get_digest(),
            is_gossip_scheduled: false,
            network,
            service,
            id: EndpointId::allocate(),
            poller: None,
            unregistered: Vec::new(),
            now: read_clocks(),
            connections: FxHashMap::default(),
            peers: FxHashMap::default(),
            timers: BTreeSet::new(),
            timeout: None,
            readable: ReadQueues::default(),
            writable: VecDeque::new(),
            deferrals: VecDeque::new(),
            new_frames: Bundles::default(),
            blocked_bytes_by_client: FxHashMap::default(),
            blocked_bytes: 0,
            client_output: ClientOutput::default(),
            buffers: SharedBuffers::new(receive::get_read_bytes(service)),
            received: Vec::new(),
            events: Vec::new(),
            metrics: Metrics::default(),
        }
    }

    /// Removes and returns the events that were received.
    pub fn drain_events(&mut self) -> impl Iterator<Item = Event> {
        self.events.drain(..)
    }

    /// Frees the spare capacity of the buffers that turns reuse.
    pub fn release_memory(&mut self) {
        self.buffers.release_memory();
        self.received.shrink_to_fit();
        self.events.shrink_to_fit();
        self.new_frames.release_memory();
        self.peers.values_mut().for_each(|peer| peer.queues.release_memory());
    }

    /// Returns the endpoint's metrics by name. Byte counts include TLS.
    pub fn list_metrics(&self) -> Vec<(&'static str, u64)> {
        let metrics = &self.metrics;
        let count_connections = |is_selected: fn(&State) -> bool| {
            self.connections.values().filter(|each| is_selected(&each.state)).count() as u64
        };
        let [control_count, interactive_count, bulk_count] = metrics.sent_frame_counts;
        vec![
            ("peer_connections", count_connections(|state| matches!(state, State::Peer(..)))),
            (
                "terminal_connections",
                count_connections(|state| matches!(state, State::Terminal(_))),
            ),
            ("peer_sent_bytes_total", metrics.peer_traffic.sent_bytes),
            ("peer_received_bytes_total", metrics.peer_traffic.received_bytes),
            ("ground_sent_bytes_total", metrics.client_traffic.sent_bytes),
            ("ground_received_bytes_total", metrics.client_traffic.received_bytes),
            ("opened_connections_total", metrics.opened_connection_count),
            ("failed_handshakes_total", metrics.failed_handshake_count),
            ("slow_client_disconnects_total", metrics.slow_client_count),
            ("sent_control_frames_total", control_count),
            ("sent_interactive_frames_total", interactive_count),
            ("sent_bulk_frames_total", bulk_count),
            ("dropped_peer_frames_total", metrics.dropped_frame_count),
            ("emulated_frame_losses_total", self.delay_queue.lost_frame_count),
        ]
    }
}
