//! Accounts at their limits of conversations and event streams, and the size of an idle cell.

use zimra_protocol::StateMachine;
use zimra_protocol::api::MessageContent;
use zimra_protocol::limits::{MAX_EVENT_STREAMS, MAX_LISTED_CONVERSATIONS};

use super::*;

/// Returns a user, a stranger, and the stranger's group with the user, whose first record is a new title.
pub(super) fn create_renamed_group(
    cluster: &TestCluster,
) -> (TestUser<'_>, TestUser<'_>, ConversationId) {
    let [user, stranger] = ["amara", "chidi"].map(|it| TestUser::sign_up(cluster, it, LAGOS));
    let conversation_id = stranger.create_conversation(&[user], Some("Old")).unwrap();
    stranger
        .execute(ConversationRequest::SetTitle { conversation_id, title: "New".into() })
        .unwrap();
    (user, stranger, conversation_id)
}

/// Evicts every earlier row of `owner`.
pub(super) fn fill_list(owner: TestUser) {
    let list_conversations = || {
        let state = owner.cluster.get_state(owner.key.cell);
        Vec::from_iter(state.messaging.inboxes.list_last_changes(owner.key).map(|it| it.0))
    };
    let earlier = list_conversations();
    for _ in 0..MAX_LISTED_CONVERSATIONS {
        owner.create_conversation(&[], Some("Notes")).unwrap();
    }
    assert!(list_conversations().iter().all(|it| !earlier.contains(it)));
}

#[test]
fn evicted_conversation_returns_with_only_its_messages_unread() {
    let cluster = create_cluster();
    let (user, stranger, conversation_id) = create_renamed_group(&cluster);
    fill_list(user);
    stranger.send_text(conversation_id, "hello").unwrap();
    assert_eq!(user.list_conversations(SyncPosition::Newest, 1).items[0].unread_count, 1);
}

#[test]
fn read_that_restores_an_evicted_row_recounts_it() {
    let cluster = create_cluster();
    cluster.set_old_rules(true);
    let (user, stranger, conversation_id) = create_renamed_group(&cluster);
    stranger.send_text(conversation_id, "hello").unwrap();
    fill_list(user);
    cluster.set_old_rules(false);
    cluster.move_lease(user.key.cell);
    assert_eq!(user.get_conversation(conversation_id).unwrap().unread_count, 1);
}

#[test]
fn evicted_conversation_keeps_its_read_position_and_repeats_no_event() {
    let cluster = create_cluster();
    let (user, stranger, conversation_id) = create_renamed_group(&cluster);
    stranger.send_text(conversation_id, "hello").unwrap();
    fill_list(stranger);
    let stream = stranger.subscribe(None);
    user.send_text(conversation_id, "reply").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let events = stream.take_events();
    assert_eq!((list_sequences(&select_messages(&events)), events.len()), (vec![3], 1));
    assert_eq!(stranger.get_conversation(conversation_id).unwrap().read_sequence, 2);
}

#[test]
fn account_deletion_erases_the_messages_of_an_evicted_conversation() {
    let cluster = create_cluster();
    let (user, stranger, conversation_id) = create_renamed_group(&cluster);
    stranger.send_text(conversation_id, "hello").unwrap();
    fill_list(stranger);
    stranger.delete_account(crate::testing::user::PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(600));
    assert_eq!(user.list_history(conversation_id)[1].content, MessageContent::Deleted);
}

#[test]
fn stranger_evicts_no_other_conversation_even_if_the_account_has_never_read_it() {
    let cluster = create_cluster();
    let [user, friend, stranger] =
        ["amara", "bashir", "chidi"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    user.send_text(user.create_conversation(&[friend], None).unwrap(), "hello").unwrap();
    let sender = TestUser::sign_up(&cluster, "dayo", LAGOS);
    sender.send_text(sender.create_conversation(&[user], None).unwrap(), "unread").unwrap();
    for _ in 0..MAX_LISTED_CONVERSATIONS {
        _ = stranger.create_conversation(&[user], Some("Spam"));
    }
    friend.create_conversation(&[user], Some("Friends")).unwrap();
    let inboxes = &cluster.get_state(user.key.cell).messaging.inboxes;
    assert_eq!(inboxes.count_rows(user.key) as usize, MAX_LISTED_CONVERSATIONS);
    for peer in [friend, sender] {
        let row = inboxes.get_row(user.key, ConversationKey::from_pair(user.key, peer.key));
        assert!(row.is_some(), "the stranger's groups evicted another conversation");
    }
}

#[test]
fn all_permitted_streams_can_move_to_the_next_holder() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let mut streams = Vec::from_iter((0..MAX_EVENT_STREAMS).map(|_| user.subscribe(None)));
    assert!(streams.iter_mut().all(|stream| stream.take_error().is_none()));
    cluster.move_lease(user.key.cell);
    cluster.advance_time(DELIVERY_TIME);
    for _ in 0..MAX_EVENT_STREAMS {
        drop(streams.remove(0));
        let mut stream = user.resume_stream(None);
        assert_eq!(stream.take_error(), None, "the next holder refused a stream that moved");
        streams.push(stream);
    }
    assert_eq!(user.subscribe(None).take_error(), Some(ErrorCode::RateLimited));
}

