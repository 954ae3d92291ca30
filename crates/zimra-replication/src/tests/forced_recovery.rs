//! The satellites that a forced recovery gave up never undo it.

use zimra_protocol::{SatelliteId, StateMachine};

use super::harness::{Checker, Cluster, GROUP, build_placement, from_ms};
use crate::message::GroupMessage;
use crate::{Config, Role};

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
fn recovery_with_a_surviving_voter_does_not_need_the_other_satellites() {
    let mut cluster = Cluster::start();
    (3..7).for_each(|node| cluster.crash(node));
    (0..2).for_each(|node| cluster.restart(node));
    cluster.wait_until(from_ms(3000), |cluster| cluster.find_readable().is_some());
}

#[test]
fn recovery_on_good_disks_needs_three_quarters_of_the_arbiters_or_all_hosts_but_one() {
    for (hosts, running_count, is_served) in [
        ([0, 1, 2, 3, 4, 5, 6, 7], 6, true),
        ([0, 1, 2, 3, 4, 5, 6, 7], 5, false),
        ([0, 1, 2, 0, 1, 3, 3, 3], 5, true),
        ([0, 1, 2, 0, 1, 2, 0, 1], 4, true),
    ] {
        let mut cluster = start_on_hosts(&hosts);
        (0..8).for_each(|node| cluster.crash(node));
        (0..running_count).for_each(|node| cluster.restart(node));
        let result = cluster.run_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
        assert_eq!(result, is_served, "{hosts:?}, {running_count} running");
    }
}

fn start_on_hosts(hosts: &[u16]) -> Cluster {
    let mut cluster = Cluster::new(hosts.len(), Config::default(), 1);
    cluster.hosts = hosts.to_vec();
    cluster.create_group();
    cluster.wait_for_convergence();
    cluster.write(0, 0);
    cluster
}

#[test]
fn fixed_group_does_not_start_again_empty_beside_its_recovered_voters() {
    let mut cluster = Cluster::new(5, Config::default(), 1);
    cluster.is_fixed = true;
    cluster.hosts = vec![0, 1, 2, 3, 3];
    cluster.heal_and_check().unwrap();
    (0..2).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(2000));
    cluster.checker = Checker::default();
    cluster.set_placement(build_placement(2, [2, 3, 4], &[]));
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
fn lost_voters_that_start_first_elect_no_holder() {
    let mut cluster = start_recovered_from_learner(Cluster::crash);
    (3..7).for_each(|node| cluster.crash(node));
    (0..3).for_each(|node| cluster.restart(node));
    cluster.run_for(from_ms(5000));
    assert_eq!(cluster.find_readable(), None, "the lost voters serve");
}

#[test]
fn arbiter_without_a_replica_keeps_the_lost_voters_from_electing_a_holder() {
    let mut cluster = start_recovered_from_learner(Cluster::crash);
    (3..7).for_each(|node| cluster.crash(node));
    [0, 1, 2, 6].into_iter().for_each(|node| cluster.restart(node));
    cluster.run_for(from_ms(30_000));
    assert_eq!(cluster.statistics.election_count, 0);
    cluster.heal();
    cluster.wait_for_convergence();
    assert_eq!(cluster.count_commands(3), Some(4));
}

/// Forces a recovery from `node` onto `voters`, and writes `command_count` commands.
fn recover_group(cluster: &mut Cluster, node: usize, voters: [usize; 3], command_count: usize) {
    cluster.panics_on_violation = false;
    cluster.set_placement(build_placement(node, voters, &[]));
    cluster.call_engine(node, |engine, now| engine.force_recovery(now, GROUP));
    cluster.run_for(from_ms(3000));
    (0..command_count).for_each(|_| cluster.write(node, 0));
    cluster.run_for(from_ms(1000));
}

/// Recovers a group from node 0, loses it again, and recovers it from node 1, which lacks the first
/// recovery. The second recovery has one write. The first has 50, and `handoff_count` more terms.
/// `spare_nodes` run throughout.
fn start_recovered_twice(spare_nodes: &[usize], handoff_count: usize) -> Cluster {
    start_recovered_on(RECOVERED_VOTERS, spare_nodes, handoff_count)
}

const RECOVERED_VOTERS: [[usize; 3]; 2] = [[0, 3, 4], [1, 5, 6]];

