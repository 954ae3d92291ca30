//! Streams of accounts whose conversations are busy and far away.

use std::collections::BTreeMap;

use zimra_protocol::limits::MAX_TEXT_BYTES;
use zimra_protocol::{Cursor, MonotonicTime};
use zimra_social::messaging::{AppendMessage, encode_text};
use zimra_social::streams::{Append, Record, StreamKey};

use super::*;
use crate::StreamCredit;
use crate::messaging::batch_limit::FRAME_BYTES;
use crate::testing::user::{LIMA, TestStream};

const TICK: Duration = Duration::from_millis(50);
/// Makes a round trip between two satellites take 300 ms.
const EXTRA_DELAY: Duration = Duration::from_millis(120);

/// A reader in Lima, with groups whose home is in Dhaka, and a direct conversation in its own cell.
struct Fixture<'a> {
    reader: TestUser<'a>,
    /// Each conversation with its sender. The direct one is last.
    conversations: Vec<(TestUser<'a>, ConversationId)>,
    cursor: Cursor,
    /// For each conversation, when each message was sent.
    send_times: Vec<Vec<MonotonicTime>>,
    events: Vec<Event>,
    /// For each conversation, the number of delivered messages and their longest delay.
    deliveries: Vec<(u64, Duration)>,
}

impl<'a> Fixture<'a> {
    fn new(cluster: &'a TestCluster, group_count: usize) -> Self {
        let [reader, neighbour] =
            ["amara", "bashir"].map(|it| TestUser::sign_up(cluster, it, LIMA));
        let sender = TestUser::sign_up(cluster, "chidi", DHAKA);
        let create_group =
            |_| (sender, sender.create_conversation(&[reader], Some("Far")).unwrap());
        let mut conversations = Vec::from_iter((0..group_count).map(create_group));
        conversations.push((neighbour, neighbour.create_conversation(&[reader], None).unwrap()));
        cluster.advance_time(DELIVERY_TIME);
        cluster.set_extra_delay(EXTRA_DELAY);
        let cursor = reader.list_conversations(SyncPosition::Newest, 1).since_cursor;
        let send_times = vec![Vec::new(); group_count + 1];
        let deliveries = vec![Default::default(); group_count + 1];
        Self { reader, conversations, cursor, send_times, events: Vec::new(), deliveries }
    }

    /// Sends without waiting for the commit, as many senders would.
    fn send_messages(&mut self, index: usize, message_count: usize, text_bytes: usize) {
        let ((sender, id), cluster) = (self.conversations[index], self.reader.cluster);
        let conversation =
            cluster.get_access_service().shared.cipher.decrypt_conversation(id).unwrap();
        let (cell, now) = (conversation.get_home_cell(), cluster.get_time());
        for _ in 0..message_count {
            let body = encode_text(&"x".repeat(text_bytes));
            let record =
                Record { sender: sender.key, idempotency_key: None, created_at: now.wall, body };
            let append = Append { stream: conversation.into(), record, checked_sequence: u64::MAX };
            drop(cluster.get_holder(cell).propose_command(cell, AppendMessage(append)));
            self.send_times[index].push(now.monotonic);
        }
    }

    /// Advances by one tick, and checks that each conversation continues without a gap or a repeat.
    fn receive_events(&mut self, stream: &mut TestStream) {
        self.reader.cluster.advance_time(TICK);
        assert_eq!(stream.take_error(), None);
        for mut event in stream.take_events() {
            let EventBody::Message(message) = &mut event.body else { continue };
            let index =
                self.conversations.iter().position(|it| it.1 == message.conversation_id).unwrap();
            let (count, max_delay) = &mut self.deliveries[index];
            let delay =
                self.reader.cluster.get_time().monotonic - self.send_times[index][*count as usize];
            (*count, *max_delay) = (*count + 1, delay.max(*max_delay));
            assert_eq!(message.sequence, *count, "conversation {index}");
            message.content = zimra_protocol::api::MessageContent::Deleted;
            self.events.push(event);
        }
    }

    fn receive_all_events(&mut self, stream: &mut TestStream) {
        let message_count: usize = self.send_times.iter().map(Vec::len).sum();
        for _ in 0..2000 {
            if self.events.len() < message_count {
                self.receive_events(stream);
            }
        }
        assert_eq!(self.events.len(), message_count);
    }

    fn open_stream(&self, is_roaming: bool) -> TestStream {
        let cluster = self.reader.cluster;
        let cursor = self.events.last().map_or(self.cursor, |event| event.cursor);
        let home = cluster.get_holder(self.reader.key.cell);
        self.reader.subscribe_at(
            if is_roaming { cluster.get_access_service() } else { home },
            Some(cursor),
        )
    }

