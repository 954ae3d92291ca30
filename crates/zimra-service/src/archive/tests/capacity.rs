//! Tails that are larger than the archiver's limit.

use zimra_protocol::api::PostRequest;

use super::*;
use crate::archive::capacity::{APPEND_LIMIT_BYTES, WRITE_LIMIT_BYTES};

const MIB: usize = 1024 * 1024;

impl Chat<'_> {
    /// Adds accounts whose posts have `size_bytes` to the partition.
    fn import_posts(&self, size_bytes: usize) {
        let cell = self.user.key.cell;
        for _ in 0..size_bytes / MIB {
            let index = self.cluster.get_state(cell).get_account_count();
            let posts = vec!["x".repeat(16 * 1024); 64];
            let handle = format!("author{index}");
            let accounts =
                vec![ImportedAccount { index, handle, posts, ..ImportedAccount::default() }];
            let batch = ImportBatch { accounts, ..ImportBatch::default() };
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
fn full_tail_refuses_messages_and_then_all_writes_until_it_is_archived() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let remote_user = TestUser::sign_up(&cluster, "carol", DHAKA);
    let (member_ids, title) = (vec![remote_user.id], Some("Group".into()));
    let group = chat.user.execute(ConversationRequest::CreateConversation { member_ids, title });
    let Ok(Response::Conversation(group)) = group else { panic!("expected a conversation") };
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
    let remote_chat = Chat { user: remote_user, conversation_id: group.conversation_id, ..chat };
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
#[should_panic(expected = "the tail grows")]
fn replies_from_another_cell_do_not_grow_a_full_tail() {
    let cluster = create_slow_cluster();
    let chat = Chat::new(&cluster);
    let remote_user = TestUser::sign_up(&cluster, "carol", DHAKA);
    let build_post = |reply_to| PostRequest::CreatePost { text: "text".into(), reply_to };
    let Ok(Response::Post(post, _)) = chat.user.execute(build_post(None)) else {
        panic!("expected a post")
    };
    chat.set_reachable_holders(&[]);
    chat.import_posts(WRITE_LIMIT_BYTES);
    let tail_bytes = chat.get_partition().tail_bytes;
    _ = remote_user.execute(build_post(Some(post.decode().unwrap().post_id)));
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!(chat.get_partition().tail_bytes, tail_bytes, "the tail grows");
}
