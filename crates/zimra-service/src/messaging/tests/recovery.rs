//! Accounts and conversations after a forced recovery that lost acknowledged writes.

use zimra_protocol::IdempotencyKey;
use zimra_protocol::api::{AccountRequest, ConversationKind, MessageContent};

use super::*;
use crate::testing::user::{PASSWORD, build_sign_in, build_sign_up};

const ARCHIVING_TIME: Duration = Duration::from_secs(1800);

#[test]
fn new_account_inherits_nothing_from_a_lost_one() {
    let cluster = create_cluster();
    let survivor = TestUser::sign_up(&cluster, "amara", LAGOS);
    let friend = TestUser::sign_up(&cluster, "bashir", DHAKA);
    for round in 0..2 {
        let recover_cell = cluster.prepare_forced_recovery(survivor.key.cell);
        let handle = &format!("lost{round}");
        let lost = TestUser::sign_up(&cluster, handle, LAGOS);
        let group_id = friend.create_conversation(&[lost], Some("Private")).unwrap();
        friend.send_text(group_id, "secret").unwrap();
        recover_cell();

        let newcomer = TestUser::sign_up(&cluster, &format!("newcomer{round}"), LAGOS);
        friend.send_text(group_id, "another secret").unwrap();
        let direct_id = friend.create_conversation(&[newcomer], None).unwrap();
        cluster.advance_time(DELIVERY_TIME);
        cluster.move_lease(newcomer.key.cell);
        assert_ne!(newcomer.id, lost.id);
        assert_eq!(newcomer.get_conversation(group_id), Err(ErrorCode::NotFound));
        let rows = newcomer.list_conversations(SyncPosition::Newest, 20).items;
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row.conversation_id)), [direct_id]);
        assert_eq!(newcomer.send_text(direct_id, "hello").unwrap().sequence, 1);
        assert_eq!(lost.execute(AccountRequest::ListSessions), Err(ErrorCode::Unauthenticated));
        let requests = [build_sign_in(handle, PASSWORD), build_sign_up(handle, PASSWORD, LAGOS)];
        assert_eq!(
            requests.map(|request| TestUser::open_session(&cluster, &request).err()),
            [Some(ErrorCode::InvalidCredentials), Some(ErrorCode::HandleTaken)]
        );
    }
    assert_eq!(cluster.get_state(survivor.key.cell).get_account_count(), 3);
}

#[test]
fn new_session_and_group_get_new_ids() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (member_ids, title) = (Vec::new(), Some("Group".into()));
    let creation =
        user.build_request(ConversationRequest::CreateConversation { member_ids, title });
    let create_ids = || {
        let device = TestUser::open_session(&cluster, &build_sign_in("amara", PASSWORD)).unwrap();
        let group = to_conversation(cluster.execute_request(&creation).unwrap());
        (device.token.session_id, group.conversation_id)
    };
    let recover_cell = cluster.prepare_forced_recovery(user.key.cell);
    let (lost_session_id, lost_group_id) = create_ids();
    recover_cell();
    let (session_id, group_id) = create_ids();
    assert!(session_id != lost_session_id && group_id != lost_group_id);
    cluster.prepare_forced_recovery(user.key.cell)();
    assert_eq!(create_ids().1, group_id, "a retry finds a group that survived");
}

#[test]
fn list_and_stream_pass_over_a_lost_account_and_group() {
    let cluster = create_cluster();
    let survivor = TestUser::sign_up(&cluster, "amara", LAGOS);
    let reader = TestUser::sign_up(&cluster, "bashir", DHAKA);
    let cursor = reader.list_conversations(SyncPosition::Newest, 20).since_cursor;
    let recover_cell = cluster.prepare_forced_recovery(survivor.key.cell);
    let lost = TestUser::sign_up(&cluster, "lost", LAGOS);
    lost.create_conversation(&[reader], None).unwrap();
    let lost_group_id = survivor.create_conversation(&[reader], Some("Lost")).unwrap();
    survivor.send_text(lost_group_id, "lost").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let group_id = reader.create_conversation(&[lost], Some("Kept")).unwrap();
    let message = reader.send_text(group_id, "kept").unwrap();
    recover_cell();
    cluster.move_lease(reader.key.cell);

    cluster.advance_time(DELIVERY_TIME);
    let rows = reader.list_conversations(SyncPosition::Newest, 20).items;
    let [_, direct] = &rows[..] else {
        panic!("expected a group and a direct conversation, got {rows:?}");
    };
    assert_eq!(reader.get_conversation(lost_group_id), Err(ErrorCode::NotFound));
    let kind = reader.get_conversation(direct.conversation_id).unwrap().kind;
    let ConversationKind::Direct { peer } = kind else { panic!("expected a peer, got {kind:?}") };
    assert_eq!((peer.account_id, peer.handle.as_str()), (lost.id, ""));
    assert_eq!(reader.get_conversation(group_id).unwrap().members.unwrap().len(), 2);
    let mut stream = reader.subscribe(Some(cursor));
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(
        (select_messages(&stream.take_events()), stream.take_error()),
        (vec![message], None)
    );
}

