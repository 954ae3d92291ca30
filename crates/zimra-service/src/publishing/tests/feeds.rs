//! Paging, deletions and display names in feeds.

use zimra_social::outbox::{self, ApplyNotices};
use zimra_social::publishing::{AuthorHead, Notice};

use super::*;

#[test]
fn r17_since_yields_each_post_once_across_filtered_pages() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let start = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    for &post_id in &create_posts(alice, 0..55)[10..35] {
        delete_post(alice, post_id).unwrap();
    }
    wait_for_delivery(&cluster);

    let first = load_page(bob, SyncPosition::Since(start), 20).unwrap();
    assert_eq!(list_texts(&first.items), format_numbers((0..10).chain(35..45).rev()));
    let second = load_page(bob, SyncPosition::Since(first.since_cursor), 20).unwrap();
    assert_eq!(list_texts(&second.items), format_numbers((45..55).rev()));
    let third = load_page(bob, SyncPosition::Since(second.since_cursor), 20).unwrap();
    assert_eq!((third.items.len(), third.since_cursor), (0, second.since_cursor));
    assert_eq!([first.has_more, second.has_more, third.has_more], [true, false, false]);
}

#[test]
fn since_cursor_of_every_page_yields_exactly_the_posts_that_arrived_during_paging() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    create_posts(alice, 0..6);
    let mut pages = vec![load_page(alice, SyncPosition::Newest, 2).unwrap()];
    create_posts(alice, 6..8);
    while let Some(cursor) = pages.last().unwrap().next_cursor {
        pages.push(load_page(alice, SyncPosition::Before(cursor), 2).unwrap());
    }
    assert_eq!(pages.len(), 3);
    for page in pages {
        let newer = load_page(alice, SyncPosition::Since(page.since_cursor), 20).unwrap();
        assert_eq!(list_texts(&newer.items), format_numbers((6..8).rev()));
    }
}

#[test]
fn r17_older_pages_are_unaffected_by_new_posts() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    create_posts(alice, 0..40);
    let first = load_page(alice, SyncPosition::Newest, 20).unwrap();
    create_posts(alice, 40..45);
    let second = load_page(alice, SyncPosition::Before(first.next_cursor.unwrap()), 20).unwrap();
    assert_eq!(list_texts(&[first.items, second.items].concat()), format_numbers((0..40).rev()));
    assert_eq!((first.has_more, second.has_more, second.next_cursor), (true, false, None));
}

#[test]
fn r17_late_post_follows_the_cursor_of_a_newer_one() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    alice.set_cell_reachable(false);
    create_post(alice, "late");
    wait_for_delivery(&cluster);
    create_post(bob, "own");
    let seen = load_page(bob, SyncPosition::Newest, 20).unwrap();
    assert_eq!(list_texts(&seen.items), ["own"]);

    alice.set_cell_reachable(true);
    wait_for_delivery(&cluster);
    let unseen = load_page(bob, SyncPosition::Since(seen.since_cursor), 20).unwrap();
    assert_eq!(list_texts(&unseen.items), ["late"]);
}

#[test]
fn r20_foreign_cursor_and_bad_limit_are_refused() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let foreign = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    for cursor in [foreign, zimra_protocol::Cursor([0; 16])] {
        for position in [SyncPosition::Since(cursor), SyncPosition::Before(cursor)] {
            assert_eq!(load_page(alice, position, 20), Err(ErrorCode::InvalidCursor));
        }
        let page = PageQuery { cursor: Some(cursor), limit: 20 };
        for request in [
            PostRequest::ListPosts { account_id: None, page },
            PostRequest::ListReplies { post_id: create_post(alice, "parent"), page },
            PostRequest::ListFollowing { page },
            PostRequest::ListBlocks { page },
        ] {
            assert_eq!(alice.execute(request), Err(ErrorCode::InvalidCursor));
        }
    }
    for limit in [0, 201] {
        assert_eq!(load_page(alice, SyncPosition::Newest, limit), Err(ErrorCode::InvalidRequest));
    }
}

