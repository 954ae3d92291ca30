//! With a quarter of the slots vacant for good, a cell keeps three voters, hands off, and is found.

use std::collections::BTreeSet;
use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_orbit::Location;
use zimra_protocol::api::{
    AccountRequest, Credentials, Password, PostRequest, Response, SyncPosition,
};
use zimra_protocol::{CellId, GroupId, SatelliteId};
use zimra_replication::{GroupStatus, Role};

use super::failover::{run_for, start_cluster_with};
use super::forced_recovery::build_post;
use super::requests::{build_sign_up_request, send_request, sign_up};
use crate::cluster::{Cluster, Condition};
use crate::random::Random;

const FOR_EVER: Duration = Duration::from_secs(1_000_000);
const LAGOS: (f64, f64) = (6.5, 3.4);

struct Fixture {
    cluster: Cluster,
    cell: CellId,
    vacant: BTreeSet<SatelliteId>,
}

impl Fixture {
    /// Starts a cluster with tenures of 10 s, and an account in its only cell.
    fn new(profile: ClusterConfig, host_count: usize) -> Self {
        Self::with_tenure(profile, host_count, 10.0)
    }

    fn with_tenure(profile: ClusterConfig, host_count: usize, tenure_s: f64) -> Self {
        let hosts = (0..host_count).map(|index| format!("host{index}")).collect();
        let time_scale = profile.build_schedule().unwrap().get_tenure_length().as_secs_f64()
            / tenure_s
            * profile.time_scale;
        let mut cluster =
            start_cluster_with(ClusterConfig { hosts, worker_count: 1, time_scale, ..profile });
        let sign_up = build_sign_up_request("ada", LAGOS.0, LAGOS.1);
        send_request(&mut cluster, SatelliteId(0), None, sign_up).unwrap();
        let cell = Location::new(LAGOS.0, LAGOS.1).unwrap().to_cell();
        Self { cluster, cell, vacant: BTreeSet::new() }
    }

    /// Stops `satellites` for good, up to a quarter of all. No group loses a second voter before it
    /// has replaced the first.
    fn vacate_slots(&mut self, satellites: impl IntoIterator<Item = SatelliteId>) {
        let vacant_count = self.cluster.schedule.get_constellation().get_satellite_count() / 4;
        for satellite in satellites {
            let mut cores = self.cluster.list_cores().filter(|(it, _)| it.satellite == satellite);
            let has_replica = cores.any(|(_, core)| !core.list_groups().is_empty());
            drop(cores);
            if self.vacant.len() < vacant_count && self.vacant.insert(satellite) {
                self.cluster.add_condition(satellite, Condition::Stopped, FOR_EVER);
                run_for(&mut self.cluster, u32::from(has_replica) * Duration::from_secs(15));
            }
        }
    }

    fn list_replicas(&self) -> Vec<(SatelliteId, GroupStatus)> {
        Vec::from_iter(self.cluster.list_cores().filter_map(|(address, core)| {
            let group =
                core.list_groups().into_iter().find(|it| matches!(it, GroupId::Cell { .. }))?;
            Some((address.satellite, core.get_group_status(group)?))
        }))
    }

    fn list_running_voters(&self) -> Vec<SatelliteId> {
        let holder = self.list_replicas().into_iter().find(|(_, it)| it.role == Role::Holder);
        let mut voters = holder.expect("the cell has no holder").1.voters;
        voters.retain(|it| !self.vacant.contains(it));
        voters
    }

    /// Checks the cell late in each of `tenure_count` tenures, and calls it from another satellite each time.
    fn check_tenures(&mut self, tenure_count: usize) {
        let (schedule, random) = (self.cluster.schedule.clone(), Random::new(0));
        let mut running = Vec::from_iter(schedule.get_constellation().list_satellites());
        running.retain(|it| !self.vacant.contains(it));
        let tenures = schedule.list_tenures(self.cell, self.cluster.get_time()).skip(1);
        for (index, tenure) in tenures.take(tenure_count).enumerate() {
            let delay = tenure.end - Duration::from_secs(3) - self.cluster.get_time();
            run_for(&mut self.cluster, delay);
            self.cluster.observations.clear();
            let replicas = self.list_replicas();
            let context = format!(
                "tenure {index} of {} satellites on {} hosts: {replicas:?}",
                running.len(),
                self.cluster.config.hosts.len()
            );
            let holder = replicas.iter().find(|(_, status)| status.role == Role::Holder);
            let (holder, status) = holder.unwrap_or_else(|| panic!("no holder in {context}"));
            assert!(
                status.voters.len() == 3 && status.voters.iter().all(|it| running.contains(it)),
                "{context}"
            );
            let host_counts =
                [&status.voters, &running].map(|it| schedule.measure_spread(it).host_count);
            assert_eq!(host_counts[0], host_counts[1], "{context}");
            assert!(*holder == tenure.owner || self.vacant.contains(&tenure.owner), "{context}");

            let password = Password("password".into());
            let sign_in = AccountRequest::SignIn { handle: "ada".into(), password, source: 0 };
            let caller = random.choose_item(&running);
            let result = send_request(&mut self.cluster, caller, None, sign_in);
            assert!(result.is_ok(), "satellite {caller} got {result:?} in {context}");
        }
    }

