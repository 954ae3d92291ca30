//! Creation, size limits and former members of groups. `model.rs` covers roles and spans.

use zimra_protocol::SatelliteId;
use zimra_protocol::api::{ConversationKind, MessageContent, Role};
use zimra_protocol::limits::{MAX_GROUP_JOINS, MAX_GROUP_MEMBERS};

use super::*;
use crate::testing::user::LIMA;

#[test]
fn repeated_creation_returns_the_first_group() {
    let cluster = create_cluster();
    let (near, far, _) = create_far_pair(&cluster);
    let build_creation = |title: &str| ConversationRequest::CreateConversation {
        member_ids: vec![far.id],
        title: Some(title.into()),
    };
    let request = near.build_request(build_creation("Family"));
    let group = cluster.execute_request(&request).unwrap();
    for _ in 0..100 {
        near.execute(build_creation("Family")).unwrap();
    }
    cluster.move_lease(near.key.cell);
    assert_eq!(cluster.execute_request(&request), Ok(group));
    assert_eq!(near.list_conversations(SyncPosition::Newest, 200).items.len(), 102);
    let get_error = |request| cluster.execute_request(&request).unwrap_err().code;
    let conflict = Request { operation: build_creation("Work").into(), ..request.clone() };
    assert_eq!(get_error(conflict), ErrorCode::IdempotencyConflict);
    assert_eq!(get_error(Request { idempotency_key: None, ..request }), ErrorCode::InvalidRequest);
}

#[test]
fn only_new_conversations_count_towards_their_rate_limit() {
    let limit = zimra_config::RateLimit { per_second: 0.01, burst: 2 };
    let cluster =
        TestCluster::with_config(|config| config.limits.account_new_conversations = limit);
    let [user, peer] = ["amara", "bashir"].map(|handle| TestUser::sign_up(&cluster, handle, LAGOS));
    let conversation_id = user.create_conversation(&[peer], None).unwrap();
    assert_eq!(user.create_conversation(&[peer], None), Ok(conversation_id));
    let (member_ids, title) = (vec![peer.id], Some("Retried".into()));
    let request = user.build_request(ConversationRequest::CreateConversation { member_ids, title });
    let group = cluster.execute_request(&request).unwrap();
    assert_eq!(cluster.execute_request(&request), Ok(group));
    assert_eq!(user.create_conversation(&[peer], Some("Group")), Err(ErrorCode::RateLimited));
}

#[test]
fn former_member_learns_nothing_later_and_a_late_addition_does_not_restore_it() {
    let cluster = create_cluster();
    let (admin, member, _) = create_far_pair(&cluster);
    let conversation_id = admin.create_conversation(&[], Some("Before")).unwrap();
    let account_id = member.id;
    admin.send_text(conversation_id, "before joining").unwrap();
    let addition = ConversationRequest::AddMember { conversation_id, account_id, role: None };
    let addition = admin.build_request(addition);
    cluster.execute_request(&addition).unwrap();
    admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    admin
        .execute(ConversationRequest::SetTitle { conversation_id, title: "After".into() })
        .unwrap();
    assert_eq!(cluster.execute_request(&addition), Ok(Response::Done));

    assert_eq!(list_sequences(&member.list_history(conversation_id)), [2, 3]);
    assert_eq!(member.send_text(conversation_id, "hello"), Err(ErrorCode::NotFound));
    let group = member.get_conversation(conversation_id).unwrap();
    assert_eq!(group.kind, ConversationKind::Group { title: "Before".into() });
    assert_eq!((group.last_sequence, group.members), (3, Some(Vec::new())));
}

#[test]
fn largest_group_reaches_every_member_and_refuses_one_more() {
    let cluster = create_cluster();
    let users = Vec::from_iter((0..=MAX_GROUP_MEMBERS).map(|number| {
        TestUser::sign_up(&cluster, &format!("user_{number}"), [LAGOS, DHAKA, LIMA][number % 3])
    }));
    let (outsider, members) = users.split_last().unwrap();
    assert_eq!(members[0].create_conversation(&users, None), Err(ErrorCode::LimitExceeded));
    let conversation_id = members[0].create_conversation(members, None).unwrap();
    let addition =
        ConversationRequest::AddMember { conversation_id, account_id: outsider.id, role: None };
    assert_eq!(members[0].execute(addition), Err(ErrorCode::LimitExceeded));
    members[1].send_text(conversation_id, "hello").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    for member in members {
        assert_eq!(member.list_conversations(SyncPosition::Newest, 1).items[0].last_sequence, 1);
    }
    let listed_members = members[2].get_conversation(conversation_id).unwrap().members.unwrap();
    assert_eq!(listed_members.len(), MAX_GROUP_MEMBERS);
    assert!(listed_members.is_sorted_by_key(|member| &member.account.handle));
}

