//! A sign-up creates and finds its cell despite faults.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::admin::{CoreRequest, ReplicaFilter};
use zimra_protocol::api::ServerFrame;
use zimra_protocol::{GroupId, LEASES_PER_RECOVERY, SatelliteId, WorkerAddress};

use super::failover::{build_sign_up, run_for, start_cluster, start_cluster_with};
use crate::cluster::{Cluster, Condition};

pub(super) const FAULT_DURATION: Duration = Duration::from_secs(120);

/// Repeats the sign-up at `satellite` after each error, until it succeeds.
#[track_caller]
pub(super) fn assert_sign_up_succeeds(
    cluster: &mut Cluster,
    satellite: SatelliteId,
    timeout: Duration,
) {
    let (address, start) = (WorkerAddress { satellite, worker: 0 }, cluster.get_time());
    let mut frames = cluster.open_connection(address, build_sign_up().1).1;
    while cluster.get_time() < start + timeout {
        match frames.try_recv() {
            Ok(ServerFrame::Response { result: Ok(_), .. }) => return,
            Ok(ServerFrame::Response { .. }) => {
                frames = cluster.open_connection(address, build_sign_up().1).1;
            }
            _ => run_for(cluster, Duration::from_millis(100)),
        }
    }
    panic!("no sign-up succeeded within {timeout:?}");
}

/// Hangs the disk of a cell's owner, and returns it and its successor a second before the handoff.
fn hang_disk_of_owner(cluster: &mut Cluster) -> [SatelliteId; 2] {
    let cell = build_sign_up().0;
    let first_end = cluster.schedule.get_tenure(cell, cluster.get_time()).end;
    let tenure = cluster.schedule.get_tenure(cell, first_end);
    let condition = Condition::SlowDisk { sync_delay: FAULT_DURATION };
    cluster.add_condition(tenure.owner, condition, FAULT_DURATION);
    run_for(cluster, tenure.end - cluster.get_time() - Duration::from_secs(1));
    [tenure.owner, cluster.schedule.get_tenure(cell, tenure.end).owner]
}

#[test]
fn cell_is_created_while_the_disk_of_its_creator_hangs() {
    let cluster = &mut start_cluster();
    let [_, successor] = hang_disk_of_owner(cluster);
    assert_sign_up_succeeds(cluster, successor, Duration::from_secs(5));
}

#[test]
fn cell_is_created_through_the_satellite_whose_disk_hangs() {
    let cluster = &mut start_cluster();
    let [owner, _] = hang_disk_of_owner(cluster);
    assert_sign_up_succeeds(cluster, owner, Duration::from_secs(5));
}

fn start_slow_cluster() -> Cluster {
    start_cluster_with(ClusterConfig { time_scale: 0.12, ..ClusterConfig::load_dev() })
}

/// Pauses the creator of a cell while its membership is joint, and returns the cell's next owner.
fn interrupt_creation(mut cluster: Cluster) -> (Cluster, SatelliteId) {
    let (cell, frame) = build_sign_up();
    let tenure_end = cluster.schedule.get_tenure(cell, cluster.get_time()).end;
    let delay = tenure_end - cluster.get_time();
    run_for(&mut cluster, delay);
    let [owner, successor, _] = cluster.schedule.select_voters(cell, cluster.get_time(), |_| true);
    let _connection = cluster.open_connection(WorkerAddress { satellite: owner, worker: 0 }, frame);
    let count_joint_replicas = |cluster: &Cluster| {
        let statuses = cluster.list_cores().flat_map(|(_, core)| {
            let cells =
                core.list_groups().into_iter().filter(|it| matches!(it, GroupId::Cell { .. }));
            cells.filter_map(|group| core.get_group_status(group))
        });
        statuses.filter(|status| status.is_joint).count()
    };
    while count_joint_replicas(&cluster) < 2 {
        cluster.handle_next_event();
    }
    cluster.add_condition(owner, Condition::Paused, FAULT_DURATION);
    (cluster, successor)
}

#[test]
fn cell_is_created_after_its_creator_stops_with_a_joint_membership() {
    let (mut cluster, successor) = interrupt_creation(start_slow_cluster());
    assert_sign_up_succeeds(&mut cluster, successor, Duration::from_millis(2500));
}

