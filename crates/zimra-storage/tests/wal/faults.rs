//! Group commit, and the emulated faults of the disk.

use std::time::Duration;

use tempfile::tempdir;
use zimra_protocol::GroupId;
use zimra_storage::{DiskFault, StorageError, WalEvent};

use crate::harness::{TestLog, create_append};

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
    std::fs::remove_dir(directory.path().join("wal")).unwrap();
    log.wal.submit_batch(0, 1, vec![create_append(GROUP, "entry")]);
    assert!(matches!(log.receive_event(), WalEvent::Failed(StorageError::Io { .. })));
    assert!(log.events.recv().is_err());
}