#[test]
fn new_message_is_numbered_and_delivered_above_the_lost_ones() {
    for surviving_count in [0, 2] {
        let cluster = create_cluster();
        let (near, far, conversation_id) = create_far_pair(&cluster);
        let send_text = |user: TestUser| user.send_text(conversation_id, "hello").unwrap().sequence;
        let mut expected = Vec::from_iter((0..surviving_count).map(|_| send_text(near)));
        let recover_cell = cluster.prepare_forced_recovery(near.key.cell);
        let lost_sequence = [near, far].map(send_text)[1];
        let lost_cursor = near.list_conversations(SyncPosition::Newest, 20).since_cursor;
        cluster.advance_time(ARCHIVING_TIME);
        let stream = far.subscribe(None);
        recover_cell();

        let sequences = [far, near, near].map(send_text);
        assert!(sequences[0] > lost_sequence);
        cluster.advance_time(DELIVERY_TIME);
        assert_eq!(list_sequences(&select_messages(&stream.take_events())), sequences);
        assert_eq!(far.get_conversation(conversation_id).unwrap().unread_count, 2);
        assert_eq!(near.subscribe(Some(lost_cursor)).take_error(), Some(ErrorCode::CursorExpired));
        expected.extend(sequences);
        for _ in ["in the cell", "in the archive"] {
            assert_eq!(list_sequences(&far.list_history(conversation_id)), expected);
            let sequence = lost_sequence;
            let deletion = ConversationRequest::DeleteMessage { conversation_id, sequence };
            assert_eq!(far.execute(deletion), Err(ErrorCode::NotFound));
            cluster.move_lease(near.key.cell);
            cluster.advance_time(ARCHIVING_TIME);
        }
        let stream = ConversationKey::from_pair(near.key, far.key).into();
        let streams = &cluster.get_state(near.key.cell).streams;
        assert_eq!(streams.get_archived_sequence(stream), sequences[2]);
    }
}

#[test]
fn conversation_of_any_lost_account_reuses_no_sequence_number() {
    let cluster = create_cluster();
    let (near, far, _) = create_far_pair(&cluster);
    let recover_cell = cluster.prepare_forced_recovery(near.key.cell);
    let users = ([LAGOS, DHAKA].into_iter().cycle().zip(0..16))
        .map(|(home, number)| TestUser::sign_up(&cluster, &format!("lost{number}"), home));
    let is_lost = |user: &TestUser| {
        ConversationKey::from_pair(user.key, far.key).get_home_cell() == near.key.cell
    };
    let ids = users.filter(is_lost).map(|user| far.create_conversation(&[user], None).unwrap());
    let ids = Vec::from_iter(ids);
    assert!(ids.len() > 1);
    ids.iter().for_each(|&id| drop(far.send_text(id, "lost").unwrap()));
    recover_cell();
    for id in ids {
        assert_eq!(far.send_text(id, "hello").unwrap().sequence, 1_000_000_001);
    }
}

#[test]
fn retry_of_a_lost_message_that_was_archived_is_stored_again() {
    let cluster = create_cluster();
    let (near, _, conversation_id) = create_far_pair(&cluster);
    // The lost message is timely for the key index, and its retry is not.
    let time_bits = u128::from((cluster.get_time().wall + ARCHIVING_TIME).0 / 1000) << 80;
    let [lost, surviving] = [1, 2].map(|number| Request {
        idempotency_key: Some(IdempotencyKey::TimeOrdered((time_bits | number).to_be_bytes())),
        ..near.build_send(conversation_id, "hello")
    });
    let send_and_archive = |request| {
        let message = to_message(cluster.execute_request(request).unwrap());
        cluster.advance_time(ARCHIVING_TIME);
        message
    };
    let first = send_and_archive(&surviving);
    let recover_cell = cluster.prepare_forced_recovery(near.key.cell);
    send_and_archive(&lost);
    recover_cell();
    let second = send_and_archive(&lost);
    assert_eq!(send_and_archive(&lost), second);
    assert_eq!(near.list_history(conversation_id), [first, second]);
}

