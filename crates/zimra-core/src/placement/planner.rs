//! Derives from the schedule where each held group should be, and tells the replication engine.
//!
//! A placement is only a goal. The engine moves towards it when that is safe, so a wrong clock or a
//! wrong suspicion causes a needless move and nothing worse.

use std::rc::Rc;
use std::time::Duration;

use event_listener::Event;
use rand::Rng;
use smallvec::SmallVec;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::{CellId, GroupId, MonotonicTime, Priority, SatelliteId, Timestamp};
use zimra_replication::Placement;
use zimra_service::Service;

use super::candidates::Candidates;
use crate::groups::Groups;
use crate::rpc::caller::CallSender;
use crate::rpc::wire::PeerMessage;
use crate::worker::Worker;

/// A handoff that has not happened this long after its scheduled time counts as late.
const LATE_HANDOFF_DELAY: Duration = Duration::from_secs(1);
/// How often a postponed handoff, or its preparation, checks whether it can proceed.
pub(super) const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A transfer this long before the scheduled time may come from a holder whose clock is ahead.
const MAX_EARLY_TRANSFER_LEAD: Duration = Duration::from_secs(1);

/// The facts about one lease that its placements depend on.
struct Planner<'a> {
    schedule: &'a Schedule,
    cell: CellId,
    holder: SatelliteId,
    by_transfer: bool,
    /// How long before a handoff the next voter is staged.
    staging_lead: Duration,
    /// The voters at the start of the lease. They keep a replica until `drain_end`.
    initial_voters: Vec<SatelliteId>,
    drain_end: Timestamp,
}

#[derive(Debug)]
struct Plan {
    placement: Placement,
    /// The next holder. Its cache is kept warm, because a failover may make it the holder at any time.
    successor: Option<SatelliteId>,
    /// Whether it is time for the successor to open its connections.
    is_handoff_near: bool,
    tenure_end: Timestamp,
    /// When the plan next changes by the schedule alone.
    valid_until: Timestamp,
}

/// What the service and the next holder have been told.
#[derive(Clone, Copy, PartialEq)]
struct Preparation {
    successor: SatelliteId,
    is_near: bool,
    /// Whether the successor is due to hold the lease now, and was not prepared for that in time.
    is_unscheduled: bool,
}

impl Planner<'_> {
    /// Both parties of a transfer are voters. If they would share a host, whose loss would then stop
    /// the cell, the lease goes to the second of `voters` first.
    fn select_leader(&self, voters: [SatelliteId; 3]) -> SatelliteId {
        let [first, second, third] = voters.map(|voter| self.schedule.get_host(voter));
        let are_hosts_distinct = first != second && first != third && second != third;
        let shares_host = voters[0] != self.holder && first == self.schedule.get_host(self.holder);
        voters[usize::from(are_hosts_distinct && shares_host)]
    }

    fn compute_plan(&self, time: Timestamp, is_usable: impl Fn(SatelliteId) -> bool) -> Plan {
        let tenure_end = self.schedule.get_tenure(self.cell, time).end;
        let staging_start = tenure_end - self.staging_lead;
        let preparation_start = tenure_end - self.schedule.get_tenure_length() / 3;
        let voters = self.schedule.select_voters(self.cell, time, &is_usable);
        let next_voters = self.schedule.select_voters(self.cell, tenure_end, &is_usable);
        // The previous holder's clock may be ahead of this one. Its transfer is not undone.
        let is_early = self.by_transfer
            && self.holder == next_voters[0]
            && tenure_end - time <= MAX_EARLY_TRANSFER_LEAD;
        let leader = if is_early && voters.contains(&self.holder) {
            self.holder
        } else {
            self.select_leader(voters)
        };
        let staged = next_voters.into_iter().filter(|_| time >= staging_start);
        let draining = self.initial_voters.iter().copied();
        let draining = draining.filter(|satellite| time < self.drain_end && is_usable(*satellite));
        let learners =
            staged.chain(draining).filter(|satellite| !voters.contains(satellite)).collect();
        let step_times = [self.drain_end, staging_start, preparation_start]
            .into_iter()
            .filter(|start| *start > time);
        Plan {
            placement: Placement { leader, voters, learners },
            successor: Some(self.select_leader(next_voters)).filter(|next| *next != self.holder),
            is_handoff_near: time >= preparation_start,
            tenure_end,
            valid_until: step_times.fold(tenure_end, Timestamp::min),
        }
    }
}

