//! Creation, writes, idleness, suspicion and invalid input.

use bytes::Bytes;
use rand::Rng;
use zimra_protocol::SatelliteId;

use super::harness::{Cluster, GROUP, build_placement, from_ms};
use crate::message::GroupMessage;
use crate::{Config, ProposeError, Role};

#[test]
fn single_voter_commits_no_command() {
    let mut cluster = Cluster::new(3, Config::default(), 1);
    cluster.heal();
    cluster.call_engine(0, |engine, now| engine.create_group(now, GROUP));
    cluster.propose(0, 0).unwrap();
    cluster.run_for(from_ms(1000));
    assert_eq!(cluster.count_commands(0), Some(0));

    cluster.set_placement(build_placement(0, [0, 1, 2], &[]));
    cluster.wait_until(from_ms(100), |cluster| cluster.statistics.applied_count == 1);
}

#[test]
fn write_takes_one_round_trip_and_one_sync() {
    let mut cluster = Cluster::start();
    let started_at = cluster.now;
    cluster.write(0, 0);
    assert_eq!(cluster.now - started_at, 2 * cluster.latency + cluster.nodes[1].disk.latency);
    assert_eq!(cluster.propose(1, 0), Err(ProposeError::NotHolder));
}

#[test]
fn holder_awaits_its_sync_only_if_the_follower_has_acknowledged_first() {
    for (holder_sync_ms, is_expected) in [(1, false), (14, true)] {
        let mut cluster = Cluster::start();
        cluster.nodes[0].disk.latency = from_ms(holder_sync_ms);
        let (applied_count, mut was_awaited) = (cluster.statistics.applied_count, [false; 2]);
        cluster.propose(0, 0).unwrap();
        while cluster.statistics.applied_count == applied_count {
            assert!(cluster.step(cluster.now + from_ms(100)));
            for node in [0, 1] {
                was_awaited[node] |= cluster.get_engine(node).is_sync_awaited();
            }
        }
        assert_eq!(was_awaited, [is_expected, true]);
        assert!(!cluster.get_engine(0).is_sync_awaited());
    }
}

#[test]
fn only_the_holders_sync_has_slack() {
    let mut cluster = Cluster::start();
    cluster.propose(0, 0).unwrap();
    while !cluster.get_engine(1).is_sync_awaited() {
        assert!(cluster.step(cluster.now + from_ms(100)));
    }
    let slacks = [0, 1].map(|node| cluster.get_engine(node).get_sync_slack());
    assert_eq!(slacks, [2 * cluster.latency * 3 / 4, from_ms(0)]);
}

#[test]
fn third_voter_receives_entries_in_batches() {
    let mut cluster = Cluster::start();
    let initial_counts = [1, 2].map(|node| cluster.count_operations(node));
    cluster.run_under_load(from_ms(2000), from_ms(10), 0);
    assert!(cluster.count_operations(1) - initial_counts[0] >= 199);
    assert!(cluster.count_operations(2) - initial_counts[1] <= 6);
    cluster.wait_until(from_ms(600), Cluster::is_converged);
}

#[test]
fn entries_of_a_standby_and_a_learner_yield_to_other_traffic() {
    const COMMAND_BYTES: usize = 10_000;
    let mut cluster = Cluster::start();
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.run_for(from_ms(1000));
    cluster.statistics.control_bytes = 0;
    cluster.write(0, COMMAND_BYTES);
    cluster.run_for(from_ms(1000));
    assert!([2, 3].iter().all(|&node| cluster.count_commands(node) == cluster.count_commands(0)));
    assert_eq!(cluster.statistics.control_bytes / COMMAND_BYTES, 1);
}

#[test]
fn stalled_disk_in_the_chosen_quorum_delays_one_write_by_the_hedge_delay() {
    for stalled_node in [0, 1] {
        let mut cluster = Cluster::start();
        cluster.nodes[stalled_node].disk.latency = from_ms(60_000);
        let round_trip = 2 * cluster.latency;
        let normal_latency = round_trip + cluster.nodes[2].disk.latency;
        let hedged_latency = round_trip + cluster.config.hedge_delay.unwrap() + normal_latency;
        for maximum_latency in [hedged_latency, normal_latency] {
            let started_at = cluster.now;
            cluster.write(0, 0);
            assert!(cluster.now - started_at <= maximum_latency);
        }
    }
}

#[test]
fn idle_group_needs_only_heartbeats() {
    let mut cluster = Cluster::start();
    cluster.write(0, 0);
    cluster.run_for(from_ms(500));
    cluster.intercept = |frame| frame.contains(|_| true);
    cluster.run_for(from_ms(30_000));
    assert!(cluster.intercepted.is_empty());
    assert!(cluster.is_converged(), "heartbeats announce the commit index");
}

#[test]
fn engine_without_groups_has_no_timers() {
    let mut cluster = Cluster::start();
    assert_eq!(cluster.get_engine(3).poll_timeout(), None);
    cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
    cluster.run_for(from_ms(10_000));
    assert_eq!(cluster.get_engine(0).poll_timeout(), None);
    assert_eq!(cluster.get_engine(0).get_lease(GROUP).unwrap().holder, Some(SatelliteId(1)));
    assert_eq!(cluster.nodes[0].disk.read_records().len(), 1, "only the tombstone remains");
}

