//! The effects of messages and posts on their files.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use zimra_protocol::api::{
    Attachment, ConversationRequest, MediaPurpose, MediaRequest, MessageContent, MessageRange,
    Operation, PostRequest, Response, SendOptions,
};
use zimra_protocol::moderation::{ActKind, Target};
use zimra_protocol::{ConversationId, ErrorCode, MediaId, PostId};

use super::tests::{ERASURE_TIME, generate_content, list_file_holders, sign_up_pair};
use crate::moderation::tests::perform_act;
use crate::testing::TestCluster;
use crate::testing::user::{LAGOS, TestUser};

/// Longer than `archive_tail_age_s`.
const ARCHIVING_TIME: Duration = Duration::from_secs(1800);

fn build_send(conversation_id: ConversationId, media_id: MediaId) -> Operation {
    let attachments = vec![Attachment::new(media_id)];
    let options = SendOptions { attachments, ..SendOptions::default() }.into_field();
    ConversationRequest::SendMessage { conversation_id, text: String::new(), options }.into()
}

fn build_post(media_id: MediaId) -> Operation {
    let attachments = vec![Attachment::new(media_id)];
    PostRequest::CreatePost { text: String::new(), reply_to: None, attachments }.into()
}

impl TestUser<'_> {
    fn upload_photo(&self) -> MediaId {
        self.upload_file(MediaPurpose::Message, &generate_content(1, 100))
    }

    /// Returns a new post and its file.
    pub(super) fn post_photo(&self) -> (PostId, MediaId) {
        let media_id = self.upload_file(MediaPurpose::Post, &generate_content(1, 100));
        match self.execute(build_post(media_id)) {
            Ok(Response::Post(post, _)) => (post.decode().unwrap().post_id, media_id),
            result => panic!("expected a post, got {result:?}"),
        }
    }

    fn remove_message(&self, conversation_id: ConversationId, sequence: u64) {
        self.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
    }

    fn is_newest_deleted(&self, conversation_id: ConversationId) -> bool {
        let (messages, _) = self.list_page(conversation_id, MessageRange::Newest, 1).unwrap();
        messages[0].content == MessageContent::Deleted
    }
}

#[test]
fn deletion_by_an_admin_removes_a_file_only_with_its_last_message() {
    for (is_admin_local, delay) in [(false, Duration::ZERO), (true, ARCHIVING_TIME)] {
        let cluster = TestCluster::new();
        let [sender, peer] = sign_up_pair(&cluster);
        let admin = if is_admin_local { TestUser::sign_up(&cluster, "admin", LAGOS) } else { peer };
        let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
        let direct_id = sender.open_conversation(&peer);
        let [shared, repeated, single] = [(); 3].map(|()| sender.upload_photo());
        let sends = [(direct_id, shared), (group_id, repeated), (group_id, single)]
            .map(|(id, media_id)| sender.build_request(build_send(id, media_id)));
        for _ in 0..2 {
            sends.iter().for_each(|it| drop(cluster.execute_request(it).unwrap()));
            cluster.advance_time(delay);
        }
        sender.send_files(group_id, &[shared, repeated]).unwrap();
        cluster.move_lease(sender.key.cell);
        let list_readable = || [shared, repeated, single].map(|it| peer.read_file(it).is_ok());
        for (sequence, expected) in [
            (1, [true, true, true]),
            (2, [true, true, false]),
            (1, [true, true, false]),
            (3, [true, false, false]),
        ] {
            admin.remove_message(group_id, sequence);
            assert_eq!(list_readable(), expected, "after the deletion of {sequence}");
            cluster.advance_time(ERASURE_TIME);
        }
        perform_act(&cluster, ActKind::Delete, Target::Message(group_id, 3));
        assert_eq!(list_readable(), [false; 3]);
    }
}

#[test]
fn admin_leaves_a_file_that_was_attached_before_the_finalization_of_an_upgrade() {
    let cluster = TestCluster::new();
    cluster.set_release(6);
    let [sender, admin] = sign_up_pair(&cluster);
    let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
    let [shared, deleted] = [(); 2].map(|()| sender.upload_photo());
    sender.send_files(sender.open_conversation(&admin), &[shared]).unwrap();
    admin.remove_message(group_id, sender.send_files(group_id, &[deleted]).unwrap().sequence);
    cluster.set_release(7);
    cluster.advance_time(ERASURE_TIME);
    let later = sender.upload_photo();
    admin.remove_message(group_id, sender.send_files(group_id, &[shared, later]).unwrap().sequence);
    let is_readable = [shared, deleted, later].map(|it| admin.read_file(it).is_ok());
    assert_eq!(is_readable, [true, false, false]);
}

