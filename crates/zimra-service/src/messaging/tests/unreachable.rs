//! Lists and event streams while the home cells of some conversations do not answer.

use zimra_protocol::api::{ConversationKind, MessageContent};
use zimra_protocol::hash::hash_integer;
use zimra_protocol::{Cursor, SatelliteId};
use zimra_social::messaging::EraseMessage;
use zimra_social::streams::StreamKey;

use super::*;

/// A reader, and groups with it that each have their own creator and home cell.
struct Fixture<'a> {
    reader: TestUser<'a>,
    groups: Vec<(TestUser<'a>, ConversationId)>,
    cursor: Cursor,
}

impl<'a> Fixture<'a> {
    fn new(cluster: &'a TestCluster, group_count: u32) -> Self {
        let reader = TestUser::sign_up(cluster, "reader", LAGOS);
        let groups = Vec::from_iter((0..group_count).map(|index| {
            let home = (DHAKA.0, DHAKA.1 + f64::from(index));
            let creator = TestUser::sign_up(cluster, &format!("creator{index}"), home);
            (creator, creator.create_conversation(&[reader], Some("Group")).unwrap())
        }));
        cluster.advance_time(DELIVERY_TIME);
        Self {
            reader,
            groups,
            cursor: reader.list_conversations(SyncPosition::Newest, 1).since_cursor,
        }
    }

    /// Sends to the groups with these indexes. The texts are too long for a preview, so the reader's
    /// holder then has none of the records.
    fn send_messages(&self, indexes: impl IntoIterator<Item = usize>) {
        for (creator, conversation_id) in indexes.into_iter().map(|index| self.groups[index]) {
            creator.send_text(conversation_id, &"x".repeat(1000)).unwrap();
            self.reader.cluster.advance_time(DELIVERY_TIME / 4);
        }
        self.reader.cluster.move_lease(self.reader.key.cell);
    }

    fn set_reachable(&self, index: usize, is_reachable: bool) {
        self.groups[index].0.set_cell_reachable(is_reachable);
    }

    /// Returns the group index and sequence number of each message.
    fn identify_messages(&self, events: &[Event]) -> Vec<(usize, u64)> {
        let find_group = |id| self.groups.iter().position(|group| group.1 == id).unwrap();
        let messages = select_messages(events).into_iter();
        messages.map(|message| (find_group(message.conversation_id), message.sequence)).collect()
    }

    fn read_events(&self, cursor: Cursor) -> Vec<Event> {
        let cluster = self.reader.cluster;
        let mut stream = self.reader.subscribe_at(cluster.get_access_service(), Some(cursor));
        cluster.advance_time(10 * DELIVERY_TIME);
        assert_eq!(stream.take_error(), None);
        stream.take_events()
    }
}

#[test]
fn list_reports_the_numbers_of_an_unreachable_conversation_and_waits_for_it_once() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 2);
    fixture.send_messages([0, 0, 1]);
    let list_rows = || fixture.reader.list_conversations(SyncPosition::Newest, 20).items;
    let complete_rows = list_rows();
    let mut expected = complete_rows.clone();
    (expected[1].kind, expected[1].last_message) = (ConversationKind::Unavailable, None);
    fixture.set_reachable(0, false);
    assert_eq!(list_rows(), expected);
    let start = cluster.get_time().monotonic;
    assert_eq!(list_rows(), expected);
    assert!(cluster.get_time().monotonic - start < DELIVERY_TIME / 4);
    fixture.set_reachable(0, true);
    cluster.advance_time(DELIVERY_TIME);
    assert_eq!(list_rows(), complete_rows);
}

#[test]
#[should_panic(expected = "a delivered message was pushed")]
fn stream_that_defers_a_cell_prevents_the_pushes_of_what_it_delivers() {
    let cluster = push::create_push_cluster();
    let fixture = Fixture::new(&cluster, 2);
    fixture.send_messages([0]);
    push::subscribe_at(fixture.reader, "phone");
    fixture.set_reachable(0, false);
    let stream = fixture.reader.subscribe(Some(fixture.cursor));
    cluster.advance_time(10 * DELIVERY_TIME);
    cluster.take_pushes();
    let (creator, conversation_id) = fixture.groups[1];
    creator.send_text(conversation_id, "text").unwrap();
    let pushes = push::collect_pushes(&cluster, 2 * zimra_protocol::limits::PUSH_INTERVAL);
    assert_eq!(fixture.identify_messages(&stream.take_events()), [(1, 1)]);
    assert!(pushes.is_empty(), "a delivered message was pushed: {pushes:?}");
}

