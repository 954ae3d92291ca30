//! Posts and the feed.

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, Page, PostRequest};
use zimra_client::{Acknowledged, Client, PostId};

use super::accounts::AccountSelector;
use super::expansion::expand_posts;
use super::{Created, execute_command, respond_created};
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, Query, create_syntax_problem};
use crate::model::{
    self, ExpandQuery, Feed, List, ListQuery, NewAttachment, Post, SyncQuery, convert_items,
    split_list,
};
use crate::openapi::RequiredKey;
use crate::preference::{PreferHeader, ReturnPreference};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(create_post, get_posts))
        .routes(routes!(get_post, delete_post))
        .routes(routes!(list_replies))
        .routes(routes!(list_posts))
        .routes(routes!(get_feed))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PostBody {
    /// At most 16 KiB of UTF-8. It may be empty only with `attachments` or `repost_of`.
    // Generated constructors take the required fields first, so this one keeps its position.
    #[serde(default)]
    #[schema(required)]
    text: String,
    #[serde(default)]
    #[schema(max_items = 4)]
    attachments: Vec<NewAttachment>,
    reply_to: Option<model::PostId>,
    /// The post that this one shows. It excludes `reply_to` and `attachments`.
    repost_of: Option<model::PostId>,
}

/// Publishes a post, a reply or a repost.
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
    let PostBody { text, attachments, reply_to, repost_of } = body;
    let request = match repost_of {
        Some(_) if reply_to.is_some() || !attachments.is_empty() => {
            let reason = "cannot be combined with reply_to or attachments";
            return Err(create_syntax_problem("repost_of", reason));
        }
        Some(post_id) => PostRequest::Repost { post_id: post_id.0, text },
        None => PostRequest::CreatePost {
            text,
            reply_to: reply_to.map(|id| id.0),
            attachments: convert_items(attachments),
        },
    };
    let mut post = Post::from(caller.execute::<Acknowledged<api::Post>>(request).await?);
    post.text.take_if(|_| preference.is_minimal);
    Ok((preference, respond_created(post)?))
}

/// Returns a post.
#[utoipa::path(
    get, path = "/v1/posts/{id}", tag = "posts", params(ExpandQuery),
    responses((status = OK, description = "The post.", body = Post))
)]
async fn get_post(
    caller: Caller,
    Path(post_id): Path<PostId>,
    Query(expansion): Query<ExpandQuery>,
) -> Result<Json<Post>> {
    let mut post =
        caller.clone().execute::<api::Post>(PostRequest::GetPost { post_id }).await?.into();
    expand_posts(caller, &expansion, std::slice::from_mut(&mut post)).await?;
    Ok(Json(post))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PostsQuery {
    /// Up to 200 ids, separated by commas.
    ids: String,
}

/// Returns the posts with these ids in order, without those that the caller cannot see now.
#[utoipa::path(
    get, path = "/v1/posts", tag = "posts", params(PostsQuery, ExpandQuery),
    responses((status = OK, description = "The posts, in one page.", body = List<Post>))
)]
async fn get_posts(
    caller: Caller,
    Query(query): Query<PostsQuery>,
    Query(expansion): Query<ExpandQuery>,
) -> Result<Json<List<Post>>> {
    let post_ids = split_list(Some(&query.ids)).filter_map(|id| id.parse().ok()).collect();
    request_posts(caller, PostRequest::GetPosts { post_ids }, &expansion).await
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
    get, path = "/v1/posts/{id}/replies", tag = "posts", params(ListQuery, ExpandQuery),
    responses((status = OK, description = "A page of posts.", body = List<Post>))
)]
async fn list_replies(
    caller: Caller,
    Path(post_id): Path<PostId>,
    Query(query): Query<ListQuery>,
    Query(expansion): Query<ExpandQuery>,
) -> Result<Json<List<Post>>> {
    request_posts(caller, PostRequest::ListReplies { post_id, page: query.into() }, &expansion)
        .await
}

/// Lists an account's posts, newest first. `id` may be `me`.
#[utoipa::path(
    get, path = "/v1/accounts/{id}/posts", tag = "posts", params(ListQuery, ExpandQuery),
    responses((status = OK, description = "A page of posts.", body = List<Post>))
)]
async fn list_posts(
    caller: Caller,
    Path(AccountSelector(account_id)): Path<AccountSelector>,
    Query(query): Query<ListQuery>,
    Query(expansion): Query<ExpandQuery>,
) -> Result<Json<List<Post>>> {
    request_posts(caller, PostRequest::ListPosts { account_id, page: query.into() }, &expansion)
        .await
}

/// Lists the caller's own and followed posts, newest first.
#[utoipa::path(
    get, path = "/v1/feed", tag = "posts", params(SyncQuery, ExpandQuery),
    responses((status = OK, description = "A page of the feed.", body = Feed))
)]
async fn get_feed(
    caller: Caller,
    Query(query): Query<SyncQuery>,
    Query(expansion): Query<ExpandQuery>,
) -> Result<Json<Feed>> {
    let request =
        PostRequest::GetFeed { position: query.get_position()?, limit: query.get_limit() };
    let mut page = Feed::from(caller.clone().execute::<api::FeedPage>(request).await?);
    expand_posts(caller, &expansion, &mut page.items).await?;
    Ok(Json(page))
}

async fn request_posts(
    caller: Caller,
    request: PostRequest,
    expansion: &ExpandQuery,
) -> Result<Json<List<Post>>> {
    let mut page = List::from(caller.clone().execute::<Page<api::Post>>(request).await?);
    expand_posts(caller, expansion, &mut page.items).await?;
    Ok(Json(page))
}
