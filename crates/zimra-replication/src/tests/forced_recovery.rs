//! The satellites that a forced recovery gave up never undo it.

use super::harness::{Checker, Cluster, GROUP, build_placement, from_ms};
use crate::Config;

/// Returns a group that was recovered from its learner onto nodes 3 to 5, and has three commands.
/// Its first voters, which `stop_node` stopped, have a longer log.
fn start_recovered_from_learner(stop_node: fn(&mut Cluster, usize)) -> Cluster {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    cluster.isolate(3);
    (0..50).for_each(|_| cluster.write(0, 0));
    cluster.run_for(from_ms(1000));
    cluster.cut_links.clear();
    (0..3).for_each(|node| stop_node(&mut cluster, node));
    cluster.run_for(from_ms(1000));
    cluster.panics_on_violation = false;
    cluster.set_placement(build_placement(3, [3, 4, 5], &[]));
    cluster.call_engine(3, |engine, now| engine.force_recovery(now, GROUP));
    cluster.run_for(from_ms(2000));
    cluster.write(3, 0);
    cluster.statistics = Default::default();
    cluster
}

#[test]
fn lost_voters_that_restart_on_their_disks_elect_no_holder() {
    let mut cluster = start_recovered_from_learner(Cluster::crash);
    cluster.heal();
    cluster.run_for(from_ms(15_000));
    assert_eq!((cluster.count_commands(3), cluster.statistics.election_count), (Some(3), 0));
    cluster.wait_for_convergence();
}

#[test]
fn lost_voters_that_kept_their_quorum_do_not_overwrite_the_recovered_group() {
    let mut cluster = start_recovered_from_learner(|cluster, node| {
        cluster.cut_links.extend((3..7).flat_map(|other| [(node, other), (other, node)]));
    });
    cluster.heal();
    cluster.run_for(from_ms(15_000));
    assert_eq!(cluster.count_commands(3), Some(3));
    cluster.wait_for_convergence();
}

#[test]
fn recovery_on_good_disks_does_not_need_the_other_satellites() {
    let mut cluster = Cluster::start();
    (0..7).for_each(|node| cluster.crash(node));
    (0..3).for_each(|node| cluster.restart(node));
    cluster.wait_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
}

#[test]
fn fixed_group_does_not_start_again_empty_beside_its_substitute_voters() {
    let mut cluster = Cluster::new(5, Config::default(), 1);
    cluster.is_fixed = true;
    cluster.hosts = vec![0, 1, 2, 3, 3];
    cluster.heal_and_check().unwrap();
    (0..2).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(2000));
    cluster.checker = Checker::default();
    cluster.set_placement(build_placement(2, [0, 1, 2], &[3, 4]));
    cluster.call_engine(2, |engine, now| engine.force_recovery(now, GROUP));
    cluster.run_for(from_ms(3000));
    cluster.write(2, 0);

    (3..5).for_each(|node| cluster.isolate(node));
    (0..3).for_each(|node| cluster.restart_with_old_disk(node, 0));
    cluster.run_for(from_ms(15_000));
    cluster.set_placement(build_placement(2, [0, 1, 2], &[]));
    cluster.heal_and_check().unwrap();
    assert_eq!(cluster.count_commands(0), Some(3));
}

#[test]
#[should_panic(expected = "the lost voters serve")]
fn lost_voters_that_start_first_elect_no_holder() {
    let mut cluster = start_recovered_from_learner(Cluster::crash);
    (3..7).for_each(|node| cluster.crash(node));
    (0..3).for_each(|node| cluster.restart(node));
    cluster.run_for(from_ms(5000));
    assert_eq!(cluster.find_readable(), None, "the lost voters serve");
}