#[test]
fn first_frame_of_a_stream_waits_for_no_record() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 1);
    fixture.send_messages([0]);
    fixture.set_reachable(0, false);
    let stream = fixture.reader.subscribe(Some(fixture.cursor));
    assert!(stream.has_first_frame());
    fixture.set_reachable(0, true);
    cluster.advance_time(10 * DELIVERY_TIME);
    assert_eq!(fixture.identify_messages(&stream.take_events()), [(0, 1)]);
}

#[test]
fn stream_delivers_no_text_that_was_deleted_while_it_waited_for_another_cell() {
    for is_read in [false, true] {
        let cluster = create_cluster();
        let fixture = Fixture::new(&cluster, 2);
        let (reader, (sender, conversation_id), sequence) = (fixture.reader, fixture.groups[0], 1);
        fixture.send_messages([0, 0, 1]);
        if is_read {
            reader.execute(ConversationRequest::MarkRead { conversation_id, sequence }).unwrap();
        }
        // The notice of a deletion has no tombstone of an archived record.
        cluster.advance_time(Duration::from_secs(1800));
        fixture.set_reachable(1, false);
        let stream = reader.subscribe(Some(fixture.cursor));
        cluster.advance_time(DELIVERY_TIME / 4);
        sender.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
        assert_eq!(reader.list_history(conversation_id)[0].content, MessageContent::Deleted);
        assert_eq!(stream.take_events(), []);
        cluster.advance_time(3 * DELIVERY_TIME);
        assert_eq!(select_messages(&stream.take_events())[0].content, MessageContent::Deleted);
    }
}

#[test]
fn stream_delivers_no_text_whose_tombstone_a_read_has_revealed_before_its_notice() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 2);
    let (reader, (sender, conversation_id), sequence) = (fixture.reader, fixture.groups[0], 1);
    fixture.send_messages([0, 0, 1]);
    reader.execute(ConversationRequest::MarkRead { conversation_id, sequence }).unwrap();
    cluster.advance_time(Duration::from_secs(1800));
    fixture.set_reachable(1, false);
    let stream = reader.subscribe(Some(fixture.cursor));
    cluster.advance_time(DELIVERY_TIME / 4);
    cluster.set_background_delay(10 * DELIVERY_TIME);
    let conversation =
        cluster.get_access_service().shared.cipher.decrypt_conversation(conversation_id).unwrap();
    let erasure = EraseMessage { conversation, sequence, now: cluster.get_time().wall };
    let deliver_notice = cluster.delay_messages(|| {
        let holder = cluster.get_holder(sender.key.cell);
        cluster.block_on(holder.propose_command(sender.key.cell, erasure)).unwrap();
        cluster.advance_time(DELIVERY_TIME / 4);
    });
    assert_eq!(reader.list_history(conversation_id)[0].content, MessageContent::Deleted);
    assert_eq!(stream.take_events(), []);
    cluster.advance_time(3 * DELIVERY_TIME);
    deliver_notice();
    assert_eq!(select_messages(&stream.take_events())[0].content, MessageContent::Deleted);
}

#[test]
fn stream_defers_only_unreachable_cells_and_resumes_exactly_from_every_event() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 3);
    fixture.send_messages([0, 1, 2, 1, 0, 2]);
    (0..2).for_each(|index| fixture.set_reachable(index, false));
    let (stream, mut events) = (fixture.reader.subscribe(Some(fixture.cursor)), Vec::new());
    for index in [2, 1, 0] {
        fixture.set_reachable(index, true);
        cluster.advance_time(3 * DELIVERY_TIME);
        let new_events = stream.take_events();
        assert_eq!(fixture.identify_messages(&new_events), [(index, 1), (index, 2)]);
        events.extend(new_events);
    }
    for (index, event) in events.iter().enumerate() {
        let [mut actual, mut expected] = [&fixture.read_events(event.cursor), &events[index + 1..]]
            .map(|events| fixture.identify_messages(events));
        actual.sort_by_key(|(group_index, _)| *group_index);
        expected.sort_unstable();
        assert_eq!(actual, expected);
    }
    let changed = fixture.reader.list_conversations(SyncPosition::Since(events[1].cursor), 20);
    assert_eq!(changed.items.len(), 3);
}

