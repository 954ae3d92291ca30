//! Files under the replacement, restart and verification of their holders.

use zimra_protocol::api::MediaRequest;
use zimra_protocol::limits::MAX_MEDIA_PART_BYTES;
use zimra_protocol::{DISK_BLOCK_BYTES, StoreError};

use super::healing::{DROP_TIME, HEALING_TIME, start_chat};
use super::media::CHECK_TIME;
use super::*;
use crate::archive::audit::start_probe;
use crate::media::tests::{generate_content, list_file_holders};

impl Chat<'_> {
    /// Returns just after an inspection, so that a whole interval precedes the next.
    fn wait_for_batch(&self) {
        self.upload_file(0);
        let version = self.get_partition().version;
        while self.get_partition().version == version {
            self.cluster.advance_time(Duration::from_millis(10));
        }
        self.cluster.advance_time(Duration::from_millis(200));
    }

    fn find_file(&self, index: usize, kind: u8) -> (Vec<u8>, Vec<u8>) {
        self.edit_store(index, |it| it.clone()).into_iter().find(|it| it.0[1] == kind).unwrap()
    }

    fn count_holder_files(&self) -> [usize; 3] {
        self.get_holders().map(|holder| self.count_files(holder))
    }
}

#[test]
fn silent_holders_with_the_only_copies_of_a_file_are_not_replaced() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    chat.wait_for_batch();
    chat.set_reachable_holders(&[1, 2]);
    let (media_id, content) = chat.upload_file(1);
    chat.set_reachable_holders(&[0]);
    cluster.advance_time(4 * HEALING_TIME);
    assert_eq!(chat.get_holders(), chat.holders);
    assert_eq!(chat.list_copies().len(), 4, "one candidate must wait for the file");
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(HEALING_TIME + DROP_TIME);
    assert_eq!(chat.user.read_file(media_id), Ok(content));
    chat.assert_healed(1);
}

#[test]
fn cell_names_the_holder_that_lacks_a_file_or_batch_at_every_moment() {
    for is_file in [true, false] {
        let cluster = create_cluster();
        let chat = start_chat(&cluster, &["first"]);
        chat.wait_for_batch();
        chat.set_reachable_holders(&[1, 2]);
        if is_file {
            chat.upload_file(1);
        } else {
            chat.send_request(&chat.build_send("second")).unwrap();
        }
        let (cell, version) = (chat.user.key.cell, chat.get_partition().version);
        let list_outdated =
            || cluster.get_holder(cell).list_archive_holders(cell)[0].may_be_outdated;
        while chat.get_partition().version == version {
            assert_eq!(list_outdated()[1..], [false; 2]);
            cluster.advance_time(Duration::from_millis(10));
        }
        assert_eq!(list_outdated(), [true, false, false]);
    }
}

#[test]
fn former_holder_supplies_a_file_that_all_holders_have_lost() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    let (media_id, content) = chat.upload_file(1);
    chat.cut_off(&chat.holders[..1]);
    cluster.advance_time(HEALING_TIME);
    let healed = Chat { holders: chat.get_holders(), ..chat };
    (0..3).for_each(|index| healed.remove_files(index));
    cluster.set_reachable(chat.holders[0], true);
    _ = healed.user.read_file(media_id);
    cluster.advance_time(DROP_TIME);
    assert_eq!(healed.user.read_file(media_id), Ok(content));
    healed.assert_healed(1);
}

#[test]
fn probe_does_not_confirm_a_holder_that_lacks_an_unarchived_file() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.wait_for_batch();
    chat.set_reachable_holders(&[1, 2]);
    chat.upload_file(1);
    chat.set_reachable_holders(&[0, 1, 2]);
    start_probe(&cluster.get_holder(chat.user.key.cell), chat.get_id());
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(chat.count_holder_files(), [1, 2, 2]);
    assert!(chat.get_partition().is_under_replicated);
    cluster.advance_time(CHECK_TIME);
    chat.assert_three_equal_copies();
}

