//! Checkpoint streams, local checkpoints and log bounds.

use super::harness::{Cluster, Frame, GROUP, build_placement, from_ms};
use crate::message::{GroupMessage, StreamMessage, StreamPart};
use crate::{Config, Role};

const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_COUNT: usize = 32;
const STATE_BYTES: usize = CHUNK_COUNT * CHUNK_BYTES;

/// Returns a cluster that has begun to stage node 3, which takes one second.
fn start_staging() -> Cluster {
    start_staging_with(Config {
        staging_bytes_per_second: STATE_BYTES as u64,
        max_log_bytes: 256 << 10,
        ..Config::default()
    })
}

fn start_staging_with(config: Config) -> Cluster {
    let mut cluster = Cluster::start_with(4, config, 1);
    for _ in 0..CHUNK_COUNT {
        cluster.write(0, CHUNK_BYTES);
    }
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster
}

fn is_chunk(frame: &Frame) -> bool {
    frame.contains(|message| {
        matches!(
            message,
            GroupMessage::Stream(StreamMessage { part: Some(StreamPart::Chunk(_)), .. })
        )
    })
}

#[test]
fn staging_is_paced_and_survives_a_transfer_under_load() {
    let mut cluster = start_staging();
    cluster.run_under_load(from_ms(400), from_ms(5), 0);
    cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
    cluster.run_under_load(from_ms(500), from_ms(5), 0);
    assert!(cluster.is_readable(1));
    assert_eq!(cluster.get_role(3), Some(Role::Staging));
    cluster.run_under_load(from_ms(300), from_ms(5), 0);
    assert_eq!(cluster.get_role(3), Some(Role::Follower));
    assert!(cluster.statistics.bulk_bytes < STATE_BYTES + CHUNK_BYTES);
}

#[test]
fn staging_is_slow_until_its_receiver_is_needed_as_a_voter() {
    let early_staging_bytes_per_second = STATE_BYTES as u64 / 4;
    let mut cluster =
        start_staging_with(Config { early_staging_bytes_per_second, ..Config::default() });
    cluster.run_under_load(from_ms(1000), from_ms(5), 0);
    assert!((STATE_BYTES / 5..STATE_BYTES / 3).contains(&cluster.statistics.bulk_bytes));
    cluster.set_placement(build_placement(0, [0, 1, 3], &[]));
    cluster.run_under_load(from_ms(500), from_ms(5), 0);
    assert_eq!(cluster.get_role(3), Some(Role::Follower));
}

#[test]
fn replacing_a_lost_voter_takes_ten_seconds_unless_the_state_is_small() {
    for (chunk_count, min_ms, max_ms) in [(2, 0, 300), (400, 9000, 11_000), (800, 9000, 11_000)] {
        let mut cluster = Cluster::start_with(5, Config::default(), 1);
        for _ in 0..chunk_count {
            cluster.write(0, CHUNK_BYTES);
        }
        // Node 3 loads a checkpoint, and so knows the state's size exactly.
        cluster.set_placement(build_placement(3, [3, 1, 2], &[]));
        cluster.run_for(from_ms(2000));
        cluster.crash(2);
        cluster.run_for(from_ms(1000));
        cluster.set_placement(build_placement(3, [3, 1, 4], &[]));
        cluster.run_for(from_ms(min_ms));
        assert_ne!(cluster.get_role(4), Some(Role::Follower), "{chunk_count} chunks");
        cluster.run_for(from_ms(max_ms - min_ms));
        assert_eq!(cluster.get_role(4), Some(Role::Follower), "{chunk_count} chunks");
    }
}

#[test]
fn staging_restarts_when_its_source_dies_after_a_transfer() {
    let mut cluster = start_staging();
    cluster.run_for(from_ms(400));
    cluster.set_placement(build_placement(1, [1, 2, 3], &[]));
    cluster.run_for(from_ms(100));
    cluster.crash(0);
    cluster.wait_until(from_ms(4000), Cluster::is_converged);
}

#[test]
fn slow_receiver_limits_the_window_and_gets_no_chunk_twice() {
    let mut cluster = start_staging();
    cluster.run_for(from_ms(20));
    cluster.nodes[3].disk.latency = from_ms(3000);
    cluster.run_for(from_ms(2900));
    assert!(cluster.statistics.bulk_bytes < (1 << 20) + 3 * CHUNK_BYTES);
    cluster.wait_until(from_ms(10_000), |cluster| cluster.get_role(3) == Some(Role::Learner));
    assert!(cluster.statistics.bulk_bytes < STATE_BYTES + CHUNK_BYTES);
}

