//! Sends the notices of messaging topics, and caches the records that accompany them.

use smallvec::smallvec;
use zimra_protocol::{CellId, ConversationKey, Error};
use zimra_social::CellState;
use zimra_social::messaging::{
    self, Preview, SeriesRetry, Topic, build_adder_notice, build_names_notices, build_notices,
    build_position_notice, build_series_retry, build_suspension_notices,
};
use zimra_social::outbox::{Notice, RestoreTopics, TopicChunk, Versions};
use zimra_social::streams::Record;

use super::batch_limit::FRAME_BYTES;
use super::record_cache::cache_record;
use crate::Service;
use crate::outbox::{self, RecordAttachment};

fn estimate_size(record: &Record<impl AsRef<[u8]>>) -> usize {
    size_of::<Record>() + record.get_payload().map_or(0, |payload| payload.len())
}

pub(crate) fn build_envelopes(
    state: &CellState,
    topic: Topic,
    versions: Versions,
    destination: Option<CellId>,
    envelopes: &mut Vec<outbox::Envelope>,
) {
    let names = build_names_notices(state, topic, versions.last, destination).into_iter();
    let position = build_position_notice(state, topic, versions.last);
    for (cell, notice) in names
        .chain(build_suspension_notices(state, topic, destination))
        .chain(position)
        .chain(build_adder_notice(state, topic))
    {
        envelopes.push(outbox::Envelope {
            notice,
            attachment: None,
            destinations: smallvec![cell],
        });
    }
    let Some(conversation) = topic.get_conversation() else { return };
    let preview = Preview::from_state(state, conversation);
    // The records of `OwnMessage` accompany the notice of `Records`.
    let mut attachment = (!matches!(topic, Topic::OwnMessage(..))).then(|| {
        outbox::Attachment::Messaging(build_attachment(
            state,
            conversation,
            preview.clone(),
            versions,
        ))
    });
    let notices = build_notices(state, topic, versions.last, destination, preview);
    envelopes.extend(notices.map(|(cell, notice)| {
        let attachment = attachment.replace(outbox::Attachment::Shared);
        outbox::Envelope { notice, attachment, destinations: smallvec![cell] }
    }));
}

/// Returns the envelope of a [`SeriesRetry`] and its last topic, if `topic` starts a range of `cell`.
/// It also starts to restore the topics that follow.
pub(crate) fn build_series_envelope(
    service: &Service,
    state: &CellState,
    (topic, versions): (Topic, Versions),
    cell: CellId,
    max_bytes: usize,
) -> Option<(Option<outbox::Envelope>, Topic)> {
    let conversation = topic.get_conversation()?;
    let preview = Preview::from_state(state, conversation);
    let SeriesRetry { notice, last_topic, versions, chunk } =
        build_series_retry(state, (topic, versions), cell, &preview, max_bytes)?;
    if let Some(chunk) = chunk {
        // If that fails, the next retry names the chunk again.
        service.spawn_task(async move |service| drop(restore_chunk(&service, chunk).await));
    }
    let envelope = notice.map(|notice| {
        let attachment = build_attachment(state, conversation, preview, versions);
        let attachment = Some(outbox::Attachment::Messaging(attachment));
        outbox::Envelope { notice, attachment, destinations: smallvec![cell] }
    });
    Some((envelope, last_topic))
}

async fn restore_chunk(service: &Service, chunk: TopicChunk) -> Result<(), Error> {
    let stream = chunk.get_stream();
    let record = service.read_record(stream, chunk.sequence).await?;
    service.propose_command(stream.get_home_cell(), RestoreTopics::new(chunk, record)).await
}

fn build_attachment(
    state: &CellState,
    conversation: ConversationKey,
    preview: Preview,
    versions: Versions,
) -> RecordAttachment {
    let end = preview.get_record().map_or(u64::MAX, |(progress, _)| progress.last_sequence);
    let sequences = Some(versions.first..=versions.last.min(end - 1)).filter(|it| !it.is_empty());
    let records = sequences
        .into_iter()
        .flat_map(|it| state.streams.list_tail_records(conversation.into(), it));
    let mut total_bytes = 0;
    let newest_records = records.rev().take_while(|(_, record)| {
        total_bytes += estimate_size(record);
        total_bytes <= FRAME_BYTES
    });
    RecordAttachment {
        conversation,
        preview,
        deletion_count: state.messaging.conversations.get_deletion_count(conversation),
        records: newest_records.map(|(sequence, record)| (sequence, record.into_owned())).collect(),
    }
}

/// It also caches the record of the preview, which the next one may replace before a stream has read it.
pub(crate) fn accept_attachment(service: &Service, attachment: &RecordAttachment) {
    let RecordAttachment { conversation, ref preview, deletion_count, ref records } = *attachment;
    for (sequence, record) in records {
        cache_record(service, conversation, *sequence, record, deletion_count);
    }
    if let Some((progress, record)) = preview.get_record() {
        cache_record(service, conversation, progress.last_sequence, &record, deletion_count);
    }
}

/// Returns what `cell` commits for a `notice` that arrived with `attachment`.
pub(crate) fn complete_notice(
    cell: CellId,
    notice: Notice,
    attachment: &RecordAttachment,
) -> Notice {
    let complete =
        |notice: messaging::Notice| notice.add_preview(attachment.preview.omit_foreign_key(cell));
    match notice {
        Notice::Records(notice) => complete(notice),
        Notice::Overtaking(notice) => notice.complete_records(complete),
        notice => notice,
    }
}
