//! Conversations and inboxes.
//!
//! A conversation's home cell orders its records and decides who may read them ([`Conversations`]).
//! Each member's home cell holds only numbers ([`Inboxes`]), which it learns from a [`Notice`] or,
//! if the member asks first, from a [`View`]. [`SendIntents`] name the own sends that those
//! numbers may lack after an upgrade. [`Previews`] and [`Names`] let that cell draw the member's list.
//!
//! Until a cell's clock runs, its log is that of a version up to 0.3.0, and replay must add no state
//! that those lacked. `has_current_rules` marks each such branch.

mod adders;
mod admissions;
mod annotations;
mod applied_numbers;
mod change_log;
mod changes;
mod commands;
mod content;
mod conversations;
mod deletions;
mod delivery;
mod edit_windows;
mod evictions;
mod groups;
mod import;
mod inbox;
mod intents;
mod invites;
mod lost_accounts;
mod own_messages;
mod own_notices;
mod peer_names;
mod pending;
mod positions;
mod previews;
mod reconciliation;
mod record_filter;
mod refusals;
mod request_changes;
mod row;
mod row_checks;
mod row_settings;
mod sends;
mod series;
mod stream_passes;
mod succession;
mod titles;
mod unread;
mod view;
mod withheld;

use zimra_protocol::{AccountKey, CellId, ConversationKey, Error, ErrorCode};

pub(crate) use adders::apply_adder_notice;
pub use adders::{AdderNotice, build_adder_notice};
pub(crate) use admissions::migrate_unconfirmed_members;
pub use admissions::{
    Admission, ConfirmAdditions, ConfirmMember, CreateUnconfirmedGroup, is_notice_held,
};
pub(crate) use annotations::list_tail_edits;
pub use annotations::{
    AppendAnnotation, EraseWithEdits, FoundEdits, Reach, find_last_edit_sequence, get_reach,
    is_edit_of, is_outdated_error,
};
pub use change_log::ChangeKind;
pub(crate) use changes::archive_full_logs;
pub use changes::{Change, OldChanges};
pub use commands::{
    AppendMessage, ArchiveChanges, Barrier, ChangeGroup, CloseIntent, Command, CreateGroup,
    DeferRecounts, DetachReadPosition, EraseMessage, EraseMessageV1, GroupChange, MarkRead,
    MergeNames, MergePage, MergeSend, MergeView, OpenDirect, OpenIntent, Outcome, PromoteMember,
    Recount, RefuseMessage, RequireMessage, ResolveIntent, SetPreview, StorePass, StorePassV2,
    StorePreviews,
};
pub(crate) use content::remove_read_sequence;
pub use content::{
    Content, MessagePart, decode_annotation, decode_content, encode_content, encode_message,
    encode_text, is_erasable, is_live_message,
};
pub use conversations::Conversations;
pub(crate) use deletions::apply_deletion_v2;
pub use deletions::{DeletionId, DeletionNoticeV2, EraseAnnotation, require_message};
pub use delivery::{ConversationNotice, Notice, OvertakingNotice, Topic, build_notices};
pub(crate) use delivery::{
    apply_conversation_notice, apply_notice, apply_overtaking, prefetch_notices,
};
pub use edit_windows::EditWindows;
pub use groups::{check_member_count, locate_group};
pub(crate) use import::import_batch;
pub use inbox::Inboxes;
pub use intents::{IntentId, SendIntent, SendIntents};
pub use invites::{create_invite_error, find_invite};
pub(crate) use lost_accounts::{erase_lost_account, is_lost};
pub use own_messages::MergeOwnMessages;
pub use own_notices::{build_sender_preview, is_notice_merged};
pub use peer_names::{
    Names, NamesNotice, NamesUpdate, NumberedNamesNotice, VersionedNames, build_names_notices,
    find_peer_names, get_peer_revision, list_cells_with_stale_names,
};
pub(crate) use peer_names::{
    apply_names_notice, apply_numbered_names, copy_feed_revisions, merge_names, publish_names,
    publish_revision,
};
pub use pending::PendingRecords;
pub(crate) use pending::{find_entry_record, list_deferred_records, settle_records};
pub(crate) use positions::apply_position_notice;
pub(crate) use positions::withholds_position;
pub use positions::{
    PositionKind, PositionNotice, Positions, SetPositions, SetReadSharing, build_position_notice,
    get_position_version,
};
#[cfg(test)]
pub(crate) use previews::Fields as PreviewFields;
pub use previews::{
    LatePreview, Preview, Previews, ShownRecords, Summary, find_record, find_summary,
    is_copy_current,
};
pub(crate) use reconciliation::{reconcile_with_cells, reset_rows};
pub use record_filter::RecordFilter;
pub use refusals::{NewConversation, RefuseConversation, RequireAdmin, require_admin};
pub(crate) use request_changes::RequestSnapshot;
pub use row::{Row, RowRange};
pub(crate) use row_checks::MAX_INLINE_ROW_COUNT;
pub use row_checks::{CheckRows, LogRequestEvents, RowChecks};
pub(crate) use row_settings::handle_block_changed;
pub use row_settings::{
    RowSettings, SetContactPolicy, UpdateRow, build_status_finder, may_have_hidden_rows,
    should_notify,
};
pub(crate) use sends::prefetch_sends;
pub use sends::{list_unchecked_recipients, needs_deletion_check};
pub use series::{Series, SeriesRetry, build_series_retry};
pub use stream_passes::{StreamPass, StreamPassV1};
pub use succession::{Succession, SuspensionNotice, build_suspension_notices};
pub(crate) use succession::{
    apply_suspension_notice, forget_suspensions, handle_suspension_changed, migrate_suspensions,
    publish_suspensions,
};
pub use titles::split_title;
pub use unread::ReadState;
pub use view::{Progress, View, get_view};
pub(crate) use withheld::migrate_blocks;
pub use withheld::{
    ExcludeBySender, ExcludeWithheld, hash_senders, is_check_deferred, list_deferred_checks,
};

