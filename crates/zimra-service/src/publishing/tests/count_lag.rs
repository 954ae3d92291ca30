//! Counts reach every reader within their lag after a follow, an outage, a handoff or an overflow.

use zimra_social::streams::StreamKey;

use super::engagement::{
    create_repost, get_counts, get_texts, list_counts, set_liked, wait_for_tail,
};
use super::*;
use crate::testing::user::PASSWORD;

/// Returns the likes of the posts in a page, oldest first.
fn list_feed_likes(user: TestUser, limit: u32) -> Vec<u32> {
    let page = load_page(user, SyncPosition::Newest, limit).unwrap();
    page.items.iter().rev().map(|post| list_counts(post)[0]).collect()
}

fn get_likes_by_id(user: TestUser, post_id: PostId) -> u32 {
    match user.execute(PostRequest::GetPosts { post_ids: vec![post_id] }) {
        Ok(Response::Posts(page)) => list_counts(&page.items[0])[0],
        result => panic!("expected posts, got {result:?}"),
    }
}

/// Calls `read` every 10 s, which keeps its posts cached.
fn repeat_read<T>(cluster: &TestCluster, duration_s: u32, read: impl Fn() -> T) -> T {
    for _ in 0..duration_s / 10 {
        read();
        wait_for_delivery(cluster);
    }
    read()
}

/// Returns the archive holders of the first of `users`, after moving all their cells off those.
pub(super) fn move_cells_off_archive(users: &[TestUser]) -> Vec<SatelliteId> {
    let (cluster, cell) = (users[0].cluster, users[0].key.cell);
    let holders = cluster.get_holder(cell).list_archive_holders(cell)[0].holders.to_vec();
    for user in users {
        while holders.contains(&get_satellite(cluster, user.key.cell)) {
            cluster.move_lease(user.key.cell);
        }
    }
    holders
}

#[test]
fn follow_updates_the_counts_of_every_post_that_it_delivers() {
    for (is_archived, is_moved) in [(false, false), (true, false), (true, true)] {
        let cluster = TestCluster::with_config(|config| config.archive_tail_age_s = 2);
        let [alice, bob, carol] = sign_up_users(&cluster);
        let post_ids = create_posts(alice, 0..20);
        if !is_archived {
            delete_post(alice, create_post(alice, "deleted")).unwrap();
        }
        // The reader's cell has an entry for the first post, and only a copy of the second.
        set_liked(alice, post_ids[0], true).unwrap();
        get_texts(bob, &post_ids[..2]);
        let first_holder = get_satellite(&cluster, bob.key.cell);
        let liked_ids = &post_ids[..if is_archived { 20 } else { 2 }];
        liked_ids.iter().for_each(|&post_id| set_liked(carol, post_id, true).unwrap());
        cluster.advance_time(Duration::from_secs(110));
        if is_moved {
            cluster.move_lease(bob.key.cell);
        }
        set_following(bob, alice, true).unwrap();
        if is_moved {
            cluster.move_lease_to(bob.key.cell, first_holder);
        }
        assert_eq!(list_feed_likes(bob, 20)[..2], [2, 1], "{is_archived} {is_moved}");
    }
}

#[test]
fn read_by_id_has_the_counts_of_a_followed_post_that_no_feed_has() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let post_id = create_posts(alice, 0..30)[0];
    assert_eq!(get_likes_by_id(bob, post_id), 0);
    set_liked(carol, post_id, true).unwrap();
    cluster.advance_time(Duration::from_secs(65));
    set_following(bob, alice, true).unwrap();
    assert_eq!(get_likes_by_id(bob, post_id), 1);
}

#[test]
fn feed_gets_the_counts_that_changed_while_its_cell_was_unreachable() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_ids = create_posts(alice, 0..12);
    wait_for_delivery(&cluster);
    assert_eq!(list_feed_likes(bob, 20), [0; 12]);
    bob.set_cell_reachable(false);
    post_ids.iter().for_each(|&post_id| set_liked(carol, post_id, true).unwrap());
    repeat_read(&cluster, 100, || list_feed_likes(bob, 20));
    bob.set_cell_reachable(true);
    assert_eq!(repeat_read(&cluster, 60, || list_feed_likes(bob, 20)), [1; 12]);
}

#[test]
fn new_holder_refetches_its_earlier_copy_after_more_changes_than_the_cell_keeps() {
    let cluster = TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
    let [alice, bob, carol] = sign_up_users(&cluster);
    let neighbour = TestUser::sign_up(&cluster, "neighbour", DHAKA);
    set_following(neighbour, carol, true).unwrap();
    let other_ids = create_posts(carol, 0..600);
    set_following(bob, alice, true).unwrap();
    let post_id = create_post(alice, "post");
    wait_for_delivery(&cluster);
    assert_eq!(list_feed_likes(bob, 20), [0]);
    let first_holder = get_satellite(&cluster, bob.key.cell);
    cluster.move_lease(bob.key.cell);
    set_liked(alice, post_id, true).unwrap();
    cluster.advance_time(Duration::from_secs(45));
    other_ids.iter().for_each(|&other_id| set_liked(carol, other_id, true).unwrap());
    cluster.advance_time(Duration::from_secs(25));
    cluster.move_lease_to(bob.key.cell, first_holder);
    assert_eq!(list_feed_likes(bob, 20), [1]);
}