/// Plans the placements of the groups that this worker holds.
pub(crate) struct Placer {
    pub(crate) worker: Rc<Worker>,
    pub(crate) groups: Rc<Groups>,
    pub(crate) sender: Rc<CallSender>,
    pub(crate) service: Service,
    pub(crate) staging_bytes_per_second: u64,
    pub(crate) placement_outdated: Event,
}

impl Placer {
    /// Makes every placement be planned again before its scheduled time.
    pub(crate) fn invalidate_plans(&self) {
        self.placement_outdated.notify(usize::MAX);
    }

    /// Keeps the placement of a held cell up to date. It runs until it is cancelled.
    pub(crate) async fn follow_schedule(&self, group: GroupId, cell: CellId, by_transfer: bool) {
        let holder = self.worker.address.satellite;
        let mut planner = Planner {
            schedule: &self.worker.schedule,
            cell,
            holder,
            by_transfer,
            staging_lead: self.choose_staging_lead(group),
            initial_voters: self
                .groups
                .get_status(group)
                .map(|status| status.voters)
                .unwrap_or_default(),
            drain_end: Timestamp(0),
        };
        let drain_end = self.worker.get_time().monotonic + self.get_drain_duration();
        // Satellites whose clocks disagree by a whole tenure would otherwise pass the lease to and
        // fro without serving. An elected holder does not wait, because its clients are elsewhere.
        let minimum_lease_duration = if by_transfer {
            (self.worker.schedule.get_tenure_length() / 8).min(Duration::from_secs(1))
        } else {
            Duration::ZERO
        };
        let earliest_transfer = self.worker.get_time().monotonic + minimum_lease_duration;
        let mut preparation = None;
        let mut late_at = None;
        loop {
            let now = self.worker.get_time();
            // The wall clock may have stepped since the last plan.
            planner.drain_end =
                now.wall + (drain_end - now.monotonic) - (now.monotonic - drain_end);
            let postponed_time = self.postpone_handoff(cell, now.wall);
            let (mut plan, search_deadline) =
                self.compute_plan(&planner, group, postponed_time.unwrap_or(now.wall));
            let mut deadline = now.monotonic
                + postponed_time.map_or(plan.valid_until - now.wall, |_| READINESS_POLL_INTERVAL);
            deadline = search_deadline.map_or(deadline, |it| it.min(deadline));
            if plan.placement.leader == holder && postponed_time.is_none() {
                late_at = None;
            } else if now.monotonic < earliest_transfer && plan.placement.voters.contains(&holder) {
                plan.placement.leader = holder;
                deadline = deadline.min(earliest_transfer);
            } else {
                self.groups.proposals.borrow_mut().expedite_round();
                let late_at = late_at.get_or_insert(now.monotonic + LATE_HANDOFF_DELAY);
                if now.monotonic >= *late_at {
                    self.worker.counters.late_handoffs.increment();
                    *late_at = now.monotonic + self.worker.schedule.get_tenure_length();
                }
                deadline = deadline.min(*late_at);
            }
            if self.groups.get_served_group(cell).is_none() {
                // A new holder serves a little later, and only then can it warm a cache.
                deadline = deadline.min(now.monotonic + READINESS_POLL_INTERVAL);
            } else if self.prepare_successor(cell, &plan, &mut preparation) {
                plan.placement.leader = holder;
                deadline = deadline.min(now.monotonic + READINESS_POLL_INTERVAL);
            }
            self.groups.engine.borrow_mut().set_placement(now.monotonic, group, plan.placement);
            self.worker.timers.run_until(deadline, self.placement_outdated.listen()).await;
        }
    }

    /// Returns the plan for `time`, and when a search among the candidates may change it.
    fn compute_plan(
        &self,
        planner: &Planner<'_>,
        group: GroupId,
        time: Timestamp,
    ) -> (Plan, Option<MonotonicTime>) {
        let candidates = Candidates::new(self, planner.cell, time);
        let mut plan = planner.compute_plan(time, |satellite| candidates.is_usable(satellite));
        let Placement { leader, voters, learners } = &mut plan.placement;
        let staged = learners.iter().filter(|it| !planner.initial_voters.contains(it));
        let selected = SmallVec::<[_; 6]>::from_iter(voters.iter().chain(staged).copied());
        let search_deadline = candidates.query_alternatives(&selected);
        if *leader != voters[2] {
            self.add_second_host(voters, || {
                let present = self.groups.get_status(group).map(|it| it.voters).unwrap_or_default();
                [present, planner.schedule.list_cell_candidates(planner.cell, time)].concat()
            });
        }
        learners.retain(|learner| !voters.contains(learner));
        (plan, search_deadline)
    }

