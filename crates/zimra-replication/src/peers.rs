//! The leader's side of heartbeats: one exchange per peer, whatever the number of shared groups.
//!
//! A response renews the read leases of all those groups (see `lease_grants.rs`), reports the peer's
//! health, and acknowledges the notices that its heartbeat carried.
//!
//! A slow peer is not a dead one. Queues on either machine or on the route show in the round trips,
//! and prolong the timeouts of both sides: the heartbeat carries the grace period to the follower.
//! Read leases grow too, because a holder that loses them repeats the work that made it slow.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use zimra_protocol::{GroupId, MonotonicTime, SatelliteId};

use crate::confirmation::PeerConfirmation;
use crate::message::{Epoch, HeartbeatResponse, Message, Notice};
use crate::outbox::Outbox;
use crate::sync_lag::SyncLag;
use crate::{Availability, Config, Health, ProbeAnswer};

/// How long a suspected peer is still probed after the last group stopped using it. It exceeds the
/// time for which the schedule names a satellite, so that suspicion does not flap.
const SUSPICION_RETENTION: Duration = Duration::from_secs(600);

const MAX_NOTICES_PER_HEARTBEAT: usize = 4096;

/// How much each response may raise the estimate of the shortest round trip, as routes change.
const ROUND_TRIP_DRIFT: Duration = Duration::from_millis(1);

/// The grace period as a multiple of the queue delay. A sample's weight is its inverse.
pub(crate) const GRACE_FACTOR: u32 = 4;

struct PendingNotice {
    notice: Notice,
    /// Every heartbeat since this time has carried the notice.
    sent_since: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct Peer {
    /// The response to the newest heartbeat that was answered.
    response: Option<HeartbeatResponse>,
    grant_expires_at: MonotonicTime,
    /// The round trip without queueing.
    min_round_trip: Option<Duration>,
    /// The moving average of the round trip, with queueing.
    smoothed_round_trip: Duration,
    latest_round_trip: Duration,
    /// The least queue delay for which the grace period allows.
    min_queue_delay: Duration,
    responded_at: MonotonicTime,
    /// Counting heartbeats, rather than time, keeps a pause of this process from causing suspicion.
    unanswered_count: u32,
    unanswered_since: Option<MonotonicTime>,
    /// Set if a probe was answered since the last response: the part of `unanswered_count` that
    /// counts toward no timeout.
    excused_count: Option<u32>,
    /// Whether a heartbeat was skipped since the last response. It counts toward the timeout too.
    has_skipped_heartbeat: bool,
    is_unreachable: bool,
    is_local_sync_late: bool,
    /// The number of the last local batch that was synced when `response` arrived.
    local_synced_number: u64,
    /// That of the local disk behind the peer's.
    pub(crate) local_sync_lag: SyncLag,
    remote_sync_lag: SyncLag,
    unused_since: Option<MonotonicTime>,
    notices: BTreeMap<GroupId, PendingNotice>,
    /// Whether a group has chosen the peer for its quorum. It is then also the likely successor.
    pub(crate) is_chosen: bool,
    /// Until this time, no commit relies on this peer alone.
    pub(crate) hedged_until: MonotonicTime,
    pub(crate) last_frame_at: MonotonicTime,
    pub(crate) confirmation: PeerConfirmation,
}

impl Peer {
    pub(crate) fn is_reachable(&self) -> bool {
        !self.is_unreachable
    }

    pub(crate) fn is_suspected(&self) -> bool {
        self.is_unreachable || self.is_declining_replicas()
    }

    pub(crate) fn get_availability(&self) -> Option<Availability> {
        if self.is_unreachable || (self.is_declining_replicas() && self.is_disk_stalled()) {
            Some(Availability::Failed)
        } else if self.is_declining_replicas() {
            Some(Availability::Declining)
        } else {
            self.response.map(|_| Availability::Accepting)
        }
    }

    fn is_declining_replicas(&self) -> bool {
        self.remote_sync_lag.is_failure()
            || self.response.is_some_and(|last| !last.is_accepting_replicas)
    }

    /// Returns whether the peer has a working disk and no overdue heartbeat response.
    pub(crate) fn is_responsive(&self, config: &Config, now: MonotonicTime) -> bool {
        let timeout = self.get_response_timeout(config);
        !self.is_unreachable
            && self.unanswered_since.is_none_or(|since| now - since <= timeout)
            && self.response.is_some_and(|last| !last.disk.is_stalled())
    }

    pub(crate) fn is_disk_stalled(&self) -> bool {
        self.response.is_some_and(|last| last.disk.is_stalled())
    }

