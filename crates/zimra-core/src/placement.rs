//! Derives from the schedule where each held group should be, and tells the replication engine.
//!
//! A placement is only a goal. The engine moves towards it when that is safe, so a wrong clock or a
//! wrong suspicion causes a needless move and nothing worse.

use std::time::Duration;

use rand::Rng;
use smallvec::SmallVec;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::{CellId, GroupId, Priority, SatelliteId, Timestamp};
use zimra_replication::Placement;

use crate::wire::PeerMessage;
use crate::worker::Worker;

/// A handoff that has not happened this long after its scheduled time counts as late.
const LATE_HANDOFF_DELAY: Duration = Duration::from_secs(1);
/// How often a postponed handoff, or its preparation, checks whether it can proceed.
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// In a cell with this many accounts, the event streams are too many to poll the successor at once.
const LARGE_CELL_ACCOUNT_COUNT: u32 = 10_000;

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
    /// The next holder, once it is time to warm its caches.
    successor: Option<SatelliteId>,
    tenure_end: Timestamp,
    /// When the plan next changes by the schedule alone.
    valid_until: Timestamp,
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
        let warming_start = tenure_end - self.schedule.get_tenure_length() / 3;
        let voters = self.schedule.select_voters(self.cell, time, &is_usable);
        let next_voters = self.schedule.select_voters(self.cell, tenure_end, &is_usable);
        // The previous holder's clock may be ahead of this one. Its transfer is not undone.
        let is_early = self.by_transfer && self.holder == next_voters[0];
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
        let step_times = [self.drain_end, staging_start, warming_start]
            .into_iter()
            .filter(|start| *start > time);
        Plan {
            placement: Placement { leader, voters, learners },
            successor: Some(self.select_leader(next_voters))
                .filter(|next| time >= warming_start && *next != self.holder),
            tenure_end,
            valid_until: step_times.fold(tenure_end, Timestamp::min),
        }
    }
}

impl Worker {
    /// Keeps the placement of a held cell up to date. It runs until it is cancelled.
    pub(crate) async fn follow_schedule(&self, group: GroupId, cell: CellId, by_transfer: bool) {
        let holder = self.address.satellite;
        let mut planner = Planner {
            schedule: &self.schedule,
            cell,
            holder,
            by_transfer,
            staging_lead: self.choose_staging_lead(group),
            initial_voters: self.get_status(group).map(|status| status.voters).unwrap_or_default(),
            drain_end: Timestamp(0),
        };
        let drain_end = self.get_time().monotonic + self.get_drain_duration(cell);
        // Satellites whose clocks disagree by a whole tenure would otherwise pass the lease to and
        // fro without serving. An elected holder does not wait, because its clients are elsewhere.
        let minimum_lease_duration = if by_transfer {
            (self.schedule.get_tenure_length() / 8).min(Duration::from_secs(1))
        } else {
            Duration::ZERO
        };
        let earliest_transfer = self.get_time().monotonic + minimum_lease_duration;
        let mut prepared_successor = None;
        let mut late_at = None;
        loop {
            let now = self.get_time();
            // The wall clock may have stepped since the last plan.
            planner.drain_end =
                now.wall + (drain_end - now.monotonic) - (now.monotonic - drain_end);
            let postponed_time = self.postpone_handoff(cell, now.wall);
            let mut plan =
                planner.compute_plan(postponed_time.unwrap_or(now.wall), |it| self.is_usable(it));
            let mut deadline = now.monotonic
                + postponed_time.map_or(plan.valid_until - now.wall, |_| READINESS_POLL_INTERVAL);
            if plan.placement.leader == holder && postponed_time.is_none() {
                late_at = None;
            } else if now.monotonic < earliest_transfer && plan.placement.voters.contains(&holder) {
                plan.placement.leader = holder;
                deadline = deadline.min(earliest_transfer);
            } else {
                self.expedite_round();
                let late_at = late_at.get_or_insert(now.monotonic + LATE_HANDOFF_DELAY);
                if now.monotonic >= *late_at {
                    self.counters.late_handoffs.increment();
                    *late_at = now.monotonic + self.schedule.get_tenure_length();
                }
                deadline = deadline.min(*late_at);
            }
            // A new or newly elected holder serves a little later, and only then can it warm a cache.
            if self.get_served_group(cell).is_none() && plan.successor.take().is_some() {
                deadline = deadline.min(now.monotonic + READINESS_POLL_INTERVAL);
            }
            if let Some(successor) = plan.successor.filter(|_| plan.successor != prepared_successor)
            {
                self.prepare_successor(cell, successor, plan.tenure_end);
            }
            prepared_successor = plan.successor;
            self.engine.borrow_mut().set_placement(now.monotonic, group, plan.placement);
            self.timers.run_until(deadline, self.placement_outdated.listen()).await;
        }
    }

