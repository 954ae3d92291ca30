//! The cost of notices, and the bounds on what a cell builds in one step and leaves unanswered.
//!
//! One entry can cost a thousand times as much as another, so no bound counts entries. The unit is
//! the update of one recipient's inbox.

use zimra_protocol::{CellId, SatelliteId, codec};
use zimra_social::outbox::DeliveryClass;

use super::{Attachment, Envelope};

/// The cost of a notice to one cell, without its recipients and bytes.
pub(super) const NOTICE_COST: usize = 8;
pub(super) const BYTES_PER_COST_UNIT: usize = 16;
/// The steps' worth of first attempts, and again of retries, that a cell leaves unanswered.
const WINDOW_STEP_COUNT: usize = 4;

/// Returns the cost from which a step takes no further topic. For `Interactive` it equals 2 MiB, or
/// at most 14,000 notices. `Bulk` has fewer ticks.
pub(super) fn get_step_cost(class: DeliveryClass) -> usize {
    match class {
        DeliveryClass::Interactive => 128 * 1024,
        DeliveryClass::Bulk => 512 * 1024,
    }
}

/// Returns the unanswered cost from which a cell sends no further topic.
pub(super) fn get_window_cost(class: DeliveryClass) -> usize {
    WINDOW_STEP_COUNT * get_step_cost(class)
}

/// Returns the cost of one topic's `envelopes`, whose attachment crosses once to each satellite.
pub(super) fn measure_cost(
    envelopes: &[Envelope],
    locate_cell: impl FnMut(CellId) -> SatelliteId,
) -> usize {
    let (mut cost, mut attachment_bytes) = (0, 0);
    for Envelope { notice, attachment, destinations } in envelopes {
        let size_cost = codec::measure_size(notice) / BYTES_PER_COST_UNIT;
        cost += destinations.len() * (NOTICE_COST + notice.count_recipients() + size_cost);
        if !matches!(attachment, None | Some(Attachment::Shared)) {
            attachment_bytes += codec::measure_size(attachment);
        }
    }
    let destinations = super::batches::list_destinations(envelopes);
    let mut satellites = smallvec::SmallVec::<[_; 8]>::from_iter(destinations.map(locate_cell));
    satellites.sort_unstable();
    satellites.dedup();
    cost + satellites.len() * attachment_bytes / BYTES_PER_COST_UNIT
}
