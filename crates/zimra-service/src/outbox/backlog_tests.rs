//! Bursts and backlogs of notices for groups of the largest size.

use std::time::Duration;

use futures::future::join_all;
use zimra_protocol::api::{ConversationRequest, PostRequest, Response};
use zimra_protocol::limits::{MAX_GROUP_MEMBERS, MAX_TEXT_BYTES};
use zimra_protocol::{ConversationId, ConversationKey, ErrorCode, SatelliteId};
use zimra_social::messaging::{PendingRecords, Series};
use zimra_social::outbox::DeliveryClass;

use crate::testing::TestCluster;
use crate::testing::user::{Coordinates, DHAKA, LAGOS, LIMA, PASSWORD, TestUser};

const MIB: usize = 1024 * 1024;
const TICK: Duration = Duration::from_millis(50);

pub(super) fn create_cluster() -> TestCluster {
    let cluster = TestCluster::with_config(|config| {
        config.limits.account_writes.burst = u32::MAX;
        config.limits.account_new_conversations.burst = u32::MAX;
        config.limits.terminal_sign_ups.burst = u32::MAX;
    });
    cluster.set_background_delay(Duration::from_millis(100));
    cluster
}

pub(super) fn locate_cell(index: usize) -> Coordinates {
    (LIMA.0 + (index / 32) as f64 * 0.2, LIMA.1 + (index % 32) as f64 * 0.2)
}

/// Returns the other members of a full group, who live in `cell_count` cells.
pub(super) fn create_members(cluster: &TestCluster, cell_count: usize) -> Vec<TestUser<'_>> {
    let sign_up =
        |it| TestUser::sign_up(cluster, &format!("member{it}"), locate_cell(it % cell_count));
    (1..MAX_GROUP_MEMBERS).map(sign_up).collect()
}

pub(super) fn create_group(admin: TestUser, members: &[TestUser]) -> ConversationId {
    let (member_ids, title) = (members.iter().map(|it| it.id).collect(), Some("Group".into()));
    let result = admin.execute(ConversationRequest::CreateConversation { member_ids, title });
    let Ok(Response::Conversation(group)) = result else { panic!("got {result:?}") };
    admin.cluster.advance_time(Duration::from_secs(1));
    group.conversation_id
}

/// Renames a group `count` times at once, and returns the first refusal.
pub(super) fn rename_group(
    admin: TestUser,
    conversation_id: ConversationId,
    count: usize,
) -> Result<(), ErrorCode> {
    rename_groups(&[(admin, conversation_id)], count)
}

fn rename_groups(groups: &[(TestUser, ConversationId)], count: usize) -> Result<(), ErrorCode> {
    let cluster = groups[0].0.cluster;
    let renames = groups.iter().flat_map(|group| std::iter::repeat_n(group, count));
    let service = cluster.get_access_service();
    let requests = Vec::from_iter(renames.map(|&(admin, conversation_id)| {
        let title = format!("{:?}", service.generate_random_bytes::<8>());
        admin.build_request(ConversationRequest::SetTitle { conversation_id, title })
    }));
    let results = cluster.block_on(join_all(requests.iter().map(|it| cluster.send_request(it))));
    results.into_iter().try_for_each(|result| result.map(drop).map_err(|error| error.code))
}

/// Returns the last sequence number and the unread count in the inbox of `member`.
pub(super) fn get_row(member: TestUser, conversation_id: ConversationId) -> (u64, usize) {
    let key = decrypt_conversation(member, conversation_id);
    let inboxes = &member.cluster.get_state(member.key.cell).messaging.inboxes;
    let row = inboxes.get_row(member.key, key).unwrap();
    let last = row.progress.last_sequence;
    (last, (1..=last).filter(|&sequence| inboxes.is_unread(member.key, row, sequence)).count())
}

fn decrypt_conversation(user: TestUser, conversation_id: ConversationId) -> ConversationKey {
    let service = user.cluster.get_access_service();
    service.shared.cipher.decrypt_conversation(conversation_id).unwrap()
}

/// Counts the pairs of a deferred topic and a destination.
pub(super) fn count_backlog(user: TestUser) -> usize {
    let state = user.cluster.get_state(user.key.cell);
    let queues = DeliveryClass::ALL.map(|class| state.outbox.get_queue(class));
    let count_entries = |queue: &zimra_social::outbox::Queue| {
        let count_topics = |cell, topic| {
            Series::from_topic(topic).map_or(1, |it| queue.series.list_topics(it.0, cell).count())
        };
        let list_counts = |cell| queue.list_backlog(cell).map(move |it| count_topics(cell, it.0));
        queue.list_backlog_destinations().flat_map(list_counts).sum::<usize>()
    };
    queues.into_iter().map(count_entries).sum()
}

