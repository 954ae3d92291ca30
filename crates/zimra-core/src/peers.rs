//! [`Peers`]: what the frames and replies of other satellites show about their health and load.

use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{MonotonicTime, SatelliteId};

/// How long a satellite that did not answer is tried last, unless it sends a reply. Other frames
/// also come from one that receives nothing.
const UNRESPONSIVE_DURATION: Duration = Duration::from_secs(3);
/// A satellite that sent a frame within this time is a recent peer.
const RECENT_PEER_DURATION: Duration = Duration::from_secs(5);
/// How long the delay of a satellite's answers is remembered without a new one.
const ANSWER_DELAY_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Peer {
    last_frame_at: Option<MonotonicTime>,
    last_reply_at: Option<MonotonicTime>,
    unresponsive_until: MonotonicTime,
    /// When this peer may next be sent the list of recent peers.
    next_peer_list_at: MonotonicTime,
    /// The time that its answers take beyond the round trip.
    answer_delay: Duration,
    answer_delay_expires_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct Peers {
    by_satellite: FxHashMap<SatelliteId, Peer>,
}

impl Peers {
    /// Returns false for a while after a timeout, unless `satellite` has replied since.
    pub(crate) fn is_responsive(&self, now: MonotonicTime, satellite: SatelliteId) -> bool {
        self.by_satellite.get(&satellite).is_none_or(|peer| peer.unresponsive_until <= now)
    }

    /// Returns whether `satellite` has sent no frame for `duration`.
    pub(crate) fn is_silent(
        &self,
        now: MonotonicTime,
        satellite: SatelliteId,
        duration: Duration,
    ) -> bool {
        let last_frame_at = self.by_satellite.get(&satellite).and_then(|peer| peer.last_frame_at);
        last_frame_at.is_none_or(|time| now - time >= duration)
    }

    pub(crate) fn get_answer_delay(&self, now: MonotonicTime, satellite: SatelliteId) -> Duration {
        let peer =
            self.by_satellite.get(&satellite).filter(|peer| now < peer.answer_delay_expires_at);
        peer.map_or(Duration::ZERO, |peer| peer.answer_delay)
    }

    /// A queue delays every answer, whereas an outage or a wait for another cell delays only some. So
    /// the estimate rises gradually, and falls at once.
    pub(crate) fn record_answer_delay(
        &mut self,
        now: MonotonicTime,
        from: SatelliteId,
        delay: Duration,
    ) {
        let average = (3 * self.get_answer_delay(now, from) + delay) / 4;
        let peer = self.by_satellite.entry(from).or_default();
        (peer.answer_delay, peer.answer_delay_expires_at) =
            (average.min(delay), now + ANSWER_DELAY_LIFETIME);
    }

    pub(crate) fn record_frame(&mut self, now: MonotonicTime, from: SatelliteId) {
        self.by_satellite.entry(from).or_default().last_frame_at = Some(now);
    }

    pub(crate) fn record_reply(&mut self, now: MonotonicTime, from: SatelliteId) {
        let peer = self.by_satellite.entry(from).or_default();
        peer.last_reply_at = Some(now);
        peer.unresponsive_until = MonotonicTime::default();
    }

    /// Records that a call sent to `satellite` at `sent_at` was not answered in time.
    pub(crate) fn record_timeout(
        &mut self,
        now: MonotonicTime,
        satellite: SatelliteId,
        sent_at: MonotonicTime,
    ) {
        let peer = self.by_satellite.entry(satellite).or_default();
        if peer.last_reply_at <= Some(sent_at) {
            peer.unresponsive_until = now + UNRESPONSIVE_DURATION;
        }
    }

    /// Returns the recent peers, unless they were recently listed for `successor`.
    pub(crate) fn list_peers_for(
        &mut self,
        now: MonotonicTime,
        successor: SatelliteId,
    ) -> Option<Vec<SatelliteId>> {
        let next_peer_list_at =
            &mut self.by_satellite.entry(successor).or_default().next_peer_list_at;
        if now < *next_peer_list_at {
            return None;
        }
        *next_peer_list_at = now + RECENT_PEER_DURATION;
        let recent_peers = self.by_satellite.iter().filter(|(satellite, peer)| {
            **satellite != successor && peer.last_frame_at >= Some(now - RECENT_PEER_DURATION)
        });
        Some(recent_peers.map(|(satellite, _)| *satellite).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answer_delay_rises_gradually_and_falls_at_once() {
        let (mut peers, now, satellite) = (Peers::default(), MonotonicTime(0), SatelliteId(1));
        for (delay_ms, expected_ms) in [(800, 200), (800, 350), (10, 10)] {
            peers.record_answer_delay(now, satellite, Duration::from_millis(delay_ms));
            assert_eq!(peers.get_answer_delay(now, satellite).as_millis(), expected_ms);
        }
    }
}