#[test]
fn cursor_outside_the_retained_entries_has_expired() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    create_posts(alice, 0..2);
    let page = load_page(alice, SyncPosition::Newest, 1).unwrap();
    create_posts(alice, 2..202);
    assert_eq!(load_feed(alice), format_numbers((2..202).rev()));
    let since = SyncPosition::Since(page.since_cursor);
    assert_eq!(list_texts(&load_page(alice, since, 1).unwrap().items), ["2"]);

    create_post(alice, "202");
    let cipher = cluster.get_access_service().shared.cipher.clone();
    let ahead = cipher.encrypt_cursor(zimra_protocol::CursorKind::Feed, alice.key, 204);
    for position in
        [since, SyncPosition::Before(page.next_cursor.unwrap()), SyncPosition::Since(ahead)]
    {
        assert_eq!(load_page(alice, position, 20), Err(ErrorCode::CursorExpired));
    }
}

#[test]
fn r18_stale_cache_of_a_later_holder_shows_no_deleted_post_or_old_name() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_ids = create_posts(alice, 0..2);
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), ["1", "0"]);

    let holders = [alice, bob].map(|user| (user.key.cell, get_satellite(&cluster, user.key.cell)));
    holders.iter().for_each(|&(cell, _)| cluster.move_lease(cell));
    delete_post(alice, post_ids[0]).unwrap();
    alice.execute(build_rename("Renamed")).unwrap();
    wait_for_delivery(&cluster);
    holders.iter().for_each(|&(cell, satellite)| cluster.move_lease_to(cell, satellite));

    for user in [alice, bob] {
        let posts = decode_posts(&load_page(user, SyncPosition::Newest, 20).unwrap().items);
        let actual: Vec<_> =
            posts.iter().map(|post| (&*post.text, &*post.author.display_name)).collect();
        assert_eq!(actual, [("1", "Renamed")]);
        assert_eq!(
            user.execute(PostRequest::GetPost { post_id: post_ids[0] }),
            Err(ErrorCode::NotFound)
        );
    }
}

#[test]
fn deletion_that_any_read_revealed_is_hidden_before_its_notice_arrives() {
    let reveal_deletion: [fn(TestUser, TestUser, PostId); 2] = [
        |reader, _, post_id| {
            assert_eq!(reader.execute(PostRequest::GetPost { post_id }), Err(ErrorCode::NotFound));
        },
        |reader, author, _| assert!(load_posts(reader, Some(author.id)).is_empty()),
    ];
    for reveal_deletion in reveal_deletion {
        let cluster = TestCluster::new();
        let [alice, bob, _] = sign_up_users(&cluster);
        let post_id = create_post(alice, "deleted");
        set_following(bob, alice, true).unwrap();
        assert_eq!(load_feed(bob), ["deleted"]);

        alice.set_cell_reachable(false);
        delete_post(alice, post_id).unwrap();
        cluster.advance_time(Duration::from_millis(500));
        assert_eq!(load_feed(bob), ["deleted"]);
        alice.set_cell_reachable(true);
        reveal_deletion(bob, alice, post_id);
        assert!(load_feed(bob).is_empty());
    }
}

#[test]
fn miss_is_an_error_while_the_author_is_unreachable() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_post(alice, "archived");
    set_following(bob, alice, true).unwrap();
    wait_for_archiving(&cluster);
    alice.set_cell_reachable(false);
    assert!(load_page(bob, SyncPosition::Newest, 20).unwrap_err().is_retryable());
    alice.set_cell_reachable(true);
    assert_eq!(load_feed(bob), ["archived"]);
}

#[test]
fn concurrent_loads_share_their_fetches() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_posts(alice, 0..5);
    set_following(bob, alice, true).unwrap();
    let request =
        bob.build_request(PostRequest::GetFeed { position: SyncPosition::Newest, limit: 20 });
    let loads = (0..10).map(|_| cluster.send_request(&request));
    cluster.block_on(futures::future::try_join_all(loads)).unwrap();
    assert_eq!(get_fetch_count(&cluster, bob.key.cell), 5);
}