use self::applied_numbers::AppliedNumbers;
use crate::outbox::DeliveryClass;
use crate::streams::{self, StreamKey};
use crate::{CellState, Effects, Table};

/// The lowest keys, at which searches of tables start.
const FIRST_ACCOUNT: AccountKey = AccountKey { cell: CellId(0), index: 0 };
const FIRST_CONVERSATION: ConversationKey = ConversationKey::Direct(FIRST_ACCOUNT, FIRST_ACCOUNT);

/// The messaging state of one cell.
#[derive(Default)]
pub struct Messaging {
    /// The conversations whose home is the cell.
    pub conversations: Conversations,
    /// The inboxes of the accounts whose home is the cell.
    pub inboxes: Inboxes,
    /// The last records of the inboxes' conversations.
    pub previews: Previews,
    pub(crate) peer_names: peer_names::PeerNames,
    /// The revision of each of `peer_names`, unless that is 0.
    pub(crate) peer_revisions: Table<AccountKey, u32>,
    pub(crate) unsettled_records: pending::UnsettledRecords,
    /// The deletions of other cells that the inboxes reflect, by cell and its forced recoveries.
    pub(crate) applied_deletions: AppliedNumbers<(CellId, u8)>,
    /// The same for version 0.3.0, which numbered them by conversation. No later deletion adds to it.
    pub(crate) applied_deletions_v2: AppliedNumbers<ConversationKey>,
    /// The notices of names that have changed rows, by cell, its forced recoveries and its queue.
    pub(crate) applied_names: AppliedNumbers<(CellId, u8, DeliveryClass)>,
    /// The suspended members of the cell's groups, and the groups that lack an active admin.
    pub succession: Succession,
    /// How far the peers of direct conversations have received and read them.
    pub positions: Positions,
    /// By account index and peer in another cell, the highest shared position of each [`PositionKind`].
    pub(crate) sent_positions: Table<(u32, AccountKey), [u64; 2]>,
    /// By the index of a lost account, its conversations in other cells, in ascending order.
    pub(crate) lost_conversations: Table<u32, Vec<ConversationKey>>,
    /// It has no entry for a conversation without edits and reactions.
    pub(crate) annotation_reaches: Table<streams::StreamId, Reach>,
    /// The message of each erased annotation that a member was shown from its absence.
    pub(crate) erased_targets: Table<(ConversationKey, u64), u64>,
    /// Which rows are hidden or muted, and who may start a conversation.
    pub row_settings: RowSettings,
    pub(crate) adders: adders::Adders,
    /// The rows that blocks, follows and contact policies have yet to change.
    pub row_checks: RowChecks,
    pub(crate) invites: Table<ConversationKey, invites::StoredInvite>,
}

impl Messaging {
    /// Counts the table entries by which the cell recognizes repeated notices of deletions.
    pub fn count_deletion_entries(&self) -> usize {
        self.applied_deletions.count_entries() + self.applied_deletions_v2.count_entries()
    }
}

