//! [`Terminals`]: a share of one worker's connections to terminals, and the worker's end of them.
//!
//! A cell cannot use more than one worker, and sockets and TLS cost as much as the core. So they are
//! components of their own, which a busy worker's thread moves to further threads.
//!
//! The connections of a divided zone also reach the other workers, by their [`Routes`].
//!
//! The component never waits for a worker. It refuses
//! the requests that a worker has not taken, keeps the [`Deadlines`] of the writes that it has taken,
//! and answers the pings and probes for one that is late. So a client gets each answer in time, and
//! can tell a slow satellite from a failed one.

mod deadlines;
mod inbox;
mod routes;

use std::cell::LazyCell;
use std::mem;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};

use rustc_hash::FxHashMap;
use zimra_core::{CachedPage, Input};
use zimra_protocol::MonotonicTime;
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_transport::{
    AcceptedSocket, ConnectionId, Endpoint, Event, Service, read_monotonic_clock,
};

use self::deadlines::Deadlines;
use self::inbox::Inbox;
use self::routes::Routes;
use crate::liveness::Progress;
use crate::mailbox::Mailbox;
use crate::runner::Components;
use crate::satellite::Satellite;
use crate::worker;

/// For each worker. One thread would saturate before the worker does.
pub(crate) const SHARD_COUNT: usize = 2;
/// Of a satellite, whose workers have indexes of one byte.
const MAX_SHARD_COUNT: u64 = (SHARD_COUNT as u64) << u8::BITS;

/// Names one [`Terminals`] of a satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ShardId {
    pub(crate) worker_index: u8,
    pub(crate) index: usize,
}

