//! [`HealthTable`]: all that a worker knows about other satellites, from their frames, replies,
//! reports and link checks. It has at most one entry for each slot. Only the state of the heartbeat
//! protocol, on which leases rely, is in the replication engine.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::timing::{FAILOVER_TIMEOUT, MAX_FAILURE_TIMEOUT};
use zimra_protocol::{MonotonicTime, SatelliteId, SlotTable, WorkerAddress};
use zimra_replication::{Availability, Health};

/// How long a satellite that did not answer is tried last, unless it replies or returns a later
/// attempt. Other frames also come from one that receives nothing.
const UNRESPONSIVE_DURATION: Duration = FAILOVER_TIMEOUT.saturating_mul(2);
/// How long a satellite that is giving its leases away is tried last. The other voters forward calls.
const IMPAIRED_DURATION: Duration = UNRESPONSIVE_DURATION.saturating_mul(3);
/// A satellite that sent a frame within this time is a recent peer.
const RECENT_PEER_DURATION: Duration = Duration::from_secs(5);
/// The time between two queries of a satellite on which a placement depends.
const QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// How long the result of a query counts, unless it is repeated.
const QUERY_RETENTION: Duration = QUERY_INTERVAL.saturating_mul(3);

/// The queries of all searches to one satellite.
#[derive(Clone, Copy)]
struct Query {
    sent_at: MonotonicTime,
    /// When the oldest one without a report times out.
    expires_at: Option<MonotonicTime>,
    /// What the last report said.
    availability: Option<Availability>,
}

#[derive(Default)]
struct Peer {
    query: Option<Query>,
    last_frame_at: Option<MonotonicTime>,
    last_reply_at: Option<MonotonicTime>,
    unresponsive_until: MonotonicTime,
    impaired_until: MonotonicTime,
    /// When the last report arrived, if it said that this peer accepts replicas.
    accepted_at: Option<MonotonicTime>,
    /// When this peer may next be sent the list of recent peers.
    next_peer_list_at: MonotonicTime,
    /// The last report of a holder or follower, and when it arrived.
    health: Option<(Health, MonotonicTime)>,
    next_link_check_at: MonotonicTime,
    /// When the newest link probe that this peer has answered was sent.
    answered_link_probe_at: Option<MonotonicTime>,
    /// The same for its pings on the direct path.
    answered_ping_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct HealthTable {
    by_satellite: FxHashMap<SatelliteId, Peer>,
    /// The few peers whose `health` may be current.
    reporters: FxHashSet<SatelliteId>,
    /// Until when each worker that did not answer is tried last. Its satellite may answer on others.
    unresponsive_workers: FxHashMap<WorkerAddress, MonotonicTime>,
    pub(crate) slots: Arc<SlotTable>,
}

impl HealthTable {
    /// Returns false if `satellite` is retired or impaired, and for a while after a timeout unless it
    /// has replied since.
    pub(crate) fn is_responsive(&self, now: MonotonicTime, satellite: SatelliteId) -> bool {
        let peer = self.by_satellite.get(&satellite);
        peer.is_none_or(|peer| peer.unresponsive_until.max(peer.impaired_until) <= now)
            && !self.slots.is_retired(satellite)
    }

    /// Returns whether `satellite` has reported, at `time` or later, that it accepts replicas.
    pub(crate) fn has_accepted_since(&self, satellite: SatelliteId, time: MonotonicTime) -> bool {
        self.by_satellite.get(&satellite).is_some_and(|peer| peer.accepted_at >= Some(time))
    }

    fn find_query(&self, now: MonotonicTime, satellite: SatelliteId) -> Option<Query> {
        let query = self.by_satellite.get(&satellite)?.query?;
        (now < query.sent_at + QUERY_RETENTION).then_some(query)
    }

    /// Returns what the recent queries of `satellite` show, if one was answered or has timed out.
    pub(crate) fn get_availability(
        &self,
        now: MonotonicTime,
        satellite: SatelliteId,
    ) -> Option<Availability> {
        let query = self.find_query(now, satellite)?;
        let has_timed_out = query.expires_at.is_some_and(|time| time <= now);
        if has_timed_out { Some(Availability::Failed) } else { query.availability }
    }

