//! [`SlotTable`]: which satellite may occupy each slot of the constellation, and the release that it needs.
//!
//! A [`SatelliteId`] names a slot. Over the years a slot has several satellites, each with its own
//! disk. Only operators change the table, and every field only rises, so copies merge in any order
//! and need no consensus.
//!
//! A copy can be stale, and then show a slot as retired whose new satellite has data. So a rule that
//! skips retired slots counts only the answers that pass [`SlotTable::is_confirmed_by`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::hash::hash_value;
use crate::{OLDEST_PEER_RELEASE, RELEASE, SatelliteId};

/// The entry of one slot. A process presents the entry that it was started with as its identity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    /// Rises when a new satellite takes the slot. A disk belongs to one generation.
    pub generation: u64,
    /// Whether the satellite of `generation` is banned.
    pub is_retired: bool,
    /// Rises when another machine takes over the slot's host.
    pub host_generation: u64,
}

impl Slot {
    /// Returns whether the satellite that was started with the entry `identity` has been retired.
    pub fn has_retired(self, identity: Self) -> bool {
        (self.generation, self.is_retired) > (identity.generation, false)
    }

    /// Returns whether the process that was started with the entry `identity` may occupy the slot.
    pub fn admits(self, identity: Self) -> bool {
        !self.has_retired(identity) && self.host_generation <= identity.host_generation
    }

    fn merge(self, other: Self) -> Self {
        let (generation, is_retired) =
            (self.generation, self.is_retired).max((other.generation, other.is_retired));
        let host_generation = self.host_generation.max(other.host_generation);
        Self { generation, is_retired, host_generation }
    }
}

type Entries = Vec<(SatelliteId, Slot)>;

/// The entries of all slots. It stores only those that differ from the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(Entries, u32)", into = "(Entries, u32)")]
pub struct SlotTable {
    slots: BTreeMap<SatelliteId, Slot>,
    /// The last release that `zimra upgrade finalize` has named, or 0.
    finalized_release: u32,
    digest: u64,
    has_retired_slot: bool,
}

impl SlotTable {
    /// Returns the change that finalizes the upgrade to `release`.
    pub fn from_release(release: u32) -> Self {
        (Entries::new(), release).into()
    }

    /// Returns the release whose formats the cluster may use. No satellite of an earlier one may run.
    pub fn get_release(&self) -> u32 {
        self.finalized_release.max(OLDEST_PEER_RELEASE)
    }

    /// Describes the problem if the cluster uses the formats of a later release than this one.
    pub fn check_release(&self) -> Result<(), String> {
        let release = self.get_release();
        (release <= RELEASE).then_some(()).ok_or_else(|| {
            format!(
                "this program is release {RELEASE}, but `zimra upgrade finalize` has moved the cluster \
                 to release {release}: install that"
            )
        })
    }

    /// Returns the last release that an operator has finalized.
    pub fn get_finalized_release(&self) -> Option<u32> {
        Some(self.finalized_release).filter(|&release| release > 0)
    }

    /// Raises the table to `other`, and returns whether that changed it.
    pub fn merge_table(&mut self, other: &Self) -> bool {
        let is_later = other.finalized_release > self.finalized_release;
        if is_later {
            self.finalized_release = other.finalized_release;
            self.update_digest();
        }
        self.merge_entries(other.list_entries()) || is_later
    }

    fn update_digest(&mut self) {
        self.digest = u64::from_le_bytes(hash_value(&(&self.slots, self.finalized_release)));
    }

    /// Returns the entry of `satellite`.
    pub fn get_slot(&self, satellite: SatelliteId) -> Slot {
        self.slots.get(&satellite).copied().unwrap_or_default()
    }

    /// Returns whether the slot of `satellite` is vacant.
    pub fn is_retired(&self, satellite: SatelliteId) -> bool {
        self.has_retired_slot && self.get_slot(satellite).is_retired
    }

    /// Returns a hash of all entries. It is 0 for the default table.
    pub fn get_digest(&self) -> u64 {
        self.digest
    }

