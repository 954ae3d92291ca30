//! The events of deletions whose notices are repeated or reordered.

use zimra_protocol::codec;
use zimra_social::messaging::{EraseMessage, EraseMessageV1};

use super::*;

#[test]
fn deletion_notice_that_the_next_holder_repeats_adds_no_event() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let group_ids = ["A", "B"].map(|title| far.create_conversation(&[], Some(title)).unwrap());
    let stream = far.subscribe(None);
    near.send_text(conversation_id, "hello").unwrap();
    near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    // The deletion leaves the change log, while its idle cell has yet to settle the outbox.
    for group_id in group_ids.into_iter().cycle().take(200) {
        far.send_text(group_id, "hello").unwrap();
    }
    cluster.move_lease(near.key.cell);
    cluster.advance_time(DELIVERY_TIME);
    let deletion = EventBody::Conversation { conversation_id, deleted_sequence: Some(1) };
    assert_eq!(stream.take_events().iter().filter(|event| event.body == deletion).count(), 1);
}

#[test]
fn deletion_that_overtakes_a_backlog_hides_none_of_its_deletions() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    (1..=4).for_each(|_| drop(near.send_text(conversation_id, "hello").unwrap()));
    let (stream, holder) = (far.subscribe(None), cluster.get_holder(far.key.cell));
    // Deletion 1 is deferred, and 2 is in flight, when 3 arrives.
    for (sequence, delay_ms) in [(1, 5000), (2, 100), (3, 10_000), (4, 1000)] {
        cluster.set_reachable(holder.address.satellite, sequence > 2);
        near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
        cluster.advance_time(Duration::from_millis(delay_ms));
    }
    let sequences = stream.take_events().into_iter().filter_map(|event| match event.body {
        EventBody::Conversation { deleted_sequence, .. } => deleted_sequence,
        _ => None,
    });
    assert_eq!(Vec::from_iter(sequences), [3, 1, 2, 4]);
}

#[test]
fn deletion_in_a_log_of_version_0_2_0_is_delivered_once() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    near.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let (stream, cell, now) = (far.subscribe(None), near.key.cell, cluster.get_time().wall);
    let conversation = ConversationKey::from_pair(near.key, far.key);
    let command = EraseMessageV1(EraseMessage { conversation, sequence: 1, now });
    assert_eq!(codec::encode(&zimra_social::Command::from(command.clone()))[..2], [1, 1]);
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, command)).unwrap();
    for _ in 0..2 {
        cluster.advance_time(DELIVERY_TIME);
        cluster.move_lease(cell);
    }
    let expected = [EventBody::Conversation { conversation_id, deleted_sequence: Some(1) }];
    assert_eq!(Vec::from_iter(stream.take_events().into_iter().map(|it| it.body)), expected);
}

#[test]
fn deletions_in_many_conversations_of_one_cell_leave_no_state_for_each() {
    const GROUP_COUNT: usize = 200;
    let cluster = create_cluster();
    let (near, far, _) = create_far_pair(&cluster);
    let ids = [(); GROUP_COUNT].map(|()| near.create_conversation(&[far], Some("A")).unwrap());
    for conversation_id in ids {
        near.send_text(conversation_id, "hello").unwrap();
        near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }).unwrap();
        cluster.advance_time(3 * DELIVERY_TIME);
    }
    assert!(cluster.get_state(far.key.cell).messaging.count_deletion_entries() <= 2);
}
