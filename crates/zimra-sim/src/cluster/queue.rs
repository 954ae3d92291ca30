//! [`EventQueue`]: true time, and the events that are yet to happen.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::channel::oneshot;
use zimra_core::{ConnectionId, Input, Job};
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{SatelliteId, Timestamp, WorkerAddress};

pub(super) enum Event {
    Turn(WorkerAddress),
    PeerFrame { from: SatelliteId, to: WorkerAddress, frame: Bytes },
    ClientInput(WorkerAddress, Box<Input>),
    ServerFrame { from: SatelliteId, connection: ConnectionId, frame: Box<ServerFrame> },
    SyncFinished(SatelliteId),
    Job(WorkerAddress, Job),
    ConditionEnded(SatelliteId),
    Timer(oneshot::Sender<()>),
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
