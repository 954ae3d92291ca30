//! [`LeaseEvents`]: the satellite's most recent lease changes, for operators.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use zimra_protocol::Timestamp;
use zimra_protocol::admin::{LeaseEvent, TimedLeaseEvent};

const MAX_EVENT_COUNT: usize = 64 * 1024;

struct Entry {
    time: Timestamp,
    instant: Instant,
    event: LeaseEvent,
}

#[derive(Default)]
pub(crate) struct LeaseEvents(Mutex<VecDeque<Entry>>);

impl LeaseEvents {
    /// Stamps `event` with the host's time. Stamps strictly rise, so that a reader can resume after
    /// the last one that it saw.
    pub(crate) fn record_event(&self, event: LeaseEvent) {
        let mut events = self.lock_events();
        let previous = events.back().map(|entry| entry.time).unwrap_or_default();
        let time = Timestamp::from(SystemTime::now()).max(previous + Duration::from_micros(1));
        if events.len() == MAX_EVENT_COUNT {
            events.pop_front();
        }
        events.push_back(Entry { time, instant: Instant::now(), event });
    }

    pub(crate) fn list_events(&self, since: Timestamp) -> Vec<TimedLeaseEvent> {
        let events = self.lock_events();
        let now = Instant::now();
        (events.range(events.partition_point(|it| it.time <= since)..))
            .map(|it| TimedLeaseEvent { time: it.time, age: now - it.instant, event: it.event })
            .collect()
    }

    fn lock_events(&self) -> MutexGuard<'_, VecDeque<Entry>> {
        self.0.lock().expect("no thread panics while it holds the lock")
    }
}

#[cfg(test)]
mod tests {
    use zimra_protocol::CellId;

    use super::*;

    #[test]
    fn ring_keeps_the_newest_events_and_resumes_after_any_of_them() {
        let ring = LeaseEvents::default();
        let create_event = |lease_number| LeaseEvent::Acquired {
            cell: CellId(1),
            lease_number,
            previous_number: 0,
            by_transfer: true,
        };
        (0..MAX_EVENT_COUNT as u64 + 5).for_each(|number| ring.record_event(create_event(number)));
        let events = ring.list_events(Timestamp(0));
        assert_eq!((events.len(), events[0].event), (MAX_EVENT_COUNT, create_event(5)));
        let resumed = ring.list_events(events[99].time);
        assert_eq!((resumed.len(), resumed[0].event), (MAX_EVENT_COUNT - 100, events[100].event));
    }
}
