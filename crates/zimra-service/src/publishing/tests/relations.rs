//! Follows and blocks.

use zimra_protocol::codec;
use zimra_social::outbox::{self, ApplyNotices};
use zimra_social::publishing::{SetFollowing, SetFollowingV1, Topic, build_notice};

use super::*;
use crate::testing::NetworkFaults;

/// Returns a function that commits the current notice of `topic`, as a delayed copy would.
fn capture_notice(cluster: &TestCluster, cell: CellId, topic: Topic) -> impl Fn() {
    let (notice, destinations) = build_notice(&cluster.get_state(cell), topic, u64::MAX);
    move || {
        let command = ApplyNotices(vec![outbox::Notice::Publishing(notice.clone())]);
        let holder = cluster.get_holder(destinations[0]);
        cluster.block_on(holder.propose_command(destinations[0], command)).unwrap();
    }
}

#[test]
fn follow_brings_in_the_latest_posts_once() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_posts(alice, 0..25);
    set_following(bob, alice, true).unwrap();
    assert_eq!(load_feed(bob), format_numbers((5..25).rev()));
    assert_eq!((get_profile(alice).follower_count, get_profile(bob).following_count), (1, 1));

    set_following(bob, alice, false).unwrap();
    assert!(load_feed(bob).is_empty());
    create_posts(alice, 25..28);
    set_following(bob, alice, true).unwrap();
    assert_eq!(load_feed(bob), format_numbers((8..28).rev()));
}

#[test]
fn second_follow_delivers_the_latest_posts_through_since() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_posts(alice, 0..3);
    [true, false].into_iter().for_each(|value| set_following(bob, alice, value).unwrap());
    let cursor = load_page(bob, SyncPosition::Newest, 20).unwrap().since_cursor;
    set_following(bob, alice, true).unwrap();
    let page = load_page(bob, SyncPosition::Since(cursor), 20).unwrap();
    assert_eq!([list_texts(&page.items), load_feed(bob)], [["2", "1", "0"]; 2]);
}

#[test]
fn repeated_follows_evict_no_other_post_and_move_no_cursor() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_posts(alice, 1000..1020);
    let mut cursors = Vec::new();
    for number in 0..181 {
        cursors.push(load_page(bob, SyncPosition::Newest, 1).unwrap().since_cursor);
        create_posts(bob, number..=number);
        if number < 15 {
            [false, true].into_iter().for_each(|value| set_following(bob, alice, value).unwrap());
        }
    }
    cluster.move_lease(bob.key.cell);
    let expected = format_numbers((1..15).chain(1000..1020).chain(15..181).rev());
    assert_eq!(load_feed(bob), expected);
    let load_texts = |position| load_page(bob, position, 200).map(|page| list_texts(&page.items));
    assert_eq!(load_texts(SyncPosition::Since(cursors[0])), Err(ErrorCode::CursorExpired));
    assert_eq!(load_texts(SyncPosition::Since(cursors[1])).unwrap(), expected);
    for (number, &cursor) in cursors.iter().enumerate().skip(2) {
        let index = expected.iter().position(|text| *text == number.to_string()).unwrap();
        assert_eq!(load_texts(SyncPosition::Since(cursor)).unwrap(), expected[..=index]);
        assert_eq!(load_texts(SyncPosition::Before(cursor)).unwrap(), expected[index + 1..]);
    }
}

/// Returns a follow from the present head of `author`.
fn build_follow(user: TestUser, author: TestUser) -> SetFollowing {
    let head = Some(user.cluster.get_state(author.key.cell).publishing.get_head(author.key.index));
    let (follower_index, now) = (user.key.index, user.cluster.get_time().wall);
    SetFollowing { follower_index, author: author.key, head, fingerprint: None, now }
}

#[test]
fn second_follow_from_a_stale_head_restores_no_deleted_post() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..3);
    let command = build_follow(bob, alice);
    set_following(bob, alice, true).unwrap();
    load_feed(bob);
    delete_post(alice, post_ids[1]).unwrap();
    wait_for_delivery(&cluster);
    set_following(bob, alice, false).unwrap();
    let cell = bob.key.cell;
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, command)).unwrap();
    assert_eq!(load_feed(bob), ["2", "0"]);
}

