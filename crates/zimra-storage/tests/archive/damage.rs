//! A failed sync is never a success, and damage gives an earlier state or starts repair.

use std::fs;
use std::time::Duration;

use zimra_protocol::{KeyValueStore, StoreError};
use zimra_storage::ArchiveFault;

use crate::files::{Snapshot, make_unreadable, wait_until};
use crate::harness::{DAY, Fixture};

/// Asserts that the store refuses every operation until it is reset, and is then empty and usable.
fn check_reset(fixture: &Fixture) {
    assert!(matches!(fixture.read_value("key"), Err(StoreError::Corrupt(_))));
    assert!(matches!(fixture.write_value("key", "refused"), Err(StoreError::Corrupt(_))));
    fixture.get_store().reset().unwrap();
    assert_eq!(fixture.read_value("key"), Ok(None));
    fixture.write_value("key", "repaired").unwrap();
    fixture.get_store().reset().unwrap();
    assert_eq!(fixture.read_value("key"), Ok(Some("repaired".into())));
}

/// Returns a store whose last sync failed, and its files before and after that write.
fn fail_sync(has_synced_batch: bool) -> (Fixture, Snapshot, Snapshot) {
    let fixture = Fixture::new();
    // An empty batch creates the store's files.
    fixture.get_store().write_batch(Vec::new(), zimra_protocol::WriteKind::Update).unwrap();
    assert_eq!(fixture.read_value("key"), Ok(None));
    if has_synced_batch {
        fixture.write_value("other", "synced").unwrap();
    }
    let synced_files = fixture.take_snapshot();
    fixture.get_store().inject_fault(ArchiveFault::FailingSync, DAY);
    assert!(matches!(fixture.write_value("key", "cached"), Err(StoreError::Unavailable(_))));
    fixture.get_store().inject_fault(ArchiveFault::FailingSync, Duration::ZERO);
    assert_eq!(fixture.read_value("key"), Ok(None));
    let cached_files = fixture.take_snapshot();
    (fixture, synced_files, cached_files)
}

#[test]
fn batch_whose_sync_failed_is_durable_once_a_restart_shows_it() {
    for has_synced_batch in [false, true] {
        let (mut fixture, synced_files, cached_files) = fail_sync(has_synced_batch);
        fixture.restart_store();
        assert_eq!(fixture.read_value("key"), Ok(Some("cached".into())));
        fixture.restart_store();
        cached_files.revert_changes_since(&synced_files);
        assert_eq!(fixture.read_value("key"), Ok(Some("cached".into())));
    }
}

#[test]
fn batch_after_a_failed_sync_supersedes_it_whether_or_not_it_reached_the_disk() {
    for is_reverted in [false, true] {
        let (mut fixture, synced_files, cached_files) = fail_sync(true);
        fixture.write_value("key", "resent").unwrap();
        fixture.restart_store();
        if is_reverted {
            cached_files.revert_changes_since(&synced_files);
        }
        assert_eq!(fixture.read_value("key"), Ok(Some("resent".into())));
        assert_eq!(fixture.read_value("other"), Ok(Some("synced".into())));
    }
}

#[test]
fn flipped_bit_in_a_journal_or_list_of_tables_gives_an_earlier_state_or_corruption() {
    let mut fixture = Fixture::new();
    let write_version = |fixture: &Fixture, version: &str| {
        let entries = ["a", "key"].map(|key| (key.into(), version.into()));
        fixture.get_store().write_batch(entries.into(), zimra_protocol::WriteKind::Update).unwrap();
    };
    write_version(&fixture, "1");
    fixture.fill_table(0);
    write_version(&fixture, "2");
    fixture.fill_table(1);
    ["3", "4"].iter().for_each(|version| write_version(&fixture, version));
    fixture.restart_store();
    let files = fixture.take_snapshot().0;
    for (path, content) in
        files.iter().filter(|(path, _)| !path.parent().unwrap().ends_with("tables"))
    {
        let is_used = |offset: &usize| {
            content[*offset] != 0 || content.len() < 4096 && offset.is_multiple_of(8)
        };
        for offset in (0..content.len()).filter(is_used) {
            fs::remove_dir_all(fixture.directory.join("journal")).unwrap();
            fs::create_dir(fixture.directory.join("journal")).unwrap();
            for (path, content) in
                files.iter().filter(|(path, it)| it.len() < 500_000 || !path.exists())
            {
                fs::write(path, content).unwrap();
            }
            let mut damaged_content = content.clone();
            damaged_content[offset] ^= 1 << (offset % 8);
            fs::write(path, damaged_content).unwrap();
            match (fixture.read_value("a"), fixture.read_value("key")) {
                (Ok(Some(first)), Ok(Some(second))) if first == second && *first >= *"2" => {}
                (Err(StoreError::Corrupt(_)), _) => {}
                values => panic!("{values:?} after a flip at {offset} of {}", path.display()),
            }
            fixture.restart_store();
        }
    }
}

#[test]
fn corruption_that_only_a_compaction_meets_starts_repair() {
    let fixture = Fixture::new();
    fixture.fill_table(0);
    let (path, mut content) =
        Snapshot::take(&fixture.directory.join("tree/tables")).0.pop_first().unwrap();
    content[500_000] ^= 1;
    fs::write(path, content).unwrap();
    let mut round = 0;
    wait_until(|| {
        round += 1;
        matches!(fixture.write_filler(round % 10), Err(StoreError::Corrupt(_)))
    });
    check_reset(&fixture);
    assert!(fixture.root.path().join("archive.corrupt/archive/tree/current").exists());
}

#[test]
fn failing_read_starts_repair() {
    let mut fixture = Fixture::new();
    fixture.fill_table(0);
    fixture.restart_store();
    make_unreadable(&fixture.directory.join("tree/current"));
    check_reset(&fixture);
    fixture.get_store().inject_fault(ArchiveFault::FailingRead, DAY);
    check_reset(&fixture);
}

#[test]
fn corrupt_store_is_reset_even_if_its_directory_was_deleted() {
    let fixture = Fixture::new();
    fixture.write_value("key", "original").unwrap();
    fs::remove_dir_all(&fixture.directory).unwrap();
    fixture.get_store().inject_fault(ArchiveFault::FailingRead, DAY);
    check_reset(&fixture);
}

#[test]
fn journal_without_the_tables_that_precede_it_is_corrupt() {
    let mut fixture = Fixture::new();
    fixture.fill_table(0);
    fixture.write_value("key", "original").unwrap();
    fixture.restart_store();
    fs::remove_dir_all(fixture.directory.join("tree")).unwrap();
    check_reset(&fixture);
}

#[test]
fn stray_files_and_directories_are_no_damage() {
    let mut fixture = Fixture::new();
    fixture.write_value("flushed", "kept").unwrap();
    fixture.fill_table(0);
    fixture.write_value("recent", "secret").unwrap();
    fixture.retention = crate::purge::SHORT_RETENTION;
    fixture.restart_store();
    crate::files::add_stray_entries(&fixture.directory);
    assert_eq!(fixture.read_value("flushed"), Ok(Some("kept".into())));
    assert_eq!(fixture.read_value("recent"), Ok(Some("secret".into())));
    fixture.erase_value("recent");
    crate::purge::wait_for_purge(&fixture);
    assert_eq!(fixture.read_value("flushed"), Ok(Some("kept".into())));
}
