//! The copies of files, under faults of their holders.

use bytes::Bytes;
use zimra_protocol::MediaId;
use zimra_protocol::api::{MediaPurpose, MediaRequest};

use super::*;
use crate::media::tests::{build_upload, generate_content, list_file_holders};

/// Longer than an inspection of a slow cluster, and than two ticks of the monitor.
pub(super) const CHECK_TIME: Duration = Duration::from_secs(45);

impl Chat<'_> {
    pub(super) fn upload_file(&self, seed: u8) -> (MediaId, Bytes) {
        let content = generate_content(seed, 5000);
        (self.user.upload_file(MediaPurpose::Post, &content), content)
    }

    pub(super) fn count_files(&self, satellite: SatelliteId) -> usize {
        let store = self.cluster.get_archive_store(satellite);
        store.lock_entries().keys().filter(|key| key[1] == b'F').count()
    }

    pub(super) fn remove_files(&self, index: usize) {
        self.edit_store(index, |entries| entries.retain(|key, _| key[1] != b'F'));
    }

    /// Restarts a holder, and returns as soon as it reports a confirmed store.
    pub(super) fn restart_and_confirm(&self, index: usize) {
        self.cluster.restart_satellite(self.holders[index]);
        for _ in 0..1000 {
            self.cluster.advance_time(Duration::from_millis(1));
            if self.is_confirmed(index) {
                return;
            }
        }
        panic!("holder {index} has not confirmed its store");
    }
}

#[test]
fn upload_whose_parts_reach_different_pairs_of_holders_completes_and_gets_three_copies() {
    let cluster = create_slow_cluster();
    let (chat, content) = (Chat::new(&cluster), generate_content(1, 3000));
    let upload_id = chat.user.start_upload(&content);
    chat.set_reachable_holders(&[0]);
    assert!(chat.user.write_part(upload_id, &content, 0..1024).unwrap_err().is_retryable());
    for (holders, range) in [([0, 1], 0..1024), ([1, 2], 1024..2048), ([0, 2], 2048..3000)] {
        chat.set_reachable_holders(&holders);
        chat.user.write_part(upload_id, &content, range).unwrap();
    }
    let upload = chat.user.execute_upload(MediaRequest::GetUpload { upload_id }).unwrap();
    assert_eq!(upload.missing_ranges, []);
    let media_id = chat.user.complete_upload(upload_id).unwrap();
    assert!(chat.get_partition().is_under_replicated);
    assert_eq!(chat.holders.map(|it| chat.count_files(it)), [1, 0, 1]);
    chat.set_reachable_holders(&[1, 2]);
    assert_eq!(chat.user.read_file(media_id), Ok(content));
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(CHECK_TIME);
    assert!(!chat.get_partition().is_under_replicated);
    assert_eq!(chat.holders.map(|it| chat.count_files(it)), [1; 3]);
    chat.assert_three_equal_copies();
}

#[test]
fn single_copy_is_not_acknowledged() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    // An empty partition would replace its silent holders.
    chat.upload_file(0);
    chat.set_reachable_holders(&[0]);
    let request = build_upload(MediaPurpose::Post, &generate_content(1, 10), true);
    assert_eq!(chat.user.execute_upload(request), Err(ErrorCode::OutcomeUnknown));
}

#[test]
fn batch_is_stored_although_each_holder_lacks_one_of_its_files() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    for (seed, holders) in (0..).zip([[0, 1], [1, 2], [0, 2]]) {
        chat.set_reachable_holders(&holders);
        chat.upload_file(seed);
    }
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(CHECK_TIME);
    assert_eq!(chat.holders.map(|it| chat.count_files(it)), [3; 3]);
}

#[test]
fn holders_that_restart_empty_in_turn_keep_archived_and_pending_files() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let archived = chat.upload_file(1);
    cluster.advance_time(CHECK_TIME);
    let (version, pending) = (chat.get_partition().version, chat.upload_file(2));
    for index in 0..3 {
        chat.edit_store(index, Entries::clear);
        chat.restart_and_confirm(index);
        assert_eq!(chat.count_files(chat.holders[index]), 2);
    }
    assert_eq!(chat.get_partition().version, version, "the second file must still be pending");
    for (media_id, content) in [archived, pending] {
        assert_eq!(chat.user.read_file(media_id), Ok(content));
    }
}

#[test]
fn absent_or_damaged_file_is_copied_again_without_a_read() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.upload_file(1);
    cluster.advance_time(CHECK_TIME);
    chat.remove_files(0);
    chat.restart_and_confirm(0);
    assert_eq!(chat.count_files(chat.holders[0]), 1);
    chat.edit_store(0, |entries| {
        entries.iter_mut().find(|it| it.0[1] == b'F').unwrap().1[4000] ^= 1
    });
    cluster.advance_time(2 * CHECK_TIME);
    chat.assert_three_equal_copies();
}

