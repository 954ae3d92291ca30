//! [`SyncLag`]: compares the disks of two satellites, because a stall alone does not show a failure.
//!
//! The satellites of a host share a disk. Replacing all of them when it stalls gains nothing, and
//! the elections and checkpoints overload the host long after the stall.

/// One more than the end of a shared stall explains, whose syncs do not all complete at once.
const FAILURE_COUNT: u8 = 3;

/// By how many heartbeat exchanges with a sync a late disk has fallen behind the other one.
#[derive(Clone, Copy, Default)]
pub(crate) struct SyncLag(u8);

impl SyncLag {
    /// Records which of the two disks have synced since the last exchange.
    pub(crate) fn record_exchange(
        &mut self,
        is_late: bool,
        has_synced: bool,
        has_other_synced: bool,
    ) {
        let count =
            self.0.saturating_add(has_other_synced.into()).saturating_sub(has_synced.into());
        self.0 = if is_late { count } else { 0 };
    }

    pub(crate) fn is_failure(self) -> bool {
        self.0 >= FAILURE_COUNT
    }
}
