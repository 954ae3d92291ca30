//! Passes an injected fault to the part of the satellite that emulates it.

use std::time::Duration;

use zimra_orbit::Link;
use zimra_protocol::admin::Fault;
use zimra_protocol::{Error, ErrorCode};
use zimra_storage::{ArchiveFault, DiskFault};
use zimra_transport::NetworkFault;

use crate::satellite::Satellite;

/// Longer durations and larger clock offsets are cut to this, so that no time overflows.
const MAX_FAULT_MS: i64 = 365 * 24 * 3600 * 1000;

pub(crate) fn inject_fault(
    satellite: &Satellite,
    fault: Fault,
    duration_ms: u64,
) -> Result<(), Error> {
    if satellite.cluster.get_emulation().is_none() {
        return Err(Error::new(ErrorCode::Forbidden, "faults exist only in an emulated cluster"));
    }
    tracing::info!(?fault, duration_ms, "injecting a fault");
    let to_duration = |time_ms: u64| Duration::from_millis(time_ms.min(MAX_FAULT_MS as u64));
    let duration = to_duration(duration_ms);
    let inject_network_fault = |fault| satellite.network.inject_fault(fault, duration);
    let inject_disk_fault = |fault| satellite.wal.inject_fault(fault, duration);
    match fault {
        Fault::Cutoff { inbound, outbound } => {
            inject_network_fault(NetworkFault::Cutoff { inbound, outbound })
        }
        Fault::LinkCut(first, second) => {
            inject_network_fault(NetworkFault::LinkCut(Link::new(first, second)))
        }
        Fault::RouterDown(router) => inject_network_fault(NetworkFault::RouterDown(router)),
        Fault::LinkThrottle { bytes_per_second } => {
            inject_network_fault(NetworkFault::Throttle { bytes_per_second })
        }
        Fault::SlowDisk { sync_delay_ms } => {
            inject_disk_fault(DiskFault::Slow(to_duration(sync_delay_ms)))
        }
        Fault::FullDisk => inject_disk_fault(DiskFault::Full),
        Fault::PowerLoss => inject_disk_fault(DiskFault::PowerLoss),
        Fault::FailingLogSync => inject_disk_fault(DiskFault::FailingSync),
        Fault::FailingArchiveSync => {
            satellite.archive.inject_fault(ArchiveFault::FailingSync, duration)
        }
        Fault::FailingArchiveRead => {
            satellite.archive.inject_fault(ArchiveFault::FailingRead, duration)
        }
        Fault::ClockOffset { offset_ms } => {
            satellite.clock.step_offset(offset_ms.clamp(-MAX_FAULT_MS, MAX_FAULT_MS), duration);
        }
    }
    Ok(())
}
