//! Live delivery and resumption.

use futures::future::join_all;
use zimra_protocol::StateMachine;
use zimra_protocol::api::MessageContent;
use zimra_social::Effect;
use zimra_social::messaging::Effect::InboxChanged;
use zimra_social::messaging::{MergeView, get_view};

use super::*;
use crate::testing::NetworkFaults;

#[test]
fn r14_live_delivery_and_history_have_one_order() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let streams = [near, far].map(|user| (user, user.subscribe(None)));
    let jitter = Duration::from_millis(200);
    cluster.set_network_faults(NetworkFaults { jitter, ..Default::default() });
    for _ in 0..10 {
        let requests = [far, near, far, far].map(|user| user.build_send(conversation_id, "hello"));
        cluster.block_on(join_all(requests.iter().map(|request| cluster.send_request(request))));
    }
    cluster.advance_time(DELIVERY_TIME);
    for (user, stream) in streams {
        let history = user.list_history(conversation_id);
        assert_eq!(list_sequences(&history), Vec::from_iter(1..=40));
        assert_eq!(select_messages(&stream.take_events()), history);
    }
}

#[test]
fn r15_message_between_listing_and_subscribing_or_during_handoffs_arrives_once() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    near.send_text(conversation_id, "listed").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let list = far.list_conversations(SyncPosition::Newest, 20);
    near.send_text(conversation_id, "between").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let mut stream = far.subscribe(Some(list.since_cursor));
    for cell in [far.key.cell, near.key.cell, far.key.cell] {
        near.send_text(conversation_id, "during a handoff").unwrap();
        cluster.move_lease(cell);
        cluster.advance_time(DELIVERY_TIME);
    }
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), [2, 3, 4, 5]);
    assert_eq!(stream.take_error(), None);
}

#[test]
fn drained_stream_polls_after_a_change_or_at_the_end_of_the_drain() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    for (sequence, is_change_replicated) in [(1, true), (2, false)] {
        let (stream, previous_holder) = (far.subscribe(None), cluster.get_holder(far.key.cell));
        cluster.move_lease_with_drain(far.key.cell, 3 * DELIVERY_TIME);
        near.send_text(conversation_id, "hello").unwrap();
        cluster.advance_time(DELIVERY_TIME);
        assert_eq!(previous_holder.messaging.remote_poll_count.get(), 0);
        if is_change_replicated {
            let effect = Effect::Messaging(InboxChanged(far.key.index));
            previous_holder.handle_follower_effects(far.key.cell, [effect].into_iter().collect());
        } else {
            cluster.advance_time(2 * DELIVERY_TIME);
        }
        cluster.advance_time(DELIVERY_TIME);
        assert_eq!(list_sequences(&select_messages(&stream.take_events())), [sequence]);
    }
}

#[test]
fn live_delivery_fetches_no_record_and_a_closed_stream_leaves_no_waiter() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let stream = far.subscribe(None);
    for sender in [near, far] {
        sender.send_text(conversation_id, "hello").unwrap();
        cluster.advance_time(DELIVERY_TIME);
    }
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), [1, 2]);
    let holder = cluster.get_holder(far.key.cell);
    assert_eq!(holder.messaging.event_fetch_count.get(), 0);
    assert_eq!(holder.messaging.remote_poll_count.get(), 0);
    assert_eq!(holder.messaging.waiters.count_accounts(), 1);
    drop(stream);
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(holder.messaging.waiters.count_accounts(), 0);
    assert!(!holder.messaging.record_cache.borrow().is_empty());
    cluster.advance_time(Duration::from_secs(60));
    assert!(holder.messaging.record_cache.borrow().is_empty());
}

#[test]
fn device_resumes_after_thousands_of_interleaved_messages() {
    let cluster = create_cluster();
    let (near, far, direct_id) = create_far_pair(&cluster);
    let ids = [direct_id, near.create_conversation(&[far], Some("Group")).unwrap()];
    let cursor = far.list_conversations(SyncPosition::Newest, 20).since_cursor;
    for conversation_id in ids.into_iter().cycle().take(3000) {
        near.send_text(conversation_id, "hello").unwrap();
    }
    cluster.advance_time(Duration::from_secs(1800));
    cluster.move_lease(far.key.cell);
    let stream = far.subscribe_at(cluster.get_access_service(), Some(cursor));
    cluster.advance_time(Duration::from_secs(10));
    let messages = select_messages(&stream.take_events());
    for conversation_id in ids {
        let messages = messages.iter().filter(|message| message.conversation_id == conversation_id);
        assert!(messages.map(|message| message.sequence).eq(1..=1500));
    }
}

