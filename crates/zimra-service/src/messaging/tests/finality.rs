//! Which refusals say that no other attempt of their write can be accepted.

use zimra_protocol::api::{AccountRequest, Password};

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::build_sign_in;

/// Returns the code of the refusal of `request`, and whether it is final.
fn get_refusal(cluster: &TestCluster, request: &Request) -> (ErrorCode, bool) {
    let error = cluster.execute_request(request).unwrap_err();
    (error.code, error.is_final)
}

#[test]
fn stored_refusal_is_final_from_its_first_copy_on() {
    let cluster = create_cluster();
    let (blocker, user, direct_id) = create_far_pair(&cluster);
    let conversation_id = blocker.create_conversation(&[user], Some("Group")).unwrap();
    blocker.send_text(direct_id, "hello").unwrap();
    blocker.set_blocked(user, true);
    let password = Password("wrong password".into());
    let title_change = ConversationRequest::SetTitle { conversation_id, title: "New".into() };
    let deletion =
        |sequence| ConversationRequest::DeleteMessage { conversation_id: direct_id, sequence };
    let follow = PostRequest::SetFollowing { account_id: blocker.id, is_following: true };
    for (request, code) in [
        (user.build_send(direct_id, "hello"), ErrorCode::Blocked),
        (user.build_request(follow), ErrorCode::Blocked),
        (user.build_request(title_change), ErrorCode::Forbidden),
        (user.build_request(deletion(1)), ErrorCode::Forbidden),
        (user.build_request(deletion(2)), ErrorCode::NotFound),
        (
            user.build_request(AccountRequest::DeleteAccount { password }),
            ErrorCode::InvalidCredentials,
        ),
        (build_sign_in("amara", "wrong password"), ErrorCode::InvalidCredentials),
    ] {
        let refusals = [(); 2].map(|()| get_refusal(&cluster, &request));
        assert_eq!(refusals, [(code, true); 2], "{:?}", request.operation);
    }
}

#[test]
fn refusal_that_no_cell_stores_is_final_only_if_no_state_causes_it() {
    let cluster = create_cluster();
    let (user, _, conversation_id) = create_far_pair(&cluster);
    let get_keyless_refusal = |operation| {
        get_refusal(&cluster, &Request { idempotency_key: None, ..user.build_request(operation) })
    };
    let early_read = ConversationRequest::MarkRead { conversation_id, sequence: 1 };
    assert_eq!(get_keyless_refusal(early_read), (ErrorCode::InvalidRequest, false));
    let title_change = ConversationRequest::SetTitle { conversation_id, title: "New".into() };
    assert_eq!(get_keyless_refusal(title_change), (ErrorCode::Forbidden, true));
    let sign_in = build_sign_in("unknown", "any password");
    assert_eq!(get_refusal(&cluster, &sign_in), (ErrorCode::InvalidCredentials, false));
}

#[test]
fn invalid_write_that_a_suspension_refused_keeps_that_result() {
    let cluster = create_cluster();
    let (user, peer, conversation_id) = create_far_pair(&cluster);
    let requests = [
        user.build_send(conversation_id, ""),
        user.build_request(ConversationRequest::SetTitle { conversation_id, title: "New".into() }),
        user.build_request(PostRequest::SetFollowing { account_id: user.id, is_following: true }),
        user.build_request(AccountRequest::RevokeSession { session_id: peer.token.session_id }),
    ];
    for is_suspended in [true, false] {
        set_suspended(user, is_suspended);
        let refusals = requests.each_ref().map(|request| get_refusal(&cluster, request));
        assert_eq!(refusals, [(ErrorCode::Suspended, !is_suspended); 4]);
    }
}

#[test]
fn refusal_of_a_suspended_account_is_final_only_after_its_target_is_fenced() {
    let cluster = create_cluster();
    let (_, user, conversation_id) = create_far_pair(&cluster);
    let [accepted, refused] = ["first", "second"].map(|it| user.build_send(conversation_id, it));
    cluster.execute_request(&accepted).unwrap();
    set_suspended(user, true);
    for request in [&accepted, &refused, &accepted, &refused] {
        assert_eq!(get_refusal(&cluster, request), (ErrorCode::Suspended, false));
    }
    set_suspended(user, false);
    assert_eq!(get_refusal(&cluster, &refused), (ErrorCode::Suspended, true));
    cluster.execute_request(&accepted).unwrap();
}