fn get_age(user: TestUser) -> Duration {
    user.cluster.get_holder(user.key.cell).get_outbox_age(user.key.cell)
}

/// Runs the cluster for `tick_count` ticks, and returns the most bytes that it proposed within one tick.
fn measure_peak_bytes(cluster: &TestCluster, tick_count: u32) -> usize {
    let measure_tick = |_| {
        let previous_bytes = cluster.count_proposed_bytes();
        cluster.advance_time(TICK);
        cluster.count_proposed_bytes() - previous_bytes
    };
    (0..tick_count).map(measure_tick).max().unwrap()
}

#[test]
fn backlog_of_20_mib_drains_oldest_first_beside_the_writes_of_its_destination() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1);
    let mut groups = [(); 2].map(|()| create_group(admin, &members));
    // The older changes are the later ones in the order of their topics.
    groups.sort_by_key(|&group| std::cmp::Reverse(decrypt_conversation(admin, group)));
    members[0].set_cell_reachable(false);
    for group in groups {
        for _ in 0..20 {
            rename_group(admin, group, 100).unwrap();
            cluster.advance_time(Duration::from_secs(1));
        }
    }
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(count_backlog(admin), 4000);

    cluster.move_lease(admin.key.cell);
    members[0].set_cell_reachable(true);
    for _ in 0..200 {
        // The log refuses users' writes from 2 MiB, and a commit takes two ticks.
        assert!(measure_peak_bytes(&cluster, 1) < MIB);
        let [older, newer] = groups.map(|group| get_row(members[0], group).0);
        assert!(newer == 0 || older > 1500, "{newer} newer changes overtook all but {older}");
    }
    assert_eq!((count_backlog(admin), get_age(admin)), (0, Duration::ZERO));
    for group in groups {
        assert!(members.iter().all(|&member| get_row(member, group).0 == 2000));
    }
}

#[test]
fn backlog_drains_although_the_destination_refuses_some_commands() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1);
    let group = create_group(admin, &members);
    members[0].set_cell_reachable(false);
    rename_group(admin, group, 2000).unwrap();
    cluster.advance_time(Duration::from_secs(20));
    members[0].set_cell_reachable(true);
    cluster.set_refusal_probability(0.1);
    cluster.advance_time(Duration::from_secs(40));
    assert_eq!(count_backlog(admin), 0);
    assert_eq!(get_row(members[0], group), (2000, 0));
}

#[test]
fn burst_for_1000_cells_is_paced_and_holds_back_only_its_own_groups() {
    let cluster = create_cluster();
    let [admin, other] = ["admin", "other"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let members = create_members(&cluster, 1000);
    let (group, other_group) = (create_group(admin, &members), create_group(other, &members[..1]));
    let previous_bytes = cluster.count_proposed_bytes();
    rename_group(admin, group, 490).unwrap();
    assert!(cluster.count_proposed_bytes() - previous_bytes < 8 * MIB);
    assert!(measure_peak_bytes(&cluster, 20) < 4 * MIB);

    assert!(get_age(admin) >= Duration::from_secs(1));
    assert_eq!(rename_group(admin, group, 1), Err(ErrorCode::Overloaded));
    rename_group(other, other_group, 1).unwrap();
    cluster.advance_time(Duration::from_millis(500));
    assert_eq!(get_row(members[0], other_group), (1, 0));

    cluster.advance_time(Duration::from_secs(8));
    assert!(members.iter().all(|&member| get_row(member, group) == (490, 0)));
    rename_group(admin, group, 1).unwrap();
}

#[test]
fn unreachable_cells_bound_the_backlog_by_refusing_only_writes_that_concern_them() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let neighbor = TestUser::sign_up(&cluster, "neighbor", DHAKA);
    let members = create_members(&cluster, 1000);
    let (group, other_group) = (create_group(admin, &members), create_group(admin, &[neighbor]));
    let satellite = SatelliteId(20);
    members.iter().for_each(|member| cluster.move_lease_to(member.key.cell, satellite));
    cluster.set_reachable(satellite, false);
    let mut accepted_count = 0;
    for _ in 0..20 {
        accepted_count += 10 * u64::from(rename_group(admin, group, 10).is_ok());
        cluster.advance_time(Duration::from_secs(2));
    }
    assert_eq!(rename_group(admin, group, 1), Err(ErrorCode::Overloaded));
    assert!(count_backlog(admin) <= 150_000);
    rename_group(admin, other_group, 1).unwrap();
    cluster.advance_time(Duration::from_millis(500));
    assert_eq!(get_row(neighbor, other_group), (1, 0));

    cluster.set_reachable(satellite, true);
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(count_backlog(admin), 0);
    assert!(members.iter().all(|&member| get_row(member, group) == (accepted_count, 0)));
}