#[test]
fn recovered_creation_attempt_is_named_by_the_directory() {
    let (mut cluster, successor) = interrupt_creation(start_slow_cluster());
    run_for(&mut cluster, Duration::from_secs(10));
    let list_replicas = |cluster: &Cluster| {
        Vec::from_iter(
            cluster.list_cores().flat_map(|(_, it)| it.list_replicas(ReplicaFilter::All)),
        )
    };
    let mut groups = list_replicas(&cluster).into_iter().map(|replica| replica.group);
    let group = groups.find(|group| matches!(group, GroupId::Cell { .. })).unwrap();
    let worker = group.select_worker(cluster.config.get_worker_layout());
    let address = WorkerAddress { satellite: successor, worker };
    let mut reply = cluster.send_admin_request(
        address,
        CoreRequest::ForceRecovery { group, previous_lease_number: 0 },
    );
    run_for(&mut cluster, Duration::from_secs(10));
    assert_eq!(reply.try_recv(), Ok(Some(Ok(()))));
    let replicas = list_replicas(&cluster);
    assert!(replicas.iter().any(|replica| replica.group == group && replica.is_serving));
    assert_eq!(Vec::from_iter(replicas.into_iter().flat_map(|it| it.registered_cells)), [group]);
}

#[test]
fn cell_is_created_while_one_of_three_hosts_is_down() {
    let hosts = (0..3).map(|index| format!("host{index}")).collect();
    let cluster = &mut start_cluster_with(ClusterConfig { hosts, ..ClusterConfig::load_dev() });
    let (schedule, cell) = (cluster.schedule.clone(), build_sign_up().0);
    let start = schedule.get_tenure(cell, cluster.get_time() + Duration::from_secs(3)).end;
    let [owner, _, third] = schedule.select_voters(cell, start, |_| true);
    for satellite in schedule.get_constellation().list_satellites() {
        if schedule.get_host(satellite) == schedule.get_host(third) {
            cluster.add_condition(satellite, Condition::Stopped, FAULT_DURATION);
        }
    }
    run_for(cluster, start - cluster.get_time());
    assert_sign_up_succeeds(cluster, owner, Duration::from_secs(5));
}

#[test]
fn cell_is_found_while_three_adjacent_scheduled_owners_are_down() {
    let cluster = &mut start_slow_cluster();
    let (schedule, cell) = (cluster.schedule.clone(), build_sign_up().0);
    run_for(cluster, schedule.get_tenure(cell, cluster.get_time()).end - cluster.get_time());
    assert_sign_up_succeeds(cluster, SatelliteId(2), Duration::from_secs(4));
    for voter in schedule.select_voters(cell, cluster.get_time(), |_| true) {
        cluster.add_condition(voter, Condition::Stopped, FAULT_DURATION);
        run_for(cluster, Duration::from_secs(8));
    }
    let has_holder = cluster.list_cores().any(|(_, core)| {
        let mut cells =
            core.list_groups().into_iter().filter(|it| matches!(it, GroupId::Cell { .. }));
        cells.any(|group| core.get_group_status(group).is_some_and(|it| it.holder.is_some()))
    });
    assert!(has_holder, "the cell has no holder");
    assert_sign_up_succeeds(cluster, SatelliteId(2), Duration::from_secs(10));
}

/// Lists the active replicas of cells, each with its number of skipped ranges.
fn list_cell_replicas(cluster: &Cluster) -> Vec<(WorkerAddress, GroupId, u8)> {
    Vec::from_iter(cluster.list_cores().flat_map(|(address, core)| {
        core.list_groups().into_iter().filter_map(move |group| {
            Some((address, group, core.get_cell_state(group)?.streams.gaps.count_recoveries()))
        })
    }))
}

fn clear_disks(cluster: &mut Cluster, satellites: &[SatelliteId]) {
    for &satellite in satellites {
        cluster.add_condition(satellite, Condition::Stopped, Duration::from_secs(1));
        cluster.get_satellite(satellite).log.clear();
    }
    run_for(cluster, Duration::from_secs(3));
}

fn recover_group(cluster: &mut Cluster, satellite: SatelliteId, group: GroupId) {
    let worker = group.select_worker(cluster.config.get_worker_layout());
    let request = CoreRequest::ForceRecovery { group, previous_lease_number: 0 };
    let _reply = cluster.send_admin_request(WorkerAddress { satellite, worker }, request);
    run_for(cluster, Duration::from_secs(5));
}

