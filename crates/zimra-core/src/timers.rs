//! The time as the driver last gave it, and the futures that wait for it.
//!
//! The requests of one turn have equal timeouts, so their timers share one entry of the ordered map.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::future::{Either, select};
use slab::Slab;
use zimra_protocol::{MonotonicTime, Now};

/// The wakers of one deadline. It leaves the map when it becomes empty, at the latest on expiry.
type WakerGroup = Rc<RefCell<Slab<Waker>>>;

#[derive(Default)]
pub(crate) struct Timers {
    now: Cell<Now>,
    groups: RefCell<BTreeMap<MonotonicTime, WakerGroup>>,
}

impl Timers {
    pub(crate) fn get_time(&self) -> Now {
        self.now.get()
    }

    /// Sets the time, and wakes the tasks whose deadlines have passed.
    pub(crate) fn set_time(&self, now: Now) {
        self.now.set(now);
        let mut groups = self.groups.borrow_mut();
        while let Some(entry) = groups.first_entry().filter(|entry| *entry.key() <= now.monotonic) {
            entry.remove().take().into_iter().for_each(|(_, waker)| waker.wake());
        }
    }

    pub(crate) fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.groups.borrow().keys().next().copied()
    }

    /// Completes in the first later turn whose time is at least `deadline`. It never completes in
    /// the current turn, so a loop around it cannot block the worker.
    pub(crate) fn sleep_until(&self, deadline: MonotonicTime) -> Sleep<'_> {
        Sleep { timers: self, deadline, registration: None }
    }

    /// Returns the output of `future`, or `None` if `deadline` comes first.
    pub(crate) async fn run_until<F: Future + Unpin>(
        &self,
        deadline: MonotonicTime,
        future: F,
    ) -> Option<F::Output> {
        match select(future, self.sleep_until(deadline)).await {
            Either::Left((output, _)) => Some(output),
            Either::Right(_) => None,
        }
    }
}

/// Registers its timer when first polled, and removes it when dropped.
pub(crate) struct Sleep<'a> {
    timers: &'a Timers,
    deadline: MonotonicTime,
    /// The group of `deadline`, and the waker's key in it.
    registration: Option<(WakerGroup, usize)>,
}

impl Future for Sleep<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        if let Some((group, key)) = &self.registration {
            match group.borrow_mut().get_mut(*key) {
                Some(waker) => waker.clone_from(context.waker()),
                None => return Poll::Ready(()),
            }
        } else {
            let group = self.timers.groups.borrow_mut().entry(self.deadline).or_default().clone();
            let key = group.borrow_mut().insert(context.waker().clone());
            self.registration = Some((group, key));
        }
        Poll::Pending
    }
}

impl Drop for Sleep<'_> {
    fn drop(&mut self) {
        let Some((group, key)) = &self.registration else { return };
        let mut wakers = group.borrow_mut();
        if wakers.try_remove(*key).is_some() && wakers.is_empty() {
            self.timers.groups.borrow_mut().remove(&self.deadline);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn past_deadline_completes_in_next_turn() {
        let timers = Timers::default();
        let mut sleep = timers.sleep_until(MonotonicTime(0));
        assert_eq!((&mut sleep).now_or_never(), None);
        timers.set_time(Now::default());
        assert_eq!(sleep.now_or_never(), Some(()));
    }

    #[test]
    fn dropped_sleep_leaves_no_deadline() {
        let timers = Timers::default();
        let mut sleep = timers.sleep_until(MonotonicTime(5));
        assert_eq!((&mut sleep).now_or_never(), None);
        assert_eq!(timers.get_next_deadline(), Some(MonotonicTime(5)));
        let mut other = timers.sleep_until(MonotonicTime(5));
        assert_eq!((&mut other).now_or_never(), None);
        drop(sleep);
        assert_eq!(timers.get_next_deadline(), Some(MonotonicTime(5)));
        drop(other);
        assert_eq!(timers.get_next_deadline(), None);
    }
}
