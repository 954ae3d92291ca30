//! Cells whose newest replicas are all lost, while the directory has their progress.

use std::collections::BTreeSet;
use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::admin::CoreRequest;
use zimra_protocol::api::{AccountRequest, Password, Response};
use zimra_protocol::{AccountId, ErrorCode, GroupId, PostId, SatelliteId, Token, WorkerAddress};
use zimra_replication::{GroupStatus, Role};

use super::failover::{run_for, start_cluster_with};
use super::forced_recovery::{build_post, find_cell, list_replicas};
use super::requests::{build_sign_up_request, send_request, sign_up, start_request};
use crate::cluster::{Cluster, Condition};

const DIRECTORY: GroupId = GroupId::Directory(0);
const LATITUDE: f64 = 6.5;
const RESTART_DURATION: Duration = Duration::from_millis(100);
const FAILOVER_DURATION: Duration = Duration::from_secs(3);
/// Long enough for any election, and for the record of its lease.
const ELECTION_DURATION: Duration = Duration::from_secs(8);

/// The length of each satellite's log.
type Backup = Vec<(SatelliteId, usize)>;

/// A cluster with one cell, which fails the test when it gives out an id twice.
struct Fixture {
    cluster: Cluster,
    longitude: f64,
    group: GroupId,
    /// The voters of the directory.
    directory: Vec<SatelliteId>,
    token: Option<Token>,
    account_ids: BTreeSet<AccountId>,
    post_ids: BTreeSet<PostId>,
    sign_up_count: usize,
}

impl Fixture {
    /// Selects a cell that has no satellite in common with the directory.
    fn new() -> Self {
        let mut fixtures = (0..12).map(|index| Self::from_longitude(f64::from(index) * 15.0));
        let is_disjoint = |it: &Self| {
            list_replicas(&it.cluster, it.group).iter().all(|id| !it.directory.contains(id))
        };
        fixtures.find(is_disjoint).unwrap()
    }

    fn from_longitude(longitude: f64) -> Self {
        let config =
            ClusterConfig { time_scale: 0.01, worker_count: 1, ..ClusterConfig::load_dev() };
        let mut cluster = start_cluster_with(config);
        let token = Some(sign_up(&mut cluster, "first", LATITUDE, longitude).token);
        run_for(&mut cluster, Duration::from_secs(2));
        let group = find_cell(&cluster).1;
        let directory = list_replicas(&cluster, DIRECTORY);
        let (account_ids, post_ids) = Default::default();
        Self {
            cluster,
            longitude,
            group,
            directory,
            token,
            account_ids,
            post_ids,
            sign_up_count: 0,
        }
    }

    /// Returns a running satellite without a replica.
    fn select_entry_satellite(&self) -> SatelliteId {
        let replicas = list_replicas(&self.cluster, self.group);
        let satellites = self.cluster.schedule.get_constellation().list_satellites();
        let mut satellites = satellites.filter(|it| !self.directory.contains(it));
        satellites.find(|it| !replicas.contains(it)).unwrap()
    }

    /// Returns whether the cell has created an account.
    fn try_sign_up(&mut self) -> bool {
        self.try_sign_up_at(self.select_entry_satellite())
    }

    fn try_sign_up_at(&mut self, satellite: SatelliteId) -> bool {
        self.sign_up_count += 1;
        self.try_sign_up_as(satellite, &format!("user{}", self.sign_up_count))
    }

    fn try_sign_up_as(&mut self, satellite: SatelliteId, handle: &str) -> bool {
        let request = build_sign_up_request(handle, LATITUDE, self.longitude);
        let result = send_request(&mut self.cluster, satellite, None, request);
        let Ok(Response::Credentials(credentials)) = result else { return false };
        assert!(self.account_ids.insert(credentials.account_id), "the id names two accounts");
        true
    }

