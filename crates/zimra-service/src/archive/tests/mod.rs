//! The archive as users see it, through sends, deletions and history pages.

mod capacity;
mod file_healing;
mod healing;
mod inspections;
mod lost_records;
mod media;
mod reconciliation;
mod upload_parts;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_protocol::api::{
    ConversationRequest, Message, MessageContent, MessageRange, Request, Response,
};
use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::{AccountKey, CellId, ConversationId, ErrorCode, IdempotencyKey, SatelliteId};
use zimra_social::streams::{Partition, StreamKey};

use super::PartitionId;
use crate::testing::user::{DHAKA, LAGOS, TestUser};
use crate::testing::{JOB_DELAY, LINK_DELAY, NetworkFaults, TestCluster};

/// Longer than the tail age, the interval between audits, and a repair.
const AUDIT_TIME: Duration = Duration::from_secs(55);

fn create_cluster() -> TestCluster {
    TestCluster::with_config(|config| config.archive_tail_age_s = 4)
}

/// Returns a cluster with an inspection every 15 s and an audit every 10 minutes.
fn create_slow_cluster() -> TestCluster {
    TestCluster::with_config(|config| config.archive_tail_age_s = 60)
}

/// A direct conversation within one cell, whose lease avoids the cell's archive holders.
struct Chat<'a> {
    cluster: &'a TestCluster,
    user: TestUser<'a>,
    conversation_id: ConversationId,
    holders: [SatelliteId; 3],
}

impl<'a> Chat<'a> {
    fn new(cluster: &'a TestCluster) -> Self {
        let [user, peer] = ["alice", "bob"].map(|handle| TestUser::sign_up(cluster, handle, LAGOS));
        let request =
            ConversationRequest::CreateConversation { member_ids: vec![peer.id], title: None };
        let Ok(Response::Conversation(conversation)) = user.execute(request) else {
            panic!("expected a conversation")
        };
        let partition = PartitionId { cell: user.key.cell, number: 0 };
        let holders = partition.get_first_placement(&cluster.get_access_service()).holders;
        let chat = Self { cluster, user, conversation_id: conversation.conversation_id, holders };
        chat.move_lease();
        chat
    }

    fn move_lease(&self) {
        let cell = self.user.key.cell;
        self.cluster.move_lease(cell);
        while self.holders.contains(&self.cluster.get_holder(cell).address.satellite) {
            self.cluster.move_lease(cell);
        }
    }

    fn build_send(&self, text: &str) -> Request {
        let conversation_id = self.conversation_id;
        self.user.build_request(ConversationRequest::SendMessage {
            conversation_id,
            text: text.into(),
            options: None,
        })
    }

    fn send_request(&self, request: &Request) -> Result<Message, ErrorCode> {
        match self.cluster.execute_request(request).map_err(|error| error.code)? {
            Response::Message(message, _) => Ok(message),
            response => panic!("expected a message, got {response:?}"),
        }
    }

    fn archive_texts(&self, texts: &[&str]) {
        for text in texts {
            self.send_request(&self.build_send(text)).unwrap();
        }
        self.cluster.advance_time(AUDIT_TIME);
        assert_eq!(self.get_partition().tail_bytes, 0);
    }

    fn delete_message(&self, sequence: u64) -> Result<Response, ErrorCode> {
        self.user.execute(ConversationRequest::DeleteMessage {
            conversation_id: self.conversation_id,
            sequence,
        })
    }

    /// Returns the texts of the first 200 messages, separated by spaces, with `-` for a tombstone.
    fn read_history(&self) -> Result<String, ErrorCode> {
        let request = ConversationRequest::ListMessages {
            conversation_id: self.conversation_id,
            range: MessageRange::After(0),
            limit: 200,
        };
        let Response::Messages { items, .. } = self.user.execute(request)? else {
            panic!("expected messages")
        };
        assert!(items.iter().map(|message| message.sequence).eq(1..=items.len() as u64));
        let texts = items.iter().map(|message| match &message.content {
            MessageContent::Text(text) => text,
            _ => "-",
        });
        Ok(texts.collect::<Vec<_>>().join(" "))
    }

    fn get_partition(&self) -> Partition {
        self.cluster.get_state(self.user.key.cell).streams.get_partition(0).unwrap().clone()
    }

    fn set_reachable_holders(&self, indexes: &[usize]) {
        for (index, holder) in self.holders.into_iter().enumerate() {
            self.cluster.set_reachable(holder, indexes.contains(&index));
        }
    }

