//! [`Population`]: the accounts, follows and conversations that a load scenario imports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::try_join_all;
use zimra_history::{Digest, Record, StreamKey};
use zimra_protocol::admin::CoreRequest;
use zimra_protocol::import::{ImportBatch, ImportedAccount, ImportedConversation};
use zimra_protocol::{
    AccountKey, CellId, ConversationKey, IdCipher, PostKey, SessionKey, Token, WorkerAddress,
};

use super::plan::Plan;
use crate::cluster::START_TIME;
use crate::random::Random;
use crate::simulation::Simulation;

const ACCOUNTS_PER_SESSION: usize = 4;
const FOLLOW_COUNT: usize = 24;
const POST_COUNT: u32 = 2;
const MESSAGE_COUNT: u64 = 2;
/// Each account starts this many, and so is a member of about twice as many.
const DIRECT_CONVERSATION_COUNT: usize = 2;
const FAR_CONVERSATION_SHARE: f64 = 0.3;
const GROUP_MEMBER_COUNT: usize = 8;
const ITEMS_PER_BATCH: usize = 128;
/// Old enough for the archive.
const RECORD_AGE: Duration = Duration::from_secs(600);
pub(super) const POST_BYTES: usize = 200;
pub(super) const MESSAGE_BYTES: usize = 80;

#[derive(Default)]
pub(super) struct Account {
    pub(super) following: BTreeSet<AccountKey>,
    pub(super) conversations: Vec<ConversationKey>,
    follower_counts: BTreeMap<CellId, u32>,
}

pub(super) struct Population {
    pub(super) accounts: BTreeMap<AccountKey, Account>,
    /// The accounts that have a session, by city.
    pub(super) online_accounts: Vec<Vec<AccountKey>>,
    conversations: BTreeMap<ConversationKey, Vec<AccountKey>>,
}

impl Population {
    pub(super) fn new(plan: &Plan, random: &Random) -> Self {
        let cities =
            Vec::from_iter(plan.cities.iter().zip(&plan.session_counts).map(|(cells, count)| {
                let indexes = 0..(count * ACCOUNTS_PER_SESSION / cells.len());
                let list_accounts =
                    |index| cells.iter().map(move |&cell| AccountKey { cell, index });
                Vec::from_iter(indexes.flat_map(|index| list_accounts(index as u32)))
            }));
        let is_online = |it: &AccountKey| (it.index as usize).is_multiple_of(ACCOUNTS_PER_SESSION);
        let select_online = |it: &Vec<AccountKey>| it.iter().copied().filter(is_online).collect();
        let mut population = Self {
            accounts: cities.iter().flatten().map(|key| (*key, Account::default())).collect(),
            online_accounts: cities.iter().map(select_online).collect(),
            conversations: BTreeMap::new(),
        };
        for (city_index, accounts) in cities.iter().enumerate() {
            let draw_city = |far_share| {
                let offset = random.draw_number(1..cities.len());
                &cities[(city_index + offset * usize::from(random.draw_bool(far_share)))
                    % cities.len()]
            };
            for &account in accounts {
                for _ in 0..FOLLOW_COUNT {
                    // A popularity that is inversely proportional to the rank.
                    let authors = draw_city(plan.far_follow_share);
                    let rank = (authors.len() as f64).powf(random.draw_number(0.0..1.0)) as usize;
                    population.add_follow(account, authors[authors.len() - rank]);
                }
                for _ in 0..DIRECT_CONVERSATION_COUNT {
                    let peer = random.choose_item(draw_city(FAR_CONVERSATION_SHARE));
                    let key = ConversationKey::from_pair(account, peer);
                    population.add_conversation(key, BTreeSet::from([account, peer]));
                }
                if random.draw_bool(0.5 / GROUP_MEMBER_COUNT as f64) {
                    let others = (1..GROUP_MEMBER_COUNT).map(|_| random.choose_item(accounts));
                    let key = ConversationKey::Group { creator: account, number: 0 };
                    population.add_conversation(key, others.chain([account]).collect());
                }
            }
        }
        population
    }

    /// Imports every cell, and records the imported texts in the history.
    pub(super) async fn import_cells(&self, simulation: &Simulation) -> Result<(), String> {
        let cells = BTreeSet::from_iter(self.accounts.keys().map(|account| account.cell));
        try_join_all(cells.into_iter().map(|cell| self.import_cell(simulation, cell))).await?;
        Ok(())
    }

    fn add_follow(&mut self, follower: AccountKey, author: AccountKey) {
        if follower != author && self.accounts.entry(follower).or_default().following.insert(author)
        {
            let counts = &mut self.accounts.entry(author).or_default().follower_counts;
            *counts.entry(follower.cell).or_default() += 1;
        }
    }

