//! Invitations to a group by link.

use zimra_protocol::InviteToken;
use zimra_protocol::api::{Invite, Role};
use zimra_protocol::limits::INVITE_LIFETIME;

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::LIMA;

fn create_invite(
    user: TestUser,
    conversation_id: ConversationId,
) -> Result<InviteToken, ErrorCode> {
    match user.execute(ConversationRequest::CreateInvite { conversation_id })? {
        Response::InviteToken(token) => Ok(token),
        response => panic!("expected a token, got {response:?}"),
    }
}

/// Returns the refusal, which reading the invitation must predict.
fn accept_invite(user: TestUser, token: InviteToken) -> Option<ErrorCode> {
    let predicted = user.execute(ConversationRequest::GetInvite { token }).err();
    assert_eq!(user.execute(ConversationRequest::AcceptInvite { token }).err(), predicted);
    predicted
}

fn sign_up_users(cluster: &TestCluster) -> [TestUser<'_>; 3] {
    [("amara", LAGOS), ("rafi", DHAKA), ("lucia", LIMA)]
        .map(|(handle, home)| TestUser::sign_up(cluster, handle, home))
}

#[test]
fn invitation_admits_once_and_not_after_a_removal() {
    let cluster = create_cluster();
    let [admin, guest, other] = sign_up_users(&cluster);
    let conversation_id = admin.create_conversation(&[], Some("Market")).unwrap();
    let creation = admin.build_request(ConversationRequest::CreateInvite { conversation_id });
    let Ok(Response::InviteToken(token)) = cluster.execute_request(&creation) else {
        panic!("expected a token")
    };
    let description = Response::Invite(Invite { title: "Market".into(), member_count: 1 });
    assert_eq!(guest.execute(ConversationRequest::GetInvite { token }), Ok(description));
    let acceptance = guest.build_request(ConversationRequest::AcceptInvite { token });
    for _ in 0..2 {
        let Ok(Response::Conversation(row)) = cluster.execute_request(&acceptance) else {
            panic!("expected a group")
        };
        assert_eq!((row.last_sequence, row.members.unwrap().len()), (1, 2));
        assert_eq!(accept_invite(guest, token), None);
        cluster.move_lease(admin.key.cell);
    }
    assert_eq!(
        [guest, other].map(|it| create_invite(it, conversation_id).err()),
        [Some(ErrorCode::Forbidden), Some(ErrorCode::NotFound)]
    );

    admin
        .execute(ConversationRequest::RemoveMember { conversation_id, account_id: guest.id })
        .unwrap();
    cluster.execute_request(&acceptance).unwrap();
    assert_eq!(accept_invite(guest, token), Some(ErrorCode::NotFound));
    assert!(guest.send_text(conversation_id, "back").is_err());
    let new_token = create_invite(admin, conversation_id).unwrap();
    // The repeat returns the replaced token, and does not restore it.
    assert_eq!(cluster.execute_request(&creation), Ok(Response::InviteToken(token)));
    assert_eq!(accept_invite(other, token), Some(ErrorCode::NotFound));
    assert_eq!(accept_invite(guest, new_token), None);
    guest.send_text(conversation_id, "back").unwrap();
}

#[test]
fn invitation_ends_by_revocation_age_and_with_its_inviter() {
    let cluster = create_cluster();
    let [admin, inviter, guest] = sign_up_users(&cluster);
    let conversation_id = admin.create_conversation(&[], Some("Market")).unwrap();
    let set_role = |role| {
        let request = ConversationRequest::AddMember {
            conversation_id,
            account_id: inviter.id,
            role: Some(role),
        };
        admin.execute(request).unwrap();
    };
    let cases: [(&dyn Fn(), _); _] = [
        (
            &|| _ = admin.execute(ConversationRequest::RevokeInvite { conversation_id }),
            ErrorCode::NotFound,
        ),
        (
            &|| (0..=800).for_each(|_| cluster.advance_time(INVITE_LIFETIME / 800)),
            ErrorCode::NotFound,
        ),
        (&|| set_role(Role::Member), ErrorCode::NotFound),
        (&|| inviter.set_blocked(guest, true), ErrorCode::Blocked),
        (&|| set_suspended(inviter, true), ErrorCode::NotFound),
    ];
    for (index, (end_invitation, expected)) in cases.into_iter().enumerate() {
        set_role(Role::Admin);
        let token = create_invite(inviter, conversation_id).unwrap();
        end_invitation();
        cluster.advance_time(Duration::from_secs(10));
        assert_eq!(accept_invite(guest, token), Some(expected), "case {index}");
    }
}

#[test]
fn list_is_not_behind_the_title_of_an_invitation() {
    let cluster = create_cluster();
    let (admin, member, conversation_id) = create_far_group(&cluster);
    let token = create_invite(admin, conversation_id).unwrap();
    let change = ConversationRequest::SetTitle { conversation_id, title: "New".into() };
    admin.drop_notices(DELIVERY_TIME / 10, || admin.execute(change).unwrap());
    let description = Response::Invite(Invite { title: "New".into(), member_count: 2 });
    assert_eq!(member.execute(ConversationRequest::GetInvite { token }), Ok(description));
    let kind = member.list_conversations(SyncPosition::Newest, 1).items.remove(0).kind;
    assert_eq!(kind, zimra_protocol::api::ConversationKind::Group { title: "New".into() });
}
