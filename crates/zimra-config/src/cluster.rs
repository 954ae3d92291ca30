//! [`ClusterConfig`]: the top-level keys of `cluster.toml`, and the values derived from them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_orbit::{Constellation, HostStrides, ParameterError, Schedule, ScheduleParameters};
use zimra_protocol::{SatelliteId, Slot, SlotTable, Timestamp, WorkerLayout, ZoneWorkers};

use crate::{
    ConfigError, EmulationConfig, LimitsConfig, MediaConfig, PasswordHashConfig, PushConfig,
};

/// The settings that all satellites and clients of a cluster share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The version of this file's format.
    pub format_version: u32,
    /// A random name given to the cluster when it is created. It is empty in a profile.
    #[serde(default)]
    pub cluster_id: String,
    /// The release that created the cluster, whose formats it uses without `zimra upgrade finalize`.
    /// It is absent in a profile, and in a cluster of a release before 7, which refuses the key.
    #[serde(default)]
    pub initial_release: Option<u32>,
    /// Rises with each restore from a backup, which invalidates all earlier cursors and ids.
    #[serde(default)]
    pub restore_generation: u64,
    /// The wall time at which orbit time is `start_offset_s`: by default the time of creation.
    #[serde(default)]
    pub epoch_unix_ms: u64,
    /// The DNS names or IP addresses of the machines that run satellites.
    pub hosts: Vec<String>,
    /// For each entry of `hosts`, a number that rises when its machine is replaced. It enters the slot
    /// table, by which satellites refuse a machine with a lower one. A missing entry is 0.
    #[serde(default)]
    pub host_generations: Vec<u64>,
    /// The assignment of satellites to `hosts`, selected when the cluster is created. Without it,
    /// they are assigned in rotation.
    #[serde(default)]
    pub host_strides: Option<HostStrides>,
    /// Satellite `n` listens on port `base_port + n` of its host.
    pub base_port: u16,
    /// The largest number of worker threads that a satellite runs.
    pub worker_count: u8,
    /// The interval at which a busy worker polls its sockets, and so the window of its batches.
    pub poll_interval_ms: u8,
    /// The interval at which a thread reads the requests of its terminals, while they send any.
    pub request_interval_ms: u8,
    /// The interval at which a busy worker starts to commit the writes of its cells.
    pub commit_interval_ms: u8,
    /// The orbit time at the epoch.
    pub start_offset_s: f64,
    /// Speeds up the orbits, never timeouts or link delays.
    pub time_scale: f64,
    /// Whether the cells of a region are spread over the satellites in view: their handoffs over
    /// time, and the most populous regions over northbound and southbound satellites.
    pub phase_offsets: bool,
    /// Whether the most populous regions are spread over all satellites of their heading in view. That
    /// halves the busiest satellite's usual load, but adds owners, whose fixed cost a few hosts do not
    /// recover. So a new cluster has it with city gateways on eight or more hosts, and a cluster without
    /// the key does not; see journal/displaced-owners.md.
    #[serde(default)]
    pub displacements: Option<bool>,
    /// Cells with one ancestor at this H3 resolution have the same owners, so that one terminal
    /// serves them all without forwarding. The default, 5, groups no cells, so that workers have
    /// equal loads. Use 3 with city gateways; see journal/city-gateways.md.
    pub zone_resolution: u8,
    /// Whether, with a `zone_resolution` of 3, a table assigns the populous zones to workers, and divides
    /// the largest among all workers. A cluster without the key has it unless a release before 7 created
    /// it, because all satellites must change together; see journal/divided-zones.md.
    #[serde(default)]
    pub worker_table: Option<bool>,
    /// Cells with one ancestor at this H3 resolution have the same owners, whatever their workers. The
    /// default, 5, spreads a city's handoffs over time. 3 keeps a send within a city on one
    /// satellite, but hands the city off at once, so use it only where cities are lightly loaded;
    /// see journal/one-batching-delay.md.
    pub owner_resolution: u8,
    /// A cell is handed to every satellite of a plane (1), or to every second or third. A stride of
    /// `n` moves `n` times fewer bytes, but makes every commit's round trip `n` times as long and
    /// needs a lower minimum elevation. Raise it only if link bandwidth is the limit; see
    /// journal/handoff-stride.md.
    pub handoff_stride: u8,
    /// The handles that no new account can take. An account that has one keeps it.
    pub reserved_handles: Vec<String>,
    /// The number of directory shards.
    pub directory_shard_count: u16,
    /// The number of archive shards.
    pub archive_shard_count: u16,
    /// The capacity of a satellite's cache of post bodies.
    pub post_cache_mib: u32,
    /// The age at which a record leaves its cell for the archive.
    pub archive_tail_age_s: u32,
    /// The time within which the text of a deleted post or message leaves every satellite's files.
    pub deleted_text_retention_s: u32,
    /// The orbits.
    pub constellation: Constellation,
    /// Link emulation and fault injection. See [`ClusterConfig::get_emulation`].
    pub emulation: EmulationConfig,
    /// Rate limits.
    pub limits: LimitsConfig,
    /// The quota and expiry of files.
    pub media: MediaConfig,
    /// The push services that sessions may use.
    pub push: PushConfig,
    /// The cost of hashing a password.
    pub password_hash: PasswordHashConfig,
}

