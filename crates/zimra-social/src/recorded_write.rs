//! [`RecordedWrite`]: gives every copy of a request the result of the first, at any age.

use serde::{Deserialize, Serialize};
use zimra_protocol::codec::Encoded;
use zimra_protocol::{Error, ErrorCode};

use crate::streams::{Append, AppendOutcome, ResultKind, ResultLookup, ResultQuery, WriteResult};
use crate::{
    CellState, Command, Effects, Outcome, Rules, TypedRequest, accounts, file_effects, media,
    messaging, publishing,
};

/// The command of a request that has an idempotency key, with the name of its result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordedWrite {
    pub(crate) query: ResultQuery,
    pub(crate) command: Encoded<Command>,
}

impl RecordedWrite {
    /// Wraps `command`.
    pub fn new(query: ResultQuery, command: &Command) -> Self {
        Self { query, command: Encoded::new(command) }
    }

    pub(crate) fn apply_command(
        self,
        state: &mut CellState,
        effects: &mut Effects,
    ) -> Result<Outcome, Error> {
        let command = state.unwrap_command(&self.command)?;
        apply_once(state, self.query, command, effects)
    }
}

impl From<RecordedWrite> for Command {
    fn from(write: RecordedWrite) -> Self {
        Self::Recorded(write)
    }
}

/// Applies an entry of the log. An append has the key and content of its request, so its proposer
/// wraps it only to pass on a search of the archive.
#[inline]
pub(crate) fn apply_entry(
    state: &mut CellState,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    let append = find_append(&command).filter(|_| state.clock.get_rules() >= Rules::V0_5);
    match append.and_then(|it| state.streams.build_refusal_query(it.stream, &it.record)) {
        Some(query) => apply_once(state, query, command, effects),
        None => state.dispatch_command(command, effects),
    }
}

/// A command that passes its [`Append`] to `Streams::append_record`.
pub trait AppendCommand: TypedRequest<Command, Outcome, Output = AppendOutcome> {}

/// A link is never refused, so no refusal is looked up for it.
impl AppendCommand for publishing::AppendReplyLink {}
/// Nor is a marker.
impl AppendCommand for file_effects::AttachFile {}

/// Implements [`AppendCommand`] only together with the lookup of the command's earlier refusals.
macro_rules! define_append_commands {
    ($($variant:ident($module:ident::$command:ident.$field:tt),)*) => {
        $(impl AppendCommand for $module::$command {})*

        fn find_append(command: &Command) -> Option<&Append> {
            match command {
                $(Command::$variant($module::Command::$command(it)) => Some(&it.$field),)*
                _ => None,
            }
        }
    };
}

define_append_commands! {
    Messaging(messaging::AppendMessage.0),
    Messaging(messaging::RefuseMessage.0),
    Messaging(messaging::AppendAnnotation.append),
    Accounts(accounts::RefuseAppend.0),
    Publishing(publishing::CreatePost.append),
    Media(media::CreateUpload.append),
    Files(file_effects::RefuseAttachments.0),
}

fn apply_once(
    state: &mut CellState,
    query: ResultQuery,
    command: Command,
    effects: &mut Effects,
) -> Result<Outcome, Error> {
    let ResultLookup::Complete(earlier) = state.streams.find_result(&query, state.clock)? else {
        return Ok(Outcome::NeedsArchiveCheck(Box::new(query)));
    };
    if let Command::Accounts(accounts::Command::OpenSession(command)) = &command {
        let number = accounts::open_session_once(state, command, &query, earlier, effects)
            .map_err(Error::into_final)?;
        return Ok(Outcome::Accounts(accounts::Outcome::OpenSession(number)));
    }
    if let Command::Accounts(accounts::Command::PinHashInputs(accounts::PinHashInputs(inputs))) =
        command
    {
        let inputs = if let Some(WriteResult::HashInputs(pinned)) = earlier {
            pinned
        } else {
            state.streams.push_result(&query, &WriteResult::HashInputs(inputs));
            inputs
        };
        return Ok(Outcome::Accounts(accounts::Outcome::PinHashInputs(inputs)));
    }
    if let Some(earlier) = earlier {
        return earlier.check_refusal().map(|()| Outcome::Repeated);
    }
    if find_append(&command).is_some() {
        // `Streams::append_record` stores a refusal.
        return state.dispatch_command(command, effects);
    }
    if query.get_kind() == ResultKind::Successes {
        return state
            .dispatch_command(command, effects)
            .inspect(|_| state.streams.push_success(query));
    }
    let keeps_success = query.get_kind() == ResultKind::Refusals && !omits_success(&command);
    let has_v0_7 = state.clock.get_rules() >= Rules::V0_7;
    let is_unsafe_to_repeat = query.get_kind() == ResultKind::Changes
        || (has_v0_7 && messaging::withholds_position(state, &command));
    let outcome = state.dispatch_command(command, effects).map_err(|error| match error.code {
        // A closed session never reopens, and another one may repeat the write.
        ErrorCode::Unauthenticated if has_v0_7 => error,
        _ => state.streams.push_error(&query, error),
    })?;
    if is_unsafe_to_repeat {
        state.streams.push_result(&query, &WriteResult::Accepted);
    } else if keeps_success {
        state.streams.push_success(query);
    }
    Ok(outcome)
}

/// Returns whether a fence needs no stored success of `command`: a group and a deleted account prove
/// their own, a requirement or refusal only precedes a write, and positions can be set again with a new key.
/// Replay fixes this list for existing commands.
fn omits_success(command: &Command) -> bool {
    use messaging::Command::{
        CreateGroup, CreateUnconfirmedGroup, RefuseConversation, RequireAdmin, RequireMessage,
        SetPositions,
    };
    matches!(
        command,
        Command::Messaging(
            CreateGroup(_)
                | CreateUnconfirmedGroup(_)
                | RequireMessage(_)
                | RefuseConversation(_)
                | RequireAdmin(_)
                | SetPositions(_)
        ) | Command::Accounts(accounts::Command::DeleteAccount(_))
    )
}

#[cfg(test)]
mod tests {
    use zimra_protocol::{AccountKey, CellId, IdempotencyKey, Timestamp};

    use super::*;

    #[test]
    fn write_whose_result_belongs_to_another_cell_is_refused() {
        let (owner, key) =
            (AccountKey { cell: CellId(2), index: 0 }, IdempotencyKey::Text("key".into()));
        let query = ResultQuery::new((owner, ResultKind::Changes), owner, &key, &0, Timestamp(0));
        let write = RecordedWrite::new(query, &Command::SkipLostNumbers);
        let outcome = CellState::from_cell(CellId(1)).execute_command(write.into()).outcome;
        assert!(matches!(outcome, Outcome::Refused(it) if it.code == ErrorCode::InvalidRequest));
    }
}
