//! [`CacheBudget`]: divides a satellite's post cache among its workers by their need.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A worker with more than an equal share leaves this fraction of the capacity free for the others.
const RESERVE_DIVISOR: usize = 8;

/// One worker's part of the capacity, in segments.
pub(super) struct CacheBudget {
    /// Of all workers.
    used_count: Arc<AtomicUsize>,
    capacity_count: usize,
    worker_count: usize,
    own_count: usize,
}

impl CacheBudget {
    pub(super) fn new(
        used_count: Arc<AtomicUsize>,
        capacity_count: usize,
        worker_count: u8,
    ) -> Self {
        Self { used_count, capacity_count, worker_count: worker_count.into(), own_count: 0 }
    }

    /// Returns how many segments this worker may have now, which is at least 1.
    pub(super) fn compute_limit(&self) -> usize {
        let others_count = self.used_count.load(Relaxed) - self.own_count;
        let available_count = self.capacity_count.saturating_sub(others_count);
        let equal_count = self.capacity_count / self.worker_count;
        let spare_count = available_count.saturating_sub(self.capacity_count / RESERVE_DIVISOR);
        available_count.min(equal_count).max(spare_count).max(1)
    }

    pub(super) fn set_usage(&mut self, segment_count: usize) {
        self.used_count.fetch_add(segment_count.wrapping_sub(self.own_count), Relaxed);
        self.own_count = segment_count;
    }
}

impl Drop for CacheBudget {
    fn drop(&mut self) {
        self.set_usage(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_uses_the_shares_of_idle_ones_and_returns_them_within_the_capacity() {
        let used_count = Arc::<AtomicUsize>::default();
        let mut budgets = [(); 4].map(|()| CacheBudget::new(used_count.clone(), 64, 4));
        let mut fill_caches = |worker_count: usize| {
            for index in (0..worker_count).cycle().take(1000) {
                let budget = &mut budgets[index];
                budget.set_usage(budget.compute_limit().min(budget.own_count + 1));
                assert!(used_count.load(Relaxed) <= 64);
            }
            budgets.each_ref().map(|it| it.own_count)
        };
        assert_eq!(fill_caches(1), [56, 0, 0, 0]);
        assert_eq!(fill_caches(2), [40, 16, 0, 0]);
        assert_eq!(fill_caches(4), [16; 4]);
    }
}
