//! Posts whose followers are under many satellites.

use std::time::Duration;

use zimra_protocol::SatelliteId;

use super::aggregator::locate_aggregator;
use super::tests::{count_feed_posts, create_post, create_users, get_backlog_age, get_counters};
use crate::testing::TestCluster;
use crate::testing::user::TestUser;

const DELIVERY_TIME: Duration = Duration::from_secs(2);

/// Returns an author with one post, followers under eight other satellites, and the author's aggregator.
fn create_audience(cluster: &TestCluster) -> (TestUser<'_>, Vec<TestUser<'_>>, SatelliteId) {
    let [authors, followers] = create_users(cluster, 1, 8);
    create_post(&authors[0]);
    cluster.advance_time(DELIVERY_TIME);
    (authors[0], followers, locate_aggregator(&cluster.get_holder(authors[0].key.cell)).satellite)
}

/// Returns the calls that the holder of `author` makes for a post, which `followers` get in `duration`.
fn deliver_post(author: &TestUser, followers: &[TestUser], duration: Duration) -> u64 {
    let (call_count, post_count) = (get_counters(author).call_count, count_feed_posts(author));
    create_post(author);
    author.cluster.advance_time(duration);
    followers.iter().for_each(|it| assert_eq!(count_feed_posts(it), post_count + 1));
    get_counters(author).call_count - call_count
}

#[test]
fn post_is_one_call_to_the_aggregator() {
    let cluster = TestCluster::new();
    let (author, followers, _) = create_audience(&cluster);
    assert_eq!(deliver_post(&author, &followers, DELIVERY_TIME / 2), 1);
}

#[test]
fn failed_aggregator_delays_one_post_and_is_used_again_after_its_return() {
    let cluster = TestCluster::new();
    let (author, followers, aggregator) = create_audience(&cluster);
    cluster.set_reachable(aggregator, false);
    deliver_post(&author, &followers, 2 * DELIVERY_TIME);
    for _ in 0..30 {
        assert_eq!(deliver_post(&author, &followers, DELIVERY_TIME / 2), 8);
    }
    assert_eq!(get_backlog_age(&author), Duration::ZERO);
    cluster.set_reachable(aggregator, true);
    cluster.advance_time(10 * DELIVERY_TIME);
    deliver_post(&author, &followers, DELIVERY_TIME);
    assert_eq!(deliver_post(&author, &followers, DELIVERY_TIME), 1);
}

#[test]
fn unreachable_cell_behind_the_aggregator_delays_no_other_and_catches_up() {
    let cluster = TestCluster::new();
    let (author, followers, _) = create_audience(&cluster);
    followers[0].set_cell_reachable(false);
    for _ in 0..10 {
        deliver_post(&author, &followers[1..], DELIVERY_TIME / 2);
    }
    followers[0].set_cell_reachable(true);
    cluster.advance_time(3 * DELIVERY_TIME);
    assert_eq!((count_feed_posts(&followers[0]), get_backlog_age(&author)), (11, Duration::ZERO));
}
