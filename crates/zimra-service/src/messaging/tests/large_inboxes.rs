//! Blocks, follows, contact policies and lists of an account that has many groups.

use std::collections::BTreeMap;

use futures::future::join_all;
use zimra_protocol::Cursor;
use zimra_protocol::api::ConversationState;

use super::*;

/// Over one step of a pass.
const GROUP_COUNT: usize = 1200;
/// What one command may log for its own rows.
const MAX_CHANGE_COUNT: u64 = 130;

type Rows = BTreeMap<ConversationId, Conversation>;

/// A reader, and the creator of its [`GROUP_COUNT`] groups. Each has a message of the creator, and then
/// one of a third member.
fn create_groups(cluster: &TestCluster, location: (f64, f64)) -> (TestUser<'_>, TestUser<'_>) {
    let reader = TestUser::sign_up(cluster, "amara", LAGOS);
    let [creator, third] = ["bashir", "chidi"].map(|it| TestUser::sign_up(cluster, it, location));
    let create_group = |_| third.create_conversation(&[reader, creator], Some("Group")).unwrap();
    let ids = Vec::from_iter((0..GROUP_COUNT).map(create_group));
    for (sender, ids) in
        [creator, third].into_iter().flat_map(|it| ids.chunks(100).map(move |ids| (it, ids)))
    {
        let requests = Vec::from_iter(ids.iter().map(|&id| sender.build_send(id, "text")));
        let results =
            cluster.block_on(join_all(requests.iter().map(|it| cluster.send_request(it))));
        assert!(results.iter().all(Result::is_ok));
    }
    cluster.advance_time(DELIVERY_TIME);
    (reader, creator)
}

/// Runs `write`, and checks that it and its notices log few changes of `reader`.
fn check_change_count(reader: TestUser, write: impl FnOnce()) {
    let get_position = || {
        reader.cluster.get_state(reader.key.cell).messaging.inboxes.get_last_position(reader.key)
    };
    let start = get_position();
    write();
    reader.cluster.advance_time(DELIVERY_TIME);
    assert!(get_position() - start <= MAX_CHANGE_COUNT, "{}", get_position() - start);
}

/// Merges the pages by `since` into `rows`, and returns the last cursor.
fn synchronize_rows(reader: TestUser, rows: &mut Rows, mut cursor: Cursor) -> Cursor {
    loop {
        let page = reader.list_conversations(SyncPosition::Since(cursor), 200);
        rows.extend(page.items.into_iter().map(|it| (it.conversation_id, it)));
        cursor = page.since_cursor;
        if !page.has_more {
            return cursor;
        }
    }
}

fn list_rows(reader: TestUser) -> (Rows, Cursor) {
    let (mut rows, mut position) = (Rows::new(), SyncPosition::Newest);
    loop {
        let page = reader.list_conversations(position, 200);
        rows.extend(page.items.into_iter().map(|it| (it.conversation_id, it)));
        let Some(cursor) = page.next_cursor else { return (rows, page.since_cursor) };
        position = SyncPosition::Before(cursor);
    }
}

fn count_unread(rows: &Rows) -> usize {
    rows.values().map(|it| it.unread_count as usize).sum()
}

#[test]
fn block_changes_few_rows_itself_and_reads_stay_exact() {
    for (location, is_own_block) in [(LAGOS, true), (LAGOS, false), (DHAKA, true), (DHAKA, false)] {
        let cluster = create_cluster();
        let (reader, sender) = create_groups(&cluster, location);
        let (blocker, target) = if is_own_block { (reader, sender) } else { (sender, reader) };
        let (mut rows, mut cursor) = list_rows(reader);
        for (is_blocked, unread_count) in [(true, 1), (false, 2), (true, 1)] {
            check_change_count(reader, || blocker.set_blocked(target, is_blocked));
            let last_id = *rows.keys().next_back().unwrap();
            assert_eq!(reader.get_conversation(last_id).unwrap().unread_count, unread_count);
            cursor = synchronize_rows(reader, &mut rows, cursor);
            assert_eq!(count_unread(&rows), GROUP_COUNT * unread_count as usize);
            assert!(rows == list_rows(reader).0);
        }
    }
}

