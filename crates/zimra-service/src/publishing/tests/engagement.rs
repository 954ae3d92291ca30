//! Likes, reposts, counts and notifications.

use zimra_protocol::api::{EventBody, NotificationKind, NotificationPage};
use zimra_protocol::{StateMachine, codec};
use zimra_social::streams::StreamKey;

use super::*;
use crate::testing::user::PASSWORD;

pub(super) const FIRST_PAGE: PageQuery = PageQuery { cursor: None, limit: 200 };

pub(super) fn set_liked(user: TestUser, post_id: PostId, is_liked: bool) -> Result<(), ErrorCode> {
    user.execute(PostRequest::SetLiked { post_id, is_liked }).map(drop)
}

pub(super) fn create_repost(
    user: TestUser,
    post_id: PostId,
    text: &str,
) -> Result<Post, ErrorCode> {
    match user.execute(PostRequest::Repost { post_id, text: text.into() })? {
        Response::Post(post, _) => Ok(post.decode().unwrap()),
        response => panic!("expected a post, got {response:?}"),
    }
}

/// Returns the counts of likes, reposts and replies.
pub(super) fn list_counts(post: &Encoded<Post>) -> [u32; 3] {
    let counts = post.decode().unwrap().counts.unwrap_or_default();
    [counts.like_count, counts.repost_count, counts.reply_count]
}

pub(super) fn get_counts(user: TestUser, post_id: PostId) -> [u32; 3] {
    match user.execute(PostRequest::GetPost { post_id }) {
        Ok(Response::Post(post, _)) => list_counts(&post),
        result => panic!("expected a post, got {result:?}"),
    }
}

pub(super) fn get_feed_counts(user: TestUser) -> [u32; 3] {
    list_counts(&load_page(user, SyncPosition::Newest, 1).unwrap().items[0])
}

pub(super) fn get_texts(user: TestUser, post_ids: &[PostId]) -> Vec<String> {
    load_list(user, 200, |_| PostRequest::GetPosts { post_ids: post_ids.to_vec() })
}

pub(super) fn load_notifications(user: TestUser) -> NotificationPage {
    match user.execute(PostRequest::ListNotifications { page: FIRST_PAGE }) {
        Ok(Response::Notifications(page)) => *page,
        result => panic!("expected notifications, got {result:?}"),
    }
}

/// Returns the kind, handle and actor count of each notification, oldest first.
pub(super) fn describe_notifications(user: TestUser) -> Vec<String> {
    let items = load_notifications(user).items.into_iter().rev();
    items.map(|it| format!("{:?} {} {}", it.kind, it.actor.handle, it.actor_count)).collect()
}

pub(super) fn wait_for_tail(user: TestUser, stream: StreamKey) {
    let has_tail = || {
        let state = user.cluster.get_state(user.key.cell);
        state.streams.get_archived_sequence(stream) < state.streams.get_last_sequence(stream)
    };
    (0..200).take_while(|_| has_tail()).for_each(|_| wait_for_archiving(user.cluster));
    assert!(!has_tail(), "{stream:?} was not archived");
}

#[test]
fn like_counts_once_at_any_age_and_a_late_copy_changes_nothing() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_id = create_post(alice, "post");
    let first_like = bob.build_request(PostRequest::SetLiked { post_id, is_liked: true });
    cluster.execute_request(&first_like).unwrap();
    for (changes, expected) in
        [(&[true][..], 1), (&[false, true, false], 0), (&[false], 0), (&[true], 1)]
    {
        wait_for_tail(bob, StreamKey::Contributions(bob.key));
        changes.iter().for_each(|&is_liked| set_liked(bob, post_id, is_liked).unwrap());
        cluster.execute_request(&first_like).unwrap();
        wait_for_delivery(&cluster);
        assert_eq!(get_counts(alice, post_id), [expected, 0, 0], "after {changes:?}");
    }
    let Ok(Response::Likes(page)) = bob.execute(PostRequest::ListLikes { page: FIRST_PAGE }) else {
        panic!("expected likes");
    };
    let states = Vec::from_iter(page.items.iter().map(|it| it.is_liked));
    assert_eq!(states, [true, false, true, false, true]);
    assert_eq!(describe_notifications(alice), ["Like bob 1"]);
}

