//! Carries a conversation's changes to its members' inboxes: within the same command for members in
//! this cell, and through the outbox for the others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use zimra_protocol::{AccountKey, CellId, ConversationKey, Timestamp};

use super::Messaging;
use super::commands::MergeView;
use super::content::is_live_message;
use super::conversations::Conversations;
use super::deletions::{Deletion, DeletionId, DeletionNoticeV2, was_shown_from_absence};
use super::inbox::{Inboxes, Update};
use super::own_messages::merge_own_messages;
use super::peer_names::handle_row_changes;
use super::pending::PendingRecords;
use super::positions::PositionKind;
use super::previews::Preview;
use super::request_changes::UnacceptedRow;
use super::succession::handle_member_joined;
use super::view::{Progress, Span, Spans, View, exclude_gaps};
use super::withheld::{check_new_records, find_checked_sequence};
use crate::outbox::{self, DeliveryClass};
use crate::push::RowSnapshot;
use crate::streams::Record;
use crate::{CellClock, CellState, Effects, Rules};

/// A change that other cells must learn. Its outbox version is a sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// New records, for the current members. Version 0 announces the conversation itself.
    Records(ConversationKey),
    /// The records up to the departure of a former member, after a forced recovery of its cell, or as
    /// versions up to 0.3.0 published them. Also all records of a local account that has just been confirmed.
    Departure(ConversationKey, AccountKey),
    /// A deletion as versions up to 0.2.0 published it, with the message's sequence number.
    DeletionV1(ConversationKey, u64),
    /// A deletion as version 0.3.0 published it, with the conversation's deletion count.
    DeletionV2(ConversationKey, u64),
    /// A deletion, for all who could read the message.
    Deletion(DeletionId, ConversationKey),
    /// The change to a group, edit or reaction with this sequence number, for all who can read its record.
    GroupChange(ConversationKey, u64),
    /// The names of the account with this index, for one cell or for those of all its peers.
    Names(u32, Option<CellId>),
    /// A message, for its sender in another cell, who has thereby read the conversation. A notice of
    /// `Records` names only its last record's sender, so the holder adds this for the others.
    OwnMessage(ConversationKey, AccountKey),
    /// The names of the account with this index, which may have changed, for a peer that it has gained.
    NewPeer(u32, AccountKey),
    /// All records, for the current members in one cell, after a forced recovery of that cell.
    Reconciliation(ConversationKey, CellId),
    /// Whether the account with this index is suspended, for one cell or for those of all its groups.
    Suspension(u32, Option<CellId>),
    /// A position of the account with this index, for the other member of a direct conversation.
    Position(u32, AccountKey, PositionKind),
    /// Who has added this member to the group, for its cell.
    Adder(ConversationKey, AccountKey),
}

impl Topic {
    /// Returns the conversation that changed.
    pub fn get_conversation(self) -> Option<ConversationKey> {
        match self {
            Self::Records(key)
            | Self::Departure(key, _)
            | Self::Reconciliation(key, _)
            | Self::OwnMessage(key, _)
            | Self::DeletionV1(key, _)
            | Self::DeletionV2(key, _)
            | Self::Deletion(_, key)
            | Self::GroupChange(key, _) => Some(key),
            Self::Names(..)
            | Self::NewPeer(..)
            | Self::Suspension(..)
            | Self::Position(..)
            | Self::Adder(..) => None,
        }
    }

    /// Returns the [`Self::OwnMessage`] of the record `sequence` of a [`Self::Records`], if its sender
    /// lives in another cell than that of `state`.
    pub fn find_own_message(self, state: &CellState, sequence: u64) -> Option<Self> {
        let Self::Records(conversation) = self else { return None };
        let record = state.streams.get_tail_record(conversation.into(), sequence);
        let find_indexed = || *state.messaging.unsettled_records.get(&(conversation, sequence))?;
        let sender = record.filter(is_message).map(|it| it.sender).or_else(find_indexed)?;
        (sender.cell != state.cell).then_some(Self::OwnMessage(conversation, sender))
    }

    fn is_deletion(self) -> bool {
        matches!(self, Self::DeletionV1(..) | Self::DeletionV2(..) | Self::Deletion(..))
    }

    pub(crate) fn get_delivery_class(self) -> DeliveryClass {
        match self {
            Self::Names(_, None) | Self::Position(..) => DeliveryClass::Bulk,
            _ => DeliveryClass::Interactive,
        }
    }