#[test]
fn command_that_no_frame_carries_is_refused() {
    use zimra_protocol::limits::MAX_COMMAND_BYTES;
    let mut cluster = Cluster::start();
    assert_eq!(cluster.propose(0, MAX_COMMAND_BYTES + 1), Err(ProposeError::TooLarge));
    cluster.write(0, MAX_COMMAND_BYTES - 64);
}

#[test]
fn uncommitted_bytes_are_bounded_and_a_holder_abandons_no_proposal() {
    let mut cluster = Cluster::start();
    cluster.nodes[1].disk.latency = from_ms(60_000);
    cluster.nodes[2].disk.latency = from_ms(60_000);
    for _ in 0..4 {
        cluster.propose(0, 1 << 20).unwrap();
    }
    assert_eq!(cluster.propose(0, 0), Err(ProposeError::Overloaded));
    cluster.run_for(2 * cluster.config.proposal_timeout);
    assert_eq!(cluster.statistics.abandoned_count, 0);
    cluster.heal();
    cluster.wait_until(from_ms(100), |cluster| cluster.count_commands(0) == Some(5));
    assert!(cluster.nodes[0].pending_proposals.is_empty());
    cluster.write(0, 0);
}

#[test]
fn suspicion_outlasts_the_placement_and_clears_on_return() {
    let is_suspected = |it: &Cluster| it.get_engine(0).is_suspected(SatelliteId(2));
    let mut cluster = Cluster::start();
    cluster.crash(2);
    cluster.wait_until(from_ms(900), is_suspected);
    cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
    cluster.wait_for_convergence();
    cluster.run_for(from_ms(240_000));
    assert_eq!(cluster.statistics.suspicion_change_count, 1);

    cluster.restart(2);
    cluster.wait_until(from_ms(200), |cluster| !is_suspected(cluster));
    assert_eq!(cluster.statistics.suspicion_change_count, 2);
}

#[test]
fn draining_satellite_is_suspected_after_its_transfer() {
    let mut cluster = Cluster::start_fixed(Config::default(), 1);
    let draining = cluster.find_readable().unwrap();
    cluster.call_engine(draining, |engine, _| engine.set_accepting_replicas(false));
    cluster.set_placement(build_placement((draining + 1) % 3, [0, 1, 2], &[]));
    cluster.run_for(from_ms(200));
    let holder = cluster.find_readable().unwrap();
    assert_eq!(cluster.get_role(draining), Some(Role::Follower));
    assert!(cluster.get_engine(holder).is_suspected(SatelliteId(draining as u16)));
    assert_eq!(cluster.statistics.election_count, 0);
}

#[test]
fn mutated_frames_cause_no_panic() {
    let mut rejected_count = 0;
    for seed in 0..300 {
        let mut cluster = Cluster::start_with(4, Config::default(), seed);
        cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
        cluster.propose(0, 0).unwrap();
        if seed % 3 == 0 {
            cluster.restart_all();
        }
        cluster.run_for(from_ms(seed % 25));
        let Some(frame) = cluster.pop_frame() else { continue };
        let mut engine = cluster.nodes[frame.to].engine.take().unwrap();
        for _ in 0..200 {
            let mut bytes = frame.bytes.to_vec();
            let index = cluster.random.random_range(0..bytes.len());
            match cluster.random.random_range(0..3) {
                0 => bytes[index] = cluster.random.random_range(0..8),
                1 => bytes[index] = cluster.random.random(),
                _ => drop(bytes.splice(index..=index, zimra_protocol::codec::encode(&u64::MAX))),
            }
            let from = SatelliteId(frame.from as u16);
            let result = engine.handle_message(cluster.now, from, Bytes::from(bytes));
            rejected_count += usize::from(result.is_err());
            cluster.now = cluster.now + from_ms(10);
            engine.advance(cluster.now);
        }
    }
    assert!(rejected_count > 0);
}

#[test]
fn frame_with_a_command_that_does_not_decode_is_refused() {
    let mut cluster = Cluster::start();
    cluster.intercept = |frame| frame.bytes.windows(3).any(|window| window == b"CMD");
    cluster.propose(0, 0).unwrap();
    let frame = cluster.intercepted.remove(0);
    let mut bytes = frame.bytes.to_vec();
    let index = bytes.windows(3).position(|window| window == b"CMD").unwrap();
    bytes[index] ^= 1;
    let result = cluster.call_engine(frame.to, |engine, now| {
        engine.handle_message(now, zimra_protocol::SatelliteId(0), bytes.into())
    });
    assert!(result.is_err());
    cluster.heal_and_check().unwrap();
}

/// The first transmission is overtaken by a probe, and the later ones, which carry the commit index, are lost.
#[test]
fn late_acknowledgement_of_a_first_transmission_does_not_hide_a_lost_commit_index() {
    let mut cluster = Cluster::start_with(3, Config { hedge_delay: None, ..Config::default() }, 1);
    cluster.intercept = |frame| {
        frame.to == 2
            && frame.contains(|it| matches!(it, GroupMessage::Append(it) if !it.entries.is_empty()))
    };
    cluster.write(0, 0);
    cluster.wait_until(from_ms(1000), |it| it.intercepted.len() > 1);
    cluster.intercepted.truncate(1);
    cluster.deliver_intercepted();
    cluster.run_for(from_ms(5000));
    assert_eq!(cluster.count_commands(2), cluster.count_commands(0));
}
