//! The names of the accounts in other cells with which a cell's accounts have direct conversations.
//!
//! An account's cell sends its names when its inbox gains such a conversation, and to the cells of all
//! of them after a change. When its inbox drops the last one with a cell, it withdraws them there.
//! A list asks the peer's cell for names that it lacks. A notice of changed names also changes the
//! rows of the account's peers, including those of its own cell, so that `since` delivers them.
//!
//! Cached posts have names too. Each copy here has the [`crate::publishing::AuthorHead::revision`] of
//! its time, which tells whether a feed's is the same.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use zimra_protocol::{AccountKey, CellId, ConversationKey};

use super::inbox::RowChanges;
use super::{Messaging, Topic};
use crate::outbox::{self, DeliveryClass, Outbox};
use crate::publishing::{Publishing, Source};
use crate::table::{PackedTable, PackedValue};
use crate::{CellState, Effects, Rules};

/// No handle contains it.
const SEPARATOR: &str = "\n";
const RECOVERY_COUNT_BITS: u32 = 8;
/// The outbox version under [`Rules::V0_5`] of a [`Topic::Names`] whose rows must change. One that
/// changes no row has version 0.
const CHANGED_VERSION: u64 = 1;
/// From [`Rules::V0_6`] on, the version of a topic that changes rows is its outbox position plus this.
const FIRST_NUMBER: u64 = 2;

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
pub struct VersionedNames<Text = SmallVec<[u8; 24]>> {
    /// The outbox entries of the account's cell, and in the low bits its forced recoveries.
    version: u64,
    /// The handle, [`SEPARATOR`], and the display name if it differs. It is empty once the account's
    /// cell no longer reports changes.
    text: Text,
}

impl PackedValue for VersionedNames {
    type View<'a> = VersionedNames<&'a [u8]>;
}

impl VersionedNames {
    fn new(version: u64, names: Option<Names<'_>>) -> Self {
        let parts = names.into_iter().flat_map(|Names { handle, display_name }| {
            [handle, SEPARATOR, if display_name == handle { "" } else { display_name }]
        });
        Self { version, text: parts.flat_map(str::bytes).collect() }
    }

    fn as_view(&self) -> VersionedNames<&[u8]> {
        VersionedNames { version: self.version, text: &self.text }
    }
}

impl<Text> VersionedNames<Text> {
    fn is_older_than<Other>(&self, other: &VersionedNames<Other>) -> bool {
        self.version.rotate_right(RECOVERY_COUNT_BITS)
            < other.version.rotate_right(RECOVERY_COUNT_BITS)
    }
}

/// An account's names as its cell reports them to one other cell.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamesUpdate {
    /// The account.
    pub account: AccountKey,
    names: VersionedNames,
    revision: u32,
}

impl NamesUpdate {
    /// Returns the current names of the account `index`, for `destination`.
    pub fn from_state(state: &CellState, index: u32, destination: CellId) -> Self {
        let key = AccountKey { cell: state.cell, index };
        let account = state.accounts.get_visible(index);
        let mut peers = state.messaging.inboxes.list_peers(key, destination);
        let names = (destination != state.cell && peers.next().is_some()).then(|| Names {
            handle: account.map_or("", |account| &account.handle),
            display_name: account.map_or("", |account| account.get_display_name()),
        });
        let entry_counts =
            DeliveryClass::ALL.map(|it| state.outbox.get_queue(it).get_end_position());
        let version = entry_counts.iter().sum::<u64>() << RECOVERY_COUNT_BITS
            | u64::from(state.streams.gaps.count_recoveries());
        let revision = state.publishing.get_head(index).revision;
        Self { account: key, names: VersionedNames::new(version, names), revision }
    }

    /// Returns whether the cell of `state` has other names or another revision, or may be sent some.
    pub fn is_new(&self, state: &CellState) -> bool {
        match state.messaging.peer_names.get(&self.account) {
            Some(stored) => {
                *stored.text != *self.names.text
                    || get_peer_revision(state, self.account) != self.revision
            }
            None => !self.names.text.is_empty(),
        }
    }
}

