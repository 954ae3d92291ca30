//! Posts, feeds and relations after a forced recovery that lost acknowledged writes.

use zimra_protocol::Cursor;

use super::*;

#[test]
fn new_post_gets_a_new_id_and_reaches_followers_that_saw_a_lost_one() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    create_posts(alice, 0..10);
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    let post_id = create_post(alice, "lost");
    wait_for_delivery(&cluster);
    let cursors =
        [alice, bob].map(|it| load_page(it, SyncPosition::Newest, 1).unwrap().since_cursor);
    recover_cell();

    assert!(!create_posts(alice, 10..12).contains(&post_id));
    wait_for_delivery(&cluster);
    let refresh_feed = |user, cursor| {
        load_page(user, SyncPosition::Since(cursor), 20).map(|it| list_texts(&it.items))
    };
    assert_eq!(refresh_feed(alice, cursors[0]), Err(ErrorCode::CursorExpired));
    assert_eq!(refresh_feed(bob, cursors[1]).unwrap(), ["11", "10"]);
    set_following(carol, alice, true).unwrap();
    for _ in ["in the cell", "in the archive"] {
        assert_eq!([alice, bob, carol].map(load_feed), [["11", "10"]; 3]);
        assert_eq!(load_posts(bob, Some(alice.id)), format_numbers((0..12).rev()));
        assert_eq!(bob.execute(PostRequest::GetPost { post_id }), Err(ErrorCode::NotFound));
        assert_eq!(delete_post(alice, post_id), Err(ErrorCode::NotFound));
        (0..2).for_each(|_| wait_for_archiving(&cluster));
    }
}

#[test]
fn deletion_of_a_surviving_post_supersedes_a_lost_head() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_ids = create_posts(alice, 0..2);
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    create_post(alice, "lost");
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob).len(), 3);
    recover_cell();
    delete_post(alice, post_ids[1]).unwrap();
    wait_for_delivery(&cluster);
    assert!(!load_feed(bob).contains(&"1".to_owned()));
    assert_eq!(load_posts(bob, Some(alice.id)), ["0"]);
}

#[test]
fn new_follow_and_block_supersede_lost_ones_in_other_cells() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    create_post(alice, "kept");
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    for is_set in [true, false] {
        set_following(alice, bob, is_set).unwrap();
        set_blocked(alice, carol, is_set).unwrap();
    }
    wait_for_delivery(&cluster);
    recover_cell();
    let newcomer = TestUser::sign_up(&cluster, "newcomer", LAGOS);
    [alice, newcomer].into_iter().for_each(|user| set_following(user, bob, true).unwrap());
    set_blocked(alice, carol, true).unwrap();
    cluster.move_lease(alice.key.cell);
    create_post(bob, "new");
    wait_for_delivery(&cluster);
    assert_eq!([alice, newcomer].map(load_feed), [vec!["new", "kept"], vec!["new"]]);
    assert_eq!(set_following(carol, alice, true), Err(ErrorCode::Blocked));
}

#[test]
fn following_list_keeps_a_lost_account_without_its_handle() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    for author in [alice, TestUser::sign_up(&cluster, "lost", LAGOS)] {
        set_following(bob, author, true).unwrap();
    }
    recover_cell();
    assert_eq!(load_list(bob, 20, |page| PostRequest::ListFollowing { page }), ["alice", ""]);
}

#[test]
fn reply_list_survives_the_loss_of_its_second_eviction() {
    for is_number_reused in [false, true] {
        let cluster = TestCluster::new();
        let [alice, bob, _] = sign_up_users(&cluster);
        let post_ids = create_posts(alice, 0..20);
        let reply_and_evict = |post_ids: &[PostId], text| {
            for &post_id in post_ids {
                create_reply(bob, text, Some(post_id)).unwrap();
            }
            (0..3).for_each(|_| wait_for_archiving(&cluster));
        };
        reply_and_evict(&post_ids, "kept");
        let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
        reply_and_evict(&post_ids[..2], "lost");
        recover_cell();
        // One new header takes the number of a lost one, and replaces the chunk of both.
        reply_and_evict(&post_ids[2..][..usize::from(is_number_reused)], "other");
        for &post_id in &post_ids[..2] {
            assert_eq!(load_replies(bob, post_id), ["kept"]);
        }
        reply_and_evict(&post_ids[..1], "new");
        assert_eq!(load_replies(bob, post_ids[0]), ["kept", "new"]);
    }
}

