//! Lists that the reader's own cell answers alone.

use futures::FutureExt;
use zimra_protocol::StateMachine;
use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::{AccountRequest, ConversationKind, MessageContent, Request};
use zimra_protocol::limits::MAX_TEXT_BYTES;
use zimra_social::messaging::{Preview, SetPreview, Topic, build_notices};
use zimra_social::outbox::{ApplyNotices, Notice};

use super::*;
use crate::messaging::record_cache::cache_record;
use crate::service::EXPIRY_INTERVAL;
use crate::testing::user::LIMA;

/// Long enough for every record to be archived.
const ARCHIVING_TIME: Duration = Duration::from_secs(900);

/// Returns the list of `user` on a new holder, or `None` if that waits for any call.
fn list_without_calls(user: TestUser) -> Option<Vec<Conversation>> {
    user.cluster.move_lease(user.key.cell);
    list_on_holder(user)
}

fn build_list_request(user: TestUser) -> Request {
    let (position, limit, allow_unresolved) = (SyncPosition::Newest, 20, false);
    user.build_request(ConversationRequest::ListConversations { position, limit, allow_unresolved })
}

/// Like [`list_without_calls`], on the current holder.
fn list_on_holder(user: TestUser) -> Option<Vec<Conversation>> {
    let (holder, request) = (user.cluster.get_holder(user.key.cell), build_list_request(user));
    match holder.handle_request(&request, 0).now_or_never()? {
        Ok(Response::Conversations(page)) => Some(page.items),
        result => panic!("expected conversations, got {result:?}"),
    }
}

/// Asserts that the list needs no call, and equals what the conversations' own cells report.
#[track_caller]
fn check_list(user: TestUser, expected_count: usize) {
    let rows = list_without_calls(user).expect("the list made a call");
    assert_eq!(rows.len(), expected_count);
    for row in rows {
        let expected = user.get_conversation(row.conversation_id).unwrap();
        assert_eq!(row, Conversation { members: None, ..expected });
    }
}

#[test]
fn list_calls_no_cell_and_no_archive_and_follows_every_change() {
    let cluster = create_cluster();
    let (near, far, direct_id) = create_far_pair(&cluster);
    let group_id = near.create_conversation(&[far], Some("Group")).unwrap();
    let delete_message = |conversation_id, sequence| {
        near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
    };
    let changes: [&dyn Fn(); _] = [
        &|| {},
        &|| [direct_id, group_id].repeat(2).into_iter().for_each(|id| _ = near.send_text(id, "hi")),
        &|| [direct_id, group_id].into_iter().for_each(|id| delete_message(id, 1)),
        &|| [direct_id, group_id].into_iter().for_each(|id| delete_message(id, 2)),
        &|| _ = far.send_text(direct_id, "reply").unwrap(),
        &|| {
            let title = "New".into();
            near.execute(ConversationRequest::SetTitle { conversation_id: group_id, title })
                .unwrap();
        },
        &|| {
            for user in [near, far] {
                let display_name = Some("New name".into());
                user.execute(AccountRequest::UpdateProfile { display_name, bio: None }).unwrap();
            }
        },
        &|| {
            let (conversation_id, account_id) = (group_id, far.id);
            near.execute(ConversationRequest::RemoveMember { conversation_id, account_id })
                .unwrap();
            cluster.advance_time(DELIVERY_TIME);
            near.send_text(group_id, "secret").unwrap();
        },
    ];
    for (index, apply_change) in changes.into_iter().enumerate() {
        println!("change {index}");
        apply_change();
        for delay in [2 * DELIVERY_TIME, ARCHIVING_TIME] {
            cluster.advance_time(delay);
            [near, far].into_iter().for_each(|user| check_list(user, 2));
        }
    }
}

#[test]
fn own_deletion_is_in_the_list_before_its_notice_arrives() {
    let cluster = create_cluster();
    let (_, far, conversation_id) = create_far_pair(&cluster);
    let jitter = Duration::from_millis(250);
    cluster.set_network_faults(crate::testing::NetworkFaults { jitter, ..Default::default() });
    for sequence in 1..=50 {
        far.send_text(conversation_id, "hello").unwrap();
        cluster.advance_time(DELIVERY_TIME);
        far.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
        let row = far.list_conversations(SyncPosition::Newest, 1).items.remove(0);
        assert_eq!(row.last_message.unwrap().content, MessageContent::Deleted);
    }
}