    pub(crate) fn has_epoch(&self, epoch: Option<Epoch>) -> bool {
        self.response.is_some_and(|last| Some(last.epoch) == epoch)
    }

    pub(crate) fn has_grant(&self, now: MonotonicTime, epoch: Option<Epoch>) -> bool {
        now < self.grant_expires_at && self.has_epoch(epoch)
    }

    pub(crate) fn get_round_trip(&self) -> Duration {
        self.min_round_trip.unwrap_or_default()
    }

    /// Returns the moving average, or the latest round trip if that shows that a queue has drained.
    /// It is `None` unless the peer is answering. Answers that are too late to renew a grant
    /// count, because they are the strongest sign of congestion.
    pub(crate) fn get_smoothed_round_trip(
        &self,
        config: &Config,
        now: MonotonicTime,
    ) -> Option<Duration> {
        let timeout = config.election_timeout + self.get_grace_period(config);
        (self.response.is_some() && now - self.responded_at < timeout)
            .then_some(self.smoothed_round_trip.min(self.latest_round_trip))
    }

    /// Returns the time by which queueing prolongs the timeouts between this engine and the peer.
    fn get_grace_period(&self, config: &Config) -> Duration {
        let queue_delay =
            self.smoothed_round_trip.saturating_sub(self.get_response_timeout(config));
        GRACE_FACTOR * queue_delay.max(self.min_queue_delay)
    }

    /// Returns the time after which a response of this peer is overdue.
    pub(crate) fn get_response_timeout(&self, config: &Config) -> Duration {
        self.get_round_trip() + config.max_replication_lag
    }

    /// Returns the latest known reading of the peer's own clock.
    pub(crate) fn get_clock_reading(&self) -> Option<MonotonicTime> {
        self.response.map(|last| last.answered_at)
    }

    /// Records `response`, and returns whether groups that were waiting for this peer may proceed.
    pub(crate) fn handle_response(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        response: HeartbeatResponse,
        local_synced_number: u64,
    ) -> bool {
        let round_trip = now - response.sent_at;
        self.latest_round_trip = round_trip;
        // The responses that a pause has held back arrive together, and are one late sample.
        if now - self.responded_at >= config.heartbeat_interval / 2 {
            let sample = round_trip.min(config.election_timeout);
            self.smoothed_round_trip =
                (self.smoothed_round_trip * (GRACE_FACTOR - 1) + sample) / GRACE_FACTOR;
            self.responded_at = now;
        }
        let was_steady =
            self.is_responsive(config, now) && self.has_grant(now, Some(response.epoch));
        let grace_period = Duration::from_millis(response.grace_period_ms.into());
        let mut grant_expires_at = response.sent_at + config.get_lease_duration(grace_period);
        let mut is_grant_resumed = false;
        if self.has_epoch(Some(response.epoch)) {
            is_grant_resumed = self.grant_expires_at <= now && now < grant_expires_at;
            grant_expires_at = grant_expires_at.max(self.grant_expires_at);
            self.grant_expires_at = grant_expires_at;
        }
        // So late a response resets no timeout, or a holder behind a useless link would stay.
        if round_trip >= config.election_timeout + GRACE_FACTOR * self.min_queue_delay
            || self.response.is_some_and(|last| response.sent_at < last.sent_at)
        {
            return is_grant_resumed;
        }
        if let Some(last) = self.response.replace(response) {
            let has_local_sync = local_synced_number != self.local_synced_number;
            let has_remote_sync = response.disk.has_synced_since(last.disk);
            self.local_sync_lag.record_exchange(
                self.is_local_sync_late,
                has_local_sync,
                has_remote_sync,
            );
            self.remote_sync_lag.record_exchange(
                response.disk.is_stalled(),
                has_remote_sync,
                has_local_sync,
            );
        }
        self.local_synced_number = local_synced_number;
        self.grant_expires_at = grant_expires_at;
        self.min_round_trip = Some(
            self.min_round_trip.map_or(round_trip, |old| round_trip.min(old + ROUND_TRIP_DRIFT)),
        );
        self.unanswered_count = 0;
        self.unanswered_since = None;
        self.excused_count = None;
        self.has_skipped_heartbeat = false;
        self.is_unreachable = false;
        self.notices
            .retain(|_, pending| pending.sent_since.is_none_or(|since| since > response.sent_at));
        !was_steady
    }

