//! Planned transfers and membership changes.

use zimra_protocol::SatelliteId;

use super::harness::{Cluster, Frame, GROUP, build_placement, from_ms};
use crate::message::GroupMessage;
use crate::{Config, ProposeError, Role};

fn is_transfer(frame: &Frame) -> bool {
    frame.contains(|message| matches!(message, GroupMessage::Transfer(_)))
}

#[test]
fn rotations_under_load_need_no_election_and_abandon_nothing() {
    let mut cluster = Cluster::start();
    for rotation in 0..10 {
        let [a, b, c, d] = [0, 1, 2, 3].map(|offset| (rotation + offset) % 7);
        for placement in [
            build_placement(a, [a, b, c], &[d]),
            build_placement(b, [a, b, c], &[d]),
            build_placement(b, [b, c, d], &[]),
        ] {
            cluster.set_placement(placement);
            cluster.run_under_load(from_ms(60), from_ms(1), 0);
        }
    }
    cluster.wait_for_convergence();
    let statistics = &cluster.statistics;
    assert_eq!((statistics.transfer_count, statistics.installation_count), (10, 10));
    assert_eq!((statistics.election_count, statistics.abandoned_count), (0, 0));
}

#[test]
fn predecessor_that_remains_a_learner_reports_new_commands_promptly() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(1, [1, 2, 3], &[0]));
    cluster.run_for(from_ms(1000));
    assert_eq!(cluster.get_role(0), Some(Role::Learner));
    for _ in 0..10 {
        let previous_count = cluster.statistics.applied_after_transfer_count;
        cluster.run_under_load(from_ms(40), from_ms(1), 0);
        assert!(cluster.statistics.applied_after_transfer_count > previous_count);
    }
}

#[test]
fn only_a_predecessor_that_no_longer_votes_gets_its_entries_in_bulk_frames() {
    for (voters, learners) in [([1, 2, 3], &[0][..]), ([1, 2, 0], &[3])] {
        let mut cluster = Cluster::start();
        cluster.set_placement(build_placement(1, voters, learners));
        cluster.run_for(from_ms(1000));
        cluster.statistics.bulk_bytes = 0;
        cluster.run_under_load(from_ms(40), from_ms(1), 0);
        assert_eq!(cluster.statistics.bulk_bytes > 0, learners == [0]);
    }
}

#[test]
fn successor_reads_and_proposes_after_one_hop_without_a_sync() {
    let mut cluster = Cluster::start();
    cluster.nodes.iter_mut().for_each(|node| node.disk.latency = from_ms(40));
    cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
    cluster.run_for(from_ms(0));
    assert!(!cluster.is_readable(0));
    assert_eq!(cluster.propose(0, 0), Err(ProposeError::NotHolder));
    assert_eq!(cluster.get_engine(0).get_lease(GROUP).unwrap().holder, Some(SatelliteId(1)));

    cluster.run_for(cluster.latency);
    assert_eq!(cluster.propose(1, 0), Ok(()));
    assert!(!cluster.run_until(from_ms(2000), |cluster| !cluster.is_readable(1)));
}

#[test]
fn write_in_flight_at_a_transfer_is_acknowledged_by_the_old_holder() {
    let mut cluster = Cluster::start();
    cluster.propose(0, 0).unwrap();
    cluster.run_for(from_ms(1));
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(7), |cluster| cluster.statistics.applied_count == 1);
    assert_eq!(cluster.get_role(0), Some(Role::Follower));
}

#[test]
fn named_satellites_learn_the_holder_after_one_hop() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(3, [3, 4, 5], &[6]));
    cluster.run_for(cluster.latency);
    for node in 3..7 {
        assert_eq!(cluster.get_engine(node).get_lease(GROUP).unwrap().holder, Some(SatelliteId(0)));
    }
}

#[test]
fn group_moves_to_a_disjoint_placement_whose_leader_is_staged_last() {
    let mut cluster = Cluster::start();
    cluster.crash(3);
    cluster.set_placement(build_placement(3, [3, 4, 5], &[]));
    cluster.run_for(from_ms(1000));
    assert_eq!(cluster.get_status(0).unwrap().voters, [0, 4, 5].map(SatelliteId));
    cluster.heal_and_check().unwrap();
    assert_eq!(cluster.statistics.election_count, 0);
}

#[test]
fn r1_holder_keeps_serving_while_the_successor_lags_or_is_dead() {
    let faults: [fn(&mut Cluster); 2] =
        [|cluster| cluster.nodes[1].disk.latency = from_ms(400), |cluster| cluster.crash(1)];
    for inject_fault in faults {
        let mut cluster = Cluster::start();
        inject_fault(&mut cluster);
        cluster.run_under_load(from_ms(100), from_ms(10), 0);
        cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
        cluster.run_under_load(from_ms(3000), from_ms(10), 0);
        assert!(cluster.is_readable(0));
        assert_eq!(cluster.statistics.applied_count, 310);
        cluster.heal_and_check().unwrap();
    }
}

