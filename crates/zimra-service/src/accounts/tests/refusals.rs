//! A refused request has stored nothing and never will, and a wrong password never succeeds.

use futures::future::join;
use zimra_protocol::IdempotencyKey;
use zimra_protocol::api::{ConversationRequest, Operation, PostRequest};
use zimra_social::streams::{ResultKind, ResultQuery, StreamKey};

use super::*;

fn build_deletion(password: &str) -> AccountRequest {
    AccountRequest::DeleteAccount { password: Password(password.into()) }
}

#[test]
fn profile_update_that_races_with_a_suspension_is_not_both_stored_and_refused() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (update, holder) =
        (user.build_request(build_rename("New")), cluster.get_holder(user.key.cell));
    let suspension = holder.suspend_account(AccountSelector::Id(user.id), true, [1; 16]);
    let (result, suspension) = cluster.block_on(join(cluster.send_request(&update), suspension));
    suspension.unwrap();
    cluster.block_on(holder.suspend_account(AccountSelector::Id(user.id), false, [2; 16])).unwrap();
    assert_eq!(get_profile(&user).unwrap().account.display_name, "New");
    let code = result.err().map(|error| error.code);
    assert!(matches!(code, None | Some(ErrorCode::OutcomeUnknown)), "the reply is {code:?}");
}

#[test]
fn late_copy_of_a_refused_deletion_deletes_nothing() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let deletion = user.build_request(build_deletion("second password"));
    assert_eq!(cluster.execute_request(&deletion).unwrap_err().code, ErrorCode::InvalidCredentials);
    user.execute(build_password_change(PASSWORD, "second password")).unwrap();
    drop(cluster.execute_request(&deletion));
    assert!(get_profile(&user).is_ok(), "the copy deleted the account");
}

#[test]
fn late_copy_of_a_refused_password_change_changes_nothing() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let change = user.build_request(build_password_change("second password", "third password"));
    assert_eq!(cluster.execute_request(&change).unwrap_err().code, ErrorCode::InvalidCredentials);
    user.execute(build_password_change(PASSWORD, "second password")).unwrap();
    drop(cluster.execute_request(&change));
    assert!(sign_in(&cluster, "second password").is_ok(), "the copy changed the password");
}

#[test]
fn late_copy_of_a_refused_sign_in_opens_no_session() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let request = build_keyed_sign_in("second password");
    assert_eq!(cluster.execute_request(&request).unwrap_err().code, ErrorCode::InvalidCredentials);
    user.execute(build_password_change(PASSWORD, "second password")).unwrap();
    drop(cluster.execute_request(&request));
    assert_eq!(list_sessions(&user).len(), 1, "the copy opened a session");
}

/// Returns a UUIDv7 whose time is `offset` ahead of the cluster's.
fn build_key(cluster: &TestCluster, offset: Duration) -> IdempotencyKey {
    let time_ms = u128::from((cluster.get_time().wall + offset).0 / 1000);
    IdempotencyKey::TimeOrdered((time_ms << 80).to_be_bytes())
}

#[test]
fn wrong_password_with_a_future_key_makes_no_write_of_the_owner_search_the_archive() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let idempotency_key = Some(build_key(&cluster, Duration::from_secs(1 << 30)));
    let guess = Request { idempotency_key, ..build_sign_in("amara", "second password") };
    assert_eq!(cluster.execute_request(&guess).unwrap_err().code, ErrorCode::InvalidCredentials);
    user.archive_results();
    let (location, key) = ((user.key, ResultKind::Changes), build_key(&cluster, Duration::ZERO));
    let query = ResultQuery::new(location, user.key, &key, &key, Timestamp(0));
    let (stream, probe) = (query.get_stream(), query.build_probe());
    assert!(!cluster.get_state(user.key.cell).streams.may_have_archived_key(stream, &probe));

    user.execute(build_password_change(PASSWORD, "second password")).unwrap();
    assert!(cluster.execute_request(&guess).is_err(), "the copy opened a session");
}

fn disconnect_archive(cluster: &TestCluster, user: TestUser) {
    (0..1584).for_each(|index| cluster.set_reachable(zimra_protocol::SatelliteId(index), false));
    cluster.set_reachable(cluster.get_access_service().address.satellite, true);
    user.set_cell_reachable(true);
}

