//! [`ThreadLoads`]: the load of each thread, which decides what merges where.
//!
//! A thread is reached through the mailbox of its *owner*: the links, or else its first worker or
//! terminals. A message for an owner moves with it. A thread that merges removes itself under the lock, so
//! no two threads send their components to each other.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::{Mutex, MutexGuard};

use crate::terminals::ShardId;

/// Threads merge if their loads together are below this. A thread is busy at a load of 1.
const MAX_MERGED_LOAD: f64 = 2.0 / 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Links,
    Worker(u8),
    Terminals(ShardId),
}

#[derive(Default)]
struct Thread {
    worker_indexes: Vec<u8>,
    load: f64,
}

#[derive(Default)]
pub(crate) struct ThreadLoads(Mutex<BTreeMap<Owner, Thread>>);

impl ThreadLoads {
    pub(super) fn record_load(&self, owner: Owner, worker_indexes: Vec<u8>, load: f64) {
        let mut threads = self.lock_threads();
        // The thread had another owner before it took the links.
        worker_indexes.iter().for_each(|&index| _ = threads.remove(&Owner::Worker(index)));
        threads.insert(owner, Thread { worker_indexes, load });
    }

    /// Returns the thread for a worker that starts.
    pub(crate) fn select_thread(&self) -> Owner {
        let is_worker = |owner| matches!(owner, Owner::Worker(_));
        find_lightest_thread(&self.lock_threads(), is_worker).unwrap_or(Owner::Links)
    }

    /// Returns the thread that takes over the components of `owner`, if one of its kind has room for
    /// them and `is_running` accepts it. The links share a thread only with the last workers.
    pub(super) fn merge_thread(
        &self,
        owner: Owner,
        is_running: impl Fn(Owner) -> bool,
    ) -> Option<Owner> {
        let mut threads = self.lock_threads();
        let is_sibling = |other| other != owner && discriminant(&other) == discriminant(&owner);
        let mut workers = threads.keys().filter(|it| matches!(it, Owner::Worker(_)));
        let target = match owner {
            Owner::Links => *workers.next().filter(|_| workers.next().is_none())?,
            Owner::Worker(_) => find_lightest_thread(&threads, is_sibling).unwrap_or(Owner::Links),
            Owner::Terminals(_) => find_lightest_thread(&threads, is_sibling)?,
        };
        let load = threads.get(&owner)?.load + threads.get(&target).map_or(0.0, |it| it.load);
        if load >= MAX_MERGED_LOAD || !is_running(target) {
            return None;
        }
        let (merged, thread) = (threads.remove(&owner)?, threads.entry(target).or_default());
        thread.load = load;
        thread.worker_indexes.extend(merged.worker_indexes);
        Some(target)
    }

    /// Returns whether the terminals of `owner` return to their workers, which have `worker_indexes`.
    /// The thread of each must have room for all of them.
    pub(super) fn return_terminals(&self, owner: Owner, worker_indexes: &[u8]) -> bool {
        let mut threads = self.lock_threads();
        let load = threads.get(&owner).map_or(1.0, |it| it.load);
        let mut targets = Vec::from_iter(threads.values_mut());
        targets.retain(|thread| thread.worker_indexes.iter().any(|it| worker_indexes.contains(it)));
        if targets.is_empty() || targets.iter().any(|it| it.load + load >= MAX_MERGED_LOAD) {
            return false;
        }
        targets.into_iter().for_each(|it| it.load += load);
        threads.remove(&owner).is_some()
    }

    fn lock_threads(&self) -> MutexGuard<'_, BTreeMap<Owner, Thread>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

fn find_lightest_thread(
    threads: &BTreeMap<Owner, Thread>,
    is_candidate: impl Fn(Owner) -> bool,
) -> Option<Owner> {
    let candidates = threads.iter().filter(|(owner, _)| is_candidate(**owner));
    Some(*candidates.min_by(|first, second| first.1.load.total_cmp(&second.1.load))?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_loads(links_load: f64, worker_loads: &[f64]) -> ThreadLoads {
        let loads = ThreadLoads::default();
        loads.record_load(Owner::Links, Vec::new(), links_load);
        for (index, &load) in (0..).zip(worker_loads) {
            loads.record_load(Owner::Worker(index), vec![index], load);
        }
        loads
    }

    #[test]
    fn workers_fill_the_lightest_running_thread_and_leave_the_links_alone() {
        let loads = create_loads(0.0, &[0.3, 0.2, 0.1, 0.4]);
        assert_eq!(loads.merge_thread(Owner::Worker(0), |_| false), None);
        let targets = [0, 3, 2, 1].map(|index| loads.merge_thread(Owner::Worker(index), |_| true));
        assert_eq!(targets, [Some(Owner::Worker(2)), Some(Owner::Worker(1)), None, None]);
        assert_eq!(loads.select_thread(), Owner::Worker(2));
    }

    #[test]
    fn last_workers_join_the_links_if_both_fit() {
        assert_eq!(create_loads(0.4, &[0.3]).merge_thread(Owner::Worker(0), |_| true), None);
        let loads = create_loads(0.3, &[0.3]);
        assert_eq!(loads.merge_thread(Owner::Worker(0), |_| true), Some(Owner::Links));
        assert_eq!(loads.select_thread(), Owner::Links);
    }

    #[test]
    fn links_join_only_the_last_thread_of_workers_and_become_its_owner() {
        assert_eq!(create_loads(0.1, &[0.1, 0.1]).merge_thread(Owner::Links, |_| true), None);
        let loads = create_loads(0.1, &[0.1]);
        assert_eq!(loads.merge_thread(Owner::Links, |_| true), Some(Owner::Worker(0)));
        loads.record_load(Owner::Links, vec![0], 0.2);
        assert_eq!(loads.select_thread(), Owner::Links);
    }

    #[test]
    fn terminals_return_to_workers_with_room_and_else_share_a_thread() {
        let loads = create_loads(0.0, &[0.3, 0.6]);
        let owners = [(0, 0), (0, 1), (1, 0)].map(|(worker_index, index)| {
            let owner = Owner::Terminals(ShardId { worker_index, index });
            loads.record_load(owner, Vec::new(), 0.2);
            owner
        });
        assert!(!loads.return_terminals(owners[0], &[0, 1]));
        assert!(loads.return_terminals(owners[0], &[0]));
        assert!(!loads.return_terminals(owners[1], &[0]));
        assert_eq!(loads.merge_thread(owners[1], |_| true), Some(owners[2]));
        assert_eq!(loads.merge_thread(owners[2], |_| true), None);
    }
}