/// Like [`start_recovered_twice`], with the voters of the `first` and `second` recovery.
fn start_recovered_on(
    [first, second]: [[usize; 3]; 2],
    spare_nodes: &[usize],
    handoff_count: usize,
) -> Cluster {
    let mut cluster = Cluster::start_with(8, Config::default(), 1);
    (0..8).for_each(|node| cluster.crash(node));
    spare_nodes.iter().for_each(|&node| cluster.restart(node));
    for (voters, command_count) in [(first, 50), (second, 1)] {
        voters.into_iter().for_each(|node| cluster.restart(node));
        recover_group(&mut cluster, voters[0], voters, command_count);
        cluster.run_for(from_ms(10_000));
        if command_count > 1 {
            for leader in first.into_iter().cycle().skip(1).take(handoff_count) {
                cluster.set_placement(build_placement(leader, voters, &[]));
                cluster.run_for(from_ms(1000));
            }
            voters.into_iter().for_each(|node| cluster.crash(node));
        }
    }
    cluster
}

#[test]
fn later_of_two_recoveries_overwrites_the_earlier_one() {
    for (spare_nodes, handoff_count) in [(&[][..], 0), (&[], 3), (&[7], 0), (&[7], 3)] {
        let mut cluster = start_recovered_twice(spare_nodes, handoff_count);
        let commands = cluster.get_engine(1).get_state(GROUP).unwrap().commands.clone();
        cluster.set_placement(build_placement(0, [0, 3, 4], &[]));
        cluster.restart_all();
        cluster.run_for(from_ms(15_000));
        cluster.wait_for_convergence();
        let state = cluster.get_engine(0).get_state(GROUP).unwrap();
        assert!(state.commands.starts_with(&commands), "{spare_nodes:?}, {handoff_count} handoffs");
    }
}

#[test]
fn order_of_two_recoveries_does_not_depend_on_their_arbiters() {
    let [second, first] = RECOVERED_VOTERS;
    let mut cluster = start_recovered_on([first, second], &[], 0);
    let commands = cluster.get_engine(0).get_state(GROUP).unwrap().commands.clone();
    cluster.restart_all();
    cluster.run_for(from_ms(15_000));
    cluster.wait_for_convergence();
    assert!(cluster.get_engine(0).get_state(GROUP).unwrap().commands.starts_with(&commands));
}

/// Their disks equal those of a group that was recovered once, on a minority, and merely restarts.
#[test]
fn voters_of_a_replaced_recovery_that_start_alone_elect_no_holder() {
    let mut cluster = start_recovered_twice(&[], 0);
    [1, 5, 6].into_iter().for_each(|node| cluster.crash(node));
    [0, 3, 4].into_iter().for_each(|node| cluster.restart(node));
    cluster.run_for(from_ms(15_000));
    assert_eq!(cluster.find_readable(), None, "the voters of the first recovery serve");
}

#[test]
fn recovery_from_before_the_previous_recovery_counts_both() {
    let cluster = start_recovered_twice(&[7], 0);
    assert_eq!(cluster.get_engine(1).get_state(GROUP).unwrap().count_data_losses(), 2);
}

/// The voters cannot tell this from `lost_voters_that_start_first_elect_no_holder`.
#[test]
#[should_panic(expected = "the voters wait for the arbiters")]
fn all_voters_restart_and_recover_without_the_other_satellites() {
    let mut cluster = Cluster::start();
    (0..7).for_each(|node| cluster.crash(node));
    (0..3).for_each(|node| cluster.restart(node));
    let is_readable = cluster.run_until(from_ms(2000), |cluster| cluster.find_readable().is_some());
    assert!(is_readable, "the voters wait for the arbiters");
}

/// No running satellite can tell this recovery from a first one.
#[test]
#[should_panic(expected = "the second recovery skips the same numbers")]
fn recovery_that_reaches_no_satellite_of_the_previous_recovery_counts_both() {
    let cluster = start_recovered_twice(&[], 0);
    let count = cluster.get_engine(1).get_state(GROUP).unwrap().count_data_losses();
    assert_eq!(count, 2, "the second recovery skips the same numbers");
}

/// Loses `lost_nodes`, recovers the group on nodes 3 to 5, stops those, and starts the lost ones.
fn assert_lost_voters_wait(mut cluster: Cluster, lost_nodes: &[usize]) {
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    lost_nodes.iter().for_each(|&node| cluster.crash(node));
    cluster.run_for(from_ms(1000));
    recover_group(&mut cluster, 3, [3, 4, 5], 1);
    (3..6).for_each(|node| cluster.crash(node));
    lost_nodes.iter().for_each(|&node| cluster.restart(node));
    cluster.run_for(from_ms(5000));
    assert_eq!(cluster.find_readable(), None, "the lost voters serve");
}

