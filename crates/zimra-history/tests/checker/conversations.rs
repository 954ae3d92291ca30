use std::time::Duration;

use zimra_history::ViolationKind::*;
use zimra_history::{Call, Content, ConversationRow, Entry, Operation, Record, Reply};
use zimra_protocol::api::MessageRange;
use zimra_protocol::{AccountKey, ErrorCode};

use crate::builder::*;

const TOMBSTONE: Entry = Entry { sequence: 1, content: Content::Deleted };

impl History {
    fn send_message(&mut self, text: u32, sequence: u64) -> &mut Operation {
        self.append_text(ALICE, MESSAGES, text, sequence)
    }

    fn fail_send(&mut self, text: u32, code: ErrorCode) -> &mut Operation {
        self.push(ALICE, create_append(MESSAGES, text, text), Reply::Failed(code))
    }

    fn read_entries(&mut self, account: AccountKey, entries: Vec<Entry>) -> &mut Operation {
        let call = Call::ListMessages { conversation: CONVERSATION, range: MessageRange::Newest };
        self.push(account, call, Reply::Messages { entries, has_more: false })
    }

    /// Reads the whole conversation, which consists of `texts`.
    fn read_texts(&mut self, account: AccountKey, texts: &[u32]) -> &mut Operation {
        let entries = (1..).zip(texts).map(|(sequence, text)| create_entry(sequence, *text));
        self.read_entries(account, entries.collect())
    }

    /// Lists Bob's conversations, given as pairs of last sequence number and read position.
    fn list_conversations(&mut self, rows: &[(u64, u64)]) -> &mut Operation {
        let create_row = |&(last_sequence, read_sequence)| ConversationRow {
            peer_positions: Default::default(),
            conversation: CONVERSATION,
            last_sequence,
            read_sequence,
            last_entry: None,
        };
        let rows = rows.iter().map(create_row).collect();
        let call = Call::ListConversations { is_first_page: true };
        self.push(BOB, call, Reply::Conversations { rows, has_more: false })
    }
}

/// Alice has sent the texts 11 and 12.
fn create_history() -> History {
    let mut history = History::default();
    history.send_message(11, 1);
    history.send_message(12, 2);
    history
}

#[test]
fn retries_and_unknown_outcomes_are_legal() {
    let mut history = create_history();
    history.fail_send(13, ErrorCode::OutcomeUnknown);
    history.fail_send(14, ErrorCode::OutcomeUnknown);
    history.fail_send(15, ErrorCode::OutcomeUnknown);
    history.send_message(16, 5);
    history.send_message(13, 3);
    history.send_message(11, 1);
    history.push(ALICE, Call::StartReadBack, Reply::Done);
    history.read_texts(ALICE, &[11, 12, 13, 14, 16]);
    history.assert_violations(&[]);
    let statistics = history.run_checker().statistics;
    assert_eq!((statistics.acknowledged_write_count, statistics.read_back_write_count), (4, 4));
}

#[test]
fn equal_texts_with_different_keys_are_not_duplicates() {
    let mut history = create_history();
    history.push(ALICE, create_append(MESSAGES, 99, 12), Reply::Unanswered);
    history.read_texts(BOB, &[11, 12, 12]);
    history.assert_violations(&[]);
    history.read_texts(BOB, &[11, 12, 12, 12]);
    history.assert_violations(&[DuplicateWrite]);
}

#[test]
fn retry_with_another_sequence_number_is_a_duplicate() {
    let mut history = create_history();
    history.send_message(11, 3);
    history.assert_violations(&[DuplicateWrite]);
}

#[test]
fn message_absent_after_the_lag_limit_is_lost() {
    let mut history = create_history();
    history.read_texts(BOB, &[11]);
    history.assert_violations(&[]);
    history.advance_ms(10_000);
    history.read_texts(BOB, &[11]);
    history.assert_violations(&[LostWrite]);
    history.options.time_limits_start = history.now;
    history.assert_violations(&[]);
}

