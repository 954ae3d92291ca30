//! Sends the notices of messaging topics, and caches the records that accompany them.

use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use zimra_protocol::ConversationKey;
use zimra_social::CellState;
use zimra_social::messaging::{Topic, build_notices};
use zimra_social::outbox::Versions;
use zimra_social::streams::Record;

use super::record_cache::cache_record;
use crate::{Service, outbox};

const MAX_ATTACHMENT_BYTES: usize = 64 * 1024;

/// The newest records that a notice announces.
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
    let notices = build_notices(state, topic, versions.last, service.host.get_time().wall);
    let attachment = build_attachment(state, topic.get_conversation(), versions);
    let attachments = [outbox::Attachment::Messaging(attachment)]
        .into_iter()
        .chain(std::iter::repeat(outbox::Attachment::Shared));
    envelopes.extend(notices.zip(attachments).map(|((cell, notice), attachment)| {
        outbox::Envelope { notice, attachment: Some(attachment), destinations: smallvec![cell] }
    }));
}

fn build_attachment(
    state: &CellState,
    conversation: ConversationKey,
    versions: Versions,
) -> Attachment {
    let records =
        state.streams.list_tail_records(conversation.into(), versions.first..=versions.last);
    let mut total_bytes = 0;
    let newest_records = records.rev().take_while(|(_, record)| {
        total_bytes += estimate_size(record);
        total_bytes <= MAX_ATTACHMENT_BYTES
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
