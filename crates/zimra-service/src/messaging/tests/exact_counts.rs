//! `unread_count` is the number of others' live messages, at every moment and at any size.

use zimra_protocol::api::{ConversationKind, Role};

use super::intents::store_unacknowledged;
use super::*;

/// The live messages of [`create_fragmented_conversation`].
const LIVE_COUNT: u64 = 300;

fn get_listed_count(user: TestUser) -> u64 {
    user.list_conversations(SyncPosition::Newest, 1).items[0].unread_count
}

/// Returns a reader of a conversation in which every message with an even number is deleted.
fn create_fragmented_conversation(cluster: &TestCluster) -> (TestUser<'_>, ConversationId) {
    let (sender, reader, conversation_id) = create_far_pair(cluster);
    (0..2 * LIVE_COUNT).for_each(|_| drop(sender.send_text(conversation_id, "hello").unwrap()));
    for sequence in (1..=LIVE_COUNT).map(|index| 2 * index) {
        sender.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
    }
    cluster.advance_time(10 * DELIVERY_TIME);
    assert_eq!(get_listed_count(reader), LIVE_COUNT);
    (reader, conversation_id)
}

#[test]
fn loading_messages_does_not_change_the_count() {
    let cluster = create_cluster();
    let (reader, conversation_id) = create_fragmented_conversation(&cluster);
    reader.list_history(conversation_id);
    assert_eq!(get_listed_count(reader), LIVE_COUNT, "a read changed unread_count");
}

#[test]
fn count_is_exact_after_marking_one_of_the_oldest_messages() {
    let cluster = create_cluster();
    let (reader, conversation_id) = create_fragmented_conversation(&cluster);
    reader.execute(ConversationRequest::MarkRead { conversation_id, sequence: 20 }).unwrap();
    let (count, expected) = (get_listed_count(reader), LIVE_COUNT - 10);
    assert_eq!(count, expected, "unread_count is wrong after 10 live messages were read");
}

#[test]
fn change_to_the_group_is_not_unread_before_its_notice_arrives() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "amara", LAGOS);
    let [member, newcomer] = ["bashir", "chidi"].map(|it| TestUser::sign_up(&cluster, it, DHAKA));
    let conversation_id = admin.create_conversation(&[member], Some("Group")).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    admin.drop_notices(DELIVERY_TIME / 10, || {
        let (account_id, role) = (newcomer.id, None);
        admin
            .execute(ConversationRequest::AddMember { conversation_id, account_id, role })
            .unwrap();
        admin.send_text(conversation_id, "hello").unwrap();
    });
    let count = member.get_conversation(conversation_id).unwrap().unread_count;
    assert_eq!(count, 1, "a change to the group counts as unread");
}

#[test]
fn change_to_the_group_is_not_unread_when_a_later_notice_overtakes_it() {
    let cluster = create_cluster();
    let (admin, member, conversation_id) = create_far_group(&cluster);
    // The first lost notice is in the outbox's backlog, and the second still in its queue.
    for (role, duration) in [(Role::Admin, 2 * DELIVERY_TIME), (Role::Member, DELIVERY_TIME / 10)] {
        let (account_id, role) = (member.id, Some(role));
        let change = ConversationRequest::AddMember { conversation_id, account_id, role };
        admin.drop_notices(duration, || admin.execute(change).unwrap());
    }
    admin.send_text(conversation_id, "hello").unwrap();
    for _ in 0..500 {
        let row = member.list_conversations(SyncPosition::Newest, 1).items.remove(0);
        assert_eq!(row.unread_count, u64::from(row.last_sequence == 3), "{row:?}");
        cluster.advance_time(DELIVERY_TIME / 100);
    }
    assert_eq!(get_listed_count(member), 1);
}

#[test]
fn own_unacknowledged_message_is_not_unread() {
    for is_listed in [false, true] {
        let cluster = create_cluster();
        let (admin, member, conversation_id) = create_far_group(&cluster);
        let conversation =
            cluster.get_access_service().shared.cipher.decrypt_conversation(conversation_id);
        admin.drop_notices(DELIVERY_TIME / 4, || {
            store_unacknowledged(member, conversation.unwrap())
        });
        assert_eq!(admin.send_text(conversation_id, "hello").unwrap().sequence, 2);
        let row = match is_listed {
            false => member.get_conversation(conversation_id).unwrap(),
            true => {
                cluster.advance_time(DELIVERY_TIME / 4);
                member.list_conversations(SyncPosition::Newest, 1).items.remove(0)
            }
        };
        assert_eq!((row.last_sequence, row.read_sequence, row.unread_count), (2, 1, 1));
    }
}