#[test]
fn lost_majority_that_starts_first_elects_no_holder() {
    assert_lost_voters_wait(start_on_hosts(&[0, 1, 2, 3, 4, 5, 6]), &[0, 1, 2, 6]);
}

/// The voters cannot tell this from a restart while one host is down.
#[test]
#[should_panic(expected = "the lost voters serve")]
fn all_hosts_but_one_that_were_lost_and_start_first_elect_no_holder() {
    assert_lost_voters_wait(start_on_hosts(&[0, 1, 2, 3, 3, 3, 0]), &[0, 1, 2, 6]);
}

#[test]
fn recovery_from_a_retired_replica_is_not_stopped_by_the_tombstone_of_an_arbiter() {
    let mut cluster = start_with_missed_retirement();
    [0, 1, 3, 4, 5].into_iter().for_each(|node| cluster.crash(node));
    cluster.restart(2);
    cluster.call_engine(2, |engine, now| engine.force_recovery(now, GROUP));
    cluster.panics_on_violation = false;
    cluster.wait_until(from_ms(1000), |cluster| cluster.is_readable(2));
}

#[test]
fn fixed_group_on_three_empty_disks_waits_for_a_forced_recovery() {
    let mut cluster = Cluster::new(4, Config::default(), 1);
    cluster.is_fixed = true;
    cluster.heal_and_check().unwrap();
    (0..3).for_each(|node| cluster.nodes[node].disk.operations.clear());
    cluster.restart_all();
    cluster.run_for(from_ms(30_000));
    assert_eq!(cluster.get_status(0).unwrap().waiting_for, [0, 1, 2].map(SatelliteId));
    recover_group(&mut cluster, 2, [0, 1, 2], 1);
}

/// Returns the number of commands of `node` that precede its data loss, and so keep their ids.
fn count_commands_in_place(cluster: &Cluster, node: usize) -> Option<usize> {
    cluster.get_engine(node).get_state(GROUP)?.data_loss_offsets.first().copied()
}

/// Cuts the holder and its learner off with a command that the other voters replace. Returns how many
/// commands a recovery from `survivor` adds with the ids of lost ones, and how many with new ids.
fn count_added_commands(
    survivor: usize,
    interrupt_survivor: fn(&mut Cluster, usize),
) -> [usize; 2] {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    let committed_count = cluster.count_commands(0).unwrap();
    for node in [0, 3] {
        let others = [1, 2, 4, 5, 6].into_iter();
        cluster.cut_links.extend(others.flat_map(|other| [(node, other), (other, node)]));
    }
    cluster.propose(0, 0).unwrap();
    cluster.run_for(from_ms(100));
    interrupt_survivor(&mut cluster, survivor);
    cluster.run_for(from_ms(1500));
    cluster.write(cluster.find_readable().unwrap(), 0);
    (0..4).filter(|&node| node != survivor).for_each(|node| cluster.crash(node));
    cluster.cut_links.clear();
    recover_group(&mut cluster, survivor, [survivor, 4, 5], 0);
    let in_place_count = count_commands_in_place(&cluster, survivor).unwrap();
    [in_place_count - committed_count, cluster.count_commands(survivor).unwrap() - in_place_count]
}

/// Returns the first result of `count_added_commands`, for a `survivor` that has seen its cutoff.
fn count_replaced_commands(survivor: usize, interrupt_survivor: fn(&mut Cluster, usize)) -> usize {
    let [replaced_count, renumbered_count] = count_added_commands(survivor, interrupt_survivor);
    // Only the learner cannot rule out an acknowledgement, and commits the command with new ids.
    assert_eq!(renumbered_count, usize::from(survivor == 3));
    replaced_count
}

#[test]
fn recovery_reuses_no_id_for_commands_that_a_cutoff_kept_from_the_other_voters() {
    for survivor in [0, 3] {
        assert_eq!(count_replaced_commands(survivor, |_, _| ()), 0);
        let restart_later = |cluster: &mut Cluster, node| {
            cluster.run_for(from_ms(1500));
            cluster.restart(node);
        };
        assert_eq!(count_replaced_commands(survivor, restart_later), 0);
    }
}

/// The holder hears the others, so it follows its successor without having resigned.
#[test]
fn recovery_omits_commands_that_an_outbound_cutoff_kept_from_the_other_voters() {
    let mut cluster = Cluster::start();
    let committed_count = cluster.count_commands(0);
    cluster.cut_links.extend((1..7).map(|other| (0, other)));
    cluster.propose(0, 0).unwrap();
    cluster.run_for(from_ms(1500));
    (1..3).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(1500));
    cluster.cut_links.clear();
    recover_group(&mut cluster, 0, [0, 4, 5], 0);
    assert_eq!(cluster.count_commands(0), committed_count);
}

