//! Which sessions get a push, and when.

use zimra_protocol::api::{AccountRequest, PushSubscription};
use zimra_protocol::limits::{MAX_PUSH_SUBSCRIPTIONS, PUSH_INTERVAL};

use super::repeats::set_suspended;
use super::*;
use crate::testing::user::{LIMA, PASSWORD, build_sign_in};

const ORIGIN: &str = "https://push.example.org/";
/// Long enough for a notice and the wait for streams.
pub(super) const PUSH_TIME: Duration = Duration::from_secs(3);

pub(super) fn create_push_cluster() -> TestCluster {
    create_cluster_with(|config| {
        config.push.origins = vec![ORIGIN.into()];
        config.push.contact = "mailto:operator@example.org".into();
    })
}

fn build_change(endpoint: Option<String>) -> AccountRequest {
    let build = |endpoint| PushSubscription { endpoint, public_key: vec![4], auth_secret: [1; 16] };
    AccountRequest::SetPushSubscription { subscription: endpoint.map(build).map(Box::new) }
}

/// Also makes the conversations of strangers active, because a request causes no push.
pub(super) fn subscribe_at(user: TestUser, path: &str) {
    let conversations_from = Some(zimra_protocol::api::ContactPolicy::Everyone);
    user.execute(AccountRequest::UpdateSettings { share_read_position: None, conversations_from })
        .unwrap();
    user.execute(build_change(Some(format!("{ORIGIN}{path}")))).unwrap();
}

pub(super) fn open_device(user: TestUser) -> TestUser {
    let state = user.cluster.get_state(user.key.cell);
    let request = build_sign_in(&state.accounts.get(user.key.index).unwrap().handle, PASSWORD);
    drop(state);
    TestUser::open_session(user.cluster, &request).unwrap()
}

pub(super) fn get_path(user: TestUser) -> Option<String> {
    let Ok(Response::Push(status)) = user.execute(AccountRequest::GetPushStatus) else { panic!() };
    status.endpoint.map(|it| it.replace(ORIGIN, ""))
}

fn count_subscriptions(user: TestUser) -> usize {
    user.cluster.get_state(user.key.cell).push.list_subscriptions(user.key.index).len()
}

/// Returns the path and the unread counts of each push within `duration`.
pub(super) fn collect_pushes(cluster: &TestCluster, duration: Duration) -> Vec<String> {
    cluster.advance_time(duration);
    Vec::from_iter(cluster.take_pushes().into_iter().map(|(endpoint, content)| {
        let counts = Vec::from_iter(content.conversations.iter().map(|it| it.unread_count));
        format!("{} {counts:?}", endpoint.replace(ORIGIN, ""))
    }))
}

#[test]
fn request_causes_no_push_until_it_is_accepted() {
    let cluster = create_push_cluster();
    let (reader, sender, _) = create_far_pair(&cluster);
    reader.execute(build_change(Some(format!("{ORIGIN}phone")))).unwrap();
    let group = sender.create_conversation(&[reader], Some("Group")).unwrap();
    sender.send_text(group, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), [""; 0]);
    reader.send_text(group, "answer").unwrap();
    sender.send_text(group, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), ["phone [1]"]);
}

#[test]
fn new_notification_is_pushed_once() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "closed");
    let collect_counts = || {
        cluster.advance_time(2 * PUSH_INTERVAL);
        Vec::from_iter(cluster.take_pushes().into_iter().map(|it| it.1.notification_count))
    };
    sender
        .execute(PostRequest::SetFollowing { account_id: reader.id, is_following: true })
        .unwrap();
    assert_eq!(collect_counts(), [1]);
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_counts(), [0]);
}

