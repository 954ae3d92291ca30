//! Repeats that arrive long after their first copy, or after the state that decided it has changed.

use zimra_protocol::admin::AccountSelector;
use zimra_protocol::api::AccountRequest;
use zimra_social::accounts::WriteFingerprint;
use zimra_social::messaging::{ChangeGroup, CreateGroup, GroupChange};

use super::*;

pub(super) fn set_suspended(user: TestUser, is_suspended: bool) {
    let (service, account) = (user.cluster.get_access_service(), AccountSelector::Id(user.id));
    let suspension = service.suspend_account(account, is_suspended, [is_suspended.into(); 16]);
    user.cluster.block_on(suspension).unwrap();
}

/// Has a send refused by a block that then ends, runs `intervene`, and returns the error of a repeat.
fn repeat_blocked_send(intervene: impl FnOnce(TestUser)) -> Option<ErrorCode> {
    let cluster = create_cluster();
    let [sender, blocker] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let request = sender.build_send(sender.create_conversation(&[blocker], None).unwrap(), "hello");
    blocker.set_blocked(sender, true);
    assert_eq!(cluster.execute_request(&request).unwrap_err().code, ErrorCode::Blocked);
    intervene(blocker);
    blocker.set_blocked(sender, false);
    cluster.execute_request(&request).err().map(|error| error.code)
}

#[test]
fn refusals_of_another_account_evict_no_refusal() {
    let error = repeat_blocked_send(|blocker| {
        let stranger = TestUser::sign_up(blocker.cluster, "chidi", LAGOS);
        let conversation_id = stranger.create_conversation(&[blocker], None).unwrap();
        blocker.set_blocked(stranger, true);
        for _ in 0..1024 {
            stranger.send_text(conversation_id, "hello").unwrap_err();
        }
    });
    assert_eq!(error, Some(ErrorCode::Blocked), "the refused message was stored");
}

#[test]
fn archived_refusal_outlasts_later_ones_and_stops_no_other_send() {
    let cluster = create_cluster();
    let (sender, blocker, conversation_id) = create_far_pair(&cluster);
    let text_key = Some("first".parse().unwrap());
    let requests = [
        sender.build_send(conversation_id, "hello"),
        Request { idempotency_key: text_key, ..sender.build_send(conversation_id, "hello") },
    ];
    let get_error = |request| cluster.execute_request(request).err().map(|error| error.code);
    blocker.set_blocked(sender, true);
    assert_eq!(requests.each_ref().map(get_error), [Some(ErrorCode::Blocked); 2]);
    (0..1024).for_each(|_| _ = sender.send_text(conversation_id, "hello").unwrap_err());
    blocker.set_blocked(sender, false);
    [sender, blocker].iter().for_each(TestUser::archive_results);
    assert_eq!(requests.each_ref().map(get_error), [Some(ErrorCode::Blocked); 2]);
    let other = Request { idempotency_key: Some("second".parse().unwrap()), ..requests[0].clone() };
    assert_eq!([get_error(&other), get_error(&other)], [None; 2]);
    assert_eq!(blocker.list_history(conversation_id).len(), 1);
}

#[test]
fn copy_of_a_refused_send_is_refused_after_a_quarter_of_an_hour() {
    let error = repeat_blocked_send(|blocker| {
        blocker.cluster.advance_time(Duration::from_secs(900));
        blocker.cluster.get_holder(blocker.key.cell).advance_clock(blocker.key.cell);
    });
    assert_eq!(error, Some(ErrorCode::Blocked), "the refused message was stored");
}

#[test]
fn send_that_a_suspension_refused_is_refused_after_the_reinstatement() {
    let cluster = create_cluster();
    let (sender, _, conversation_id) = create_far_pair(&cluster);
    let request = sender.build_send(conversation_id, "hello");
    let errors = [true, false].map(|is_suspended| {
        set_suspended(sender, is_suspended);
        cluster.execute_request(&request).err().map(|error| error.code)
    });
    assert_eq!(errors[0], Some(ErrorCode::Suspended));
    assert_eq!(errors[1], errors[0], "the refused message was stored");
}

