//! [`Aggregator`]: the satellite through which a worker sends small batches of bulk notices.
//!
//! A post has followers under a dozen satellites, and a call costs far more than its notices. So the
//! satellites of one block of the constellation send to its centre, which makes one call to each
//! destination for all of them. An aggregator stores nothing, and reports only what has committed.
//! A worker uses it only after it has answered, and sends directly whatever it leaves unanswered.

use std::cell::Cell;
use std::time::Duration;

use zimra_protocol::{MonotonicTime, SatelliteId, WorkerAddress};

use super::batches::{Batch, list_destinations};
use super::envelope::Envelope;
use super::receiver::{Aggregate, forward_envelopes, get_aggregation_timeout};
use crate::{CallOptions, Service};

/// The planes and slots of a block. The `full` profile has 24, whose centres are at most 11 hops away.
const BLOCK_SIZE: [u16; 2] = [4, 18];
/// Fewer calls are not worth a further hop.
const MIN_SATELLITE_COUNT: usize = 6;
/// More notices fill their calls by themselves, and many such steps would stall the aggregator.
const MAX_NOTICE_COUNT: usize = 512;
/// The time for which a worker does not probe an aggregator that has failed.
const FAILURE_PAUSE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
enum Status {
    /// A probe is due from this time on.
    Unverified(MonotonicTime),
    Probing,
    Available,
}

pub(super) struct Aggregator(Cell<Status>);

impl Default for Aggregator {
    fn default() -> Self {
        Self(Status::Unverified(MonotonicTime::default()).into())
    }
}

pub(super) fn locate_aggregator(service: &Service) -> WorkerAddress {
    let (constellation, sender) = (service.schedule.get_constellation(), service.address.satellite);
    let find_centre = |index: u16, length: u16, count: u16| {
        let start = index - index % length;
        i64::from(start.midpoint(count.min(start + length)))
    };
    let plane =
        find_centre(constellation.get_plane(sender), BLOCK_SIZE[0], constellation.plane_count);
    let slot =
        find_centre(constellation.get_slot(sender), BLOCK_SIZE[1], constellation.slots_per_plane);
    WorkerAddress { satellite: constellation.get_satellite(plane, slot), worker: 0 }
}

/// Returns the aggregator, if it should get the `envelopes` of a step whose cells have `holders`.
pub(super) fn select_aggregator(
    service: &Service,
    envelopes: &[Envelope],
    holders: impl Iterator<Item = SatelliteId>,
) -> Option<WorkerAddress> {
    let mut satellites = smallvec::SmallVec::<[_; MIN_SATELLITE_COUNT]>::new();
    for satellite in holders {
        if satellites.len() < MIN_SATELLITE_COUNT && !satellites.contains(&satellite) {
            satellites.push(satellite);
        }
    }
    if satellites.len() < MIN_SATELLITE_COUNT
        || list_destinations(envelopes).count() > MAX_NOTICE_COUNT
    {
        return None;
    }
    let status = &service.outbox.aggregator.0;
    match status.get() {
        Status::Available => return Some(locate_aggregator(service)),
        Status::Unverified(time) if time <= service.host.get_time().monotonic => {
            status.set(Status::Probing);
            service.spawn_task(async |service| probe_aggregator(&service).await);
        }
        Status::Unverified(_) | Status::Probing => {}
    }
    None
}

async fn probe_aggregator(service: &Service) {
    let call = service.call_worker(
        locate_aggregator(service),
        Aggregate(Vec::new()),
        CallOptions::default(),
    );
    match call.await {
        Ok(_) => service.outbox.aggregator.0.set(Status::Available),
        Err(_) => record_failure(service),
    }
}

fn record_failure(service: &Service) {
    let probe_time = service.host.get_time().monotonic + FAILURE_PAUSE;
    service.outbox.aggregator.0.set(Status::Unverified(probe_time));
}

/// Sends `batch` through the aggregator `to`, and returns the result of each notice.
pub(super) async fn send_through_aggregator(
    service: &Service,
    to: WorkerAddress,
    batch: Batch,
) -> Vec<(u32, bool)> {
    let send_envelopes = async |envelopes: Vec<Envelope>| {
        let options = CallOptions { timeout: get_aggregation_timeout(), ..CallOptions::default() };
        let Ok(report) = service.call_worker(to, Aggregate(envelopes.clone()), options).await
        else {
            record_failure(service);
            return Some(forward_envelopes(service, &envelopes).await);
        };
        // Its own links may have failed, and the retries need no aggregator.
        if 2 * report.failed_indexes.len() > list_destinations(&envelopes).count() {
            record_failure(service);
        }
        Some(report.failed_indexes)
    };
    batch.send_with(send_envelopes).await
}
