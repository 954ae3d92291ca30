//! Merges the counters and distributions of all parts into those of part 0.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::time::Duration;

use anyhow::Result;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::parts::Parts;

/// A summary of samples that can absorb the summary of further samples.
pub(super) trait Merge: Default + Serialize + DeserializeOwned {
    fn merge(&mut self, other: Self);

    /// Merges the other parts' values on part 0. Every part must call it.
    fn merge_parts(&mut self, parts: &Parts) -> Result<()> {
        let others = futures::executor::block_on(parts.gather_values(self))?;
        others.into_iter().for_each(|other| self.merge(other));
        Ok(())
    }
}

/// Implements [`Merge`] field by field. It does not compile unless all fields are listed.
macro_rules! merge_fields {
    ($name:ident { $($field:ident),+ $(,)? }) => {
        impl Merge for $name {
            fn merge(&mut self, Self { $($field),+ }: Self) {
                $(Merge::merge(&mut self.$field, $field);)+
            }
        }
    };
}
pub(super) use merge_fields;

/// Counts are added.
impl Merge for u64 {
    fn merge(&mut self, other: Self) {
        *self += other;
    }
}

/// The longer duration is kept.
impl Merge for Duration {
    fn merge(&mut self, other: Self) {
        *self = other.max(*self);
    }
}

impl<K: Ord + Serialize + DeserializeOwned, V: Merge> Merge for BTreeMap<K, V> {
    fn merge(&mut self, other: Self) {
        other.into_iter().for_each(|(key, value)| self.entry(key).or_default().merge(value));
    }
}

impl<K: Eq + Hash + Serialize + DeserializeOwned, V: Merge> Merge for FxHashMap<K, V> {
    fn merge(&mut self, other: Self) {
        other.into_iter().for_each(|(key, value)| self.entry(key).or_default().merge(value));
    }
}
