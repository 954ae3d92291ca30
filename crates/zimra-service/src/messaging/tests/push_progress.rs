//! A session gets a push if, and only if, it lacks a message or notification.

use zimra_protocol::PostId;
use zimra_protocol::limits::PUSH_INTERVAL;

use super::harassment::create_post;
use super::push::{
    PUSH_TIME, collect_pushes, create_push_cluster, get_path, open_device, subscribe_at,
};
use super::*;

fn create_muted_group(reader: TestUser, sender: TestUser) -> ConversationId {
    let conversation_id = sender.create_conversation(&[reader], Some("Group")).unwrap();
    let muted_until = Some(reader.cluster.get_time().wall + 100 * PUSH_INTERVAL);
    let request = ConversationRequest::UpdateRow { conversation_id, is_hidden: None, muted_until };
    reader.execute(request).unwrap();
    conversation_id
}

fn collect_notification_counts(cluster: &TestCluster, duration: Duration) -> Vec<u64> {
    cluster.advance_time(duration);
    Vec::from_iter(cluster.take_pushes().into_iter().map(|it| it.1.notification_count))
}

fn delete_post(author: TestUser, post_id: PostId) {
    author.execute(PostRequest::DeletePost { post_id }).unwrap();
}

#[test]
fn expiry_keeps_a_later_subscription_with_the_same_endpoint_and_keys() {
    for is_same_session in [true, false] {
        let cluster = create_push_cluster();
        let (reader, sender, id) = create_far_pair(&cluster);
        let device = if is_same_session { reader } else { open_device(reader) };
        subscribe_at(reader, "expired");
        sender.send_text(id, "text").unwrap();
        assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["expired [1]"]);
        subscribe_at(device, "expired");
        cluster.advance_time(3 * PUSH_INTERVAL);
        assert_eq!(get_path(device).as_deref(), Some("expired"));
    }
}

#[test]
fn poll_of_a_closed_stream_suppresses_no_push() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "phone");
    let stream = reader.subscribe_at(cluster.get_holder(sender.key.cell), None);
    for delay_ms in [0, 250, 500, 750] {
        let _stream = reader.subscribe_at(cluster.get_holder(sender.key.cell), None);
        cluster.advance_time(PUSH_TIME + Duration::from_millis(delay_ms));
    }
    drop(stream);
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["phone [1]"]);
}

#[test]
fn only_a_stream_that_replays_a_message_cancels_its_push() {
    for (has_cursor, expected) in [(false, &["phone [2]"][..]), (true, &[])] {
        let cluster = create_push_cluster();
        let (reader, sender, id) = create_far_pair(&cluster);
        subscribe_at(reader, "phone");
        let stream = reader.subscribe(None);
        sender.send_text(id, "text").unwrap();
        cluster.advance_time(PUSH_TIME);
        let cursor = stream.take_events().last().unwrap().cursor;
        drop(stream);
        sender.send_text(id, "text").unwrap();
        cluster.advance_time(Duration::from_millis(300));
        let _stream = reader.subscribe(has_cursor.then_some(cursor));
        assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), expected);
    }
}

#[test]
fn each_message_waits_for_its_own_second() {
    let cluster = create_push_cluster();
    let [reader, sender] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let conversation_id = sender.create_conversation(&[reader], None).unwrap();
    subscribe_at(reader, "phone");
    for sequence in 1..=10 {
        sender.send_text(conversation_id, "text").unwrap();
        cluster.advance_time(Duration::from_millis(370));
        reader.execute(ConversationRequest::MarkRead { conversation_id, sequence }).unwrap();
    }
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), [""; 0]);
}

#[test]
fn message_that_a_push_has_counted_causes_no_second_one() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "phone");
    sender.send_text(id, "text").unwrap();
    cluster.advance_time(Duration::from_millis(300));
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, 3 * PUSH_INTERVAL), ["phone [2]"]);
}