#[test]
fn no_message_is_stored_before_the_reference_of_its_file() {
    let cluster = TestCluster::new();
    let [sender, admin] = sign_up_pair(&cluster);
    let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
    let request = sender.build_request(build_send(group_id, sender.upload_photo()));
    cluster.set_commit_rate(sender.key.cell, 10);
    let mut send = pin!(cluster.send_request(&request));
    for _ in 0..100 {
        assert!(send.as_mut().now_or_never().is_none());
        cluster.advance_time(Duration::from_millis(10));
    }
    assert_eq!(admin.list_page(group_id, MessageRange::Newest, 1).unwrap().0, []);
}

#[test]
fn archived_file_is_attached_with_one_archive_holder_and_a_deleted_one_never() {
    for down_count in [2, 3] {
        let cluster = TestCluster::new();
        let [sender, admin] = sign_up_pair(&cluster);
        let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
        let (direct_id, media_id) = (sender.open_conversation(&admin), sender.upload_photo());
        let (_, post_media_id) = sender.post_photo();
        sender.send_files(group_id, &[media_id]).unwrap();
        let (deleted_id, (_, deleted_post_media_id)) = (sender.upload_photo(), sender.post_photo());
        for media_id in [deleted_id, deleted_post_media_id] {
            sender.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
        }
        cluster.advance_time(ARCHIVING_TIME);
        let holders = list_file_holders(&cluster);
        holders[..down_count].iter().for_each(|&it| cluster.set_reachable(it, false));
        for operation in [build_send(direct_id, deleted_id), build_post(deleted_post_media_id)] {
            let expected =
                if down_count == 2 { ErrorCode::NotFound } else { ErrorCode::Unavailable };
            assert_eq!(sender.execute(operation).err(), Some(expected));
        }
        cluster.set_reachable(holders[2], true);
        // The holders that have timed out are asked last for 10 s.
        cluster.advance_time(Duration::from_secs(11));
        for operation in [build_send(direct_id, media_id), build_post(post_media_id)] {
            let start = cluster.get_time().monotonic;
            sender.execute(operation).unwrap();
            assert!(cluster.get_time().monotonic - start < Duration::from_millis(1500));
        }
        holders.iter().for_each(|&it| cluster.set_reachable(it, true));
        cluster.advance_time(ERASURE_TIME);
        admin.remove_message(group_id, 1);
        admin.read_file(media_id).unwrap();
    }
}

#[test]
fn admin_leaves_a_shared_file_from_the_finalization_on() {
    let cluster = TestCluster::new();
    cluster.set_release(6);
    let [sender, admin] = sign_up_pair(&cluster);
    let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
    let direct_id = sender.open_conversation(&admin);
    cluster.set_release(7);
    [sender, admin].iter().for_each(|it| cluster.get_holder(it.key.cell).handle_slots_changed());
    let media_id = sender.upload_photo();
    sender.send_files(direct_id, &[media_id]).unwrap();
    admin.remove_message(group_id, sender.send_files(group_id, &[media_id]).unwrap().sequence);
    admin.read_file(media_id).unwrap();
}

#[test]
fn refused_send_does_not_keep_a_file_from_an_admin() {
    let cluster = TestCluster::new();
    let [sender, admin] = sign_up_pair(&cluster);
    let foreign_id = admin.create_conversation(&[], Some("Foreign")).unwrap();
    let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
    let media_id = sender.upload_photo();
    assert_eq!(sender.send_files(foreign_id, &[media_id]), Err(ErrorCode::NotFound));
    let sequence = sender.send_files(group_id, &[media_id]).unwrap().sequence;
    admin.remove_message(group_id, sequence);
    assert_eq!(admin.read_file(media_id), Err(ErrorCode::NotFound));
}