type Replies = Vec<(ConnectionId, Reply)>;
type Metrics = Vec<(&'static str, u64)>;
type MetricsConsumer = Box<dyn FnOnce(Metrics) + Send>;

pub(crate) enum Reply {
    Frame(ServerFrame),
    /// The answer to the request with this id, until it is sent.
    Page(u64, Option<CachedPage>),
}

pub(crate) enum Message {
    Socket(AcceptedSocket),
    /// Of the worker with this index.
    Replies(u8, Replies),
    /// The component appends its own metrics, and passes all to the consumer.
    Metrics(Metrics, MetricsConsumer),
    /// They are to run on the thread of these terminals.
    Components(Box<Components>),
}

pub(crate) struct Terminals {
    pub(crate) id: ShardId,
    pub(crate) mailbox: Arc<Mailbox<Message>>,
    pub(crate) endpoint: Endpoint,
    satellite: Arc<Satellite>,
    routes: Routes,
    deadlines: Deadlines,
    /// By worker. Each is created for its first event.
    channels: Vec<Option<Channel>>,
    /// Empty between turns.
    messages: Vec<Message>,
}

/// The end that [`Terminals`] have of their exchange with one worker.
struct Channel {
    inbox: Arc<Inbox>,
    sent_replies: Sender<Replies>,
    /// Empty between turns.
    events: Vec<Event>,
}

impl Channel {
    /// Also returns the worker's end.
    fn new(id: ShardId, mailbox: Arc<Mailbox<Message>>) -> (Self, Shard) {
        let (inbox, (reply_sender, sent_replies)) = (Arc::<Inbox>::default(), mpsc::channel());
        let channel = Self { inbox: inbox.clone(), sent_replies: reply_sender, events: Vec::new() };
        (channel, Shard { id, mailbox, inbox, sent_replies, unsent_replies: Vec::new() })
    }
}

impl Terminals {
    /// Also returns the end of the worker of `id`.
    fn new(id: ShardId, satellite: &Arc<Satellite>) -> (Self, Shard) {
        let mailbox = satellite.get_terminals_mailbox(id).clone();
        let (channel, shard) = Channel::new(id, mailbox.clone());
        let layout = satellite.cluster.get_worker_layout();
        let mut channels = Vec::from_iter((0..layout.worker_count).map(|_| None));
        channels[usize::from(id.worker_index)] = Some(channel);
        let terminals = Self {
            id,
            mailbox,
            endpoint: Endpoint::new(satellite.network.clone(), Service::Worker(id.worker_index)),
            satellite: satellite.clone(),
            routes: Routes::new(id.worker_index, layout, satellite.shared.cipher.clone()),
            deadlines: Deadlines::default(),
            channels,
            messages: Vec::new(),
        };
        (terminals, shard)
    }

    /// Returns when the first request is overdue.
    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        let inboxes = list_pending_inboxes(&self.channels);
        inboxes
            .filter_map(|(_, inbox)| inbox.poll_timeout())
            .chain(self.deadlines.poll_timeout())
            .min()
    }

    /// Passes the received events to their workers.
    pub(crate) fn forward_input(&mut self, is_worker_remote: bool) {
        let Self { id, mailbox, endpoint, satellite, routes, deadlines, channels, .. } = self;
        let now = LazyCell::new(read_monotonic_clock);
        for event in endpoint.drain_events() {
            routes.route_event(event, |worker, event| {
                let channel = channels[usize::from(worker)].get_or_insert_with(|| {
                    let (channel, shard) = Channel::new(*id, mailbox.clone());
                    let message = worker::Message::Shard(Box::new(shard));
                    satellite.start_worker(worker).send_message(message);
                    channel
                });
                deadlines.record_event(worker, &event, *now);
                channel.events.push(event);
            });
        }
        let is_check_due = routes.try_start_check(read_monotonic_clock);
        for (channel, worker) in channels.iter_mut().zip(0..) {
            let Some(Channel { inbox, events, .. }) = channel else { continue };
            if is_worker_remote
                && inbox.is_worker_late_but_serving.load(Relaxed)
                && !events.is_empty()
                && satellite.liveness.get_recent_progress(*now) != Progress::Hung
            {
                events.retain(|event| {
                    let Some((connection, mut answer)) = answer_probe(event) else { return true };
                    if routes.route_reply(worker, connection, &answer) {
                        endpoint.send_to_terminal(connection, &mut answer);
                    }
                    false
                });
            }
            if is_check_due || !events.is_empty() {
                inbox.push_events(*now, mem::take(events));
                satellite.start_worker(worker).request_turn();
            }
        }
    }

    pub(crate) fn release_memory(&mut self) {
        self.endpoint.release_memory();
        self.deadlines.release_memory();
    }

    pub(crate) fn refuse_overdue(&mut self) {
        let Self { endpoint, satellite, routes, deadlines, channels, .. } = self;
        for (worker, inbox) in list_pending_inboxes(channels) {
            let now = read_monotonic_clock();
            if inbox.poll_timeout().is_none_or(|timeout| now < timeout) {
                continue;
            }
            let is_starved = satellite.liveness.get_recent_progress(now) == Progress::Starved;
            inbox.refuse_overdue(now, is_starved, |id, frame| {
                let mut send_frame = |mut frame| {
                    if deadlines.record_reply(id, &frame) {
                        endpoint.send_to_terminal(id, &mut frame);
                    }
                };
                if !is_starved {
                    routes.route_refusal(worker, id, frame, send_frame);
                } else if routes.route_reply(worker, id, &frame) {
                    send_frame(frame);
                }
            });
            if is_starved {
                continue;
            }
            let send_frame = |id, mut frame| endpoint.send_to_terminal(id, &mut frame);
            let closures = routes.close_streams(worker, send_frame);
            if !closures.is_empty() {
                inbox.push_events(now, closures);
            }
        }
    }

    /// Writes the workers' replies. Those of other workers, and all if `is_worker_remote`, return to their
    /// worker's thread to be freed, so that its allocator cache can reuse their memory. Appends the
    /// components for this thread to `arrivals`.
    pub(crate) fn write_output(&mut self, is_worker_remote: bool, arrivals: &mut Vec<Components>) {
        let endpoint = &mut self.endpoint;
        let has_messages = self.mailbox.take_messages(&mut self.messages);
        for message in self.messages.drain(..) {
            match message {
                Message::Socket(socket) => endpoint.adopt_socket(socket),
                Message::Replies(worker, mut replies) => {
                    self.deadlines.record_turn(worker, read_monotonic_clock());
                    encode_replies(endpoint, &mut replies, |connection, frame| {
                        self.routes.route_reply(worker, connection, frame)
                            && self.deadlines.record_reply(connection, frame)
                    });
                    if (is_worker_remote || worker != self.id.worker_index)
                        && let Some(channel) = &self.channels[usize::from(worker)]
                    {
                        _ = channel.sent_replies.send(replies);
                    }
                }
                Message::Components(components) => arrivals.push(*components),
                Message::Metrics(metrics, consumer) => {
                    consumer([metrics, endpoint.list_metrics()].concat())
                }
            }
        }
        if self.deadlines.poll_timeout().is_some() {
            self.deadlines.answer_expired(read_monotonic_clock(), |connection, mut frame| {
                endpoint.send_to_terminal(connection, &mut frame)
            });
        }
        if has_messages || !endpoint.is_idle() {
            endpoint.flush_output();
        }
    }
}

