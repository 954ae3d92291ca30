//! Edits and reactions.

use axum::Json;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, ConversationRequest};
use zimra_client::{Acknowledged, Client, ConversationId};

use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path};
use crate::model::Message;
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(edit_message))
        .routes(routes!(set_reaction, remove_reaction))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct EditBody {
    /// At most 16 KiB of UTF-8. It may be empty if the message has an attachment.
    text: String,
}

/// Gives one of the caller's messages a new text, at most 5 times and within 15 minutes.
#[utoipa::path(
    patch, path = "/v1/conversations/{id}/messages/{sequence}", tag = "messages",
    request_body = EditBody,
    responses((status = OK, description = "The record of the edit.", body = Message))
)]
async fn edit_message(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Path(sequence): Path<u64, 1>,
    Body(EditBody { text }): Body<EditBody>,
) -> Result<Json<Message>> {
    append_record(caller, ConversationRequest::EditMessage { conversation_id, sequence, text })
        .await
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReactionBody {
    /// At most 64 bytes of UTF-8.
    #[schema(min_length = 1, example = "👍")]
    emoji: String,
}

/// Replaces the caller's reaction to a message.
#[utoipa::path(
    put, path = "/v1/conversations/{id}/messages/{sequence}/reaction", tag = "messages",
    request_body = ReactionBody,
    responses((status = OK, description = "The record of the reaction.", body = Message))
)]
async fn set_reaction(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Path(sequence): Path<u64, 1>,
    Body(ReactionBody { emoji }): Body<ReactionBody>,
) -> Result<Json<Message>> {
    let emoji = Some(emoji);
    append_record(caller, ConversationRequest::SetReaction { conversation_id, sequence, emoji })
        .await
}

/// Removes the caller's reaction to a message.
#[utoipa::path(
    delete, path = "/v1/conversations/{id}/messages/{sequence}/reaction", tag = "messages",
    responses((status = OK, description = "The record of the removal.", body = Message))
)]
async fn remove_reaction(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Path(sequence): Path<u64, 1>,
    _: EmptyBody,
) -> Result<Json<Message>> {
    append_record(
        caller,
        ConversationRequest::SetReaction { conversation_id, sequence, emoji: None },
    )
    .await
}

async fn append_record(caller: Caller, request: ConversationRequest) -> Result<Json<Message>> {
    Ok(Json(caller.execute::<Acknowledged<api::Message>>(request).await?.into()))
}
