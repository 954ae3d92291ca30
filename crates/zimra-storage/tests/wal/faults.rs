//! Group commit, and the emulated faults of the disk.

use std::fs;
use std::iter::repeat;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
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
    // The failed batch either starts a segment, or follows a batch at each of the positions of a tail.
    for synced_texts in (0..=3).map(|count| vec!["synced"; count]) {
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

/// Each write in turn leaves any of its changed blocks garbled, unwritten or written.
#[test]
fn r9_torn_write_damages_no_synced_batch() {
    const BLOCK_BYTES: usize = 4096;
    let (directory, mut random) = (tempdir().unwrap(), StdRng::seed_from_u64(1));
    let mut log = TestLog::open(directory.path());
    log.commit_batch(vec![create_append(GROUP, "first")]);
    let (path, mut payloads) = (&list_segment_paths(directory.path())[0], vec![b"first".to_vec()]);
    let sizes_bytes = [1, 100, 4060, 4096, 70_000, 1, 1, 12_000, 1, 16_000, 1, 530_000, 900];
    let random_sizes = Vec::from_iter((0..40).map(|_| random.random_range(1..6000)));
    for (size_bytes, byte) in sizes_bytes.into_iter().chain(random_sizes).zip(1..) {
        let synced_content = fs::read(path).unwrap();
        payloads.push(vec![byte; size_bytes]);
        log.commit_batch(vec![create_append(GROUP, vec![byte; size_bytes])]);
        log.commit_batch(Vec::new());
        for is_all_garbled in [true, false] {
            let mut content = fs::read(path).unwrap();
            let synced_blocks =
                synced_content.chunks(BLOCK_BYTES).chain(repeat(&[0; BLOCK_BYTES][..]));
            for (block, synced_block) in content.chunks_mut(BLOCK_BYTES).zip(synced_blocks) {
                match random.random_range(0..if is_all_garbled { 1 } else { 3 }) {
                    0 if block != synced_block => random.fill(block),
                    1 => block.copy_from_slice(synced_block),
                    _ => {}
                }
            }
            let copy = tempdir().unwrap();
            drop(TestLog::open(copy.path()));
            fs::write(copy.path().join("wal").join(path.file_name().unwrap()), content).unwrap();
            let replayed = &TestLog::open(copy.path()).get_replayed_contents()[&GROUP];
            let is_prefix = *replayed == payloads || *replayed == payloads[..payloads.len() - 1];
            assert!(is_prefix, "batch {byte} of {size_bytes} bytes");
        }
    }
    assert_eq!(list_segment_paths(directory.path()).len(), 1);
    drop(log);
    assert!(TestLog::open(directory.path()).get_replayed_contents()[&GROUP] == payloads);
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
