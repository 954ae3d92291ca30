//! Lists an account's followers, whom only their own cells know.
//!
//! An order by cell would reveal which accounts share a home. So the follower cells are divided into
//! groups of about `GROUP_CELL_COUNT`, and each group's followers are merged in the order of a keyed hash.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use zimra_protocol::api::{AccountSummary, Page, PageQuery};
use zimra_protocol::hash::hash_integer;
use zimra_protocol::{AccountKey, CellId, CursorKind, Error};

use crate::Service;
use crate::accounts::{list_visible_accounts, take_search_token};
use crate::validation::{check_limit, decrypt_cursor};

const GROUP_CELL_COUNT: usize = 32;
/// A position is the number of groups, then a group's index, then a follower's rank.
const RANK_BITS: u32 = 42;
const GROUP_BITS: u32 = 11;

/// Asks a cell for its followers of `author` that have the lowest ranks from `first_rank` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCellFollowers {
    author: AccountKey,
    first_rank: u64,
    limit: usize,
}

/// Returns a hash function that `author` cannot compute.
fn create_hasher(service: &Service, author: AccountKey) -> impl Fn(u64) -> u64 + use<> {
    let secret = service.shared.cipher.derive_secret(author);
    let seed = u64::from_le_bytes(zimra_protocol::hash::hash_value(&("followers", secret)));
    move |value| hash_integer(hash_integer(value ^ seed) ^ seed)
}

pub(super) fn list_cell_followers(
    service: &Service,
    cell: CellId,
    &ListCellFollowers { author, first_rank, limit }: &ListCellFollowers,
) -> Result<Vec<(u64, AccountKey)>, Error> {
    let (state, compute_hash) = (service.host.read_cell(cell)?, create_hasher(service, author));
    let followers = state.publishing.feeds.list_exact_followers(author);
    let followers = followers.map(|it| AccountKey { cell, index: it.index });
    let rows = followers.map(|it| (compute_hash(it.to_bits()) >> (u64::BITS - RANK_BITS), it));
    let mut rows = Vec::from_iter(rows.filter(|&(rank, it)| rank >= first_rank && it != author));
    if rows.len() > limit {
        rows.select_nth_unstable(limit);
        rows.truncate(limit);
    }
    Ok(rows)
}

pub(super) async fn list_followers(
    service: &Service,
    author: AccountKey,
    query: PageQuery,
) -> Result<Page<AccountSummary>, Error> {
    let (kind, limit) = (CursorKind::Followers, check_limit(query.limit)?);
    let cells = service.host.read_cell(author.cell)?.publishing.list_follower_cells(author.index);
    let group_count = cells.len().div_ceil(GROUP_CELL_COUNT).clamp(1, (1 << GROUP_BITS) - 1);
    let position = match query.cursor {
        Some(cursor) => decrypt_cursor(service, kind, author, cursor, "cursor")?,
        None => (group_count as u64) << (GROUP_BITS + RANK_BITS),
    };
    take_search_token(service, author)?;
    let (group_bits, first_rank) = (position >> RANK_BITS, position % (1 << RANK_BITS));
    let (group_count, group_index) = (group_bits >> GROUP_BITS, group_bits % (1 << GROUP_BITS));
    let compute_hash = create_hasher(service, author);
    let cells =
        cells.into_iter().filter(|it| compute_hash(it.0.into()) % group_count == group_index);
    let call = ListCellFollowers { author, first_rank, limit: limit + 1 };
    let calls = cells.map(|cell| service.call_monitored_cell(cell, call.clone()));
    let mut rows = try_join_all(calls).await?.concat();
    rows.sort_unstable();
    let next_position = match rows.get(limit) {
        Some(&(rank, _)) => Some(group_bits << RANK_BITS | rank),
        None => (group_index + 1 < group_count).then_some((group_bits + 1) << RANK_BITS),
    };
    let followers = rows.into_iter().take(limit).map(|(_, follower)| follower);
    Ok(Page {
        items: list_visible_accounts(service, author, followers).await?,
        next_cursor: next_position.map(|it| service.shared.cipher.encrypt_cursor(kind, author, it)),
    })
}
