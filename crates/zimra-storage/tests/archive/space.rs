//! A store that is short of space.

use std::collections::BTreeMap;
use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use zimra_protocol::{KeyValueStore, StoreError, WriteKind};
use zimra_storage::ArchiveFault;

use crate::files::{Snapshot, wait_until};
use crate::harness::{DAY, Fixture};
use crate::purge::{SHORT_RETENTION, wait_for_purge};

const MIB: u64 = 1024 * 1024;
const RESERVED_BYTES: u64 = 128 * MIB;

fn limit_space(fixture: &Fixture, available_bytes: u64) {
    fixture.get_store().inject_fault(ArchiveFault::LimitedSpace(available_bytes), DAY);
}

#[test]
fn full_store_refuses_writes_and_opens_for_reads_without_writing() {
    let mut fixture = Fixture::new();
    fixture.fill_table(0);
    fixture.write_value("key", "stored").unwrap();
    fixture.restart_store();
    let files = fixture.take_snapshot();
    limit_space(&fixture, RESERVED_BYTES - 1);
    assert_eq!(fixture.read_value("key"), Ok(Some("stored".into())));
    assert!(matches!(fixture.write_value("key", "refused"), Err(StoreError::Unavailable(_))));
    assert!(fixture.take_snapshot() == files);
    fixture.wait_for_metric("unwritable_archive_stores", 1);
    limit_space(&fixture, RESERVED_BYTES + MIB);
    fixture.write_value("key", "accepted").unwrap();
    fixture.wait_for_metric("unwritable_archive_stores", 0);
}

#[test]
fn full_store_accepts_a_removal_and_stays_unwritable() {
    let fixture = Fixture::new();
    fixture.write_value("key", "stored").unwrap();
    limit_space(&fixture, RESERVED_BYTES / 4);
    assert!(fixture.write_value("other", "refused").is_err());
    let entries = vec![(b"key".to_vec(), Vec::new())];
    fixture.get_store().write_removal(entries, WriteKind::Erasure).unwrap();
    assert_eq!(fixture.read_value("key"), Ok(None));
    fixture.wait_for_metric("unwritable_archive_stores", 1);
}

/// Returns a store of 4 MB with 3 MiB free beside the reserve, once its purge is overdue.
fn create_store_with_overdue_purge() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.write_value("key", "secret").unwrap();
    (0..2).for_each(|round| fixture.fill_table(round));
    fixture.retention = SHORT_RETENTION;
    fixture.restart_store();
    limit_space(&fixture, RESERVED_BYTES + 3 * MIB);
    fixture.erase_value("key");
    fixture.wait_for_metric("overdue_purges", 1);
    fixture
}

#[test]
fn purge_that_waits_for_space_adds_no_table_and_holds_up_no_write() {
    let fixture = create_store_with_overdue_purge();
    assert_eq!(Snapshot::take(&fixture.directory.join("tree/tables")).0.len(), 2);
    // More flushes than may wait for a compaction.
    (0..130).for_each(|round| fixture.fill_table(round % 10));
    fixture.get_store().inject_fault(ArchiveFault::LimitedSpace(0), Duration::ZERO);
    wait_for_purge(&fixture);
    fixture.wait_for_metric("overdue_purges", 0);
}

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

/// Writes an incompressible value of 10 KB for each of `key_indexes`.
fn write_values(
    fixture: &Fixture,
    expected: &mut Entries,
    key_indexes: impl Iterator<Item = usize>,
) {
    let entries = Vec::from_iter(key_indexes.map(|index| {
        let mut value = vec![0; 10_000];
        rand::fill(&mut value[..]);
        (format!("{index:05}").into_bytes(), value)
    }));
    expected.extend(entries.clone());
    fixture.get_store().write_batch(entries, WriteKind::Update).unwrap();
}

fn check_entries(fixture: &Fixture, expected: &Entries) {
    let mut entries = expected.iter();
    let mut check_entry = |key: &[u8], value: &[u8]| {
        assert!(entries.next().is_some_and(|entry| entry.0 == key && entry.1 == value));
        ControlFlow::Continue(())
    };
    fixture.get_store().scan_range(b"0", b"z", &mut check_entry).unwrap();
    assert!(entries.next().is_none());
    for (key, value) in expected.iter().step_by(37) {
        assert!(fixture.get_store().get(key).unwrap().as_ref() == Some(value));
    }
}

/// Returns `fixture` with 100 MB and a short retention, and its entries.
fn create_large_store(mut fixture: Fixture) -> (Fixture, Entries) {
    let mut expected = Entries::new();
    fixture.write_value("key", "secret text").unwrap();
    for round in 0..100 {
        write_values(&fixture, &mut expected, 100 * round..100 * (round + 1));
        // Waits for each flush, so that its table has the same size on every machine.
        if round % 2 == 1 {
            wait_until(|| fs::read_dir(fixture.directory.join("journal")).unwrap().count() == 0);
        }
    }
    expected.insert("key".into(), "tombstone".into());
    fixture.retention = SHORT_RETENTION;
    fixture.restart_store();
    (fixture, expected)
}

