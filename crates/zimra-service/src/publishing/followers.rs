//! Lists an account's followers, whom only their own cells know.
//!
//! An order by cell would reveal which accounts share a home. So the follower cells are divided into
//! groups of about `GROUP_CELL_COUNT`, and each group's followers are merged in the order of a keyed hash.

use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zimra_protocol::api::{AccountSummary, Page, PageQuery};
use zimra_protocol::hash::hash_integer;
use zimra_protocol::{AccountKey, CellId, CursorKind, Error};
use zimra_social::Rules;

use crate::Service;
use crate::accounts::{list_visible_accounts, take_search_token};
use crate::validation::{check_limit, decrypt_cursor};

const GROUP_CELL_COUNT: usize = 32;
/// For each account of a cell, all of which may be followers.
const RANK_TIME: Duration = Duration::from_nanos(10);
/// A position is the number of groups, then a group's index, then a follower's rank.
const RANK_BITS: u32 = 42;
const GROUP_BITS: u32 = 11;
/// The ranks of 0.6.0 are below this. They are now the top bits of a rank, so its cursors keep their position.
const SHORT_RANK_COUNT: u64 = 1 << (RANK_BITS - u32::BITS);

/// Asks a cell for its followers of `author` that have the lowest ranks from `first_rank` on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListCellFollowers {
    author: AccountKey,
    first_rank: u64,
    limit: usize,
}

/// A [`ListCellFollowers`] with ranks of `RANK_BITS`, which needs [`Rules::V0_7`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListRankedFollowers(pub(super) ListCellFollowers);

/// Hash functions that the author cannot compute.
struct Hasher(u64);

impl Hasher {
    fn new(service: &Service, author: AccountKey) -> Self {
        let secret = service.shared.cipher.derive_secret(author);
        Self(u64::from_le_bytes(zimra_protocol::hash::hash_value(&("followers", secret))))
    }

    /// Returns 32 bits.
    fn compute_hash(&self, value: u64) -> u64 {
        hash_integer(hash_integer(value ^ self.0) ^ self.0)
    }

    fn compute_rank(&self, follower: AccountKey, rules: Rules) -> u64 {
        let short_rank = self.compute_hash(follower.to_bits()) >> (u64::BITS - RANK_BITS);
        if rules < Rules::V0_7 {
            return short_rank;
        }
        let low_bits = xxh3_64_with_seed(&follower.to_bits().to_le_bytes(), self.0) >> u32::BITS;
        short_rank << u32::BITS | low_bits.max(SHORT_RANK_COUNT)
    }
}

pub(super) async fn list_cell_followers(
    service: &Service,
    cell: CellId,
    &ListCellFollowers { author, first_rank, limit }: &ListCellFollowers,
    rules: Rules,
) -> Result<Vec<(u64, AccountKey)>, Error> {
    let account_count = service.host.read_cell(cell)?.get_account_count();
    service.admit_computation(Some(author), RANK_TIME * account_count).await?;
    let (state, hasher) = (service.host.read_cell(cell)?, Hasher::new(service, author));
    let followers = state.publishing.feeds.list_exact_followers(author);
    let followers = followers.map(|it| AccountKey { cell, index: it.index });
    let rows = followers.map(|it| (hasher.compute_rank(it, rules), it));
    let mut rows = Vec::from_iter(rows.filter(|&(rank, it)| rank >= first_rank && it != author));
    if rows.len() > limit {
        let (_, &mut (last_rank, _), _) = rows.select_nth_unstable(limit - 1);
        rows.retain(|&(rank, _)| rank <= last_rank);
    }
    Ok(rows)
}

/// Returns the length of the page of the sorted `rows`. A cursor is a rank, so no page ends within one.
fn find_page_length(rows: &[(u64, AccountKey)], limit: usize) -> usize {
    let Some(&(next_rank, _)) = rows.get(limit) else { return rows.len() };
    match rows.partition_point(|it| it.0 < next_rank) {
        0 => rows.partition_point(|it| it.0 == next_rank),
        length => length,
    }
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
    let (hasher, has_long_ranks) =
        (Hasher::new(service, author), service.get_cluster_rules() >= Rules::V0_7);
    let has_long_ranks = has_long_ranks || first_rank >= SHORT_RANK_COUNT;
    let is_converted = has_long_ranks && first_rank < SHORT_RANK_COUNT;
    let first_rank = if is_converted { first_rank << u32::BITS } else { first_rank };
    let cells = cells
        .into_iter()
        .filter(|it| hasher.compute_hash(it.0.into()) % group_count == group_index);
    let call = ListCellFollowers { author, first_rank, limit: limit + 1 };
    let calls = cells.map(async |cell| match has_long_ranks {
        true => service.call_monitored_cell(cell, ListRankedFollowers(call.clone())).await,
        false => service.call_monitored_cell(cell, call.clone()).await,
    });
    let mut rows = try_join_all(calls).await?.concat();
    rows.sort_unstable();
    let length = find_page_length(&rows, limit);
    // A page that is longer than `limit` may have all rows that the cells sent, but not all that they have.
    let next_rank = rows.get(length).map(|it| it.0).or((length > limit).then(|| rows[0].0 + 1));
    let rank_count = if has_long_ranks { 1 << RANK_BITS } else { SHORT_RANK_COUNT };
    let next_position = match next_rank.filter(|&rank| rank < rank_count) {
        Some(rank) => Some(group_bits << RANK_BITS | rank),
        None => (group_index + 1 < group_count).then_some((group_bits + 1) << RANK_BITS),
    };
    let followers = rows.into_iter().take(length).map(|(_, follower)| follower);
    Ok(Page {
        items: list_visible_accounts(service, author, followers).await?,
        next_cursor: next_position.map(|it| service.shared.cipher.encrypt_cursor(kind, author, it)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_never_ends_within_a_rank() {
        let rows = [1, 1, 2, 3, 3].map(|rank| (rank, AccountKey { cell: CellId(0), index: 0 }));
        assert_eq!(
            [1, 2, 3, 4, 5, 6].map(|limit| find_page_length(&rows, limit)),
            [2, 2, 3, 3, 5, 5]
        );
    }
}
