//! One contract for every declared write. Its repeat has the first result and changes nothing: from
//! another session, after later writes, and whatever the wall clock reads. Its key with other content gets 409.

use std::collections::BTreeSet;

use zimra_protocol::api::{
    AccountRequest, Operation, PageQuery, Password, PositionUpdate, Role, SendOptions,
};
use zimra_protocol::moderation::{ReportReason, Target};
use zimra_protocol::{AccountId, IdCipher, PostId, PostKey, Timestamp};

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::{PASSWORD, build_sign_in, generate_key};

/// These need no session or end with their own, so `accounts::tests` and `push` test their repeats.
const SESSION_WRITES: [&str; 5] =
    ["SignUp", "SignIn", "Recover", "DeleteAccount", "SetPushSubscription"];

struct Fixture<'a> {
    user: TestUser<'a>,
    peer: TestUser<'a>,
    /// It has three messages of `peer`, and then one of `user`.
    direct: ConversationId,
    /// `user` is its admin, and `peer` a member.
    group: ConversationId,
    /// A post of `user`, and the reply of `peer`.
    posts: [PostId; 2],
}

struct Case {
    write: Operation,
    /// Other content for the same target. `None` if the write has only a target.
    conflict: Option<Operation>,
    /// Writes after which `write` would have an effect again.
    later_writes: Vec<Operation>,
}

impl Case {
    fn new(write: impl Into<Operation>) -> Self {
        Self { write: write.into(), conflict: None, later_writes: Vec::new() }
    }

    /// Uses `other` both as the conflict and as a later write.
    fn from_pair(write: impl Into<Operation>, other: impl Into<Operation>) -> Self {
        let other = other.into();
        Self { conflict: Some(other.clone()), ..Self::new(write) }.with_later_write(other)
    }

    fn with_later_write(mut self, write: impl Into<Operation>) -> Self {
        self.later_writes.push(write.into());
        self
    }
}

fn build_post(text: &str, reply_to: Option<PostId>) -> PostRequest {
    PostRequest::CreatePost { text: text.into(), reply_to, attachments: Vec::new() }
}

fn build_sharing(is_shared: bool) -> AccountRequest {
    AccountRequest::UpdateSettings {
        share_read_position: Some(is_shared),
        conversations_from: None,
    }
}

fn build_block(account_id: AccountId, is_blocked: bool) -> PostRequest {
    PostRequest::SetBlocked { account_id, is_blocked }
}

fn build_send(conversation_id: ConversationId, read_sequence: Option<u64>) -> ConversationRequest {
    let options = SendOptions { read_sequence, ..Default::default() }.into_field();
    ConversationRequest::SendMessage { conversation_id, text: "text".into(), options }
}

/// Returns a write of positions that `end_of_privacy` would let the peer see.
fn build_positions_case(conversation_id: ConversationId, end_of_privacy: Operation) -> Case {
    let build = |read_sequence| ConversationRequest::SetPositions {
        items: vec![PositionUpdate { conversation_id, delivered_sequence: 0, read_sequence }],
    };
    let case =
        (0..4).fold(Case::from_pair(build(3), build(0)), |it, _| it.with_later_write(build(0)));
    case.with_later_write(end_of_privacy)
}

