//! Likes and notifications.

use axum::Json;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{self, Page, PostRequest};
use zimra_client::{Client, PostId};

use super::execute_command;
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, Query, create_syntax_problem};
use crate::model::{self, Account, Cursor, List, ListQuery, Post, Time, convert_items};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(like_post, unlike_post))
        .routes(routes!(list_likes))
        .routes(routes!(list_notifications))
        .routes(routes!(mark_notifications_read))
}

/// Likes a post.
#[utoipa::path(
    put, path = "/v1/posts/{id}/like", tag = "posts",
    responses((status = NO_CONTENT, description = "The caller likes the post."))
)]
async fn like_post(
    caller: Caller,
    Path(post_id): Path<PostId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    execute_command(caller, PostRequest::SetLiked { post_id, is_liked: true }).await
}

/// Removes the caller's like of a post.
#[utoipa::path(
    delete, path = "/v1/posts/{id}/like", tag = "posts",
    responses((status = NO_CONTENT, description = "The caller does not like the post."))
)]
async fn unlike_post(
    caller: Caller,
    Path(post_id): Path<PostId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    execute_command(caller, PostRequest::SetLiked { post_id, is_liked: false }).await
}

/// A like or its removal. It supersedes the earlier changes of its post.
#[derive(Serialize, ToSchema)]
pub(super) struct LikeChange {
    post_id: model::PostId,
    liked: bool,
    created_at: Time,
}

impl From<api::LikeChange> for LikeChange {
    fn from(api::LikeChange { post_id, is_liked, created_at }: api::LikeChange) -> Self {
        Self { post_id: model::PostId(post_id), liked: is_liked, created_at: Time(created_at) }
    }
}

/// Lists the changes of the caller's likes, newest first.
#[utoipa::path(
    get, path = "/v1/likes", tag = "posts", params(ListQuery),
    responses((status = OK, description = "A page of changes.", body = List<LikeChange>))
)]
async fn list_likes(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<List<LikeChange>>> {
    let request = PostRequest::ListLikes { page: query.into() };
    Ok(Json(caller.execute::<Page<api::LikeChange>>(request).await?.into()))
}

/// A repost with a text is a `mention`.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum NotificationKind {
    Reply,
    Mention,
    Follow,
    Like,
    Repost,
}

/// What other accounts did.
#[derive(Serialize, ToSchema)]
struct Notification {
    /// Numbers the caller's notifications from 1.
    sequence: u64,
    kind: NotificationKind,
    actor: Account,
    /// The number of accounts that acted. `actor` is the last, and has empty names if the caller cannot see it.
    actor_count: u32,
    /// The new post for a reply or mention, and the caller's for a like or repost.
    #[schema(required)]
    post_id: Option<model::PostId>,
    /// That post. Absent if its cell is unreachable.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    post: Option<Post>,
    created_at: Time,
}

impl From<api::Notification> for Notification {
    fn from(item: api::Notification) -> Self {
        Self {
            sequence: item.sequence,
            kind: match item.kind {
                api::NotificationKind::Reply => NotificationKind::Reply,
                api::NotificationKind::Mention => NotificationKind::Mention,
                api::NotificationKind::Follow => NotificationKind::Follow,
                api::NotificationKind::Like => NotificationKind::Like,
                api::NotificationKind::Repost => NotificationKind::Repost,
            },
            actor: item.actor.into(),
            actor_count: item.actor_count,
            post_id: item.post_id.map(model::PostId),
            post: item.post.map(Post::from),
            created_at: Time(item.created_at),
        }
    }
}

/// One page of notifications, newest first.
#[derive(Serialize, ToSchema)]
struct NotificationList {
    /// Those of deleted posts and of blocked or hidden accounts are omitted.
    items: Vec<Notification>,
    /// The `cursor` of the next page, or null on the last page.
    #[schema(required)]
    next_cursor: Option<Cursor>,
    /// The number of the newest notification, which may be omitted.
    last_sequence: u64,
    /// The last notification that is read, on any device.
    read_sequence: u64,
    /// The notifications after `read_sequence`, without those that this page omits.
    unread_count: u64,
}

/// The data of the events `notification` and `notifications_read`.
#[derive(Serialize, ToSchema)]
pub(crate) struct NotificationEvent {
    /// The new notification, or the last one that is read.
    pub(crate) sequence: u64,
}

/// Lists the replies, mentions, follows, likes and reposts that concern the caller, newest first.
#[utoipa::path(
    get, path = "/v1/notifications", tag = "posts", params(ListQuery),
    responses((status = OK, description = "A page of notifications.", body = NotificationList))
)]
async fn list_notifications(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<NotificationList>> {
    let api::NotificationPage { items, next_cursor, last_sequence, read_sequence, unread_count } =
        caller.execute(PostRequest::ListNotifications { page: query.into() }).await?;
    let (items, next_cursor) = (convert_items(items), next_cursor.map(Cursor));
    Ok(Json(NotificationList { items, next_cursor, last_sequence, read_sequence, unread_count }))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct NotificationsReadBody {
    /// At most `last_sequence`. A lower value than before changes nothing.
    #[serde(deserialize_with = "crate::extract::deserialize_sequence")]
    #[schema(value_type = u64, required)]
    sequence: Option<u64>,
}

/// Marks the caller's notifications as read, up to a sequence number.
#[utoipa::path(
    put, path = "/v1/notifications/read", tag = "posts", request_body = NotificationsReadBody,
    responses((status = NO_CONTENT, description = "The position is stored."))
)]
async fn mark_notifications_read(
    caller: Caller,
    Body(body): Body<NotificationsReadBody>,
) -> Result<StatusCode> {
    let sequence =
        body.sequence.ok_or_else(|| create_syntax_problem("sequence", "must be a number"))?;
    execute_command(caller, PostRequest::MarkNotificationsRead { sequence }).await
}