pub(super) fn send_messages(sender: TestUser, conversation_id: ConversationId, count: usize) {
    for _ in 0..count {
        sender
            .execute(ConversationRequest::SendMessage {
                conversation_id,
                text: "text".into(),
                options: None,
            })
            .unwrap();
    }
}

#[test]
fn erasure_finishes_despite_unreachable_member_cells() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1000);
    send_messages(admin, create_group(admin, &members), 400);
    let satellite = SatelliteId(20);
    members.iter().for_each(|member| cluster.move_lease_to(member.key.cell, satellite));
    cluster.set_reachable(satellite, false);
    admin.delete_account(PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(60));
    let is_erased = cluster.get_state(admin.key.cell).erasures.is_empty();
    assert!(is_erased, "the erasure waits for the unreachable cells");
}

#[test]
fn erasure_follows_the_rate_of_a_slow_member_cell() {
    const GROUP_COUNT: usize = 32;
    const MESSAGE_COUNT: usize = 100;
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1);
    let groups = [(); GROUP_COUNT].map(|()| create_group(admin, &members));
    groups.iter().for_each(|&group| send_messages(admin, group, MESSAGE_COUNT));
    let (member, groups) = (members[0].key, groups.map(|it| decrypt_conversation(admin, it)));
    let count_unread = || {
        let state = cluster.get_state(member.cell);
        let rows =
            groups.iter().map(|&group| state.messaging.inboxes.get_row(member, group).unwrap());
        rows.map(|row| {
            zimra_social::messaging::get_read_state(&state, member, row)
                .count_unread(MESSAGE_COUNT as u64)
        })
        .sum::<u64>()
    };
    cluster.advance_time(Duration::from_secs(1));
    cluster.set_commit_rate(member.cell, 400_000);
    admin.delete_account(PASSWORD).unwrap();
    let mut live_counts = Vec::new();
    for second in 0..120 {
        cluster.advance_time(Duration::from_secs(1));
        let conversations = &cluster.get_state(admin.key.cell).messaging.conversations;
        let count_live = |&group| MESSAGE_COUNT as u64 - conversations.get_deletion_count(group);
        live_counts.push(groups.iter().map(count_live).sum::<u64>());
        assert!(
            second < 10 || count_unread() <= live_counts[second - 10],
            "a deletion took over 10 s"
        );
    }
    assert_eq!(count_unread(), 0);
}

#[test]
fn backlog_of_long_posts_is_sent_within_the_bound_of_a_link() {
    drain_long_posts(300, 1);
    // The posts have 1.25 MiB, and all 40 cells are on one satellite.
    assert!(drain_long_posts(10, 40) < 2 * MIB as u64);
}

/// Drains a backlog of 8 long posts of each author for each follower, and returns the bytes sent.
fn drain_long_posts(author_count: usize, follower_count: usize) -> u64 {
    let cluster = create_cluster();
    let satellite = SatelliteId(20);
    let sign_up = |index| TestUser::sign_up(&cluster, &format!("author{index}"), LAGOS);
    let authors = Vec::from_iter((0..author_count).map(sign_up));
    for index in 0..follower_count {
        let follower = TestUser::sign_up(&cluster, &format!("follower{index}"), locate_cell(index));
        for author in &authors {
            let follow = PostRequest::SetFollowing { account_id: author.id, is_following: true };
            follower.execute(follow).unwrap();
        }
        cluster.move_lease_to(follower.key.cell, satellite);
    }
    cluster.advance_time(Duration::from_secs(2));
    cluster.set_reachable(satellite, false);
    for author in authors.iter().flat_map(|author| [author; 8]) {
        let text = "x".repeat(MAX_TEXT_BYTES);
        author
            .execute(PostRequest::CreatePost { text, reply_to: None, attachments: Vec::new() })
            .unwrap();
    }
    cluster.advance_time(Duration::from_secs(5));
    cluster.set_reachable(satellite, true);
    let holder = cluster.get_holder(authors[0].key.cell);
    let count_sent_bytes = || holder.outbox.get_pump(DeliveryClass::Bulk).get_counters().sent_bytes;
    let initial_bytes = count_sent_bytes();
    for _ in 0..100 {
        let previous_bytes = count_sent_bytes();
        cluster.advance_time(Duration::from_millis(200));
        // A link's queue holds 32 MiB.
        assert!(count_sent_bytes() - previous_bytes < 8 * MIB as u64);
    }
    assert_eq!(count_backlog(authors[0]), 0);
    count_sent_bytes() - initial_bytes
}

