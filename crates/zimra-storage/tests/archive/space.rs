//! A store that is short of space.

use std::time::Duration;

use zimra_protocol::{KeyValueStore, StoreError};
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

#[test]
#[should_panic(expected = "the overdue purge left deleted text")]
fn store_that_is_larger_than_the_free_space_is_purged() {
    let fixture = create_store_with_overdue_purge();
    assert!(
        !fixture.take_snapshot().contains_text("secret"),
        "the overdue purge left deleted text"
    );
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