#[test]
fn only_sessions_without_a_stream_get_a_push() {
    for is_reader_far in [false, true] {
        let cluster = create_push_cluster();
        let (near, far, id) = create_far_pair(&cluster);
        let (reader, sender) = if is_reader_far { (far, near) } else { (near, far) };
        let (local, remote) = (open_device(reader), open_device(reader));
        for (user, path) in
            [(reader, "closed"), (local, "local"), (remote, "remote"), (sender, "own")]
        {
            subscribe_at(user, path);
        }
        let _streams =
            [local.subscribe_at(cluster.get_holder(reader.key.cell), None), remote.subscribe(None)];
        cluster.advance_time(PUSH_TIME);
        sender.send_text(id, "text").unwrap();
        cluster.advance_time(PUSH_TIME);
        let [(endpoint, content)] = &cluster.take_pushes()[..] else { panic!("expected one push") };
        let item = content.conversations[0];
        assert_eq!(*endpoint, format!("{ORIGIN}closed"));
        assert_eq!((item.conversation_id, item.last_sequence, item.unread_count), (id, 1, 1));
        assert_eq!(collect_pushes(&cluster, 5 * PUSH_INTERVAL), [""; 0]);
    }
}

#[test]
fn later_messages_share_the_next_push_also_after_a_handoff() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    let group = sender.create_conversation(&[reader], Some("Group")).unwrap();
    subscribe_at(reader, "phone");
    sender.send_text(id, "text").unwrap();
    cluster.move_lease(reader.key.cell);
    assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["phone [1]"]);
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["phone [2]"]);
    for id in [id, id, group] {
        sender.send_text(id, "text").unwrap();
    }
    assert_eq!(collect_pushes(&cluster, PUSH_TIME), [""; 0]);
    cluster.move_lease(reader.key.cell);
    assert_eq!(collect_pushes(&cluster, 5 * PUSH_INTERVAL), ["phone [1, 4]"]);
}

#[test]
fn nothing_but_a_new_unread_message_causes_a_push() {
    let cluster = create_push_cluster();
    let (reader, sender, conversation_id) = create_far_pair(&cluster);
    for _ in 0..2 {
        sender.send_text(conversation_id, "earlier").unwrap();
    }
    subscribe_at(reader, "phone");
    for (user, request) in [
        (
            sender,
            ConversationRequest::EditMessage { conversation_id, sequence: 1, text: "a".into() },
        ),
        (
            sender,
            ConversationRequest::SetReaction {
                conversation_id,
                sequence: 1,
                emoji: Some("👍".into()),
            },
        ),
        (sender, ConversationRequest::DeleteMessage { conversation_id, sequence: 1 }),
        (reader, ConversationRequest::MarkRead { conversation_id, sequence: 1 }),
    ] {
        user.execute(request.clone()).unwrap();
        assert_eq!(collect_pushes(&cluster, PUSH_TIME), [""; 0], "{request:?}");
    }
}

#[test]
fn waiting_push_respects_what_was_committed_before_it() {
    let changes: [fn(TestUser, ConversationId); 5] = [
        |user, conversation_id| {
            drop(user.execute(ConversationRequest::MarkRead { conversation_id, sequence: 2 }))
        },
        |user, _| drop(user.execute(build_change(None))),
        |user, _| {
            drop(user.execute(AccountRequest::RevokeSession { session_id: user.token.session_id }))
        },
        |user, _| set_suspended(user, true),
        |user, _| user.delete_account(PASSWORD).unwrap(),
    ];
    for (change, expected_count) in changes.into_iter().zip([1, 0, 0, 1, 0]) {
        let cluster = create_push_cluster();
        let (reader, sender, id) = create_far_pair(&cluster);
        subscribe_at(reader, "phone");
        sender.send_text(id, "text").unwrap();
        assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["phone [1]"]);
        sender.send_text(id, "text").unwrap();
        cluster.move_lease(reader.key.cell);
        change(reader, id);
        assert_eq!(collect_pushes(&cluster, 5 * PUSH_INTERVAL), [""; 0]);
        assert_eq!(count_subscriptions(reader), expected_count);
    }
}

