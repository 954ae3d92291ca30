//! Conversations and inboxes.
//!
//! A conversation's home cell orders its records and decides who may read them ([`Conversations`]).
//! Each member's home cell holds only numbers ([`Inboxes`]), which it learns from a [`Notice`] or,
//! if the member asks first, from a [`View`]. [`SendIntents`] name the member's own sends that
//! those numbers may still lack.

mod change_log;
mod changes;
mod commands;
mod content;
mod conversations;
mod deletions;
mod delivery;
mod groups;
mod import;
mod inbox;
mod intents;
mod row;
mod sends;
mod view;

use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode};

pub use change_log::ChangeKind;
pub use changes::{Change, OldChanges};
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
pub(crate) use import::import_batch;
pub use inbox::Inboxes;
pub use intents::{IntentId, SendIntent, SendIntents};
pub use row::{Row, RowRange};
pub(crate) use sends::prefetch_sends;
pub use view::{Progress, View, get_view};

use crate::checkpoint::checkpoint_fields;
use crate::streams::StreamKey;
use crate::{CellState, Effects};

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

pub(crate) fn apply_command(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    match command {
        Command::AppendMessage(AppendMessage(append)) => {
            sends::append_message(state, append, effects).map(Outcome::AppendMessage)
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
            sends::open_direct(state, &command, effects).map(Outcome::OpenDirect)
        }
        Command::CreateGroup(command) => {
            groups::create_group(state, &command, effects).map(Outcome::CreateGroup)
        }
        Command::ChangeGroup(command) => {
            groups::change_group(state, &command, effects).map(Outcome::ChangeGroup)
        }
        Command::MergeView(command) => {
            delivery::merge_view(state, command, effects);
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
                delivery::merge_view(state, command, effects);
            }
            Ok(Outcome::CloseIntent(()))
        }
        Command::Barrier(Barrier) => Ok(Outcome::Barrier(())),
        Command::ArchiveChanges(command) => {
            changes::archive_changes(state, command);
            Ok(Outcome::ArchiveChanges(()))
        }
    }
}
