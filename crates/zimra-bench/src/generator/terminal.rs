//! Terminals: one client each, at the centre of a cell, shared by several sessions.

use std::cell::RefCell;
use std::rc::Rc;

use rand::Rng;
use rand::rngs::SmallRng;
use zimra_client::Client;
use zimra_protocol::{AccountKey, CellId, Timestamp};

use super::{Generator, celebrities, session, sign_ins};
use crate::population::{self, AccountBlock, Population};
use crate::samples::TerminalMove;
use crate::scenario::{Outage, Scenario};
use crate::{clock, random};

/// The sessions of a terminal that start together. Thousands at once would overflow its client.
const SESSIONS_PER_START: u32 = 32;

/// What the users of a terminal do. Numbers are indexes into the scenario's lists.
pub(super) enum Workload {
    Ordinary { session_count: u32 },
    HotGroup { number: usize, members: Vec<AccountKey> },
    Celebrity { number: usize },
    Followers { number: usize, block: AccountBlock, reply_count: u32 },
    SignIns { number: usize },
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
    for (number, group) in population.dedicated.hot_groups.iter().enumerate() {
        let cells = group.members.chunk_by(|first, second| first.cell == second.cell);
        for members in cells.flat_map(|members| members.chunks(capacity as usize)) {
            terminals
                .push((members[0].cell, Workload::HotGroup { number, members: members.into() }));
        }
    }
    for (number, celebrity) in population.dedicated.celebrities.iter().enumerate() {
        terminals.push((celebrity.author.cell, Workload::Celebrity { number }));
        let reply_count = scenario.population.celebrities[number].reply_count;
        let reply_counts = population::split_evenly(reply_count, celebrity.followers.len());
        for (block, reply_count) in celebrity.followers.iter().cloned().zip(reply_counts) {
            terminals.push((block.cell, Workload::Followers { number, block, reply_count }));
        }
    }
    for (number, phase) in scenario.load.phases.iter().enumerate() {
        let mut cells = population.cells.iter();
        if phase.sign_ins_per_s > 0
            && let Some(cell) = cells.find(|it| phase.region.is_none() || it.region == phase.region)
        {
            terminals.push((cell.id, Workload::SignIns { number }));
        }
    }
    terminals
}

pub(super) struct Terminal {
    pub(super) generator: Rc<Generator>,
    pub(super) id: u32,
    pub(super) cell: CellId,
    pub(super) workload: Workload,
    client: RefCell<Option<Client>>,
}

impl Terminal {
    pub(super) fn start(
        generator: &Rc<Generator>,
        id: u32,
        cell: CellId,
        workload: Workload,
    ) -> Rc<Self> {
        let client = RefCell::default();
        let terminal = Rc::new(Self { generator: generator.clone(), id, cell, workload, client });
        generator.tasks.spawn_local(terminal.clone().run_workload());
        terminal
    }

    /// Returns the client, which connects on first use and after an outage.
    pub(super) fn get_client(&self) -> Client {
        let connect = || {
            Client::new(&self.generator.cluster, population::get_centre(self.cell))
                .expect("the population lives in covered cells")
        };
        self.client.borrow_mut().get_or_insert_with(connect).clone()
    }

    /// Drops the client. Its connection closes when the requests in flight have ended.
    pub(super) fn disconnect(&self) {
        for change in self.client.take().iter().flat_map(Client::list_satellite_changes) {
            self.generator
                .write_terminal_move(TerminalMove { terminal: self.id, time: change.time });
        }
    }

    pub(super) fn get_region(&self) -> Option<&str> {
        self.generator.population.find_region(self.cell)
    }

    /// Returns the first outage of the ground link that ends after `time`, within the run.
    pub(super) fn find_next_outage(&self, time: Timestamp) -> Option<Outage> {
        let Generator { plan, measurement, .. } = &*self.generator;
        plan.scenario.load.find_next_outage(self.get_region(), measurement, time)
    }

    pub(super) fn create_stream(&self, label: impl std::hash::Hash) -> SmallRng {
        random::create_stream(self.generator.plan.scenario.seed, ("terminal", self.id, label))
    }

    async fn run_workload(self: Rc<Self>) {
        let Generator { plan, tasks, .. } = &*self.generator;
        // Terminals connect throughout the first half of the warm-up.
        let (warmup, mut random) =
            (plan.scenario.warmup_s.to_duration(), self.create_stream("start"));
        let start_count =
            self.workload.count_ordinary_sessions().div_ceil(SESSIONS_PER_START).max(1);
        let sample_start = |_| plan.load_start + warmup.mul_f64(random.random_range(0.0..0.5));
        let mut starts: Vec<_> = (0..start_count).map(sample_start).collect();
        starts.sort_unstable();
        let start = starts[0];
        clock::sleep_until(start).await;
        match self.workload {
            Workload::Ordinary { session_count } => {
                for slot in 0..session_count {
                    let start = starts[(slot / SESSIONS_PER_START) as usize];
                    tasks.spawn_local(session::run_ordinary_sessions(self.clone(), slot, start));
                }
            }
            Workload::HotGroup { number, ref members } => {
                for &member in members {
                    tasks.spawn_local(session::run_member_session(
                        self.clone(),
                        number,
                        member,
                        start,
                    ));
                }
            }
            Workload::Celebrity { number } => celebrities::start_posts(&self, number),
            Workload::Followers { number, ref block, reply_count } => {
                celebrities::start_probes(&self, number, block, reply_count);
            }
            Workload::SignIns { number } => {
                tasks.spawn_local(sign_ins::run_sign_ins(self.clone(), number));
            }
        }
        let mut time = start;
        while let Some(outage) = self.find_next_outage(time) {
            clock::sleep_until(outage.interval.start).await;
            self.disconnect();
            time = outage.interval.end;
        }
    }
}