    /// Returns whether `satellite` has left a recent query unanswered for `duration`, or beyond its timeout.
    pub(crate) fn is_query_overdue(
        &self,
        now: MonotonicTime,
        satellite: SatelliteId,
        duration: Duration,
    ) -> bool {
        self.find_query(now, satellite).is_some_and(|query| {
            query.expires_at.is_some_and(|time| time.min(query.sent_at + duration) <= now)
        })
    }

    pub(crate) fn is_query_due(&self, now: MonotonicTime, satellite: SatelliteId) -> bool {
        self.find_query(now, satellite).is_none_or(|query| query.sent_at + QUERY_INTERVAL <= now)
    }

    /// Returns the time after `now` at which the query of `satellite` times out or must be repeated.
    pub(crate) fn get_query_deadline(
        &self,
        now: MonotonicTime,
        satellite: SatelliteId,
    ) -> MonotonicTime {
        let times = self
            .find_query(now, satellite)
            .into_iter()
            .flat_map(|query| query.expires_at.into_iter().chain([query.sent_at + QUERY_INTERVAL]));
        times.filter(|time| *time > now).fold(now + QUERY_INTERVAL, Ord::min)
    }

    pub(crate) fn record_query(
        &mut self,
        now: MonotonicTime,
        satellite: SatelliteId,
        timeout: Duration,
    ) {
        let previous = self.find_query(now, satellite);
        self.by_satellite.entry(satellite).or_default().query = Some(Query {
            sent_at: now,
            expires_at: previous.and_then(|it| it.expires_at).or(Some(now + timeout)),
            availability: previous.and_then(|it| it.availability),
        });
    }

    /// Returns whether the report changes whether a placement would name `from`.
    pub(crate) fn record_report(
        &mut self,
        now: MonotonicTime,
        from: SatelliteId,
        is_accepting_replicas: bool,
    ) -> bool {
        let previous = self.get_availability(now, from).unwrap_or(Availability::Accepting);
        let availability =
            if is_accepting_replicas { Availability::Accepting } else { Availability::Declining };
        let peer = self.by_satellite.entry(from).or_default();
        peer.accepted_at = is_accepting_replicas.then_some(now);
        peer.unresponsive_until = MonotonicTime::default();
        if let Some(query) = &mut peer.query {
            (query.expires_at, query.availability) = (None, Some(availability));
        }
        availability != previous
    }

    /// Returns whether `satellite` has sent no frame for `duration`.
    pub(crate) fn is_silent(
        &self,
        now: MonotonicTime,
        satellite: SatelliteId,
        duration: Duration,
    ) -> bool {
        let last_frame_at = self.by_satellite.get(&satellite).and_then(|peer| peer.last_frame_at);
        last_frame_at.is_none_or(|time| now - time >= duration)
    }

    pub(crate) fn has_replied_since(&self, satellite: SatelliteId, time: MonotonicTime) -> bool {
        self.by_satellite.get(&satellite).is_some_and(|peer| peer.last_reply_at > Some(time))
    }

    pub(crate) fn record_impairment(&mut self, now: MonotonicTime, from: SatelliteId) {
        self.by_satellite.entry(from).or_default().impaired_until = now + IMPAIRED_DURATION;
    }

    pub(crate) fn record_frame(&mut self, now: MonotonicTime, from: SatelliteId) {
        self.by_satellite.entry(from).or_default().last_frame_at = Some(now);
    }

    pub(crate) fn record_reply(&mut self, now: MonotonicTime, from: SatelliteId) {
        let peer = self.by_satellite.entry(from).or_default();
        peer.last_reply_at = Some(now);
        peer.unresponsive_until = MonotonicTime::default();
    }

    /// Records that `satellite` has received an attempt that was sent at `sent_at`.
    pub(crate) fn record_receipt(&mut self, satellite: SatelliteId, sent_at: MonotonicTime) {
        let peer = self.by_satellite.entry(satellite).or_default();
        if sent_at + UNRESPONSIVE_DURATION >= peer.unresponsive_until {
            peer.unresponsive_until = MonotonicTime::default();
        }
    }

