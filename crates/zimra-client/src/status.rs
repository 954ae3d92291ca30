//! What a client reports about itself.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::api::Flow;
use zimra_protocol::{ErrorCode, SatelliteId, SessionId, Timestamp};

const MAX_RETAINED_CHANGES: usize = 1024;
const MAX_FLOW_COUNT: usize = 50_000;

/// Counters since a client was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Transmissions of a request after its first, including hedges.
    pub retry_count: u64,
    /// Attempts started on another satellite while an earlier one was unanswered.
    pub hedge_count: u64,
    /// Connections established.
    pub connection_count: u64,
    /// Changes of satellite, for any cause.
    pub satellite_change_count: u64,
    /// Changes of satellite whose cause is [`ChangeCause::Failover`].
    pub failover_count: u64,
}

/// The retries of one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RetryTrace {
    /// Transmissions after the first, including hedges.
    pub retry_count: u32,
    /// The retry signals that satellites sent.
    pub signal_count: u32,
    /// The code of the first retry signal, and how long after the request's start it arrived.
    pub first_signal: Option<(ErrorCode, Duration)>,
    /// The attempt that brought the result, or else the last one that was sent.
    pub attempt: Option<AttemptTrace>,
}

/// One attempt of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AttemptTrace {
    /// The satellite that it was sent to.
    pub satellite: SatelliteId,
    /// The time from the request's start until it was sent.
    pub delay_ms: u32,
    /// The satellite's account of its time, if that was long.
    pub timing: Option<zimra_protocol::api::RequestTiming>,
}

/// A change of the satellite that receives a client's new requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SatelliteChange {
    /// The wall time of the change.
    pub time: Timestamp,
    /// The previous satellite.
    pub from: SatelliteId,
    /// The new satellite.
    pub to: SatelliteId,
    /// Why the client changed.
    pub cause: ChangeCause,
}

/// Why a client changed its satellite.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeCause {
    /// A tenure started, or the scheduled owner recovered.
    Schedule,
    /// The scheduled owner is suspected of having failed.
    Failover,
}

/// Written by a client's task and read by its handles. A request that succeeds on its first attempt
/// locks it only while the link is full.
#[derive(Clone, Debug, Default)]
pub struct SharedStatus(Arc<Mutex<Status>>);

impl SharedStatus {
    /// Returns the client's counters.
    pub fn get_statistics(&self) -> Statistics {
        self.lock().statistics
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, Status> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Status {
    pub(crate) statistics: Statistics,
    pub(crate) changes: VecDeque<SatelliteChange>,
    pub(crate) is_connected: bool,
    /// Of the uplink and the downlink, unless the satellite has no scheduler.
    pub(crate) windows: Option<[u32; 2]>,
    /// Of the sessions that have competed for the link.
    pub(crate) flows: FxHashMap<SessionId, Flow>,
    pub(crate) connection_error: Option<String>,
}

impl Status {
    pub(crate) fn record_flow(&mut self, session_id: SessionId, flow: Flow) {
        if self.flows.len() == MAX_FLOW_COUNT {
            self.flows.clear();
        }
        self.flows.insert(session_id, flow);
    }

    pub(crate) fn record_change(&mut self, change: SatelliteChange) {
        self.statistics.satellite_change_count += 1;
        self.statistics.failover_count += u64::from(change.cause == ChangeCause::Failover);
        if self.changes.len() == MAX_RETAINED_CHANGES {
            self.changes.pop_front();
        }
        self.changes.push_back(change);
    }
}