#[test]
fn former_member_sees_no_later_preview_of_its_cell() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = ["former", "current"].map(|handle| TestUser::sign_up(&cluster, handle, DHAKA));
    let conversation_id = admin.create_conversation(&members, Some("Old")).unwrap();
    let account_id = members[0].id;
    admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    admin.execute(ConversationRequest::SetTitle { conversation_id, title: "New".into() }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    for _ in 0..2 {
        let row = members[0].list_conversations(SyncPosition::Newest, 1).items.remove(0);
        assert_eq!(
            (row.kind, row.last_sequence),
            (ConversationKind::Group { title: "Old".into() }, 1)
        );
        cluster.advance_time(DELIVERY_TIME);
        check_list(members[1], 1);
    }
}

#[test]
fn long_last_message_is_fetched_whole() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let text = "x".repeat(MAX_TEXT_BYTES);
    near.send_text(conversation_id, &text).unwrap();
    cluster.advance_time(ARCHIVING_TIME);
    for user in [near, far] {
        let row = user.list_conversations(SyncPosition::Newest, 1).items.remove(0);
        assert_eq!(row.last_message.unwrap().content, MessageContent::Text(text.clone()));
        cluster.advance_time(DELIVERY_TIME);
        assert_eq!(list_without_calls(user), None);
    }
}

#[test]
fn list_stores_a_preview_that_it_had_to_fetch() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    near.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(ARCHIVING_TIME);
    for user in [near, far] {
        let (cell, conversation) = (user.key.cell, ConversationKey::from_pair(near.key, far.key));
        let removal = SetPreview { conversation, preview: None };
        cluster.block_on(cluster.get_holder(cell).propose_command(cell, removal)).unwrap();
        assert_eq!(list_without_calls(user), None);
        user.list_conversations(SyncPosition::Newest, 1);
        cluster.advance_time(DELIVERY_TIME);
        check_list(user, 1);
    }
}

#[test]
fn deleted_text_leaves_every_cell() {
    let cluster = create_cluster();
    let users = [("admin", LAGOS), ("current", DHAKA), ("former", LIMA)];
    let [admin, current, former] =
        users.map(|(name, home)| TestUser::sign_up(&cluster, name, home));
    let conversation_id = admin.create_conversation(&[current, former], Some("Group")).unwrap();
    admin.send_text(conversation_id, "secret").unwrap();
    admin
        .execute(ConversationRequest::RemoveMember { conversation_id, account_id: former.id })
        .unwrap();
    admin.send_text(conversation_id, "secret").unwrap();
    for sequence in [1, 3] {
        cluster.advance_time(ARCHIVING_TIME);
        admin.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
    }
    cluster.advance_time(DELIVERY_TIME);
    for user in [admin, current, former] {
        let checkpoint =
            Vec::from_iter(cluster.get_state(user.key.cell).take_checkpoint()).concat();
        assert!(!checkpoint.windows(6).any(|bytes| bytes == b"secret"));
    }
}

#[test]
fn list_hides_the_names_of_a_suspended_peer_until_it_is_reinstated() {
    let cluster = create_cluster();
    let (near, far, _) = create_far_pair(&cluster);
    for is_suspended in [true, false] {
        let service = cluster.get_access_service();
        cluster
            .block_on(service.suspend_account(
                AccountSelector::Id(far.id),
                is_suspended,
                service.generate_random_bytes(),
            ))
            .unwrap();
        cluster.advance_time(2 * DELIVERY_TIME);
        let kind = list_without_calls(near).unwrap().remove(0).kind;
        assert!(
            matches!(kind, ConversationKind::Direct { peer } if peer.handle.is_empty() == is_suspended)
        );
    }
}

#[test]
fn stream_reveals_no_deletion_that_the_list_lacks() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let since = far.list_conversations(SyncPosition::Newest, 1).since_cursor;
    near.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    // The holder has received the notice of a deletion, but has not committed it yet.
    let conversation = ConversationKey::from_pair(near.key, far.key);
    let state = cluster.get_state(near.key.cell);
    let mut tombstone = state.streams.get_tail_record(conversation.into(), 1).unwrap().into_owned();
    drop(state);
    tombstone.erase_payload();
    cache_record(&cluster.get_holder(far.key.cell), conversation, 1, &tombstone, 1);

    let stream = far.subscribe(Some(since));
    cluster.advance_time(DELIVERY_TIME);
    let row = far.list_conversations(SyncPosition::Newest, 1).items.remove(0);
    assert_eq!(select_messages(&stream.take_events()), [row.last_message.unwrap()]);
}

