//! [`Backlog`]: the frames that wait for a window, and the order in which they leave.
//!
//! A *lane* has the frames of one class and of similar size. Lanes take turns by bytes, so no frame waits
//! for a much larger one or for another class. Within a lane, flows take turns by whole frames, so an
//! overload completes some frames in time instead of all too late.
//!
//! A repeat replaces the frame with its key, and sends only what differs from the bytes that have left.
//! So its receiver gets exactly the new frame, and a repeat never returns an outdated result.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use zimra_protocol::api::{FileBytes, Flow, FragmentPosition, FrameId, LinkFrame, TrafficClass};
use zimra_protocol::{FairQueue, MonotonicTime};

use super::{MAX_RETAINED_BYTES, ScheduledFrame};

/// The largest frame of each lane of a class but the last.
const LANE_LIMITS_BYTES: [usize; 3] = [320, 2560, 20 * 1024];
const CLASS_LANE_COUNT: usize = LANE_LIMITS_BYTES.len() + 1;
pub(super) const LANE_COUNT: usize = TrafficClass::ALL.len() * CLASS_LANE_COUNT;
/// A turn of writes has this many fragments, because they have the shortest timeout.
const WRITE_WEIGHT: usize = 2;
/// A request or response that has waited this long may miss its timeout, so it is retained.
const RETENTION_DELAY: Duration = Duration::from_millis(100);
/// A smaller frame is cheaper to send again.
pub(super) const MIN_RETAINED_BYTES: usize = LANE_LIMITS_BYTES[0];

/// The frames with one key.
struct Transfer {
    /// Of `content`.
    id: FrameId,
    content: Bytes,
    /// The bytes of `content` that the receiver has. All of a retained frame have left.
    offset: usize,
    /// Whether the receiver has a buffer for the key.
    has_started: bool,
    /// Whether `content` waits in a lane. Otherwise it is complete and retained.
    is_queued: bool,
    /// What it counts toward [`MAX_RETAINED_BYTES`], until it is removed.
    retained_bytes: usize,
    queued_at: MonotonicTime,
    /// The further frames of a stream, which keep their order.
    successors: VecDeque<Bytes>,
}

impl Transfer {
    fn count_unsent_bytes(&self) -> usize {
        // A repeat without any new byte still needs its last fragment.
        if self.is_queued { (self.content.len() - self.offset).max(1) } else { 0 }
    }
}

#[derive(Default)]
struct Lane {
    /// The key of the frame that is leaving.
    current_key: Option<u64>,
    /// Those of removed transfers are skipped.
    keys: FairQueue<Flow, u64>,
    is_active: bool,
}