#[test]
fn since_delivers_a_row_that_was_read_during_a_block_which_no_pass_has_seen() {
    let cluster = create_cluster();
    let (reader, sender) = create_groups(&cluster, LAGOS);
    // The list starts a pass, which commits only after the unblock.
    cluster.set_background_delay(DELIVERY_TIME);
    check_change_count(reader, || reader.set_blocked(sender, true));
    let page = reader.list_conversations(SyncPosition::Newest, 200);
    reader.set_blocked(sender, false);
    let mut rows = Rows::from_iter(page.items.into_iter().map(|it| (it.conversation_id, it)));
    assert_eq!(count_unread(&rows), 200);
    synchronize_rows(reader, &mut rows, page.since_cursor);
    assert_eq!(count_unread(&rows), 2 * GROUP_COUNT);
}

#[test]
fn since_delivers_no_row_after_the_block_of_a_stranger() {
    let cluster = create_cluster();
    let (reader, _) = create_groups(&cluster, LAGOS);
    let (_, cursor) = list_rows(reader);
    reader.set_blocked(TestUser::sign_up(&cluster, "dara", LAGOS), true);
    let page = reader.list_conversations(SyncPosition::Since(cursor), 200);
    assert_eq!((page.items.len(), page.has_more), (0, false));
}

#[test]
fn pages_by_since_end_while_a_stranger_toggles_a_block_and_deliver_the_readers_own_block() {
    let cluster = create_cluster();
    let (reader, sender) = create_groups(&cluster, LAGOS);
    let stranger = TestUser::sign_up(&cluster, "dara", LAGOS);
    let (mut rows, mut cursor) = list_rows(reader);
    // A page has the time for one step of a pass.
    cluster.set_commit_delay(Duration::from_millis(600));
    for page_index in 0.. {
        assert!(page_index < 30, "the pages do not end");
        stranger.set_blocked(reader, page_index % 2 == 0);
        if page_index == 1 {
            reader.set_blocked(sender, true);
        }
        let page = reader.list_conversations(SyncPosition::Since(cursor), 200);
        rows.extend(page.items.into_iter().map(|it| (it.conversation_id, it)));
        cursor = page.since_cursor;
        if page_index == 0 {
            let stream = reader.subscribe(Some(cursor));
            cluster.advance_time(DELIVERY_TIME);
            assert!(page.has_more && stream.take_events().is_empty());
        } else if !page.has_more {
            break;
        }
    }
    assert_eq!(count_unread(&rows), GROUP_COUNT);
}

/// Returns a reader, and the creator of its [`GROUP_COUNT`] unused groups.
fn create_unused_groups(cluster: &TestCluster) -> (TestUser<'_>, TestUser<'_>) {
    let [reader, creator] = ["amara", "bashir"].map(|it| TestUser::sign_up(cluster, it, LAGOS));
    for _ in 0..GROUP_COUNT {
        creator.create_conversation(&[reader], Some("Group")).unwrap();
    }
    (reader, creator)
}

fn count_rows_in_state(rows: &Rows, state: ConversationState) -> usize {
    rows.values().filter(|it| it.status.state == state).count()
}

#[test]
fn stream_gets_one_event_for_each_of_the_many_requests_that_a_block_hides() {
    let cluster = create_cluster();
    let (reader, creator) = create_unused_groups(&cluster);
    let (mut rows, cursor) = list_rows(reader);
    check_change_count(reader, || reader.set_blocked(creator, true));
    let streams = [reader.subscribe(Some(cursor)), reader.subscribe(Some(cursor))];
    cluster.advance_time(DELIVERY_TIME);
    for stream in streams {
        let events = stream.take_events().into_iter();
        let events = events.filter(|it| matches!(it.body, EventBody::Settings { .. }));
        let mut ids = Vec::from_iter(events.filter_map(|it| it.body.get_conversation_id()));
        ids.sort_unstable();
        assert!(ids.iter().eq(rows.keys()));
    }
    let cursor = synchronize_rows(reader, &mut rows, cursor);
    assert_eq!(count_rows_in_state(&rows, ConversationState::Hidden), GROUP_COUNT);
    check_change_count(reader, || reader.set_blocked(creator, false));
    synchronize_rows(reader, &mut rows, cursor);
    assert_eq!(count_rows_in_state(&rows, ConversationState::Request), GROUP_COUNT);
}

