//! Conversations and inboxes.
//!
//! A conversation's home cell orders its records and decides who may read them ([`Conversations`]).
//! Each member's home cell holds only numbers ([`Inboxes`]), which it learns from a [`Notice`] or,
//! if the member asks first, from a [`View`]. [`SendIntents`] name the member's own sends that
//! those numbers may still lack.

mod change_log;
mod commands;
mod content;
mod conversations;
mod deletions;
mod delivery;
mod groups;
mod inbox;
mod intents;
mod view;

use smallvec::smallvec;
use zimra_protocol::import::ImportBatch;
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, codec};

pub use change_log::ChangeKind;
pub use commands::{
    AppendMessage, ArchiveChanges, Barrier, ChangeGroup, CloseIntent, Command, CreateGroup,
    EraseMessage, EraseMessageV1, GroupChange, MarkRead, MergeView, OpenDirect, OpenIntent,
    Outcome, RequireMessage,
};
pub use content::{Content, decode_content, encode_text};
pub use conversations::Conversations;
pub(crate) use deletions::apply_deletion;
pub use deletions::{AppliedDeletions, DeletionNotice, require_message};
pub use delivery::{Notice, Topic, build_notices};
pub(crate) use delivery::{apply_notice, prefetch_notices};
pub use groups::{check_member_count, locate_group};
pub use inbox::{Change, Inboxes, OldChanges, Row, RowRange};
pub use intents::{IntentId, SendIntent, SendIntents};
pub use view::{Progress, View};

use crate::checkpoint::checkpoint_fields;
use crate::command::SendTarget;
use crate::streams::{Append, AppendOutcome, Body, Record, StreamKey, Streams};
use crate::{CellState, Effects, PrefetchBatch, Shared};
use conversations::Group;
use delivery::deliver_topic;
use inbox::Update;

/// The messaging state of one cell.
#[derive(Default)]
pub struct Messaging {
    /// The conversations whose home is the cell.
    pub conversations: Conversations,
    /// The inboxes of the accounts whose home is the cell.
    pub inboxes: Inboxes,
}

checkpoint_fields!(Messaging { conversations, inboxes });

/// A change on which the holder acts.
#[derive(Debug)]
pub enum Effect {
    /// The account with this index has new events.
    InboxChanged(u32),
    /// The cell has a new open intent.
    IntentOpened,
    /// The account with this index needs an [`ArchiveChanges`].
    ChangeLogFull(u32),
}

impl From<ConversationKey> for StreamKey {
    fn from(conversation: ConversationKey) -> Self {
        Self::Conversation(conversation)
    }
}

/// Returns the error for a conversation that does not exist, or that the account is not in.
pub fn create_not_found_error() -> Error {
    Error::new(ErrorCode::NotFound, "the account is not a member of such a conversation")
}

/// Returns what `reader` may read of a conversation whose home is the cell of `state`.
pub fn get_view(
    state: &CellState,
    conversation: ConversationKey,
    reader: AccountKey,
) -> Result<View, Error> {
    let conversations = &state.messaging.conversations;
    let spans = conversations.get_spans(conversation, reader).ok_or_else(create_not_found_error)?;
    let departure_sequence = spans.last().and_then(|span| span.last_sequence);
    let progress = Progress {
        last_sequence: departure_sequence
            .unwrap_or_else(|| state.streams.get_last_sequence(conversation.into())),
        deletion_count: conversations.get_deletion_count(conversation),
    };
    Ok(View { progress, spans: view::exclude_gaps(spans, &state.streams.gaps, conversation) })
}

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    match command {
        Command::AppendMessage(AppendMessage(append)) => {
            append_message(state, append, effects).map(Outcome::AppendMessage)
        }
        Command::EraseMessage(command) => {
            let build_topic = |number| Topic::Deletion(command.conversation, number);
            deletions::erase_message(state, &command, build_topic, effects);
            Ok(Outcome::EraseMessage(()))
        }
        Command::EraseMessageV1(EraseMessageV1(command)) => {
            let build_topic = |_| Topic::DeletionV1(command.conversation, command.sequence);
            deletions::erase_message(state, &command, build_topic, effects);
            Ok(Outcome::EraseMessageV1(()))
        }
        Command::RequireMessage(command) => {
            require_message(state, &command).map(Outcome::RequireMessage)
        }
        Command::OpenDirect(command) => {
            open_direct(state, &command, effects).map(Outcome::OpenDirect)
        }
        Command::CreateGroup(command) => {
            groups::create_group(state, &command, effects).map(Outcome::CreateGroup)
        }
        Command::ChangeGroup(command) => {
            groups::change_group(state, &command, effects).map(Outcome::ChangeGroup)
        }
        Command::MergeView(command) => {
            merge_view(state, command, effects);
            Ok(Outcome::MergeView(()))
        }
        Command::MarkRead(command) => {
            let owner = AccountKey { cell: state.cell, index: command.index };
            effects.push(crate::Effect::Messaging(Effect::InboxChanged(owner.index)));
            state.messaging.inboxes.mark_read(owner, &command, effects).map(Outcome::MarkRead)
        }
        Command::OpenIntent(OpenIntent { id, intent }) => {
            state.send_intents.open_intent(id, intent);
            effects.push(crate::Effect::Messaging(Effect::IntentOpened));
            Ok(Outcome::OpenIntent(()))
        }
        Command::CloseIntent(CloseIntent { id, merge }) => {
            state.send_intents.close_intent(id);
            if let Some(command) = merge {
                merge_view(state, command, effects);
            }
            Ok(Outcome::CloseIntent(()))
        }
        Command::Barrier(Barrier) => Ok(Outcome::Barrier(())),
        Command::ArchiveChanges(command) => {
            archive_changes(state, command);
            Ok(Outcome::ArchiveChanges(()))
        }
    }
}

