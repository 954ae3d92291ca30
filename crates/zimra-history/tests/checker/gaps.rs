//! Event streams that omit records.

use zimra_history::ViolationKind::DeliveryGap;
use zimra_history::{Call, ConversationRow, Reply, StreamKey};
use zimra_protocol::ConversationKey;

use crate::builder::*;

/// Bob subscribes with `backlog_limit`, and Alice sends the messages 1 to 4.
fn create_history(conversation: ConversationKey, backlog_limit: Option<u32>) -> History {
    let (mut history, stream) = (History::default(), StreamKey::Conversation(conversation));
    history.push(BOB, Call::Subscribe, Reply::Done);
    history.push(BOB, Call::SetBacklogLimit(backlog_limit), Reply::Done);
    (1..=4).for_each(|text| _ = history.append_text(ALICE, stream, text, text.into()));
    history
}

fn receive_gap(history: &mut History, conversation: ConversationKey, after: u64, before: u64) {
    history.push(BOB, Call::ReceiveEvent, Reply::GapEvent { conversation, after, before });
}

#[test]
fn stream_must_report_exactly_what_it_omits() {
    for (after, before, expected) in
        [(0, 4, &[][..]), (1, 4, &[DeliveryGap]), (0, 3, &[DeliveryGap])]
    {
        let mut history = create_history(CONVERSATION, Some(1));
        receive_gap(&mut history, CONVERSATION, after, before);
        let event = Reply::MessageEvent { conversation: CONVERSATION, entry: create_entry(4, 4) };
        history.push(BOB, Call::ReceiveEvent, event);
        history.assert_violations(expected);
    }
}

#[test]
fn gap_requires_a_backlog_limit_on_its_connection_before_it_has_caught_up() {
    let caught_up = (Call::ReceiveEvent, Reply::CaughtUpEvent);
    let reconnect = |limit| (Call::SetBacklogLimit(limit), Reply::Done);
    for (backlog_limit, operations, expected) in [
        (Some(1), vec![], &[][..]),
        (None, vec![], &[DeliveryGap]),
        (Some(1), vec![caught_up.clone()], &[DeliveryGap]),
        (Some(1), vec![reconnect(None)], &[DeliveryGap]),
        (Some(1), vec![caught_up, reconnect(Some(1))], &[]),
    ] {
        let mut history = create_history(CONVERSATION, backlog_limit);
        operations.into_iter().for_each(|(call, reply)| _ = history.push(BOB, call, reply));
        receive_gap(&mut history, CONVERSATION, 0, 4);
        history.assert_violations(expected);
    }
}

#[test]
fn gap_is_not_empty_and_is_followed_by_backlog_limit_entries() {
    for (backlog_limit, before, expected) in [
        (0, 5, &[][..]),
        (2, 3, &[]),
        (2, 4, &[DeliveryGap]),
        (0, 6, &[DeliveryGap]),
        (2, u64::MAX, &[DeliveryGap]),
        (0, 1, &[DeliveryGap]),
    ] {
        let mut history = create_history(CONVERSATION, Some(backlog_limit));
        receive_gap(&mut history, CONVERSATION, 0, before);
        history.assert_violations(expected);
    }
}

#[test]
fn gap_omits_no_message_that_is_sent_later() {
    let mut history = create_history(CONVERSATION, Some(0));
    receive_gap(&mut history, CONVERSATION, 0, 6);
    history.append_text(ALICE, MESSAGES, 5, 5);
    history.assert_violations(&[DeliveryGap]);
}

#[test]
fn later_list_bounds_the_gap_of_a_group() {
    let conversation = ConversationKey::Group { creator: ALICE, number: 0 };
    for (last_sequence, expected) in [(5, &[][..]), (4, &[DeliveryGap])] {
        let mut history = create_history(conversation, Some(0));
        receive_gap(&mut history, conversation, 0, 6);
        let rows = vec![ConversationRow {
            conversation,
            last_sequence,
            read_sequence: 0,
            peer_positions: Default::default(),
            last_entry: None,
        }];
        let reply = Reply::Conversations { rows, has_more: false };
        history.push(BOB, Call::ListConversations { is_first_page: true }, reply);
        history.assert_violations(expected);
    }
}