#[test]
fn stream_continues_without_a_gap_once_its_cursor_cannot_describe_the_deferred_events() {
    let too_many_cells = (vec![0, 1, 2, 3, 4], 1);
    let too_many_events = ([vec![0], vec![4; 1100]].concat(), 1100);
    for (indexes, expected_count) in [too_many_cells, too_many_events] {
        let cluster = create_cluster();
        let fixture = Fixture::new(&cluster, 5);
        fixture.send_messages(indexes.iter().copied());
        (0..4).for_each(|index| fixture.set_reachable(index, false));
        let mut events = fixture.read_events(fixture.cursor);
        assert_eq!(events.len(), expected_count);
        (0..4).for_each(|index| fixture.set_reachable(index, true));
        events.extend(fixture.read_events(events.last().map_or(fixture.cursor, |it| it.cursor)));
        let messages = std::collections::BTreeSet::from_iter(fixture.identify_messages(&events));
        assert_eq!([events.len(), messages.len()], [indexes.len(); 2]);
    }
}

#[test]
fn stream_follows_every_reachable_cell_through_random_outages_and_resumes_from_every_event() {
    const GROUP_COUNT: usize = 24;
    for seed in 0..4 {
        let cluster = create_cluster();
        let fixture = Fixture::new(&cluster, GROUP_COUNT as u32);
        let mut numbers = (seed << 32..).map(|it| hash_integer(it) as usize % GROUP_COUNT);
        let (mut sent_counts, mut events) = ([0; GROUP_COUNT], Vec::<Event>::new());
        for outage_share in [23, 12, 20, 4, 12, 2, 0] {
            (0..GROUP_COUNT).for_each(|index| fixture.set_reachable(index, true));
            fixture.send_messages(numbers.by_ref().take(40).inspect(|&it| sent_counts[it] += 1));
            let is_reachable = [(); GROUP_COUNT].map(|()| numbers.next() >= Some(outage_share));
            (0..GROUP_COUNT).for_each(|index| fixture.set_reachable(index, is_reachable[index]));
            let cursor = events.last().map_or(fixture.cursor, |event| event.cursor);
            let mut stream = fixture.reader.subscribe(Some(cursor));
            cluster.advance_time(30 * DELIVERY_TIME);
            assert_eq!(stream.take_error(), None);
            events.extend(stream.take_events());
            let mut counts = [0; GROUP_COUNT];
            for (index, sequence) in fixture.identify_messages(&events) {
                counts[index] += 1;
                assert_eq!(sequence, counts[index]);
            }
            let since = events.last().map_or(cursor, |event| event.cursor);
            let rows = fixture.reader.list_conversations(SyncPosition::Since(since), 100).items;
            for index in (0..GROUP_COUNT).filter(|&it| counts[it] < sent_counts[it]) {
                assert!(!is_reachable[index], "seed {seed}: the events of group {index} wait");
                assert!(rows.iter().any(|row| row.conversation_id == fixture.groups[index].1));
            }
        }
        let (reader, last_cursor) = (fixture.reader.key, events.last().unwrap().cursor);
        assert_eq!(
            last_cursor,
            fixture.reader.list_conversations(SyncPosition::Newest, 1).since_cursor
        );
        cluster.advance_time(Duration::from_secs(1800));
        let archived_count =
            cluster.get_state(reader.cell).streams.get_archived_sequence(StreamKey::Passes(reader));
        assert!(archived_count > 0);
        for (index, event) in events.iter().enumerate().skip(seed as usize).step_by(4) {
            let [mut actual, mut expected] =
                [&fixture.read_events(event.cursor), &events[index + 1..]]
                    .map(|events| fixture.identify_messages(events));
            actual.sort_by_key(|(group_index, _)| *group_index);
            expected.sort_unstable();
            assert_eq!(actual, expected);
        }
    }
}

/// Leaves the reader's cell with the open intent of an acknowledged send to group 0, whose cell is
/// then unreachable. Returns the sequence number of that send, and the cursor before it.
fn interrupt_send(fixture: &Fixture) -> (u64, Cursor) {
    let Fixture { reader, ref groups, .. } = *fixture;
    fixture.send_messages([1, 2]);
    let cursor = reader.list_conversations(SyncPosition::Newest, 1).since_cursor;
    let sequence = super::intents::send_with_intent(reader, groups[0].1);
    fixture.set_reachable(0, false);
    reader.cluster.move_lease(reader.key.cell);
    (sequence, cursor)
}

