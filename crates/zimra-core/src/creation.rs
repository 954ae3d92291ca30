//! Creates each cell exactly once.
//!
//! Any number of attempts may start, each as a group of its own. An attempt grows to three voters,
//! then claims the cell in the directory, and serves only after the directory has named it. The
//! claim never changes and its group is durable before it, so a cell is never created again, empty.

use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use zimra_protocol::{CellId, Error, ErrorCode, GroupId, Priority};
use zimra_service::CallOptions;

use crate::directory::{DirectoryEntry, DirectoryKey};
use crate::group_state::ACTIVATE_COMMAND;
use crate::wire::{HolderCall, Target};
use crate::worker::Worker;

const CREATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long one satellite may take to create a cell before another is asked.
const ATTEMPT_DURATION: Duration = Duration::from_millis(1500);
const CLAIM_RETRY_DELAY: Duration = Duration::from_millis(200);
const SUPERSEDED_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Worker {
    /// Returns once `cell` exists.
    pub(crate) async fn create_cell(self: &Rc<Self>, cell: CellId) -> Result<(), Error> {
        let target = Target::Cell(cell);
        if self.peek_cell(cell).is_some() || self.router.borrow().get_lease_number(target) > 0 {
            return Ok(());
        }
        if !self.schedule.is_covered(cell) {
            return Err(ErrorCode::OutsideCoverage.into());
        }
        if self.call_directory(DirectoryKey::Cell(cell), None).await?.is_none() {
            let options = CallOptions {
                timeout: CREATION_TIMEOUT,
                handler_time: ATTEMPT_DURATION,
                ..CallOptions::default()
            };
            self.call_holder(target, &HolderCall::CreateCell, options).await?;
        }
        Ok(())
    }

    pub(crate) fn start_creation_attempt(self: &Rc<Self>, target: Target) {
        let group = target.to_group(self.random.borrow_mut().random());
        self.engine.borrow_mut().create_group(self.get_time().monotonic, group);
        self.track_replica(group);
    }

    /// Runs on the holder of an attempt until the attempt is active or removed.
    pub(crate) async fn activate_cell(self: &Rc<Self>, cell: CellId, attempt: u32) {
        let group = GroupId::Cell { cell, attempt };
        let claim = DirectoryEntry::Attempt(attempt);
        while !self.is_active(group) {
            if self
                .get_status(group)
                .is_none_or(|status| status.voters.len() < 3 || status.is_joint)
            {
                self.replica_changed.listen().await;
                continue;
            }
            match self.call_directory(DirectoryKey::Cell(cell), Some(claim)).await {
                Ok(Some(entry)) if entry == claim => {
                    _ = self.propose_command(group, ACTIVATE_COMMAND, Priority::Interactive).await
                }
                Ok(Some(_)) => return self.remove_attempt(group),
                Ok(None) | Err(_) => {}
            }
            self.timers.sleep_until(self.get_time().monotonic + CLAIM_RETRY_DELAY).await;
        }
    }

    /// Runs on every replica until it is active or gone. It removes the followers of a lost
    /// attempt, which no holder retires.
    pub(crate) async fn remove_if_superseded(self: Rc<Self>, cell: CellId, attempt: u32) {
        let group = GroupId::Cell { cell, attempt };
        while !self.is_active(group) && self.get_status(group).is_some() {
            self.timers.sleep_until(self.get_time().monotonic + SUPERSEDED_CHECK_INTERVAL).await;
            if self.engine.borrow().get_state(group).is_none_or(|state| state.is_active()) {
                continue;
            }
            let entry = Box::pin(self.call_directory(DirectoryKey::Cell(cell), None)).await;
            if matches!(entry, Ok(Some(entry)) if entry != DirectoryEntry::Attempt(attempt)) {
                self.remove_attempt(group);
            }
        }
        self.track_replica(group);
    }

    fn remove_attempt(self: &Rc<Self>, group: GroupId) {
        self.engine.borrow_mut().remove_replica(group);
        self.release_lease(group, false);
        self.track_replica(group);
    }
}
