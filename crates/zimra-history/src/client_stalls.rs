//! [`ClientStalls`]: the intervals in which a client had work but no core, and so could receive nothing.

use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::Timestamp;

/// The stalls of each clock's process, in order of time. Those of one clock never overlap.
#[derive(Clone, Debug, Default)]
pub struct ClientStalls(FxHashMap<u16, Vec<Range<Timestamp>>>);

impl ClientStalls {
    /// Adds a stall of `clock`, in any order.
    pub fn add_stall(&mut self, clock: u16, interval: Range<Timestamp>) {
        let stalls = self.0.entry(clock).or_default();
        stalls.insert(stalls.partition_point(|it| it.start < interval.start), interval);
    }

    /// Returns whether `clock` was stalled for over half of `interval`, whose length then measures the client.
    pub fn is_mostly_stalled(&self, clock: u16, interval: Range<Timestamp>) -> bool {
        2 * self.measure_stalled_time(clock, interval.clone()) > interval.end - interval.start
    }

    pub(crate) fn measure_stalled_time(&self, clock: u16, interval: Range<Timestamp>) -> Duration {
        let stalls = self.0.get(&clock).map_or(&[][..], Vec::as_slice);
        (stalls[stalls.partition_point(|it| it.end <= interval.start)..].iter())
            .take_while(|it| it.start < interval.end)
            .map(|it| it.end.min(interval.end) - it.start.max(interval.start))
            .sum()
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (clock, stalls) in other.0 {
            stalls.into_iter().for_each(|interval| self.add_stall(clock, interval));
        }
    }
}
