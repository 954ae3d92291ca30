//! Selects a cell's voters among satellites of which many may be lost, draining or slow.
//!
//! The engine tries the voters of a placement, and each silent one costs a timeout. So once a selection
//! passes over two, the holder queries the following candidates at once, in windows that grow with the
//! number of silent ones. A host is given up only if a sample that spans all its slots has no usable satellite.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use zimra_orbit::{NEAR_CANDIDATE_COUNT, Schedule};
use zimra_protocol::{CellId, MonotonicTime, SatelliteId, Timestamp};
use zimra_replication::Availability;

use super::planner::Placer;
use crate::rpc::wire::Target;

/// One failure is common, and the engine tries its substitute anyway.
const MIN_SKIPPED_COUNT: usize = 2;
/// A window has this many satellites for each silent one before it.
const WINDOW_GROWTH_FACTOR: usize = 4;

/// What one plan of a cell knows about its candidates.
pub(super) struct Candidates<'a> {
    placer: &'a Placer,
    schedule: &'a Schedule,
    cell: CellId,
    time: Timestamp,
    /// The engine always tries these, so that one which returns is used at once.
    scheduled_voters: [SatelliteId; 3],
    /// By index, whether each host that the plan has examined is unusable.
    hosts: RefCell<BTreeMap<usize, bool>>,
    /// Whether the plan has examined an unusable satellite.
    has_unusable: Cell<bool>,
}

impl<'a> Candidates<'a> {
    pub(super) fn new(placer: &'a Placer, cell: CellId, time: Timestamp) -> Self {
        let schedule = &*placer.worker.schedule;
        let scheduled_voters = schedule.select_voters(cell, time, |_| true);
        let (hosts, has_unusable) = Default::default();
        Self { placer, schedule, cell, time, scheduled_voters, hosts, has_unusable }
    }

    pub(super) fn is_usable(&self, satellite: SatelliteId) -> bool {
        let is_usable = match self.placer.get_availability(satellite) {
            _ if self.scheduled_voters.contains(&satellite) => self.placer.is_usable(satellite),
            Some(availability) => availability == Availability::Accepting,
            None => !self.is_host_unusable(self.schedule.get_host(satellite)),
        };
        self.has_unusable.set(self.has_unusable.get() || !is_usable);
        is_usable
    }

    fn is_host_unusable(&self, host: usize) -> bool {
        let holder = self.placer.worker.address.satellite;
        *self.hosts.borrow_mut().entry(host).or_insert_with(|| {
            (host != self.schedule.get_host(holder) || !self.placer.is_usable(holder))
                && self.list_host_sample(host).into_iter().all(|it| self.is_known_unusable(it))
        })
    }

    fn is_known_unusable(&self, satellite: SatelliteId) -> bool {
        self.placer.get_availability(satellite) > Some(Availability::Accepting)
    }

    /// Lists satellites of `host` that are evenly spaced, so that no run of vacant slots includes them
    /// all. Each holder has other ones.
    fn list_host_sample(&self, host: usize) -> Vec<SatelliteId> {
        let slots = self.placer.worker.get_slots();
        let satellites = self.schedule.get_constellation().list_satellites();
        let satellites = Vec::from_iter(
            satellites.filter(|it| self.schedule.get_host(*it) == host && !slots.is_retired(*it)),
        );
        let step = satellites.len().div_ceil(NEAR_CANDIDATE_COUNT).max(1);
        let offset = usize::from(self.placer.worker.address.satellite.0) % step;
        satellites.into_iter().skip(offset).step_by(step).collect()
    }

    /// Queries the satellites whose answers could change the `selected` ones. Returns when to plan again.
    pub(super) fn query_alternatives(&self, selected: &[SatelliteId]) -> Option<MonotonicTime> {
        let satellites = self.has_unusable.get().then(|| self.list_alternatives(selected))?;
        let (sender, address) = (&*self.placer.sender, self.placer.worker.address);
        let others = satellites.into_iter().filter(|it| *it != address.satellite);
        sender.calls.borrow_mut().query_availability(sender, Target::Cell(self.cell), others)
    }

