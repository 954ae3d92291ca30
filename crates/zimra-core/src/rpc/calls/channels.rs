//! [`Channels`]: the evidence that an attempt was lost, or that a worker is blocked.
//!
//! A channel is one worker of a satellite, at one priority. Frames keep their order only within a
//! channel, so an answer on another one says nothing about an attempt: its worker may just be busier.

use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::{MonotonicTime, Priority, SatelliteId, WorkerAddress};

struct Channel {
    worker: u8,
    priority: Priority,
    /// When the newest attempt or ping was sent that the worker has received.
    received_send_time: MonotonicTime,
    pinged_at: Option<MonotonicTime>,
    /// When the last answer or receipt arrived.
    answered_at: MonotonicTime,
}

/// It has at most one entry for each worker and priority.
#[derive(Default)]
pub(super) struct Channels(FxHashMap<SatelliteId, SmallVec<[Channel; 2]>>);

impl Channels {
    /// Records that `to` has received the attempt that was sent at `sent_at`.
    pub(super) fn record_arrival(
        &mut self,
        now: MonotonicTime,
        to: WorkerAddress,
        priority: Priority,
        sent_at: MonotonicTime,
    ) {
        let channel = self.get_channel(to, priority);
        channel.received_send_time = channel.received_send_time.max(sent_at);
        channel.answered_at = now;
    }

    /// Returns whether `worker` has sent an answer or a receipt of any priority after `time`.
    pub(super) fn has_answered_since(&self, worker: WorkerAddress, time: MonotonicTime) -> bool {
        let mut channels = self.0.get(&worker.satellite).into_iter().flatten();
        channels.any(|it| it.worker == worker.worker && it.answered_at > time)
    }

    /// A pong names no worker, so the time of its ping identifies the channel.
    pub(super) fn record_pong(&mut self, from: SatelliteId, pinged_at: MonotonicTime) {
        let channels = self.0.get_mut(&from).into_iter().flatten();
        for channel in channels.filter(|it| it.pinged_at == Some(pinged_at)) {
            channel.received_send_time = channel.received_send_time.max(pinged_at);
        }
    }

    /// Returns whether `to` has received an attempt or ping that was sent after `time`.
    pub(super) fn has_received_after(
        &mut self,
        to: WorkerAddress,
        priority: Priority,
        time: MonotonicTime,
    ) -> bool {
        self.get_channel(to, priority).received_send_time > time
    }

    /// Returns whether to ping `to` at `now`, which is so unless the last ping is within `interval`,
    /// or the pong would match another channel too.
    pub(super) fn try_start_ping(
        &mut self,
        now: MonotonicTime,
        to: WorkerAddress,
        priority: Priority,
        interval: Duration,
    ) -> bool {
        let mut channels = self.0.get(&to.satellite).into_iter().flatten();
        let is_unique = channels.all(|it| it.pinged_at != Some(now));
        let pinged_at = &mut self.get_channel(to, priority).pinged_at;
        let is_due = is_unique && pinged_at.is_none_or(|time| now - time >= interval);
        if is_due {
            *pinged_at = Some(now);
        }
        is_due
    }

    fn get_channel(&mut self, to: WorkerAddress, priority: Priority) -> &mut Channel {
        let (channels, worker) = (self.0.entry(to.satellite).or_default(), to.worker);
        let index = channels.iter().position(|it| (it.worker, it.priority) == (worker, priority));
        let index = index.unwrap_or_else(|| {
            let (received_send_time, pinged_at, answered_at) = Default::default();
            channels.push(Channel { worker, priority, received_send_time, pinged_at, answered_at });
            channels.len() - 1
        });
        &mut channels[index]
    }
}
