//! [`Terminals`]: a share of one worker's connections to terminals, and the worker's end of them.
//!
//! A cell cannot use more than one worker, and sockets and TLS cost as much as the core. So they are
//! components of their own, which a busy worker's thread moves to further threads.
//!
//! The connections of a divided zone also reach the other workers, by their [`Routes`].
//!
//! The component never waits for a worker. It refuses the requests that a blocked worker has not
//! taken, so that they are answered in time and its inbox stays bounded.

mod inbox;
mod routes;

use std::mem;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use zimra_core::{CachedPage, Input};
use zimra_protocol::MonotonicTime;
use zimra_protocol::api::ServerFrame;
use zimra_transport::{
    AcceptedSocket, ConnectionId, Endpoint, Event, Service, read_monotonic_clock,
};

use self::inbox::Inbox;
use self::routes::Routes;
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
            channels,
            messages: Vec::new(),
        };
        (terminals, shard)
    }

    /// Returns when the oldest request that its worker has not taken is overdue.
    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        list_pending_inboxes(&self.channels).filter_map(|(_, inbox)| inbox.poll_timeout()).min()
    }

    /// Passes the received events to their workers.
    pub(crate) fn forward_input(&mut self) {
        let Self { id, mailbox, endpoint, satellite, routes, channels, .. } = self;
        for event in endpoint.drain_events() {
            routes.route_event(event, |worker, event| {
                let channel = channels[usize::from(worker)].get_or_insert_with(|| {
                    let (channel, shard) = Channel::new(*id, mailbox.clone());
                    let message = worker::Message::Shard(Box::new(shard));
                    satellite.start_worker(worker).send_message(message);
                    channel
                });
                channel.events.push(event);
            });
        }
        let is_check_due = routes.try_start_check(read_monotonic_clock);
        for (channel, worker) in channels.iter_mut().zip(0..) {
            if let Some(channel) =
                channel.as_mut().filter(|it| is_check_due || !it.events.is_empty())
            {
                channel.inbox.push_events(read_monotonic_clock(), mem::take(&mut channel.events));
                satellite.start_worker(worker).request_turn();
            }
        }
    }

    pub(crate) fn release_memory(&mut self) {
        self.endpoint.release_memory();
    }

    pub(crate) fn refuse_overdue(&mut self) {
        for (worker, inbox) in list_pending_inboxes(&self.channels) {
            let now = read_monotonic_clock();
            if inbox.poll_timeout().is_none_or(|timeout| now < timeout) {
                continue;
            }
            inbox.refuse_overdue(now, |id, frame| {
                self.routes.route_refusal(worker, id, frame, |mut frame| {
                    self.endpoint.send_to_terminal(id, &mut frame)
                })
            });
            let send_frame = |id, mut frame| self.endpoint.send_to_terminal(id, &mut frame);
            let closures = self.routes.close_streams(worker, send_frame);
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
        if !self.mailbox.take_messages(&mut self.messages) && endpoint.is_idle() {
            return;
        }
        for message in self.messages.drain(..) {
            match message {
                Message::Socket(socket) => endpoint.adopt_socket(socket),
                Message::Replies(worker, mut replies) => {
                    encode_replies(endpoint, &mut replies, |connection, frame| {
                        self.routes.route_reply(worker, connection, frame)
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
        endpoint.flush_output();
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
    socket_count: usize,
    /// Empty between turns.
    events: Vec<Event>,
}

impl TerminalShards {
    pub(crate) fn new(worker_index: u8) -> Self {
        Self { worker_index, shards: Vec::new(), socket_count: 0, events: Vec::new() }
    }

    /// Passes `socket` to the worker's next shard. Returns that shard's component if it is new.
    pub(crate) fn adopt_socket(
        &mut self,
        socket: AcceptedSocket,
        satellite: &Arc<Satellite>,
    ) -> Option<Terminals> {
        let id =
            ShardId { worker_index: self.worker_index, index: self.socket_count % SHARD_COUNT };
        let terminals = (self.socket_count < SHARD_COUNT).then(|| {
            let (terminals, shard) = Terminals::new(id, satellite);
            self.add_shard(shard);
            terminals
        });
        self.socket_count += 1;
        satellite.get_terminals_mailbox(id).offer_messages([Message::Socket(socket)]);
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
    pub(crate) fn flush_replies(&mut self) {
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
