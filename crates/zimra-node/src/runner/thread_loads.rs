//! [`ThreadLoads`]: the load of each thread with links or workers, which decides what merges where.
//!
//! A thread is reached through the mailbox of its *owner*: the links, or else its first worker. An
//! owner leaves its thread only when that ends. A thread that merges removes itself under the lock, so
//! no two threads send their components to each other.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

/// Threads merge if their loads together are below this. A thread is busy at a load of 1.
const MAX_MERGED_LOAD: f64 = 2.0 / 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Owner {
    Links,
    Worker(u8),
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
        self.lock_threads().insert(owner, Thread { worker_indexes, load });
    }

    /// Returns the thread for a worker that starts.
    pub(crate) fn select_thread(&self) -> Owner {
        find_lightest_thread(&self.lock_threads(), Owner::Links).0
    }

    /// Returns the thread that takes over the workers of `owner`, if one has room for them and
    /// `is_running` accepts it. The links share a thread only with the last workers.
    pub(super) fn merge_workers(
        &self,
        owner: Owner,
        is_running: impl Fn(Owner) -> bool,
    ) -> Option<Owner> {
        let mut threads = self.lock_threads();
        let (target, target_load) = find_lightest_thread(&threads, owner);
        if threads.get(&owner)?.load + target_load >= MAX_MERGED_LOAD || !is_running(target) {
            return None;
        }
        let (merged, thread) = (threads.remove(&owner)?, threads.entry(target).or_default());
        thread.load += merged.load;
        thread.worker_indexes.extend(merged.worker_indexes);
        Some(target)
    }

    /// Adds the `load` of lone terminals to the thread of their worker. Returns whether it had room.
    pub(super) fn merge_terminals(&self, worker_index: u8, load: f64) -> bool {
        let mut threads = self.lock_threads();
        let thread = threads.values_mut().find(|it| it.worker_indexes.contains(&worker_index));
        thread.filter(|it| it.load + load < MAX_MERGED_LOAD).map(|it| it.load += load).is_some()
    }

    fn lock_threads(&self) -> MutexGuard<'_, BTreeMap<Owner, Thread>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

/// Returns the lightest thread of workers other than `excluded`, or else that of the links.
fn find_lightest_thread(threads: &BTreeMap<Owner, Thread>, excluded: Owner) -> (Owner, f64) {
    let loads = threads.iter().map(|(&owner, thread)| (owner, thread.load));
    let lightest = (loads.filter(|&(owner, _)| owner != Owner::Links && owner != excluded))
        .min_by(|first, second| first.1.total_cmp(&second.1));
    lightest.unwrap_or((Owner::Links, threads.get(&Owner::Links).map_or(0.0, |it| it.load)))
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
        assert_eq!(loads.merge_workers(Owner::Worker(0), |_| false), None);
        let targets = [0, 3, 2, 1].map(|index| loads.merge_workers(Owner::Worker(index), |_| true));
        assert_eq!(targets, [Some(Owner::Worker(2)), Some(Owner::Worker(1)), None, None]);
        assert_eq!(loads.select_thread(), Owner::Worker(2));
    }

    #[test]
    fn last_workers_join_the_links_if_both_fit() {
        assert_eq!(create_loads(0.4, &[0.3]).merge_workers(Owner::Worker(0), |_| true), None);
        let loads = create_loads(0.3, &[0.3]);
        assert_eq!(loads.merge_workers(Owner::Worker(0), |_| true), Some(Owner::Links));
        assert_eq!(loads.select_thread(), Owner::Links);
    }

    #[test]
    fn terminals_return_while_the_thread_of_their_worker_has_room() {
        let loads = create_loads(0.0, &[0.3, 0.0]);
        assert_eq!([0.2, 0.2].map(|load| loads.merge_terminals(0, load)), [true, false]);
    }
}
