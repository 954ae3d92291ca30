//! Edits, shared positions, and event streams that omit records.

use zimra_history::ViolationKind::{BackwardRead, DeliveryGap, LostWrite, UnreadOwnWrite};
use zimra_history::{AppendKind, Call, Content, ConversationRow, Entry, Reply};
use zimra_protocol::api::{MessageRange, PeerPositions};

use crate::builder::*;

/// Returns a history with the messages 1 and 2, and the edit 3 of the first.
fn create_edited_history() -> History {
    let mut history = History::default();
    (1..=2).for_each(|text| _ = history.append_text(ALICE, MESSAGES, text, text.into()));
    let (key, digest) = (create_fingerprint(3), create_digest(3));
    let edit =
        Call::Append { stream: MESSAGES, key, digest, kind: AppendKind::Edit(1), attachment: None };
    history.push(ALICE, edit, Reply::Appended { entry: create_entry(3, 3), receipt: None });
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

#[test]
fn stream_must_report_exactly_what_it_omits() {
    for (after, before, expected) in
        [(0, 4, &[][..]), (1, 4, &[DeliveryGap]), (0, 3, &[DeliveryGap])]
    {
        let (mut history, conversation) = (History::default(), CONVERSATION);
        history.push(BOB, Call::Subscribe, Reply::Done);
        (1..=4).for_each(|text| _ = history.append_text(ALICE, MESSAGES, text, text.into()));
        history.push(BOB, Call::ReceiveEvent, Reply::GapEvent { conversation, after, before });
        history.push(
            BOB,
            Call::ReceiveEvent,
            Reply::MessageEvent { conversation, entry: create_entry(4, 4) },
        );
        history.assert_violations(expected);
    }
}