#[test]
fn pending_file_is_copied_to_an_emptied_holder_after_all_holders_have_restarted() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.wait_for_batch();
    let (version, (media_id, content)) = (chat.get_partition().version, chat.upload_file(1));
    chat.holders.into_iter().for_each(|holder| cluster.restart_satellite(holder));
    for index in 0..3 {
        chat.edit_store(index, Entries::clear);
        chat.restart_and_confirm(index);
        assert_eq!(chat.count_holder_files(), [2; 3]);
    }
    assert_eq!(chat.get_partition().version, version, "the second file must still be pending");
    assert_eq!(chat.user.read_file(media_id), Ok(content));
}

#[test]
fn holder_is_replaced_although_a_file_of_its_partition_is_lost() {
    for is_archived in [true, false] {
        let cluster = create_cluster();
        let chat = start_chat(&cluster, &["first"]);
        let (lost_id, _) = chat.upload_file(1);
        cluster.advance_time(Duration::from_secs(if is_archived { 2 } else { 0 }));
        (0..3).for_each(|index| chat.remove_files(index));
        assert_eq!(chat.user.read_file(lost_id), Err(ErrorCode::NotFound));
        chat.upload_file(2);
        cluster.advance_time(Duration::from_secs(2));
        chat.destroy_satellites(&chat.holders[..1]);
        cluster.advance_time(HEALING_TIME);
        chat.assert_healed(1);
        assert_eq!(chat.count_holder_files(), [1; 3]);
    }
}

#[test]
fn candidate_whose_copy_of_one_batch_outlasts_an_audit_interval_becomes_a_holder() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    let (content, part_bytes) = (generate_content(1, 1 << 20), MAX_MEDIA_PART_BYTES as usize);
    let upload_id = chat.user.start_upload(&content);
    for offset in (0..content.len()).step_by(part_bytes) {
        chat.user.write_part(upload_id, &content, offset..offset + part_bytes).unwrap();
    }
    chat.user.complete_upload(upload_id).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    cluster.set_link_rate(8000);
    chat.destroy_satellites(&chat.holders[..1]);
    cluster.advance_time(HEALING_TIME + Duration::from_secs(180));
    chat.assert_healed(1);
}

#[test]
fn dismissed_candidate_ends_its_repair_when_it_drops_its_copy() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    for _ in 0..100 {
        chat.send_request(&chat.build_send(&"x".repeat(5000))).unwrap();
        cluster.advance_time(Duration::from_secs(1));
    }
    chat.archive_texts(&[]);
    cluster.set_link_rate(4000);
    chat.cut_off(&chat.holders[..1]);
    while chat.list_copies().len() == 3 {
        cluster.advance_time(Duration::from_secs(1));
    }
    cluster.set_reachable(chat.holders[0], true);
    cluster.advance_time(5 * DROP_TIME);
    chat.assert_healed(1);
}

#[test]
fn former_holder_with_a_full_disk_drops_its_copy() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    chat.wait_for_batch();
    cluster.get_archive_store(chat.holders[0]).set_full(true);
    chat.upload_file(1);
    cluster.advance_time(HEALING_TIME + DROP_TIME);
    assert!(!chat.get_holders().contains(&chat.holders[0]));
    chat.assert_healed(1);
}

#[test]
fn deleted_file_leaves_holders_whose_full_disks_stall_its_erasure() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    let (media_id, _) = chat.upload_file(1);
    cluster.advance_time(Duration::from_secs(2));
    chat.holders.into_iter().for_each(|holder| cluster.get_archive_store(holder).set_full(true));
    chat.user.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
    cluster.advance_time(Duration::from_secs(15));
    assert_eq!(list_file_holders(&cluster), []);
}

#[test]
fn verification_finds_damage_that_the_page_cache_hides() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    chat.wait_for_batch();
    let (key, bytes) = chat.find_file(0, b'F');
    chat.edit_store(0, |entries| entries.get_mut(&key).unwrap()[4000] ^= 1);
    cluster.get_archive_store(chat.holders[0]).inject_cached_read(key, Ok(bytes));
    cluster.advance_time(2 * CHECK_TIME);
    chat.assert_three_equal_copies();
}

