//! Estimates the time for which a user's command occupies each replica of its cell.
//!
//! Only the sizes that users control count: the inboxes that a command updates, and the rows that it
//! visits or moves.

use std::time::Duration;

use zimra_protocol::{AccountKey, ConversationKey};

use crate::messaging::{self, CreateUnconfirmedGroup, MAX_INLINE_ROW_COUNT};
use crate::publishing::{self, FollowWithBackfill};
use crate::streams::{Append, StreamKey};
use crate::{CellState, Command, file_effects};

/// To change one row of an inbox.
const ROW_UPDATE_TIME: Duration = Duration::from_micros(1);
/// For each row of an inbox that gains another.
const ROW_MOVE_TIME: Duration = Duration::from_nanos(4);
/// For each source of a feed that a follow or block searches.
const SOURCE_VISIT_TIME: Duration = Duration::from_nanos(20);

impl Command {
    /// Returns the time to apply the command to `state`, beyond that of a direct message.
    pub fn estimate_apply_time(&self, state: &CellState) -> Duration {
        match self {
            Self::Messaging(command) => estimate_messaging(state, command),
            Self::Publishing(publishing::Command::FollowWithBackfill(FollowWithBackfill(
                it,
                _,
            ))) => estimate_relation(state, it.follower_index),
            Self::Publishing(publishing::Command::SetBlocked(it)) => {
                estimate_relation(state, it.blocker_index)
            }
            Self::Files(file_effects::Command::DeleteWithFiles(it)) => {
                it.command.decode().map_or(Duration::ZERO, |it| it.estimate_apply_time(state))
            }
            _ => Duration::ZERO,
        }
    }
}

fn estimate_messaging(state: &CellState, command: &messaging::Command) -> Duration {
    use messaging::Command as Messaging;
    let conversations = &state.messaging.conversations;
    let find_group = |append: &Append| match append.stream {
        StreamKey::Conversation(group @ ConversationKey::Group { .. }) => Some(group),
        _ => None,
    };
    // A change, annotation or deletion also reaches former members.
    let count_participants = |it| conversations.count_local_participants(it);
    let update_count = match command {
        Messaging::AppendMessage(it) => find_group(&it.0)
            .map_or(0, |group| conversations.count_members(group, Some(state.cell))),
        Messaging::AppendAnnotation(it) => find_group(&it.append).map_or(0, count_participants),
        Messaging::EraseMessage(it) => count_participants(it.conversation),
        Messaging::EraseAnnotation(it) => count_participants(it.erase.conversation),
        Messaging::EraseWithEdits(it) => {
            count_participants(it.erase.conversation) * (1 + it.edits.sequences.len() as u32)
        }
        Messaging::ChangeGroup(it) => count_participants(it.conversation),
        Messaging::SetPositions(it) => 2 * it.items.len() as u32,
        Messaging::CreateGroup(it)
        | Messaging::CreateUnconfirmedGroup(CreateUnconfirmedGroup(it, _)) => {
            return estimate_insertions(state, it.index, &it.members);
        }
        Messaging::OpenDirect(it) => return estimate_insertions(state, it.index, &[it.peer]),
        _ => 0,
    };
    ROW_UPDATE_TIME * update_count
}

/// Returns the time to add a row to the inboxes of the account `index` and of the local ones among `others`.
fn estimate_insertions(state: &CellState, index: u32, others: &[AccountKey]) -> Duration {
    let owners = others.iter().copied().chain([AccountKey { cell: state.cell, index }]);
    let owners = owners.filter(|it| it.cell == state.cell);
    owners
        .map(|it| 2 * ROW_UPDATE_TIME + ROW_MOVE_TIME * state.messaging.inboxes.count_rows(it))
        .sum()
}

/// Returns the time of a follow or block by the account `index`.
fn estimate_relation(state: &CellState, index: u32) -> Duration {
    let row_count = state.messaging.inboxes.count_rows(AccountKey { cell: state.cell, index });
    ROW_UPDATE_TIME * row_count.min(MAX_INLINE_ROW_COUNT as u32)
        + SOURCE_VISIT_TIME * state.publishing.feeds.get_feed(index).count_sources()
}
