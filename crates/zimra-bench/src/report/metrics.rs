//! The flat, named numbers of a report, and the distributions that they summarize.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::merge::Merge;

/// A metric is `None` when the run had no sample of it.
#[derive(Default, Serialize)]
pub(super) struct Metrics(BTreeMap<String, Option<f64>>);

impl Metrics {
    /// A `value` that is not finite, such as a quotient of zero samples, counts as absent.
    pub(super) fn set_value(&mut self, name: impl Into<String>, value: impl Into<Option<f64>>) {
        let value = value.into().filter(|value| value.is_finite());
        self.0.insert(name.into(), value.map(|value| (value * 1e6).round() / 1e6));
    }

    pub(super) fn get_value(&self, name: &str) -> Option<f64> {
        *self.0.get(name)?
    }

    pub(super) fn contains_name(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub(super) fn list_values(&self) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().filter_map(|(name, value)| Some((name.as_str(), (*value)?)))
    }

    pub(super) fn set_distribution(&mut self, prefix: &str, distribution: &Distribution) {
        self.set_value(format!("{prefix}.count"), distribution.get_count() as f64);
        for (name, quantile) in [("p50", 0.5), ("p99", 0.99), ("p999", 0.999), ("maximum", 1.0)] {
            self.set_value(format!("{prefix}.{name}_ms"), distribution.get_quantile_ms(quantile));
        }
    }
}

/// Durations, to three significant digits.
pub(super) struct Distribution(Histogram<u32>);

impl Default for Distribution {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are supported"))
    }
}

/// Each sample counts as the upper bound of its bucket.
impl From<&zimra_protocol::Histogram> for Distribution {
    fn from(histogram: &zimra_protocol::Histogram) -> Self {
        let mut distribution = Self::default();
        for (bound, count) in histogram.list_buckets() {
            distribution.add_samples(bound - Duration::from_micros(1), count);
        }
        distribution
    }
}

impl Merge for Distribution {
    fn merge(&mut self, other: Self) {
        self.0.add(other.0).expect("the histogram resizes itself");
    }
}

/// The encoding is a list of values with their counts.
impl Serialize for Distribution {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let buckets =
            self.0.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        buckets.collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Distribution {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut distribution = Self::default();
        for (value, count) in Vec::deserialize(deserializer)? {
            distribution.0.record_n(value, count).map_err(serde::de::Error::custom)?;
        }
        Ok(distribution)
    }
}

impl Distribution {
    pub(super) fn add_sample(&mut self, duration: Duration) {
        self.add_samples(duration, 1);
    }

    fn add_samples(&mut self, duration: Duration, count: u64) {
        let duration_us = duration.as_micros().min(u32::MAX.into()) as u64;
        self.0
            .record_n(duration_us, count.try_into().unwrap_or(u32::MAX))
            .expect("the histogram resizes itself");
    }

    pub(super) fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub(super) fn get_quantile_ms(&self, quantile: f64) -> Option<f64> {
        (!self.0.is_empty()).then(|| self.0.value_at_quantile(quantile) as f64 / 1e3)
    }
}
