//! Written logs, for the limits that captured logs do not cross and the commands that they lack.

use bytes::Bytes;
use zimra_protocol::import::{ImportBatch, ImportedAccount};
use zimra_protocol::{
    AccountKey, CellId, ConversationKey, IdempotencyKey, PostKey, Timestamp, codec,
};
use zimra_social::accounts::*;
use zimra_social::messaging::*;
use zimra_social::outbox::{self, ApplyNotices};
use zimra_social::publishing::*;
use zimra_social::streams::{Append, Record, StreamKey};
use zimra_social::{AdvanceClock, CellState, Command, KeyedWrite, Rules, SetRules, publishing};

const CELL: CellId = CellId(1);
const START_S: u64 = 1_800_000_000;
const HOUR_S: u64 = 3600;

/// A log in which the wall clock and the cell's clock advance together.
struct LogWriter {
    commands: Vec<Bytes>,
    now: Timestamp,
}

impl LogWriter {
    fn push(&mut self, command: impl Into<Command>) {
        self.commands.push(codec::encode(&command.into()));
    }

    fn advance_time(&mut self, duration_s: u64) {
        self.now.0 += duration_s * 1_000_000;
        self.push(AdvanceClock(Timestamp(self.now.0 - START_S * 1_000_000)));
    }

    /// Uses the encoding that every release reads.
    fn import_accounts(&mut self, first: ImportedAccount, account_count: u32) {
        let others =
            (1..account_count).map(|index| ImportedAccount { index, ..Default::default() });
        let accounts = [first].into_iter().chain(others);
        let accounts =
            Vec::from_iter(accounts.map(|it| ImportedAccount { handle: "user".into(), ..it }));
        let batch = codec::encode(&(self.now, accounts, Vec::<()>::new()));
        self.push(Command::ImportV1(codec::decode(&batch).unwrap()));
    }

    fn send_message(&mut self, sender: u32, conversation: ConversationKey, key: Option<u32>) {
        let (sender, idempotency_key) = (to_account(sender), key.map(to_key));
        let record =
            Record { sender, idempotency_key, created_at: self.now, body: encode_text("text") };
        self.push(AppendMessage(Append {
            stream: conversation.into(),
            record,
            checked_sequence: 0,
        }));
    }

    fn create_post(&mut self, author: AccountKey) {
        let body = PostContent { text: "text", ..PostContent::default() }.to_body();
        let record = Record { sender: author, idempotency_key: None, created_at: self.now, body };
        let append = Append { stream: StreamKey::Posts(author), record, checked_sequence: 0 };
        self.push(CreatePost { append, is_parent_missing: false });
    }

    fn set_blocked(&mut self, is_blocked: bool, key: Option<u32>) {
        let (target, fingerprint, now) = (to_account(1), key.map(to_write), self.now);
        self.push(SetBlocked { blocker_index: 0, target, is_blocked, fingerprint, now });
    }

    fn build_follow(&self, follower_index: u32, author: AccountKey) -> SetFollowing {
        let head = Some(AuthorHead::default());
        SetFollowing { follower_index, author, head, fingerprint: None, now: self.now }
    }

    fn build_check(&self, is_correct: bool) -> PasswordCheck {
        let rate = BucketRate { interval_us: 60_000_000, burst: 20 };
        let (matched_salt, attempt) = (is_correct.then_some([0; 16]), self.commands.len() as u32);
        PasswordCheck { matched_salt, attempt, rate, now: self.now }
    }
}

fn to_account(index: u32) -> AccountKey {
    AccountKey { cell: CELL, index }
}

fn to_direct(index: u32) -> ConversationKey {
    ConversationKey::from_pair(to_account(0), to_account(index))
}

fn to_key(number: u32) -> IdempotencyKey {
    IdempotencyKey::Text(number.to_string().into())
}

/// Returns a fingerprint that compresses well.
fn to_write(number: u32) -> WriteFingerprint {
    codec::decode(&u128::from(number).to_le_bytes()[..12]).unwrap()
}

fn to_password(salt: u32) -> PasswordHash {
    let salt = u128::from(salt).to_le_bytes();
    PasswordHash { memory_kib: 8, iteration_count: 1, salt, output: [0; 32] }
}

