//! Copies of refused writes that arrive after the cause of the refusal has ended.

use zimra_protocol::IdempotencyKey;

use zimra_protocol::api::{MessageContent, MessageDetails};

use super::*;

/// Executes `operations` before and after `permit_writes`, and expects the same refusals.
fn check_repeated_refusals(
    user: TestUser,
    operations: Vec<(ConversationRequest, ErrorCode)>,
    permit_writes: impl FnOnce(),
) {
    let requests = Vec::from_iter(operations.iter().map(|it| user.build_request(it.0.clone())));
    let list_codes = || {
        let results = requests.iter().map(|request| user.cluster.execute_request(request));
        Vec::from_iter(results.map(|result| result.err().map(|error| error.code)))
    };
    let expected = Vec::from_iter(operations.iter().map(|&(_, code)| Some(code)));
    assert_eq!(list_codes(), expected);
    permit_writes();
    user.cluster.move_lease(user.key.cell);
    assert_eq!(list_codes(), expected);
    for (operation, _) in operations {
        user.execute(operation).expect("the write succeeds with a new key");
    }
}

#[test]
fn late_copy_of_a_blocked_write_starts_no_conversation_and_adds_no_member() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let blocker = TestUser::sign_up(&cluster, "bashir", DHAKA);
    let conversation_id = user.create_conversation(&[], Some("Private")).unwrap();
    blocker.set_blocked(user, true);
    let build_creation =
        |title| ConversationRequest::CreateConversation { member_ids: vec![blocker.id], title };
    let addition =
        ConversationRequest::AddMember { conversation_id, account_id: blocker.id, role: None };
    let operations = [build_creation(None), build_creation(Some("Group".into())), addition];
    let operations = operations.map(|operation| (operation, ErrorCode::Blocked));
    check_repeated_refusals(user, operations.into(), || blocker.set_blocked(user, false));
}

#[test]
fn late_copy_of_a_refused_write_reaches_no_later_message() {
    let cluster = create_cluster();
    let (_, user, conversation_id) = create_far_pair(&cluster);
    let operations = vec![
        (ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }, ErrorCode::NotFound),
        (ConversationRequest::MarkRead { conversation_id, sequence: 1 }, ErrorCode::InvalidRequest),
    ];
    check_repeated_refusals(user, operations, || {
        user.send_text(conversation_id, "hello").unwrap();
    });
}

#[test]
fn search_for_an_archived_refusal_adds_no_round_trip_to_a_send_or_a_deletion() {
    let cluster = create_cluster();
    let (user, peer, conversation_id) = create_far_pair(&cluster);
    let measure_duration = |key: u64, operation| {
        let idempotency_key = Some(IdempotencyKey::Text(key.to_string().into()));
        let request = Request { idempotency_key, ..user.build_request(operation) };
        let start = cluster.get_time().monotonic;
        cluster.execute_request(&request).unwrap();
        cluster.get_time().monotonic - start
    };
    let build_send = || ConversationRequest::SendMessage {
        conversation_id,
        text: "hello".into(),
        options: None,
    };
    let measure_writes = |sequence| {
        (0..4 * 48).for_each(|_| cluster.advance_time(Duration::from_secs(900)));
        let deletion = ConversationRequest::DeleteMessage { conversation_id, sequence };
        [build_send(), deletion].map(|operation| measure_duration(sequence, operation))
    };
    for key in [10, 11] {
        measure_duration(key, build_send());
    }
    let limits = measure_writes(1).map(|duration| duration + crate::testing::LINK_DELAY);
    user.execute(ConversationRequest::MarkRead { conversation_id, sequence: 9 }).unwrap_err();
    user.set_blocked(peer, true);
    user.execute(build_send()).unwrap_err();
    user.set_blocked(peer, false);
    user.archive_results();
    let durations = measure_writes(2);
    assert_eq!([0, 1].map(|it| durations[it] < limits[it]), [true; 2], "{durations:?}, {limits:?}");
}

