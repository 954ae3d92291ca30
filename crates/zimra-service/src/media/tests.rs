//! Files as users see them. `archive::tests::media` tests their copies.

use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{
    AccountRequest, Attachment, ConversationRequest, FileBytes, FileDescriptor, Media,
    MediaPurpose, MediaRequest, Message, MessageRange, PostRequest, Request, Response, SendOptions,
    Upload,
};
use zimra_protocol::limits::{MAX_MEDIA_BYTES, MAX_MEDIA_PART_BYTES};
use zimra_protocol::{ConversationId, ErrorCode, MediaId, SatelliteId, StateMachine, UploadId};

use crate::testing::TestCluster;
use crate::testing::user::{DHAKA, LAGOS, PASSWORD, TestUser};

/// Longer than an inspection, and than a tick of the expiry.
pub(super) const ERASURE_TIME: Duration = Duration::from_secs(40);

/// Returns bytes that differ for each `seed` and block.
pub(crate) fn generate_content(seed: u8, size_bytes: usize) -> Bytes {
    (0..size_bytes).map(|index| (index + index / 1024) as u8 ^ seed).collect()
}

pub(crate) fn build_upload(purpose: MediaPurpose, content: &Bytes, is_whole: bool) -> MediaRequest {
    let file = FileDescriptor::new("image/jpeg".parse().unwrap(), content);
    MediaRequest::CreateUpload {
        purpose,
        file,
        content: is_whole.then(|| FileBytes(content.clone())),
    }
}

/// Lists the satellites that have a file of either stage.
pub(crate) fn list_file_holders(cluster: &TestCluster) -> Vec<SatelliteId> {
    let satellites = cluster.get_access_service().cluster.constellation.list_satellites();
    Vec::from_iter(satellites.filter(|&satellite| {
        cluster
            .get_archive_store(satellite)
            .lock_entries()
            .keys()
            .any(|key| b"FP".contains(&key[1]))
    }))
}

impl TestUser<'_> {
    pub(super) fn send_upload(&self, request: &Request) -> Result<Upload, ErrorCode> {
        match self.cluster.execute_request(request).map_err(|error| error.code)? {
            Response::Upload(upload) => Ok(upload),
            response => panic!("expected an upload, got {response:?}"),
        }
    }

    pub(crate) fn execute_upload(&self, request: MediaRequest) -> Result<Upload, ErrorCode> {
        self.send_upload(&self.build_request(request))
    }

    pub(crate) fn upload_file(&self, purpose: MediaPurpose, content: &Bytes) -> MediaId {
        self.execute_upload(build_upload(purpose, content, true)).unwrap().media.unwrap().media_id
    }

    pub(crate) fn start_upload(&self, content: &Bytes) -> UploadId {
        self.execute_upload(build_upload(MediaPurpose::Post, content, false)).unwrap().upload_id
    }

    pub(crate) fn write_part(
        &self,
        upload_id: UploadId,
        content: &Bytes,
        range: Range<usize>,
    ) -> Result<(), ErrorCode> {
        let (offset, bytes) = (range.start as u32, FileBytes(content.slice(range)));
        self.execute(MediaRequest::WritePart { upload_id, offset, bytes }).map(drop)
    }

    pub(crate) fn complete_upload(&self, upload_id: UploadId) -> Result<MediaId, ErrorCode> {
        Ok(self.execute_upload(MediaRequest::CompleteUpload { upload_id })?.media.unwrap().media_id)
    }

    fn read_range(
        &self,
        media_id: MediaId,
        offset: u32,
        limit_bytes: u32,
    ) -> Result<Bytes, ErrorCode> {
        match self.execute(MediaRequest::ReadMedia { media_id, offset, limit_bytes })? {
            Response::MediaPart(_, bytes) => Ok(bytes.0),
            response => panic!("expected a part, got {response:?}"),
        }
    }

    pub(crate) fn read_file(&self, media_id: MediaId) -> Result<Bytes, ErrorCode> {
        self.read_range(media_id, 0, MAX_MEDIA_PART_BYTES)
    }

    pub(super) fn open_conversation(&self, peer: &Self) -> ConversationId {
        let member_ids = vec![peer.id];
        match self.execute(ConversationRequest::CreateConversation { member_ids, title: None }) {
            Ok(Response::Conversation(conversation)) => conversation.conversation_id,
            result => panic!("expected a conversation, got {result:?}"),
        }
    }

    pub(super) fn send_files(
        &self,
        conversation_id: ConversationId,
        ids: &[MediaId],
    ) -> Result<Message, ErrorCode> {
        let attachments = Vec::from_iter(ids.iter().copied().map(Attachment::new));
        let options = SendOptions { attachments, ..SendOptions::default() }.into_field();
        let text = String::new();
        match self.execute(ConversationRequest::SendMessage { conversation_id, text, options })? {
            Response::Message(message, _) => Ok(message),
            response => panic!("expected a message, got {response:?}"),
        }
    }

    fn get_avatar(&self) -> Option<Media> {
        match self.execute(AccountRequest::GetProfile { account_id: None }) {
            Ok(Response::Profile(profile)) => profile.avatar,
            result => panic!("expected a profile, got {result:?}"),
        }
    }
}

