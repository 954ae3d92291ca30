//! The inverse of the follow graph by cell, which an import must supply for each author.
//!
//! It computes the follows of the whole population, and keeps only those of the authors that this
//! process imports, at about three bytes for each author and block of followers.

use std::mem;
use std::sync::{Mutex, MutexGuard};

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, CellId, codec};

use super::{BLOCK_ACCOUNT_COUNT, list_blocks};
use crate::encoded_values::decode_values;
use crate::population::{AccountBlock, Population};

/// A cell, and for some authors of a block their offset in it and a number of followers in that cell.
type FollowerCounts = (CellId, Vec<(u32, u32)>);

/// The encoded [`FollowerCounts`] of each block of authors.
pub(super) struct FollowerIndex(FxHashMap<CellId, Vec<Mutex<Vec<u8>>>>);

impl FollowerIndex {
    /// Indexes the authors of `cells`.
    pub(super) fn build(population: &Population, cells: &[CellId]) -> Self {
        let create_blocks = |&cell: &CellId| {
            (cell, list_blocks(population, cell).map(|_| Mutex::default()).collect())
        };
        let index = Self(cells.iter().map(create_blocks).collect());
        let blocks = population.cells.iter().flat_map(|cell| list_blocks(population, cell.id));
        (Vec::from_iter(blocks).into_par_iter().with_max_len(1))
            .for_each(|block| index.add_followers(population, &block));
        index
    }

    /// Removes the authors of `block`, and returns each one's follower cells and counts.
    pub(super) fn take_follower_cells(&self, block: &AccountBlock) -> Vec<Vec<(CellId, u32)>> {
        let first_author = AccountKey { cell: block.cell, index: block.indexes.start };
        let bytes = mem::take(&mut *self.lock_counts(first_author));
        let entries = decode_values::<FollowerCounts>(&bytes);
        let mut entries = Vec::from_iter(entries.map(|it| it.expect("this module encoded it")));
        entries.sort_unstable_by_key(|(cell, _)| *cell);
        let mut follower_cells = vec![Vec::<(CellId, u32)>::new(); block.indexes.len()];
        for (cell, counts) in entries {
            for (offset, count) in counts {
                let totals = &mut follower_cells[offset as usize];
                match totals.last_mut() {
                    Some((last_cell, total)) if *last_cell == cell => *total += count,
                    _ => totals.push((cell, count)),
                }
            }
        }
        follower_cells
    }

    fn add_followers(&self, population: &Population, block: &AccountBlock) {
        let ordinary_count = population.count_ordinary_accounts(block.cell);
        let mut authors: Vec<_> = (block.list_accounts().filter(|it| it.index < ordinary_count))
            .flat_map(|follower| population.list_following(follower))
            .filter(|author| self.0.contains_key(&author.cell))
            .collect();
        authors.sort_unstable_by_key(|author| author.to_bits());
        let locate_block = |author: &AccountKey| (author.cell, author.index / BLOCK_ACCOUNT_COUNT);
        let mut entry: FollowerCounts = (block.cell, Vec::new());
        for authors in authors.chunk_by(|first, second| locate_block(first) == locate_block(second))
        {
            let runs = authors.chunk_by(PartialEq::eq);
            entry.1.extend(runs.map(|it| (it[0].index % BLOCK_ACCOUNT_COUNT, it.len() as u32)));
            codec::encode_into(&entry, &mut self.lock_counts(authors[0]));
            entry.1.clear();
        }
    }

    fn lock_counts(&self, author: AccountKey) -> MutexGuard<'_, Vec<u8>> {
        let counts = &self.0[&author.cell][(author.index / BLOCK_ACCOUNT_COUNT) as usize];
        counts.lock().expect("no holder of the lock panics")
    }
}
