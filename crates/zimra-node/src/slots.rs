//! Loads and stores the slot table, and ends a satellite that it shows to be retired or outdated.

use std::sync::Arc;

use anyhow::{Error, Result, anyhow};
use zimra_config::{ClusterConfig, DataDirectory};
use zimra_orbit::Schedule;
use zimra_protocol::{SatelliteId, Slot, SlotTable};
use zimra_storage::{SatelliteDirectory, load_slots, store_slots};
use zimra_transport::Slots;

use crate::threads::Threads;

/// The table and the identity with which a satellite starts.
pub(crate) struct StoredSlots {
    id: SatelliteId,
    identity: Slot,
    table: SlotTable,
    data_directory: DataDirectory,
}

impl StoredSlots {
    /// Fails if the slot `id` is retired. If a new satellite has taken it, it empties `directory`.
    pub(crate) fn open(
        data_directory: &DataDirectory,
        directory: &SatelliteDirectory,
        cluster: &ClusterConfig,
        schedule: &Schedule,
        id: SatelliteId,
    ) -> Result<Self> {
        let mut table = load_slots(&data_directory.get_slots_directory())?;
        table.merge_table(&cluster.build_slot_table(schedule));
        table.check_release().map_err(Error::msg)?;
        directory.raise_format(table.get_release())?;
        let host_generation = cluster.get_host_generation(schedule.get_host(id));
        let generation = directory.read_generation()?;
        let mut identity = Slot { generation, is_retired: false, host_generation };
        table.merge_entries([(id, identity)]);
        if table.is_retired(id) {
            return Err(describe_retirement(id));
        }
        identity.generation = table.get_slot(id).generation;
        if identity.generation > generation {
            directory.reset_to_generation(identity.generation)?;
        }
        Ok(Self { id, identity, table, data_directory: data_directory.clone() })
    }

    /// Shares the table. After each change it calls `wake_components`, and stores the table.
    pub(crate) fn share(
        self,
        threads: Threads,
        wake_components: impl Fn() + Send + Sync + 'static,
    ) -> Slots {
        let Self { id, identity, table, data_directory } = self;
        Slots::new(id, identity, table, move |table: Arc<SlotTable>| {
            wake_components();
            let (path, failures) = (data_directory.get_slots_directory(), threads.clone());
            threads.spawn_finite_thread("slots", move || {
                // Peers have the table too, so a failing disk need not stop the satellite.
                if let Err(error) = store_slots(&path, &table) {
                    tracing::warn!(%error, "cannot store the slot table");
                }
                if table.get_slot(id).has_retired(identity) {
                    failures.report_failure(describe_retirement(id));
                }
                table.check_release().map_err(Error::msg)
            });
        })
    }
}

fn describe_retirement(id: SatelliteId) -> Error {
    anyhow!(
        "`zimra retire` has banned this satellite and its disk: a new one can start in its slot \
         after `zimra admit --satellite {id}`"
    )
}