    /// Returns whether the cell has stored a post.
    fn try_post(&mut self) -> bool {
        let satellite = self.select_entry_satellite();
        let result = send_request(&mut self.cluster, satellite, self.token, build_post("text"));
        let Ok(Response::Post(post, _)) = result else { return false };
        assert!(self.post_ids.insert(post.decode().unwrap().post_id), "the id names two posts");
        true
    }

    fn take_backup(&mut self, satellites: Vec<SatelliteId>) -> Backup {
        let get_length = |id| (id, self.cluster.get_satellite(id).log.count_entries());
        satellites.into_iter().map(get_length).collect()
    }

    /// Restarts the satellites of `backup` on their old disks, after `downtime`.
    fn restore_backup(&mut self, backup: &[(SatelliteId, usize)], downtime: Duration) {
        for &(id, entry_count) in backup {
            self.cluster.add_condition(id, Condition::Stopped, downtime);
            self.cluster.get_satellite(id).log.truncate_entries(entry_count);
        }
    }

    /// Returns the disks of all satellites but those of the directory, so that no tombstone outlasts them.
    fn back_up_cell(&mut self) -> Backup {
        let satellites = self.cluster.schedule.get_constellation().list_satellites();
        let satellites = satellites.filter(|it| !self.directory.contains(it)).collect();
        self.take_backup(satellites)
    }

    fn roll_back_disks(&mut self, backup: &[(SatelliteId, usize)]) {
        self.restore_backup(backup, RESTART_DURATION);
        run_for(&mut self.cluster, ELECTION_DURATION);
    }

    fn get_holder_status(&self) -> GroupStatus {
        let statuses = self.cluster.list_cores().filter_map(|it| it.1.get_group_status(self.group));
        statuses.into_iter().find(|status| status.role == Role::Holder).unwrap()
    }

    fn stop_directory(&mut self, downtime: Duration) {
        for &id in &self.directory {
            self.cluster.add_condition(id, Condition::Stopped, downtime);
        }
    }

    /// Leaves the cell with the unfinished sign-up of `unfinished`, at the index that `user1` has got
    /// from older disks meanwhile.
    fn with_reissued_index() -> Self {
        const FAILOVER_COUNT: u32 = 12;
        let mut fixture = Self::new();
        let old_disks = fixture.back_up_cell();
        let position = fixture.get_holder_status().last_position;
        let request = build_sign_up_request("unfinished", LATITUDE, fixture.longitude);
        let satellite = fixture.select_entry_satellite();
        let _frames = start_request(&mut fixture.cluster, satellite, None, request);
        while fixture.get_holder_status().last_position == position {
            fixture.cluster.handle_next_event();
        }
        fixture.stop_directory(FAILOVER_COUNT * FAILOVER_DURATION + ELECTION_DURATION);
        run_for(&mut fixture.cluster, FAILOVER_DURATION);
        for _ in 0..FAILOVER_COUNT {
            let holder = find_cell(&fixture.cluster).0.satellite;
            fixture.cluster.add_condition(holder, Condition::Stopped, RESTART_DURATION);
            run_for(&mut fixture.cluster, FAILOVER_DURATION);
        }
        let lease_number = fixture.get_holder_status().lease_number;
        let copy_disk = |&(id, _): &_| (id, fixture.cluster.get_satellite(id).log.copy_disk());
        let new_disks = Vec::from_iter(old_disks.iter().map(copy_disk));

        fixture.roll_back_disks(&old_disks);
        run_for(&mut fixture.cluster, ELECTION_DURATION);
        assert!(fixture.try_sign_up());
        assert!(fixture.get_holder_status().lease_number < lease_number);

        for (id, log) in new_disks {
            fixture.cluster.add_condition(id, Condition::Stopped, RESTART_DURATION);
            fixture.cluster.get_satellite(id).log = log;
        }
        run_for(&mut fixture.cluster, ELECTION_DURATION);
        fixture
    }

    fn force_recovery(&mut self) {
        self.force_recovery_on(list_replicas(&self.cluster, self.group)[0]);
    }