    /// Lists the owners of the cell, beginning `offset` tenures from now.
    fn list_owners(&self, offset: usize, count: usize) -> Vec<SatelliteId> {
        let tenures = self.cluster.schedule.list_tenures(self.cell, self.cluster.get_time());
        tenures.skip(offset).take(count).map(|tenure| tenure.owner).collect()
    }
}

fn list_configurations() -> impl Iterator<Item = (ClusterConfig, usize)> {
    let profiles = [ClusterConfig::load_dev(), ClusterConfig::load_full()].into_iter();
    profiles.flat_map(|profile| [1, 3, 5].map(|host_count| (profile.clone(), host_count)))
}

#[test]
fn cell_hands_off_among_random_vacancies() {
    for (seed, (profile, host_count)) in (0..).zip(list_configurations()) {
        let (mut fixture, random) = (Fixture::new(profile, host_count), Random::new(seed));
        let satellites =
            Vec::from_iter(fixture.cluster.schedule.get_constellation().list_satellites());
        fixture.vacate_slots((0..satellites.len()).map(|_| random.choose_item(&satellites)));
        fixture.check_tenures(60);
    }
}

#[test]
fn cell_hands_off_across_a_run_of_vacant_owners() {
    for (profile, host_count) in list_configurations() {
        for run_length in [3, 8, 20] {
            let mut fixture = Fixture::new(profile.clone(), host_count);
            fixture.vacate_slots(fixture.list_owners(8, run_length));
            fixture.check_tenures(run_length + 12);
        }
    }
}

#[test]
fn cell_hands_off_across_vacant_planes() {
    for (profile, host_count) in list_configurations() {
        let mut fixture = Fixture::new(profile.clone(), host_count);
        let constellation = profile.constellation;
        let planes = fixture.list_owners(0, 1000).into_iter().map(|it| constellation.get_plane(it));
        let mut planes = Vec::from_iter(planes);
        planes.dedup();
        fixture.vacate_slots(planes[1..].iter().flat_map(|&plane| {
            constellation.list_satellites().filter(move |it| constellation.get_plane(*it) == plane)
        }));
        fixture.check_tenures(100);
    }
}

#[test]
fn lost_satellites_of_one_host_do_not_hide_its_others() {
    for profile in [ClusterConfig::load_dev(), ClusterConfig::load_full()] {
        let mut fixture = Fixture::with_tenure(profile, 3, 1000.0);
        let (schedule, time) = (fixture.cluster.schedule.clone(), fixture.cluster.get_time());
        let mut candidates = schedule.list_cell_candidates(fixture.cell, time);
        let host = schedule.get_host(candidates[2]);
        candidates.retain(|it| schedule.get_host(*it) == host);
        fixture.vacate_slots(candidates[..candidates.len() * 3 / 4].iter().take(40).copied());
        let voters = fixture.list_running_voters();
        assert_eq!(schedule.measure_spread(&voters).host_count, 3, "{voters:?}");
    }
}

#[test]
fn lost_voter_before_vacant_slots_is_replaced_within_ten_seconds() {
    for (host_count, vacant_count) in [(1, 20), (3, 72), (5, 390)] {
        let mut fixture = Fixture::with_tenure(ClusterConfig::load_full(), host_count, 1000.0);
        let (schedule, time) = (fixture.cluster.schedule.clone(), fixture.cluster.get_time());
        let candidates = schedule.list_cell_candidates(fixture.cell, time);
        fixture.vacate_slots(candidates[3..].iter().take(vacant_count).copied());
        fixture.cluster.add_condition(candidates[0], Condition::Stopped, FOR_EVER);
        fixture.vacant.insert(candidates[0]);
        run_for(&mut fixture.cluster, Duration::from_secs(10));
        let voters = fixture.list_running_voters();
        assert_eq!(voters.len(), 3, "before {vacant_count} vacant slots: {voters:?}");
        assert_eq!(schedule.measure_spread(&voters).host_count, host_count.min(3), "{voters:?}");
    }
}

