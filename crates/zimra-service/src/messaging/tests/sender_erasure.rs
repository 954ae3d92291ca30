//! The messages of a deleted account.

use zimra_protocol::StateMachine;
use zimra_protocol::api::{MessageContent, PostRequest};

use super::*;
use crate::testing::NetworkFaults;
use crate::testing::user::{LAGOS, LIMA, PASSWORD};

/// Returns the texts that `reader` can read, and the number of tombstones.
fn read_texts(reader: TestUser, conversation_id: ConversationId) -> (Vec<String>, usize) {
    let (mut texts, mut tombstone_count, mut after) = (Vec::new(), 0, 0);
    loop {
        let (messages, has_more) =
            reader.list_page(conversation_id, MessageRange::After(after), 200).unwrap();
        for message in messages {
            after = message.sequence;
            match message.content {
                MessageContent::Text(text) => texts.push(text),
                MessageContent::Deleted => tombstone_count += 1,
                _ => {}
            }
        }
        if !has_more {
            return (texts, tombstone_count);
        }
    }
}

fn is_erased(user: TestUser) -> bool {
    user.cluster.get_state(user.key.cell).erasures.is_empty()
}

#[test]
fn messages_become_tombstones_in_every_conversation_despite_failovers() {
    for seed in 0..4 {
        let cluster = create_cluster();
        cluster.set_seed(seed);
        let (near, far, direct) = create_far_pair(&cluster);
        let (user, peer) = if seed % 2 == 0 { (near, far) } else { (far, near) };
        let [own_group, group, former_group] =
            [(user, peer), (peer, user), (peer, user)].map(|(creator, member)| {
                creator.create_conversation(&[member], Some("title")).unwrap()
            });
        let conversations = [direct, own_group, group, former_group];
        for message_count in [450, 2] {
            cluster.advance_time(Duration::from_secs(900));
            for id in conversations {
                (0..message_count).for_each(|_| drop(user.send_text(id, "secret").unwrap()));
                peer.send_text(id, "kept").unwrap();
            }
        }
        let (conversation_id, account_id) = (former_group, user.id);
        user.execute(ConversationRequest::RemoveMember { conversation_id, account_id }).unwrap();
        cluster.advance_time(DELIVERY_TIME);
        let start = peer.list_conversations(SyncPosition::Newest, 1).since_cursor;
        let mut stream = peer.subscribe(None);
        let user_handle =
            cluster.get_state(user.key.cell).accounts.get(0).unwrap().handle.to_string();

        user.delete_account(PASSWORD).unwrap();
        let jitter = Duration::from_millis(200);
        let faults = NetworkFaults { loss_probability: 0.2, duplication_probability: 0.2, jitter };
        cluster.set_network_faults(faults);
        for step in 0..20 {
            cluster.advance_time(Duration::from_millis(20 * step));
            cluster.move_lease([user, peer][step as usize % 2].key.cell);
        }
        cluster.set_network_faults(NetworkFaults::default());
        cluster.advance_time(Duration::from_secs(10) - DELIVERY_TIME);
        let mut events = stream.take_events();
        // Lost polls end a stream with a retry signal, after which a client resumes from its cursor.
        if let Some(code) = stream.take_error() {
            assert_eq!(code, ErrorCode::Unavailable);
            stream = peer.subscribe(Some(events.last().map_or(start, |event| event.cursor)));
        }
        cluster.advance_time(DELIVERY_TIME);
        assert!(is_erased(user));
        events.extend(stream.take_events());
        let deletions = events.into_iter().filter(|event| {
            matches!(event.body, EventBody::Conversation { deleted_sequence: Some(_), .. })
        });
        assert_eq!(deletions.count(), 4 * 452);

        for id in [own_group, group] {
            assert_eq!(peer.get_conversation(id).unwrap().members.unwrap().len(), 1);
        }
        let list = format!("{:?}", peer.list_conversations(SyncPosition::Newest, 20));
        assert!(!list.contains(&user_handle), "{list}");
        for cell in [user.key.cell, peer.key.cell] {
            let checkpoint = Vec::from_iter(cluster.get_state(cell).take_checkpoint()).concat();
            let checkpoint = String::from_utf8_lossy(&checkpoint);
            assert!(!checkpoint.contains("secret") && !checkpoint.contains(&user_handle));
        }
        assert_eq!(peer.send_text(direct, "late"), Err(ErrorCode::Blocked));
        cluster.advance_time(Duration::from_secs(900));
        for id in conversations {
            assert_eq!(read_texts(peer, id), (vec!["kept".into(); 2], 452));
        }
        for cell in [user.key.cell, peer.key.cell] {
            assert_eq!(cluster.get_state(cell).streams.count_pending_erasures(), 0);
        }
    }
}