    fn visit_recipients(
        self,
        state: &CellState,
        sequence: u64,
        destination: Option<CellId>,
        mut visit: impl FnMut((AccountKey, &[Span])),
    ) {
        let conversations = &state.messaging.conversations;
        if let Self::Records(group) | Self::Deletion(_, group) | Self::GroupChange(group, _) = self
            && !conversations.unconfirmed_members.is_empty()
        {
            // The notices for their cells are held, so these only make the outbox keep the topic.
            let members = conversations.list_unconfirmed_members(group, destination);
            members.filter(|it| it.0.cell != group.get_home_cell()).for_each(&mut visit);
        }
        match self {
            Self::Records(conversation) => {
                conversations.list_members(conversation, destination).for_each(visit)
            }
            Self::Reconciliation(conversation, cell) => {
                conversations.list_members(conversation, Some(cell)).for_each(visit)
            }
            Self::Departure(conversation, account) | Self::OwnMessage(conversation, account) => {
                if let Some(spans) = conversations.get_spans(conversation, account) {
                    visit((account, spans));
                }
            }
            Self::DeletionV1(conversation, _)
            | Self::DeletionV2(conversation, _)
            | Self::Deletion(_, conversation)
            | Self::GroupChange(conversation, _) => conversations
                .list_participants(conversation, destination)
                .filter(|(_, spans)| {
                    spans.iter().any(|span| span.contains_record(sequence))
                        || self.is_deletion()
                            && was_shown_from_absence(state, (conversation, sequence), spans)
                })
                .for_each(visit),
            Self::Names(..)
            | Self::NewPeer(..)
            | Self::Suspension(..)
            | Self::Position(..)
            | Self::Adder(..) => {}
        }
    }

    fn build_update(self, conversations: &Conversations, sequence: u64, now: Timestamp) -> Update {
        let conversation = self.get_conversation().expect("the topic is about a conversation");
        let deletion_count = conversations.get_deletion_count(conversation);
        Update {
            conversation,
            progress: Progress { last_sequence: sequence, deletion_count },
            deleted_sequence: self.is_deletion().then_some(sequence),
            sender: None,
            now,
        }
    }
}

/// Returns whether `record` is a message, deleted or not.
fn is_message(record: &Record<impl AsRef<[u8]>>) -> bool {
    (record.get_payload().is_none() && !record.is_auxiliary()) || is_live_message(record)
}

/// An update for the inboxes of one cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notice {
    pub(super) update: Update,
    /// The index and spans of each account.
    pub(super) recipients: SmallVec<[(u32, Spans); 1]>,
}

impl Notice {
    /// Returns the conversation that changed.
    pub fn get_conversation(&self) -> ConversationKey {
        self.update.conversation
    }

    pub(crate) fn count_recipients(&self) -> usize {
        self.recipients.len()
    }

    /// Returns the index of one recipient.
    pub fn get_first_recipient(&self) -> Option<u32> {
        self.recipients.first().map(|(index, _)| *index)
    }

    /// Returns a notice of new records that also stores `preview`.
    pub fn add_preview(self, preview: Preview) -> outbox::Notice {
        let kind = NoticeKind::Records;
        outbox::Notice::Conversation(ConversationNotice { notice: self, kind, preview })
    }
}

/// What one cell commits about a [`Topic`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConversationNotice {
    pub(crate) notice: Notice,
    kind: NoticeKind,
    preview: Preview,
}

impl outbox::Notice {
    /// Returns the parts of a notice that only announces new records.
    pub(super) fn split_records(
        &self,
    ) -> Option<(&Notice, Option<&Preview>, Option<&PendingRecords>)> {
        match self {
            Self::Conversation(ConversationNotice {
                notice,
                kind: NoticeKind::Records,
                preview,
            }) => Some((notice, Some(preview), None)),
            Self::Records(notice) => Some((notice, None, None)),
            Self::Overtaking(it) => match &it.content {
                Some((NoticeKind::Records, preview)) => {
                    Some((&it.notice, Some(preview), Some(&it.pending)))
                }
                None => Some((&it.notice, None, Some(&it.pending))),
                Some(_) => None,
            },
            _ => None,
        }
    }