    fn list_alternatives(&self, selected: &[SatelliteId]) -> Vec<SatelliteId> {
        let Self { placer, schedule, .. } = *self;
        let mut sampled_hosts = self.hosts.borrow().clone();
        sampled_hosts.retain(|_, is_unusable| *is_unusable);
        let slots = placer.worker.get_slots();
        let mut candidates = schedule.list_cell_candidates(self.cell, self.time);
        candidates.retain(|it| !slots.is_retired(*it));
        let end = candidates.iter().rposition(|it| selected.contains(it)).map_or(0, |it| it + 1);
        let skipped = Vec::from_iter(
            candidates[..end].iter().copied().filter(|it| self.is_known_unusable(*it)),
        );
        let has_selected = |host, availability| {
            let mut on_host = selected.iter().filter(|it| schedule.get_host(**it) == host);
            on_host.any(|it| placer.get_availability(*it) == availability)
        };
        for host in skipped.iter().map(|it| schedule.get_host(*it)) {
            let mut on_host = skipped.iter().filter(|it| schedule.get_host(**it) == host);
            if on_host.nth(MIN_SKIPPED_COUNT - 1).is_some()
                && !has_selected(host, Some(Availability::Accepting))
            {
                sampled_hosts.entry(host).or_default();
            }
        }
        let mut satellites =
            Vec::from_iter(sampled_hosts.keys().flat_map(|host| self.list_host_sample(*host)));
        let is_failed =
            |it: &&SatelliteId| placer.get_availability(**it) == Some(Availability::Failed);
        let failed_count = skipped.iter().filter(is_failed).count();
        if failed_count >= MIN_SKIPPED_COUNT
            && selected.iter().any(|it| placer.get_availability(*it).is_none())
        {
            let window = candidates.iter().copied().filter(|&it| {
                let host = schedule.get_host(it);
                self.is_usable(it)
                    && (has_selected(host, None)
                        || !has_selected(host, Some(Availability::Accepting)))
            });
            satellites
                .extend(window.take(NEAR_CANDIDATE_COUNT.max(WINDOW_GROWTH_FACTOR * failed_count)));
        }
        // The engine's heartbeats show when the others return.
        let engine = placer.groups.engine.borrow();
        satellites.extend(skipped.into_iter().filter(|it| engine.get_availability(*it).is_none()));
        satellites
    }
}

impl Placer {
    /// Returns what heartbeats, or else recent queries, show about `satellite`.
    fn get_availability(&self, satellite: SatelliteId) -> Option<Availability> {
        if satellite == self.worker.address.satellite {
            let is_usable = self.is_usable(satellite);
            return Some(if is_usable { Availability::Accepting } else { Availability::Declining });
        }
        let (peers, now) = (self.sender.borrow_health(), self.worker.get_time().monotonic);
        if peers.slots.is_retired(satellite) {
            return Some(Availability::Failed);
        }
        let availability = self.groups.engine.borrow().get_availability(satellite);
        availability.or_else(|| peers.get_availability(now, satellite))
    }

    /// If all `voters` are on one host, replaces the last by a draining or impaired satellite of another.
    /// `preferred` lists the present voters first, because a copy to a slow host takes long.
    pub(super) fn add_second_host(
        &self,
        voters: &mut [SatelliteId; 3],
        preferred: impl FnOnce() -> Vec<SatelliteId>,
    ) {
        let schedule = &self.worker.schedule;
        let host = schedule.get_host(voters[0]);
        if self.worker.cluster.hosts.len() == 1
            || voters.iter().any(|it| schedule.get_host(*it) != host)
        {
            return;
        }
        let second = preferred().into_iter().find(|&it| {
            schedule.get_host(it) != host
                && self.get_availability(it).is_some_and(|it| it < Availability::Failed)
        });
        voters[2] = second.unwrap_or(voters[2]);
    }
}