#[test]
fn second_follow_in_a_log_of_version_0_1_0_adds_no_entry() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    create_post(alice, "text");
    set_following(bob, alice, true).unwrap();
    let page = load_page(bob, SyncPosition::Newest, 20);
    set_following(bob, alice, false).unwrap();
    let (cell, command) = (bob.key.cell, SetFollowingV1(build_follow(bob, alice)));
    assert_eq!(codec::encode(&zimra_social::Command::from(command.clone()))[..2], [2, 4]);
    cluster.block_on(cluster.get_holder(cell).propose_command(cell, command)).unwrap();
    assert_eq!(load_page(bob, SyncPosition::Newest, 20), page);
}

#[test]
fn follow_from_a_stale_head_receives_what_it_missed() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let deleted_id = create_post(alice, "deleted");
    let command = build_follow(bob, alice);
    delete_post(alice, deleted_id).unwrap();
    create_post(alice, "missed");

    cluster
        .block_on(cluster.get_holder(bob.key.cell).propose_command(bob.key.cell, command))
        .unwrap();
    wait_for_delivery(&cluster);
    assert_eq!(load_feed(bob), ["missed"]);
    assert_eq!(get_fetch_count(&cluster, bob.key.cell), 1, "the deletion arrived without a fetch");
}

#[test]
fn r25_late_requests_and_notices_undo_no_follow_change() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let (mut requests, mut notices) = (Vec::new(), Vec::new());
    for is_following in [true, false, true] {
        let request =
            bob.build_request(PostRequest::SetFollowing { account_id: alice.id, is_following });
        cluster.execute_request(&request).unwrap();
        requests.push(request);
        notices.push(capture_notice(
            &cluster,
            bob.key.cell,
            Topic::FollowerCount { author: alice.key },
        ));
        for (request, commit_notice) in requests.iter().zip(&notices).take(requests.len() - 1) {
            cluster.execute_request(request).unwrap();
            commit_notice();
        }
        assert_eq!(get_profile(alice).follower_count, u64::from(is_following));
        create_post(alice, "text");
        wait_for_delivery(&cluster);
        assert_eq!(load_feed(bob).len(), if is_following { requests.len() } else { 0 });
    }
}

#[test]
fn r18_deletion_that_overtakes_its_post_hides_it() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    alice.set_cell_reachable(false);
    let topic = Topic::Head { author_index: alice.key.index };
    let post_id = create_post(alice, "deleted");
    let commit_post = capture_notice(&cluster, alice.key.cell, topic);
    delete_post(alice, post_id).unwrap();
    capture_notice(&cluster, alice.key.cell, topic)();
    commit_post();
    assert!(load_feed(bob).is_empty());
}

#[test]
fn r18_block_after_delivery_ends_both_follows() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    for (user, other) in [(alice, bob), (bob, alice)] {
        create_post(other, &other.id.to_string());
        set_following(user, other, true).unwrap();
    }
    set_blocked(alice, bob, true).unwrap();
    for (user, other) in [(alice, bob), (bob, alice)] {
        assert_eq!(load_feed(user), [user.id.to_string()]);
        assert_eq!(set_following(user, other, true), Err(ErrorCode::Blocked));
    }
    wait_for_delivery(&cluster);
    assert_eq!([alice, bob].map(|user| get_profile(user).follower_count), [0, 0]);
}

#[test]
fn late_block_notice_does_not_end_a_later_follow() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_blocked(alice, bob, true).unwrap();
    let topic = Topic::Block { blocker_index: alice.key.index, target: bob.key };
    let commit_block = capture_notice(&cluster, alice.key.cell, topic);
    set_blocked(alice, bob, false).unwrap();
    set_following(bob, alice, true).unwrap();
    commit_block();
    assert_eq!(load_list(bob, 20, |page| PostRequest::ListFollowing { page }), ["alice"]);
}