#[test]
fn recovery_reuses_no_id_after_an_election_whose_entries_reach_no_voter() {
    let elect_holder = |cluster: &mut Cluster, _| {
        cluster.cut_links.extend([(1, 2), (2, 1)]);
        cluster.run_for(from_ms(1500));
        cluster.intercept =
            |frame| frame.to == 1 && frame.contains(|it| matches!(it, GroupMessage::Append(_)));
        cluster.cut_links.retain(|link| ![(0, 1), (1, 0)].contains(link));
        cluster.wait_until(from_ms(3000), |it| it.get_role(0) == Some(Role::Holder));
        cluster.run_for(from_ms(100));
        cluster.intercepted.clear();
        cluster.intercept = |_| false;
        cluster.cut_links.extend([(0, 1), (1, 0)]);
        cluster.cut_links.retain(|link| ![(1, 2), (2, 1)].contains(link));
        cluster.run_for(from_ms(1500));
    };
    assert_eq!([0, 3].map(|survivor| count_replaced_commands(survivor, elect_holder)), [0, 0]);
}

#[test]
fn recovery_keeps_a_marked_command_that_its_re_elected_holder_has_committed() {
    let mut cluster = Cluster::start();
    let expected_count = cluster.count_commands(0).map(|count| count + 1);
    (0..3).for_each(|node| cluster.isolate(node));
    cluster.propose(0, 0).unwrap();
    cluster.run_for(from_ms(1500));
    cluster.crash(2);
    cluster.cut_links.clear();
    cluster.wait_until(from_ms(3000), |it| it.count_commands(0) == expected_count);
    cluster.run_for(from_ms(100));
    cluster.crash(1);
    cluster.restart(0);
    recover_group(&mut cluster, 0, [0, 4, 5], 0);
    assert_eq!(cluster.count_commands(0), expected_count);
}

#[test]
fn crashed_learner_does_not_vouch_for_the_commands_of_a_cut_off_holder() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    let committed_count = cluster.count_commands(0);
    (1..3).for_each(|node| cluster.crash(node));
    cluster.propose(0, 0).unwrap();
    cluster.run_for(from_ms(100));
    cluster.crash(3);
    cluster.run_for(from_ms(1500));
    cluster.restart(3);
    recover_group(&mut cluster, 0, [0, 4, 5], 0);
    assert_eq!(cluster.count_commands(0), committed_count);
}

#[test]
fn recovery_keeps_the_last_write_of_a_voter_that_survives_with_a_learner() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    let expected_count = cluster.count_commands(0).map(|count| count + 1);
    // Both survivors receive the entry, but not its commit.
    cluster.cut_links.extend([(1, 0), (2, 0)]);
    cluster.propose(0, 0).unwrap();
    cluster.wait_until(from_ms(1000), |cluster| {
        let get_last = |node| cluster.get_status(node).unwrap().last_position;
        [2, 3].map(get_last) == [get_last(0); 2]
    });
    (0..2).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(1500));
    recover_group(&mut cluster, 3, [2, 3, 4], 0);
    assert_eq!(cluster.count_commands(3), expected_count);
    assert_eq!(count_commands_in_place(&cluster, 3), expected_count);
}

#[test]
fn recovery_from_a_learner_keeps_the_ids_of_the_commands_that_a_surviving_voter_has() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    let committed_count = cluster.count_commands(0).unwrap();
    // The voter receives the first entry and the learner both, but neither a commit.
    for link in [(2, 0), (0, 2)] {
        cluster.cut_links.extend([(1, 0), link]);
        cluster.propose(0, 0).unwrap();
        cluster.run_for(from_ms(100));
    }
    (0..2).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(1500));
    recover_group(&mut cluster, 3, [2, 3, 4], 0);
    assert_eq!(cluster.count_commands(3), Some(committed_count + 2));
    assert_eq!(count_commands_in_place(&cluster, 3), Some(committed_count + 1));
}

/// It cannot tell this from a cutoff after which the other voters replaced the entry.
#[test]
fn recovery_keeps_the_last_write_of_a_learner_that_survives_alone() {
    let mut cluster = Cluster::start_with(6, crate::Config::default(), 0);
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    let expected_count = cluster.count_commands(0).map(|count| count + 1);
    cluster.cut_links.extend([(1, 0), (2, 0)]);
    cluster.propose(0, 0).unwrap();
    cluster.wait_until(from_ms(1000), |cluster| {
        let get_last = |node| cluster.get_status(node).unwrap().last_position;
        get_last(3) == get_last(0)
    });
    cluster.cut_links.clear();
    cluster.cut_links.insert((0, 3));
    cluster.wait_until(from_ms(1000), |it| it.count_commands(0) == expected_count);
    (0..3).for_each(|node| cluster.crash(node));
    cluster.run_for(from_ms(1500));
    recover_group(&mut cluster, 3, [3, 4, 5], 0);
    assert_eq!(cluster.count_commands(3), expected_count, "the acknowledged command is lost");
}

