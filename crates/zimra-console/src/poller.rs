//! [`Poller`]: the cluster's status and handoffs, fetched on demand and shared by all viewers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use serde::Serialize;
use tokio::task::JoinSet;
use zimra_admin::{AdminClient, ClusterStatus, serialize_cell};
use zimra_protocol::admin::{AdminRequest, AdminResponse, LeaseEvent, TimedLeaseEvent};
use zimra_protocol::{CellId, LeaseNumber, SatelliteId, Timestamp};

use crate::ring::{Ring, Tail};

/// How far back the map shows handoffs and requests.
pub(crate) const HISTORY_LENGTH: Duration = Duration::from_secs(120);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// The interval after a poll, as a multiple of that poll's duration. It bounds the load on a large
/// cluster.
const POLL_INTERVAL_FACTOR: u32 = 4;
const LEASE_EVENTS_TIMEOUT: Duration = Duration::from_secs(1);

/// A satellite's own report that it acquired the lease of a cell.
#[derive(Clone, Serialize)]
pub(crate) struct Handoff {
    #[serde(serialize_with = "serialize_cell")]
    cell: CellId,
    time_us: Timestamp,
    owner: SatelliteId,
    lease_number: LeaseNumber,
    /// The number of the lease before it. Failed elections use the numbers between.
    previous_number: LeaseNumber,
    /// Whether the lease came by transfer, not by an election.
    is_planned: bool,
}

pub(crate) struct Poller {
    admin: AdminClient,
    /// The last status and its expiry.
    cache: Option<(Arc<ClusterStatus>, Instant)>,
    /// The time of each satellite's last fetched event.
    event_times: BTreeMap<SatelliteId, Timestamp>,
    handoffs: Ring<Handoff, 32_768>,
}

impl Poller {
    pub(crate) fn new(admin: AdminClient) -> Self {
        Self { admin, cache: None, event_times: BTreeMap::new(), handoffs: Ring::default() }
    }

    /// Returns the status and its expiry, after polling the satellites if the last one has expired.
    pub(crate) async fn get_status(&mut self) -> (Arc<ClusterStatus>, Instant) {
        let start = Instant::now();
        if let Some(cached) = self.cache.as_ref().filter(|(_, expiry)| start < *expiry) {
            return cached.clone();
        }
        let status = self.admin.get_cluster_status().await;
        // Events are fetched second, so that they include every lease that the status shows.
        self.fetch_handoffs(&status).await;
        let interval =
            (start.elapsed() * POLL_INTERVAL_FACTOR).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        self.cache.insert((Arc::new(status), Instant::now() + interval)).clone()
    }

    pub(crate) fn read_handoffs(&self, position: u64) -> Tail<Handoff> {
        self.handoffs.read_tail(position)
    }

    /// Changes no state before its last await, so a viewer that disconnects loses no event.
    async fn fetch_handoffs(&mut self, status: &ClusterStatus) {
        let horizon = Timestamp::from(SystemTime::now()) - HISTORY_LENGTH;
        let reachable = status.satellites.iter().filter(|satellite| satellite.error.is_none());
        let requests = reachable.map(|satellite| {
            let (admin, id) = (self.admin.clone(), satellite.id);
            let since = self.event_times.get(&id).map_or(horizon, |time| horizon.max(*time));
            let request = AdminRequest::ListLeaseEvents { since };
            async move { (id, admin.send_request(id, request, LEASE_EVENTS_TIMEOUT).await) }
        });
        let requests = JoinSet::from_iter(requests);
        let mut handoffs = Vec::new();
        for (owner, result) in requests.join_all().await {
            let Ok(AdminResponse::LeaseEvents(events)) = result else { continue };
            for TimedLeaseEvent { time: time_us, event, .. } in events {
                self.event_times.insert(owner, time_us);
                if let LeaseEvent::Acquired {
                    cell,
                    lease_number,
                    previous_number,
                    by_transfer: is_planned,
                } = event
                {
                    handoffs.push(Handoff {
                        cell,
                        time_us,
                        owner,
                        lease_number,
                        previous_number,
                        is_planned,
                    });
                }
            }
        }
        handoffs.sort_by_key(|handoff| handoff.time_us);
        handoffs.into_iter().for_each(|handoff| self.handoffs.append_item(handoff));
    }
}
