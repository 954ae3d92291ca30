//! The export of an account's data.

use axum::Json;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, AccountRequest};
use zimra_client::{Client, ErrorCode};

use super::engagement::LikeChange;
use super::settings::Settings;
use crate::caller::Caller;
use crate::extract::Query;
use crate::model::{
    Account, Attachment, Conversation, Media, Message, PostId, Session, Time, convert_items,
};
use crate::problem::{Result, create_field_problem};

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new().routes(routes!(export_account))
}

/// What an account has stored about itself.
#[derive(Serialize, ToSchema)]
struct ExportedAccount {
    #[serde(flatten)]
    names: Account,
    bio: String,
    created_at: Time,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    avatar: Option<Media>,
    settings: Settings,
    sessions: Vec<Session>,
}

impl From<api::ExportedAccount> for ExportedAccount {
    fn from(account: api::ExportedAccount) -> Self {
        Self {
            names: account.names.into(),
            bio: account.bio,
            created_at: Time(account.created_at),
            avatar: account.avatar.map(Media::from),
            settings: account.settings.into(),
            sessions: convert_items(account.sessions),
        }
    }
}

/// What its author has written of a post.
#[derive(Serialize, ToSchema)]
struct ExportedPost {
    post_id: PostId,
    text: String,
    #[schema(required)]
    reply_to: Option<PostId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    repost_of: Option<PostId>,
    created_at: Time,
    attachments: Vec<Attachment>,
}

impl From<api::ExportedPost> for ExportedPost {
    fn from(post: api::ExportedPost) -> Self {
        Self {
            post_id: PostId(post.post_id),
            text: post.text,
            reply_to: post.reply_to.map(PostId),
            repost_of: post.repost_of.map(PostId),
            created_at: Time(post.created_at),
            attachments: convert_items(post.attachments),
        }
    }
}

/// A part of an account's data. Joining each list over all pages gives the whole.
#[derive(Serialize, ToSchema)]
struct ExportPage {
    /// Only the first page has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    account: Option<ExportedAccount>,
    following: Vec<Account>,
    blocks: Vec<Account>,
    likes: Vec<LikeChange>,
    posts: Vec<ExportedPost>,
    /// Hidden ones too, each without its `last_message`.
    conversations: Vec<Conversation>,
    /// The records that the account has added to its conversations.
    messages: Vec<Message>,
    /// The `cursor` of the next page, or null on the last page.
    #[schema(required)]
    next_cursor: Option<String>,
}

impl From<api::ExportPage> for ExportPage {
    fn from(page: api::ExportPage) -> Self {
        Self {
            account: page.account.map(ExportedAccount::from),
            following: convert_items(page.following),
            blocks: convert_items(page.blocks),
            likes: convert_items(page.likes),
            posts: convert_items(page.posts),
            conversations: Vec::from_iter(page.conversation.map(Conversation::from)),
            messages: convert_items(page.messages),
            next_cursor: page.next_cursor.map(|it| it.to_string()),
        }
    }
}

/// Returns `page` as the HTTP API does, on one line.
pub fn encode_export_page(page: api::ExportPage) -> serde_json::Result<String> {
    serde_json::to_string(&ExportPage::from(page))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ExportQuery {
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
}

/// Returns a page of the caller's own data.
#[utoipa::path(
    get, path = "/v1/accounts/me/export", tag = "accounts", params(ExportQuery),
    responses((status = OK, description = "A page of the export.", body = ExportPage))
)]
async fn export_account(
    caller: Caller,
    Query(query): Query<ExportQuery>,
) -> Result<Json<ExportPage>> {
    let cursor = query.cursor.map(|it| it.parse::<api::ExportCursor>()).transpose();
    let cursor =
        cursor.map_err(|error| create_field_problem(ErrorCode::InvalidCursor, "cursor", error))?;
    Ok(Json(caller.execute::<api::ExportPage>(AccountRequest::Export { cursor }).await?.into()))
}
