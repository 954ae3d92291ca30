//! The event streams that wait, without a timer, for a change to an account held by this worker.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::time::Duration;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::limits::check_stream_count;
use zimra_protocol::{AccountKey, CellId, Error, MonotonicTime};

use crate::Service;
use crate::steps::{Pacer, STEP_ITEM_COUNT};

/// The last polls of a stream that has moved stay registered until they expire. So the limit on
/// streams refuses only new ones, and this factor bounds the waiters.
const MAX_WAITERS_PER_STREAM: usize = 4;
/// The time in which a stream on any satellite follows the answer to its poll with the next.
const REPOLL_DURATION: Duration = Duration::from_millis(600);

/// What waits for a change.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum WaiterKind {
    /// A stream of this worker.
    Stream,
    /// A call, whose stream may have ended.
    Poll,
}

/// By account index. Dropping a sender wakes its stream.
type CellWaiters = FxHashMap<u32, SmallVec<[(WaiterKind, oneshot::Sender<()>); 1]>>;

#[derive(Default)]
pub(super) struct Waiters {
    cells: RefCell<FxHashMap<CellId, CellWaiters>>,
    /// For each account whose polls were ended to count its streams, the time at which those have polled again.
    recount_times: RefCell<FxHashMap<AccountKey, MonotonicTime>>,
}

impl Waiters {
    /// Waits until the inbox or the sessions of `account` change, or the lease of its cell ends.
    /// The caller has just read the cell, with no await since.
    pub(super) async fn wait_for_change(
        &self,
        account: AccountKey,
        kind: WaiterKind,
    ) -> Result<(), Error> {
        let mut registration = self.register_waiter(account, kind)?;
        let _ = (&mut registration.receiver).await;
        Ok(())
    }

    /// Fails if `account` has as many waiting streams as it may have. Before that, it answers the polls
    /// of `account`, and counts only those that return.
    pub(super) async fn admit_stream(
        &self,
        service: &Service,
        account: AccountKey,
    ) -> Result<(), Error> {
        check_stream_count(self.count_waiters(account, |kind| kind == WaiterKind::Stream))?;
        let now = service.host.get_time().monotonic;
        let recount_time = {
            let mut times = self.recount_times.borrow_mut();
            times.retain(|_, time| now < *time);
            if !times.contains_key(&account)
                && self.check_capacity(account).is_err()
                && self.wake_polls(account)
            {
                times.insert(account, now + REPOLL_DURATION);
            }
            times.get(&account).copied()
        };
        if let Some(time) = recount_time {
            service.host.sleep_until(time).await;
        }
        self.check_capacity(account)
    }

    /// Returns whether `account` has had a waiting poll.
    fn wake_polls(&self, account: AccountKey) -> bool {
        let mut cells = self.cells.borrow_mut();
        let senders = cells.get_mut(&account.cell).and_then(|it| it.get_mut(&account.index));
        senders.is_some_and(|senders| {
            let previous_count = senders.len();
            senders.retain(|(kind, _)| *kind == WaiterKind::Stream);
            senders.len() < previous_count
        })
    }

    fn check_capacity(&self, account: AccountKey) -> Result<(), Error> {
        check_stream_count(self.count_waiters(account, |_| true))
    }

    fn count_waiters(&self, account: AccountKey, is_counted: fn(WaiterKind) -> bool) -> usize {
        let cells = self.cells.borrow();
        let senders = cells.get(&account.cell).and_then(|waiters| waiters.get(&account.index));
        senders.into_iter().flatten().filter(|(kind, _)| is_counted(*kind)).count()
    }

    fn register_waiter(
        &self,
        account: AccountKey,
        kind: WaiterKind,
    ) -> Result<Registration<'_>, Error> {
        let mut cells = self.cells.borrow_mut();
        let senders = cells.entry(account.cell).or_default().entry(account.index).or_default();
        check_stream_count(senders.len() / MAX_WAITERS_PER_STREAM)?;
        let (sender, receiver) = oneshot::channel();
        senders.push((kind, sender));
        Ok(Registration { waiters: self, account, receiver })
    }

    pub(super) fn has_waiter(&self, account: AccountKey) -> bool {
        self.cells.borrow().get(&account.cell).is_some_and(|it| it.contains_key(&account.index))
    }

    pub(super) fn wake_account(&self, account: AccountKey) {
        if let Some(cell_waiters) = self.cells.borrow_mut().get_mut(&account.cell) {
            cell_waiters.remove(&account.index);
        }
    }

    pub(super) fn count_accounts(&self) -> usize {
        self.cells.borrow().values().map(CellWaiters::len).sum()
    }
}

/// Removes the sender of a stream that is closed while it waits.
struct Registration<'a> {
    waiters: &'a Waiters,
    account: AccountKey,
    receiver: oneshot::Receiver<()>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        if let Some(cell_waiters) = self.waiters.cells.borrow_mut().get_mut(&self.account.cell)
            && let Entry::Occupied(mut entry) = cell_waiters.entry(self.account.index)
        {
            entry.get_mut().retain(|(_, sender)| !sender.is_connected_to(&self.receiver));
            if entry.get().is_empty() {
                entry.remove();
            }
        }
    }
}

/// Wakes the streams of `cell` that still wait after `delay`. It does so in steps, within
/// `max_duration`, so that their polls do not delay the requests of the next holder.
pub(super) fn wake_cell_gradually(
    service: &Service,
    cell: CellId,
    delay: Duration,
    max_duration: Duration,
) {
    service.spawn_task(async move |service| {
        service.sleep_for(delay).await;
        let Some(waiters) = service.messaging.waiters.cells.borrow_mut().remove(&cell) else {
            return;
        };
        let step_count = waiters.values().flatten().count().div_ceil(STEP_ITEM_COUNT);
        let (pacer, mut senders) =
            (Pacer::new(&service, step_count, max_duration), waiters.into_values().flatten());
        for index in 0..step_count {
            // Nothing else wakes these streams, so they wait for no admission. Their polls do.
            pacer.wait_until_due(index).await;
            senders.by_ref().take(STEP_ITEM_COUNT).for_each(drop);
        }
    });
}
