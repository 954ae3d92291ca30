//! Messages and read positions.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, ConversationRequest, MessageRange, SendOptions};
use zimra_client::{Acknowledged, Client, ConversationId, ErrorCode, MessagePage};
use zimra_protocol::ParseIdError;
use zimra_protocol::limits::DEFAULT_MESSAGE_PAGE_ITEMS;

use super::{Created, execute_command, respond_created};
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, Query, create_syntax_problem};
use crate::model::{Message, NewAttachment, convert_items};
use crate::openapi::RequiredKey;
use crate::preference::{PreferHeader, ReturnPreference};
use crate::problem::{Result, create_field_problem};

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(send_message, list_messages))
        .routes(routes!(delete_message))
        .routes(routes!(mark_read))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MessageBody {
    /// At most 16 KiB of UTF-8. It may be empty only with `attachments`.
    // Generated constructors take the required fields first, so this one keeps its position.
    #[serde(default)]
    #[schema(required)]
    text: String,
    #[serde(default)]
    #[schema(max_items = 4)]
    attachments: Vec<NewAttachment>,
    /// An earlier record of the conversation, which the message quotes.
    #[schema(minimum = 1)]
    #[serde(default, deserialize_with = "crate::extract::deserialize_sequence")]
    reply_to_sequence: Option<u64>,
    /// The last record that the caller has read. The send raises the read position only that far,
    /// and without it to the new message.
    #[serde(default, deserialize_with = "crate::extract::deserialize_sequence")]
    read_sequence: Option<u64>,
}

/// Appends a message to a conversation.
#[utoipa::path(
    post, path = "/v1/conversations/{id}/messages", tag = "messages", params(RequiredKey, PreferHeader),
    request_body = MessageBody,
    responses((status = CREATED, description = "The message is on two satellites.", body = Message))
)]
async fn send_message(
    caller: Caller,
    preference: ReturnPreference,
    Path(conversation_id): Path<ConversationId>,
    Body(MessageBody { text, attachments, reply_to_sequence, read_sequence }): Body<MessageBody>,
) -> Result<(ReturnPreference, Created<Message>)> {
    caller.require_key()?;
    let options =
        SendOptions { reply_to_sequence, read_sequence, attachments: convert_items(attachments) }
            .into_field();
    let request = ConversationRequest::SendMessage { conversation_id, text, options };
    let mut message = Message::from(caller.execute::<Acknowledged<api::Message>>(request).await?);
    message.text.take_if(|_| preference.is_minimal);
    Ok((preference, respond_created(message)?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct MessageQuery {
    /// The greatest number of messages.
    #[param(minimum = 1, maximum = 200, default = 50)]
    limit: Option<u32>,
    /// Selects the messages that directly follow this sequence number.
    after: Option<u64>,
    /// Selects the messages that directly precede this sequence number.
    before: Option<u64>,
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
}

impl MessageQuery {
    fn get_range(&self, id: ConversationId, client: &Client) -> Result<MessageRange> {
        for (field, sequence) in [("after", self.after), ("before", self.before)] {
            if sequence.is_some_and(|sequence| i64::try_from(sequence).is_err()) {
                return Err(create_syntax_problem(field, format!("must be at most {}", i64::MAX)));
            }
        }
        match (self.after, self.before, &self.cursor) {
            (None, None, None) => Ok(MessageRange::Newest),
            (Some(sequence), None, None) => Ok(MessageRange::After(sequence)),
            (None, Some(sequence), None) => Ok(MessageRange::Before(sequence)),
            (None, None, Some(cursor)) => parse_cursor(cursor, id, client),
            (.., None) => Err(create_syntax_problem("before", "cannot be combined with after")),
            _ => Err(create_syntax_problem("cursor", "cannot be combined with after or before")),
        }
    }
}

/// A cursor names its conversation, whose id changes with each restore from a backup. As for other
/// lists, a restored cluster cannot tell another list's cursor from an earlier one.
fn parse_cursor(cursor: &str, id: ConversationId, client: &Client) -> Result<MessageRange> {
    let create_invalid = || create_field_problem(ErrorCode::InvalidCursor, "cursor", ParseIdError);
    let mut parts = cursor.trim().splitn(3, '-');
    let range = match (parts.next(), parts.next().map(str::parse)) {
        (Some("after"), Some(Ok(sequence))) => MessageRange::After(sequence),
        (Some("before"), Some(Ok(sequence))) => MessageRange::Before(sequence),
        _ => return Err(create_invalid()),
    };
    match parts.next().map(str::parse).transpose().map_err(|ParseIdError| create_invalid())? {
        Some::<ConversationId>(cursor_id) if cursor_id == id => Ok(range),
        _ if client.is_cluster_restored() => {
            let reason = "it predates a restore from a backup, or is of another conversation";
            Err(create_field_problem(ErrorCode::CursorExpired, "cursor", reason))
        }
        Some(_) => Err(create_invalid()),
        // The cursors of versions up to 0.4.0 name no conversation.
        None => Ok(range),
    }
}

fn format_next_cursor(
    id: ConversationId,
    range: MessageRange,
    page: &MessagePage,
) -> Option<String> {
    match range {
        _ if !page.has_more => None,
        MessageRange::After(_) => Some(format!("after-{}-{id}", page.items.last()?.sequence)),
        _ => Some(format!("before-{}-{id}", page.items.first()?.sequence)),
    }
}

/// One page of a conversation, oldest first.
#[derive(Serialize, ToSchema)]
struct MessageList {
    items: Vec<Message>,
    /// The `cursor` of the next page in the direction of the request, or null.
    #[schema(required)]
    next_cursor: Option<String>,
    /// Whether there is such a page.
    has_more: bool,
}

/// Lists messages, by default the newest. Give at most one of `after`, `before` and `cursor`.
#[utoipa::path(
    get, path = "/v1/conversations/{id}/messages", tag = "messages", params(MessageQuery),
    responses((status = OK, description = "A page of messages.", body = MessageList))
)]
async fn list_messages(
    State(client): State<Client>,
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Query(query): Query<MessageQuery>,
) -> Result<Json<MessageList>> {
    let range = query.get_range(conversation_id, &client)?;
    let limit = query.limit.unwrap_or(DEFAULT_MESSAGE_PAGE_ITEMS);
    let request = ConversationRequest::ListMessages { conversation_id, range, limit };
    let page: MessagePage = caller.execute(request).await?;
    let next_cursor = format_next_cursor(conversation_id, range, &page);
    Ok(Json(MessageList { items: convert_items(page.items), next_cursor, has_more: page.has_more }))
}

/// Replaces one of the caller's messages with a tombstone that has the same sequence number.
#[utoipa::path(
    delete, path = "/v1/conversations/{id}/messages/{sequence}", tag = "messages",
    responses((status = NO_CONTENT, description = "The message is deleted."))
)]
async fn delete_message(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Path(sequence): Path<u64, 1>,
    _: EmptyBody,
) -> Result<StatusCode> {
    let request = ConversationRequest::DeleteMessage { conversation_id, sequence };
    execute_command(caller, request).await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReadBody {
    /// The last message that the caller has read. A lower value than before changes nothing.
    sequence: u64,
}

/// Raises the caller's read position, on all devices.
#[utoipa::path(
    put, path = "/v1/conversations/{id}/read", tag = "messages", request_body = ReadBody,
    responses((status = NO_CONTENT, description = "The position is stored."))
)]
async fn mark_read(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Body(ReadBody { sequence }): Body<ReadBody>,
) -> Result<StatusCode> {
    let request = ConversationRequest::MarkRead { conversation_id, sequence };
    execute_command(caller, request).await
}
