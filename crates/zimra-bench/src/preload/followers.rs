//! The inverse of the follow graph by cell, which an import must supply for each author.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, CellId};

use crate::population::{Cell, Population};

/// Sorted triples of an author, a cell, and the author's follower count in that cell.
pub(super) struct FollowerIndex(Vec<(AccountKey, CellId, u32)>);

impl FollowerIndex {
    pub(super) fn new(population: &Population) -> Self {
        let count_followers = |&Cell { id: cell, ref accounts, .. }| {
            let mut counts = FxHashMap::<AccountKey, u32>::default();
            for index in 0..accounts.len() as u32 {
                for author in population.list_following(AccountKey { cell, index }) {
                    *counts.entry(author).or_default() += 1;
                }
            }
            counts.into_iter().map(move |(author, count)| (author, cell, count))
        };
        let mut entries: Vec<_> =
            population.cells.par_iter().flat_map_iter(count_followers).collect();
        entries.par_sort_unstable();
        Self(entries)
    }

    pub(super) fn list_follower_cells(&self, author: AccountKey) -> Vec<(CellId, u32)> {
        let entries = &self.0[self.0.partition_point(|entry| entry.0 < author)..];
        let entries = entries.iter().take_while(|entry| entry.0 == author);
        entries.map(|&(_, cell, count)| (cell, count)).collect()
    }
}
