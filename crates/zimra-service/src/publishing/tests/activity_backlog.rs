//! Likes, mentions and retractions at more than the rate at which a cell passes them on.

use futures::future::join_all;
use zimra_protocol::PostKey;
use zimra_social::engagement::SetLiked;
use zimra_social::streams::StreamKey;

use super::engagement::{describe_notifications, get_counts, set_liked, wait_for_tail};
use super::*;
use crate::testing::user::PASSWORD;

fn create_cluster() -> TestCluster {
    TestCluster::with_config(|config| config.limits.account_writes.burst = u32::MAX)
}

/// Returns ten accounts in Lima, and a text that mentions them.
fn sign_up_targets(cluster: &TestCluster) -> (Vec<TestUser<'_>>, String) {
    let handles = Vec::from_iter((0..10).map(|index| format!("target{index}")));
    let targets = handles.iter().map(|handle| TestUser::sign_up(cluster, handle, LIMA));
    (targets.collect(), format!("@{}", handles.join(" @")))
}

/// Sends one post for each of `authors` at once. Returns how many were stored.
fn post_concurrently(authors: &[TestUser], text: &str) -> u64 {
    let cluster = authors[0].cluster;
    let requests =
        Vec::from_iter(authors.iter().map(|it| it.build_request(build_post(text, None))));
    let results = cluster.block_on(join_all(requests.iter().map(|it| cluster.send_request(it))));
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(errors.iter().all(|it| it.code == ErrorCode::Overloaded), "{errors:?}");
    (authors.len() - errors.len()) as u64
}

fn count_notifications(user: TestUser) -> u64 {
    let state = user.cluster.get_state(user.key.cell);
    state.streams.get_last_sequence(StreamKey::Notifications(user.key))
}

#[test]
fn sustained_mentions_are_refused_and_delay_no_other_account() {
    let cluster = create_cluster();
    let (targets, text) = sign_up_targets(&cluster);
    let posters =
        Vec::from_iter((0..40).map(|it| TestUser::sign_up(&cluster, &format!("user{it}"), LAGOS)));
    let [author, fan] =
        [("author", LIMA), ("fan", LAGOS)].map(|it| TestUser::sign_up(&cluster, it.0, it.1));
    let post_id = create_post(author, "post");
    cluster.set_extra_delay(Duration::from_millis(100));
    let mut stored_count = 0;
    let mut run_load = |duration_s: u32| {
        for _ in 0..10 * duration_s {
            stored_count += post_concurrently(&posters.repeat(10), &text);
            cluster.advance_time(Duration::from_millis(95));
        }
    };
    run_load(5);
    set_liked(fan, post_id, true).unwrap();
    create_post(fan, "@author");
    run_load(8);
    assert_eq!(get_counts(author, post_id), [1, 0, 0]);
    assert!(describe_notifications(author).contains(&"Mention fan 1".to_owned()));
    wait_for_delivery(&cluster);
    assert!(targets.iter().all(|&it| count_notifications(it) == stored_count));
    assert!(stored_count < 13 * 4000, "no post was refused");
}

#[test]
fn mentions_of_an_unreachable_shard_are_kept_and_delay_no_others() {
    let cluster = create_cluster();
    let [alice, bob, carol] = sign_up_users(&cluster);
    let neighbour = TestUser::sign_up(&cluster, "neighbour", LAGOS);
    cluster.set_unreachable_handles(&["bob"]);
    let mut stored_count = 0;
    for _ in 0..170 {
        stored_count += post_concurrently(&[alice; 100], "@bob");
        cluster.advance_time(Duration::from_secs(1));
    }
    assert!(stored_count > 4096, "{stored_count} posts were stored");
    create_post(neighbour, "@carol");
    wait_for_delivery(&cluster);
    assert_eq!(describe_notifications(carol), ["Mention neighbour 1"]);
    cluster.set_unreachable_handles(&[]);
    wait_for_delivery(&cluster);
    assert_eq!(count_notifications(bob), stored_count);
}

#[test]
fn notifications_for_an_unreachable_cell_are_kept_until_their_posts_are_refused() {
    let cluster = create_cluster();
    let (targets, text) = sign_up_targets(&cluster);
    let [alice, bob, _] = sign_up_users(&cluster);
    let neighbour = TestUser::sign_up(&cluster, "neighbour", LAGOS);
    let post_id = create_post(bob, "post");
    targets[0].set_cell_reachable(false);
    let mut stored_count = 0;
    for _ in 0..220 {
        stored_count += post_concurrently(&[alice; 200], &text);
        cluster.advance_time(Duration::from_secs(1));
    }
    set_liked(neighbour, post_id, true).unwrap();
    create_post(neighbour, "@bob");
    wait_for_delivery(&cluster);
    assert_eq!(describe_notifications(bob), ["Mention neighbour 1", "Like neighbour 1"]);
    targets[0].set_cell_reachable(true);
    cluster.advance_time(Duration::from_secs(120));
    assert!(targets.iter().all(|&it| count_notifications(it) == stored_count));
    assert!((26_214..44_000).contains(&stored_count), "{stored_count} posts were stored");
}

/// Deletes an account that has liked `like_count` posts, and reads the first of them 10 s later.
fn check_retraction(like_count: u32) {
    let cluster = create_cluster();
    let [alice, bob, _] = sign_up_users(&cluster);
    let post_id = create_post(alice, "post");
    set_liked(bob, post_id, true).unwrap();
    let holder = cluster.get_holder(bob.key.cell);
    for sequences in Vec::from_iter(2..=like_count).chunks(500) {
        let likes = sequences.iter().map(|&sequence| {
            let (post, now) = (PostKey { author: alice.key, sequence }, cluster.get_time().wall);
            let (index, post_time, checked_sequence) = (bob.key.index, Some(now), u64::MAX);
            let (is_liked, was_liked) = (true, Some(false));
            let like =
                SetLiked { index, post, post_time, is_liked, was_liked, checked_sequence, now };
            holder.propose_command(bob.key.cell, like)
        });
        assert!(cluster.block_on(join_all(likes)).iter().all(Result::is_ok));
        cluster.advance_time(Duration::from_secs(20));
    }
    wait_for_tail(bob, StreamKey::Contributions(bob.key));
    assert_eq!(get_counts(alice, post_id), [1, 0, 0]);
    bob.delete_account(PASSWORD).unwrap();
    wait_for_delivery(&cluster);
    assert_eq!(get_counts(alice, post_id), [0, 0, 0], "the oldest like still counts after 10 s");
}

#[test]
fn archived_likes_of_a_deleted_account_leave_the_counts_in_time() {
    check_retraction(60_000);
}

#[test]
#[should_panic(expected = "the oldest like still counts after 10 s")]
fn likes_of_a_very_large_history_leave_the_counts_in_time() {
    check_retraction(250_000);
}
