//! Batches that the cell has lost in a forced recovery, and those that every holder has lost.

use zimra_protocol::PostId;
use zimra_protocol::api::{PageQuery, PostRequest, SyncPosition};
use zimra_social::streams::{Manifest, SealBatch};

use super::*;
use crate::archive::layout::{decode_value, encode_entry};

impl Chat<'_> {
    /// Archives the records of `write`, and then destroys every copy of their batches.
    fn lose_batches<T>(&self, write: impl FnOnce() -> T) -> T {
        let old_entries = self.edit_store(0, |entries| entries.clone());
        let result = write();
        self.archive_texts(&[]);
        self.keep_one_store(old_entries);
        result
    }

    fn keep_one_store(&self, kept_entries: Entries) {
        self.edit_store(0, |entries| *entries = kept_entries);
        (1..3).for_each(|index| self.edit_store(index, Entries::clear));
    }

    fn replace_disks_in_turn(&self) {
        for index in 0..3 {
            assert!(!self.get_partition().is_under_replicated);
            self.edit_store(index, Entries::clear);
            self.cluster.advance_time(AUDIT_TIME);
        }
    }

    /// Runs a prepared forced recovery, and keeps the lease off the archive holders.
    fn recover_cell(&self, recover_cell: impl FnOnce()) {
        recover_cell();
        self.move_lease();
    }

    fn recover_archive(&self) -> Result<(), ErrorCode> {
        let service = self.cluster.get_holder(self.user.key.cell);
        self.cluster.block_on(service.recover_archive(self.user.key.cell)).map_err(|it| it.code)
    }

    fn create_post(&self, reply_to: Option<PostId>) -> PostId {
        self.cluster.advance_time(Duration::from_millis(50));
        match self.user.execute(PostRequest::CreatePost {
            text: "post".into(),
            reply_to,
            attachments: Vec::new(),
        }) {
            Ok(Response::Post(post, _)) => post.decode().unwrap().post_id,
            result => panic!("expected a post, got {result:?}"),
        }
    }

    fn get_post_count(&self, index: u32) -> u32 {
        self.cluster.get_state(self.user.key.cell).publishing.get_counts(index).post_count
    }

    fn count_replies(&self, post_id: PostId) -> usize {
        let page = PageQuery { cursor: None, limit: 10 };
        match self.user.execute(PostRequest::ListReplies { post_id, page }) {
            Ok(Response::Posts(page)) => page.items.len(),
            result => panic!("expected posts, got {result:?}"),
        }
    }
}

#[test]
fn partition_archives_again_after_every_copy_of_a_batch_is_lost() {
    for is_cell_recovered in [false, true] {
        let cluster = create_cluster();
        let chat = Chat::new(&cluster);
        chat.archive_texts(&["first"]);
        let post_id = chat.lose_batches(|| {
            chat.archive_texts(&["lost", "lost"]);
            chat.create_post(None)
        });
        chat.send_request(&chat.build_send("new")).unwrap();
        if is_cell_recovered {
            cluster.prepare_forced_recovery(chat.user.key.cell)();
        }
        cluster.advance_time(AUDIT_TIME);
        assert_eq!(chat.read_history(), Err(ErrorCode::Unavailable));

        assert_eq!(chat.recover_archive(), Ok(()));
        assert_eq!(chat.read_history().unwrap(), "first - - new");
        assert_eq!(chat.user.execute(PostRequest::GetPost { post_id }), Err(ErrorCode::NotFound));
        chat.archive_texts(&[]);
        chat.assert_three_equal_copies();
        assert_eq!(chat.read_history().unwrap(), "first - - new");
        assert_eq!(chat.recover_archive(), Err(ErrorCode::NotFound));
    }
}

