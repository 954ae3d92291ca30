//! The inverse of the follow graph by cell, which an import must supply for each author.
//!
//! Each part inverts the follows of its own cells, and sends each count to the part that imports
//! the author. No part holds more than its share of the graph, at about three bytes a count.

use std::mem;
use std::sync::{Mutex, MutexGuard};

use anyhow::Result;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, CellId, codec};

use crate::encoded_values::decode_values;
use crate::parts::Parts;
use crate::population::Population;

/// A cell, and the index and follower count there of some authors of another cell.
type FollowerCounts = (CellId, Vec<(u32, u32)>);

/// The encoded [`FollowerCounts`] of the authors of each cell.
pub(super) struct FollowerIndex(FxHashMap<CellId, Mutex<Vec<u8>>>);

impl FollowerIndex {
    /// Indexes the authors of the cells that `importers` maps to this part.
    pub(super) async fn build(
        population: &Population,
        importers: &FxHashMap<CellId, usize>,
        parts: &Parts,
    ) -> Result<Self> {
        let index = Self(importers.keys().map(|cell| (*cell, Mutex::default())).collect());
        (population.cells.par_iter())
            .filter(|cell| importers[&cell.id] == parts.own.index)
            .for_each(|cell| index.add_followers(population, cell.id));
        let mut messages = vec![Vec::new(); parts.own.count];
        for (&cell, &part) in importers.iter().filter(|(_, part)| **part != parts.own.index) {
            codec::encode_into(&(cell, index.take_counts(cell)), &mut messages[part]);
        }
        for message in parts.exchange_bytes(messages).await? {
            for entry in decode_values::<(CellId, Vec<u8>)>(&message) {
                let (cell, counts) = entry?;
                index.lock_counts(cell).extend(counts);
            }
        }
        Ok(index)
    }

    /// Removes the authors of `cell`, and returns each one's follower cells and counts, by index.
    pub(super) fn take_follower_cells(
        &self,
        cell: CellId,
        account_count: u32,
    ) -> Result<Vec<Vec<(CellId, u32)>>> {
        let mut follower_cells = vec![Vec::new(); account_count as usize];
        for entry in decode_values::<FollowerCounts>(&self.take_counts(cell)) {
            let (follower_cell, counts) = entry?;
            for (author_index, count) in counts {
                follower_cells[author_index as usize].push((follower_cell, count));
            }
        }
        Ok(follower_cells)
    }

    fn add_followers(&self, population: &Population, cell: CellId) {
        let mut authors: Vec<_> = (0..population.count_ordinary_accounts(cell))
            .flat_map(|index| population.list_following(AccountKey { cell, index }))
            .collect();
        authors.sort_unstable_by_key(|author| author.to_bits());
        let mut entry: FollowerCounts = (cell, Vec::new());
        for neighbours in authors.chunk_by(|first, second| first.cell == second.cell) {
            let runs = neighbours.chunk_by(PartialEq::eq);
            entry.1.extend(runs.map(|follows| (follows[0].index, follows.len() as u32)));
            codec::encode_into(&entry, &mut self.lock_counts(neighbours[0].cell));
            entry.1.clear();
        }
    }

    fn take_counts(&self, cell: CellId) -> Vec<u8> {
        mem::take(&mut self.lock_counts(cell))
    }

    fn lock_counts(&self, cell: CellId) -> MutexGuard<'_, Vec<u8>> {
        self.0[&cell].lock().expect("no holder of the lock panics")
    }
}
