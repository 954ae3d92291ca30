//! Editing messages and reacting to them.

use std::cmp::Ordering;

use futures::future::try_join3;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::Receipt;
use zimra_protocol::api::Response;
use zimra_protocol::limits::EMOJI_BYTES;
use zimra_protocol::{CellId, ConversationId, ConversationKey, Error, ErrorCode};
use zimra_social::Rules;
use zimra_social::messaging::{
    AppendAnnotation, Content, EraseAnnotation, EraseMessage, EraseWithEdits, FoundEdits,
    RecordFilter, RefuseMessage, decode_annotation, decode_content, encode_content,
    find_last_edit_sequence, get_reach, is_edit_of, is_live_message, is_outdated_error,
    list_unchecked_recipients,
};
use zimra_social::streams::{Record, RecordId};

use super::message_parts::list_attachments;
use super::messages::{AreAllBlocked, build_message, check_peer_if_needed};
use super::record_cache::cache_record;
use super::{Membership, ReportedView, commit_view};
use crate::Service;
use crate::costs::Payer;
use crate::media::check_text_with_attachments;
use crate::names::normalize_name;
use crate::outbox::check_annotation_capacity;
use crate::records::StoredRecord;
use crate::validation::{check_text, create_field_error};
use crate::writes::{Caller, NewRecord, WriteOperation};

/// What a request adds to a message.
#[derive(Clone, Copy)]
pub(super) enum Annotation<'a> {
    Edit(&'a str),
    Reaction(Option<&'a str>),
}

/// Asks a conversation's home cell to append an edit or reaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoreAnnotation(ConversationKey, NewRecord);

/// The reply to [`StoreAnnotation`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredAnnotation {
    /// It ends at the record, and counts no deletion that the record does not reflect.
    report: ReportedView,
    record: Record,
    receipt: Receipt,
}

pub(super) struct AnnotationWrite<'a>(Membership<'a>);

impl<'a> WriteOperation<'a> for AnnotationWrite<'a> {
    type Input = (ConversationId, u64, Annotation<'a>);
    type Identity = (ConversationKey, NewRecord);

    fn prepare_write(
        caller: Caller<'a>,
        (id, target_sequence, annotation): Self::Input,
    ) -> Result<(Self, Self::Identity), Error> {
        let membership = Membership::from_caller(caller, id)?;
        let content = match annotation {
            Annotation::Edit(text) => {
                // A holder of 0.6.0 would accept an empty text for any target.
                if !text.is_empty() || caller.service.get_cluster_rules() < Rules::V0_7 {
                    check_text(text)?;
                }
                Content::Edit { target_sequence, text: text.into() }
            }
            Annotation::Reaction(emoji) => Content::Reaction {
                target_sequence,
                emoji: emoji
                    .map(|it| normalize_emoji(it, caller.service.get_cluster_rules()))
                    .transpose()?,
            },
        };
        let record = NewRecord::new(caller, encode_content(&content))?;
        Ok((Self(membership), (membership.conversation, record)))
    }

    async fn apply_write(
        self,
        _: Caller<'a>,
        (conversation, record): Self::Identity,
    ) -> Result<Response, Error> {
        let membership @ Membership { service, .. } = self.0;
        check_peer_if_needed(membership).await?;
        let StoredAnnotation { report, record, receipt } = *service
            .call_cell(conversation.get_home_cell(), StoreAnnotation(conversation, record))
            .await?;
        let (sequence, deletion_count) =
            (report.view.progress.last_sequence, report.view.progress.deletion_count);
        if conversation.get_home_cell() != membership.caller.cell {
            cache_record(service, conversation, sequence, &record, deletion_count);
        }
        commit_view(membership, &report, vec![sequence])
            .await
            .map_err(Error::into_unknown_outcome)?;
        Ok(Response::Message(build_message(membership, sequence, &record)?, Some(receipt)))
    }
}

/// Any symbol passes, so that new emoji work.
fn normalize_emoji(emoji: &str, rules: Rules) -> Result<String, Error> {
    // A holder of 0.6.0 would refuse the repeat of a longer one.
    let lengths = if rules < Rules::V0_7 { 1..=32 } else { EMOJI_BYTES };
    Error::check_length("emoji", emoji.trim(), lengths)?;
    let emoji = normalize_name("emoji", emoji)?;
    if emoji.is_ascii() || emoji.contains(|it: char| it.is_whitespace() || it.is_ascii_alphabetic())
    {
        return Err(create_field_error("emoji", "emoji must be an emoji, such as 👍, and no text"));
    }
    Ok(emoji.into())
}

