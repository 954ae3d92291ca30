//! [`Router`]: which satellite a client should use.
//!
//! The primary satellite receives new requests. It is the scheduled owner of the client's cell,
//! unless that is suspected; then it is the visible satellite nearest to the next owner, which
//! holds a replica and is likely to be elected.
//!
//! Shortly before a handoff the client watches the owner's lease, and then changes satellite when the
//! lease moves. So neither a clock offset nor a late handoff makes a satellite forward its requests.
//! It also watches the lease of a suspected owner's substitute, which releases it at the owner's return.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use zimra_orbit::{Location, Schedule, Tenure};
use zimra_protocol::{CellId, MonotonicTime, Now, SatelliteId, Timestamp};

use super::backoff::apply_jitter;
use crate::{ChangeCause, SatelliteChange};

/// The satellites over which one request or stream rotates. It bounds the connections that an
/// unavailable cell can cause.
const MAX_ALTERNATIVES: usize = 3;
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Router {
    schedule: Arc<Schedule>,
    location: Location,
    cell: CellId,
    plan: TenurePlan,
    primary: SatelliteId,
    suspects: SmallVec<[SatelliteId; 8]>,
    next_probe_at: MonotonicTime,
    /// The usable satellites, best first. Listing them is expensive, so it waits for a failure.
    candidates: Vec<SatelliteId>,
    candidates_expire_at: MonotonicTime,
}

struct TenurePlan {
    tenure: Tenure,
    next_owner: SatelliteId,
    /// Random, so that the handshakes of a city's clients are spread over time.
    connect_ahead_at: Timestamp,
    /// The tenure, corrected by what the owners have reported about their leases.
    validity: Range<Timestamp>,
    is_watching_lease: bool,
    /// The satellite that holds the lease in the owner's place, and will report its release.
    watched_substitute: Option<SatelliteId>,
}

impl TenurePlan {
    fn new(schedule: &Schedule, cell: CellId, time: Timestamp, rng: &mut impl Rng) -> Self {
        let tenure = schedule.get_tenure(cell, time);
        let lead_time = schedule.get_client_overlap().mul_f64(rng.random_range(0.25..1.0));
        let next_owner = schedule.get_tenure(cell, tenure.end).owner;
        Self {
            tenure,
            next_owner,
            connect_ahead_at: tenure.end - lead_time,
            validity: tenure.start..tenure.end,
            is_watching_lease: false,
            watched_substitute: None,
        }
    }
}

impl Router {
    pub(super) fn new(
        schedule: Arc<Schedule>,
        location: Location,
        now: Now,
        rng: &mut impl Rng,
    ) -> Self {
        let cell = location.to_cell();
        let plan = TenurePlan::new(&schedule, cell, now.wall, rng);
        Self {
            schedule,
            location,
            cell,
            primary: plan.tenure.owner,
            plan,
            suspects: SmallVec::new(),
            next_probe_at: now.monotonic,
            candidates: Vec::new(),
            candidates_expire_at: now.monotonic,
        }
    }

    pub(super) fn get_primary(&self) -> SatelliteId {
        self.primary
    }

    /// Returns the time within which streams must leave a previous primary.
    pub(super) fn get_drain_time(&self) -> Duration {
        self.schedule.get_client_overlap()
    }

    pub(super) fn is_suspected(&self, satellite: SatelliteId) -> bool {
        self.suspects.contains(&satellite)
    }

    /// Returns whether the suspicion is new.
    pub(super) fn add_suspect(&mut self, satellite: SatelliteId) -> bool {
        let is_new = !self.is_suspected(satellite);
        if is_new {
            self.suspects.push(satellite);
        }
        is_new
    }

    pub(super) fn remove_suspect(&mut self, satellite: SatelliteId) {
        self.suspects.retain(|suspect| *suspect != satellite);
    }

    pub(super) fn clear_suspects(&mut self) {
        self.suspects.clear();
    }

    /// Ends the suspicions that no probe would end.
    pub(super) fn clear_unprobed_suspects(&mut self) {
        self.suspects.retain(|suspect| *suspect == self.plan.tenure.owner);
    }

    /// Follows the schedule and the suspicions, and reports a change of the primary.
    pub(super) fn update_primary(
        &mut self,
        now: Now,
        rng: &mut impl Rng,
    ) -> Option<SatelliteChange> {
        let Tenure { owner, end, .. } = self.plan.tenure;
        if !self.plan.validity.contains(&now.wall) || (now.wall >= end && self.is_suspected(owner))
        {
            let time =
                if now.wall >= self.plan.validity.end { now.wall.max(end) } else { now.wall };
            self.plan = TenurePlan::new(&self.schedule, self.cell, time, rng);
            self.plan.validity.start = self.plan.validity.start.min(now.wall);
            // Only the scheduled owner is probed, so other suspicions expire here. That of the previous
            // owner lasts for one more tenure, because its requests and streams have yet to move.
            self.suspects.retain(|suspect| [owner, self.plan.tenure.owner].contains(suspect));
            self.candidates_expire_at = now.monotonic;
        }
        let owner = self.plan.tenure.owner;
        let fallback = self.is_suspected(owner).then(|| self.list_alternatives(now).next());
        if fallback == Some(None) {
            // The last satellite that was not suspected has set.
            self.clear_suspects();
        }
        let (to, cause) = match fallback.flatten() {
            Some(satellite) => (satellite, ChangeCause::Failover),
            None => (owner, ChangeCause::Schedule),
        };
        let from = std::mem::replace(&mut self.primary, to);
        (from != to).then_some(SatelliteChange { time: now.wall, from, to, cause })
    }