#[test]
fn refused_send_with_a_future_key_makes_no_post_need_the_archive() {
    let cluster = TestCluster::new();
    let [user, peer] = ["amara", "bola"].map(|handle| TestUser::sign_up(&cluster, handle, LAGOS));
    let conversation_id = user.create_conversation(&[peer], None).unwrap();
    peer.execute(PostRequest::SetBlocked { account_id: user.id, is_blocked: true }).unwrap();
    let execute_write = |operation: Operation, offset| {
        let idempotency_key = Some(build_key(&cluster, offset));
        let request = Request { idempotency_key, ..user.build_request(operation) };
        cluster.execute_request(&request).err().map(|error| error.code)
    };
    let send =
        ConversationRequest::SendMessage { conversation_id, text: "refused".into(), options: None };
    assert_eq!(execute_write(send.into(), Duration::from_secs(1 << 30)), Some(ErrorCode::Blocked));
    user.archive_results();
    disconnect_archive(&cluster, user);
    let post =
        PostRequest::CreatePost { text: "text".into(), reply_to: None, attachments: Vec::new() };
    assert_eq!(execute_write(post.into(), Duration::ZERO), None);
}

#[test]
fn applied_deletion_that_was_repeated_during_a_suspension_succeeds_after_it() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let Ok(Response::Post(post, _)) = user.execute(PostRequest::CreatePost {
        text: "text".into(),
        reply_to: None,
        attachments: Vec::new(),
    }) else {
        panic!("the post was not created")
    };
    let deletion =
        user.build_request(PostRequest::DeletePost { post_id: post.decode().unwrap().post_id });
    cluster.execute_request(&deletion).unwrap();
    let errors = [true, false].map(|is_suspended| {
        let (service, key) = (cluster.get_access_service(), [is_suspended.into(); 16]);
        cluster
            .block_on(service.suspend_account(AccountSelector::Id(user.id), is_suspended, key))
            .unwrap();
        cluster.execute_request(&deletion).err().map(|error| error.code)
    });
    assert_eq!(errors[0], Some(ErrorCode::Suspended));
    assert_eq!(errors[1], None, "the repeat of the applied deletion was refused");
}

#[test]
fn reinstatement_distinguishes_applied_and_refused_writes_with_equal_effects() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let peer = TestUser::sign_up(&cluster, "bola", DHAKA);
    let conversation_id = peer.create_conversation(&[user], Some("Group")).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    let send =
        ConversationRequest::SendMessage { conversation_id, text: "text".into(), options: None };
    let creation =
        PostRequest::CreatePost { text: "text".into(), reply_to: None, attachments: Vec::new() };
    let (Ok(Response::Message(message, _)), Ok(Response::Post(post, _))) =
        (user.execute(send), user.execute(creation))
    else {
        panic!("the message or the post was not created")
    };
    let (sequence, post_id) = (message.sequence, post.decode().unwrap().post_id);
    let session_id = sign_in(&cluster, PASSWORD).unwrap().token.session_id;
    let read = ConversationRequest::MarkRead { conversation_id, sequence };
    let operations: [Operation; 5] = [
        PostRequest::DeletePost { post_id }.into(),
        ConversationRequest::DeleteMessage { conversation_id, sequence }.into(),
        AccountRequest::RevokeSession { session_id }.into(),
        ConversationRequest::CreateConversation { member_ids: vec![peer.id], title: None }.into(),
        read.clone().into(),
    ];
    let [applied, without_effect, refused] =
        [(); 3].map(|()| operations.clone().map(|operation| user.build_request(operation)));
    let list_errors = |requests: &[Request; 5]| {
        requests.each_ref().map(|it| cluster.execute_request(it).err().map(|error| error.code))
    };
    let set_suspended = |is_suspended: bool| {
        let (service, key) = (cluster.get_access_service(), [is_suspended.into(); 16]);
        cluster.block_on(service.suspend_account(AccountSelector::Id(user.id), is_suspended, key))
    };
    let (successes, refusals) = ([None; 5], [Some(ErrorCode::Suspended); 5]);
    assert_eq!([&applied, &without_effect].map(list_errors), [successes; 2]);
    let all_requests = [&applied, &without_effect, &refused];
    set_suspended(true).unwrap();
    assert_eq!(all_requests.map(list_errors), [refusals; 3]);
    set_suspended(false).unwrap();
    for _ in 0..2 {
        assert_eq!(all_requests.map(list_errors), [successes, successes, refusals]);
        (0..8).for_each(|_| assert_eq!(user.execute(read.clone()), Ok(Response::Done)));
        [user, peer].iter().for_each(TestUser::archive_results);
    }
}