/// Returns the answer of a worker that serves, if `event` is a ping or a probe.
fn answer_probe(event: &Event) -> Option<(ConnectionId, ServerFrame)> {
    let Event::TerminalFrame { connection, frame, .. } = event else { return None };
    match frame {
        ClientFrame::Ping => Some((*connection, ServerFrame::Pong)),
        ClientFrame::Probe { .. } => Some((*connection, ServerFrame::Serving)),
        _ => None,
    }
}

/// Passes each socket to the next shard of its worker, so that no handshake waits for a worker's turn.
#[derive(Default)]
pub(crate) struct SocketDistributor {
    /// By worker.
    socket_counts: FxHashMap<u8, usize>,
}

impl SocketDistributor {
    pub(crate) fn send_socket(
        &mut self,
        satellite: &Arc<Satellite>,
        worker_index: u8,
        socket: AcceptedSocket,
    ) {
        let socket_count = self.socket_counts.entry(worker_index).or_default();
        let id = ShardId { worker_index, index: *socket_count % SHARD_COUNT };
        satellite.get_terminals_mailbox(id).offer_messages([Message::Socket(socket)]);
        if *socket_count < SHARD_COUNT {
            satellite.start_worker(worker_index).send_message(worker::Message::StartTerminals(id));
        }
        *socket_count += 1;
    }
}

/// Returns each with the index of its worker.
fn list_pending_inboxes(channels: &[Option<Channel>]) -> impl Iterator<Item = (u8, &Inbox)> {
    let inboxes =
        (0..=u8::MAX).zip(channels).filter_map(|(worker, it)| Some((worker, &*it.as_ref()?.inbox)));
    inboxes.filter(|(_, inbox)| inbox.is_pending())
}

/// Each reply's cache misses overlap the encoding of the previous ones.
fn encode_replies(
    endpoint: &mut Endpoint,
    replies: &mut Replies,
    mut is_sent: impl FnMut(ConnectionId, &ServerFrame) -> bool,
) {
    const PREFETCH_DISTANCE: usize = 3;
    for index in 0..replies.len() + PREFETCH_DISTANCE {
        if let Some((connection, reply)) = replies.get(index) {
            endpoint.prefetch_connection(*connection);
            if let Reply::Page(_, Some(page)) = reply {
                page.prefetch_posts();
            }
        }
        match index.checked_sub(PREFETCH_DISTANCE).map(|it| &mut replies[it]) {
            Some((connection, Reply::Frame(frame))) if is_sent(*connection, frame) => {
                endpoint.send_to_terminal(*connection, frame)
            }
            Some((connection, Reply::Page(id, page))) => {
                let result = Ok(page.take().expect("a reply is sent once").into_response());
                endpoint
                    .send_to_terminal(*connection, &mut ServerFrame::Response { id: *id, result });
            }
            Some((_, Reply::Frame(_))) | None => {}
        }
    }
}

/// A worker's end of one [`Terminals`].
pub(crate) struct Shard {
    id: ShardId,
    mailbox: Arc<Mailbox<Message>>,
    inbox: Arc<Inbox>,
    sent_replies: Receiver<Replies>,
    unsent_replies: Replies,
}