#[test]
fn list_omits_only_the_numbers_that_an_unresolved_send_may_have_raised() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 3);
    let (reader, (sequence, start)) = (fixture.reader, interrupt_send(&fixture));
    let list_rows = |mut position, limit| {
        let mut rows = Vec::new();
        loop {
            let request =
                ConversationRequest::ListConversations { position, limit, allow_unresolved: true };
            let Ok(Response::Conversations(page)) = reader.execute(request) else {
                panic!("expected a page")
            };
            assert!(page.items.len() <= limit as usize);
            rows.extend(page.items.iter().map(|row| {
                let is_resolved = row.kind != ConversationKind::Unresolved;
                (row.conversation_id, is_resolved.then_some(row.last_sequence))
            }));
            position = match (position, page.next_cursor) {
                (SyncPosition::Since(_), _) if page.has_more => {
                    SyncPosition::Since(page.since_cursor)
                }
                (_, Some(cursor)) => SyncPosition::Before(cursor),
                _ => return rows,
            };
        }
    };
    let mut expected = [0, 2, 1].map(|it| (fixture.groups[it].1, (it > 0).then_some(sequence)));
    for limit in [1, 2, 20] {
        assert_eq!(list_rows(SyncPosition::Newest, limit), expected);
        assert_eq!(list_rows(SyncPosition::Since(start), limit), expected[..1]);
    }
    let request = ConversationRequest::ListConversations {
        position: SyncPosition::Newest,
        limit: 1,
        allow_unresolved: false,
    };
    assert!(reader.execute(request).unwrap_err().is_retryable());
    assert!(reader.get_conversation(expected[0].0).unwrap_err().is_retryable());
    fixture.send_messages([2]);
    expected[1].1 = Some(sequence + 1);
    assert_eq!(list_rows(SyncPosition::Since(start), 1), [expected[1], expected[0]]);

    fixture.set_reachable(0, true);
    cluster.advance_time(DELIVERY_TIME);
    assert!(list_rows(SyncPosition::Since(start), 20).contains(&(expected[0].0, Some(sequence))));
}

#[test]
fn default_list_is_answered_after_a_failover_during_a_send() {
    for seed in 0..16 {
        let cluster = create_cluster();
        cluster.set_seed(seed);
        let (admin, reader, conversation_id) = create_far_group(&cluster);
        let sequence = reader.send_text(conversation_id, "acknowledged").unwrap().sequence;
        admin.set_cell_reachable(false);
        let request = reader.build_send(conversation_id, "unanswered");
        let mut send = Box::pin(cluster.send_request(&request));
        assert!(futures::FutureExt::now_or_never(send.as_mut()).is_none());
        reader.set_cell_reachable(false);
        cluster.move_lease(reader.key.cell);
        let row = reader.list_conversations(SyncPosition::Newest, 20).items.remove(0);
        assert_eq!((row.last_sequence, row.read_sequence), (sequence, sequence));
    }
}

#[test]
fn stream_continues_despite_four_unreachable_cells() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 5);
    fixture.send_messages(0..5);
    (0..4).for_each(|index| fixture.set_reachable(index, false));
    let messages = fixture.identify_messages(&fixture.read_events(fixture.cursor));
    assert_eq!(messages, [(4, 1)], "the stream waits for the unreachable cells");
}

#[test]
fn stream_finds_many_unreachable_cells_within_a_few_timeouts() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 89);
    for (index, (creator, _)) in (0..).zip(&fixture.groups) {
        cluster.move_lease_to(creator.key.cell, SatelliteId(index / 88));
    }
    fixture.send_messages(0..89);
    fixture.set_reachable(0, false);
    let stream = fixture.reader.subscribe(Some(fixture.cursor));
    cluster.advance_time(3 * crate::reachability::FAILOVER_TIMEOUT);
    assert_eq!(fixture.identify_messages(&stream.take_events()), [(88, 1)]);
}

