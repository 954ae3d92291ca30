//! Range and consistency checks. Every message names the key and its permitted values.

use std::collections::BTreeSet;
use std::net::IpAddr;

use zimra_orbit::ParameterError;
use zimra_protocol::SlotTable;

use crate::{ClusterConfig, ConfigError, EmulationConfig, LimitsConfig};

impl ClusterConfig {
    /// Checks every key. Loading does this; call it again after changing a field.
    pub fn validate(&self) -> Result<(), ConfigError> {
        validate_hosts(&self.hosts)?;
        self.build_schedule()?;
        self.limits.validate()?;
        self.push.validate()?;
        let highest_base_port = 65_536 - self.constellation.get_satellite_count() as u32;
        for (key, value, range) in [
            ("base_port", self.base_port.into(), 1..=highest_base_port),
            ("worker_count", self.worker_count.into(), 1..=64),
            ("poll_interval_ms", self.poll_interval_ms.into(), 0..=10),
            ("request_interval_ms", self.request_interval_ms.into(), 0..=50),
            ("commit_interval_ms", self.commit_interval_ms.into(), 0..=50),
            ("directory_shard_count", self.directory_shard_count.into(), 1..=4096),
            ("archive_shard_count", self.archive_shard_count.into(), 1..=16_384),
            ("post_cache_mib", self.post_cache_mib, 1..=1 << 20),
            ("deleted_text_retention_s", self.deleted_text_retention_s, 2..=86_400),
            ("media.account_mib_per_day", self.media.account_mib_per_day, 1..=1 << 14),
            ("media.message_retention_s", self.media.message_retention_s, 10..=u32::MAX),
            ("password_hash.memory_kib", self.password_hash.memory_kib, 8..=1 << 20),
            ("password_hash.iteration_count", self.password_hash.iteration_count, 1..=100),
        ] {
            ParameterError::check_range(key, value, range)?;
        }
        Ok(())
    }

    /// Checks that no key needs a later release than the one that `slots` shows to be finalized.
    pub fn check_finalized(&self, slots: &SlotTable) -> Result<(), ConfigError> {
        let release = slots.get_release().max(self.initial_release.unwrap_or(0));
        if self.get_worker_layout().has_worker_table && release < 7 {
            let message = "`worker_table` must not be true before `zimra upgrade finalize`";
            return Err(ParameterError(message.to_owned()).into());
        }
        Ok(())
    }
}

impl EmulationConfig {
    pub(crate) fn validate(&self) -> Result<(), ParameterError> {
        for (key, value, range) in [
            ("hop_delay_ms", self.hop_delay_ms, 0.0..=1000.0),
            ("ground_delay_ms", self.ground_delay_ms, 0.0..=10_000.0),
            ("ground_jitter_ms", self.ground_jitter_ms, 0.0..=10_000.0),
            ("ground_loss_percent", self.ground_loss_percent, 0.0..=100.0),
            ("link_bandwidth_mbit_per_s", self.link_bandwidth_mbit_per_s, 0.1..=1e7),
            ("maximum_clock_offset_ms", self.maximum_clock_offset_ms, 0.0..=60_000.0),
            ("route_detection_delay_ms", self.route_detection_delay_ms, 0.0..=60_000.0),
        ] {
            ParameterError::check_range(&format!("emulation.{key}"), value, range)?;
        }
        Ok(())
    }
}

impl LimitsConfig {
    fn validate(&self) -> Result<(), ParameterError> {
        for (key, limit) in [
            ("account_writes", self.account_writes),
            ("terminal_sign_ups", self.terminal_sign_ups),
            ("account_failed_logins", self.account_failed_logins),
            ("account_new_conversations", self.account_new_conversations),
        ] {
            let rate_key = format!("limits.{key}.per_second");
            ParameterError::check_range(&rate_key, limit.per_second, 0.0001..=1e9)?;
            ParameterError::check_range(&format!("limits.{key}.burst"), limit.burst, 1..=u32::MAX)?;
        }
        Ok(())
    }
}

fn validate_hosts(hosts: &[String]) -> Result<(), ParameterError> {
    let mut seen = BTreeSet::new();
    for host in hosts {
        let is_dns_name = host.starts_with(|first: char| first.is_ascii_alphanumeric())
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte));
        if !is_dns_name && host.parse::<IpAddr>().is_err() {
            return Err(ParameterError(format!(
                "`hosts` entry {host:?} must be a DNS name or an IP address, without a port"
            )));
        }
        if !seen.insert(host.to_ascii_lowercase()) {
            return Err(ParameterError(format!("`hosts` lists {host:?} twice: remove one entry")));
        }
    }
    Ok(())
}
