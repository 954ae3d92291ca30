//! Deletions and changes to groups that share backlog entries.

use std::time::Duration;

use futures::future::join_all;
use zimra_protocol::api::{ConversationRequest, Event, EventBody, MessageContent, MessageRange};
use zimra_protocol::hash::hash_integer;
use zimra_protocol::{ErrorCode, SatelliteId};
use zimra_social::outbox::DeliveryClass;
use zimra_social::streams::StreamKey;

use super::backlog_tests::{
    count_backlog, create_cluster, create_group, create_members, get_row, locate_cell,
    rename_group, send_messages,
};
use crate::testing::user::{LAGOS, LIMA, PASSWORD, TestUser};

/// Lists the sequence numbers of the deletions among `events`, in ascending order.
fn list_deletions(events: &[Event]) -> Vec<u64> {
    let mut sequences = Vec::from_iter(events.iter().filter_map(|event| match event.body {
        EventBody::Conversation { deleted_sequence, .. } => deleted_sequence,
        _ => None,
    }));
    sequences.sort_unstable();
    sequences
}

fn count_stored_entries(user: TestUser) -> usize {
    let state = user.cluster.get_state(user.key.cell);
    let queue = state.outbox.get_queue(DeliveryClass::Interactive);
    queue.count_backlog() + queue.series.count_all_topics()
}

#[test]
fn erasure_and_departures_take_little_memory_and_reach_cells_that_return() {
    let cluster = create_cluster();
    let [admin, neighbor] = ["admin", "neighbor"].map(|it| TestUser::sign_up(&cluster, it, LAGOS));
    let members = &create_members(&cluster, 1000)[1..];
    let conversation_id = create_group(admin, &[members, &[neighbor]].concat());
    send_messages(admin, conversation_id, 300);
    let satellite = SatelliteId(20);
    members.iter().for_each(|member| cluster.move_lease_to(member.key.cell, satellite));
    let stream = members[0].subscribe(None);
    cluster.set_reachable(satellite, false);
    rename_group(admin, conversation_id, 140).unwrap();
    cluster.advance_time(Duration::from_secs(20));
    assert_eq!(rename_group(admin, conversation_id, 1), Err(ErrorCode::Overloaded));
    let account_id = neighbor.id;
    neighbor.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
    admin.delete_account(PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(30));
    assert!(cluster.get_state(admin.key.cell).erasures.is_empty());
    assert!(count_stored_entries(admin) < 4000);

    cluster.move_lease_to(admin.key.cell, SatelliteId(21));
    cluster.set_reachable(satellite, true);
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(count_stored_entries(admin), 0);
    // The records include two departures and one promotion.
    assert!(members.iter().all(|&member| get_row(member, conversation_id) == (443, 0)));
    assert_eq!(list_deletions(&stream.take_events()), Vec::from_iter(1..=300));
}

#[test]
fn merged_retries_give_each_member_its_records_and_deletions_once() {
    for seed in 0..8 {
        let cluster = create_cluster();
        let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
        let members =
            [0, 1, 2, 3].map(|it| TestUser::sign_up(&cluster, &format!("member{it}"), LIMA));
        let conversation_id = create_group(admin, &members[..2]);
        cluster.move_lease_to(members[0].key.cell, SatelliteId(20));
        let streams = members.map(|member| member.subscribe(None));
        let mut live_sequences = Vec::new();
        for step in 0..120 {
            let number = hash_integer(seed << 32 | step) as usize;
            let account_id = members[number / 8 % members.len()].id;
            members[0].set_cell_reachable(step % 40 >= 32);
            let request = match number % 8 {
                0 => ConversationRequest::AddMember { conversation_id, account_id, role: None },
                1 => ConversationRequest::RemoveMember { conversation_id, account_id },
                2 | 3 => {
                    ConversationRequest::SetTitle { conversation_id, title: format!("{step}") }
                }
                4 | 5 if !live_sequences.is_empty() => {
                    let sequence = live_sequences.swap_remove(number / 8 % live_sequences.len());
                    ConversationRequest::DeleteMessage { conversation_id, sequence }
                }
                _ => {
                    live_sequences.push(get_row(admin, conversation_id).0 + 1);
                    ConversationRequest::SendMessage {
                        conversation_id,
                        text: "text".into(),
                        options: None,
                    }
                }
            };
            admin.execute(request).unwrap();
            cluster.advance_time(Duration::from_millis(number as u64 / 64 % 600));
            if step % 17 == seed {
                cluster.move_lease_to(admin.key.cell, SatelliteId(step as u16 % 10));
            }
        }
        cluster.advance_time(Duration::from_secs(10));
        assert_eq!(count_stored_entries(admin), 0);
        for (member, stream) in members.into_iter().zip(streams) {
            // Reading the history repairs the row, so that comes last.
            let events = stream.take_events();
            let unread_count =
                if events.is_empty() { 0 } else { get_row(member, conversation_id).1 };
            let (history, _) =
                member.list_page(conversation_id, MessageRange::After(0), 200).unwrap_or_default();
            let list_sequences = |is_selected: fn(&MessageContent) -> bool| {
                Vec::from_iter(
                    history.iter().filter(|it| is_selected(&it.content)).map(|it| it.sequence),
                )
            };
            let sequences = events.iter().filter_map(|event| match &event.body {
                EventBody::Message(message) => Some(message.sequence),
                _ => None,
            });
            assert_eq!(Vec::from_iter(sequences), list_sequences(|_| true));
            assert_eq!(
                list_deletions(&events),
                list_sequences(|it| *it == MessageContent::Deleted)
            );
            assert_eq!(
                unread_count,
                list_sequences(|it| matches!(it, MessageContent::Text { .. })).len()
            );
        }
    }
}

