//! The steps and observations from which tests are composed.

use std::time::Duration;

use zimra_protocol::SatelliteId;

use super::cluster::Statistics;
use super::{Cluster, CommandLog, GROUP, from_ms};
use crate::{Config, Engine, GroupStatus, Placement, Role};

/// Long enough for an orphaned learner to time out twice.
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(40);

pub(crate) fn build_placement(leader: usize, voters: [usize; 3], learners: &[usize]) -> Placement {
    let to_satellite = |node: usize| SatelliteId(node as u16);
    Placement {
        leader: to_satellite(leader),
        voters: voters.map(to_satellite),
        learners: learners.iter().copied().map(to_satellite).collect(),
    }
}

impl Cluster {
    /// Returns seven nodes, with an idle group of one command on nodes 0 (the holder), 1 and 2.
    pub(crate) fn start() -> Self {
        Self::start_with(7, Config::default(), 1)
    }

    pub(crate) fn start_with(node_count: usize, config: Config, seed: u64) -> Self {
        let mut cluster = Self::new(node_count, config, seed);
        cluster.create_group();
        cluster.finish_start();
        cluster
    }

    /// Returns three nodes with an idle fixed group of one command.
    pub(crate) fn start_fixed(config: Config, seed: u64) -> Self {
        let mut cluster = Self::new(3, config, seed);
        cluster.is_fixed = true;
        cluster.heal();
        cluster.finish_start();
        cluster
    }

    pub(crate) fn create_group(&mut self) {
        self.heal();
        self.placement = Some(build_placement(0, [0, 1, 2], &[]));
        self.call_engine(0, |engine, now| engine.create_group(now, GROUP));
    }

    fn finish_start(&mut self) {
        self.wait_for_convergence();
        self.run_for(from_ms(250));
        self.statistics = Statistics::default();
    }

    pub(crate) fn get_engine(&self, node: usize) -> &Engine<CommandLog> {
        self.nodes[node].engine.as_ref().unwrap()
    }

    pub(crate) fn get_status(&self, node: usize) -> Option<GroupStatus> {
        self.nodes[node].engine.as_ref()?.get_status(GROUP)
    }

    pub(crate) fn get_role(&self, node: usize) -> Option<Role> {
        self.get_status(node).map(|status| status.role)
    }

    pub(crate) fn count_commands(&self, node: usize) -> Option<usize> {
        self.get_engine(node).get_state(GROUP).map(|state| state.commands.len())
    }

    pub(crate) fn is_readable(&self, node: usize) -> bool {
        let engine = self.nodes[node].engine.as_ref();
        engine.is_some_and(|engine| engine.read_state(self.now, GROUP).is_some())
    }

    pub(crate) fn find_readable(&self) -> Option<usize> {
        (0..self.nodes.len()).find(|&node| self.is_readable(node))
    }

    fn list_running(&self) -> Vec<usize> {
        let nodes = self.nodes.iter().enumerate();
        let running =
            nodes.filter(|(_, node)| node.engine.is_some() && node.paused_until <= self.now);
        running.map(|(index, _)| index).collect()
    }

    /// Gives `placement` to every current and future holder.
    pub(crate) fn set_placement(&mut self, placement: Placement) {
        self.trace(|| format!("{placement:?}"));
        for engine in self.nodes.iter_mut().filter_map(|node| node.engine.as_mut()) {
            engine.set_placement(self.now, GROUP, placement.clone());
        }
        self.placement = Some(placement);
    }

    /// Proposes a command on every node that believes that it is the holder.
    pub(crate) fn propose_everywhere(&mut self, padding_bytes: usize) {
        for node in self.list_running() {
            _ = self.propose(node, padding_bytes);
        }
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let deadline = self.now + duration;
        while self.step(deadline) {}
    }

    /// Runs with one proposal every `interval`.
    pub(crate) fn run_under_load(
        &mut self,
        duration: Duration,
        interval: Duration,
        padding_bytes: usize,
    ) {
        let deadline = self.now + duration;
        while self.now < deadline {
            self.propose_everywhere(padding_bytes);
            self.run_for(interval);
        }
    }

