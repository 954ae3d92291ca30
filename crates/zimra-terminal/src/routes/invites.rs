//! Invitations to a group by link.

use axum::Json;
use axum::http::StatusCode;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, ConversationRequest};
use zimra_client::{Client, ConversationId, InviteToken};

use super::{Created, execute_command, respond_created};
use crate::caller::Caller;
use crate::extract::{EmptyBody, Path};
use crate::model::Conversation;
use crate::openapi::RequiredKey;
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(create_invite, revoke_invite))
        .routes(routes!(get_invite))
        .routes(routes!(accept_invite))
}

/// A new invitation.
#[derive(Serialize, ToSchema)]
struct NewInvite {
    /// Any account that knows it can join the group, for 7 days.
    invite_token: String,
}

/// What an invitation shows of its group.
#[derive(Serialize, ToSchema)]
struct Invite {
    title: String,
    member_count: u32,
}

/// Replaces the invitation of a group. Admins only.
#[utoipa::path(
    post, path = "/v1/conversations/{id}/invite", tag = "conversations", params(RequiredKey),
    responses((status = CREATED, description = "The invitation.", body = NewInvite))
)]
async fn create_invite(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    _: EmptyBody,
) -> Result<Created<NewInvite>> {
    caller.require_key()?;
    let token: InviteToken =
        caller.execute(ConversationRequest::CreateInvite { conversation_id }).await?;
    respond_created(NewInvite { invite_token: token.to_string() })
}

/// Ends the invitation of a group. Admins only.
#[utoipa::path(
    delete, path = "/v1/conversations/{id}/invite", tag = "conversations",
    responses((status = NO_CONTENT, description = "The group has no invitation."))
)]
async fn revoke_invite(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    execute_command(caller, ConversationRequest::RevokeInvite { conversation_id }).await
}

/// Describes the group of an invitation that the caller can accept.
#[utoipa::path(
    get, path = "/v1/invites/{token}", tag = "conversations",
    responses((status = OK, description = "The group.", body = Invite))
)]
async fn get_invite(caller: Caller, Path(token): Path<InviteToken>) -> Result<Json<Invite>> {
    let api::Invite { title, member_count } =
        caller.execute(ConversationRequest::GetInvite { token }).await?;
    Ok(Json(Invite { title, member_count }))
}

/// Joins the group of an invitation.
#[utoipa::path(
    post, path = "/v1/invites/{token}/acceptance", tag = "conversations",
    responses((status = OK, description = "The group.", body = Conversation))
)]
async fn accept_invite(
    caller: Caller,
    Path(token): Path<InviteToken>,
    _: EmptyBody,
) -> Result<Json<Conversation>> {
    let request = ConversationRequest::AcceptInvite { token };
    Ok(Json(caller.execute::<api::Conversation>(request).await?.into()))
}
