//! A store that was written offline.

use zimra_storage::ArchiveLoader;

use crate::harness::Fixture;

/// The sizes give a journal alone, tables of each kind, and several compacted parts.
#[test]
fn loaded_store_has_every_entry_and_later_writes_replace_them() {
    for (entry_count, part_count) in [(10, 1), (6_000, 1), (30_000, 3)] {
        let mut fixture = Fixture::new();
        // The keys are in no order.
        let create_entry =
            |index: usize| (format!("{:x}", index * 7919 % 65_521), format!("{index:1000}"));
        let entries = Vec::from_iter((0..entry_count).map(create_entry));
        let mut loader = ArchiveLoader::new(&fixture.directory);
        for (index, part) in entries.chunks(entry_count / part_count).enumerate() {
            let part = part.iter().map(|(key, value)| (key.as_bytes(), value.as_bytes())).collect();
            if index + 1 < part_count { loader.write_entries(part) } else { loader.finish(part) }
                .unwrap();
        }
        fixture.restart_store();
        for (key, value) in &entries {
            assert_eq!(fixture.read_value(key).unwrap().as_ref(), Some(value));
        }
        let replaced = || entries.iter().step_by(entry_count / 10);
        replaced().for_each(|(key, _)| fixture.write_value(key, "new").unwrap());
        fixture.restart_store();
        replaced().for_each(|(key, _)| assert_eq!(fixture.read_value(key), Ok(Some("new".into()))));
    }
}