#[test]
fn push_counts_the_notifications_that_the_list_counts() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "phone");
    let parent = Some(create_post(reader, "parent", None));
    sender.send_text(id, "starts the interval").unwrap();
    assert_eq!(collect_notification_counts(&cluster, PUSH_TIME), [0]);
    let replies = ["first", "second"].map(|text| create_post(sender, text, parent));
    cluster.advance_time(PUSH_TIME);
    delete_post(sender, replies[0]);
    assert_eq!(collect_notification_counts(&cluster, PUSH_INTERVAL), [1]);
    let reply = create_post(sender, "third", parent);
    cluster.advance_time(PUSH_TIME);
    delete_post(sender, reply);
    assert_eq!(collect_notification_counts(&cluster, 2 * PUSH_INTERVAL), [0; 0]);
}

#[test]
fn outage_of_an_omitted_notifications_cell_delays_no_push() {
    let cluster = create_push_cluster();
    let [reader, neighbor] =
        ["reader", "neighbor"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let sender = TestUser::sign_up(&cluster, "sender", DHAKA);
    let parent = Some(create_post(reader, "parent", None));
    let reply = create_post(sender, "deleted", parent);
    cluster.advance_time(PUSH_TIME);
    delete_post(sender, reply);
    let page = zimra_protocol::api::PageQuery { cursor: None, limit: 20 };
    reader.execute(PostRequest::ListNotifications { page }).unwrap();
    subscribe_at(reader, "phone");
    sender.set_cell_reachable(false);
    create_post(neighbor, "reply", parent);
    assert_eq!(collect_notification_counts(&cluster, PUSH_INTERVAL), [1]);
}

#[test]
fn muted_messages_that_fill_the_change_log_repeat_no_notification() {
    let cluster = create_push_cluster();
    let (reader, sender, _) = create_far_pair(&cluster);
    subscribe_at(reader, "phone");
    let groups = [(); 2].map(|()| create_muted_group(reader, sender));
    create_post(sender, "reply", Some(create_post(reader, "parent", None)));
    assert_eq!(collect_notification_counts(&cluster, PUSH_TIME), [1]);
    let get_state = || cluster.get_state(reader.key.cell);
    let position = get_state().messaging.inboxes.get_last_position(reader.key);
    for id in groups.repeat(150) {
        sender.send_text(id, "text").unwrap();
        cluster.advance_time(Duration::from_millis(250));
    }
    assert!(get_state().messaging.inboxes.list_changes(reader.key, position).is_err());
    assert_eq!(collect_notification_counts(&cluster, 3 * PUSH_INTERVAL), [0; 0]);
}

#[test]
fn muted_messages_repeat_no_push_while_another_service_fails() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "phone");
    subscribe_at(open_device(reader), "unavailable");
    let muted_id = create_muted_group(reader, sender);
    sender.send_text(id, "text").unwrap();
    for _ in 0..20 {
        cluster.advance_time(PUSH_INTERVAL / 3);
        sender.send_text(muted_id, "text").unwrap();
    }
    let mut pushes = collect_pushes(&cluster, PUSH_INTERVAL);
    pushes.sort();
    assert_eq!(pushes, [&["phone [1]"][..], &["unavailable [1]"; 4]].concat());
}

#[test]
fn push_after_forced_recoveries_counts_no_gap() {
    let cluster = create_push_cluster();
    let (sender, reader, _) = create_far_pair(&cluster);
    let id = sender.create_conversation(&[reader], Some("Group")).unwrap();
    reader.send_text(id, "answer").unwrap();
    for cell in [sender.key.cell, reader.key.cell] {
        sender.send_text(id, "text").unwrap();
        cluster.advance_time(PUSH_INTERVAL);
        cluster.prepare_forced_recovery(cell)();
        cluster.advance_time(PUSH_INTERVAL);
    }
    subscribe_at(reader, "phone");
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["phone [3]"]);
}

#[test]
fn throttled_push_waits_for_the_delay_unless_the_endpoint_changes() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "throttled");
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, Duration::from_secs(890)), ["throttled [1]"]);
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), ["throttled [1]"]);
    subscribe_at(reader, "phone");
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), ["phone [1]"]);
}