#[test]
fn deletions_of_many_cells_follow_the_rate_of_a_slow_member_cell() {
    const MESSAGE_COUNT: u64 = 62;
    let cluster = create_cluster();
    let members = create_members(&cluster, 1);
    let sign_up = |it| TestUser::sign_up(&cluster, &format!("admin{it}"), locate_cell(it));
    let mut requests = Vec::from_iter((1..=32).map(sign_up).flat_map(|admin| {
        let conversation_id = create_group(admin, &members);
        send_messages(admin, conversation_id, MESSAGE_COUNT as usize);
        (1..=MESSAGE_COUNT).map(move |sequence| {
            admin.build_request(ConversationRequest::DeleteMessage { conversation_id, sequence })
        })
    }));
    cluster.advance_time(Duration::from_secs(1));
    let stream = members[0].subscribe(None);
    cluster.set_commit_rate(members[0].key.cell, 400_000);
    let (mut missing_count, mut refused_counts) = (requests.len(), Vec::new());
    for second in 0..60 {
        let results = join_all(requests.iter().map(|it| cluster.send_request(it)));
        let mut errors = cluster.block_on(results).into_iter().map(Result::err);
        requests.retain(|_| {
            let error = errors.next().flatten();
            error.inspect(|it| assert_eq!(it.code, ErrorCode::Overloaded)).is_some()
        });
        refused_counts.push(requests.len());
        cluster.advance_time(Duration::from_millis(900));
        missing_count -= list_deletions(&stream.take_events()).len();
        assert!(
            second < 9 || missing_count <= refused_counts[second - 9],
            "a deletion took over 10 s"
        );
    }
    assert_eq!(missing_count, 0);
}

#[test]
fn unreachable_cell_with_many_members_slows_deletions_without_stopping_them() {
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members = create_members(&cluster, 1);
    let conversation_id = create_group(admin, &members);
    send_messages(admin, conversation_id, 12);
    members[0].set_cell_reachable(false);
    for sequence in 1..=12 {
        admin.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
        cluster.advance_time(Duration::from_millis(2500));
    }
    assert!(count_backlog(admin) >= 12);
}

#[test]
fn erasure_of_a_long_history_finishes_despite_unreachable_member_cells() {
    const MESSAGE_COUNT: u64 = 150_000;
    let cluster = create_cluster();
    let admin = TestUser::sign_up(&cluster, "admin", LAGOS);
    let members =
        [0, 1].map(|it| TestUser::sign_up(&cluster, &format!("member{it}"), locate_cell(it)));
    let conversation_id = create_group(admin, &members);
    send_messages(admin, conversation_id, MESSAGE_COUNT as usize);
    for (member, satellite) in members.iter().zip(20..) {
        cluster.move_lease_to(member.key.cell, SatelliteId(satellite));
        member.set_cell_reachable(false);
    }
    let run_with_failovers = || {
        for second in 0..900 {
            cluster.advance_time(Duration::from_secs(1));
            assert!(count_stored_entries(admin) < 70_000);
            if second % 13 == 0 {
                cluster.move_lease_to(admin.key.cell, SatelliteId(second % 10));
            }
        }
    };
    admin.delete_account(PASSWORD).unwrap();
    run_with_failovers();
    let is_erased = cluster.get_state(admin.key.cell).erasures.is_empty();
    assert!(is_erased, "the erasure waits for the unreachable cells");
    let chunks = StreamKey::DeferredDeletions(admin.key);
    assert!(cluster.get_state(admin.key.cell).streams.get_archived_sequence(chunks) > 0);

    // The topics that the first cell gets must stay archived for the second.
    for member in members {
        member.set_cell_reachable(true);
        let stream = member.subscribe(None);
        run_with_failovers();
        // The records include a departure and a promotion.
        assert_eq!(get_row(member, conversation_id), (MESSAGE_COUNT + 2, 0));
        let mut events = stream.take_events();
        drop(stream);
        // A test stream acknowledges no event, so it ends with its window.
        for _ in 0..3 {
            let stream = member.resume_stream(events.last().map(|event| event.cursor));
            cluster.advance_time(Duration::from_secs(300));
            events.extend(stream.take_events());
        }
        assert!(
            list_deletions(&events).into_iter().eq(1..=MESSAGE_COUNT),
            "got {} events",
            events.len()
        );
    }
    assert_eq!(count_stored_entries(admin), 0);
}
