//! Feeds whose entries were evicted by posts that are now hidden.

use super::*;

/// Gives bob 30 posts, carol's and his own in turn, and then evicts them with 205 of alice's.
fn flood_feed([alice, bob, carol]: [TestUser; 3]) -> Vec<PostId> {
    [alice, carol].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
    for number in 0..30 {
        create_post(if number % 3 == 0 { bob } else { carol }, &number.to_string());
    }
    wait_for_delivery(bob.cluster);
    let post_ids = create_posts(alice, 1000..1205);
    wait_for_delivery(bob.cluster);
    post_ids
}

fn page_through_feed(user: TestUser, limit: u32) -> Vec<String> {
    let (mut texts, mut position) = (Vec::new(), SyncPosition::Newest);
    loop {
        let page = load_page(user, position, limit).unwrap();
        assert_eq!(page.has_more, page.next_cursor.is_some());
        assert_eq!(load_page(user, SyncPosition::Since(page.since_cursor), 1).unwrap().items, []);
        texts.extend(list_texts(&page.items));
        let Some(cursor) = page.next_cursor else { return texts };
        assert_eq!(page.items.len(), limit as usize);
        position = SyncPosition::Before(cursor);
    }
}

#[test]
fn hiding_a_flood_of_posts_reveals_the_earlier_ones() {
    let hide_flood: [fn(TestUser, TestUser, &[PostId]); 5] = [
        |author, reader, _| set_blocked(reader, author, true).unwrap(),
        |author, reader, _| set_blocked(author, reader, true).unwrap(),
        |author, reader, _| set_following(reader, author, false).unwrap(),
        |author, _, post_ids| post_ids.iter().for_each(|&it| delete_post(author, it).unwrap()),
        |author, _, _| set_suspended(author, true),
    ];
    for hide_flood in hide_flood {
        let cluster = TestCluster::new();
        let users @ [alice, bob, _] = sign_up_users(&cluster);
        hide_flood(alice, bob, &flood_feed(users));
        wait_for_delivery(&cluster);
        assert_eq!(load_feed(bob), format_numbers((0..30).rev()));

        create_posts(bob, 30..34);
        wait_for_archiving(&cluster);
        for limit in [1, 4, 7, 20, 34] {
            assert_eq!(page_through_feed(bob, limit), format_numbers((0..34).rev()));
        }
    }
}

#[test]
fn older_posts_are_not_repeated_by_a_refresh_and_omit_deleted_ones() {
    let cluster = TestCluster::new();
    let users @ [alice, bob, carol] = sign_up_users(&cluster);
    flood_feed(users);
    set_blocked(bob, alice, true).unwrap();
    let page = load_page(bob, SyncPosition::Newest, 2).unwrap();
    assert_eq!(list_texts(&page.items), ["29", "28"]);
    delete_post(carol, decode_posts(&page.items)[0].post_id).unwrap();
    create_post(carol, "new");
    wait_for_delivery(&cluster);
    let refresh = load_page(bob, SyncPosition::Since(page.since_cursor), 20).unwrap();
    assert_eq!(list_texts(&refresh.items), ["new"]);
    assert_eq!(load_feed(bob)[..3], ["new", "28", "27"]);
}

#[test]
fn second_follow_of_a_flooding_author_keeps_the_earlier_posts() {
    let cluster = TestCluster::new();
    let users @ [alice, bob, _] = sign_up_users(&cluster);
    flood_feed(users);
    [false, true].into_iter().for_each(|it| set_following(bob, alice, it).unwrap());
    let texts = load_feed(bob);
    let flood_count = texts.len() as u32 - 30;
    assert_eq!(texts, format_numbers((0..30).chain(1205 - flood_count..1205).rev()));
}

#[test]
fn page_ends_before_the_older_posts_while_their_cell_is_unreachable() {
    let cluster = TestCluster::new();
    let users @ [alice, bob, carol] = sign_up_users(&cluster);
    flood_feed(users);
    set_blocked(bob, alice, true).unwrap();
    create_post(bob, "new");
    wait_for_archiving(&cluster);
    carol.set_cell_reachable(false);
    let page = load_page(bob, SyncPosition::Newest, 200).unwrap();
    assert_eq!(list_texts(&page.items), ["new"]);
    let position = SyncPosition::Before(page.next_cursor.unwrap());
    assert_eq!(load_page(bob, position, 200).err(), Some(ErrorCode::Unavailable));
    carol.set_cell_reachable(true);
    wait_for_delivery(&cluster);
    let page = load_page(bob, position, 200).unwrap();
    assert_eq!(list_texts(&page.items), format_numbers((0..30).rev()));
}

