//! Follows and blocks.

use axum::Json;
use axum::http::StatusCode;
use serde::Deserialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::api::{AccountSummary, Operation, Page, PostRequest};
use zimra_client::{AccountId, Client};

use super::execute_command;
use crate::caller::Caller;
use crate::extract::{Body, EmptyBody, Path, Query};
use crate::model::{Account, List, ListQuery};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(follow_account, unfollow_account))
        .routes(routes!(list_following))
        .routes(routes!(block_account, unblock_account))
        .routes(routes!(list_blocks))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct FollowBody {
    /// The number of the account's latest posts that enter the feed.
    #[schema(maximum = 20, default = 20)]
    backfill_count: Option<u32>,
}

/// Follows an account, which brings its latest posts into the feed.
#[utoipa::path(
    put, path = "/v1/following/{account_id}", tag = "graph", request_body = Option<FollowBody>,
    responses((status = NO_CONTENT, description = "The caller follows the account."))
)]
async fn follow_account(
    caller: Caller,
    Path(account_id): Path<AccountId>,
    Body(body): Body<FollowBody>,
) -> Result<StatusCode> {
    let request = match body.backfill_count {
        Some(backfill_count) => PostRequest::FollowWithBackfill { account_id, backfill_count },
        None => PostRequest::SetFollowing { account_id, is_following: true },
    };
    execute_command(caller, request).await
}

/// Stops following an account.
#[utoipa::path(
    delete, path = "/v1/following/{account_id}", tag = "graph",
    responses((status = NO_CONTENT, description = "The caller does not follow the account."))
)]
async fn unfollow_account(
    caller: Caller,
    Path(account_id): Path<AccountId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    let request = PostRequest::SetFollowing { account_id, is_following: false };
    execute_command(caller, request).await
}

/// Lists the accounts that the caller follows.
#[utoipa::path(
    get, path = "/v1/following", tag = "graph", params(ListQuery),
    responses((status = OK, description = "A page of accounts.", body = List<Account>))
)]
async fn list_following(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<List<Account>>> {
    request_accounts(caller, PostRequest::ListFollowing { page: query.into() }).await
}

/// Blocks an account, which stops messages, titles, group adds, follows and replies between the two.
#[utoipa::path(
    put, path = "/v1/blocks/{account_id}", tag = "graph",
    responses((status = NO_CONTENT, description = "The caller blocks the account."))
)]
async fn block_account(
    caller: Caller,
    Path(account_id): Path<AccountId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    let request = PostRequest::SetBlocked { account_id, is_blocked: true };
    execute_command(caller, request).await
}

/// Stops blocking an account.
#[utoipa::path(
    delete, path = "/v1/blocks/{account_id}", tag = "graph",
    responses((status = NO_CONTENT, description = "The caller does not block the account."))
)]
async fn unblock_account(
    caller: Caller,
    Path(account_id): Path<AccountId>,
    _: EmptyBody,
) -> Result<StatusCode> {
    let request = PostRequest::SetBlocked { account_id, is_blocked: false };
    execute_command(caller, request).await
}

/// Lists the accounts that the caller blocks.
#[utoipa::path(
    get, path = "/v1/blocks", tag = "graph", params(ListQuery),
    responses((status = OK, description = "A page of accounts.", body = List<Account>))
)]
async fn list_blocks(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<List<Account>>> {
    request_accounts(caller, PostRequest::ListBlocks { page: query.into() }).await
}

pub(super) async fn request_accounts(
    caller: Caller,
    request: impl Into<Operation>,
) -> Result<Json<List<Account>>> {
    Ok(Json(caller.execute::<Page<AccountSummary>>(request).await?.into()))
}
