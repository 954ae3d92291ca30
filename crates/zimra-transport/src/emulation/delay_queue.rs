//! [`DelayQueue`]: one thread's frames that are travelling over emulated links.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use zimra_protocol::{MonotonicTime, Now, Priority};

use super::{Direction, Links, Transit};
use crate::PRIORITY_COUNT;
use crate::clock::dither_to_tick;
use crate::satellite::PeerFrame;

const MAX_BYTES_PER_PRIORITY: usize = 256 * 1024 * 1024;

/// Where a held frame is.
#[derive(Clone, Copy)]
enum Stage {
    Route,
    /// In the queue of this satellite's throttled link.
    LastLink,
}

pub(crate) struct DelayQueue {
    /// `None` in a real deployment, where every frame passes at once.
    links: Option<Arc<Links>>,
    /// No queue is empty.
    frames_by_tick: BTreeMap<MonotonicTime, VecDeque<(Stage, PeerFrame)>>,
    held_bytes: [usize; PRIORITY_COUNT],
    pub(crate) lost_frame_count: u64,
}

impl DelayQueue {
    pub(crate) fn new(links: Option<Arc<Links>>) -> Self {
        let held_bytes = [0; PRIORITY_COUNT];
        Self { links, frames_by_tick: BTreeMap::new(), held_bytes, lost_frame_count: 0 }
    }

    /// Returns an outbound `frame` with the delay of its route, or `None` if it is lost.
    pub(crate) fn route_frame(&mut self, now: Now, frame: PeerFrame) -> Option<PeerFrame> {
        let Some(links) = &self.links else { return Some(frame) };
        let delay = links.compute_delay(now, Direction::Outbound, &frame);
        self.lost_frame_count += u64::from(delay.is_none());
        let transit = Transit { sent_at: now.monotonic, delay_us: delay?.as_micros() as u32 };
        Some(PeerFrame { transit: Some(transit), ..frame })
    }

    /// Holds an inbound `frame` until the end of its route.
    pub(crate) fn push_frame(&mut self, arrival: MonotonicTime, frame: PeerFrame) {
        self.hold_frame(Stage::Route, arrival, frame);
    }

    /// Removes the next frame that has arrived and passed this satellite's own faults.
    pub(crate) fn pop_frame(&mut self, now: Now) -> Option<PeerFrame> {
        loop {
            let mut entry =
                self.frames_by_tick.first_entry().filter(|entry| *entry.key() <= now.monotonic)?;
            let (stage, frame) = entry.get_mut().pop_front()?;
            if entry.get().is_empty() {
                entry.remove();
            }
            self.held_bytes[frame.priority as usize] -= frame.measure_size();
            let (Stage::Route, Some(links)) = (stage, &self.links) else { return Some(frame) };
            match links.compute_delay(now, Direction::Inbound, &frame) {
                Some(delay) if delay.is_zero() => return Some(frame),
                Some(delay) => self.hold_frame(Stage::LastLink, now.monotonic + delay, frame),
                None => self.lost_frame_count += 1,
            }
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.frames_by_tick.first_key_value().map(|(tick, _)| *tick)
    }

    pub(crate) fn find_control_arrival(&self, end: MonotonicTime) -> Option<MonotonicTime> {
        let is_control = |(_, frame): &(Stage, PeerFrame)| frame.priority == Priority::Control;
        let mut ticks = self.frames_by_tick.range(..end);
        ticks.find(|(_, frames)| frames.iter().any(is_control)).map(|(tick, _)| *tick)
    }

    fn hold_frame(&mut self, stage: Stage, end: MonotonicTime, frame: PeerFrame) {
        let held_bytes = &mut self.held_bytes[frame.priority as usize];
        if *held_bytes < MAX_BYTES_PER_PRIORITY {
            *held_bytes += frame.measure_size();
            self.frames_by_tick.entry(dither_to_tick(end)).or_default().push_back((stage, frame));
        } else {
            self.lost_frame_count += 1;
        }
    }
}
