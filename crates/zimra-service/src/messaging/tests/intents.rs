//! Sends to another cell, and the intents that versions up to 0.4.0 committed for them.

use std::pin::pin;

use futures::future::{Either, select};
use zimra_protocol::IdempotencyKey;
use zimra_social::messaging::{AppendMessage, IntentId, OpenIntent, SendIntent, encode_text};
use zimra_social::streams::Record;

use super::*;
use crate::testing::user::generate_key;
use crate::testing::{COMMIT_DELAY, LINK_DELAY};

/// Longer than two passes of the collector.
const COLLECTION_TIME: Duration = Duration::from_secs(5);

fn count_open_intents(user: TestUser) -> usize {
    user.cluster.get_state(user.key.cell).send_intents.list_ids().count()
}

/// Commits an intent as version 0.4.0 did, and returns it.
pub(super) fn open_intent(sender: TestUser, conversation_id: ConversationId) -> SendIntent {
    let holder = sender.cluster.get_holder(sender.key.cell);
    let conversation = holder.shared.cipher.decrypt_conversation(conversation_id).unwrap();
    let intent = SendIntent { conversation, key: generate_key() };
    let id = IntentId { index: sender.key.index, nonce: 0 };
    let command = OpenIntent { id, intent: intent.clone() };
    sender.cluster.block_on(holder.propose_command(sender.key.cell, command)).unwrap();
    intent
}

/// Leaves the state in which version 0.4.0 acknowledged a send, and returns its sequence number.
pub(super) fn send_with_intent(sender: TestUser, conversation_id: ConversationId) -> u64 {
    let SendIntent { conversation, key } = open_intent(sender, conversation_id);
    store_message(sender, conversation, key)
}

fn get_numbers(conversation: &Conversation) -> (u64, u64) {
    (conversation.last_sequence, conversation.read_sequence)
}

/// Runs the cluster for `duration`, during which `request` must not be answered.
fn poll_unanswered(cluster: &TestCluster, request: impl Future + Unpin, duration: Duration) {
    let timer = cluster.get_access_service().sleep_for(duration);
    assert!(matches!(cluster.block_on(select(request, timer)), Either::Right(_)));
}

#[test]
fn send_to_another_cell_waits_for_two_commits_and_the_next_list_needs_no_lookup() {
    let cluster = create_cluster();
    let (_, far, conversation_id) = create_far_pair(&cluster);
    let start = cluster.get_time().monotonic;
    far.send_text(conversation_id, "hello").unwrap();
    assert_eq!(cluster.get_time().monotonic - start, 2 * LINK_DELAY + 2 * COMMIT_DELAY);
    assert_eq!(count_open_intents(far), 0);
    assert_eq!(get_numbers(&far.list_conversations(SyncPosition::Newest, 1).items[0]), (1, 1));
    assert_eq!(cluster.get_holder(far.key.cell).messaging.intent_lookup_count.get(), 0);
}

#[test]
fn every_read_on_a_new_holder_reflects_an_acknowledged_send() {
    let cluster = create_cluster();
    let (_, far, conversation_id) = create_far_pair(&cluster);
    let mut inherited_counts = [0; 4];
    for sequence in 1..=80 {
        let cursor = far.list_conversations(SyncPosition::Newest, 1).since_cursor;
        if sequence <= 40 {
            far.send_text(conversation_id, "hello").unwrap();
        } else {
            send_with_intent(far, conversation_id);
        }
        cluster.move_lease(far.key.cell);
        let read_index = sequence as usize % inherited_counts.len();
        inherited_counts[read_index] += count_open_intents(far);
        let conversation = match read_index {
            0 => far.list_conversations(SyncPosition::Newest, 1).items.remove(0),
            1 => far.list_conversations(SyncPosition::Since(cursor), 1).items.remove(0),
            2 => far.get_conversation(conversation_id).unwrap(),
            _ => {
                let stream = far.subscribe(None);
                cluster.advance_time(COLLECTION_TIME);
                assert_eq!(stream.take_events(), []);
                continue;
            }
        };
        assert_eq!(get_numbers(&conversation), (sequence, sequence));
    }
    assert!(!inherited_counts.contains(&0), "{inherited_counts:?}");
}

#[test]
fn read_that_precedes_the_append_does_not_hide_the_send() {
    let cluster = create_cluster();
    let (_, far, conversation_id) = create_far_pair(&cluster);
    let previous_holder = cluster.get_holder(far.key.cell).address.satellite;
    cluster.set_reachable(previous_holder, false);
    let request = far.build_send(conversation_id, "hello");
    let mut send = pin!(cluster.send_request(&request));
    poll_unanswered(&cluster, &mut send, 2 * COMMIT_DELAY);
    cluster.move_lease(far.key.cell);
    assert_eq!(get_numbers(&far.list_conversations(SyncPosition::Newest, 1).items[0]), (0, 0));
    cluster.set_reachable(previous_holder, true);
    cluster.block_on(send).unwrap();
    cluster.set_reachable(previous_holder, false);
    assert_eq!(get_numbers(&far.list_conversations(SyncPosition::Newest, 1).items[0]), (1, 1));
}

#[test]
fn slow_send_commits_the_row_before_its_acknowledgement() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let satellite = cluster.get_holder(near.key.cell).address.satellite;
    let cursor = far.list_conversations(SyncPosition::Newest, 1).since_cursor;
    cluster.set_reachable(satellite, false);
    let request = far.build_send(conversation_id, "hello");
    let mut send = pin!(cluster.send_request(&request));
    poll_unanswered(&cluster, &mut send, Duration::from_millis(1500));
    // A read does not wait for the cell of an unanswered send.
    assert_eq!(far.list_conversations(SyncPosition::Since(cursor), 1).items, []);
    cluster.set_reachable(satellite, true);
    cluster.block_on(send).unwrap();
    let state = cluster.get_state(far.key.cell);
    let conversation = ConversationKey::from_pair(near.key, far.key);
    assert_eq!(state.messaging.inboxes.get_row(far.key, conversation).unwrap().read_sequence, 1);
}

