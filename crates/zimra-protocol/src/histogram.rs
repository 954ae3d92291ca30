//! [`Histogram`]: a distribution of durations that is cheap to update, send and subtract.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The width of the first buckets.
const UNIT_US: u64 = 16;
/// The buckets between a duration and its double.
const BUCKETS_PER_OCTAVE: u64 = 8;

/// Counts durations in buckets whose width is 16 us, or at most an eighth of their lower bound.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// It ends with the highest bucket in use.
    counts: Vec<u64>,
    sum_us: u64,
}

impl Histogram {
    /// Counts `duration`, or 71 minutes if it is longer.
    pub fn add_sample(&mut self, duration: Duration) {
        let duration_us = u64::from(u32::try_from(duration.as_micros()).unwrap_or(u32::MAX));
        let unit_count = duration_us / UNIT_US;
        let shift = (unit_count / BUCKETS_PER_OCTAVE).max(1).ilog2();
        let index = u64::from(shift) * BUCKETS_PER_OCTAVE + (unit_count >> shift);
        self.add_count(index as usize, 1);
        self.sum_us += duration_us;
    }

    /// Adds the samples that `later` has and `earlier`, its previous value, has not.
    pub fn add_increase(&mut self, earlier: &Self, later: &Self) {
        for (index, count) in later.counts.iter().enumerate() {
            self.add_count(index, count.saturating_sub(*earlier.counts.get(index).unwrap_or(&0)));
        }
        self.sum_us += later.sum_us.saturating_sub(earlier.sum_us);
    }

    /// Adds all samples of `other`.
    pub fn add_histogram(&mut self, other: &Self) {
        self.add_increase(&Self::default(), other);
    }

    /// Lists the exclusive upper bound and the count of each bucket that has samples.
    pub fn list_buckets(&self) -> impl Iterator<Item = (Duration, u64)> {
        (1_u64..).zip(&self.counts).filter(|(_, count)| **count > 0).map(|(next_index, count)| {
            let shift = (next_index / BUCKETS_PER_OCTAVE).saturating_sub(1);
            let unit_count = (next_index - shift * BUCKETS_PER_OCTAVE) << shift;
            (Duration::from_micros(unit_count * UNIT_US), *count)
        })
    }

    /// Returns the sum of all samples.
    pub fn get_sum(&self) -> Duration {
        Duration::from_micros(self.sum_us)
    }

    fn add_count(&mut self, index: usize, count: u64) {
        if index >= self.counts.len() {
            self.counts.resize(index + 1, 0);
        }
        self.counts[index] += count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_bounds_its_sample_within_an_eighth() {
        for duration_us in (0..5000).chain((0..32).flat_map(|it| [(1 << it) - 1, 1 << it])) {
            let mut histogram = Histogram::default();
            histogram.add_sample(Duration::from_micros(duration_us));
            let [(bound, 1)] = Vec::from_iter(histogram.list_buckets())[..] else { panic!() };
            let limit_us = duration_us + (duration_us / 8).max(UNIT_US);
            assert!(
                (duration_us + 1..=limit_us).contains(&(bound.as_micros() as u64)),
                "{bound:?}"
            );
        }
    }

    #[test]
    fn increase_omits_earlier_samples() {
        let (mut earlier, mut increase, mut expected) =
            <(Histogram, Histogram, Histogram)>::default();
        earlier.add_sample(Duration::from_millis(1));
        let mut later = earlier.clone();
        for duration in [Duration::from_millis(1), Duration::from_secs(2)] {
            later.add_sample(duration);
            expected.add_sample(duration);
        }
        increase.add_increase(&earlier, &later);
        assert_eq!(increase, expected);
    }
}
