//! A removal is acknowledged only after the written cell has answered the wait for its standby.

use zimra_protocol::api::{ConversationRequest, MediaRequest};

use super::*;

#[test]
fn removal_has_an_unknown_outcome_until_the_written_cell_answers() {
    let cluster = create_cluster();
    let (admin, member, conversation_id) = create_far_group(&cluster);
    let send = member.build_send(conversation_id, "text");
    let sequence = to_message(cluster.execute_request(&send).unwrap()).sequence;
    let create_post = |user: TestUser, reply_to| {
        let post = PostRequest::CreatePost { text: "text".into(), reply_to, attachments: vec![] };
        let Ok(Response::Post(post, _)) = user.execute(post) else { panic!("expected a post") };
        post.decode().unwrap().post_id
    };
    let post_id = create_post(admin, None);
    let reply_id = create_post(member, Some(post_id));
    admin.execute(ConversationRequest::CreateInvite { conversation_id }).unwrap();
    cluster.advance_time(60 * DELIVERY_TIME);
    let requests = [
        member.build_request(ConversationRequest::DeleteMessage { conversation_id, sequence }),
        member.build_request(ConversationRequest::RemoveMember {
            conversation_id,
            account_id: member.id,
        }),
        admin.build_request(ConversationRequest::RevokeInvite { conversation_id }),
        admin.build_request(PostRequest::RemoveReply { post_id, reply_id }),
        admin.build_request(MediaRequest::SetAvatar { media_id: None }),
    ];
    for request in requests {
        let execute_request = || cluster.execute_request(&request).map(drop).map_err(|it| it.code);
        cluster.stall_standby_sync(Some(admin.key.cell));
        assert_eq!(execute_request(), Err(ErrorCode::OutcomeUnknown), "{request:?}");
        cluster.stall_standby_sync(None);
        assert_eq!(execute_request(), Ok(()), "{request:?}");
    }
}