#[test]
fn learner_keeps_the_last_copy_until_a_recovery() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    let expected_count = cluster.count_commands(0);
    (0..3).for_each(|node| cluster.crash(node));
    cluster.run_for(6 * cluster.config.orphan_timeout);
    recover_group(&mut cluster, 3, [3, 4, 5], 0);
    assert_eq!(cluster.count_commands(3), expected_count, "the last copy is deleted");
}

/// Returns a group on nodes 3 to 5, whose first voter 2 has missed its retirement and is down.
fn start_with_missed_retirement() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.crash(2);
    for voters in [[0, 1, 6], [3, 4, 5]] {
        cluster.set_placement(build_placement(voters[0], voters, &[]));
        cluster.run_for(from_ms(5000));
    }
    cluster
}

#[test]
fn retired_voter_keeps_the_last_copy_until_a_newer_one_answers() {
    let mut cluster = start_with_missed_retirement();
    (3..6).for_each(|node| cluster.crash(node));
    cluster.restart(2);
    cluster.run_for(6 * cluster.config.orphan_timeout);
    assert!(cluster.count_commands(2).is_some(), "the last copy is deleted");
    (3..6).for_each(|node| cluster.restart(node));
    cluster.wait_until(cluster.config.orphan_timeout, |it| it.get_role(2).is_none());
}

#[test]
fn learner_is_removed_by_a_holder_that_none_of_its_voters_knows() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    cluster.isolate(3);
    cluster.set_placement(build_placement(4, [4, 5, 6], &[]));
    cluster.run_for(3 * cluster.config.orphan_timeout);
    (0..3).for_each(|node| cluster.crash(node));
    cluster.cut_links.clear();
    assert!(cluster.count_commands(3).is_some());
    cluster.wait_until(2 * cluster.config.orphan_timeout, |it| it.get_role(3).is_none());
}

#[test]
fn recovery_reuses_no_id_for_commands_that_a_crash_kept_from_the_other_voters() {
    for survivor in [0, 3] {
        let counts = count_added_commands(survivor, Cluster::restart);
        assert_eq!(counts, [0, 1], "the replaced command is committed");
    }
}

/// The holder syncs its commit index within two seconds.
#[test]
fn recovery_keeps_the_ids_of_a_restarted_replica_whose_group_was_idle() {
    for survivor in [0, 1, 2, 3] {
        let mut cluster = Cluster::start();
        cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
        cluster.wait_for_convergence();
        cluster.write(0, 0);
        cluster.run_for(from_ms(2000));
        let committed_count = cluster.count_commands(0);
        (0..4).for_each(|node| cluster.crash(node));
        cluster.restart(survivor);
        recover_group(&mut cluster, survivor, [survivor, 4, 5], 0);
        assert_eq!(count_commands_in_place(&cluster, survivor), committed_count);
    }
}

#[test]
fn recovery_keeps_the_id_of_the_last_write_of_a_holder_whose_process_crashed() {
    // With the slow disk, the followers commit the last write without the holder.
    for is_disk_slow in [false, true] {
        let mut cluster = Cluster::start();
        cluster.write(0, 0);
        let written_count = cluster.count_commands(0);
        if is_disk_slow {
            cluster.nodes[0].disk.latency = from_ms(200);
            cluster.write(0, 0);
            cluster.nodes[0].disk.latency = from_ms(1);
        }
        (0..3).for_each(|node| cluster.kill_process(node));
        cluster.restart(0);
        recover_group(&mut cluster, 0, [0, 4, 5], 0);
        assert_eq!(count_commands_in_place(&cluster, 0), written_count);
    }
}

#[test]
fn recovery_keeps_the_last_write_of_a_restarted_voter() {
    for survivor in [0, 1] {
        let mut cluster = Cluster::start();
        cluster.write(0, 0);
        cluster.run_for(from_ms(1000));
        let committed_count = cluster.count_commands(0).unwrap();
        (0..3).for_each(|node| cluster.crash(node));
        cluster.restart(survivor);
        recover_group(&mut cluster, survivor, [survivor, 4, 5], 0);
        assert_eq!(cluster.count_commands(survivor), Some(committed_count));
    }
}
