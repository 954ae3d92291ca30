//! Streams checkpoints to other satellites.
//!
//! A checkpoint is committed state, valid in any term, so a stream continues after its sender has
//! transferred the lease. The receiver acknowledges parts once they are synced, so the window also
//! bounds its disk queue. After silence the sender asks what is missing instead of resending, so a
//! slow link never carries a chunk twice.
//!
//! On a slow link, the windows are a queue in front of all other bulk frames, such as the archive
//! batches that would make the state small enough to copy. So a late acknowledgement halves the window.
//! A receiver that reports a stalled disk needs all of it. On a long route without a queue, as to a
//! standby, the window grows to what the stream's rate sends in a round trip.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zimra_protocol::{GroupId, MonotonicTime, SatelliteId};

use super::Chunks;
use super::pacer::Pacer;
use crate::Config;
use crate::membership::Member;
use crate::message::{CheckpointHeader, GroupMessage, StreamMessage, StreamOutcome, StreamPart};
use crate::outbox::Outbox;

const WINDOW_BYTES: u64 = 1 << 20;
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_secs(1);
const MAX_STREAM_COUNT: usize = 32;
const MAX_STREAMS_PER_DESTINATION: usize = 8;
/// Leaves most streams to future voters.
const MAX_STANDBY_STREAM_COUNT: usize = 8;
const QUERY_INTERVAL: Duration = Duration::from_millis(200);

fn measure_part(part: &StreamPart) -> u64 {
    match part {
        StreamPart::Chunk(chunk) => chunk.len() as u64,
        StreamPart::Begin(_) | StreamPart::End => 0,
    }
}

struct Stream {
    id: u64,
    group: GroupId,
    receiver: Member,
    /// `None` once `StreamPart::End` is in the window.
    chunks: Option<Chunks>,
    /// The encoded parts from sequence number `synced_count` on, each with the time of its encoding.
    window: VecDeque<(StreamPart, MonotonicTime)>,
    window_bytes: u64,
    max_window_bytes: u64,
    /// The shortest time from the encoding of a part to its acknowledgement.
    min_delay: Duration,
    synced_count: u64,
    next_sequence: u64,
    round: u32,
    responded_at: MonotonicTime,
    query_at: MonotonicTime,
    /// Whether the receiver is not yet needed as a voter, by the last placement that the sender had.
    is_early: bool,
    /// Counts only the parts that are sent ahead of need.
    early_pacer: Pacer,
}

impl Stream {
    fn get_encoded_count(&self) -> u64 {
        self.synced_count + self.window.len() as u64
    }

    fn can_send(&self) -> bool {
        self.next_sequence < self.get_encoded_count()
            || (self.chunks.is_some() && self.window_bytes < self.max_window_bytes)
    }

    /// Returns whether this stream goes before `other`: a needed voter goes first and a standby last, and
    /// a group gets one new copy before the next, since sharing the rate would delay both.
    fn has_precedence_over(&self, other: &Self) -> bool {
        let get_class = |it: &Self| (it.is_early, it.group.is_standby_key());
        (get_class(self), self.id) < (get_class(other), other.id)
            && (self.group == other.group || get_class(self) != get_class(other))
    }

    fn send(&mut self, now: MonotonicTime, outbox: &mut Outbox, part: Option<StreamPart>) {
        let message = StreamMessage {
            stream_id: self.id,
            receiver: self.receiver.replica,
            round: self.round,
            sequence: self.next_sequence,
            part,
        };
        outbox.send_to_group(self.receiver.satellite, self.group, GroupMessage::Stream(message));
        self.query_at = now + QUERY_INTERVAL;
    }

