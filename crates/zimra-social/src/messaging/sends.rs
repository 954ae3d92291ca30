//! The rules for appending a message, and for opening a direct conversation.

use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode};

use super::commands::{OpenDirect, RequireMessage};
use super::content::find_quote;
use super::create_not_found_error;
use super::deletions::require_message;
use super::delivery::{Topic, deliver_topic};
use super::inbox::Inboxes;
use super::peer_names::find_peer_names;
use crate::command::SendTarget;
use crate::streams::{Append, AppendOutcome, Record, StreamKey, Streams};
use crate::{CellState, Effects, PrefetchBatch, Rules};

/// Starts loading the streams, accounts and inboxes that a batch of sends accesses, except groups' inboxes.
pub(crate) fn prefetch_sends<'a>(targets: impl Iterator<Item = (&'a CellState, SendTarget)>) {
    let (mut streams, mut inboxes) = (PrefetchBatch::new(), PrefetchBatch::new());
    for (state, target) in targets {
        let locate_inbox = |index| (&state.messaging.inboxes, index);
        match target {
            SendTarget::Inbox(index) => inboxes.push(locate_inbox(index)),
            SendTarget::Conversation(conversation) => {
                streams.push((&state.streams, conversation.into()));
                if let ConversationKey::Direct(lower, higher) = conversation {
                    let members = [lower, higher].into_iter().filter(|it| it.cell == state.cell);
                    for member in members {
                        state.accounts.prefetch_status(member.index);
                        inboxes.push(locate_inbox(member.index));
                    }
                }
            }
        }
    }
    if !streams.is_empty() {
        Streams::prefetch_tails(streams.iter().copied());
    }
    if !inboxes.is_empty() {
        Inboxes::prefetch_updates(inboxes.iter().copied());
    }
}

pub(super) fn append_message(
    state: &mut CellState,
    append: Append,
    effects: &mut Effects,
) -> Result<AppendOutcome, Error> {
    let StreamKey::Conversation(conversation) = append.stream else {
        return Err(create_not_found_error());
    };
    let Record { sender, created_at, .. } = append.record;
    let permission = check_append(state, conversation, sender).and_then(|()| {
        let Some(sequence) = find_quote(&append.record) else { return Ok(()) };
        require_message(state, &RequireMessage { conversation, reader: sender, sequence })
            .map_err(|error| error.with_field("reply_to_sequence"))
    });
    let outcome = state.streams.append_record(append, permission, state.clock)?;
    if let AppendOutcome::Appended(sequence) = outcome {
        if state.clock.get_rules() >= Rules::V0_7 {
            state.edit_windows.admit_message(created_at);
        }
        let topic = Topic::Records(conversation);
        deliver_topic(state, topic, sequence, Some(sender), created_at, effects);
    }
    Ok(outcome)
}

/// Returns an error unless `sender` may append a message, an edit or a reaction.
pub(super) fn check_append(
    state: &CellState,
    conversation: ConversationKey,
    sender: AccountKey,
) -> Result<(), Error> {
    match conversation.find_peer(sender) {
        Some(peer) if is_deleted_local_account(state, peer) => Err(ErrorCode::Blocked.into()),
        _ => check_sender(state, conversation, sender),
    }
}

/// The erasure closes a direct conversation only later, and a forced recovery can lose that.
fn is_deleted_local_account(state: &CellState, account: AccountKey) -> bool {
    state.clock.get_rules() >= Rules::V0_5
        && account.cell == state.cell
        && state.accounts.get(account.index).is_some_and(|it| it.is_deleted())
}

/// Returns whether the cell of `sender` must ask that of `peer`, another, whether `peer` is deleted:
/// it has no block between the two, and no visible names of `peer`. A deletion is acknowledged only
/// after every such copy is replaced.
pub fn needs_deletion_check(state: &CellState, sender: AccountKey, peer: AccountKey) -> bool {
    find_peer_names(state, peer).is_none_or(|names| names.handle.is_empty())
        && !is_blocked_between(state, sender, peer)
}

/// A message needs a recipient that has no block with its sender. In a group, one such member is
/// enough, or else any member could silence all others.
pub(super) fn check_sender(
    state: &CellState,
    conversation: ConversationKey,
    sender: AccountKey,
) -> Result<(), Error> {
    let is_blocked = match conversation.find_peer(sender) {
        Some(peer) => is_blocked_between(state, sender, peer),
        None => {
            let conversations = &state.messaging.conversations;
            let mut recipients = list_recipients(state, conversation, sender)
                .ok_or_else(|| conversations.create_membership_error(conversation, sender))?
                .peekable();
            state.clock.get_rules() >= Rules::V0_5
                && recipients.peek().is_some()
                && recipients.all(|it| is_blocked_between(state, sender, it))
        }
    };
    if is_blocked { Err(ErrorCode::Blocked.into()) } else { Ok(()) }
}

/// Lists the members of a group whose blocks with `sender` this cell does not know. It lists none if
/// `check_sender` is right without them.
pub fn list_unchecked_recipients(
    state: &CellState,
    conversation: ConversationKey,
    sender: AccountKey,
) -> Vec<AccountKey> {
    let mut unchecked = Vec::new();
    let recipients = list_recipients(state, conversation, sender).into_iter().flatten();
    for recipient in recipients.filter(|&it| !is_blocked_between(state, sender, it)) {
        if [recipient.cell, sender.cell].contains(&state.cell) {
            return Vec::new();
        }
        unchecked.push(recipient);
    }
    unchecked
}

/// Lists the other accounts that the records of `group` show as members, or returns `None` unless `sender` is one.
/// An unconfirmed member gets the records from its addition on, so it is a recipient too.
fn list_recipients(
    state: &CellState,
    group: ConversationKey,
    sender: AccountKey,
) -> Option<impl Iterator<Item = AccountKey>> {
    let conversations = &state.messaging.conversations;
    let members =
        &conversations.get_group(group).filter(|it| it.get_member(sender).is_some())?.members;
    let unconfirmed = (state.clock.get_rules() >= Rules::V0_7).then_some(group).into_iter();
    let unconfirmed = unconfirmed.flat_map(|it| conversations.list_unconfirmed_roles(it));
    let accounts = members.iter().map(|it| it.account).chain(unconfirmed.map(|it| it.0));
    Some(accounts.filter(move |&it| it != sender))
}

/// A block is committed in the cells of both accounts, one of which is a direct conversation's home.
pub(super) fn is_blocked_between(state: &CellState, sender: AccountKey, peer: AccountKey) -> bool {
    let (local, other) = if sender.cell == state.cell { (sender, peer) } else { (peer, sender) };
    local.cell == state.cell && state.publishing.is_blocked_between(local.index, other)
}

pub(super) fn open_direct(
    state: &mut CellState,
    command: &OpenDirect,
    effects: &mut Effects,
) -> Result<(), Error> {
    let caller = AccountKey { cell: state.cell, index: command.index };
    let conversation = ConversationKey::from_pair(caller, command.peer);
    if state.messaging.inboxes.get_row(caller, conversation).is_none() {
        check_sender(state, conversation, caller)?;
        deliver_topic(state, Topic::Records(conversation), 0, None, command.now, effects);
        state.messaging.inboxes.mark_row_used(caller, conversation);
    }
    Ok(())
}
