//! A running log finds damage to its files, and a log whose last sync succeeded opens without a write.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::tempdir;
use zimra_protocol::GroupId;
use zimra_protocol::LogOperation::{Mark, TruncateToMark};
use zimra_storage::WalEvent;

use crate::files::{Snapshot, flip_bit};
use crate::harness::{TestLog, create_append, list_segment_paths, wait_until};

const GROUP: GroupId = GroupId::Directory(0);
const DAY: Duration = Duration::from_secs(86_400);
const INTERVAL: Duration = Duration::from_millis(10);

#[test]
fn damaged_or_missing_segment_is_reported_and_rewritten_from_memory() {
    let faults: [fn(&Path); 2] = [|path| flip_bit(path, 30), |path| fs::remove_file(path).unwrap()];
    for (damage_file, is_sealed) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let directory = tempdir().unwrap();
        let open_log = || TestLog::open_with_intervals(directory.path(), DAY, INTERVAL);
        let mut log = open_log();
        log.commit_batch(vec![create_append(GROUP, "the only record of an idle group")]);
        if is_sealed {
            drop(log);
            log = open_log();
        }
        damage_file(&list_segment_paths(directory.path())[0]);
        assert!(matches!(log.receive_event(), WalEvent::CheckpointRequested(GROUP)));
        assert!(log.wal.list_metrics().contains(&("damaged_stores", 1)));
        log.commit_batch(vec![Mark(GROUP), create_append(GROUP, "state"), TruncateToMark(GROUP)]);
        wait_until(|| log.wal.list_metrics().contains(&("damaged_stores", 0)));
        drop(log);
        assert_eq!(open_log().get_replayed_contents()[&GROUP], ["state"]);
    }
}

#[test]
fn damage_to_a_batch_that_only_the_tail_copy_holds_is_reported() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open_with_intervals(directory.path(), DAY, INTERVAL);
    for text in ["first", "second", "third"] {
        log.commit_batch(vec![create_append(GROUP, text)]);
    }
    let path = &list_segment_paths(directory.path())[0];
    let content = fs::read(path).unwrap();
    let find_text = |text: &[u8]| content.windows(text.len()).rposition(|it| it == text).unwrap();
    assert!(find_text(b"third") < find_text(b"second"));
    flip_bit(path, find_text(b"third"));
    assert!(matches!(log.receive_event(), WalEvent::CheckpointRequested(GROUP)));
    drop(log);
    let log = TestLog::open(directory.path());
    assert_eq!(log.get_replayed_contents()[&GROUP], ["first", "second"]);
    assert!(log.replay.discarded_bytes > 0);
}

#[test]
fn intact_log_is_never_taken_for_damaged() {
    let directory = tempdir().unwrap();
    for _ in 0..2 {
        let mut log = TestLog::open_with_intervals(directory.path(), DAY, Duration::ZERO);
        for size_bytes in [1, 4060, 600_000, 70_000, 1, 300, 300, 5000, 300].repeat(5) {
            let record = create_append(GROUP, vec![1; size_bytes]);
            log.commit_batch(vec![Mark(GROUP), record, TruncateToMark(GROUP)]);
            log.commit_batch(Vec::new());
        }
        let metrics = log.wal.list_metrics();
        assert!(metrics.contains(&("damaged_stores", 0)));
        assert!(metrics.contains(&("repaired_logs_total", 0)));
    }
}

#[test]
fn start_up_after_a_synced_batch_needs_no_free_space() {
    let directory = tempdir().unwrap();
    TestLog::open(directory.path()).commit_batch(vec![create_append(GROUP, "synced")]);
    let files = Snapshot::take(directory.path());
    assert_eq!(TestLog::open(directory.path()).get_replayed_contents()[&GROUP], ["synced"]);
    assert!(Snapshot::take(directory.path()) == files);
}

/// journal/bugs/archive-filled-its-disk.md explains why the last batch must be written again.
#[test]
#[should_panic(expected = "start-up needs free space")]
fn start_up_after_a_crash_during_a_batch_needs_no_free_space() {
    let directory = tempdir().unwrap();
    TestLog::open(directory.path()).commit_batch(vec![create_append(GROUP, "written")]);
    std::fs::remove_file(directory.path().join("wal.synced")).unwrap();
    let files = Snapshot::take(directory.path());
    assert_eq!(TestLog::open(directory.path()).get_replayed_contents()[&GROUP], ["written"]);
    assert!(Snapshot::take(directory.path()) == files, "start-up needs free space");
}

#[test]
fn purge_is_overdue_until_the_group_checkpoints() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open_with_retention(directory.path(), INTERVAL);
    log.commit_batch(vec![create_append(GROUP, "entry: erase")]);
    wait_until(|| log.wal.list_metrics().contains(&("overdue_purges", 1)));
    log.commit_batch(vec![Mark(GROUP), TruncateToMark(GROUP)]);
    wait_until(|| log.wal.list_metrics().contains(&("overdue_purges", 0)));
}