pub(super) fn sign_up_pair(cluster: &TestCluster) -> [TestUser<'_>; 2] {
    [("alice", LAGOS), ("bob", DHAKA)]
        .map(|(handle, home)| TestUser::sign_up(cluster, handle, home))
}

#[test]
fn upload_resumes_after_handoffs_and_its_bytes_enter_no_log() {
    let cluster = TestCluster::new();
    let [alice, bob] = sign_up_pair(&cluster);
    let (content, proposed_bytes) = (generate_content(1, 100_000), cluster.count_proposed_bytes());
    let creation = alice.build_request(build_upload(MediaPurpose::Post, &content, false));
    let upload_id = alice.send_upload(&creation).unwrap().upload_id;
    alice.write_part(upload_id, &content, 4096..8192).unwrap();
    cluster.move_lease(alice.key.cell);
    cluster.advance_time(ERASURE_TIME);
    let resumed = alice.send_upload(&creation).unwrap();
    assert_eq!(resumed.missing_ranges, [0..4096, 8192..100_000]);
    assert_eq!(alice.execute_upload(MediaRequest::GetUpload { upload_id }), Ok(resumed));
    assert_eq!(alice.complete_upload(upload_id), Err(ErrorCode::InvalidRequest));
    assert_eq!(bob.write_part(upload_id, &content, 0..4096), Err(ErrorCode::NotFound));
    for range in [1..1025, 0..1000, 0..0] {
        assert_eq!(alice.write_part(upload_id, &content, range), Err(ErrorCode::InvalidRequest));
    }
    alice.write_part(upload_id, &content, 8192..100_000).unwrap();
    alice.write_part(upload_id, &content, 0..4096).unwrap();
    let media_id = alice.complete_upload(upload_id).unwrap();
    // A late part changes nothing.
    alice.write_part(upload_id, &generate_content(2, 4096), 0..4096).unwrap();
    for _ in 0..2 {
        assert_eq!(alice.complete_upload(upload_id), Ok(media_id));
        assert_eq!(alice.send_upload(&creation).unwrap().media.unwrap().media_id, media_id);
        assert_eq!(bob.read_file(media_id).as_ref(), Ok(&content));
        assert_eq!(bob.read_range(media_id, 1000, 2000), Ok(content.slice(1000..3000)));
        assert_eq!(bob.read_range(media_id, 99_999, 2000), Ok(content.slice(99_999..)));
        assert_eq!(bob.read_range(media_id, u32::MAX, 1), Ok(Bytes::new()));
        cluster.advance_time(ERASURE_TIME);
    }
    assert!(cluster.count_proposed_bytes() - proposed_bytes < 3000);
    assert_eq!(bob.read_file(MediaId(upload_id.0)), Err(ErrorCode::NotFound));
}