    fn force_recovery_on(&mut self, satellite: SatelliteId) {
        let request = CoreRequest::ForceRecovery { group: self.group, previous_lease_number: 0 };
        let _reply =
            self.cluster.send_admin_request(WorkerAddress { satellite, worker: 0 }, request);
        run_for(&mut self.cluster, ELECTION_DURATION);
    }
}

#[test]
fn cell_on_old_disks_that_lack_an_account_waits_for_a_forced_recovery() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up_cell();
    assert!(fixture.try_post() && fixture.try_sign_up());
    fixture.roll_back_disks(&backup);
    assert!(!fixture.try_sign_up() && !fixture.try_post());
    fixture.force_recovery();
    assert!(fixture.try_sign_up() && fixture.try_post());
}

#[test]
fn cell_on_old_disks_that_lack_a_lease_waits_for_a_forced_recovery() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up_cell();
    assert!(fixture.try_post());
    let holder = find_cell(&fixture.cluster).0.satellite;
    fixture.cluster.add_condition(holder, Condition::Stopped, RESTART_DURATION);
    run_for(&mut fixture.cluster, ELECTION_DURATION);
    fixture.roll_back_disks(&backup);
    assert!(!fixture.try_post());
    fixture.force_recovery();
    assert!(fixture.try_post());
}

/// The directory records no progress for a post.
#[test]
fn cell_on_old_disks_that_lack_a_write_of_its_standby_copy_waits_for_a_forced_recovery() {
    let mut fixture = Fixture::new();
    let backup = fixture.take_backup(list_replicas(&fixture.cluster, fixture.group));
    assert!(fixture.try_post());
    run_for(&mut fixture.cluster, ELECTION_DURATION);
    fixture.roll_back_disks(&backup);
    assert!(!fixture.try_post());
    fixture.force_recovery();
    assert!(fixture.try_post());
}

/// The rollbacks remove the first recovery from all arbiters. The directory repairs each of its own.
#[test]
fn forced_recovery_learns_of_the_previous_one_from_the_directory() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up_cell();
    let directory_backup = fixture.take_backup(fixture.directory.clone());
    assert!(fixture.try_sign_up());
    for _ in 0..2 {
        fixture.roll_back_disks(&backup);
        for voter in directory_backup.chunks(1) {
            fixture.roll_back_disks(voter);
        }
        // The replicas have asked those arbiters meanwhile.
        fixture.roll_back_disks(&backup);
        fixture.force_recovery();
        assert!(fixture.try_post());
    }
}

/// The election asks a copy of the directory that lacks the account, while the others are down.
#[test]
fn cell_that_serves_from_old_disks_skips_the_accounts_that_the_directory_records() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up_cell();
    let directory = fixture.directory.clone();
    let stale_copy = fixture.take_backup(directory[..1].to_vec());
    assert!(fixture.try_sign_up());
    fixture.restore_backup(&stale_copy, RESTART_DURATION);
    for &id in &directory[1..] {
        fixture.cluster.add_condition(id, Condition::Stopped, 2 * ELECTION_DURATION);
    }
    fixture.roll_back_disks(&backup);
    assert!(fixture.try_post() && !fixture.try_sign_up());
    run_for(&mut fixture.cluster, ELECTION_DURATION);
    assert!((0..5).any(|_| fixture.try_sign_up()));
}

#[test]
fn restarted_cell_serves_its_sessions_while_its_directory_shard_has_no_holder() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up_cell();
    for &id in &fixture.directory[1..] {
        fixture.cluster.add_condition(id, Condition::Stopped, 2 * ELECTION_DURATION);
    }
    fixture.roll_back_disks(&backup);
    let request = AccountRequest::GetProfile { account_id: None };
    let satellite = find_cell(&fixture.cluster).0.satellite;
    assert!(send_request(&mut fixture.cluster, satellite, fixture.token, request).is_ok());
}

