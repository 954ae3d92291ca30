//! Measures one replica's cost of applying messages, and the size of the state that they leave.
//!
//! Run it with `cargo bench -p zimra-social --bench messaging`.

use std::hint::black_box;
use std::time::Instant;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedConversation};
use zimra_protocol::{
    AccountKey, CellId, ConversationKey, IdempotencyKey, StateMachine, Timestamp, codec,
};
use zimra_social::messaging::{AppendMessage, RowRange, encode_text};
use zimra_social::streams::{Append, Record};
use zimra_social::{CellState, Command, Outcome};

const CELL: CellId = CellId(0x16_2345);
const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

fn to_account(index: u32) -> AccountKey {
    AccountKey { cell: CELL, index }
}

fn create_cell(account_count: u32, conversations: Vec<ImportedConversation>) -> CellState {
    let accounts = (0..account_count).map(|index| ImportedAccount {
        index,
        handle: format!("user_{index:06}"),
        token_hashes: vec![[0; 16]],
        ..ImportedAccount::default()
    });
    let mut state = CellState::from_cell(CELL);
    let batch = ImportBatch {
        created_at: NOW,
        accounts: accounts.collect(),
        conversations,
        ..ImportBatch::default()
    };
    state.execute_command(batch.into());
    state
}

/// Returns the nanoseconds in which `state` decodes and applies one message of 60 bytes.
fn time_sends(state: &mut CellState, sends: impl Iterator<Item = (u32, ConversationKey)>) -> u128 {
    let commands = Vec::from_iter(sends.zip(0_u128..).map(|((sender, conversation), number)| {
        let record = Record {
            sender: to_account(sender),
            idempotency_key: Some(IdempotencyKey::TimeOrdered(number.to_be_bytes())),
            created_at: NOW,
            body: encode_text(&"x".repeat(60)),
        };
        let append = Append { stream: conversation.into(), record, checked_sequence: 0 };
        codec::encode(&Command::from(AppendMessage(append)))
    }));
    let start = Instant::now();
    for command in &commands {
        assert!(matches!(state.apply_command(command).outcome, Outcome::Messaging(_)));
    }
    start.elapsed().as_nanos() / commands.len() as u128
}

fn measure_checkpoint(state: &CellState) -> usize {
    state.take_checkpoint().map(|chunk| chunk.len()).sum()
}

/// Each account has ten direct conversations, and each send picks one at random.
fn measure_direct_sends(account_count: u32, sends_per_account: u32) {
    let mut state = create_cell(account_count, Vec::new());
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let sends = (0..account_count * sends_per_account).map(|_| {
        let sender = random.random_range(0..account_count);
        let peer = (sender + random.random_range(1..=5) * (account_count / 11)) % account_count;
        (sender, ConversationKey::from_pair(to_account(sender), to_account(peer)))
    });
    let send_ns = time_sends(&mut state, sends);
    let CellState { accounts, messaging, .. } = state;
    let [account_bytes, inbox_bytes] = [
        CellState { accounts, ..CellState::from_cell(CELL) },
        CellState { messaging, ..CellState::from_cell(CELL) },
    ]
    .map(|part| measure_checkpoint(&part) / account_count as usize);
    println!(
        "{account_count} accounts, {sends_per_account} sends each: {send_ns} ns a send, \
         {account_bytes} B an account, {inbox_bytes} B an inbox"
    );
}

fn measure_group_sends(member_count: u32) {
    let key = ConversationKey::Group { creator: to_account(0), number: 0 };
    let members = (0..member_count).map(to_account).collect();
    let group = ImportedConversation { key, members, first_sequence: 1, messages: Vec::new() };
    let mut state = create_cell(member_count, vec![group]);
    let send_ns = time_sends(&mut state, (0..10_000).map(|number| (number % member_count, key)));
    println!("group of {member_count} local members: {send_ns} ns a send");
}

fn measure_list(row_count: u32) {
    const REPEAT_COUNT: u32 = 1000;
    let mut state = create_cell(row_count + 1, Vec::new());
    let owner = to_account(0);
    let sends =
        (1..=row_count).map(|peer| (peer, ConversationKey::from_pair(owner, to_account(peer))));
    let send_ns = time_sends(&mut state, sends.rev());
    let start = Instant::now();
    for _ in 0..REPEAT_COUNT {
        black_box(state.messaging.inboxes.select_rows(
            owner,
            RowRange::ActiveBefore(u64::MAX),
            20,
            &[],
            |_| true,
        ));
    }
    let page_ns = (start.elapsed() / REPEAT_COUNT).as_nanos();
    println!("inbox of {row_count} rows: {send_ns} ns a new row, {page_ns} ns a page of 20");
}

fn main() {
    for (account_count, sends_per_account) in [(1000, 2), (1000, 20), (1000, 64), (500_000, 1)] {
        measure_direct_sends(account_count, sends_per_account);
    }
    measure_group_sends(8);
    measure_group_sends(1024);
    measure_list(5000);
}
