//! The payload of a conversation's record.

use serde::Serialize;
use zimra_protocol::api::MessageContent;
use zimra_protocol::{AccountKey, Error, ErrorCode, codec};

use crate::streams::{Body, Record};

/// The text or change that a record holds.
pub type Content = MessageContent<AccountKey>;

/// Encodes [`Content::Text`] without first copying `text`.
pub fn encode_text(text: &str) -> Body {
    #[derive(Serialize)]
    enum BorrowedContent<'a> {
        Text(&'a str),
    }
    Body::Payload(codec::encode(&BorrowedContent::Text(text)))
}

pub(super) fn encode_content(content: &Content) -> Body {
    Body::Payload(codec::encode(content))
}

/// Returns whether `record` is a message that is not deleted.
pub fn is_live_message(record: &Record<impl AsRef<[u8]>>) -> bool {
    // [`Content::Text`] is variant 0.
    record.get_payload().is_some_and(|payload| payload.starts_with(&[0]))
}

/// Returns the content of a conversation's record.
pub fn decode_content(record: &Record) -> Result<Content, Error> {
    let Some(payload) = record.get_payload() else { return Ok(Content::Deleted) };
    codec::decode(payload).map_err(|error| Error::new(ErrorCode::Internal, error.to_string()))
}