    /// Gives a starved peer the longest failure timeout. Unless this satellite `has_spare_cpu`, no
    /// replacement would be faster, so the timeout also restarts.
    pub(crate) fn handle_probe_answer(&mut self, answer: ProbeAnswer, has_spare_cpu: bool) {
        if self.unanswered_count > 0
            && (self.response.is_none() || answer.started_at <= self.responded_at)
        {
            let excused_count = self.excused_count.get_or_insert(0);
            if !has_spare_cpu {
                *excused_count = self.unanswered_count;
            }
        }
    }

    /// Returns the length of the heartbeat intervals that count toward the failure timeout.
    fn measure_silence(&self, config: &Config) -> Duration {
        let count = self.unanswered_count - self.excused_count.unwrap_or_default();
        config.heartbeat_interval * count.saturating_add(self.has_skipped_heartbeat.into())
    }

    /// Returns whether the notice about `group` is unacknowledged, and the peer may only be late.
    pub(crate) fn may_acknowledge_notice(&self, config: &Config, group: GroupId) -> bool {
        self.is_reachable()
            && self.notices.contains_key(&group)
            && (self.excused_count.is_some()
                || self.measure_silence(config) + config.heartbeat_interval
                    < config.election_timeout)
    }

    fn build_heartbeat(&mut self, config: &Config, now: MonotonicTime, health: Health) -> Message {
        self.unanswered_count = self.unanswered_count.saturating_add(1);
        self.unanswered_since.get_or_insert(now);
        self.build_uncounted_heartbeat(config, now, health)
    }

    /// Returns whether the peer is a standby that is near and has just answered, so that its
    /// grant can miss one renewal and still outlast the next by 250 ms.
    fn may_skip_heartbeat(&self, config: &Config, now: MonotonicTime) -> bool {
        let half_interval = config.heartbeat_interval / 2;
        !self.is_chosen
            && self.notices.is_empty()
            && self.unanswered_count == 0
            && !self.is_suspected()
            && self.get_round_trip() < half_interval
            && self.response.is_some_and(|last| {
                !last.disk.is_stalled() && now - last.sent_at < 3 * half_interval
            })
    }

    fn build_uncounted_heartbeat(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        health: Health,
    ) -> Message {
        let mut notices = Vec::new();
        for (&group, pending) in &mut self.notices {
            if notices.len() < MAX_NOTICES_PER_HEARTBEAT {
                pending.sent_since.get_or_insert(now);
                notices.push((group, pending.notice.clone()));
            } else {
                pending.sent_since = None;
            }
        }
        let grace_period_ms = self.get_grace_period(config).as_millis() as u16;
        Message::Heartbeat { sent_at: now, grace_period_ms, health, notices }
    }
}

/// The satellites to which this engine sends heartbeats.
#[derive(Default)]
pub(crate) struct Peers {
    by_satellite: FxHashMap<SatelliteId, Peer>,
    /// Peers whose first heartbeat does not wait for the next interval.
    added: Vec<SatelliteId>,
    pub(crate) local_health: Health,
}

impl Peers {
    pub(crate) fn is_empty(&self) -> bool {
        self.by_satellite.is_empty()
    }

    pub(crate) fn get(&self, satellite: SatelliteId) -> Option<&Peer> {
        self.by_satellite.get(&satellite)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&SatelliteId, &Peer)> {
        self.by_satellite.iter()
    }

    pub(crate) fn get_mut(&mut self, satellite: SatelliteId) -> Option<&mut Peer> {
        self.by_satellite.get_mut(&satellite)
    }

    pub(crate) fn is_suspected(&self, satellite: SatelliteId) -> bool {
        self.get(satellite).is_some_and(Peer::is_suspected)
    }

    pub(crate) fn is_reachable(&self, satellite: SatelliteId) -> bool {
        self.get(satellite).is_none_or(Peer::is_reachable)
    }

    /// Returns the peer, and starts heartbeats to it if it is new.
    pub(crate) fn get_or_add(&mut self, satellite: SatelliteId) -> &mut Peer {
        self.by_satellite.entry(satellite).or_insert_with(|| {
            self.added.push(satellite);
            Peer::default()
        })
    }

    pub(crate) fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.by_satellite.values_mut().for_each(|peer| peer.min_queue_delay = queue_delay);
    }

    pub(crate) fn set_sync_late(&mut self, is_late: bool) {
        self.by_satellite.values_mut().for_each(|peer| peer.is_local_sync_late = is_late);
    }

    /// Marks a peer as unreachable until it answers, and returns whether its availability has changed.
    pub(crate) fn mark_unreachable(&mut self, satellite: SatelliteId) -> bool {
        let peer = self.get_or_add(satellite);
        let availability = peer.get_availability();
        peer.is_unreachable = true;
        peer.get_availability() != availability
    }