#[test]
fn age_of_waiting_entries_and_of_a_backlog_survives_failovers() {
    // One change moves to the backlog at once. Most of a burst waits for its first attempt.
    for change_count in [1, 3000] {
        let cluster = create_cluster();
        let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
        let members = create_members(&cluster, 1);
        let group = create_group(admin, &members);
        cluster.move_lease_to(members[0].key.cell, SatelliteId(20));
        members[0].set_cell_reachable(false);
        let start = cluster.get_time().monotonic;
        rename_group(admin, group, change_count).unwrap();
        for satellite in 10..14 {
            cluster.advance_time(Duration::from_secs(8));
            cluster.move_lease_to(admin.key.cell, SatelliteId(satellite));
        }
        let (age, expected) = (get_age(admin), cluster.get_time().monotonic - start);
        assert!(age <= expected && age >= expected * 3 / 4, "{age:?}, expected {expected:?}");
    }
}

#[test]
fn age_of_entries_that_await_their_first_attempt_survives_a_failover() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1000);
    let group = create_group(admin, &members);
    rename_group(admin, group, 2000).unwrap();
    cluster.advance_time(Duration::from_secs(6));
    cluster.move_lease(admin.key.cell);
    assert_eq!(count_backlog(admin), 0);
    assert!(get_row(members[0], group).0 < 2000);
    assert!(get_age(admin) >= Duration::from_millis(3500), "{:?}", get_age(admin));
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!((get_row(members[0], group).0, get_age(admin)), (2000, Duration::ZERO));
}

#[test]
fn age_behind_a_slow_destination_survives_a_failover() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1);
    let group = create_group(admin, &members);
    cluster.set_background_delay(Duration::from_millis(150));
    rename_group(admin, group, 8000).unwrap();
    cluster.advance_time(Duration::from_secs(6));
    cluster.move_lease(admin.key.cell);
    assert!(get_row(members[0], group).0 < 8000);
    assert!(get_age(admin) >= Duration::from_millis(3500), "{:?}", get_age(admin));
    cluster.set_background_delay(Duration::ZERO);
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!((get_row(members[0], group).0, get_age(admin)), (8000, Duration::ZERO));
}

#[test]
fn bodies_of_long_posts_delay_no_notice() {
    let cluster = create_cluster();
    let sign_up = |index| TestUser::sign_up(&cluster, &format!("author{index}"), LAGOS);
    let authors = Vec::from_iter((0..400).map(sign_up));
    for index in 0..20 {
        let follower = TestUser::sign_up(&cluster, &format!("follower{index}"), locate_cell(index));
        for author in &authors {
            let follow = PostRequest::SetFollowing { account_id: author.id, is_following: true };
            follower.execute(follow).unwrap();
        }
        cluster.move_lease_to(follower.key.cell, SatelliteId(index as u16));
    }
    cluster.advance_time(Duration::from_secs(2));
    let post = PostRequest::CreatePost {
        text: "x".repeat(MAX_TEXT_BYTES),
        reply_to: None,
        attachments: Vec::new(),
    };
    let requests = Vec::from_iter(authors.iter().map(|it| it.build_request(post.clone())));
    let results = cluster.block_on(join_all(requests.iter().map(|it| cluster.send_request(it))));
    assert!(results.iter().all(Result::is_ok));
    cluster.advance_time(Duration::from_secs(3));
    assert_eq!(get_age(authors[0]), Duration::ZERO);
}

