//! Converts the options of a send to stored parts, and those to the details of a message.

use zimra_protocol::api::{MessageDetails, SendOptions};
use zimra_protocol::{Error, ErrorCode};
use zimra_social::messaging::{MessagePart, encode_message};
use zimra_social::streams::Body;

use crate::validation::check_text;

/// Validates the content of a send, and returns its payload.
pub(super) fn encode_send(text: &str, options: Option<&SendOptions>) -> Result<Body, Error> {
    check_text(text)?;
    let mut parts = Vec::new();
    if let Some(sequence) = options.and_then(|it| it.reply_to_sequence) {
        if !(1..=i64::MAX as u64).contains(&sequence) {
            let detail = format!("reply_to_sequence must be 1 to {}, but is {sequence}", i64::MAX);
            return Err(
                Error::new(ErrorCode::InvalidRequest, detail).with_field("reply_to_sequence")
            );
        }
        parts.push(MessagePart::Quote(sequence));
    }
    Ok(encode_message(text, &parts))
}

pub(super) fn build_details(parts: Vec<MessagePart>) -> Option<Box<MessageDetails>> {
    let mut details = None::<Box<MessageDetails>>;
    for part in parts {
        let details = details.get_or_insert_default();
        match part {
            MessagePart::Quote(sequence) => details.reply_to_sequence = Some(sequence),
        }
    }
    details
}
