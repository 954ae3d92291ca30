//! [`PendingFollows`]: the follows that have started to read their author's head, but not committed.
//!
//! Such a head may precede a deletion that another device of the follower is about to see. That read
//! waits for the follow, so that its newer head is committed to the feed before it is revealed.

use std::cell::RefCell;
use std::rc::Rc;

use futures::channel::oneshot;
use futures::future::{JoinAll, join_all};
use rustc_hash::FxHashMap;
use zimra_protocol::AccountKey;

use crate::Service;

/// A follower and an author.
type FollowKey = (AccountKey, AccountKey);

/// The waiters of one request. Dropping a sender wakes its waiter.
type Waiters = Rc<RefCell<Vec<oneshot::Sender<()>>>>;

#[derive(Default)]
pub(super) struct PendingFollows(RefCell<FxHashMap<FollowKey, Vec<Waiters>>>);

impl PendingFollows {
    /// Marks a follow as pending until the result is dropped.
    pub(super) fn begin_follow(&self, key: FollowKey) -> FollowGuard<'_> {
        let waiters = Waiters::default();
        self.0.borrow_mut().entry(key).or_default().push(waiters.clone());
        FollowGuard { follows: self, key, waiters }
    }

    /// Returns a future that resolves when the requests that are now pending have ended, or `None` if
    /// there are none. A later request reads a head that is no older than the caller's.
    pub(super) fn watch_follow(&self, key: FollowKey) -> Option<JoinAll<oneshot::Receiver<()>>> {
        Some(join_all(self.0.borrow().get(&key)?.iter().map(|waiters| {
            let (mut waiters, (sender, receiver)) = (waiters.borrow_mut(), oneshot::channel());
            waiters.retain(|waiter| !waiter.is_canceled());
            waiters.push(sender);
            receiver
        })))
    }
}

pub(super) struct FollowGuard<'a> {
    follows: &'a PendingFollows,
    key: FollowKey,
    waiters: Waiters,
}

impl Drop for FollowGuard<'_> {
    fn drop(&mut self) {
        let mut entries = self.follows.0.borrow_mut();
        let requests = entries.entry(self.key).or_default();
        requests.retain(|waiters| !Rc::ptr_eq(waiters, &self.waiters));
        if requests.is_empty() {
            entries.remove(&self.key);
        }
    }
}

/// Returns whether a follow of `author` by `follower` may yet commit an older head.
pub(crate) fn is_follow_pending(
    service: &Service,
    follower: AccountKey,
    author: AccountKey,
) -> bool {
    service.publishing.pending_follows.0.borrow().contains_key(&(follower, author))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use zimra_protocol::CellId;

    use super::*;

    #[test]
    fn read_waits_for_every_earlier_follow_and_no_later_one() {
        let account = AccountKey { cell: CellId(1), index: 0 };
        let (follows, key) = (PendingFollows::default(), (account, account));
        let [first, second] = [(); 2].map(|()| follows.begin_follow(key));
        let mut read = follows.watch_follow(key).unwrap();
        let later = follows.begin_follow(key);
        drop(second);
        assert!((&mut read).now_or_never().is_none());
        drop(first);
        assert!(read.now_or_never().is_some(), "the read waits for the later follow");
        drop(later);
        assert!(follows.watch_follow(key).is_none());
    }
}