#[test]
fn recovery_replaces_no_batch_that_a_silent_or_damaged_holder_has() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let mut entries = chat.edit_store(0, |entries| entries.clone());
    entries.retain(|key, _| key[1] != b'v');
    chat.keep_one_store(entries);
    chat.set_reachable_holders(&[1, 2]);
    assert_eq!(chat.recover_archive(), Err(ErrorCode::Unavailable));
    chat.set_reachable_holders(&[0, 1, 2]);
    assert!(chat.recover_archive().is_err());
    cluster.advance_time(AUDIT_TIME);
    assert_eq!(chat.read_history().unwrap(), "first");
}

#[test]
fn loss_is_logged_only_if_every_holder_lacks_a_batch() {
    let log_file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(log_file.reopen().unwrap()).finish();
    let _guard = tracing::subscriber::set_default(subscriber);
    // With only one dispatcher, another test's thread could disable the callsite for all threads.
    let _second_dispatcher = tracing::Dispatch::new(tracing_subscriber::registry());
    let is_loss_logged =
        || std::fs::read_to_string(&log_file).unwrap().contains("no archive holder is current");
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);

    chat.set_reachable_holders(&[]);
    chat.send_request(&chat.build_send("new")).unwrap();
    cluster.advance_time(AUDIT_TIME);
    assert!(!is_loss_logged(), "unreachable holders were reported as a loss");

    chat.keep_one_store(Entries::new());
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(AUDIT_TIME);
    assert!(is_loss_logged());
}

#[test]
fn interrupted_recoveries_replace_many_batches() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let cell = chat.user.key.cell;
    chat.archive_texts(&["first"]);
    chat.lose_batches(|| {
        let posts = vec!["text".into(); 9000];
        let account =
            ImportedAccount { index: 2, handle: "carol".into(), posts, ..Default::default() };
        let batch = ImportBatch { accounts: vec![account], ..ImportBatch::default() };
        cluster.block_on(cluster.get_holder(cell).import_batch(cell, batch)).unwrap();
    });
    for duration_ms in (50..1000).step_by(25) {
        cluster.get_holder(cell).spawn_task(async move |service| {
            let _ = crate::archive::replace_lost_records(&service, cell).await;
        });
        cluster.advance_time(Duration::from_millis(duration_ms));
        chat.move_lease();
    }
    chat.archive_texts(&["new"]);
    assert!(!chat.get_partition().is_under_replicated);
    let stream = StreamKey::Posts(AccountKey { cell, index: 2 });
    for index in 0..3 {
        chat.set_reachable_holders(&[index]);
        let records = cluster.block_on(cluster.get_holder(cell).read_records(stream, 1..=9000));
        assert_eq!(records.unwrap().iter().filter(|it| it.1.get_payload().is_none()).count(), 9000);
        assert_eq!(chat.read_history().unwrap(), "first new");
    }
}

#[test]
fn lost_events_expire_older_cursors_and_lost_text_leaves_the_list() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let list_conversations = || {
        let (position, limit) = (SyncPosition::Newest, 10);
        let list =
            ConversationRequest::ListConversations { position, limit, allow_unresolved: false };
        match chat.user.execute(list) {
            Ok(Response::Conversations(page)) => page,
            result => panic!("expected conversations, got {result:?}"),
        }
    };
    let archive_with_cursor = |text| {
        let stream = chat.user.subscribe(None);
        (0..3).for_each(|_| chat.archive_texts(&[text; 100]));
        stream.take_events().pop().unwrap().cursor
    };
    let cursor = archive_with_cursor("first");
    chat.lose_batches(|| archive_with_cursor("secret"));
    assert!(format!("{:?}", list_conversations()).contains("secret"));
    chat.recover_archive().unwrap();
    assert!(!format!("{:?}", list_conversations()).contains("secret"));
    let mut stream = chat.user.subscribe(Some(cursor));
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!(stream.take_error(), Some(ErrorCode::CursorExpired));
}