const CASES: &[fn(&Fixture) -> Case] = &[
    |_| {
        let build =
            |it: &str| AccountRequest::UpdateProfile { display_name: None, bio: Some(it.into()) };
        Case::from_pair(build("first"), build("second"))
    },
    |_| Case::from_pair(build_sharing(false), build_sharing(true)),
    |_| {
        let build = |passwords: [&str; 2]| {
            let [current_password, password] = passwords.map(|it| Password(it.into()));
            AccountRequest::ChangePassword { current_password, password }
        };
        Case::from_pair(build([PASSWORD, "other password"]), build(["other password", PASSWORD]))
    },
    |_| {
        let write = AccountRequest::CreateRecoveryCode { password: Password(PASSWORD.into()) };
        Case::new(write.clone()).with_later_write(write)
    },
    |it| {
        let session_id = open_session(it.user).token.session_id;
        Case::new(AccountRequest::RevokeSession { session_id })
    },
    |it| {
        let (target, reason) = (Target::Account(it.peer.id), ReportReason::Spam);
        let build = |it: &str| AccountRequest::Report {
            target: target.clone(),
            reason,
            comment: it.into(),
        };
        Case::from_pair(build("first"), build("second"))
    },
    |_| Case::from_pair(build_post("first", None), build_post("second", None)),
    |it| {
        let build = |text: &str| PostRequest::Repost { post_id: it.posts[1], text: text.into() };
        Case::from_pair(build("first"), build("second"))
    },
    |it| {
        let build = |is_liked| PostRequest::SetLiked { post_id: it.posts[1], is_liked };
        Case::from_pair(build(true), build(false))
    },
    |_| {
        let build = |sequence| PostRequest::MarkNotificationsRead { sequence };
        Case::from_pair(build(0), build(1))
    },
    |it| {
        let build =
            |is_following| PostRequest::SetFollowing { account_id: it.peer.id, is_following };
        Case::from_pair(build(true), build(false))
    },
    |&Fixture { peer: TestUser { id: account_id, .. }, .. }| {
        let write = PostRequest::FollowWithBackfill { account_id, backfill_count: 5 };
        Case::from_pair(write, PostRequest::SetFollowing { account_id, is_following: false })
    },
    |it| Case::from_pair(build_block(it.peer.id, true), build_block(it.peer.id, false)),
    |it| Case::new(PostRequest::DeletePost { post_id: it.posts[0] }),
    |it| Case::new(PostRequest::RemoveReply { post_id: it.posts[0], reply_id: it.posts[1] }),
    |it| {
        let conflict = Some(build_send(it.direct, None).into());
        Case { conflict, ..Case::new(build_send(it.direct, Some(1))) }
    },
    |it| Case::from_pair(build_send(it.group, Some(0)), build_send(it.group, Some(1))),
    |it| Case::from_pair(build_send(it.direct, None), build_send(it.direct, Some(1))),
    |it| {
        let build = |title: &str| ConversationRequest::CreateConversation {
            member_ids: vec![it.peer.id],
            title: Some(title.into()),
        };
        Case::from_pair(build("First"), build("Second"))
    },
    |&Fixture { peer, direct: conversation_id, .. }| {
        let write =
            ConversationRequest::CreateConversation { member_ids: vec![peer.id], title: None };
        let (is_hidden, muted_until) = (Some(true), None);
        Case::new(write).with_later_write(ConversationRequest::UpdateRow {
            conversation_id,
            is_hidden,
            muted_until,
        })
    },
    |&Fixture { group: conversation_id, .. }| {
        let build = |it: &str| ConversationRequest::SetTitle { conversation_id, title: it.into() };
        Case::from_pair(build("First"), build("Second"))
    },
    |it| Case::new(ConversationRequest::DeleteMessage { conversation_id: it.direct, sequence: 4 }),
    |&Fixture { direct: conversation_id, .. }| {
        let build = |sequence| ConversationRequest::MarkRead { conversation_id, sequence };
        Case::from_pair(build(1), build(2))
    },
    |it| {
        let [add, remove] = build_member_changes(it);
        Case::from_pair(add, remove)
    },
    |it| {
        let [add, remove] = build_member_changes(it);
        Case::from_pair(remove, add)
    },
    |&Fixture { direct: conversation_id, .. }| {
        let build = |it: &str| ConversationRequest::EditMessage {
            conversation_id,
            sequence: 4,
            text: it.into(),
        };
        Case::from_pair(build("first"), build("second"))
    },
    |&Fixture { direct: conversation_id, .. }| {
        let build =
            |emoji| ConversationRequest::SetReaction { conversation_id, sequence: 1, emoji };
        Case::from_pair(build(Some("👍".into())), build(None))
    },
    |it| {
        it.user.execute(build_sharing(false)).unwrap();
        build_positions_case(it.direct, build_sharing(true).into())
    },
    |it| {
        it.user.set_blocked(it.peer, true);
        build_positions_case(it.direct, build_block(it.peer.id, false).into())
    },
    |&Fixture { user, direct: conversation_id, .. }| {
        let build = |it| ConversationRequest::UpdateRow {
            conversation_id,
            is_hidden: None,
            muted_until: Some(it),
        };
        Case::from_pair(
            build(user.cluster.get_time().wall + Duration::from_secs(1800)),
            build(Timestamp(0)),
        )
    },
    |&Fixture { group: conversation_id, .. }| {
        let write = ConversationRequest::CreateInvite { conversation_id };
        Case::from_pair(write, ConversationRequest::RevokeInvite { conversation_id })
    },
    |&Fixture { group: conversation_id, .. }| {
        let write = ConversationRequest::RevokeInvite { conversation_id };
        Case::from_pair(write, ConversationRequest::CreateInvite { conversation_id })
    },
    |&Fixture { user, peer, .. }| {
        let conversation_id = peer.create_conversation(&[user], Some("Other")).unwrap();
        let departure = ConversationRequest::RemoveMember { conversation_id, account_id: user.id };
        user.execute(departure.clone()).unwrap();
        let response = peer.execute(ConversationRequest::CreateInvite { conversation_id });
        let Ok(Response::InviteToken(token)) = response else { panic!("{response:?}") };
        Case::from_pair(ConversationRequest::AcceptInvite { token }, departure)
    },
];