#[test]
fn lists_page_through_other_accounts_only() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    create_post(alice, "own");
    assert_eq!(set_following(alice, alice, true), Err(ErrorCode::InvalidRequest));
    assert_eq!(set_blocked(alice, alice, true), Err(ErrorCode::InvalidRequest));
    set_following(alice, alice, false).unwrap();
    assert_eq!(load_feed(alice), ["own"]);

    [bob, carol].into_iter().for_each(|other| set_following(alice, other, true).unwrap());
    assert_eq!(load_list(alice, 1, |page| PostRequest::ListFollowing { page }), ["bob", "carol"]);
    [bob, carol].into_iter().for_each(|other| set_blocked(alice, other, true).unwrap());
    assert_eq!(load_list(alice, 1, |page| PostRequest::ListBlocks { page }), ["carol", "bob"]);
}

#[test]
fn follow_in_flight_restores_no_post_that_the_follower_saw_deleted() {
    for seed in 0..150 {
        let cluster = TestCluster::new();
        let [alice, bob, _] = sign_up_users(&cluster);
        let post_id = create_post(alice, "deleted");
        // A former follower leaves the body in the cache of bob's cell.
        let neighbour = TestUser::sign_up(&cluster, "neighbour", DHAKA);
        set_following(neighbour, alice, true).unwrap();
        assert_eq!(load_feed(neighbour), ["deleted"]);
        set_following(neighbour, alice, false).unwrap();
        cluster.set_seed(seed);
        let jitter = Duration::from_millis(300);
        cluster.set_network_faults(NetworkFaults { jitter, ..Default::default() });

        let follow = bob
            .build_request(PostRequest::SetFollowing { account_id: alice.id, is_following: true });
        let holder = cluster.get_holder(bob.key.cell);
        holder.spawn_task(async move |holder| drop(holder.handle_request(&follow, 0).await));
        cluster.advance_time(jitter / 2);
        delete_post(alice, post_id).unwrap();
        assert_eq!(bob.execute(PostRequest::GetPost { post_id }), Err(ErrorCode::NotFound));
        for _ in 0..50 {
            assert!(load_feed(bob).is_empty(), "seed {seed}");
            cluster.advance_time(Duration::from_millis(10));
        }
    }
}

#[test]
fn r25_late_unblock_undoes_no_block_after_many_other_writes() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let unblock =
        alice.build_request(PostRequest::SetBlocked { account_id: bob.id, is_blocked: false });
    cluster.execute_request(&unblock).unwrap();
    set_blocked(alice, bob, true).unwrap();
    for name in format_numbers(0..400) {
        alice.execute(build_rename(&name)).unwrap();
    }
    cluster.move_lease(alice.key.cell);
    cluster.execute_request(&unblock).unwrap();
    assert_eq!(set_following(bob, alice, true), Err(ErrorCode::Blocked));
}

#[test]
fn block_ends_a_follow_even_if_the_unblock_overtakes_its_notice() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let satellite = get_satellite(&cluster, bob.key.cell);
    cluster.set_reachable(satellite, false);
    for is_blocked in [true, false] {
        assert_eq!(set_blocked(alice, bob, is_blocked), Err(ErrorCode::OutcomeUnknown));
    }
    cluster.move_lease(alice.key.cell);
    wait_for_delivery(&cluster);
    cluster.set_reachable(satellite, true);
    wait_for_delivery(&cluster);
    assert_eq!(get_profile(bob).following_count, 0);
}

#[test]
fn r25_late_copy_of_a_refused_follow_undoes_no_unfollow() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let follow =
        bob.build_request(PostRequest::SetFollowing { account_id: alice.id, is_following: true });
    let execute_follow = || cluster.execute_request(&follow).map_err(|error| error.code);
    set_blocked(alice, bob, true).unwrap();
    assert_eq!(execute_follow(), Err(ErrorCode::Blocked));
    set_blocked(alice, bob, false).unwrap();
    [true, false].into_iter().for_each(|value| set_following(bob, alice, value).unwrap());
    assert_eq!((execute_follow(), get_profile(bob).following_count), (Err(ErrorCode::Blocked), 0));
}

#[test]
fn undelivered_block_and_unblock_do_not_end_a_later_follow() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    bob.set_cell_reachable(false);
    for is_blocked in [true, false] {
        assert_eq!(set_blocked(alice, bob, is_blocked), Err(ErrorCode::OutcomeUnknown));
    }
    bob.set_cell_reachable(true);
    set_following(bob, alice, true).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!((get_profile(bob).following_count, get_profile(alice).follower_count), (1, 1));
}
