//! [`Windows`]: bounds the unfinished cost of each resource, for which accounts take turns.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::Either;
use rustc_hash::FxHashMap;
use zimra_protocol::FairQueue;

use super::{Payer, Resource};

#[derive(Default)]
struct Window {
    unfinished_cost: Duration,
    /// It is empty while `unfinished_cost` is below the capacity.
    waiters: FairQueue<Payer, (Duration, oneshot::Sender<Charge>)>,
}

/// An idle resource has no entry. Clones share their state.
#[derive(Clone, Default)]
pub(super) struct Windows(Rc<RefCell<FxHashMap<Resource, Window>>>);

/// Counts a cost as unfinished until it is dropped.
pub(crate) struct Charge {
    windows: Windows,
    resource: Resource,
    cost: Duration,
}

impl Windows {
    /// Returns the charge, or a receiver that gets it in a turn of `payer`.
    pub(super) fn request_charge(
        &self,
        resource: Resource,
        payer: Payer,
        cost: Duration,
    ) -> Either<Charge, oneshot::Receiver<Charge>> {
        let mut windows = self.0.borrow_mut();
        let window = windows.entry(resource).or_default();
        if window.unfinished_cost < resource.get_capacity() {
            window.unfinished_cost += cost;
            return Either::Left(Charge { windows: self.clone(), resource, cost });
        }
        let (sender, receiver) = oneshot::channel();
        window.waiters.push(payer, (cost, sender));
        Either::Right(receiver)
    }

    /// Removes the oldest waiters of each payer that have given up, so that a stalled resource collects none.
    pub(super) fn remove_cancelled(&self, resource: Resource) {
        if let Some(window) = self.0.borrow_mut().get_mut(&resource) {
            window.waiters.remove_oldest(|(_, sender)| sender.is_canceled(), drop);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let (resource, mut windows) = (self.resource, self.windows.0.borrow_mut());
        let Some(window) = windows.get_mut(&resource) else { return };
        window.unfinished_cost -= self.cost;
        while window.unfinished_cost < resource.get_capacity()
            && let Some((cost, sender)) = window.waiters.pop()
        {
            // A refused charge would be dropped while `windows` is borrowed.
            if !sender.is_canceled() {
                window.unfinished_cost += cost;
                _ = sender.send(Charge { windows: self.windows.clone(), resource, cost });
            }
        }
        if window.unfinished_cost.is_zero() {
            windows.remove(&resource);
        }
    }
}