    fn add_conversation(&mut self, key: ConversationKey, members: BTreeSet<AccountKey>) {
        if members.len() > 1 && !self.conversations.contains_key(&key) {
            for member in &members {
                self.accounts.entry(*member).or_default().conversations.push(key);
            }
            self.conversations.insert(key, members.into_iter().collect());
        }
    }

    async fn import_cell(&self, simulation: &Simulation, cell: CellId) -> Result<(), String> {
        let keys = self.accounts.keys().filter(|key| key.cell == cell);
        let accounts = Vec::from_iter(keys.map(|key| self.build_account(simulation, *key)));
        let keys = self.conversations.keys().filter(|key| key.get_home_cell() == cell);
        let conversations =
            Vec::from_iter(keys.map(|key| self.build_conversation(simulation, *key)));
        let empty = || ImportBatch { created_at: START_TIME - RECORD_AGE, ..Default::default() };
        let account_batches = (accounts.chunks(ITEMS_PER_BATCH))
            .map(|items| ImportBatch { accounts: items.to_vec(), ..empty() });
        let conversation_batches = (conversations.chunks(ITEMS_PER_BATCH))
            .map(|items| ImportBatch { conversations: items.to_vec(), ..empty() });
        let batches = account_batches.chain(conversation_batches);
        let imports = batches.map(|batch| CoreRequest::Import { cell, batch });
        for request in imports.chain([CoreRequest::Archive { cell }]) {
            send_until_done(simulation, cell, request).await?;
        }
        Ok(())
    }

    fn build_account(&self, simulation: &Simulation, key: AccountKey) -> ImportedAccount {
        let Account { following, conversations, follower_counts } = &self.accounts[&key];
        let posts = Vec::from_iter((0..POST_COUNT).map(|number| format!("{number:POST_BYTES$}")));
        record_stream(simulation, StreamKey::Posts(key), posts.iter().map(|text| (key, text)));
        let mut authors = Vec::from_iter(following.iter().copied().chain([key]));
        authors.sort_by_key(|author| xxhash_rust::xxh3::xxh3_64(&author.to_bits().to_le_bytes()));
        let list_posts = |sequence| authors.iter().map(move |&author| PostKey { author, sequence });
        ImportedAccount {
            index: key.index,
            handle: format!("u{:x}_{}", key.cell.0, key.index),
            token_hashes: vec![derive_token(&simulation.cipher, key).hash_secret()],
            posts,
            following: following.iter().map(|author| (*author, POST_COUNT)).collect(),
            follower_cells: follower_counts.clone().into_iter().collect(),
            feed: (1..=POST_COUNT).flat_map(list_posts).collect(),
            inbox: conversations.iter().map(|key| (*key, MESSAGE_COUNT)).collect(),
        }
    }

    fn build_conversation(
        &self,
        simulation: &Simulation,
        key: ConversationKey,
    ) -> ImportedConversation {
        let members = self.conversations[&key].clone();
        let texts = (0..MESSAGE_COUNT).map(|number| format!("{number:MESSAGE_BYTES$}"));
        let messages = Vec::from_iter(members.iter().copied().zip(texts));
        let entries = messages.iter().map(|(writer, text)| (*writer, text));
        record_stream(simulation, StreamKey::Conversation(key), entries);
        ImportedConversation { key, members, first_sequence: 1, messages }
    }
}

pub(super) fn derive_token(cipher: &IdCipher, account: AccountKey) -> Token {
    Token { session_id: cipher.encrypt_session(SessionKey { account, number: 0 }), secret: [1; 16] }
}

fn record_stream<'a>(
    simulation: &Simulation,
    stream: StreamKey,
    entries: impl Iterator<Item = (AccountKey, &'a String)>,
) {
    let hash_entry = |(writer, text): (_, &String)| {
        Digest::new(simulation.cipher.encrypt_account(writer), text.as_bytes())
    };
    let record = Record::ImportedStream { stream, digests: entries.map(hash_entry).collect() };
    simulation.checks.borrow_mut().history.push(record);
}

async fn send_until_done(
    simulation: &Simulation,
    cell: CellId,
    request: CoreRequest,
) -> Result<(), String> {
    loop {
        let satellite = simulation.schedule.get_tenure(cell, simulation.get_time()).owner;
        let worker = cell.select_worker(simulation.parameters.config.get_worker_layout());
        let address = WorkerAddress { satellite, worker };
        let reply = simulation.cluster.borrow_mut().send_admin_request(address, request.clone());
        match reply.await.expect("no satellite stops during the import") {
            Err(error) if error.code.is_retryable() => {
                simulation.sleep_for(Duration::from_millis(100)).await;
            }
            result => return result.map_err(|it| format!("cannot import cell {cell}: {it}")),
        }
    }
}