    /// Sends the next part, which `can_send` must allow, and returns its size.
    fn send_next_part(&mut self, now: MonotonicTime, outbox: &mut Outbox) -> u64 {
        if self.next_sequence == self.get_encoded_count() {
            let chunk = self.chunks.as_mut().and_then(Iterator::next);
            if chunk.is_none() {
                self.chunks = None;
            }
            let part = chunk.map_or(StreamPart::End, StreamPart::Chunk);
            self.window_bytes += measure_part(&part);
            self.window.push_back((part, now));
        }
        let part = self.window[(self.next_sequence - self.synced_count) as usize].0.clone();
        let size_bytes = measure_part(&part);
        self.send(now, outbox, Some(part));
        self.next_sequence += 1;
        size_bytes
    }

    /// Returns the size up to which the window grows after an acknowledgement that took `delay`.
    fn compute_window_limit(&self, delay: Duration) -> u64 {
        if delay > MAX_ACKNOWLEDGEMENT_DELAY.min(self.min_delay * 3 / 2) {
            return WINDOW_BYTES;
        }
        WINDOW_BYTES.max(self.early_pacer.count_bytes_in(self.min_delay))
    }

    /// Returns whether the stream continues.
    fn handle_outcome(
        &mut self,
        now: MonotonicTime,
        outcome: StreamOutcome,
        is_disk_stalled: bool,
    ) -> bool {
        self.responded_at = now;
        match outcome {
            StreamOutcome::Synced { part_count } => {
                while self.synced_count < part_count
                    && let Some((part, encoded_at)) = self.window.pop_front()
                {
                    self.window_bytes -= measure_part(&part);
                    let delay = now - encoded_at;
                    self.min_delay = self.min_delay.min(delay);
                    let is_late = delay > MAX_ACKNOWLEDGEMENT_DELAY;
                    self.max_window_bytes = if is_late && !is_disk_stalled {
                        self.max_window_bytes.div_ceil(2)
                    } else {
                        self.compute_window_limit(delay)
                            .min(self.max_window_bytes + measure_part(&part))
                    };
                    self.synced_count += 1;
                }
                self.next_sequence = self.next_sequence.max(self.synced_count);
                self.chunks.is_some() || !self.window.is_empty()
            }
            StreamOutcome::Missing { round, .. } if round != self.round => true,
            StreamOutcome::Missing { sequence, .. } => {
                self.round = self.round.wrapping_add(1);
                self.next_sequence = self.next_sequence.min(sequence);
                // A receiver that lacks acknowledged parts has finished or discarded the stream.
                sequence >= self.synced_count
            }
            StreamOutcome::Refused => false,
        }
    }
}

pub(crate) struct CheckpointSender {
    queues: BTreeMap<SatelliteId, VecDeque<GroupId>>,
    /// In round-robin order.
    streams: Vec<Stream>,
    pacer: Pacer,
    /// The initial value of `Stream::early_pacer`.
    early_pacer: Pacer,
    timeout: Duration,
}