    fn edit_store<T>(&self, index: usize, edit: impl FnOnce(&mut Entries) -> T) -> T {
        edit(&mut self.cluster.get_archive_store(self.holders[index]).lock_entries())
    }

    fn count_copies(&self, text: &str) -> usize {
        let has_text = |entries: &mut Entries| {
            entries.values().any(|value| String::from_utf8_lossy(value).contains(text))
        };
        (0..3).filter(|&index| self.edit_store(index, has_text)).count()
    }

    fn assert_three_equal_copies(&self) {
        let [first, second, third] =
            [0, 1, 2].map(|index| self.edit_store(index, |entries| entries.clone()));
        assert!(!first.is_empty() && first == second && second == third);
        assert!(!self.get_partition().is_under_replicated);
    }
}

type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

fn corrupt_record(entries: &mut Entries, text: &str) {
    let value =
        entries.values_mut().find(|value| String::from_utf8_lossy(value).contains(text)).unwrap();
    let last_text_index = value.len() - 5;
    value[last_text_index] ^= 1;
}

#[test]
fn page_joins_archive_and_tail_in_one_round_trip() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first", "second"]);
    chat.move_lease();
    chat.send_request(&chat.build_send("third")).unwrap();
    let start_time = cluster.get_time().monotonic;
    assert_eq!(chat.read_history().unwrap(), "first second third");
    // A round trip takes 60 ms of virtual time.
    assert!(cluster.get_time().monotonic - start_time < Duration::from_millis(120));
    assert_eq!(chat.count_copies("second"), 3);
}

#[test]
fn r11_r13_archived_key_returns_its_first_result_or_a_conflict() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let text_key = Some("retry 1".parse().unwrap());
    for request in [
        chat.build_send("first"),
        Request { idempotency_key: text_key, ..chat.build_send("second") },
    ] {
        let original = chat.send_request(&request).unwrap();
        chat.archive_texts(&["later"]);
        chat.move_lease();
        assert_eq!(chat.send_request(&request), Ok(original));
        let reuse = Request { operation: chat.build_send("other").operation, ..request };
        assert_eq!(chat.send_request(&reuse), Err(ErrorCode::IdempotencyConflict));
    }
    let unused_key = Some("retry 2".parse().unwrap());
    chat.send_request(&Request { idempotency_key: unused_key, ..chat.build_send("new") }).unwrap();
    assert_eq!(chat.read_history().unwrap(), "first later second later new");
}

#[test]
fn r11_archived_uuid_is_found_whatever_the_offset_of_its_clock() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    for offset_ms in [0, 599_000, 86_400_000] {
        let time_ms = u128::from(cluster.get_time().wall.0 / 1000 + offset_ms);
        let idempotency_key = Some(IdempotencyKey::TimeOrdered((time_ms << 80).to_be_bytes()));
        let request = Request { idempotency_key, ..chat.build_send("text") };
        let original = chat.send_request(&request).unwrap();
        chat.archive_texts(&[]);
        assert_eq!(chat.send_request(&request), Ok(original));
    }
}

#[test]
fn deletions_of_one_batch_reach_every_chunk_and_keep_their_neighbours() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let texts = Vec::from_iter((1..=40).map(|sequence| format!("<{sequence}>")));
    let mut texts = Vec::from_iter(texts.iter().map(String::as_str));
    texts.chunks(20).for_each(|texts| chat.archive_texts(texts));
    for sequence in [1, 2, 15, 16, 20, 21, 40] {
        chat.delete_message(sequence).unwrap();
        texts[sequence as usize - 1] = "-";
    }
    chat.archive_texts(&[]);
    assert_eq!(chat.read_history().unwrap(), texts.join(" "));
    assert_eq!(["<1>", "<2>", "<3>"].map(|text| chat.count_copies(text)), [0, 0, 3]);
    chat.assert_three_equal_copies();
}

#[test]
fn r24_retry_at_any_moment_of_archiving_is_not_stored() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let request = chat.build_send(&"x".repeat(5000));
    let original = chat.send_request(&request).unwrap();
    cluster.advance_time(Duration::from_millis(3900));
    while chat.get_partition().version == 0 {
        assert_eq!(chat.send_request(&request).as_ref(), Ok(&original));
    }
    let retries =
        cluster.block_on(join(cluster.send_request(&request), cluster.send_request(&request)));
    assert!(retries.0.is_ok() && retries.0 == retries.1);
    assert_eq!(chat.read_history().unwrap().len(), 5000);
}

