//! Conversations and their members.

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, ConversationRequest, SyncPage};
use zimra_client::{AccountId, Client, ConversationId};

use super::{Created, execute_command, respond_created};
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, Query};
use crate::model::{self, Conversation, ConversationState, Role, SyncList, SyncQuery};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(create_conversation, list_conversations))
        .routes(routes!(get_conversation, set_title))
        .routes(routes!(add_member, remove_member))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ConversationBody {
    /// The members other than the caller.
    member_ids: Vec<model::AccountId>,
    /// At most 256 bytes.
    title: Option<String>,
}

/// Opens a direct conversation, or creates a group.
///
/// A title or several members make a group, which requires `Idempotency-Key`.
#[utoipa::path(
    post, path = "/v1/conversations", tag = "conversations", request_body = ConversationBody,
    responses((status = CREATED, description = "The conversation.", body = Conversation))
)]
async fn create_conversation(
    caller: Caller,
    Body(ConversationBody { member_ids, title }): Body<ConversationBody>,
) -> Result<Created<Conversation>> {
    if title.is_some() || member_ids.len() > 1 {
        caller.require_key()?;
    }
    let member_ids = member_ids.into_iter().map(|id| id.0).collect();
    let request = ConversationRequest::CreateConversation { member_ids, title };
    respond_created(request_conversation(caller, request).await?)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ListOptions {
    /// Whether the caller accepts the `kind` `unresolved`. Otherwise such a list gets 503.
    #[param(default = false)]
    allow_unresolved: Option<bool>,
    /// Lists only conversations in this state, and by default all but `hidden` ones. `since` ignores it.
    #[param(inline)]
    state: Option<ConversationState>,
}

/// Lists the caller's conversations, most recent first.
#[utoipa::path(
    get, path = "/v1/conversations", tag = "conversations", params(SyncQuery, ListOptions, model::ExpandQuery),
    responses((status = OK, description = "A page of conversations.", body = SyncList<Conversation>))
)]
async fn list_conversations(
    caller: Caller,
    Query(query): Query<SyncQuery>,
    Query(options): Query<ListOptions>,
    Query(expansion): Query<model::ExpandQuery>,
) -> Result<Json<SyncList<Conversation>>> {
    let (position, limit) = (query.get_position()?, query.get_limit());
    let allow_unresolved = options.allow_unresolved.unwrap_or(false);
    let request = match options.state.map(api::ConversationState::from) {
        Some(state) => ConversationRequest::ListConversationsInState {
            state,
            position,
            limit,
            allow_unresolved,
        },
        None => ConversationRequest::ListConversations { position, limit, allow_unresolved },
    };
    let page: SyncPage<api::Conversation> = caller.clone().execute(request).await?;
    let mut page = SyncList::from(page);
    super::expansion::expand_rows(caller, &expansion, &mut page.items).await?;
    Ok(Json(page))
}

/// Returns a conversation with its members.
#[utoipa::path(
    get, path = "/v1/conversations/{id}", tag = "conversations",
    responses((status = OK, description = "The conversation.", body = Conversation))
)]
async fn get_conversation(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
) -> Result<Json<Conversation>> {
    let request = ConversationRequest::GetConversation { conversation_id };
    request_conversation(caller, request).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct TitleBody {
    /// At most 256 bytes.
    title: String,
}

/// Changes a group's title, as an admin.
#[utoipa::path(
    patch, path = "/v1/conversations/{id}", tag = "conversations", request_body = TitleBody,
    responses((status = OK, description = "The changed conversation.", body = Conversation))
)]
async fn set_title(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Body(TitleBody { title }): Body<TitleBody>,
) -> Result<Json<Conversation>> {
    let request = ConversationRequest::SetTitle { conversation_id, title };
    request_conversation(caller, request).await.map(Json)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct MemberBody {
    /// Without it, a new member gets `member` and an existing one keeps their role.
    role: Option<Role>,
}

/// Adds a member to a group or changes a member's role, as an admin.
#[utoipa::path(
    put, path = "/v1/conversations/{id}/members/{account_id}", tag = "conversations",
    request_body = Option<MemberBody>,
    responses((status = NO_CONTENT, description = "The account is a member."))
)]
async fn add_member(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Path(account_id): Path<AccountId, 1>,
    Body(body): Body<MemberBody>,
) -> Result<StatusCode> {
    let role = body.role.map(api::Role::from);
    let request = ConversationRequest::AddMember { conversation_id, account_id, role };
    execute_command(caller, request).await
}

/// Removes a member from a group, as an admin. Any member can remove themselves.
#[utoipa::path(
    delete, path = "/v1/conversations/{id}/members/{account_id}", tag = "conversations",
    responses((status = NO_CONTENT, description = "The account is not a member."))
)]
async fn remove_member(
    caller: Caller,
    Path(conversation_id): Path<ConversationId>,
    Path(account_id): Path<AccountId, 1>,
    _: EmptyBody,
) -> Result<StatusCode> {
    let request = ConversationRequest::RemoveMember { conversation_id, account_id };
    execute_command(caller, request).await
}

async fn request_conversation(
    caller: Caller,
    request: ConversationRequest,
) -> Result<Conversation> {
    Ok(caller.execute::<api::Conversation>(request).await?.into())
}
