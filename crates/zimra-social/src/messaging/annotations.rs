//! Edits and reactions: records that refer to an earlier message of their conversation.
//!
//! No record is rewritten, and no index grows with them. A conversation stores only its [`Reach`], so the
//! annotations of a message are among that many records after it. Like changes to a group, they are
//! delivered as records that count as unread for nobody.
//!
//! The message and its edits may be archived, so the proposer of a command reads them first. The
//! command adds what was appended since, and asks for another read if that has left the tail too.

use serde::{Deserialize, Serialize};
use zimra_protocol::limits::{MAX_ANNOTATION_DISTANCE, MAX_EDIT_AGE, MAX_EDITS};
use zimra_protocol::{AccountKey, ConversationKey, Error, ErrorCode, Timestamp};

use super::commands::{EraseMessage, RequireMessage};
use super::content::{Content, decode_annotation, is_live_message};
use super::deletions::{EraseAnnotation, erase_annotation, erase_record, require_message};
use super::delivery::{Topic, deliver_topic};
use super::previews::Preview;
use super::sends::check_append;
use crate::streams::{Append, AppendOutcome, Record, StreamKey};
use crate::{CellState, Effects, Rules};

const OUTDATED_DETAIL: &str = "the conversation changed while the message was read";

/// The greatest distances, in records, from a message of one conversation to its annotations.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reach {
    /// To an edit or reaction.
    pub annotation_distance: u64,
    /// To an edit.
    pub edit_distance: u64,
}

/// Returns the reach of a conversation whose home is the cell of `state`.
pub fn get_reach(state: &CellState, conversation: ConversationKey) -> Reach {
    let stream = StreamKey::from(conversation).to_id();
    state.messaging.annotation_reaches.get(&stream).copied().unwrap_or_default()
}

/// Returns the last sequence number that an edit of the message `target` can have.
pub fn find_last_edit_sequence(
    state: &CellState,
    conversation: ConversationKey,
    target: u64,
) -> u64 {
    let distance = get_reach(state, conversation).edit_distance;
    if distance == 0 || state.clock.get_rules() < Rules::V0_7 {
        return target.saturating_add(distance);
    }
    state.streams.gaps.add_distance(conversation.into(), target, distance)
}

/// The edits of one message that a proposer has found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FoundEdits {
    /// Their sequence numbers.
    pub sequences: Vec<u64>,
    /// The last record of the conversation when the search began.
    pub checked_sequence: u64,
    /// The deletions of the conversation at that time.
    pub deletion_count: u64,
    /// The last batch that the conversation's archive partition had stored.
    pub archive_version: u64,
}

impl FoundEdits {
    /// Returns the start of a search in a conversation whose home is the cell of `state`.
    pub fn from_state(state: &CellState, conversation: ConversationKey) -> Self {
        let stream = StreamKey::from(conversation);
        let partition = state.streams.get_partition(stream.to_id().get_partition());
        Self {
            sequences: Vec::new(),
            checked_sequence: state.streams.get_last_sequence(stream),
            deletion_count: state.messaging.conversations.get_deletion_count(conversation),
            archive_version: partition.map_or(0, |it| it.version),
        }
    }
}

/// Appends an edit or reaction, in the conversation's home cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendAnnotation {
    /// The record.
    pub append: Append,
    /// The sender and time of the target, if the proposer has found it to be a live message.
    pub target: Option<(AccountKey, Timestamp)>,
    /// The edits of the target. A reaction needs none.
    pub edits: FoundEdits,
}

/// Replaces a message and its edits with tombstones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EraseWithEdits {
    /// The message.
    pub erase: EraseMessage,
    /// Its edits.
    pub edits: FoundEdits,
}

/// Returns whether `record` is a live edit of the message `target`.
pub fn is_edit_of(record: &Record<impl AsRef<[u8]>>, target: u64) -> bool {
    matches!(decode_annotation(record), Some(Content::Edit { target_sequence, .. }) if target_sequence == target)
}

pub(super) fn append_annotation(
    state: &mut CellState,
    command: AppendAnnotation,
    effects: &mut Effects,
) -> Result<AppendOutcome, Error> {
    let (stream, record) = (command.append.stream, &command.append.record);
    let content = decode_annotation(record).ok_or(ErrorCode::Internal)?;
    let (StreamKey::Conversation(conversation), Some(target)) = (stream, content.get_target())
    else {
        return Err(ErrorCode::Internal.into());
    };
    let is_edit = matches!(content, Content::Edit { .. });
    let permission = check_append(state, conversation, record.sender)
        .and_then(|()| check_target(state, (conversation, target), &command, is_edit));
    let (now, previous) = (record.created_at, Preview::from_state(state, conversation));
    let annotation = record.clone();
    let outcome = state.streams.append_record(command.append, permission, state.clock)?;
    if let AppendOutcome::Appended(sequence) = outcome {
        let distance = state.streams.gaps.count_records(stream, target, sequence);
        let reach = state.messaging.annotation_reaches.get_or_default(stream.to_id());
        reach.annotation_distance = reach.annotation_distance.max(distance);
        if is_edit {
            reach.edit_distance = reach.edit_distance.max(distance);
        }
        let (preview, account_count) =
            (previous.add_annotation(sequence, &annotation), state.get_account_count());
        state.messaging.previews.merge_preview(
            conversation,
            preview,
            account_count,
            state.clock.get_rules(),
        );
        deliver_topic(
            state,
            Topic::GroupChange(conversation, sequence),
            sequence,
            None,
            now,
            effects,
        );
    }
    Ok(outcome)
}

