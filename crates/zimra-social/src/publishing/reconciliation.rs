//! Makes follows, blocks and feeds agree between a recovered cell and the others.

use std::collections::BTreeSet;

use zimra_protocol::{AccountKey, CellId};

use super::{AuthorHead, Topic, publish_topic};
use crate::CellState;
use crate::streams::StreamKey;

/// Raises every revision above the lost ones, so that no cached copy of a lost post stays valid.
pub(crate) fn supersede_lost_heads(state: &mut CellState) {
    for index in Vec::from_iter(state.accounts.list_indexes()) {
        let floor = get_revision_floor(state, index);
        let head = &mut state.publishing.authors.get_or_default(index).head;
        head.revision = head.revision.max(floor);
    }
}

/// Returns the head that hides the posts of the account `index`, if a recovery has lost it.
pub(super) fn find_lost_head(state: &CellState, index: u32) -> Option<AuthorHead> {
    state.streams.gaps.contains_account(index).then(|| {
        let mut head =
            AuthorHead { revision: get_revision_floor(state, index), ..AuthorHead::default() };
        head.set_hidden(true);
        head
    })
}

fn get_revision_floor(state: &CellState, index: u32) -> u32 {
    state.streams.gaps.get_floor(StreamKey::Posts(AccountKey { cell: state.cell, index })) as u32
}

/// Asks the cells that `is_selected` accepts for each follower count that they have reported.
pub(crate) fn query_follower_counts(state: &mut CellState, is_selected: impl Fn(CellId) -> bool) {
    let queries = state.publishing.authors.iter().flat_map(|(author_index, author)| {
        let cells = author.follower_cells.iter().map(|[cell, ..]| CellId(cell as u32));
        let cells = cells.filter(|&cell| is_selected(cell));
        cells.map(move |destination| Topic::FollowerCountQuery { author_index, destination })
    });
    Vec::from_iter(queries).into_iter().for_each(|topic| publish_topic(state, topic, 0));
}

/// Sends the recovered `cells` all follows and blocks of their accounts, and asks for theirs. Each
/// follower count has the version 0, so the author's head is sent in return.
pub(crate) fn reconcile_with_cells(state: &mut CellState, cells: &BTreeSet<CellId>) {
    query_follower_counts(state, |cell| cells.contains(&cell));
    let is_recovered = |account: &AccountKey| cells.contains(&account.cell);
    let feeds = state.accounts.list_indexes().map(|index| state.publishing.feeds.get_feed(index));
    let authors =
        feeds.flat_map(|feed| feed.list_active_sources()).map(|(_, source)| source.author);
    let counts = authors.filter(is_recovered).map(|author| Topic::FollowerCount { author });
    let topics =
        BTreeSet::from_iter(counts.chain(state.publishing.blocks.list_topics(is_recovered)));
    for topic in topics {
        if let Topic::BlockQuery { target_index, blocker } = topic
            && state.accounts.get(target_index).is_some_and(|target| !target.is_deleted())
        {
            state.publishing.blocks.mark_unconfirmed(target_index, blocker);
        }
        publish_topic(state, topic, 0);
    }
}
