//! Edits and shared positions.

use zimra_history::ViolationKind::{BackwardRead, LostWrite, UnreadOwnWrite};
use zimra_history::{AppendKind, Call, Content, ConversationRow, Entry, Reply, ViolationKind};
use zimra_protocol::AccountKey;
use zimra_protocol::api::{MessageRange, PeerPositions};

use crate::builder::*;

/// Returns an edit of message 1, with text 3.
fn create_edit() -> Call {
    let (key, digest) = (create_fingerprint(3), create_digest(3));
    Call::Append { stream: MESSAGES, key, digest, kind: AppendKind::Edit(1), attachment: None }
}

/// Returns a history with the messages 1 and 2, and the edit 3 of the first.
fn create_edited_history() -> History {
    let mut history = History::default();
    (1..=2).for_each(|text| _ = history.append_text(ALICE, MESSAGES, text, text.into()));
    history.push(
        ALICE,
        create_edit(),
        Reply::Appended { entry: create_entry(3, 3), receipt: None },
    );
    history
}

#[test]
fn edit_is_deleted_exactly_with_its_message() {
    let tombstone = Entry { sequence: 3, content: Content::Deleted };
    for (deleted_sequence, entry, expected) in [
        (1, tombstone, &[][..]),
        (1, create_entry(3, 3), &[UnreadOwnWrite]),
        (2, create_entry(3, 3), &[]),
        (2, tombstone, &[LostWrite]),
    ] {
        let mut history = create_edited_history();
        history.push(
            ALICE,
            Call::Delete { stream: MESSAGES, sequence: deleted_sequence },
            Reply::Done,
        );
        let call = Call::ListMessages { conversation: CONVERSATION, range: MessageRange::After(2) };
        history.push(ALICE, call, Reply::Messages { entries: vec![entry], has_more: false });
        history.assert_violations(expected);
    }
}

/// Alice deletes message 1 after an edit of it (text 3) and a message (text 4) got no answer. Then each of
/// `reads` returns one entry.
#[track_caller]
fn check_reads_after_unanswered_edit(reads: &[(AccountKey, Entry)], expected: &[ViolationKind]) {
    let mut history = History::default();
    (1..=2).for_each(|text| _ = history.append_text(ALICE, MESSAGES, text, text.into()));
    history.push(ALICE, create_edit(), Reply::Unanswered);
    history.push(ALICE, create_append(MESSAGES, 4, 4), Reply::Unanswered);
    history.push(ALICE, Call::Delete { stream: MESSAGES, sequence: 1 }, Reply::Unanswered);
    for &(reader, entry) in reads {
        let range = MessageRange::After(entry.sequence - 1);
        let call = Call::ListMessages { conversation: CONVERSATION, range };
        history.push(reader, call, Reply::Messages { entries: vec![entry], has_more: true });
    }
    history.assert_violations(expected);
}

#[test]
fn unanswered_edit_explains_only_its_own_tombstone() {
    let create_tombstone = |sequence| Entry { sequence, content: Content::Deleted };
    for (first, second, expected) in [
        (create_tombstone(3), create_tombstone(3), &[][..]),
        (create_entry(3, 3), create_tombstone(3), &[]),
        (create_entry(3, 4), create_tombstone(4), &[]),
        // One edit cannot have two numbers.
        (create_tombstone(3), create_tombstone(4), &[LostWrite]),
        (create_entry(3, 3), create_tombstone(4), &[LostWrite]),
        // The message with text 4 is no edit.
        (create_entry(3, 4), create_tombstone(3), &[LostWrite]),
        (create_entry(3, 3), create_tombstone(2), &[LostWrite]),
    ] {
        for readers in [[ALICE, ALICE], [ALICE, BOB], [BOB, ALICE]] {
            check_reads_after_unanswered_edit(
                &[(readers[0], first), (readers[1], second)],
                expected,
            );
        }
    }
}

#[test]
fn peer_positions_never_fall() {
    let to_positions =
        |delivered_sequence, read_sequence| PeerPositions { delivered_sequence, read_sequence };
    for (delivered, read, expected) in
        [(2, 1, &[][..]), (1, 1, &[BackwardRead]), (2, 0, &[BackwardRead])]
    {
        let (mut history, conversation) = (create_edited_history(), CONVERSATION);
        history.push(
            ALICE,
            Call::ReceiveEvent,
            Reply::PositionEvent { conversation, positions: to_positions(2, 1) },
        );
        let peer_positions = to_positions(delivered, read);
        // The edit does not raise the read position.
        let row = ConversationRow {
            conversation,
            last_sequence: 3,
            read_sequence: 2,
            peer_positions,
            last_entry: None,
        };
        let reply = Reply::Conversations { rows: vec![row], has_more: false };
        history.push(ALICE, Call::ListConversations { is_first_page: true }, reply);
        history.assert_violations(expected);
    }
}
