//! [`FairQueue`]: round-robin scheduling between flows.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

/// Empty queues are kept for reuse, up to about this number.
const MAX_RETAINED_QUEUE_COUNT: usize = 4096;

/// One queue for each flow. Flows take turns, so the backlog of one delays only its own items.
pub struct FairQueue<Flow, Item> {
    queues: FxHashMap<Flow, VecDeque<Item>>,
    /// The flows whose queues are not empty.
    rotation: VecDeque<Flow>,
    length: usize,
}

impl<Flow, Item> Default for FairQueue<Flow, Item> {
    fn default() -> Self {
        Self { queues: FxHashMap::default(), rotation: VecDeque::new(), length: 0 }
    }
}

impl<Flow: Copy + Eq + Hash, Item> FairQueue<Flow, Item> {
    /// Returns the number of items in all flows.
    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns whether no flow has an item.
    pub fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Appends `item` to `flow`.
    pub fn push(&mut self, flow: Flow, item: Item) {
        if self.queues.len() > self.rotation.len() + MAX_RETAINED_QUEUE_COUNT {
            self.release_memory();
        }
        let queue = self.queues.entry(flow).or_default();
        if queue.is_empty() {
            self.rotation.push_back(flow);
        }
        queue.push_back(item);
        self.length += 1;
    }

    /// Like [`Self::push`], but a `flow` without items gets the next turn instead of the last.
    pub fn push_to_first_flow(&mut self, flow: Flow, item: Item) {
        let flow_count = self.rotation.len();
        self.push(flow, item);
        self.rotation.rotate_right(self.rotation.len() - flow_count);
    }

    /// Removes the oldest item of the next flow.
    pub fn pop(&mut self) -> Option<Item> {
        let flow = self.rotation.pop_front()?;
        let queue = self.queues.get_mut(&flow)?;
        if queue.len() > 1 {
            self.rotation.push_back(flow);
        }
        self.length -= 1;
        queue.pop_front()
    }

    /// Passes the oldest items of every flow to `consume`, for as long as they satisfy `predicate`.
    pub fn remove_oldest(
        &mut self,
        mut predicate: impl FnMut(&Item) -> bool,
        mut consume: impl FnMut(Item),
    ) {
        self.rotation.retain(|flow| {
            let Some(queue) = self.queues.get_mut(flow) else { return false };
            while let Some(item) = queue.pop_front_if(|item| predicate(item)) {
                self.length -= 1;
                consume(item);
            }
            !queue.is_empty()
        });
    }

    /// Frees the queues of the flows that have no items.
    pub fn release_memory(&mut self) {
        self.queues.retain(|_, queue| !queue.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue() -> FairQueue<bool, u32> {
        let mut queue = FairQueue::default();
        (0..6).for_each(|item| queue.push(item < 4, item));
        queue
    }

    #[test]
    fn quiet_flow_passes_the_backlog_of_a_busy_one() {
        let mut queue = create_queue();
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [0, 4, 1, 5, 2, 3]);
        assert!(queue.is_empty());
    }

    #[test]
    fn removal_stops_at_the_first_item_of_each_flow_that_is_kept() {
        let (mut queue, mut removed) = (create_queue(), Vec::new());
        queue.remove_oldest(|item| *item != 2, |item| removed.push(item));
        assert_eq!((removed, queue.len()), (vec![0, 1, 4, 5], 2));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [2, 3]);
    }
}
