//! Finding people.

use axum::Json;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use zimra_client::Client;
use zimra_client::api::{AccountRequest, PostRequest};
use zimra_protocol::limits::MAX_SEARCH_RESULTS;

use super::graph::request_accounts;
use crate::caller::Caller;
use crate::extract::Query;
use crate::model::{Account, List, ListQuery, split_list};
use crate::problem::Result;

pub(super) fn build_router() -> OpenApiRouter<Client> {
    OpenApiRouter::new()
        .routes(routes!(get_accounts))
        .routes(routes!(search_accounts))
        .routes(routes!(list_followers))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AccountsQuery {
    /// Up to 200 ids, separated by commas.
    ids: Option<String>,
    /// Up to 100 handles, separated by commas.
    handles: Option<String>,
}

/// Returns the accounts with these ids and handles in order, without those that the caller cannot see now.
#[utoipa::path(
    get, path = "/v1/accounts", tag = "accounts", params(AccountsQuery),
    responses((status = OK, description = "The accounts, in one page.", body = List<Account>))
)]
async fn get_accounts(
    caller: Caller,
    Query(query): Query<AccountsQuery>,
) -> Result<Json<List<Account>>> {
    let account_ids = split_list(query.ids.as_deref()).filter_map(|id| id.parse().ok()).collect();
    let handles = split_list(query.handles.as_deref()).map(str::to_owned).collect();
    request_accounts(caller, AccountRequest::GetAccounts { account_ids, handles }).await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SearchQuery {
    /// The first 3 or more characters of a handle, in any case, with or without `@`.
    prefix: String,
    /// The greatest number of items.
    #[param(minimum = 1, maximum = 20, default = 20)]
    limit: Option<u32>,
}

/// Returns the accounts whose handles start with a prefix, by handle.
#[utoipa::path(
    get, path = "/v1/accounts/search", tag = "accounts", params(SearchQuery),
    responses((status = OK, description = "The accounts, in one page.", body = List<Account>))
)]
async fn search_accounts(
    caller: Caller,
    Query(query): Query<SearchQuery>,
) -> Result<Json<List<Account>>> {
    let (prefix, limit) = (query.prefix, query.limit.unwrap_or(MAX_SEARCH_RESULTS));
    request_accounts(caller, AccountRequest::SearchAccounts { prefix, limit }).await
}

/// Lists the accounts that follow the caller.
#[utoipa::path(
    get, path = "/v1/followers", tag = "graph", params(ListQuery),
    responses((status = OK, description = "A page of accounts.", body = List<Account>))
)]
async fn list_followers(
    caller: Caller,
    Query(query): Query<ListQuery>,
) -> Result<Json<List<Account>>> {
    request_accounts(caller, PostRequest::ListFollowers { page: query.into() }).await
}
