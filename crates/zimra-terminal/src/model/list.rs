//! Pages of lists, and the queries that select them.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use zimra_client::api::{Page, PageQuery, SyncPage, SyncPosition};
use zimra_protocol::limits::DEFAULT_PAGE_ITEMS;

use super::Cursor;
use crate::extract::create_syntax_problem;
use crate::problem::Result;

/// One page of a list.
#[derive(Serialize, ToSchema)]
pub(crate) struct List<T> {
    pub(crate) items: Vec<T>,
    /// The `cursor` of the next page, or null on the last page.
    #[schema(required)]
    next_cursor: Option<Cursor>,
}

impl<T: From<U>, U> From<Page<U>> for List<T> {
    fn from(page: Page<U>) -> Self {
        Self { items: convert_items(page.items), next_cursor: page.next_cursor.map(Cursor) }
    }
}

/// One page of a list that can be refreshed, newest first.
#[derive(Serialize, ToSchema)]
pub(crate) struct SyncList<T> {
    pub(crate) items: Vec<T>,
    /// The `cursor` of the next older page, or null.
    #[schema(required)]
    next_cursor: Option<Cursor>,
    /// The `since` that returns newer items.
    since_cursor: Cursor,
    /// Whether more items follow in the direction of the request.
    has_more: bool,
}

impl<T: From<U>, U> From<SyncPage<U>> for SyncList<T> {
    fn from(page: SyncPage<U>) -> Self {
        Self {
            items: convert_items(page.items),
            next_cursor: page.next_cursor.map(Cursor),
            since_cursor: Cursor(page.since_cursor),
            has_more: page.has_more,
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct ListQuery {
    /// The greatest number of items.
    #[param(minimum = 1, maximum = 200, default = 20)]
    limit: Option<u32>,
    /// The `next_cursor` of the previous page.
    cursor: Option<Cursor>,
}

impl From<ListQuery> for PageQuery {
    fn from(query: ListQuery) -> Self {
        Self {
            cursor: query.cursor.map(|cursor| cursor.0),
            limit: query.limit.unwrap_or(DEFAULT_PAGE_ITEMS),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct ExpandQuery {
    /// Whether items include what they refer to: a post its `parent` or `original`, and the last
    /// message of a group its `sender`.
    #[param(default = false)]
    expand: Option<bool>,
}

impl ExpandQuery {
    pub(crate) fn is_expanded(&self) -> bool {
        self.expand == Some(true)
    }
}

/// Splits the value of a parameter that is a list with commas.
pub(crate) fn split_list(text: Option<&str>) -> impl Iterator<Item = &str> {
    text.unwrap_or_default().split(',').map(str::trim).filter(|item| !item.is_empty())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct SyncQuery {
    /// The greatest number of items.
    #[param(minimum = 1, maximum = 200, default = 20)]
    limit: Option<u32>,
    /// A `next_cursor`, for older items.
    cursor: Option<Cursor>,
    /// A `since_cursor`, for the oldest items that are newer. It excludes `cursor`.
    since: Option<Cursor>,
}

impl SyncQuery {
    pub(crate) fn get_limit(&self) -> u32 {
        self.limit.unwrap_or(DEFAULT_PAGE_ITEMS)
    }

    pub(crate) fn get_position(&self) -> Result<SyncPosition> {
        match (self.cursor, self.since) {
            (None, None) => Ok(SyncPosition::Newest),
            (Some(cursor), None) => Ok(SyncPosition::Before(cursor.0)),
            (None, Some(since)) => Ok(SyncPosition::Since(since.0)),
            _ => Err(create_syntax_problem("since", "cannot be combined with cursor")),
        }
    }
}

pub(crate) fn convert_items<T: From<U>, U>(items: Vec<U>) -> Vec<T> {
    items.into_iter().map(T::from).collect()
}
