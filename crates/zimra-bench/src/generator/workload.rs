//! The terminals of a run, each with its cell and its [`Workload`].

use zimra_protocol::{AccountKey, CellId};

use crate::population::{self, AccountBlock, Population};
use crate::scenario::Scenario;

/// What the users of a terminal do. The indexes refer to the scenario's lists.
pub(super) enum Workload {
    Ordinary { session_count: u32 },
    HotGroup { group_index: usize, members: Vec<AccountKey> },
    Celebrity { celebrity_index: usize },
    Followers { celebrity_index: usize, block: AccountBlock, reply_count: u32 },
    SignIns { phase_index: usize },
}

impl Workload {
    pub(super) fn count_ordinary_sessions(&self) -> u32 {
        if let Self::Ordinary { session_count } = self { *session_count } else { 0 }
    }
}

/// Returns the cell of each terminal, by its id.
pub(crate) fn list_terminal_cells(scenario: &Scenario, population: &Population) -> Vec<CellId> {
    list_terminals(scenario, population).into_iter().map(|(cell, _)| cell).collect()
}

/// Returns the terminals of all generators. A terminal's id is its index.
pub(super) fn list_terminals(
    scenario: &Scenario,
    population: &Population,
) -> Vec<(CellId, Workload)> {
    let capacity = scenario.load.sessions_per_terminal.get();
    let mut terminals = Vec::new();
    for cell in &population.cells {
        let terminal_count = cell.session_count.div_ceil(capacity) as usize;
        let counts = population::split_evenly(cell.session_count, terminal_count);
        terminals
            .extend(counts.map(|session_count| (cell.id, Workload::Ordinary { session_count })));
    }
    for (group_index, group) in population.dedicated.hot_groups.iter().enumerate() {
        let cells = group.members.chunk_by(|first, second| first.cell == second.cell);
        for members in cells.flat_map(|members| members.chunks(capacity as usize)) {
            terminals.push((
                members[0].cell,
                Workload::HotGroup { group_index, members: members.into() },
            ));
        }
    }
    for (celebrity_index, celebrity) in population.dedicated.celebrities.iter().enumerate() {
        terminals.push((celebrity.author.cell, Workload::Celebrity { celebrity_index }));
        let reply_count = scenario.population.celebrities[celebrity_index].reply_count;
        let reply_counts = population::split_evenly(reply_count, celebrity.followers.len());
        for (block, reply_count) in celebrity.followers.iter().cloned().zip(reply_counts) {
            terminals
                .push((block.cell, Workload::Followers { celebrity_index, block, reply_count }));
        }
    }
    for (phase_index, phase) in scenario.load.phases.iter().enumerate() {
        let mut cells = population.cells.iter();
        if phase.sign_ins_per_s > 0
            && let Some(cell) = cells.find(|it| phase.region.is_none() || it.region == phase.region)
        {
            terminals.push((cell.id, Workload::SignIns { phase_index }));
        }
    }
    terminals
}
