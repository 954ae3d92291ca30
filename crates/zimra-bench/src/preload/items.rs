//! [`ItemSource`]: turns the population into import batches, one block of accounts at a time.

use std::sync::Arc;

use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedPreview};
use zimra_protocol::{AccountKey, CellId, IdCipher, Timestamp};

use super::followers::FollowerIndex;
use super::{BatchBuilder, HISTORY_AGE};
use crate::population::{AccountBlock, Conversation, Population, derive_token};

/// What the batches of a cell contain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Content {
    All,
    /// Only what the archive stores: the posts and messages, and accounts for them.
    Records,
}

pub(super) struct ItemSource {
    pub(super) population: Arc<Population>,
    cipher: IdCipher,
    created_at: Timestamp,
    followers: FollowerIndex,
}

impl ItemSource {
    /// Prepares [`Content::All`] for `cells`. All items are [`HISTORY_AGE`] old at `time`.
    pub(super) fn new(
        population: Arc<Population>,
        cipher: IdCipher,
        time: Timestamp,
        cells: &[CellId],
    ) -> Self {
        let followers = FollowerIndex::build(&population, cells);
        Self { population, cipher, created_at: time - HISTORY_AGE, followers }
    }

    /// Returns the accounts of `block`, and the conversations whose first member is among them.
    /// It may be called once for each block.
    pub(super) fn generate_batches(
        &self,
        block: &AccountBlock,
        content: Content,
    ) -> Vec<ImportBatch> {
        let (population, mut builder) = (&self.population, BatchBuilder::new(self.created_at));
        let mut follower_cells = match content {
            Content::All => self.followers.take_follower_cells(block).into_iter(),
            Content::Records => Vec::new().into_iter(),
        };
        let ordinary_count = population.count_ordinary_accounts(block.cell);
        let mut conversations = Vec::new();
        for key in block.list_accounts() {
            let memberships = population.list_memberships(key);
            let mut account = self.build_account(key, &memberships);
            if key.index >= ordinary_count {
                self.add_dedicated_follows(key, &mut account);
                builder.push_account(account);
            } else if let Some(follower_cells) = follower_cells.next() {
                account.posts = population.generate_posts(key);
                self.add_feed(key, &mut account);
                builder.push_account(ImportedAccount { follower_cells, ..account });
                memberships.iter().for_each(|it| self.push_preview(key, it, &mut builder));
            } else {
                let posts = population.generate_posts(key);
                builder.push_account(ImportedAccount { posts, inbox: Vec::new(), ..account });
            }
            conversations.extend(memberships.into_iter().filter(|it| it.members[0] == key));
        }
        for conversation in &conversations {
            builder.push_conversation(conversation, population.generate_messages(conversation));
        }
        builder.into_batches()
    }

    /// Adds what the cell of `account` would have learnt of `conversation` from other cells.
    fn push_preview(
        &self,
        account: AccountKey,
        conversation: &Conversation,
        builder: &mut BatchBuilder,
    ) {
        let key = conversation.key;
        if let Some(peer) = key.find_peer(account).filter(|peer| peer.cell != account.cell) {
            builder.push_peer_handle(peer, format_handle(peer));
        }
        if conversation.members.iter().find(|it| it.cell == account.cell) == Some(&account)
            && key.get_home_cell() != account.cell
        {
            let last_sequence = self.population.count_messages(key).into();
            let last_message = self.population.generate_messages(conversation).last();
            builder.push_preview(ImportedPreview { key, last_sequence, last_message });
        }
    }

    fn add_feed(&self, key: AccountKey, account: &mut ImportedAccount) {
        let following = self.population.list_following(key).into_iter();
        account.following = following.map(|it| (it, self.population.count_posts(it))).collect();
        let authors = account.following.iter().copied().chain([(key, account.posts.len() as u32)]);
        account.feed = self.population.build_feed(authors);
    }

    fn add_dedicated_follows(&self, key: AccountKey, account: &mut ImportedAccount) {
        for celebrity in &self.population.dedicated.celebrities {
            let mut blocks = celebrity.followers.iter();
            if celebrity.author == key {
                account.follower_cells =
                    blocks.map(|block| (block.cell, block.indexes.len() as u32)).collect();
            } else if blocks.any(|it| it.cell == key.cell && it.indexes.contains(&key.index)) {
                account.following = vec![(celebrity.author, 0)];
            }
        }
    }

    fn build_account(&self, account: AccountKey, inbox: &[Conversation]) -> ImportedAccount {
        let count_messages = |key| u64::from(self.population.count_messages(key));
        ImportedAccount {
            index: account.index,
            handle: format_handle(account),
            token_hashes: vec![derive_token(&self.cipher, account).hash_secret()],
            inbox: inbox.iter().map(|it| (it.key, count_messages(it.key))).collect(),
            ..ImportedAccount::default()
        }
    }
}

fn format_handle(account: AccountKey) -> String {
    format!("u{:x}_{}", account.cell.0, account.index)
}