#[test]
fn refusal_applies_only_to_the_group_of_its_key() {
    let cluster = create_cluster();
    let (admin, member, _) = create_far_pair(&cluster);
    let group_ids = [&[][..], &[member]].map(|it| admin.create_conversation(it, Some("Group")));
    let idempotency_key = Some(crate::testing::user::generate_key());
    let results = group_ids.map(|group_id| {
        let (conversation_id, account_id) = (group_id.unwrap(), member.id);
        let departure = ConversationRequest::RemoveMember { conversation_id, account_id };
        let idempotency_key = idempotency_key.clone();
        let request = Request { idempotency_key, ..member.build_request(departure) };
        cluster.execute_request(&request).map_err(|error| error.code)
    });
    assert_eq!(results, [Err(ErrorCode::NotFound), Ok(Response::Done)]);
}

#[test]
fn block_stops_messages_in_a_shared_group() {
    let cluster = create_cluster();
    let (blocker, sender, _) = create_far_pair(&cluster);
    let conversation_id = blocker.create_conversation(&[sender], Some("Group")).unwrap();
    blocker.set_blocked(sender, true);
    drop(sender.send_text(conversation_id, "hello"));
    assert_eq!(blocker.list_history(conversation_id), [], "the blocker got the message");
}

#[test]
fn block_of_one_member_silences_no_other() {
    let cluster = create_cluster();
    let (blocker, sender, _) = create_far_pair(&cluster);
    let reader = TestUser::sign_up(&cluster, "chidi", LAGOS);
    let conversation_id = blocker.create_conversation(&[sender, reader], Some("Group")).unwrap();
    blocker.set_blocked(sender, true);
    sender.send_text(conversation_id, "hello").unwrap();
    let [message] = &reader.list_history(conversation_id)[..] else {
        panic!("expected one message")
    };
    assert_eq!(message.content, MessageContent::Text("hello".into()));
    let details = Some(Box::new(MessageDetails { is_withheld: true, ..MessageDetails::default() }));
    let withheld =
        Message { content: MessageContent::Text(String::new()), details, ..message.clone() };
    assert_eq!(blocker.list_history(conversation_id), [withheld]);
}

#[test]
fn block_stops_messages_in_a_group_whose_home_is_a_third_cell() {
    let cluster = create_cluster();
    let (blocker, sender, _) = create_far_pair(&cluster);
    let creator = TestUser::sign_up(&cluster, "chidi", crate::testing::user::LIMA);
    let reader = TestUser::sign_up(&cluster, "dalia", LAGOS);
    let conversation_id = creator.create_conversation(&[blocker, sender, reader], None).unwrap();
    blocker.set_blocked(sender, true);
    let earlier_send = sender.build_send(conversation_id, "hello");
    for member in [creator, reader] {
        sender.send_text(conversation_id, "hello").unwrap();
        cluster.execute_request(&earlier_send).unwrap();
        let account_id = member.id;
        member.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    }
    cluster.execute_request(&earlier_send).unwrap();
    assert_eq!(blocker.send_text(conversation_id, "hello"), Err(ErrorCode::Blocked));
    let send =
        ConversationRequest::SendMessage { conversation_id, text: "hello".into(), options: None };
    check_repeated_refusals(sender, vec![(send, ErrorCode::Blocked)], || {
        blocker.set_blocked(sender, false)
    });
}

#[test]
fn refused_deletion_stays_refused_after_another_key_deletes_the_message() {
    let cluster = create_cluster();
    let (_, user, conversation_id) = create_far_pair(&cluster);
    let deletion = ConversationRequest::DeleteMessage { conversation_id, sequence: 1 };
    check_repeated_refusals(user, vec![(deletion.clone(), ErrorCode::NotFound)], || {
        user.send_text(conversation_id, "hello").unwrap();
        user.execute(deletion).unwrap();
    });
}
