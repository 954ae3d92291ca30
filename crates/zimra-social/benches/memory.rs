//! Measures the heap of a cell like the default scenario's, part by part. The replica has loaded a
//! checkpoint and applied two more sends an account, which is about what it sees before it is retired.
//!
//! `cargo bench -p zimra-social --bench memory -- SENDS_PER_ACCOUNT`

#[expect(dead_code, reason = "this benchmark loads no feed")]
#[path = "feeds/workload.rs"]
mod workload;

use std::mem::take;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use workload::{CELL, Workload};
use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedPreview};
use zimra_protocol::{
    AccountKey, CellId, ConversationKey, IdempotencyKey, PostKey, StateMachine, Timestamp,
};
use zimra_social::messaging::{AppendMessage, ArchiveChanges, encode_text};
use zimra_social::outbox::{DeliveryClass, Settle};
use zimra_social::streams::{Append, Record, SealBatch, TrimBatch};
use zimra_social::{AdvanceClock, CellState};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ACCOUNT_COUNT: u32 = 2000;
const CONVERSATIONS_PER_ACCOUNT: u32 = 5;
const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

fn create_text() -> String {
    "x".repeat(80)
}

/// Returns a direct conversation with another cell. About half have their home in this one.
fn create_conversation(index: u32, number: u32) -> (AccountKey, ConversationKey) {
    let peer = AccountKey { cell: CellId(CELL.0 + 1 + index % 50), index: index * 8 + number };
    (peer, ConversationKey::from_pair(AccountKey { cell: CELL, index }, peer))
}

fn import_account(state: &mut CellState, index: u32, authors: &[AccountKey]) {
    let conversations = (0..CONVERSATIONS_PER_ACCOUNT).map(|it| create_conversation(index, it));
    let posts = (1..=3)
        .flat_map(|sequence| authors.iter().map(move |&author| PostKey { author, sequence }));
    let account = ImportedAccount {
        index,
        handle: format!("user_{index:06}"),
        token_hashes: vec![[0; 16]],
        posts: vec![create_text(); 3],
        following: authors.iter().map(|&author| (author, 3)).collect(),
        follower_cells: (0..10).map(|offset| (CellId(CELL.0 + offset), 1)).collect(),
        feed: posts.collect(),
        inbox: conversations.clone().map(|(_, key)| (key, 0)).collect(),
    };
    let previews = conversations.clone().filter(|(_, key)| key.get_home_cell() != CELL);
    let previews = previews.map(|(peer, key)| ImportedPreview {
        key,
        last_sequence: 1,
        last_message: Some((peer, create_text())),
    });
    let batch = ImportBatch {
        created_at: NOW,
        accounts: vec![account],
        conversations: Vec::new(),
        previews: previews.collect(),
        peer_handles: conversations.map(|(peer, _)| (peer, "user_000000".into())).collect(),
    };
    state.execute_command(batch.into());
}

fn send_messages(state: &mut CellState, send_count: u32) {
    let mut random = ChaCha8Rng::seed_from_u64(send_count.into());
    for _ in 0..send_count {
        let index = random.random_range(0..ACCOUNT_COUNT);
        let (sender, key) =
            create_conversation(index, random.random_range(0..CONVERSATIONS_PER_ACCOUNT));
        let idempotency_key = Some(IdempotencyKey::TimeOrdered(random.random()));
        let record =
            Record { sender, idempotency_key, created_at: NOW, body: encode_text(&create_text()) };
        let append = Append { stream: key.into(), record, checked_sequence: u64::MAX };
        state.execute_command(AppendMessage(append).into());
        state.execute_command(ArchiveChanges { index, now: NOW }.into());
        let (class, end_position) = (DeliveryClass::Interactive, u64::MAX);
        let (deferred, redelivered) = (Vec::new(), Vec::new());
        state.execute_command(
            Settle { class, end_position, deferred, redelivered, now: NOW }.into(),
        );
    }
}

fn archive_records(state: &mut CellState) {
    while state.streams.get_partition(0).is_some_and(|partition| partition.tail_bytes > 0) {
        let mut plan = state.streams.start_plan(0, NOW);
        while state.streams.extend_plan(&mut plan, &(NOW..NOW)) {}
        let version = plan.manifest.version;
        state.execute_command(SealBatch { partition: 0, manifest: plan.manifest }.into());
        state.execute_command(
            TrimBatch { partition: 0, version, is_under_replicated: false }.into(),
        );
    }
}

/// Drops `part`, and prints the bytes that this frees, with the allocator's rounding.
fn report_part<T>(name: &str, part: T) -> u64 {
    let freed_bytes = tikv_jemalloc_ctl::thread::deallocatedp::read().unwrap();
    let start = freed_bytes.get();
    drop(part);
    let size_bytes = (freed_bytes.get() - start) / u64::from(ACCOUNT_COUNT);
    println!("{name:<24}{size_bytes:>6} B an account");
    size_bytes
}

fn main() {
    let sends_per_account = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(100);
    let mut previous = CellState::from_cell(CELL);
    previous.execute_command(AdvanceClock(Timestamp(1)).into());
    for (index, authors) in (0..).zip(&Workload::new(ACCOUNT_COUNT).following) {
        import_account(&mut previous, index, authors);
    }
    send_messages(&mut previous, ACCOUNT_COUNT * sends_per_account);
    archive_records(&mut previous);
    let (mut state, mut checkpoint_bytes) = (CellState::from_cell(CELL), 0);
    for chunk in previous.take_checkpoint() {
        checkpoint_bytes += chunk.len();
        state.load_chunk(&chunk).unwrap();
    }
    let chunks = Vec::from_iter(previous.take_checkpoint());
    let measure_load = |_| {
        let (mut copy, start) = (CellState::from_cell(CELL), cpu_time::ThreadTime::now());
        chunks.iter().for_each(|chunk| copy.load_chunk(chunk).unwrap());
        start.elapsed() / ACCOUNT_COUNT
    };
    let load_time = (0..100).map(measure_load).min().unwrap();
    println!("{:<24}{:>6} ns an account", "fastest load", load_time.as_nanos());
    println!("{:<24}{:>6} B an account", "checkpoint", checkpoint_bytes / ACCOUNT_COUNT as usize);
    send_messages(&mut state, 2 * ACCOUNT_COUNT);
    archive_records(&mut state);
    let sizes_bytes = [
        report_part("accounts", take(&mut state.accounts)),
        report_part("inboxes", take(&mut state.messaging.inboxes)),
        report_part("previews", take(&mut state.messaging.previews)),
        report_part("peers' names", take(&mut state.messaging)),
        report_part("feeds and their index", take(&mut state.publishing.feeds)),
        report_part("authors", take(&mut state.publishing)),
        report_part("streams and the rest", state),
    ];
    println!("{:<24}{:>6} B an account", "heap", sizes_bytes.iter().sum::<u64>());
}
