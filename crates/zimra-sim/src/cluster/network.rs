//! The links between satellites.

use std::time::Duration;

use bytes::Bytes;
use zimra_core::Input;
use zimra_protocol::{Priority, SatelliteId, Timestamp, WorkerAddress};

use super::host::Flow;
use super::queue::Event;
use super::{Cluster, Condition};

const LINK_BYTES_PER_SECOND: u64 = 125_000_000;
/// A link drops the frames that it could not transmit within this time.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(2);
/// It exceeds the duration of any request.
const DROPPED_FRAME_RETENTION: Duration = Duration::from_secs(10);

/// The behaviour of all links. The default delivers every frame once and in order.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct NetworkQuality {
    pub(crate) max_jitter_us: u64,
    pub(crate) loss_probability: f64,
    pub(crate) duplication_probability: f64,
    /// The probability of a delay that can outlast a lease.
    pub(crate) long_delay_probability: f64,
}

impl Cluster {
    pub(super) fn send_peer_frame(
        &mut self,
        from: SatelliteId,
        to: WorkerAddress,
        priority: Priority,
        frame: Bytes,
    ) {
        let now = self.queue.now;
        self.traffic_hash.update(&now.0.to_le_bytes());
        self.traffic_hash.update(&frame);
        if from == to.satellite {
            self.queue.schedule_event(now, Event::PeerFrame { from, to, priority, frame });
            return;
        }
        let quality = self.network;
        if !self.is_connected(from, to.satellite) || self.random.draw_bool(quality.loss_probability)
        {
            return self.record_dropped_frame(frame);
        }
        let Some(sent_at) = self.reserve_link(from, to.satellite, frame.len()) else { return };
        let frame_count = self.count_real_frames(from, to.satellite);
        let flow = Flow::Peer { from, to: to.satellite };
        let sent_at = sent_at.max(self.reserve_packets(from, flow, frame.len(), frame_count));
        let route_delay = self.schedule.estimate_delay(from, to.satellite)
            + self.get_satellite(from).conditions.get_outbound_delay();
        let is_duplicated = self.random.draw_bool(quality.duplication_probability);
        self.duplicated_frames.extend(is_duplicated.then(|| (now, frame.clone())));
        for _ in 0..=u8::from(is_duplicated) {
            let extra_delay = if self.random.draw_bool(quality.long_delay_probability) {
                self.random.draw_duration(50..4000)
            } else {
                Duration::from_micros(self.random.draw_number(0..=quality.max_jitter_us))
            };
            let event = Event::PeerFrame { from, to, priority, frame: frame.clone() };
            self.queue.schedule_event(sent_at + route_delay + extra_delay, event);
        }
    }

    /// Returns whether a frame that contains `bytes` has been duplicated since `start`.
    pub(crate) fn has_duplicated(&self, bytes: &[u8], start: Timestamp) -> bool {
        search_frames(self.duplicated_frames.iter(), bytes, start)
    }

    /// Returns whether a frame that contains `bytes` has been dropped since `start`.
    pub(crate) fn has_dropped(&self, bytes: &[u8], start: Timestamp) -> bool {
        search_frames(self.dropped_frames.iter(), bytes, start)
    }

    fn record_dropped_frame(&mut self, frame: Bytes) {
        let now = self.queue.now;
        while self.dropped_frames.pop_front_if(|it| it.0 + DROPPED_FRAME_RETENTION < now).is_some()
        {
        }
        self.dropped_frames.push_back((now, frame));
    }

    pub(super) fn deliver_peer_frame(
        &mut self,
        from: SatelliteId,
        to: WorkerAddress,
        priority: Priority,
        frame: Bytes,
    ) {
        if from != to.satellite
            && !(self.is_connected(from, to.satellite) && self.exchange_slots(from, to.satellite))
            || self.ensure_worker(to).is_none()
        {
            return self.record_dropped_frame(frame);
        }
        if from == to.satellite || self.machines.is_none() {
            return self.push_input(to, Input::PeerFrame { from, frame, age: Duration::ZERO });
        }
        let scale = self.get_cost_scale() as usize;
        if let Some(worker) = self.ensure_worker(to) {
            worker.thread.event_loop.push_peer_frame(from, priority, frame, scale);
            self.wake_worker(to);
        }
    }

    /// Returns when the link of `satellite` has transmitted the frames that are queued now.
    pub(crate) fn get_link_idle_time(&mut self, satellite: SatelliteId) -> Timestamp {
        self.get_satellite(satellite).link_idle_at
    }

    pub(super) fn is_connected(&self, from: SatelliteId, to: SatelliteId) -> bool {
        let is_open = |satellite, cutoff, peer| {
            self.satellites.get(&satellite).is_none_or(|state| {
                !state.conditions.contains(cutoff)
                    && !state.conditions.contains(Condition::LinkCut { peer })
            })
        };
        let host_cut = Condition::HostCut { host: self.schedule.get_host(to) };
        self.satellites.get(&from).is_none_or(|state| !state.conditions.contains(host_cut))
            && is_open(from, Condition::OutboundCutoff, to)
            && is_open(to, Condition::InboundCutoff, from)
    }

    /// Queues a frame at the receiver if that is throttled, and otherwise at the sender. Returns
    /// when it is transmitted, or `None` if the queue is full.
    fn reserve_link(
        &mut self,
        from: SatelliteId,
        to: SatelliteId,
        frame_bytes: usize,
    ) -> Option<Timestamp> {
        let now = self.queue.now;
        let is_receiver_throttled = self.get_satellite(to).conditions.find_link_rate().is_some();
        let bottleneck = self.get_satellite(if is_receiver_throttled { to } else { from });
        let rate = bottleneck.conditions.find_link_rate().unwrap_or(LINK_BYTES_PER_SECOND);
        let duration = Duration::from_micros(frame_bytes as u64 * 1_000_000 / rate);
        let end = bottleneck.link_idle_at.max(now) + duration;
        (end <= now + MAX_QUEUE_DELAY).then(|| {
            bottleneck.link_idle_at = end;
            end
        })
    }
}

/// Returns whether one of `frames`, which are in order of time, is from `start` or later and contains `bytes`.
fn search_frames<'a>(
    frames: impl DoubleEndedIterator<Item = &'a (Timestamp, Bytes)>,
    bytes: &[u8],
    start: Timestamp,
) -> bool {
    let mut frames = frames.rev().take_while(|(time, _)| *time >= start);
    frames.any(|(_, frame)| frame.windows(bytes.len()).any(|window| window == bytes))
}
