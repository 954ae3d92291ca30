//! An account's own sends and deletions leave its count exact, without a later call to the group's cell.

use futures::future::join_all;
use zimra_protocol::api::{MessageContent, Role};
use zimra_protocol::hash::hash_integer;

use super::intents::store_unacknowledged;
use super::queued_sends::{build_queued_send, get_numbers};
use super::*;
use crate::testing::NetworkFaults;

/// Like [`create_far_group`]. The member has sent the record 1 with a `read_sequence` of 0.
fn create_detached_row(
    cluster: &TestCluster,
) -> (TestUser<'_>, TestUser<'_>, ConversationId, ConversationKey) {
    let (admin, member, id) = create_far_group(cluster);
    cluster.execute_request(&build_queued_send(member, id, 0)).unwrap();
    cluster.advance_time(DELIVERY_TIME);
    (
        admin,
        member,
        id,
        cluster.get_access_service().shared.cipher.decrypt_conversation(id).unwrap(),
    )
}

fn rename_group(admin: TestUser, conversation_id: ConversationId, title: String) {
    admin.execute(ConversationRequest::SetTitle { conversation_id, title }).unwrap();
}

fn delete_message(user: TestUser, conversation_id: ConversationId, sequence: u64) {
    user.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
}

#[test]
fn list_outlasts_the_cell_of_a_group_after_a_send_that_overtook_its_notices() {
    let cluster = create_cluster();
    let (admin, member, id, group) = create_detached_row(&cluster);
    admin.drop_notices(DELIVERY_TIME / 10, || {
        admin.send_text(id, "unseen").unwrap();
        rename_group(admin, id, "New".into());
        store_unacknowledged(member, group);
        admin.send_text(id, "unseen").unwrap();
    });
    cluster.execute_request(&build_queued_send(member, id, 0)).unwrap();
    admin.set_cell_reachable(false);
    assert_eq!(get_numbers(member), (6, 0, 2));
}

#[test]
fn list_outlasts_the_cell_of_a_group_after_a_notice_that_overtook_a_send() {
    let cluster = create_cluster();
    let (admin, member, id, group) = create_detached_row(&cluster);
    admin.send_text(id, "unseen").unwrap();
    admin.drop_notices(DELIVERY_TIME / 10, || store_unacknowledged(member, group));
    admin.send_text(id, "unseen").unwrap();
    cluster.advance_time(10 * DELIVERY_TIME);
    admin.set_cell_reachable(false);
    assert_eq!(get_numbers(member), (4, 0, 2));
}

#[test]
fn unacknowledged_messages_are_not_unread_if_the_newest_is_deleted() {
    // The lost notices are still in the queue, in the backlog, or older than the tail.
    for outage_duration in [DELIVERY_TIME / 10, 3 * DELIVERY_TIME, 60 * DELIVERY_TIME] {
        let cluster = create_cluster_with(|config| config.archive_tail_age_s = 4);
        let (admin, member, id, group) = create_detached_row(&cluster);
        member.set_cell_reachable(false);
        for _ in 0..4 {
            store_unacknowledged(member, group);
            cluster.advance_time(outage_duration / 4);
        }
        delete_message(admin, id, 5);
        admin.send_text(id, "unseen").unwrap();
        cluster.advance_time(outage_duration / 4);
        member.set_cell_reachable(true);
        cluster.advance_time(30 * DELIVERY_TIME);
        admin.set_cell_reachable(false);
        assert_eq!(get_numbers(member), (6, 0, 1), "{outage_duration:?}");
    }
}

#[test]
fn unacknowledged_message_is_not_unread_if_the_next_holder_finds_it_archived() {
    let cluster = create_cluster_with(|config| config.archive_tail_age_s = 0);
    let (admin, member, id, group) = create_detached_row(&cluster);
    member.set_cell_reachable(false);
    store_unacknowledged(member, group);
    // A long message makes the tail due at once.
    admin.send_text(id, &"x".repeat(zimra_protocol::limits::MAX_TEXT_BYTES)).unwrap();
    cluster.block_on(cluster.get_holder(admin.key.cell).archive_cell(admin.key.cell)).unwrap();
    {
        let state = cluster.get_state(admin.key.cell);
        assert_eq!(state.streams.get_archived_sequence(group.into()), 3);
        let queue = state.outbox.get_queue(zimra_social::outbox::DeliveryClass::Interactive);
        assert_eq!(queue.list_backlog_destinations().count(), 0, "the notice has failed already");
    }
    cluster.move_lease(admin.key.cell);
    cluster.advance_time(10 * DELIVERY_TIME);
    member.set_cell_reachable(true);
    cluster.advance_time(30 * DELIVERY_TIME);
    assert_eq!(get_numbers(member), (3, 0, 1));
}

