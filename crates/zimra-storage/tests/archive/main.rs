//! The archive store, on real files.

mod damage;
#[path = "../support/files.rs"]
mod files;
mod harness;
mod loader;
mod migration;
mod purge;
mod space;
mod verification;

use std::ops::ControlFlow;

use zimra_protocol::KeyValueStore;
use zimra_storage::ArchiveFault;

use crate::files::{Snapshot, wait_until};
use crate::harness::{DAY, Fixture};

#[test]
fn store_opens_lazily_and_keeps_entries_across_restarts() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.read_value("a"), Ok(None));
    assert!(!fixture.directory.exists());
    ["a", "b", "c", "d"].iter().for_each(|key| fixture.write_value(key, &key.repeat(3)).unwrap());
    fixture.restart_store();
    assert_eq!(fixture.read_value("d"), Ok(Some("ddd".into())));
    assert_eq!(fixture.read_value("e"), Ok(None));
    let mut scanned = Vec::new();
    let mut collect_entry = |key: &[u8], value: &[u8]| {
        scanned.push([key, value].concat());
        ControlFlow::Continue(())
    };
    fixture.get_store().scan_range(b"b", b"c", &mut collect_entry).unwrap();
    assert_eq!(scanned, [b"bbbb", b"cccc"]);
}

#[test]
fn journal_keeps_only_what_no_table_has() {
    let mut fixture = Fixture::new();
    (0..10).for_each(|round| fixture.fill_table(round));
    wait_until(|| Snapshot::take(&fixture.directory.join("journal")).0.is_empty());
    fixture.restart_store();
    assert!(fixture.read_value("filler 0").unwrap().unwrap().starts_with('9'));
}

#[test]
fn cached_value_follows_writes_and_resets() {
    let fixture = Fixture::new();
    let store = fixture.get_store();
    assert_eq!(store.get_cached(b"key"), Ok(None));
    for value in ["first", "second"] {
        fixture.write_value("key", value).unwrap();
        assert_eq!(store.get_cached(b"key"), Ok(Some(value.into())));
    }
    store.inject_fault(ArchiveFault::FailingSync, DAY);
    fixture.write_value("key", "unsynced").unwrap_err();
    assert_eq!(store.get_cached(b"key"), Ok(Some("second".into())));
    store.inject_fault(ArchiveFault::FailingRead, DAY);
    store.get(b"key").unwrap_err();
    store.reset().unwrap();
    assert_eq!(store.get_cached(b"key"), Ok(None));
}
