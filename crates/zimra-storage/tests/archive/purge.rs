//! Erased values leave the store's files.

use std::fs::{self, File};
use std::time::{Duration, SystemTime};

use zimra_protocol::{KeyValueStore, WriteKind};
use zimra_storage::ArchiveFault;

use crate::files::{Snapshot, flip_bit, wait_until};
use crate::harness::{DAY, Fixture};

pub(crate) const SHORT_RETENTION: Duration = Duration::from_millis(200);

pub(crate) fn wait_for_purge(fixture: &Fixture) {
    wait_until(|| {
        let files = fixture.take_snapshot();
        let is_marker = |name: &std::ffi::OsStr| name.to_string_lossy().starts_with("purge");
        !files.contains_text("secret")
            && !files.0.keys().any(|it| is_marker(it.file_name().unwrap()))
    });
}

#[test]
fn erased_values_leave_the_journal_and_the_tables_and_the_store_is_then_idle() {
    let mut fixture = Fixture::new();
    fixture.retention = SHORT_RETENTION;
    fixture.restart_store();
    fixture.write_value("flushed", "secret 1").unwrap();
    fixture.write_value("kept", "public").unwrap();
    fixture.fill_table(0);
    for key in ["flushed", "recent"] {
        fixture.write_value(key, "secret 2").unwrap();
        fixture.erase_value(key);
        wait_for_purge(&fixture);
        assert_eq!(fixture.read_value(key), Ok(Some("tombstone".into())));
    }
    let files = fixture.take_snapshot();
    fixture.restart_store();
    std::thread::sleep(3 * SHORT_RETENTION);
    assert!(fixture.take_snapshot() == files);
    assert_eq!(fixture.read_value("kept"), Ok(Some("public".into())));
}

#[test]
fn purge_survives_a_restart_of_a_store_that_is_not_used_again() {
    let mut fixture = Fixture::new();
    fixture.write_value("key", "secret").unwrap();
    fixture.erase_value("key");
    assert!(fixture.take_snapshot().contains_text("secret"));
    fixture.retention = SHORT_RETENTION;
    fixture.restart_store();
    wait_for_purge(&fixture);
}

#[test]
fn files_of_a_corrupt_store_are_deleted_in_time() {
    let mut fixture = Fixture::new();
    // The first deletion follows a restart.
    for _ in 0..2 {
        fixture.write_value("key", "secret").unwrap();
        fixture.get_store().inject_fault(ArchiveFault::FailingRead, DAY);
        fixture.read_value("key").unwrap_err();
        fixture.get_store().reset().unwrap();
        if std::mem::replace(&mut fixture.retention, SHORT_RETENTION) != SHORT_RETENTION {
            assert!(fixture.take_snapshot().contains_text("secret"));
            fixture.restart_store();
        }
        wait_for_purge(&fixture);
    }
}

#[test]
fn purge_that_meets_a_corrupt_table_deletes_the_files_without_a_reset() {
    let mut fixture = Fixture::new();
    fixture.write_value("key", "secret").unwrap();
    fixture.fill_table(0);
    fixture.erase_value("key");
    let (path, _) = Snapshot::take(&fixture.directory.join("tree/tables")).0.pop_first().unwrap();
    flip_bit(&path, 500_000);
    // The purge is due, so a new timer for the corrupt files would take half a day.
    let marker = File::open(fixture.directory.join("purge-due")).unwrap();
    marker.set_modified(SystemTime::now() - DAY).unwrap();
    fixture.restart_store();
    wait_until(|| {
        !fixture.directory.exists() && !fixture.directory.with_extension("corrupt").exists()
    });
    assert!(fixture.get_store().is_corrupt());
    fixture.get_store().reset().unwrap();
    assert_eq!(fixture.read_value("key"), Ok(None));
}

#[test]
fn purge_deletes_a_replaced_table_whose_deletion_failed() {
    let mut fixture = Fixture::new();
    fixture.retention = SHORT_RETENTION;
    fixture.restart_store();
    fixture.write_value("key", "secret").unwrap();
    fs::write(fixture.directory.join("tree/tables/999"), "secret").unwrap();
    fixture.erase_value("key");
    wait_for_purge(&fixture);
}

#[test]
fn erasure_that_arrives_after_its_limit_is_purged_at_once() {
    let fixture = Fixture::new();
    fixture.write_value("key", "secret").unwrap();
    fixture.erase_value("recent");
    let kind = WriteKind::ErasureSince((SystemTime::now() - DAY).into());
    fixture.get_store().write_batch(vec![("key".into(), "tombstone".into())], kind).unwrap();
    wait_for_purge(&fixture);
}

#[test]
fn deleted_keys_leave_the_files_and_later_batches_survive_a_restart() {
    let mut fixture = Fixture::new();
    fixture.retention = SHORT_RETENTION;
    fixture.restart_store();
    fixture.write_value("kept", "public").unwrap();
    fixture.write_value("secret key", "secret").unwrap();
    assert!(fixture.get_store().get_cached(b"secret key").unwrap().is_some());
    let deletion = vec![("secret key".into(), Vec::new())];
    fixture.get_store().write_batch(deletion, WriteKind::Erasure).unwrap();
    assert_eq!(fixture.get_store().get_cached(b"secret key"), Ok(None));
    wait_for_purge(&fixture);
    fixture.write_value("later", "public").unwrap();
    fixture.restart_store();
    let values = ["kept", "secret key", "later"].map(|key| fixture.read_value(key).unwrap());
    assert_eq!(values, [Some("public".into()), None, Some("public".into())]);
}