    /// Records that a call sent to `satellite` at `sent_at` was not answered in time.
    pub(crate) fn record_timeout(
        &mut self,
        now: MonotonicTime,
        satellite: SatelliteId,
        sent_at: MonotonicTime,
    ) {
        let peer = self.by_satellite.entry(satellite).or_default();
        if peer.last_reply_at <= Some(sent_at) {
            peer.unresponsive_until = now + UNRESPONSIVE_DURATION;
        }
    }

    /// Records that `worker` has sent nothing during the whole timeout of a call.
    pub(crate) fn record_worker_timeout(&mut self, now: MonotonicTime, worker: WorkerAddress) {
        self.unresponsive_workers.insert(worker, now + UNRESPONSIVE_DURATION);
    }

    pub(crate) fn record_worker_answer(&mut self, worker: WorkerAddress) {
        self.unresponsive_workers.remove(&worker);
    }

    /// Returns false for a while after a timeout of `worker`, unless it has answered since.
    pub(crate) fn is_worker_responsive(&self, now: MonotonicTime, worker: WorkerAddress) -> bool {
        self.unresponsive_workers.get(&worker).is_none_or(|&until| until <= now)
    }

    pub(crate) fn record_health(&mut self, now: MonotonicTime, from: SatelliteId, health: Health) {
        self.by_satellite.entry(from).or_default().health = Some((health, now));
        self.reporters.insert(from);
    }

    /// Lists the health of each holder and follower that has not timed out, in no order.
    pub(crate) fn list_health(&mut self, now: MonotonicTime) -> Vec<(SatelliteId, Health)> {
        let mut reports = Vec::new();
        self.reporters.retain(|&satellite| {
            let report = self.by_satellite[&satellite].health;
            let report = report.filter(|(_, time)| now - *time <= MAX_FAILURE_TIMEOUT);
            reports.extend(report.map(|(health, _)| (satellite, health)));
            report.is_some()
        });
        reports
    }

    /// Returns whether a check of the link of `satellite` is due. If so, the next is due at `next_at`.
    pub(crate) fn reserve_link_check(
        &mut self,
        now: MonotonicTime,
        satellite: SatelliteId,
        next_at: MonotonicTime,
    ) -> bool {
        let check_at = &mut self.by_satellite.entry(satellite).or_default().next_link_check_at;
        let is_due = *check_at <= now;
        if is_due {
            *check_at = next_at;
        }
        is_due
    }

    pub(crate) fn record_link_burst(&mut self, from: SatelliteId, probed_at: MonotonicTime) {
        let time = &mut self.by_satellite.entry(from).or_default().answered_link_probe_at;
        *time = Some(probed_at).max(*time);
    }

    /// Returns whether `satellite` has answered a link probe that was sent at `time` or later.
    pub(crate) fn has_link_burst_since(&self, satellite: SatelliteId, time: MonotonicTime) -> bool {
        self.by_satellite.get(&satellite).is_some_and(|it| it.answered_link_probe_at >= Some(time))
    }

    pub(crate) fn record_pong(&mut self, from: SatelliteId, pinged_at: MonotonicTime) {
        let time = &mut self.by_satellite.entry(from).or_default().answered_ping_at;
        *time = Some(pinged_at).max(*time);
    }

    /// Returns whether `satellite` has answered a ping that was sent at `time` or later.
    pub(crate) fn has_pong_since(&self, satellite: SatelliteId, time: MonotonicTime) -> bool {
        self.by_satellite.get(&satellite).is_some_and(|it| it.answered_ping_at >= Some(time))
    }

    /// Returns the recent peers, unless they were recently listed for `successor`.
    pub(crate) fn list_peers_for(
        &mut self,
        now: MonotonicTime,
        successor: SatelliteId,
    ) -> Option<Vec<SatelliteId>> {
        let next_peer_list_at =
            &mut self.by_satellite.entry(successor).or_default().next_peer_list_at;
        if now < *next_peer_list_at {
            return None;
        }
        *next_peer_list_at = now + RECENT_PEER_DURATION;
        let recent_peers = self.by_satellite.iter().filter(|(satellite, peer)| {
            **satellite != successor && peer.last_frame_at >= Some(now - RECENT_PEER_DURATION)
        });
        Some(recent_peers.map(|(satellite, _)| *satellite).collect())
    }
}
