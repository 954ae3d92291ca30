//! What a block, and the settings of conversations, keep from an account.

use zimra_protocol::api::ConversationState::{self, Active, Hidden, Request as Requested};
use zimra_protocol::api::{
    AccountRequest, ContactPolicy, ConversationKind, MessageContent, PageQuery, Role,
};
use zimra_protocol::{PostId, Timestamp};
use zimra_social::messaging::should_notify;

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::{LIMA, PASSWORD};

const PAGE: PageQuery = PageQuery { cursor: None, limit: 20 };

fn create_users(cluster: &TestCluster) -> [TestUser<'_>; 3] {
    [("amara", LAGOS), ("bashir", DHAKA), ("carmen", LIMA)]
        .map(|(handle, home)| TestUser::sign_up(cluster, handle, home))
}

fn list_states(user: TestUser, position: SyncPosition) -> Vec<ConversationState> {
    user.cluster.advance_time(DELIVERY_TIME);
    user.list_conversations(position, 20).items.iter().map(|it| it.status.state).collect()
}

fn build_row_update(
    conversation_id: ConversationId,
    is_hidden: Option<bool>,
    muted_until: Option<Timestamp>,
) -> ConversationRequest {
    ConversationRequest::UpdateRow { conversation_id, is_hidden, muted_until }
}

fn get_cursor(user: TestUser) -> SyncPosition {
    user.cluster.advance_time(DELIVERY_TIME);
    SyncPosition::Since(user.list_conversations(SyncPosition::Newest, 1).since_cursor)
}

fn is_notified(user: TestUser, id: ConversationId) -> bool {
    let conversation =
        user.cluster.get_access_service().shared.cipher.decrypt_conversation(id).unwrap();
    should_notify(
        &user.cluster.get_state(user.key.cell),
        user.key,
        conversation,
        user.cluster.get_time().wall,
    )
}

pub(super) fn create_post(user: TestUser, text: &str, reply_to: Option<PostId>) -> PostId {
    match user.execute(PostRequest::CreatePost {
        text: text.into(),
        reply_to,
        attachments: Vec::new(),
    }) {
        Ok(Response::Post(post, _)) => post.decode().unwrap().post_id,
        result => panic!("expected a post, got {result:?}"),
    }
}

fn list_replies(reader: TestUser, post_id: PostId) -> Result<Vec<String>, ErrorCode> {
    match reader.execute(PostRequest::ListReplies { post_id, page: PAGE })? {
        Response::Posts(page) => {
            Ok(page.items.iter().map(|it| it.decode().unwrap().text).collect())
        }
        response => panic!("expected posts, got {response:?}"),
    }
}

#[test]
fn block_hides_all_requests_of_a_stranger_and_no_accepted_conversation() {
    let cluster = create_cluster();
    let [user, stranger, friend] = create_users(&cluster);
    user.execute(PostRequest::SetFollowing { account_id: friend.id, is_following: true }).unwrap();
    let friend_id = friend.create_conversation(&[user], None).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let ids = [None, Some("1"), Some("2")]
        .map(|title| stranger.create_conversation(&[user], title).unwrap());
    assert_eq!(list_states(user, SyncPosition::Newest), [Requested, Requested, Requested, Active]);
    assert_eq!(list_states(stranger, SyncPosition::Newest), [Active; 3]);
    assert_eq!([friend_id, ids[0]].map(|it| is_notified(user, it)), [true, false]);
    user.execute(build_row_update(ids[2], Some(false), None)).unwrap();

    let since = get_cursor(user);
    user.set_blocked(stranger, true);
    cluster.move_lease(user.key.cell);
    // The accepted group loses its title.
    assert_eq!(list_states(user, since), [Active, Hidden, Hidden]);
    assert_eq!(list_states(user, SyncPosition::Newest), [Active; 2]);
    let list = ConversationRequest::ListConversationsInState {
        state: Hidden,
        position: SyncPosition::Newest,
        limit: 1,
        allow_unresolved: false,
    };
    assert!(
        matches!(user.execute(list), Ok(Response::Conversations(it)) if it.items.len() == 1 && it.has_more)
    );
}

