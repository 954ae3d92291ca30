//! Whose addition or conversation reaches an account, and what a deleted blocker still withholds.

use zimra_protocol::api::ConversationState::{self, Active, Hidden, Request as Requested};
use zimra_protocol::api::{
    AccountRequest, ContactPolicy, ConversationKind, MessageContent, PositionUpdate, Role,
    SendOptions,
};

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::PASSWORD;

fn follow_account(user: TestUser, other: TestUser) {
    user.execute(PostRequest::SetFollowing { account_id: other.id, is_following: true }).unwrap();
}

fn refuse_strangers(user: TestUser) {
    let conversations_from = Some(ContactPolicy::Following);
    user.execute(AccountRequest::UpdateSettings { share_read_position: None, conversations_from })
        .unwrap();
}

fn add_member(
    admin: TestUser,
    conversation_id: ConversationId,
    member: TestUser,
    role: Option<Role>,
) {
    admin
        .execute(ConversationRequest::AddMember { conversation_id, account_id: member.id, role })
        .unwrap();
}

fn remove_member(admin: TestUser, conversation_id: ConversationId, member: TestUser) {
    admin
        .execute(ConversationRequest::RemoveMember { conversation_id, account_id: member.id })
        .unwrap();
}

fn build_acceptance(conversation_id: ConversationId, method: &str) -> ConversationRequest {
    let build_send = |options| ConversationRequest::SendMessage {
        conversation_id,
        text: "text".into(),
        options,
    };
    match method {
        "empty read" => ConversationRequest::MarkRead { conversation_id, sequence: 0 },
        "read" => ConversationRequest::MarkRead { conversation_id, sequence: 1 },
        "positions" => ConversationRequest::SetPositions {
            items: vec![PositionUpdate {
                conversation_id,
                delivered_sequence: 1,
                read_sequence: 1,
            }],
        },
        "send" => build_send(None),
        _ => {
            build_send(Some(Box::new(SendOptions { read_sequence: Some(0), ..Default::default() })))
        }
    }
}

fn list_texts(user: TestUser, id: ConversationId) -> Vec<String> {
    let texts = user.list_history(id).into_iter().filter_map(|it| match it.content {
        MessageContent::Text(text) => Some(text),
        _ => None,
    });
    texts.collect()
}

fn get_state(user: TestUser, id: ConversationId) -> ConversationState {
    user.cluster.advance_time(10 * DELIVERY_TIME);
    user.get_conversation(id).unwrap().status.state
}

