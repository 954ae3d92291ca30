//! Stores of directory formats 1 to 3, which fjall wrote.

use std::fs;
use std::time::Duration;

use fjall::{Database, KeyspaceCreateOptions, PersistMode};

use crate::files::Snapshot;
use crate::harness::Fixture;
use crate::purge::{SHORT_RETENTION, wait_for_purge};

/// Writes a text and erases it, once in a table and once in the journal. Returns the offsets of the
/// journal's sequence numbers.
fn write_old_store(fixture: &Fixture) -> Vec<usize> {
    let database = Database::builder(&fixture.directory).open().unwrap();
    let keyspace = database.keyspace("archive", KeyspaceCreateOptions::default).unwrap();
    let write_value = |key: &str, value: &str| {
        let mut batch = database.batch().durability(Some(PersistMode::SyncData));
        batch.insert(&keyspace, key, value);
        batch.commit().unwrap();
    };
    write_value("flushed", "secret 1");
    keyspace.rotate_memtable_and_wait().unwrap();
    write_value("recent", "secret 2");
    write_value("flushed", "tombstone");
    write_value("recent", "tombstone");
    write_value("compressed", &"long".repeat(5000));
    let journal = fs::read(fixture.directory.join("0.jnl")).unwrap();
    let journal = &journal[..4096];
    // A batch starts with the tag 1 and its item count, and its first item has the tag 2.
    let is_start = |offset: &usize| {
        journal[*offset..].starts_with(&[1, 1, 0, 0, 0]) && journal[offset + 13] == 2
    };
    let offsets = Vec::from_iter((0..1000).filter(is_start).map(|offset| offset + 5));
    assert_eq!(offsets.len(), 5);
    offsets
}

fn check_values(fixture: &Fixture) {
    for key in ["flushed", "recent"] {
        assert_eq!(fixture.read_value(key), Ok(Some("tombstone".into())));
    }
    assert_eq!(fixture.read_value("compressed"), Ok(Some("long".repeat(5000))));
}

#[test]
fn old_store_opens_whole_and_its_deleted_text_is_purged_without_any_use() {
    let mut fixture = Fixture::new();
    write_old_store(&fixture);
    fixture.retention = SHORT_RETENTION;
    fixture.restart_store();
    wait_for_purge(&fixture);
    check_values(&fixture);
    fixture.write_value("compressed", "newer").unwrap();
    fixture.restart_store();
    assert_eq!(fixture.read_value("compressed"), Ok(Some("newer".into())));
}

#[test]
fn old_store_is_converted_before_it_takes_reads() {
    let mut fixture = Fixture::new();
    write_old_store(&fixture);
    fixture.restart_store();
    let is_converted = !fixture.directory.join("keyspaces").exists();
    assert!(is_converted, "the first read must wait for the conversion");
}

#[test]
fn flipped_bit_in_an_old_sequence_number_restores_no_erased_text() {
    for (batch_index, bit_index) in (0..5).flat_map(|it| [0, 1, 2, 6].map(|bit| (it, bit))) {
        let fixture = Fixture::new();
        let offset = write_old_store(&fixture)[batch_index];
        let path = fixture.directory.join("0.jnl");
        let mut journal = fs::read(&path).unwrap();
        journal.truncate(4096);
        journal[offset] ^= 1 << bit_index;
        fs::write(path, journal).unwrap();
        check_values(&fixture);
    }
}

#[test]
fn converted_tables_pass_verification() {
    let mut fixture = Fixture::new();
    write_old_store(&fixture);
    fixture.verification_interval = Duration::from_micros(100);
    fixture.restart_store();
    fixture.wait_for_complete_verification();
    check_values(&fixture);
}

/// A kill or an error, such as that of a full disk, leaves the old files that were not yet deleted.
#[test]
fn conversion_resumes_after_each_of_its_rename_and_delete_steps() {
    let old_names = ["0.jnl", "version", "lock", "keyspaces"];
    for completed_step_count in 0..=old_names.len() {
        let mut fixture = Fixture::new();
        write_old_store(&fixture);
        // fjall preallocates its journal.
        let journal = fs::File::options().write(true).open(fixture.directory.join("0.jnl"));
        journal.unwrap().set_len(4096).unwrap();
        let old_files = Snapshot::take(&fixture.directory).0;
        check_values(&fixture);
        fixture.restart_store();
        let get_path = |name: &str| fixture.directory.join(name);
        if completed_step_count == 0 {
            fs::create_dir(get_path("keyspaces")).unwrap();
            fs::rename(get_path("tree"), get_path("keyspaces/1")).unwrap();
        }
        let remaining_names = &old_names[completed_step_count.saturating_sub(1)..];
        for (path, content) in old_files {
            let is_remaining = remaining_names.iter().any(|name| path.starts_with(get_path(name)));
            if is_remaining && !path.starts_with(get_path("keyspaces/1")) {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, content).unwrap();
            }
        }
        check_values(&fixture);
        assert!(old_names.iter().all(|name| !get_path(name).exists()));
    }
}

#[test]
fn old_store_with_stray_files_and_directories_opens_whole() {
    let mut fixture = Fixture::new();
    write_old_store(&fixture);
    crate::files::add_stray_entries(&fixture.directory);
    fixture.restart_store();
    check_values(&fixture);
}