#[test]
fn likes_are_gathered_and_stay_exact_through_outages_and_handoffs() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    let likers =
        Vec::from_iter((0..40).map(|it| TestUser::sign_up(&cluster, &format!("fan{it}"), DHAKA)));
    let post_id = create_post(alice, "post");
    for &liker in &likers {
        set_following(liker, alice, true).unwrap();
    }
    load_feed(likers[0]);
    wait_for_archiving(&cluster);
    load_feed(likers[0]);
    let proposal_count = cluster.count_proposals(alice.key.cell);
    likers[..30].iter().for_each(|&liker| set_liked(liker, post_id, true).unwrap());
    cluster.advance_time(Duration::from_secs(3));
    assert_eq!(get_counts(alice, post_id), [30, 0, 0]);
    assert!(cluster.count_proposals(alice.key.cell) - proposal_count < 8);

    // A cached post is liked while its cell is unreachable.
    alice.set_cell_reachable(false);
    likers[30..].iter().for_each(|&liker| set_liked(liker, post_id, true).unwrap());
    wait_for_delivery(&cluster);
    alice.set_cell_reachable(true);
    for &liker in &likers[..10] {
        set_liked(liker, post_id, false).unwrap();
        cluster.advance_time(Duration::from_millis(300));
        [liker, alice].into_iter().for_each(|user| cluster.move_lease(user.key.cell));
    }
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(get_counts(alice, post_id), [30, 0, 0]);
    let items = load_notifications(alice).items.into_iter();
    let likes = items.filter(|it| it.kind == NotificationKind::Like);
    assert_eq!(likes.map(|it| it.actor_count).sum::<u32>(), 40);
}

#[test]
fn cached_feed_gets_counts_without_a_fetch_and_never_shows_earlier_ones() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_id = create_post(alice, "post");
    wait_for_delivery(&cluster);
    assert_eq!(get_feed_counts(bob), [0, 0, 0]);
    let fetch_count = get_fetch_count(&cluster, bob.key.cell);
    set_liked(carol, post_id, true).unwrap();
    let repost = create_repost(carol, post_id, "").unwrap();
    assert_eq!(repost.repost_of, Some(post_id));
    let reply_id = create_reply(carol, "reply", Some(post_id)).unwrap();
    cluster.advance_time(Duration::from_secs(25));
    let proposal_count = cluster.count_proposals(bob.key.cell);
    assert_eq!([bob, alice].map(get_feed_counts), [[1, 1, 1]; 2]);
    assert_eq!(cluster.count_proposals(bob.key.cell), proposal_count);
    assert_eq!(get_fetch_count(&cluster, bob.key.cell), fetch_count);

    for post_id in [repost.post_id, reply_id, reply_id] {
        delete_post(carol, post_id).unwrap();
    }
    cluster.advance_time(Duration::from_secs(3));
    assert_eq!(get_counts(bob, post_id), [1, 0, 0]);
    assert_eq!(get_feed_counts(bob), [1, 0, 0]);
}

#[test]
fn follow_updates_the_counts_of_posts_that_were_cached_before_it() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let post_id = create_post(alice, "post");
    assert_eq!(get_texts(bob, &[post_id]), ["post"]);
    set_liked(carol, post_id, true).unwrap();
    cluster.advance_time(Duration::from_secs(55));
    set_following(bob, alice, true).unwrap();
    assert_eq!(get_feed_counts(bob), [1, 0, 0]);
}

