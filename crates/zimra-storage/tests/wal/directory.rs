//! A directory serves one process of one satellite.

use std::fs;
use std::path::Path;

use tempfile::tempdir;
use zimra_protocol::SatelliteId;
use zimra_storage::{SatelliteDirectory, StorageError};

fn open_directory(path: &Path) -> Result<SatelliteDirectory, StorageError> {
    SatelliteDirectory::open(path, "alpha", SatelliteId(3))
}

#[test]
fn directory_in_use_is_refused_until_it_is_released() {
    let root = tempdir().unwrap();
    let path = root.path().join("satellites/3");
    let directory = open_directory(&path).unwrap();
    assert!(matches!(open_directory(&path), Err(StorageError::Locked { .. })));
    drop(directory);
    open_directory(&path).unwrap();
}

#[test]
fn directory_of_another_cluster_or_satellite_is_refused_with_its_owner() {
    let root = tempdir().unwrap();
    open_directory(root.path()).unwrap();
    for (cluster_id, satellite) in [("beta", 3), ("alpha", 4)] {
        let error =
            SatelliteDirectory::open(root.path(), cluster_id, SatelliteId(satellite)).unwrap_err();
        assert!(error.to_string().contains(r#"data of satellite 3 of cluster "alpha""#), "{error}");
    }
}

#[test]
fn older_format_is_raised_and_newer_format_is_refused() {
    let root = tempdir().unwrap();
    let path = root.path().join("identity");
    let open_with_format = |version| {
        let body = format!("format {version}\nsatellite 3 of cluster \"alpha\"\n");
        fs::write(&path, format!("{body}crc32 {:08x}\n", crc32fast::hash(body.as_bytes())))
            .unwrap();
        open_directory(root.path())
    };
    for version in 1..=5 {
        open_with_format(version).unwrap();
        assert!(fs::read_to_string(&path).unwrap().starts_with("format 6\n"));
    }
    for version in 6..=7 {
        open_with_format(version).unwrap();
        assert!(fs::read_to_string(&path).unwrap().starts_with(&format!("format {version}\n")));
    }
    assert!(matches!(open_with_format(8), Err(StorageError::OtherFormat { version: 8, .. })));
}

#[test]
fn flipped_bit_in_the_identity_file_is_repaired() {
    let root = tempdir().unwrap();
    open_directory(root.path()).unwrap();
    let path = root.path().join("identity");
    let original = fs::read(&path).unwrap();
    for offset in 0..original.len() {
        let mut content = original.clone();
        content[offset] ^= 8;
        fs::write(&path, content).unwrap();
        open_directory(root.path()).unwrap();
        assert_eq!(fs::read(&path).unwrap(), original);
    }
}