    /// Runs until `condition` holds, and returns whether it did within `timeout`.
    pub(crate) fn run_until(
        &mut self,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> bool {
        let deadline = self.now + timeout;
        while !condition(self) {
            if !self.step(deadline) {
                return false;
            }
        }
        true
    }

    #[track_caller]
    pub(crate) fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) {
        let is_reached = self.run_until(timeout, condition);
        assert!(is_reached, "condition is false after {timeout:?}:\n{}", self.describe_nodes());
    }

    pub(crate) fn describe_nodes(&self) -> String {
        let describe_node = |node| format!("node {node}: {:?}\n", self.get_status(node));
        (0..self.nodes.len()).map(describe_node).collect()
    }

    /// Writes one command through the holder `node`, and waits for its acknowledgement.
    #[track_caller]
    pub(crate) fn write(&mut self, node: usize, padding_bytes: usize) {
        let applied_count = self.statistics.applied_count;
        self.propose(node, padding_bytes).unwrap();
        self.wait_until(from_ms(1000), |cluster| cluster.statistics.applied_count > applied_count);
    }

    /// Returns whether exactly the placement's replicas exist, in their roles, with equal states.
    pub(crate) fn is_converged(&self) -> bool {
        let Some(holder) = self.find_readable() else { return false };
        let placement = self.placement.clone().unwrap_or(build_placement(holder, [0, 1, 2], &[]));
        (0..self.nodes.len()).all(|node| {
            let satellite = SatelliteId(node as u16);
            let expected_role = if satellite == placement.leader {
                Role::Holder
            } else if placement.voters.contains(&satellite) {
                Role::Follower
            } else if placement.learners.contains(&satellite) {
                Role::Learner
            } else {
                return self.get_status(node).is_none();
            };
            self.get_status(node).is_some_and(|status| {
                (status.role, status.holder) == (expected_role, Some(placement.leader))
                    && !status.is_joint
                    && status.voters.iter().all(|voter| placement.voters.contains(voter))
                    && self.count_commands(node) == self.count_commands(holder)
                    && self.nodes[node].pending_proposals.is_empty()
            })
        })
    }

    /// Runs until the group has converged and replicated one more write. Returns whether it did.
    pub(crate) fn run_to_convergence(&mut self) -> bool {
        // A delayed frame of an earlier fault may still cause an election, and abandon the write.
        (0..3).any(|_| {
            if !self.run_until(CONVERGENCE_TIMEOUT, Self::is_converged) {
                return false;
            }
            let applied_count = self.statistics.applied_count;
            self.propose_everywhere(0);
            self.run_until(CONVERGENCE_TIMEOUT, Self::is_converged)
                && self.statistics.applied_count > applied_count
        })
    }

    #[track_caller]
    pub(crate) fn wait_for_convergence(&mut self) {
        assert!(self.run_to_convergence(), "no convergence:\n{}", self.describe_nodes());
    }

    /// Ends all faults. Returns the first violation of safety, or the lack of progress.
    pub(crate) fn heal_and_check(&mut self) -> Result<(), String> {
        self.heal();
        let resumed_at = self.nodes.iter().map(|node| node.paused_until).max().unwrap();
        self.run_for(resumed_at - self.now);
        let has_converged = self.checker.violation.is_none() && self.run_to_convergence();
        match &self.checker.violation {
            Some(violation) => Err(violation.clone()),
            None if has_converged => Ok(()),
            None => {
                Err(format!("no convergence to {:?}:\n{}", self.placement, self.describe_nodes()))
            }
        }
    }

    pub(crate) fn restart_all(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.crash(node));
        self.heal();
    }

    pub(crate) fn deliver_intercepted(&mut self) {
        for frame in std::mem::take(&mut self.intercepted) {
            self.send_frame(frame, Duration::ZERO);
        }
    }
}