#[test]
fn replaced_message_is_lost() {
    let mut history = create_history();
    history.fail_send(13, ErrorCode::OutcomeUnknown);
    history.read_texts(BOB, &[11, 13]);
    history.assert_violations(&[LostWrite]);
}

#[test]
fn tombstone_without_a_delete_is_lost() {
    let mut history = create_history();
    history.read_entries(BOB, vec![TOMBSTONE, create_entry(2, 12)]);
    history.assert_violations(&[LostWrite]);
}

#[test]
fn write_missing_from_the_final_reads_is_unverified() {
    let mut history = create_history();
    history.read_texts(ALICE, &[11, 12]);
    history.push(ALICE, Call::StartReadBack, Reply::Done);
    history.assert_violations(&[UnverifiedWrite]);
}

#[test]
fn unverified_write_is_reported_with_the_last_read_of_its_stream() {
    let mut history = create_history();
    history.push(ALICE, Call::StartReadBack, Reply::Done);
    let read = Call::ListMessages { conversation: CONVERSATION, range: MessageRange::After(0) };
    history.push(ALICE, read, Reply::Failed(ErrorCode::Internal));
    history.assert_violations(&[UnverifiedWrite]);
    let report = history.run_checker().violations.to_string();
    assert!(report.contains("ListMessages(After(0)) -> internal"), "{report}");
}

#[test]
fn text_that_no_client_sent_is_wrong() {
    for texts in [&[11, 99][..], &[11, 12, 99]] {
        let mut history = create_history();
        history.read_texts(BOB, texts);
        history.assert_violations(&[WrongText]);
    }
    let mut history = create_history();
    history.send_message(13, 3).call = create_append(MESSAGES, 13, 14);
    history.assert_violations(&[WrongText]);
}

#[test]
fn imported_messages_are_checked() {
    for (texts, expected) in [(&[1, 2][..], &[][..]), (&[1, 3], &[WrongText]), (&[1], &[LostWrite])]
    {
        let mut history = History::default();
        let digests = vec![create_digest(1), create_digest(2)];
        history.other_records.push(Record::ImportedStream { stream: MESSAGES, digests });
        history.read_texts(BOB, texts);
        history.assert_violations(expected);
    }
}

#[test]
fn refused_write_must_not_be_stored() {
    let mut history = create_history();
    history.fail_send(13, ErrorCode::Overloaded);
    history.read_texts(BOB, &[11, 12, 13]);
    history.assert_violations(&[RefusedWriteStored]);
}

#[test]
fn two_acknowledgements_of_one_sequence_number_diverge() {
    let mut history = create_history();
    history.append_text(BOB, MESSAGES, 13, 2);
    history.assert_violations(&[DivergentOrder]);
}

#[test]
fn members_that_read_different_orders_diverge() {
    let mut history = History::default();
    history.fail_send(11, ErrorCode::OutcomeUnknown);
    history.fail_send(12, ErrorCode::OutcomeUnknown);
    history.read_texts(ALICE, &[11, 12]);
    history.read_texts(BOB, &[12, 11]);
    history.assert_violations(&[DivergentOrder]);
}

#[test]
fn order_follows_real_time_within_the_clock_allowance() {
    let mut history = History::default();
    history.send_message(11, 2);
    history.append_text(BOB, MESSAGES, 12, 1).clock = 1;
    history.assert_violations(&[ReorderedWrite]);
    history.options.clock_allowance = Duration::from_millis(50);
    history.assert_violations(&[]);
}

#[test]
fn page_gap_is_legal_only_after_a_membership_change() {
    for sequences in [&[1, 3][..], &[2, 3]] {
        let mut history = create_history();
        history.send_message(13, 3);
        let entries = sequences.iter().map(|&it| create_entry(it, 10 + it as u32));
        history.read_entries(BOB, entries.collect());
        history.assert_violations(&[PageGap]);
        let call = Call::ChangeMember { conversation: CONVERSATION, member: BOB };
        history.push(ALICE, call, Reply::Done);
        history.assert_violations(&[]);
    }
}

