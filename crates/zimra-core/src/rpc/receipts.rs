//! [`Receipts`]: when each running call is due to tell its caller that it is still running.
//!
//! A turn sends them itself. As tasks they would wait behind the very backlog that they report.

use std::collections::BTreeSet;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{LeaseNumber, MonotonicTime};

use crate::rpc::wire::{Caller, Target};

/// The receipts of one call.
#[derive(Clone, Copy)]
pub(super) struct ReceiptSchedule {
    pub(super) due_at: MonotonicTime,
    pub(super) interval: Duration,
    /// What this worker must serve, and the least lease number. A worker call needs no lease.
    pub(super) lease: Option<(Target, LeaseNumber)>,
}

#[derive(Default)]
pub(super) struct Receipts {
    schedules: FxHashMap<Caller, ReceiptSchedule>,
    timers: BTreeSet<(MonotonicTime, Caller)>,
    /// How late the current turn is.
    pub(super) turn_lateness: Duration,
}

impl Receipts {
    /// Adds a call of the current turn. It may have waited for as long as that is late, which its
    /// caller counts, so its first receipt is due that much earlier.
    pub(super) fn add_call(&mut self, caller: Caller, schedule: ReceiptSchedule) {
        let due_at = schedule.due_at - self.turn_lateness;
        self.insert_call(caller, ReceiptSchedule { due_at, ..schedule });
    }

    fn insert_call(&mut self, caller: Caller, schedule: ReceiptSchedule) {
        self.remove_call(caller);
        self.timers.insert((schedule.due_at, caller));
        self.schedules.insert(caller, schedule);
    }

    pub(super) fn remove_call(&mut self, caller: Caller) -> Option<ReceiptSchedule> {
        self.schedules.remove(&caller).inspect(|it| _ = self.timers.remove(&(it.due_at, caller)))
    }

    /// Returns a call whose receipt is due at `now`, and schedules its next one.
    pub(super) fn take_due_call(
        &mut self,
        now: MonotonicTime,
    ) -> Option<(Caller, ReceiptSchedule)> {
        let &(_, caller) = self.timers.first().filter(|(due_at, _)| *due_at <= now)?;
        let schedule = self.remove_call(caller)?;
        // The next receipt may be as late as this one, which the caller does not allow for.
        let due_at = (schedule.due_at + schedule.interval).max(now + schedule.interval / 4);
        self.insert_call(caller, ReceiptSchedule { due_at, ..schedule });
        Some((caller, schedule))
    }

    pub(super) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.timers.first().map(|(due_at, _)| *due_at)
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::{Priority, SatelliteId, WorkerAddress};

    use super::*;

    #[test]
    fn late_turn_sends_the_first_receipt_earlier_and_none_follows_the_end_of_a_call() {
        let to_time = |time_ms: u64| MonotonicTime(1_000_000 + 1000 * time_ms);
        let address = WorkerAddress { satellite: SatelliteId(0), worker: 0 };
        let caller = Caller { address, call_id: 0, priority: Priority::Interactive };
        for (lateness_ms, expected_times_ms) in [(0, [100, 500]), (60, [40, 440]), (300, [0, 200])]
        {
            let turn_lateness = Duration::from_millis(lateness_ms);
            let mut receipts = Receipts { turn_lateness, ..Receipts::default() };
            let interval = Duration::from_millis(400);
            receipts
                .add_call(caller, ReceiptSchedule { due_at: to_time(100), interval, lease: None });
            let times_ms = (0..550).filter(|&it| receipts.take_due_call(to_time(it)).is_some());
            assert_eq!(Vec::from_iter(times_ms), expected_times_ms);
            receipts.remove_call(caller);
            assert_eq!(receipts.poll_timeout(), None);
        }
    }
}
