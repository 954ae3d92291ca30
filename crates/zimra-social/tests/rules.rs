//! What each version of the rules changes, beside the earlier behaviour that replay keeps.

use std::time::Duration;

use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Timestamp, codec};
use zimra_social::accounts::{
    BucketRate, CreateAccount, DeleteAccount, EraseAccountData, OpenSessionV1, PasswordCheck,
    PasswordHash,
};
use zimra_social::messaging::{AppendMessage, OldChanges, OpenDirect, encode_text};
use zimra_social::streams::{Append, Record, StreamKey};
use zimra_social::{AdvanceClock, CellState, Command, Outcome, Rules, SetRules};

const CELL: CellId = CellId(1);
const READER: AccountKey = AccountKey { cell: CELL, index: 0 };

fn execute_command(state: &mut CellState, command: impl Into<Command>) {
    let outcome = state.execute_command(command.into()).outcome;
    assert!(!matches!(outcome, Outcome::Refused(_)), "{outcome:?}");
}

fn create_state(rules: Rules) -> CellState {
    let mut state = CellState::from_cell(CELL);
    execute_command(&mut state, SetRules(rules));
    let to_account =
        |index| ImportedAccount { index, handle: format!("user{index}"), ..Default::default() };
    let accounts = (0..3).map(to_account).collect();
    execute_command(&mut state, ImportBatch { accounts, ..ImportBatch::default() });
    state
}

/// Alternates between two senders, so that each message takes an entry of the reader's change log.
fn send_messages(state: &mut CellState, message_count: u32) {
    for number in 0..message_count {
        let sender = AccountKey { cell: CELL, index: 1 + number % 2 };
        let (created_at, body) = (Timestamp(0), encode_text("text"));
        let record = Record { sender, idempotency_key: None, created_at, body };
        let stream = ConversationKey::from_pair(READER, sender).into();
        execute_command(state, AppendMessage(Append { stream, record, checked_sequence: 0 }));
    }
}

/// Returns the number of changes that a reader finds from position 0, or `None` at a gap.
fn count_changes(state: &CellState) -> Option<usize> {
    let mut position = 0;
    for (_, record) in state.streams.list_tail_records(StreamKey::Changes(READER), 1..=u64::MAX) {
        let changes: OldChanges = codec::decode(record.get_payload().unwrap()).unwrap();
        position += changes.list_changes(READER, position as u64).count();
    }
    Some(position + state.messaging.inboxes.list_changes(READER, position as u64).ok()?.count())
}

#[test]
fn burst_of_changes_is_kept_without_a_command_of_the_holder() {
    for (rules, expected) in [(Rules::V0_4, None), (Rules::V0_5, Some(20_002))] {
        let mut state = create_state(rules);
        send_messages(&mut state, 20_000);
        assert_eq!(count_changes(&state), expected);
    }
}

#[test]
fn old_changes_are_kept_without_a_command_of_the_holder() {
    for (rules, expected) in [(Rules::V0_4, None), (Rules::V0_5, Some(244))] {
        let mut state = create_state(rules);
        for message_count in [40, 200, 2] {
            let time = state.clock.get_time() + Duration::from_secs(601);
            execute_command(&mut state, AdvanceClock(time));
            send_messages(&mut state, message_count);
        }
        assert_eq!(count_changes(&state), expected);
    }
}

#[test]
fn upgrade_erases_the_conversations_that_a_deleted_account_had_joined() {
    let (mut state, index, now) = (create_state(Rules::V0_4), 3, Timestamp(0));
    let password =
        PasswordHash { memory_kib: 8, iteration_count: 1, salt: [1; 16], output: [0; 32] };
    let rate = BucketRate { interval_us: 1, burst: 10 };
    let check = PasswordCheck { matched_salt: Some(password.salt), attempt: 1, rate, now };
    execute_command(&mut state, CreateAccount { handle: "deleted".into(), password, now });
    execute_command(&mut state, OpenSessionV1 { index, check, token_hash: Default::default() });
    execute_command(&mut state, DeleteAccount { index, session_number: 0, check });
    execute_command(&mut state, EraseAccountData(index));
    let peer = AccountKey { cell: CELL, index };
    execute_command(&mut state, OpenDirect { index: READER.index, peer, now });
    assert!(state.erasures.is_empty());
    execute_command(&mut state, SetRules(Rules::V0_5));
    let conversations = Vec::from_iter(state.erasures.conversations.iter().map(|(key, _)| *key));
    assert_eq!(conversations, [(index, ConversationKey::from_pair(READER, peer))]);
}

#[test]
fn migration_runs_only_for_the_version_that_introduces_it() {
    let conversation = ConversationKey::from_pair(READER, AccountKey { cell: CELL, index: 1 });
    for (rules, expected) in [(Rules::V0_4, true), (Rules::V0_5, false)] {
        let mut state = create_state(rules);
        send_messages(&mut state, 2);
        execute_command(&mut state, SetRules(Rules::CURRENT));
        assert_eq!(state.clock.get_rules(), Rules::CURRENT);
        let recounts = Vec::from_iter(state.messaging.inboxes.list_recounts(READER));
        assert_eq!(recounts.contains(&conversation), expected);
    }
}