    /// Returns whether a satellite whose table has `digest` knows of no new satellite in a slot
    /// that is retired here.
    pub fn is_confirmed_by(&self, digest: u64) -> bool {
        !self.has_retired_slot || self.digest == digest
    }

    /// Iterates over the entries that differ from the default, in order of id.
    pub fn list_entries(&self) -> impl Iterator<Item = (SatelliteId, Slot)> {
        self.slots.iter().map(|(satellite, slot)| (*satellite, *slot))
    }

    /// Raises the table to `entries`, and returns whether that changed it.
    pub fn merge_entries(
        &mut self,
        entries: impl IntoIterator<Item = (SatelliteId, Slot)>,
    ) -> bool {
        let mut has_changed = false;
        for (satellite, slot) in entries {
            let current = self.get_slot(satellite);
            if current.merge(slot) != current {
                self.slots.insert(satellite, current.merge(slot));
                has_changed = true;
            }
        }
        if has_changed {
            self.update_digest();
            self.has_retired_slot = self.slots.values().any(|slot| slot.is_retired);
        }
        has_changed
    }
}

impl From<Entries> for SlotTable {
    fn from(entries: Entries) -> Self {
        let mut table = Self::default();
        table.merge_entries(entries);
        table
    }
}

impl From<(Entries, u32)> for SlotTable {
    fn from((entries, finalized_release): (Entries, u32)) -> Self {
        let mut table = Self::from(entries);
        table.merge_table(&Self { finalized_release, ..Self::default() });
        table
    }
}

impl From<SlotTable> for (Entries, u32) {
    fn from(table: SlotTable) -> Self {
        (table.slots.into_iter().collect(), table.finalized_release)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Slot = Slot { generation: 0, is_retired: false, host_generation: 0 };
    const RETIRED: Slot = Slot { is_retired: true, ..FIRST };
    const SECOND: Slot = Slot { generation: 5, ..FIRST };
    const MOVED: Slot = Slot { host_generation: 9, ..FIRST };

    fn build_table(slots: &[Slot]) -> SlotTable {
        Vec::from_iter(slots.iter().map(|slot| (SatelliteId(7), *slot))).into()
    }

    #[test]
    fn entries_merge_in_any_order() {
        let expected =
            build_table(&[Slot { generation: 5, is_retired: false, host_generation: 9 }]);
        let mut slots = [FIRST, RETIRED, SECOND, MOVED];
        for _ in 0..slots.len() {
            slots.rotate_left(1);
            assert_eq!(build_table(&slots), expected);
            assert_eq!(build_table(&Vec::from_iter(slots.into_iter().rev())), expected);
        }
        assert_eq!(build_table(&[FIRST]), SlotTable::default());
    }

    #[test]
    fn release_only_rises_and_survives_the_encoding() {
        let release = RELEASE + 1;
        let (mut first, mut second) = (build_table(&[RETIRED]), SlotTable::from_release(release));
        assert_eq!(first.get_release(), OLDEST_PEER_RELEASE);
        assert!(first.merge_table(&second) && second.merge_table(&build_table(&[RETIRED])));
        assert!(!first.merge_table(&SlotTable::from_release(release - 1)));
        assert_ne!(first.get_digest(), build_table(&[RETIRED]).get_digest());
        assert_eq!((first.get_release(), &first), (release, &second));
        assert_eq!(
            crate::codec::decode::<SlotTable>(&crate::codec::encode(&first)).unwrap(),
            first
        );
    }

    #[test]
    fn retirement_outlasts_a_host_replacement_and_a_new_satellite() {
        assert!(build_table(&[RETIRED, MOVED]).is_retired(SatelliteId(7)));
        assert!(!RETIRED.admits(FIRST) && !SECOND.admits(FIRST) && !MOVED.admits(FIRST));
        assert!(RETIRED.admits(SECOND) && !MOVED.has_retired(FIRST));
    }
}
