//! An app that follows only `since` or the event stream ends with what a fresh load gives.

use zimra_protocol::api::{AccountRequest, ConversationKind};
use zimra_social::messaging::OpenDirect;

use super::*;

/// The lag that is promised for other accounts' writes.
const MAX_LAG: Duration = Duration::from_secs(10);

/// Leaves the open intent of a send that never reached the unreachable cell of `peer`.
fn abandon_send(sender: TestUser, peer: TestUser, conversation_id: ConversationId) {
    peer.set_cell_reachable(false);
    super::intents::open_intent(sender, conversation_id);
    sender.set_cell_reachable(false);
    sender.cluster.move_lease(sender.key.cell);
}

fn list_with_unresolved(user: TestUser, position: SyncPosition) -> SyncPage<Conversation> {
    let request =
        ConversationRequest::ListConversations { position, limit: 1, allow_unresolved: true };
    match user.execute(request) {
        Ok(Response::Conversations(page)) => page,
        result => panic!("expected conversations, got {result:?}"),
    }
}

#[test]
fn since_delivers_a_row_again_once_it_is_resolved() {
    let cluster = create_cluster();
    let (peer, reader, conversation_id) = create_far_pair(&cluster);
    let cursor = list_with_unresolved(reader, SyncPosition::Newest).since_cursor;
    peer.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    abandon_send(reader, peer, conversation_id);
    let page = list_with_unresolved(reader, SyncPosition::Since(cursor));
    assert_eq!((&page.items[0].kind, page.has_more), (&ConversationKind::Unresolved, false));
    peer.set_cell_reachable(true);
    cluster.advance_time(2 * MAX_LAG);
    let [changed, all] = [SyncPosition::Since(page.since_cursor), SyncPosition::Newest]
        .map(|position| list_with_unresolved(reader, position).items);
    assert_eq!(changed, all, "since omits the resolved row");
}

#[test]
fn row_that_is_unresolved_between_two_pages_is_delivered() {
    let cluster = create_cluster();
    let (peer, reader, conversation_id) = create_far_pair(&cluster);
    peer.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    reader.create_conversation(&[], Some("Newer")).unwrap();
    let first = list_with_unresolved(reader, SyncPosition::Newest);
    abandon_send(reader, peer, conversation_id);
    let second = list_with_unresolved(reader, SyncPosition::Before(first.next_cursor.unwrap()));
    assert_eq!(second.next_cursor, None);
    peer.set_cell_reachable(true);
    cluster.advance_time(2 * MAX_LAG);
    let changed = list_with_unresolved(reader, SyncPosition::Since(second.since_cursor));
    let rows = [first.items, second.items, changed.items].concat();
    assert!(rows.iter().any(|row| row.conversation_id == conversation_id), "no page has the row");
}

#[test]
fn since_delivers_the_new_name_of_a_peer() {
    let cluster = create_cluster();
    let (reader, peer, conversation_id) = create_far_pair(&cluster);
    peer.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(MAX_LAG);
    let cursor = reader.list_conversations(SyncPosition::Newest, 20).since_cursor;
    let display_name = Some("New".into());
    peer.execute(AccountRequest::UpdateProfile { display_name, bio: None }).unwrap();
    cluster.advance_time(MAX_LAG);
    let [changed, all] = [SyncPosition::Since(cursor), SyncPosition::Newest]
        .map(|position| reader.list_conversations(position, 20).items);
    assert_eq!(changed, all, "since omits the new name");
}

#[test]
fn send_that_raises_the_read_position_emits_a_read_event() {
    let cluster = create_cluster();
    let (reader, peer, conversation_id) = create_far_pair(&cluster);
    (0..3).for_each(|_| drop(peer.send_text(conversation_id, "hello").unwrap()));
    let stream = reader.subscribe(None);
    reader.send_text(conversation_id, "reply").unwrap();
    cluster.advance_time(MAX_LAG);
    assert_eq!(reader.get_conversation(conversation_id).unwrap().read_sequence, 4);
    let expected = EventBody::Read { conversation_id, sequence: 4 };
    let has_event = stream.take_events().iter().any(|event| event.body == expected);
    assert!(has_event, "no read event reports the new position");
}

#[test]
fn since_delivers_a_deleted_peer_of_the_same_cell() {
    let cluster = create_cluster();
    let [reader, peer] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    reader.create_conversation(&[peer], None).unwrap();
    let cursor = reader.list_conversations(SyncPosition::Newest, 20).since_cursor;
    peer.delete_account(crate::testing::user::PASSWORD).unwrap();
    cluster.advance_time(MAX_LAG);
    let row = reader.list_conversations(SyncPosition::Since(cursor), 20).items.pop().unwrap();
    assert!(matches!(row.kind, ConversationKind::Direct { peer } if peer.handle.is_empty()));
}

