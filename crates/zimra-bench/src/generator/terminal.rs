//! Terminals: one client each, at the centre of a cell, shared by several sessions.

use std::cell::RefCell;
use std::rc::Rc;

use rand::Rng;
use rand::rngs::SmallRng;
use zimra_protocol::prefetch::prefetch_shared_value;
use zimra_protocol::{CellId, Timestamp};

use super::reactor::LocalClient;
use super::workload::Workload;
use super::{Generator, celebrities, session, sign_ins};
use crate::samples::TerminalMove;
use crate::scenario::Outage;
use crate::{clock, population, random};

/// The sessions of a terminal that start together. Thousands at once would overflow its client.
const SESSIONS_PER_START: u32 = 32;
/// The share of the warm-up throughout which terminals connect and their sessions start.
pub(super) const SESSION_START_SHARE: f64 = 0.5;

pub(super) struct Terminal {
    pub(super) generator: Rc<Generator>,
    pub(super) id: u32,
    pub(super) cell: CellId,
    pub(super) workload: Workload,
    region: Option<String>,
    /// An upper bound on the product of the multipliers of the phases.
    pub(super) peak_multiplier: f64,
    /// When this terminal reconnects within the spread of an outage, from 0 to 1.
    spread_share: f64,
    client: RefCell<Option<Rc<LocalClient>>>,
}

impl Terminal {
    pub(super) fn start(
        generator: &Rc<Generator>,
        id: u32,
        cell: CellId,
        workload: Workload,
    ) -> Rc<Self> {
        let region = generator.population.find_region(cell);
        let terminal = Rc::new(Self {
            generator: generator.clone(),
            id,
            cell,
            workload,
            region: region.map(String::from),
            peak_multiplier: generator.plan.scenario.load.get_peak_multiplier(region),
            spread_share: random::create_rng(generator.plan.scenario.seed, ("spread", id)).random(),
            client: RefCell::default(),
        });
        generator.tasks.spawn_local(terminal.clone().run_workload());
        terminal
    }

    /// Connects now, so that the first request does not wait for the handshake.
    pub(super) fn connect(&self) {
        self.get_client();
    }

    /// Returns the client, which connects on first use and after an outage.
    pub(super) fn get_client(&self) -> Rc<LocalClient> {
        let Generator { reactor, cluster, .. } = &*self.generator;
        let connect = || LocalClient::new(reactor, cluster, population::get_centre(self.cell));
        self.client.borrow_mut().get_or_insert_with(connect).clone()
    }

    pub(super) fn prefetch_client(&self) {
        self.client.borrow().iter().for_each(|client| prefetch_shared_value(Rc::as_ptr(client)));
    }

    /// Drops the client. Its connection closes when the requests in flight have ended.
    pub(super) fn disconnect(&self) {
        for change in self.client.take().iter().flat_map(|it| it.handle.list_satellite_changes()) {
            self.generator
                .write_terminal_move(TerminalMove { terminal: self.id, time: change.time });
        }
    }

    pub(super) fn get_region(&self) -> Option<&str> {
        self.region.as_deref()
    }

    /// Returns the first outage of the ground link that ends after `time`, within the run.
    pub(super) fn find_next_outage(&self, time: Timestamp) -> Option<Outage> {
        let Generator { plan, measurement, .. } = &*self.generator;
        plan.scenario.load.find_next_outage(self.get_region(), measurement, self.spread_share, time)
    }

    pub(super) fn create_rng(&self, label: impl std::hash::Hash) -> SmallRng {
        random::create_rng(self.generator.plan.scenario.seed, ("terminal", self.id, label))
    }

    async fn run_workload(self: Rc<Self>) {
        let Generator { plan, tasks, .. } = &*self.generator;
        let (warmup, mut random) = (plan.scenario.warmup_s.to_duration(), self.create_rng("start"));
        let start_count =
            self.workload.count_ordinary_sessions().div_ceil(SESSIONS_PER_START).max(1);
        let sample_start =
            |_| plan.load_start + warmup.mul_f64(random.random_range(0.0..SESSION_START_SHARE));
        let mut starts: Vec<_> = (0..start_count).map(sample_start).collect();
        starts.sort_unstable();
        let start = starts[0];
        clock::sleep_until(start).await;
        match self.workload {
            Workload::Ordinary { ref homes } => {
                for (session_index, &home) in (0..).zip(homes) {
                    let start = starts[(session_index / SESSIONS_PER_START) as usize];
                    tasks.spawn_local(session::run_ordinary_sessions(
                        self.clone(),
                        session_index,
                        home,
                        start,
                    ));
                }
            }
            Workload::HotGroup { group_index, ref members } => {
                for &member in members {
                    tasks.spawn_local(session::run_member_session(
                        self.clone(),
                        group_index,
                        member,
                        start,
                    ));
                }
            }
            Workload::Celebrity { celebrity_index } => {
                celebrities::start_posts(&self, celebrity_index)
            }
            Workload::Followers { celebrity_index, ref block, reply_count, like_count } => {
                celebrities::start_probes(&self, celebrity_index, block, [reply_count, like_count]);
            }
            Workload::SignIns { phase_index } => {
                tasks.spawn_local(sign_ins::run_sign_ins(self.clone(), phase_index));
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