/// Runs of owners up to a whole plane, in a cluster of `full`. Each case has a host count and a length.
const VACANT_RUNS: [(usize, usize); 5] = [(1, 2), (3, 3), (5, 5), (3, 20), (5, 72)];

/// Returns a cell that has left the first `vacant_count` of its candidates, and the token of its account.
fn start_beyond_vacant_slots(host_count: usize, vacant_count: usize) -> (Fixture, Credentials) {
    let mut fixture = Fixture::with_tenure(ClusterConfig::load_full(), host_count, 10_000.0);
    let account = sign_up(&mut fixture.cluster, "ada", LAGOS.0, LAGOS.1);
    let candidates =
        fixture.cluster.schedule.list_cell_candidates(fixture.cell, fixture.cluster.get_time());
    fixture.vacate_slots(candidates[..vacant_count].iter().rev().copied());
    (fixture, account)
}

#[test]
fn first_write_of_any_satellite_reaches_a_cell_beyond_vacant_slots() {
    for (host_count, vacant_count) in VACANT_RUNS {
        let (mut fixture, account) = start_beyond_vacant_slots(host_count, vacant_count);
        for caller in
            (0..1584).step_by(61).map(SatelliteId).filter(|it| !fixture.vacant.contains(it))
        {
            let result =
                send_request(&mut fixture.cluster, caller, Some(account.token), build_post("text"));
            assert!(
                result.is_ok(),
                "beyond {vacant_count} slots, satellite {caller} got {result:?}"
            );
        }
    }
}

#[test]
fn distant_post_reaches_a_feed_beyond_vacant_slots_within_ten_seconds() {
    for (host_count, vacant_count) in VACANT_RUNS.into_iter().chain([(5, 390)]) {
        let (mut fixture, reader) = start_beyond_vacant_slots(host_count, vacant_count);
        let holder = fixture.list_running_voters()[0];
        let cluster = &mut fixture.cluster;
        let Ok(Response::Credentials(author)) =
            send_request(cluster, holder, None, build_sign_up_request("lima", -12.0, -77.0))
        else {
            panic!("the author cannot sign up");
        };
        let follow =
            PostRequest::SetFollowing { account_id: author.account_id, is_following: true };
        send_request(cluster, holder, Some(reader.token), follow).unwrap();
        run_for(cluster, Duration::from_secs(20));
        send_request(cluster, holder, Some(author.token), build_post("text")).unwrap();
        run_for(cluster, Duration::from_secs(9));
        let load = PostRequest::GetFeed { position: SyncPosition::Newest, limit: 10 };
        let Ok(Response::Feed(page)) = send_request(cluster, holder, Some(reader.token), load)
        else {
            panic!("the feed does not load");
        };
        assert_eq!(page.items.decode().unwrap().len(), 1, "beyond {vacant_count} slots");
    }
}

#[test]
fn first_sign_up_creates_a_cell_below_vacant_slots() {
    for (host_count, vacant_count) in VACANT_RUNS {
        let mut fixture = Fixture::with_tenure(ClusterConfig::load_full(), host_count, 10_000.0);
        let cell = Location::new(-12.0, -77.0).unwrap().to_cell();
        let candidates =
            fixture.cluster.schedule.list_cell_candidates(cell, fixture.cluster.get_time());
        fixture.vacate_slots(candidates[..vacant_count].iter().copied());
        let sign_up = build_sign_up_request("lima", -12.0, -77.0);
        let result = send_request(&mut fixture.cluster, SatelliteId(800), None, sign_up);
        assert!(result.is_ok(), "below {vacant_count} slots, the sign-up got {result:?}");
    }
}

#[test]
fn former_voter_drops_its_copy_although_the_other_former_voters_never_return() {
    let mut fixture = Fixture::new(ClusterConfig::load_full(), 5);
    run_for(&mut fixture.cluster, Duration::from_secs(1));
    let replicas = Vec::from_iter(fixture.list_replicas().into_iter().map(|(id, _)| id));
    fixture.cluster.add_condition(replicas[0], Condition::Stopped, Duration::from_secs(100));
    run_for(&mut fixture.cluster, Duration::from_secs(3));
    fixture.vacate_slots(replicas[1..].iter().copied());
    run_for(&mut fixture.cluster, Duration::from_secs(120));
    assert!(fixture.list_replicas().iter().all(|(id, _)| *id != replicas[0]));
}
