//! Sends the notices of messaging topics, and caches the records that accompany them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use zimra_protocol::ConversationKey;
use zimra_social::CellState;
use zimra_social::messaging::{Preview, Topic, build_names_notice, build_notices};
use zimra_social::outbox::{Notice, Versions};
use zimra_social::streams::Record;

use super::event_batch::MAX_BATCH_BYTES;
use super::record_cache::cache_record;
use crate::{Service, outbox};

/// The newest records that a notice announces, except the one in its preview. They fill at most one
/// batch of events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attachment {
    conversation: ConversationKey,
    deletion_count: u64,
    records: Vec<(u64, Record)>,
}

fn estimate_size(record: &Record<impl AsRef<[u8]>>) -> usize {
    size_of::<Record>() + record.get_payload().map_or(0, |payload| payload.len())
}

pub(crate) fn build_envelopes(
    service: &Service,
    state: &CellState,
    topic: Topic,
    versions: Versions,
    envelopes: &mut Vec<outbox::Envelope>,
) {
    if let Topic::Names(index, destination) = topic {
        let (notice, cells) = build_names_notice(state, index, destination);
        envelopes.push(outbox::Envelope { notice, attachment: None, destinations: cells.into() });
    }
    let Some(conversation) = topic.get_conversation() else { return };
    let preview = Preview::from_state(state, conversation);
    let end = preview.get_record().map_or(u64::MAX, |(progress, _)| progress.last_sequence);
    let sequences = versions.first..=versions.last.min(end - 1);
    let attachment = (!sequences.is_empty())
        .then(|| outbox::Attachment::Messaging(build_attachment(state, conversation, sequences)));
    let shared_attachment = attachment.as_ref().map(|_| outbox::Attachment::Shared);
    let attachments = [attachment].into_iter().chain(std::iter::repeat(shared_attachment));
    let notices = build_notices(state, topic, versions.last, preview, service.host.get_time().wall);
    envelopes.extend(notices.zip(attachments).map(|((cell, notice), attachment)| {
        outbox::Envelope { notice, attachment, destinations: smallvec![cell] }
    }));
}

fn build_attachment(
    state: &CellState,
    conversation: ConversationKey,
    sequences: RangeInclusive<u64>,
) -> Attachment {
    let records = state.streams.list_tail_records(conversation.into(), sequences);
    let mut total_bytes = 0;
    let newest_records = records.rev().take_while(|(_, record)| {
        total_bytes += estimate_size(record);
        total_bytes <= MAX_BATCH_BYTES
    });
    Attachment {
        conversation,
        deletion_count: state.messaging.conversations.get_deletion_count(conversation),
        records: newest_records.map(|(sequence, record)| (sequence, record.into_owned())).collect(),
    }
}

pub(crate) fn accept_attachment(service: &Service, attachment: &Attachment) {
    let Attachment { conversation, deletion_count, ref records } = *attachment;
    for (sequence, record) in records {
        cache_record(service, conversation, *sequence, record, deletion_count);
    }
}

/// Caches the record of a preview, which the next one may replace before a stream has read it.
pub(crate) fn accept_notice(service: &Service, notice: &Notice) {
    if let Notice::Conversation(notice) = notice
        && let (conversation, preview) = notice.get_preview()
        && let Some((progress, record)) = preview.get_record()
    {
        cache_record(
            service,
            conversation,
            progress.last_sequence,
            &record,
            progress.deletion_count,
        );
    }
}
