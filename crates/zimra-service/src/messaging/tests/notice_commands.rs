//! The commands that notices cost their destination, and the delay that saving them adds.

use super::*;
use crate::testing::{COMMIT_DELAY, LINK_DELAY};

const SEND_INTERVAL: Duration = Duration::from_millis(60);

fn get_row(user: TestUser) -> Conversation {
    user.list_conversations(SyncPosition::Newest, 1).items.remove(0)
}

/// Sends messages that leave with one notice each.
fn send_messages(sender: TestUser, conversation_id: ConversationId, message_count: usize) {
    for _ in 0..message_count {
        sender.send_text(conversation_id, "text").unwrap();
        sender.cluster.advance_time(SEND_INTERVAL);
    }
}

#[test]
fn busy_cell_gathers_the_notices_of_an_offline_account() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let initial_count = cluster.count_proposals(far.key.cell);
    send_messages(near, conversation_id, 40);
    cluster.advance_time(DELIVERY_TIME);
    let proposal_count = cluster.count_proposals(far.key.cell) - initial_count;
    assert!(proposal_count <= 8, "{proposal_count}");
    assert_eq!((get_row(far).last_sequence, get_row(far).unread_count), (40, 40));
}

#[test]
fn busy_cell_delays_no_notice_of_an_account_with_a_stream_or_a_feed() {
    for has_stream in [false, true] {
        let cluster = create_cluster();
        cluster.set_background_delay(Duration::ZERO);
        let (near, far, conversation_id) = create_far_pair(&cluster);
        let _stream = has_stream.then(|| far.subscribe(None));
        if !has_stream {
            far.execute(PostRequest::GetFeed { position: SyncPosition::Newest, limit: 1 }).unwrap();
        }
        cluster.advance_time(DELIVERY_TIME / 2);
        for sequence in 1..=20 {
            send_messages(near, conversation_id, 1);
            cluster.advance_time(LINK_DELAY + COMMIT_DELAY);
            assert_eq!(get_row(far).last_sequence, sequence);
        }
    }
}

#[test]
fn delayed_notices_survive_the_loss_of_their_holder() {
    for is_reachable in [false, true] {
        let cluster = create_cluster();
        let (near, far, conversation_id) = create_far_pair(&cluster);
        send_messages(near, conversation_id, 6);
        assert_eq!(get_row(far).last_sequence, 1);
        far.set_cell_reachable(is_reachable);
        cluster.move_lease(far.key.cell);
        cluster.advance_time(if is_reachable { DELIVERY_TIME / 4 } else { 4 * DELIVERY_TIME });
        assert_eq!(get_row(far).last_sequence, 6);
    }
}

#[test]
fn send_to_another_cell_commits_its_row_and_preview_in_one_command() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let initial_count = cluster.count_proposals(far.key.cell);
    for _ in 0..5 {
        let message = far.send_text(conversation_id, "text").unwrap();
        near.set_cell_reachable(false);
        assert_eq!(get_row(far).last_message, Some(message));
        near.set_cell_reachable(true);
        cluster.advance_time(DELIVERY_TIME);
    }
    assert_eq!(cluster.count_proposals(far.key.cell) - initial_count, 5);
}

#[test]
fn notice_reaches_a_sender_whose_send_failed_between_its_commits() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let request = far.build_send(conversation_id, "text");
    let timeout = cluster.get_access_service().sleep_for(LINK_DELAY + 2 * COMMIT_DELAY);
    drop(
        cluster
            .block_on(futures::future::select(Box::pin(cluster.send_request(&request)), timeout)),
    );
    assert_eq!((get_row(near).last_sequence, get_row(far).last_sequence), (1, 0));
    cluster.advance_time(DELIVERY_TIME);
    near.set_cell_reachable(false);
    let row = get_row(far);
    assert_eq!((row.last_message.map(|it| it.sequence), row.unread_count), (Some(1), 0));
}
