//! Makes conversation lists agree between a recovered cell and the others.

use std::collections::BTreeSet;

use zimra_protocol::{AccountKey, CellId, ConversationKey};

use super::Topic;
use crate::{CellState, outbox};

/// Sends the recovered `cells` the conversations, positions and names that concern their accounts, and drops the
/// copies and unread counts of theirs, which lists then fetch.
pub(crate) fn reconcile_with_cells(state: &mut CellState, cells: &BTreeSet<CellId>) {
    reset_rows(state, |cell| cells.contains(&cell));
    super::publish_suspensions(state);
    super::positions::publish_sent_positions(state, cells);
    let messaging = &mut state.messaging;
    let peers = messaging.peer_names.iter().map(|(peer, _)| peer);
    for peer in Vec::from_iter(peers.filter(|peer| cells.contains(&peer.cell))) {
        messaging.peer_names.remove(&peer);
        messaging.peer_revisions.remove(&peer);
    }

    let groups = state.messaging.conversations.groups.iter().map(|(group, _)| *group);
    // A direct conversation without a message has only its rows.
    let owners = state.accounts.list_indexes().map(|index| AccountKey { cell: state.cell, index });
    let listed = owners.flat_map(|owner| state.messaging.inboxes.list_conversations(owner));
    let listed = listed.filter(|it| {
        it.get_home_cell() == state.cell && state.streams.get_last_sequence((*it).into()) == 0
    });
    let conversations =
        BTreeSet::from_iter(groups.chain(state.streams.list_conversations()).chain(listed));
    let mut topics =
        Vec::from_iter(conversations.into_iter().flat_map(|it| list_topics(state, it, cells)));
    for index in state.accounts.list_indexes() {
        let owner = AccountKey { cell: state.cell, index };
        let peer_cells = state.messaging.inboxes.list_peer_cells(owner);
        let destinations = peer_cells.into_iter().filter(|cell| cells.contains(cell));
        topics.extend(destinations.map(|cell| (Topic::Names(index, Some(cell)), 0)));
    }
    for (topic, version) in topics {
        state.outbox.publish_topic(outbox::Topic::Messaging(topic), version);
    }
}

/// Drops the previews and unread counts of the conversations in the cells that `is_selected` accepts.
pub(crate) fn reset_rows(state: &mut CellState, is_selected: impl Fn(CellId) -> bool) {
    let is_reset = |conversation: &ConversationKey| is_selected(conversation.get_home_cell());
    state.messaging.previews.remove_previews(is_reset);
    let inboxes = &mut state.messaging.inboxes;
    for index in state.accounts.list_indexes() {
        let owner = AccountKey { cell: state.cell, index };
        let conversations = Vec::from_iter(inboxes.list_conversations(owner).filter(is_reset));
        conversations.into_iter().for_each(|it| inboxes.reset_count(owner, it));
    }
}

/// Lists the topics and versions that tell `cells` the end of `conversation`, if they have a member.
fn list_topics(
    state: &CellState,
    conversation: ConversationKey,
    cells: &BTreeSet<CellId>,
) -> impl Iterator<Item = (Topic, u64)> {
    let conversations = &state.messaging.conversations;
    let member_cells =
        conversations.list_member_cells(conversation).filter(|it| cells.contains(it));
    let last_sequence = state.streams.get_last_sequence(conversation.into());
    let records =
        member_cells.map(move |cell| (Topic::Reconciliation(conversation, cell), last_sequence));
    let former_members = conversations.list_former_members(conversation, None);
    let departures = former_members.filter(|(account, _)| cells.contains(&account.cell));
    let adders = state.messaging.adders.list_topics(conversation, |cell| cells.contains(&cell));
    adders.chain(records).chain(departures.filter_map(move |(account, spans)| {
        Some((Topic::Departure(conversation, account), spans.last()?.last_sequence?))
    }))
}
