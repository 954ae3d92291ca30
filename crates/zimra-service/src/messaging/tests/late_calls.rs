//! Calls between cells that arrive after a block, or after the final refusal of their request.

use futures::FutureExt;

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::LIMA;

fn get_error_code(cluster: &TestCluster, request: &Request) -> Option<ErrorCode> {
    cluster.execute_request(request).err().map(|error| error.code)
}

/// Lets `request` time out, and delivers its calls after `intervene`.
fn execute_late(cluster: &TestCluster, request: &Request, intervene: impl FnOnce()) {
    let deliver_messages = cluster.delay_messages(|| {
        assert_eq!(get_error_code(cluster, request), Some(ErrorCode::OutcomeUnknown));
    });
    intervene();
    deliver_messages();
    cluster.advance_time(DELIVERY_TIME);
}

/// Repeats `request` during a suspension, and returns the error of a repeat after the reinstatement.
fn repeat_across_suspension(user: TestUser, request: &Request) -> Option<ErrorCode> {
    set_suspended(user, true);
    assert_eq!(get_error_code(user.cluster, request), Some(ErrorCode::Suspended));
    set_suspended(user, false);
    get_error_code(user.cluster, request)
}

#[test]
fn late_call_does_not_override_the_refusal_of_a_suspension() {
    let changes = [0, 1, 2].map(|operation_index| {
        let cluster = create_cluster();
        let (admin, user, conversation_id) = create_far_group(&cluster);
        let sequence = user.send_text(conversation_id, "kept").unwrap().sequence;
        let operations = [
            ConversationRequest::SendMessage {
                conversation_id,
                text: "late".into(),
                options: None,
            },
            ConversationRequest::DeleteMessage { conversation_id, sequence },
            ConversationRequest::RemoveMember { conversation_id, account_id: user.id },
        ];
        let request = user.build_request(operations[operation_index].clone());
        let history = admin.list_history(conversation_id);
        execute_late(&cluster, &request, || {
            assert_eq!(repeat_across_suspension(user, &request), Some(ErrorCode::Suspended));
            admin.archive_results();
            cluster.move_lease(admin.key.cell);
        });
        (admin.list_history(conversation_id) != history, get_error_code(&cluster, &request))
    });
    assert_eq!(changes, [(false, Some(ErrorCode::Suspended)); 3]);
}

#[test]
fn refusal_of_a_suspension_is_not_final_while_an_earlier_copy_runs() {
    let cluster = create_cluster();
    let (author, user, _) = create_far_pair(&cluster);
    let request =
        user.build_request(PostRequest::SetFollowing { account_id: author.id, is_following: true });
    let mut first_copy = Box::pin(cluster.send_request(&request));
    let deliver_messages =
        cluster.delay_messages(|| assert!(first_copy.as_mut().now_or_never().is_none()));
    assert_eq!(repeat_across_suspension(user, &request), Some(ErrorCode::OutcomeUnknown));
    deliver_messages();
    assert_eq!(cluster.block_on(first_copy), Ok(Response::Done));
    assert_eq!(get_error_code(&cluster, &request), None);
}

#[test]
fn late_call_of_a_previous_holder_stores_no_refused_reply() {
    let cluster = create_cluster();
    let (author, user, _) = create_far_pair(&cluster);
    let build_post = |reply_to| PostRequest::CreatePost {
        text: "text".into(),
        reply_to,
        attachments: Vec::new(),
    };
    let Ok(Response::Post(parent, _)) = author.execute(build_post(None)) else {
        panic!("expected a post")
    };
    let request = user.build_request(build_post(Some(parent.decode().unwrap().post_id)));
    let mut first_copy = Box::pin(cluster.send_request(&request));
    assert!(first_copy.as_mut().now_or_never().is_none());
    cluster.advance_time(DELIVERY_TIME / 10);
    cluster.move_lease_retaining_replica(user.key.cell);
    let deliver_messages = cluster.delay_messages(|| {
        assert_eq!(cluster.block_on(first_copy).unwrap_err().code, ErrorCode::OutcomeUnknown);
    });
    assert_eq!(repeat_across_suspension(user, &request), Some(ErrorCode::Suspended));
    deliver_messages();
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(get_error_code(&cluster, &request), Some(ErrorCode::Suspended));
}

#[test]
fn old_change_to_a_group_that_is_repeated_during_a_suspension_succeeds_after_it() {
    let cluster = create_cluster();
    let (admin, _, conversation_id) = create_far_group(&cluster);
    let change = ConversationRequest::SetTitle { conversation_id, title: "New".into() };
    let requests = Vec::from_iter((0..=1024).map(|_| admin.build_request(change.clone())));
    requests.iter().for_each(|request| assert_eq!(get_error_code(&cluster, request), None));
    assert_eq!(repeat_across_suspension(admin, &requests[0]), None);
}

