//! The load of the busiest host at one instant.

use std::collections::BTreeMap;

use zimra_orbit::Schedule;
use zimra_protocol::{CellId, Timestamp};

/// The shares of a cell's work that its three voters do.
const VOTER_WEIGHTS: [f64; 3] = [0.7, 0.2, 0.1];

/// Returns the busiest host's percentage of the work, before and after the worst loss of a host.
pub(crate) fn compute_host_peaks(
    schedule: &Schedule,
    cells: &[(CellId, f64)],
    time: Timestamp,
) -> [f64; 2] {
    let host_count = schedule.get_hosts().iter().max().map_or(0, |last| usize::from(*last) + 1);
    let total: f64 = cells.iter().map(|(_, session_count)| session_count).sum();
    // Cells with the same next owners also have the same voters after a loss.
    let mut groups = BTreeMap::new();
    for (cell, session_count) in cells {
        let owners: Vec<_> =
            schedule.list_tenures(*cell, time).take(5).map(|it| it.owner).collect();
        groups.entry(owners).or_insert((*cell, 0.0)).1 += 100.0 * session_count / total;
    }
    let find_peak = |lost_host| {
        let mut loads = vec![0.0; host_count];
        for (cell, share) in groups.values() {
            let is_usable = |satellite| Some(schedule.get_host(satellite)) != lost_host;
            let voters = schedule.select_voters(*cell, time, is_usable);
            for (voter, weight) in voters.into_iter().zip(VOTER_WEIGHTS) {
                loads[schedule.get_host(voter)] += weight * share;
            }
        }
        loads.into_iter().fold(0.0, f64::max)
    };
    [find_peak(None), (0..host_count).map(Some).map(find_peak).fold(0.0, f64::max)]
}
