//! Snapshots of a satellite's disk, while its stores change.

use std::fs;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use zimra_protocol::api::MediaPurpose;
use zimra_protocol::backup::SnapshotState;
use zimra_protocol::{
    CellId, GroupId, KeyValueStore, LogOperation, LogRecord, MediaDirectory, MediaName, MediaStage,
    MediaStore, SatelliteId, WriteKind,
};
use zimra_storage::{
    ARCHIVE_DIRECTORY, ArchiveStore, MediaFiles, SatelliteDirectory, Snapshot, Wal, WalConfig,
    WalEvent, unpack_snapshot,
};

const DAY: Duration = Duration::from_secs(86_400);
const GROUP: GroupId = GroupId::Directory(0);
const PARTITION: MediaDirectory = (CellId::from_h3(0x0852_8347_3fff_ffff), 0);
const KEY_COUNT: u8 = 50;

struct Disk {
    wal: Wal,
    events: mpsc::Receiver<WalEvent>,
    replayed_rounds: Vec<u8>,
    archive: ArchiveStore,
    media: MediaFiles,
    directory: SatelliteDirectory,
}

fn build_name(round: u8) -> MediaName {
    MediaName { owner: 1, purpose: MediaPurpose::Post, sequence: round.into() }
}

impl Disk {
    /// The short retention makes purges rewrite the archive's tables all the time.
    fn open(path: &Path) -> Self {
        let directory = SatelliteDirectory::open(path, "test", SatelliteId(0)).unwrap();
        let config = WalConfig {
            deleted_text_retention: DAY,
            may_erase_text: |_| false,
            verification_interval: DAY,
        };
        let (sender, events) = mpsc::channel();
        let (wal, replay) = Wal::open(&directory, config, move |it| _ = sender.send(it)).unwrap();
        let (current, retention) = (directory.get_current_snapshot(), Duration::from_millis(20));
        let archive = ArchiveStore::open(&path.join(ARCHIVE_DIRECTORY), retention, DAY).unwrap();
        Self {
            wal,
            events,
            replayed_rounds: replay.records.iter().map(|record| record.payload[0]).collect(),
            archive: archive.with_snapshots(current),
            media: MediaFiles::open(path).unwrap().with_snapshots(current),
            directory,
        }
    }

    /// Replaces everything that the previous round has written, in all three stores.
    fn write_round(&self, round: u8) {
        let record = LogRecord { group: GROUP, payload: vec![round; 400_000].into() };
        let operations = vec![
            LogOperation::Mark(GROUP),
            LogOperation::Append(record),
            LogOperation::TruncateToMark(GROUP),
        ];
        self.wal.submit_batch(0, round.into(), operations);
        while !matches!(self.events.recv().unwrap(), WalEvent::Synced { .. }) {}
        let entries = (1..=KEY_COUNT).map(|key| (vec![key], vec![round; 20_000])).collect();
        self.archive.write_batch(entries, WriteKind::Erasure).unwrap();
        self.media.write_file(PARTITION, build_name(round), &[round]).unwrap();
        self.media.remove_file(PARTITION, build_name(round - 1), MediaStage::Complete).unwrap();
        self.media.write_part(PARTITION, build_name(round + 1), 0, &[round]).unwrap();
    }

    fn check_round(&self, round: u8) {
        assert_eq!(self.replayed_rounds, [round]);
        for key in 1..=KEY_COUNT {
            assert_eq!(self.archive.get(&[key]).unwrap().unwrap()[0], round);
        }
        assert_eq!(self.media.list_files(PARTITION).unwrap(), [round, round + 1].map(build_name));
        let read_file =
            |round, stage| self.media.read_file(PARTITION, build_name(round), stage, 0..9);
        assert_eq!(read_file(round, MediaStage::Complete).unwrap(), [round]);
        assert_eq!(read_file(round + 1, MediaStage::Partial).unwrap(), [round]);
        assert_eq!(read_file(round + 1, MediaStage::Complete).unwrap(), []);
    }

    fn start_snapshot(&self, backup_number: u64) -> Arc<Snapshot> {
        let snapshot = Arc::new(Snapshot::new(&self.directory, backup_number));
        self.directory.get_current_snapshot().replace_snapshot(Some(snapshot.clone()));
        snapshot
    }
}

fn check_snapshot(snapshot: &Snapshot, expected_round: u8) {
    let (root, mut stream) = (tempfile::tempdir().unwrap(), Vec::new());
    while let chunk @ [_, ..] = &snapshot.read_chunk(stream.len() as u64).unwrap()[..] {
        stream.extend_from_slice(chunk);
    }
    assert_eq!(snapshot.get_state(), SnapshotState::Complete(stream.len() as u64));
    let [source, path] = ["stream", "disk"].map(|name| root.path().join(name));
    fs::write(&source, stream).unwrap();
    unpack_snapshot(&source, &path).unwrap();
    Disk::open(&path).check_round(expected_round);
}

#[test]
fn snapshot_has_exactly_the_writes_before_its_instant() {
    let root = tempfile::tempdir().unwrap();
    let disk = Disk::open(root.path());
    for round in (1..60).step_by(5) {
        disk.write_round(round);
        let snapshot = disk.start_snapshot(round.into());
        (1..=2).for_each(|offset| disk.write_round(round + offset));
        snapshot.complete_capture(&disk.archive, &disk.media);
        (3..=4).for_each(|offset| disk.write_round(round + offset));
        check_snapshot(&snapshot, round);
        snapshot.delete_files().unwrap();
    }
}

#[test]
fn restart_keeps_a_complete_snapshot_and_the_number_of_an_incomplete_one() {
    let root = tempfile::tempdir().unwrap();
    let disk = Disk::open(root.path());
    disk.write_round(1);
    let snapshot = disk.start_snapshot(9);
    disk.write_round(2);
    snapshot.complete_capture(&disk.archive, &disk.media);
    disk.start_snapshot(10);
    disk.write_round(3);
    drop(disk);
    let disk = Disk::open(root.path());
    disk.check_round(3);
    let [complete, incomplete] = &Snapshot::load_all(&disk.directory).unwrap()[..] else {
        panic!("expected two snapshots");
    };
    assert_eq!((complete.get_id(), incomplete.get_id().backup_number), (snapshot.get_id(), 10));
    check_snapshot(complete, 1);
    assert!(matches!(incomplete.get_state(), SnapshotState::Failed(_)));
}

#[test]
fn snapshot_that_cannot_be_created_fails_no_write() {
    let root = tempfile::tempdir().unwrap();
    let disk = Disk::open(root.path());
    disk.write_round(1);
    let snapshot = disk.start_snapshot(1);
    fs::write(root.path().join(format!("snapshot-1-{}", snapshot.get_id().nonce)), "").unwrap();
    disk.write_round(2);
    assert!(
        matches!(snapshot.get_state(), SnapshotState::Failed(it) if it.contains("cannot create"))
    );
    drop(disk);
    Disk::open(root.path()).check_round(2);
}