#[test]
fn since_delivers_a_name_that_changed_before_the_peer_learnt_of_the_conversation() {
    let cluster = create_cluster();
    let (reader, peer) =
        (TestUser::sign_up(&cluster, "amara", LAGOS), TestUser::sign_up(&cluster, "bashir", DHAKA));
    let command =
        OpenDirect { index: reader.key.index, peer: peer.key, now: cluster.get_time().wall };
    let holder = cluster.get_holder(reader.key.cell);
    reader.drop_notices(DELIVERY_TIME / 10, || {
        cluster.block_on(holder.propose_command(reader.key.cell, command))
    });
    let cursor = reader.list_conversations(SyncPosition::Newest, 20).since_cursor;
    let display_name = Some("New".into());
    peer.execute(AccountRequest::UpdateProfile { display_name, bio: None }).unwrap();
    cluster.advance_time(MAX_LAG);
    let [changed, all] = [SyncPosition::Since(cursor), SyncPosition::Newest]
        .map(|position| reader.list_conversations(position, 20).items);
    assert_eq!(changed, all, "since omits the new name");
}

#[test]
fn since_repeats_no_row_when_the_next_holder_repeats_a_notice_of_names() {
    for (home, is_renamed_first) in [(LAGOS, false), (DHAKA, false), (DHAKA, true)] {
        let cluster = create_cluster();
        let reader = TestUser::sign_up(&cluster, "amara", LAGOS);
        let peer = TestUser::sign_up(&cluster, "bashir", home);
        let rename_peer = |name: &str| {
            let display_name = Some(name.into());
            peer.execute(AccountRequest::UpdateProfile { display_name, bio: None }).unwrap();
        };
        if is_renamed_first {
            rename_peer("First");
        }
        reader.create_conversation(&[peer], None).unwrap();
        let mut cursor = reader.list_conversations(SyncPosition::Newest, 20).since_cursor;
        for name in [None, Some("Second"), Some("Third"), Some("Second")] {
            name.map(rename_peer);
            cluster.advance_time(DELIVERY_TIME / 2);
            let page = reader.list_conversations(SyncPosition::Since(cursor), 20);
            assert!(name.is_none() || page.items.len() == 1, "since omits {name:?}");
            cursor = page.since_cursor;
            let entry_count = cluster.get_state(peer.key.cell).outbox.count_entries();
            assert!(entry_count > 0 || name.is_none() && !is_renamed_first, "{name:?} is settled");
            cluster.move_lease(peer.key.cell);
            cluster.advance_time(MAX_LAG);
            let page = reader.list_conversations(SyncPosition::Since(cursor), 20);
            assert_eq!(page.items, [], "home {home:?}, name {name:?}");
        }
    }
}

#[test]
fn since_repeats_no_row_when_the_first_of_two_merged_renames_is_sent_again() {
    use zimra_social::messaging::{Topic, build_names_notices};
    use zimra_social::outbox::{self, ApplyNotices, DeliveryClass};
    let cluster = create_cluster();
    let (reader, peer, _) = create_far_pair(&cluster);
    peer.set_cell_reachable(false);
    for name in ["First", "Second"] {
        peer.execute(AccountRequest::UpdateProfile { display_name: Some(name.into()), bio: None })
            .unwrap();
    }
    let notices = {
        let (state, topic) = (cluster.get_state(peer.key.cell), Topic::Names(peer.key.index, None));
        let entries = state.outbox.get_queue(DeliveryClass::Bulk).list_entries(0);
        let entries = entries.filter(|it| it.1 == outbox::Topic::Messaging(topic) && it.2 > 0);
        Vec::from_iter(entries.flat_map(|it| build_names_notices(&state, topic, it.2, None)))
    };
    // The notice of the second entry covers the first, which the next holder sends alone.
    let row_counts = notices.into_iter().rev().map(|(cell, notice)| {
        let cursor = reader.list_conversations(SyncPosition::Newest, 20).since_cursor;
        let command = ApplyNotices(vec![notice]);
        cluster.block_on(cluster.get_holder(cell).propose_command(cell, command)).unwrap();
        reader.list_conversations(SyncPosition::Since(cursor), 20).items.len()
    });
    assert_eq!(Vec::from_iter(row_counts), [1, 0]);
}
