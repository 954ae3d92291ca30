//! The tables of `cluster.toml`.

use serde::{Deserialize, Serialize};

/// The `[emulation]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulationConfig {
    /// Whether delays are emulated and faults can be injected.
    pub enabled: bool,
    /// The delay that each hop adds to propagation. Retry timers use it even without emulation.
    pub hop_delay_ms: f64,
    /// The one-way delay that a ground link adds to propagation.
    pub ground_delay_ms: f64,
    /// The largest random delay added to a frame on a ground link.
    pub ground_jitter_ms: f64,
    /// The share of ground link packets that are lost and retransmitted.
    pub ground_loss_percent: f64,
    /// The bandwidth of an inter-satellite link.
    pub link_bandwidth_mbit_per_s: f64,
    /// Each satellite's wall clock is off by a random amount up to this, in either direction.
    pub maximum_clock_offset_ms: f64,
    /// How long routes keep using a dead satellite or a cut link.
    pub route_detection_delay_ms: f64,
}

/// The parameters of a token bucket.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RateLimit {
    /// The sustained rate.
    pub per_second: f64,
    /// The capacity of the bucket.
    pub burst: u32,
}

/// The `[limits]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LimitsConfig {
    /// Writes by one account.
    pub account_writes: RateLimit,
    /// Sign-ups through one terminal.
    pub terminal_sign_ups: RateLimit,
    /// Failed logins to one account.
    pub account_failed_logins: RateLimit,
    /// Conversations created by one account.
    pub account_new_conversations: RateLimit,
}

/// The `[media]` table: limits of users' files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MediaConfig {
    /// What one account may upload in a day.
    pub account_mib_per_day: u32,
    /// The least time for which a file of a message is kept.
    pub message_retention_s: u32,
}

/// The `[password_hash]` table: Argon2id parameters.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PasswordHashConfig {
    /// The memory that one hash fills.
    pub memory_kib: u32,
    /// The number of passes over that memory.
    pub iteration_count: u32,
}