fn write_refusals(log: &mut LogWriter) {
    log.import_accounts(ImportedAccount::default(), 2);
    let send_requests = |log: &mut LogWriter, key| {
        log.send_message(0, to_direct(1), Some(key));
        log.push(KeyedWrite::new(to_account(0), &key, log.now, log.build_follow(0, to_account(1))));
    };
    for (key, delay_s) in (0..).zip([500, 501, 600, 601]) {
        log.set_blocked(true, None);
        send_requests(log, key);
        log.advance_time(delay_s);
        send_requests(log, key + 10);
        log.set_blocked(false, None);
        send_requests(log, key);
    }
    for is_blocked in [true, false] {
        log.set_blocked(is_blocked, None);
        (100..620).for_each(|key| send_requests(log, key));
    }
}

fn write_repeats(log: &mut LogWriter) {
    log.import_accounts(ImportedAccount::default(), 2);
    let delays_s = [0, 24 * HOUR_S - 1, 1, HOUR_S - 1, 1, 25 * HOUR_S, 25 * HOUR_S];
    for (period, delay_s) in (0..).zip(delays_s) {
        log.advance_time(delay_s);
        (0..400).for_each(|index| log.set_blocked(false, Some(period * 400 + index)));
    }
    for key in 3000..3002 {
        log.advance_time(25 * HOUR_S);
        (0..500).for_each(|_| log.set_blocked(false, Some(key)));
    }
    (4000..20_400).for_each(|key| log.set_blocked(false, Some(key)));
}

fn write_changes(log: &mut LogWriter) {
    log.import_accounts(ImportedAccount::default(), 3);
    for (message_count, delay_s) in [(17_000, 599), (500, 1), (500, 600), (1, 600), (400, 0)] {
        (0..message_count).for_each(|index| log.send_message(0, to_direct(1 + index % 2), None));
        log.advance_time(delay_s);
    }
    for sequence in 1..70 {
        log.push(ArchiveChanges { index: 0, now: log.now });
        log.push(EraseMessage { conversation: to_direct(1), sequence, now: log.now });
    }
    for sequence in (100..700).step_by(2) {
        log.push(EraseMessage { conversation: to_direct(1), sequence, now: log.now });
    }
    let (conversation, sequence, now) = (to_direct(2), 1, log.now);
    log.push(EraseMessageV1(EraseMessage { conversation, sequence, now }));
    log.push(RequireMessage { conversation, reader: to_account(1), sequence });
    let view = get_view(&CellState::from_cell(CELL), conversation, to_account(0)).unwrap();
    log.push(MergeView { index: 0, conversation, view, is_sender: false, now });
    for key in [0, 1, 2, 3, 4, 1, 0] {
        let sequence = log.commands.len() as u64 % 100;
        log.push(MarkRead { index: 2, conversation, sequence, write: Some(to_write(key)) });
    }
}

fn write_full_lists(log: &mut LogWriter) {
    let to_remote = |index| AccountKey { cell: CellId(2), index };
    let inbox = (10..50_008).map(|index| (to_direct(index), 0)).collect();
    let following = (10..10_008).map(|index| (to_remote(index), 0)).collect();
    log.import_accounts(ImportedAccount { inbox, following, ..Default::default() }, 5);
    for index in 1..5 {
        log.push(OpenDirect { index, peer: to_account(0), now: log.now });
        log.push(log.build_follow(0, to_remote(index)));
    }
}

fn write_groups(log: &mut LogWriter) {
    log.import_accounts(ImportedAccount::default(), 3);
    for (number, member_count) in [(0, 2), (1, 1024), (2, 1025)] {
        let (members, write) = ((1..member_count).map(to_account).collect(), to_write(number));
        log.push(CreateGroup { index: 0, members, title: "title".into(), write, now: log.now });
    }
    let (actor, now) = (to_account(0), log.now);
    let mut change_group = |number, change, key| {
        let (conversation, write) =
            (ConversationKey::Group { creator: actor, number }, Some(to_write(key)));
        log.push(ChangeGroup { conversation, actor, change, is_blocked: false, write, now });
    };
    change_group(1, GroupChange::AddMember(to_account(2000), None), 0);
    for key in (0..520).step_by(2) {
        change_group(0, GroupChange::AddMember(to_account(2), None), key);
        change_group(0, GroupChange::RemoveMember(to_account(2)), key + 1);
    }
    for key in (1000..2025).chain([1001, 1000]) {
        change_group(0, GroupChange::SetTitle(key.to_string()), key);
    }
}