/// Returns which records of `row` are unread for `owner`, and what its peer has shared.
pub fn get_read_state(state: &CellState, owner: AccountKey, row: &Row) -> ReadState {
    let Messaging { inboxes, positions, .. } = &state.messaging;
    let mut read_state =
        inboxes.exclusions.get_read_state((owner.index, row.key), row.read_sequence);
    withheld::add_withheld(state, owner, row, &mut read_state);
    read_state.peer_positions = positions.get_peer_positions(owner, row.key.to_conversation(owner));
    read_state
}

/// A change on which the holder acts.
#[derive(Debug)]
pub enum Effect {
    /// The account with this index has new events.
    InboxChanged(u32),
    /// The command has filled the change log of the account with this index, and archives it itself.
    ChangeLogFull(u32),
}

impl From<ConversationKey> for StreamKey {
    fn from(conversation: ConversationKey) -> Self {
        Self::Conversation(conversation)
    }
}

/// Applies a command of the streams, and keeps a preview of each conversation whose tail it empties.
pub(crate) fn apply_stream_command(
    state: &mut CellState,
    command: streams::Command,
) -> streams::Outcome {
    let (has_current_rules, account_count) = (state.clock.is_running(), state.get_account_count());
    let rules = state.clock.get_rules();
    state.streams.apply_command(command, |stream, last_sequence, record| {
        if let Some(conversation) = stream.to_conversation(state.cell).filter(|_| has_current_rules)
        {
            let progress = Progress { last_sequence, deletion_count: 0 };
            let preview = Preview::new(progress, None, Some(record));
            state.messaging.previews.merge_preview(conversation, preview, account_count, rules);
        }
    })
}

