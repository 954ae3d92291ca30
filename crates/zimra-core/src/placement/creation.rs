//! Creates each cell exactly once.
//!
//! Any number of attempts may start, each as a group of its own. An attempt grows to three voters,
//! then claims the cell in the directory, and serves only after the directory has named it. The
//! claim never changes and its group is durable before it, so a cell is never created again, empty.
//! A forced recovery of the directory can lose claims, so the shard then refuses new ones until the
//! existing cells are registered again. A cell may have been lost with its claim, so every cell that such
//! a shard admits skips a range of ids.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, pending, select};
use zimra_protocol::{
    CellId, Error, ErrorCode, GroupId, LEASES_PER_RECOVERY, LeaseNumber, Priority, codec,
};
use zimra_service::{CallOptions, RETRY_DELAY};
use zimra_social::Command;
use zimra_social::recovery::SkipLostCell;

use crate::directory::{DirectoryEntry, DirectoryKey};
use crate::group_state::ACTIVATE_COMMAND;
use crate::groups::Groups;
use crate::rpc::caller::CallSender;
use crate::rpc::calls::ATTEMPT_MARGIN;
use crate::rpc::wire::{HolderCall, Target};
use crate::worker::Worker;

/// Covers three attempts on different satellites. Replicas of an attempt that has not been activated
/// check at this interval whether it has lost.
const CREATION_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct Creation {
    pub(crate) worker: Rc<Worker>,
    pub(crate) groups: Rc<Groups>,
    pub(crate) sender: Rc<CallSender>,
}

impl Creation {
    /// Returns once `cell` exists.
    pub(crate) async fn create_cell(&self, cell: CellId) -> Result<(), Error> {
        let target = Target::Cell(cell);
        if self.groups.peek_cell(cell).is_some()
            || self.sender.calls.borrow().router.get_lease_number(target) > 0
        {
            return Ok(());
        }
        if !self.worker.schedule.is_covered(cell) {
            return Err(ErrorCode::OutsideCoverage.into());
        }
        if self.sender.call_directory(DirectoryKey::Cell(cell), None).await?.is_none() {
            let options = CallOptions {
                timeout: CREATION_TIMEOUT,
                handler_time: CREATION_TIMEOUT / 4,
                ..CallOptions::default()
            };
            let create =
                || Box::pin(self.sender.call_holder(target, &HolderCall::CreateCell, options));
            let result = match select(create(), Box::pin(self.wait_for_other_creator(cell))).await {
                Either::Left((result, _)) => Some(result),
                Either::Right(_) => None,
            };
            match result {
                Some(result) => result?,
                None => create().await?,
            };
        }
        Ok(())
    }

    /// Returns if the owner of `cell` is silent, once calls go to a satellite that runs. Each attempt on
    /// a lost one would take as long as a creation.
    async fn wait_for_other_creator(&self, cell: CellId) {
        let Worker { schedule, timers, address, .. } = &*self.worker;
        let start = self.worker.get_time();
        let owner = schedule.get_tenure(cell, start.wall).owner;
        loop {
            timers.sleep_until(self.worker.get_time().monotonic + ATTEMPT_MARGIN).await;
            let now = self.worker.get_time().monotonic;
            if owner == address.satellite
                || !self.sender.borrow_health().is_silent(now, owner, now - start.monotonic)
            {
                return pending().await;
            }
            if self.sender.calls.borrow_mut().search_for_creator(
                &*self.sender,
                cell,
                start.monotonic,
            ) {
                return;
            }
        }
    }

    /// Runs on the holder of an attempt until the attempt is active. Returns false if it has lost.
    pub(crate) async fn activate_cell(&self, cell: CellId, attempt: u32) -> bool {
        let group = GroupId::Cell { cell, attempt };
        let claim = DirectoryEntry::Attempt(attempt);
        while !self.groups.is_active(group) {
            if self
                .groups
                .get_status(group)
                .is_none_or(|status| status.voters.len() < 3 || status.is_joint)
            {
                self.groups.replica_changed.listen().await;
                continue;
            }
            match self.sender.fetch_directory_reply(DirectoryKey::Cell(cell), Some(claim)).await {
                Ok(reply) if reply.entry == Some(claim) => {
                    let command = if reply.recovery_count > 0 {
                        codec::encode(&Command::from(SkipLostCell(reply.recovery_count)))
                    } else {
                        ACTIVATE_COMMAND
                    };
                    _ = self.groups.propose_command(group, command, Priority::Interactive).await
                }
                Ok(reply) if reply.entry.is_some() => return false,
                Ok(_) | Err(_) => {}
            }
            self.worker.timers.sleep_until(self.worker.get_time().monotonic + RETRY_DELAY).await;
        }
        true
    }

    /// A forced recovery activates an attempt, so the directory must name an inactive one first.
    /// Returns a lease number that counts the ranges which its activation may have skipped.
    pub(crate) async fn claim_before_recovery(&self, group: GroupId) -> Result<LeaseNumber, Error> {
        let GroupId::Cell { cell, attempt } = group else { return Ok(0) };
        if self.groups.engine.borrow().get_state(group).is_none_or(|state| state.is_active()) {
            return Ok(0);
        }
        let claim = Some(DirectoryEntry::Attempt(attempt));
        let result = self.sender.fetch_directory_reply(DirectoryKey::Cell(cell), claim).await;
        let (code, detail) = match result {
            Ok(reply) if reply.entry == claim => {
                return Ok(u64::from(reply.recovery_count) * LEASES_PER_RECOVERY);
            }
            Ok(_) => (ErrorCode::NotFound, "its newest reachable replica is of a failed creation"),
            Err(_) => (ErrorCode::Unavailable, "its directory shard must be recovered first"),
        };
        Err(Error::new(code, format!("cannot recover cell {cell}: {detail}")))
    }

    /// Repeats the claim of a cell whose replica was on the disk at the start. A forced recovery of
    /// the directory may have lost it while all replicas of the cell were stopped.
    pub(crate) async fn repeat_claim(&self, group: GroupId) {
        let GroupId::Cell { cell, attempt } = group else { return };
        while !self.groups.is_active(group) {
            if self.groups.get_status(group).is_none() {
                return;
            }
            self.groups.replica_changed.listen().await;
        }
        let claim = Some(DirectoryEntry::Attempt(attempt));
        loop {
            // The directory may be starting too.
            let time = self.worker.get_time().monotonic + CREATION_TIMEOUT;
            self.worker.timers.sleep_until(time).await;
            match self.sender.call_directory(DirectoryKey::Cell(cell), claim).await {
                Ok(entry) if entry == claim => return,
                Ok(_) => return tracing::error!(%cell, "the directory names another group"),
                Err(_) => {}
            }
        }
    }

    /// Runs on every replica until it is active or gone. Returns true instead if its attempt has
    /// lost, because no holder retires the followers of such an attempt.
    pub(crate) async fn wait_until_superseded(&self, cell: CellId, attempt: u32) -> bool {
        let group = GroupId::Cell { cell, attempt };
        while !self.groups.is_active(group) && self.groups.get_status(group).is_some() {
            self.worker
                .timers
                .sleep_until(self.worker.get_time().monotonic + CREATION_TIMEOUT)
                .await;
            if self.groups.engine.borrow().get_state(group).is_none_or(|state| state.is_active()) {
                continue;
            }
            let entry = Box::pin(self.sender.call_directory(DirectoryKey::Cell(cell), None)).await;
            if matches!(entry, Ok(Some(entry)) if entry != DirectoryEntry::Attempt(attempt)) {
                return true;
            }
        }
        false
    }
}