#[test]
fn end_of_a_stream_pushes_what_its_reader_lacks() {
    for (is_remote, read_count, has_other_stream, expected) in [
        (false, 0, false, &["phone [2]"][..]),
        (true, 0, false, &["phone [2]"]),
        (true, 1, false, &["phone [2]"]),
        (true, 2, false, &[]),
        (false, 0, true, &[]),
        (true, 0, true, &[]),
    ] {
        let cluster = create_push_cluster();
        let (reader, sender, id) = create_far_pair(&cluster);
        subscribe_at(reader, "phone");
        let service = cluster.get_holder(if is_remote { sender } else { reader }.key.cell);
        let stream = reader.subscribe_at(service.clone(), None);
        let _other = has_other_stream.then(|| reader.subscribe_at(service.clone(), None));
        for _ in 0..2 {
            sender.send_text(id, "text").unwrap();
            assert_eq!(collect_pushes(&cluster, PUSH_INTERVAL), [""; 0]);
        }
        let mut events = stream.take_events();
        events.retain(|it| matches!(it.body, EventBody::Message(_)));
        let (progress, cursor) =
            (stream.progress.clone(), events[..read_count].last().map(|it| it.cursor));
        drop(stream);
        progress.finish_stream(&service, cursor);
        let pushes = collect_pushes(&cluster, 3 * PUSH_INTERVAL);
        assert_eq!(pushes, expected, "{is_remote} {read_count} {has_other_stream}");
    }
}

#[test]
fn waiting_push_follows_the_streams_of_later_holders() {
    for (has_cursor, expected) in [(true, &[][..]), (false, &["phone [2]"])] {
        for has_second_handoff in [false, true] {
            let cluster = create_push_cluster();
            let (reader, sender, id) = create_far_pair(&cluster);
            subscribe_at(reader, "phone");
            let cursor = reader.list_conversations(SyncPosition::Newest, 1).since_cursor;
            for expected in [&["phone [1]"][..], &[]] {
                sender.send_text(id, "text").unwrap();
                assert_eq!(collect_pushes(&cluster, PUSH_TIME), expected);
            }
            cluster.move_lease(reader.key.cell);
            let stream = reader.subscribe(has_cursor.then_some(cursor));
            cluster.advance_time(PUSH_TIME);
            // Only the stream that replays the message is closed.
            let _stream = (!has_cursor).then_some(stream);
            if has_second_handoff {
                cluster.move_lease(reader.key.cell);
            }
            let pushes = collect_pushes(&cluster, 3 * PUSH_INTERVAL);
            assert_eq!(pushes, expected, "{has_cursor} {has_second_handoff}");
        }
    }
}

#[test]
fn later_stream_suppresses_no_push_for_a_reset_one() {
    for has_handoff in [false, true] {
        let cluster = create_push_cluster();
        let (reader, sender, id) = create_far_pair(&cluster);
        subscribe_at(reader, "phone");
        let service = cluster.get_holder(sender.key.cell);
        let stream = reader.subscribe_at(service.clone(), None);
        sender.send_text(id, "text").unwrap();
        assert_eq!(collect_pushes(&cluster, PUSH_INTERVAL), [""; 0]);
        let _later_stream = reader.subscribe(None);
        if has_handoff {
            cluster.move_lease(reader.key.cell);
        }
        cluster.advance_time(PUSH_INTERVAL);
        let progress = stream.progress.clone();
        drop(stream);
        progress.finish_stream(&service, None);
        assert_eq!(collect_pushes(&cluster, 3 * PUSH_INTERVAL), ["phone [1]"], "{has_handoff}");
    }
}

#[test]
fn later_holders_wait_for_the_delay_of_a_throttled_push() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "throttled");
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["throttled [1]"]);
    for _ in 0..2 {
        cluster.move_lease(reader.key.cell);
        sender.send_text(id, "text").unwrap();
        assert_eq!(collect_pushes(&cluster, Duration::from_secs(440)), [""; 0]);
    }
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), ["throttled [3]"]);
}