#[test]
fn feed_gets_archived_counts_when_their_holders_return() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    set_following(bob, alice, true).unwrap();
    let post_ids = create_posts(alice, 0..20);
    post_ids.iter().for_each(|&post_id| set_liked(carol, post_id, true).unwrap());
    wait_for_archiving(&cluster);
    wait_for_tail(alice, StreamKey::Counts(alice.key));
    let holders =
        cluster.get_holder(alice.key.cell).list_archive_holders(alice.key.cell)[0].holders;
    for user in [alice, bob] {
        while holders.contains(&get_satellite(&cluster, user.key.cell)) {
            cluster.move_lease(user.key.cell);
        }
    }
    let count_likes = || -> u32 {
        let page = load_page(bob, SyncPosition::Newest, 20).unwrap();
        page.items.iter().map(|post| list_counts(post)[0]).sum()
    };
    // This caches the posts on their author's holder.
    assert_eq!(get_texts(alice, &post_ids).len(), 20);
    holders.iter().for_each(|&holder| cluster.set_reachable(holder, false));
    assert_eq!(count_likes(), 8, "only the counts in the cell are readable");
    cluster.set_reachable(holders[2], true);
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(count_likes(), 20);
}

/// A worker gets no counts while none of its cells follows the author.
#[test]
fn feed_has_the_latest_counts_on_a_holder_that_has_an_earlier_copy() {
    for is_read_meanwhile in [true, false] {
        let cluster = TestCluster::new();
        let [alice, bob, carol] = sign_up_users(&cluster);
        set_following(bob, alice, true).unwrap();
        let post_id = create_post(alice, "post");
        wait_for_delivery(&cluster);
        assert_eq!(get_feed_counts(bob), [0, 0, 0]);
        let first_holder = get_satellite(&cluster, bob.key.cell);
        cluster.move_lease(bob.key.cell);
        set_liked(carol, post_id, true).unwrap();
        cluster.advance_time(Duration::from_secs(55));
        if is_read_meanwhile {
            assert_eq!(get_feed_counts(bob), [1, 0, 0]);
        }
        cluster.move_lease_to(bob.key.cell, first_holder);
        alice.set_cell_reachable(false);
        assert_eq!(get_feed_counts(bob), [1, 0, 0]);
    }
}

#[test]
fn counts_of_a_single_read_outlast_a_lease_change_and_the_eviction_of_their_entry() {
    for is_evicted in [false, true] {
        let cluster = TestCluster::new();
        let [alice, bob, carol] = sign_up_users(&cluster);
        set_following(bob, alice, true).unwrap();
        let post_id = create_post(alice, "post");
        wait_for_delivery(&cluster);
        let other_ids = Vec::from_iter((0..if is_evicted { 1100 } else { 0 }).map(|_| {
            cluster.advance_time(Duration::from_millis(200));
            let other_id = create_post(carol, "other");
            set_liked(carol, other_id, true).unwrap();
            other_id
        }));
        assert_eq!(get_feed_counts(bob), [0, 0, 0]);
        let first_holder = get_satellite(&cluster, bob.key.cell);
        cluster.move_lease(bob.key.cell);
        set_liked(alice, post_id, true).unwrap();
        assert_eq!(get_counts(bob, post_id), [1, 0, 0]);
        other_ids.chunks(200).for_each(|ids| assert_eq!(get_texts(bob, ids).len(), ids.len()));
        let eviction_count = cluster.get_state(bob.key.cell).shown_counts.get_eviction_count();
        assert_eq!(eviction_count, u32::from(is_evicted));
        cluster.move_lease_to(bob.key.cell, first_holder);
        assert_eq!(get_feed_counts(bob), [1, 0, 0]);
        let get_costs =
            || (get_fetch_count(&cluster, bob.key.cell), cluster.count_proposals(bob.key.cell));
        let costs = get_costs();
        assert_eq!((get_feed_counts(bob), get_costs()), ([1, 0, 0], costs));
    }
}