#[test]
fn deleted_file_is_refused_as_an_attachment_except_in_a_repeat() {
    let cluster = TestCluster::new();
    let [alice, bob] = sign_up_pair(&cluster);
    let conversation_id = alice.open_conversation(&bob);
    for sender in [alice, bob] {
        let ids = [MediaPurpose::Message, MediaPurpose::Post]
            .map(|it| sender.upload_file(it, &generate_content(1, 100)));
        let operations = [build_send(conversation_id, ids[0]), build_post(ids[1])];
        for (media_id, operation) in ids.into_iter().zip(operations) {
            let request = sender.build_request(operation.clone());
            cluster.execute_request(&request).unwrap();
            sender.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
            for _ in 0..2 {
                let error = cluster.execute_request(&sender.build_request(operation.clone()));
                let error = error.map_err(|it| (it.code, it.field.unwrap(), it.is_final));
                assert_eq!(error, Err((ErrorCode::NotFound, "attachments".into(), true)));
                cluster.execute_request(&request).unwrap();
                cluster.advance_time(ARCHIVING_TIME);
            }
        }
    }
    assert_eq!(alice.list_page(conversation_id, MessageRange::Newest, 9).unwrap().0.len(), 2);
}

#[test]
fn message_is_deleted_while_the_cell_of_its_file_is_unreachable() {
    for is_takedown in [false, true] {
        let cluster = TestCluster::new();
        let [sender, admin] = sign_up_pair(&cluster);
        let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
        let media_id = sender.upload_photo();
        let sequence = sender.send_files(group_id, &[media_id]).unwrap().sequence;
        sender.set_cell_reachable(false);
        if is_takedown {
            perform_act(&cluster, ActKind::Delete, Target::Message(group_id, sequence));
        } else {
            admin.remove_message(group_id, sequence);
        }
        assert!(admin.is_newest_deleted(group_id));
        cluster.move_lease(admin.key.cell);
        sender.set_cell_reachable(true);
        cluster.advance_time(ERASURE_TIME);
        assert_eq!(admin.read_file(media_id), Err(ErrorCode::NotFound));
    }
}

#[test]
fn interrupted_deletion_leaves_a_record_and_its_file_or_neither() {
    for interruption_ms in 0..80 {
        let cluster = TestCluster::new();
        let [sender, reader] = sign_up_pair(&cluster);
        let conversation_id = reader.create_conversation(&[sender], Some("Group")).unwrap();
        let ((post_id, post_file), media_id) = (sender.post_photo(), sender.upload_photo());
        let sequence = sender.send_files(conversation_id, &[media_id]).unwrap().sequence;
        let requests = [
            sender.build_request(PostRequest::DeletePost { post_id }),
            sender.build_request(ConversationRequest::DeleteMessage { conversation_id, sequence }),
        ];
        for request in &requests {
            let mut reply = pin!(cluster.send_request(request).fuse());
            for _ in 0..interruption_ms {
                reply.as_mut().now_or_never();
                cluster.advance_time(Duration::from_millis(1));
            }
            [sender, reader].iter().for_each(|it| cluster.move_lease(it.key.cell));
        }
        cluster.advance_time(ERASURE_TIME);
        let has_post = reader.execute(PostRequest::GetPost { post_id }).is_ok();
        assert_eq!(
            [post_file, media_id].map(|it| reader.read_file(it).is_ok()),
            [has_post, !reader.is_newest_deleted(conversation_id)],
            "after {interruption_ms} ms"
        );
    }
}

#[test]
fn recovered_cell_deletes_the_file_of_a_deleted_message_again() {
    let cluster = TestCluster::new();
    let [sender, admin] = sign_up_pair(&cluster);
    let group_id = admin.create_conversation(&[sender], Some("Group")).unwrap();
    let media_id = sender.upload_photo();
    let sequence = sender.send_files(group_id, &[media_id]).unwrap().sequence;
    cluster.advance_time(ARCHIVING_TIME);
    let recover_cell = cluster.prepare_forced_recovery(sender.key.cell);
    perform_act(&cluster, ActKind::Delete, Target::Message(group_id, sequence));
    cluster.advance_time(Duration::from_secs(2));
    recover_cell();
    cluster.advance_time(ERASURE_TIME);
    assert_eq!(admin.read_file(media_id), Err(ErrorCode::NotFound));
}