    fn count_passes(&self) -> u64 {
        let key = self.reader.key;
        self.reader.cluster.get_state(key.cell).streams.get_last_sequence(StreamKey::Passes(key))
    }

    fn list_delays(&self) -> Vec<Duration> {
        self.deliveries.iter().map(|(_, delay)| *delay).collect()
    }
}

#[test]
fn stream_keeps_up_with_a_far_conversation_also_while_its_reader_roams() {
    for (is_roaming, message_count, text_bytes) in [
        (false, 25, MAX_TEXT_BYTES),
        (false, 10, MAX_TEXT_BYTES),
        (true, 3, MAX_TEXT_BYTES),
        (false, 100, 500),
        (true, 50, 10),
    ] {
        let cluster = create_cluster();
        let mut fixture = Fixture::new(&cluster, 1);
        let mut stream = fixture.open_stream(is_roaming);
        for _ in 0..400 {
            fixture.send_messages(0, message_count, text_bytes);
            fixture.receive_events(&mut stream);
        }
        fixture.receive_all_events(&mut stream);
        let delay = fixture.list_delays()[0];
        assert!(delay < 5 * DELIVERY_TIME, "{is_roaming}, {text_bytes} bytes: {delay:?}");
        assert_eq!(fixture.count_passes(), 0, "a conversation yielded to no other");
    }
}

/// A known issue. The rate limits of a group permit more than any link carries.
#[test]
#[should_panic(expected = "an event was late")]
fn stream_keeps_up_with_20_000_far_events_a_second() {
    let cluster = create_cluster();
    let mut fixture = Fixture::new(&cluster, 1);
    let mut stream = fixture.open_stream(false);
    for _ in 0..800 {
        fixture.send_messages(0, 1000, 10);
        fixture.receive_events(&mut stream);
        let delay = fixture.list_delays()[0];
        assert!(delay <= Duration::from_secs(10), "an event was late by {delay:?}");
    }
}

#[test]
fn conversations_beyond_the_rate_of_a_stream_delay_no_other() {
    for (is_roaming, busy_count) in [(false, 1), (true, 1), (false, 5)] {
        let cluster = create_cluster();
        // The busy groups share their cell with a moderate and a quiet one.
        let mut fixture = Fixture::new(&cluster, busy_count + 2);
        cluster.set_link_rate(2_000_000);
        let mut stream = fixture.open_stream(is_roaming);
        for tick in 0..400 {
            (0..busy_count)
                .for_each(|it| fixture.send_messages(it, 15 / busy_count, MAX_TEXT_BYTES));
            if tick % 5 == 0 {
                fixture.send_messages(busy_count, 1, MAX_TEXT_BYTES);
                (1..3).for_each(|it| fixture.send_messages(busy_count + it, 1, 10));
            }
            fixture.receive_events(&mut stream);
        }
        cluster.set_link_rate(u32::MAX);
        fixture.receive_all_events(&mut stream);
        let delays = fixture.list_delays();
        assert!(delays[0] > 15 * DELIVERY_TIME, "the stream kept up: {delays:?}");
        assert!(delays[busy_count..].iter().all(|&it| it < 7 * DELIVERY_TIME), "{delays:?}");
    }
}

#[test]
fn quiet_conversation_waits_for_few_events_of_a_slow_reader() {
    for (bytes_per_second, text_bytes, burst_ticks) in
        [(1_000_000, 16_000, 1), (100_000, 16_000, 1), (100_000, 16_000, 25), (20_000, 10, 1)]
    {
        let cluster = create_cluster();
        let mut fixture = Fixture::new(&cluster, 1);
        let (home, credit) = (cluster.get_holder(fixture.reader.key.cell), StreamCredit::new(0));
        let mut stream =
            fixture.reader.subscribe_with_credit(home, Some(fixture.cursor), credit.clone());
        fixture.send_messages(0, 2000, text_bytes);
        for tick in 0..600 {
            fixture.send_messages(0, 10, 10);
            fixture.send_messages(1, usize::from(tick % 10 == 0 && tick < 300), 10);
            // A socket's buffer makes a steady reader take its events in bursts.
            credit.add_bytes(
                u32::from(tick % burst_ticks == 0) * burst_ticks * bytes_per_second / 20,
            );
            fixture.receive_events(&mut stream);
        }
        let [(busy_count, _), (count, delay)] = fixture.deliveries[..] else { unreachable!() };
        let share =
            (busy_count * (text_bytes as u64 + 200)) as f64 / f64::from(30 * bytes_per_second);
        assert!((0.7..1.1).contains(&share), "{share} of {bytes_per_second} bytes a second");
        let frame_duration = Duration::from_secs(FRAME_BYTES as u64) / bytes_per_second;
        assert!(
            count == 30 && delay < 3 * (DELIVERY_TIME + frame_duration),
            "{count} in {delay:?} at {bytes_per_second}"
        );
    }
}