#[test]
fn feed_loads_and_keeps_its_counts_while_another_account_causes_evictions() {
    let cluster = TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX);
    let [alice, bob, _] = sign_up_users(&cluster);
    let pager = TestUser::sign_up(&cluster, "pager", DHAKA);
    set_following(bob, alice, true).unwrap();
    let post_id = create_post(alice, "post");
    wait_for_delivery(&cluster);
    let old_ids = create_posts(pager, 0..1000);
    wait_for_delivery(&cluster);
    let liked_ids = create_posts(pager, 0..1100);
    liked_ids.iter().for_each(|&id| set_liked(pager, id, true).unwrap());
    liked_ids.chunks(200).for_each(|ids| assert_eq!(get_texts(pager, ids).len(), ids.len()));
    let get_eviction_count = || cluster.get_state(bob.key.cell).shown_counts.get_eviction_count();
    let first_holder = get_satellite(&cluster, bob.key.cell);
    for like_count in [0, 1] {
        let paging = async {
            for ids in old_ids.chunks(200).cycle() {
                let request = pager.build_request(PostRequest::GetPosts { post_ids: ids.to_vec() });
                cluster.send_request(&request).await.unwrap();
            }
        };
        let request =
            bob.build_request(PostRequest::GetFeed { position: SyncPosition::Newest, limit: 20 });
        let (load, eviction_count) =
            (Box::pin(cluster.send_request(&request)), get_eviction_count());
        let result = cluster.block_on(futures::future::select(load, Box::pin(paging)));
        let futures::future::Either::Left((Ok(Response::Feed(page)), _)) = result else {
            panic!("the feed load has failed");
        };
        assert_eq!(
            page.items.decode().unwrap()[0].counts.map_or(0, |it| it.like_count),
            like_count
        );
        assert!(get_eviction_count() > eviction_count + 1);
        if like_count == 0 {
            cluster.move_lease(bob.key.cell);
            set_liked(alice, post_id, true).unwrap();
        }
    }
    // The first holder has a copy without the like.
    cluster.move_lease_to(bob.key.cell, first_holder);
    assert_eq!(get_feed_counts(bob), [1, 0, 0]);
}

#[test]
fn counts_after_a_forced_recovery_supersede_the_lost_ones() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_id = create_post(alice, "post");
    let recover_cell = cluster.prepare_forced_recovery(alice.key.cell);
    (0..4).for_each(|index| set_liked(alice, post_id, index % 2 == 0).unwrap());
    assert_eq!(get_counts(bob, post_id), [0, 0, 0]);
    recover_cell();
    set_liked(alice, post_id, true).unwrap();
    assert_eq!(get_counts(bob, post_id), [1, 0, 0]);
}

#[test]
fn old_counts_leave_the_cell_and_still_change() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..40);
    let measure_state = |user: TestUser| -> usize {
        // The copies of counts for the cell's readers have bounds of their own.
        let mut state = zimra_social::CellState::from_cell(user.key.cell);
        cluster
            .get_state(user.key.cell)
            .take_checkpoint()
            .for_each(|it| state.load_chunk(&it).unwrap());
        (state.shown_counts, state.uncached_counts) = Default::default();
        state.take_checkpoint().map(|chunk| chunk.len()).sum()
    };
    let archive_all = || {
        wait_for_archiving(&cluster);
        bob.archive_results();
        wait_for_tail(bob, StreamKey::Contributions(bob.key));
        for stream in [StreamKey::Counts, StreamKey::Notifications, StreamKey::Posts] {
            wait_for_tail(alice, stream(alice.key));
        }
    };
    archive_all();
    let sizes = [alice, bob].map(measure_state);
    post_ids.iter().for_each(|&post_id| set_liked(bob, post_id, true).unwrap());
    archive_all();
    // Each change log has an entry of 7 bytes for a notification, and holds at most 64.
    let growth = [0, 1].map(|index| measure_state([alice, bob][index]) - sizes[index]);
    assert!(growth[0] < 200 + 40 * 8 && growth[1] < 200, "the cells grew by {growth:?} bytes");

    for &post_id in &post_ids {
        create_reply(bob, "reply", Some(post_id)).unwrap();
    }
    for expected_likes in [2, 1] {
        archive_all();
        assert_eq!(get_counts(carol, post_ids[0]), [3 - expected_likes, 0, 1]);
        set_liked(carol, post_ids[0], expected_likes == 2).unwrap();
        wait_for_delivery(&cluster);
        assert_eq!(get_counts(carol, post_ids[0]), [expected_likes, 0, 1]);
    }
}