#[test]
fn r24_deleted_archived_message_is_erased_and_stays_deleted() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let request = chat.build_send("secret");
    chat.send_request(&request).unwrap();
    chat.archive_texts(&["kept"]);
    chat.delete_message(1).unwrap();
    for expected_copy_count in [3, 0] {
        assert_eq!(chat.count_copies("secret"), expected_copy_count);
        assert_eq!(chat.read_history().unwrap(), "- kept");
        let retry = chat.send_request(&request).unwrap();
        assert_eq!((retry.sequence, retry.content), (1, MessageContent::Deleted));
        cluster.advance_time(Duration::from_secs(2));
    }
}

#[test]
fn slow_read_reflects_an_erasure_that_was_trimmed_meanwhile() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["secret"]);
    let service = cluster.get_holder(chat.user.key.cell);
    let conversation = service.shared.cipher.decrypt_conversation(chat.conversation_id).unwrap();
    let mut read = Box::pin(service.read_record(StreamKey::Conversation(conversation), 1));
    assert!(read.as_mut().now_or_never().is_none());
    chat.delete_message(1).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!(cluster.block_on(read).unwrap().unwrap().get_payload(), None);
}

#[test]
fn r27_holder_that_missed_a_deletion_is_not_believed_until_repaired() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["secret"]);
    chat.set_reachable_holders(&[1, 2]);
    chat.delete_message(1).unwrap();
    cluster.advance_time(Duration::from_secs(2));
    assert!(chat.get_partition().is_under_replicated);

    // Holder 0 receives the next batch, but cannot reach its peers.
    chat.set_reachable_holders(&[0]);
    chat.send_request(&chat.build_send("next")).unwrap();
    cluster.advance_time(AUDIT_TIME);
    assert!(chat.get_partition().sealed_batch.is_some());
    assert_eq!((chat.count_copies("secret"), chat.count_copies("next")), (1, 0));
    assert_eq!(chat.read_history(), Err(ErrorCode::Unavailable));

    chat.set_reachable_holders(&[0, 1]);
    chat.archive_texts(&[]);
    chat.set_reachable_holders(&[0]);
    assert_eq!(chat.read_history().unwrap(), "- next");
    assert_eq!(chat.count_copies("secret"), 0);
}

#[test]
fn single_copy_is_never_trimmed_and_sends_continue() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["old"]);
    chat.set_reachable_holders(&[]);
    chat.send_request(&chat.build_send("new")).unwrap();
    chat.set_reachable_holders(&[0]);
    cluster.advance_time(AUDIT_TIME);
    assert_eq!(chat.count_copies("new"), 1);
    assert!(chat.get_partition().tail_bytes > 0);

    chat.move_lease();
    chat.set_reachable_holders(&[0, 1, 2]);
    chat.archive_texts(&[]);
    chat.assert_three_equal_copies();
}

#[test]
fn holder_of_an_idle_cell_is_repaired_after_any_disk_fault() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let old_entries = chat.edit_store(0, |entries| entries.clone());
    let request = chat.build_send("second");
    chat.send_request(&request).unwrap();
    chat.archive_texts(&[]);
    let faults: [&dyn Fn(&mut Entries); 6] = [
        &Entries::clear,
        &|entries| entries.clone_from(&old_entries),
        &|entries| corrupt_record(entries, "first"),
        &|entries| entries.retain(|key, _| key[1] != b'k'),
        &|entries| entries.retain(|key, _| key[1] != b'm'),
        &|entries| entries.retain(|key, _| key[1] != b'r'),
    ];
    for fault in faults {
        for index in 0..3 {
            chat.edit_store(index, fault);
            cluster.advance_time(AUDIT_TIME);
            chat.assert_three_equal_copies();

            chat.edit_store(index, fault);
            assert_eq!(chat.send_request(&request).unwrap().sequence, 2);
            assert_eq!(chat.read_history().unwrap(), "first second");
            cluster.advance_time(AUDIT_TIME);
        }
    }
}