fn build_member_changes(fixture: &Fixture) -> [ConversationRequest; 2] {
    let (conversation_id, account_id) = (fixture.group, fixture.peer.id);
    [
        ConversationRequest::AddMember { conversation_id, account_id, role: Some(Role::Admin) },
        ConversationRequest::RemoveMember { conversation_id, account_id },
    ]
}

fn open_session(user: TestUser<'_>) -> TestUser<'_> {
    TestUser::open_session(user.cluster, &build_sign_in("amara", PASSWORD)).unwrap()
}

fn create_fixture(cluster: &TestCluster) -> Fixture<'_> {
    let (user, peer, group) = create_far_group(cluster);
    let direct = user.create_conversation(&[peer], None).unwrap();
    [peer, peer, peer].iter().for_each(|it| drop(it.send_text(direct, "text").unwrap()));
    user.execute(build_send(direct, Some(0))).unwrap();
    let create_post =
        |author: TestUser, reply_to| match author.execute(build_post("text", reply_to)) {
            Ok(Response::Post(post, _)) => post.decode().unwrap().post_id,
            result => panic!("expected a post, got {result:?}"),
        };
    let post_id = create_post(user, None);
    let posts = [post_id, create_post(peer, Some(post_id))];
    cluster.advance_time(Duration::from_secs(20));
    Fixture { user, peer, direct, group, posts }
}

/// Returns what both accounts read, once all notices have arrived.
fn read_everything(fixture: &Fixture) -> Vec<Result<Response, ErrorCode>> {
    fixture.user.cluster.advance_time(Duration::from_secs(40));
    let page = PageQuery { cursor: None, limit: 100 };
    let position = SyncPosition::Newest;
    let mut reads: Vec<Operation> = vec![
        AccountRequest::GetProfile { account_id: None }.into(),
        AccountRequest::GetSettings.into(),
        AccountRequest::ListSessions.into(),
        PostRequest::ListPosts { account_id: None, page }.into(),
        PostRequest::ListReplies { post_id: fixture.posts[0], page }.into(),
        PostRequest::ListFollowing { page }.into(),
        PostRequest::ListBlocks { page }.into(),
        PostRequest::ListLikes { page }.into(),
        PostRequest::ListNotifications { page }.into(),
        ConversationRequest::ListConversations { position, limit: 100, allow_unresolved: false }
            .into(),
    ];
    for conversation_id in [fixture.direct, fixture.group] {
        let range = MessageRange::Newest;
        reads.push(ConversationRequest::ListMessages { conversation_id, range, limit: 100 }.into());
        reads.push(ConversationRequest::GetConversation { conversation_id }.into());
    }
    let users = [fixture.user, fixture.peer];
    users.iter().flat_map(|user| reads.iter().map(|it| user.execute(it.clone()))).collect()
}

/// Omits what the manual lets differ in a repeat: the receipt, and the current state of the target.
fn summarize_response(response: Response) -> String {
    match response {
        Response::Message(message, _) => format!("{message:?}"),
        Response::Post(post, _) => format!("{:?}", post.decode().unwrap().post_id),
        Response::Conversation(conversation) => format!("{:?}", conversation.conversation_id),
        Response::Profile(_) | Response::Settings(_) => String::new(),
        response => format!("{response:?}"),
    }
}

/// Returns the name of the write, and the clauses of the contract that it breaks.
fn check_case(build_case: fn(&Fixture) -> Case, offset_hours: i64) -> (String, Vec<&'static str>) {
    let cluster = create_cluster_with(|config| config.archive_tail_age_s = 5);
    let fixture = create_fixture(&cluster);
    let Case { write, conflict, later_writes } = build_case(&fixture);
    let name =
        format!("{write:?}").split(|it: char| !it.is_alphabetic()).nth(1).unwrap().to_owned();
    let execute_with_offset = |request: &Request, offset_hours| {
        cluster.set_clock_offset(offset_hours);
        let result = cluster.execute_request(request);
        cluster.set_clock_offset(0);
        result.map(summarize_response).map_err(|error| error.code)
    };
    let request = fixture.user.build_request(write);
    let first_result = execute_with_offset(&request, offset_hours);
    let mut violations = Vec::from_iter(first_result.is_err().then_some("it is refused"));
    let before_conflict = read_everything(&fixture);
    if let Some(operation) = conflict {
        let result = execute_with_offset(&Request { operation, ..request.clone() }, 0);
        violations.extend((result != Err(ErrorCode::IdempotencyConflict)).then_some("no 409"));
        violations.extend(
            (read_everything(&fixture) != before_conflict).then_some("a conflict has an effect"),
        );
    }
    later_writes.into_iter().for_each(|it| drop(fixture.user.execute(it).unwrap()));
    let token = Some(open_session(fixture.user).token);
    cluster.move_lease(fixture.user.key.cell);
    let before_repeat = read_everything(&fixture);
    let result = execute_with_offset(&Request { token, ..request }, -offset_hours);
    violations.extend((result != first_result).then_some("a repeat has another result"));
    violations
        .extend((read_everything(&fixture) != before_repeat).then_some("a repeat has an effect"));
    (name, violations)
}