#[test]
fn hidden_conversation_returns_with_its_next_record_and_a_mute_expires() {
    let cluster = create_cluster();
    let (admin, member, id) = create_far_group(&cluster);
    member.send_text(id, "first").unwrap();
    let stream = member.subscribe(None);
    let hiding = member.build_request(build_row_update(id, Some(true), None));
    cluster.execute_request(&hiding).unwrap();
    assert_eq!(list_states(member, SyncPosition::Newest), []);
    assert_eq!(stream.take_events()[0].body, EventBody::Settings { conversation_id: id });

    admin.send_text(id, "second").unwrap();
    let muted_until = Some(cluster.get_time().wall + 10 * DELIVERY_TIME);
    cluster.advance_time(DELIVERY_TIME);
    member.execute(build_row_update(id, None, muted_until)).unwrap();
    cluster.move_lease(member.key.cell);
    cluster.execute_request(&hiding).unwrap();
    assert_eq!(list_states(member, SyncPosition::Newest), [Active]);
    assert_eq!(member.get_conversation(id).unwrap().status.muted_until, muted_until);
    assert!(!is_notified(member, id));
    cluster.advance_time(10 * DELIVERY_TIME);
    assert!(is_notified(member, id));
}

#[test]
fn only_followed_accounts_reach_an_account_that_says_so() {
    let cluster = create_cluster();
    let [user, stranger, _] = create_users(&cluster);
    let conversations_from = Some(ContactPolicy::Following);
    user.execute(AccountRequest::UpdateSettings { share_read_position: None, conversations_from })
        .unwrap();
    let conversation_id = stranger.create_conversation(&[], Some("Group")).unwrap();
    let requests = [
        ConversationRequest::CreateConversation { member_ids: vec![user.id], title: None },
        ConversationRequest::CreateConversation {
            member_ids: vec![user.id],
            title: Some("1".into()),
        },
        ConversationRequest::AddMember { conversation_id, account_id: user.id, role: None },
    ]
    .map(|it| stranger.build_request(it));
    for is_following in [false, true] {
        user.execute(PostRequest::SetFollowing { account_id: stranger.id, is_following }).unwrap();
        for request in &requests {
            assert_eq!(cluster.execute_request(request).unwrap_err().code, ErrorCode::Blocked);
        }
    }
    assert_eq!(list_states(user, SyncPosition::Newest), []);
    requests.into_iter().for_each(|it| drop(stranger.execute(it.operation).unwrap()));
    assert_eq!(list_states(user, SyncPosition::Newest), [Active; 3]);
}

#[test]
fn suspended_or_deleted_account_gains_no_membership_or_role() {
    let cluster = create_cluster();
    let [admin, suspended, deleted] = create_users(&cluster);
    let ids =
        [&[suspended][..], &[]].map(|it| admin.create_conversation(it, Some("Group")).unwrap());
    set_suspended(suspended, true);
    deleted.delete_account(PASSWORD).unwrap();
    let add_member = |conversation_id, it: TestUser, role| {
        admin.execute(ConversationRequest::AddMember { conversation_id, account_id: it.id, role })
    };
    for account in [suspended, deleted] {
        assert_eq!(admin.create_conversation(&[account], Some("New")), Err(ErrorCode::NotFound));
        assert_eq!(add_member(ids[1], account, None), Err(ErrorCode::NotFound));
        assert_eq!(add_member(ids[0], account, Some(Role::Admin)), Err(ErrorCode::NotFound));
    }
    assert_eq!(add_member(ids[0], suspended, Some(Role::Member)), Ok(Response::Done));
}