#[test]
fn reinstatement_restores_the_first_result_of_every_write() {
    let cluster = create_cluster();
    let (user, peer, direct_id) = create_far_pair(&cluster);
    let conversation_id = user.create_conversation(&[peer], Some("Group")).unwrap();
    let build_writes = || {
        let (member_ids, title) = (vec![peer.id], Some("Other".into()));
        [
            user.build_send(direct_id, "hello"),
            user.build_request(ConversationRequest::CreateConversation { member_ids, title }),
            user.build_request(ConversationRequest::SetTitle {
                conversation_id,
                title: "New".into(),
            }),
            user.build_request(PostRequest::CreatePost {
                text: "hello".into(),
                reply_to: None,
                attachments: Vec::new(),
            }),
            user.build_request(PostRequest::SetFollowing {
                account_id: peer.id,
                is_following: true,
            }),
            user.build_request(PostRequest::SetBlocked { account_id: peer.id, is_blocked: false }),
            user.build_request(AccountRequest::UpdateProfile { display_name: None, bio: None }),
        ]
    };
    let list_errors = |requests: &[Request; 7]| {
        requests.each_ref().map(|it| cluster.execute_request(it).err().map(|error| error.code))
    };
    let (accepted, refused, refusals) =
        (build_writes(), build_writes(), [Some(ErrorCode::Suspended); 7]);
    assert_eq!(list_errors(&accepted), [None; 7]);
    set_suspended(user, true);
    assert_eq!([&accepted, &refused].map(list_errors), [refusals; 2]);
    let get_field = || cluster.execute_request(&refused[0]).unwrap_err().field;
    assert_eq!(get_field(), None);
    set_suspended(user, false);
    assert_eq!(get_field().as_deref(), Some("Idempotency-Key"));
    for _ in 0..2 {
        assert_eq!([&accepted, &refused].map(list_errors), [[None; 7], refusals]);
        user.archive_results();
    }
    assert_eq!(peer.list_history(direct_id).len(), 1);
    assert_eq!(list_errors(&build_writes()), [None; 7]);
}

#[test]
fn title_that_was_stored_without_validation_can_be_repeated() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (holder, now) = (cluster.get_holder(user.key.cell), cluster.get_time().wall);
    let (members, title) = (Vec::new(), String::from("One\ttab"));
    let creation = ConversationRequest::CreateConversation {
        member_ids: Vec::new(),
        title: Some(title.clone()),
    };
    let request = user.build_request(creation);
    let key = request.idempotency_key.as_ref().unwrap();
    let write = WriteFingerprint::new(key, &(), &(&members, &title));
    let command = CreateGroup { index: user.key.index, members, title, write, now };
    let conversation = cluster.block_on(holder.propose_command(user.key.cell, command)).unwrap();
    assert_eq!(cluster.execute_request(&request).err(), None);

    let change = GroupChange::SetTitle("Two\t\ttabs".into());
    let write = Some(WriteFingerprint::new(key, &user.key, &change));
    let command =
        ChangeGroup { conversation, actor: user.key, change, is_blocked: false, write, now };
    cluster.block_on(holder.propose_command(user.key.cell, command)).unwrap();
    let conversation_id = holder.shared.cipher.encrypt_conversation(conversation);
    let errors = ["Two\t\ttabs", "Other\ttab"].map(|title| {
        let operation =
            ConversationRequest::SetTitle { conversation_id, title: title.into() }.into();
        cluster.execute_request(&Request { operation, ..request.clone() }).err().map(|it| it.code)
    });
    assert_eq!(errors, [None, Some(ErrorCode::InvalidRequest)]);
}

#[test]
fn late_copy_of_an_addition_undoes_no_removal_after_many_changes() {
    let cluster = create_cluster();
    let [admin, member] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let (conversation_id, account_id) =
        (admin.create_conversation(&[], Some("Group")).unwrap(), member.id);
    let addition = ConversationRequest::AddMember { conversation_id, account_id, role: None };
    let addition = admin.build_request(addition);
    cluster.execute_request(&addition).unwrap();
    admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    for title in (0..1024).map(|number| format!("Title {number}")) {
        admin.execute(ConversationRequest::SetTitle { conversation_id, title }).unwrap();
    }
    admin.archive_results();
    assert_eq!(cluster.execute_request(&addition), Ok(Response::Done));
    let members = admin.get_conversation(conversation_id).unwrap().members.unwrap();
    assert_eq!(members.len(), 1, "the copy added the removed member again");
}