#[test]
fn every_declared_write_keeps_the_contract() {
    let mut results = Vec::new();
    for offset_hours in [0, 1, -1] {
        results.extend(CASES.iter().map(|&it| check_case(it, offset_hours)));
    }
    let tested = results.iter().map(|it| it.0.as_str()).chain(SESSION_WRITES);
    let declared =
        [AccountRequest::WRITE_NAMES, PostRequest::WRITE_NAMES, ConversationRequest::WRITE_NAMES];
    assert_eq!(BTreeSet::from_iter(tested), BTreeSet::from_iter(declared.concat()));
    results.retain(|(_, violations)| !violations.is_empty());
    assert_eq!(results, []);
}

#[test]
fn send_with_a_read_sequence_keeps_its_result_across_the_finalization_of_an_upgrade() {
    let cluster = create_cluster_with(|config| config.archive_tail_age_s = 5);
    cluster.set_release(6);
    let (near, far, id) = create_far_pair(&cluster);
    let execute = |request: &Request| {
        cluster.execute_request(request).map(summarize_response).map_err(|error| error.code)
    };
    let mut requests = Vec::new();
    for is_blocked in [true, false] {
        near.set_blocked(far, is_blocked);
        for request in [near, far].map(|user| user.build_request(build_send(id, Some(0)))) {
            let result = execute(&request);
            assert_eq!(result.is_err(), is_blocked);
            requests.push((request, result));
        }
    }
    cluster.set_release(7);
    // First the tail has the messages, and then the archive.
    for _ in 0..2 {
        requests.iter().for_each(|(request, expected)| assert_eq!(execute(request), *expected));
        cluster.advance_time(Duration::from_secs(300));
    }
}

const RESTORE_GENERATION: u64 = zimra_protocol::STRICT_GENERATION_FLAG | 1_790_000_000;

/// Restores with the next generation, and returns the ids that clients then load.
fn restore_cell(user: TestUser) -> IdCipher {
    user.cluster
        .restart_with_config(user.key.cell, |it| it.restore_generation += RESTORE_GENERATION);
    user.cluster.get_access_service().get_cipher().clone()
}

#[test]
fn results_around_a_suspension_survive_a_restore() {
    let cluster = create_cluster();
    let [user, peer] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    user.execute(build_post("text", None)).unwrap();
    let keys = [generate_key(), generate_key()];
    let execute_write = |cipher: &IdCipher, index: usize| {
        let post_id = cipher.encrypt_post(PostKey { author: user.key, sequence: 1 });
        let writes = [
            PostRequest::DeletePost { post_id },
            build_block(cipher.encrypt_account(peer.key), true),
        ];
        let request = user.build_request(writes[index].clone());
        let request = Request { idempotency_key: Some(keys[index].clone()), ..request };
        cluster.execute_request(&request).err().map(|error| error.code)
    };
    let cipher = cluster.get_access_service().get_cipher().clone();
    assert_eq!(execute_write(&cipher, 0), None);
    set_suspended(user, true);
    assert_eq!([0, 1].map(|it| execute_write(&cipher, it)), [Some(ErrorCode::Suspended); 2]);
    set_suspended(user, false);
    let cipher = restore_cell(user);
    assert_eq!([0, 1].map(|it| execute_write(&cipher, it)), [None, Some(ErrorCode::Suspended)]);
}

#[test]
fn refusal_that_a_restored_cluster_stored_before_the_finalization_stays() {
    let cluster = create_cluster_with(|config| config.restore_generation = RESTORE_GENERATION);
    cluster.set_release(6);
    let [user, peer] = ["amara", "bashir"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let request = user.build_request(build_block(peer.id, true));
    for is_suspended in [true, false] {
        set_suspended(user, is_suspended);
        assert_eq!(cluster.execute_request(&request).unwrap_err().code, ErrorCode::Suspended);
        cluster.set_release(7);
        cluster.advance_time(Duration::from_secs(60));
    }
}

#[test]
fn no_restore_changes_the_content_of_a_write() {
    for build_case in CASES {
        let build_write = |generation| {
            let cluster = create_cluster_with(|config| config.restore_generation = generation);
            let write = build_case(&create_fixture(&cluster)).write;
            write.to_original_ids(cluster.get_access_service().get_cipher())
        };
        // Groups and invitations derive from keys, and each thread generates the same.
        let [original, restored] = [0, RESTORE_GENERATION].map(|generation| {
            std::thread::scope(|scope| scope.spawn(|| build_write(generation)).join().unwrap())
        });
        assert_eq!(original, restored);
    }
}
