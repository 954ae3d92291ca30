//! [`Ring`]: a bounded log that readers follow by position.

use std::collections::VecDeque;

use serde::Serialize;

/// The newest `CAPACITY` items of a log.
pub(crate) struct Ring<T, const CAPACITY: usize> {
    items: VecDeque<T>,
    /// The number of items ever appended.
    end_position: u64,
}

/// The end of a log, and the position from which to read it next.
#[derive(Serialize)]
pub(crate) struct Tail<T> {
    items: Vec<T>,
    next_position: u64,
}

impl<T, const CAPACITY: usize> Default for Ring<T, CAPACITY> {
    fn default() -> Self {
        Self { items: VecDeque::new(), end_position: 0 }
    }
}

impl<T: Clone, const CAPACITY: usize> Ring<T, CAPACITY> {
    pub(crate) fn append_item(&mut self, item: T) {
        if self.items.len() == CAPACITY {
            self.items.pop_front();
        }
        self.items.push_back(item);
        self.end_position += 1;
    }

    /// Returns the retained items at and after `position`.
    pub(crate) fn read_tail(&self, position: u64) -> Tail<T> {
        let count = self.end_position.saturating_sub(position).min(self.items.len() as u64);
        let items = self.items.range(self.items.len() - count as usize..).cloned().collect();
        Tail { items, next_position: self.end_position }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn tail_has_the_retained_items_from_any_position() {
        let mut ring = super::Ring::<u8, 3>::default();
        (0..5).for_each(|item| ring.append_item(item));
        assert_eq!(ring.read_tail(0).items, [2, 3, 4]);
        assert_eq!(ring.read_tail(4).items, [4]);
        assert_eq!(ring.read_tail(4).next_position, 5);
        assert!(ring.read_tail(u64::MAX).items.is_empty());
    }
}
