//! Estimates feed lag from ordinary feed loads.
//!
//! The time until a reader first sees a post mostly measures how often the reader loads the feed.
//! But a load that starts when a post has some age either contains the post or does not, and the
//! share of such loads that lack it estimates the probability that the lag exceeds that age. This
//! holds when loads are scheduled independently of posts.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The upper bound of the first age bucket.
const FIRST_BUCKET_S: f64 = 0.01;
/// The ratio between the upper bounds of consecutive buckets.
const BUCKET_RATIO: f64 = 1.25;
/// The last bucket ends at about 60 s.
const BUCKET_COUNT: usize = 40;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Bucket {
    load_count: u64,
    absent_count: u64,
}

/// Whether followers' feed loads contained a post, by the time since the post was sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedLag {
    buckets: Vec<Bucket>,
    maximum: Duration,
}

impl Default for FeedLag {
    fn default() -> Self {
        Self { buckets: vec![Bucket::default(); BUCKET_COUNT], maximum: Duration::ZERO }
    }
}

impl FeedLag {
    /// Returns the number of pairs of a post and a load.
    pub fn get_sample_count(&self) -> u64 {
        self.buckets.iter().map(|bucket| bucket.load_count).sum()
    }

    /// Returns the age from which at most `1 - quantile` of the loads in every bucket lacked the
    /// post. It is rounded up by at most 25%.
    pub fn estimate_quantile(&self, quantile: f64) -> Duration {
        let is_lagging = |bucket: &Bucket| {
            bucket.absent_count as f64 > (1.0 - quantile) * bucket.load_count as f64
        };
        let index = self.buckets.iter().rposition(is_lagging).unwrap_or(0);
        Duration::from_secs_f64(FIRST_BUCKET_S * BUCKET_RATIO.powi(index as i32))
    }

    /// Returns the greatest age at which a load lacked a post.
    pub fn get_maximum(&self) -> Duration {
        self.maximum
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (bucket, other) in self.buckets.iter_mut().zip(&other.buckets) {
            bucket.load_count += other.load_count;
            bucket.absent_count += other.absent_count;
        }
        self.maximum = self.maximum.max(other.maximum);
    }

    pub(crate) fn record_load(&mut self, age: Duration, is_absent: bool) {
        let index = (age.as_secs_f64() / FIRST_BUCKET_S).log(BUCKET_RATIO).ceil() as usize;
        let bucket = &mut self.buckets[index.min(BUCKET_COUNT - 1)];
        bucket.load_count += 1;
        if is_absent {
            bucket.absent_count += 1;
            self.maximum = self.maximum.max(age);
        }
    }
}