/// What one cell commits about a [`Topic::Names`] or a [`Topic::NewPeer`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamesNotice {
    update: NamesUpdate,
    /// The indexes of the peers whose rows change.
    pub(crate) recipients: Vec<u32>,
}

/// A [`NamesNotice`] that changes its rows once, by its [number](super::applied_numbers).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NumberedNamesNotice {
    pub(crate) notice: NamesNotice,
    /// A forced recovery can lower the outbox's positions.
    recovery_count: u8,
    class: DeliveryClass,
    number: u64,
    /// The destination has committed every notice of `class` with a lower number.
    first_pending_number: u64,
}

impl NumberedNamesNotice {
    fn new(
        state: &CellState,
        topic: Topic,
        number: u64,
        cell: CellId,
        notice: NamesNotice,
    ) -> Self {
        let class = topic.get_delivery_class();
        let queue = state.outbox.get_queue(class);
        let first_queued = queue.list_entries(0).next().map(|entry| entry.0 + FIRST_NUMBER);
        // The backlog is not in the order of numbers, so any other topic in it stops the watermark.
        let is_other = |(other, _)| other != outbox::Topic::Messaging(topic);
        let first_deferred = queue.list_backlog(cell).any(is_other).then_some(0);
        let first_pending_number =
            first_queued.into_iter().chain(first_deferred).fold(number, u64::min);
        let recovery_count = state.streams.gaps.count_recoveries();
        Self { notice, recovery_count, class, number, first_pending_number }
    }
}

/// Returns the version of `topic` if it changes rows, and is the next entry of its queue.
fn get_next_number(outbox: &Outbox, topic: Topic) -> u64 {
    outbox.get_queue(topic.get_delivery_class()).get_end_position() + FIRST_NUMBER
}

pub(crate) type PeerNames = PackedTable<AccountKey, VersionedNames>;

/// Returns the revision of the names that the cell of `state` has of `peer`, in another cell.
pub fn get_peer_revision(state: &CellState, peer: AccountKey) -> u32 {
    state.messaging.peer_revisions.get(&peer).copied().unwrap_or(0)
}

/// Returns the names of `peer`, an account of another cell, if the cell of `state` has them.
pub fn find_peer_names(state: &CellState, peer: AccountKey) -> Option<Names<'_>> {
    let text = str::from_utf8(state.messaging.peer_names.get(&peer)?.text).ok()?;
    let (handle, display_name) = text.split_once(SEPARATOR)?;
    Some(Names {
        handle,
        display_name: if display_name.is_empty() { handle } else { display_name },
    })
}

/// Sends the changed names of the account `index` to the cells of its peers.
pub(crate) fn publish_names(state: &mut CellState, index: u32) {
    let version = match state.clock.get_rules() {
        Rules::V0_3 | Rules::V0_4 => 0,
        Rules::V0_5 => CHANGED_VERSION,
        _ => get_next_number(&state.outbox, Topic::Names(index, None)),
    };
    publish_to_peers(state, index, version);
}

/// Tells the cells of the peers of the account `index` that its names are those of its new revision.
pub(crate) fn publish_revision(state: &mut CellState, index: u32) {
    if state.clock.get_rules() >= Rules::V0_5 {
        publish_to_peers(state, index, 0);
    }
}

fn publish_to_peers(state: &mut CellState, index: u32, version: u64) {
    if !list_destinations(state, index, version).is_empty() {
        state.outbox.publish_topic(outbox::Topic::Messaging(Topic::Names(index, None)), version);
    }
}

fn list_destinations(state: &CellState, index: u32, version: u64) -> Vec<CellId> {
    let mut cells = state.messaging.inboxes.list_peer_cells(AccountKey { cell: state.cell, index });
    cells.retain(|&cell| cell != state.cell || version >= CHANGED_VERSION);
    cells
}

