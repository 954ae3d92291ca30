//! Finds many accounts in one request: by their ids or handles, or by the start of a handle.

use futures::future::try_join_all;
use zimra_protocol::api::{AccountSummary, Page};
use zimra_protocol::limits::{MAX_LOOKUP_HANDLES, MAX_PAGE_ITEMS, MAX_SEARCH_RESULTS};
use zimra_protocol::{AccountId, AccountKey, Error};
use zimra_social::accounts::AccountLimit;

use crate::Service;
use crate::validation::{check_item_count, create_field_error, normalize_handle};

/// Counts a read of `reader` that calls many directory shards or cells, or returns `RateLimited`.
pub(crate) fn take_search_token(service: &Service, reader: AccountKey) -> Result<(), Error> {
    super::take_account_token(service, reader, AccountLimit::Searches)
}

pub(super) async fn search_accounts(
    service: &Service,
    reader: AccountKey,
    prefix: &str,
    limit: u32,
) -> Result<Page<AccountSummary>, Error> {
    let prefix = normalize_handle(prefix.trim().trim_start_matches('@')).map_err(|_| {
        create_field_error("prefix", "prefix must have 3 to 30 of the characters a-z, 0-9 and _")
    })?;
    if !(1..=MAX_SEARCH_RESULTS).contains(&limit) {
        let detail = format!("limit must be 1 to {MAX_SEARCH_RESULTS}, but is {limit}");
        return Err(create_field_error("limit", detail));
    }
    take_search_token(service, reader)?;
    // Handles stay taken, so some of them name accounts that the reader cannot see.
    let candidate_count = limit + MAX_SEARCH_RESULTS;
    let mut entries = service.host.search_handles(&prefix, candidate_count).await?;
    entries.sort_unstable();
    let candidates = entries.into_iter().take(candidate_count as usize).map(|(_, owner)| owner);
    let mut items = list_visible_accounts(service, reader, candidates).await?;
    items.truncate(limit as usize);
    Ok(Page { items, next_cursor: None })
}

/// Returns the summaries of `keys` without duplicates, and without the accounts that are hidden,
/// unreachable, or blocked in either direction.
pub(crate) async fn list_visible_accounts(
    service: &Service,
    reader: AccountKey,
    keys: impl IntoIterator<Item = AccountKey>,
) -> Result<Vec<AccountSummary>, Error> {
    let mut accounts = Vec::new();
    {
        let publishing = &service.host.read_cell(reader.cell)?.publishing;
        for key in keys {
            if !publishing.is_blocked_between(reader.index, key) && !accounts.contains(&key) {
                accounts.push(key);
            }
        }
    }
    let summaries = service.read_summaries(reader, &accounts).await?.into_iter().flatten();
    Ok(summaries.filter(|summary| !summary.handle.is_empty()).collect())
}

pub(super) async fn get_accounts(
    service: &Service,
    reader: AccountKey,
    account_ids: &[AccountId],
    handles: &[String],
) -> Result<Page<AccountSummary>, Error> {
    check_item_count("ids", account_ids.len(), MAX_PAGE_ITEMS as usize)?;
    check_item_count("handles", handles.len(), MAX_LOOKUP_HANDLES)?;
    if !handles.is_empty() {
        take_search_token(service, reader)?;
    }
    // No account has an invalid handle.
    let handles = handles.iter().map(|it| it.trim().trim_start_matches('@'));
    let handles = Vec::from_iter(handles.filter_map(|it| normalize_handle(it).ok()));
    let owners = try_join_all(handles.iter().map(|it| service.host.look_up_handle(it))).await?;
    let keys = account_ids.iter().map(|&id| service.shared.cipher.decrypt_account(id));
    let items = list_visible_accounts(service, reader, keys.chain(owners).flatten()).await?;
    Ok(Page { items, next_cursor: None })
}
