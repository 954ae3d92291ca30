//! Feeds and lists while the cell of one author does not answer.

use super::*;

#[test]
fn feed_page_ends_before_an_unreachable_post_and_its_cursors_skip_none() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    [alice, carol].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
    let start = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    for (author, text) in [(carol, "old"), (alice, "unreachable"), (carol, "new")] {
        create_post(author, text);
        wait_for_delivery(&cluster);
    }
    cluster.move_lease(bob.key.cell);
    alice.set_cell_reachable(false);
    let newest = load_page(bob, SyncPosition::Newest, 20).unwrap();
    let time = cluster.get_time().monotonic;
    let oldest = load_page(bob, SyncPosition::Since(start), 20).unwrap();
    assert!(
        cluster.get_time().monotonic - time < Duration::from_millis(250),
        "only one load waits"
    );
    assert_eq!([&newest, &oldest].map(|page| list_texts(&page.items)), [["new"], ["old"]]);
    assert!(newest.has_more && oldest.has_more);

    let load_texts = |position| load_page(bob, position, 20).map(|page| list_texts(&page.items));
    let positions = [
        SyncPosition::Before(newest.next_cursor.unwrap()),
        SyncPosition::Since(oldest.since_cursor),
    ];
    assert!(positions.map(load_texts).iter().all(|it| it.as_ref().unwrap_err().is_retryable()));
    create_post(bob, "own");
    assert_eq!(load_texts(SyncPosition::Since(newest.since_cursor)).unwrap(), ["own"]);
    alice.set_cell_reachable(true);
    assert_eq!(
        positions.map(|position| load_texts(position).unwrap()),
        [vec!["unreachable", "old"], vec!["own", "new", "unreachable"]]
    );
}

#[test]
fn reply_page_ends_before_an_unreachable_reply_unless_its_author_is_blocked() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let post_id = create_post(bob, "parent");
    for (author, text) in [(carol, "old"), (alice, "unreachable"), (carol, "new")] {
        create_reply(author, text, Some(post_id)).unwrap();
    }
    set_blocked(carol, alice, true).unwrap();
    alice.set_cell_reachable(false);
    let list_replies = |cursor| {
        bob.execute(PostRequest::ListReplies { post_id, page: PageQuery { cursor, limit: 20 } })
    };
    let Ok(Response::Posts(first)) = list_replies(None) else { panic!("expected a page") };
    assert_eq!(list_texts(&first.items), ["old"]);
    assert!(list_replies(first.next_cursor).unwrap_err().is_retryable());
    assert_eq!(load_replies(carol, post_id), ["old", "new"]);
    alice.set_cell_reachable(true);
    let Ok(Response::Posts(second)) = list_replies(first.next_cursor) else {
        panic!("expected a page")
    };
    assert_eq!(list_texts(&second.items), ["unreachable", "new"]);
}

#[test]
fn account_lists_keep_an_unreachable_account_without_its_names() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    [alice, carol].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
    set_blocked(carol, alice, true).unwrap();
    for (is_reachable, handle) in [(false, ""), (true, "alice")] {
        alice.set_cell_reachable(is_reachable);
        cluster.advance_time(Duration::from_secs(1));
        assert_eq!(
            load_list(bob, 20, |page| PostRequest::ListFollowing { page }),
            [handle, "carol"]
        );
        assert_eq!(load_list(carol, 20, |page| PostRequest::ListBlocks { page }), [handle]);
    }
}

#[test]
#[should_panic(expected = "the feed is unavailable")]
fn feed_has_the_posts_of_reachable_cells_behind_an_unreachable_post() {
    use crate::testing::user::{DHAKA, LAGOS};
    let cluster = TestCluster::new();
    let [reader, near, far] = [("reader", LAGOS), ("near", LAGOS), ("far", DHAKA)]
        .map(|(handle, home)| TestUser::sign_up(&cluster, handle, home));
    for author in [near, far] {
        let follow = PostRequest::SetFollowing { account_id: author.id, is_following: true };
        reader.execute(follow).unwrap();
        author
            .execute(PostRequest::CreatePost {
                text: "hello".into(),
                reply_to: None,
                attachments: Vec::new(),
            })
            .unwrap();
        cluster.advance_time(Duration::from_secs(2));
    }
    far.set_cell_reachable(false);
    let load = PostRequest::GetFeed { position: SyncPosition::Newest, limit: 20 };
    reader.execute(load).expect("the feed is unavailable");
}