#[test]
fn read_returns_no_damaged_byte_and_repairs_the_file() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let (media_id, content) = chat.upload_file(1);
    cluster.advance_time(CHECK_TIME);
    for index in 0..3 {
        let offset = 1028 * index + 7;
        chat.edit_store(index, |entries| {
            entries.iter_mut().find(|it| it.0[1] == b'F').unwrap().1[offset] ^= 1
        });
    }
    assert_eq!(chat.user.read_file(media_id), Err(ErrorCode::Unavailable));
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(chat.user.read_file(media_id), Ok(content));
}

#[test]
fn file_outlives_all_first_holders_and_leaves_one_that_returns_after_its_deletion() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let [(kept_id, content), (deleted_id, _)] = [1, 2].map(|seed| chat.upload_file(seed));
    let upload_id = chat.user.start_upload(&content);
    chat.user.write_part(upload_id, &content, 0..1024).unwrap();
    for holder in chat.holders {
        cluster.set_reachable(holder, false);
        cluster.advance_time(4 * AUDIT_TIME);
    }
    assert_eq!(chat.user.read_file(kept_id).as_ref(), Ok(&content));
    chat.user.write_part(upload_id, &content, 0..5000).unwrap();
    chat.user.complete_upload(upload_id).unwrap();
    chat.user.execute(MediaRequest::DeleteMedia { media_id: deleted_id }).unwrap();
    chat.set_reachable_holders(&[0, 1, 2]);
    chat.holders.into_iter().for_each(|holder| cluster.restart_satellite(holder));
    cluster.advance_time(2 * AUDIT_TIME);
    let holders = list_file_holders(&cluster);
    assert!(holders.iter().all(|holder| !chat.holders.contains(holder)), "{holders:?}");
    assert_eq!(Vec::from_iter(holders.into_iter().map(|it| chat.count_files(it))), [2; 3]);
}

#[test]
fn holder_that_missed_a_deletion_serves_nothing_and_removes_the_file() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let (media_id, _) = chat.upload_file(1);
    cluster.advance_time(Duration::from_secs(3));
    chat.set_reachable_holders(&[1, 2]);
    chat.user.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
    cluster.advance_time(Duration::from_secs(3));
    assert_eq!(list_file_holders(&cluster), [chat.holders[0]]);
    chat.set_reachable_holders(&[0]);
    assert_eq!(chat.user.read_file(media_id), Err(ErrorCode::Unavailable));
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(AUDIT_TIME);
    assert_eq!(list_file_holders(&cluster), []);
}

#[test]
fn file_that_a_crash_has_left_behind_is_removed_after_the_restart() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let (media_id, _) = chat.upload_file(1);
    let files =
        chat.edit_store(0, |entries| entries.clone()).into_iter().filter(|it| it.0[1] == b'F');
    chat.user.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
    cluster.advance_time(CHECK_TIME);
    chat.edit_store(0, |entries| entries.extend(files));
    chat.restart_and_confirm(0);
    assert_eq!(list_file_holders(&cluster), [chat.holders[0]]);
    cluster.advance_time(CHECK_TIME);
    assert_eq!(list_file_holders(&cluster), []);
}

#[test]
fn files_that_a_forced_recovery_has_lost_are_removed_and_their_ids_name_no_other() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let [(kept_id, content), (deleted_id, _)] = [1, 2].map(|seed| chat.upload_file(seed));
    cluster.advance_time(CHECK_TIME);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.user.execute(MediaRequest::DeleteMedia { media_id: deleted_id }).unwrap();
    let (archived_id, _) = chat.upload_file(3);
    cluster.advance_time(CHECK_TIME);
    let (pending_id, _) = chat.upload_file(4);
    recover_cell();
    chat.move_lease();
    chat.upload_file(5);
    cluster.advance_time(CHECK_TIME);
    (0..3).for_each(|index| chat.restart_and_confirm(index));
    cluster.advance_time(CHECK_TIME);
    for media_id in [deleted_id, archived_id, pending_id] {
        assert_eq!(chat.user.read_file(media_id), Err(ErrorCode::NotFound));
    }
    assert_eq!(chat.user.read_file(kept_id), Ok(content));
    assert_eq!(chat.holders.map(|it| chat.count_files(it)), [2; 3]);
}

#[test]
fn loss_of_every_copy_of_a_file_does_not_stop_the_archiving_of_text() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let (media_id, _) = chat.upload_file(1);
    (0..3).for_each(|index| chat.remove_files(index));
    chat.send_request(&chat.build_send("text")).unwrap();
    cluster.advance_time(Duration::from_secs(700));
    assert_eq!(chat.get_partition().tail_bytes, 0);
    (0..3).for_each(|index| chat.restart_and_confirm(index));
    assert_eq!(chat.user.read_file(media_id), Err(ErrorCode::NotFound));
}

#[test]
fn unarchived_file_leaves_within_a_retention_that_is_shorter_than_an_inspection() {
    let cluster = TestCluster::with_config(|config| config.deleted_text_retention_s = 4);
    let chat = Chat::new(&cluster);
    for seed in 0..5 {
        let (media_id, _) = chat.upload_file(seed);
        chat.user.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
        cluster.advance_time(Duration::from_secs(4));
        assert_eq!(list_file_holders(&cluster), []);
    }
}
