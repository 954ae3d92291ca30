//! Every pass over the conversation list ends, and has each row once.

use std::collections::BTreeMap;

use zimra_protocol::Cursor;
use zimra_protocol::api::{AccountRequest, ContactPolicy, ConversationState};

use super::*;
use crate::testing::user::LIMA;

/// Ten times the default `limit`.
const GROUP_COUNT: usize = 200;

/// Follows `has_more` from `position`, and calls `change` after each page. Returns the rows and the
/// last `since_cursor`.
fn read_pass(
    user: TestUser,
    mut position: SyncPosition,
    limit: u32,
    mut change: impl FnMut(usize),
) -> (Vec<Conversation>, Cursor) {
    let mut rows = Vec::new();
    for page_index in 0..2 * GROUP_COUNT {
        let page = user.list_conversations(position, limit);
        rows.extend(page.items);
        if !page.has_more {
            return (rows, page.since_cursor);
        }
        position =
            page.next_cursor.map_or(SyncPosition::Since(page.since_cursor), SyncPosition::Before);
        change(page_index);
    }
    panic!("the pass has not ended after {} rows", rows.len());
}

/// Returns the `unread_count` of each of `rows`, which must be distinct.
fn collect_counts(rows: &[Conversation]) -> BTreeMap<ConversationId, u64> {
    let counts = BTreeMap::from_iter(rows.iter().map(|it| (it.conversation_id, it.unread_count)));
    assert_eq!(counts.len(), rows.len(), "a row is repeated");
    counts
}

#[test]
fn passes_of_an_account_with_a_block_end_during_an_outage_and_since_corrects_the_counts_after_it() {
    for limit in [1, 20] {
        let cluster = create_cluster();
        let [reader, admin, blocked] = [("amara", LAGOS), ("bashir", DHAKA), ("carmen", LIMA)]
            .map(|(handle, home)| TestUser::sign_up(&cluster, handle, home));
        reader.set_blocked(blocked, true);
        let start = reader.list_conversations(SyncPosition::Newest, 1).since_cursor;
        let ids = Vec::from_iter((0..GROUP_COUNT).map(|_| {
            let id = admin.create_conversation(&[reader, blocked], Some("Group")).unwrap();
            // The reader's cell gets no copy of a long text, and so lacks its sender.
            blocked.send_text(id, &"x".repeat(1000)).unwrap();
            id
        }));
        let build_counts = |count| BTreeMap::from_iter(ids.iter().map(|&id| (id, count)));
        cluster.advance_time(10 * DELIVERY_TIME);
        admin.set_cell_reachable(false);
        let (rows, cursor) = read_pass(reader, SyncPosition::Since(start), limit, drop);
        assert_eq!(collect_counts(&rows), build_counts(1));
        let (rows, _) = read_pass(reader, SyncPosition::Newest, limit, drop);
        assert_eq!(collect_counts(&rows), build_counts(1));
        assert_eq!(read_pass(reader, SyncPosition::Since(cursor), limit, drop).0, []);

        admin.set_cell_reachable(true);
        cluster.advance_time(10 * DELIVERY_TIME);
        let (rows, cursor) = read_pass(reader, SyncPosition::Since(cursor), limit, drop);
        assert_eq!(collect_counts(&rows), build_counts(0));
        assert_eq!(read_pass(reader, SyncPosition::Since(cursor), limit, drop).0, []);
    }
}

#[test]
fn pass_during_changes_and_handoffs_has_each_row_once_and_since_has_the_others() {
    for limit in [1, 20] {
        let cluster = create_cluster();
        let (admin, reader, first_id) = create_far_group(&cluster);
        let create_group = |_| admin.create_conversation(&[reader], Some("Group")).unwrap();
        let ids = Vec::from_iter((1..GROUP_COUNT).map(create_group).chain([first_id]));
        cluster.advance_time(DELIVERY_TIME);
        let mut expected = BTreeMap::from_iter(ids.iter().map(|&id| (id, 0)));
        let (rows, cursor) = read_pass(reader, SyncPosition::Newest, limit, |page_index| {
            let id = ids[page_index * 37 % GROUP_COUNT];
            admin.send_text(id, "text").unwrap();
            *expected.entry(id).or_default() += 1;
            if page_index % 4 == 0 {
                cluster.move_lease(reader.key.cell);
            }
            cluster.advance_time(DELIVERY_TIME / 4);
        });
        cluster.advance_time(10 * DELIVERY_TIME);
        let mut counts = collect_counts(&rows);
        counts
            .extend(collect_counts(&read_pass(reader, SyncPosition::Since(cursor), limit, drop).0));
        assert_eq!(counts, expected);
    }
}

#[test]
fn since_delivers_a_request_whose_state_a_follow_or_the_contact_policy_changes() {
    use ConversationState::{Active, Request as Requested};
    let cluster = create_cluster();
    let (stranger, user, _) = create_far_group(&cluster);
    stranger.create_conversation(&[user], None).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    let mut cursor = user.list_conversations(SyncPosition::Newest, 1).since_cursor;
    let set_following = |is_following| {
        user.execute(PostRequest::SetFollowing { account_id: stranger.id, is_following }).unwrap();
    };
    let set_policy = |policy| {
        user.execute(AccountRequest::UpdateSettings {
            share_read_position: None,
            conversations_from: Some(policy),
        })
        .unwrap();
    };
    let mut assert_states = |expected: &[ConversationState]| {
        let rows;
        (rows, cursor) = read_pass(user, SyncPosition::Since(cursor), 1, drop);
        assert_eq!(Vec::from_iter(rows.iter().map(|it| it.status.state)), expected);
    };
    for (is_accepted, expected) in [(true, Active), (false, Requested)] {
        set_following(is_accepted);
        assert_states(&[expected; 2]);
        set_following(is_accepted);
        assert_states(&[]);
    }
    for (policy, expected) in [
        (ContactPolicy::Everyone, &[Active; 2][..]),
        (ContactPolicy::Following, &[Requested; 2]),
        (ContactPolicy::Requests, &[]),
    ] {
        set_policy(policy);
        assert_states(expected);
    }
}

#[test]
#[should_panic(expected = "since omits the withheld title")]
fn since_delivers_a_row_whose_title_the_upgrade_withholds() {
    let cluster = create_cluster();
    cluster.set_old_rules(true);
    let (creator, user, _) = create_far_group(&cluster);
    user.set_blocked(creator, true);
    cluster.advance_time(DELIVERY_TIME);
    let cursor = user.list_conversations(SyncPosition::Newest, 1).since_cursor;
    cluster.set_old_rules(false);
    cluster.move_lease(user.key.cell);
    let (rows, _) = read_pass(user, SyncPosition::Since(cursor), 1, drop);
    let expected = zimra_protocol::api::ConversationKind::Group { title: String::new() };
    assert_eq!(
        Vec::from_iter(rows.into_iter().map(|it| it.kind)),
        [expected],
        "since omits the withheld title"
    );
}
