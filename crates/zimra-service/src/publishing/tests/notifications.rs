//! Whom notifications count, what their pages omit, and when their rounds run.

use zimra_protocol::PostKey;
use zimra_social::streams::StreamKey;

use super::count_lag::move_cells_off_archive;
use super::engagement::{
    create_repost, describe_notifications, get_texts, load_notifications, set_liked, wait_for_tail,
};
use super::*;
use crate::testing::user::PASSWORD;

fn sign_up_fans(cluster: &TestCluster, fan_count: u32) -> Vec<TestUser<'_>> {
    (0..fan_count).map(|it| TestUser::sign_up(cluster, &format!("fan{it}"), DHAKA)).collect()
}

fn count_actors(user: TestUser) -> u32 {
    load_notifications(user).items.iter().map(|it| it.actor_count).sum()
}

#[test]
fn block_of_the_last_actor_keeps_the_notification_of_the_others() {
    let cluster = TestCluster::new();
    let ([alice, ..], fans) = (sign_up_users(&cluster), sign_up_fans(&cluster, 4));
    let post_id = create_post(alice, "post");
    get_texts(fans[0], &[post_id]);
    alice.set_cell_reachable(false);
    fans.iter().for_each(|&fan| set_liked(fan, post_id, true).unwrap());
    assert_eq!(set_blocked(alice, fans[3], true), Err(ErrorCode::OutcomeUnknown));
    alice.set_cell_reachable(true);
    wait_for_delivery(&cluster);
    assert_eq!(count_actors(alice), 4);
    assert!(load_notifications(alice).items.iter().all(|it| it.actor.handle != "fan3"));
}

#[test]
fn repeated_reposts_and_follows_count_each_account_once_in_an_item() {
    for is_follow in [false, true] {
        let cluster = TestCluster::new();
        let ([alice, _, carol], fans) = (sign_up_users(&cluster), sign_up_fans(&cluster, 2));
        let post_id = (!is_follow).then(|| create_post(alice, "post"));
        for &fan in fans.iter().cycle().take(12) {
            match post_id {
                Some(id) => delete_post(fan, create_repost(fan, id, "").unwrap().post_id).unwrap(),
                // The follow of another account takes the slot of the ended one.
                None => [(alice, true), (alice, false), (carol, true), (carol, false)]
                    .into_iter()
                    .for_each(|(author, is_on)| set_following(fan, author, is_on).unwrap()),
            }
        }
        cluster.advance_time(Duration::from_secs(30));
        let counts =
            Vec::from_iter(load_notifications(alice).items.iter().map(|it| it.actor_count));
        assert_eq!(counts.iter().max(), Some(&2), "{counts:?}");
    }
}

#[test]
fn no_lease_change_or_clock_step_postpones_a_notification() {
    for (fan_count, limit_s) in [(1, 10), (12, 30)] {
        let cluster = TestCluster::new();
        let ([alice, ..], fans) = (sign_up_users(&cluster), sign_up_fans(&cluster, fan_count));
        let post_id = create_post(alice, "post");
        fans.iter().for_each(|&fan| set_liked(fan, post_id, true).unwrap());
        // Each holder starts with the same reading of the wall clock.
        for step in 1..=limit_s {
            cluster.advance_time(Duration::from_secs(1));
            cluster.set_clock_offset_s(-step);
            cluster.move_lease(alice.key.cell);
        }
        assert_eq!(count_actors(alice), fan_count);
    }
}

#[test]
fn refused_round_is_repeated_at_once() {
    let cluster = TestCluster::new();
    let ([alice, ..], fans) = (sign_up_users(&cluster), sign_up_fans(&cluster, 12));
    let post_id = create_post(alice, "post");
    fans.iter().for_each(|&fan| set_liked(fan, post_id, true).unwrap());
    cluster.advance_time(Duration::from_secs(2));
    cluster.set_refusal_probability(1.0);
    cluster.advance_time(Duration::from_secs(21));
    cluster.set_refusal_probability(0.0);
    cluster.advance_time(Duration::from_millis(500));
    assert_eq!(count_actors(alice), 12);
}