/// Sends `count` copies of `text`, each with a notice of its own.
fn send_separately(sender: TestUser, conversation_id: ConversationId, text: &str, count: usize) {
    for _ in 0..count {
        sender.send_text(conversation_id, text).unwrap();
        sender.cluster.advance_time(DELIVERY_TIME);
    }
}

#[test]
fn active_conversation_logs_each_text_once_in_each_cell_and_is_listed_without_calls() {
    for is_handed_off in [false, true] {
        let cluster = create_cluster();
        let [admin, members @ ..] = [("admin", LAGOS), ("first", DHAKA), ("second", LIMA)]
            .map(|(name, home)| TestUser::sign_up(&cluster, name, home));
        let conversation_id = admin.create_conversation(&members, Some("Group")).unwrap();
        let (text, initial_bytes) = ("x".repeat(500), cluster.count_proposed_bytes());
        send_separately(admin, conversation_id, &text, 100);
        for member in members {
            let row = list_on_holder(member).expect("the list made a call").remove(0);
            assert_eq!(row.last_message.unwrap().sequence, 100);
            if is_handed_off {
                cluster.move_lease(member.key.cell);
            }
        }
        cluster.advance_time(2 * EXPIRY_INTERVAL);
        members.into_iter().for_each(|member| check_list(member, 1));
        let bytes_per_send = (cluster.count_proposed_bytes() - initial_bytes) / 100;
        assert!(bytes_per_send < 3 * text.len() + 200, "{bytes_per_send}");
    }
}

#[test]
fn previous_holder_does_not_restore_a_deleted_text() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    send_separately(near, conversation_id, "hello", 5);
    send_separately(near, conversation_id, "secret", 1);
    cluster.move_lease(far.key.cell);
    near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 6 }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    evict_preview(far, near);
    cluster.advance_time(2 * EXPIRY_INTERVAL);
    assert!(!has_secret(far));
}

/// Removes the preview of the direct conversation with `peer` from the cell of `user`.
fn evict_preview(user: TestUser, peer: TestUser) {
    let (cell, conversation) = (user.key.cell, ConversationKey::from_pair(user.key, peer.key));
    let eviction = SetPreview { conversation, preview: None };
    user.cluster.block_on(user.cluster.get_holder(cell).propose_command(cell, eviction)).unwrap();
}

/// Returns whether the cell of `user` stores the text "secret".
fn has_secret(user: TestUser) -> bool {
    let chunks = user.cluster.get_state(user.key.cell).take_checkpoint();
    Vec::from_iter(chunks).concat().windows(6).any(|bytes| bytes == b"secret")
}

#[test]
fn late_notice_does_not_restore_a_deleted_text() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    send_separately(near, conversation_id, "secret", 1);
    let conversation = ConversationKey::from_pair(near.key, far.key);
    let state = cluster.get_state(near.key.cell);
    let preview = Preview::from_state(&state, conversation);
    let notice =
        build_notices(&state, Topic::Records(conversation), 1, None, preview.clone()).next();
    let Some((cell, Notice::Records(notice))) = notice else { panic!("expected a notice") };
    drop(state);

    near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    evict_preview(far, near);
    let duplicate = ApplyNotices(vec![notice.add_preview(preview)]);
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, duplicate)).unwrap();
    assert!(!has_secret(far));
}

#[test]
fn slow_list_does_not_restore_a_deleted_text() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    send_separately(near, conversation_id, "secret", 1);
    evict_preview(far, near);
    cluster.move_lease(far.key.cell);
    let (holder, request) = (cluster.get_holder(far.key.cell), build_list_request(far));
    let mut list = Box::pin(holder.handle_request(&request, 0));
    assert!(list.as_mut().now_or_never().is_none());
    cluster.advance_time(Duration::from_millis(100));

    near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    evict_preview(far, near);
    cluster.block_on(list).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    assert!(!has_secret(far));
}

#[test]
fn preview_of_an_active_conversation_hides_no_deletion() {
    let cluster = create_cluster();
    let (_, far, conversation_id) = create_far_pair(&cluster);
    send_separately(far, conversation_id, "secret", 5);
    far.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 5 }).unwrap();
    for delay in [Duration::ZERO, DELIVERY_TIME, 2 * EXPIRY_INTERVAL] {
        cluster.advance_time(delay);
        let row = far.list_conversations(SyncPosition::Newest, 1).items.remove(0);
        assert_eq!(row.last_message.unwrap().content, MessageContent::Deleted);
    }
}