    /// Returns the last instant of this satellite's tenure if that has ended, but the lease should
    /// stay until the successor is usable and its cache is warm. It stays only while the clients can
    /// stay too. They may not yet see the satellite after the successor.
    fn postpone_handoff(&self, cell: CellId, time: Timestamp) -> Option<Timestamp> {
        let current = self.worker.schedule.get_tenure(cell, time);
        let is_ready = self.is_usable(current.owner) && !self.service.is_warming_successor(cell);
        if is_ready || !self.groups.is_accepting_replicas() {
            return None;
        }
        let last_instant = current.start - Duration::from_micros(1);
        let tenure = self.worker.schedule.get_tenure(cell, last_instant);
        (tenure.owner == self.worker.address.satellite
            && time < self.worker.schedule.get_latest_handoff(Location::from_cell(cell)?, tenure))
        .then_some(last_instant)
    }

    /// Returns how long the previous holder of a cell remains a learner. Its replica tells it which
    /// of its event streams must poll the successor, until the clients have moved the others.
    pub(crate) fn get_drain_duration(&self) -> Duration {
        self.worker.schedule.get_client_overlap()
    }

    pub(super) fn is_usable(&self, satellite: SatelliteId) -> bool {
        if satellite == self.worker.address.satellite {
            return self.groups.is_accepting_replicas();
        }
        !self.groups.engine.borrow().is_suspected(satellite)
    }

    /// Returns a lead that covers the cell's size. Its random part spreads the checkpoints of cells
    /// that hand off together.
    fn choose_staging_lead(&self, group: GroupId) -> Duration {
        let tenure_length = self.worker.schedule.get_tenure_length();
        let checkpoint_bytes =
            self.groups.get_status(group).map_or(0, |status| status.checkpoint_bytes);
        let copy_duration_ms = checkpoint_bytes * 1000 / self.staging_bytes_per_second;
        let random_lead =
            tenure_length.mul_f64(self.worker.random.borrow_mut().random_range(0.05..0.25));
        (random_lead + Duration::from_millis(copy_duration_ms)).min(tenure_length.mul_f64(0.9))
    }

    /// Brings the next holder's `preparation` up to `plan`. Returns whether the lease must stay here
    /// meanwhile: an owner that returns after a failure would otherwise get it with a cold cache.
    fn prepare_successor(
        &self,
        cell: CellId,
        plan: &Plan,
        preparation: &mut Option<Preparation>,
    ) -> bool {
        let (now, Placement { leader, voters, .. }) = (self.worker.get_time(), &plan.placement);
        let holder = self.worker.address.satellite;
        let was_scheduled = |it: Preparation| it.successor == *leader && !it.is_unscheduled;
        let is_unscheduled = *leader != holder && !preparation.is_some_and(was_scheduled);
        let successor = if *leader != holder { Some(*leader) } else { plan.successor };
        let Some(successor) = successor else { return false };
        let is_near = plan.is_handoff_near || *leader != holder;
        let next = Preparation { successor, is_near, is_unscheduled };
        if preparation.replace(next) != Some(next) {
            let delay = if *leader == holder { plan.tenure_end - now.wall } else { Duration::ZERO };
            self.service.prepare_handoff(cell, successor, now.monotonic + delay);
            let peers = &mut self.sender.borrow_health();
            if is_near && let Some(peers) = peers.list_peers_for(now.monotonic, successor) {
                let to = self.worker.get_peer_address(successor);
                self.worker.send_message(to, Priority::Bulk, &PeerMessage::ExpectedPeers(peers));
            }
        }
        is_unscheduled && voters.contains(&holder) && self.service.is_warming_successor(cell)
    }
}

#[cfg(test)]
mod tests {
    use zimra_orbit::{ScheduleParameters, Tenure};

    use super::*;

    const STAGING_LEAD: Duration = Duration::from_secs(40);

    struct Fixture {
        schedule: Schedule,
        tenure: Tenure,
        owners: Vec<SatelliteId>,
    }