#[derive(Default)]
pub(super) struct Backlog {
    transfers: FxHashMap<u64, Transfer>,
    lanes: [Lane; LANE_COUNT],
    /// The indexes of the active lanes. It is the turn of the first.
    rotation: VecDeque<usize>,
    turn_bytes: usize,
    pub(super) queued_bytes: usize,
    pub(super) retained_bytes: usize,
    /// The queued bytes that have left or were dropped.
    dequeued_bytes: u64,
    /// Each with the `dequeued_bytes` at which it leaves.
    barriers: VecDeque<(u64, Vec<u8>)>,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.transfers.is_empty() && self.barriers.is_empty()
    }

    /// Returns whether any bytes with the key of `id` have left, or `None` if there are none.
    pub(super) fn has_started(&self, id: FrameId) -> Option<bool> {
        self.transfers.get(&id.get_key()).map(|transfer| transfer.has_started)
    }

    /// Returns the id of the unfinished frame that this one replaces.
    pub(super) fn push_frame(
        &mut self,
        id: FrameId,
        content: Bytes,
        now: MonotonicTime,
    ) -> Option<FrameId> {
        let transfer = self.transfers.entry(id.get_key()).or_insert_with(|| Transfer {
            id,
            content: Bytes::new(),
            offset: 0,
            has_started: false,
            is_queued: false,
            retained_bytes: 0,
            queued_at: now,
            successors: VecDeque::new(),
        });
        if transfer.is_queued && id.get_class() == TrafficClass::Stream {
            self.queued_bytes += content.len();
            transfer.successors.push_back(content);
            return None;
        }
        let (dropped_id, dropped_bytes) =
            (transfer.is_queued.then_some(transfer.id), transfer.count_unsent_bytes());
        let sent = transfer.content[..transfer.offset].iter();
        transfer.offset = sent.zip(&content).take_while(|(old, new)| old == new).count();
        (transfer.id, transfer.content, transfer.is_queued) = (id, content, true);
        let size_bytes = transfer.count_unsent_bytes();
        self.queued_bytes += size_bytes;
        self.record_dequeued_bytes(dropped_bytes);
        if dropped_id.is_none() {
            self.add_to_lane(id, size_bytes);
        }
        dropped_id
    }

    fn add_to_lane(&mut self, id: FrameId, size_bytes: usize) {
        let size_index = LANE_LIMITS_BYTES.partition_point(|&limit| limit < size_bytes);
        let index = id.get_class() as usize * CLASS_LANE_COUNT + size_index;
        let lane = &mut self.lanes[index];
        match id.get_class() {
            // The oldest request of an overload would be sent just before its timeout.
            TrafficClass::Write | TrafficClass::Read => {
                lane.keys.push_to_first_flow(id.get_flow(), id.get_key())
            }
            TrafficClass::Stream | TrafficClass::File => {
                lane.keys.push(id.get_flow(), id.get_key())
            }
        }
        match std::mem::replace(&mut lane.is_active, true) {
            true => {}
            // A lane stays active until it has had a turn without a frame, so it cannot starve the others.
            false if id.get_class() == TrafficClass::Write => {
                self.rotation.push_front(index);
                self.turn_bytes = 0;
            }
            false => self.rotation.push_back(index),
        }
    }

    /// Returns the id of the unfinished frame that it has dropped.
    pub(super) fn remove_transfer(&mut self, id: FrameId) -> Option<FrameId> {
        let transfer = self.transfers.remove(&id.get_key())?;
        let successor_bytes: usize = transfer.successors.iter().map(Bytes::len).sum();
        self.record_dequeued_bytes(transfer.count_unsent_bytes() + successor_bytes);
        self.retained_bytes -= transfer.retained_bytes;
        transfer.is_queued.then_some(transfer.id)
    }

    /// Returns the next fragment, of up to `max_bytes`.
    pub(super) fn pop_fragment<S: ScheduledFrame>(
        &mut self,
        max_bytes: usize,
        now: MonotonicTime,
    ) -> Option<LinkFrame> {
        let (index, key) = self.select_transfer()?;
        let transfer = self.transfers.get_mut(&key).expect("the selected transfer exists");
        if !transfer.has_started
            && transfer.id.get_class() == TrafficClass::Write
            && let Some(content) = S::add_wait(&transfer.content, now - transfer.queued_at)
        {
            self.queued_bytes = self.queued_bytes - transfer.content.len() + content.len();
            transfer.content = content;
        }
        let (id, offset, unsent_bytes) =
            (transfer.id, transfer.offset, transfer.count_unsent_bytes());
        let bytes = transfer.content.slice(offset..transfer.content.len().min(offset + max_bytes));
        (transfer.offset, transfer.has_started) = (offset + bytes.len(), true);
        let (size_bytes, is_last) = (transfer.content.len(), unsent_bytes <= max_bytes);
        let other_bytes = self.retained_bytes - transfer.retained_bytes;
        let position = if !is_last {
            FragmentPosition::Inner
        } else if matches!(id.get_class(), TrafficClass::Write | TrafficClass::Read)
            && now - transfer.queued_at >= RETENTION_DELAY
            && size_bytes >= MIN_RETAINED_BYTES
            && other_bytes + size_bytes <= MAX_RETAINED_BYTES
        {
            (transfer.is_queued, transfer.retained_bytes) = (false, size_bytes);
            self.retained_bytes = other_bytes + size_bytes;
            FragmentPosition::LastRetained
        } else if let Some(content) = transfer.successors.pop_front() {
            let size_bytes = content.len();
            (transfer.content, transfer.offset) = (content, 0);
            self.add_to_lane(id, size_bytes);
            FragmentPosition::Last
        } else {
            self.transfers.remove(&key);
            self.retained_bytes = other_bytes;
            FragmentPosition::Last
        };
        self.lanes[index].current_key = (!is_last).then_some(key);
        self.record_dequeued_bytes(unsent_bytes.min(max_bytes));
        self.turn_bytes += bytes.len();
        let weight = if id.get_class() == TrafficClass::Write { WRITE_WEIGHT } else { 1 };
        if self.turn_bytes >= weight * max_bytes {
            self.rotation.rotate_left(1);
            self.turn_bytes = 0;
        }
        Some(LinkFrame::Fragment { id, offset: offset as u32, position, bytes: FileBytes(bytes) })
    }

    /// Returns the index of the lane whose turn it is, and the key of its frame.
    fn select_transfer(&mut self) -> Option<(usize, u64)> {
        loop {
            let index = *self.rotation.front()?;
            let lane = &mut self.lanes[index];
            match lane.current_key.take().or_else(|| lane.keys.pop()) {
                Some(key) if self.transfers.get(&key).is_some_and(|it| it.is_queued) => {
                    return Some((index, key));
                }
                Some(_) => {}
                None => {
                    (lane.is_active, self.turn_bytes) = (false, 0);
                    self.rotation.pop_front();
                }
            }
        }
    }

    fn record_dequeued_bytes(&mut self, size_bytes: usize) {
        self.queued_bytes -= size_bytes;
        self.dequeued_bytes += size_bytes as u64;
    }

    pub(super) fn push_barrier(&mut self, frame: Vec<u8>) {
        self.barriers.push_back((self.dequeued_bytes + self.queued_bytes as u64, frame));
    }

    pub(super) fn pop_barrier(&mut self) -> Option<Vec<u8>> {
        let barrier =
            self.barriers.pop_front_if(|(due_bytes, _)| *due_bytes <= self.dequeued_bytes);
        barrier.map(|(_, frame)| frame)
    }
}
