//! The input and output of the state machine: one variant for each module.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedConversation};
use zimra_protocol::{ConversationKey, Error, Timestamp, codec};

use crate::{
    AdvanceClock, KeyedWrite, RecordedWrite, SetRules, TypedRequest, accounts, engagement, media,
    messaging, outbox, publishing, push, recovery, streams,
};

/// An entry of a cell's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the modules describe their commands")]
pub enum Command {
    Accounts(accounts::Command),
    Messaging(messaging::Command),
    Publishing(publishing::Command),
    Streams(streams::Command),
    Outbox(outbox::Command),
    ImportV1(ImportBatchV1),
    /// The first command after a forced recovery.
    SkipLostNumbers,
    Keyed(KeyedWrite),
    AdvanceClock(AdvanceClock),
    Import(ImportBatch),
    SetRules(SetRules),
    Recorded(RecordedWrite),
    Recovery(recovery::Command),
    /// Lets a [`RecordedWrite`] store the success of a write whose effect the cell already has.
    NoOperation,
    Media(media::Command),
    Push(push::Command),
    Engagement(engagement::Command),
    Moderation(crate::moderation::Command),
    Exclusive(crate::ExclusiveWrite),
    Files(crate::file_effects::Command),
}

impl Command {
    /// Returns an error unless `encoding` decodes, and so does the command that it wraps.
    pub fn validate_encoding(encoding: &[u8]) -> Result<(), codec::DecodeError> {
        match codec::decode(encoding)? {
            Self::Keyed(KeyedWrite { command, .. })
            | Self::Recorded(RecordedWrite { command, .. }) => command.decode().map(drop),
            Self::Exclusive(exclusive) => exclusive.write.command.decode().map(drop),
            _ => Ok(()),
        }
    }
}

/// An [`ImportBatch`] as versions up to 0.3.0 logged it. Only replay uses it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportBatchV1(Timestamp, Vec<ImportedAccount>, Vec<ImportedConversation>);

impl From<ImportBatchV1> for ImportBatch {
    fn from(ImportBatchV1(created_at, accounts, conversations): ImportBatchV1) -> Self {
        Self { created_at, accounts, conversations, ..Self::default() }
    }
}

/// What a command of a send accesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SendTarget {
    /// The conversation of an `AppendMessage`.
    Conversation(ConversationKey),
    /// The account index of a `MergePage` or `MergeSend`.
    Inbox(u32),
}

impl SendTarget {
    /// Decodes only the first field of an encoded [`Command`], which follows its variant indexes.
    pub(crate) fn from_command(mut encoding: &[u8]) -> Option<Self> {
        match encoding.split_off(..2)? {
            [1, 0] => match codec::decode_next(&mut encoding).ok()? {
                streams::StreamKey::Conversation(key) => Some(Self::Conversation(key)),
                _ => None,
            },
            [1, 13 | 25] => codec::decode_next(&mut encoding).ok().map(Self::Inbox),
            _ => None,
        }
    }
}

/// The result of a [`Command`], for its proposer.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the modules describe their outcomes")]
pub enum Outcome {
    Accounts(accounts::Outcome),
    Messaging(messaging::Outcome),
    Publishing(publishing::Outcome),
    Streams(streams::Outcome),
    Outbox(outbox::Outcome),
    Imported,
    Skipped,
    ClockAdvanced,
    RulesSet,
    Recovery(recovery::Outcome),
    Media(media::Outcome),
    Push(push::Outcome),
    Engagement(engagement::Outcome),
    Moderation(crate::moderation::Outcome),
    Files(crate::file_effects::Outcome),
    /// An earlier copy of the request was applied.
    Repeated,
    /// Nothing was applied, because the archive may hold the result of an earlier copy.
    NeedsArchiveCheck(Box<streams::ResultQuery>),
    /// The command violates a rule of its module.
    Refused(Error),
}

/// A committed change on which the holder acts, for example by waking an event stream.
#[derive(Debug)]
#[expect(missing_docs, reason = "the modules describe their effects")]
pub enum Effect {
    Accounts(accounts::Effect),
    Messaging(messaging::Effect),
    Publishing(publishing::Effect),
    Push(push::Effect),
    /// The outbox has new entries of this class.
    Outbox(outbox::DeliveryClass),
}

/// The effects of one command, in order.
pub type Effects = SmallVec<[Effect; 2]>;

/// Everything that applying one command returns.
#[derive(Debug)]
pub struct Applied {
    /// The result for the proposer.
    pub outcome: Outcome,
    /// The changes for the holder to act on.
    pub effects: Effects,
}

impl From<ImportBatch> for Command {
    fn from(batch: ImportBatch) -> Self {
        Self::Import(batch)
    }
}

impl TypedRequest<Command, Outcome> for ImportBatch {
    type Output = ();

    fn extract_output(outcome: Outcome) -> Option<()> {
        matches!(outcome, Outcome::Imported).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::{AccountKey, CellId};

    use super::*;

    #[test]
    fn send_target_matches_the_encoding_of_its_commands() {
        let sender = AccountKey { cell: CellId(1), index: 2 };
        let conversation = ConversationKey::Direct(sender, AccountKey { index: 3, ..sender });
        let body = messaging::encode_text("text");
        let record =
            streams::Record { sender, idempotency_key: None, created_at: Timestamp(0), body };
        let append = streams::Append { stream: conversation.into(), record, checked_sequence: 0 };
        let view =
            messaging::get_view(&crate::CellState::from_cell(sender.cell), conversation, sender)
                .unwrap();
        let merge = messaging::MergeView {
            index: 2,
            conversation,
            view,
            is_sender: true,
            now: Timestamp(0),
        };
        let preview = messaging::Preview::new(merge.view.progress, None, Some(&append.record));
        let send = messaging::MergeSend { merge: merge.clone(), preview };
        let merge = messaging::MergePage { merge, excluded_sequences: Vec::new() };
        let commands = [
            messaging::AppendMessage(append).into(),
            merge.into(),
            send.into(),
            ImportBatch::default().into(),
        ];
        let targets = commands.map(|it: Command| SendTarget::from_command(&codec::encode(&it)));
        assert_eq!(
            targets,
            [
                Some(SendTarget::Conversation(conversation)),
                Some(SendTarget::Inbox(2)),
                Some(SendTarget::Inbox(2)),
                None
            ]
        );
    }
}