#[test]
fn parts_with_another_hash_are_discarded() {
    let cluster = TestCluster::new();
    let [alice, _] = sign_up_pair(&cluster);
    let content = generate_content(1, 3000);
    let upload_id = alice.start_upload(&content);
    alice.write_part(upload_id, &generate_content(2, 3000), 0..3000).unwrap();
    assert_eq!(alice.complete_upload(upload_id), Err(ErrorCode::InvalidRequest));
    let upload = alice.execute_upload(MediaRequest::GetUpload { upload_id }).unwrap();
    assert_eq!(upload.missing_ranges.into_iter().flatten().count(), 3000);
    alice.write_part(upload_id, &content, 0..3000).unwrap();
    assert_eq!(alice.read_file(alice.complete_upload(upload_id).unwrap()), Ok(content));
}

#[test]
fn quota_refuses_new_uploads_until_the_next_day_but_no_repeat() {
    let cluster = TestCluster::with_config(|config| config.media.account_mib_per_day = 1);
    let [alice, bob] = sign_up_pair(&cluster);
    let build_request = |user: &TestUser, size_bytes| {
        user.build_request(build_upload(
            MediaPurpose::Post,
            &generate_content(1, size_bytes),
            false,
        ))
    };
    let oversized = build_request(&alice, MAX_MEDIA_BYTES as usize + 1);
    assert_eq!(alice.send_upload(&oversized), Err(ErrorCode::TooLarge));
    let [first, second] = [1 << 20, 1].map(|size_bytes| build_request(&alice, size_bytes));
    let upload = alice.send_upload(&first).unwrap();
    let error = cluster.execute_request(&second).unwrap_err();
    assert_eq!((error.code, error.retry_after_ms / 3_600_000), (ErrorCode::RateLimited, 23));
    bob.send_upload(&build_request(&bob, 1)).unwrap();
    for _ in 0..2 {
        assert_eq!(alice.send_upload(&first).as_ref(), Ok(&upload));
        cluster.advance_time(ERASURE_TIME);
    }
    let conflict = Request { operation: second.operation.clone(), ..first.clone() };
    assert_eq!(alice.send_upload(&conflict), Err(ErrorCode::IdempotencyConflict));
    alice.write_part(upload.upload_id, &generate_content(1, 1024), 0..1024).unwrap();
    (0..48).for_each(|_| cluster.advance_time(Duration::from_secs(1800)));
    // The first upload has expired too.
    assert_eq!(alice.send_upload(&first), Err(ErrorCode::NotFound));
    assert_eq!(list_file_holders(&cluster), []);
    alice.send_upload(&second).unwrap();
}