#[test]
fn stream_finds_the_unreachable_cells_of_many_new_groups_within_a_few_timeouts() {
    let cluster = create_cluster();
    let mut fixture = Fixture::new(&cluster, 89);
    for (index, (creator, group)) in (0..).zip(&mut fixture.groups) {
        cluster.move_lease_to(creator.key.cell, SatelliteId(index / 88));
        *group = creator.create_conversation(&[fixture.reader], Some("New")).unwrap();
        (0..60).for_each(|_| drop(creator.send_text(*group, "hello").unwrap()));
    }
    cluster.advance_time(DELIVERY_TIME);
    cluster.move_lease_to(fixture.reader.key.cell, SatelliteId(20));
    fixture.set_reachable(0, false);
    let stream = fixture.reader.subscribe(Some(fixture.cursor));
    cluster.advance_time(10 * DELIVERY_TIME);
    let messages = fixture.identify_messages(&stream.take_events());
    assert_eq!(messages.last(), Some(&(88, 60)));
}

#[test]
fn stream_without_a_cursor_starts_despite_an_unresolved_send() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 3);
    let (sequence, _) = interrupt_send(&fixture);
    let stream = fixture.reader.subscribe(None);
    cluster.advance_time(2 * DELIVERY_TIME);
    fixture.send_messages([1]);
    cluster.advance_time(2 * DELIVERY_TIME);
    assert_eq!(fixture.identify_messages(&stream.take_events()), [(1, sequence + 1)]);
}

#[test]
fn group_lists_a_member_of_an_unreachable_cell_without_its_names() {
    let cluster = create_cluster();
    let fixture = Fixture::new(&cluster, 1);
    let (reader, member) = (fixture.reader, fixture.groups[0].0);
    let conversation_id = reader.create_conversation(&[member], Some("Group")).unwrap();
    fixture.set_reachable(0, false);
    let members = reader.get_conversation(conversation_id).unwrap().members.unwrap();
    let actual = members.iter().map(|it| (it.account.account_id, it.account.handle.as_str()));
    assert_eq!(Vec::from_iter(actual), [(member.id, ""), (reader.id, "reader")]);
}

#[test]
fn list_that_allows_unresolved_rows_is_answered_despite_many_recounts_in_unreachable_cells() {
    // The first count is the control.
    for group_count in [11, 64] {
        let cluster = create_cluster();
        cluster.set_old_rules(true);
        let fixture = Fixture::new(&cluster, group_count);
        fixture.send_messages(0..fixture.groups.len());
        cluster.set_old_rules(false);
        for (creator, _) in &fixture.groups {
            cluster.move_lease_to(creator.key.cell, SatelliteId(20));
        }
        cluster.move_lease_to(fixture.reader.key.cell, SatelliteId(21));
        cluster.advance_time(DELIVERY_TIME);
        cluster.set_reachable(SatelliteId(20), false);
        let (position, limit) = (SyncPosition::Newest, 200);
        let request =
            ConversationRequest::ListConversations { position, limit, allow_unresolved: true };
        match fixture.reader.execute(request) {
            Ok(Response::Conversations(page)) => {
                let kinds = Vec::from_iter(page.items.into_iter().map(|row| row.kind));
                assert_eq!(kinds, vec![ConversationKind::Unresolved; fixture.groups.len()]);
            }
            Err(ErrorCode::Unavailable) => {
                panic!("the recount of {group_count} rows failed the whole list")
            }
            result => panic!("expected conversations, got {result:?}"),
        }
    }
}

#[test]
fn holder_that_returns_from_a_cutoff_lists_the_names_of_reachable_cells() {
    let cluster = create_cluster();
    let (reader, member, conversation_id) = create_far_group(&cluster);
    let get_handle = || {
        let members = reader.get_conversation(conversation_id).unwrap().members.unwrap();
        members.into_iter().find(|it| it.account.account_id == member.id).unwrap().account.handle
    };
    let [owner, successor] = [20, 21].map(SatelliteId);
    cluster.move_lease_to(reader.key.cell, owner);
    cluster.set_reachable(owner, false);
    assert_eq!(get_handle().as_str(), "");
    cluster.move_lease_to(reader.key.cell, successor);
    assert_eq!(get_handle().as_str(), "bashir");
    cluster.set_reachable(owner, true);
    cluster.move_lease_to(reader.key.cell, owner);
    let handle = get_handle();
    assert_eq!(
        handle.as_str(),
        "bashir",
        "the returning holder omits the handle of a reachable cell"
    );
}