    /// If the notice only announces new messages, lists the indexes of its recipients but their sender.
    pub fn list_message_readers(&self) -> Option<impl Iterator<Item = u32>> {
        let (Notice { update, recipients }, ..) = self.split_records()?;
        let indexes = recipients.iter().map(|(index, _)| *index);
        let readers = indexes.filter(|&index| update.sender.is_none_or(|it| it.index != index));
        (update.progress.last_sequence > 0).then_some(readers)
    }
}

impl ConversationNotice {
    /// Returns the conversation, and its end at the time of sending.
    pub fn get_preview(&self) -> (ConversationKey, &Preview) {
        (self.notice.update.conversation, &self.preview)
    }
}

/// A notice that may arrive before those of earlier records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OvertakingNotice {
    pending: PendingRecords,
    pub(crate) notice: Notice,
    /// The other fields of a [`ConversationNotice`].
    content: Option<(NoticeKind, Preview)>,
}

impl OvertakingNotice {
    /// Returns `None` unless `notice` has a [`NoticeKind`] or pending records.
    pub(super) fn from_notice(notice: outbox::Notice) -> Option<Self> {
        match notice {
            outbox::Notice::Overtaking(notice) => Some(*notice),
            outbox::Notice::Conversation(ConversationNotice { notice, kind, preview }) => {
                Some(Self {
                    pending: PendingRecords::default(),
                    notice,
                    content: Some((kind, preview)),
                })
            }
            _ => None,
        }
    }

    /// Replaces the notice of new records, if that is what this has, with the result of `complete`.
    pub fn complete_records(
        self,
        complete: impl FnOnce(Notice) -> outbox::Notice,
    ) -> outbox::Notice {
        match self.content {
            None => add_pending_records(complete(self.notice), self.pending),
            Some(_) => outbox::Notice::Overtaking(Box::new(self)),
        }
    }
}

fn add_pending_records(notice: outbox::Notice, pending: PendingRecords) -> outbox::Notice {
    let (notice, content) = match notice {
        notice if pending.is_empty() => return notice,
        outbox::Notice::Records(notice) => (notice, None),
        outbox::Notice::Conversation(it) => (it.notice, Some((it.kind, it.preview))),
        notice => return notice,
    };
    outbox::Notice::Overtaking(Box::new(OvertakingNotice { pending, notice, content }))
}