#[test]
fn deleting_a_message_or_post_erases_its_files_whether_archived_or_not() {
    let cluster = TestCluster::new();
    let [alice, bob] = sign_up_pair(&cluster);
    let (conversation_id, content) = (alice.open_conversation(&bob), generate_content(1, 3000));
    for (sender, delay) in [(alice, 0), (bob, 0), (alice, 700), (bob, 700)] {
        let ids = [(); 2].map(|()| sender.upload_file(MediaPurpose::Message, &content));
        let sequence = sender.send_files(conversation_id, &ids).unwrap().sequence;
        let post_file = sender.upload_file(MediaPurpose::Post, &content);
        let attachments = vec![Attachment { width: Some(640), ..Attachment::new(post_file) }];
        let request = PostRequest::CreatePost { text: String::new(), reply_to: None, attachments };
        let Ok(Response::Post(post, _)) = sender.execute(request) else {
            panic!("expected a post")
        };
        cluster.advance_time(Duration::from_secs(delay));
        let post_id = post.decode().unwrap().post_id;
        assert_eq!(
            bob.execute(PostRequest::GetPost { post_id }),
            Ok(Response::Post(post.clone(), None))
        );
        let [attachment] = &post.decode().unwrap().attachments[..] else {
            panic!("expected one file")
        };
        assert_eq!((attachment.file.media_id, attachment.width), (post_file, Some(640)));
        let (range, limit) = (MessageRange::Newest, 1);
        let page =
            alice.execute(ConversationRequest::ListMessages { conversation_id, range, limit });
        let Ok(Response::Messages { mut items, .. }) = page else { panic!("expected messages") };
        let files = items.remove(0).details.unwrap().attachments.into_iter().map(|it| it.file);
        assert!(files.map(|it| (it.media_id, it.byte_count)).eq(ids.map(|id| (id, 3000))));

        sender.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
        assert_eq!(ids.map(|id| bob.read_file(id).err()), [Some(ErrorCode::NotFound); 2]);
        assert_eq!(bob.read_file(post_file).as_ref(), Ok(&content));
        sender.execute(PostRequest::DeletePost { post_id }).unwrap();
        for _ in 0..2 {
            assert_eq!(bob.read_file(post_file), Err(ErrorCode::NotFound));
            cluster.advance_time(ERASURE_TIME);
        }
        assert_eq!(list_file_holders(&cluster), []);
    }
}

#[test]
fn upload_whose_repeat_has_completed_and_been_deleted_meanwhile_has_the_result_of_that_repeat() {
    let cluster = TestCluster::new();
    let alice = TestUser::sign_up(&cluster, "alice", LAGOS);
    let request =
        alice.build_request(build_upload(MediaPurpose::Post, &generate_content(1, 10), true));
    let mut first_attempt = pin!(cluster.send_request(&request));
    let deliver_content = cluster.delay_messages(|| {
        for _ in 0..100 {
            assert!(first_attempt.as_mut().now_or_never().is_none());
            cluster.advance_time(Duration::from_millis(1));
        }
    });
    let upload = alice.send_upload(&request).unwrap();
    let media_id = upload.media.unwrap().media_id;
    alice.execute(MediaRequest::DeleteMedia { media_id }).unwrap();
    deliver_content();
    assert_eq!(cluster.block_on(first_attempt), Ok(Response::Upload(upload)));
    assert_eq!(alice.read_file(media_id), Err(ErrorCode::NotFound));
    cluster.advance_time(ERASURE_TIME);
    assert_eq!(list_file_holders(&cluster), []);
}

#[test]
fn only_own_files_of_the_right_purpose_are_attached_or_deleted() {
    let cluster = TestCluster::new();
    let [alice, bob] = sign_up_pair(&cluster);
    let (conversation_id, content) = (alice.open_conversation(&bob), generate_content(1, 10));
    let [media_id, post_file] =
        [MediaPurpose::Message, MediaPurpose::Post].map(|it| alice.upload_file(it, &content));
    for (sender, ids) in
        [(bob, &[media_id][..]), (alice, &[post_file]), (alice, &[media_id; 5]), (alice, &[])]
    {
        assert_eq!(sender.send_files(conversation_id, ids), Err(ErrorCode::InvalidRequest));
    }
    assert_eq!(bob.execute(MediaRequest::DeleteMedia { media_id }), Err(ErrorCode::Forbidden));
    bob.execute(PostRequest::SetBlocked { account_id: alice.id, is_blocked: true }).unwrap();
    assert_eq!(alice.send_files(conversation_id, &[media_id]), Err(ErrorCode::Blocked));
}