#[test]
fn own_write_is_visible_on_another_device() {
    let mut history = create_history();
    history.options.clock_allowance = Duration::from_millis(50);
    history.read_texts(ALICE, &[11]).device = 1;
    history.assert_violations(&[UnreadOwnWrite]);
    let example = history.run_checker().violations.examples[0].to_string();
    assert_eq!(example.lines().count(), 3, "{example}");
    history.operations[2].clock = 1;
    history.assert_violations(&[]);
}

#[test]
fn read_may_go_backward_only_if_concurrent() {
    let mut history = create_history();
    let first_start = history.read_texts(BOB, &[11, 12]).start;
    history.read_texts(BOB, &[11]);
    history.assert_violations(&[BackwardRead]);
    history.operations[3].start = first_start;
    history.assert_violations(&[]);
}

#[test]
fn conversation_list_reflects_read_messages() {
    for (rows, expected) in
        [(&[(2, 0)][..], &[][..]), (&[(1, 0)], &[BackwardRead]), (&[], &[BackwardRead])]
    {
        let mut history = create_history();
        history.read_texts(BOB, &[11, 12]);
        history.list_conversations(rows);
        history.assert_violations(expected);
    }
}

#[test]
fn read_position_only_rises() {
    let mut history = create_history();
    history.list_conversations(&[(2, 1)]);
    history.list_conversations(&[(2, 0)]);
    history.assert_violations(&[BackwardRead]);
    history.push(BOB, Call::MarkRead { conversation: CONVERSATION, sequence: 2 }, Reply::Done);
    history.list_conversations(&[(2, 1)]);
    history.assert_violations(&[UnreadOwnWrite, BackwardRead]);
}

#[test]
fn deleted_message_stays_deleted() {
    let mut history = create_history();
    history.push(ALICE, Call::Delete { stream: MESSAGES, sequence: 1 }, Reply::Done);
    history.read_texts(BOB, &[11, 12]);
    history.read_entries(BOB, vec![TOMBSTONE, create_entry(2, 12)]);
    history.assert_violations(&[]);
    history.read_texts(BOB, &[11, 12]);
    history.assert_violations(&[BackwardRead]);
    history.read_texts(ALICE, &[11, 12]);
    history.assert_violations(&[UnreadOwnWrite, BackwardRead]);
}

#[test]
fn slow_write_needs_a_retry_signal() {
    let mut history = History::default();
    let write = history.send_message(11, 1);
    let start = write.start;
    write.end = start + Duration::from_millis(2001);
    history.assert_violations(&[UnansweredWrite]);
    history.operations[0].first_retry_signal = Some(start + Duration::from_millis(1900));
    history.assert_violations(&[]);
}

#[test]
fn write_is_late_only_by_the_time_in_which_its_client_ran() {
    for (clock, stall_ms, expected) in [
        (0, 1000..2000, &[][..]),
        (0, 1000..1999, &[UnansweredWrite]),
        (0, 2500..9000, &[UnansweredWrite]),
        (1, 0..3000, &[UnansweredWrite]),
    ] {
        let mut history = History::default();
        let write = history.send_message(11, 1);
        let start = write.start;
        write.end = start + Duration::from_secs(3);
        let [start, end] =
            [stall_ms.start, stall_ms.end].map(|it| start + Duration::from_millis(it));
        history.other_records.push(zimra_history::Record::ClientStall { clock, start, end });
        history.assert_violations(expected);
    }
}

#[test]
fn malformed_reply_is_reported() {
    let mut history = History::default();
    history.push(ALICE, Call::OtherRead, Reply::Malformed);
    history.assert_violations(&[MalformedReply]);
}