#[test]
fn failed_push_is_repeated_and_an_expired_subscription_is_removed() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    let devices = ["accepted", "expired", "unavailable"].map(|path| {
        let device = open_device(reader);
        subscribe_at(device, path);
        device
    });
    sender.send_text(id, "text").unwrap();
    assert_eq!(collect_pushes(&cluster, PUSH_TIME).len(), 3);
    assert_eq!(collect_pushes(&cluster, 10 * PUSH_INTERVAL), ["unavailable [1]"; 3]);
    assert_eq!(devices.map(|it| get_path(it).is_some()), [true, false, true]);
}

#[test]
fn subscriptions_are_bounded_and_a_repeat_changes_nothing() {
    let cluster = create_push_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let request = user.build_request(build_change(Some(format!("{ORIGIN}first"))));
    cluster.execute_request(&request).unwrap();
    subscribe_at(user, "second");
    cluster.execute_request(&request).unwrap();
    assert_eq!(get_path(user).unwrap(), "second");
    subscribe_at(open_device(user), "second");
    assert_eq!(get_path(user), None, "an endpoint belongs to one session");
    for index in 0..=MAX_PUSH_SUBSCRIPTIONS {
        subscribe_at(open_device(user), &index.to_string());
    }
    assert_eq!(count_subscriptions(user), MAX_PUSH_SUBSCRIPTIONS);
    for endpoint in ["https://example.org/a".to_owned(), format!("{ORIGIN}{}", "a".repeat(1024))] {
        assert_eq!(
            user.execute(build_change(Some(endpoint))).err(),
            Some(ErrorCode::InvalidRequest)
        );
    }
}

#[test]
fn blocked_member_causes_no_push_and_prevents_none() {
    for creator_index in 0..3 {
        let cluster = create_push_cluster();
        let users = [("amara", LAGOS), ("bashir", DHAKA), ("carmen", LIMA)]
            .map(|(handle, home)| TestUser::sign_up(&cluster, handle, home));
        let ([reader, blocked, other], mut members) = (users, users.to_vec());
        let id = members.remove(creator_index).create_conversation(&members, Some("1")).unwrap();
        reader.send_text(id, "answer").unwrap();
        other.send_text(id, "earlier").unwrap();
        reader.set_blocked(blocked, true);
        cluster.advance_time(PUSH_TIME);
        subscribe_at(reader, "phone");
        blocked.send_text(id, "abuse").unwrap();
        assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), [""; 0]);
        for sender in [blocked, other, blocked] {
            sender.send_text(id, "text").unwrap();
        }
        assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL).len(), 1);
    }
}

#[test]
fn block_cancels_a_waiting_push() {
    let cluster = create_push_cluster();
    let (reader, sender, id) = create_far_pair(&cluster);
    subscribe_at(reader, "phone");
    reader.send_text(id, "answer").unwrap();
    sender.send_text(id, "abuse").unwrap();
    assert_eq!(collect_pushes(&cluster, PUSH_TIME), ["phone [1]"]);
    sender.send_text(id, "abuse").unwrap();
    reader.set_blocked(sender, true);
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), [""; 0]);
}

#[test]
fn muted_message_does_not_push_another_conversations_edit() {
    let cluster = create_push_cluster();
    let (reader, sender, conversation_id) = create_far_pair(&cluster);
    let muted_id = sender.create_conversation(&[reader], Some("Group")).unwrap();
    sender.send_text(conversation_id, "earlier").unwrap();
    cluster.advance_time(PUSH_TIME);
    subscribe_at(reader, "phone");
    let muted_until = Some(cluster.get_time().wall + 10 * PUSH_INTERVAL);
    let mute =
        ConversationRequest::UpdateRow { conversation_id: muted_id, is_hidden: None, muted_until };
    reader.execute(mute).unwrap();
    sender.send_text(muted_id, "text").unwrap();
    // The message's notice must precede the edit's, within the wait for streams.
    cluster.advance_time(Duration::from_millis(500));
    let edit = ConversationRequest::EditMessage { conversation_id, sequence: 1, text: "a".into() };
    sender.execute(edit).unwrap();
    assert_eq!(collect_pushes(&cluster, 2 * PUSH_INTERVAL), [""; 0]);
}