#[test]
fn new_deletion_changes_a_list_that_counted_a_lost_one() {
    let cluster = create_cluster();
    let (near, far, conversation_id) = create_far_pair(&cluster);
    let delete_message = |sequence| {
        near.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
        cluster.advance_time(DELIVERY_TIME);
    };
    (0..2).for_each(|_| drop(near.send_text(conversation_id, "hello").unwrap()));
    let recover_cell = cluster.prepare_forced_recovery(near.key.cell);
    delete_message(1);
    recover_cell();
    let cursor = far.list_conversations(SyncPosition::Newest, 20).since_cursor;
    delete_message(2);
    let row = far.list_conversations(SyncPosition::Since(cursor), 20).items.pop();
    assert_eq!(row.unwrap().last_message.unwrap().content, MessageContent::Deleted);
}

#[test]
fn retry_of_a_lost_message_whose_chunk_was_replaced_is_stored_again() {
    let cluster = create_cluster();
    let (near, _, conversation_id) = create_far_pair(&cluster);
    near.send_text(conversation_id, "kept").unwrap();
    let recover_cell = cluster.prepare_forced_recovery(near.key.cell);
    let request = near.build_send(conversation_id, "lost");
    cluster.execute_request(&request).unwrap();
    cluster.advance_time(ARCHIVING_TIME);
    recover_cell();
    let sequence = near.send_text(conversation_id, "new").unwrap().sequence;
    cluster.advance_time(ARCHIVING_TIME);
    assert_eq!(to_message(cluster.execute_request(&request).unwrap()).sequence, sequence + 1);
}

#[test]
fn list_of_another_cell_omits_a_lost_group_that_was_not_opened() {
    let cluster = create_cluster();
    let survivor = TestUser::sign_up(&cluster, "amara", LAGOS);
    let reader = TestUser::sign_up(&cluster, "bashir", DHAKA);
    let recover_cell = cluster.prepare_forced_recovery(survivor.key.cell);
    survivor.create_conversation(&[reader], Some("Lost")).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    recover_cell();
    cluster.advance_time(60 * DELIVERY_TIME);
    let rows = reader.list_conversations(SyncPosition::Newest, 20).items;
    assert_eq!(rows, [], "the list has a lost group");
}

#[test]
fn recovered_cell_lists_the_conversations_that_other_cells_had_delivered() {
    let cluster = create_cluster();
    let reader = TestUser::sign_up(&cluster, "amara", LAGOS);
    let admin = TestUser::sign_up(&cluster, "bashir", DHAKA);
    let recover_cell = cluster.prepare_forced_recovery(reader.key.cell);
    admin.send_text(admin.create_conversation(&[reader], Some("Kept")).unwrap(), "kept").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    recover_cell();
    cluster.advance_time(60 * DELIVERY_TIME);
    let rows = reader.list_conversations(SyncPosition::Newest, 20).items;
    assert_eq!(rows.len(), 1, "the list lacks a group of a healthy cell");
}

#[test]
fn recovered_cell_counts_only_the_live_messages_of_others_as_unread() {
    for is_removed in [false, true] {
        let cluster = create_cluster();
        let (admin, reader, conversation_id) = create_far_group(&cluster);
        let recover_cell = cluster.prepare_forced_recovery(reader.key.cell);
        for sender in [reader, admin, admin] {
            sender.send_text(conversation_id, "hello").unwrap();
        }
        admin.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 2 }).unwrap();
        admin
            .execute(ConversationRequest::SetTitle { conversation_id, title: "New".into() })
            .unwrap();
        admin.send_text(conversation_id, "hello").unwrap();
        if is_removed {
            let account_id = reader.id;
            admin
                .execute(ConversationRequest::RemoveMember { conversation_id, account_id })
                .unwrap();
        }
        cluster.advance_time(60 * DELIVERY_TIME);
        recover_cell();
        cluster.advance_time(60 * DELIVERY_TIME);
        assert_eq!(reader.list_conversations(SyncPosition::Newest, 1).items[0].unread_count, 2);
    }
}

