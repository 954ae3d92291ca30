//! [`FixedKeys`]: the keys of `cluster.toml` that decide where data is stored.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use zimra_config::ClusterConfig;

/// Each key with its value, in the form that error messages quote.
#[derive(PartialEq, Eq)]
pub(crate) struct FixedKeys(pub(crate) BTreeMap<String, String>);

impl FixedKeys {
    pub(crate) fn new(config: &ClusterConfig) -> Self {
        // A replaced host has a new name, and so a new key. A name that remains must keep its index.
        let host_indexes = config.hosts.iter().enumerate().map(|(index, name)| {
            (format!("hosts.{}", name.to_ascii_lowercase()), format!("index {index}"))
        });
        let entries = config.list_fixed_keys().into_iter();
        Self(entries.map(|(key, value)| (key.to_owned(), value)).chain(host_indexes).collect())
    }

    /// Fails if `new` has another value for one of these keys.
    pub(crate) fn check_unchanged(&self, new: &Self) -> Result<()> {
        for (key, value) in &new.0 {
            if let Some(expected) = self.0.get(key) {
                ensure!(
                    expected == value,
                    "`{key}` is {value}, but this directory was created with {expected}"
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handoff_stride_is_fixed_where_it_would_move_satellites_to_other_hosts() {
        for (hosts, is_fixed) in [
            ("hosts = ['a']", false),
            ("hosts = ['a', 'b', 'c']", true),
            ("hosts = ['a', 'b', 'c']\nhost_strides = { plane = 1, slot = 1 }", false),
        ] {
            let configs = [1, 2].map(|stride| {
                let text = format!(
                    "extends = 'full'\n{hosts}\nhandoff_stride = {stride}\n\
                     constellation.minimum_elevation_degrees = 17"
                );
                ClusterConfig::parse(&text).unwrap()
            });
            let [old, new] = configs.each_ref().map(|it| it.build_schedule().unwrap().get_hosts());
            assert_eq!(old != new, is_fixed, "{hosts}");
            let [old, new] = configs.each_ref().map(FixedKeys::new);
            assert_eq!(old.check_unchanged(&new).is_err(), is_fixed, "{hosts}");
        }
    }
}
