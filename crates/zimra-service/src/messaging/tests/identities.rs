//! The hashes under which cells store the results of writes. A repeat from any release must match them.

use std::collections::BTreeSet;

use zimra_protocol::api::{AccountRequest, Operation, Password, PositionUpdate, Role};
use zimra_protocol::{IdempotencyKey, PostKey};
use zimra_social::streams::{ResultKind, StreamKey};

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::{PASSWORD, build_sign_in};

/// Returns the kind, sender and key of each result that is stored under one of `owners`.
fn list_results(owners: [TestUser; 2]) -> BTreeSet<String> {
    use ResultKind::{Changes, Refusals, Successes, Suspensions};
    let mut results = BTreeSet::new();
    for (owner_index, owner) in owners.iter().enumerate() {
        for kind in [Changes, Refusals, Suspensions, Successes] {
            let state = owner.cluster.get_state(owner.key.cell);
            let stream = StreamKey::Results(owner.key, kind);
            for (_, record) in state.streams.list_tail_records(stream, 1..=u64::MAX) {
                let (sender, key) = (record.sender.index, record.idempotency_key.unwrap());
                results.insert(format!("{kind:?} of {owner_index} by {sender} {key}"));
            }
        }
    }
    results
}

#[test]
fn stored_results_match_their_golden_file() {
    use crate::media::tests::{build_upload, generate_content};

    use AccountRequest::{
        ChangePassword, DeleteAccount, RevokeSession, UpdateProfile, UpdateSettings,
    };
    use ConversationRequest::{
        AddMember, CreateConversation, DeleteMessage, EditMessage, MarkRead, RemoveMember,
        SendMessage, SetPositions, SetReaction, SetTitle,
    };
    use PostRequest::{CreatePost, DeletePost, SetBlocked, SetFollowing};
    use zimra_protocol::api::{MediaPurpose, MediaRequest};

    let cluster = create_cluster();
    let (peer, user, direct_id) = create_far_pair(&cluster);
    let blocker = TestUser::sign_up(&cluster, "chidi", LAGOS);
    let blocked_id = user.create_conversation(&[blocker], None).unwrap();
    blocker.set_blocked(user, true);
    let conversation_id = user.create_conversation(&[], Some("Group")).unwrap();
    user.send_text(direct_id, "hello").unwrap();
    user.execute(CreatePost { text: "hello".into(), reply_to: None, attachments: Vec::new() })
        .unwrap();
    let cipher = cluster.get_access_service().shared.cipher.clone();
    let post_id = cipher.encrypt_post(PostKey { author: user.key, sequence: 1 });
    let Response::Profile(profile) =
        user.execute(AccountRequest::GetProfile { account_id: None }).unwrap()
    else {
        panic!("expected a profile");
    };
    let sign_in = build_sign_in(&profile.account.handle, PASSWORD);
    let session_id = TestUser::open_session(&cluster, &sign_in).unwrap().token.session_id;
    let (account_id, text) = (peer.id, || String::from("text"));
    let [current_password, password] = [PASSWORD, "other password"].map(|it| Password(it.into()));
    let content = generate_content(1, 10);
    let upload = user.execute_upload(build_upload(MediaPurpose::Avatar, &content, true)).unwrap();
    let media_id = upload.media.unwrap().media_id;
    let writes: [(&str, Operation); _] = [
        ("revoke_session", RevokeSession { session_id }.into()),
        ("update_profile", UpdateProfile { display_name: Some(text()), bio: None }.into()),
        ("delete_account", DeleteAccount { password: password.clone() }.into()),
        ("change_password", ChangePassword { current_password, password }.into()),
        ("delete_post", DeletePost { post_id }.into()),
        (
            "create_post",
            CreatePost { text: text(), reply_to: Some(post_id), attachments: Vec::new() }.into(),
        ),
        ("set_following", SetFollowing { account_id, is_following: true }.into()),
        ("set_liked", PostRequest::SetLiked { post_id, is_liked: true }.into()),
        ("repost", PostRequest::Repost { post_id, text: text() }.into()),
        ("read_notifications", PostRequest::MarkNotificationsRead { sequence: 9 }.into()),
        (
            "follow_with_backfill",
            PostRequest::FollowWithBackfill { account_id, backfill_count: 3 }.into(),
        ),
        ("set_blocked", SetBlocked { account_id, is_blocked: false }.into()),
        (
            "send_message",
            SendMessage { conversation_id: blocked_id, text: text(), options: None }.into(),
        ),
        ("open_direct", CreateConversation { member_ids: vec![account_id], title: None }.into()),
        (
            "create_group",
            CreateConversation { member_ids: vec![blocker.id], title: Some(text()) }.into(),
        ),
        ("set_title", SetTitle { conversation_id, title: text() }.into()),
        ("add_member", AddMember { conversation_id, account_id, role: Some(Role::Admin) }.into()),
        ("create_invite", ConversationRequest::CreateInvite { conversation_id }.into()),
        ("revoke_invite", ConversationRequest::RevokeInvite { conversation_id }.into()),
        (
            "accept_invite",
            ConversationRequest::AcceptInvite {
                token: cipher
                    .encrypt_invite(cipher.decrypt_conversation(conversation_id).unwrap(), 0)
                    .unwrap(),
            }
            .into(),
        ),
        ("remove_member", RemoveMember { conversation_id, account_id }.into()),
        ("mark_read", MarkRead { conversation_id: direct_id, sequence: 1 }.into()),
        ("delete_message", DeleteMessage { conversation_id: direct_id, sequence: 1 }.into()),
        ("create_upload", build_upload(MediaPurpose::Avatar, &content, false).into()),
        ("complete_upload", MediaRequest::CompleteUpload { upload_id: upload.upload_id }.into()),
        ("set_avatar", MediaRequest::SetAvatar { media_id: Some(media_id) }.into()),
        ("delete_media", MediaRequest::DeleteMedia { media_id }.into()),
        (
            "edit_message",
            EditMessage { conversation_id: direct_id, sequence: 1, text: text() }.into(),
        ),
        (
            "set_reaction",
            SetReaction { conversation_id: direct_id, sequence: 1, emoji: None }.into(),
        ),
        (
            "set_positions",
            SetPositions {
                items: vec![PositionUpdate {
                    conversation_id: direct_id,
                    delivered_sequence: 9,
                    read_sequence: 1,
                }],
            }
            .into(),
        ),
        ("set_push", AccountRequest::SetPushSubscription { subscription: None }.into()),
        (
            "update_settings",
            UpdateSettings { share_read_position: Some(false), conversations_from: None }.into(),
        ),
    ];
    let mut golden = zimra_golden::Golden::default();
    for is_suspended in [false, true] {
        set_suspended(user, is_suspended);
        for (name, operation) in &writes {
            let idempotency_key = Some(IdempotencyKey::Text((*name).into()));
            let request = Request { idempotency_key, ..user.build_request(operation.clone()) };
            let earlier_results = list_results([user, peer]);
            drop(cluster.execute_request(&request));
            for result in &list_results([user, peer]) - &earlier_results {
                golden.add_line(format!("{name} {result}"));
            }
        }
    }
    golden.assert_file("golden/write_identities.txt");
}