impl DeletionNoticeV2 {
    pub(crate) fn get_notice(&self) -> &Notice {
        &self.notice
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum NoticeKind {
    Records,
    GroupChange,
    Deletion(Deletion),
    /// Records whose own notices the cell may have lost.
    Reconciliation,
}

/// Updates the local inboxes up to `sequence`, and publishes `topic` if it has other recipients.
pub(super) fn deliver_topic(
    state: &mut CellState,
    topic: Topic,
    sequence: u64,
    sender: Option<AccountKey>,
    now: Timestamp,
    effects: &mut Effects,
) {
    let conversations = &state.messaging.conversations;
    let update = Update { sender, ..topic.build_update(conversations, sequence, now) };
    let excluded_sequence = matches!(topic, Topic::GroupChange(..)).then_some(sequence);
    let (mut recipients, mut has_remote_recipient) = (SmallVec::new(), false);
    topic.visit_recipients(state, sequence, None, |(account, spans)| {
        if account.cell != state.cell {
            has_remote_recipient = true;
        } else {
            let spans = exclude_gaps(spans, state, update.conversation);
            recipients.push((account.index, spans));
        }
    });
    apply_notice(state, &Notice { update, recipients }, excluded_sequence.as_slice(), effects);
    if has_remote_recipient {
        state.outbox.publish_topic(outbox::Topic::Messaging(topic), sequence);
        let is_indexed =
            excluded_sequence.is_some() || sender.is_some_and(|it| it.cell != state.cell);
        if is_indexed && state.clock.get_rules() >= Rules::V0_5 {
            state.messaging.unsettled_records.insert((update.conversation, sequence), sender);
        }
    }
}

/// Returns the notice of a conversation's `topic` up to `sequence` for each other cell that has a recipient,
/// or only for `destination`. Those of [`Topic::Records`] lack `preview`, which the caller
/// sends once for all of them.
pub fn build_notices(
    state: &CellState,
    topic: Topic,
    sequence: u64,
    destination: Option<CellId>,
    preview: Preview,
) -> impl Iterator<Item = (CellId, outbox::Notice)> {
    let conversations = &state.messaging.conversations;
    let mut update = topic.build_update(conversations, sequence, CellClock::UNUSED_WALL_TIME);
    // The sender's cell commits no view if the send's outcome is unknown.
    let record = match preview.get_record() {
        Some((progress, record)) if progress.last_sequence == sequence => Some(record),
        _ => state.streams.get_tail_record(update.conversation.into(), sequence),
    };
    update.sender = match topic {
        Topic::OwnMessage(_, sender) => Some(sender),
        Topic::Records(_) => record.filter(is_message).map(|record| record.sender),
        _ => record.filter(is_live_message).map(|record| record.sender),
    };
    let mut notices = BTreeMap::new();
    topic.visit_recipients(state, sequence, destination, |(account, spans)| {
        if account.cell != state.cell {
            let create_notice = || Notice { update, recipients: SmallVec::new() };
            let notice = notices.entry(account.cell).or_insert_with(create_notice);
            notice
                .recipients
                .push((account.index, exclude_gaps(spans, state, update.conversation)));
        }
    });
    // The notice itself tells of its last record, if that is a change or has a known sender.
    let is_known = matches!(topic, Topic::GroupChange(..)) || update.sender.is_some();
    let last_passed = sequence.saturating_sub(is_known.into());
    let unsettled = PendingRecords::from_queue(state, update.conversation, last_passed);
    notices.into_iter().map(move |(cell, mut notice)| {
        notice.update.sender.take_if(|sender| sender.cell != cell);
        let mut pending = unsettled.select_for_cell(state, update.conversation, cell, last_passed);
        pending.own_sequences.retain(|&(sender, own_sequence)| {
            (Some(sender), own_sequence) != (notice.update.sender, sequence)
                && !matches!(topic, Topic::OwnMessage(_, recipient) if recipient != sender)
        });
        let kind = match topic {
            Topic::DeletionV2(_, number) => {
                let notice = DeletionNoticeV2 { notice, number, first_pending_number: 0 };
                return (cell, outbox::Notice::DeletionV2(Box::new(notice)));
            }
            Topic::Records(_) | Topic::OwnMessage(..) => {
                return (cell, add_pending_records(outbox::Notice::Records(notice), pending));
            }
            Topic::GroupChange(..) => NoticeKind::GroupChange,
            Topic::Deletion(id, _) => NoticeKind::Deletion(Deletion::new(state, id, cell)),
            Topic::Departure(..) | Topic::Reconciliation(..) => NoticeKind::Reconciliation,
            _ => NoticeKind::Records,
        };
        let preview = preview.restrict_to_spans(notice.recipients.iter().flat_map(|it| &it.1));
        let notice = outbox::Notice::Conversation(ConversationNotice { notice, kind, preview });
        (cell, add_pending_records(notice, pending))
    })
}

pub(crate) fn prefetch_notices<'a>(
    state: &CellState,
    notices: impl Iterator<Item = &'a Notice> + Clone,
) {
    state.messaging.previews.prefetch_previews(notices.clone().map(Notice::get_conversation));
    let recipients = notices.flat_map(|notice| &notice.recipients);
    Inboxes::prefetch_updates(recipients.map(|(index, _)| (&state.messaging.inboxes, *index)));
}

pub(crate) fn apply_overtaking(
    state: &mut CellState,
    OvertakingNotice { pending, notice, content }: OvertakingNotice,
    effects: &mut Effects,
) {
    let (update, recipients) = (notice.update, notice.recipients.clone());
    // A row already knows every record that it has passed.
    let known_sequences = Vec::from_iter(recipients.iter().map(|&(index, _)| {
        let owner = AccountKey { cell: state.cell, index };
        state
            .messaging
            .inboxes
            .get_row(owner, update.conversation)
            .map_or(0, |row| row.progress.last_sequence)
    }));
    match content {
        Some((kind, preview)) => {
            apply_conversation_notice(state, ConversationNotice { notice, kind, preview }, effects);
        }
        None => apply_notice(state, &notice, &[], effects),
    }
    for ((index, spans), known_sequence) in recipients.into_iter().zip(known_sequences) {
        let (owner, conversation) = (AccountKey { cell: state.cell, index }, update.conversation);
        state.messaging.inboxes.exclude_changes(owner, conversation, &pending, known_sequence);
        let view = View { progress: update.progress, spans };
        let merge = MergeView { index, conversation, view, is_sender: false, now: update.now };
        let own_sequences = Vec::from_iter(pending.list_own_sequences(owner));
        merge_own_messages(state, merge, &own_sequences, effects);
    }
}

pub(crate) fn apply_conversation_notice(
    state: &mut CellState,
    ConversationNotice { notice, kind, preview }: ConversationNotice,
    effects: &mut Effects,
) {
    let Update { conversation, progress, .. } = notice.update;
    let excluded_sequence = match kind {
        NoticeKind::Records | NoticeKind::Reconciliation => None,
        NoticeKind::GroupChange => Some(progress.last_sequence),
        NoticeKind::Deletion(it) if it.record_if_new(state, conversation.get_home_cell()) => None,
        NoticeKind::Deletion(_) => return,
    };
    store_preview(state, conversation, preview, notice.recipients.iter().map(|it| it.0));
    apply_notice(state, &notice, excluded_sequence.as_slice(), effects);
    if let NoticeKind::Reconciliation = kind {
        for (index, _) in notice.recipients {
            super::lost_accounts::record_conversation(state, index, conversation);
            state
                .messaging
                .inboxes
                .reset_count(AccountKey { cell: state.cell, index }, conversation);
        }
    }
}

/// Stores the `preview` that is about to reach the inboxes with `indexes`.
pub(super) fn store_preview(
    state: &mut CellState,
    conversation: ConversationKey,
    mut preview: Preview,
    indexes: impl Iterator<Item = u32>,
) {
    let (account_count, rules) = (state.accounts.get_account_count(), state.clock.get_rules());
    if rules >= Rules::V0_5 {
        preview = preview.restrict_to_rows(indexes.filter_map(|index| {
            state.messaging.inboxes.get_row(AccountKey { cell: state.cell, index }, conversation)
        }));
    }
    state.messaging.previews.merge_preview(conversation, preview, account_count, rules);
}

pub(crate) fn apply_notice(
    state: &mut CellState,
    Notice { update, recipients }: &Notice,
    excluded_sequences: &[u64],
    effects: &mut Effects,
) {
    for &(index, ref spans) in recipients {
        let account = AccountKey { cell: state.cell, index };
        if let Some(recipient) = state.accounts.get(index) {
            let snapshot = RowSnapshot::from_state(state, account, update.conversation);
            let checked_sequence = find_checked_sequence(state, account, update.conversation);
            let sender = update.sender.filter(|&it| it == account);
            let unaccepted =
                sender.and_then(|it| UnacceptedRow::from_state(state, it, update.conversation));
            let Messaging { inboxes, peer_names, .. } = &mut state.messaging;
            let changes = inboxes.merge_update(
                account,
                spans,
                update,
                excluded_sequences,
                state.clock,
                effects,
            );
            if changes.has_joined && recipient.is_deleted() {
                let key = (account.index, update.conversation);
                state.erasures.restart_erasure(key, state.clock.get_rules(), effects);
            }
            let has_joined = changes.has_joined;
            handle_row_changes(
                account,
                changes,
                peer_names,
                &mut state.outbox,
                &state.publishing,
                state.clock.get_rules(),
            );
            if has_joined {
                handle_member_joined(state, index, update.conversation);
            }
            if let Some(sequence) = checked_sequence {
                check_new_records(state, account, update.conversation, sequence);
            }
            if let Some(snapshot) = snapshot {
                snapshot.report_unread_message(state, effects);
            }
            if let Some(row) = unaccepted {
                row.log_acceptance(state, effects);
            }
        }
    }
}

pub(super) fn merge_view(
    state: &mut CellState,
    command: MergeView,
    excluded_sequences: &[u64],
    effects: &mut Effects,
) {
    let MergeView { index, conversation, view: View { progress, spans }, is_sender, now } = command;
    #[cfg(feature = "defects")]
    if is_sender && crate::defects::is_enabled(crate::defects::Defect::DropSenderView) {
        return;
    }
    let sender = is_sender.then_some(AccountKey { cell: state.cell, index });
    let update = Update { conversation, progress, deleted_sequence: None, sender, now };
    if let Some(sender) = sender.filter(|_| state.clock.get_rules() >= Rules::V0_7) {
        let inboxes = &mut state.messaging.inboxes;
        inboxes.require_detached_recount(sender, conversation, progress.last_sequence);
    }
    let notice = Notice { update, recipients: smallvec![(index, spans)] };
    apply_notice(state, &notice, excluded_sequences, effects);
}
