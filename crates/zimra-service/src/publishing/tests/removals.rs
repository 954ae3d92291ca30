//! What a refresh reports of deleted and hidden posts.

use zimra_protocol::Cursor;

use super::*;
use crate::testing::user::PASSWORD;

/// Returns the removed posts since `cursor`, and advances it.
fn refresh_feed(user: TestUser, cursor: &mut Cursor) -> Vec<PostId> {
    let page = load_page(user, SyncPosition::Since(*cursor), 20).unwrap();
    *cursor = page.since_cursor;
    page.removed_post_ids
}

#[test]
fn refresh_reports_each_kind_of_removal_and_then_nothing() {
    let remove_post: [fn(TestUser, TestUser, PostId); 6] = [
        |author, _, post_id| delete_post(author, post_id).unwrap(),
        |author, reader, _| set_following(reader, author, false).unwrap(),
        |author, reader, _| set_blocked(reader, author, true).unwrap(),
        |author, reader, _| set_blocked(author, reader, true).unwrap(),
        |author, _, _| set_suspended(author, true),
        |author, _, _| author.delete_account(PASSWORD).unwrap(),
    ];
    for remove_post in remove_post {
        let cluster = TestCluster::new();
        let [alice, bob, carol] = sign_up_users(&cluster);
        let post_id = create_post(alice, "removed");
        [alice, carol].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
        let mut cursor = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
        assert_eq!(refresh_feed(bob, &mut cursor), []);

        remove_post(alice, bob, post_id);
        wait_for_delivery(&cluster);
        assert_eq!(load_page(bob, SyncPosition::Newest, 20).unwrap().removed_post_ids, []);
        assert_eq!(refresh_feed(bob, &mut cursor), [post_id]);

        create_post(carol, "new");
        wait_for_delivery(&cluster);
        cluster.move_lease(bob.key.cell);
        assert_eq!(refresh_feed(bob, &mut cursor), []);
    }
}

#[test]
fn since_cursor_of_an_older_page_reports_a_removal_during_paging() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..4);
    let first = load_page(alice, SyncPosition::Newest, 2).unwrap();
    delete_post(alice, post_ids[3]).unwrap();
    let second = load_page(alice, SyncPosition::Before(first.next_cursor.unwrap()), 2).unwrap();
    let mut cursor = second.since_cursor;
    assert_eq!(refresh_feed(alice, &mut cursor), [post_ids[3]]);

    let older = load_page(alice, SyncPosition::Before(cursor), 20).unwrap();
    assert_eq!(list_texts(&older.items), format_numbers((0..3).rev()));
    assert_eq!(load_page(alice, SyncPosition::Since(older.since_cursor), 20).unwrap().items, []);
}
