//! Copies of calls to distant satellites that may have failed.
//!
//! An attempt on a failed satellite costs a round trip and a margin, and a request can need several
//! distant cells in turn. So unless its destination has lately sent a frame, an attempt is copied
//! to another voter, which discards the copy if that destination holds the lease.
//!
//! Copies are not counted as attempts, so a call whose refusal must be final has none.

use std::time::Duration;

use zimra_protocol::{Priority, SatelliteId, WorkerAddress};

use crate::replicas::Resolution;
use crate::wire::{Caller, PeerMessage, Route};
use crate::worker::Worker;

/// Over a shorter route, a lost attempt is too brief to be worth a further frame.
const MIN_ROUTE_DELAY: Duration = Duration::from_millis(60);

impl Worker {
    /// Sends a copy of the attempt that was sent to `to`, if that may well be lost.
    pub(crate) fn send_backup_call(
        &self,
        to: WorkerAddress,
        caller: Caller,
        route: Route,
        body: &[u8],
    ) {
        let now = self.get_time().monotonic;
        if caller.priority < Priority::Bulk
            && let Some(satellite) =
                self.router.borrow().find_backup(now, route.target, to.satellite)
            && self.schedule.estimate_delay(self.address.satellite, to.satellite) >= MIN_ROUTE_DELAY
        {
            let message = PeerMessage::BackupCall(to.satellite, caller, route, body);
            self.send_message(WorkerAddress { satellite, ..to }, caller.priority, &message);
        }
    }

    /// Returns whether the local replica shows that the attempt on `destination` may be lost.
    pub(crate) fn is_backup_needed(&self, destination: SatelliteId, route: &Route) -> bool {
        match self.resolve_target(route.target, route.lease_number) {
            Resolution::Local(_) | Resolution::Pending => true,
            Resolution::Remote(holder) => holder.satellite != destination,
            Resolution::Absent => false,
        }
    }
}
