//! [`Peers`]: what the frames and replies of other satellites show about their health.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use zimra_protocol::{MonotonicTime, SatelliteId, SlotTable};

/// How long a satellite that did not answer is tried last, unless it replies or returns a later
/// attempt. Other frames also come from one that receives nothing.
const UNRESPONSIVE_DURATION: Duration = Duration::from_secs(3);
/// A satellite that sent a frame within this time is a recent peer.
const RECENT_PEER_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Peer {
    last_frame_at: Option<MonotonicTime>,
    last_reply_at: Option<MonotonicTime>,
    unresponsive_until: MonotonicTime,
    /// When the last report arrived, if it said that this peer accepts replicas.
    accepted_at: Option<MonotonicTime>,
    /// When this peer may next be sent the list of recent peers.
    next_peer_list_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct Peers {
    by_satellite: FxHashMap<SatelliteId, Peer>,
    pub(crate) slots: Arc<SlotTable>,
}

impl Peers {
    /// Returns false if `satellite` is retired, and for a while after a timeout unless it has replied since.
    pub(crate) fn is_responsive(&self, now: MonotonicTime, satellite: SatelliteId) -> bool {
        self.by_satellite.get(&satellite).is_none_or(|peer| peer.unresponsive_until <= now)
            && !self.slots.is_retired(satellite)
    }

    /// Returns whether `satellite` has reported, at `time` or later, that it accepts replicas.
    pub(crate) fn has_accepted_since(&self, satellite: SatelliteId, time: MonotonicTime) -> bool {
        self.by_satellite.get(&satellite).is_some_and(|peer| peer.accepted_at >= Some(time))
    }

    pub(crate) fn record_report(
        &mut self,
        now: MonotonicTime,
        from: SatelliteId,
        is_accepting_replicas: bool,
    ) {
        let peer = self.by_satellite.entry(from).or_default();
        peer.accepted_at = is_accepting_replicas.then_some(now);
        peer.unresponsive_until = MonotonicTime::default();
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

    pub(crate) fn has_replied_since(&self, satellite: SatelliteId, time: MonotonicTime) -> bool {
        self.by_satellite.get(&satellite).is_some_and(|peer| peer.last_reply_at > Some(time))
    }

    pub(crate) fn record_frame(&mut self, now: MonotonicTime, from: SatelliteId) {
        self.by_satellite.entry(from).or_default().last_frame_at = Some(now);
    }

    pub(crate) fn record_reply(&mut self, now: MonotonicTime, from: SatelliteId) {
        let peer = self.by_satellite.entry(from).or_default();
        peer.last_reply_at = Some(now);
        peer.unresponsive_until = MonotonicTime::default();
    }

    /// Records that `satellite` has received an attempt that was sent at `sent_at`.
    pub(crate) fn record_receipt(&mut self, satellite: SatelliteId, sent_at: MonotonicTime) {
        let peer = self.by_satellite.entry(satellite).or_default();
        if sent_at + UNRESPONSIVE_DURATION >= peer.unresponsive_until {
            peer.unresponsive_until = MonotonicTime::default();
        }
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
