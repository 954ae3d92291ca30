//! Sends, retries, deletions and blocks.

use std::pin::pin;

use futures::future::{Either, join_all, select};
use zimra_protocol::api::MessageContent;
use zimra_protocol::limits::MAX_TEXT_BYTES;

use super::*;

#[test]
fn r11_retry_gets_the_first_result_concurrently_later_after_failover_and_after_archiving() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let text_key = Some("any text".parse().unwrap());
    let requests = [
        near.build_send(conversation_id, "first"),
        Request { idempotency_key: text_key, ..far.build_send(conversation_id, "second") },
    ];
    let send_twice = || {
        let copies = requests.iter().chain(&requests).map(|request| cluster.send_request(request));
        let results = cluster.block_on(join_all(copies));
        assert!(results.iter().all(|result| matches!(result, Ok(Response::Message(_, Some(_))))));
        Vec::from_iter(results.into_iter().map(|result| to_message(result.unwrap())))
    };
    let expected = send_twice();
    assert_eq!(list_sequences(&expected), [1, 2, 1, 2]);
    near.send_text(conversation_id, "third").unwrap();
    assert_eq!(send_twice(), expected);
    cluster.move_lease(near.key.cell);
    assert_eq!(send_twice(), expected);
    cluster.advance_time(Duration::from_secs(1800));
    let stream = ConversationKey::from_pair(near.key, far.key).into();
    assert_eq!(cluster.get_state(near.key.cell).streams.get_archived_sequence(stream), 3);
    assert_eq!(send_twice(), expected);
    assert_eq!(list_sequences(&far.list_history(conversation_id)), [1, 2, 3]);
}

#[test]
fn r12_send_is_stored_once_whenever_either_lease_is_lost() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let faults = (0..80).flat_map(|delay_ms| [(delay_ms, near.key.cell), (delay_ms, far.key.cell)]);
    for ((delay_ms, cell), sequence) in faults.zip(1..) {
        let request = far.build_send(conversation_id, "hello");
        let timer = cluster.get_access_service().sleep_for(Duration::from_millis(delay_ms));
        let send = pin!(cluster.send_request(&request));
        let result = match cluster.block_on(select(send, timer)) {
            Either::Left((result, _)) => result,
            Either::Right((_, send)) => {
                cluster.move_lease(cell);
                cluster.block_on(send)
            }
        };
        assert_eq!(to_message(result.unwrap()).sequence, sequence);
        let row = &far.list_conversations(SyncPosition::Newest, 1).items[0];
        assert_eq!((row.last_sequence, row.unread_count), (sequence, 0));
    }
}

#[test]
fn r13_key_conflicts_only_for_the_same_sender_and_conversation() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let group_id = near.create_conversation(&[far], Some("Group")).unwrap();
    let send = |user: TestUser, conversation_id, text| {
        let idempotency_key = Some("key".parse().unwrap());
        let request = Request { idempotency_key, ..user.build_send(conversation_id, text) };
        let result = cluster.execute_request(&request);
        result.map(|response| to_message(response).sequence).map_err(|error| error.code)
    };
    assert_eq!(send(far, conversation_id, "one"), Ok(1));
    assert_eq!(send(far, conversation_id, "two"), Err(ErrorCode::IdempotencyConflict));
    assert_eq!(send(near, conversation_id, "two"), Ok(2));
    assert_eq!(send(far, group_id, "two"), Ok(1));
}

#[test]
fn deleted_message_keeps_its_number_and_a_retry_does_not_restore_it() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let send = far.build_send(conversation_id, "secret");
    cluster.execute_request(&send).unwrap();
    let delete = |sequence| ConversationRequest::DeleteMessage { conversation_id, sequence };
    assert_eq!(near.execute(delete(1)), Err(ErrorCode::Forbidden));
    for sequence in [0, 2, u64::MAX] {
        assert_eq!(far.execute(delete(sequence)), Err(ErrorCode::NotFound));
    }
    assert_eq!(far.execute(delete(1)), Ok(Response::Done));
    let retry = to_message(cluster.execute_request(&send).unwrap());
    assert_eq!((retry.sequence, &retry.content), (1, &MessageContent::Deleted));
    assert_eq!(near.list_history(conversation_id), [Message { idempotency_key: None, ..retry }]);
}

