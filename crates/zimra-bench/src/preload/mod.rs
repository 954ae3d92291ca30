//! Imports the population into a cluster, many cells at a time, and records the imported texts.

mod batches;
mod followers;
mod retries;

use std::cmp::Reverse;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use rustc_hash::FxHashMap;
use zimra_admin::AdminClient;
use zimra_history::{Digest, Record, StreamKey};
use zimra_protocol::import::{ImportedAccount, ImportedPreview};
use zimra_protocol::{AccountKey, CellId, IdCipher};

pub(crate) use self::batches::{BatchSender, ImportClient};
use self::followers::FollowerIndex;
use crate::history_files::{self, HistoryFile};
use crate::parts::Parts;
use crate::population::{Conversation, Population, derive_token};
use crate::{clock, progress};

/// A small cell waits for about ten round trips, but takes only milliseconds of CPU time.
const CONCURRENT_CELLS_PER_CORE: usize = 128;
/// For all parts together.
const MAX_CONCURRENT_CELLS: usize = 2048;
/// Preloaded records are old enough to be archived at once, as a real history would be.
pub(crate) const HISTORY_AGE: Duration = Duration::from_hours(24);

struct Importer {
    client: Arc<ImportClient>,
    cipher: IdCipher,
    population: Arc<Population>,
    followers: FollowerIndex,
    history: Mutex<HistoryFile>,
    progress: ProgressBar,
}

pub(crate) async fn preload_population(
    admin: &AdminClient,
    cipher: IdCipher,
    population: &Arc<Population>,
    parts: &Parts,
    history_path: &Path,
) -> Result<()> {
    let mut cells = population.list_cell_ids();
    // A cell's batches are sequential, so the largest cells must start first.
    cells.sort_by_cached_key(|cell| Reverse(population.count_accounts(*cell)));
    let importers: FxHashMap<_, _> =
        cells.iter().copied().zip((0..parts.own.count).cycle()).collect();
    cells.retain(|cell| importers[cell] == parts.own.index);
    let account_count = cells.iter().map(|cell| u64::from(population.count_accounts(*cell))).sum();
    let importer = Arc::new(Importer {
        progress: progress::start_stage(
            format!("preloading {account_count} accounts"),
            account_count,
        ),
        client: ImportClient::new(admin),
        cipher,
        population: population.clone(),
        followers: FollowerIndex::build(population, &importers, parts).await?,
        history: Mutex::new(history_files::create_history(history_path)?),
    });
    let concurrency = (std::thread::available_parallelism()?.get() * CONCURRENT_CELLS_PER_CORE)
        .min(MAX_CONCURRENT_CELLS.div_ceil(parts.own.count));
    stream::iter(cells)
        .map(|cell| tokio::spawn(importer.clone().import_cell(cell)))
        .buffer_unordered(concurrency)
        .map(|result| result?)
        .try_collect::<()>()
        .await?;
    let importer = Arc::into_inner(importer).context("an import task is still running")?;
    importer.history.into_inner().expect("no holder of the lock panics").finish()?;
    Ok(())
}

impl Importer {
    async fn import_cell(self: Arc<Self>, cell: CellId) -> Result<()> {
        let population = &self.population;
        let mut sender = BatchSender::new(&self.client, cell, clock::get_time() - HISTORY_AGE);
        let hot_groups = population.dedicated.hot_groups.iter();
        let mut conversations: Vec<_> =
            hot_groups.filter(|group| group.key.get_home_cell() == cell).cloned().collect();
        let account_count = population.count_ordinary_accounts(cell);
        let follower_cells = self.followers.take_follower_cells(cell, account_count)?;
        for (index, follower_cells) in (0..).zip(follower_cells) {
            let account = AccountKey { cell, index };
            let memberships = population.list_conversations(account);
            let item = self.build_ordinary_account(account, &memberships)?;
            sender.push_account(ImportedAccount { follower_cells, ..item }).await?;
            for conversation in &memberships {
                self.import_preview(account, conversation, &mut sender).await?;
            }
            conversations.extend(memberships.into_iter().filter(|it| it.members[0] == account));
            self.progress.inc(1);
        }
        for account in self.build_dedicated_accounts(cell) {
            sender.push_account(account).await?;
            self.progress.inc(1);
        }
        for conversation in &conversations {
            self.import_conversation(conversation, &mut sender).await?;
        }
        sender.finish_import().await?;
        self.client.archive_cell(cell).await
    }

