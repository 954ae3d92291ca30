//! [`EventQueue`]: true time, and the events that are yet to happen.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use zimra_core::{ConnectionId, Input, Job};
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::{CellId, Priority, SatelliteId, Timestamp, WorkerAddress};

use super::host::ThreadId;
use super::turn::TurnOutputs;

pub(super) enum Event {
    Turn(WorkerAddress),
    PeerFrame {
        from: SatelliteId,
        to: WorkerAddress,
        priority: Priority,
        frame: Bytes,
    },
    ProbeReturned {
        from: WorkerAddress,
        to: SatelliteId,
    },
    ClientInput(WorkerAddress, Box<Input>),
    ServerFrame {
        from: SatelliteId,
        connection: ConnectionId,
        frame: Box<ServerFrame>,
    },
    SyncFinished(SatelliteId),
    Job(WorkerAddress, Job),
    ConditionEnded(SatelliteId),
    Timer(oneshot::Sender<()>),
    /// A thread gets work of this cost, whose end causes the inner event.
    Work(ThreadId, Duration, Box<Event>),
    /// A thread has reached the end of its work or of its time slice.
    ThreadRan(ThreadId),
    TurnStarted(WorkerAddress),
    TurnFinished(WorkerAddress, Box<TurnOutputs>),
    HandshakeFinished(WorkerAddress, ConnectionId),
    /// A frame of a terminal in a cell. `None` is the end of the connection.
    TerminalFrame(WorkerAddress, CellId, ConnectionId, Option<Box<ClientFrame>>),
}

/// Events with equal times happen in the order in which they were scheduled.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EventKey {
    pub(super) time: Timestamp,
    sequence: u64,
}

pub(super) struct EventQueue {
    pub(super) now: Timestamp,
    last_sequence: u64,
    events: BTreeMap<EventKey, Event>,
}

impl EventQueue {
    pub(super) fn new(now: Timestamp) -> Self {
        Self { now, last_sequence: 0, events: BTreeMap::new() }
    }

    pub(super) fn schedule_event(&mut self, time: Timestamp, event: Event) -> EventKey {
        self.last_sequence += 1;
        let key = EventKey { time: time.max(self.now), sequence: self.last_sequence };
        self.events.insert(key, event);
        key
    }

    pub(super) fn cancel_event(&mut self, key: EventKey) {
        self.events.remove(&key);
    }

    pub(super) fn cancel_events(&mut self, mut predicate: impl FnMut(&Event) -> bool) {
        self.events.retain(|_, event| !predicate(event));
    }

    /// Advances the time to the next event, and returns that event.
    pub(super) fn pop_event(&mut self) -> Option<Event> {
        let (key, event) = self.events.pop_first()?;
        self.now = key.time;
        Some(event)
    }
}
