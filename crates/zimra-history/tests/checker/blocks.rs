//! The records, posts and requests that a block hides.

use zimra_history::ViolationKind::{BackwardRead, LostDelivery, LostWrite, WrongText};
use zimra_history::{AppendKind, Call, Content, Entry, Relation, Reply, StreamKey};
use zimra_protocol::api::MessageRange;
use zimra_protocol::{AccountKey, ConversationKey, ErrorCode};

use crate::builder::*;

#[test]
fn record_is_withheld_exactly_during_a_block() {
    let conversation = ConversationKey::Group { creator: ALICE, number: 0 };
    let withheld = Entry { sequence: 1, content: Content::Withheld };
    for (is_set, entry, expected) in [
        (true, withheld, &[][..]),
        (true, create_entry(1, 1), &[WrongText]),
        (false, withheld, &[WrongText]),
        (false, create_entry(1, 1), &[]),
    ] {
        for [source, target] in [[ALICE, BOB], [BOB, ALICE]] {
            let mut history = History::default();
            history.append_text(BOB, StreamKey::Conversation(conversation), 1, 1);
            change_block(&mut history, [source, target], &[is_set]);
            let call = Call::ListMessages { conversation, range: MessageRange::Newest };
            history.push(ALICE, call, Reply::Messages { entries: vec![entry], has_more: false });
            history.assert_violations(expected);
        }
    }
}

#[test]
fn edit_is_withheld_without_a_block_only_from_a_later_member_that_lacks_its_message() {
    let conversation = ConversationKey::Group { creator: BOB, number: 0 };
    let stream = StreamKey::Conversation(conversation);
    let withheld = Entry { sequence: 2, content: Content::Withheld };
    for (is_added, entries, expected) in [
        (true, vec![withheld], &[][..]),
        (true, vec![create_entry(1, 1), withheld], &[WrongText]),
        (false, vec![withheld], &[WrongText]),
    ] {
        let mut history = History::default();
        history.append_text(BOB, stream, 1, 1);
        if is_added {
            history.push(BOB, Call::ChangeMember { conversation, member: ALICE }, Reply::Done);
        }
        let (key, digest, kind) = (create_fingerprint(2), create_digest(2), AppendKind::Edit(1));
        let edit = Call::Append { stream, key, digest, kind, attachment: None };
        history.push(BOB, edit, Reply::Appended { entry: create_entry(2, 2), receipt: None });
        let call = Call::ListMessages { conversation, range: MessageRange::Newest };
        history.push(ALICE, call, Reply::Messages { has_more: entries.len() == 1, entries });
        history.assert_violations(expected);
    }
}

/// Adds one change of the block of `target` by `source` for each of `values`.
fn change_block(history: &mut History, [source, target]: [AccountKey; 2], values: &[bool]) {
    for (&is_set, number) in values.iter().zip(100..) {
        let (relation, key) = (Relation::Block, create_fingerprint(number));
        history.push(source, Call::SetRelation { relation, target, is_set, key }, Reply::Done);
        history.advance_ms(60_000);
    }
}

#[test]
fn post_list_is_missing_only_during_a_block() {
    for pair in [[ALICE, BOB], [BOB, ALICE]] {
        for (values, expected) in [(&[true][..], &[][..]), (&[true, false], &[LostWrite])] {
            let mut history = History::default();
            change_block(&mut history, pair, values);
            let call = Call::ListPosts { author: BOB, is_first_page: true };
            history.push(ALICE, call, Reply::Failed(ErrorCode::NotFound));
            history.assert_violations(expected);
        }
    }
}

#[test]
fn list_lacks_only_an_unaccepted_conversation_during_a_block() {
    for (values, is_accepted, expected) in [
        (&[true][..], false, &[][..]),
        (&[true], true, &[LostDelivery, BackwardRead]),
        (&[true, false], false, &[LostDelivery, BackwardRead]),
    ] {
        let mut history = History::default();
        history.append_text(BOB, MESSAGES, 1, 1);
        read_first_message(&mut history);
        if is_accepted {
            history.push(
                ALICE,
                Call::MarkRead { conversation: CONVERSATION, sequence: 1 },
                Reply::Done,
            );
        }
        block_and_list_nothing(&mut history, values);
        history.assert_violations(expected);
    }
}

#[test]
fn block_hides_no_conversation_that_the_blocker_initiated() {
    for (openers, expected) in [
        (&[ALICE][..], &[LostDelivery, BackwardRead][..]),
        (&[ALICE, BOB], &[LostDelivery, BackwardRead]),
        (&[BOB, ALICE], &[]),
        (&[], &[]),
    ] {
        let mut history = History::default();
        for &opener in openers {
            history.push(opener, Call::OpenDirect(CONVERSATION), Reply::Done);
        }
        history.append_text(BOB, MESSAGES, 1, 1);
        history.push(ALICE, Call::OpenDirect(CONVERSATION), Reply::Done);
        read_first_message(&mut history);
        block_and_list_nothing(&mut history, &[true]);
        history.assert_violations(expected);
    }
}

fn read_first_message(history: &mut History) {
    let call = Call::ListMessages { conversation: CONVERSATION, range: MessageRange::Newest };
    let entries = vec![create_entry(1, 1)];
    history.push(ALICE, call, Reply::Messages { entries, has_more: false });
}

/// Alice changes her block of Bob to each of `values`, and then gets an empty conversation list.
fn block_and_list_nothing(history: &mut History, values: &[bool]) {
    change_block(history, [ALICE, BOB], values);
    history.push(ALICE, Call::StartSettledReads, Reply::Done);
    let reply = Reply::Conversations { rows: Vec::new(), has_more: false };
    history.push(ALICE, Call::ListConversations { is_first_page: true }, reply);
}
