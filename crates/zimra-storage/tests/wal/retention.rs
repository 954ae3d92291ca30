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
fn small_group_is_asked_to_free_a_segment_of_a_log_that_is_mostly_live() {
    const RETIRED: GroupId = GroupId::Directory(2);
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    log.commit_batch(vec![create_append(IDLE, "old"), create_append(RETIRED, vec![1; 1_100_000])]);
    (0..3).for_each(|_| log.commit_batch(vec![create_append(BUSY, vec![1; 1_100_000])]));
    assert_eq!(log.checkpoint_requests, []);
    log.commit_batch(vec![Mark(RETIRED), TruncateToMark(RETIRED)]);
    log.commit_batch(Vec::new());
    assert_eq!(log.checkpoint_requests, [IDLE]);
}

#[test]
fn small_batches_take_no_padding() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    (0..600).for_each(|_| log.commit_batch(vec![create_append(BUSY, vec![1; 500])]));
    let paths = list_segment_paths(directory.path());
    let size_bytes: u64 = paths.iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!(size_bytes < 500_000, "300,000 bytes of records take {size_bytes}");
}