#[test]
fn unreachable_conversation_delays_no_other_and_is_erased_when_it_returns() {
    let cluster = create_cluster();
    let (user, peer, _) = create_far_pair(&cluster);
    let unreachable = TestUser::sign_up(&cluster, "chidi", LIMA);
    let [group, late_group] = [peer, unreachable]
        .map(|creator| creator.create_conversation(&[user], Some("title")).unwrap());
    [group, late_group].into_iter().for_each(|id| drop(user.send_text(id, "secret").unwrap()));
    unreachable.set_cell_reachable(false);
    user.delete_account(PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(100));
    assert_eq!((read_texts(peer, group), is_erased(user)), ((Vec::new(), 1), false));

    cluster.move_lease(user.key.cell);
    unreachable.set_cell_reachable(true);
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!((read_texts(unreachable, late_group), is_erased(user)), ((Vec::new(), 1), true));
}

#[test]
fn send_that_races_with_the_deletion_leaves_no_text() {
    for seed in 0..40 {
        let cluster = create_cluster();
        cluster.set_seed(seed);
        let (peer, user, direct) = create_far_pair(&cluster);
        let group = peer.create_conversation(&[user], Some("title")).unwrap();
        let jitter = Duration::from_secs(seed % 4 * 3);
        cluster.set_network_faults(NetworkFaults { jitter, ..NetworkFaults::default() });
        let sends = [direct, group].map(|id| user.build_send(id, "secret"));
        let mut sends =
            Box::pin(futures::future::join_all(sends.iter().map(|it| cluster.send_request(it))));
        assert!(futures::FutureExt::now_or_never(sends.as_mut()).is_none());
        cluster.set_network_faults(NetworkFaults::default());
        user.delete_account(PASSWORD).unwrap();
        drop(sends);
        cluster.advance_time(Duration::from_secs(20));
        assert!([direct, group].iter().all(|&id| read_texts(peer, id).0.is_empty()), "seed {seed}");
    }
}

/// Returns `member_count` accounts of one cell. The first has 200 messages in each of their groups.
fn fill_groups(
    cluster: &TestCluster,
    group_count: usize,
    member_count: usize,
) -> Vec<TestUser<'_>> {
    let sign_up = |index| TestUser::sign_up(cluster, &format!("member{index}"), LAGOS);
    let members = Vec::from_iter((0..member_count).map(sign_up));
    for _ in 0..group_count {
        let group = members[0].create_conversation(&members, Some("title")).unwrap();
        (0..200).for_each(|_| drop(members[0].send_text(group, "secret").unwrap()));
    }
    members
}

#[test]
fn erasure_in_large_groups_is_spread_over_time() {
    let cluster = create_cluster();
    let members = fill_groups(&cluster, 10, 100);
    let get_position = || {
        cluster.get_state(members[1].key.cell).messaging.inboxes.get_last_position(members[1].key)
    };
    let first_position = get_position();
    let mut position = first_position;
    members[0].delete_account(PASSWORD).unwrap();
    for _ in 0..3000 {
        cluster.advance_time(Duration::from_millis(10));
        let deletion_count = get_position() - std::mem::replace(&mut position, get_position());
        let update_count = deletion_count * members.len() as u64;
        assert!(update_count <= 4096, "{update_count} inboxes were updated within 10 ms");
    }
    // Each group also has the records of a promotion and a departure.
    assert_eq!((position - first_position, is_erased(members[0])), (10 * 202, true));
}

#[test]
fn cursor_resumes_after_twenty_thousand_erasures() {
    let cluster = create_cluster();
    let [user, reader] = fill_groups(&cluster, 100, 2)[..] else { unreachable!() };
    let cursor = reader.list_conversations(SyncPosition::Newest, 1).since_cursor;
    user.delete_account(PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(900));
    let mut stream = reader.subscribe(Some(cursor));
    cluster.advance_time(Duration::from_secs(60));
    assert_eq!(stream.take_error(), None);
    assert_eq!(stream.take_events().len(), 100 * 202);
}