#[test]
fn addition_during_an_outage_takes_effect_only_if_the_accounts_cell_admits_it() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let accounts @ [admitted, restricted, suspended, deleted] =
        ["admitted", "restricted", "suspended", "deleted"]
            .map(|it| TestUser::sign_up(&cluster, it, DHAKA));
    let conversations_from = Some(ContactPolicy::Following);
    restricted
        .execute(AccountRequest::UpdateSettings { share_read_position: None, conversations_from })
        .unwrap();
    let streams = [admitted, restricted].map(|it| it.subscribe(None));
    let [extended_id, shared_id] =
        [&[][..], &[suspended]].map(|it| admin.create_conversation(it, Some("Group")).unwrap());
    set_suspended(suspended, true);
    deleted.delete_account(PASSWORD).unwrap();

    admitted.set_cell_reachable(false);
    let created_id = admin.create_conversation(&accounts, Some("New")).unwrap();
    let add_admin = |conversation_id, it: TestUser| {
        let role = Some(Role::Admin);
        admin
            .execute(ConversationRequest::AddMember { conversation_id, account_id: it.id, role })
            .unwrap();
    };
    accounts.into_iter().for_each(|it| add_admin(extended_id, it));
    add_admin(shared_id, suspended);
    assert_eq!(admin.create_conversation(&[restricted], None), Err(ErrorCode::Unavailable));
    let list_roles = |id| {
        let members = admin.get_conversation(id).unwrap().members.unwrap().into_iter();
        Vec::from_iter(
            members
                .filter(|it| it.account.account_id != admin.id)
                .map(|it| (it.account.account_id, it.role)),
        )
    };
    for id in [created_id, extended_id] {
        assert_eq!(list_roles(id).len(), 4);
        admin.send_text(id, "text").unwrap();
    }
    cluster.move_lease(admin.key.cell);
    admitted.set_cell_reachable(true);
    assert!(restricted.get_conversation(created_id).is_err());
    cluster.advance_time(10 * DELIVERY_TIME);
    set_suspended(suspended, false);

    let expected =
        [(admitted.id, Role::Member), (admitted.id, Role::Admin), (suspended.id, Role::Member)];
    assert_eq!([created_id, extended_id, shared_id].map(list_roles), expected.map(|it| vec![it]));
    let list_unread_counts = |it: TestUser| {
        Vec::from_iter(
            it.list_conversations(SyncPosition::Newest, 20).items.iter().map(|it| it.unread_count),
        )
    };
    assert_eq!(
        [admitted, restricted, suspended].map(list_unread_counts),
        [vec![1, 1], vec![], vec![0]]
    );
    for it in [restricted, suspended] {
        assert_eq!(it.get_conversation(extended_id).err(), Some(ErrorCode::NotFound));
    }
    assert_eq!(
        admitted.list_history(created_id),
        admin
            .list_history(created_id)
            .into_iter()
            .map(|it| Message { idempotency_key: None, ..it })
            .collect::<Vec<_>>()
    );
    assert_eq!(streams.map(|it| it.take_events().is_empty()), [false, true]);
}

