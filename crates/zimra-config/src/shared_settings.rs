//! The settings on which the machines of a cluster must agree, and their comparison.

use zimra_protocol::admin::SettingHash;
use zimra_protocol::hash::hash_bytes;

use crate::ClusterConfig;

/// The name of the key that encrypts public ids, which is a section of `host.pem` and `admin.pem`.
pub const ID_KEY_NAME: &str = "ZIMRA ID KEY";
/// The value of an optional key that is not set.
pub const ABSENT_VALUE: &str = "absent";
/// The last settings are the hosts' addresses. They change on one host at a time.
const ADDRESS_SETTING_COUNT: usize = 2;

impl ClusterConfig {
    /// Returns the keys that decide where data is stored, each with its value as errors quote it.
    pub fn list_fixed_keys(&self) -> Vec<(&'static str, String)> {
        let Self { constellation, hosts, host_strides, .. } = self;
        let mut keys = vec![
            ("cluster_id", self.cluster_id.clone()),
            ("hosts", format!("a list of {}", hosts.len())),
            ("host_strides", host_strides.map_or(ABSENT_VALUE.into(), |it| it.to_string())),
            ("directory_shard_count", self.directory_shard_count.to_string()),
            ("archive_shard_count", self.archive_shard_count.to_string()),
            ("constellation.plane_count", constellation.plane_count.to_string()),
            ("constellation.slots_per_plane", constellation.slots_per_plane.to_string()),
            ("constellation.phasing", constellation.phasing.to_string()),
            ("constellation.inclination_degrees", constellation.inclination_degrees.to_string()),
        ];
        // Without `host_strides`, a satellite's host depends on the order of a cell's owners.
        if hosts.len() > 1 && host_strides.is_none() {
            keys.push(("handoff_stride", self.handoff_stride.to_string()));
        }
        keys
    }
}

/// The name and the hash of each setting that must be equal on all machines.
#[derive(Clone, Debug)]
pub struct SharedSettings(Vec<(&'static str, SettingHash)>);

impl SharedSettings {
    /// Hashes the settings of a machine that has `config` and `id_key`.
    pub fn new(config: &ClusterConfig, id_key: Option<[u8; 16]>) -> Self {
        // Release 6 compares the hashes by index, and refuses a peer with the table by this one.
        let zones = match config.get_worker_layout().has_worker_table {
            true => format!("{} with worker_table", config.zone_resolution),
            false => config.zone_resolution.to_string(),
        };
        let peer_settings = [
            ("restore_generation", config.restore_generation.to_string()),
            // With other workers, a peer would mistake the wrong one's answer for an empty disk.
            ("worker_count", config.worker_count.to_string()),
            ("zone_resolution", zones),
            ("owner_resolution", config.owner_resolution.to_string()),
            ("displacements", config.has_displacements().to_string()),
            ("time_scale", config.time_scale.to_string()),
            ("epoch_unix_ms", config.epoch_unix_ms.to_string()),
            ("start_offset_s", config.start_offset_s.to_string()),
            ("constellation.altitude_km", config.constellation.altitude_km.to_string()),
            ("constellation.speed_scale", config.constellation.speed_scale.to_string()),
        ];
        let generations = (0..config.hosts.len()).map(|host| config.get_host_generation(host));
        let address_settings: [_; ADDRESS_SETTING_COUNT] = [
            ("hosts", config.hosts.join(" ").to_ascii_lowercase()),
            ("host_generations", format!("{:?}", Vec::from_iter(generations))),
        ];
        let settings = config.list_fixed_keys().into_iter().chain(peer_settings);
        let hashes = settings
            .chain(address_settings)
            .map(|(name, value)| (name, hash_bytes(value.as_bytes())));
        let id_key_hash = hash_bytes(&id_key.unwrap_or_default());
        Self([(ID_KEY_NAME, id_key_hash)].into_iter().chain(hashes).collect())
    }

    /// Returns the hashes that another machine compares with its own.
    pub fn list_hashes(&self) -> Vec<SettingHash> {
        self.0.iter().map(|(_, hash)| *hash).collect()
    }

    /// Returns the name of the first setting that has another hash in `hashes`.
    pub fn find_mismatch(&self, hashes: &[SettingHash]) -> Option<&'static str> {
        find_mismatch(&self.0, hashes)
    }

    /// Is [`Self::find_mismatch`] for the settings without which satellites cannot work together.
    pub fn find_peer_mismatch(&self, hashes: &[SettingHash]) -> Option<&'static str> {
        find_mismatch(&self.0[..self.0.len() - ADDRESS_SETTING_COUNT], hashes)
    }
}

fn find_mismatch(
    settings: &[(&'static str, SettingHash)],
    hashes: &[SettingHash],
) -> Option<&'static str> {
    let mut settings = settings.iter().enumerate();
    settings.find(|(index, (_, hash))| hashes.get(*index) != Some(hash)).map(|(_, (name, _))| *name)
}

/// Returns what an operator must do about machines that differ in the setting `name`.
pub fn get_mismatch_advice(name: &str) -> &'static str {
    match name {
        ID_KEY_NAME => {
            "every host.pem and admin.pem needs the section that the cluster was created with"
        }
        "restore_generation" => {
            "every machine needs the cluster.toml that `zimra restore` or `mark-restored` wrote last; \
             on a host whose data was not restored, first delete the directory `satellites`"
        }
        "zone_resolution" => {
            "restart every host with the same `zone_resolution` and `worker_table` in cluster.toml"
        }
        "hosts" | "host_generations" => {
            "restart every host with the cluster.toml that `zimra init`, `replace` or \
             `mark-restored` wrote last"
        }
        _ => "restart every host with the same cluster.toml, in which no fixed key has changed",
    }
}