#[test]
fn old_read_position_that_is_repeated_during_a_suspension_succeeds_after_it() {
    let cluster = create_cluster();
    let (peer, reader, conversation_id) = create_far_pair(&cluster);
    let requests = [(); 8].map(|()| {
        let sequence = peer.send_text(conversation_id, "text").unwrap().sequence;
        reader.build_request(ConversationRequest::MarkRead { conversation_id, sequence })
    });
    requests.iter().for_each(|request| assert_eq!(get_error_code(&cluster, request), None));
    reader.archive_results();
    assert_eq!(repeat_across_suspension(reader, &requests[0]), None);
}

#[test]
fn refused_send_stays_refused_across_a_suspension() {
    let cluster = create_cluster();
    let (blocker, sender, conversation_id) = create_far_pair(&cluster);
    let request = sender.build_send(conversation_id, "refused");
    blocker.set_blocked(sender, true);
    assert_eq!(get_error_code(&cluster, &request), Some(ErrorCode::Blocked));
    blocker.set_blocked(sender, false);
    assert_eq!(repeat_across_suspension(sender, &request), Some(ErrorCode::Suspended));
    assert_eq!(blocker.list_history(conversation_id), []);
}

fn build_addition(admin: TestUser, conversation_id: ConversationId, member: TestUser) -> Request {
    let (account_id, role) = (member.id, Some(zimra_protocol::api::Role::Admin));
    admin.build_request(ConversationRequest::AddMember { conversation_id, account_id, role })
}

/// Returns a creator in `group_home`, an admin in Dhaka, a non-member in Lagos, and the group.
fn create_group_with_far_admin(
    cluster: &TestCluster,
    group_home: (f64, f64),
) -> ([TestUser<'_>; 3], ConversationId) {
    let users @ [creator, admin, _] = [("amara", group_home), ("bashir", DHAKA), ("chidi", LAGOS)]
        .map(|(handle, home)| TestUser::sign_up(cluster, handle, home));
    let conversation_id = creator.create_conversation(&[], Some("Group")).unwrap();
    cluster.execute_request(&build_addition(creator, conversation_id, admin)).unwrap();
    (users, conversation_id)
}

#[test]
fn late_call_adds_no_member_after_a_block() {
    let member_counts = [LIMA, LAGOS].map(|group_home| {
        let cluster = create_cluster();
        let ([creator, adder, blocker], conversation_id) =
            create_group_with_far_admin(&cluster, group_home);
        let request = build_addition(adder, conversation_id, blocker);
        execute_late(&cluster, &request, || blocker.set_blocked(adder, true));
        creator.get_conversation(conversation_id).unwrap().members.unwrap().len()
    });
    assert_eq!(member_counts, [2, 2]);
}

#[test]
fn addition_that_a_third_cell_is_committing_precedes_a_concurrent_block() {
    let cluster = create_cluster();
    let ([creator, adder, blocker], conversation_id) = create_group_with_far_admin(&cluster, LIMA);
    cluster.advance_time(10 * DELIVERY_TIME);
    cluster.set_commit_rate(creator.key.cell, 200);
    let request = build_addition(adder, conversation_id, blocker);
    let mut addition = Box::pin(cluster.send_request(&request));
    assert!(addition.as_mut().now_or_never().is_none());
    // The first round trip asks the cell of the new member.
    for _ in 0..8 {
        cluster.advance_time(crate::testing::LINK_DELAY);
        assert!(addition.as_mut().now_or_never().is_none());
    }
    blocker.set_blocked(adder, true);
    assert!(addition.as_mut().now_or_never().is_none());
    assert_eq!(cluster.block_on(addition), Ok(Response::Done));

    cluster.set_commit_rate(creator.key.cell, 1_000_000);
    let account_id = blocker.id;
    blocker.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    let requests = [request.clone(), build_addition(adder, conversation_id, blocker)];
    assert_eq!(requests.map(|it| get_error_code(&cluster, &it)), [None, Some(ErrorCode::Blocked)]);
    assert_eq!(creator.get_conversation(conversation_id).unwrap().members.unwrap().len(), 2);
}

#[test]
fn late_call_stores_no_message_after_a_block_with_the_only_recipient() {
    let cluster = create_cluster();
    let (blocker, sender, _) = create_far_pair(&cluster);
    let creator = TestUser::sign_up(&cluster, "chidi", LIMA);
    let conversation_id = creator.create_conversation(&[blocker, sender], None).unwrap();
    let account_id = creator.id;
    creator.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    let history = blocker.list_history(conversation_id);
    let request = sender.build_send(conversation_id, "late");
    execute_late(&cluster, &request, || blocker.set_blocked(sender, true));
    assert_eq!(blocker.list_history(conversation_id), history);
}