    /// Adds what the cell of `account` would have learnt of `conversation` from other cells.
    async fn import_preview(
        &self,
        account: AccountKey,
        conversation: &Conversation,
        sender: &mut BatchSender<'_>,
    ) -> Result<()> {
        let key = conversation.key;
        if let Some(peer) = key.find_peer(account).filter(|peer| peer.cell != account.cell) {
            sender.push_peer_handle(peer, format_handle(peer)).await?;
        }
        if conversation.members.iter().find(|it| it.cell == account.cell) == Some(&account)
            && key.get_home_cell() != account.cell
        {
            let last_sequence = self.population.count_messages(key).into();
            let last_message = self.population.generate_messages(conversation).last();
            sender.push_preview(ImportedPreview { key, last_sequence, last_message }).await?;
        }
        Ok(())
    }

    async fn import_conversation(
        &self,
        conversation: &Conversation,
        sender: &mut BatchSender<'_>,
    ) -> Result<()> {
        let mut digests = Vec::new();
        let messages = self.population.generate_messages(conversation).map(|(writer, text)| {
            digests.push(self.hash_text(writer, &text));
            (writer, text)
        });
        sender.push_conversation(conversation, messages).await?;
        self.record_stream(StreamKey::Conversation(conversation.key), digests)
    }

    fn build_ordinary_account(
        &self,
        account: AccountKey,
        conversations: &[Conversation],
    ) -> Result<ImportedAccount> {
        let population = &self.population;
        let posts = population.generate_posts(account);
        let digests = posts.iter().map(|text| self.hash_text(account, text)).collect();
        self.record_stream(StreamKey::Posts(account), digests)?;
        let following = population.list_following(account).into_iter();
        let following: Vec<_> = following.map(|it| (it, population.count_posts(it))).collect();
        let authors = following.iter().copied().chain([(account, posts.len() as u32)]);
        Ok(ImportedAccount {
            feed: population.build_feed(authors),
            posts,
            following,
            ..self.build_account(account, conversations)
        })
    }

    /// Returns the dedicated accounts of `cell` in order of index.
    fn build_dedicated_accounts(&self, cell: CellId) -> Vec<ImportedAccount> {
        let mut accounts = Vec::new();
        for celebrity in &self.population.dedicated.celebrities {
            let blocks = celebrity.followers.iter();
            if celebrity.author.cell == cell {
                let follower_cells =
                    blocks.clone().map(|block| (block.cell, block.indexes.len() as u32)).collect();
                let account = self.build_account(celebrity.author, &[]);
                accounts.push(ImportedAccount { follower_cells, ..account });
            }
            let followers = blocks.filter(|it| it.cell == cell).flat_map(|it| it.list_accounts());
            accounts.extend(followers.map(|follower| ImportedAccount {
                following: vec![(celebrity.author, 0)],
                ..self.build_account(follower, &[])
            }));
        }
        for group in &self.population.dedicated.hot_groups {
            let members = group.members.iter().filter(|member| member.cell == cell);
            accounts.extend(members.map(|it| self.build_account(*it, std::slice::from_ref(group))));
        }
        accounts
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

    fn hash_text(&self, writer: AccountKey, text: &str) -> Digest {
        Digest::new(self.cipher.encrypt_account(writer), text.as_bytes())
    }

    fn record_stream(&self, stream: StreamKey, digests: Vec<Digest>) -> Result<()> {
        if digests.is_empty() {
            return Ok(());
        }
        let mut history = self.history.lock().expect("no holder of the lock panics");
        Ok(history.write_record(&Record::ImportedStream { stream, digests })?)
    }
}

fn format_handle(account: AccountKey) -> String {
    format!("u{:x}_{}", account.cell.0, account.index)
}
