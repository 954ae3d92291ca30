//! Puts the population into a cluster.
//!
//! [`items`] generates import batches from the seed. [`offline`] applies them to the state machine
//! in this process, and writes the directories of satellites that have not started yet. [`online`]
//! sends them to a running, empty cluster, which is slower and has the same result.

mod batches;
mod command;
mod disks;
mod followers;
mod history;
mod identity;
mod items;
mod offline;
mod online;
mod retries;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::time::Duration;

use indicatif::ProgressBar;
use zimra_protocol::CellId;

pub(crate) use self::batches::BatchBuilder;
pub(crate) use self::command::{Arguments, preload_in_child, serve_parent};
pub(crate) use self::history::write_history;
pub(crate) use self::identity::{check_joined_cluster, claim_joined_cluster};
pub(crate) use self::online::{ImportClient, import_population};
use crate::parts::Part;
use crate::population::{AccountBlock, Population};
use crate::progress;

/// Preloaded records are old enough to be archived at once, as a real history would be.
pub(crate) const HISTORY_AGE: Duration = Duration::from_hours(24);
/// The blocks of a large cell are generated concurrently.
const BLOCK_ACCOUNT_COUNT: u32 = 1024;

fn list_blocks(
    population: &Population,
    cell: CellId,
) -> impl Iterator<Item = AccountBlock> + use<> {
    let account_count = population.count_accounts(cell);
    (0..account_count).step_by(BLOCK_ACCOUNT_COUNT as usize).map(move |start| AccountBlock {
        cell,
        indexes: start..account_count.min(start + BLOCK_ACCOUNT_COUNT),
    })
}

/// Returns the share of `part`, largest first, because a cell's batches are sequential.
fn list_part_cells(population: &Population, part: Part) -> Vec<CellId> {
    let mut cells = population.list_cell_ids();
    cells.sort_by_cached_key(|cell| Reverse(population.count_accounts(*cell)));
    cells.into_iter().skip(part.index).step_by(part.count).collect()
}

fn start_progress(activity: &str, population: &Population, cells: &[CellId]) -> ProgressBar {
    let account_count = cells.iter().map(|cell| u64::from(population.count_accounts(*cell))).sum();
    let name = format!("{activity} {account_count} accounts in {} cells", cells.len());
    progress::start_stage(name, account_count)
}
