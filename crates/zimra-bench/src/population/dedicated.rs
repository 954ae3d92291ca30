//! Celebrities, their followers, and the members of hot groups. These accounts have no other
//! relations, and their indexes follow those of their cell's ordinary accounts.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::seq::IndexedRandom;
use zimra_orbit::Schedule;
use zimra_protocol::limits::MAX_GROUP_MEMBERS;
use zimra_protocol::{AccountKey, CellId, ConversationKey};

use super::geography::{select_nearest_cells, split_evenly};
use super::{Conversation, Population};

/// Consecutive accounts of one cell. A block is never empty.
#[derive(Clone)]
pub(crate) struct AccountBlock {
    pub(crate) cell: CellId,
    pub(crate) indexes: Range<u32>,
}

impl AccountBlock {
    pub(crate) fn list_accounts(&self) -> impl DoubleEndedIterator<Item = AccountKey> + use<> {
        let cell = self.cell;
        self.indexes.clone().map(move |index| AccountKey { cell, index })
    }
}

pub(crate) struct CelebrityAccounts {
    pub(crate) author: AccountKey,
    pub(crate) followers: Vec<AccountBlock>,
}

/// Both lists are in the order of the scenario.
#[derive(Default)]
pub(crate) struct DedicatedAccounts {
    pub(crate) celebrities: Vec<CelebrityAccounts>,
    pub(crate) hot_groups: Vec<Conversation>,
    end_indexes: BTreeMap<CellId, u32>,
}

impl DedicatedAccounts {
    /// Assigns indexes in this order: each celebrity and then its followers; the hot groups.
    pub(super) fn new(population: &Population, schedule: &Schedule) -> Result<Self> {
        let mut accounts = Self::default();
        for (number, celebrity) in population.parameters.celebrities.iter().enumerate() {
            let home = select_nearest_cells(celebrity.location, 1, schedule)?;
            let block = &accounts.allocate_blocks(population, &home, 1)?[0];
            let author = AccountKey { cell: block.cell, index: block.indexes.start };
            let cell_count = usize::from(celebrity.cell_count.get());
            ensure!(
                cell_count <= population.cells.len(),
                "`cell_count` of a celebrity is {cell_count}, but only {} cells are inhabited",
                population.cells.len()
            );
            let mut random = population.create_rng(("follower cells", number));
            let cells = population.cells.choose_multiple(&mut random, cell_count);
            let cells: Vec<_> = cells.map(|cell| cell.id).collect();
            let followers =
                accounts.allocate_blocks(population, &cells, celebrity.follower_count)?;
            accounts.celebrities.push(CelebrityAccounts { author, followers });
        }
        for group in &population.parameters.hot_groups {
            let member_count = group.member_count.get();
            ensure!(
                usize::from(member_count) <= MAX_GROUP_MEMBERS,
                "`member_count` is {member_count}, but the limit is {MAX_GROUP_MEMBERS}"
            );
            let cells = select_nearest_cells(group.location, group.cell_count.get(), schedule)?;
            let blocks = accounts.allocate_blocks(population, &cells, member_count.into())?;
            let members: Vec<_> = blocks.iter().flat_map(AccountBlock::list_accounts).collect();
            let key = ConversationKey::Group { creator: members[0], number: 0 };
            accounts.hot_groups.push(Conversation { key, members });
        }
        Ok(accounts)
    }

    pub(super) fn list_cells(&self) -> impl Iterator<Item = CellId> {
        self.end_indexes.keys().copied()
    }

    pub(super) fn get_end_index(&self, cell: CellId) -> Option<u32> {
        self.end_indexes.get(&cell).copied()
    }

    /// Spreads `account_count` new accounts evenly over `cells`.
    fn allocate_blocks(
        &mut self,
        population: &Population,
        cells: &[CellId],
        account_count: u32,
    ) -> Result<Vec<AccountBlock>> {
        let counts = split_evenly(account_count, cells.len()).filter(|count| *count > 0);
        let allocate_block = |(&cell, count): (&CellId, u32)| {
            let start =
                self.get_end_index(cell).unwrap_or(population.count_ordinary_accounts(cell));
            let end = start.checked_add(count).context("`follower_count` overflows a cell")?;
            self.end_indexes.insert(cell, end);
            Ok(AccountBlock { cell, indexes: start..end })
        };
        cells.iter().zip(counts).map(allocate_block).collect()
    }
}
