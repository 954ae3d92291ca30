//! Tails that are larger than the archiver's limit.

use zimra_protocol::api::PostRequest;
use zimra_protocol::import::ImportedConversation;
use zimra_protocol::{ConversationKey, Timestamp};

use super::*;
use crate::archive::capacity::{APPEND_LIMIT_BYTES, WRITE_LIMIT_BYTES};

const MIB: usize = 1024 * 1024;

impl Chat<'_> {
    /// Fills the tail while no holder is reachable, and asserts that `action` adds nothing to it.
    fn run_with_full_tail<T>(&self, action: impl FnOnce() -> T) -> T {
        self.set_reachable_holders(&[]);
        self.import_posts(WRITE_LIMIT_BYTES);
        let tail_bytes = self.get_partition().tail_bytes;
        let result = action();
        self.cluster.advance_time(Duration::from_secs(2));
        assert_eq!(self.get_partition().tail_bytes, tail_bytes, "the tail grows");
        result
    }

    /// Adds accounts whose posts have `size_bytes` to the partition.
    fn import_posts(&self, size_bytes: usize) {
        self.import_dated_posts(size_bytes, Timestamp::default());
    }

    fn import_dated_posts(&self, size_bytes: usize, created_at: Timestamp) {
        let cell = self.user.key.cell;
        for _ in 0..size_bytes / MIB {
            let index = self.cluster.get_state(cell).get_account_count();
            let posts = vec!["x".repeat(16 * 1024); 64];
            let handle = format!("author{index}");
            let accounts =
                vec![ImportedAccount { index, handle, posts, ..ImportedAccount::default() }];
            let batch = ImportBatch { created_at, accounts, ..ImportBatch::default() };
            self.cluster.block_on(self.cluster.get_holder(cell).import_batch(cell, batch)).unwrap();
        }
    }
}

#[test]
fn large_tail_is_archived_across_handoffs() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_at_audit("first");
    chat.import_posts(30 * MIB);
    chat.run_short_tenures(Duration::from_secs(5));
    assert!(chat.get_partition().tail_bytes <= 8 * MIB);
}

#[test]
fn large_tail_is_swept_from_the_last_archived_stream_and_then_from_the_start() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let (cell, sender) = (chat.user.key.cell, chat.user.key);
    let key = ConversationKey::from_pair(sender, AccountKey { cell, index: 1 });
    let get_archived_sequence =
        || cluster.get_state(cell).streams.get_archived_sequence(key.into());
    chat.import_dated_posts(10 * MIB, cluster.get_time().wall);
    cluster.advance_time(Duration::from_secs(3));
    chat.send_request(&chat.build_send("text")).unwrap();
    chat.import_dated_posts(2 * MIB, cluster.get_time().wall);
    cluster.advance_time(Duration::from_secs(3));
    assert!(chat.get_partition().tail_bytes <= 8 * MIB);
    assert_eq!(get_archived_sequence(), 0);

    // The streams after the sweep's position have less than the excess.
    for first_sequence in (2..).step_by(64).take(10) {
        let members = vec![sender, AccountKey { cell, index: 1 }];
        let messages = vec![(sender, "x".repeat(16 * 1024)); 64];
        let conversations = vec![ImportedConversation { key, members, first_sequence, messages }];
        let created_at = cluster.get_time().wall;
        let batch = ImportBatch { created_at, conversations, ..ImportBatch::default() };
        cluster.block_on(cluster.get_holder(cell).import_batch(cell, batch)).unwrap();
    }
    cluster.advance_time(Duration::from_secs(3));
    assert!(chat.get_partition().tail_bytes <= 8 * MIB);
    assert!(get_archived_sequence() > 0);
}

