//! [`Terminals`]: a share of one worker's connections to terminals, and the worker's end of them.
//!
//! A cell cannot use more than one worker, and sockets and TLS cost as much as the core. So they are
//! components of their own, which a busy worker's thread moves to further threads.
//!
//! The component never waits for its worker. It refuses the requests that a blocked worker has not
//! taken, so that they are answered in time and its inbox stays bounded.

mod inbox;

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
use crate::mailbox::Mailbox;
use crate::runner::Components;
use crate::satellite::Satellite;
use crate::worker;

/// For each worker. One thread would saturate before the worker does.
pub(crate) const SHARD_COUNT: usize = 2;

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
    Replies(Replies),
    /// The component appends its own metrics, and passes all to the consumer.
    Metrics(Metrics, MetricsConsumer),
    /// They are to run on the thread of these terminals.
    Components(Box<Components>),
}

pub(crate) struct Terminals {
    pub(crate) id: ShardId,
    pub(crate) mailbox: Arc<Mailbox<Message>>,
    pub(crate) endpoint: Endpoint,
    worker_mailbox: Arc<Mailbox<worker::Message>>,
    inbox: Arc<Inbox>,
    sent_replies: Sender<Replies>,
    /// Empty between turns.
    messages: Vec<Message>,
}

impl Terminals {
    /// Returns when the oldest request that the worker has not taken is overdue.
    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.inbox.poll_timeout()
    }

    /// Passes the received events to the worker.
    pub(crate) fn forward_input(&mut self) {
        let events = Vec::from_iter(self.endpoint.drain_events());
        if !events.is_empty() {
            self.inbox.push_events(read_monotonic_clock(), events);
            self.worker_mailbox.request_turn();
        }
    }

    pub(crate) fn release_memory(&mut self) {
        self.endpoint.release_memory();
    }

    pub(crate) fn refuse_overdue(&mut self) {
        self.inbox.refuse_overdue(read_monotonic_clock(), |id, mut frame| {
            self.endpoint.send_to_terminal(id, &mut frame)
        });
    }

    /// Writes the worker's replies. If `is_worker_remote`, they return to the worker's thread to be
    /// freed, so that its allocator cache can reuse their memory. Appends the components for this
    /// thread to `arrivals`.
    pub(crate) fn write_output(&mut self, is_worker_remote: bool, arrivals: &mut Vec<Components>) {
        let endpoint = &mut self.endpoint;
        if !self.mailbox.take_messages(&mut self.messages) && endpoint.is_idle() {
            return;
        }
        for message in self.messages.drain(..) {
            match message {
                Message::Socket(socket) => endpoint.adopt_socket(socket),
                Message::Replies(mut replies) => {
                    encode_replies(endpoint, &mut replies);
                    if is_worker_remote {
                        _ = self.sent_replies.send(replies);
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

/// Each reply's cache misses overlap the encoding of the previous ones.
fn encode_replies(endpoint: &mut Endpoint, replies: &mut Replies) {
    const PREFETCH_DISTANCE: usize = 3;
    for index in 0..replies.len() + PREFETCH_DISTANCE {
        if let Some((connection, reply)) = replies.get(index) {
            endpoint.prefetch_connection(*connection);
            if let Reply::Page(_, Some(page)) = reply {
                page.prefetch_posts();
            }
        }
        match index.checked_sub(PREFETCH_DISTANCE).map(|it| &mut replies[it]) {
            Some((connection, Reply::Frame(frame))) => {
                endpoint.send_to_terminal(*connection, frame)
            }
            Some((connection, Reply::Page(id, page))) => {
                let result = Ok(page.take().expect("a reply is sent once").into_response());
                endpoint
                    .send_to_terminal(*connection, &mut ServerFrame::Response { id: *id, result });
            }
            None => {}
        }
    }
}

/// The worker's end of one [`Terminals`].
struct Shard {
    mailbox: Arc<Mailbox<Message>>,
    inbox: Arc<Inbox>,
    sent_replies: Receiver<Replies>,
    unsent_replies: Replies,
}

/// The worker's end of all its terminals. A connection id of the core includes its shard's index.
#[derive(Default)]
pub(crate) struct TerminalShards {
    /// Each is created for its first socket.
    shards: Vec<Shard>,
    socket_count: usize,
    /// Empty between turns.
    events: Vec<Event>,
}

impl TerminalShards {
    /// Passes `socket` to the next shard. Returns that shard's component if it is new.
    pub(crate) fn adopt_socket(
        &mut self,
        socket: AcceptedSocket,
        satellite: &Satellite,
        worker_index: u8,
        worker_mailbox: &Arc<Mailbox<worker::Message>>,
    ) -> Option<Terminals> {
        let (index, mut terminals) = (self.socket_count % SHARD_COUNT, None);
        if index == self.shards.len() {
            let id = ShardId { worker_index, index };
            let (reply_sender, sent_replies) = mpsc::channel();
            let Terminals { mailbox, inbox, .. } = terminals.insert(Terminals {
                id,
                mailbox: satellite.get_terminals_mailbox(id).clone(),
                endpoint: Endpoint::new(satellite.network.clone(), Service::Worker(worker_index)),
                worker_mailbox: worker_mailbox.clone(),
                inbox: Arc::default(),
                sent_replies: reply_sender,
                messages: Vec::new(),
            });
            let (mailbox, inbox) = (mailbox.clone(), inbox.clone());
            self.shards.push(Shard { mailbox, inbox, sent_replies, unsent_replies: Vec::new() });
        }
        self.socket_count += 1;
        self.shards[index].mailbox.offer_messages([Message::Socket(socket)]);
        terminals
    }

    pub(crate) fn release_memory(&mut self) {
        self.events.shrink_to_fit();
    }

    /// Passes what the shards have received to `handle_input`.
    pub(crate) fn take_input(&mut self, mut handle_input: impl FnMut(Input)) {
        for (index, shard) in self.shards.iter().enumerate().filter(|(_, it)| it.inbox.is_pending())
        {
            let to_core_id = |id: ConnectionId| {
                zimra_core::ConnectionId(id.0 * SHARD_COUNT as u64 + index as u64)
            };
            shard.inbox.take_events(read_monotonic_clock(), &mut self.events);
            for event in self.events.drain(..) {
                handle_input(match event {
                    Event::TerminalConnected { connection, terminal } => {
                        Input::ClientConnected { connection: to_core_id(connection), terminal }
                    }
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
        let (id, index) = (connection.0 / SHARD_COUNT as u64, connection.0 as usize % SHARD_COUNT);
        self.shards[index].unsent_replies.push((ConnectionId(id), reply));
    }

    /// Passes the replies of this turn to the shards.
    pub(crate) fn flush_replies(&mut self) {
        for shard in self.shards.iter_mut().filter(|it| !it.unsent_replies.is_empty()) {
            let next_replies = Vec::with_capacity(shard.unsent_replies.len());
            let replies = mem::replace(&mut shard.unsent_replies, next_replies);
            shard.mailbox.send_message(Message::Replies(replies));
            shard.sent_replies.try_iter().for_each(drop);
        }
    }

    /// Appends the metrics of each shard to `metrics`, and then calls `consumer` on any thread.
    pub(crate) fn collect_metrics(&self, metrics: Metrics, mut consumer: MetricsConsumer) {
        for mailbox in self.shards.iter().map(|shard| shard.mailbox.clone()) {
            consumer = Box::new(move |it| mailbox.send_message(Message::Metrics(it, consumer)));
        }
        consumer(metrics);
    }
}
