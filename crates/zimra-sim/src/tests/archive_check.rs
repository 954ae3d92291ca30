//! The limits of what the comparison of the archive's stores tolerates.

use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_protocol::SatelliteId;
use zimra_protocol::admin::CoreRequest;

use super::failover::{run_for, start_cluster_with};
use super::forced_recovery::{build_post, find_cell, list_replicas};
use super::requests::{send_request, sign_up};
use crate::checks::{check_archive_copies, list_archived_partitions};
use crate::cluster::{Cluster, Condition};

/// Returns a cluster whose only cell has had a forced recovery, the holders of its partition, and
/// the key of an index entry that no record of that partition has.
fn start_recovered_cell() -> (Cluster, [SatelliteId; 3], Vec<u8>) {
    let mut cluster = start_cluster_with(ClusterConfig {
        time_scale: 0.01,
        archive_tail_age_s: 0,
        ..ClusterConfig::load_dev()
    });
    let token = Some(sign_up(&mut cluster, "lagos", 6.5, 3.4).token);
    run_for(&mut cluster, Duration::from_secs(2));
    let (address, group) = find_cell(&cluster);
    send_request(&mut cluster, address.satellite, token, build_post("text")).unwrap();
    for satellite in
        list_replicas(&cluster, group).into_iter().filter(|it| *it != address.satellite)
    {
        cluster.add_condition(satellite, Condition::Stopped, Duration::from_secs(20));
    }
    run_for(&mut cluster, Duration::from_secs(10));
    let request = CoreRequest::ForceRecovery { group, previous_lease_number: 0 };
    let _reply = cluster.send_admin_request(address, request);
    run_for(&mut cluster, Duration::from_secs(200));
    check_archive_copies(&cluster).unwrap();
    let partition = list_archived_partitions(&cluster)[0];
    (cluster, partition.holders, [partition.build_prefix(b'k'), vec![7; 16]].concat())
}

fn store_entry(cluster: &Cluster, satellite: SatelliteId, key: &[u8], value: u8) {
    cluster.satellites[&satellite].archive.store.lock_entries().insert(key.into(), vec![value]);
}

#[test]
fn only_a_current_holder_may_keep_an_entry_of_a_lost_batch() {
    let (cluster, holders, key) = start_recovered_cell();
    store_entry(&cluster, holders[0], &key, 0);
    check_archive_copies(&cluster).unwrap();
    let other = cluster.satellites.keys().find(|it| !holders.contains(it)).unwrap();
    store_entry(&cluster, *other, &key, 0);
    assert!(check_archive_copies(&cluster).unwrap_err().contains("not on"));
}

#[test]
fn flipped_bit_excuses_only_its_own_copy() {
    let (mut cluster, [damaged, intact, _], _) = start_recovered_cell();
    let key = list_archived_partitions(&cluster)[0].build_prefix(b'v');
    store_entry(&cluster, damaged, &key, 0);
    cluster.satellites.get_mut(&damaged).unwrap().archive.corrupted_keys.insert(key.clone());
    check_archive_copies(&cluster).unwrap();
    store_entry(&cluster, intact, &key, 1);
    assert!(check_archive_copies(&cluster).unwrap_err().contains("differ"));
}