#[test]
fn cursor_of_a_reply_list_skips_no_reply_that_takes_a_lost_position() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_id = create_post(alice, "parent");
    let create_replies =
        |texts: [_; 4]| texts.map(|it| create_reply(bob, it, Some(post_id)).unwrap());
    let load_cursor = |cursor| {
        let page = PageQuery { cursor, limit: 1 };
        match bob.execute(PostRequest::ListReplies { post_id, page })? {
            Response::Posts(page) => Ok(page.next_cursor),
            response => panic!("expected posts, got {response:?}"),
        }
    };
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    create_replies(["lost"; 4]);
    let cursor = load_cursor(None).unwrap();
    wait_for_delivery(&cluster);
    recover_cell();
    create_replies(["a", "b", "c", "d"]);
    assert_eq!(load_cursor(cursor), Err(ErrorCode::CursorExpired));
    assert_eq!(load_replies(bob, post_id), ["a", "b", "c", "d"]);
}

#[test]
fn new_notifications_get_new_numbers_and_the_gap_is_neither_listed_nor_unread() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_id = create_post(alice, "post");
    let send_replies = |count| {
        (0..count).for_each(|_| _ = create_reply(bob, "reply", Some(post_id)).unwrap());
        wait_for_delivery(&cluster);
    };
    let load_notifications = |cursor| {
        let page = PageQuery { cursor, limit: 2 };
        match alice.execute(PostRequest::ListNotifications { page }) {
            Ok(Response::Notifications(page)) => *page,
            result => panic!("expected notifications, got {result:?}"),
        }
    };
    send_replies(2);
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    send_replies(2);
    let lost_sequence = load_notifications(None).last_sequence;
    recover_cell();
    send_replies(3);

    for _ in ["in the cell", "in the archive"] {
        let mut pages = vec![load_notifications(None)];
        while let Some(cursor) = pages.last().unwrap().next_cursor {
            pages.push(load_notifications(Some(cursor)));
        }
        let sequences =
            pages.iter().map(|it| Vec::from_iter(it.items.iter().map(|it| it.sequence)));
        assert_eq!(
            Vec::from_iter(sequences),
            [vec![1_000_000_003, 1_000_000_002], vec![1_000_000_001, 2], vec![1]]
        );
        assert_eq!(pages[0].unread_count, 5);
        (0..2).for_each(|_| wait_for_archiving(&cluster));
    }
    alice.execute(PostRequest::MarkNotificationsRead { sequence: lost_sequence }).unwrap();
    assert_eq!(load_notifications(None).unread_count, 3);
}

fn load_next_like_cursor(
    user: TestUser,
    cursor: Option<Cursor>,
) -> Result<Option<Cursor>, ErrorCode> {
    let page = PageQuery { cursor, limit: 1 };
    user.execute(PostRequest::ListLikes { page }).map(|response| match response {
        Response::Likes(page) => page.next_cursor,
        _ => panic!("expected likes, got {response:?}"),
    })
}

#[test]
fn cursor_of_the_likes_expires_in_a_recovery() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_ids = create_posts(bob, 0..3);
    let like_posts = || {
        for &post_id in &post_ids {
            alice.execute(PostRequest::SetLiked { post_id, is_liked: true }).unwrap();
        }
    };
    let load_next_cursor = |cursor| load_next_like_cursor(alice, cursor);
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    like_posts();
    let lost_cursor = load_next_cursor(None).unwrap();
    recover_cell();
    like_posts();
    assert_eq!(load_next_cursor(lost_cursor), Err(ErrorCode::CursorExpired));
    let last_cursor = load_next_cursor(None).and_then(load_next_cursor).and_then(load_next_cursor);
    assert_eq!(last_cursor, Ok(None));
}

#[test]
fn cursor_of_the_likes_outlasts_the_finalization_of_an_upgrade() {
    let cluster = TestCluster::new();
    cluster.set_release(6);
    let [alice, bob, _] = sign_up_users(&cluster);
    cluster.prepare_forced_recovery(alice.key.cell)();
    for post_id in create_posts(bob, 0..2) {
        alice.execute(PostRequest::SetLiked { post_id, is_liked: true }).unwrap();
    }
    let cursor = load_next_like_cursor(alice, None).unwrap();
    cluster.set_release(7);
    cluster.move_lease(alice.key.cell);
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(load_next_like_cursor(alice, cursor), Ok(None));
    cluster.prepare_forced_recovery(alice.key.cell)();
    assert_eq!(load_next_like_cursor(alice, cursor), Err(ErrorCode::CursorExpired));
}