#[test]
fn evicted_reply_list_is_readable_after_its_records_are_lost() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let post_ids = Vec::from_iter((0..20).map(|_| chat.create_post(None)));
    chat.archive_texts(&[]);
    let old_entries = chat.edit_store(0, |entries| entries.clone());
    post_ids.iter().for_each(|&post_id| _ = chat.create_post(Some(post_id)));
    let headers = StreamKey::ReplyHeaders(chat.user.key);
    while cluster.get_state(chat.user.key.cell).streams.get_last_sequence(headers) == 0 {
        cluster.advance_time(Duration::from_secs(1));
    }
    chat.keep_one_store(old_entries);
    chat.recover_archive().unwrap();
    assert_eq!(chat.count_replies(post_ids[0]), 0);
    chat.create_post(Some(post_ids[0]));
    assert_eq!(chat.count_replies(post_ids[0]), 1);
}

#[test]
fn reply_list_keeps_its_records_after_its_header_is_lost() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let post_ids = Vec::from_iter((0..17).map(|_| chat.create_post(None)));
    post_ids[..16].iter().chain(&post_ids[..1]).for_each(|&id| _ = chat.create_post(Some(id)));
    chat.archive_texts(&["first"]);
    chat.lose_batches(|| {
        chat.create_post(Some(post_ids[16]));
        let headers = StreamKey::ReplyHeaders(chat.user.key);
        while cluster.get_state(chat.user.key.cell).streams.get_last_sequence(headers) == 0 {
            cluster.advance_time(Duration::from_secs(1));
        }
    });
    chat.recover_archive().unwrap();
    chat.create_post(Some(post_ids[0]));
    cluster.advance_time(3 * AUDIT_TIME);
    assert_eq!(chat.read_history(), Ok("first".into()));
    assert_eq!(chat.count_replies(post_ids[0]), 3);
}

#[test]
fn deletion_that_a_lost_batch_had_can_be_repeated() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let post_id = chat.create_post(None);
    chat.archive_texts(&[]);
    chat.lose_batches(|| chat.user.execute(PostRequest::DeletePost { post_id }).unwrap());
    chat.recover_archive().unwrap();
    chat.user.execute(PostRequest::DeletePost { post_id }).unwrap();
    let result = chat.user.execute(PostRequest::GetPost { post_id });
    assert_eq!(result, Err(ErrorCode::NotFound), "the repeated deletion changed nothing");
}

#[test]
fn erasure_of_an_account_that_a_lost_batch_had_is_repeated() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let sender = TestUser::sign_up(&cluster, "sender", crate::testing::user::LAGOS);
    let conversation_id = chat.user.create_conversation(&[sender], None).unwrap();
    sender.send_text(conversation_id, "secret").unwrap();
    chat.archive_texts(&[]);
    chat.lose_batches(|| sender.delete_account(crate::testing::user::PASSWORD).unwrap());
    chat.recover_archive().unwrap();
    cluster.advance_time(AUDIT_TIME);
    let (messages, _) = chat.user.list_page(conversation_id, MessageRange::After(0), 1).unwrap();
    assert_eq!(
        messages[0].content,
        MessageContent::Deleted,
        "the deleted account's text has returned"
    );
}

#[test]
fn lost_erasure_of_an_account_of_the_same_cell_is_repeated() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.user
        .execute(PostRequest::CreatePost {
            text: "secret".into(),
            reply_to: None,
            attachments: Vec::new(),
        })
        .unwrap();
    chat.archive_texts(&["secret"]);
    let old_entries = chat.edit_store(0, |entries| entries.clone());
    chat.user.delete_account(crate::testing::user::PASSWORD).unwrap();
    chat.archive_texts(&[]);
    for _ in 0..2 {
        chat.keep_one_store(old_entries.clone());
        chat.recover_archive().unwrap();
        chat.move_lease();
        cluster.advance_time(AUDIT_TIME);
        assert_eq!(chat.count_copies("secret"), 0);
    }
}