#[test]
fn full_tail_refuses_messages_and_then_all_writes_until_it_is_archived() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let remote_user = TestUser::sign_up(&cluster, "carol", DHAKA);
    let conversation_id = create_group(&chat.user, &remote_user);
    let stored_sends = ["first", "second"].map(|text| chat.build_send(text));
    for request in &stored_sends {
        chat.send_request(request).unwrap();
    }
    chat.set_reachable_holders(&[]);
    chat.import_posts(APPEND_LIMIT_BYTES);
    let request = chat.build_send("third");
    assert_eq!(chat.send_request(&request), Err(ErrorCode::Overloaded));
    assert_ne!(cluster.execute_request(&request).unwrap_err().retry_after_ms, 0);
    chat.send_request(&stored_sends[1]).unwrap();
    let remote_chat = Chat { user: remote_user, conversation_id, ..chat };
    assert_eq!(chat.send_request(&remote_chat.build_send("text")), Err(ErrorCode::Overloaded));
    chat.delete_message(1).unwrap();

    chat.import_posts(WRITE_LIMIT_BYTES - APPEND_LIMIT_BYTES);
    assert_eq!(chat.delete_message(2), Err(ErrorCode::Overloaded));

    chat.set_reachable_holders(&[0, 1]);
    cluster.advance_time(Duration::from_secs(60));
    chat.send_request(&request).unwrap();
    assert_eq!(chat.read_history().unwrap(), "- second third");
}

#[test]
fn replies_from_another_cell_do_not_grow_a_full_tail() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let remote_user = TestUser::sign_up(&cluster, "carol", DHAKA);
    let build_post = |reply_to| PostRequest::CreatePost {
        text: "text".into(),
        reply_to,
        attachments: Vec::new(),
    };
    let Ok(Response::Post(post, _)) = chat.user.execute(build_post(None)) else {
        panic!("expected a post")
    };
    let [stored, new] = [(); 2]
        .map(|()| remote_user.build_request(build_post(Some(post.decode().unwrap().post_id))));
    cluster.execute_request(&stored).unwrap();
    let result = chat.run_with_full_tail(|| {
        cluster.execute_request(&stored).unwrap();
        cluster.execute_request(&new)
    });
    assert_eq!(result.unwrap_err().code, ErrorCode::Overloaded);
    chat.set_reachable_holders(&[0, 1]);
    cluster.advance_time(Duration::from_secs(60));
    cluster.execute_request(&new).unwrap();
}

#[test]
fn writes_of_a_member_in_another_cell_do_not_grow_a_full_tail() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let remote_user = TestUser::sign_up(&cluster, "carol", DHAKA);
    let conversation_id = create_group(&chat.user, &remote_user);
    cluster.advance_time(Duration::from_secs(2));
    // The cell would store the refusal of the first, and a record of the second.
    let requests = [
        ConversationRequest::DeleteMessage { conversation_id, sequence: 100 },
        ConversationRequest::RemoveMember { conversation_id, account_id: remote_user.id },
    ];
    let errors = chat.run_with_full_tail(|| requests.map(|it| remote_user.execute(it).err()));
    assert_eq!(errors, [Some(ErrorCode::Overloaded); 2]);
}

/// See journal/bugs/unbounded-tail.md.
#[test]
#[should_panic(expected = "the tail grows")]
fn events_from_another_cell_do_not_grow_a_full_tail() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let remote_user = TestUser::sign_up(&cluster, "carol", DHAKA);
    let groups = [(); 2].map(|()| create_group(&remote_user, &chat.user));
    chat.run_with_full_tail(|| {
        for conversation_id in groups.into_iter().cycle().take(200) {
            let text = "text".into();
            remote_user
                .execute(ConversationRequest::SendMessage { conversation_id, text, options: None })
                .unwrap();
            cluster.advance_time(Duration::from_millis(100));
        }
    });
}

fn create_group(creator: &TestUser, member: &TestUser) -> ConversationId {
    let (member_ids, title) = (vec![member.id], Some("Group".into()));
    let group = creator.execute(ConversationRequest::CreateConversation { member_ids, title });
    let Ok(Response::Conversation(group)) = group else { panic!("expected a conversation") };
    group.conversation_id
}
