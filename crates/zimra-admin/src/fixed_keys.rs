//! [`FixedKeys`]: the keys of `cluster.toml` that decide where data is stored.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::Serialize;
use zimra_config::ClusterConfig;

const HOST_STRIDES_KEY: &str = "host_strides";
const ABSENT_VALUE: &str = "absent";

/// Each key with its value, in the form that error messages quote.
#[derive(PartialEq, Eq, Serialize)]
pub(crate) struct FixedKeys(BTreeMap<String, String>);

impl FixedKeys {
    pub(crate) fn new(config: &ClusterConfig) -> Self {
        let ClusterConfig { constellation, hosts, host_strides, .. } = config;
        let entries = [
            ("cluster_id", config.cluster_id.clone()),
            ("hosts", format!("a list of {}", hosts.len())),
            (HOST_STRIDES_KEY, host_strides.map_or(ABSENT_VALUE.into(), |it| it.to_string())),
            ("directory_shard_count", config.directory_shard_count.to_string()),
            ("archive_shard_count", config.archive_shard_count.to_string()),
            ("constellation.plane_count", constellation.plane_count.to_string()),
            ("constellation.slots_per_plane", constellation.slots_per_plane.to_string()),
            ("constellation.phasing", constellation.phasing.to_string()),
            ("constellation.inclination_degrees", constellation.inclination_degrees.to_string()),
        ];
        // Without `host_strides`, a satellite's host depends on the order of a cell's owners.
        let handoff_stride = (hosts.len() > 1 && host_strides.is_none())
            .then(|| ("handoff_stride", config.handoff_stride.to_string()));
        // A replaced host has a new name, and so a new key. A name that remains must keep its index.
        let host_indexes = hosts.iter().enumerate().map(|(index, name)| {
            (format!("hosts.{}", name.to_ascii_lowercase()), format!("index {index}"))
        });
        let entries = entries.into_iter().chain(handoff_stride);
        Self(entries.map(|(key, value)| (key.to_owned(), value)).chain(host_indexes).collect())
    }

    pub(crate) fn from_json(json: &[u8]) -> Result<Self> {
        let mut keys: BTreeMap<_, _> = serde_json::from_slice(json)?;
        // Version 0.1.0 neither had nor recorded this key.
        keys.entry(HOST_STRIDES_KEY.to_owned()).or_insert(ABSENT_VALUE.to_owned());
        Ok(Self(keys))
    }

    /// Fails if `new` has another value for one of these keys.
    pub(crate) fn check_unchanged(&self, new: &Self) -> Result<()> {
        for (key, value) in &new.0 {
            if let Some(expected) = self.0.get(key) {
                ensure!(
                    expected == value,
                    "`{key}` is {value}, but the cluster was created with {expected}"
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