/// They keep their quorum, and reach only each other and the directory.
#[test]
fn voters_that_a_forced_recovery_gave_up_resign_at_their_next_sign_up() {
    let mut fixture = Fixture::new();
    let holder = find_cell(&fixture.cluster).0.satellite;
    let replicas = list_replicas(&fixture.cluster, fixture.group);
    let survivor = replicas.into_iter().find(|&it| it != holder).unwrap();
    fixture.cluster.add_condition(survivor, Condition::Stopped, 2 * ELECTION_DURATION);
    run_for(&mut fixture.cluster, 2 * ELECTION_DURATION - RESTART_DURATION);
    let lost = list_replicas(&fixture.cluster, fixture.group);
    let satellites = fixture.cluster.schedule.get_constellation().list_satellites();
    let others = satellites.filter(|it| !lost.contains(it) && !fixture.directory.contains(it));
    for other in Vec::from_iter(others) {
        for (id, peer) in lost.iter().flat_map(|&id| [(id, other), (other, id)]) {
            fixture.cluster.add_condition(id, Condition::LinkCut { peer }, 10 * ELECTION_DURATION);
        }
    }
    run_for(&mut fixture.cluster, 2 * RESTART_DURATION);
    let count_holders = |fixture: &Fixture| {
        let cores = fixture.cluster.list_cores();
        let statuses = cores.filter_map(|(_, core)| core.get_group_status(fixture.group));
        statuses.filter(|status| status.role == Role::Holder).count()
    };
    fixture.force_recovery_on(survivor);
    assert_eq!(count_holders(&fixture), 2);
    assert!(!fixture.try_sign_up_at(holder));
    run_for(&mut fixture.cluster, ELECTION_DURATION);
    assert_eq!(count_holders(&fixture), 1);
    assert!(fixture.try_sign_up_at(survivor));
}

#[test]
fn restarted_cell_serves_its_sessions_while_its_directory_shard_has_no_running_copy() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up_cell();
    fixture.stop_directory(10 * ELECTION_DURATION);
    fixture.roll_back_disks(&backup);
    run_for(&mut fixture.cluster, ELECTION_DURATION);
    assert!(fixture.try_post());
}

#[test]
fn unfinished_sign_up_does_not_get_an_id_that_older_disks_gave_out() {
    let mut fixture = Fixture::with_reissued_index();
    // The holder finishes sign-ups every 20 s.
    run_for(&mut fixture.cluster, Duration::from_secs(90));
    assert!(fixture.try_sign_up_as(fixture.select_entry_satellite(), "unfinished"));
}

/// Both accounts have the same password here, but the cell has only the hash of the unfinished one.
#[test]
fn password_of_an_unfinished_sign_up_does_not_open_the_account_that_got_its_id() {
    let mut fixture = Fixture::with_reissued_index();
    let satellite = fixture.select_entry_satellite();
    let mut results = (0..5).map(|_| {
        let (handle, password) = ("user1".into(), Password("password".into()));
        let request = AccountRequest::SignIn { handle, password, source: 0 };
        send_request(&mut fixture.cluster, satellite, None, request).map(drop)
    });
    let result = results.find(|result| !result.is_err_and(ErrorCode::is_retryable));
    assert_eq!(result, Some(Err(ErrorCode::InvalidCredentials)));
}

#[test]
fn cell_that_has_found_its_rollback_reports_it_and_waits_without_the_directory() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up_cell();
    assert!(fixture.try_post() && fixture.try_sign_up());
    fixture.roll_back_disks(&backup);
    let statuses =
        fixture.cluster.list_cores().filter_map(|it| it.1.get_group_status(fixture.group));
    assert_eq!(statuses.filter(|it| it.missing_position > it.last_position).count(), 3);
    fixture.stop_directory(10 * ELECTION_DURATION);
    run_for(&mut fixture.cluster, 5 * ELECTION_DURATION);
    assert!(!fixture.try_post());
}
