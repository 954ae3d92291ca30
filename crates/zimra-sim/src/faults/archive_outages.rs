//! Takes archive holders away, one after the other, for so long that their cells replace them.
//!
//! Random faults are too short for that.

use std::time::Duration;

use zimra_protocol::SatelliteId;

use crate::checks::list_archived_partitions;
use crate::cluster::Condition;
use crate::simulation::Simulation;

/// An outage lasts until it is no longer renewed for this long.
const RENEWAL_DURATION: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Two audit intervals of 40 s, and the copies.
const HEALING_TIMEOUT: Duration = Duration::from_secs(130);
/// The time in which the groups of a satellite that has returned regain three voters.
pub(super) const REPAIR_DURATION: Duration = Duration::from_secs(5);

/// How an archive holder fails, and returns after its replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ArchiveOutage {
    /// An empty satellite takes its slot.
    Loss,
    /// It restarts with its disk.
    Stop,
    /// It keeps running, but none of its frames arrives.
    FalseSuspicion,
}

pub(crate) async fn replace_archive_holders(simulation: &Simulation) -> Result<(), String> {
    let Simulation { cluster, random, parameters, .. } = simulation;
    let list_holders = || -> Vec<SatelliteId> {
        list_archived_partitions(&cluster.borrow()).into_iter().flat_map(|it| it.holders).collect()
    };
    for &outage in &parameters.archive_outages {
        while list_holders().is_empty() {
            simulation.sleep_for(POLL_INTERVAL).await;
        }
        let (satellite, start) = (random.choose_item(&list_holders()), simulation.get_time());
        tracing::info!(time = start.0, satellite = satellite.0, ?outage);
        let condition = match outage {
            ArchiveOutage::Loss | ArchiveOutage::Stop => Condition::Stopped,
            ArchiveOutage::FalseSuspicion => Condition::OutboundCutoff,
        };
        while list_holders().contains(&satellite) {
            if simulation.get_time() - start > HEALING_TIMEOUT {
                return Err(format!(
                    "archive holder {satellite} was not replaced in {HEALING_TIMEOUT:?}"
                ));
            }
            cluster.borrow_mut().add_condition(satellite, condition, RENEWAL_DURATION);
            simulation.sleep_for(POLL_INTERVAL).await;
        }
        if outage == ArchiveOutage::Loss {
            let mut cluster = cluster.borrow_mut();
            let disk = cluster.get_satellite(satellite);
            disk.log.clear();
            disk.archive.clear();
            simulation.faults.borrow_mut().last_damaged_satellite = Some(satellite);
        }
        simulation.sleep_for(REPAIR_DURATION).await;
    }
    Ok(())
}