/// Runs on the holder of the conversation's home cell.
pub(super) async fn store_annotation(
    service: &Service,
    StoreAnnotation(conversation, record): &StoreAnnotation,
) -> Result<StoredAnnotation, Error> {
    let (conversation, sender, cell) = (*conversation, record.sender, conversation.get_home_cell());
    let record = record.clone().into_record(service.host.get_time().wall);
    let content = decode_annotation(&record).ok_or(ErrorCode::Internal)?;
    let target_sequence = content.get_target().ok_or(ErrorCode::Internal)?;
    let includes_edits = matches!(content, Content::Edit { .. });
    let recipients =
        list_unchecked_recipients(&*service.host.read_cell(cell)?, conversation, sender);
    let check_blocks = async {
        Ok(!recipients.is_empty()
            && service.call_cell(sender.cell, AreAllBlocked { sender, recipients }).await?)
    };
    let stream = conversation.into();
    // Each of the three may take a round trip to a distant satellite.
    let ((target, edits), is_blocked, searches) = try_join3(
        read_message(service, conversation, target_sequence, includes_edits, Some(sender)),
        check_blocks,
        service.search_earlier_copies(stream, &record),
    )
    .await?;
    let target = target.filter(is_live_message);
    if let (Content::Edit { text, .. }, Some(target)) = (&content, &target)
        && target.sender == sender
        && text.is_empty()
    {
        check_text_with_attachments(text, list_attachments(decode_content(target)?.1).len())?;
    }
    let target = target.map(|it| (it.sender, it.created_at));
    check_annotation_capacity(service, conversation)?;
    let StoredRecord { sequence, record, receipt } = if is_blocked {
        service.append_record(stream, record, Some(&searches), RefuseMessage).await?
    } else {
        let build_command = |append| AppendAnnotation { append, target, edits: edits.clone() };
        service.append_record(stream, record, Some(&searches), build_command).await?
    };
    let mut report =
        ReportedView::from_state(&*service.host.read_cell(cell)?, conversation, sender)
            .map_err(Error::into_unknown_outcome)?;
    report.view.progress.last_sequence = sequence;
    if record.get_payload().is_some() {
        report.view.progress.deletion_count = edits.deletion_count;
    }
    Ok(StoredAnnotation { report, record, receipt })
}

/// Returns the record `sequence`, and with `includes_edits` its edits, after at most one round trip to
/// the archive. It runs on the holder of the conversation's home cell.
pub(super) async fn read_message(
    service: &Service,
    conversation: ConversationKey,
    sequence: u64,
    includes_edits: bool,
    payer: Payer,
) -> Result<(Option<Record>, FoundEdits), Error> {
    let (start, last_edit_sequence) = {
        let state = service.host.read_cell(conversation.get_home_cell())?;
        let last_edit_sequence = find_last_edit_sequence(&state, conversation, sequence);
        (FoundEdits::from_state(&state, conversation), last_edit_sequence)
    };
    let checked_sequence = start.checked_sequence;
    let last_sequence = if includes_edits { last_edit_sequence } else { sequence };
    let mut records = match last_sequence.min(checked_sequence).cmp(&sequence) {
        Ordering::Less => Vec::new(),
        Ordering::Equal => service.read_records(conversation.into(), sequence..=sequence).await?,
        Ordering::Greater => {
            let range = sequence..=last_sequence.min(checked_sequence);
            let filter = RecordFilter::Annotated(vec![sequence..=sequence]);
            service.search_conversation(conversation, [range], filter, payer).await?
        }
    };
    let sequences =
        records.iter().filter(|(_, it)| is_edit_of(it, sequence)).map(|it| it.0).collect();
    records.retain(|it| it.0 == sequence);
    Ok((records.pop().map(|it| it.1), FoundEdits { sequences, ..start }))
}

/// Erases with their edits those of `ids` whose conversation has edits, and returns the others.
pub(crate) async fn erase_edited_messages(
    service: &Service,
    cell: CellId,
    mut ids: Vec<RecordId>,
) -> Result<Vec<RecordId>, Error> {
    loop {
        let edited = {
            let state = service.host.read_cell(cell)?;
            ids.iter().enumerate().find_map(|(index, &(stream, sequence))| {
                let conversation = stream.to_conversation(cell)?;
                let may_have_edits = get_reach(&state, conversation).edit_distance > 0
                    && state.streams.has_record(conversation.into(), sequence);
                may_have_edits.then_some((index, conversation, sequence))
            })
        };
        let Some((index, conversation, sequence)) = edited else { return Ok(ids) };
        repeat_while_outdated(async || {
            let (_, edits) = read_message(service, conversation, sequence, true, None).await?;
            let erase = EraseMessage { conversation, sequence, now: service.host.get_time().wall };
            service.propose_command(cell, EraseWithEdits { erase, edits }).await
        })
        .await?;
        ids.remove(index);
    }
}

/// Runs `write`, which proposes the result of [`read_message`], until that was still current.
pub(super) async fn repeat_while_outdated<T>(
    write: impl AsyncFn() -> Result<T, Error>,
) -> Result<T, Error> {
    loop {
        match write().await {
            Err(error) if is_outdated_error(&error) => {}
            result => return result,
        }
    }
}

/// Returns the command for the erasure of an annotation, which has a `target_sequence`, if its cell has one.
pub(super) fn build_annotation_erasure(
    service: &Service,
    erase: &EraseMessage,
    target_sequence: Option<u64>,
) -> Option<EraseAnnotation> {
    let command = EraseAnnotation { erase: erase.clone(), target_sequence: target_sequence? };
    let cell = erase.conversation.get_home_cell();
    service.has_rules(cell, zimra_social::Rules::V0_7).then_some(command)
}
