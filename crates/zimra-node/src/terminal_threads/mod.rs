//! [`TerminalThreads`]: the threads that serve the terminals of a busy worker.
//!
//! A cell cannot use more than one worker, and sockets and TLS cost as much as the core. So a busy
//! worker moves each connection that it reads to one of these threads, until that connection closes.
//! A connection's frames stay in order, because it travels through the same mailbox as its replies.
//!
//! A thread never waits for the worker. It refuses the requests that a blocked worker has not taken,
//! so that they are answered in time and its inbox stays bounded.

mod inbox;
mod read_load;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use anyhow::{Context, Result};
use zimra_protocol::api::ServerFrame;
use zimra_transport::{ConnectionId, DetachedTerminal, Endpoint, Event, read_monotonic_clock};

use self::inbox::Inbox;
use self::read_load::ReadLoad;
use crate::event_loop::{EventLoop, Mailbox};
use crate::satellite::Satellite;

/// One thread would saturate before the worker does.
const THREAD_COUNT: u64 = 2;
/// A handshake costs about as much as this many reads. So the connections that a large cell opens
/// ahead of its handoff move before their requests arrive.
const READS_PER_HANDSHAKE: usize = 40;

type WorkerMailbox = Mailbox<crate::worker::Message>;
type Replies = Vec<(ConnectionId, ServerFrame)>;
type Metrics = Vec<(&'static str, u64)>;
type MetricsConsumer = Box<dyn FnOnce(Metrics) + Send>;

enum Message {
    Terminal(DetachedTerminal),
    Replies(Replies),
    /// The thread appends its own metrics, and passes all to the consumer.
    Metrics(Metrics, MetricsConsumer),
}

/// The worker's end of one thread.
struct Handle {
    mailbox: Arc<Mailbox<Message>>,
    inbox: Arc<Inbox>,
    /// The worker frees its replies, so that its allocator cache can reuse their memory.
    sent_replies: Receiver<Replies>,
    unsent_replies: Replies,
}

pub(crate) struct TerminalThreads {
    satellite: Arc<Satellite>,
    worker_index: u8,
    worker_mailbox: Arc<WorkerMailbox>,
    /// Empty until the worker is first busy.
    handles: Vec<Handle>,
    load: ReadLoad,
    /// The connections that were read in this turn, by any thread.
    read_connections: Vec<ConnectionId>,
    moved_connection_count: u64,
}

impl TerminalThreads {
    pub(crate) fn new(
        satellite: Arc<Satellite>,
        worker_index: u8,
        worker_mailbox: Arc<WorkerMailbox>,
    ) -> Self {
        Self {
            satellite,
            worker_index,
            worker_mailbox,
            handles: Vec::new(),
            load: ReadLoad::default(),
            read_connections: Vec::new(),
            moved_connection_count: 0,
        }
    }

    /// Fills the empty `events` from the worker's own `endpoint` and from the threads.
    pub(crate) fn receive_events(&mut self, endpoint: &mut Endpoint, events: &mut Vec<Event>) {
        events.extend(endpoint.drain_events());
        for handle in &self.handles {
            handle.inbox.take_events(read_monotonic_clock(), events);
        }
        self.move_connections_if_busy(endpoint, events);
    }

    fn move_connections_if_busy(&mut self, endpoint: &mut Endpoint, events: &[Event]) {
        self.read_connections.clear();
        let mut read_count = 0;
        for event in events {
            let (id, weight) = match *event {
                Event::TerminalFrame { connection, .. } => (connection, 1),
                Event::TerminalConnected { connection, .. } => (connection, READS_PER_HANDSHAKE),
                _ => continue,
            };
            if self.read_connections.last() != Some(&id) {
                self.read_connections.push(id);
                read_count += weight;
            }
        }
        if read_count == 0 || !self.load.record_reads(read_count, read_monotonic_clock()) {
            return;
        }
        if self.handles.is_empty() && self.start_threads().is_err() {
            // The process is out of file descriptors, so the worker keeps its connections.
            return;
        }
        for &id in &self.read_connections {
            if let Some(terminal) = endpoint.detach_terminal(id) {
                self.handles[select_thread(id)].mailbox.send_message(Message::Terminal(terminal));
                self.moved_connection_count += 1;
            }
        }
    }

    /// Starts all threads or none.
    fn start_threads(&mut self) -> io::Result<()> {
        let create_event_loop =
            |_| self.satellite.create_event_loop(self.worker_index, Arc::default());
        let event_loops =
            (0..THREAD_COUNT).map(create_event_loop).collect::<io::Result<Vec<_>>>()?;
        for event_loop in event_loops {
            let inbox = Arc::<Inbox>::default();
            let thread_inbox = inbox.clone();
            let (reply_sender, sent_replies) = mpsc::channel();
            let (mailbox, worker) = (event_loop.mailbox.clone(), self.worker_mailbox.clone());
            let body = move || serve_terminals(event_loop, &worker, &thread_inbox, &reply_sender);
            self.satellite.threads.spawn_thread(&format!("terminals-{}", self.worker_index), body);
            self.handles.push(Handle { mailbox, inbox, sent_replies, unsent_replies: Vec::new() });
        }
        Ok(())
    }

    /// Queues `frame` in the worker's own `endpoint`, or for the thread that has the connection `id`.
    pub(crate) fn send_frame(
        &mut self,
        endpoint: &mut Endpoint,
        id: ConnectionId,
        mut frame: ServerFrame,
    ) {
        match self.handles.get_mut(select_thread(id)) {
            Some(handle) if !endpoint.has_connection(id) => handle.unsent_replies.push((id, frame)),
            _ => endpoint.send_to_terminal(id, &mut frame),
        }
    }

    /// Passes the replies of this turn to the threads.
    pub(crate) fn flush_replies(&mut self) {
        for handle in &mut self.handles {
            if !handle.unsent_replies.is_empty() {
                let replies = handle.unsent_replies.drain(..).collect();
                handle.mailbox.send_message(Message::Replies(replies));
            }
            handle.sent_replies.try_iter().for_each(drop);
        }
    }

    /// Appends the metrics of each thread to `metrics`, and then calls `consumer` on any thread.
    pub(crate) fn collect_metrics(&self, metrics: Metrics, mut consumer: MetricsConsumer) {
        for mailbox in self.handles.iter().map(|handle| handle.mailbox.clone()) {
            consumer = Box::new(move |it| mailbox.send_message(Message::Metrics(it, consumer)));
        }
        consumer(metrics);
    }

    pub(crate) fn count_moved_connections(&self) -> u64 {
        self.moved_connection_count
    }
}

fn select_thread(id: ConnectionId) -> usize {
    (id.0 % THREAD_COUNT) as usize
}

fn serve_terminals(
    mut event_loop: EventLoop<Message>,
    worker_mailbox: &WorkerMailbox,
    inbox: &Inbox,
    sent_replies: &Sender<Replies>,
) -> Result<Infallible> {
    let mut messages = Vec::new();
    loop {
        event_loop
            .wait_for_input(inbox.poll_timeout(), &mut messages)
            .context("cannot wait for input")?;
        let endpoint = &mut event_loop.endpoint;
        let events = Vec::from_iter(endpoint.drain_events());
        if !events.is_empty() {
            inbox.push_events(read_monotonic_clock(), events);
            worker_mailbox.request_turn();
        }
        inbox.refuse_overdue(read_monotonic_clock(), |id, mut it| {
            endpoint.send_to_terminal(id, &mut it)
        });
        for message in messages.drain(..) {
            match message {
                Message::Terminal(terminal) => endpoint.attach_terminal(terminal),
                Message::Replies(mut replies) => {
                    replies.iter_mut().for_each(|(id, it)| endpoint.send_to_terminal(*id, it));
                    sent_replies.send(replies)?;
                }
                Message::Metrics(metrics, consumer) => {
                    consumer([metrics, endpoint.list_metrics()].concat())
                }
            }
        }
        endpoint.flush_output();
    }
}