/// Converts the inboxes to [`crate::Rules::V0_7`].
pub(crate) fn migrate_inboxes(state: &mut CellState, effects: &mut Effects) {
    state.messaging.inboxes.record_full_inboxes();
    withheld::repair_withheld_rows(state, effects);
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
    let rules = state.clock.get_rules();
    match command {
        Command::AppendMessage(AppendMessage(append)) => {
            sends::append_message(state, append, effects).map(Outcome::AppendMessage)
        }
        Command::RefuseMessage(RefuseMessage(append)) => {
            let refusal = Err(ErrorCode::Blocked.into());
            state.streams.append_record(append, refusal, state.clock).map(Outcome::RefuseMessage)
        }
        Command::EraseMessage(command) => {
            deletions::erase_record(state, &command, effects);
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
            groups::create_group(state, &command, &[], effects).map(Outcome::CreateGroup)
        }
        Command::CreateUnconfirmedGroup(CreateUnconfirmedGroup(command, unconfirmed)) => {
            groups::create_group(state, &command, &unconfirmed, effects)
                .map(Outcome::CreateUnconfirmedGroup)
        }
        Command::ConfirmMember(command) => {
            admissions::confirm_member(state, command, effects);
            Ok(Outcome::ConfirmMember(()))
        }
        Command::ConfirmAdditions(command) => {
            admissions::confirm_additions(state, command, effects);
            Ok(Outcome::ConfirmAdditions(()))
        }
        Command::ChangeGroup(command) => {
            groups::change_group(state, &command, effects).map(Outcome::ChangeGroup)
        }
        Command::MergeView(command) => {
            delivery::merge_view(state, command, &[], effects);
            Ok(Outcome::MergeView(()))
        }
        Command::MergePage(MergePage { merge, excluded_sequences }) => {
            delivery::merge_view(state, merge, &excluded_sequences, effects);
            Ok(Outcome::MergePage(()))
        }
        Command::MergeSend(command) => {
            own_notices::merge_send(state, command, effects);
            Ok(Outcome::MergeSend(()))
        }
        Command::SetPreview(SetPreview { conversation, preview }) => {
            let (account_count, previews) =
                (state.get_account_count(), &mut state.messaging.previews);
            match preview {
                Some(preview) if conversation.get_home_cell() == state.cell => {
                    let deletion_count =
                        state.messaging.conversations.get_deletion_count(conversation);
                    if let Some(preview) = preview.convert_to_local(deletion_count) {
                        previews.merge_preview(conversation, preview, account_count, rules);
                    }
                }
                Some(preview) => {
                    previews.merge_preview(conversation, preview, account_count, rules)
                }
                None => previews.remove_preview(conversation),
            }
            Ok(Outcome::SetPreview(()))
        }
        Command::StorePreviews(StorePreviews(previews)) => {
            let account_count = state.get_account_count();
            for late in previews {
                if late.is_current(state) {
                    let LatePreview { conversation, preview, .. } = late;
                    state.messaging.previews.merge_preview(
                        conversation,
                        preview,
                        account_count,
                        rules,
                    );
                }
            }
            Ok(Outcome::StorePreviews(()))
        }
        Command::MarkRead(command) => {
            let owner = AccountKey { cell: state.cell, index: command.index };
            effects.push(crate::Effect::Messaging(Effect::InboxChanged(owner.index)));
            let row = (owner, command.conversation);
            request_changes::track_acceptance(state, row, effects, |inboxes, effects| {
                inboxes.mark_read(owner, &command, rules, effects).map(Outcome::MarkRead)
            })
        }
        Command::OpenIntent(OpenIntent { id, intent }) => {
            state.send_intents.open_intent(id, intent);
            Ok(Outcome::OpenIntent(()))
        }
        Command::CloseIntent(command) => {
            intents::close_intent(state, command, effects);
            Ok(Outcome::CloseIntent(()))
        }
        Command::ResolveIntent(command) => {
            intents::resolve_intent(state, command, effects);
            Ok(Outcome::ResolveIntent(()))
        }
        Command::MergeNames(MergeNames(updates)) => {
            updates.into_iter().for_each(|update| peer_names::merge_update(state, update));
            Ok(Outcome::MergeNames(()))
        }
        Command::Recount(command) => {
            let owner = AccountKey { cell: state.cell, index: command.index };
            state.messaging.inboxes.apply_recount(owner, &command, effects);
            Ok(Outcome::Recount(()))
        }
        Command::DeferRecounts(DeferRecounts { index, conversations }) => {
            let owner = AccountKey { cell: state.cell, index };
            for conversation in conversations {
                state.messaging.inboxes.defer_recount(owner, conversation, rules, effects);
            }
            Ok(Outcome::DeferRecounts(()))
        }
        Command::StorePass(command) => {
            Ok(Outcome::StorePass(stream_passes::store_pass_v1(state, command)))
        }
        Command::StorePassV2(command) => {
            Ok(Outcome::StorePassV2(stream_passes::store_pass(state, command)))
        }
        Command::PromoteMember(command) => {
            succession::promote_member(state, command, effects);
            Ok(Outcome::PromoteMember(()))
        }
        Command::DetachReadPosition(DetachReadPosition { index, conversation }) => {
            let owner = AccountKey { cell: state.cell, index };
            state.messaging.inboxes.detach_read_position(owner, conversation);
            Ok(Outcome::DetachReadPosition(()))
        }
        Command::AppendAnnotation(command) => {
            annotations::append_annotation(state, command, effects).map(Outcome::AppendAnnotation)
        }
        Command::EraseAnnotation(command) => {
            deletions::erase_annotation(state, command, effects);
            Ok(Outcome::EraseAnnotation(()))
        }
        Command::EraseWithEdits(command) => {
            annotations::erase_with_edits(state, command, effects).map(Outcome::EraseWithEdits)
        }
        Command::SetPositions(command) => {
            positions::set_positions(state, &command, effects).map(Outcome::SetPositions)
        }
        Command::SetReadSharing(command) => {
            positions::set_read_sharing(state, &command).map(Outcome::SetReadSharing)
        }
        Command::UpdateRow(command) => {
            row_settings::update_row(state, &command, effects).map(Outcome::UpdateRow)
        }
        Command::SetContactPolicy(command) => {
            row_settings::set_contact_policy(state, &command, effects)
                .map(Outcome::SetContactPolicy)
        }
        Command::RefuseConversation(command) => {
            refusals::refuse_conversation(state, &command).map(Outcome::RefuseConversation)
        }
        Command::RequireAdmin(command) => require_admin(state, &command).map(Outcome::RequireAdmin),
        Command::CheckRows(command) => {
            row_checks::check_rows(state, command, effects);
            Ok(Outcome::CheckRows(()))
        }
        Command::LogRequestEvents(command) => {
            row_checks::log_request_events(state, command, effects);
            Ok(Outcome::LogRequestEvents(()))
        }
        Command::ExcludeBySender(command) => {
            withheld::exclude_by_sender(state, command, effects);
            Ok(Outcome::ExcludeBySender(()))
        }
        Command::ExcludeWithheld(command) => {
            withheld::exclude_withheld(state, command, effects);
            Ok(Outcome::ExcludeWithheld(()))
        }
        Command::MergeOwnMessages(command) => {
            own_messages::apply_own_messages(state, command, effects);
            Ok(Outcome::MergeOwnMessages(()))
        }
        Command::Barrier(Barrier) => Ok(Outcome::Barrier(())),
        Command::ArchiveChanges(command) => {
            changes::archive_changes(state, command);
            Ok(Outcome::ArchiveChanges(()))
        }
    }
}
