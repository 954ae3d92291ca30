//! The names of the accounts in other cells with which a cell's accounts have direct conversations.
//!
//! An account's cell sends its names when its inbox gains such a conversation, and to the cells of all
//! of them after a change. When its inbox drops the last one with a cell, it withdraws them there.
//! A list asks the peer's cell for names that it lacks.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::{AccountKey, CellId};

use super::Topic;
use super::inbox::RowChanges;
use crate::outbox::{self, DeliveryClass, Outbox};
use crate::{CellState, Table};

/// No handle contains it.
const SEPARATOR: &str = "\n";
const RECOVERY_COUNT_BITS: u32 = 8;

/// The names of an account.
#[derive(Clone, Copy, Debug)]
pub struct Names<'a> {
    /// It is empty for an account that is hidden.
    pub handle: &'a str,
    /// It is the handle until it is set.
    pub display_name: &'a str,
}

/// One version of an account's names. Short ones need no allocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionedNames {
    /// The outbox entries of the account's cell, and in the low bits its forced recoveries.
    version: u64,
    /// The handle, [`SEPARATOR`], and the display name if it differs. It is empty once the account's
    /// cell no longer reports changes.
    text: SmallVec<[u8; 24]>,
}

impl VersionedNames {
    fn new(version: u64, names: Option<Names<'_>>) -> Self {
        let parts = names.into_iter().flat_map(|Names { handle, display_name }| {
            [handle, SEPARATOR, if display_name == handle { "" } else { display_name }]
        });
        Self { version, text: parts.flat_map(str::bytes).collect() }
    }

    fn is_older_than(&self, other: &Self) -> bool {
        self.version.rotate_right(RECOVERY_COUNT_BITS)
            < other.version.rotate_right(RECOVERY_COUNT_BITS)
    }
}

pub(crate) type PeerNames = Table<AccountKey, VersionedNames>;

/// Returns the names of `peer`, an account of another cell, if the cell of `state` has them.
pub fn find_peer_names(state: &CellState, peer: AccountKey) -> Option<Names<'_>> {
    let text = str::from_utf8(&state.messaging.peer_names.get(&peer)?.text).ok()?;
    let (handle, display_name) = text.split_once(SEPARATOR)?;
    Some(Names {
        handle,
        display_name: if display_name.is_empty() { handle } else { display_name },
    })
}

/// Sends the changed names of the account `index` to the cells of its peers.
pub(crate) fn publish_names(state: &mut CellState, index: u32) {
    let account = AccountKey { cell: state.cell, index };
    if !state.messaging.inboxes.list_peer_cells(account).is_empty() {
        state.outbox.publish_topic(outbox::Topic::Messaging(Topic::Names(index, None)), 0);
    }
}

/// Follows a change of the direct conversations of `owner`.
pub(super) fn handle_row_changes(
    owner: AccountKey,
    RowChanges { added_peer, evicted_peer, .. }: RowChanges,
    peer_names: &mut PeerNames,
    outbox: &mut Outbox,
) {
    for peer in added_peer.into_iter().chain(evicted_peer).filter(|it| it.cell != owner.cell) {
        let topic = Topic::Names(owner.index, Some(peer.cell));
        outbox.publish_topic(outbox::Topic::Messaging(topic), 0);
    }
    if let Some(peer) = evicted_peer {
        peer_names.remove(&peer);
    }
}

/// Returns the notice of a [`Topic::Names`], and the cells that must commit it.
pub fn build_names_notice(
    state: &CellState,
    index: u32,
    destination: Option<CellId>,
) -> (outbox::Notice, Vec<CellId>) {
    let key = AccountKey { cell: state.cell, index };
    let peer_cells = state.messaging.inboxes.list_peer_cells(key);
    let account = state.accounts.get_visible(index);
    let names = destination.is_none_or(|cell| peer_cells.contains(&cell)).then(|| Names {
        handle: account.map_or("", |account| &account.handle),
        display_name: account.map_or("", |account| account.get_display_name()),
    });
    let entry_counts = DeliveryClass::ALL.map(|it| state.outbox.get_queue(it).get_end_position());
    let version = entry_counts.iter().sum::<u64>() << RECOVERY_COUNT_BITS
        | u64::from(state.streams.gaps.count_recoveries());
    let notice = outbox::Notice::Names(key, VersionedNames::new(version, names));
    (notice, destination.map_or(peer_cells, |cell| vec![cell]))
}

pub(crate) fn merge_names(state: &mut CellState, account: AccountKey, names: VersionedNames) {
    let stored = state.messaging.peer_names.get_or_insert_with(account, || names.clone());
    if stored.is_older_than(&names) {
        *stored = names;
    }
}

pub(super) fn import_handle(state: &mut CellState, account: AccountKey, handle: &str) {
    merge_names(
        state,
        account,
        VersionedNames::new(0, Some(Names { handle, display_name: handle })),
    );
}
