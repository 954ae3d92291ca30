//! The follows and posts that reach one cell in the default scenario.

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, Zipf};
use rustc_hash::FxHashSet;
use zimra_protocol::limits::MAX_FOLLOWED_ACCOUNTS;
use zimra_protocol::{AccountKey, CellId, PostKey};

pub(crate) const CELL: CellId = CellId(0x16_0000);
pub(crate) const FLEET_ACCOUNT_COUNT: f64 = 40e6;
pub(crate) const LEASE_S: f64 = 80.0;
const POSTS_PER_ACCOUNT_PER_S: f64 = 50_000.0 / FLEET_ACCOUNT_COUNT;
const LOADS_PER_ACCOUNT_PER_S: f64 = 2e6 / FLEET_ACCOUNT_COUNT;
const ONLINE_FRACTION: f64 = 0.075;
const MEAN_FOLLOWING_COUNT: f64 = 75.0;

pub(crate) struct Workload {
    /// The accounts that each local account follows.
    pub(crate) following: Vec<Vec<AccountKey>>,
    pub(crate) online_indexes: Vec<u32>,
    /// The newest post of each followed author.
    pub(crate) newest_posts: Vec<PostKey>,
    posting_weights: WeightedIndex<u32>,
    random: ChaCha8Rng,
}

impl Workload {
    /// Half of the follows are within the cell. Popularity is Zipf, locally and globally.
    pub(crate) fn new(account_count: u32) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let following_counts = LogNormal::new(MEAN_FOLLOWING_COUNT.ln() - 0.5, 1.0).unwrap();
        let local_ranks = Zipf::new(f64::from(account_count), 1.0).unwrap();
        let global_ranks = Zipf::new(FLEET_ACCOUNT_COUNT, 1.0).unwrap();
        let mut following = Vec::new();
        for index in 0..account_count {
            let count = (random.sample(following_counts) as usize).clamp(1, MAX_FOLLOWED_ACCOUNTS);
            let mut authors = FxHashSet::default();
            while authors.len() < count {
                authors.insert(if random.random() {
                    AccountKey { cell: CELL, index: random.sample(local_ranks) as u32 - 1 }
                } else {
                    create_remote_account(random.sample(global_ranks) as u32)
                });
                authors.remove(&AccountKey { cell: CELL, index });
            }
            following.push(Vec::from_iter(authors));
        }
        let authors: FxHashSet<_> = following.iter().flatten().copied().collect();
        // A tenth of the authors write 80% of the posts.
        let weights = authors.iter().map(|_| if random.random_bool(0.1) { 36 } else { 1 });
        Self {
            posting_weights: WeightedIndex::new(weights).unwrap(),
            newest_posts: authors.iter().map(|&author| PostKey { author, sequence: 0 }).collect(),
            online_indexes: (0..account_count)
                .filter(|_| random.random_bool(ONLINE_FRACTION))
                .collect(),
            following,
            random,
        }
    }

    pub(crate) fn generate_posts(&mut self, duration_s: f64) -> Vec<PostKey> {
        let count = self.newest_posts.len() as f64 * POSTS_PER_ACCOUNT_PER_S * duration_s;
        let generate_post = |_| {
            let post = &mut self.newest_posts[self.random.sample(&self.posting_weights)];
            post.sequence += 1;
            *post
        };
        (0..count as usize).map(generate_post).collect()
    }

    /// Returns each load's reader, and whether it asks for a full page.
    pub(crate) fn generate_loads(&mut self, duration_s: f64) -> Vec<(u32, bool)> {
        let count = self.following.len() as f64 * LOADS_PER_ACCOUNT_PER_S * duration_s;
        let generate_load = |_| {
            let reader = self.online_indexes[self.random.random_range(..self.online_indexes.len())];
            (reader, self.random.random_bool(0.25))
        };
        (0..count as usize).map(generate_load).collect()
    }
}

fn create_remote_account(rank: u32) -> AccountKey {
    let scrambled = rank.wrapping_mul(0x9e37_79b1);
    AccountKey { cell: CellId(0x20_0000 + (scrambled >> 17)), index: scrambled % (1 << 17) }
}