#[test]
fn archive_recovery_is_announced_again_to_a_cell_that_lost_the_announcement() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let sender = TestUser::sign_up(&cluster, "sender", DHAKA);
    let group_id = chat.user.create_conversation(&[sender], Some("Group")).unwrap();
    sender.send_text(group_id, "secret").unwrap();
    chat.archive_texts(&[]);
    chat.lose_batches(|| sender.delete_account(crate::testing::user::PASSWORD).unwrap());
    let recover_sender_cell = cluster.prepare_forced_recovery(sender.key.cell);
    chat.recover_archive().unwrap();
    chat.set_reachable_holders(&[]);
    cluster.advance_time(AUDIT_TIME);
    recover_sender_cell();
    cluster.advance_time(AUDIT_TIME);
    chat.set_reachable_holders(&[0, 1, 2]);
    cluster.advance_time(AUDIT_TIME);
    assert_eq!(chat.count_copies("secret"), 0);
}

#[test]
fn lost_messages_are_not_unread() {
    for location in [LAGOS, DHAKA] {
        let cluster = create_cluster();
        let chat = Chat::new(&cluster);
        let reader = TestUser::sign_up(&cluster, "reader", location);
        let conversation_id = chat.user.create_conversation(&[reader], Some("Group")).unwrap();
        let chat = Chat { conversation_id, ..chat };
        chat.archive_texts(&["first"]);
        for _ in 0..2 {
            chat.lose_batches(|| chat.archive_texts(&["lost"; 3]));
            chat.recover_archive().unwrap();
            cluster.advance_time(Duration::from_secs(5));
            assert_eq!(reader.get_conversation(conversation_id).unwrap().unread_count, 1);
        }
    }
}

#[test]
fn post_count_omits_lost_posts_and_includes_those_whose_deletion_is_undone() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let delete_post = |post_id| _ = chat.user.execute(PostRequest::DeletePost { post_id }).unwrap();
    let post_ids = Vec::from_iter((0..600).map(|_| chat.create_post(None)));
    delete_post(post_ids[0]);
    chat.archive_texts(&[]);
    chat.lose_batches(|| {
        let lost_ids = [(); 4].map(|()| chat.create_post(None));
        // The cell remembers the deletions among the newest 200 posts.
        [post_ids[1], post_ids[599], lost_ids[0]].map(delete_post)
    });
    chat.recover_archive().unwrap();
    delete_post(post_ids[598]);
    chat.move_lease();
    chat.create_post(None);
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(chat.get_post_count(chat.user.key.index), 598);
    let result = chat.user.execute(PostRequest::GetPost { post_id: post_ids[599] });
    assert_eq!(result, Err(ErrorCode::NotFound));
}

#[test]
fn batch_that_only_the_surviving_replica_had_sealed_is_stored() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let cell = chat.user.key.cell;
    chat.archive_texts(&["first"]);
    chat.send_request(&chat.build_send("second")).unwrap();
    let (now, state) = (cluster.get_time().wall, cluster.get_state(cell));
    let mut plan = state.streams.start_plan(0, now);
    state.streams.extend_plan(&mut plan, &(now..now));
    drop(state);
    let seal = SealBatch { partition: 0, manifest: plan.manifest };
    let recover_cell = cluster.prepare_divergent_recovery(cell, vec![seal.into()]);
    chat.archive_texts(&["lost"]);
    chat.recover_cell(recover_cell);
    chat.archive_texts(&[]);
    assert_eq!(chat.read_history(), Ok("first second".into()));
    chat.assert_three_equal_copies();
}

#[test]
fn upgrade_makes_a_cell_agree_with_deletions_that_its_recovery_lost() {
    for has_later_batch in [false, true] {
        let cluster = create_cluster();
        cluster.set_old_rules(true);
        let chat = Chat::new(&cluster);
        let post_id = [(); 2].map(|()| chat.create_post(None))[0];
        chat.archive_texts(&["secret"]);
        let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
        chat.delete_message(1).unwrap();
        chat.user.execute(PostRequest::DeletePost { post_id }).unwrap();
        chat.archive_texts(&[]);
        recover_cell();
        if has_later_batch {
            chat.archive_texts(&[]);
        }
        cluster.set_old_rules(false);
        chat.move_lease();
        cluster.advance_time(AUDIT_TIME);
        let conversation = chat.user.get_conversation(chat.conversation_id).unwrap();
        assert_eq!(conversation.last_message.unwrap().content, MessageContent::Deleted);
        assert_eq!(chat.get_post_count(chat.user.key.index), 1);
    }
}