#[test]
fn reply_counts_after_its_list_has_left_the_cell() {
    let cluster = TestCluster::new();
    let [alice, ..] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..20);
    post_ids.iter().for_each(|&post_id| _ = create_reply(alice, "reply", Some(post_id)));
    let list = StreamKey::Replies(zimra_protocol::PostKey { author: alice.key, sequence: 1 });
    let is_evicted = || cluster.get_state(alice.key.cell).streams.may_be_evicted(list);
    (0..200).take_while(|_| !is_evicted()).for_each(|_| wait_for_archiving(&cluster));
    assert!(is_evicted());
    assert_eq!(get_counts(alice, post_ids[0]), [0, 0, 1]);
}

#[test]
fn reply_leaves_its_count_once_for_a_removal_and_a_deletion_in_any_order() {
    for (is_removed_first, is_account_deleted, is_archived) in
        (0..8).map(|it| (it & 1 > 0, it & 2 > 0, it & 4 > 0))
    {
        let cluster = TestCluster::new();
        let [alice, bob, carol] = sign_up_users(&cluster);
        let post_id = create_post(alice, "post");
        let [reply_id, _] =
            [bob, carol].map(|it| create_reply(it, "reply", Some(post_id)).unwrap());
        if is_archived {
            wait_for_tail(
                alice,
                StreamKey::Replies(zimra_protocol::PostKey { author: alice.key, sequence: 1 }),
            );
        }
        let remove = || {
            alice.execute(PostRequest::RemoveReply { post_id, reply_id }).unwrap();
            assert_eq!(load_replies(alice, post_id).len(), 1);
        };
        let delete = || match is_account_deleted {
            true => bob.delete_account(PASSWORD).unwrap(),
            false => delete_post(bob, reply_id).unwrap(),
        };
        let steps: [&dyn Fn(); 3] = if is_removed_first {
            [&remove, &delete, &remove]
        } else {
            [&delete, &remove, &remove]
        };
        for step in steps {
            step();
            cluster.move_lease(alice.key.cell);
            wait_for_archiving(&cluster);
            assert_eq!(get_counts(carol, post_id), [0, 0, 1]);
        }
    }
}

#[test]
fn deleted_account_leaves_all_counts_and_notifications() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let post_id = create_post(alice, "post");
    set_liked(carol, post_id, true).unwrap();
    wait_for_delivery(&cluster);
    (0..301).for_each(|index| set_liked(bob, post_id, index % 2 == 0).unwrap());
    wait_for_tail(bob, StreamKey::Contributions(bob.key));
    create_repost(bob, post_id, "quote").unwrap();
    create_reply(bob, "reply", Some(post_id)).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!(get_counts(alice, post_id), [2, 1, 1]);
    bob.delete_account(PASSWORD).unwrap();
    cluster.move_lease(bob.key.cell);
    wait_for_delivery(&cluster);
    assert_eq!(get_counts(alice, post_id), [1, 0, 0]);
    assert_eq!(describe_notifications(alice), ["Like carol 1"]);
}

#[test]
fn notifications_have_events_and_a_read_position() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let (post_id, stream) = (create_post(alice, "post of @alice"), alice.subscribe(None));
    set_liked(alice, post_id, true).unwrap();
    let actions: [&dyn Fn(); 5] = [
        &|| [true, false, true].into_iter().for_each(|it| set_following(bob, alice, it).unwrap()),
        &|| _ = create_reply(bob, "@Alice, ask @carol and @nobody", Some(post_id)),
        &|| _ = create_post(carol, "hello @ALICE!"),
        &|| _ = create_repost(carol, post_id, ""),
        &|| _ = create_repost(bob, post_id, "quote"),
    ];
    for action in actions {
        action();
        wait_for_delivery(&cluster);
    }
    let expected =
        ["Follow bob 1", "Reply bob 1", "Mention carol 1", "Repost carol 1", "Mention bob 1"];
    assert_eq!(describe_notifications(alice), expected);
    assert_eq!(describe_notifications(carol), ["Mention bob 1"]);
    let mark_read = |sequence| alice.execute(PostRequest::MarkNotificationsRead { sequence }).err();
    assert_eq!([3, 2, 6].map(mark_read), [None, None, Some(ErrorCode::InvalidRequest)]);
    wait_for_tail(alice, StreamKey::Notifications(alice.key));
    let page = load_notifications(alice);
    assert_eq!((page.last_sequence, page.read_sequence, page.unread_count), (5, 3, 2));
    assert_eq!(page.items[0].post.as_ref().unwrap().text, "quote");
    let events = stream.take_events().into_iter().map(|event| event.body);
    let expected = (1..=5).map(|sequence| EventBody::Notification { sequence });
    assert!(events.eq(expected.chain([EventBody::NotificationsRead { sequence: 3 }])));
}