impl ClusterConfig {
    /// Builds the schedule. It cannot fail for a configuration that passed [`Self::validate`].
    pub fn build_schedule(&self) -> Result<Schedule, ConfigError> {
        self.emulation.validate()?;
        Ok(Schedule::new(ScheduleParameters {
            constellation: self.constellation,
            epoch: Timestamp(self.epoch_unix_ms.saturating_mul(1000)),
            start_offset_s: self.start_offset_s,
            time_scale: self.time_scale,
            phase_offsets: self.phase_offsets,
            displacements: self.has_displacements(),
            zone_resolution: self.zone_resolution,
            owner_resolution: self.owner_resolution,
            handoff_stride: self.handoff_stride,
            host_count: self.hosts.len(),
            host_strides: self.host_strides,
            archive_shard_count: self.archive_shard_count,
            hop_delay: Duration::from_secs_f64(self.emulation.hop_delay_ms / 1e3),
        })?)
    }

    /// Returns the effective value of `displacements`.
    pub fn has_displacements(&self) -> bool {
        self.displacements.unwrap_or(false)
    }

    /// Returns the settings that divide cells among workers.
    pub fn get_worker_layout(&self) -> WorkerLayout {
        let Self { worker_count, zone_resolution, .. } = *self;
        let has_worker_table = zone_resolution == ZoneWorkers::RESOLUTION
            && self.worker_table.unwrap_or(self.initial_release.is_some());
        WorkerLayout { worker_count, zone_resolution, has_worker_table }
    }

    /// Returns the emulation settings, or `None` in a real deployment.
    pub fn get_emulation(&self) -> Option<&EmulationConfig> {
        self.emulation.enabled.then_some(&self.emulation)
    }

    /// Returns the index of the host `name`.
    pub fn find_host(&self, name: &str) -> Result<usize, ConfigError> {
        let index = self.hosts.iter().position(|host| host.eq_ignore_ascii_case(name.trim()));
        index.ok_or_else(|| {
            let hosts = self.hosts.join(", ");
            ParameterError(format!("unknown host {name:?}: expected one of {hosts}")).into()
        })
    }

    /// Returns the generation of the host with index `host`.
    pub fn get_host_generation(&self, host: usize) -> u64 {
        self.host_generations.get(host).copied().unwrap_or(0)
    }

    /// Returns the slot table that this file implies.
    pub fn build_slot_table(&self, schedule: &Schedule) -> SlotTable {
        let entries = self.constellation.list_satellites().map(|satellite| {
            let host_generation = self.get_host_generation(schedule.get_host(satellite));
            (satellite, Slot { host_generation, ..Slot::default() })
        });
        (entries.collect(), self.initial_release.unwrap_or(0)).into()
    }

    /// Returns the host and port of `satellite`, a pair that implements `ToSocketAddrs`.
    /// `schedule` must have been built from this configuration.
    pub fn get_address(&self, schedule: &Schedule, satellite: SatelliteId) -> (&str, u16) {
        (&self.hosts[schedule.get_host(satellite)], self.base_port.saturating_add(satellite.0))
    }
}