impl CheckpointSender {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            queues: BTreeMap::new(),
            streams: Vec::new(),
            pacer: Pacer::new(config.staging_bytes_per_second, config.checkpoint_turn_bytes),
            early_pacer: Pacer::new(
                config.early_staging_bytes_per_second,
                config.checkpoint_turn_bytes,
            ),
            timeout: config.orphan_timeout,
        }
    }

    pub(crate) fn enqueue(&mut self, group: GroupId, to: SatelliteId) {
        let queue = self.queues.entry(to).or_default();
        if !queue.contains(&group) {
            queue.push_back(group);
        }
    }

    /// Returns a queued request that the concurrency limits allow to start.
    pub(crate) fn pop_request(&mut self) -> Option<(GroupId, SatelliteId)> {
        if self.streams.len() >= MAX_STREAM_COUNT {
            return None;
        }
        let (&to, queue) = self.queues.iter_mut().find(|&(&to, _)| {
            let streams = self.streams.iter().filter(|stream| stream.receiver.satellite == to);
            streams.count() < MAX_STREAMS_PER_DESTINATION
        })?;
        let group = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&to);
        }
        Some((group, to))
    }

    pub(crate) fn can_start_standby_stream(&self) -> bool {
        self.streams.iter().filter(|it| it.group.is_standby_key()).count()
            < MAX_STANDBY_STREAM_COUNT
    }

    pub(crate) fn start_stream(
        &mut self,
        now: MonotonicTime,
        id: u64,
        group: GroupId,
        receiver: Member,
        (header, chunks): (Box<CheckpointHeader>, Chunks),
    ) {
        self.streams.push(Stream {
            id,
            group,
            receiver,
            chunks: Some(chunks),
            window: VecDeque::from([(StreamPart::Begin(header), now)]),
            window_bytes: 0,
            max_window_bytes: WINDOW_BYTES,
            min_delay: Duration::MAX,
            synced_count: 0,
            next_sequence: 0,
            round: 0,
            responded_at: now,
            query_at: now + QUERY_INTERVAL,
            is_early: group.is_standby_key(),
            early_pacer: self.early_pacer.clone(),
        });
    }

    pub(crate) fn has_stream(&self, group: GroupId, to: SatelliteId) -> bool {
        self.streams.iter().any(|stream| stream.group == group && stream.receiver.satellite == to)
    }

    pub(crate) fn is_sending(&self, group: GroupId) -> bool {
        self.streams.iter().any(|stream| stream.group == group)
    }

    pub(crate) fn cancel_stream(&mut self, group: GroupId, to: SatelliteId) {
        self.streams.retain(|stream| stream.group != group || stream.receiver.satellite != to);
    }

    pub(crate) fn handle_response(
        &mut self,
        now: MonotonicTime,
        id: u64,
        outcome: StreamOutcome,
        is_disk_stalled: bool,
    ) {
        self.streams.retain_mut(|stream| {
            stream.id != id || stream.handle_outcome(now, outcome, is_disk_stalled)
        });
    }

    pub(crate) fn remove_timed_out(&mut self, now: MonotonicTime) {
        self.streams.retain(|stream| now - stream.responded_at < self.timeout);
    }

    /// Sends one turn's share of parts, at the rate divided by `slowdown`, and the queries that are
    /// due. `is_early` tells whether a group does not yet need a satellite as a voter, if that is known.
    pub(crate) fn send_parts(
        &mut self,
        now: MonotonicTime,
        slowdown: u64,
        outbox: &mut Outbox,
        is_early: impl Fn(GroupId, SatelliteId) -> Option<bool>,
    ) {
        self.pacer.begin_turn();
        for stream in &mut self.streams {
            stream.early_pacer.begin_turn();
            stream.is_early =
                is_early(stream.group, stream.receiver.satellite).unwrap_or(stream.is_early);
        }
        let is_ready = |stream: &Stream| stream.can_send() && stream.early_pacer.is_ready(now);
        while self.pacer.is_ready(now)
            && let Some(index) = self.streams.iter().position(|stream| {
                let mut ready_streams = self.streams.iter().filter(|other| is_ready(other));
                is_ready(stream) && !ready_streams.any(|other| other.has_precedence_over(stream))
            })
        {
            let stream = &mut self.streams[index];
            let size_bytes = stream.send_next_part(now, outbox);
            if stream.is_early {
                stream.early_pacer.consume(now, size_bytes);
            }
            self.pacer.consume(now, size_bytes * slowdown);
            self.streams[index..].rotate_left(1);
        }
        for stream in self.streams.iter_mut().filter(|stream| stream.query_at <= now) {
            stream.send(now, outbox, None);
        }
    }

    pub(crate) fn get_deadline(&self) -> Option<MonotonicTime> {
        let get_stream_deadline = |stream: &Stream| {
            let send_at = self.pacer.get_wake_time().max(stream.early_pacer.get_wake_time());
            if stream.can_send() { send_at } else { stream.query_at }
        };
        self.streams.iter().map(get_stream_deadline).min()
    }
}
