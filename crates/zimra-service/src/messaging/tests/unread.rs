//! Unread counts, in the conversation's own cell and in another.

use super::*;

/// Runs `test` with a group's admin, a member and the group, for a near and for a far member.
fn run_in_group(test: impl Fn(TestUser, TestUser, ConversationId)) {
    for home in [LAGOS, DHAKA] {
        let cluster = create_cluster();
        let admin = TestUser::sign_up(&cluster, "amara", LAGOS);
        let member = TestUser::sign_up(&cluster, "bashir", home);
        test(admin, member, admin.create_conversation(&[member], Some("Group")).unwrap());
    }
}

/// Returns the count of the account's only conversation, on which its list and itself must agree.
fn get_unread_count(user: TestUser) -> u64 {
    let row = user.list_conversations(SyncPosition::Newest, 1).items.remove(0);
    assert_eq!(user.get_conversation(row.conversation_id).unwrap().unread_count, row.unread_count);
    row.unread_count
}

#[test]
fn deleted_message_is_not_unread() {
    run_in_group(|admin, member, conversation_id| {
        (1..=5).for_each(|_| drop(admin.send_text(conversation_id, "hello").unwrap()));
        admin.cluster.advance_time(DELIVERY_TIME);
        let cursor = member.list_conversations(SyncPosition::Newest, 1).since_cursor;
        for sequence in [2, 5] {
            admin
                .execute(ConversationRequest::DeleteMessage { conversation_id, sequence })
                .unwrap();
        }
        admin.cluster.advance_time(DELIVERY_TIME);
        admin.cluster.move_lease(member.key.cell);
        let changed = member.list_conversations(SyncPosition::Since(cursor), 1);
        assert_eq!(changed.items[0].unread_count, 3);
        for (sequence, expected) in [(1, 2), (2, 2), (3, 1), (4, 0)] {
            member.execute(ConversationRequest::MarkRead { conversation_id, sequence }).unwrap();
            assert_eq!(get_unread_count(member), expected, "after reading {sequence}");
        }
    });
}

#[test]
fn change_to_the_group_is_unread_for_nobody() {
    run_in_group(|admin, member, conversation_id| {
        admin.send_text(conversation_id, "hello").unwrap();
        let (account_id, role) = (member.id, Some(zimra_protocol::api::Role::Admin));
        admin
            .execute(ConversationRequest::AddMember { conversation_id, account_id, role })
            .unwrap();
        let change = ConversationRequest::SetTitle { conversation_id, title: "New".into() };
        let response = to_conversation(member.execute(change).unwrap());
        assert_eq!((response.last_sequence, response.unread_count), (3, 1));
        admin.cluster.advance_time(DELIVERY_TIME);
        assert_eq!([admin, member].map(get_unread_count), [0, 1]);
    });
}

#[test]
fn member_who_is_added_again_keeps_unread_messages() {
    run_in_group(|admin, member, conversation_id| {
        let account_id = member.id;
        let send_messages =
            |count| (0..count).for_each(|_| drop(admin.send_text(conversation_id, "hi").unwrap()));
        send_messages(3);
        member.execute(ConversationRequest::MarkRead { conversation_id, sequence: 1 }).unwrap();
        admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
        send_messages(4);
        let addition = ConversationRequest::AddMember { conversation_id, account_id, role: None };
        admin.execute(addition).unwrap();
        send_messages(1);
        admin.cluster.advance_time(DELIVERY_TIME);
        assert_eq!(member.get_conversation(conversation_id).unwrap().read_sequence, 1);
        assert_eq!(get_unread_count(member), 3);
    });
}
