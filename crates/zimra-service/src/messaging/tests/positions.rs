//! Shared delivery and read positions.

use zimra_protocol::api::{AccountRequest, PeerPositions, PositionUpdate, Settings};

use super::*;

/// Long enough for a notice in the class of posts.
const SHARING_TIME: Duration = Duration::from_secs(3);

fn build_update(items: &[(ConversationId, u64, u64)]) -> ConversationRequest {
    let items = items.iter().map(|&(conversation_id, delivered_sequence, read_sequence)| {
        PositionUpdate { conversation_id, delivered_sequence, read_sequence }
    });
    ConversationRequest::SetPositions { items: items.collect() }
}

fn get_peer_positions(user: TestUser, id: ConversationId) -> (u64, u64) {
    user.cluster.advance_time(SHARING_TIME);
    let positions = user.get_conversation(id).unwrap().peer_positions;
    let rows = user.list_conversations(SyncPosition::Newest, 20).items;
    assert_eq!(rows.iter().find(|it| it.conversation_id == id).unwrap().peer_positions, positions);
    (positions.delivered_sequence, positions.read_sequence)
}

#[test]
fn one_write_shares_positions_with_the_peers_of_direct_conversations() {
    let cluster = create_cluster();
    let (reader, far, far_id) = create_far_pair(&cluster);
    let neighbour = TestUser::sign_up(&cluster, "chidi", LAGOS);
    let neighbour_id = neighbour.create_conversation(&[reader], None).unwrap();
    let group_id = far.create_conversation(&[reader], Some("Group")).unwrap();
    let senders = [(far, far_id), (neighbour, neighbour_id), (far, group_id)];
    for (sender, id) in senders.repeat(3) {
        sender.send_text(id, "text").unwrap();
    }
    cluster.advance_time(DELIVERY_TIME);
    let (cursor, stream) =
        (far.list_conversations(SyncPosition::Newest, 1).since_cursor, far.subscribe(None));
    for (delivered, read, expected) in
        [(2, 0, (2, 0)), (3, 1, (3, 1)), (0, 2, (3, 2)), (1, 1, (3, 2))]
    {
        reader.execute(build_update(&senders.map(|(_, id)| (id, delivered, read)))).unwrap();
        cluster.move_lease(reader.key.cell);
        assert_eq!(
            senders.map(|(it, id)| get_peer_positions(it, id)),
            [expected, expected, (0, 0)]
        );
    }
    assert!(
        reader
            .list_conversations(SyncPosition::Newest, 3)
            .items
            .iter()
            .all(|it| it.unread_count == 1)
    );
    let positions = PeerPositions { delivered_sequence: 3, read_sequence: 2 };
    let last_event = EventBody::PeerPosition { conversation_id: far_id, positions };
    assert_eq!(stream.take_events().last().unwrap().body, last_event);
    let replayed = far.subscribe(Some(cursor)).take_events();
    assert_eq!(Vec::from_iter(replayed.into_iter().map(|it| it.body)), [last_event]);
    assert_eq!(far.list_conversations(SyncPosition::Since(cursor), 20).items.len(), 1);
}

#[test]
fn positions_reach_a_cell_that_was_unreachable() {
    let cluster = create_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    (0..20).for_each(|_| drop(far.send_text(id, "text").unwrap()));
    near.drop_notices(10 * SHARING_TIME, || {
        (1..=20).for_each(|it| drop(near.execute(build_update(&[(id, it, it / 2)])).unwrap()));
    });
    cluster.advance_time(20 * SHARING_TIME);
    assert_eq!(get_peer_positions(far, id), (20, 10));
}

#[test]
fn read_position_stays_private_by_the_setting_the_older_route_and_a_block() {
    let cluster = create_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    (0..5).for_each(|_| drop(near.send_text(id, "text").unwrap()));
    far.execute(ConversationRequest::MarkRead { conversation_id: id, sequence: 1 }).unwrap();
    assert_eq!(get_peer_positions(near, id), (0, 0));

    let build_change = |it| {
        far.build_request(AccountRequest::UpdateSettings {
            share_read_position: Some(it),
            conversations_from: None,
        })
    };
    let (disabling, enabling) = (build_change(false), build_change(true));
    let to_response = |share_read_position| {
        Ok(Response::Settings(Settings {
            share_read_position,
            conversations_from: Default::default(),
        }))
    };
    assert_eq!(cluster.execute_request(&disabling), to_response(false));
    far.execute(build_update(&[(id, 0, 2)])).unwrap();
    assert_eq!(
        (get_peer_positions(near, id), far.get_conversation(id).unwrap().read_sequence),
        ((2, 0), 2)
    );
    for request in [&enabling, &disabling, &far.build_request(AccountRequest::GetSettings)] {
        assert_eq!(cluster.execute_request(request), to_response(true));
    }
    far.execute(build_update(&[(id, 0, 3)])).unwrap();
    assert_eq!(get_peer_positions(near, id), (3, 3));

    far.set_blocked(near, true);
    far.execute(build_update(&[(id, 5, 4)])).unwrap();
    assert_eq!(get_peer_positions(near, id), (3, 3));
}

#[test]
fn invalid_item_refuses_the_whole_write_for_good() {
    let cluster = create_cluster();
    let (near, far, id) = create_far_pair(&cluster);
    let foreign_id = near.create_conversation(&[], Some("Private")).unwrap();
    near.send_text(id, "text").unwrap();
    let early = far.build_request(build_update(&[(id, 1, 1), (id, 2, 0)]));
    for _ in 0..2 {
        assert_eq!(cluster.execute_request(&early).unwrap_err().code, ErrorCode::InvalidRequest);
        near.send_text(id, "text").unwrap();
    }
    assert_eq!(
        far.execute(build_update(&[(id, 1, 1), (foreign_id, 0, 0)])),
        Err(ErrorCode::NotFound)
    );
    assert_eq!(far.execute(build_update(&[(id, 1, 1); 101])), Err(ErrorCode::InvalidRequest));
    assert_eq!(
        (get_peer_positions(near, id), far.get_conversation(id).unwrap().read_sequence),
        ((0, 0), 0)
    );
}

#[test]
fn recovered_cell_gets_back_the_shared_positions_and_no_private_one() {
    let cluster = create_cluster();
    let (sender, reader, id) = create_far_pair(&cluster);
    (0..3).for_each(|_| drop(sender.send_text(id, "text").unwrap()));
    cluster.advance_time(DELIVERY_TIME);
    let recover_cell = cluster.prepare_forced_recovery(sender.key.cell);
    reader.execute(build_update(&[(id, 2, 1)])).unwrap();
    reader.execute(ConversationRequest::MarkRead { conversation_id: id, sequence: 3 }).unwrap();
    assert_eq!(get_peer_positions(sender, id), (2, 1));
    // The next holder repeats the unsettled notices, which must precede the recovery.
    cluster.move_lease(reader.key.cell);
    cluster.advance_time(Duration::from_secs(60));
    recover_cell();
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(get_peer_positions(sender, id), (2, 1));
}