#[test]
fn new_avatar_deletes_the_previous_one_and_a_late_copy_changes_nothing() {
    let cluster = TestCluster::new();
    let [alice, bob] = sign_up_pair(&cluster);
    let [first, second] =
        [1, 2].map(|it| alice.upload_file(MediaPurpose::Avatar, &generate_content(it, 10)));
    let set_avatar = |media_id| alice.execute(MediaRequest::SetAvatar { media_id });
    let request = alice.build_request(MediaRequest::SetAvatar { media_id: Some(first) });
    cluster.execute_request(&request).unwrap();
    set_avatar(Some(second)).unwrap();
    for _ in 0..2 {
        cluster.execute_request(&request).unwrap();
        assert_eq!(set_avatar(Some(first)), Err(ErrorCode::NotFound));
        assert_eq!(alice.get_avatar().map(|it| it.media_id), Some(second));
        assert_eq!([first, second].map(|id| bob.read_file(id).is_ok()), [false, true]);
        cluster.advance_time(ERASURE_TIME);
    }
    set_avatar(None).unwrap();
    cluster.advance_time(ERASURE_TIME);
    assert_eq!((alice.get_avatar(), list_file_holders(&cluster)), (None, Vec::new()));
}

#[test]
fn suspension_hides_all_files_but_those_of_messages_and_a_deletion_erases_all() {
    let cluster = TestCluster::new();
    let [alice, bob] = sign_up_pair(&cluster);
    let content = generate_content(1, 2000);
    let ids = MediaPurpose::ALL.map(|purpose| alice.upload_file(purpose, &content));
    let list_readable = || ids.map(|id| bob.read_file(id).is_ok());
    let upload_id = alice.start_upload(&content);
    alice.write_part(upload_id, &content, 0..1024).unwrap();
    let set_suspended = |is_suspended| {
        let (service, key) = (cluster.get_access_service(), [u8::from(is_suspended); 16]);
        let change = service.suspend_account(AccountSelector::Id(alice.id), is_suspended, key);
        cluster.block_on(change).unwrap();
    };
    set_suspended(true);
    assert_eq!(list_readable(), [true, false, false]);
    assert_eq!(alice.write_part(upload_id, &content, 1024..2000), Err(ErrorCode::Suspended));
    assert_eq!(alice.read_file(ids[0]), Err(ErrorCode::Suspended));
    set_suspended(false);
    assert_eq!(list_readable(), [true; 3]);
    cluster.advance_time(ERASURE_TIME);
    // More records than one step erases.
    (0..150).for_each(|_| _ = alice.upload_file(MediaPurpose::Post, &content));
    alice.delete_account(PASSWORD).unwrap();
    assert_eq!(list_readable(), [false; 3]);
    cluster.move_lease(alice.key.cell);
    cluster.advance_time(ERASURE_TIME);
    assert_eq!(list_file_holders(&cluster), []);
}

#[test]
fn file_of_a_message_expires_and_leaves_nothing_for_itself_in_the_cell() {
    let cluster = TestCluster::with_config(|config| config.media.message_retention_s = 1000);
    let [alice, bob] = sign_up_pair(&cluster);
    let content = generate_content(1, 2000);
    let measure_cell = || cluster.get_state(alice.key.cell).take_checkpoint().flatten().count();
    let first = alice.upload_file(MediaPurpose::Message, &content);
    let post_file = alice.upload_file(MediaPurpose::Post, &content);
    cluster.advance_time(Duration::from_secs(700));
    let size_bytes = measure_cell();
    let later_ids = [(); 50].map(|()| alice.upload_file(MediaPurpose::Message, &content));
    cluster.advance_time(Duration::from_secs(290));
    assert!(measure_cell() < size_bytes + 50, "{} bytes after {size_bytes}", measure_cell());
    let list_readable = || [first, later_ids[49], post_file].map(|id| bob.read_file(id).is_ok());
    assert_eq!(list_readable(), [true; 3]);
    cluster.advance_time(Duration::from_secs(140));
    assert_eq!(list_readable(), [false, true, true]);
    alice.execute(MediaRequest::DeleteMedia { media_id: post_file }).unwrap();
    cluster.advance_time(Duration::from_secs(750));
    assert_eq!((list_readable(), list_file_holders(&cluster)), ([false; 3], Vec::new()));
}