#[test]
fn cached_post_of_a_lost_batch_can_be_deleted() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let count_feed_posts = || match chat
        .user
        .execute(PostRequest::GetFeed { position: SyncPosition::Newest, limit: 10 })
    {
        Ok(Response::Feed(page)) => page.items.decode().unwrap().len(),
        result => panic!("expected a feed, got {result:?}"),
    };
    chat.archive_texts(&["first"]);
    let old_entries = chat.edit_store(0, |entries| entries.clone());
    let post_id = chat.create_post(None);
    chat.user.execute(PostRequest::DeletePost { post_id: chat.create_post(None) }).unwrap();
    chat.archive_texts(&[]);
    assert_eq!(count_feed_posts(), 1);
    chat.keep_one_store(old_entries);
    chat.recover_archive().unwrap();
    chat.user.execute(PostRequest::DeletePost { post_id }).unwrap();
    assert_eq!(count_feed_posts(), 0, "the feed keeps the deleted post");
}

#[test]
fn text_of_batches_that_a_recovery_lost_leaves_the_holders() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.archive_texts(&["secret"]);
    recover_cell();
    chat.archive_texts(&[]);
    assert_eq!((chat.count_copies("first"), chat.count_copies("secret")), (3, 0));
    chat.assert_three_equal_copies();
}

#[test]
fn erasure_of_a_record_that_a_recovery_lost_is_not_repeated() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.set_reachable_holders(&[0, 1]);
    chat.archive_texts(&["lost"]);
    chat.delete_message(2).unwrap();
    chat.archive_texts(&[]);
    chat.edit_store(1, Entries::clear);
    chat.set_reachable_holders(&[1, 2]);
    chat.recover_cell(recover_cell);
    chat.archive_texts(&["second"]);
    chat.set_reachable_holders(&[0, 1, 2]);
    chat.archive_texts(&[]);
    chat.archive_texts(&["third"]);
    assert!(!chat.get_partition().is_under_replicated);
}

#[test]
fn holders_of_the_branch_that_a_second_recovery_abandons_copy_the_other_branch() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let recover_older_replica = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.set_reachable_holders(&[0, 1]);
    chat.archive_texts(&["second"]);
    let recover_newer_replica = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.edit_store(1, Entries::clear);
    chat.set_reachable_holders(&[1, 2]);
    chat.recover_cell(recover_older_replica);
    chat.archive_texts(&["abandoned"]);
    chat.set_reachable_holders(&[0]);
    chat.recover_cell(recover_newer_replica);
    cluster.advance_time(AUDIT_TIME);
    chat.set_reachable_holders(&[0, 1, 2]);
    chat.archive_texts(&[]);
    assert_eq!((chat.count_copies("second"), chat.count_copies("abandoned")), (3, 0));
    chat.replace_disks_in_turn();
    assert_eq!(chat.read_history().unwrap(), "first second");
}

#[test]
fn second_recovery_returns_to_a_branch_that_every_holder_has_discarded() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    chat.send_request(&chat.build_send("common")).unwrap();
    let recover_older_replica = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.archive_texts(&["discarded"]);
    let recover_newer_replica = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.recover_cell(recover_older_replica);
    chat.archive_texts(&[]);
    chat.recover_cell(recover_newer_replica);
    assert_eq!(chat.recover_archive(), Ok(()));
    chat.archive_texts(&[]);
    chat.replace_disks_in_turn();
    assert_eq!(chat.read_history().unwrap(), "first common -");
}