#[test]
fn r1_idle_group_is_not_transferred_after_one_missed_heartbeat() {
    let mut cluster = Cluster::start();
    cluster.crash(1);
    cluster.run_for(from_ms(160));
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    assert!(!cluster.run_until(from_ms(3000), |cluster| !cluster.is_readable(0)));
    cluster.heal_and_check().unwrap();
}

#[test]
fn r1_successor_dies_during_the_transfer() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.run_for(from_ms(1));
    cluster.crash(1);
    assert_eq!(cluster.find_readable(), None);
    cluster.wait_until(from_ms(900), |cluster| cluster.find_readable().is_some());
}

#[test]
fn r2_late_transfer_revives_no_lease() {
    for restarts_holder in [false, true] {
        let mut cluster = Cluster::start();
        cluster.intercept = |frame| frame.to == 1;
        cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
        cluster.run_for(from_ms(1000));
        assert!(cluster.intercepted.iter().any(is_transfer));
        cluster.write(cluster.find_readable().unwrap(), 0);
        if restarts_holder {
            cluster.restart(0);
        }
        cluster.intercepted.retain(is_transfer);
        cluster.deliver_intercepted();
        cluster.run_for(from_ms(0));
        assert_eq!(cluster.propose(1, 0), Ok(()), "the late transfer is accepted");
        assert!(!cluster.run_until(from_ms(2000), |cluster| cluster.is_readable(1)));
        assert_eq!(cluster.statistics.abandoned_count, 1);
        cluster.heal_and_check().unwrap();
    }
}

#[test]
fn r2_lease_number_of_an_unsynced_transfer_is_not_reused() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(2, [0, 1, 2], &[]));
    cluster.wait_for_convergence();
    cluster.nodes.iter_mut().for_each(|node| node.disk.latency = from_ms(40));
    cluster.intercept = |frame| frame.from == 1;
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(10), |cluster| cluster.is_readable(1));
    let lease_number = cluster.get_status(1).unwrap().lease_number;

    cluster.restart_all();
    cluster.wait_until(from_ms(1000), |cluster| cluster.find_readable().is_some());
    assert!(
        cluster.get_status(cluster.find_readable().unwrap()).unwrap().lease_number > lease_number
    );
}

#[test]
fn r22_lost_transfer_of_an_idle_group_leads_to_an_election() {
    let mut cluster = Cluster::start();
    cluster.intercept = is_transfer;
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(1), |cluster| cluster.intercepted.len() == 1);
    cluster.heal();
    cluster.wait_until(from_ms(200), |cluster| cluster.find_readable().is_some());
}

#[test]
fn successor_that_reads_its_transfer_late_causes_no_election() {
    let mut cluster = Cluster::start();
    let election_count = cluster.statistics.election_count;
    cluster.intercept = |frame| (frame.from, frame.to) == (0, 1);
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.run_for(from_ms(300));
    assert!(cluster.intercepted.iter().any(is_transfer));
    cluster.deliver_intercepted();
    cluster.wait_for_convergence();
    assert_eq!(cluster.statistics.election_count, election_count);
}

#[test]
fn r5_holder_fails_at_each_step_of_a_membership_change() {
    for step_count in 0..60 {
        let mut cluster = Cluster::start();
        cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
        for _ in 0..step_count {
            cluster.step(cluster.now + from_ms(1000));
        }
        cluster.isolate(0);
        cluster.set_placement(build_placement(1, [1, 3, 4], &[]));
        cluster.wait_until(from_ms(1500), |cluster| cluster.is_readable(1));
        cluster.heal_and_check().unwrap();
    }
}

#[test]
fn r5_outgoing_voter_that_is_elected_stays_a_voter() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
    cluster.wait_until(from_ms(100), |cluster| cluster.get_status(0).unwrap().is_joint);
    cluster.cut_links.extend([(0, 1), (0, 3)]);
    cluster.crash(0);
    cluster.set_placement(build_placement(2, [1, 2, 3], &[]));
    cluster.wait_for_convergence();
    assert_eq!((cluster.statistics.election_count, cluster.statistics.transfer_count), (1, 0));
}

#[test]
fn r23_new_voter_that_has_not_seen_its_promotion_votes() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    cluster.cut_links.insert((0, 3));
    cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
    cluster.wait_until(from_ms(200), |cluster| cluster.get_role(2).is_none());
    assert_eq!(cluster.get_role(3), Some(Role::Learner));
    cluster.crash(0);
    cluster.wait_until(from_ms(900), |cluster| cluster.is_readable(1));
}

#[test]
fn r6_late_messages_recreate_nothing_on_retired_satellites() {
    let mut cluster = Cluster::new(7, Config::default(), 1);
    cluster.create_group();
    cluster.intercept = |_| true;
    let mut old_frames = Vec::from_iter(cluster.peek_frame().cloned());
    for voters in [[0, 1, 2], [1, 2, 3], [4, 5, 6]] {
        cluster.set_placement(build_placement(voters[0], voters, &[]));
        for _ in 0..100 {
            cluster.run_under_load(from_ms(3), from_ms(3), 0);
            old_frames.extend(cluster.intercepted.iter().filter(|frame| frame.to < 4).cloned());
            cluster.deliver_intercepted();
        }
    }
    cluster.heal_and_check().unwrap();
    cluster.intercepted = old_frames;
    cluster.deliver_intercepted();
    assert!(!cluster.run_until(from_ms(5000), |cluster| !cluster.is_converged()));
}

