//! The accounts of a run, as a function of the scenario and its seed.
//!
//! Only the table of cells is stored. An account's follows, conversations, texts and token are
//! computed on demand, so every generator has the whole population at no cost per account.

mod conversations;
mod dedicated;
mod follows;
mod geography;
#[cfg(test)]
mod tests;

use std::hash::Hash;

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use zimra_orbit::Schedule;
use zimra_protocol::hash::hash_value;
use zimra_protocol::{AccountKey, CellId, IdCipher, SessionKey, Token};

pub(crate) use self::conversations::Conversation;
pub(crate) use self::dedicated::{AccountBlock, DedicatedAccounts};
pub(crate) use self::geography::{Cell, get_centre, get_city, split_evenly};
use crate::random;
use crate::scenario::{PopulationParameters, Scenario};

/// Several times the number of cells, so that a search from such an entry rarely takes a step.
const MAX_FIRST_CELL_COUNT: u32 = 1 << 16;

pub(crate) struct Population {
    pub(crate) parameters: PopulationParameters,
    /// The cells that have ordinary accounts, in order of id.
    pub(crate) cells: Vec<Cell>,
    pub(crate) dedicated: DedicatedAccounts,
    /// The end of each element of `cells` in the global indexes: a compact table to search.
    end_indexes: Vec<u32>,
    /// For each multiple of `1 << index_shift`, the element of `cells` that has that global index.
    first_cells: Vec<u32>,
    index_shift: u32,
    seed: u32,
}

impl Population {
    pub(crate) fn new(scenario: &Scenario, schedule: &Schedule) -> Result<Self> {
        let cells = geography::build_cells(scenario, schedule)?;
        let end_indexes = Vec::from_iter(cells.iter().map(|cell| cell.accounts.end));
        let account_count = end_indexes.last().copied().unwrap_or(0);
        let index_shift = (account_count / MAX_FIRST_CELL_COUNT + 1).next_power_of_two().ilog2();
        let find_cell = |index| end_indexes.partition_point(|end| *end <= index) as u32;
        let mut population = Self {
            first_cells: (0..account_count).step_by(1 << index_shift).map(find_cell).collect(),
            index_shift,
            parameters: scenario.population.clone(),
            end_indexes,
            cells,
            dedicated: DedicatedAccounts::default(),
            seed: scenario.seed,
        };
        population.dedicated = DedicatedAccounts::new(&population, schedule)?;
        Ok(population)
    }

    pub(crate) fn find_cell(&self, id: CellId) -> Option<&Cell> {
        self.cells.binary_search_by_key(&id, |cell| cell.id).ok().map(|index| &self.cells[index])
    }

    pub(crate) fn find_region(&self, id: CellId) -> Option<&str> {
        self.find_cell(id)?.region.as_deref()
    }

    /// Returns every cell that has accounts of any kind, in order of id.
    pub(crate) fn list_cell_ids(&self) -> Vec<CellId> {
        let mut ids: Vec<_> = self.cells.iter().map(|cell| cell.id).collect();
        ids.extend(self.dedicated.list_cells());
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    /// Returns the number of ordinary accounts in `id`. Their indexes precede the dedicated ones.
    pub(crate) fn count_ordinary_accounts(&self, id: CellId) -> u32 {
        self.find_cell(id).map_or(0, |cell| cell.accounts.len() as u32)
    }

    pub(crate) fn count_accounts(&self, id: CellId) -> u32 {
        self.dedicated.get_end_index(id).unwrap_or_else(|| self.count_ordinary_accounts(id))
    }

    /// Returns the conversations of an account of any kind.
    pub(crate) fn list_memberships(&self, account: AccountKey) -> Vec<Conversation> {
        if account.index < self.count_ordinary_accounts(account.cell) {
            return self.list_conversations(account);
        }
        let groups = self.dedicated.hot_groups.iter();
        groups.filter(|group| group.members.contains(&account)).cloned().collect()
    }

    /// Returns a hash of everything that determines the preloaded data.
    pub(crate) fn compute_hash(&self) -> u16 {
        let parameters = serde_json::to_string(&self.parameters).expect("all keys are strings");
        let cells = Vec::from_iter(self.cells.iter().map(|cell| (cell.id, cell.accounts.end)));
        u16::from_le_bytes(hash_value(&(self.seed, parameters, cells)))
    }

    /// Draws an ordinary account of `cell`, or of the whole world.
    pub(crate) fn sample_account(&self, cell: Option<&Cell>, random: &mut SmallRng) -> AccountKey {
        let accounts = cell.map_or(self.get_all_accounts(), |cell| cell.accounts.clone());
        self.get_account(random.random_range(accounts))
    }

    /// Draws an account with `required_weight`, or any account if `cell` seems to have no such one.
    pub(crate) fn sample_writer(
        &self,
        cell: Option<&Cell>,
        required_weight: Option<f64>,
        random: &mut SmallRng,
    ) -> AccountKey {
        const MAX_DRAW_COUNT: usize = 1000;
        std::iter::repeat_with(|| self.sample_account(cell, random))
            .take(MAX_DRAW_COUNT)
            .find(|&account| required_weight.is_none_or(|it| it == self.get_write_weight(account)))
            .unwrap_or_else(|| self.sample_account(cell, random))
    }

    /// Returns how much `account` writes, relative to the mean.
    pub(crate) fn get_write_weight(&self, account: AccountKey) -> f64 {
        let PopulationParameters { heavy_writer_share, heavy_write_share, .. } = self.parameters;
        if heavy_writer_share.sample(&mut self.create_rng(("activity", account))) {
            heavy_write_share.0 / heavy_writer_share.0
        } else {
            (1.0 - heavy_write_share.0) / (1.0 - heavy_writer_share.0)
        }
    }

    /// Returns the number of preloaded posts of an ordinary account.
    pub(crate) fn count_posts(&self, account: AccountKey) -> u32 {
        let mean = f64::from(self.parameters.posts_per_account) * self.get_write_weight(account);
        (mean + self.create_rng(("post count", account)).random::<f64>()) as u32
    }

    pub(crate) fn generate_posts(&self, account: AccountKey) -> Vec<String> {
        let mut random = self.create_rng(("posts", account));
        let generate_post = |_| random::generate_text(self.parameters.post_bytes, &mut random);
        (0..self.count_posts(account)).map(generate_post).collect()
    }

    fn get_all_accounts(&self) -> std::ops::Range<u32> {
        0..self.cells.last().map_or(0, |cell| cell.accounts.end)
    }

    fn get_account(&self, global_index: u32) -> AccountKey {
        let mut cell_index = self.first_cells[(global_index >> self.index_shift) as usize] as usize;
        while self.end_indexes[cell_index] <= global_index {
            cell_index += 1;
        }
        let cell = &self.cells[cell_index];
        AccountKey { cell: cell.id, index: global_index - cell.accounts.start }
    }

    fn get_home(&self, account: AccountKey) -> &Cell {
        self.find_cell(account.cell).expect("the account is an ordinary one")
    }

    fn create_rng(&self, label: impl Hash) -> SmallRng {
        random::create_rng(self.seed, label)
    }
}

/// Returns the token of a preloaded account. Only holders of the cluster's id key can compute it.
pub(crate) fn derive_token(cipher: &IdCipher, account: AccountKey) -> Token {
    let encrypt_session = |number| cipher.encrypt_session(SessionKey { account, number });
    Token { session_id: encrypt_session(0), secret: encrypt_session(u32::MAX).0 }
}
