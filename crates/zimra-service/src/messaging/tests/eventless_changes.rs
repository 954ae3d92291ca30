//! Streams behind long runs of changes that have no event.

use zimra_protocol::Cursor;
use zimra_social::messaging::DeferRecounts;

use super::*;

const CHANGE_COUNT: usize = 40_000;

/// Logs [`CHANGE_COUNT`] changes of a row of `user`, none of which has an event.
fn log_row_changes(user: TestUser, id: ConversationId) {
    let holder = user.cluster.get_holder(user.key.cell);
    let conversation = holder.shared.cipher.decrypt_conversation(id).unwrap();
    for _ in 0..CHANGE_COUNT / 200 {
        let command =
            DeferRecounts { index: user.key.index, conversations: vec![conversation; 200] };
        user.cluster.block_on(holder.propose_command(user.key.cell, command)).unwrap();
    }
}

/// Resumes the stream of `user` three times a second from its last frame's cursor, on a satellite
/// that polls the holder, until it delivers a message.
fn read_first_message(user: TestUser, mut cursor: Cursor) -> Option<Message> {
    (0..150).find_map(|_| {
        let stream = user.subscribe_at(user.cluster.get_access_service(), Some(cursor));
        user.cluster.advance_time(DELIVERY_TIME / 5);
        cursor = stream.get_last_cursor().unwrap_or(cursor);
        select_messages(&stream.take_events()).into_iter().next()
    })
}

#[test]
fn changes_without_events_do_not_count_toward_the_length_of_a_batch() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let cursor = far.list_conversations(SyncPosition::Newest, 1).since_cursor;
    log_row_changes(far, conversation_id);
    near.send_text(conversation_id, "text").unwrap();
    let stream = far.subscribe_at(cluster.get_access_service(), Some(cursor));
    cluster.advance_time(10 * DELIVERY_TIME);
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), [1]);
    assert!(cluster.get_access_service().messaging.remote_poll_count.get() < 100);
}

#[test]
fn resumed_stream_keeps_its_progress_through_changes_without_events() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let cursor = far.list_conversations(SyncPosition::Newest, 1).since_cursor;
    log_row_changes(far, conversation_id);
    near.send_text(conversation_id, "text").unwrap();
    assert_eq!(read_first_message(far, cursor).map(|it| it.sender_id), Some(near.id));
}

#[test]
fn live_stream_reports_its_progress_through_changes_without_events() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let stream = far.subscribe(None);
    log_row_changes(far, conversation_id);
    cluster.advance_time(DELIVERY_TIME);
    near.send_text(conversation_id, "text").unwrap();
    let cursor = stream.get_last_cursor();
    drop(stream);
    let stream = far.subscribe_at(cluster.get_access_service(), cursor);
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(list_sequences(&select_messages(&stream.take_events())), [1]);
}

#[test]
fn resumed_stream_keeps_its_progress_through_the_backlog_of_an_unreachable_cell() {
    let cluster = create_cluster();
    let (admin, member, far_id) = create_far_group(&cluster);
    let neighbor = TestUser::sign_up(&cluster, "chidi", DHAKA);
    let local_id = member.create_conversation(&[neighbor], None).unwrap();
    let cursor = member.list_conversations(SyncPosition::Newest, 1).since_cursor;
    admin.send_text(far_id, &"x".repeat(1000)).unwrap();
    cluster.advance_time(100 * DELIVERY_TIME);
    log_row_changes(member, far_id);
    admin.set_cell_reachable(false);
    neighbor.send_text(local_id, "text").unwrap();
    assert_eq!(read_first_message(member, cursor).map(|it| it.sender_id), Some(neighbor.id));
}
