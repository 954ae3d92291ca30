//! Checks that a block hides records, posts and requests only while it may hold, and records whenever it must.

use std::cell::LazyCell;

use rustc_hash::FxHashSet;
use zimra_protocol::{ConversationKey, ErrorCode};

use super::{AccountHistory, Relations, Streams};
use crate::{AppendKind, Call, Content, Operation, Reply, StreamKey, ViolationKind, Violations};

/// Returns whether a block may hide `conversation` from `list`: the account may be blocking its
/// initiator, which is not the account itself, and has neither sent to it nor marked it read before.
pub(super) fn may_hide_request(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    conversation: ConversationKey,
    list: &Operation,
) -> bool {
    let (stream, timing) = (StreamKey::Conversation(conversation), history.own_timing);
    let pair =
        [history.account, conversation.find_peer(history.account).unwrap_or(stream.get_owner())];
    let activates_row = |it: &Operation| match (it.call, &it.reply) {
        (Call::Append { stream: target, kind, .. }, Reply::Appended { .. }) => {
            target == stream && matches!(kind, AppendKind::Plain | AppendKind::Queued(_))
        }
        (Call::MarkRead { conversation: target, sequence: 1.. }, Reply::Done) => {
            target == conversation
        }
        // The account is the initiator unless the peer may have come first.
        (Call::OpenDirect(target), Reply::Done) if target == conversation => {
            let peer_time = streams.get(stream).find_initiation_time(pair[1]);
            peer_time.is_none_or(|time| history.global_timing.is_before(it.end, time))
        }
        _ => false,
    };
    !relations.is_block_certain(pair, false, [list.start, list.end], timing)
        && !history
            .operations
            .iter()
            .any(|it| timing.is_before(it.end, list.start) && activates_row(it))
}

/// The other checks expect nothing of the posts of an account with which the reader has ever had a block.
pub(super) fn check_hidden_post_lists(
    history: &AccountHistory,
    relations: &Relations,
    violations: &mut Violations,
) {
    for read in
        history.operations.iter().filter(|it| it.reply == Reply::Failed(ErrorCode::NotFound))
    {
        let Call::ListPosts { author, .. } = read.call else { continue };
        let pairs = [[history.account, author], [author, history.account]];
        let is_open = |pair| {
            relations.is_block_certain(pair, false, [read.start, read.end], history.global_timing)
        };
        if pairs.into_iter().all(is_open) {
            let description =
                format_args!("{} is not found without a block", StreamKey::Posts(author));
            violations.push(ViolationKind::LostWrite, &[read], description);
        }
    }
}

pub(super) fn check_withheld_entries(
    history: &AccountHistory,
    streams: &Streams,
    relations: &Relations,
    violations: &mut Violations,
) {
    let (reader, timing) = (history.account, history.own_timing);
    let received_entries = LazyCell::new(|| {
        let mut entries = FxHashSet::default();
        for operation in &history.operations {
            operation.visit_entries(|key, entry| _ = entries.insert((key, entry.sequence)));
        }
        entries
    });
    for read in history.operations.iter().filter(|it| !matches!(it.call, Call::GetFeed(_))) {
        read.visit_entries(|key, entry| {
            let is_withheld = entry.content == Content::Withheld;
            let is_group = matches!(key, StreamKey::Conversation(ConversationKey::Group { .. }));
            if !is_withheld && (!is_group || entry.content == Content::Deleted) {
                return;
            }
            // An edit is also withheld from a member that cannot read its message.
            if is_withheld
                && !relations.has_full_view(reader, key)
                && (streams.get(key).list_edit_targets(entry.sequence))
                    .any(|target| !received_entries.contains(&(key, target)))
            {
                return;
            }
            // Only an acknowledgement is certain to have named the sender.
            let stored = streams
                .get(key)
                .get_entry(entry.sequence)
                .filter(|it| it.acknowledged_at.is_some());
            let holds_throughout = |sender, is_blocked, start| {
                let interval = [start, read.end];
                let is_own_certain =
                    relations.is_block_certain([reader, sender], is_blocked, interval, timing);
                let is_other_certain = relations.is_block_certain(
                    [sender, reader],
                    is_blocked,
                    interval,
                    history.global_timing,
                );
                if is_blocked {
                    is_own_certain || is_other_certain
                } else {
                    is_own_certain && is_other_certain
                }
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
                            .list_related_accounts(reader)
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
