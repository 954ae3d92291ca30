//! [`PendingFollows`]: the follows that have started to read their author's head, but not committed.
//!
//! Such a head may precede a deletion that another device of the follower is about to see. That read
//! waits for the follow, so that its newer head is committed to the feed before it is revealed.

use std::cell::RefCell;

use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use zimra_protocol::AccountKey;

use crate::Service;

/// A follower and an author.
type FollowKey = (AccountKey, AccountKey);

#[derive(Default)]
struct Entry {
    request_count: usize,
    /// Dropping a sender wakes its waiter.
    waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
pub(super) struct PendingFollows(RefCell<FxHashMap<FollowKey, Entry>>);

impl PendingFollows {
    /// Marks a follow as pending until the result is dropped.
    pub(super) fn begin_follow(&self, key: FollowKey) -> FollowGuard<'_> {
        self.0.borrow_mut().entry(key).or_default().request_count += 1;
        FollowGuard { follows: self, key }
    }

    /// Returns a future that resolves when the follow is no longer pending, or `None` if it is not.
    pub(super) fn watch_follow(&self, key: FollowKey) -> Option<oneshot::Receiver<()>> {
        let mut entries = self.0.borrow_mut();
        let waiters = &mut entries.get_mut(&key)?.waiters;
        let (sender, receiver) = oneshot::channel();
        waiters.retain(|waiter| !waiter.is_canceled());
        waiters.push(sender);
        Some(receiver)
    }
}

pub(super) struct FollowGuard<'a> {
    follows: &'a PendingFollows,
    key: FollowKey,
}

impl Drop for FollowGuard<'_> {
    fn drop(&mut self) {
        let mut entries = self.follows.0.borrow_mut();
        let entry = entries.entry(self.key).or_default();
        entry.request_count -= 1;
        if entry.request_count == 0 {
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
