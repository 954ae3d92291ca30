//! [`Host`]: the cores and the network interface that a machine's satellites share.
//!
//! Runnable threads take turns on the cores, for one time slice each. Packets leave in order.
//! As in TCP, a connection queues a bounded number of packets, and further writes share the last one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_core::{ConnectionId, ThreadTimes};
use zimra_protocol::{JobPool, SatelliteId, Timestamp};

use super::Throttle;
use super::queue::{Event, EventQueue};

const TIME_SLICE: Duration = Duration::from_millis(3);
/// Linux's initial congestion window.
const MAX_QUEUED_WRITE_COUNT: usize = 10;

/// One direction of a TCP connection.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Flow {
    Peer { from: SatelliteId, to: SatelliteId },
    Ground(ConnectionId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ThreadKind {
    Worker(u8),
    Log,
    Handshakes,
    Jobs(JobPool),
}

pub(super) type ThreadId = (SatelliteId, ThreadKind);

#[derive(Default)]
struct Thread {
    /// The remaining CPU time of each piece of work, and the event that its end causes.
    work: VecDeque<(Duration, Event)>,
    /// Whether the thread is on a core or in the run queue.
    is_runnable: bool,
    remaining_slice: Duration,
    times: ThreadTimes,
}

pub(super) struct Host {
    core_count: usize,
    busy_core_count: usize,
    /// Each with the time since which it waits.
    run_queue: VecDeque<(ThreadId, Timestamp)>,
    threads: BTreeMap<ThreadId, Thread>,
    /// Each with its end. A throttled thread keeps its core, and counts only the time that it runs.
    pub(super) throttles: FxHashMap<SatelliteId, (Throttle, Timestamp)>,
    interface_idle_at: Timestamp,
    /// When the queued writes of each flow leave, oldest first.
    departures: FxHashMap<Flow, VecDeque<Timestamp>>,
}

impl Host {
    pub(super) fn new(core_count: usize) -> Self {
        Self {
            core_count,
            busy_core_count: 0,
            run_queue: VecDeque::new(),
            threads: BTreeMap::new(),
            throttles: FxHashMap::default(),
            interface_idle_at: Timestamp(0),
            departures: FxHashMap::default(),
        }
    }

    /// A thread that loses its core first finishes its time slice.
    pub(super) fn set_core_count(&mut self, queue: &mut EventQueue, core_count: usize) {
        self.core_count = core_count;
        self.fill_cores(queue);
    }

    pub(super) fn list_times(&self) -> impl Iterator<Item = (ThreadId, ThreadTimes)> {
        self.threads.iter().map(|(id, thread)| (*id, thread.times))
    }

    pub(super) fn is_runnable(&self, id: ThreadId) -> bool {
        self.threads.get(&id).is_some_and(|thread| thread.is_runnable)
    }

    pub(super) fn get_times(&self, id: ThreadId) -> Option<ThreadTimes> {
        self.threads.get(&id).map(|thread| thread.times)
    }

    /// Returns when a write leaves. It occupies the interface for `duration`, or for
    /// `shared_duration` if it shares packets with the flow's previous write.
    pub(super) fn queue_write(
        &mut self,
        now: Timestamp,
        flow: Flow,
        duration: Duration,
        shared_duration: Duration,
    ) -> Timestamp {
        let departures = self.departures.entry(flow).or_default();
        while departures.pop_front_if(|time| *time <= now).is_some() {}
        let is_shared = departures.len() >= MAX_QUEUED_WRITE_COUNT;
        self.interface_idle_at =
            self.interface_idle_at.max(now) + if is_shared { shared_duration } else { duration };
        if !is_shared {
            departures.push_back(self.interface_idle_at);
        }
        *departures.back().expect("the flow has a write")
    }

    /// Has `event` happen when thread `id` has finished its earlier work and run for `cost`.
    pub(super) fn submit_work(
        &mut self,
        queue: &mut EventQueue,
        id: ThreadId,
        cost: Duration,
        event: Event,
    ) {
        let thread = self.threads.entry(id).or_default();
        // Simulated time counts microseconds.
        thread.work.push_back((Duration::from_micros(cost.as_micros() as u64), event));
        if !std::mem::replace(&mut thread.is_runnable, true) {
            self.run_queue.push_back((id, queue.now));
            self.fill_cores(queue);
        }
    }

    /// Returns the event of the work that `id` has just finished. The caller handles it while the
    /// thread still has its core, and then calls [`Self::continue_thread`].
    pub(super) fn take_finished_work(&mut self, id: ThreadId) -> Option<Event> {
        let work = &mut self.threads.get_mut(&id)?.work;
        work.pop_front_if(|(remaining, _)| remaining.is_zero()).map(|(_, event)| event)
    }

    pub(super) fn continue_thread(&mut self, queue: &mut EventQueue, id: ThreadId) {
        let thread = self.threads.get_mut(&id).expect("the thread has run");
        thread.is_runnable = !thread.work.is_empty();
        if thread.is_runnable && !thread.remaining_slice.is_zero() {
            return thread.run_work(queue, id, self.throttles.get(&id.0));
        }
        if thread.is_runnable {
            self.run_queue.push_back((id, queue.now));
        }
        self.busy_core_count -= 1;
        self.fill_cores(queue);
    }

    pub(super) fn cancel_work(&mut self, satellite: SatelliteId) {
        let threads = self.threads.iter_mut().filter(|((owner, _), _)| *owner == satellite);
        threads.for_each(|(_, thread)| thread.work.clear());
    }

    fn fill_cores(&mut self, queue: &mut EventQueue) {
        while self.busy_core_count < self.core_count
            && let Some((id, since)) = self.run_queue.pop_front()
        {
            self.busy_core_count += 1;
            let thread = self.threads.get_mut(&id).expect("the thread has had work");
            thread.times.waiting += queue.now - since;
            thread.times.active += queue.now - since;
            thread.remaining_slice = TIME_SLICE;
            thread.run_work(queue, id, self.throttles.get(&id.0));
        }
    }
}

impl Thread {
    fn run_work(
        &mut self,
        queue: &mut EventQueue,
        id: ThreadId,
        throttle: Option<&(Throttle, Timestamp)>,
    ) {
        let mut duration = Duration::ZERO;
        if let Some((remaining, _)) = self.work.front_mut() {
            duration = self.remaining_slice.min(*remaining);
            *remaining -= duration;
        }
        self.remaining_slice -= duration;
        self.times.running += duration;
        let finish_time = throttle.map_or(queue.now + duration, |&(throttle, end)| {
            throttle.compute_finish_time(queue.now, duration, end)
        });
        self.times.active += finish_time - queue.now;
        queue.schedule_event(finish_time, Event::ThreadRan(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when each of three threads ends 6 ms of work, in milliseconds.
    fn list_end_times_ms(core_count: usize) -> Vec<u64> {
        let (mut host, mut queue) = (Host::new(core_count), EventQueue::new(Timestamp(0)));
        for satellite in (0..3).map(SatelliteId) {
            let (id, event) = ((satellite, ThreadKind::Log), Event::SyncFinished(satellite));
            host.submit_work(&mut queue, id, Duration::from_millis(6), event);
        }
        let mut end_times_ms = Vec::new();
        while let Some(Event::ThreadRan(id)) = queue.pop_event() {
            end_times_ms.extend(host.take_finished_work(id).map(|_| queue.now.0 / 1000));
            host.continue_thread(&mut queue, id);
        }
        end_times_ms
    }

    #[test]
    fn threads_share_the_cores_in_time_slices() {
        assert_eq!(list_end_times_ms(3), [6, 6, 6]);
        assert_eq!(list_end_times_ms(1), [12, 15, 18]);
    }
}