#[test]
fn omitted_items_do_not_return_while_their_cell_is_unreachable() {
    let hide_item: [fn(TestUser, PostId); 3] = [
        |user, post_id| delete_post(user, post_id).unwrap(),
        |user, _| user.delete_account(PASSWORD).unwrap(),
        |user, _| set_suspended(user, true),
    ];
    for hide_item in hide_item {
        let cluster = TestCluster::new();
        let [alice, bob, carol] = sign_up_users(&cluster);
        create_post(carol, "@alice");
        wait_for_delivery(&cluster);
        hide_item(bob, create_post(bob, "@alice"));
        wait_for_delivery(&cluster);
        assert_eq!(describe_notifications(alice), ["Mention carol 1"]);
        cluster.move_lease(alice.key.cell);
        carol.set_cell_reachable(false);
        assert_eq!(describe_notifications(alice), ["Mention  1"]);
        carol.set_cell_reachable(true);
        bob.set_cell_reachable(false);
        let items = load_notifications(alice).items;
        assert_eq!(Vec::from_iter(items.iter().map(|it| it.actor.account_id)), [carol.id]);
    }
}

#[test]
fn outage_omits_only_the_items_that_the_last_page_has_omitted() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let [_, post_id] = [(); 2].map(|()| create_post(bob, "@alice"));
    delete_post(bob, post_id).unwrap();
    for (is_suspended, item_count) in [(false, 1), (true, 0), (false, 1)] {
        set_suspended(bob, is_suspended);
        wait_for_delivery(&cluster);
        assert_eq!(load_notifications(alice).items.len(), item_count);
        cluster.move_lease(alice.key.cell);
        bob.set_cell_reachable(false);
        assert_eq!(load_notifications(alice).items.len(), item_count);
        bob.set_cell_reachable(true);
    }
    assert!(cluster.get_state(alice.key.cell).omitted_notifications.is_empty());
}

#[test]
fn removed_reply_leaves_the_notifications_without_its_cell_or_two_archive_holders() {
    for is_cell_down in [false, true] {
        let cluster = TestCluster::new();
        let [alice, bob, carol] = sign_up_users(&cluster);
        let post_id = create_post(alice, "post");
        let [_, reply_id] = [carol, bob].map(|it| create_reply(it, "a", Some(post_id)).unwrap());
        wait_for_delivery(&cluster);
        alice.execute(PostRequest::RemoveReply { post_id, reply_id }).unwrap();
        wait_for_tail(alice, StreamKey::Replies(PostKey { author: alice.key, sequence: 1 }));
        let holders = move_cells_off_archive(&[alice, bob, carol]);
        match is_cell_down {
            true => bob.set_cell_reachable(false),
            false => holders[..2].iter().for_each(|&it| cluster.set_reachable(it, false)),
        }
        for _ in 0..2 {
            assert_eq!(describe_notifications(alice), ["Reply carol 1"]);
            assert!(cluster.get_state(alice.key.cell).omitted_notifications.is_empty());
        }
    }
}

#[test]
fn removed_reply_leaves_the_notifications_at_any_age() {
    let cluster = TestCluster::new();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let post_id = create_posts(alice, 0..20)[0];
    let [reply_id, _] = [bob, carol].map(|it| create_reply(it, "reply", Some(post_id)).unwrap());
    wait_for_delivery(&cluster);
    alice.execute(PostRequest::RemoveReply { post_id, reply_id }).unwrap();
    let check_page = || {
        assert_eq!(describe_notifications(alice), ["Reply carol 1"]);
        assert_eq!(load_notifications(alice).unread_count, 1);
        assert_eq!(load_replies(alice, post_id), ["reply"]);
    };
    check_page();
    wait_for_tail(alice, StreamKey::Replies(PostKey { author: alice.key, sequence: 1 }));
    check_page();
}

#[test]
fn at_sign_within_a_word_of_any_script_mentions_nobody() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let words = ["josé@bob", "jose\u{301}@bob", "почта@bob.org", "علي@bob", "用户@bob.cn", "@bobé"];
    let mentions = ["«@bob»", "你好@bob你好", "@bob님", "👋@bob", "علي،@bob", "@bob.Hello"];
    words.iter().chain(&mentions).for_each(|text| _ = create_post(alice, text));
    wait_for_delivery(&cluster);
    let texts = load_notifications(bob).items.into_iter().rev().map(|it| it.post.unwrap().text);
    assert_eq!(Vec::from_iter(texts), mentions);
}

#[test]
fn reply_that_its_list_has_omitted_as_deleted_returns_on_no_path() {
    let cluster = TestCluster::new();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_id = create_post(alice, "post");
    let reply_id = create_reply(bob, "reply", Some(post_id)).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!(describe_notifications(alice), ["Reply bob 1"]);
    delete_post(bob, reply_id).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!(load_replies(alice, post_id), [""; 0]);
    assert_eq!(get_texts(alice, &[reply_id]), [""; 0]);
    assert_eq!(describe_notifications(alice), [""; 0]);
}
