//! Converts the options of a send to stored parts, and those to the details of a message.

use zimra_protocol::api::{Attachment, MediaPurpose, MessageDetails, SendOptions};
use zimra_protocol::{Error, ErrorCode, MediaKey};
use zimra_social::Rules;
use zimra_social::messaging::{MessagePart, encode_message};
use zimra_social::streams::Body;

use crate::Service;
use crate::media::{check_text_with_attachments, decrypt_attachments};
use crate::writes::Caller;

/// Validates the content of a send, and returns its payload.
pub(super) fn encode_send(
    caller: Caller<'_>,
    text: &str,
    options: Option<&SendOptions>,
) -> Result<Body, Error> {
    let attachments = options.map_or(&[][..], |it| &it.attachments);
    check_text_with_attachments(text, attachments.len())?;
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
    if !attachments.is_empty() {
        let attachments = decrypt_attachments(caller, MediaPurpose::Message, attachments)?;
        parts.extend(attachments.into_iter().map(MessagePart::Attachment));
    }
    // The cell's rules never fall, and another cell may have raised its own first.
    if let Some(sequence) = options.and_then(|it| it.read_sequence)
        && (caller.service.has_rules(caller.account.cell, Rules::V0_7)
            || caller.service.get_cluster_rules() >= Rules::V0_7)
    {
        parts.push(MessagePart::ReadSequence(sequence));
    }
    Ok(encode_message(text, &parts))
}

pub(super) fn build_details(
    service: &Service,
    parts: Vec<MessagePart>,
) -> Option<Box<MessageDetails>> {
    let mut details = None::<Box<MessageDetails>>;
    for part in parts {
        match part {
            MessagePart::Quote(sequence) => {
                details.get_or_insert_default().reply_to_sequence = Some(sequence)
            }
            MessagePart::ReadSequence(_) => {}
            MessagePart::Attachment(it) => {
                details.get_or_insert_default().attachments.push(service.encrypt_attachment(&it))
            }
        }
    }
    details
}

pub(super) fn list_attachments(parts: Vec<MessagePart>) -> Vec<Attachment<MediaKey>> {
    let find_attachment = |part| match part {
        MessagePart::Attachment(attachment) => Some(attachment),
        _ => None,
    };
    parts.into_iter().filter_map(find_attachment).collect()
}
