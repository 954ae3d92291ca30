//! The records that a group withholds from the blocker of their sender.

use zimra_history::ViolationKind::WrongText;
use zimra_history::{Call, Content, Entry, Relation, Reply, StreamKey};
use zimra_protocol::ConversationKey;
use zimra_protocol::api::MessageRange;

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
        let mut history = History::default();
        history.append_text(BOB, StreamKey::Conversation(conversation), 1, 1);
        let (relation, key) = (Relation::Block, create_fingerprint(2));
        history.push(ALICE, Call::SetRelation { relation, target: BOB, is_set, key }, Reply::Done);
        let call = Call::ListMessages { conversation, range: MessageRange::Newest };
        history.push(ALICE, call, Reply::Messages { entries: vec![entry], has_more: false });
        history.assert_violations(expected);
    }
}
