//! [`SimulatedArchive`]: a satellite's archive store, and the ways in which it is damaged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use zimra_protocol::KeyValueStore;
use zimra_service::MemoryStore;

use crate::random::Random;

#[derive(Default)]
pub(crate) struct SimulatedArchive {
    pub(crate) store: Arc<MemoryStore>,
    /// The keys whose values had a bit flipped. Only a read of such a value detects the damage.
    pub(crate) corrupted_keys: BTreeSet<Vec<u8>>,
    /// The keys that the store had when it lost data.
    pub(crate) lost_keys: BTreeSet<Vec<u8>>,
    /// How often the store has lost or damaged data.
    pub(crate) damage_count: u32,
    backup: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl SimulatedArchive {
    pub(super) fn take_backup(&mut self) {
        self.backup.clone_from(&self.store.lock_entries());
    }

    pub(crate) fn restore_backup(&mut self) {
        self.record_loss();
        self.store.reset().expect("a reset in memory succeeds");
        self.store.lock_entries().clone_from(&self.backup);
    }

    /// Leaves nothing of the store, not even a backup or an injected failure.
    pub(super) fn replace_disk(&mut self) {
        self.clear();
        let (lost_keys, damage_count) = (std::mem::take(&mut self.lost_keys), self.damage_count);
        *self = Self { lost_keys, damage_count, ..Self::default() };
    }

    pub(crate) fn clear(&mut self) {
        self.record_loss();
        self.store.lock_entries().clear();
    }

    pub(crate) fn inject_read_failure(&mut self) {
        self.record_loss();
        self.store.inject_read_failure();
    }

    fn record_loss(&mut self) {
        self.damage_count += 1;
        self.lost_keys.extend(self.store.lock_entries().keys().cloned());
    }

    pub(crate) fn corrupt_values(&mut self, random: &Random) {
        self.damage_count += 1;
        for (key, value) in self.store.lock_entries().iter_mut() {
            if random.draw_bool(0.1) {
                let index = random.draw_number(0..value.len());
                value[index] ^= 1 << random.draw_number(0..8);
                self.corrupted_keys.insert(key.clone());
            }
        }
    }
}
