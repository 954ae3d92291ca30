//! No election waits for a retired satellite, and a stale slot table only causes waiting.

use std::ops::Range;
use std::sync::Arc;

use zimra_protocol::{SatelliteId, Slot, SlotTable};

use super::harness::{Cluster, build_placement, from_ms};
use super::superseded::revive_old_voters_while_current_ones_are_down;

const RETIRED: Slot = Slot { generation: 0, is_retired: true, host_generation: 0 };
const REFILLED: Slot = Slot { generation: 1, is_retired: false, host_generation: 0 };

/// Gives every running one of `nodes` a table in which `satellites` have the entry `slot`.
fn set_slots(cluster: &mut Cluster, nodes: Range<usize>, satellites: Range<u16>, slot: Slot) {
    let entries = Vec::from_iter(satellites.map(|id| (SatelliteId(id), slot)));
    let table = Arc::new(SlotTable::from(entries));
    for node in nodes {
        if cluster.nodes[node].engine.is_some() {
            cluster.call_engine(node, |engine, _| engine.set_slots(table.clone()));
        }
    }
}

#[track_caller]
fn assert_unavailable(cluster: &mut Cluster) {
    assert!(!cluster.run_until(from_ms(15_000), |cluster| cluster.find_readable().is_some()));
}

#[test]
fn restarted_voter_recovers_with_all_writes_once_the_lost_holder_is_retired() {
    let mut cluster = Cluster::start();
    cluster.write(0, 0);
    (0..2).for_each(|node| cluster.crash(node));
    cluster.restart(1);
    assert_unavailable(&mut cluster);
    set_slots(&mut cluster, 0..7, 0..1, RETIRED);
    cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
    cluster.wait_for_convergence();
    assert_eq!(cluster.count_commands(3), Some(3));
}

#[test]
fn retired_voter_and_an_empty_disk_are_no_majority() {
    let mut cluster = Cluster::start();
    (0..2).for_each(|node| cluster.crash(node));
    cluster.restart_with_old_disk(1, 0);
    set_slots(&mut cluster, 0..7, 0..1, RETIRED);
    assert_unavailable(&mut cluster);
}

#[test]
fn recovery_waits_for_no_retired_witness_or_arbiter() {
    for has_empty_disk in [false, true] {
        let mut cluster = Cluster::start();
        (0..7).for_each(|node| cluster.crash(node));
        (1..3).for_each(|node| cluster.restart(node));
        if has_empty_disk {
            cluster.restart_with_old_disk(0, 0)
        } else {
            cluster.restart(0)
        }
        assert_unavailable(&mut cluster);
        set_slots(&mut cluster, 0..7, 4..7, RETIRED);
        cluster.restart(3);
        cluster.isolate(3);
        cluster.wait_until(from_ms(5000), |cluster| cluster.find_readable().is_some());
    }
}

#[test]
fn stale_table_does_not_skip_the_new_satellites_that_have_the_group() {
    let mut cluster = revive_old_voters_while_current_ones_are_down();
    set_slots(&mut cluster, 0..3, 3..5, RETIRED);
    set_slots(&mut cluster, 6..7, 3..5, REFILLED);
    cluster.run_for(from_ms(35_000));
    assert_eq!(cluster.statistics.election_count, 0);
    cluster.heal_and_check().unwrap();
}
