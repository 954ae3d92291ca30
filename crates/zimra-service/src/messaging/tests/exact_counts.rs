//! `unread_count` is the number of others' live messages, at every moment and at any size.

use zimra_protocol::limits::MAX_UNREAD_RUNS;

use super::*;

/// The live messages of [`create_fragmented_conversation`].
const LIVE_COUNT: u64 = MAX_UNREAD_RUNS as u64 + 44;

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
#[should_panic(expected = "a read changed unread_count")]
fn loading_messages_does_not_change_the_count() {
    let cluster = create_cluster();
    let (reader, conversation_id) = create_fragmented_conversation(&cluster);
    reader.list_history(conversation_id);
    assert_eq!(get_listed_count(reader), LIVE_COUNT, "a read changed unread_count");
}

#[test]
#[should_panic(expected = "unread_count is wrong after 10 live messages were read")]
fn count_is_exact_after_marking_one_of_the_oldest_messages() {
    let cluster = create_cluster();
    let (reader, conversation_id) = create_fragmented_conversation(&cluster);
    reader.execute(ConversationRequest::MarkRead { conversation_id, sequence: 20 }).unwrap();
    let (count, expected) = (get_listed_count(reader), LIVE_COUNT - 10);
    assert_eq!(count, expected, "unread_count is wrong after 10 live messages were read");
}

#[test]
#[should_panic(expected = "a change to the group counts as unread")]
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