#[test]
fn cursor_of_any_age_resumes_while_the_cell_stays_small() {
    let cluster = create_cluster();
    let (near, far, direct_id) = create_far_pair(&cluster);
    let ids = [direct_id, near.create_conversation(&[far], Some("Group")).unwrap()];
    cluster.advance_time(DELIVERY_TIME);
    let live_stream = far.subscribe(None);
    for conversation_id in ids.into_iter().cycle().take(2500) {
        near.send_text(conversation_id, "hello").unwrap();
        cluster.advance_time(DELIVERY_TIME);
    }
    cluster.advance_time(Duration::from_secs(900));
    let chunks = cluster.get_state(far.key.cell).take_checkpoint();
    assert!(chunks.map(|chunk| chunk.len()).sum::<usize>() < 1024);
    let events = live_stream.take_events();
    for index in [0, 47, 48, 1234, 2400] {
        let stream = far.subscribe_at(cluster.get_access_service(), Some(events[index].cursor));
        cluster.advance_time(Duration::from_secs(20));
        assert_eq!(stream.take_events(), events[index + 1..]);
    }
}

#[test]
fn cursor_outlasts_a_long_run_of_read_positions() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let cursor = far.list_conversations(SyncPosition::Newest, 1).since_cursor;
    near.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(Duration::from_secs(900));
    (1..150).for_each(|_| drop(near.send_text(conversation_id, "hello").unwrap()));
    cluster.advance_time(DELIVERY_TIME);
    for sequence in 1..=150 {
        far.execute(ConversationRequest::MarkRead { conversation_id, sequence }).unwrap();
    }
    cluster.advance_time(Duration::from_secs(900));
    near.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let mut stream = far.subscribe(Some(cursor));
    cluster.advance_time(5 * DELIVERY_TIME);
    assert_eq!((stream.take_error(), stream.take_events().len()), (None, 301));
}

#[test]
fn cached_text_is_not_replayed_after_its_deletion() {
    let cluster = create_cluster();
    let (_, far, conversation_id) = create_far_pair(&cluster);
    let cursor = far.list_conversations(SyncPosition::Newest, 20).since_cursor;
    far.send_text(conversation_id, "secret").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let holder = cluster.get_holder(far.key.cell);
    let stale_cache = holder.messaging.record_cache.take();
    far.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    // A late duplicate of the message's notice has the same effect.
    holder.messaging.record_cache.replace(stale_cache);
    let stream = far.subscribe(Some(cursor));
    cluster.advance_time(DELIVERY_TIME);
    let events = stream.take_events();
    assert_eq!(select_messages(&events)[0].content, MessageContent::Deleted);
    let deletion = EventBody::Conversation { conversation_id, deleted_sequence: Some(1) };
    assert_eq!(events.iter().filter(|event| event.body == deletion).count(), 1);
}

#[test]
fn cached_tombstone_waits_until_the_inbox_counts_its_deletion() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    far.send_text(conversation_id, "secret").unwrap();
    far.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }).unwrap();
    let conversation = ConversationKey::Direct(near.key.min(far.key), near.key.max(far.key));
    let remote = if conversation.get_home_cell() == near.key.cell { far } else { near };
    cluster.advance_time(DELIVERY_TIME);
    let holder = cluster.get_holder(remote.key.cell);
    let cache = holder.messaging.record_cache.borrow();
    let is_visible = |inbox_count| cache.get_record(conversation, 1, inbox_count).is_some();
    assert_eq!([0, 1].map(is_visible), [false, true]);
}

#[test]
fn stream_closes_with_a_retry_signal_when_its_home_cell_is_unreachable() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let mut stream = user.subscribe_at(cluster.get_access_service(), None);
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(stream.take_error(), None);
    user.set_cell_reachable(false);
    cluster.advance_time(Duration::from_secs(3));
    assert_eq!(stream.take_error(), Some(ErrorCode::Unavailable));
}