fn check_target(
    state: &CellState,
    (conversation, sequence): (ConversationKey, u64),
    AppendAnnotation { append: Append { stream, record, .. }, target, edits }: &AppendAnnotation,
    is_edit: bool,
) -> Result<(), Error> {
    require_message(state, &RequireMessage { conversation, reader: record.sender, sequence })?;
    let tail_record = state.streams.get_tail_record(*stream, sequence);
    let is_live = tail_record.as_ref().is_none_or(is_live_message)
        && !state.streams.is_erasure_pending((stream.to_id(), sequence));
    let Some((sender, created_at)) = target.filter(|_| is_live) else {
        return Err(Error::new(ErrorCode::NotFound, "the record is deleted, or is no message"));
    };
    let refuse = |code, detail: String| Err(Error::new(code, detail).with_field("sequence"));
    if is_edit && sender != record.sender {
        return refuse(ErrorCode::Forbidden, "only its sender can edit a message".into());
    }
    let (gaps, last_sequence) = (&state.streams.gaps, state.streams.get_last_sequence(*stream));
    let later_count = if state.clock.get_rules() >= Rules::V0_7 {
        gaps.count_records(*stream, sequence, last_sequence)
    } else {
        last_sequence.max(gaps.get_floor(*stream)) - sequence
    };
    if later_count >= MAX_ANNOTATION_DISTANCE {
        let detail =
            format!("the message is not among the newest {MAX_ANNOTATION_DISTANCE} records");
        return refuse(ErrorCode::LimitExceeded, detail);
    }
    if !is_edit {
        return Ok(());
    }
    let uses_wall_times =
        state.clock.get_rules() < Rules::V0_7 || state.edit_windows.has_undated_messages();
    let is_recent = state.edit_windows.is_open(created_at)
        || (uses_wall_times && record.created_at <= created_at + MAX_EDIT_AGE);
    if !is_recent {
        let detail = format!("a message can be edited for {} minutes", MAX_EDIT_AGE.as_secs() / 60);
        return refuse(ErrorCode::LimitExceeded, detail);
    }
    // The cell forgets a deletion once the archive has its erasure or tombstone,
    // and no later one would erase this edit.
    let now = FoundEdits::from_state(state, conversation);
    if tail_record.is_none()
        && now.deletion_count != edits.deletion_count
        && now.archive_version != edits.archive_version
    {
        return Err(create_outdated_error());
    }
    if list_edits(state, conversation, sequence, edits)?.len() >= MAX_EDITS {
        return refuse(
            ErrorCode::LimitExceeded,
            format!("a message can be edited {MAX_EDITS} times"),
        );
    }
    Ok(())
}

pub(super) fn erase_with_edits(
    state: &mut CellState,
    EraseWithEdits { erase, edits }: EraseWithEdits,
    effects: &mut Effects,
) -> Result<(), Error> {
    let edits = list_edits(state, erase.conversation, erase.sequence, &edits)?;
    erase_record(state, &erase, effects);
    for sequence in edits {
        let (erase, target_sequence) = (EraseMessage { sequence, ..erase }, erase.sequence);
        erase_annotation(state, EraseAnnotation { erase, target_sequence }, effects);
    }
    Ok(())
}

/// Returns the edits of the message `target` that are not archived.
pub(crate) fn list_tail_edits(
    state: &CellState,
    conversation: ConversationKey,
    target: u64,
) -> impl Iterator<Item = u64> {
    let sequences = target + 1..=find_last_edit_sequence(state, conversation, target);
    let records = (!sequences.is_empty())
        .then(|| state.streams.list_tail_records(conversation.into(), sequences));
    records.into_iter().flatten().filter(move |(_, it)| is_edit_of(it, target)).map(|it| it.0)
}

/// Returns all edits of the message `target`: those in `found`, and those appended since.
fn list_edits(
    state: &CellState,
    conversation: ConversationKey,
    target: u64,
    found: &FoundEdits,
) -> Result<Vec<u64>, Error> {
    let mut sequences = found.sequences.clone();
    let unchecked = found.checked_sequence.max(target) + 1
        ..=find_last_edit_sequence(state, conversation, target);
    if unchecked.is_empty() {
        return Ok(sequences);
    }
    if *unchecked.start() <= state.streams.get_archived_sequence(conversation.into()) {
        return Err(create_outdated_error());
    }
    sequences
        .extend(list_tail_edits(state, conversation, target).filter(|it| unchecked.contains(it)));
    Ok(sequences)
}

fn create_outdated_error() -> Error {
    Error::new(ErrorCode::Unavailable, OUTDATED_DETAIL)
}

/// Returns whether `error` asks the proposer to read the message and its edits again.
pub fn is_outdated_error(error: &Error) -> bool {
    error.detail == OUTDATED_DETAIL
}
