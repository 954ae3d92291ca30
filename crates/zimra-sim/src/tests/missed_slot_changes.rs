//! Satellites that an operator's change of the slot table did not reach.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::{GroupId, SatelliteId, Token};

use super::failover::{run_for, start_cluster_with};
use super::forced_recovery::{build_post, find_cell, list_replicas};
use super::requests::{send_request, sign_up};
use crate::cluster::{Cluster, Condition};

/// Returns a cluster whose only cell has no learner and no satellite in common with the directory,
/// because the frames of either would spread the table.
fn start_isolated_cell(profile: ClusterConfig) -> (Cluster, Token) {
    let config = ClusterConfig { time_scale: 0.01, worker_count: 1, ..profile };
    let start_at_longitude = |longitude: u8| {
        let mut cluster = start_cluster_with(config.clone());
        let token = sign_up(&mut cluster, "ada", 6.5, longitude.into()).token;
        run_for(&mut cluster, Duration::from_secs(2));
        let [cell, directory] =
            [find_cell(&cluster).1, GroupId::Directory(0)].map(|it| list_replicas(&cluster, it));
        let is_isolated = cell.len() == 3 && cell.iter().all(|it| !directory.contains(it));
        is_isolated.then_some((cluster, token))
    };
    (0..180).step_by(15).find_map(start_at_longitude).expect("no longitude has an isolated cell")
}

fn list_awaited_satellites(cluster: &Cluster, group: GroupId) -> Vec<SatelliteId> {
    let statuses = cluster.list_cores().filter_map(|(_, core)| core.get_group_status(group));
    statuses.flat_map(|status| status.waiting_for).collect()
}

#[test]
fn restarted_voters_that_both_missed_the_retirement_of_the_third_elect_a_holder() {
    for profile in [ClusterConfig::load_full(), ClusterConfig::load_dev()] {
        let (mut cluster, token) = start_isolated_cell(profile);
        let group = find_cell(&cluster).1;
        let mut voters = list_replicas(&cluster, group);
        let lost = voters.pop().unwrap();
        cluster.destroy_satellite(lost);
        for &voter in &voters {
            cluster.add_condition(voter, Condition::Stopped, Duration::from_secs(1));
        }
        run_for(&mut cluster, Duration::from_secs(20));
        assert_eq!(list_awaited_satellites(&cluster, group), [lost, lost]);

        let mut recipients = Vec::from_iter(cluster.satellites.keys().copied());
        recipients.retain(|it| *it != lost && !voters.contains(it));
        cluster.retire_satellite(lost, &recipients);
        run_for(&mut cluster, Duration::from_secs(15));
        assert_eq!(list_awaited_satellites(&cluster, group), []);
        let holder = find_cell(&cluster).0.satellite;
        send_request(&mut cluster, holder, Some(token), build_post("recovered")).unwrap();
    }
}