#[test]
fn list_of_another_cell_reflects_lost_messages_and_lost_deletions() {
    let cluster = create_cluster();
    let (admin, reader, conversation_id) = create_far_group(&cluster);
    let kept = [(); 2].map(|()| admin.send_text(conversation_id, "kept").unwrap());
    let recover_cell = cluster.prepare_forced_recovery(admin.key.cell);
    admin.execute(ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }).unwrap();
    for _ in 0..4 {
        admin.send_text(conversation_id, "lost").unwrap();
        cluster.advance_time(DELIVERY_TIME);
    }
    let cursor = reader.list_conversations(SyncPosition::Newest, 1).since_cursor;
    recover_cell();
    cluster.advance_time(60 * DELIVERY_TIME);
    for position in [SyncPosition::Newest, SyncPosition::Since(cursor)] {
        let row = reader.list_conversations(position, 1).items.remove(0);
        assert_eq!((&row.last_message.unwrap().content, row.unread_count), (&kept[1].content, 2));
    }
}

#[test]
fn recovery_from_a_replica_that_lacks_the_previous_recovery_issues_no_id_again() {
    let cluster = create_cluster();
    let cell = TestUser::sign_up(&cluster, "amara", LAGOS).key.cell;
    let recoveries = ["first", "second"].map(|it| (it, cluster.prepare_forced_recovery(cell)));
    let [first_id, second_id] = recoveries.map(|(handle, recover_cell)| {
        recover_cell();
        TestUser::sign_up(&cluster, handle, LAGOS).id
    });
    assert_ne!(first_id, second_id, "two accounts have the same id");
}

#[test]
fn member_whose_addition_was_lost_has_no_unread_messages_from_before_the_next() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "amara", LAGOS);
    let newcomer = TestUser::sign_up(&cluster, "bashir", DHAKA);
    let group_id = admin.create_conversation(&[], Some("Group")).unwrap();
    let addition = ConversationRequest::AddMember {
        conversation_id: group_id,
        account_id: newcomer.id,
        role: None,
    };
    let recover_cell = cluster.prepare_forced_recovery(admin.key.cell);
    admin.execute(addition.clone()).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    recover_cell();
    cluster.advance_time(DELIVERY_TIME);
    admin.send_text(group_id, "before").unwrap();
    admin.execute(addition.clone()).unwrap();
    admin.send_text(group_id, "after").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(newcomer.get_conversation(group_id).unwrap().unread_count, 1);
}

#[test]
fn stream_reports_a_join_after_a_recovery_only_for_a_member_that_had_left() {
    for has_left in [false, true] {
        let cluster = create_cluster();
        let (near, far, _) = create_far_pair(&cluster);
        let conversation_id = near.create_conversation(&[far], Some("Group")).unwrap();
        near.send_text(conversation_id, "before").unwrap();
        if has_left {
            let request = ConversationRequest::RemoveMember { conversation_id, account_id: far.id };
            near.execute(request).unwrap();
        }
        cluster.advance_time(DELIVERY_TIME);
        cluster.prepare_forced_recovery(near.key.cell)();
        cluster.advance_time(DELIVERY_TIME);
        let stream = far.subscribe(None);
        if has_left {
            let request =
                ConversationRequest::AddMember { conversation_id, account_id: far.id, role: None };
            near.execute(request).unwrap();
        }
        near.send_text(conversation_id, "after").unwrap();
        cluster.advance_time(DELIVERY_TIME);
        let join = EventBody::Conversation { conversation_id, deleted_sequence: None };
        let join_count = stream.take_events().iter().filter(|it| it.body == join).count();
        assert_eq!(join_count, usize::from(has_left));
    }
}

#[test]
fn list_cursor_expires_in_a_recovery_of_its_cell() {
    let cluster = create_cluster();
    let (near, _, id) = create_far_pair(&cluster);
    let recover_cell = cluster.prepare_forced_recovery(near.key.cell);
    near.send_text(id, "lost").unwrap();
    let get_cursor = || near.list_conversations(SyncPosition::Newest, 20).since_cursor;
    let lost_cursor = get_cursor();
    recover_cell();
    let results = [lost_cursor, get_cursor()].map(|cursor| {
        let position = SyncPosition::Since(cursor);
        near.execute(ConversationRequest::ListConversations {
            position,
            limit: 20,
            allow_unresolved: false,
        })
        .map(drop)
    });
    assert_eq!(results, [Err(ErrorCode::CursorExpired), Ok(())]);
}