#[test]
fn active_reader_needs_no_fetch_across_a_prepared_handoff() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let (cell, successor) = (bob.key.cell, SatelliteId(20));
    create_posts(alice, 0..5);
    set_following(bob, alice, true).unwrap();
    load_feed(bob);

    let handoff_time = cluster.get_time().monotonic + Duration::from_secs(20);
    cluster.get_holder(cell).prepare_handoff(cell, successor, handoff_time);
    wait_for_delivery(&cluster);
    create_post(alice, "5");
    wait_for_delivery(&cluster);
    create_post(bob, "6");
    cluster.move_lease_to(cell, successor);
    create_post(alice, "7");
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), format_numbers((0..8).rev()));
    assert_eq!(get_fetch_count(&cluster, cell), 0);

    cluster.move_lease_to(cell, SatelliteId(21));
    assert_eq!(load_feed(bob), format_numbers((0..8).rev()));
    assert_eq!(get_fetch_count(&cluster, cell), 8);
}

#[test]
fn successor_stays_warm_for_longer_than_a_reader_stays_active() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let (cell, successor) = (bob.key.cell, SatelliteId(20));
    set_following(bob, alice, true).unwrap();
    load_feed(bob);
    let handoff_at = cluster.get_time().monotonic + Duration::from_secs(200);
    cluster.get_holder(cell).prepare_handoff(cell, successor, handoff_at);
    for number in 0..10 {
        create_post(alice, &number.to_string());
        cluster.advance_time(Duration::from_secs(10));
        load_feed(bob);
    }

    cluster.move_lease_to(cell, successor);
    create_post(alice, "10");
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), format_numbers((0..11).rev()));
    assert_eq!(get_fetch_count(&cluster, cell), 0);
}

#[test]
fn warming_lasts_until_the_successor_has_acknowledged_every_page() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let (cell, successor) = (bob.key.cell, SatelliteId(20));
    create_posts(alice, 0..2);
    set_following(bob, alice, true).unwrap();
    load_feed(bob);
    wait_for_delivery(&cluster);
    let holder = cluster.get_holder(cell);
    holder.prepare_handoff(cell, successor, cluster.get_time().monotonic);
    for is_reachable in [false, true] {
        cluster.set_reachable(successor, is_reachable);
        cluster.advance_time(Duration::from_secs(5));
        assert_eq!(holder.is_warming_successor(cell), !is_reachable);
    }
    cluster.move_lease_to(cell, successor);
    assert_eq!(load_feed(bob), format_numbers((0..2).rev()));
    assert_eq!(get_fetch_count(&cluster, cell), 0);
}

#[test]
fn post_in_flight_during_a_prepared_handoff_needs_no_fetch() {
    for delay_ms in (0..1000).step_by(50) {
        let cluster = TestCluster::new();
        let [alice, bob, _] = sign_up_users(&cluster);
        let (cell, successor) = (bob.key.cell, SatelliteId(20));
        set_following(bob, alice, true).unwrap();
        load_feed(bob);
        cluster.get_holder(cell).prepare_handoff(cell, successor, cluster.get_time().monotonic);
        wait_for_delivery(&cluster);
        create_posts(alice, 0..2);
        cluster.advance_time(Duration::from_millis(delay_ms));
        cluster.move_lease_to(cell, successor);
        wait_for_delivery(&cluster);
        assert_eq!(load_feed(bob), format_numbers((0..2).rev()));
        assert_eq!(get_fetch_count(&cluster, cell), 0, "handoff after {delay_ms} ms");
    }
}

#[test]
fn idle_worker_frees_its_cache_and_stops_its_timer() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    create_post(alice, "text");
    load_feed(alice);
    let state = &cluster.get_holder(alice.key.cell).publishing;
    assert!(state.cache.borrow().get_size_bytes() > 0);
    wait_for_archiving(&cluster);
    assert_eq!(state.cache.borrow().get_size_bytes(), 0);
    assert!(state.readers.borrow().is_empty() && !state.is_expiry_running.get());
}

#[test]
fn feed_omits_a_post_that_a_forced_recovery_lost() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_post(alice, "retained");
    set_following(bob, alice, true).unwrap();
    let lost_head = Notice::Head(alice.key, AuthorHead { sequence: 2, ..AuthorHead::default() });
    let (cell, notices) = (bob.key.cell, ApplyNotices(vec![outbox::Notice::Publishing(lost_head)]));
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, notices)).unwrap();
    assert_eq!(load_feed(bob), ["retained"]);
}