#[test]
fn r6_replica_that_missed_its_retirement_follows_tombstones_to_the_proof() {
    let mut cluster = Cluster::start();
    cluster.crash(2);
    for voters in [[1, 2, 3], [3, 2, 4], [4, 5, 6]] {
        cluster.set_placement(build_placement(voters[0], voters, &[]));
        cluster.run_for(from_ms(1000));
    }
    // Restarting discards the pending notice to node 2.
    cluster.restart_all();
    assert_eq!(cluster.get_role(2), Some(Role::Booting));
    cluster.wait_for_convergence();
}

#[test]
fn learner_of_a_dead_holder_is_removed() {
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.wait_for_convergence();
    cluster.crash(0);
    cluster.set_placement(build_placement(1, [1, 2, 4], &[]));
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_role(3), None);
}

#[test]
fn removing_one_replica_of_a_lost_attempt_removes_all() {
    for node in [0, 1] {
        let mut cluster = Cluster::start();
        cluster.crash(2);
        cluster.call_engine(node, |engine, _| engine.remove_replica(GROUP));
        cluster.run_for(from_ms(20_000));
        cluster.restart(2);
        cluster.run_for(from_ms(1000));
        assert!((0..3).all(|node| cluster.get_engine(node).get_lease(GROUP).is_none()));
    }
}

#[test]
fn no_step_puts_two_voters_on_one_host() {
    const HOSTS: [u16; 7] = [0, 1, 2, 0, 2, 1, 0];
    for slow_node in 3..6 {
        let mut cluster = Cluster::start();
        (0..7)
            .for_each(|node| cluster.call_engine(node, |engine, _| engine.set_hosts(HOSTS.into())));
        cluster.nodes[slow_node].paused_until = cluster.now + from_ms(500);
        let has_shared_host = |cluster: &Cluster| {
            (0..7).filter_map(|node| cluster.get_status(node)).any(|status| {
                let hosts = Vec::from_iter(status.voters.iter().map(|it| HOSTS[usize::from(it.0)]));
                hosts.len() == 3 && !(0..3).all(|host| hosts.contains(&host))
            })
        };
        for leader in [4, 3] {
            cluster.set_placement(build_placement(leader, [3, 4, 5], &[]));
            let is_shared = cluster.run_until(from_ms(1000), has_shared_host);
            assert!(!is_shared, "{}", cluster.describe_nodes());
        }
        cluster.wait_for_convergence();
    }
}

#[test]
fn r6_learner_that_missed_the_end_of_its_lease_is_removed_despite_heartbeats() {
    let mut cluster = Cluster::start();
    cluster.call_engine(0, |engine, now| {
        let other_group = zimra_protocol::GroupId::Directory(0);
        engine.create_group(now, other_group);
        engine.set_placement(now, other_group, build_placement(0, [0, 3, 4], &[]));
        while engine.poll_event().is_some() {}
    });
    cluster.run_for(from_ms(1000));
    cluster.intercept =
        |frame| frame.to == 3 && frame.contains(|it| matches!(it, GroupMessage::Append(_)));
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.run_for(from_ms(50));
    cluster.heal_and_check().unwrap();
    let operation_count = cluster.count_operations(3);
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.wait_for_convergence();
    cluster.run_for(from_ms(1000));
    cluster.restart_with_old_disk(3, operation_count);
    cluster.deliver_intercepted();
    cluster.run_for(from_ms(5000));
    assert_eq!(cluster.get_status(3).unwrap().holder.map(|holder| holder.0), Some(0));
    cluster.wait_for_convergence();
}

#[test]
fn transfer_that_overtakes_an_append_needs_no_election() {
    let mut cluster = Cluster::start();
    cluster.latency = from_ms(10);
    cluster.propose(0, 0).unwrap();
    cluster.latency = from_ms(3);
    cluster.set_placement(build_placement(1, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(4), |cluster| cluster.is_readable(1));
    cluster.wait_for_convergence();
    assert_eq!((cluster.statistics.election_count, cluster.statistics.abandoned_count), (0, 0));
}

#[test]
fn learner_that_retires_before_its_checkpoint_arrives_reports_its_removal() {
    let mut cluster = Cluster::start();
    cluster.intercept = |frame| frame.contains(|it| matches!(it, GroupMessage::Stream(_)));
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.run_for(from_ms(100));
    assert_eq!(cluster.get_role(3), Some(Role::Staging));
    assert!(cluster.nodes[3].is_replica_tracked);
    cluster.set_placement(build_placement(0, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(1000), |cluster| cluster.get_role(3).is_none());
    assert!(!cluster.nodes[3].is_replica_tracked, "no event followed the removal");
}