#[test]
fn stranger_opens_no_conversation_during_a_suspension() {
    let cluster = create_cluster();
    let [stranger, friend] =
        ["stranger", "friend"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let user = TestUser::sign_up(&cluster, "user", DHAKA);
    follow_account(user, friend);
    refuse_strangers(user);
    set_suspended(user, true);
    assert_eq!(stranger.create_conversation(&[user], None), Err(ErrorCode::Blocked));
    assert_eq!(stranger.create_conversation(&[user], Some("Group")), Err(ErrorCode::NotFound));
    friend.create_conversation(&[user], None).unwrap();
}

#[test]
fn each_period_of_an_unconfirmed_member_is_decided_by_its_own_adders() {
    let cluster = create_cluster();
    let [stranger, friend] =
        ["stranger", "friend"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let user = TestUser::sign_up(&cluster, "user", DHAKA);
    follow_account(user, friend);
    refuse_strangers(user);
    let ids @ [shared_id, ..] = ["1", "2", "3"].map(|title| {
        let id = stranger.create_conversation(&[friend], Some(title)).unwrap();
        add_member(stranger, id, friend, Some(Role::Admin));
        id
    });

    user.set_cell_reachable(false);
    [stranger, friend].into_iter().for_each(|it| add_member(it, shared_id, user, None));
    friend.send_text(shared_id, "friend").unwrap();
    let periods = [(stranger, "stranger"), (friend, "friend")];
    for (id, [first, second]) in [(ids[1], periods), (ids[2], [periods[1], periods[0]])] {
        add_member(first.0, id, user, None);
        first.0.send_text(id, first.1).unwrap();
        remove_member(first.0, id, user);
        let rename = ConversationRequest::SetTitle { conversation_id: id, title: "later".into() };
        stranger.execute(rename).unwrap();
        add_member(second.0, id, user, None);
        second.0.send_text(id, second.1).unwrap();
    }
    cluster.move_lease(friend.key.cell);
    user.set_cell_reachable(true);
    cluster.advance_time(10 * DELIVERY_TIME);

    let count_members = |id| friend.get_conversation(id).unwrap().members.unwrap().len();
    assert_eq!(ids.map(count_members), [3, 3, 2]);
    assert_eq!(ids.map(|id| list_texts(user, id)), [["friend"]; 3]);
    assert_eq!(
        user.get_conversation(ids[2]).unwrap().kind,
        ConversationKind::Group { title: "3".into() }
    );
    assert_eq!(ids.map(|id| get_state(user, id)), [Active; 3]);
}

#[test]
fn adder_decides_whether_a_group_is_a_request() {
    for (home, is_reachable) in [(LAGOS, true), (DHAKA, true), (DHAKA, false)] {
        let cluster = create_cluster();
        let [stranger, friend] =
            ["stranger", "friend"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
        let user = TestUser::sign_up(&cluster, "user", home);
        follow_account(user, friend);
        user.set_cell_reachable(is_reachable);
        let ids = [(stranger, friend), (friend, stranger)].map(|(creator, adder)| {
            let id = creator.create_conversation(&[adder], Some("Group")).unwrap();
            add_member(creator, id, adder, Some(Role::Admin));
            add_member(adder, id, user, None);
            adder.send_text(id, "text").unwrap();
            id
        });
        user.set_cell_reachable(true);
        let list_states = || ids.map(|id| get_state(user, id));
        assert_eq!(list_states(), [Active, Requested]);

        let cursor = user.list_conversations(SyncPosition::Newest, 1).since_cursor;
        user.set_blocked(stranger, true);
        cluster.move_lease(user.key.cell);
        assert_eq!(list_states(), [Active, Hidden]);
        let changes = user.list_conversations(SyncPosition::Since(cursor), 20).items;
        assert!(changes.iter().any(|it| it.conversation_id == ids[1]));

        remove_member(friend, ids[1], user);
        add_member(friend, ids[1], user, None);
        assert_eq!(list_states(), [Active; 2]);
    }
}

#[test]
fn each_addition_to_a_group_needs_its_own_acceptance() {
    for (home, is_delayed) in [(LAGOS, false), (DHAKA, false), (DHAKA, true)] {
        let cluster = create_cluster();
        let [creator, stranger, friend] =
            ["creator", "stranger", "friend"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
        let user = TestUser::sign_up(&cluster, "user", home);
        follow_account(user, friend);
        let id = creator.create_conversation(&[user], Some("Group")).unwrap();
        for admin in [stranger, friend] {
            add_member(creator, id, admin, Some(Role::Admin));
        }
        for (adder, expected) in [(creator, Requested), (friend, Active), (stranger, Requested)] {
            user.send_text(id, "accepted").unwrap();
            if !is_delayed {
                assert_eq!(get_state(user, id), Active);
            }
            user.set_cell_reachable(!is_delayed);
            remove_member(creator, id, user);
            add_member(adder, id, user, None);
            adder.send_text(id, "text").unwrap();
            user.set_cell_reachable(true);
            assert_eq!(get_state(user, id), expected);
        }
        user.set_blocked(stranger, true);
        assert_eq!(get_state(user, id), Hidden);
    }
}

#[test]
fn read_or_send_that_accepts_a_request_has_one_settings_event() {
    for (home, is_followed) in [(LAGOS, false), (DHAKA, false), (DHAKA, true)] {
        let cluster = create_cluster();
        let creator = TestUser::sign_up(&cluster, "creator", LAGOS);
        let user = TestUser::sign_up(&cluster, "user", home);
        if is_followed {
            follow_account(user, creator);
        }
        for method in ["empty read", "read", "positions", "send", "detached send"] {
            let conversation_id = creator.create_conversation(&[user], Some(method)).unwrap();
            if method != "empty read" {
                creator.send_text(conversation_id, "text").unwrap();
            }
            cluster.advance_time(DELIVERY_TIME);
            let stream = user.subscribe(None);
            for _ in 0..2 {
                user.execute(build_acceptance(conversation_id, method)).unwrap();
                assert_eq!(get_state(user, conversation_id), Active);
            }
            let mut events = stream.take_events();
            events.retain(|it| it.body == EventBody::Settings { conversation_id });
            assert_eq!(events.len(), usize::from(!is_followed), "{method}");
        }
    }
}

#[test]
fn admin_can_set_the_title_that_a_block_withholds_from_it() {
    for home in [LAGOS, DHAKA] {
        let cluster = create_cluster();
        let [creator, member] =
            ["creator", "member"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
        let admin = TestUser::sign_up(&cluster, "admin", home);
        let conversation_id = creator.create_conversation(&[member], Some("Title")).unwrap();
        add_member(creator, conversation_id, admin, Some(Role::Admin));
        admin.set_blocked(creator, true);
        for _ in 0..2 {
            let rename = ConversationRequest::SetTitle { conversation_id, title: "Title".into() };
            let group = to_conversation(admin.execute(rename).unwrap());
            assert_eq!(group.kind, ConversationKind::Group { title: "Title".into() });
            assert_eq!(group.last_sequence, 2);
        }
    }
}

#[test]
fn deleted_blocker_reveals_no_withheld_title() {
    for (home, is_reachable) in [(LAGOS, true), (DHAKA, true), (DHAKA, false)] {
        for is_ended in [false, true] {
            let cluster = create_cluster();
            let blocker = TestUser::sign_up(&cluster, "blocker", LAGOS);
            let reader = TestUser::sign_up(&cluster, "reader", home);
            let direct_id = reader.create_conversation(&[blocker], None).unwrap();
            blocker.send_text(direct_id, "text").unwrap();
            let id = blocker.create_conversation(&[reader], Some("secret")).unwrap();
            cluster.advance_time(DELIVERY_TIME);
            reader.set_cell_reachable(is_reachable);
            for is_blocked in [true, !is_ended] {
                // During the outage, the block is stored although its outcome is unknown.
                _ = blocker.execute(PostRequest::SetBlocked { account_id: reader.id, is_blocked });
            }
            _ = blocker.delete_account(PASSWORD);
            reader.set_cell_reachable(true);
            cluster.advance_time(20 * DELIVERY_TIME);
            cluster.move_lease(reader.key.cell);
            let title = if is_ended { "secret" } else { "" }.into();
            assert_eq!(
                reader.get_conversation(id).unwrap().kind,
                ConversationKind::Group { title }
            );
        }
    }
}

#[test]
fn unconfirmed_member_is_a_recipient_of_a_sender_that_all_others_have_blocked() {
    let cluster = create_cluster();
    let [creator, sender] = ["creator", "sender"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let user = TestUser::sign_up(&cluster, "user", DHAKA);
    user.set_cell_reachable(false);
    let [id, left_id] =
        ["1", "2"].map(|it| creator.create_conversation(&[sender, user], Some(it)).unwrap());
    remove_member(creator, left_id, user);
    sender.set_blocked(creator, true);
    sender.send_text(id, "hello").unwrap();
    assert_eq!(sender.send_text(left_id, "hello").err(), Some(ErrorCode::Blocked));
    user.set_cell_reachable(true);
    cluster.advance_time(10 * DELIVERY_TIME);
    assert_eq!(list_texts(user, id), ["hello"]);
}
