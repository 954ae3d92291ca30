//! The names of the accounts in other cells with which a cell's accounts have direct conversations.
//!
//! An account's cell sends its names when its inbox gains such a conversation, and to the cells of all
//! of them after a change. When its inbox drops the last one with a cell, it withdraws them there.
//! A list asks the peer's cell for names that it lacks.

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId};

use super::Topic;
use super::inbox::RowChanges;
use crate::outbox::{self, DeliveryClass, Outbox};
use crate::{CellState, Shared, Table};

/// The names of an account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    /// The handle. It is empty for an account that is hidden.
    pub handle: Box<str>,
    /// Empty if it equals the handle.
    display_name: Box<str>,
}

impl Names {
    /// Returns the display name, which is the handle until it is set.
    pub fn get_display_name(&self) -> &str {
        if self.display_name.is_empty() { &self.handle } else { &self.display_name }
    }
}

/// One version of an account's names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionedNames {
    /// The forced recoveries and the outbox entries of the account's cell.
    version: (u8, u64),
    /// `None` once the account's cell no longer reports changes.
    names: Option<Shared<Names>>,
}

pub(crate) type PeerNames = Table<AccountKey, VersionedNames>;

/// Returns the names of `peer`, an account of another cell, if the cell of `state` has them.
pub fn find_peer_names(state: &CellState, peer: AccountKey) -> Option<&Names> {
    state.messaging.peer_names.get(&peer)?.names.as_deref()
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
    RowChanges { added_peer, evicted_peer }: RowChanges,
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
    let names = destination.is_none_or(|cell| peer_cells.contains(&cell)).then(|| {
        Shared::new(state.accounts.get_visible(index).map_or_else(Names::default, |account| {
            let display_name =
                Some(account.get_display_name()).filter(|it| **it != *account.handle);
            Names {
                handle: account.handle.clone(),
                display_name: display_name.unwrap_or("").into(),
            }
        }))
    });
    let entry_counts = DeliveryClass::ALL.map(|it| state.outbox.get_queue(it).get_end_position());
    let version = (state.streams.gaps.count_recoveries(), entry_counts.iter().sum());
    let notice = outbox::Notice::Names(key, VersionedNames { version, names });
    (notice, destination.map_or(peer_cells, |cell| vec![cell]))
}

pub(crate) fn merge_names(state: &mut CellState, account: AccountKey, names: VersionedNames) {
    let stored = state.messaging.peer_names.get_or_insert_with(account, || names.clone());
    if stored.version < names.version {
        *stored = names;
    }
}

pub(super) fn import_handle(state: &mut CellState, account: AccountKey, handle: &str) {
    let names = Some(Shared::new(Names { handle: handle.into(), ..Names::default() }));
    merge_names(state, account, VersionedNames { version: (0, 0), names });
}
