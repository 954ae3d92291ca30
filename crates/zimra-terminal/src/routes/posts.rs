//! Posts and the feed.

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, Page, PostRequest};
use zimra_client::{Acknowledged, Client, PostId};

use super::accounts::AccountSelector;
use super::{Created, execute_command, respond_created};
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, Query};
use crate::model::{self, Feed, List, ListQuery, NewAttachment, Post, SyncQuery, convert_items};
use crate::openapi::RequiredKey;
use crate::preference::{PreferHeader, ReturnPreference};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(create_post))
        .routes(routes!(get_post, delete_post))
        .routes(routes!(list_replies))
        .routes(routes!(list_posts))
        .routes(routes!(get_feed))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PostBody {
    /// At most 16 KiB of UTF-8. It may be empty only with `attachments`.
    // Generated constructors take the required fields first, so this one keeps its position.
    #[serde(default)]
    #[schema(required)]
    text: String,
    #[serde(default)]
    #[schema(max_items = 4)]
    attachments: Vec<NewAttachment>,
    reply_to: Option<model::PostId>,
}

/// Publishes a post or a reply.
#[utoipa::path(
    post, path = "/v1/posts", tag = "posts", params(RequiredKey, PreferHeader), request_body = PostBody,
    responses((status = CREATED, description = "The post is on two satellites.", body = Post))
)]
async fn create_post(
    caller: Caller,
    preference: ReturnPreference,
    Body(body): Body<PostBody>,
) -> Result<(ReturnPreference, Created<Post>)> {
    caller.require_key()?;
    let request = PostRequest::CreatePost {
        text: body.text,
        reply_to: body.reply_to.map(|id| id.0),
        attachments: convert_items(body.attachments),
    };
    let mut post = Post::from(caller.execute::<Acknowledged<api::Post>>(request).await?);
    post.text.take_if(|_| preference.is_minimal);
    Ok((preference, respond_created(post)?))
}

/// Returns a post.
#[utoipa::path(
    get, path = "/v1/posts/{id}", tag = "posts",
    responses((status = OK, description = "The post.", body = Post))
)]
async fn get_post(caller: Caller, Path(post_id): Path<PostId>) -> Result<Json<Post>> {
    let request = PostRequest::GetPost { post_id };
    Ok(Json(caller.execute::<api::Post>(request).await?.into()))
}

/// Deletes one of the caller's posts.
#[utoipa::path(
    delete, path = "/v1/posts/{id}", tag = "posts",
    responses((status = NO_CONTENT, description = "The post is deleted."))
)]
async fn delete_post(
    caller: Caller,
    Path(post_id): Path<PostId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    execute_command(caller, PostRequest::DeletePost { post_id }).await
}

/// Lists the replies to a post, oldest first.
#[utoipa::path(
    get, path = "/v1/posts/{id}/replies", tag = "posts", params(ListQuery),
    responses((status = OK, description = "A page of posts.", body = List<Post>))
)]
async fn list_replies(
    caller: Caller,
    Path(post_id): Path<PostId>,
    Query(query): Query<ListQuery>,
) -> Result<Json<List<Post>>> {
    request_posts(caller, PostRequest::ListReplies { post_id, page: query.into() }).await
}

/// Lists an account's posts, newest first. `id` may be `me`.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/posts", tag = "posts", params(ListQuery),
    responses((status = OK, description = "A page of posts.", body = List<Post>))
)]
async fn list_posts(
    caller: Caller,
    Path(AccountSelector(account_id)): Path<AccountSelector>,
    Query(query): Query<ListQuery>,
) -> Result<Json<List<Post>>> {
    request_posts(caller, PostRequest::ListPosts { account_id, page: query.into() }).await
}

/// Lists the caller's own and followed posts, newest first.
#[utoipa::path(
    get, path = "/v1/feed", tag = "posts", params(SyncQuery),
    responses((status = OK, description = "A page of the feed.", body = Feed))
)]
async fn get_feed(caller: Caller, Query(query): Query<SyncQuery>) -> Result<Json<Feed>> {
    let request =
        PostRequest::GetFeed { position: query.get_position()?, limit: query.get_limit() };
    Ok(Json(caller.execute::<api::FeedPage>(request).await?.into()))
}

async fn request_posts(caller: Caller, request: PostRequest) -> Result<Json<List<Post>>> {
    Ok(Json(caller.execute::<Page<api::Post>>(request).await?.into()))
}