#[test]
fn acknowledged_block_stops_messages_and_group_adds_in_both_directions() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let earlier_send = far.build_send(conversation_id, "before the block");
    cluster.execute_request(&earlier_send).unwrap();
    for (blocker, blocked) in [(near, far), (far, near)] {
        blocker.set_blocked(blocked, true);
        for (user, other) in [(near, far), (far, near)] {
            assert_eq!(user.send_text(conversation_id, "hello"), Err(ErrorCode::Blocked));
            assert_eq!(user.create_conversation(&[other], Some("Group")), Err(ErrorCode::Blocked));
            let conversation_id = user.create_conversation(&[], Some("Group")).unwrap();
            let addition = ConversationRequest::AddMember {
                conversation_id,
                account_id: other.id,
                role: None,
            };
            assert_eq!(user.execute(addition), Err(ErrorCode::Blocked));
        }
        assert_eq!(to_message(cluster.execute_request(&earlier_send).unwrap()).sequence, 1);
        blocker.set_blocked(blocked, false);
        blocked.send_text(conversation_id, "hello").unwrap();
    }
}

#[test]
fn stranger_gets_not_found_for_every_request() {
    let cluster = create_cluster();
    let (near, far, direct_id) = create_far_pair(&cluster);
    let stranger = TestUser::sign_up(&cluster, "chidi", LAGOS);
    for conversation_id in [direct_id, near.create_conversation(&[far], Some("Group")).unwrap()] {
        near.send_text(conversation_id, "private").unwrap();
        let (range, account_id) = (MessageRange::Newest, stranger.id);
        for request in [
            ConversationRequest::SendMessage {
                conversation_id,
                text: "hello".into(),
                options: None,
            },
            ConversationRequest::ListMessages { conversation_id, range, limit: 1 },
            ConversationRequest::GetConversation { conversation_id },
            ConversationRequest::SetTitle { conversation_id, title: "Mine".into() },
            ConversationRequest::DeleteMessage { conversation_id, sequence: 1 },
            ConversationRequest::MarkRead { conversation_id, sequence: 0 },
            ConversationRequest::AddMember { conversation_id, account_id, role: None },
            ConversationRequest::RemoveMember { conversation_id, account_id },
        ] {
            assert_eq!(stranger.execute(request.clone()), Err(ErrorCode::NotFound), "{request:?}");
        }
    }
}

#[test]
fn text_is_preserved_up_to_its_limit_and_a_send_needs_a_key() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let mut text = " مرحبا ሰላም হ্যালো 👋\r\n\0".to_owned();
    text += &" ".repeat(MAX_TEXT_BYTES - text.len());
    far.send_text(conversation_id, &text).unwrap();
    assert_eq!(near.list_history(conversation_id)[0].content, MessageContent::Text(text.clone()));
    assert_eq!(far.send_text(conversation_id, &(text + " ")), Err(ErrorCode::TooLarge));
    assert_eq!(far.send_text(conversation_id, ""), Err(ErrorCode::InvalidRequest));
    let request = Request { idempotency_key: None, ..far.build_send(conversation_id, "hello") };
    let error = cluster.execute_request(&request).unwrap_err();
    assert_eq!(error.field.as_deref(), Some("Idempotency-Key"));
}

#[test]
fn stored_send_has_its_first_result_on_the_next_holder_after_its_sender_is_removed() {
    let cluster = create_cluster();
    let (near, far, _) = create_far_pair(&cluster);
    let conversation_id = near.create_conversation(&[far], Some("title")).unwrap();
    let send = far.build_send(conversation_id, "stored");
    let execute_send = || match cluster.execute_request(&send) {
        Ok(Response::Message(message, _)) => message,
        result => panic!("got {result:?}"),
    };
    let message = execute_send();
    near.execute(ConversationRequest::RemoveMember { conversation_id, account_id: far.id })
        .unwrap();
    for delay_s in [0, 900] {
        cluster.advance_time(Duration::from_secs(delay_s));
        [near, far].iter().for_each(|user| cluster.move_lease(user.key.cell));
        assert_eq!(execute_send(), message);
    }
}

#[test]
fn late_copy_of_a_refused_send_is_not_stored_after_an_unblock() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let send = far.build_send(conversation_id, "refused");
    for is_blocked in [true, false] {
        near.set_blocked(far, is_blocked);
        cluster.move_lease(near.key.cell);
        assert_eq!(cluster.execute_request(&send).unwrap_err().code, ErrorCode::Blocked);
    }
    assert_eq!(far.send_text(conversation_id, "refused").unwrap().sequence, 1);
    cluster.advance_time(Duration::from_secs(601));
    assert_eq!(cluster.execute_request(&send).unwrap_err().code, ErrorCode::Blocked);
}