#[test]
fn late_copy_of_an_unblock_undoes_no_block_after_many_writes() {
    let cluster = create_cluster();
    let [blocker, sender] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let conversation_id = sender.create_conversation(&[blocker], None).unwrap();
    let unblock =
        blocker.build_request(PostRequest::SetBlocked { account_id: sender.id, is_blocked: false });
    cluster.execute_request(&unblock).unwrap();
    (0..16_384).for_each(|_| blocker.set_blocked(sender, true));
    drop(cluster.execute_request(&unblock));
    let error = sender.send_text(conversation_id, "hello").err();
    assert_eq!(error, Some(ErrorCode::Blocked), "the copy lifted the later block");
}

#[test]
fn accepted_change_is_recognized_after_a_suspension_and_many_writes() {
    let cluster = create_cluster();
    let [user, peer] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let follow =
        user.build_request(PostRequest::SetFollowing { account_id: peer.id, is_following: true });
    cluster.execute_request(&follow).unwrap();
    (0..16_384).for_each(|_| user.set_blocked(peer, false));
    let errors = [true, false].map(|is_suspended| {
        set_suspended(user, is_suspended);
        cluster.execute_request(&follow).err().map(|error| error.code)
    });
    assert_eq!(errors, [Some(ErrorCode::Suspended), None]);
}

#[test]
fn refused_direct_conversation_is_refused_after_the_peer_has_opened_it() {
    let cluster = create_cluster();
    let [user, peer] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let (member_ids, title) = (vec![peer.id], None);
    let request = user.build_request(ConversationRequest::CreateConversation { member_ids, title });
    let get_error = || cluster.execute_request(&request).err().map(|error| error.code);
    peer.set_blocked(user, true);
    assert_eq!(get_error(), Some(ErrorCode::Blocked));
    peer.set_blocked(user, false);
    let conversation_id = peer.create_conversation(&[user], None).unwrap();
    peer.send_text(conversation_id, "hello").unwrap();
    assert_eq!(get_error(), Some(ErrorCode::Blocked), "the repeat has another result");
}

#[test]
fn search_for_a_refusal_does_not_delay_the_read_of_an_open_direct_conversation() {
    let cluster = create_cluster();
    let (user, peer, conversation_id) = create_far_pair(&cluster);
    user.execute(ConversationRequest::MarkRead { conversation_id, sequence: 1 }).unwrap_err();
    user.archive_results();
    let measure_duration = |key| {
        let (member_ids, title) = (vec![peer.id], None);
        user.measure_write(key, ConversationRequest::CreateConversation { member_ids, title })
    };
    let [fresh_duration, text_duration] = [None, Some("text")].map(measure_duration);
    let round_trip = 2 * crate::testing::LINK_DELAY;
    assert!(text_duration < fresh_duration + round_trip, "{text_duration:?}, {fresh_duration:?}");
}

#[test]
fn concurrent_copies_of_a_group_creation_take_one_token_of_the_rate_limit() {
    let cluster =
        TestCluster::with_config(|config| config.limits.account_new_conversations.burst = 1);
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (member_ids, title) = (Vec::new(), Some("Group".into()));
    let request = user.build_request(ConversationRequest::CreateConversation { member_ids, title });
    let copies = futures::future::join_all([(); 2].map(|()| cluster.send_request(&request)));
    let results = cluster.block_on(copies);
    assert!(results[0].is_ok());
    assert_eq!(results[1], results[0], "a copy of the stored creation was refused");
}

#[test]
#[should_panic(expected = "the repeat of the applied write was refused")]
fn write_without_a_stored_success_is_recognized_after_a_suspension() {
    let cluster = create_cluster();
    let [user, peer] = ["amara", "bola"].map(|handle| TestUser::sign_up(&cluster, handle, LAGOS));
    // Version 0.4.0 stored nothing of the key of an accepted `OpenDirect`.
    let (cell, index, now) = (user.key.cell, user.key.index, cluster.get_time().wall);
    let command = zimra_social::messaging::OpenDirect { index, peer: peer.key, now };
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, command)).unwrap();
    let (member_ids, title) = (vec![peer.id], None);
    let repeat = user.build_request(ConversationRequest::CreateConversation { member_ids, title });
    let [_, result] = [true, false].map(|is_suspended| {
        set_suspended(user, is_suspended);
        cluster.execute_request(&repeat)
    });
    assert!(result.is_ok(), "the repeat of the applied write was refused");
}