#[test]
fn deletion_and_revocation_with_text_keys_need_no_archive() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let build_requests = |key: &str| {
        let creation = PostRequest::CreatePost {
            text: "text".into(),
            reply_to: None,
            attachments: Vec::new(),
        };
        let Ok(Response::Post(post, _)) = user.execute(creation) else { panic!("expected a post") };
        let session_id = sign_in(&cluster, PASSWORD).unwrap().token.session_id;
        [
            user.build_request(PostRequest::DeletePost { post_id: post.decode().unwrap().post_id }),
            user.build_request(AccountRequest::RevokeSession { session_id }),
        ]
        .map(|it| Request { idempotency_key: Some(IdempotencyKey::Text(key.into())), ..it })
    };
    assert_eq!(execute_concurrently(&cluster, &build_requests("first")), [None; 2]);
    user.archive_results();
    let requests = build_requests("second");
    disconnect_archive(&cluster, user);
    assert_eq!(execute_concurrently(&cluster, &requests), [None; 2]);
}

#[test]
fn copies_of_a_wrong_password_store_one_result() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let stream = StreamKey::Results(user.key, ResultKind::Changes);
    let count_results = || cluster.get_state(user.key.cell).streams.get_last_sequence(stream);
    let previous_count = count_results();
    execute_concurrently(&cluster, &vec![build_keyed_sign_in("wrong one"); 20]);
    assert_eq!(count_results(), previous_count + 1);
}

#[test]
fn wrong_password_is_refused_while_another_session_deletes_the_account() {
    let cluster = TestCluster::new();
    let phone = TestUser::sign_up(&cluster, "amara", LAGOS);
    let laptop = sign_in(&cluster, PASSWORD).unwrap();
    let requests = [(phone, PASSWORD), (laptop, "wrong one")]
        .map(|(device, password)| device.build_request(build_deletion(password)));
    let errors = execute_concurrently(&cluster, &requests);
    assert_eq!(errors[0], None);
    assert!(
        matches!(errors[1], Some(ErrorCode::Unauthenticated | ErrorCode::InvalidCredentials)),
        "a wrong password was accepted"
    );
}

#[test]
fn sign_in_that_races_with_the_deletion_succeeds_or_has_invalid_credentials() {
    for delay_ms in (0..120).step_by(10) {
        let cluster = TestCluster::new();
        let user = TestUser::sign_up(&cluster, "amara", LAGOS);
        let deletion = async {
            cluster.get_access_service().sleep_for(Duration::from_millis(delay_ms)).await;
            cluster.send_request(&user.build_request(build_deletion(PASSWORD))).await.unwrap()
        };
        let request = build_sign_in("amara", PASSWORD);
        let (result, _) = cluster.block_on(join(cluster.send_request(&request), deletion));
        let code = result.err().map(|error| error.code);
        let is_expected = matches!(code, None | Some(ErrorCode::InvalidCredentials));
        assert!(is_expected, "the sign-in failed with {code:?}");
    }
}

#[test]
fn deletion_succeeds_with_the_key_of_a_wrong_password_and_of_a_rate_limit() {
    let cluster = TestCluster::new();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let mut requests =
        Vec::from_iter((0..10).map(|_| user.build_request(build_deletion("wrong one"))));
    requests.push(Request { operation: build_deletion(PASSWORD).into(), ..requests[0].clone() });
    let errors = execute_concurrently(&cluster, &requests);
    assert_eq!(errors[9..], [ErrorCode::InvalidCredentials, ErrorCode::RateLimited].map(Some));
    cluster.advance_time(Duration::from_secs(11));
    assert_eq!(cluster.execute_request(&requests[10]), Ok(Response::Done));
}