#[test]
fn send_of_a_previous_holder_commits_the_row_before_its_acknowledgement() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let previous_holder = cluster.get_holder(far.key.cell).address.satellite;
    cluster.set_reachable(previous_holder, false);
    let request = far.build_send(conversation_id, "hello");
    let mut send = pin!(cluster.send_request(&request));
    poll_unanswered(&cluster, &mut send, 2 * COMMIT_DELAY);
    cluster.move_lease(far.key.cell);
    cluster.set_reachable(previous_holder, true);
    cluster.block_on(send).unwrap();
    let state = cluster.get_state(far.key.cell);
    let row =
        state.messaging.inboxes.get_row(far.key, ConversationKey::from_pair(near.key, far.key));
    assert_eq!(row.map(|row| row.read_sequence), Some(1));
}

#[test]
fn collector_closes_the_intents_of_a_crashed_holder_whether_or_not_their_sends_were_stored() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let satellite = cluster.get_holder(near.key.cell).address.satellite;
    for is_stored in [true, false] {
        cluster.set_reachable(satellite, is_stored);
        let SendIntent { conversation, key } = open_intent(far, conversation_id);
        if is_stored {
            store_message(far, conversation, key);
        }
        cluster.move_lease(far.key.cell);
        cluster.advance_time(COLLECTION_TIME);
        assert_eq!(count_open_intents(far), usize::from(!is_stored));
        cluster.set_reachable(satellite, true);
        cluster.move_lease(far.key.cell);
        cluster.advance_time(COLLECTION_TIME);
        assert_eq!(count_open_intents(far), 0);
        assert_eq!(get_numbers(&far.get_conversation(conversation_id).unwrap()), (1, 1));
    }
}

#[test]
fn cancelled_send_to_an_unreachable_cell_delays_no_read() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let cursor = far.list_conversations(SyncPosition::Newest, 1).since_cursor;
    near.set_cell_reachable(false);
    let request = far.build_send(conversation_id, "hello");
    poll_unanswered(&cluster, Box::pin(cluster.send_request(&request)), 2 * COMMIT_DELAY);
    assert_eq!(far.list_conversations(SyncPosition::Since(cursor), 1).items, []);
}

/// Stores a message of `sender` as does a send whose outcome is unknown.
pub(super) fn store_unacknowledged(sender: TestUser, conversation: ConversationKey) {
    store_message(sender, conversation, generate_key());
}

fn store_message(sender: TestUser, conversation: ConversationKey, key: IdempotencyKey) -> u64 {
    let (idempotency_key, created_at) = (Some(key), sender.cluster.get_time().wall);
    let body = encode_text("outcome unknown");
    let record = Record { sender: sender.key, idempotency_key, created_at, body };
    let holder = sender.cluster.get_holder(conversation.get_home_cell());
    let append = holder.append_record(conversation.into(), record, None, AppendMessage);
    sender.cluster.block_on(append).unwrap().sequence
}

#[test]
fn unacknowledged_message_is_read_by_its_sender_although_its_notice_merges_with_later_ones() {
    // The notices merge in a tick, or in the backlog, whose records are archived meanwhile.
    for is_reachable in [true, false] {
        let cluster = TestCluster::with_config(|config| config.archive_tail_age_s = 4);
        let (near, far, conversation_id) = create_far_pair(&cluster);
        far.set_cell_reachable(is_reachable);
        near.send_text(conversation_id, "before").unwrap();
        store_unacknowledged(far, ConversationKey::from_pair(near.key, far.key));
        if !is_reachable {
            cluster.advance_time(DELIVERY_TIME);
        }
        near.send_text(conversation_id, "after").unwrap();
        cluster.advance_time(Duration::from_secs(30));
        cluster.move_lease(near.key.cell);
        far.set_cell_reachable(true);
        cluster.advance_time(COLLECTION_TIME);
        let row = far.list_conversations(SyncPosition::Newest, 1).items.remove(0);
        assert_eq!((get_numbers(&row), row.unread_count), ((3, 2), 1), "{is_reachable}");
    }
}

#[test]
fn unacknowledged_message_is_read_by_its_sender_who_is_removed_in_the_same_tick() {
    let cluster = TestCluster::new();
    let (near, far, direct_id) = create_far_pair(&cluster);
    let conversation_id = near.create_conversation(&[far], Some("Group")).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    // An idle outbox would send the message's notice before the removal commits.
    near.send_text(direct_id, "hello").unwrap();
    let holder = cluster.get_holder(near.key.cell);
    let conversation = holder.shared.cipher.decrypt_conversation(conversation_id).unwrap();
    let (idempotency_key, created_at) = (Some(generate_key()), cluster.get_time().wall);
    let record = Record { sender: far.key, idempotency_key, created_at, body: encode_text("own") };
    let append = holder.append_record(conversation.into(), record, None, AppendMessage);
    let removal = ConversationRequest::RemoveMember { conversation_id, account_id: far.id };
    let removal = near.build_request(removal);
    let writes = futures::future::try_join(append, holder.handle_request(&removal, 0));
    cluster.block_on(writes).unwrap();
    cluster.advance_time(COLLECTION_TIME);
    let row = far.list_conversations(SyncPosition::Newest, 1).items.remove(0);
    assert_eq!((get_numbers(&row), row.unread_count), ((2, 1), 0));
}