#[test]
fn successor_of_the_last_admin_does_not_depend_on_home_cells() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LIMA);
    for number in 0..8 {
        let members = [("amara", LAGOS), ("bashir", DHAKA)]
            .map(|(name, home)| TestUser::sign_up(&cluster, &format!("{name}_{number}"), home));
        let conversation_id = admin.create_conversation(&members, None).unwrap();
        let account_id = admin.id;
        admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
        let account = members[0].id.min(members[1].id);
        let promotion = MessageContent::RoleChanged { account, role: Role::Admin };
        assert_eq!(members[0].list_history(conversation_id)[0].content, promotion);
    }
}

#[test]
fn founding_member_succeeds_the_last_admin_before_the_first_added_one() {
    let cluster = create_cluster();
    let [admin, first, second] =
        ["amara", "bashir", "chidi"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    for (founder, newcomer) in [(first, second), (second, first)] {
        let conversation_id = admin.create_conversation(&[founder], Some("Group")).unwrap();
        let account_id = newcomer.id;
        admin
            .execute(ConversationRequest::AddMember { conversation_id, account_id, role: None })
            .unwrap();
        let account_id = admin.id;
        admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
        let promotion = MessageContent::RoleChanged { account: founder.id, role: Role::Admin };
        assert_eq!(founder.list_history(conversation_id)[1].content, promotion);
    }
}

#[test]
fn group_message_crosses_once_to_each_satellite() {
    let cluster = create_cluster();
    let sign_up = |index| TestUser::sign_up(&cluster, &format!("user{index}"), (0.0, index as f64));
    let users: Vec<_> = (0..13).map(sign_up).collect();
    let (sender, members) = (users[0], &users[1..]);
    let conversation_id = sender.create_conversation(members, Some("title")).unwrap();
    for (index, member) in (0..).zip(members) {
        cluster.move_lease_to(member.key.cell, SatelliteId(20 + index % 2));
    }
    cluster.advance_time(DELIVERY_TIME);
    let streams: Vec<_> = members.iter().map(|member| member.subscribe(None)).collect();
    let get_metric = |user: &TestUser, name| {
        let metrics = cluster.get_holder(user.key.cell).list_metrics();
        metrics.into_iter().find(|metric| metric.0 == name).unwrap().1
    };
    let previous_bytes = get_metric(&sender, "outbox_interactive_bytes_total");
    sender.send_text(conversation_id, &"x".repeat(2000)).unwrap();
    cluster.advance_time(DELIVERY_TIME);

    let sent_bytes = get_metric(&sender, "outbox_interactive_bytes_total") - previous_bytes;
    assert!((4000..6000).contains(&sent_bytes), "{sent_bytes}");
    for (member, stream) in members.iter().zip(streams) {
        assert_eq!(select_messages(&stream.take_events()).len(), 1);
        assert_eq!(get_metric(member, "event_fetches_total"), 0);
    }
}

#[test]
fn member_keeps_its_history_through_every_permitted_rejoin() {
    let cluster = create_cluster();
    let (admin, member, _) = create_far_pair(&cluster);
    let conversation_id = admin.create_conversation(&[member], Some("Group")).unwrap();
    let (message, account_id) = (member.send_text(conversation_id, "first").unwrap(), member.id);
    let rejoin_group = || {
        admin.execute(ConversationRequest::RemoveMember { conversation_id, account_id })?;
        admin.execute(ConversationRequest::AddMember { conversation_id, account_id, role: None })
    };
    for _ in 1..MAX_GROUP_JOINS {
        rejoin_group().unwrap();
    }
    assert_eq!(rejoin_group(), Err(ErrorCode::LimitExceeded));
    assert_eq!(member.list_history(conversation_id)[0], message);
}