#[test]
fn erasure_without_progress_is_reported_until_it_continues() {
    let cluster = create_cluster();
    let (peer, user, _) = create_far_pair(&cluster);
    let count_stalls = || {
        let metrics = cluster.get_holder(user.key.cell).list_metrics();
        metrics.into_iter().find(|(name, _)| *name == "stalled_account_erasures").map(|it| it.1)
    };
    peer.set_cell_reachable(false);
    assert_eq!(user.delete_account(PASSWORD), Err(ErrorCode::OutcomeUnknown));
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(count_stalls(), Some(0));
    cluster.advance_time(Duration::from_secs(30));
    assert_eq!(count_stalls(), Some(1));
    peer.set_cell_reachable(true);
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(count_stalls(), Some(0));
}

#[test]
fn follows_end_without_waiting_for_the_erasure_of_messages() {
    let cluster = create_cluster();
    let members = fill_groups(&cluster, 1, 1000);
    let user = members[0];
    let group = user.create_conversation(&members, Some("title")).unwrap();
    (0..3000).for_each(|_| drop(user.send_text(group, "secret").unwrap()));
    for author in &members[1..] {
        let follow = PostRequest::SetFollowing { account_id: author.id, is_following: true };
        user.execute(follow).unwrap();
    }
    user.delete_account(PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(3));
    assert!(cluster.get_state(user.key.cell).erasures.accounts.is_empty());
    assert!(!is_erased(user));
}

#[test]
fn many_follows_end_within_a_few_commits() {
    let cluster = create_cluster();
    let members = fill_groups(&cluster, 0, 1000);
    for author in &members[1..] {
        let follow = PostRequest::SetFollowing { account_id: author.id, is_following: true };
        members[0].execute(follow).unwrap();
    }
    cluster.set_background_delay(Duration::from_secs(1));
    members[0].delete_account(PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(8));
    assert!(is_erased(members[0]), "the follows end one step for each commit");
}

#[test]
fn erasure_does_not_wait_for_another_account_or_its_unreachable_cell() {
    for is_reachable in [true, false] {
        let cluster = create_cluster();
        let [first, second, peer] =
            ["first", "second", "peer"].map(|handle| TestUser::sign_up(&cluster, handle, LAGOS));
        let creator = TestUser::sign_up(&cluster, "creator", LIMA);
        for _ in 0..1000 {
            creator.create_conversation(&[first], Some("title")).unwrap();
        }
        let conversation_id = peer.create_conversation(&[second], None).unwrap();
        second.send_text(conversation_id, "secret").unwrap();
        cluster.advance_time(DELIVERY_TIME);
        creator.set_cell_reachable(is_reachable);
        first.delete_account(PASSWORD).unwrap();
        cluster.advance_time(Duration::from_secs(1));
        second.delete_account(PASSWORD).unwrap();
        cluster.advance_time(Duration::from_secs(1));
        assert_eq!(read_texts(peer, conversation_id), (Vec::new(), 1));
    }
}

#[test]
fn erasures_in_the_groups_of_many_cells_share_one_rate() {
    let cluster = create_cluster();
    let members = fill_groups(&cluster, 0, 500);
    for index in 0..8 {
        let home = (LIMA.0 + f64::from(index), LIMA.1);
        let creator = TestUser::sign_up(&cluster, &format!("creator{index}"), home);
        cluster.move_lease_to(creator.key.cell, zimra_protocol::SatelliteId(index));
        let group = creator.create_conversation(&members, Some("title")).unwrap();
        (0..150).for_each(|_| drop(members[0].send_text(group, "secret").unwrap()));
    }
    cluster.advance_time(DELIVERY_TIME);
    let get_position = || {
        cluster.get_state(members[1].key.cell).messaging.inboxes.get_last_position(members[1].key)
    };
    let first_position = get_position();
    members[0].delete_account(PASSWORD).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    let update_count = (get_position() - first_position) * members.len() as u64;
    assert!(update_count <= 300_000, "{update_count} inboxes were updated within 1 s");
    cluster.advance_time(Duration::from_secs(10));
    assert!(is_erased(members[0]));
}
