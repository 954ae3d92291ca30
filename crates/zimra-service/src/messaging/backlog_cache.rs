//! The passes and old changes that the streams of this worker's accounts have read.
//!
//! Both move to the archive within seconds, and every batch of a stream that is behind needs them.
//! They never change during a lease, so an entry needs no invalidation before the lease ends.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use zimra_protocol::{AccountKey, CellId};
use zimra_social::messaging::{OldChanges, StreamPass};

use crate::Service;

/// An entry has about 1 KB. A full cache is emptied, which costs each such stream one search.
const MAX_ENTRY_COUNT: usize = 4096;

/// A record of old changes, with its sequence number.
pub(super) type ChangesRecord = (u64, Rc<OldChanges>);

#[derive(Default)]
struct Entries {
    /// By number.
    passes: BTreeMap<(AccountKey, u64), StreamPass>,
    /// By last position.
    changes: BTreeMap<(AccountKey, u64), ChangesRecord>,
}

/// It is `None` unless a task waits to empty it.
#[derive(Default)]
pub(super) struct BacklogCache(RefCell<Option<Entries>>);

impl BacklogCache {
    pub(super) fn get_pass(&self, owner: AccountKey, number: u64) -> Option<StreamPass> {
        self.0.borrow().as_ref()?.passes.get(&(owner, number)).cloned()
    }

    /// Returns the last record that ends at or before `position`, and the first that ends after it.
    pub(super) fn find_changes(
        &self,
        owner: AccountKey,
        position: u64,
    ) -> [Option<ChangesRecord>; 2] {
        let Some(Entries { changes, .. }) = &*self.0.borrow() else { return [None, None] };
        let earlier = changes.range((owner, 0)..=(owner, position)).next_back();
        let later = changes.range((owner, position + 1)..=(owner, u64::MAX)).next();
        [earlier, later].map(|entry| entry.map(|(_, record)| record.clone()))
    }

    pub(super) fn remove_cell(&self, cell: CellId) {
        if let Some(Entries { passes, changes }) = &mut *self.0.borrow_mut() {
            passes.retain(|(owner, _), _| owner.cell != cell);
            changes.retain(|(owner, _), _| owner.cell != cell);
        }
    }
}

pub(super) fn cache_pass(service: &Service, owner: AccountKey, number: u64, pass: &StreamPass) {
    update_entries(service, owner, |entries| {
        _ = entries.passes.insert((owner, number), pass.clone())
    });
}

pub(super) fn cache_changes(service: &Service, owner: AccountKey, records: &[ChangesRecord]) {
    let records = records.iter().map(|it| ((owner, it.1.get_last_position()), it.clone()));
    update_entries(service, owner, |entries| entries.changes.extend(records));
}

fn update_entries(service: &Service, owner: AccountKey, update: impl FnOnce(&mut Entries)) {
    // A list reads a pass too, and a read can outlast its lease.
    if service.host.read_cell(owner.cell).is_err() {
        return;
    }
    let mut cache = service.messaging.backlog_cache.0.borrow_mut();
    let entries = cache.get_or_insert_with(|| {
        service.spawn_task(async |service| {
            service.wait_for_expiry_tick().await;
            service.messaging.backlog_cache.0.take();
        });
        Entries::default()
    });
    if entries.passes.len() + entries.changes.len() >= MAX_ENTRY_COUNT {
        *entries = Entries::default();
    }
    update(entries);
}
