use std::time::Duration;

use zimra_history::ViolationKind::*;
use zimra_history::{Call, ConversationRow, Record, Reply};

use crate::builder::*;

/// Alice sends message 1, Bob subscribes, Alice sends 2 to 4, and Bob receives `sequences`.
fn create_history(sequences: &[u64]) -> History {
    let mut history = History::default();
    let (following, conversations) = (Vec::new(), vec![CONVERSATION]);
    history.other_records.push(Record::ImportedAccount { account: BOB, following, conversations });
    history.append_text(ALICE, MESSAGES, 1, 1);
    history.push(BOB, Call::Subscribe, Reply::Done);
    for sequence in 2..=4 {
        history.append_text(ALICE, MESSAGES, sequence, sequence.into());
    }
    sequences.iter().for_each(|&sequence| receive_message(&mut history, sequence));
    history
}

fn receive_message(history: &mut History, sequence: u64) {
    let entry = create_entry(sequence, sequence as u32);
    let event = Reply::MessageEvent { conversation: CONVERSATION, entry };
    history.push(BOB, Call::ReceiveEvent, event);
}

#[test]
fn consecutive_events_are_legal_and_measured() {
    for sequences in [&[2, 3, 4][..], &[1, 2, 3, 4]] {
        let history = create_history(sequences);
        history.assert_violations(&[]);
        assert_eq!(history.run_checker().deliveries.len(), 3);
    }
    let deliveries = create_history(&[2]).run_checker().deliveries;
    assert_eq!(deliveries[0].delay, Duration::from_millis(70));
}

#[test]
fn skipped_message_is_a_gap() {
    create_history(&[2, 4]).assert_violations(&[DeliveryGap]);
    create_history(&[3, 4]).assert_violations(&[DeliveryGap]);
}

#[test]
fn repeated_message_is_a_duplicate() {
    create_history(&[2, 3, 3, 4]).assert_violations(&[DuplicateDelivery]);
}

#[test]
fn undelivered_message_is_late_after_the_lag_limit() {
    for sequences in [&[][..], &[2, 3]] {
        for (wait_ms, expected) in [(9_000, &[][..]), (10_000, &[LateDelivery])] {
            let mut history = create_history(sequences);
            history.advance_ms(wait_ms);
            history.push(BOB, Call::Unsubscribe, Reply::Done);
            history.assert_violations(expected);
        }
    }
}

#[test]
fn message_is_late_only_by_the_time_in_which_its_recipient_ran() {
    for (clock, stall_ms, expected) in
        [(0, 3000, &[][..]), (0, 1000, &[LateDelivery]), (1, 3000, &[LateDelivery])]
    {
        let mut history = create_history(&[2, 3]);
        let (start, end) = (history.now, history.advance_ms(stall_ms));
        history.other_records.push(zimra_history::Record::ClientStall { clock, start, end });
        history.advance_ms(12_000 - stall_ms);
        receive_message(&mut history, 4);
        history.assert_violations(expected);
    }
}

#[test]
fn message_that_arrives_after_the_lag_limit_is_late_unless_its_device_was_offline() {
    for offline_ms in [None, Some(120_000)] {
        for (wait_ms, expected) in [(9_000, &[][..]), (10_100, &[LateDelivery])] {
            let mut history = create_history(&[2, 3]);
            if let Some(offline_ms) = offline_ms {
                history.advance_ms(offline_ms);
                history.push(BOB, Call::ResumeStream, Reply::Done);
            }
            history.advance_ms(wait_ms);
            receive_message(&mut history, 4);
            history.assert_violations(expected);
        }
    }
}

#[test]
fn message_from_before_the_subscription_is_never_late() {
    let mut history = create_history(&[]);
    history.advance_ms(20_000);
    receive_message(&mut history, 1);
    history.assert_violations(&[]);
}

#[test]
fn late_message_is_reported_without_the_time_offline() {
    let mut history = create_history(&[2, 3]);
    history.advance_ms(120_000);
    history.push(BOB, Call::ResumeStream, Reply::Done);
    history.advance_ms(14_990);
    history.push(BOB, Call::Unsubscribe, Reply::Done);
    history.assert_violations(&[LateDelivery]);
    let report = history.run_checker().violations.to_string();
    assert!(report.contains("after 135.06s, with its stream open for the last 15s"), "{report}");
}

#[test]
fn settled_list_tells_a_late_message_from_a_lost_one() {
    for (last_sequence, expected) in [(4, LateDelivery), (3, LostDelivery)] {
        let mut history = create_history(&[2, 3]);
        history.advance_ms(10_000);
        history.push(BOB, Call::Unsubscribe, Reply::Done);
        history.push(BOB, Call::StartSettledReads, Reply::Done);
        let (conversation, last_entry) = (CONVERSATION, None);
        let rows = vec![ConversationRow {
            conversation,
            last_sequence,
            read_sequence: 0,
            peer_positions: Default::default(),
            last_entry,
        }];
        let reply = Reply::Conversations { rows, has_more: false };
        history.push(BOB, Call::ListConversations { is_first_page: true }, reply);
        history.assert_violations(&[expected]);
    }
}
