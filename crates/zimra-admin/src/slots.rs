//! Reads the slot table: from this machine's disk, and from running satellites.
//!
//! An operator's client keeps no copy, so it cannot carry entries into a cluster that was restored
//! from an earlier backup.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures::future::select_ok;
use rand::seq::IndexedRandom;
use tokio::time;
use zimra_protocol::admin::{AdminRequest, AdminResponse};
use zimra_protocol::{SatelliteId, SlotTable};
use zimra_transport::{Connector, Role, TransportError};

use crate::status::Reports;
use crate::{AdminClient, Cluster};

/// The number of satellites that a launcher asks at once.
const ASKED_SATELLITE_COUNT: usize = 8;
/// A start waits no longer for silent hosts. Gossip later supplies what they would have said.
const FETCH_TIMEOUT: Duration = Duration::from_secs(1);
/// It includes a sync.
const MERGE_TIMEOUT: Duration = Duration::from_secs(3);

impl Cluster {
    /// Reads this machine's copy of the slot table.
    pub fn load_slots(&self) -> Result<SlotTable> {
        Ok(zimra_storage::load_slots(&self.directory.get_slots_directory())?)
    }

    /// Raises this machine's copy to that of a running satellite, if one answers.
    pub async fn refresh_slots(&self) -> Result<()> {
        let connector = self.create_connector(Role::Host)?;
        let satellites = self.config.constellation.list_satellites().collect();
        let fetch = fetch_first_table(&connector, satellites, &self.load_slots()?);
        if let Ok(Ok(table)) = time::timeout(FETCH_TIMEOUT, fetch).await
            && let Err(error) =
                zimra_storage::store_slots(&self.directory.get_slots_directory(), &table)
        {
            tracing::warn!(%error, "cannot store the slot table");
        }
        Ok(())
    }
}

/// Asks some of `satellites` that `known` does not show as retired. Returns the first table or refusal.
pub(crate) fn fetch_first_table<'a>(
    connector: &'a Connector,
    mut satellites: Vec<SatelliteId>,
    known: &SlotTable,
) -> impl Future<Output = Result<SlotTable, TransportError>> + use<'a> {
    satellites.retain(|satellite| !known.is_retired(*satellite));
    let asked = satellites.choose_multiple(&mut rand::rng(), ASKED_SATELLITE_COUNT);
    let fetches = Vec::from_iter(asked.map(|&satellite| {
        Box::pin(async move {
            match connector.fetch_slots(satellite).await {
                result @ (Ok(_) | Err(TransportError::Refused(_))) => Ok(result),
                Err(error) => Err(error),
            }
        })
    }));
    async move {
        if fetches.is_empty() {
            return Err(TransportError::Closed);
        }
        select_ok(fetches).await?.0
    }
}

impl AdminClient {
    /// Merges the slot tables of the satellites in `reports`. It fetches each distinct one once.
    pub(crate) async fn collect_slots(&self, reports: &Reports) -> SlotTable {
        let owners = reports.values().flatten().filter(|report| {
            report.slot_digest != SlotTable::default().get_digest()
                && self.settings.find_peer_mismatch(&report.setting_hashes).is_none()
        });
        let owners = BTreeMap::from_iter(owners.map(|it| (it.slot_digest, it.satellite)));
        let mut merged = SlotTable::default();
        for table in self.merge_slots(owners.into_values().collect(), SlotTable::default()).await {
            merged.merge_table(&table);
        }
        merged
    }

    /// Sends `change` to `satellites`, and returns the tables of those that have stored it.
    pub(crate) async fn merge_slots(
        &self,
        satellites: Vec<SatelliteId>,
        change: SlotTable,
    ) -> Vec<SlotTable> {
        let request = AdminRequest::MergeSlots(change);
        let results = self.broadcast_request(satellites, &request, MERGE_TIMEOUT).await;
        let tables = results.into_iter().filter_map(|(_, result)| match result {
            Ok(AdminResponse::Slots(table)) => Some(table),
            _ => None,
        });
        tables.collect()
    }
}
