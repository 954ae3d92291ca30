//! Group commit, and the emulated faults of the disk.

use std::fs;
use std::time::Duration;

use tempfile::tempdir;
use zimra_protocol::GroupId;
use zimra_storage::{DiskFault, StorageError, WalEvent};

use crate::files::{Snapshot, make_unreadable};
use crate::harness::{TestLog, create_append, list_segment_paths};

const GROUP: GroupId = GroupId::Directory(0);
const HOUR: Duration = Duration::from_secs(3600);

#[test]
fn batches_that_wait_for_a_hung_disk_share_one_sync() {
    let directory = tempdir().unwrap();
    let log = TestLog::open(directory.path());
    log.wal.inject_fault(DiskFault::Slow(HOUR), HOUR);
    (0..4).for_each(|worker| log.wal.submit_batch(worker, 7, vec![create_append(GROUP, "entry")]));
    let early_event = log.events.recv_timeout(Duration::from_millis(100));
    log.wal.inject_fault(DiskFault::Slow(HOUR), Duration::ZERO);
    assert!(early_event.is_err());
    for expected_worker in 0..4 {
        let event = log.receive_event();
        assert!(
            matches!(event, WalEvent::Synced { worker, batch_number: 7 } if worker == expected_worker)
        );
    }
    assert!(log.wal.list_metrics().contains(&("wal_syncs_total", 1)));
}

#[test]
fn r9_power_loss_keeps_synced_batches_and_acknowledges_no_other() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    log.commit_batch(vec![create_append(GROUP, "synced")]);
    log.wal.inject_fault(DiskFault::Slow(HOUR), HOUR);
    log.wal.submit_batch(0, 2, vec![create_append(GROUP, "a"), create_append(GROUP, "b")]);
    log.wal.inject_fault(DiskFault::PowerLoss, Duration::ZERO);
    assert!(matches!(log.receive_event(), WalEvent::Failed(StorageError::PowerLoss)));
    drop(log);
    let payloads = &TestLog::open(directory.path()).get_replayed_contents()[&GROUP];
    assert!(*payloads == ["synced"] || *payloads == ["synced", "a", "b"], "{payloads:?}");
}

#[test]
fn full_disk_is_reported_and_then_withdrawn_without_any_write() {
    let directory = tempdir().unwrap();
    let log = TestLog::open(directory.path());
    log.wal.inject_fault(DiskFault::Full, HOUR);
    assert!(matches!(log.receive_event(), WalEvent::DiskFull(true)));
    log.wal.inject_fault(DiskFault::Full, Duration::from_millis(50));
    assert!(matches!(log.receive_event(), WalEvent::DiskFull(false)));
}

#[test]
fn failed_write_stops_the_log_without_an_acknowledgement() {
    let directory = tempdir().unwrap();
    let log = TestLog::open(directory.path());
    fs::remove_dir(directory.path().join("wal")).unwrap();
    log.wal.submit_batch(0, 1, vec![create_append(GROUP, "entry")]);
    assert!(matches!(log.receive_event(), WalEvent::Failed(StorageError::Io { .. })));
    assert!(log.events.recv().is_err());
}

#[test]
fn batch_whose_sync_failed_is_durable_once_it_is_replayed() {
    // The failed batch either starts a segment, or follows another batch.
    for synced_texts in [vec![], vec!["synced"]] {
        let directory = tempdir().unwrap();
        let mut log = TestLog::open(directory.path());
        synced_texts.iter().for_each(|text| log.commit_batch(vec![create_append(GROUP, *text)]));
        let synced_files = Snapshot::take(directory.path());
        log.wal.inject_fault(DiskFault::Slow(HOUR), HOUR);
        log.wal.submit_batch(0, 2, vec![create_append(GROUP, "cached")]);
        log.wal.inject_fault(DiskFault::FailingSync, HOUR);
        assert!(matches!(log.receive_event(), WalEvent::Failed(StorageError::Io { .. })));
        drop(log);
        let cached_files = Snapshot::take(directory.path());

        let mut log = TestLog::open(directory.path());
        let mut expected = [synced_texts, vec!["cached"]].concat();
        assert_eq!(log.get_replayed_contents()[&GROUP], expected);
        log.commit_batch(vec![create_append(GROUP, "later")]);
        drop(log);
        cached_files.revert_changes_since(&synced_files);
        expected.push("later");
        assert_eq!(TestLog::open(directory.path()).get_replayed_contents()[&GROUP], expected);
    }
}

#[test]
fn no_write_touches_a_block_that_holds_a_synced_batch() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    let mut synced_blocks = Vec::new();
    for size_bytes in [1, 100, 4060, 4096, 70_000, 1] {
        log.commit_batch(vec![create_append(GROUP, vec![1; size_bytes])]);
        log.commit_batch(Vec::new());
        let content = fs::read(&list_segment_paths(directory.path())[0]).unwrap();
        assert!(content.starts_with(&synced_blocks), "a batch of {size_bytes} bytes");
        let last_used = content.iter().rposition(|byte| *byte != 0).unwrap();
        synced_blocks = content[..(last_used + 1).next_multiple_of(4096)].to_vec();
    }
}

#[test]
fn probes_take_no_space() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    log.commit_batch(vec![create_append(GROUP, "entry")]);
    let files = Snapshot::take(directory.path());
    (0..100).for_each(|_| log.commit_batch(Vec::new()));
    assert!(Snapshot::take(directory.path()) == files);
}

#[test]
fn unreadable_segment_ends_the_log_like_a_damaged_one() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open(directory.path());
    let large_payload = vec![1; 2_000_000];
    log.commit_batch(vec![create_append(GROUP, large_payload.clone())]);
    log.commit_batch(vec![create_append(GROUP, "unreadable")]);
    drop(log);
    make_unreadable(&list_segment_paths(directory.path())[1]);
    make_unreadable(&directory.path().join("identity"));

    let mut log = TestLog::open(directory.path());
    assert!(log.get_replayed_contents()[&GROUP] == [&large_payload[..]]);
    log.commit_batch(vec![create_append(GROUP, "later")]);
    drop(log);
    let contents = TestLog::open(directory.path()).get_replayed_contents();
    assert!(contents[&GROUP] == [&large_payload[..], b"later"]);
}

#[test]
fn restarts_without_writes_add_no_segments() {
    let directory = tempdir().unwrap();
    TestLog::open(directory.path()).commit_batch(vec![create_append(GROUP, "entry")]);
    for _ in 0..3 {
        assert_eq!(TestLog::open(directory.path()).get_replayed_contents()[&GROUP], ["entry"]);
        assert_eq!(list_segment_paths(directory.path()).len(), 1);
    }
}
