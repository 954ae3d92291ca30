//! A group avoids an unusable host without trying each of its hundreds of satellites.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::admin::CoreRequest;
use zimra_protocol::{GroupId, SatelliteId, WorkerAddress};
use zimra_replication::Role;

use super::creation::{FAULT_DURATION, assert_sign_up_succeeds};
use super::failover::{build_sign_up, run_for, start_cluster_with};
use crate::cluster::{Cluster, Condition};

/// Returns the full constellation on three hosts, and the owner of its only cell.
fn start_three_hosts() -> (Cluster, SatelliteId) {
    let hosts = (0..3).map(|index| format!("host{index}")).collect();
    let mut cluster =
        start_cluster_with(ClusterConfig { hosts, worker_count: 1, ..ClusterConfig::load_full() });
    let owner = cluster.schedule.get_tenure(build_sign_up().0, cluster.get_time()).owner;
    assert_sign_up_succeeds(&mut cluster, owner, Duration::from_secs(5));
    run_for(&mut cluster, Duration::from_secs(1));
    (cluster, owner)
}

fn add_host_condition(cluster: &mut Cluster, host: usize, condition: Condition) {
    let schedule = cluster.schedule.clone();
    for satellite in schedule.get_constellation().list_satellites() {
        if schedule.get_host(satellite) == host {
            cluster.add_condition(satellite, condition, FAULT_DURATION);
        }
    }
}

/// Returns the hosts of the voters of the held groups that `is_selected`.
fn list_voter_hosts(cluster: &Cluster, is_selected: impl Fn(&GroupId) -> bool) -> Vec<usize> {
    let statuses = cluster.list_cores().flat_map(|(_, core)| {
        let groups = core.list_groups().into_iter().filter(&is_selected);
        groups.filter_map(|group| core.get_group_status(group))
    });
    let voters = statuses.filter(|it| it.role == Role::Holder).flat_map(|it| it.voters);
    voters.map(|voter| cluster.schedule.get_host(voter)).collect()
}

#[test]
fn cell_leaves_a_large_draining_host_within_ten_seconds() {
    let (mut cluster, owner) = start_three_hosts();
    let host = cluster.schedule.get_host(owner);
    add_host_condition(&mut cluster, host, Condition::Draining);
    run_for(&mut cluster, Duration::from_secs(10));
    let hosts = list_voter_hosts(&cluster, |group| matches!(group, GroupId::Cell { .. }));
    assert!(hosts.len() == 3 && !hosts.contains(&host), "{hosts:?} while {host} drains");
}

#[test]
fn directory_shard_is_recovered_on_the_last_large_host_within_ten_seconds() {
    let (mut cluster, _) = start_three_hosts();
    let [satellite, lost_voters @ ..] = cluster.schedule.get_directory_satellites(0);
    for host in lost_voters.map(|voter| cluster.schedule.get_host(voter)) {
        add_host_condition(&mut cluster, host, Condition::Stopped);
    }
    run_for(&mut cluster, Duration::from_secs(3));
    let group = GroupId::Directory(0);
    let mut reply = cluster.send_admin_request(
        WorkerAddress { satellite, worker: 0 },
        CoreRequest::ForceRecovery { group, previous_lease_number: 0 },
    );
    run_for(&mut cluster, Duration::from_secs(10));
    assert_eq!(reply.try_recv(), Ok(Some(Ok(()))));
    let expected = [cluster.schedule.get_host(satellite); 3];
    assert_eq!(list_voter_hosts(&cluster, |it| *it == group), expected);
}