#[test]
fn stream_resumes_through_archived_changes_that_have_no_row() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let (post_id, stream) = (create_post(alice, "post"), alice.subscribe(None));
    (0..100).for_each(|_| _ = create_reply(bob, "reply", Some(post_id)));
    wait_for_delivery(&cluster);
    let member_ids = vec![bob.id];
    alice
        .execute(zimra_protocol::api::ConversationRequest::CreateConversation {
            member_ids,
            title: None,
        })
        .unwrap();
    wait_for_tail(alice, StreamKey::Changes(alice.key));
    let events = stream.take_events();
    let resumed = alice.subscribe(Some(events[0].cursor));
    wait_for_delivery(&cluster);
    assert_eq!(
        (events.len(), codec::encode(&resumed.take_events())),
        (101, codec::encode(&events[1..]))
    );
}

#[test]
fn blocks_suspensions_and_deletions_apply_to_every_path() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let [post_id, deleted_id] = ["post", "deleted"].map(|text| create_post(alice, text));
    for user in [bob, carol] {
        create_reply(user, "reply", Some(post_id)).unwrap();
        wait_for_delivery(&cluster);
    }
    set_liked(bob, post_id, true).unwrap();
    assert_eq!(get_texts(carol, &[deleted_id, post_id, post_id]), ["deleted", "post"]);
    // What a reader has seen deleted does not return from the cache.
    delete_post(alice, deleted_id).unwrap();
    assert_eq!(
        carol.execute(PostRequest::GetPost { post_id: deleted_id }),
        Err(ErrorCode::NotFound)
    );
    assert_eq!(get_texts(carol, &[deleted_id, post_id]), ["post"]);
    assert_eq!(set_liked(carol, deleted_id, true), Err(ErrorCode::NotFound));
    assert_eq!(create_repost(carol, deleted_id, "").err(), Some(ErrorCode::NotFound));

    set_blocked(alice, bob, true).unwrap();
    set_liked(bob, post_id, false).unwrap();
    assert_eq!(set_liked(bob, post_id, true), Err(ErrorCode::Blocked));
    assert_eq!(create_repost(bob, post_id, "").err(), Some(ErrorCode::Blocked));
    assert!(get_texts(bob, &[post_id]).is_empty());
    create_post(bob, "@alice");
    wait_for_delivery(&cluster);
    assert_eq!(describe_notifications(alice), ["Reply carol 1"]);
    set_suspended(carol, true);
    wait_for_delivery(&cluster);
    assert_eq!(load_notifications(alice).unread_count, 0);

    set_suspended(carol, false);
    assert_eq!(get_texts(carol, &[post_id]), ["post"]);
    set_suspended(alice, true);
    wait_for_delivery(&cluster);
    assert!(get_texts(carol, &[post_id]).is_empty());
}

#[test]
fn likes_count_again_after_a_forced_recovery_of_their_cell() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let [lost_id, post_id] = ["lost", "post"].map(|text| create_post(alice, text));
    let recover_cell = cluster.prepare_forced_recovery(bob.key.cell);
    set_liked(bob, lost_id, true).unwrap();
    wait_for_delivery(&cluster);
    recover_cell();
    set_liked(bob, post_id, true).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!(get_counts(alice, post_id), [1, 0, 0]);
}

#[test]
fn search_for_an_archived_result_shares_the_round_trips_of_a_like() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_ids = create_posts(alice, 0..3);
    let measure_like = |key, index: usize| {
        bob.measure_write(key, PostRequest::SetLiked { post_id: post_ids[index], is_liked: true })
    };
    measure_like(Some("first"), 0);
    bob.archive_results();
    let durations = [measure_like(None, 1), measure_like(Some("second"), 2)];
    assert!(durations[1] < durations[0] + crate::testing::LINK_DELAY, "{durations:?}");
}
