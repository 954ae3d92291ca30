//! The outbox as users see it, through posts to followers in other cells.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_orbit::Location;
use zimra_protocol::api::{PostRequest, Response, SyncPosition};
use zimra_protocol::{CellId, SatelliteId};
use zimra_social::outbox::DeliveryClass;
use zimra_social::recovery::RecoveryNotice;

use super::BULK_INTERVAL;
use super::announcements::PHASE_COUNT;
use super::pump::Counters;
use crate::testing::user::{DHAKA, LAGOS, TestUser};
use crate::testing::{NetworkFaults, TestCluster};

/// Signs up users in distinct cells. The first `author_count` are followed by the others.
fn create_users(
    cluster: &TestCluster,
    author_count: usize,
    follower_count: usize,
) -> [Vec<TestUser<'_>>; 2] {
    let sign_up = |index| TestUser::sign_up(cluster, &format!("user{index}"), (0.0, index as f64));
    let mut authors: Vec<_> = (0..author_count + follower_count).map(sign_up).collect();
    let followers = authors.split_off(author_count);
    for follower in &followers {
        for author in &authors {
            follower
                .execute(PostRequest::SetFollowing { account_id: author.id, is_following: true })
                .unwrap();
        }
    }
    cluster.advance_time(Duration::from_secs(2));
    [authors, followers]
}

fn create_post(author: &TestUser) {
    author
        .execute(PostRequest::CreatePost {
            text: "text".into(),
            reply_to: None,
            attachments: Vec::new(),
        })
        .unwrap();
}

fn count_feed_posts(user: &TestUser) -> usize {
    match user.execute(PostRequest::GetFeed { position: SyncPosition::Newest, limit: 200 }) {
        Ok(Response::Feed(page)) => page.items.decode().unwrap().len(),
        result => panic!("expected a feed, got {result:?}"),
    }
}

fn count_unsettled_entries(author: &TestUser) -> usize {
    let state = author.cluster.get_state(author.key.cell);
    state.outbox.get_queue(DeliveryClass::Bulk).list_entries(0).count()
}

fn get_counters(author: &TestUser) -> Counters {
    author.cluster.get_holder(author.key.cell).outbox.get_pump(DeliveryClass::Bulk).get_counters()
}

fn get_backlog_age(author: &TestUser) -> Duration {
    author.cluster.get_holder(author.key.cell).get_outbox_age(author.key.cell)
}

#[test]
fn post_is_one_entry_and_one_call_for_each_destination_satellite() {
    let cluster = TestCluster::new();
    let [authors, followers] = create_users(&cluster, 1, 12);
    for (index, follower) in (0..).zip(&followers) {
        cluster.move_lease_to(follower.key.cell, SatelliteId(20 + index % 2));
    }
    cluster.advance_time(Duration::from_secs(2));
    let previous_call_count = get_counters(&authors[0]).call_count;
    create_post(&authors[0]);
    assert_eq!(count_unsettled_entries(&authors[0]), 1);
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(get_counters(&authors[0]).call_count - previous_call_count, 2);
    assert!(followers.iter().all(|follower| count_feed_posts(follower) == 1));
}

#[test]
fn notice_that_waits_in_the_queues_of_a_saturated_machine_is_sent_once() {
    let cluster = TestCluster::new();
    let [author, follower] = create_users(&cluster, 1, 1).map(|users| users[0]);
    let previous_count = get_counters(&author).notice_count;
    cluster.set_queue_delay(Duration::from_millis(500));
    cluster.set_extra_delay(Duration::from_millis(1500));
    create_post(&author);
    cluster.advance_time(Duration::from_secs(10));
    let Counters { notice_count, failure_count, .. } = get_counters(&author);
    assert_eq!((notice_count - previous_count, failure_count), (1, 0));
    cluster.set_extra_delay(Duration::ZERO);
    assert_eq!(count_feed_posts(&follower), 1);
}

#[test]
fn busy_author_is_batched_and_settled_before_a_handoff() {
    let cluster = TestCluster::new();
    let [author, follower] = create_users(&cluster, 1, 1).map(|users| users[0]);
    for _ in 0..200 {
        create_post(&author);
        cluster.advance_time(Duration::from_millis(35));
    }
    assert!(count_unsettled_entries(&author) < 100);
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(count_feed_posts(&follower), 200);
    // The posts span 8 s, which is 20 ticks.
    assert!(get_counters(&author).call_count <= 22);

    let cell = author.key.cell;
    cluster.get_holder(cell).prepare_handoff(cell, SatelliteId(9), cluster.get_time().monotonic);
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(count_unsettled_entries(&author), 0);
}

#[test]
fn unreachable_cell_delays_no_other_and_catches_up_after_handoffs() {
    let cluster = TestCluster::new();
    let [authors, followers] = create_users(&cluster, 1, 2);
    let (author, reachable, unreachable) = (&authors[0], &followers[0], &followers[1]);
    cluster.set_reachable(cluster.get_holder(unreachable.key.cell).address.satellite, false);
    for post_count in 1..=30 {
        create_post(author);
        cluster.advance_time(Duration::from_millis(700));
        assert_eq!(count_feed_posts(reachable), post_count);
    }
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(count_unsettled_entries(author), 0);
    cluster.move_lease(author.key.cell);
    assert!(get_backlog_age(author) > Duration::from_secs(20));

    cluster.advance_time(Duration::from_secs(5));
    cluster.move_lease(unreachable.key.cell);
    cluster.advance_time(Duration::from_secs(6));
    assert_eq!(count_feed_posts(unreachable), 30);
    assert_eq!(get_backlog_age(author), Duration::ZERO);
}