fn measure_size(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.map(|it| it.metadata().map_or(0, |it| it.len()) + measure_size(&it.path())).sum()
}

#[test]
fn store_that_is_larger_than_the_free_space_is_purged_during_writes_and_restarts() {
    let (mut fixture, mut expected) = create_large_store(Fixture::new());
    let (initial_bytes, free_bytes) = (measure_size(&fixture.directory), 64 * MIB);
    let old_directory = fixture.directory.join("tree.old");
    limit_space(&fixture, RESERVED_BYTES + free_bytes);
    fixture.erase_value("key");
    let has_marker = |name| fixture.directory.join(name).exists();
    wait_until(|| {
        old_directory.exists() || !has_marker("purge-due") && !has_marker("purge-running")
    });
    // Each restart waits for the current step, and the copy then starts from the first key again.
    for round in 0..3 {
        wait_until(|| measure_size(&old_directory) < initial_bytes * (3 - round) / 4);
        fixture.retention = DAY;
        fixture.restart_store();
        assert!(measure_size(&fixture.directory) < initial_bytes + free_bytes);
        write_values(&fixture, &mut expected, (round as usize..11_000).step_by(499));
        let keys = (round..11_000).step_by(701).map(|index| format!("{index:05}").into_bytes());
        let deletions = keys.inspect(|key| _ = expected.remove(key)).map(|key| (key, Vec::new()));
        fixture.get_store().write_batch(deletions.collect(), WriteKind::Update).unwrap();
        check_entries(&fixture, &expected);
        fixture.retention = SHORT_RETENTION;
        fixture.restart_store();
        limit_space(&fixture, RESERVED_BYTES + free_bytes);
    }
    wait_until(|| {
        check_entries(&fixture, &expected);
        !old_directory.exists() && !fixture.directory.join("purge-running").exists()
    });
    assert!(!fixture.take_snapshot().contains_text("secret text"));
    fixture.restart_store();
    check_entries(&fixture, &expected);
}

#[test]
fn copy_resumes_after_its_first_rename_and_never_starts_without_its_new_tree() {
    for has_new_tree in [true, false] {
        let [mut fixture, mut empty_fixture] = [Fixture::new(), Fixture::new()];
        fixture.write_value("key", "stored").unwrap();
        fixture.fill_table(0);
        empty_fixture.write_value("other", "unflushed").unwrap();
        fixture.restart_store();
        empty_fixture.restart_store();
        let get_path = |name| fixture.directory.join(name);
        fs::rename(get_path("tree"), get_path("tree.old")).unwrap();
        if has_new_tree {
            fs::rename(empty_fixture.directory.join("tree"), get_path("tree.tmp")).unwrap();
            assert_eq!(fixture.read_value("key"), Ok(Some("stored".into())));
        } else {
            assert!(matches!(fixture.read_value("key"), Err(StoreError::Corrupt(_))));
        }
    }
}

#[test]
fn files_of_a_corrupt_store_make_room_for_its_repair() {
    let fixture = Fixture::new();
    fixture.write_value("key", "original").unwrap();
    fixture.get_store().inject_fault(ArchiveFault::FailingRead, DAY);
    fixture.read_value("key").unwrap_err();
    fixture.get_store().reset().unwrap();
    let corrupt_directory = fixture.directory.with_extension("corrupt");
    assert!(corrupt_directory.exists());
    limit_space(&fixture, RESERVED_BYTES + MIB);
    fixture.write_value("key", "repaired").unwrap();
    wait_until(|| !corrupt_directory.exists());
}

#[test]
fn concurrent_purges_of_one_host_stay_within_its_free_space() {
    let first = Fixture::new();
    let fixtures = [first.create_sibling(), first].map(|fixture| create_large_store(fixture).0);
    let measure_total = || fixtures.iter().map(|it| measure_size(&it.directory)).sum::<u64>();
    let (initial_bytes, free_bytes) = (measure_total(), 105 * MIB);
    for fixture in &fixtures {
        limit_space(fixture, RESERVED_BYTES + free_bytes);
        fixture.erase_value("key");
    }
    wait_until(|| {
        assert!(measure_total() < initial_bytes + free_bytes);
        let has_marker = |name| fixtures.iter().any(|it| it.directory.join(name).exists());
        !has_marker("purge-due") && !has_marker("purge-running")
    });
    assert!(!fixtures.iter().any(|it| it.take_snapshot().contains_text("secret text")));
}
