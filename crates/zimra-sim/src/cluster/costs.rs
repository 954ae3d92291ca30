//! The CPU time that work takes in a load scenario, from a profile of a real fleet.
//!
//! One simulated operation stands for `scale` real ones, so that a satellite saturates at a rate that
//! simulates quickly. Work that grows with the operations is therefore multiplied by `scale`. Work
//! that real operations share is not: turns, syncs, and the frames between neighbours.

use std::time::Duration;

pub(super) const TURN: Duration = Duration::from_micros(29);
/// The mean for one poll of a task or one batch of reads. It only decides when a turn yields.
pub(super) const TURN_STEP: Duration = Duration::from_micros(10);
pub(super) const SYNC: Duration = Duration::from_micros(120);

/// For its sender, and again for its receiver.
const PEER_FRAME: Duration = Duration::from_micros(15);
/// The replication protocol's share of a frame with control priority, on each side.
const CONTROL_FRAME: Duration = Duration::from_micros(25);
/// With TLS, and the encoding or decoding of messages.
const PEER_BYTE: Duration = Duration::from_nanos(4);
/// A farther satellite stands for `scale` satellites, each of which gets its own frames.
pub(super) const MAX_NEIGHBOUR_DELAY: Duration = Duration::from_millis(20);

pub(super) const GROUND_READ: Duration = Duration::from_micros(6);
pub(super) const GROUND_WRITE: Duration = Duration::from_micros(9);
/// Each way. A refusal costs only two of these, beside its read and write.
pub(super) const GROUND_FRAME: Duration = Duration::from_nanos(500);
pub(super) const GROUND_BYTE: Duration = Duration::from_nanos(1);
pub(super) const HANDSHAKE: Duration = Duration::from_micros(300);
/// Adopting or closing a terminal's connection.
pub(super) const CONNECTION_CHANGE: Duration = Duration::from_micros(20);

/// On each replica.
pub(super) const APPLIED_COMMAND: Duration = Duration::from_micros(5);
/// For the worker, and again for the log thread. Checkpoints are most of the bytes.
pub(super) const LOG_BYTE: Duration = Duration::from_nanos(6);
pub(super) const JOB: Duration = Duration::from_micros(200);

/// The cost of one increment of each of these metrics of the core.
pub(super) const METRIC_COSTS: [(&str, Duration); 9] = [
    ("started_tasks_total", Duration::from_micros(8)),
    ("received_calls_total", Duration::from_micros(5)),
    ("received_replies_total", Duration::from_micros(5)),
    ("proposals_total", Duration::from_micros(3)),
    ("feed_loads_total", Duration::from_nanos(2700)),
    ("post_fetches_total", Duration::from_micros(3)),
    ("message_sends_total", Duration::from_micros(12)),
    ("events_sent_total", Duration::from_micros(4)),
    ("outbox_bulk_notices_total", Duration::from_micros(2)),
];

/// Returns the cost of sending or receiving a frame that stands for `frame_count` real ones.
pub(super) fn compute_frame_cost(
    size_bytes: usize,
    is_control: bool,
    frame_count: u32,
    scale: u32,
) -> Duration {
    let protocol_cost = if is_control { CONTROL_FRAME } else { Duration::ZERO };
    protocol_cost + PEER_FRAME * frame_count + PEER_BYTE * size_bytes as u32 * scale
}