#[test]
fn stream_over_a_long_route_reaches_its_rate() {
    let config = Config::default();
    let expected_bytes = config.early_staging_bytes_per_second as usize;
    let mut cluster = Cluster::start_with(4, config, 1);
    for _ in 0..4 * expected_bytes / CHUNK_BYTES {
        cluster.write(0, CHUNK_BYTES);
    }
    cluster.latency = from_ms(130);
    // Until the minimum round trip has risen, the new latency counts as a queue and slows the stream.
    cluster.run_for(from_ms(60_000));
    cluster.set_placement(build_placement(0, [0, 1, 2], &[3]));
    cluster.run_for(from_ms(2500));
    let initial_bytes = cluster.statistics.bulk_bytes;
    cluster.run_for(from_ms(1000));
    let sent_bytes = cluster.statistics.bulk_bytes - initial_bytes;
    assert!(sent_bytes.abs_diff(expected_bytes) < expected_bytes / 8, "{sent_bytes} bytes in 1 s");
}

#[test]
fn r7_stream_resumes_after_lost_frames() {
    let mut cluster = start_staging();
    cluster.run_for(from_ms(700));
    cluster.intercept = is_chunk;
    cluster.run_for(from_ms(1000));
    let lost_bytes: usize = cluster.intercepted.iter().map(|frame| frame.bytes.len()).sum();
    cluster.heal_and_check().unwrap();
    // The chunk that reveals the gap is sent twice as well.
    assert!(cluster.statistics.bulk_bytes < STATE_BYTES + lost_bytes + 2 * CHUNK_BYTES);
}

#[test]
fn r7_log_is_trimmed_while_a_checkpoint_travels() {
    let mut cluster = start_staging();
    cluster.run_for(from_ms(100));
    cluster.run_under_load(from_ms(100), from_ms(10), CHUNK_BYTES);
    cluster.wait_for_convergence();
    let new_state_bytes = STATE_BYTES + 10 * CHUNK_BYTES;
    assert!(cluster.statistics.bulk_bytes > new_state_bytes, "the log exceeded max_log_bytes");
}

#[test]
fn r7_damaged_chunk_restarts_the_stream() {
    let mut cluster = start_staging();
    cluster.run_for(from_ms(500));
    cluster.intercept = is_chunk;
    cluster.wait_until(from_ms(100), |cluster| !cluster.intercepted.is_empty());
    let mut bytes = cluster.intercepted[0].bytes.to_vec();
    let index = bytes.windows(3).position(|window| window == b"CMD").unwrap();
    bytes[index] ^= 1;
    cluster.intercepted[0].bytes = bytes.into();
    cluster.deliver_intercepted();
    cluster.heal_and_check().unwrap();
    assert!(cluster.statistics.bulk_bytes > STATE_BYTES + STATE_BYTES / 3);
}

#[test]
fn r7_late_checkpoint_is_ignored() {
    let mut cluster = start_staging();
    cluster.intercept = |frame| frame.contains(|it| matches!(it, GroupMessage::Stream(_)));
    let mut stream = Vec::new();
    for _ in 0..120 {
        cluster.run_for(from_ms(10));
        stream.extend(cluster.intercepted.clone());
        cluster.deliver_intercepted();
    }
    cluster.heal_and_check().unwrap();
    cluster.intercepted = stream;
    cluster.deliver_intercepted();
    assert!(!cluster.run_until(from_ms(1000), |cluster| !cluster.is_converged()));
    assert_eq!(cluster.statistics.installation_count, 1);
}

/// Restarts `node`, isolated, on each prefix of its disk from `first_count` operations on, and
/// returns the distinct successive command counts of its state.
fn list_states_after_crash(
    cluster: &mut Cluster,
    node: usize,
    first_count: usize,
) -> Vec<Option<usize>> {
    let operations = cluster.nodes[node].disk.operations.clone();
    cluster.isolate(node);
    let mut command_counts = Vec::new();
    for count in first_count..=operations.len() {
        cluster.nodes[node].disk.operations = operations[..count].to_vec();
        cluster.restart(node);
        command_counts.push(cluster.count_commands(node));
    }
    command_counts.dedup();
    command_counts
}

#[test]
fn r8_crash_at_each_step_of_an_installation_leaves_the_old_or_the_new_state() {
    let mut cluster = start_staging();
    cluster.run_for(from_ms(1500));
    cluster.isolate(3);
    cluster.run_under_load(from_ms(100), from_ms(10), CHUNK_BYTES);
    cluster.heal();
    cluster.run_for(from_ms(2000));
    let expected = [None, Some(CHUNK_COUNT + 1), Some(CHUNK_COUNT + 11)];
    assert_eq!(list_states_after_crash(&mut cluster, 3, 0), expected);
    cluster.heal_and_check().unwrap();
}

#[test]
fn r8_crash_at_each_step_of_a_local_checkpoint_loses_nothing() {
    let mut cluster = start_staging();
    let first_count = cluster.count_operations(1);
    cluster.call_engine(1, |engine, _| engine.request_checkpoint(GROUP));
    cluster.run_under_load(from_ms(1500), from_ms(100), 0);
    assert!(cluster.get_status(1).unwrap().checkpoint_bytes as usize > STATE_BYTES - CHUNK_BYTES);
    let expected: Vec<_> = (CHUNK_COUNT..=CHUNK_COUNT + 15).map(Some).collect();
    assert_eq!(list_states_after_crash(&mut cluster, 1, first_count), expected);
}