#[test]
fn member_that_rejoined_while_its_cell_was_unreachable_gets_both_spans() {
    let cluster = create_cluster();
    let (admin, member, _) = create_far_pair(&cluster);
    let conversation_id = admin.create_conversation(&[member], Some("Group")).unwrap();
    let (stream, account_id) = (member.subscribe(None), member.id);
    let satellite = cluster.get_holder(member.key.cell).address.satellite;
    cluster.set_reachable(satellite, false);
    admin.send_text(conversation_id, "while present").unwrap();
    admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    admin.send_text(conversation_id, "while absent").unwrap();
    let addition = ConversationRequest::AddMember { conversation_id, account_id, role: None };
    admin.execute(addition).unwrap();
    cluster.advance_time(10 * DELIVERY_TIME);
    cluster.set_reachable(satellite, true);
    cluster.advance_time(10 * DELIVERY_TIME);
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), [1, 2, 4]);
}

#[test]
fn stream_continues_after_a_forced_recovery_lost_a_deletion() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let conversation = ConversationKey::from_pair(near.key, far.key);
    let mut view = get_view(&cluster.get_state(near.key.cell), conversation, far.key).unwrap();
    view.progress.deletion_count += 1;
    let (cell, index, now) = (far.key.cell, far.key.index, cluster.get_time().wall);
    let command = MergeView { index, conversation, view, is_sender: false, now };
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, command)).unwrap();

    let stream = far.subscribe(None);
    near.send_text(conversation_id, "after the recovery").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), [1]);
}

#[test]
fn stream_catches_up_while_another_member_keeps_deleting() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let cursor = far.list_conversations(SyncPosition::Newest, 20).since_cursor;
    for index in 0..320 {
        near.send_text(conversation_id, &"x".repeat(if index < 20 { 16_000 } else { 1 })).unwrap();
    }
    cluster.advance_time(DELIVERY_TIME);
    // The new holder has no cached record, and a fetch takes longer than one tick of the outbox.
    cluster.move_lease(far.key.cell);
    cluster.set_link_rate(300_000);
    let stream = far.subscribe(Some(cursor));
    for sequence in 21..320 {
        near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
    }
    let early_count = select_messages(&stream.take_events()).len();
    cluster.advance_time(20 * DELIVERY_TIME);
    assert_eq!(early_count + select_messages(&stream.take_events()).len(), 320);
    assert!(early_count >= 20, "the deletions held back the older messages");
}

#[test]
fn stream_opens_before_a_slow_archive_has_returned_its_position() {
    let cluster = create_cluster();
    let (near, far, direct_id) = create_far_pair(&cluster);
    let ids = [direct_id, near.create_conversation(&[far], Some("Group")).unwrap()];
    let live_stream = near.subscribe(None);
    ids.into_iter().cycle().take(4000).for_each(|id| drop(near.send_text(id, "hello").unwrap()));
    cluster.advance_time(Duration::from_secs(900));
    let events = live_stream.take_events();
    let jitter = Duration::from_millis(1000);
    let mut late_count = 0;
    for seed in 0..20 {
        cluster.set_seed(seed);
        cluster.set_network_faults(crate::testing::NetworkFaults { jitter, ..Default::default() });
        let mut stream = near.subscribe(Some(events[0].cursor));
        cluster.advance_time(Duration::from_millis(800));
        late_count += usize::from(!stream.has_first_frame());
        cluster.advance_time(Duration::from_millis(200));
        assert!(stream.has_first_frame(), "seed {seed}: the stream does not open");
        cluster.set_network_faults(Default::default());
        cluster.advance_time(Duration::from_secs(30));
        assert_eq!(stream.take_error(), None);
        assert!(stream.take_events() == events[1..]);
    }
    assert!(late_count > 0);
}

#[test]
fn stream_leaves_a_former_holder_that_admits_no_background_work() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let stream = near.subscribe(None);
    cluster.stall_background_work();
    cluster.move_lease(near.key.cell);
    far.send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), [1]);
}