fn write_accounts(log: &mut LogWriter) {
    let (index, now) = (0, log.now);
    for salt in (0..257).chain([1, 0]) {
        log.push(CreateAccount { handle: "user".into(), password: to_password(salt), now });
    }
    for number in 0..360_u32 {
        let (check, token_hash) = (log.build_check(number < 130), to_password(number).salt);
        let sign_in = OpenSessionV1 { index, check, token_hash };
        log.push(OpenSession { sign_in: sign_in.clone(), source: number.to_le_bytes() });
        log.push(sign_in);
    }
    for (key, is_suspended) in [(0, true), (1, false), (0, true)] {
        log.push(SetSuspended { index, is_suspended, write: to_write(key), now });
    }
    let (session_number, check) = (129, log.build_check(true));
    log.push(ChangePassword {
        index,
        session_number,
        check,
        password: to_password(0),
        write: None,
    });
    (0..300).for_each(|_| log.create_post(to_account(index)));
    (1..50).for_each(|author| log.push(log.build_follow(index, to_account(author))));
    log.push(DeleteAccount { index, session_number, check });
    log.push(EraseAccountData(index));
    log.push(Command::SkipLostNumbers);
    log.create_post(to_account(1));
    log.push(CreateAccount { handle: "user".into(), password: to_password(300), now });
}

fn write_posts(log: &mut LogWriter) {
    log.import_accounts(ImportedAccount::default(), 140);
    log.push(ImportBatch::default());
    let author = to_account(0);
    log.push(SetFollowingV1(log.build_follow(1, author)));
    for sequence in 1..280 {
        log.push(log.build_follow(sequence / 2, author));
        log.create_post(author);
        if sequence % 7 == 0 {
            log.push(DeletePost(PostKey { author, sequence }));
        }
    }
    log.push(FinishExpansion { author, version: u64::MAX });
}

fn write_fan_out(log: &mut LogWriter) {
    log.import_accounts(ImportedAccount::default(), 129);
    let follower_counts = [129].into_iter().chain([128; 16]).chain([1]);
    let notices = (0..).zip(follower_counts).map(|(index, follower_count)| {
        let author = AccountKey { cell: CellId(2), index };
        (0..follower_count).for_each(|follower| log.push(log.build_follow(follower, author)));
        let head = AuthorHead { sequence: 1, ..AuthorHead::default() };
        outbox::Notice::Publishing(publishing::Notice::Head(author, head))
    });
    let command = ApplyNotices(notices.collect());
    log.push(command);
}

fn write_previews(log: &mut LogWriter) {
    let sender = AccountKey { cell: CellId(2), index: 0 };
    for number in 0..1000 {
        let body = encode_text(&"x".repeat(number as usize % 200));
        let record = Record { sender, idempotency_key: None, created_at: log.now, body };
        let progress = Progress { last_sequence: 1, deletion_count: 0 };
        let conversation = ConversationKey::Group { creator: sender, number };
        log.push(SetPreview {
            conversation,
            preview: Some(Preview::new(progress, None, Some(&record))),
        });
    }
}

#[test]
#[ignore = "it writes the input of a record; see docs/testing.md"]
fn write_logs() {
    let directory = std::env::var("CAPTURE_DIRECTORY").unwrap();
    let writers = [
        ("refusals", write_refusals as fn(&mut LogWriter)),
        ("repeats", write_repeats),
        ("changes", write_changes),
        ("full_lists", write_full_lists),
        ("groups", write_groups),
        ("accounts", write_accounts),
        ("posts", write_posts),
        ("fan_out", write_fan_out),
        ("previews", write_previews),
    ];
    for (name, write_commands) in writers {
        let mut log = LogWriter { commands: Vec::new(), now: Timestamp(START_S * 1_000_000) };
        log.push(SetRules(Rules::CURRENT));
        log.advance_time(100 * HOUR_S);
        write_commands(&mut log);
        let encoding = codec::encode(&(CELL, log.commands));
        std::fs::write(format!("{directory}/limits.{name}"), encoding).unwrap();
    }
}
