//! An undamaged log keeps exactly what its groups need.

use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::tempdir;
use zimra_protocol::GroupId;
use zimra_protocol::LogOperation::{Mark, TruncateToMark};

use crate::harness::{Model, TestLog, create_append, list_segment_paths, wait_until};

const IDLE: GroupId = GroupId::Directory(0);
const BUSY: GroupId = GroupId::Directory(1);

#[test]
fn random_operations_replay_like_the_model_across_restarts() {
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let mut model = Model::default();
    for restart_index in 0..20 {
        let mut log = TestLog::open(directory.path());
        assert!(log.get_replayed_contents() == model.contents, "restart {restart_index}");
        assert_eq!(log.replay.discarded_bytes, 0);
        model.marks.clear();
        (0..30).for_each(|_| model.commit_random_batch(&mut log, &mut random));
    }
}

#[test]
fn log_without_groups_has_no_files() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    (0..5).for_each(|_| log.commit_batch(vec![create_append(BUSY, vec![1; 700_000])]));
    assert!(list_segment_paths(directory.path()).len() > 1);
    log.commit_batch(vec![Mark(BUSY), TruncateToMark(BUSY)]);
    wait_until(|| list_segment_paths(directory.path()).is_empty());
}

#[test]
fn group_that_pins_garbage_is_asked_to_checkpoint_and_then_frees_it() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    log.commit_batch(vec![create_append(IDLE, "old")]);
    for _ in 0..50 {
        log.commit_batch(vec![
            Mark(BUSY),
            create_append(BUSY, vec![1; 200_000]),
            TruncateToMark(BUSY),
        ]);
    }
    assert!(log.checkpoint_requests.contains(&IDLE));
    assert!(list_segment_paths(directory.path()).len() >= 8);

    log.commit_batch(vec![Mark(IDLE), create_append(IDLE, "new"), TruncateToMark(IDLE)]);
    wait_until(|| list_segment_paths(directory.path()).len() <= 2);
    drop(log);
    assert_eq!(TestLog::open(directory.path()).get_replayed_contents()[&IDLE], ["new"]);
}

#[test]
fn padding_causes_checkpoints_only_beyond_a_fixed_size() {
    // Each batch takes 4 KiB, and the log may take three times the idle record plus 8 MiB.
    for (idle_bytes, expected_counts) in [(1, 2000..3000), (1_000_000, 2500..3500)] {
        let directory = tempdir().unwrap();
        let mut log = TestLog::open(directory.path());
        log.commit_batch(vec![create_append(IDLE, vec![1; idle_bytes])]);
        let mut batch_count = 0;
        while log.checkpoint_requests.is_empty() && batch_count < expected_counts.end {
            log.commit_batch(vec![Mark(BUSY), create_append(BUSY, "state"), TruncateToMark(BUSY)]);
            batch_count += 1;
        }
        assert!(
            expected_counts.contains(&batch_count),
            "the first request followed {batch_count} batches"
        );
    }
}