/// Lists the other cells that may not have committed the current names of the account `index`, or
/// their withdrawal.
pub fn list_cells_with_stale_names(state: &CellState, index: u32) -> BTreeSet<CellId> {
    let mut cells = BTreeSet::new();
    for queue in DeliveryClass::ALL.map(|class| state.outbox.get_queue(class)) {
        for (_, topic, version) in queue.list_entries(0) {
            match topic {
                outbox::Topic::Messaging(Topic::Names(owner, None)) if owner == index => {
                    cells.extend(list_destinations(state, index, version));
                }
                outbox::Topic::Messaging(
                    Topic::Names(owner, Some(cell))
                    | Topic::NewPeer(owner, AccountKey { cell, .. }),
                ) if owner == index => _ = cells.insert(cell),
                _ => {}
            }
        }
        cells.extend(queue.list_backlog_destinations().filter(|&cell| {
            let to_peer_topic = |it| Topic::NewPeer(index, AccountKey { cell, index: it });
            let ranges = [
                [Topic::Names(index, None), Topic::Names(index, Some(cell))],
                [0, u32::MAX].map(to_peer_topic),
            ];
            (ranges.into_iter().map(|range| range.map(outbox::Topic::Messaging)))
                .any(|[first, last]| queue.list_backlog_range(cell, first..=last).next().is_some())
        }));
    }
    cells.remove(&state.cell);
    cells
}

/// Follows a change of the direct conversations of `owner`.
pub(super) fn handle_row_changes(
    owner: AccountKey,
    RowChanges { added_peer, evicted_peer, .. }: RowChanges,
    peer_names: &mut PeerNames,
    outbox: &mut Outbox,
    publishing: &Publishing,
    rules: Rules,
) {
    for peer in added_peer.into_iter().chain(evicted_peer).filter(|it| it.cell != owner.cell) {
        // The peer may have listed the conversation before a change that was not sent to it.
        let topic = match rules >= Rules::V0_5 && publishing.get_head(owner.index).revision > 0 {
            true => Topic::NewPeer(owner.index, peer),
            false => Topic::Names(owner.index, Some(peer.cell)),
        };
        let is_numbered = rules >= Rules::V0_6 && matches!(topic, Topic::NewPeer(..));
        let version = if is_numbered { get_next_number(outbox, topic) } else { 0 };
        outbox.publish_topic(outbox::Topic::Messaging(topic), version);
    }
    // Other accounts of the cell may have the same peer.
    if let Some(peer) = evicted_peer.filter(|_| rules < Rules::V0_5) {
        peer_names.remove(&peer);
    }
}

/// A notice has the current names, and so covers the later entries of its topic. It takes the last one's
/// number, which is then the same however a holder merges them.
fn find_latest_number(state: &CellState, topic: Topic, version: u64) -> u64 {
    if version < FIRST_NUMBER || !matches!(topic, Topic::Names(_, None)) {
        return version;
    }
    let entries =
        state.outbox.get_queue(topic.get_delivery_class()).list_entries(version - FIRST_NUMBER);
    let entries = entries.filter(|entry| entry.1 == outbox::Topic::Messaging(topic));
    entries.fold(version, |latest, entry| latest.max(entry.2))
}

/// Returns the notices of `topic` up to `version` if that is about names, for all of its cells or only
/// for `destination`.
pub fn build_names_notices(
    state: &CellState,
    topic: Topic,
    version: u64,
    destination: Option<CellId>,
) -> Vec<(CellId, outbox::Notice)> {
    let (index, cells) = match topic {
        Topic::Names(index, Some(cell)) | Topic::NewPeer(index, AccountKey { cell, .. }) => {
            (index, vec![cell])
        }
        Topic::Names(index, None) => (
            index,
            destination.map_or_else(|| list_destinations(state, index, version), |it| vec![it]),
        ),
        _ => return Vec::new(),
    };
    let version = find_latest_number(state, topic, version);
    let build_notice = |cell| {
        let update = NamesUpdate::from_state(state, index, cell);
        let peers = state.messaging.inboxes.list_peers(update.account, cell);
        let recipients = match topic {
            Topic::NewPeer(_, peer) => vec![peer.index],
            _ if version >= CHANGED_VERSION => peers.map(|peer| peer.index).collect(),
            _ => Vec::new(),
        };
        let notice = NamesNotice { update, recipients };
        if version < FIRST_NUMBER {
            return (cell, outbox::Notice::PeerNames(Box::new(notice)));
        }
        let notice = NumberedNamesNotice::new(state, topic, version, cell, notice);
        (cell, outbox::Notice::NumberedNames(Box::new(notice)))
    };
    cells.into_iter().map(build_notice).collect()
}