#[test]
fn checkpoints_replace_old_entries_on_disk() {
    let config = Config { checkpoint_interval_bytes: 1000, ..Config::default() };
    let mut cluster = Cluster::start_with(3, config, 1);
    cluster.run_under_load(from_ms(10_000), from_ms(10), 0);
    for node in 0..3 {
        let records = cluster.nodes[node].disk.read_records();
        let disk_bytes: usize = records.iter().map(|record| record.payload.len()).sum();
        // The third voter's last batch is uncommitted there, so it stays beside the checkpoint.
        let batch_bytes = if node == 2 { 500 } else { 0 };
        let checkpoint_bytes = cluster.get_status(node).unwrap().checkpoint_bytes;
        assert!((disk_bytes as u64) < 2 * checkpoint_bytes + batch_bytes);
    }
}

/// Returns a group of 64 MiB whose voter on node 2 has crashed, and which stages nodes 3 and 4.
fn start_repair() -> Cluster {
    let mut cluster = Cluster::start();
    (0..256).for_each(|_| cluster.write(0, 256 << 10));
    cluster.call_engine(0, |engine, _| engine.request_checkpoint(GROUP));
    cluster.crash(2);
    cluster.run_for(from_ms(3000));
    cluster.set_placement(build_placement(0, [0, 1, 4], &[3]));
    cluster.run_for(from_ms(500));
    cluster
}

#[test]
fn replacement_of_a_lost_voter_precedes_other_staging() {
    let mut cluster = start_repair();
    cluster.wait_until(from_ms(10_000), |cluster| cluster.get_role(4) == Some(Role::Follower));
}

#[test]
fn replacement_of_a_lost_voter_keeps_its_rate_and_precedence_after_a_transfer() {
    let mut cluster = start_repair();
    cluster.set_placement(build_placement(1, [1, 0, 4], &[3]));
    cluster.wait_until(from_ms(10_000), |cluster| cluster.get_role(4) == Some(Role::Follower));
}

#[test]
fn checkpoints_queue_at_most_three_seconds_of_a_slow_link() {
    const CHUNKS_PER_SECOND: usize = 10;
    let mut cluster = Cluster::start();
    (0..256).for_each(|_| cluster.write(0, CHUNK_BYTES));
    cluster.intercept = |frame| frame.contains(|it| matches!(it, GroupMessage::Stream(_)));
    cluster.set_placement(build_placement(3, [3, 4, 5], &[]));
    let mut queue = Vec::new();
    for step in 0..30 * CHUNKS_PER_SECOND {
        cluster.run_for(from_ms(1000 / CHUNKS_PER_SECOND as u64));
        queue.append(&mut cluster.intercepted);
        let chunk_count = queue.iter().filter(|frame| is_chunk(frame)).count();
        let is_bounded = (1..=3 * CHUNKS_PER_SECOND).contains(&chunk_count);
        assert!(is_bounded || step < 10 * CHUNKS_PER_SECOND, "{chunk_count} chunks are queued");
        let frame_count = queue.iter().position(is_chunk).map_or(queue.len(), |index| index + 1);
        cluster.intercepted.extend(queue.drain(..frame_count));
        let intercept = cluster.intercept;
        cluster.deliver_intercepted();
        cluster.intercept = intercept;
    }
}

#[test]
fn lost_voter_is_replaced_although_each_placement_ends_before_its_checkpoints() {
    let staging_bytes_per_second = STATE_BYTES as u64 / 2;
    let mut cluster =
        Cluster::start_with(7, Config { staging_bytes_per_second, ..Config::default() }, 1);
    (0..CHUNK_COUNT).for_each(|_| cluster.write(0, CHUNK_BYTES));
    cluster.crash(2);
    for node in (3..7).cycle().take(8) {
        cluster.set_placement(build_placement(0, [0, 1, node], &[]));
        cluster.run_for(from_ms(1000));
    }
    let voters = cluster.get_status(0).unwrap().voters;
    assert!(voters.iter().all(|voter| voter.0 != 2), "the voters are {voters:?}");
    cluster.heal_and_check().unwrap();
}

#[test]
fn group_hands_off_and_replaces_its_voters_although_a_checkpoint_takes_several_placements() {
    let staging_bytes_per_second = STATE_BYTES as u64 / 5;
    let mut cluster =
        Cluster::start_with(40, Config { staging_bytes_per_second, ..Config::default() }, 1);
    (0..CHUNK_COUNT).for_each(|_| cluster.write(0, CHUNK_BYTES));
    for node in 0..37 {
        cluster.set_placement(build_placement(node, [node, node + 1, node + 2], &[]));
        cluster.run_for(from_ms(1000));
    }
    let status = cluster.get_status(cluster.find_readable().unwrap()).unwrap();
    assert!(status.voters.iter().all(|voter| voter.0 > 2), "{status:?}");
    assert!(status.holder.unwrap().0 > 18, "{status:?}");
    cluster.heal_and_check().unwrap();
}
