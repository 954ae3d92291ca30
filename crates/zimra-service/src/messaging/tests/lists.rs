//! The conversation list, history pages and read positions.

use zimra_protocol::{Cursor, CursorKind};

use super::*;

fn list_ids(page: &SyncPage<Conversation>) -> Vec<ConversationId> {
    page.items.iter().map(|conversation| conversation.conversation_id).collect()
}

#[test]
fn both_members_open_the_same_direct_conversation() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    assert_eq!(near.create_conversation(&[far, near, far], None), Ok(conversation_id));
    assert_eq!(far.create_conversation(&[near], None), Ok(conversation_id));
    assert_eq!(far.create_conversation(&[far], None), Err(ErrorCode::InvalidRequest));
}

#[test]
fn r16_read_position_reaches_every_device_and_only_rises() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    for _ in 0..3 {
        near.send_text(conversation_id, "hello").unwrap();
    }
    cluster.advance_time(DELIVERY_TIME);
    let other_device = far.subscribe_at(cluster.get_access_service(), None);
    let mark_read =
        |sequence| far.execute(ConversationRequest::MarkRead { conversation_id, sequence });
    assert_eq!([2, 1].map(mark_read), [Ok(Response::Done), Ok(Response::Done)]);
    assert_eq!(mark_read(4), Err(ErrorCode::InvalidRequest));
    cluster.move_lease(far.key.cell);
    let row = &far.list_conversations(SyncPosition::Newest, 1).items[0];
    assert_eq!((row.last_sequence, row.read_sequence, row.unread_count), (3, 2, 1));
    let bodies = Vec::from_iter(other_device.take_events().into_iter().map(|event| event.body));
    assert_eq!(bodies, [EventBody::Read { conversation_id, sequence: 2 }]);
}

#[test]
fn r26_list_is_never_behind_a_page_from_a_far_cell() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    // The jitter lets reads overtake notices.
    let jitter = Duration::from_millis(250);
    cluster.set_network_faults(crate::testing::NetworkFaults { jitter, ..Default::default() });
    for sequence in 1..=100 {
        near.send_text(conversation_id, "hello").unwrap();
        let (page, _) = far.list_page(conversation_id, MessageRange::Newest, 1).unwrap();
        assert_eq!(list_sequences(&page), [sequence]);
        let row = &far.list_conversations(SyncPosition::Newest, 1).items[0];
        assert_eq!((row.last_sequence, row.last_message.as_ref()), (sequence, page.first()));
    }
}

#[test]
fn list_pages_by_activity_and_synchronizes_by_change() {
    let cluster = create_cluster();
    let [user, other] =
        ["amara", "bashir"].map(|handle| TestUser::sign_up(&cluster, handle, LAGOS));
    let ids = [(); 5].map(|()| other.create_conversation(&[user], Some("Group")).unwrap());
    other.send_text(ids[1], "hello").unwrap();
    let first = user.list_conversations(SyncPosition::Newest, 3);
    assert_eq!((list_ids(&first), first.has_more), (vec![ids[1], ids[4], ids[3]], true));
    let second = user.list_conversations(SyncPosition::Before(first.next_cursor.unwrap()), 3);
    assert_eq!((list_ids(&second), second.next_cursor), (vec![ids[2], ids[0]], None));

    other.send_text(ids[0], "hello").unwrap();
    user.execute(ConversationRequest::MarkRead { conversation_id: ids[1], sequence: 1 }).unwrap();
    other.send_text(ids[2], "hello").unwrap();
    let changes = user.list_conversations(SyncPosition::Since(first.since_cursor), 2);
    assert_eq!((list_ids(&changes), changes.has_more), (vec![ids[0], ids[1]], true));
    let changes = user.list_conversations(SyncPosition::Since(changes.since_cursor), 2);
    assert_eq!((list_ids(&changes), changes.has_more), (vec![ids[2]], false));
    assert_eq!(user.list_conversations(SyncPosition::Since(changes.since_cursor), 2).items, []);
}

#[test]
fn since_cursor_of_every_page_yields_a_message_that_arrived_during_paging() {
    let cluster = create_cluster();
    let [user, other] =
        ["amara", "bashir"].map(|handle| TestUser::sign_up(&cluster, handle, LAGOS));
    let ids = [(); 6].map(|()| other.create_conversation(&[user], Some("Group")).unwrap());
    let mut pages = vec![user.list_conversations(SyncPosition::Newest, 2)];
    let sequence = other.send_text(ids[0], "hello").unwrap().sequence;
    while let Some(cursor) = pages.last().unwrap().next_cursor {
        assert_eq!(user.subscribe(Some(cursor)).take_error(), Some(ErrorCode::InvalidCursor));
        pages.push(user.list_conversations(SyncPosition::Before(cursor), 2));
    }
    assert_eq!(Vec::from_iter(pages.iter().flat_map(list_ids)), [5, 4, 3, 2, 1].map(|it| ids[it]));
    for page in pages {
        let events = user.subscribe(Some(page.since_cursor)).take_events();
        assert_eq!(list_sequences(&select_messages(&events)), [sequence]);
        let changed = user.list_conversations(SyncPosition::Since(page.since_cursor), 20);
        assert_eq!(list_ids(&changed), [ids[0]]);
    }
}

#[test]
fn history_pages_in_both_directions() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    for _ in 0..5 {
        near.send_text(conversation_id, "hello").unwrap();
    }
    for (range, expected) in [
        (MessageRange::Newest, (vec![4, 5], true)),
        (MessageRange::Before(3), (vec![1, 2], false)),
        (MessageRange::Before(0), (vec![], false)),
        (MessageRange::Before(u64::MAX), (vec![4, 5], true)),
        (MessageRange::After(2), (vec![3, 4], true)),
        (MessageRange::After(3), (vec![4, 5], false)),
        (MessageRange::After(u64::MAX), (vec![], false)),
    ] {
        let (messages, has_more) = far.list_page(conversation_id, range, 2).unwrap();
        assert_eq!((list_sequences(&messages), has_more), expected, "{range:?}");
    }
    for limit in [0, 201] {
        let result = far.list_page(conversation_id, MessageRange::Newest, limit);
        assert_eq!(result, Err(ErrorCode::InvalidRequest));
    }
}

#[test]
fn r20_foreign_cursor_is_invalid_and_one_ahead_of_the_inbox_is_expired() {
    let cluster = create_cluster();
    let (near, far, _) = create_far_pair(&cluster);
    let cipher = cluster.get_access_service().shared.cipher.clone();
    for (cursor, code) in [
        (Cursor([0; 16]), ErrorCode::InvalidCursor),
        (cipher.encrypt_cursor(CursorKind::Inbox, far.key, 0), ErrorCode::InvalidCursor),
        (cipher.encrypt_cursor(CursorKind::Feed, near.key, 0), ErrorCode::InvalidCursor),
        (cipher.encrypt_cursor(CursorKind::Inbox, near.key, 2), ErrorCode::CursorExpired),
    ] {
        for position in [SyncPosition::Before(cursor), SyncPosition::Since(cursor)] {
            let result = near.execute(ConversationRequest::ListConversations {
                position,
                limit: 1,
                allow_unresolved: false,
            });
            assert_eq!(result, Err(code));
        }
        assert_eq!(near.subscribe(Some(cursor)).take_error(), Some(code));
    }
}