#[test]
fn pages_continue_behind_blocks_of_deleted_posts_up_to_the_size_of_a_feed() {
    let cluster = TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let is_live = |&number: &u32| number < 250 || (1000..1010).contains(&number);
    for (number, post_id) in (0..).zip(create_posts(alice, 0..2000)) {
        (!is_live(&number)).then(|| delete_post(alice, post_id).unwrap());
    }
    wait_for_archiving(&cluster);
    let (mut texts, mut position) = (Vec::new(), Some(SyncPosition::Newest));
    while let Some(page) = position.map(|position| load_page(bob, position, 7).unwrap()) {
        texts.extend(list_texts(&page.items));
        position = page.next_cursor.map(SyncPosition::Before);
    }
    assert_eq!(texts, format_numbers((0..2000).rev().filter(is_live).take(200)));
}

#[test]
fn entry_that_is_evicted_between_two_pages_is_on_one_of_them() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    create_post(carol, "old");
    create_posts(bob, 0..5);
    [carol, alice].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
    create_posts(alice, 1000..1199);
    wait_for_delivery(&cluster);
    set_following(bob, alice, false).unwrap();
    let first = load_page(bob, SyncPosition::Newest, 2).unwrap();
    assert_eq!(list_texts(&first.items), ["old", "4"]);
    let load_second = || {
        let page = load_page(bob, SyncPosition::Before(first.next_cursor.unwrap()), 20);
        page.map(|page| list_texts(&page.items))
    };
    assert_eq!(load_second().unwrap(), ["3", "2", "1", "0"]);
    create_post(bob, "new");
    assert_eq!(load_second(), Err(ErrorCode::CursorExpired), "the post is on two pages");
    assert_eq!(load_feed(bob), ["new", "4", "3", "2", "1", "0", "old"]);
}

#[test]
fn cursor_outlasts_the_evictions_that_move_no_post_behind_it() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    create_post(carol, "old");
    create_posts(bob, 0..7);
    [carol, alice].into_iter().for_each(|author| set_following(bob, author, true).unwrap());
    create_posts(alice, 1000..1197);
    wait_for_delivery(&cluster);
    set_following(bob, alice, false).unwrap();
    let first = load_page(bob, SyncPosition::Newest, 4).unwrap();
    assert_eq!(list_texts(&first.items), ["old", "6", "5", "4"]);
    let position = SyncPosition::Before(first.next_cursor.unwrap());
    create_posts(bob, 7..9);
    assert_eq!(list_texts(&load_page(bob, position, 20).unwrap().items), ["3", "2", "1", "0"]);
    create_post(bob, "evicts the old post");
    assert_eq!(load_page(bob, position, 20).err(), Some(ErrorCode::CursorExpired));
}

#[test]
fn many_follows_displace_no_newer_post() {
    // The friend's posts arrive after its follow, or with it.
    for (follow_count, is_backfill) in [(20, false), (20, true), (200, false)] {
        let cluster =
            TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
        let [friend, reader, _] = sign_up_users(&cluster);
        let authors = Vec::from_iter((0..follow_count).map(|index| {
            let author = TestUser::sign_up(&cluster, &format!("author_{index}"), LIMA);
            create_posts(author, index * 20..(index + 1) * 20);
            author
        }));
        set_following(reader, friend, !is_backfill).unwrap();
        let newer = 10_000..if is_backfill { 10_020 } else { 10_060 };
        create_posts(friend, newer.clone());
        set_following(reader, friend, true).unwrap();
        wait_for_delivery(&cluster);
        authors.iter().for_each(|&author| set_following(reader, author, true).unwrap());
        wait_for_delivery(&cluster);
        let expected = (0..follow_count * 20).rev();
        let expected = expected.clone().take(200).chain(newer.rev()).chain(expected.skip(200));
        let texts = page_through_feed(reader, 20);
        assert!(texts == format_numbers(expected.take(400)), "{follow_count} follows: {texts:?}");
    }
}

#[test]
fn evicted_posts_of_one_author_keep_their_order_after_a_clock_step() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_posts(bob, 0..3);
    cluster.set_clock_offset_s(-5);
    create_posts(bob, 3..6);
    set_following(bob, alice, true).unwrap();
    create_posts(alice, 1000..1205);
    wait_for_delivery(&cluster);
    set_following(bob, alice, false).unwrap();
    for limit in [1, 20] {
        assert_eq!(page_through_feed(bob, limit), format_numbers((0..6).rev()));
    }
}
