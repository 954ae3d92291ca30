//! [`ReadWindow`]: limits the reads in flight once their replies queue on the link.
//!
//! A reply cannot be cancelled. In a queue that is longer than the timeout, every reply is too late,
//! and the repeats keep it so. Reads therefore wait in the client, where they use no bandwidth.
//!
//! A connection is in order, so a reply shows that no earlier read still waits for the link. Such a
//! read waits for another cell, and no longer counts.
//!
//! A reply is also late after a pause, or from a far or overloaded cell. A pong waits only for the link,
//! so its delay starts the window and bounds the latency that resizes it.

use std::collections::hash_map::Entry;
use std::time::Duration;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use zimra_protocol::{MonotonicTime, SatelliteId, SessionId};

/// A satellite answers within this time, so a later result has waited in a queue.
pub(super) const CONGESTED_LATENCY: Duration = Duration::from_secs(2);
/// The replies to writes share the queue, and must still be in time.
pub(super) const TARGET_LATENCY: Duration = Duration::from_millis(500);
/// The factor by which a slow reply multiplies the window while the link has no queue.
const MAX_GROWTH_FACTOR: u32 = 4;
const MIN_READ_COUNT: u64 = 4;
/// The limit ends once it has delayed no read for this long.
pub(super) const LIMIT_DURATION: Duration = Duration::from_secs(10);

struct SentRead {
    session_id: SessionId,
    sent_at: MonotonicTime,
    /// Its number among the reads of its connection.
    sequence: u64,
    /// The reads in flight at `sent_at`, including this one.
    in_flight_count: u64,
}

struct Connection {
    satellite: SatelliteId,
    sent_sequence: u64,
    answered_sequence: u64,
    probe: Option<QueueProbe>,
}

/// Measures the queue of one connection with pings.
struct QueueProbe {
    min_round_trip: Duration,
    last_round_trip: Duration,
    ping_sent_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(super) struct ReadWindow {
    /// The unanswered reads by frame id, including those that have timed out.
    reads: FxHashMap<(SatelliteId, u64), SentRead>,
    counts_by_session: FxHashMap<SessionId, u32>,
    /// A map would cost each read two more cache misses.
    connections: SmallVec<[Connection; 1]>,
    max_read_count: u64,
    limited_until: MonotonicTime,
}

impl ReadWindow {
    /// Returns whether a read of `session_id` may be sent. Half of the window is reserved for sessions
    /// without an unanswered read.
    pub(super) fn admit_read(
        &mut self,
        session_id: SessionId,
        now: MonotonicTime,
        is_suspected: impl Fn(SatelliteId) -> bool,
    ) -> bool {
        if now >= self.limited_until {
            return true;
        }
        let divisor = if self.counts_by_session.contains_key(&session_id) { 2 } else { 1 };
        let is_admitted = self.count_in_flight(is_suspected) < self.max_read_count / divisor;
        if !is_admitted {
            self.limited_until = now + LIMIT_DURATION;
        }
        is_admitted
    }

    pub(super) fn record_read(
        &mut self,
        satellite: SatelliteId,
        id: u64,
        session_id: SessionId,
        now: MonotonicTime,
    ) {
        let in_flight_count = self.count_in_flight(|_| false) + 1;
        let Connection { sent_sequence, .. } = get_connection(&mut self.connections, satellite);
        *sent_sequence += 1;
        let read = SentRead { session_id, sent_at: now, sequence: *sent_sequence, in_flight_count };
        if self.reads.insert((satellite, id), read).is_none() {
            *self.counts_by_session.entry(session_id).or_default() += 1;
        }
    }

    /// Returns whether to send a ping to `satellite`, whose last ping or handshake took `round_trip`.
    pub(super) fn record_response(
        &mut self,
        satellite: SatelliteId,
        id: u64,
        is_success: bool,
        round_trip: Duration,
        now: MonotonicTime,
    ) -> bool {
        let Some(read) = self.remove_read(satellite, id) else { return false };
        let Connection { answered_sequence, probe, .. } =
            get_connection(&mut self.connections, satellite);
        *answered_sequence = read.sequence.max(*answered_sequence);
        if !is_success || *answered_sequence != read.sequence {
            return false;
        }
        let latency = now - read.sent_at;
        let probe = probe.get_or_insert(QueueProbe {
            min_round_trip: round_trip,
            last_round_trip: round_trip,
            ping_sent_at: None,
        });
        if latency <= CONGESTED_LATENCY && now >= self.limited_until {
            return false;
        }
        let is_ping_due = probe.ping_sent_at.is_none();
        let ping_age = now - *probe.ping_sent_at.get_or_insert(now);
        if latency > CONGESTED_LATENCY && ping_age > probe.min_round_trip + TARGET_LATENCY {
            self.limited_until = now + LIMIT_DURATION;
        }
        let queue_delay = ping_age.max(probe.last_round_trip).saturating_sub(probe.min_round_trip);
        let link_latency = latency.min(queue_delay + TARGET_LATENCY / MAX_GROWTH_FACTOR);
        // Little's law.
        let count = read.in_flight_count as f64 * TARGET_LATENCY.div_duration_f64(link_latency);
        self.max_read_count = (count as u64).max(MIN_READ_COUNT);
        is_ping_due
    }

    pub(super) fn record_pong(&mut self, satellite: SatelliteId, now: MonotonicTime) {
        if let Some(probe) = &mut get_connection(&mut self.connections, satellite).probe
            && let Some(sent_at) = probe.ping_sent_at.take()
        {
            probe.last_round_trip = now - sent_at;
            probe.min_round_trip = probe.min_round_trip.min(probe.last_round_trip);
        }
    }

    pub(super) fn remove_connection(&mut self, satellite: SatelliteId) {
        self.connections.retain(|it| it.satellite != satellite);
        self.connections.shrink_to_fit();
        for (_, id) in Vec::from_iter(self.reads.keys().copied()) {
            self.remove_read(satellite, id);
        }
    }

    fn remove_read(&mut self, satellite: SatelliteId, id: u64) -> Option<SentRead> {
        let read = self.reads.remove(&(satellite, id))?;
        match self.counts_by_session.entry(read.session_id).and_modify(|count| *count -= 1) {
            Entry::Occupied(entry) if *entry.get() == 0 => _ = entry.remove(),
            _ => {}
        }
        Some(read)
    }

    fn count_in_flight(&self, is_excluded: impl Fn(SatelliteId) -> bool) -> u64 {
        let included = self.connections.iter().filter(|it| !is_excluded(it.satellite));
        included.map(|it| it.sent_sequence - it.answered_sequence).sum()
    }
}

fn get_connection(
    connections: &mut SmallVec<[Connection; 1]>,
    satellite: SatelliteId,
) -> &mut Connection {
    let index = connections.iter().position(|it| it.satellite == satellite).unwrap_or_else(|| {
        connections.push(Connection {
            satellite,
            sent_sequence: 0,
            answered_sequence: 0,
            probe: None,
        });
        connections.len() - 1
    });
    &mut connections[index]
}
