//! [`Sender`]: keeps the unacknowledged bytes of one direction within its window.

use zimra_protocol::api::{FrameId, LinkFrame, TrafficClass};
use zimra_protocol::{MonotonicTime, codec};

use super::backlog::Backlog;
use super::{MIN_WINDOW_BYTES, ScheduledFrame, Scheduling};
use crate::frame::{LENGTH_BYTES, append_frame};

/// A smaller fragment or TLS record would be mostly overhead.
const MIN_FRAGMENT_BYTES: usize = 1024;
const MAX_FRAGMENT_BYTES: usize = 16 * 1024;

#[derive(Default)]
pub(super) struct Sender {
    sent_bytes: u64,
    acknowledged_bytes: u64,
    /// The `sent_bytes` after the last fragment.
    fragment_end: u64,
    /// Without its minimum.
    pub(super) window_bytes: u32,
    /// The requests that were dropped unfinished.
    pub(super) dropped_count: u32,
    /// `None` while no frame waits or is retained.
    backlog: Option<Box<Backlog>>,
}

impl Sender {
    pub(super) fn new(window_bytes: u32) -> Self {
        Self { window_bytes, ..Self::default() }
    }

    pub(super) fn get_backlog(&self) -> Option<&Backlog> {
        self.backlog.as_deref()
    }

    pub(super) fn has_unacknowledged_fragment(&self) -> bool {
        self.acknowledged_bytes < self.fragment_end
    }

    pub(super) fn get_fragment_bytes(&self) -> usize {
        (self.window_bytes as usize / 8).clamp(MIN_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES)
    }

    pub(super) fn count_free_bytes(&self) -> usize {
        let window_bytes = (self.window_bytes as usize).max(MIN_WINDOW_BYTES);
        window_bytes.saturating_sub((self.sent_bytes - self.acknowledged_bytes) as usize)
    }

    pub(super) fn handle_credit(&mut self, received_bytes: u64, window_bytes: u32) {
        self.window_bytes = window_bytes;
        self.acknowledged_bytes = received_bytes.min(self.sent_bytes);
    }

    pub(super) fn append_link_frame<S: ScheduledFrame>(
        &mut self,
        frame: LinkFrame,
        output: &mut Vec<u8>,
    ) {
        let start = output.len();
        append_frame(output, &S::from(frame), S::MAX_BYTES)
            .expect("a fragment is within the limit");
        self.sent_bytes += (output.len() - start) as u64;
    }

    /// Leaves the frame that starts at `start` in `output`, or moves it to the backlog.
    pub(super) fn schedule_frame<S: ScheduledFrame>(
        &mut self,
        scheduling: Scheduling,
        start: usize,
        now: MonotonicTime,
        output: &mut Vec<u8>,
    ) {
        let size_bytes = output.len() - start;
        // A usual page needs no further round trip, even on a connection that has measured nothing.
        let has_room = size_bytes <= self.count_free_bytes()
            || size_bytes <= 2 * MIN_WINDOW_BYTES && self.count_free_bytes() > MIN_WINDOW_BYTES / 2;
        let has_queue = self.has_queue();
        match scheduling {
            Scheduling::Queued(id)
                if has_queue
                    || !has_room
                    || self.get_backlog().is_some_and(|it| it.has_started(id).is_some()) =>
            {
                let mut fields = &output[start + LENGTH_BYTES..];
                let (tag, _id): (u8, u64) =
                    codec::decode_next(&mut fields).expect("the id is the first field");
                let content = [&[tag, 0], fields].concat();
                output.truncate(start);
                let backlog = self.backlog.get_or_insert_default();
                if let Some(dropped_id) = backlog.push_frame(id, content.into(), now) {
                    self.report_drop::<S>(dropped_id, output);
                }
                self.send_backlog::<S>(now, output);
            }
            Scheduling::Barrier if has_queue => {
                self.backlog.get_or_insert_default().push_barrier(output.split_off(start));
            }
            _ => self.sent_bytes += size_bytes as u64,
        }
    }

    pub(super) fn can_send_backlog(&self) -> bool {
        self.has_queue() && self.count_free_bytes() > 0
    }

    fn has_queue(&self) -> bool {
        self.get_backlog().is_some_and(|backlog| backlog.queued_bytes > 0)
    }

    /// Sends fragments until the window is full.
    pub(super) fn send_backlog<S: ScheduledFrame>(
        &mut self,
        now: MonotonicTime,
        output: &mut Vec<u8>,
    ) {
        let fragment_bytes = self.get_fragment_bytes();
        while self.count_free_bytes() > 0
            && let Some(backlog) = &mut self.backlog
            && let Some(fragment) = backlog.pop_fragment::<S>(fragment_bytes, now)
        {
            self.append_link_frame::<S>(fragment, output);
            self.fragment_end = self.sent_bytes;
        }
        self.send_barriers(output);
    }

    /// Returns whether any bytes with the key of `id` had left.
    pub(super) fn remove_transfer<S: ScheduledFrame>(
        &mut self,
        id: FrameId,
        output: &mut Vec<u8>,
    ) -> bool {
        let Some(backlog) = &mut self.backlog else { return false };
        let has_started = backlog.has_started(id) == Some(true);
        if let Some(dropped_id) = backlog.remove_transfer(id) {
            self.report_drop::<S>(dropped_id, output);
        }
        self.send_barriers(output);
        has_started
    }

    fn send_barriers(&mut self, output: &mut Vec<u8>) {
        while let Some(frame) = self.backlog.as_mut().and_then(|backlog| backlog.pop_barrier()) {
            self.sent_bytes += frame.len() as u64;
            output.extend(frame);
        }
        self.backlog.take_if(|backlog| backlog.is_empty());
    }

    /// A client counts its unanswered requests, so it learns of each that gets no response.
    fn report_drop<S: ScheduledFrame>(&mut self, id: FrameId, output: &mut Vec<u8>) {
        match id.get_class() {
            TrafficClass::Stream => {}
            _ if S::IS_DOWNLINK => self.append_link_frame::<S>(LinkFrame::Dropped { id }, output),
            _ => self.dropped_count += 1,
        }
    }
}