#[test]
fn stream_without_credit_sends_nothing_and_keeps_no_deleted_text() {
    let cluster = create_cluster();
    let mut fixture = Fixture::new(&cluster, 1);
    let (reader, (sender, conversation_id)) = (fixture.reader, fixture.conversations[0]);
    fixture.send_messages(0, 200, MAX_TEXT_BYTES);
    cluster.advance_time(DELIVERY_TIME);
    let credit = StreamCredit::new(0);
    let stream = reader.subscribe_with_credit(
        cluster.get_holder(reader.key.cell),
        Some(fixture.cursor),
        credit.clone(),
    );
    cluster.advance_time(5 * DELIVERY_TIME);
    assert!(stream.has_first_frame() && stream.take_events().is_empty());

    // The credit ends within a batch.
    credit.add_bytes(100 * MAX_TEXT_BYTES as u32);
    cluster.advance_time(5 * DELIVERY_TIME);
    let sequence = select_messages(&stream.take_events()).len() as u64 + 1;
    assert!((98..=103).contains(&sequence), "{sequence}");
    sender.execute(ConversationRequest::DeleteMessage { conversation_id, sequence }).unwrap();
    cluster.advance_time(2 * DELIVERY_TIME);
    credit.add_bytes(u32::MAX);
    cluster.advance_time(5 * DELIVERY_TIME);
    let events = stream.take_events();
    let messages = select_messages(&events);
    assert!(messages.iter().map(|it| it.sequence).eq(sequence..=200));
    assert_eq!(messages[0].content, zimra_protocol::api::MessageContent::Deleted);
}

#[test]
fn reader_that_takes_one_frame_of_each_subscription_gets_other_conversations_first() {
    let cluster = create_cluster();
    let mut fixture = Fixture::new(&cluster, 1);
    fixture.send_messages(0, 500, MAX_TEXT_BYTES);
    cluster.advance_time(DELIVERY_TIME);
    fixture.send_messages(1, 1, 10);
    let mut cursor = fixture.cursor;
    let has_direct_message = (0..4).any(|_| {
        let stream = fixture.reader.subscribe(Some(cursor));
        cluster.advance_time(DELIVERY_TIME);
        let (events, next_cursor) = stream.take_frame().unwrap();
        cursor = next_cursor;
        events
            .iter()
            .any(|event| event.body.get_conversation_id() == Some(fixture.conversations[1].1))
    });
    assert!(has_direct_message);
}

#[test]
fn rounds_survive_outages_and_handoffs_and_resume_from_every_event() {
    let cluster = create_cluster();
    let mut fixture = Fixture::new(&cluster, 3);
    let (reader, sender) = (fixture.reader, fixture.conversations[0].0);
    cluster.set_link_rate(1_000_000);
    let mut stream = fixture.open_stream(false);
    for tick in 0..400 {
        for (index, (interval, text_bytes)) in
            [(1, 16_000), (1, 16_000), (7, 100), (3, 10)].into_iter().enumerate()
        {
            if tick % interval == 0 && (index == 3 || tick % 200 < 60) {
                fixture.send_messages(index, 3, text_bytes);
            }
        }
        sender.set_cell_reachable(!(90..170).contains(&tick));
        fixture.receive_events(&mut stream);
        if tick % 77 == 76 {
            // A lease change may lose the proposals in flight, and a tick has none.
            cluster.move_lease(reader.key.cell);
            stream = fixture.open_stream(false);
        }
    }
    fixture.receive_all_events(&mut stream);
    assert!(fixture.count_passes() > 10);
    cluster.set_link_rate(u32::MAX);
    cluster.advance_time(Duration::from_secs(1800));
    let group_sequences = |events: &[Event]| {
        let mut sequences = BTreeMap::<_, Vec<_>>::new();
        for message in select_messages(events) {
            sequences.entry(message.conversation_id).or_default().push(message.sequence);
        }
        sequences
    };
    for (index, event) in fixture.events.iter().enumerate().step_by(37) {
        let stream = reader.subscribe(Some(event.cursor));
        let expected = group_sequences(&fixture.events[index + 1..]);
        let rows = reader.list_conversations(SyncPosition::Since(event.cursor), 20).items;
        assert!(expected.keys().all(|id| rows.iter().any(|row| row.conversation_id == *id)));
        cluster.advance_time(120 * DELIVERY_TIME);
        assert_eq!(group_sequences(&stream.take_events()), expected, "event {index}");
    }
}