#[test]
fn policy_and_follow_change_few_requests_themselves_and_since_delivers_all() {
    use zimra_protocol::api::{AccountRequest, ContactPolicy};
    let cluster = create_cluster();
    let (reader, creator) = create_unused_groups(&cluster);
    let (mut rows, mut cursor) = list_rows(reader);
    let set_policy = |policy| {
        let conversations_from = Some(policy);
        reader
            .execute(AccountRequest::UpdateSettings {
                share_read_position: None,
                conversations_from,
            })
            .unwrap();
    };
    let follow = PostRequest::SetFollowing { account_id: creator.id, is_following: true };
    let writes: [(&dyn Fn(), _); 4] = [
        (&|| set_policy(ContactPolicy::Everyone), ConversationState::Active),
        (&|| set_policy(ContactPolicy::Requests), ConversationState::Request),
        (&|| drop(reader.execute(follow.clone()).unwrap()), ConversationState::Active),
        // The block ends the follow.
        (&|| creator.set_blocked(reader, true), ConversationState::Request),
    ];
    for (write, expected_state) in writes {
        check_change_count(reader, write);
        cursor = synchronize_rows(reader, &mut rows, cursor);
        assert_eq!(count_rows_in_state(&rows, expected_state), GROUP_COUNT);
    }
}

#[test]
fn full_page_of_the_longest_edited_messages_of_one_cell_is_complete() {
    let cluster = create_cluster();
    let (admin, member, _) = create_far_group(&cluster);
    let [text, edited_text] =
        ["a", "b"].map(|it| it.repeat(zimra_protocol::limits::MAX_TEXT_BYTES));
    for _ in 0..200 {
        let conversation_id = admin.create_conversation(&[member], Some("Group")).unwrap();
        let sequence = admin.send_text(conversation_id, &text).unwrap().sequence;
        let text = edited_text.clone();
        admin
            .execute(ConversationRequest::EditMessage { conversation_id, sequence, text })
            .unwrap();
    }
    cluster.advance_time(DELIVERY_TIME);
    let rows = member.list_conversations(SyncPosition::Newest, 200).items;
    assert_eq!(rows.iter().filter(|it| it.last_message.is_some()).count(), 200);
}

#[test]
fn list_of_an_account_with_the_most_blocks_is_exact_on_a_slow_link() {
    use zimra_protocol::AccountKey;
    use zimra_social::publishing::SetBlocked;
    let cluster = create_cluster();
    let (admin, reader, _) = create_far_group(&cluster);
    let sender = TestUser::sign_up(&cluster, "chidi", LAGOS);
    let (cell, now) = (reader.key.cell, cluster.get_time().wall);
    let blocks = (1..zimra_protocol::limits::MAX_FOLLOWED_ACCOUNTS as u32).map(|it| {
        let (blocker_index, target) = (reader.key.index, AccountKey { cell, index: 1000 + it });
        let command =
            SetBlocked { blocker_index, target, is_blocked: true, fingerprint: None, now };
        cluster.get_holder(cell).propose_command(cell, command)
    });
    cluster.block_on(futures::future::try_join_all(blocks)).unwrap();
    for _ in 0..5 {
        let id = admin.create_conversation(&[reader, sender], Some("Group")).unwrap();
        for user in [sender, admin] {
            user.send_text(id, "text").unwrap();
        }
    }
    cluster.advance_time(DELIVERY_TIME);
    reader.set_blocked(sender, true);
    // A call with all blocks would time out.
    cluster.set_link_rate(10_000);
    assert_eq!(count_unread(&list_rows(reader).0), 5);
    cluster.advance_time(DELIVERY_TIME);
    admin.set_cell_reachable(false);
    assert_eq!(count_unread(&list_rows(reader).0), 5);
}