#[test]
fn counts_are_exact_and_need_no_recount_under_lost_and_reordered_messages() {
    for seed in 0..12 {
        let cluster = create_cluster_with(|config| config.archive_tail_age_s = 4);
        let (admin, member, id, group) = create_detached_row(&cluster);
        let neighbor = TestUser::sign_up(&cluster, "chidi", DHAKA);
        admin.add_unchecked_member(id, neighbor, None);
        cluster.execute_request(&build_queued_send(neighbor, id, 0)).unwrap();
        cluster.set_seed(seed);
        let (users, mut rows) = ([member, neighbor], Vec::new());
        for step in 0..60 {
            let random = hash_integer(seed * 1000 + step);
            let (user, jitter) = (users[(random >> 8) as usize % 2], DELIVERY_TIME / 5);
            let faults = NetworkFaults { loss_probability: 0.1, jitter, ..Default::default() };
            cluster.set_network_faults(faults);
            match random % 6 {
                0 => drop(admin.send_text(id, "text")),
                1 => rename_group(admin, id, step.to_string()),
                2 => store_unacknowledged(user, group),
                3 => admin.drop_notices(jitter * (random >> 16 & 15) as u32, || {
                    (0..3).for_each(|_| store_unacknowledged(user, group));
                }),
                _ => {
                    let requests = [user, member, neighbor].map(|it| build_queued_send(it, id, 0));
                    cluster.block_on(join_all(requests.iter().map(|it| cluster.send_request(it))));
                }
            }
            let state = cluster.get_state(user.key.cell);
            let messaging = &state.messaging;
            assert_eq!(messaging.inboxes.get_recount(user.key, group), None, "seed {seed}");
            let row = messaging.inboxes.get_row(user.key, group).unwrap();
            let count = zimra_social::messaging::get_read_state(&state, user.key, row)
                .count_unread(row.progress.last_sequence);
            rows.push((user, row.read_sequence + 1..=row.progress.last_sequence, count));
        }
        cluster.set_network_faults(NetworkFaults::default());
        cluster.advance_time(60 * DELIVERY_TIME);
        let history = admin.list_history(id);
        for (user, sequences, count) in rows {
            let unread = history.iter().filter(|it| {
                sequences.contains(&it.sequence)
                    && it.sender_id != user.id
                    && matches!(it.content, MessageContent::Text(_))
            });
            assert_eq!(count, unread.count() as u64, "seed {seed}, records {sequences:?}");
        }
        // Only the entries that the outbox has not settled remain in the index.
        let state = cluster.get_state(admin.key.cell);
        let pending = zimra_social::messaging::PendingRecords::from_queue(&state, group, u64::MAX);
        assert!(pending.own_sequences.len() <= 16, "{pending:?}");
    }
}

#[test]
fn admin_reads_its_deletion_of_an_unread_message_in_the_count() {
    let cluster = create_cluster();
    let (creator, admin, id) = create_far_group(&cluster);
    creator.add_unchecked_member(id, admin, Some(Role::Admin));
    (0..3).for_each(|_| drop(creator.send_text(id, "text").unwrap()));
    cluster.advance_time(DELIVERY_TIME);
    cluster.set_background_delay(10 * DELIVERY_TIME);
    delete_message(admin, id, 3);
    creator.set_cell_reachable(false);
    let state = cluster.get_state(admin.key.cell);
    let group = cluster.get_access_service().shared.cipher.decrypt_conversation(id).unwrap();
    let row = state.messaging.inboxes.get_row(admin.key, group).unwrap();
    assert_eq!(zimra_social::messaging::get_read_state(&state, admin.key, row).count_unread(4), 2);
}

#[test]
fn withheld_messages_of_an_evicted_row_count_after_the_end_of_the_block() {
    let cluster = create_cluster();
    let (user, stranger, id) = super::capacity::create_renamed_group(&cluster);
    let member = TestUser::sign_up(&cluster, "bashir", LAGOS);
    stranger.add_unchecked_member(id, member, None);
    user.set_blocked(member, true);
    (0..3).for_each(|_| drop(member.send_text(id, "withheld").unwrap()));
    super::capacity::fill_list(user);
    user.set_blocked(member, false);
    cluster.advance_time(60 * DELIVERY_TIME);
    member.send_text(id, "text").unwrap();
    assert_eq!(user.get_conversation(id).unwrap().unread_count, 4);

    // A conversation that is new to a full list needs no recount.
    let sender = TestUser::sign_up(&cluster, "emeka", DHAKA);
    let group_id = sender.create_conversation(&[], Some("Far")).unwrap();
    sender.add_unchecked_member(group_id, user, None);
    sender.send_text(group_id, "text").unwrap();
    cluster.advance_time(DELIVERY_TIME);
    sender.set_cell_reachable(false);
    assert_eq!(get_numbers(user), (2, 0, 1));
}