fn archive_changes(state: &mut CellState, ArchiveChanges { index, now }: ArchiveChanges) {
    let sender = AccountKey { cell: state.cell, index };
    while let Some(changes) = state.messaging.inboxes.take_old_changes(index) {
        let body = Body::Payload(codec::encode(&changes));
        let record = Record { sender, idempotency_key: None, created_at: now, body };
        state.streams.push_record(StreamKey::Changes(sender), &record);
    }
}

/// Starts loading the streams and inboxes that a batch of sends accesses, except groups' inboxes.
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
                    inboxes.extend(members.map(|member| locate_inbox(member.index)));
                }
            }
        }
    }
    Streams::prefetch_tails(streams.into_iter());
    Inboxes::prefetch_updates(inboxes.into_iter());
}

fn append_message(
    state: &mut CellState,
    append: Append,
    effects: &mut Effects,
) -> Result<AppendOutcome, Error> {
    let StreamKey::Conversation(conversation) = append.stream else {
        return Err(create_not_found_error());
    };
    let Record { sender, created_at, .. } = append.record;
    let permission = check_sender(state, conversation, sender);
    let outcome = state.streams.append_record(append, permission)?;
    if let AppendOutcome::Appended(sequence) = outcome {
        let topic = Topic::Records(conversation);
        deliver_topic(state, topic, sequence, Some(sender), created_at, effects);
    }
    Ok(outcome)
}

/// A block is committed in both members' cells, one of which is a direct conversation's home.
fn check_sender(
    state: &CellState,
    conversation: ConversationKey,
    sender: AccountKey,
) -> Result<(), Error> {
    let Some(peer) = conversation.find_peer(sender) else {
        let group = state.messaging.conversations.get_group(conversation);
        let member = group.and_then(|group| group.get_member(sender));
        return member.map(drop).ok_or_else(create_not_found_error);
    };
    let (local, other) = if sender.cell == state.cell { (sender, peer) } else { (peer, sender) };
    if state.publishing.is_blocked_between(local.index, other) {
        return Err(ErrorCode::Blocked.into());
    }
    Ok(())
}

fn open_direct(
    state: &mut CellState,
    command: &OpenDirect,
    effects: &mut Effects,
) -> Result<(), Error> {
    let caller = AccountKey { cell: state.cell, index: command.index };
    let conversation = ConversationKey::from_pair(caller, command.peer);
    if state.messaging.inboxes.get_row(caller, conversation).is_none() {
        check_sender(state, conversation, caller)?;
        deliver_topic(state, Topic::Records(conversation), 0, None, command.now, effects);
    }
    Ok(())
}

fn merge_view(state: &mut CellState, command: MergeView, effects: &mut Effects) {
    let MergeView { index, conversation, view: View { progress, spans }, is_sender, now } = command;
    let sender = is_sender.then_some(AccountKey { cell: state.cell, index });
    let update = Update { conversation, progress, deleted_sequence: None, sender, now };
    apply_notice(state, Notice { update, recipients: smallvec![(index, spans)] }, effects);
}

pub(crate) fn import_batch(state: &mut CellState, batch: &ImportBatch) -> Result<(), Error> {
    for account in &batch.accounts {
        let owner = AccountKey { cell: state.cell, index: account.index };
        state.messaging.inboxes.import_rows(owner, &account.inbox);
    }
    for imported in &batch.conversations {
        check_member_count(imported.members.len())?;
        let records = imported.messages.iter().map(|(sender, text)| Record {
            sender: *sender,
            idempotency_key: None,
            created_at: batch.created_at,
            body: encode_text(text),
        });
        state.streams.import_records(imported.key.into(), imported.first_sequence, records)?;
        if let ConversationKey::Group { creator, .. } = imported.key {
            let create_group = || Shared::new(Group::new(creator, &imported.members, ""));
            state.messaging.conversations.groups.get_or_insert_with(imported.key, create_group);
        }
    }
    Ok(())
}
