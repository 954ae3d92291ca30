//! [`DelayQueue`]: one thread's frames that are travelling over emulated links.

use std::collections::BTreeMap;
use std::sync::Arc;

use zimra_protocol::{MonotonicTime, Now};

use super::{Direction, Links};
use crate::PRIORITY_COUNT;
use crate::clock::dither_to_tick;
use crate::satellite::PeerFrame;

const MAX_BYTES_PER_PRIORITY: usize = 256 * 1024 * 1024;

pub(crate) struct DelayQueue {
    /// `None` in a real deployment, where every frame passes at once.
    links: Option<Arc<Links>>,
    frames_by_tick: BTreeMap<MonotonicTime, Vec<(Direction, PeerFrame)>>,
    held_bytes: [usize; PRIORITY_COUNT],
    pub(crate) lost_frame_count: u64,
}

impl DelayQueue {
    pub(crate) fn new(links: Option<Arc<Links>>) -> Self {
        let held_bytes = [0; PRIORITY_COUNT];
        Self { links, frames_by_tick: BTreeMap::new(), held_bytes, lost_frame_count: 0 }
    }

    /// Returns `frame` if it passes at once. Otherwise it is held or lost.
    pub(crate) fn delay_frame(
        &mut self,
        now: Now,
        direction: Direction,
        frame: PeerFrame,
    ) -> Option<PeerFrame> {
        let Some(links) = &self.links else { return Some(frame) };
        let held_bytes = &mut self.held_bytes[frame.priority as usize];
        match links.compute_delay(now, direction, &frame) {
            Some(delay) if delay.is_zero() => return Some(frame),
            Some(delay) if *held_bytes < MAX_BYTES_PER_PRIORITY => {
                *held_bytes += frame.measure_size();
                let tick = dither_to_tick(now.monotonic + delay);
                self.frames_by_tick.entry(tick).or_default().push((direction, frame));
            }
            _ => self.lost_frame_count += 1,
        }
        None
    }

    /// Removes the frames of the earliest tick, if it is not after `now`.
    pub(crate) fn pop_due_frames(
        &mut self,
        now: MonotonicTime,
    ) -> Option<Vec<(Direction, PeerFrame)>> {
        let frames =
            self.frames_by_tick.first_entry().filter(|entry| *entry.key() <= now)?.remove();
        for (_, frame) in &frames {
            self.held_bytes[frame.priority as usize] -= frame.measure_size();
        }
        Some(frames)
    }

    pub(crate) fn poll_timeout(&self) -> Option<MonotonicTime> {
        self.frames_by_tick.first_key_value().map(|(tick, _)| *tick)
    }
}