#[test]
fn only_open_streams_of_other_satellites_count_toward_the_limit() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let subscribe = |_| user.subscribe_at(cluster.get_access_service(), None);
    let remote_streams = Vec::from_iter((0..200).map(subscribe));
    let _local_streams = Vec::from_iter((1..MAX_EVENT_STREAMS).map(|_| user.resume_stream(None)));
    let open_stream = || {
        let mut stream = user.subscribe(None);
        cluster.advance_time(DELIVERY_TIME);
        stream.take_error()
    };
    assert_eq!(open_stream(), Some(ErrorCode::RateLimited));
    cluster.advance_time(DELIVERY_TIME / 2);
    // The last polls of these streams outlast them.
    drop(remote_streams);
    assert_eq!(open_stream(), None);
}

#[test]
#[should_panic(expected = "the cell keeps the groups of a deleted account")]
fn groups_without_members_leave_their_cell() {
    const GROUP_COUNT: usize = 1000;
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    for _ in 0..GROUP_COUNT {
        user.create_conversation(&[], Some("Group")).unwrap();
    }
    user.delete_account(crate::testing::user::PASSWORD).unwrap();
    (0..4 * 48).for_each(|_| cluster.advance_time(Duration::from_secs(900)));
    let chunks = cluster.get_state(user.key.cell).take_checkpoint();
    let bytes_per_group = chunks.map(|chunk| chunk.len()).sum::<usize>() / GROUP_COUNT;
    assert!(
        bytes_per_group < 4,
        "the cell keeps the groups of a deleted account: bytes_per_group is {bytes_per_group}"
    );
}

#[test]
#[should_panic(expected = "the cell keeps ended blocks")]
fn ended_blocks_leave_their_cell() {
    const ACCOUNT_COUNT: usize = 32;
    let measure_cell = |has_blocks: bool| {
        let cluster = create_cluster();
        let sign_up = |index| TestUser::sign_up(&cluster, &format!("user{index}"), LAGOS);
        let users = Vec::from_iter((0..ACCOUNT_COUNT).map(sign_up));
        for user in &users {
            for &other in users.iter().filter(|other| other.key != user.key) {
                [has_blocks, false].into_iter().for_each(|it| user.set_blocked(other, it));
            }
        }
        (0..4 * 48).for_each(|_| cluster.advance_time(Duration::from_secs(900)));
        let chunks = cluster.get_state(users[0].key.cell).take_checkpoint();
        chunks.map(|chunk| chunk.len()).sum::<usize>()
    };
    let bytes_per_block =
        measure_cell(true).saturating_sub(measure_cell(false)) / ACCOUNT_COUNT.pow(2);
    assert!(
        bytes_per_block < 4,
        "the cell keeps ended blocks: bytes_per_block is {bytes_per_block}"
    );
}

#[test]
fn group_without_members_keeps_its_history_and_its_key() {
    let cluster = create_cluster();
    let user = TestUser::sign_up(&cluster, "amara", LAGOS);
    let (member_ids, title) = (Vec::new(), Some("Group".into()));
    let creation =
        user.build_request(ConversationRequest::CreateConversation { member_ids, title });
    let create_group =
        || to_conversation(cluster.execute_request(&creation).unwrap()).conversation_id;
    let (conversation_id, account_id) = (create_group(), user.id);
    user.send_text(conversation_id, "hello").unwrap();
    user.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    (0..4 * 48).for_each(|_| cluster.advance_time(Duration::from_secs(900)));
    assert_eq!(user.list_history(conversation_id).len(), 2);
    assert_eq!(create_group(), conversation_id);
    assert_eq!(user.send_text(conversation_id, "again").map(drop), Err(ErrorCode::NotFound));
}

#[test]
fn ended_block_ends_a_follow_that_a_forced_recovery_restores() {
    let cluster = create_cluster();
    let (blocker, follower, _) = create_far_pair(&cluster);
    follower
        .execute(PostRequest::SetFollowing { account_id: blocker.id, is_following: true })
        .unwrap();
    let recover_cell = cluster.prepare_forced_recovery(follower.key.cell);
    [true, false].into_iter().for_each(|it| blocker.set_blocked(follower, it));
    cluster.advance_time(Duration::from_secs(900));
    recover_cell();
    cluster.advance_time(Duration::from_secs(60));
    let state = cluster.get_state(follower.key.cell);
    assert!(!state.publishing.is_following(follower.key, blocker.key));
}
