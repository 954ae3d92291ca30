//! The standby copies that a cluster must reach by itself once faults have ended.

use zimra_protocol::admin::ReplicaFilter;
use zimra_protocol::timing::MAX_STANDBY_LAG;
use zimra_protocol::{GroupId, SatelliteId};

use crate::cluster::Cluster;

/// Checks that the only copy of `group` is current, and outside the plane of `holder`. While the
/// cell's standby changes, that holds only at times.
pub(super) fn check_standby(
    cluster: &Cluster,
    group: GroupId,
    holder: SatelliteId,
) -> Result<(), String> {
    let copies = Vec::from_iter(cluster.list_cores().flat_map(|(address, core)| {
        let copies = core.list_standby_copies(&ReplicaFilter::All).into_iter();
        copies.filter(|copy| copy.group == group).map(move |copy| (address.satellite, copy))
    }));
    let get_plane = |satellite| cluster.schedule.get_constellation().get_plane(satellite);
    match &copies[..] {
        [(satellite, copy)]
            if get_plane(*satellite) != get_plane(holder)
                && copy.age.is_some_and(|age| age <= MAX_STANDBY_LAG) =>
        {
            Ok(())
        }
        _ => Err(format!("the standby copies are {copies:?}")),
    }
}