#[test]
fn first_read_after_an_upgrade_recounts_the_row() {
    for is_listed in [false, true] {
        let cluster = create_cluster();
        cluster.set_old_rules(true);
        let (reader, conversation_id) = create_fragmented_conversation(&cluster);
        reader.list_history(conversation_id);
        assert!(get_listed_count(reader) < LIVE_COUNT);
        cluster.set_old_rules(false);
        cluster.move_lease(reader.key.cell);
        cluster.advance_time(DELIVERY_TIME);
        let row = match is_listed {
            false => reader.get_conversation(conversation_id).unwrap(),
            true => reader.list_conversations(SyncPosition::Newest, 1).items.remove(0),
        };
        assert_eq!(row.unread_count, LIVE_COUNT);
        reader.execute(ConversationRequest::MarkRead { conversation_id, sequence: 20 }).unwrap();
        assert_eq!(get_listed_count(reader), LIVE_COUNT - 10);
    }
}

#[test]
fn read_that_precedes_the_upgrade_of_the_rules_has_the_exact_count() {
    for is_listed in [true, false] {
        let cluster = create_cluster();
        cluster.set_old_rules(true);
        let (reader, conversation_id) = create_fragmented_conversation(&cluster);
        reader.list_history(conversation_id);
        cluster.set_old_rules(false);
        cluster.set_background_delay(Duration::from_secs(1));
        cluster.move_lease(reader.key.cell);
        let count = match is_listed {
            false => reader.get_conversation(conversation_id).unwrap().unread_count,
            true => get_listed_count(reader),
        };
        assert_eq!(count, LIVE_COUNT);
    }
}

/// Returns the sender and the reader of a conversation from before the upgrade. It has `message_count`
/// unread messages, of which the last but one is deleted.
fn create_upgraded_conversation(
    cluster: &TestCluster,
    message_count: u64,
) -> (TestUser<'_>, TestUser<'_>, ConversationId) {
    cluster.set_old_rules(true);
    let (sender, reader, conversation_id) = create_far_pair(cluster);
    (0..message_count).for_each(|_| drop(sender.send_text(conversation_id, "hello").unwrap()));
    let sequence = message_count - 1;
    sender.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    cluster.set_old_rules(false);
    cluster.move_lease(reader.key.cell);
    cluster.advance_time(DELIVERY_TIME);
    (sender, reader, conversation_id)
}

#[test]
fn read_after_an_upgrade_has_the_exact_count_of_a_row_of_any_length() {
    const MESSAGE_COUNT: u64 = 5000;
    for is_listed in [true, false] {
        let cluster = create_cluster();
        let (_, reader, conversation_id) = create_upgraded_conversation(&cluster, MESSAGE_COUNT);
        let counts = [(); 3].map(|()| match is_listed {
            false => reader.get_conversation(conversation_id).map(|row| row.unread_count),
            true => reader.try_list(SyncPosition::Newest, false).map(|it| it.items[0].unread_count),
        });
        let is_permitted = |it| [Ok(MESSAGE_COUNT - 1), Err(ErrorCode::Unavailable)].contains(it);
        assert!(counts.iter().all(is_permitted) && counts[2].is_ok(), "{counts:?}");
    }
}

#[test]
fn row_that_an_unreachable_cell_must_recount_has_no_numbers_until_it_returns() {
    // The recount corrects only the longer row.
    for message_count in [600, 2] {
        let cluster = create_cluster();
        let (sender, reader, _) = create_upgraded_conversation(&cluster, message_count);
        sender.set_cell_reachable(false);
        assert_eq!(reader.try_list(SyncPosition::Newest, false), Err(ErrorCode::Unavailable));
        let page = reader.try_list(SyncPosition::Newest, true).unwrap();
        assert_eq!(page.items[0].kind, ConversationKind::Unresolved);
        sender.set_cell_reachable(true);
        cluster.advance_time(DELIVERY_TIME);
        let page = reader.try_list(SyncPosition::Since(page.since_cursor), true).unwrap();
        assert_eq!(page.items[0].unread_count, message_count - 1);
    }
}

#[test]
#[should_panic(expected = "the recount failed the whole list")]
fn default_list_is_answered_despite_an_unfinished_recount() {
    let cluster = create_cluster();
    let (sender, reader, _) = create_upgraded_conversation(&cluster, 600);
    sender.set_cell_reachable(false);
    assert!(
        reader.try_list(SyncPosition::Newest, false).is_ok(),
        "the recount failed the whole list"
    );
}
