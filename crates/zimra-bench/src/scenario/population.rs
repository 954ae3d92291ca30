//! The `[population]` table: the accounts and data that exist before the load starts.

use std::collections::BTreeMap;
use std::num::{NonZeroU16, NonZeroU32};

use serde::{Deserialize, Serialize};
use zimra_orbit::Location;

use super::{Quantity, Seconds, Share, SizeDistribution};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct PopulationParameters {
    /// At scale 1, without the accounts of regions, celebrities and hot groups.
    pub(crate) account_count: u32,
    /// The density at which a populous cell spreads over the cells around it.
    pub(crate) people_per_km2: Quantity,
    pub(crate) following_count: SizeDistribution,
    /// The exponent of the Zipf distribution from which followed accounts are drawn.
    pub(crate) popularity_exponent: Quantity,
    pub(crate) local_follow_share: Share,
    /// The mean number of direct conversations of an account.
    pub(crate) direct_conversation_count: u16,
    pub(crate) local_conversation_share: Share,
    pub(crate) group_member_count: SizeDistribution,
    /// This share of the accounts does `heavy_write_share` of the writing.
    pub(crate) heavy_writer_share: Share,
    pub(crate) heavy_write_share: Share,
    pub(crate) message_bytes: SizeDistribution,
    pub(crate) post_bytes: SizeDistribution,
    /// The mean number of preloaded posts.
    pub(crate) posts_per_account: u16,
    pub(crate) messages_per_conversation: u32,
    /// If there are any, they replace the real populations.
    pub(crate) centres: Vec<Centre>,
    pub(crate) regions: BTreeMap<String, Region>,
    pub(crate) celebrities: Vec<Celebrity>,
    pub(crate) hot_groups: Vec<HotGroup>,
}

impl Default for PopulationParameters {
    fn default() -> Self {
        Self {
            account_count: 40_000_000,
            people_per_km2: Quantity(10_000.0),
            following_count: SizeDistribution::from_mean(75.0, 1.0),
            popularity_exponent: Quantity(1.0),
            local_follow_share: Share(0.5),
            direct_conversation_count: 4,
            local_conversation_share: Share(0.7),
            group_member_count: SizeDistribution::from_mean(8.0, 0.6),
            heavy_writer_share: Share(0.1),
            heavy_write_share: Share(0.8),
            message_bytes: SizeDistribution { median: 60.0, sigma: 0.8 },
            post_bytes: SizeDistribution { median: 150.0, sigma: 0.8 },
            posts_per_account: 3,
            messages_per_conversation: 4,
            centres: Vec::new(),
            regions: BTreeMap::new(),
            celebrities: Vec::new(),
            hot_groups: Vec::new(),
        }
    }
}

/// A location that receives a share of the scaled accounts.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Centre {
    pub(crate) location: Location,
    pub(crate) cell_count: NonZeroU16,
    pub(crate) weight: NonZeroU32,
}

/// Named cells with additional accounts and sessions that do not scale, and their own metrics.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Region {
    pub(crate) location: Location,
    pub(crate) cell_count: NonZeroU16,
    /// Selects only cells that all hand off within this time, which makes the region a band.
    pub(crate) sweep_s: Option<Seconds>,
    /// Selects only cells that have the same sequence of owners for this time from the epoch.
    pub(crate) same_owners_s: Option<Seconds>,
    #[serde(default)]
    pub(crate) account_count: u32,
    #[serde(default)]
    pub(crate) session_count: u32,
    pub(crate) messages_per_conversation: Option<u32>,
    /// The preloaded follows that go to cells outside every region, however few accounts those have.
    #[serde(default)]
    pub(crate) outside_follow_share: Share,
}

/// An account with dedicated followers, in cells drawn from the whole population.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Celebrity {
    pub(crate) location: Location,
    pub(crate) follower_count: u32,
    pub(crate) cell_count: NonZeroU16,
    pub(crate) post_times_s: Vec<Seconds>,
    /// The followers who reply to each post as soon as it reaches their cell.
    #[serde(default)]
    pub(crate) reply_count: u32,
    /// The followers who like each post, evenly over `like_duration_s` from when it reaches their cell.
    #[serde(default)]
    pub(crate) like_count: u32,
    #[serde(default)]
    pub(crate) like_duration_s: Seconds,
}

/// A group of dedicated members, all of whom are online throughout the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HotGroup {
    pub(crate) location: Location,
    pub(crate) member_count: NonZeroU16,
    pub(crate) cell_count: NonZeroU16,
    pub(crate) sends_per_s: Quantity,
}