#[test]
fn text_of_a_partition_that_a_recovery_lost_whole_leaves_the_holders() {
    let cluster = create_cluster();
    let cell = Chat::new(&cluster).user.key.cell;
    let recover_cell = cluster.prepare_forced_recovery(cell);
    let accounts = (2..=2100).map(|index| ImportedAccount {
        index,
        handle: format!("user{index}"),
        posts: vec!["secret".into()],
        ..ImportedAccount::default()
    });
    let batch = ImportBatch { accounts: accounts.collect(), ..ImportBatch::default() };
    let service = cluster.get_holder(cell);
    cluster.block_on(service.import_batch(cell, batch)).unwrap();
    cluster.advance_time(AUDIT_TIME);
    recover_cell();
    cluster.advance_time(AUDIT_TIME);
    for holder in (PartitionId { cell, number: 1 }).get_first_placement(&service).holders {
        let entries = cluster.get_archive_store(holder).lock_entries().clone();
        let has_text = entries.values().any(|it| String::from_utf8_lossy(it).contains("secret"));
        assert!(!has_text, "a holder keeps the text");
    }
}

/// See journal/bugs/lost-batches-kept-their-text.md.
#[test]
fn text_of_a_batch_abandoned_by_0_4_0_leaves_the_holders() {
    let cluster = create_cluster();
    cluster.set_old_rules(true);
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["kept"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    chat.archive_texts(&["secret"]);
    let mut chunks = chat.edit_store(0, |entries| entries.clone());
    chunks.retain(|_, value| String::from_utf8_lossy(value).contains("secret"));
    recover_cell();
    chat.archive_texts(&["later"]);
    // That version emptied only the manifest.
    (0..3).for_each(|index| chat.edit_store(index, |entries| entries.extend(chunks.clone())));
    cluster.set_old_rules(false);
    chat.move_lease();
    chat.archive_texts(&[]);
    assert_eq!(chat.count_copies("secret"), 0, "the holders keep the text");
}

#[test]
fn lost_deletion_is_repeated_for_a_renumbered_message() {
    check_renumbered_deletion(true);
}

/// The holders have only ever had its tombstone, so no batch lists an erasure.
#[test]
fn lost_deletion_in_the_tail_is_repeated_for_a_renumbered_message() {
    check_renumbered_deletion(false);
}

/// The repeated request has the command that a recovery from a learner would commit again.
fn check_renumbered_deletion(is_text_archived: bool) {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let recover_cell = cluster.prepare_forced_recovery(chat.user.key.cell);
    let request = chat.build_send("secret");
    let sequence = chat.send_request(&request).unwrap().sequence;
    if is_text_archived {
        chat.archive_texts(&[]);
    }
    chat.delete_message(sequence).unwrap();
    chat.archive_texts(&[]);
    chat.recover_cell(recover_cell);
    chat.send_request(&request).unwrap();
    chat.archive_texts(&[]);
    let content = chat.send_request(&request).unwrap().content;
    assert!(!matches!(content, MessageContent::Text(_)), "the deleted text is back");
}

/// Version 0.4.0 let a second recovery continue a batch whose manifest the first one had emptied.
#[test]
fn batch_that_0_4_0_abandoned_and_then_continued_stays_readable() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["continued"]);
    let key = PartitionId { cell: chat.user.key.cell, number: 0 }
        .build_manifest_key(chat.get_partition().version);
    for index in 0..3 {
        chat.edit_store(index, |entries| {
            let manifest: Manifest = decode_value(&key, &entries[&key]).unwrap();
            entries
                .extend([encode_entry(key.clone(), &Manifest { ranges: Vec::new(), ..manifest })]);
        });
    }
    chat.recover_cell(cluster.prepare_forced_recovery(chat.user.key.cell));
    cluster.advance_time(2 * AUDIT_TIME);
    assert_eq!(chat.read_history().unwrap(), "continued");
}