#[test]
fn holders_with_damage_in_different_batches_repair_one_another() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    let texts = ["first", "second", "third"];
    texts.iter().for_each(|text| chat.archive_texts(&[text]));
    for (index, text) in texts.into_iter().enumerate() {
        chat.edit_store(index, |entries| corrupt_record(entries, text));
    }
    cluster.advance_time(AUDIT_TIME);
    chat.assert_three_equal_copies();
    assert_eq!(chat.read_history().unwrap(), "first second third");
}

#[test]
fn one_read_spans_streams_partitions_and_batches() {
    let cluster = create_cluster();
    let cell = CellId(1);
    let list_posts = |index| {
        let post_count = if matches!(index, 0 | 2100) { 2500 } else { 0 };
        (0..post_count).map(move |number| format!("{index}/{number}"))
    };
    let accounts = (0..=2100).map(|index| ImportedAccount {
        index,
        handle: format!("user{index}"),
        posts: list_posts(index).collect(),
        ..ImportedAccount::default()
    });
    let batch = ImportBatch { accounts: accounts.collect(), ..ImportBatch::default() };
    let service = cluster.get_holder(cell);
    cluster.block_on(service.import_batch(cell, batch)).unwrap();
    let ranges = [(2100, 1900..=u64::MAX), (1, 0..=9), (0, 0..=3), (0, 2..=2)]
        .map(|(index, sequences)| (StreamKey::Posts(AccountKey { cell, index }), sequences));
    let expected = cluster.block_on(service.read_ranges(cell, &ranges)).unwrap();
    assert!(expected.iter().map(Vec::len).eq([601, 0, 3, 1]));

    cluster.advance_time(Duration::from_secs(3));
    for (stream, _) in [&ranges[0], &ranges[2]] {
        assert_eq!(cluster.get_state(cell).streams.get_archived_sequence(*stream), 2500);
    }
    assert_eq!(cluster.get_state(cell).streams.list_partitions().count(), 2);
    assert_eq!(cluster.block_on(service.read_ranges(cell, &ranges)), Ok(expected));
}

#[test]
fn archive_request_returns_once_the_due_records_are_trimmed() {
    let cluster = TestCluster::with_config(|config| config.archive_tail_age_s = 60);
    let chat = Chat::new(&cluster);
    let posts = vec!["text".repeat(100); 100];
    let account =
        ImportedAccount { index: 2, handle: "carol".into(), posts, ..ImportedAccount::default() };
    let (cell, service) = (chat.user.key.cell, cluster.get_access_service());
    let batch = ImportBatch { accounts: vec![account], ..ImportBatch::default() };
    cluster.block_on(service.import_batch(cell, batch)).unwrap();
    let stream = StreamKey::Posts(AccountKey { cell, index: 2 });
    let get_archived_sequence = || cluster.get_state(cell).streams.get_archived_sequence(stream);
    assert_eq!(get_archived_sequence(), 0);

    assert_eq!(cluster.block_on(service.archive_cell(cell)), Ok(()));
    assert_eq!(get_archived_sequence(), 100);
}

fn retry_until_ok<T>(operation: impl Fn() -> Result<T, ErrorCode>) -> T {
    let mut results = std::iter::repeat_with(operation).take(100);
    results.find(|result| !matches!(result, Err(code) if code.is_retryable())).unwrap().unwrap()
}

#[test]
fn history_matches_a_model_under_random_faults() {
    for seed in 0..10 {
        let cluster = TestCluster::with_config(|config| config.archive_tail_age_s = 0);
        let chat = Chat::new(&cluster);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        cluster.set_seed(seed);
        let jitter = Duration::from_millis(300);
        cluster.set_network_faults(NetworkFaults {
            loss_probability: 0.15,
            duplication_probability: 0.15,
            jitter,
        });
        let (mut requests, mut texts) = (Vec::new(), Vec::new());
        for step in 0..100 {
            texts.push(step.to_string().repeat(random.random_range(1..2000)));
            let mut request = chat.build_send(&texts[step]);
            if random.random_bool(0.3) {
                request.idempotency_key = Some(step.to_string().parse().unwrap());
            }
            requests.push(request);
            let earlier_step = random.random_range(0..=step);
            for index in [step, earlier_step] {
                assert_eq!(
                    retry_until_ok(|| chat.send_request(&requests[index])).sequence,
                    index as u64 + 1,
                    "seed {seed}"
                );
            }
            cluster.advance_time(Duration::from_millis(random.random_range(0..500)));
            match random.random_range(0..8) {
                0 | 1 => chat.move_lease(),
                2 => chat.edit_store(seed as usize % 3, Entries::clear),
                3 | 4 => {
                    retry_until_ok(|| chat.delete_message(earlier_step as u64 + 1));
                    texts[earlier_step] = "-".into();
                }
                _ => assert!(
                    retry_until_ok(|| chat.read_history()) == texts.join(" "),
                    "seed {seed}"
                ),
            }
        }
        cluster.set_network_faults(NetworkFaults::default());
        cluster.advance_time(AUDIT_TIME);
        chat.archive_texts(&[]);
        chat.assert_three_equal_copies();
        assert!(chat.read_history() == Ok(texts.join(" ")), "seed {seed}");
    }
}

