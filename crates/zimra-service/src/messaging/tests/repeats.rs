//! Repeats that arrive long after their first copy, or after the state that decided it has changed.

use zimra_protocol::admin::AccountSelector;

use super::*;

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
#[should_panic(expected = "the refused message was stored")]
fn copy_of_a_refused_send_is_refused_after_a_quarter_of_an_hour() {
    let error = repeat_blocked_send(|blocker| {
        blocker.cluster.advance_time(Duration::from_secs(900));
        blocker.cluster.get_holder(blocker.key.cell).advance_clock(blocker.key.cell);
    });
    assert_eq!(error, Some(ErrorCode::Blocked), "the refused message was stored");
}

#[test]
#[should_panic(expected = "the refused message was stored")]
fn send_that_a_suspension_refused_is_refused_after_the_reinstatement() {
    let cluster = create_cluster();
    let (sender, _, conversation_id) = create_far_pair(&cluster);
    let (request, service) =
        (sender.build_send(conversation_id, "hello"), cluster.get_access_service());
    let errors = [true, false].map(|is_suspended| {
        let (account, key) = (AccountSelector::Id(sender.id), [is_suspended.into(); 16]);
        cluster.block_on(service.suspend_account(account, is_suspended, key)).unwrap();
        cluster.execute_request(&request).err().map(|error| error.code)
    });
    assert_eq!(errors[0], Some(ErrorCode::Suspended));
    assert_eq!(errors[1], errors[0], "the refused message was stored");
}

#[test]
#[should_panic(expected = "the copy added the removed member again")]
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
    drop(cluster.execute_request(&addition));
    let members = admin.get_conversation(conversation_id).unwrap().members.unwrap();
    assert_eq!(members.len(), 1, "the copy added the removed member again");
}

#[test]
#[should_panic(expected = "the copy lifted the later block")]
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
#[should_panic(expected = "the repeat has another result")]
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
#[should_panic(expected = "a copy of the stored creation was refused")]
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