    /// Returns the owner and the cell whose lease to watch, once in each tenure.
    pub(super) fn poll_lease_watch(&mut self, now: Now) -> Option<(SatelliteId, CellId)> {
        let plan = &mut self.plan;
        let is_due = now.wall >= plan.connect_ahead_at
            && self.primary == plan.tenure.owner
            && !std::mem::replace(&mut plan.is_watching_lease, true);
        is_due.then_some((self.primary, self.cell))
    }

    /// Returns the primary and the cell whose lease to watch, until a substitute has confirmed that watch.
    pub(super) fn find_unwatched_substitute(&self) -> Option<(SatelliteId, CellId)> {
        let TenurePlan { tenure, watched_substitute, .. } = self.plan;
        (self.primary != tenure.owner && watched_substitute != Some(self.primary))
            .then_some((self.primary, self.cell))
    }

    /// Keeps `satellite` as the primary until it releases the lease, or is about to set.
    pub(super) fn handle_lease_held(&mut self, satellite: SatelliteId) {
        if self.is_watched(satellite) {
            self.plan.validity.end =
                self.schedule.get_latest_handoff(self.location, self.plan.tenure);
        } else if satellite == self.primary && satellite != self.plan.tenure.owner {
            self.plan.watched_substitute = Some(satellite);
        }
    }

    /// Makes the next [`Self::update_primary`] start the next tenure, or return to the owner.
    pub(super) fn handle_lease_released(&mut self, satellite: SatelliteId, now: Now) {
        if self.is_watched(satellite) {
            self.plan.validity.end = now.wall;
        } else if self.plan.watched_substitute.take_if(|it| *it == satellite).is_some() {
            self.remove_suspect(self.plan.tenure.owner);
        }
    }

    fn is_watched(&self, satellite: SatelliteId) -> bool {
        self.plan.is_watching_lease && satellite == self.plan.tenure.owner
    }

    /// Returns the best satellite that is neither suspected nor excluded.
    pub(super) fn select_satellite(
        &mut self,
        now: Now,
        is_excluded: impl Fn(SatelliteId) -> bool,
    ) -> Option<SatelliteId> {
        if !is_excluded(self.primary) && !self.is_suspected(self.primary) {
            return Some(self.primary);
        }
        self.list_alternatives(now).find(|satellite| !is_excluded(*satellite))
    }

    /// Returns the scheduled owner if it is suspected and due for a probe.
    pub(super) fn poll_probe(&mut self, now: Now, rng: &mut impl Rng) -> Option<SatelliteId> {
        let owner = self.plan.tenure.owner;
        if !self.is_suspected(owner) || now.monotonic < self.next_probe_at {
            return None;
        }
        self.next_probe_at = now.monotonic + apply_jitter(MAX_PROBE_INTERVAL, rng);
        Some(owner)
    }

    /// Returns the satellites that need a connection even without traffic. They may be the same.
    pub(super) fn list_required(&self, now: Now) -> [SatelliteId; 2] {
        let TenurePlan { next_owner, connect_ahead_at, .. } = self.plan;
        let is_next_required = now.wall >= connect_ahead_at && !self.is_suspected(next_owner);
        [self.primary, if is_next_required { next_owner } else { self.primary }]
    }

    /// Returns when the primary or the required connections may change next.
    pub(super) fn get_timeout(&self, now: Now) -> MonotonicTime {
        let TenurePlan { tenure, connect_ahead_at, ref validity, .. } = self.plan;
        let wall_time = if now.wall < connect_ahead_at { connect_ahead_at } else { validity.end };
        let timeout = now.monotonic + (wall_time - now.wall);
        if self.primary == tenure.owner { timeout } else { timeout.min(self.candidates_expire_at) }
    }

    fn list_alternatives(&mut self, now: Now) -> impl Iterator<Item = SatelliteId> {
        if now.monotonic >= self.candidates_expire_at {
            self.refresh_candidates(now);
        }
        let candidates = self.candidates.iter().copied();
        candidates.filter(|satellite| !self.is_suspected(*satellite)).take(MAX_ALTERNATIVES)
    }

    /// Every candidate stays visible until the list has expired and its streams have moved.
    fn refresh_candidates(&mut self, now: Now) {
        let Self { schedule, location, plan, .. } = &*self;
        let margin = schedule.get_visibility_margin();
        let mut candidates = schedule.list_visible(*location, now.wall);
        candidates.retain(|satellite| {
            schedule.get_ground_delay(*location, *satellite, now.wall + margin).is_some()
        });
        candidates.sort_by_key(|&satellite| schedule.estimate_delay(satellite, plan.next_owner));
        let (owner, mut planes) = (plan.tenure.owner, Vec::new());
        let keys = candidates.into_iter().enumerate().map(|(index, satellite)| {
            // The owner's whole host may have failed, or a run of slots may be vacant. So the planes take turns.
            let shares_host = schedule.get_host(satellite) == schedule.get_host(owner);
            let plane = (schedule.get_constellation().get_plane(satellite), shares_host);
            planes.extend((satellite != owner).then_some(plane));
            let turn = planes.iter().filter(|it| **it == plane).count();
            ((satellite != owner, shares_host, turn, index), satellite)
        });
        self.candidates = BTreeMap::from_iter(keys).into_values().collect();
        self.candidates_expire_at = now.monotonic + margin / 4;
    }
}
