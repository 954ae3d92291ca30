//! [`Slots`]: a satellite's copy of the slot table, which all of its threads share.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use zimra_protocol::{SatelliteId, Slot, SlotTable};

use crate::Refusal;
use crate::handshake::Greeting;

type ChangeHandler = Box<dyn Fn(Arc<SlotTable>) + Send + Sync>;

/// The slot table, and the identity with which the satellite was started.
pub struct Slots {
    satellite: SatelliteId,
    identity: Slot,
    table: Mutex<Arc<SlotTable>>,
    digest: AtomicU64,
    on_change: ChangeHandler,
}

impl Slots {
    /// Starts from `table`. `on_change` receives each later table, on any thread, and must not block.
    pub fn new(
        satellite: SatelliteId,
        identity: Slot,
        table: SlotTable,
        on_change: impl Fn(Arc<SlotTable>) + Send + Sync + 'static,
    ) -> Self {
        let (digest, on_change) = (table.get_digest().into(), Box::new(on_change));
        Self { satellite, identity, digest, table: Mutex::new(table.into()), on_change }
    }

    /// Returns the current table.
    pub fn get_table(&self) -> Arc<SlotTable> {
        self.lock_table().clone()
    }

    /// Returns the digest of the current table, without a lock.
    pub fn get_digest(&self) -> u64 {
        self.digest.load(Ordering::Acquire)
    }

    /// Raises the table to `entries`, and returns it.
    pub fn merge_entries(
        &self,
        entries: impl IntoIterator<Item = (SatelliteId, Slot)>,
    ) -> Arc<SlotTable> {
        self.merge_table(&Vec::from_iter(entries).into())
    }

    /// Raises the table to `change`, and returns it.
    pub fn merge_table(&self, change: &SlotTable) -> Arc<SlotTable> {
        let mut current = self.lock_table();
        // A shared table is copied only if it may change.
        let may_change = change.get_finalized_release() > current.get_finalized_release()
            || change.list_entries().any(|(satellite, slot)| current.get_slot(satellite) != slot);
        let has_changed = may_change && Arc::make_mut(&mut current).merge_table(change);
        let table = current.clone();
        self.digest.store(table.get_digest(), Ordering::Release);
        drop(current);
        if has_changed {
            (self.on_change)(table.clone());
        }
        table
    }

    pub(super) fn build_greeting(&self) -> Greeting {
        Greeting { identity: self.identity, slot_digest: self.get_digest() }
    }

    /// Checks that the table admits both this satellite and the `peer` that has `identity`. A
    /// connection carries both directions, so neither end may be banned.
    pub(super) fn check_pair(&self, peer: SatelliteId, identity: Slot) -> Result<(), Refusal> {
        // A new satellite or machine can start before this satellite has learnt of it.
        let table = self.merge_entries([(peer, identity)]);
        let [peer_slot, own_slot] = [peer, self.satellite].map(|it| table.get_slot(it));
        if peer_slot.has_retired(identity) {
            Err(Refusal::Retired(peer_slot))
        } else if !peer_slot.admits(identity) {
            Err(Refusal::ReplacedHost)
        } else if own_slot.has_retired(self.identity) {
            Err(Refusal::RetiredAcceptor)
        } else if !own_slot.admits(self.identity) {
            Err(Refusal::ReplacedAcceptor)
        } else {
            Ok(())
        }
    }

    fn lock_table(&self) -> MutexGuard<'_, Arc<SlotTable>> {
        self.table.lock().expect("no holder of the lock panics")
    }
}