    /// Queues `notice` in place of any earlier notice about `group`.
    pub(crate) fn post_notice(&mut self, to: SatelliteId, group: GroupId, notice: Notice) {
        self.get_or_add(to).notices.insert(group, PendingNotice { notice, sent_since: None });
    }

    pub(crate) fn cancel_notice(&mut self, to: SatelliteId, group: GroupId) {
        self.get_or_add(to).notices.remove(&group);
    }

    /// Returns the reachable peers that have left `election_timeout` of heartbeats unanswered.
    pub(crate) fn list_timed_out(&self, config: &Config) -> Vec<SatelliteId> {
        let has_timed_out = |peer: &Peer| {
            let grace_period =
                peer.excused_count.map_or(peer.get_grace_period(config), |_| Duration::MAX);
            peer.is_reachable()
                && peer.measure_silence(config) >= config.get_failure_timeout(grace_period)
        };
        let timed_out = self.by_satellite.iter().filter(|(_, peer)| has_timed_out(peer));
        timed_out.map(|(&satellite, _)| satellite).collect()
    }

    /// Lists the reachable peers that have left several heartbeats unanswered beyond their round trip.
    pub(crate) fn list_overdue(&self, config: &Config) -> impl Iterator<Item = SatelliteId> {
        let is_overdue = |peer: &Peer| {
            let timeout = peer.get_round_trip() + config.get_watchdog_interval();
            peer.is_reachable() && peer.measure_silence(config) > timeout
        };
        self.by_satellite.iter().filter(move |(_, peer)| is_overdue(peer)).map(|(&id, _)| id)
    }

    /// Returns the factor by which checkpoints yield to the queues in front of the slowest peer.
    pub(crate) fn compute_staging_slowdown(&self, config: &Config) -> u64 {
        let reachable = self.by_satellite.values().filter(|peer| peer.is_reachable());
        let grace_period = reachable.map(|peer| peer.get_grace_period(config)).max();
        1 + grace_period.unwrap_or_default().div_duration_f64(config.max_replication_lag) as u64
    }

    /// Only a heartbeat with an odd `index` is skipped, so a satellite's engines skip the same ones.
    pub(crate) fn send_periodic_heartbeats(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        index: u64,
        outbox: &mut Outbox,
    ) {
        self.added.clear();
        for (&satellite, peer) in &mut self.by_satellite {
            if peer.is_local_sync_late {
                outbox.send(satellite, &Message::DiskProbeRequest);
            }
            let may_skip = index % 2 == 1 && peer.may_skip_heartbeat(config, now);
            if !may_skip || outbox.has_frame_for(satellite) {
                outbox.send(satellite, &peer.build_heartbeat(config, now, self.local_health));
            } else {
                peer.has_skipped_heartbeat = true;
            }
        }
    }

    /// Sends an additional heartbeat to each peer with a notice that none has carried.
    pub(crate) fn send_new_notices(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        for (&satellite, peer) in &mut self.by_satellite {
            if peer.unanswered_count <= 1 && peer.notices.values().any(|it| it.sent_since.is_none())
            {
                outbox.send(
                    satellite,
                    &peer.build_uncounted_heartbeat(config, now, self.local_health),
                );
            }
        }
    }

    pub(crate) fn send_first_heartbeats(
        &mut self,
        config: &Config,
        now: MonotonicTime,
        outbox: &mut Outbox,
    ) {
        for satellite in self.added.drain(..) {
            if let Some(peer) = self.by_satellite.get_mut(&satellite) {
                outbox.send(satellite, &peer.build_heartbeat(config, now, self.local_health));
            }
        }
    }

    /// Removes the peers that were not in `used` at this call and the last, unless they have
    /// notices to receive or are suspected. Returns the removed peers that were suspected.
    pub(crate) fn remove_unused(
        &mut self,
        now: MonotonicTime,
        used: &FxHashSet<SatelliteId>,
        keeps_suspected: bool,
    ) -> Vec<SatelliteId> {
        let mut cleared = Vec::new();
        self.by_satellite.retain(|&satellite, peer| {
            if used.contains(&satellite) {
                peer.unused_since = None;
                return true;
            }
            let unused_duration = now - *peer.unused_since.get_or_insert(now);
            let is_kept = unused_duration.is_zero()
                || (peer.is_reachable() && !peer.notices.is_empty())
                || (peer.is_suspected()
                    && keeps_suspected
                    && unused_duration < SUSPICION_RETENTION);
            if !is_kept && peer.is_suspected() {
                cleared.push(satellite);
            }
            is_kept
        });
        cleared
    }
}
