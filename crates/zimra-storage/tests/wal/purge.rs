//! Deleted text leaves the log's files, and an idle log then stays idle.

use std::path::Path;
use std::time::Duration;

use tempfile::tempdir;
use zimra_protocol::GroupId;
use zimra_protocol::LogOperation::{Mark, TruncateToMark};
use zimra_storage::WalEvent;

use crate::files::Snapshot;
use crate::harness::{TestLog, create_append, wait_until};

const RETENTION: Duration = Duration::from_millis(200);
const IDLE: GroupId = GroupId::Directory(0);
const OTHER: GroupId = GroupId::Directory(1);

fn write_checkpoint(log: &mut TestLog, group: GroupId, state: &'static str) {
    log.commit_batch(vec![Mark(group), create_append(group, state), TruncateToMark(group)]);
}

/// Answers checkpoint requests until no file has "secret", and then until they stop.
fn check_purge(log: &mut TestLog, directory: &Path) {
    let has_secret = || Snapshot::take(directory).contains_text("secret");
    wait_until(|| {
        let event = log.events.recv_timeout(5 * RETENTION);
        if let Ok(WalEvent::CheckpointRequested(group)) = event {
            log.checkpoint_requests.push(group);
        }
        while let Some(group) = log.checkpoint_requests.pop() {
            write_checkpoint(log, group, "checkpoint");
        }
        event.is_err() && !has_secret()
    });
}

#[test]
fn text_that_an_entry_erases_leaves_an_idle_group() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open_with_retention(directory.path(), RETENTION);
    // The second round follows a completed purge.
    for _ in 0..2 {
        log.commit_batch(vec![create_append(IDLE, "secret"), create_append(IDLE, "entry: erase")]);
        check_purge(&mut log, directory.path());
    }
    drop(log);
    assert_eq!(TestLog::open(directory.path()).get_replayed_contents()[&IDLE], ["checkpoint"]);
}

#[test]
fn text_of_a_retired_replica_leaves_although_another_group_needs_its_segment() {
    let directory = tempdir().unwrap();
    let mut log = TestLog::open_with_retention(directory.path(), RETENTION);
    for _ in 0..2 {
        log.commit_batch(vec![create_append(IDLE, "checkpoint"), create_append(OTHER, "secret")]);
        write_checkpoint(&mut log, OTHER, "tombstone");
        check_purge(&mut log, directory.path());
    }
}

#[test]
fn purge_survives_a_restart() {
    let directory = tempdir().unwrap();
    let operations = vec![create_append(IDLE, "secret"), create_append(IDLE, "entry: erase")];
    TestLog::open(directory.path()).commit_batch(operations);
    check_purge(&mut TestLog::open_with_retention(directory.path(), RETENTION), directory.path());
}
