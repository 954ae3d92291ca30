//! Faults of a file's holders between its acknowledgement and its batch, which random faults rarely hit.
//!
//! Each stays within the fault model, so the final reads must find the file.

use std::time::Duration;

use zimra_protocol::{CellId, SatelliteId};

use super::archive_outages::REPAIR_DURATION;
use crate::checks::get_archive_holders;
use crate::cluster::Condition;
use crate::simulation::Simulation;

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const RESTART_DURATION: Duration = Duration::from_millis(200);
/// Long enough to replace two holders, with an audit interval of 40 s.
const SILENCE_DURATION: Duration = Duration::from_secs(200);

/// What happens to the holders of a new file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileFault {
    /// One is down during the upload, and the other two after it, for longer than healing waits.
    SilentCopies,
    /// All restart together. Their stores are then emptied in turn, each once the last is confirmed.
    RestartAndLosses,
}

/// Runs `poll` until a file is acknowledged in `cell`, or in any cell, and returns that cell.
async fn wait_for_file(simulation: &Simulation, cell: Option<CellId>, poll: impl Fn()) -> CellId {
    let start_index = simulation.workload.files.borrow().len();
    loop {
        poll();
        simulation.sleep_for(POLL_INTERVAL).await;
        let files = simulation.workload.files.borrow();
        let keys =
            files[start_index..].iter().filter_map(|&it| simulation.cipher.decrypt_media(it));
        if let Some(cell) =
            keys.map(|it| it.owner.cell).find(|&it| cell.is_none_or(|cell| cell == it))
        {
            return cell;
        }
    }
}

pub(crate) async fn inject_file_fault(simulation: &Simulation, fault: FileFault) {
    let cluster = &simulation.cluster;
    let stop = |id, duration| cluster.borrow_mut().add_condition(id, Condition::Stopped, duration);
    let cell = wait_for_file(simulation, None, || ()).await;
    let holders = get_archive_holders(&cluster.borrow(), cell);
    tracing::info!(time = simulation.get_time().0, ?holders, ?fault);
    match fault {
        FileFault::SilentCopies => {
            // The holder can have the first file that follows its stop.
            for _ in 0..2 {
                wait_for_file(simulation, Some(cell), || stop(holders[0], RESTART_DURATION)).await;
            }
            holders[1..].iter().for_each(|&holder| stop(holder, SILENCE_DURATION));
            simulation.sleep_for(SILENCE_DURATION + REPAIR_DURATION).await;
        }
        FileFault::RestartAndLosses => {
            holders.into_iter().for_each(|holder| stop(holder, RESTART_DURATION));
            for holder in holders {
                simulation.wait_until(|| are_stores_confirmed(simulation, holders)).await;
                stop(holder, RESTART_DURATION);
                cluster.borrow_mut().get_satellite(holder).archive.clear();
            }
            simulation.wait_until(|| are_stores_confirmed(simulation, holders)).await;
        }
    }
}

/// Returns whether each of `holders` has compared its store with the others', as the status requires.
fn are_stores_confirmed(simulation: &Simulation, holders: [SatelliteId; 3]) -> bool {
    let cluster = simulation.cluster.borrow();
    holders.into_iter().all(|holder| {
        let cores = cluster.list_cores().filter(|(address, _)| address.satellite == holder);
        let peers = Vec::from_iter(cores.flat_map(|(_, core)| core.list_compared_archive_peers()));
        holders.iter().all(|it| *it == holder || peers.contains(it))
    })
}