#[test]
fn unreachable_cell_is_probed_with_one_entry_of_its_backlog() {
    let cluster = TestCluster::new();
    let follower = TestUser::sign_up(&cluster, "follower", DHAKA);
    let authors = Vec::from_iter((0..20).map(|index| {
        let author = TestUser::sign_up(&cluster, &format!("author{index}"), LAGOS);
        follower
            .execute(PostRequest::SetFollowing { account_id: author.id, is_following: true })
            .unwrap();
        author
    }));
    let satellite = cluster.get_holder(follower.key.cell).address.satellite;
    cluster.set_reachable(satellite, false);
    authors.iter().for_each(create_post);
    cluster.advance_time(Duration::from_secs(10));
    let initial = get_counters(&authors[0]);
    cluster.advance_time(Duration::from_secs(60));
    let Counters { notice_count, call_count, .. } = get_counters(&authors[0]);
    assert_eq!(notice_count - initial.notice_count, call_count - initial.call_count);
    assert!((10..=30).contains(&(call_count - initial.call_count)));

    cluster.set_reachable(satellite, true);
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(count_feed_posts(&follower), authors.len());
}

#[test]
fn last_post_of_every_burst_arrives_under_random_faults() {
    for seed in 0..10 {
        let cluster = TestCluster::new();
        let [authors, followers] = create_users(&cluster, 3, 3);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        cluster.set_seed(seed);
        let jitter = Duration::from_millis(500);
        for burst_count in 1..=20 {
            cluster.set_network_faults(NetworkFaults {
                loss_probability: 0.3,
                duplication_probability: 0.3,
                jitter,
            });
            for _ in 0..6 {
                create_post(&authors[random.random_range(0..3)]);
                cluster.advance_time(Duration::from_millis(1 << random.random_range(0..13)));
                let users = if random.random() { &authors } else { &followers };
                cluster.move_lease(users[random.random_range(0..3)].key.cell);
            }
            cluster.set_network_faults(NetworkFaults::default());
            cluster.advance_time(Duration::from_secs(7));
            for follower in &followers {
                assert_eq!(count_feed_posts(follower), burst_count * 6, "seed {seed}");
            }
        }
    }
}

fn create_many_cells(cluster: &TestCluster) -> Vec<CellId> {
    let locate_cell = |index| Location::new(f64::from(index / 40), f64::from(index % 40)).unwrap();
    let cells = Vec::from_iter((0..1200).map(|index| locate_cell(index).to_cell()));
    cells.iter().for_each(|&cell| drop(cluster.get_holder(cell)));
    cluster.advance_time(Duration::from_secs(2));
    cells
}

fn count_informed_cells(cluster: &TestCluster, recovered_cell: CellId, cells: &[CellId]) -> usize {
    let notice = RecoveryNotice::from_state(&cluster.get_state(recovered_cell));
    cells.iter().filter(|&&it| !cluster.get_state(it).announcements.is_new(notice)).count()
}

#[test]
fn announcements_slow_down_while_cpu_time_is_short_and_end_within_a_period_afterwards() {
    let (cluster, period) = (TestCluster::new(), BULK_INTERVAL * PHASE_COUNT as u32);
    let cells = create_many_cells(&cluster);
    cluster.set_queue_delay(Duration::from_secs(1));
    cluster.prepare_forced_recovery(cells[0])();
    cluster.advance_time(period);
    let informed_count = count_informed_cells(&cluster, cells[0], &cells);
    assert!((100..cells.len() / 2).contains(&informed_count), "{informed_count}");
    cluster.set_queue_delay(Duration::ZERO);
    cluster.advance_time(period + 2 * BULK_INTERVAL);
    assert_eq!(count_informed_cells(&cluster, cells[0], &cells), cells.len());
}

#[test]
fn recoveries_of_many_cells_reach_each_other_cell_together_and_load_every_tick_alike() {
    let (cluster, recovered_count) = (TestCluster::new(), 8);
    let cells = create_many_cells(&cluster);
    let (recovered_cells, other_cells) = cells.split_at(recovered_count);
    let count_commands =
        || other_cells.iter().map(|&it| cluster.count_proposals(it)).sum::<usize>();
    let initial_count = count_commands();

    let mut command_counts = Vec::new();
    for tick in 0..2 * PHASE_COUNT as usize {
        recovered_cells.get(tick).inspect(|&&cell| cluster.prepare_forced_recovery(cell)());
        if tick == 3 {
            cluster.move_lease(recovered_cells[0]);
        }
        let previous_count = count_commands();
        cluster.advance_time(BULK_INTERVAL);
        command_counts.push(count_commands() - previous_count);
    }
    assert!(count_commands() - initial_count <= 2 * other_cells.len(), "{command_counts:?}");
    assert!(command_counts.iter().all(|&it| it < other_cells.len() / 5), "{command_counts:?}");
    for &recovered_cell in recovered_cells {
        assert_eq!(count_informed_cells(&cluster, recovered_cell, &cells), cells.len());
    }
}
