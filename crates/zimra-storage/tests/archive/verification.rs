//! A running store finds damage that no read meets.

use std::fs;
use std::time::Duration;

use zimra_protocol::KeyValueStore;

use crate::files::{Snapshot, flip_bit, wait_until};
use crate::harness::Fixture;

/// Returns a store that has "flushed" in a table and "recent" in its journal.
fn create_verified_store() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.write_value("flushed", "first").unwrap();
    fixture.fill_table(0);
    fixture.verification_interval = Duration::from_millis(10);
    fixture.restart_store();
    fixture.write_value("recent", "second").unwrap();
    fixture
}

#[test]
fn damaged_journal_or_list_of_tables_is_rewritten_from_memory() {
    for (prefix, is_deleted) in
        ["journal/", "tree/current", "tree/v"].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut fixture = create_verified_store();
        let prefix = format!("{}/{prefix}", fixture.directory.display());
        let mut paths = fixture.take_snapshot().0.into_keys();
        let path = paths.find(|path| path.to_string_lossy().starts_with(&prefix)).unwrap();
        if is_deleted {
            fs::remove_file(path).unwrap()
        } else {
            flip_bit(&path, 20)
        }
        fixture.wait_for_metric("repaired_logs_total", 1);
        fixture.restart_store();
        assert_eq!(fixture.read_value("flushed"), Ok(Some("first".into())));
        assert_eq!(fixture.read_value("recent"), Ok(Some("second".into())));
    }
}

#[test]
fn damage_in_any_part_of_any_table_is_found_without_a_read() {
    for (table_index, is_trailer) in [(0, false), (0, true), (1, false)] {
        let fixture = create_verified_store();
        fixture.fill_table(1);
        let tables = Snapshot::take(&fixture.directory.join("tree/tables")).0;
        let (path, content) = tables.iter().nth(table_index).unwrap();
        assert!(!fixture.get_store().is_corrupt());
        flip_bit(path, if is_trailer { content.len() - 1 } else { content.len() / 2 });
        fixture.wait_for_metric("damaged_stores", 1);
        fixture.get_store().reset().unwrap();
        fixture.wait_for_metric("damaged_stores", 0);
    }
}

#[test]
fn intact_store_is_never_taken_for_damaged() {
    let fixture = create_verified_store();
    (0..20).for_each(|round| fixture.fill_table(round % 10));
    fixture.wait_for_complete_verification();
    assert!(fixture.get_store().list_metrics().iter().all(|(_, value)| *value == 0));
}

#[test]
fn torn_journal_keeps_its_whole_batches_and_accepts_more() {
    // The second batch starts at 20,480, after the tail copy.
    for length_bytes in [4096, 8192, 20_480, 20_481, 20_494, 24_576, 28_384] {
        let mut fixture = Fixture::new();
        fixture.write_value("key", "synced").unwrap();
        fixture.write_value("key", &"torn".repeat(2500)).unwrap();
        fixture.restart_store();
        let (path, content) =
            Snapshot::take(&fixture.directory.join("journal")).0.pop_first().unwrap();
        fs::write(path, &content[..length_bytes]).unwrap();
        fixture.write_value("later", "kept").unwrap();
        fixture.restart_store();
        assert_eq!(fixture.read_value("key"), Ok(Some("synced".into())));
        assert_eq!(fixture.read_value("later"), Ok(Some("kept".into())));
    }
}

#[test]
fn tables_without_their_pointer_are_corrupt() {
    let mut fixture = Fixture::new();
    fixture.fill_table(0);
    fixture.restart_store();
    fs::remove_file(fixture.directory.join("tree/current")).unwrap();
    fixture.read_value("key").unwrap_err();
    wait_until(|| fixture.get_store().is_corrupt());
}