    impl Fixture {
        fn new() -> Self {
            let schedule = Schedule::new(ScheduleParameters::default()).unwrap();
            let cell = Location::LAGOS.to_cell();
            let tenure = schedule.get_tenure(cell, Timestamp(1_000_000_000));
            let owners = schedule
                .list_tenures(cell, tenure.start)
                .take(4)
                .map(|tenure| tenure.owner)
                .collect();
            Self { schedule, tenure, owners }
        }

        fn create_planner(&self, owner_index: usize, by_transfer: bool) -> Planner<'_> {
            Planner {
                schedule: &self.schedule,
                cell: Location::LAGOS.to_cell(),
                holder: self.owners[owner_index],
                by_transfer,
                staging_lead: STAGING_LEAD,
                initial_voters: self.owners[..3].to_vec(),
                drain_end: Timestamp(0),
            }
        }
    }

    #[test]
    fn holder_warms_then_stages_then_prepares_then_transfers() {
        let fixture = Fixture::new();
        let planner = fixture.create_planner(0, true);
        let initial = planner.compute_plan(fixture.tenure.start, |_| true);
        assert_eq!(initial.placement.voters, fixture.owners[..3]);
        assert!(initial.placement.learners.is_empty());
        assert_eq!(initial.successor, Some(fixture.owners[1]));
        assert_eq!(initial.valid_until, fixture.tenure.end - STAGING_LEAD);

        let staging = planner.compute_plan(initial.valid_until, |_| true);
        assert_eq!(staging.placement.learners[..], [fixture.owners[3]]);
        assert!(!staging.is_handoff_near);

        let warming = planner.compute_plan(staging.valid_until, |_| true);
        assert_eq!((warming.successor, warming.is_handoff_near), (Some(fixture.owners[1]), true));
        assert_eq!(warming.placement.leader, fixture.owners[0]);

        let transfer = planner.compute_plan(warming.valid_until, |_| true);
        assert_eq!(transfer.placement.leader, fixture.owners[1]);
    }

    #[test]
    fn early_transfer_is_kept_but_elected_holder_returns_lease() {
        let fixture = Fixture::new();
        let time = fixture.tenure.end - Duration::from_millis(100);
        for (by_transfer, expected_index) in [(true, 1), (false, 0)] {
            let plan = fixture.create_planner(1, by_transfer).compute_plan(time, |_| true);
            assert_eq!(plan.placement.leader, fixture.owners[expected_index]);
        }
    }

    #[test]
    fn next_owner_passes_on_a_lease_that_arrives_long_before_its_tenure() {
        let fixture = Fixture::new();
        let plan = fixture.create_planner(1, true).compute_plan(fixture.tenure.start, |_| true);
        assert_eq!(plan.placement.leader, fixture.owners[0]);
    }

    #[test]
    fn previous_holder_remains_a_learner_until_the_drain_ends() {
        let fixture = Fixture::new();
        let drain_end = fixture.tenure.end + Duration::from_secs(4);
        let planner = Planner { drain_end, ..fixture.create_planner(1, true) };
        let draining = planner.compute_plan(fixture.tenure.end, |_| true);
        assert_eq!(draining.placement.voters, fixture.owners[1..]);
        assert_eq!(draining.placement.learners[..], [fixture.owners[0]]);
        assert_eq!(draining.valid_until, drain_end);
        assert!(planner.compute_plan(drain_end, |_| true).placement.learners.is_empty());
    }

    #[test]
    fn lease_is_never_transferred_within_a_host() {
        let parameters = ScheduleParameters { host_count: 3, ..ScheduleParameters::default() };
        let fixture = Fixture { schedule: Schedule::new(parameters).unwrap(), ..Fixture::new() };
        let get_host = |satellite| fixture.schedule.get_host(satellite);
        for mut holder in (0..30).map(SatelliteId) {
            for _ in 0..2 {
                let planner = Planner { holder, ..fixture.create_planner(0, false) };
                let leader = planner.compute_plan(fixture.tenure.start, |_| true).placement.leader;
                assert!(leader == holder || get_host(leader) != get_host(holder));
                holder = leader;
            }
            assert_eq!(holder, fixture.owners[0]);
        }
    }

    #[test]
    fn unusable_successor_is_skipped() {
        let fixture = Fixture::new();
        let plan = fixture
            .create_planner(0, true)
            .compute_plan(fixture.tenure.end, |satellite| satellite != fixture.owners[1]);
        assert_eq!(plan.placement.leader, fixture.owners[2]);
        assert!(!plan.placement.voters.contains(&fixture.owners[1]));
    }
}
