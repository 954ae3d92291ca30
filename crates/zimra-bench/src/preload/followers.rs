//! The inverse of the follow graph by cell, which an import must supply for each author.
//!
//! Each part inverts the follows of its own cells, and sends each count to the part that imports
//! the author. No part holds more than its share of the graph.

use std::sync::Mutex;

use anyhow::Result;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use zimra_protocol::{AccountKey, CellId, codec};

use crate::parts::{Parts, decode_values};
use crate::population::Population;

/// An author's cell number and index, a cell number, and the author's follower count in that cell.
type Entry = ((u32, u32), u32, u32);

pub(super) struct FollowerIndex {
    /// In ascending order. A cell's number is its index.
    cells: Vec<CellId>,
    /// In ascending order.
    entries: Vec<Entry>,
}

impl FollowerIndex {
    /// Indexes the authors of the cells that `importers` maps to this part.
    pub(super) async fn build(
        population: &Population,
        importers: &FxHashMap<CellId, usize>,
        parts: &Parts,
    ) -> Result<Self> {
        let cells = population.list_cell_ids();
        let numbers: FxHashMap<CellId, u32> = cells.iter().copied().zip(0..).collect();
        let messages = Vec::from_iter((0..parts.own.count).map(|_| Mutex::new(Vec::new())));
        cells.par_iter().filter(|cell| importers[cell] == parts.own.index).for_each(|&cell| {
            let mut buffers = vec![Vec::new(); parts.own.count];
            for (author, count) in count_followers(population, cell) {
                let entry: Entry = ((numbers[&author.cell], author.index), numbers[&cell], count);
                codec::encode_into(&entry, &mut buffers[importers[&author.cell]]);
            }
            for (message, buffer) in messages.iter().zip(buffers) {
                message.lock().expect("no holder of the lock panics").extend(buffer);
            }
        });
        let messages = messages.into_iter().flat_map(Mutex::into_inner).collect();
        let mut entries = Vec::new();
        for message in parts.exchange_bytes(messages).await? {
            for entry in decode_values(&message) {
                entries.push(entry?);
            }
        }
        entries.par_sort_unstable();
        Ok(Self { cells, entries })
    }

    pub(super) fn list_follower_cells(&self, author: AccountKey) -> Vec<(CellId, u32)> {
        let author = (self.cells.partition_point(|cell| *cell < author.cell) as u32, author.index);
        let entries = &self.entries[self.entries.partition_point(|entry| entry.0 < author)..];
        let entries = entries.iter().take_while(|entry| entry.0 == author);
        entries.map(|&(_, number, count)| (self.cells[number as usize], count)).collect()
    }
}

fn count_followers(population: &Population, cell: CellId) -> FxHashMap<AccountKey, u32> {
    let mut counts = FxHashMap::default();
    for index in 0..population.count_ordinary_accounts(cell) {
        for author in population.list_following(AccountKey { cell, index }) {
            *counts.entry(author).or_default() += 1;
        }
    }
    counts
}
