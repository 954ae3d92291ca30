//! The number of generator processes, and the terminals that each one runs.
//!
//! A region that is overloaded or reconnects gets generators of its own. Otherwise its bursts would
//! delay other cities' requests inside the generator, and be measured as the cluster's latency.

use super::workload::{Workload, list_terminals};
use crate::population::Population;
use crate::scenario::Scenario;

/// All terminals of a generator must be able to reconnect at once within the client's timeouts.
const TERMINALS_PER_GENERATOR: usize = 1000;
/// About 12,000 operations a second at the default rates, which keeps a generator half idle.
const SESSIONS_PER_GENERATOR: usize = 15_000;

/// The terminals, divided into an ordinary pool and an isolated pool.
pub(super) struct TerminalPools {
    /// By terminal id.
    pool_indexes: Vec<usize>,
    required_generator_counts: [usize; 2],
}

impl TerminalPools {
    pub(super) fn new(scenario: &Scenario, population: &Population) -> Self {
        let load = &scenario.load;
        let overloads = load.phases.iter().filter(|it| it.is_overload).map(|it| &it.region);
        let isolated_regions: Vec<_> =
            overloads.chain(load.disconnects.iter().map(|it| &it.region)).flatten().collect();
        let (mut terminal_counts, mut session_counts) = ([0_usize; 2], [0_usize; 2]);
        let mut pool_indexes = Vec::new();
        for (cell, workload) in list_terminals(scenario, population) {
            let region = population.find_region(cell);
            let is_isolated = isolated_regions.iter().any(|it| Some(it.as_str()) == region);
            let pool_index = usize::from(is_isolated);
            terminal_counts[pool_index] += 1;
            if let Workload::Ordinary { homes } = workload {
                let multiplier = if is_isolated { load.get_peak_multiplier(region) } else { 1.0 };
                session_counts[pool_index] += (homes.len() as f64 * multiplier) as usize;
            }
            pool_indexes.push(pool_index);
        }
        let required_generator_counts = [0, 1].map(|index| {
            (terminal_counts[index].div_ceil(TERMINALS_PER_GENERATOR))
                .max(session_counts[index].div_ceil(SESSIONS_PER_GENERATOR))
        });
        Self { pool_indexes, required_generator_counts }
    }

    fn count_required_generators(&self) -> usize {
        self.required_generator_counts.iter().sum::<usize>().max(1)
    }

    /// Returns a function from a terminal's id to the next generator of its pool, in rotation.
    pub(super) fn into_assigner(self, generator_count: usize) -> impl FnMut(u32) -> Option<usize> {
        let ordinary_count = (generator_count * self.required_generator_counts[0])
            .div_ceil(self.count_required_generators());
        let ranges = if generator_count == 1 || self.required_generator_counts.contains(&0) {
            [0..generator_count, 0..generator_count]
        } else {
            let boundary = ordinary_count.min(generator_count - 1);
            [0..boundary, boundary..generator_count]
        };
        let mut rotations = ranges.map(Iterator::cycle);
        move |id| rotations[self.pool_indexes[id as usize]].next()
    }
}

pub(crate) fn select_generator_count(
    scenario: &Scenario,
    population: &Population,
    part_count: usize,
) -> u16 {
    let required_count = TerminalPools::new(scenario, population).count_required_generators();
    let default_count = required_count.next_multiple_of(part_count).min(u16::MAX.into());
    scenario.generator_count.map_or(default_count as u16, u16::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pools_share_no_generator_unless_there_is_only_one() {
        for (generator_count, expected) in [(1, [0; 5]), (2, [0, 1, 1, 0, 1]), (4, [0, 1, 2, 0, 3])]
        {
            let pools = TerminalPools {
                pool_indexes: vec![0, 1, 1, 0, 1],
                required_generator_counts: [1, 3],
            };
            assert_eq!(
                Vec::from_iter((0..5).filter_map(pools.into_assigner(generator_count))),
                expected
            );
        }
    }
}
