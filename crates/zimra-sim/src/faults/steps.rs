//! Detects the steps of handoffs, elections and cell creation, so that faults can be aimed at them.

use std::collections::BTreeMap;

use futures::channel::oneshot;
use strum::VariantArray;
use zimra_protocol::admin::LeaseEvent;
use zimra_protocol::{CellId, GroupId, SatelliteId, WorkerAddress};
use zimra_replication::{GroupStatus, Role};

use crate::cluster::{Cluster, Observation};

/// A moment in the life of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum Step {
    /// A random time.
    Any,
    /// A learner was created, and has no state.
    Staging,
    /// A learner has received a part of its checkpoint.
    Copying,
    /// A learner has received its whole checkpoint, and has not synced it.
    Installed,
    /// The scheduled transfer is less than 100 ms away.
    Due,
    /// The transfer message is in flight.
    Transfer,
    /// The successor has just taken the lease.
    Acquired,
    /// The holder has appended a joint configuration.
    Joint,
    /// The holder has appended the configuration that retires the outgoing voter.
    Retiring,
    /// A replica has requested or granted a vote.
    Election,
    /// A creation attempt has one voter.
    Created,
    /// A creation attempt is growing to three voters.
    Growing,
    /// A creation attempt has won in the directory, and has not committed its activation.
    Claimed,
}

impl Step {
    pub(super) const CREATION: [Self; 3] = [Self::Created, Self::Growing, Self::Claimed];
}

/// The satellites that take part in a step.
#[derive(Clone, Copy)]
pub(super) struct Participants {
    pub(super) cell: CellId,
    /// The holder or, from the transfer until the next staging, the previous holder.
    pub(super) owner: SatelliteId,
    /// The recipient of the transfer, once there is one.
    pub(super) successor: Option<SatelliteId>,
    /// The satellite that was staged last.
    pub(super) learner: Option<SatelliteId>,
}

#[derive(Default)]
pub(crate) struct StepDetector {
    pub(super) cells: BTreeMap<CellId, Participants>,
    statuses: BTreeMap<(SatelliteId, GroupId), GroupStatus>,
    waiters: Vec<(Step, oneshot::Sender<Participants>)>,
}

impl StepDetector {
    /// Returns a receiver that completes when any cell next reaches `step`.
    pub(super) fn wait_for_step(&mut self, step: Step) -> oneshot::Receiver<Participants> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.push((step, sender));
        receiver
    }

    pub(super) fn cancel_waiters(&mut self) {
        self.waiters.clear();
    }

    pub(crate) fn handle_observation(&mut self, cluster: &Cluster, observation: &Observation) {
        let reached = match *observation {
            Observation::Lease(satellite, event) => self.detect_lease_step(satellite, event),
            Observation::Written { address, group, is_checkpoint_incomplete } => {
                self.detect_replica_step(cluster, address, group, is_checkpoint_incomplete)
            }
            Observation::Synced(..) | Observation::Acknowledged(_) => None,
        };
        if let Some((step, participants)) = reached {
            for (_, waiter) in self.waiters.extract_if(.., |(awaited, _)| *awaited == step) {
                _ = waiter.send(participants);
            }
        }
    }

    fn get_participants(&mut self, cell: CellId, owner: SatelliteId) -> &mut Participants {
        let initial = Participants { cell, owner, successor: None, learner: None };
        self.cells.entry(cell).or_insert(initial)
    }

    fn detect_lease_step(
        &mut self,
        satellite: SatelliteId,
        event: LeaseEvent,
    ) -> Option<(Step, Participants)> {
        let (cell, successor) = match event {
            LeaseEvent::Acquired { cell, by_transfer: true, .. } => {
                return Some((Step::Acquired, *self.get_participants(cell, satellite)));
            }
            LeaseEvent::Staged { cell, .. } => {
                let participants = self.get_participants(cell, satellite);
                participants.learner = Some(satellite);
                return Some((Step::Installed, *participants));
            }
            LeaseEvent::Acquired { cell, .. } => (cell, None),
            LeaseEvent::Released { cell, successor, .. } => (cell, Some(successor?)),
        };
        let participants = self.get_participants(cell, satellite);
        (participants.owner, participants.successor) = (satellite, successor);
        successor.map(|_| (Step::Transfer, *participants))
    }

    fn detect_replica_step(
        &mut self,
        cluster: &Cluster,
        address: WorkerAddress,
        group: GroupId,
        is_checkpoint_incomplete: bool,
    ) -> Option<(Step, Participants)> {
        let (core, satellite) = (cluster.find_core(address)?, address.satellite);
        let time = cluster.get_time().0;
        let Some(mut status) = core.get_group_status(group) else {
            self.statuses.remove(&(satellite, group))?;
            tracing::info!(time, satellite = satellite.0, ?group, "removed");
            return None;
        };
        let commit_index = std::mem::take(&mut status.commit_index);
        let previous = self.statuses.insert((satellite, group), status.clone());
        if previous.as_ref() == Some(&status) && !is_checkpoint_incomplete {
            return None;
        }
        let traced_status = GroupStatus { commit_index, ..status.clone() };
        tracing::info!(time, satellite = satellite.0, ?group, status = ?traced_status);

        let GroupId::Cell { cell, .. } = group else { return None };
        let is_active = core.get_cell_state(group).is_some();
        let voter_count = status.voters.len();
        let previous_voter_count = previous.map_or(0, |previous| previous.voters.len());
        let participants = self.get_participants(cell, satellite);
        let step = match status.role {
            Role::Holder if !is_active => {
                (participants.owner, participants.successor) = (satellite, None);
                match (voter_count, status.is_joint) {
                    (1, _) => Step::Created,
                    (_, true) => Step::Growing,
                    (_, false) => Step::Claimed,
                }
            }
            Role::Holder if status.is_joint && voter_count < previous_voter_count => Step::Retiring,
            Role::Holder if status.is_joint => Step::Joint,
            Role::Staging => {
                let owner = status.holder.unwrap_or(participants.owner);
                *participants =
                    Participants { cell, owner, successor: None, learner: Some(satellite) };
                if is_checkpoint_incomplete { Step::Copying } else { Step::Staging }
            }
            Role::Candidate | Role::Booting => Step::Election,
            Role::Holder | Role::Follower | Role::Learner => return None,
        };
        Some((step, *participants))
    }
}