pub(crate) fn apply_names_notice(
    state: &mut CellState,
    notice: NamesNotice,
    effects: &mut Effects,
) {
    let peer = notice.update.account;
    merge_update(state, notice.update);
    for index in notice.recipients {
        let owner = AccountKey { cell: state.cell, index };
        state.messaging.inboxes.mark_row_changed(
            owner,
            ConversationKey::from_pair(owner, peer),
            effects,
        );
    }
}

pub(crate) fn apply_numbered_names(
    state: &mut CellState,
    numbered: NumberedNamesNotice,
    effects: &mut Effects,
) {
    let NumberedNamesNotice { mut notice, recovery_count, class, number, .. } = numbered;
    let source = (notice.update.account.cell, recovery_count, class);
    if !state.messaging.applied_names.insert_number(source, number, numbered.first_pending_number) {
        notice.recipients.clear();
    }
    apply_names_notice(state, notice, effects);
}

pub(super) fn merge_update(
    state: &mut CellState,
    NamesUpdate { account, names, revision }: NamesUpdate,
) {
    let stored = state.messaging.peer_names.get(&account);
    if account.cell == state.cell || stored.is_some_and(|stored| names.is_older_than(&stored)) {
        return;
    }
    state.messaging.peer_names.insert_if(account, &names.as_view(), |_| true);
    match revision {
        0 => state.messaging.peer_revisions.remove(&account),
        _ => state.messaging.peer_revisions.insert(account, revision),
    };
}

pub(crate) fn merge_names(state: &mut CellState, account: AccountKey, names: VersionedNames) {
    state.messaging.peer_names.insert_if(account, &names.as_view(), |it| it.is_older_than(&names));
}

/// Gives the names from before [`Rules::V0_5`], which have no revision, that of their readers' feeds.
pub(crate) fn copy_feed_revisions(state: &mut CellState) {
    let Messaging { inboxes, peer_revisions, .. } = &mut state.messaging;
    for index in state.accounts.list_indexes() {
        let reader = AccountKey { cell: state.cell, index };
        for (_, Source { author, revision, .. }) in
            state.publishing.feeds.get_feed(index).list_sources()
        {
            if revision > 0
                && author.cell != state.cell
                && inboxes.get_row(reader, ConversationKey::from_pair(reader, author)).is_some()
            {
                let stored = peer_revisions.get_or_default(author);
                *stored = revision.max(*stored);
            }
        }
    }
}

pub(super) fn import_handle(state: &mut CellState, account: AccountKey, handle: &str) {
    merge_names(
        state,
        account,
        VersionedNames::new(0, Some(Names { handle, display_name: handle })),
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eviction_keeps_the_names_for_other_accounts_of_the_cell() {
        let [owner, peer] = [1, 2].map(|it| AccountKey { cell: CellId(it), index: 0 });
        let has_names = [Rules::V0_4, Rules::V0_5].map(|rules| {
            let mut state = CellState::from_cell(owner.cell);
            import_handle(&mut state, peer, "peer");
            let changes = RowChanges { evicted_peer: Some(peer), ..RowChanges::default() };
            let names = &mut state.messaging.peer_names;
            handle_row_changes(owner, changes, names, &mut state.outbox, &state.publishing, rules);
            find_peer_names(&state, peer).is_some()
        });
        assert_eq!(has_names, [false, true]);
    }
}