#[test]
fn r27_repair_does_not_wait_for_an_unreachable_holder() {
    for source_index in [1, 2] {
        let cluster = create_cluster();
        let chat = Chat::new(&cluster);
        let idempotency_key = Some("retry 1".parse().unwrap());
        let request = Request { idempotency_key, ..chat.build_send("first") };
        let original = chat.send_request(&request).unwrap();
        chat.archive_texts(&[]);
        chat.edit_store(0, Entries::clear);
        chat.set_reachable_holders(&[0, source_index]);
        // A key lookup needs two current copies. It starts the repair and waits for it.
        assert_eq!(chat.send_request(&request), Ok(original));
    }
}

#[test]
fn push_shortens_a_far_read_unless_its_holder_is_stale() {
    let cluster = TestCluster::with_config(|config| {
        config.archive_tail_age_s = 4;
        // This raises only the estimates. Every link of the test cluster has the same delay.
        config.emulation.hop_delay_ms = 100.0;
    });
    let chat = Chat::new(&cluster);
    let reader = TestUser::sign_up(&cluster, "carol", DHAKA);
    let (member_ids, title) = (vec![reader.id], Some("Group".into()));
    let group = chat.user.execute(ConversationRequest::CreateConversation { member_ids, title });
    let Ok(Response::Conversation(group)) = group else { panic!("expected a conversation") };
    let chat = Chat { conversation_id: group.conversation_id, ..chat };
    chat.archive_texts(&["one", "two"]);
    // The reader's own satellite is then the holder on the shortest triangle.
    cluster.move_lease_to(reader.key.cell, chat.holders[0]);
    let measure_read = || {
        let start = cluster.get_time().monotonic;
        let history = Chat { user: reader, ..chat }.read_history().unwrap();
        (history, cluster.get_time().monotonic - start)
    };
    assert_eq!(measure_read(), ("one two".into(), 2 * LINK_DELAY + JOB_DELAY));

    let store = cluster.get_archive_store(chat.holders[0]);
    let old_entries = store.lock_entries().clone();
    chat.delete_message(1).unwrap();
    cluster.advance_time(AUDIT_TIME);
    *store.lock_entries() = old_entries;
    assert_eq!(measure_read().0, "- two");
    assert_eq!(chat.read_history().unwrap(), "- two");
    assert!(cluster.get_holder(chat.user.key.cell).archive.push_waiters.borrow().is_empty());
}

#[test]
fn read_passes_a_silent_holder_early_only_within_the_hedge_budget() {
    let cluster = create_cluster();
    let chat = Chat::new(&cluster);
    chat.archive_texts(&["first"]);
    let measure_slowest_read = || {
        let durations = [[0, 1], [0, 2], [1, 2]].map(|indexes| {
            chat.set_reachable_holders(&indexes);
            let start = cluster.get_time().monotonic;
            assert_eq!(chat.read_history().unwrap(), "first");
            cluster.get_time().monotonic - start
        });
        durations.into_iter().max().unwrap()
    };
    assert!(measure_slowest_read() < Duration::from_millis(600));
    cluster.empty_hedge_budget();
    assert!(measure_slowest_read() >= Duration::from_secs(1));
}

#[test]
fn reads_without_a_hedge_wait_for_a_silent_holder_once() {
    for indexes in [[0, 1], [0, 2], [1, 2]] {
        let cluster = create_cluster();
        let chat = Chat::new(&cluster);
        chat.archive_texts(&["first"]);
        cluster.empty_hedge_budget();
        chat.set_reachable_holders(&indexes);
        chat.read_history().unwrap();
        let start = cluster.get_time().monotonic;
        assert_eq!(chat.read_history().unwrap(), "first");
        assert!(cluster.get_time().monotonic - start < Duration::from_millis(600));
    }
}