#[test]
fn unreadable_file_is_copied_again_and_does_not_stop_the_check_of_others() {
    let cluster = create_cluster();
    let chat = start_chat(&cluster, &["first"]);
    (0..2).for_each(|_| chat.wait_for_batch());
    let error = StoreError::Unavailable("permission denied".into());
    let (key, _) = chat.find_file(0, b'F');
    cluster.get_archive_store(chat.holders[0]).inject_cached_read(key, Err(error));
    chat.remove_files(0);
    chat.restart_and_confirm(0);
    chat.assert_three_equal_copies();
}

#[test]
fn file_whose_completion_a_forced_recovery_has_lost_is_erased() {
    for is_archived in [true, false] {
        let cluster = create_cluster();
        let (chat, content) = (start_chat(&cluster, &["first"]), generate_content(1, 3000));
        let [lost_id, open_id] = [(); 2].map(|()| chat.user.start_upload(&content));
        for upload_id in [lost_id, open_id] {
            chat.user.write_part(upload_id, &content, 0..3000).unwrap();
        }
        chat.wait_for_batch();
        let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
        let media_id = chat.user.complete_upload(lost_id).unwrap();
        cluster.advance_time(Duration::from_secs(if is_archived { 2 } else { 0 }));
        recover_cell();
        chat.move_lease();
        cluster.advance_time(Duration::from_secs(10));
        assert_eq!(chat.count_holder_files(), [1; 3]);
        assert_eq!(chat.user.read_file(media_id), Err(ErrorCode::NotFound));
        let media_id = chat.user.complete_upload(open_id).unwrap();
        assert_eq!(chat.user.read_file(media_id), Ok(content));
    }
}

#[test]
fn write_of_a_part_changes_no_disk_block_of_an_acknowledged_one() {
    let cluster = create_slow_cluster();
    let (chat, content) = (Chat::new(&cluster), generate_content(1, 6000));
    let upload_id = chat.user.start_upload(&content);
    chat.user.write_part(upload_id, &content, 1024..3072).unwrap();
    let (key, before) = chat.find_file(0, b'P');
    for range in [0..1024, 3072..6000] {
        chat.user.write_part(upload_id, &content, range).unwrap();
    }
    // A power loss garbles each disk block that the later parts have changed.
    let (mut after, mut before_blocks) =
        (chat.find_file(0, b'P').1, before.chunks(DISK_BLOCK_BYTES));
    for block in after.chunks_mut(DISK_BLOCK_BYTES) {
        if before_blocks.next().is_none_or(|it| !block.starts_with(it)) {
            block.fill(0xff);
        }
    }
    (0..3).for_each(|index| _ = chat.edit_store(index, |it| it.insert(key.clone(), after.clone())));
    let upload = chat.user.execute_upload(MediaRequest::GetUpload { upload_id }).unwrap();
    assert_eq!(upload.missing_ranges, [0..1024, 3072..6000]);
}

#[test]
fn file_whose_completion_was_in_a_lost_batch_is_copied_again() {
    let cluster = create_cluster();
    let (chat, content) = (start_chat(&cluster, &["first"]), generate_content(1, 3000));
    let (cell, upload_id) = (chat.user.key.cell, chat.user.start_upload(&content));
    chat.user.write_part(upload_id, &content, 0..3000).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    let mut old_entries = chat.edit_store(0, |entries| entries.clone());
    let media_id = chat.user.complete_upload(upload_id).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    old_entries.retain(|key, _| key[1] != b'P');
    old_entries.extend([chat.find_file(0, b'F')]);
    (0..3).for_each(|index| chat.edit_store(index, |entries| entries.clone_from(&old_entries)));
    cluster.block_on(cluster.get_holder(cell).recover_archive(cell)).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    chat.restart_and_confirm(1);
    cluster.advance_time(CHECK_TIME);
    chat.edit_store(0, Entries::clear);
    chat.restart_and_confirm(0);
    assert_eq!(chat.count_holder_files(), [1; 3]);
    assert_eq!(chat.user.read_file(media_id), Ok(content));
}
