//! Destroys and replaces satellites, and spreads the slot table as the transport does.

use std::sync::Arc;
use std::time::Duration;

use zimra_protocol::{SatelliteId, Slot, SlotTable, Timestamp};

use super::{Cluster, Condition};

/// Longer than any run.
const VACANCY_DURATION: Duration = Duration::from_secs(10_000_000);

/// One satellite's copy of the slot table.
#[derive(Default)]
pub(super) struct SlotCopy {
    pub(super) table: Arc<SlotTable>,
    /// A peer's table, which arrives with the first frame after that time.
    gossip: Option<(Timestamp, Arc<SlotTable>)>,
}

impl SlotCopy {
    pub(super) fn new(table: Arc<SlotTable>) -> Self {
        Self { table, gossip: None }
    }
}

impl Cluster {
    /// Ends the satellite's process and erases its disk, until [`Self::admit_satellite`].
    pub(crate) fn destroy_satellite(&mut self, id: SatelliteId) {
        tracing::info!(time = self.queue.now.0, satellite = id.0, "destroyed");
        self.add_condition(id, Condition::Stopped, VACANCY_DURATION);
        self.replace_disk(id);
    }

    /// Retires `id`. Only `recipients`, and the satellites that were never used, are told.
    pub(crate) fn retire_satellite(&mut self, id: SatelliteId, recipients: &[SatelliteId]) {
        self.publish_slot(id, Slot { is_retired: true, ..self.slots.get_slot(id) }, recipients);
    }

    /// Starts a new satellite in the slot `id`, whose earlier one is destroyed.
    pub(crate) fn admit_satellite(&mut self, id: SatelliteId, recipients: &[SatelliteId]) {
        let slot = Slot { generation: self.slots.get_slot(id).generation + 1, ..Slot::default() };
        self.publish_slot(id, slot, recipients);
        self.replace_disk(id);
        let now = self.queue.now;
        let satellite = self.get_satellite(id);
        satellite.conditions = Default::default();
        satellite.responsive_since = now;
        self.merge_slots(id, [(id, slot)]);
        self.apply_conditions(id);
    }

    /// Makes `id` forget the other slots, as a host that lost its directory does.
    pub(crate) fn forget_slots(&mut self, id: SatelliteId) {
        let table = (vec![(id, self.slots.get_slot(id))], self.slots.get_release()).into();
        self.get_satellite(id).slots = SlotCopy::new(Arc::new(table));
    }

    /// Exchanges what the two ends of a frame would have, and returns whether they accept each other.
    pub(super) fn exchange_slots(&mut self, from: SatelliteId, to: SatelliteId) -> bool {
        if self.slots.list_entries().next().is_none() {
            return true;
        }
        let [sent, own] = [from, to].map(|id| self.get_satellite(id).slots.table.clone());
        if self.satellites[&to].conditions.contains(Condition::Stopped) {
            return true;
        }
        // A retired satellite runs until it meets one that knows.
        for (id, other_table) in [(from, &own), (to, &sent)] {
            if self.slots.is_retired(id) && other_table.get_slot(id) == self.slots.get_slot(id) {
                self.destroy_satellite(id);
                return false;
            }
        }
        if sent.get_digest() != own.get_digest() {
            self.merge_slots(to, [(from, sent.get_slot(from))]);
            let (now, delay) = (self.queue.now, self.random.draw_duration(500..2000));
            let gossip = &mut self.get_satellite(to).slots.gossip;
            gossip.get_or_insert((now + delay, sent));
            if let Some((_, table)) = gossip.take_if(|(time, _)| *time <= now) {
                self.merge_slots(to, table.list_entries());
            }
        }
        true
    }

    fn publish_slot(&mut self, id: SatelliteId, slot: Slot, recipients: &[SatelliteId]) {
        tracing::info!(time = self.queue.now.0, satellite = id.0, ?slot, ?recipients);
        Arc::make_mut(&mut self.slots).merge_entries([(id, slot)]);
        recipients.iter().for_each(|recipient| self.merge_slots(*recipient, [(id, slot)]));
    }

    fn merge_slots(
        &mut self,
        id: SatelliteId,
        entries: impl IntoIterator<Item = (SatelliteId, Slot)>,
    ) {
        if Arc::make_mut(&mut self.get_satellite(id).slots.table).merge_entries(entries) {
            self.wake_workers(id);
        }
    }

    fn replace_disk(&mut self, id: SatelliteId) {
        let satellite = self.get_satellite(id);
        satellite.log = Default::default();
        satellite.archive.replace_disk();
    }
}
