//! The terminals of a run, each with its cell and its [`Workload`].

use std::iter::repeat_n;

use zimra_protocol::{AccountKey, CellId};

use crate::population::{self, AccountBlock, Cell, Population};
use crate::scenario::Scenario;

/// What the users of a terminal do. The indexes refer to the scenario's lists.
pub(super) enum Workload {
    /// The home cell of each session.
    Ordinary {
        homes: Vec<CellId>,
    },
    HotGroup {
        group_index: usize,
        members: Vec<AccountKey>,
    },
    Celebrity {
        celebrity_index: usize,
    },
    Followers {
        celebrity_index: usize,
        block: AccountBlock,
        reply_count: u32,
        like_count: u32,
    },
    SignIns {
        phase_index: usize,
    },
}

impl Workload {
    pub(super) fn count_ordinary_sessions(&self) -> u32 {
        if let Self::Ordinary { homes } = self { homes.len() as u32 } else { 0 }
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
    let shares_terminals =
        |first: &Cell, second: &Cell| (first.zone, &first.region) == (second.zone, &second.region);
    for cells in population.cells.chunk_by(shares_terminals) {
        let session_count: u32 = cells.iter().map(|cell| cell.session_count).sum();
        let terminal_count = session_count.div_ceil(capacity) as usize;
        let mut homes = cells.iter().flat_map(|it| repeat_n(it.id, it.session_count as usize));
        for count in population::split_evenly(session_count, terminal_count) {
            let homes: Vec<_> = homes.by_ref().take(count as usize).collect();
            terminals.push((homes[0], Workload::Ordinary { homes }));
        }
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
        let like_count = scenario.population.celebrities[celebrity_index].like_count;
        let counts =
            reply_counts.zip(population::split_evenly(like_count, celebrity.followers.len()));
        for (block, (reply_count, like_count)) in celebrity.followers.iter().cloned().zip(counts) {
            terminals.push((
                block.cell,
                Workload::Followers { celebrity_index, block, reply_count, like_count },
            ));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_serves_its_whole_zone_through_one_owner_and_worker() {
        let [(cell_homes, cell_count), (zone_homes, zone_count)] = [5, 3].map(|resolution| {
            let text = format!(
                "scale = 0.01\nload.sessions_per_terminal = 4096\ncluster.zone_resolution = {resolution}"
            );
            let scenario = Scenario::parse(&text, &[]).unwrap();
            let config = scenario.build_cluster_config().unwrap();
            let schedule = config.build_schedule().unwrap();
            let terminals =
                list_terminals(&scenario, &Population::new(&scenario, &schedule).unwrap());
            let locate = |cell: CellId| {
                let tenure = schedule.get_tenure(cell, zimra_protocol::Timestamp(1 << 40));
                (tenure, cell.select_worker(config.get_worker_layout()))
            };
            let mut all_homes = Vec::new();
            for (cell, workload) in &terminals {
                let Workload::Ordinary { homes } = workload else { continue };
                assert!(homes.iter().all(|home| locate(*home) == locate(*cell)));
                all_homes.extend_from_slice(homes);
            }
            (all_homes, terminals.len())
        });
        assert_eq!(cell_homes, zone_homes);
        assert!(zone_count * 3 < cell_count, "{zone_count} gateways, {cell_count} terminals");
    }
}
