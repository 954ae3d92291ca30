//! Keeps an account's names, and whether it is hidden, from going backward for any one reader.
//!
//! A reader's cell has two copies: the names in its conversation lists, and the revision of the cached
//! posts in the reader's feed. Each reply with names has the version of both, which that cell commits
//! before the reader sees the reply. A list uses its copy only while the feed's has the same revision.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};
use zimra_protocol::api::AccountSummary;
use zimra_protocol::{AccountKey, CellId, ConversationKey, Error};
use zimra_social::CellState;
use zimra_social::messaging::{MergeNames, NamesUpdate, find_peer_names, get_peer_revision};
use zimra_social::publishing::AuthorHead;

use crate::Service;
use crate::accounts::GetSummaries;
use crate::publishing::{commit_heads, is_follow_pending};

/// What a reader's cell commits about an account that a reply describes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AccountVersion {
    names: NamesUpdate,
    head: AuthorHead,
}

impl AccountVersion {
    /// Returns the current version of the account `index`, for a reader in `reader_cell`.
    pub(crate) fn from_state(state: &CellState, index: u32, reader_cell: CellId) -> Self {
        let names = NamesUpdate::from_state(state, index, reader_cell);
        Self { names, head: state.publishing.get_head(index) }
    }
}

impl Service {
    /// Describes the account `index` for a reader in `reader_cell`.
    pub(crate) fn get_versioned_summary(
        &self,
        state: &CellState,
        index: u32,
        reader_cell: CellId,
    ) -> (AccountSummary, AccountVersion) {
        (
            self.get_local_summary(state, index),
            AccountVersion::from_state(state, index, reader_cell),
        )
    }

    /// Returns the current summaries of `accounts` for `reader`, in the same order, with one call to
    /// each home cell. The summary of an account whose cell is unreachable is `None`.
    pub(crate) async fn read_summaries(
        &self,
        reader: AccountKey,
        accounts: &[AccountKey],
    ) -> Result<Vec<Option<AccountSummary>>, Error> {
        let indexes = accounts.iter().map(|account| (account.cell, account.index));
        let build_call = |indexes| GetSummaries(indexes, reader.cell);
        let replies = self.call_reachable_cells(indexes, build_call).await?.into_iter();
        let (summaries, versions): (_, Vec<_>) = replies.map(Option::unzip).unzip();
        self.commit_versions(reader, versions.into_iter().flatten().collect()).await?;
        Ok(summaries)
    }

    /// Returns the summaries of those of `peers` for which the cell of `state` has the one that `reader`
    /// must see.
    pub(crate) fn find_peer_summaries(
        &self,
        state: &CellState,
        reader: AccountKey,
        peers: impl Iterator<Item = AccountKey>,
    ) -> BTreeMap<AccountKey, AccountSummary> {
        let peers = peers.filter(|&peer| !is_follow_pending(self, reader, peer));
        let mut summaries = BTreeMap::from_iter(
            peers.filter_map(|peer| Some((peer, self.find_summary(state, peer)?))),
        );
        if summaries.is_empty() {
            return summaries;
        }
        for (_, source) in state.publishing.feeds.get_feed(reader.index).list_sources() {
            let Entry::Occupied(entry) = summaries.entry(source.author) else { continue };
            let revision = match source.author.cell == state.cell {
                true => state.publishing.get_head(source.author.index).revision,
                false => get_peer_revision(state, source.author),
            };
            // The feed has shown a later name, or would go on to show an earlier one.
            if source.revision > revision || source.is_active && source.revision < revision {
                entry.remove();
            }
        }
        summaries
    }

    fn find_summary(&self, state: &CellState, peer: AccountKey) -> Option<AccountSummary> {
        if peer.cell == state.cell {
            return Some(self.get_local_summary(state, peer.index));
        }
        let names = find_peer_names(state, peer)?;
        Some(AccountSummary {
            account_id: self.shared.cipher.encrypt_account(peer),
            handle: names.handle.to_string(),
            display_name: names.display_name.to_owned(),
        })
    }

    /// Commits `versions` in the cell of `reader`, as far as that lacks them.
    pub(crate) async fn commit_versions(
        &self,
        reader: AccountKey,
        versions: Vec<AccountVersion>,
    ) -> Result<(), Error> {
        self.commit_names(reader, versions.iter()).await?;
        commit_heads(self, reader, versions.iter().map(|it| (it.names.account, &it.head))).await
    }

    /// Updates the names of those of `authors` whose posts `reader` is about to see at a later revision
    /// than its conversation list has.
    pub(crate) async fn refresh_names(
        &self,
        reader: AccountKey,
        authors: impl Iterator<Item = (AccountKey, u32)>,
    ) -> Result<(), Error> {
        let state = self.host.peek_cell(reader.cell);
        let is_outdated = |state: &CellState, author: AccountKey, revision| {
            let get_row = || {
                state.messaging.inboxes.get_row(reader, ConversationKey::from_pair(reader, author))
            };
            get_peer_revision(state, author) < revision
                && (find_peer_names(state, author).is_some() || get_row().is_some())
        };
        let authors = authors.filter(|&(author, revision)| {
            author.cell != reader.cell
                && state.as_ref().is_none_or(|it| is_outdated(it, author, revision))
        });
        let authors = Vec::from_iter(authors.map(|(author, _)| author));
        drop(state);
        if authors.is_empty() {
            return Ok(());
        }
        // The read must fail without the names, so it skips no cell.
        let indexes = authors.iter().map(|author| (author.cell, author.index));
        let replies =
            Box::pin(self.call_cells(indexes, |it| GetSummaries(it, reader.cell))).await?;
        Box::pin(self.commit_names(reader, replies.iter().map(|(_, it)| it))).await
    }

    async fn commit_names(
        &self,
        reader: AccountKey,
        versions: impl Iterator<Item = &AccountVersion>,
    ) -> Result<(), Error> {
        let state = self.host.peek_cell(reader.cell);
        let updates = versions.map(|version| &version.names);
        let updates = updates.filter(|it| state.as_ref().is_none_or(|state| it.is_new(state)));
        let updates = Vec::from_iter(updates.cloned());
        drop(state);
        if updates.is_empty() {
            return Ok(());
        }
        self.call_cell(reader.cell, MergeNames(updates)).await
    }
}
