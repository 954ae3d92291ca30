//! The payload of a conversation's record: a [`Content`], and after a text any [`MessagePart`]s.

use serde::{Deserialize, Serialize};
use zimra_protocol::api::{Attachment, MessageContent};
use zimra_protocol::{AccountKey, Error, ErrorCode, MediaKey, codec};

use crate::streams::{AUXILIARY_PREFIX, Body, Record, StreamKey};

/// The text or change that a record holds.
pub type Content = MessageContent<AccountKey>;

/// An optional part of a message. It adds no bytes to a message that lacks it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessagePart {
    /// The sequence number of the quoted record.
    Quote(u64),
    /// A file of the sender.
    Attachment(Attachment<MediaKey>),
    /// The `read_sequence` of the send, so that a repeat cannot have another. It is the last part.
    ReadSequence(u64),
}

/// Encodes a message without parts.
pub fn encode_text(text: &str) -> Body {
    encode_message(text, &[])
}

/// Encodes [`Content::Text`] and `parts`, without first copying `text`.
pub fn encode_message(text: &str, parts: &[MessagePart]) -> Body {
    #[derive(Serialize)]
    enum BorrowedContent<'a> {
        Text(&'a str),
    }
    let content = BorrowedContent::Text(text);
    let parts_bytes: usize = parts.iter().map(codec::measure_size).sum();
    let mut payload = Vec::with_capacity(codec::measure_size(&content) + parts_bytes);
    codec::encode_into(&content, &mut payload);
    parts.iter().for_each(|part| codec::encode_into(part, &mut payload));
    Body::Payload(payload.into())
}

/// Encodes a change to a group, an edit or a reaction.
pub fn encode_content(content: &Content) -> Body {
    Body::Payload(match content.get_target() {
        Some(_) => codec::encode(&(AUXILIARY_PREFIX, content)),
        None => codec::encode(content),
    })
}

/// Returns the content of `record`, if that is an edit or reaction that is not deleted.
pub fn decode_annotation(record: &Record<impl AsRef<[u8]>>) -> Option<Content> {
    codec::decode(record.get_payload()?.strip_prefix(&AUXILIARY_PREFIX)?).ok()
}

/// Returns the target of `record`, if that is an edit or reaction that is not deleted. It does not read the text.
pub(super) fn find_annotation_target(record: &Record<impl AsRef<[u8]>>) -> Option<u64> {
    let mut payload = record.get_payload()?.strip_prefix(&AUXILIARY_PREFIX)?;
    // The target is the first field of both variants.
    codec::decode_next::<(u32, u64)>(&mut payload).ok().map(|(_, target)| target)
}

/// Returns whether `record` is a message, edit or reaction that is not deleted.
pub fn is_erasable(record: &Record<impl AsRef<[u8]>>) -> bool {
    is_live_message(record) || (record.is_auxiliary() && record.get_payload().is_some())
}

/// Lists the parts of `record`, if that is a live message. It does not read the text.
fn list_parts(record: &Record) -> Option<impl Iterator<Item = MessagePart>> {
    let mut payload = record.get_payload()?.strip_prefix(&[0])?;
    codec::decode_next::<&[u8]>(&mut payload).ok()?;
    Some(std::iter::from_fn(move || {
        (!payload.is_empty()).then(|| codec::decode_next(&mut payload).ok())?
    }))
}

/// Returns a message of `stream` that has a [`MessagePart::ReadSequence`] as versions up to 0.6.0
/// encoded it, which is without that part.
pub(crate) fn remove_read_sequence(stream: StreamKey, record: &Record) -> Option<Record> {
    let (StreamKey::Conversation(_), Body::Payload(payload)) = (stream, &record.body) else {
        return None;
    };
    let part = list_parts(record)?.find(|it| matches!(it, MessagePart::ReadSequence(_)))?;
    let body = Body::Payload(payload.slice(..payload.len() - codec::measure_size(&part)));
    Some(Record { body, ..record.clone() })
}

/// Returns the record that a message quotes.
pub(super) fn find_quote(record: &Record) -> Option<u64> {
    list_parts(record)?.find_map(|part| {
        if let MessagePart::Quote(sequence) = part { Some(sequence) } else { None }
    })
}

/// Returns whether `record` is a message that is not deleted.
pub fn is_live_message(record: &Record<impl AsRef<[u8]>>) -> bool {
    // [`Content::Text`] is variant 0.
    record.get_payload().is_some_and(|payload| payload.starts_with(&[0]))
}

/// Returns the content and the parts of a conversation's record.
pub fn decode_content(
    record: &Record<impl AsRef<[u8]>>,
) -> Result<(Content, Vec<MessagePart>), Error> {
    let Some(payload) = record.get_payload() else {
        let content =
            if record.is_auxiliary() { Content::DeletedAnnotation } else { Content::Deleted };
        return Ok((content, Vec::new()));
    };
    let mut payload = payload.strip_prefix(&AUXILIARY_PREFIX).unwrap_or(payload);
    let convert_error =
        |error: codec::DecodeError| Error::new(ErrorCode::Internal, error.to_string());
    let (content, mut parts) =
        (codec::decode_next(&mut payload).map_err(convert_error)?, Vec::new());
    while !payload.is_empty() {
        parts.push(codec::decode_next(&mut payload).map_err(convert_error)?);
    }
    Ok((content, parts))
}
