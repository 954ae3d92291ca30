//! Checks that a group withholds a record from a reader if, and only if, the reader blocks its sender.

use zimra_protocol::ConversationKey;

use super::{AccountHistory, Relations, Streams};
use crate::{Call, Content, Relation, StreamKey, ViolationKind, Violations};

pub(super) fn check_withheld_entries(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    violations: &mut Violations,
) {
    let (reader, timing) = (history.account, history.own_timing);
    for read in history.operations.iter().filter(|it| !matches!(it.call, Call::GetFeed(_))) {
        read.visit_entries(|key, entry| {
            let is_withheld = entry.content == Content::Withheld;
            let is_group = matches!(key, StreamKey::Conversation(ConversationKey::Group { .. }));
            if !is_withheld && (!is_group || entry.content == Content::Deleted) {
                return;
            }
            // Only an acknowledgement is certain to have named the sender.
            let stored = streams
                .get(key)
                .get_entry(entry.sequence)
                .filter(|it| it.acknowledged_at.is_some());
            let holds_throughout = |sender, is_blocked, start| {
                let blocks = relations.get_timeline(reader, Relation::Block, sender);
                blocks
                    .find_certain_end(is_blocked, false, start, timing)
                    .is_some_and(|end| timing.is_before(read.end, end))
            };
            let is_wrong = match stored {
                _ if !is_group => true,
                // An event may have left the server long before it arrived, but not before it was sent.
                Some(it) if read.call == Call::ReceiveEvent => {
                    holds_throughout(it.account, !is_withheld, it.sent_at)
                }
                Some(it) => holds_throughout(it.account, !is_withheld, read.start),
                None => {
                    is_withheld
                        && relations
                            .list_targets(reader)
                            .all(|it| holds_throughout(it, false, zimra_protocol::Timestamp(0)))
                }
            };
            if is_wrong {
                let description =
                    format_args!("{key} returned {entry}, which contradicts the reader's blocks");
                violations.push(ViolationKind::WrongText, &[read], description);
            }
        });
    }
}