    /// Returns whether a transfer of `cell` now would be on schedule. Otherwise it is late, or it
    /// leaves a draining satellite, or it returns the cell to an owner that had failed.
    pub(crate) fn is_handoff_due(&self, cell: CellId) -> bool {
        let now = self.get_time().wall;
        self.schedule.get_tenure(cell, now + LATE_HANDOFF_DELAY).start + LATE_HANDOFF_DELAY >= now
    }

    /// Returns the last instant of this satellite's tenure if that has ended, but the lease should
    /// stay until the successor's cache is warm. It stays only while the clients can stay too.
    fn postpone_handoff(&self, cell: CellId, time: Timestamp) -> Option<Timestamp> {
        if !self.is_accepting_replicas() || !self.get_service().is_warming_successor(cell) {
            return None;
        }
        let last_instant = self.schedule.get_tenure(cell, time).start - Duration::from_micros(1);
        let tenure = self.schedule.get_tenure(cell, last_instant);
        (tenure.owner == self.address.satellite
            && time < self.schedule.get_latest_handoff(Location::from_cell(cell)?, tenure))
        .then_some(last_instant)
    }

    /// Moves the lease of a held directory shard away while this satellite is not usable. It runs
    /// until it is cancelled.
    pub(crate) async fn place_directory_shard(&self, shard: u16) {
        let holder = self.address.satellite;
        let voters = self.schedule.get_directory_satellites(shard);
        loop {
            let leader =
                [holder].into_iter().chain(voters).find(|satellite| self.is_usable(*satellite));
            let placement =
                Placement { leader: leader.unwrap_or(holder), voters, learners: SmallVec::new() };
            let now = self.get_time().monotonic;
            self.engine.borrow_mut().set_placement(now, GroupId::Directory(shard), placement);
            self.placement_outdated.listen().await;
        }
    }

    /// Returns how long the previous holder of `cell` remains a learner. Its replica tells it which
    /// of its event streams must poll the successor, until the clients have moved the others.
    pub(crate) fn get_drain_duration(&self, cell: CellId) -> Duration {
        let account_count = self.peek_cell(cell).map_or(0, |state| state.get_account_count());
        if account_count < LARGE_CELL_ACCOUNT_COUNT {
            return Duration::ZERO;
        }
        self.schedule.get_client_overlap()
    }

    fn is_usable(&self, satellite: SatelliteId) -> bool {
        if satellite == self.address.satellite {
            return self.is_accepting_replicas();
        }
        !self.engine.borrow().is_suspected(satellite)
    }

    /// Returns a lead that covers the cell's size. Its random part spreads the checkpoints of cells
    /// that hand off together.
    fn choose_staging_lead(&self, group: GroupId) -> Duration {
        let tenure_length = self.schedule.get_tenure_length();
        let checkpoint_bytes = self.get_status(group).map_or(0, |status| status.checkpoint_bytes);
        let copy_duration_ms = checkpoint_bytes * 1000 / self.staging_bytes_per_second;
        let random_lead = tenure_length.mul_f64(self.random.borrow_mut().random_range(0.05..0.25));
        (random_lead + Duration::from_millis(copy_duration_ms)).min(tenure_length.mul_f64(0.9))
    }

    fn prepare_successor(&self, cell: CellId, successor: SatelliteId, handoff_time: Timestamp) {
        let now = self.get_time();
        let handoff_at = now.monotonic + (handoff_time - now.wall);
        self.get_service().prepare_handoff(cell, successor, handoff_at);
        if let Some(peers) = self.router.borrow_mut().peers.list_peers_for(now.monotonic, successor)
        {
            self.send_message(
                self.get_peer_address(successor),
                Priority::Bulk,
                &PeerMessage::ExpectedPeers(peers),
            );
        }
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
    fn holder_stages_then_warms_then_transfers() {
        let fixture = Fixture::new();
        let planner = fixture.create_planner(0, true);
        let initial = planner.compute_plan(fixture.tenure.start, |_| true);
        assert_eq!(initial.placement.voters, fixture.owners[..3]);
        assert!(initial.placement.learners.is_empty());
        assert_eq!(initial.valid_until, fixture.tenure.end - STAGING_LEAD);

        let staging = planner.compute_plan(initial.valid_until, |_| true);
        assert_eq!(staging.placement.learners[..], [fixture.owners[3]]);
        assert_eq!(staging.successor, None);

        let warming = planner.compute_plan(staging.valid_until, |_| true);
        assert_eq!(warming.successor, Some(fixture.owners[1]));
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
