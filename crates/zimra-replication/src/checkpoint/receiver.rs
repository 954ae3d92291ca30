//! The receiving end of a checkpoint stream, for a replica and for a standby copy.

use crate::message::{StreamMessage, StreamOutcome, StreamPart};

/// Passes the part in `message` to `accept_part` if it has `expected_sequence`, which is 0 for a
/// stream that has not begun. Returns the response, which must wait for the part's sync.
pub(crate) fn receive_part(
    StreamMessage { round, sequence, part, .. }: StreamMessage,
    expected_sequence: u64,
    accept_part: impl FnOnce(StreamPart) -> bool,
) -> StreamOutcome {
    match part {
        _ if sequence > expected_sequence => {
            StreamOutcome::Missing { round, sequence: expected_sequence }
        }
        Some(part) if sequence == expected_sequence => {
            if (sequence > 0 || matches!(part, StreamPart::Begin(_))) && accept_part(part) {
                StreamOutcome::Synced { part_count: sequence + 1 }
            } else {
                StreamOutcome::Refused
            }
        }
        _ => StreamOutcome::Synced { part_count: expected_sequence },
    }
}