/// The lost replicas may have committed the activation, and then issued ids of the second range.
#[test]
fn recovery_from_an_inactive_replica_adds_to_the_ranges_of_a_recovered_shard() {
    let mut cluster = start_slow_cluster();
    let [survivor, lost_voters @ ..] = cluster.schedule.get_directory_satellites(0);
    clear_disks(&mut cluster, &lost_voters);
    recover_group(&mut cluster, survivor, GroupId::Directory(0));
    let (mut cluster, successor) = interrupt_creation(cluster);
    run_for(&mut cluster, Duration::from_secs(10));
    let groups = cluster.list_cores().flat_map(|(_, core)| core.list_groups());
    let group = groups.filter(|group| matches!(group, GroupId::Cell { .. })).min().unwrap();
    recover_group(&mut cluster, successor, group);
    assert_eq!(list_cell_replicas(&cluster)[0].2, 2, "the range of ids is reused");
}

/// Only the arbiters know of the cell's recovery, as if the operator had used two data directories.
#[test]
fn cell_that_replaces_a_lost_one_skips_the_recoveries_that_arbiters_recorded() {
    let cluster =
        &mut start_cluster_with(ClusterConfig { time_scale: 0.001, ..ClusterConfig::load_dev() });
    let [survivor, lost_voters @ ..] = cluster.schedule.get_directory_satellites(0);
    let return_time = cluster.get_time() + Duration::from_secs(20);
    cluster.add_condition(survivor, Condition::Stopped, return_time - cluster.get_time());
    assert_sign_up_succeeds(cluster, lost_voters[0], Duration::from_secs(5));
    run_for(cluster, Duration::from_secs(1));
    let replicas = list_cell_replicas(cluster);
    clear_disks(cluster, &Vec::from_iter(replicas[1..].iter().map(|it| it.0.satellite)));
    recover_group(cluster, replicas[0].0.satellite, replicas[0].1);

    let replicas = list_cell_replicas(cluster);
    assert_eq!(replicas[0].2, 1);
    let standbys = (cluster.list_cores())
        .filter(|(_, core)| !core.list_standby_copies(&ReplicaFilter::All).is_empty())
        .map(|(address, _)| address.satellite);
    let lost = replicas.iter().map(|it| it.0.satellite).chain(lost_voters).chain(standbys);
    let lost = Vec::from_iter(lost);
    clear_disks(cluster, &lost);
    run_for(cluster, return_time - cluster.get_time() + Duration::from_secs(1));
    recover_group(cluster, survivor, GroupId::Directory(0));
    assert_sign_up_succeeds(cluster, survivor, Duration::from_secs(10));
    assert_eq!(list_cell_replicas(cluster)[0].2, 2, "the range of ids is reused");
}

#[test]
fn operator_counts_reach_a_recovered_shard() {
    check_operator_counts(|_| {});
}

#[test]
fn operator_counts_outlast_a_restart_before_the_registration() {
    check_operator_counts(|cluster| cluster.stop_all(Duration::from_secs(1)));
}

/// `inject_fault` runs while the registration waits for a paused satellite.
fn check_operator_counts(inject_fault: impl FnOnce(&mut Cluster)) {
    let cluster = &mut start_slow_cluster();
    let [survivor, lost_voters @ ..] = cluster.schedule.get_directory_satellites(0);
    clear_disks(cluster, &lost_voters);
    let cell = build_sign_up().0;
    let worker = cell.select_worker(cluster.config.get_worker_layout());
    let request = CoreRequest::StorePastLease { cell, lease_number: LEASES_PER_RECOVERY };
    let satellites = Vec::from_iter(cluster.schedule.get_constellation().list_satellites());
    let _replies = Vec::from_iter(satellites.iter().map(|&satellite| {
        cluster.send_admin_request(WorkerAddress { satellite, worker }, request.clone())
    }));
    let paused = satellites.iter().rfind(|&it| *it != survivor && !lost_voters.contains(it));
    cluster.add_condition(*paused.unwrap(), Condition::Paused, Duration::from_secs(3));
    let request =
        CoreRequest::ForceRecovery { group: GroupId::Directory(0), previous_lease_number: 0 };
    let _reply =
        cluster.send_admin_request(WorkerAddress { satellite: survivor, worker: 0 }, request);
    run_for(cluster, Duration::from_millis(1200));
    inject_fault(cluster);
    run_for(cluster, Duration::from_secs(5));
    assert_sign_up_succeeds(cluster, survivor, Duration::from_secs(20));
    assert_eq!(list_cell_replicas(cluster)[0].2, 2, "the range of ids is reused");
}
