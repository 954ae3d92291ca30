//! [`ClockOffsets`]: converts the hosts' wall times to this machine's.
//!
//! A reply arrives at its host's time, plus the offset, plus its delay. The least such difference
//! is the offset plus the network's shortest delay, which cancels between two hosts.

use std::collections::BTreeMap;

use zimra_protocol::Timestamp;

/// Clocks drift, so a time is converted by the replies of its own interval and the adjacent ones.
const INTERVAL_US: u64 = 10_000_000;

/// The least difference, in microseconds, of each host index and interval of that host's clock.
#[derive(Default)]
pub(crate) struct ClockOffsets(BTreeMap<(usize, u64), i64>);

impl ClockOffsets {
    /// Records a reply that `host` sent at `sent_at` on its own clock.
    pub(crate) fn add_reply(&mut self, host: usize, sent_at: Timestamp, received_at: Timestamp) {
        let least_us = self.0.entry((host, sent_at.0 / INTERVAL_US)).or_insert(i64::MAX);
        *least_us = (*least_us).min(received_at.0 as i64 - sent_at.0 as i64);
    }

    /// Converts `time` from the clock of `host`. Without a reply of `host`, it is unchanged.
    pub(crate) fn convert_time(&self, host: usize, time: Timestamp) -> Timestamp {
        let index = time.0 / INTERVAL_US;
        let adjacent = self.0.range((host, index.saturating_sub(1))..=(host, index + 1));
        let find_later = || self.0.range((host, index)..=(host, u64::MAX)).next();
        let offset_us = adjacent.min_by_key(|(_, offset_us)| **offset_us).or_else(find_later);
        Timestamp(time.0.saturating_add_signed(offset_us.map_or(0, |(_, offset_us)| *offset_us)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_between_hosts_excludes_their_offset_its_drift_and_slow_replies() {
        let get_host_time = |host: usize, time_ms: u64| {
            let offset_ms = [if time_ms < 200_000 { 40 } else { 70 }, -35][host];
            Timestamp(time_ms.saturating_add_signed(offset_ms) * 1000)
        };
        let mut offsets = ClockOffsets::default();
        for time_ms in [105_000, 305_000] {
            for (host, delay_ms) in [(0, 90), (0, 2), (1, 2), (1, 300)] {
                let received_at = Timestamp((time_ms + delay_ms) * 1000);
                offsets.add_reply(host, get_host_time(host, time_ms), received_at);
            }
        }
        for release_ms in [50_000, 98_000, 298_000] {
            let [release, acquisition] = [(0, release_ms), (1, release_ms + 6)]
                .map(|(host, time_ms)| offsets.convert_time(host, get_host_time(host, time_ms)));
            assert_eq!((acquisition - release).as_millis(), 6);
        }
        assert_eq!(offsets.convert_time(2, Timestamp(7)), Timestamp(7));
    }
}
