//! Sends that name how far their sender has read.

use futures::future::{join, join_all};
use zimra_protocol::api::SendOptions;

use super::*;

pub(super) fn build_queued_send(
    user: TestUser,
    conversation_id: ConversationId,
    read_sequence: u64,
) -> Request {
    let options = SendOptions { read_sequence: Some(read_sequence), ..SendOptions::default() };
    let (text, options) = ("queued".into(), options.into_field());
    user.build_request(ConversationRequest::SendMessage { conversation_id, text, options })
}

pub(super) fn get_numbers(user: TestUser) -> (u64, u64, u64) {
    let row = &user.list_conversations(SyncPosition::Newest, 1).items[0];
    (row.last_sequence, row.read_sequence, row.unread_count)
}

#[test]
fn send_raises_the_read_position_only_to_its_read_sequence() {
    for is_sender_far in [false, true] {
        let cluster = create_cluster();
        let (near, far, id) = create_far_pair(&cluster);
        let (sender, peer) = if is_sender_far { (far, near) } else { (near, far) };
        (0..10).for_each(|_| drop(peer.send_text(id, "unseen").unwrap()));
        for (read_sequence, expected) in [(0, (11, 0, 10)), (4, (12, 4, 6)), (2, (13, 4, 6))] {
            let request = build_queued_send(sender, id, read_sequence);
            for _ in 0..2 {
                cluster.execute_request(&request).unwrap();
                assert_eq!(get_numbers(sender), expected);
                cluster.advance_time(DELIVERY_TIME);
                cluster.move_lease(sender.key.cell);
            }
        }
        sender.send_text(id, "without read_sequence").unwrap();
        assert_eq!(get_numbers(sender), (14, 14, 0));
        cluster.execute_request(&build_queued_send(sender, id, u64::MAX)).unwrap();
        assert_eq!(get_numbers(sender), (15, 15, 0));
    }
}

#[test]
fn send_raises_a_position_that_the_next_holder_detaches_meanwhile() {
    for delay_ms in (0..150).step_by(10) {
        let cluster = create_cluster();
        let (_, sender, conversation_id) = create_far_pair(&cluster);
        let (text, cell) = ("text".into(), sender.key.cell);
        let send = ConversationRequest::SendMessage { conversation_id, text, options: None };
        let requests = [sender.build_request(send), build_queued_send(sender, conversation_id, 0)];
        let send_after_handoff = async {
            cluster.get_access_service().sleep_for(Duration::from_millis(delay_ms)).await;
            cluster.move_lease_with_lagging_replica(cell);
            cluster.get_holder(cell).handle_request(&requests[1], 0).await.unwrap();
        };
        let (result, ()) =
            cluster.block_on(join(cluster.send_request(&requests[0]), send_after_handoff));
        let Ok(Response::Message(message, _)) = result else { panic!("the send got {result:?}") };
        assert_eq!(get_numbers(sender).1, message.sequence, "the handoff was at {delay_ms} ms");
    }
}

#[test]
fn count_is_exact_while_the_notices_of_a_group_are_late() {
    let cluster = create_cluster();
    let (admin, member, conversation_id) = create_far_group(&cluster);
    member.drop_notices(DELIVERY_TIME, || {
        admin.send_text(conversation_id, "unseen").unwrap();
        admin
            .execute(ConversationRequest::SetTitle { conversation_id, title: "New".into() })
            .unwrap();
        admin.send_text(conversation_id, "unseen").unwrap();
    });
    let requests = [0; 5].map(|_| build_queued_send(member, conversation_id, 0));
    let results = cluster.block_on(join_all(requests.iter().map(|it| cluster.send_request(it))));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    for _ in 0..2 {
        assert_eq!(get_numbers(member), (8, 0, 2));
        cluster.advance_time(30 * DELIVERY_TIME);
    }
}