/// Returns the counts of each post of `result`, or none for a retry signal.
fn list_read_counts(result: Result<Response, ErrorCode>) -> Vec<[u32; 3]> {
    match result {
        Ok(Response::Post(post, _)) => vec![list_counts(&post)],
        Ok(Response::Posts(page)) => page.items.iter().map(list_counts).collect(),
        Err(ErrorCode::Unavailable) => Vec::new(),
        result => panic!("expected posts, got {result:?}"),
    }
}

#[test]
fn failed_search_never_hides_counts_whose_entry_was_evicted() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_ids = Vec::from_iter((0..1100).map(|_| {
        cluster.advance_time(Duration::from_millis(200));
        let post_id = create_post(alice, "post");
        set_liked(alice, post_id, true).unwrap();
        post_id
    }));
    post_ids.chunks(200).for_each(|ids| assert_eq!(get_texts(bob, ids).len(), ids.len()));
    wait_for_archiving(&cluster);
    wait_for_tail(alice, StreamKey::Counts(alice.key));
    let holders = move_cells_off_archive(&[alice, bob]);
    let (post_id, account_id) = (post_ids[0], Some(alice.id));
    let list_oldest =
        |cursor| PostRequest::ListPosts { account_id, page: PageQuery { cursor, limit: 200 } };
    let cursor = (0..5).fold(None, |cursor, _| match alice.execute(list_oldest(cursor)) {
        Ok(Response::Posts(page)) => page.next_cursor,
        result => panic!("expected posts, got {result:?}"),
    });
    holders[..2].iter().for_each(|&holder| cluster.set_reachable(holder, false));
    let requests =
        [PostRequest::GetPost { post_id }, PostRequest::GetPosts { post_ids: vec![post_id] }];
    let requests = Vec::from_iter(requests.into_iter().chain([list_oldest(cursor)]));
    cluster.set_reachable(holders[2], false);
    for request in &requests {
        let counts = list_read_counts(bob.execute(request.clone()));
        assert!(counts.iter().all(|it| *it == [1, 0, 0]), "{counts:?}");
    }
    cluster.set_reachable(holders[2], true);
    for request in requests {
        let counts = list_read_counts(bob.execute(request));
        assert!(!counts.is_empty() && counts.iter().all(|it| *it == [1, 0, 0]), "{counts:?}");
    }
    holders[..2].iter().for_each(|&holder| cluster.set_reachable(holder, true));
    assert_eq!(get_counts(bob, post_id), [1, 0, 0]);
}

#[test]
fn search_whose_calls_are_lost_is_repeated_within_the_read() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..20);
    post_ids.iter().for_each(|&post_id| set_liked(alice, post_id, true).unwrap());
    wait_for_archiving(&cluster);
    wait_for_tail(alice, StreamKey::Counts(alice.key));
    let holders = move_cells_off_archive(&[alice, bob]);
    let set_reachable = |is_reachable| {
        holders[..2].iter().for_each(|&holder| cluster.set_reachable(holder, is_reachable))
    };
    let (request, service) = (
        bob.build_request(PostRequest::GetPost { post_id: post_ids[0] }),
        cluster.get_access_service(),
    );
    set_reachable(false);
    let end_outage = async {
        service.sleep_for(Duration::from_millis(450)).await;
        set_reachable(true);
    };
    let read = futures::future::join(cluster.send_request(&request), end_outage);
    let Ok(Response::Post(post, _)) = cluster.block_on(read).0 else { panic!("expected a post") };
    assert_eq!(list_counts(&post), [1, 0, 0]);
}

#[test]
fn deletion_of_an_account_never_counts_its_removed_likes_and_reposts() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let [post_id, other_id] = ["post", "other"].map(|text| create_post(alice, text));
    set_liked(carol, post_id, true).unwrap();
    set_liked(bob, post_id, true).unwrap();
    let repost_id = create_repost(bob, post_id, "").unwrap().post_id;
    // The additions and their removals are in different steps.
    (0..201).for_each(|index| set_liked(bob, other_id, index % 2 == 0).unwrap());
    delete_post(bob, repost_id).unwrap();
    set_liked(bob, post_id, false).unwrap();
    wait_for_delivery(&cluster);
    bob.delete_account(PASSWORD).unwrap();
    for _ in 0..100 {
        cluster.advance_time(Duration::from_millis(50));
        assert_eq!(get_counts(alice, post_id), [1, 0, 0]);
    }
    assert_eq!(get_counts(alice, other_id), [0, 0, 0]);
}
