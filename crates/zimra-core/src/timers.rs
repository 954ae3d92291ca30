//! The time as the driver last gave it, and the futures that wait for it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};

use futures::future::{Either, select};
use zimra_protocol::{MonotonicTime, Now};

#[derive(Default)]
pub(crate) struct Timers {
    now: Cell<Now>,
    next_id: Cell<u64>,
    wakers: RefCell<BTreeMap<(MonotonicTime, u64), Waker>>,
}

impl Timers {
    pub(crate) fn get_time(&self) -> Now {
        self.now.get()
    }

    /// Sets the time, and wakes the tasks whose deadlines have passed.
    pub(crate) fn set_time(&self, now: Now) {
        self.now.set(now);
        let mut wakers = self.wakers.borrow_mut();
        while let Some(entry) = wakers.first_entry().filter(|entry| entry.key().0 <= now.monotonic)
        {
            entry.remove().wake();
        }
    }

    pub(crate) fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.wakers.borrow().keys().next().map(|(deadline, _)| *deadline)
    }

    /// Completes in the first later turn whose time is at least `deadline`. It never completes in
    /// the current turn, so a loop around it cannot block the worker.
    pub(crate) fn sleep_until(&self, deadline: MonotonicTime) -> Sleep<'_> {
        Sleep { timers: self, deadline, id: None }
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
    id: Option<u64>,
}

impl Future for Sleep<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let timers = self.timers;
        let mut wakers = timers.wakers.borrow_mut();
        if let Some(id) = self.id {
            let Some(waker) = wakers.get_mut(&(self.deadline, id)) else {
                return Poll::Ready(());
            };
            waker.clone_from(context.waker());
        } else {
            let id = timers.next_id.replace(timers.next_id.get() + 1);
            wakers.insert((self.deadline, id), context.waker().clone());
            self.id = Some(id);
        }
        Poll::Pending
    }
}

impl Drop for Sleep<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            self.timers.wakers.borrow_mut().remove(&(self.deadline, id));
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
        drop(sleep);
        assert_eq!(timers.get_next_deadline(), None);
    }
}
