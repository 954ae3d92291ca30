//! Who has added a member to a group, which decides whether the member's row is a request.
//!
//! Without an entry it is the group's creator. The group's cell publishes an entry before the record of the
//! addition, so the member's cell usually has it when the row appears. Otherwise the row changes with it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use zimra_protocol::{AccountKey, CellId, ConversationKey};

use super::row::RowKey;
use super::unread::RowId;
use super::{ChangeKind, FIRST_ACCOUNT, Topic, build_status_finder};
use crate::checkpoint::checkpoint_fields;
use crate::push::RowSnapshot;
use crate::{CellState, Effects, Rules, Table, outbox};

/// The latest addition of one member.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Addition {
    sequence: u64,
    adder: AccountKey,
}

/// What the cell of a member commits about a [`Topic::Adder`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AdderNotice {
    conversation: ConversationKey,
    index: u32,
    addition: Addition,
}

#[derive(Default)]
pub(crate) struct Adders {
    /// Those of the members of this cell's groups.
    members: Table<(ConversationKey, AccountKey), Addition>,
    /// Those of the rows of this cell's accounts. A used row needs one too, because the record of a
    /// further addition can follow its notice.
    rows: Table<RowId, Addition>,
    /// The keys of `rows`, by account index and adder.
    rows_by_adder: Table<(u32, AccountKey, RowKey), ()>,
}

checkpoint_fields!(Adders { members, rows, rows_by_adder });

impl Adders {
    /// Returns the account that has started the conversation of `row_id` with its owner.
    pub(super) fn get_initiator(&self, row_id: RowId) -> AccountKey {
        match row_id.1 {
            RowKey::Direct { peer } => peer,
            RowKey::Group { creator, .. } => self.rows.get(&row_id).map_or(creator, |it| it.adder),
        }
    }

    /// Lists the topics that tell the members of `conversation` in the cells that `is_selected` accepts.
    pub(super) fn list_topics(
        &self,
        conversation: ConversationKey,
        is_selected: impl Fn(CellId) -> bool,
    ) -> impl Iterator<Item = (Topic, u64)> {
        let members = self.members.range((conversation, FIRST_ACCOUNT)..);
        let members = members.take_while(move |(key, _)| key.0 == conversation);
        members
            .filter(move |(key, _)| is_selected(key.1.cell))
            .map(|(key, it)| (Topic::Adder(key.0, key.1), it.sequence))
    }
}

/// Returns the lowest `max_count` keys from `first_key` on of the unused rows of the account `index` whose
/// initiator is `initiator`.
pub(super) fn select_unused_rows(
    state: &CellState,
    index: u32,
    initiator: AccountKey,
    first_key: RowKey,
    max_count: usize,
) -> BTreeSet<RowKey> {
    let (adders, unused_rows) = (&state.messaging.adders, &state.messaging.inboxes.unused_rows);
    let [first, last] = [0, u32::MAX].map(|number| RowKey::Group { creator: initiator, number });
    let created = unused_rows.range((index, first.max(first_key))..);
    let created = created.map_while(|(&row_id, ())| (row_id <= (index, last)).then_some(row_id.1));
    let added = adders.rows_by_adder.range((index, initiator, first_key)..);
    let added = added.map_while(|(it, ())| ((it.0, it.1) == (index, initiator)).then_some(it.2));
    let direct = Some(RowKey::Direct { peer: initiator }).filter(|&key| key >= first_key);
    RowKey::select_lowest(
        created.filter(|&key| !adders.rows.contains_key(&(index, key))),
        direct.into_iter().chain(added).filter(|&key| unused_rows.contains_key(&(index, key))),
        max_count,
    )
}

/// Tells the cell of a member that `adder` has added it by the record `sequence`.
pub(super) fn record_adder(
    state: &mut CellState,
    key @ (conversation, member): (ConversationKey, AccountKey),
    sequence: u64,
    adder: AccountKey,
    effects: &mut Effects,
) {
    let (members, addition) = (&mut state.messaging.adders.members, Addition { sequence, adder });
    let is_default = matches!(conversation, ConversationKey::Group { creator, .. } if creator == adder)
        && !members.contains_key(&key);
    if is_default || state.clock.get_rules() < Rules::V0_7 {
        return;
    }
    members.insert(key, addition);
    if member.cell == state.cell {
        apply_adder_notice(
            state,
            AdderNotice { conversation, index: member.index, addition },
            effects,
        );
    } else {
        state
            .outbox
            .publish_topic(outbox::Topic::Messaging(Topic::Adder(conversation, member)), sequence);
    }
}

/// Returns the notice of a [`Topic::Adder`], with its destination.
pub fn build_adder_notice(state: &CellState, topic: Topic) -> Option<(CellId, outbox::Notice)> {
    let Topic::Adder(conversation, member) = topic else { return None };
    let addition = *state.messaging.adders.members.get(&(conversation, member))?;
    let notice = AdderNotice { conversation, index: member.index, addition };
    Some((member.cell, outbox::Notice::Adder(notice)))
}

pub(crate) fn apply_adder_notice(
    state: &mut CellState,
    notice: AdderNotice,
    effects: &mut Effects,
) {
    let AdderNotice { conversation, index, addition } = notice;
    let owner = AccountKey { cell: state.cell, index };
    let Some(key) = RowKey::new(owner, conversation) else { return };
    let row = state.messaging.inboxes.get_row(owner, conversation).copied();
    let stored = state.messaging.adders.rows.get(&(index, key)).copied();
    if stored.is_some_and(|it| it.sequence >= addition.sequence) {
        return;
    }
    let find_state = |state: &CellState| row.map(|it| build_status_finder(state, index)(&it).state);
    let (previous_state, adders) = (find_state(state), &mut state.messaging.adders);
    stored.map(|it| adders.rows_by_adder.remove(&(index, it.adder, key)));
    adders.rows.insert((index, key), addition);
    adders.rows_by_adder.insert((index, addition.adder, key), ());
    if find_state(state) != previous_state {
        state.messaging.inboxes.log_row_change(
            owner,
            conversation,
            (ChangeKind::Settings, 0),
            effects,
        );
        if let Some(snapshot) =
            RowSnapshot::before_record(state, owner, conversation, addition.sequence)
        {
            snapshot.report_unread_message(state, effects);
        }
    }
}
