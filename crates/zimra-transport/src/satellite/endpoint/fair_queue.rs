//! [`FairQueue`]: round-robin scheduling between groups of connections.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use zimra_protocol::CellId;

use crate::satellite::ConnectionId;

/// Empty queues are kept for reuse, up to about this number.
const MAX_RETAINED_QUEUE_COUNT: usize = 4096;

/// Connections with unread input, by the cell of their terminal. Cells take turns, so the backlog
/// of an overloaded cell delays only its own terminals.
#[derive(Default)]
pub(super) struct FairQueue {
    queues: FxHashMap<Option<CellId>, VecDeque<ConnectionId>>,
    /// The keys of the queues that are not empty.
    rotation: VecDeque<Option<CellId>>,
    length: usize,
}

impl FairQueue {
    pub(super) fn len(&self) -> usize {
        self.length
    }

    pub(super) fn is_empty(&self) -> bool {
        self.length == 0
    }

    pub(super) fn push_connection(&mut self, cell: Option<CellId>, id: ConnectionId) {
        if self.queues.len() > self.rotation.len() + MAX_RETAINED_QUEUE_COUNT {
            self.queues.retain(|_, queue| !queue.is_empty());
        }
        let queue = self.queues.entry(cell).or_default();
        if queue.is_empty() {
            self.rotation.push_back(cell);
        }
        queue.push_back(id);
        self.length += 1;
    }

    pub(super) fn pop_connection(&mut self) -> Option<ConnectionId> {
        let cell = self.rotation.pop_front()?;
        let queue = self.queues.get_mut(&cell)?;
        if queue.len() > 1 {
            self.rotation.push_back(cell);
        }
        self.length -= 1;
        queue.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use zimra_orbit::Location;

    use super::*;

    #[test]
    fn quiet_cell_passes_the_backlog_of_a_busy_one() {
        let mut queue = FairQueue::default();
        for id in 0..6 {
            queue.push_connection((id < 4).then(|| Location::LAGOS.to_cell()), ConnectionId(id));
        }
        let order: Vec<_> = std::iter::from_fn(|| Some(queue.pop_connection()?.0)).collect();
        assert_eq!(order, [0, 4, 1, 5, 2, 3]);
        assert!(queue.is_empty());
    }
}