#[test]
fn backlog_of_one_account_stops_no_change_to_the_group_of_another() {
    let cluster = create_cluster();
    let [admin, other] = ["admin", "other"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let members = create_members(&cluster, 1000);
    let (group, other_group) = (create_group(admin, &members), create_group(other, &members[..1]));
    let satellite = SatelliteId(20);
    members.iter().for_each(|member| cluster.move_lease_to(member.key.cell, satellite));
    cluster.set_reachable(satellite, false);
    rename_group(admin, group, 140).unwrap();
    cluster.advance_time(Duration::from_secs(40));
    assert_eq!(rename_group(admin, group, 1), Err(ErrorCode::Overloaded));
    for _ in 0..3 {
        rename_group(other, other_group, 1).unwrap();
        cluster.advance_time(Duration::from_secs(3));
    }
}

#[test]
fn bursts_of_many_accounts_drain_across_handoffs() {
    const CHANGE_COUNT: usize = 100;
    let cluster = create_cluster();
    let members = create_members(&cluster, 1000);
    let admins = (0..9).map(|index| TestUser::sign_up(&cluster, &format!("admin{index}"), LAGOS));
    let groups = Vec::from_iter(admins.map(|admin| (admin, create_group(admin, &members))));
    let (&(admin, last_group), groups) = groups.split_last().unwrap();
    rename_groups(groups, CHANGE_COUNT).unwrap();
    // The cell has seconds of work, so a further account gets one change at a time.
    assert_eq!(rename_group(admin, last_group, CHANGE_COUNT), Err(ErrorCode::Overloaded));
    for satellite in 10..14 {
        cluster.advance_time(Duration::from_secs(3));
        cluster.move_lease_to(admin.key.cell, SatelliteId(satellite));
    }
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(get_age(admin), Duration::ZERO);
    assert_eq!(get_row(members[0], last_group), (1, 0));
    for &(_, group) in groups {
        assert!(members.iter().all(|&it| get_row(it, group) == (CHANGE_COUNT as u64, 0)));
        let (state, key) = (cluster.get_state(admin.key.cell), decrypt_conversation(admin, group));
        assert_eq!(PendingRecords::from_queue(&state, key, u64::MAX).changes, []);
    }
}

#[test]
fn message_overtakes_the_deletions_of_its_group() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1000);
    let conversation_id = create_group(admin, &members);
    let send =
        || ConversationRequest::SendMessage { conversation_id, text: "a".into(), options: None };
    (0..400).for_each(|_| drop(admin.execute(send()).unwrap()));
    cluster.advance_time(Duration::from_secs(10));
    let requests = Vec::from_iter((1..=400).map(|sequence| {
        admin.build_request(ConversationRequest::DeleteMessage { conversation_id, sequence })
    }));
    let results = cluster.block_on(join_all(requests.iter().map(|it| cluster.send_request(it))));
    assert!(results.iter().all(Result::is_ok), "{results:?}");
    admin.execute(send()).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    assert_eq!(get_row(members[0], conversation_id).0, 401);
    assert!(get_age(admin) > Duration::ZERO);
}

#[test]
fn bursts_of_many_cells_follow_the_rate_of_a_slow_member_cell() {
    let cluster = create_cluster();
    let members = create_members(&cluster, 1);
    let sign_up = |it| TestUser::sign_up(&cluster, &format!("admin{it}"), locate_cell(it));
    let admins = (1..=32).map(sign_up);
    let groups = Vec::from_iter(admins.map(|admin| (admin, create_group(admin, &members))));
    cluster.set_commit_rate(members[0].key.cell, 400_000);
    // The first count is the control.
    for change_count in [2, 62] {
        let result = rename_groups(&groups, change_count);
        assert!(matches!(result, Ok(()) | Err(ErrorCode::Overloaded)), "{result:?}");
        cluster.advance_time(Duration::from_secs(10));
        for &(admin, group) in &groups {
            let [actual, expected] = [members[0], admin].map(|user| get_row(user, group).0);
            assert_eq!(
                actual, expected,
                "a notice took over 10 s after {change_count} changes per group"
            );
        }
    }
}

#[test]
fn write_of_a_saturated_member_cell_does_not_wait_for_its_notices() {
    let cluster = create_cluster();
    let members = create_members(&cluster, 1);
    let own_group = create_group(members[0], &[]);
    let sign_up = |it| TestUser::sign_up(&cluster, &format!("admin{it}"), locate_cell(it));
    let groups = Vec::from_iter((1..=8).map(sign_up).map(|it| (it, create_group(it, &members))));
    cluster.set_commit_rate(members[0].key.cell, 150_000);
    // The first count is the control.
    for change_count in [1, 62] {
        rename_groups(&groups, change_count).unwrap();
        cluster.advance_time(Duration::from_millis(200));
        let start = cluster.get_time().monotonic;
        assert!(
            members[0].send_text(own_group, "text").is_ok()
                && cluster.get_time().monotonic - start < Duration::from_secs(2),
            "a write took over 2 s after {change_count} changes per group"
        );
    }
}
