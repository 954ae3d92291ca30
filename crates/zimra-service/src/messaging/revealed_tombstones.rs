//! The tombstones that replies have shown to an account while one of its streams fetches records.
//!
//! A read can overtake the notice of a deletion, and then commits only the conversation's deletion
//! count. A stream that fetched again after each rise of that count could starve. So it watches which
//! records the holder reveals, and fetches only those again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use zimra_protocol::{AccountKey, ConversationKey};

use super::Membership;

/// An account, and a number that is unique in the worker.
type WatchId = (AccountKey, u64);
type Watches = Rc<RefCell<BTreeMap<WatchId, BTreeSet<(ConversationKey, u64)>>>>;

#[derive(Default)]
pub(super) struct RevealedTombstones {
    watches: Watches,
    watch_count: Cell<u64>,
}

impl RevealedTombstones {
    pub(super) fn start_watch(&self, reader: AccountKey) -> TombstoneWatch {
        let id = (reader, self.watch_count.replace(self.watch_count.get() + 1));
        self.watches.borrow_mut().insert(id, BTreeSet::new());
        TombstoneWatch { watches: self.watches.clone(), id }
    }
}

/// Collects the tombstones that are revealed to one account, until it is dropped.
pub(super) struct TombstoneWatch {
    watches: Watches,
    id: WatchId,
}

impl TombstoneWatch {
    pub(super) fn contains_record(&self, conversation: ConversationKey, sequence: u64) -> bool {
        self.watches.borrow()[&self.id].contains(&(conversation, sequence))
    }
}

impl Drop for TombstoneWatch {
    fn drop(&mut self) {
        self.watches.borrow_mut().remove(&self.id);
    }
}

/// Precedes a reply that may show the caller that the records `sequences` are deleted.
pub(super) fn record_tombstones(
    Membership { service, caller, conversation }: Membership<'_>,
    sequences: &[u64],
) {
    let mut watches = service.messaging.revealed_tombstones.watches.borrow_mut();
    for (_, records) in watches.range_mut((caller, 0)..=(caller, u64::MAX)) {
        records.extend(sequences.iter().map(|&sequence| (conversation, sequence)));
    }
}
