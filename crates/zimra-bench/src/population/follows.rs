//! Whom an account follows, and the feed that results.

use std::ops::Range;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand_distr::Zipf;
use rustc_hash::{FxBuildHasher, FxHashSet};
use zimra_protocol::limits::{MAX_FEED_ENTRIES, MAX_FOLLOWED_ACCOUNTS};
use zimra_protocol::{AccountKey, PostKey};

use super::Population;
use crate::random::Permutation;

/// Bounds the draws in a city that has too few accounts to supply its share of follows.
const DRAWS_PER_FOLLOW: usize = 4;

/// Draws accounts by popularity, which is independent of an account's index.
struct PopularitySampler {
    first_index: u32,
    ranks: Zipf<f64>,
    permutation: Permutation,
}

impl PopularitySampler {
    fn sample_index(&self, random: &mut SmallRng) -> u32 {
        self.first_index + self.permutation.map_forward(random.sample(self.ranks) as u32 - 1)
    }
}

impl Population {
    /// Returns the accounts that an ordinary account follows at the start, in ascending order.
    pub(crate) fn list_following(&self, account: AccountKey) -> Vec<AccountKey> {
        let mut random = self.create_rng(("following", account));
        let home = self.get_home(account);
        // The load needs room for further follows.
        let count = self.parameters.following_count.sample(&mut random);
        let count = count.min(MAX_FOLLOWED_ACCOUNTS * 9 / 10);
        let region = home.region.as_ref().map(|name| &self.parameters.regions[name]);
        let outside_share = region.map_or(0.0, |region| region.outside_follow_share.0);
        let outside_count = (count as f64 * outside_share).round() as usize;
        let local_count = (count - outside_count) as f64 * self.parameters.local_follow_share.0;
        let local_count = outside_count + local_count.round() as usize;
        let own_index = home.accounts.start + account.index;
        let mut indexes = FxHashSet::with_capacity_and_hasher(count + 1, FxBuildHasher);
        indexes.insert(own_index);
        for _ in 0..outside_count * DRAWS_PER_FOLLOW {
            let cell = self.cells.choose(&mut random).expect("the account has a cell");
            if cell.region.is_none() && !cell.accounts.is_empty() {
                indexes.insert(random.random_range(cell.accounts.clone()));
            }
            if indexes.len() > outside_count {
                break;
            }
        }
        for (scope, count) in
            [(home.city_accounts.clone(), local_count), (self.get_all_accounts(), count)]
        {
            let sampler = self.create_sampler(scope);
            for _ in 0..count * DRAWS_PER_FOLLOW {
                if indexes.len() > count {
                    break;
                }
                indexes.insert(sampler.sample_index(&mut random));
            }
        }
        indexes.remove(&own_index);
        let mut indexes = Vec::from_iter(indexes);
        indexes.sort_unstable();
        indexes.into_iter().map(|index| self.get_account(index)).collect()
    }

    /// Draws an account that `follower` might follow, possibly itself.
    pub(crate) fn sample_author(&self, follower: AccountKey, random: &mut SmallRng) -> AccountKey {
        let scope = if self.parameters.local_follow_share.sample(random) {
            self.get_home(follower).city_accounts.clone()
        } else {
            self.get_all_accounts()
        };
        self.get_account(self.create_sampler(scope).sample_index(random))
    }

    /// Returns the newest preloaded posts of `authors`, each given with its post count, oldest
    /// first. Each author's posts are spread evenly over the same past period.
    pub(crate) fn build_feed(
        &self,
        authors: impl Iterator<Item = (AccountKey, u32)>,
    ) -> Vec<PostKey> {
        let mut posts = Vec::new();
        for (author, post_count) in authors.filter(|(_, post_count)| *post_count > 0) {
            let phase: f64 = self.create_rng(("post times", author)).random();
            posts.extend((1..=post_count).rev().take(MAX_FEED_ENTRIES).map(|sequence| {
                let time = (f64::from(sequence) - phase) / f64::from(post_count);
                (time, PostKey { author, sequence })
            }));
        }
        // The bits of positive floats have the order of their values.
        posts.sort_unstable_by_key(|(time, _)| time.to_bits());
        let first_index = posts.len().saturating_sub(MAX_FEED_ENTRIES);
        posts[first_index..].iter().map(|(_, post)| *post).collect()
    }

    fn create_sampler(&self, scope: Range<u32>) -> PopularitySampler {
        let account_count = scope.len() as u32;
        PopularitySampler {
            first_index: scope.start,
            ranks: Zipf::new(account_count.into(), self.parameters.popularity_exponent.0)
                .expect("the scope is not empty and the exponent is not negative"),
            permutation: Permutation::new(account_count, self.create_rng(("popularity", scope))),
        }
    }
}