/// A worker's end of all terminals that reach it. A connection id of the core includes an index of `shards`.
pub(crate) struct TerminalShards {
    worker_index: u8,
    /// The worker's own, each created for its first socket, and those of others that route events here.
    shards: Vec<Shard>,
    /// Empty between turns.
    events: Vec<Event>,
}

impl TerminalShards {
    pub(crate) fn new(worker_index: u8) -> Self {
        Self { worker_index, shards: Vec::new(), events: Vec::new() }
    }

    /// Adds the worker's own shard `id`, and returns its component.
    pub(crate) fn start_shard(&mut self, id: ShardId, satellite: &Arc<Satellite>) -> Terminals {
        let (terminals, shard) = Terminals::new(id, satellite);
        self.add_shard(shard);
        terminals
    }

    pub(crate) fn add_shard(&mut self, shard: Shard) {
        self.shards.push(shard);
    }

    pub(crate) fn release_memory(&mut self) {
        self.events.shrink_to_fit();
    }

    /// Passes what the shards have received to `handle_input`.
    pub(crate) fn take_input(&mut self, mut handle_input: impl FnMut(Input)) {
        for (index, shard) in self.shards.iter().enumerate().filter(|(_, it)| it.inbox.is_pending())
        {
            let to_core_id =
                |id: ConnectionId| zimra_core::ConnectionId(id.0 * MAX_SHARD_COUNT + index as u64);
            shard.inbox.take_events(read_monotonic_clock(), &mut self.events);
            for event in self.events.drain(..) {
                handle_input(match event {
                    Event::TerminalConnected {
                        connection, terminal, unacknowledged_bytes, ..
                    } => Input::ClientConnected {
                        connection: to_core_id(connection),
                        terminal,
                        unacknowledged_bytes: unacknowledged_bytes.0,
                    },
                    Event::TerminalFrame { connection, frame, queue_delay: age } => {
                        Input::ClientFrame { connection: to_core_id(connection), frame, age }
                    }
                    Event::TerminalClosed { connection } => {
                        Input::ClientClosed { connection: to_core_id(connection) }
                    }
                    Event::PeerFrame { .. } | Event::BackupNumber(_) | Event::AdminFrame { .. } => {
                        continue;
                    }
                });
            }
        }
    }

    /// Queues `reply` until [`Self::flush_replies`].
    pub(crate) fn send_reply(&mut self, connection: zimra_core::ConnectionId, reply: Reply) {
        let (id, index) =
            (connection.0 / MAX_SHARD_COUNT, (connection.0 % MAX_SHARD_COUNT) as usize);
        self.shards[index].unsent_replies.push((ConnectionId(id), reply));
    }

    /// Passes the replies of this turn to the shards.
    pub(crate) fn flush_replies(&mut self, is_late_but_serving: bool) {
        for Shard { inbox, .. } in &self.shards {
            // A store would take the cache line from the terminals' thread in every turn.
            if inbox.is_worker_late_but_serving.load(Relaxed) != is_late_but_serving {
                inbox.is_worker_late_but_serving.store(is_late_but_serving, Relaxed);
            }
        }
        for shard in self.shards.iter_mut().filter(|it| !it.unsent_replies.is_empty()) {
            let next_replies = Vec::with_capacity(shard.unsent_replies.len());
            let replies = mem::replace(&mut shard.unsent_replies, next_replies);
            shard.mailbox.send_message(Message::Replies(self.worker_index, replies));
            shard.sent_replies.try_iter().for_each(drop);
        }
    }

    /// Appends the metrics of the worker's own shards to `metrics`, and then calls `consumer` on any thread.
    pub(crate) fn collect_metrics(&self, metrics: Metrics, mut consumer: MetricsConsumer) {
        let own_shards = self.shards.iter().filter(|it| it.id.worker_index == self.worker_index);
        for mailbox in own_shards.map(|shard| shard.mailbox.clone()) {
            consumer = Box::new(move |it| mailbox.send_message(Message::Metrics(it, consumer)));
        }
        consumer(metrics);
    }
}