#[test]
fn held_notices_delay_no_erasure_and_not_the_refusal_that_releases_them() {
    let cluster = create_cluster();
    let [admin, deleted] = ["admin", "deleted"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let [member, suspended] =
        ["member", "suspended"].map(|it| TestUser::sign_up(&cluster, it, DHAKA));
    let [conversation_id, other_id] = [&[member][..], &[member, deleted]]
        .map(|it| admin.create_conversation(it, Some("Group")).unwrap());
    deleted.send_text(other_id, "text").unwrap();
    set_suspended(suspended, true);
    cluster.advance_time(DELIVERY_TIME);
    let stream = member.subscribe(None);

    member.set_cell_reachable(false);
    admin
        .execute(ConversationRequest::AddMember {
            conversation_id,
            account_id: suspended.id,
            role: None,
        })
        .unwrap();
    admin.send_text(conversation_id, "text").unwrap();
    cluster.advance_time(5 * DELIVERY_TIME);
    deleted.delete_account(PASSWORD).unwrap();
    cluster.advance_time(10 * DELIVERY_TIME);
    let erased_content = admin.list_history(other_id).remove(0).content;
    member.set_cell_reachable(true);
    cluster.advance_time(10 * DELIVERY_TIME);

    let mut messages = select_messages(&stream.take_events());
    messages.retain(|it| it.conversation_id == conversation_id);
    assert_eq!(
        (erased_content, list_sequences(&messages)),
        (MessageContent::Deleted, vec![1, 2, 3])
    );
    assert_eq!(messages[2].content, MessageContent::MemberRemoved { account: suspended.id });
}

#[test]
fn member_that_is_added_and_removed_during_an_outage_reads_only_that_period() {
    let cluster = create_cluster();
    let [admin, member, _] = create_users(&cluster);
    member.set_cell_reachable(false);
    let conversation_id = admin.create_conversation(&[member], Some("First")).unwrap();
    admin.send_text(conversation_id, "text").unwrap();
    admin
        .execute(ConversationRequest::RemoveMember { conversation_id, account_id: member.id })
        .unwrap();
    admin
        .execute(ConversationRequest::SetTitle { conversation_id, title: "Second".into() })
        .unwrap();
    member.set_cell_reachable(true);
    cluster.advance_time(10 * DELIVERY_TIME);
    let [row] = member.list_conversations(SyncPosition::Newest, 20).items.try_into().unwrap();
    let expected = (ConversationKind::Group { title: "First".into() }, 2, 1);
    assert_eq!((row.kind, row.last_sequence, row.unread_count), expected);
}

#[test]
fn no_text_of_a_blocked_member_reaches_its_blocker() {
    let cluster = create_cluster();
    let [blocker, blocked, other] = create_users(&cluster);
    let conversation_id = blocked.create_conversation(&[blocker, other], Some("Group")).unwrap();
    let direct_id = blocker.create_conversation(&[blocked], None).unwrap();
    blocked.send_text(direct_id, "earlier").unwrap();
    blocker.send_text(conversation_id, "first").unwrap();
    blocker.set_blocked(blocked, true);
    let (stream, text) = (blocker.subscribe(None), || String::from("abuse"));
    blocked
        .execute(AccountRequest::UpdateProfile { display_name: Some(text()), bio: Some(text()) })
        .unwrap();
    blocked.send_text(conversation_id, "abuse").unwrap();
    blocked
        .execute(ConversationRequest::EditMessage { conversation_id, sequence: 2, text: text() })
        .unwrap();
    blocked
        .execute(ConversationRequest::SetReaction {
            conversation_id,
            sequence: 1,
            emoji: Some("💩".into()),
        })
        .unwrap();

    let post_id = create_post(other, "post", None);
    create_post(blocked, "abuse", Some(post_id));
    cluster.advance_time(10 * DELIVERY_TIME);

    let reads: [zimra_protocol::api::Operation; _] = [
        ConversationRequest::ListMessages {
            conversation_id,
            range: MessageRange::Newest,
            limit: 20,
        }
        .into(),
        ConversationRequest::GetConversation { conversation_id }.into(),
        ConversationRequest::ListConversations {
            position: SyncPosition::Newest,
            limit: 20,
            allow_unresolved: false,
        }
        .into(),
        AccountRequest::GetProfile { account_id: Some(blocked.id) }.into(),
        AccountRequest::LookUpHandle { handle: "bashir".into() }.into(),
    ];
    let has_text = |text: String| text.contains("abuse") || text.contains('💩');
    for read in reads {
        let replies = [blocker, other].map(|it| format!("{:?}", it.execute(read.clone()).unwrap()));
        assert_eq!(replies.map(has_text), [false, true], "{read:?}");
    }
    assert!(!has_text(format!(
        "{:?}",
        blocker.execute(PostRequest::ListBlocks { page: PAGE }).unwrap()
    )));
    assert_eq!([blocker, other].map(|it| list_replies(it, post_id).unwrap().len()), [0, 1]);
    let messages = select_messages(&stream.take_events());
    assert_eq!(list_sequences(&messages), [2, 3, 4]);
    assert!(messages.iter().all(Message::is_withheld) && !has_text(format!("{messages:?}")));
    assert_eq!(blocker.list_history(direct_id)[0].content, MessageContent::Text("earlier".into()));

    let since = get_cursor(blocker);
    blocker.set_blocked(blocked, false);
    assert_eq!(blocker.list_history(conversation_id)[1].content, MessageContent::Text(text()));
    let [group, row] = blocker.list_conversations(since, 20).items.try_into().unwrap();
    assert!(has_text(format!("{:?}", group.last_message)));
    assert!(matches!(row.kind, ConversationKind::Direct { peer } if peer.display_name == "abuse"));
}

/// Returns the title and unread count of the only row of `user`, which a list and a single read agree on.
fn describe_row(user: TestUser, position: SyncPosition) -> (String, u64) {
    user.cluster.advance_time(DELIVERY_TIME);
    let [row] = user.list_conversations(position, 20).items.try_into().unwrap();
    let single = user.get_conversation(row.conversation_id).unwrap();
    assert_eq!(Conversation { members: None, ..single }, row);
    let ConversationKind::Group { title } = row.kind else {
        panic!("expected a group, got {row:?}")
    };
    (title.to_string(), row.unread_count)
}

#[test]
fn block_withholds_titles_and_messages_in_both_directions_and_they_are_not_unread() {
    // The group's cell is that of the reader, the sender or neither.
    for (creator_index, is_reader_blocking) in (0..3).flat_map(|it| [(it, true), (it, false)]) {
        let cluster = create_cluster();
        let users @ [reader, sender, other] = create_users(&cluster);
        let creator = users[creator_index];
        let conversation_id = creator.create_conversation(&users, Some("Group")).unwrap();
        let (account_id, role) = (sender.id, Some(Role::Admin));
        creator
            .execute(ConversationRequest::AddMember { conversation_id, account_id, role })
            .unwrap();

        let set_title = |title: &str| {
            sender
                .execute(ConversationRequest::SetTitle { conversation_id, title: title.into() })
                .unwrap()
        };
        let send_texts = |senders: &[TestUser], text: &str| {
            senders.iter().for_each(|it| _ = it.send_text(conversation_id, text).unwrap())
        };
        let set_blocked = |is_blocked| match is_reader_blocking {
            true => reader.set_blocked(sender, is_blocked),
            false => sender.set_blocked(reader, is_blocked),
        };
        set_title("secret 1");
        send_texts(&[sender, other], "text");
        let since = get_cursor(reader);
        reader.execute(build_row_update(conversation_id, Some(false), None)).unwrap();
        set_blocked(true);
        assert_eq!(describe_row(reader, since), (String::new(), 1));

        // A notice has neither a long text nor the senders of a backlog.
        let stream = reader.subscribe(None);
        send_texts(&[sender], &"secret ".repeat(100));
        reader.set_cell_reachable(false);
        if creator_index > 0 {
            send_texts(&[other], "text");
        }
        reader.set_cell_reachable(true);
        if creator_index == 0 {
            send_texts(&[other], "text");
        }
        set_title("secret 2");
        send_texts(&[sender], "secret");
        cluster.advance_time(10 * DELIVERY_TIME);
        cluster.move_lease(reader.key.cell);
        assert_eq!(describe_row(reader, SyncPosition::Newest), (String::new(), 2));
        assert_eq!(describe_row(other, SyncPosition::Newest).0, "secret 2");
        let (history, events) = (reader.list_history(conversation_id), stream.take_events());
        assert_eq!(select_messages(&events).len(), 4);
        assert!(!format!("{history:?} {events:?}").contains("secret"));

        let since = get_cursor(reader);
        set_blocked(false);
        assert_eq!(describe_row(reader, since), ("secret 2".into(), 5));
    }
}

#[test]
fn list_of_an_account_with_a_block_outlasts_the_cell_of_its_group() {
    let cluster = create_cluster();
    let [reader, sender, other] = create_users(&cluster);
    let id = other.create_conversation(&[reader, sender], Some("Group")).unwrap();
    reader.set_blocked(sender, true);
    let count_unread = |position| {
        let page = reader.list_conversations(position, 20);
        (page.items[0].unread_count, SyncPosition::Since(page.since_cursor))
    };
    let mut position = SyncPosition::Newest;
    // The reader's cell has the sender of a short message only.
    for (text_length, expected_during_outage) in [(10, 0), (1000, 1)] {
        sender.send_text(id, &"x".repeat(text_length)).unwrap();
        cluster.advance_time(10 * DELIVERY_TIME);
        other.set_cell_reachable(false);
        let (unread_count, since) = count_unread(position);
        assert_eq!(unread_count, expected_during_outage);
        other.set_cell_reachable(true);
        position = since;
    }
    cluster.advance_time(10 * DELIVERY_TIME);
    assert_eq!(count_unread(position).0, 0);
}

#[test]
fn blocked_account_reads_no_post_and_leaves_its_blockers_threads() {
    let cluster = create_cluster();
    let [blocker, blocked, other] = create_users(&cluster);
    let post_id = create_post(blocker, "post", None);
    create_post(blocked, "reply", Some(post_id));
    let other_id = create_post(other, "post", None);
    create_post(blocker, "reply", Some(other_id));
    blocker.set_blocked(blocked, true);
    for read in [
        PostRequest::GetPost { post_id },
        PostRequest::ListReplies { post_id, page: PAGE },
        PostRequest::ListPosts { account_id: Some(blocker.id), page: PAGE },
    ] {
        assert_eq!(blocked.execute(read), Err(ErrorCode::NotFound));
    }
    assert_eq!(list_replies(blocked, other_id), Ok(vec![]));
    assert_eq!(list_replies(other, post_id), Ok(vec![]));
    blocker.set_blocked(blocked, false);
    assert_eq!(list_replies(other, post_id).unwrap(), ["reply"]);
}

#[test]
fn author_removes_a_reply_of_any_age_for_good() {
    for age_s in [0, 48 * 3600] {
        let cluster = create_cluster();
        let [author, replier, other] = create_users(&cluster);
        let post_id = create_post(author, "post", None);
        let reply = replier.build_request(PostRequest::CreatePost {
            text: "abuse".into(),
            reply_to: Some(post_id),
            attachments: Vec::new(),
        });
        let Ok(Response::Post(post, _)) = cluster.execute_request(&reply) else {
            panic!("expected a post")
        };
        create_post(other, "kept", Some(post_id));
        (0..age_s / 900).for_each(|_| cluster.advance_time(900 * DELIVERY_TIME));
        let removal =
            PostRequest::RemoveReply { post_id, reply_id: post.decode().unwrap().post_id };
        assert_eq!(other.execute(removal.clone()), Err(ErrorCode::Forbidden));
        assert_eq!(
            author.execute(PostRequest::RemoveReply { post_id, reply_id: post_id }),
            Err(ErrorCode::NotFound)
        );
        for _ in 0..2 {
            assert_eq!(author.execute(removal.clone()), Ok(Response::Done));
            cluster.execute_request(&reply).unwrap();
            assert_eq!(list_replies(other, post_id).unwrap(), ["kept"]);
            (0..age_s / 900).for_each(|_| cluster.advance_time(900 * DELIVERY_TIME));
        }
    }
}

#[test]
fn admin_deletes_a_members_message_and_each_repeat_keeps_its_result() {
    let cluster = create_cluster();
    let (admin, member, conversation_id) = create_far_group(&cluster);
    let [accepted, refused] = [(admin, member), (member, admin)].map(|(caller, sender)| {
        let sequence = sender.send_text(conversation_id, "text").unwrap().sequence;
        caller.build_request(ConversationRequest::DeleteMessage { conversation_id, sequence })
    });
    for is_swapped in [false, true] {
        for (it, role) in
            [(member, Role::Admin), (admin, Role::Member)].into_iter().filter(|_| is_swapped)
        {
            admin
                .execute(ConversationRequest::AddMember {
                    conversation_id,
                    account_id: it.id,
                    role: Some(role),
                })
                .unwrap();
        }
        assert_eq!(cluster.execute_request(&accepted), Ok(Response::Done));
        assert_eq!(cluster.execute_request(&refused).unwrap_err().code, ErrorCode::Forbidden);
    }
    let history = member.list_history(conversation_id);
    assert_eq!(
        [&history[0].content, &history[1].content],
        [&MessageContent::Deleted, &MessageContent::Text("text".into())]
    );
}

#[test]
fn since_delivers_a_group_whose_last_message_a_block_changes() {
    let cluster = create_cluster();
    let [blocker, blocked, other] = create_users(&cluster);
    let [id, _] = [blocked, other].map(|sender| {
        let id = other.create_conversation(&[blocker, blocked], Some("Group")).unwrap();
        sender.send_text(id, "text").unwrap();
        id
    });
    for is_blocked in [true, false] {
        let since = get_cursor(blocker);
        blocker.set_blocked(blocked, is_blocked);
        let rows = blocker.list_conversations(since, 20).items.into_iter();
        let rows = rows.map(|it| (it.conversation_id, it.last_message.unwrap().is_withheld()));
        assert_eq!(Vec::from_iter(rows), [(id, is_blocked)]);
    }
}
