//! [`Parameters`]: what is drawn once per seed.
//!
//! Each seed enables only some fault kinds and actions (swarm testing), because a run with all of
//! them rarely repeats any one often enough to reach a deep state.

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use strum::VariantArray;
use zimra_config::{ClusterConfig, PasswordHashConfig, RateLimit};
use zimra_orbit::Location;

use crate::cluster::{Hardware, NetworkQuality, START_TIME};
use crate::faults::{ArchiveOutage, FaultKind, Step, Target};
use crate::random::Random;
use crate::workload::Action;

/// Lagos, two cells next to it, Nairobi, Dhaka, Lima and Novosibirsk.
const COORDINATES: [(f64, f64); 7] = [
    (6.52, 3.38),
    (6.70, 3.38),
    (6.52, 3.62),
    (-1.3, 36.8),
    (23.8, 90.4),
    (-12.0, -77.0),
    (55.0, 82.9),
];

/// A limit that the workload exceeds.
pub(crate) const LOW_WRITE_LIMIT: RateLimit = RateLimit { per_second: 5.0, burst: 2 };

static DEV_PROFILE: LazyLock<ClusterConfig> = LazyLock::new(ClusterConfig::load_dev);
pub(crate) static FULL_PROFILE: LazyLock<ClusterConfig> = LazyLock::new(ClusterConfig::load_full);

/// How faults combine, which decides the promises about time that apply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultMode {
    /// Only planned handoffs happen, so no request may get a retry signal.
    None,
    /// Each fault waits until the previous one is repaired, so failover and the lag limit are
    /// checked throughout.
    Single,
    /// Faults overlap on an unreliable network, so time limits run only from their end.
    Overlapping,
}

#[derive(Debug)]
pub(crate) struct Parameters {
    pub(crate) config: Arc<ClusterConfig>,
    pub(crate) hardware: Hardware,
    pub(crate) network: NetworkQuality,
    pub(crate) fault_mode: FaultMode,
    pub(crate) fault_kinds: Vec<FaultKind>,
    pub(crate) fault_steps: Vec<Step>,
    pub(crate) fault_durations_ms: Vec<Range<u64>>,
    /// Each target appears in proportion to its frequency.
    pub(crate) fault_targets: Vec<Target>,
    /// How long faults are injected, not counting whole-cluster stops.
    pub(crate) fault_phase_duration: Duration,
    /// Whether the random faults follow those of `damage_retired_voters`.
    pub(crate) damages_retired_voters: bool,
    /// The outages that precede the random faults. They need an `archive_tail_age_s` of at most 4.
    pub(crate) archive_outages: Vec<ArchiveOutage>,
    /// The fault that precedes those. It needs `has_files`.
    pub(crate) file_fault: Option<crate::faults::FileFault>,
    /// The number of satellites that are destroyed in turn. The random faults last until then.
    pub(crate) destroyed_count: usize,
    pub(crate) locations: Vec<Location>,
    pub(crate) user_count: usize,
    /// Adds groups of the largest size, whose members live in this many cells. That takes seconds.
    pub(crate) large_group_cell_count: Option<usize>,
    /// Each action appears in proportion to its frequency.
    pub(crate) actions: Vec<Action>,
    /// Whether each user also uploads, attaches and reads files.
    pub(crate) has_files: bool,
    /// Adds quotes, edits, reactions, shared positions and backlog limits.
    pub(crate) has_rich_actions: bool,
    /// Whether devices subscribe to pushes.
    pub(crate) has_push: bool,
    pub(crate) max_action_interval_ms: u64,
    /// Long texts make checkpoints span several frames, and fill archive batches.
    pub(crate) long_text_probability: f64,
    pub(crate) unordered_key_probability: f64,
    pub(crate) duplicate_request_probability: f64,
    /// Replicas' states are compared at every commit index that is a multiple of this.
    pub(crate) state_comparison_interval: u64,
    /// Far more than the run needs, unless a worker spins or frames multiply.
    pub(crate) max_event_count: u64,
}

impl Parameters {
    pub(crate) fn new(random: &Random) -> Self {
        let fault_mode = match random.draw_number(0..20) {
            0 => FaultMode::None,
            1..6 => FaultMode::Single,
            _ => FaultMode::Overlapping,
        };
        let is_overlapping = fault_mode == FaultMode::Overlapping;
        let mut fault_kinds = FaultKind::VARIANTS.to_vec();
        fault_kinds.retain(|kind| is_overlapping || *kind != FaultKind::ClusterStop);
        // It accompanies `CpuShortage`. A draw of its own would change every directed test's seed.
        fault_kinds.retain(|kind| *kind != FaultKind::CpuThrottle);
        let handoff_targets = [Target::Owner, Target::Owner, Target::Successor, Target::Learner];
        let optional_actions = random.choose_subset(Action::VARIANTS, 0.6);
        Self {
            config: draw_config(random).into(),
            hardware: Hardware {
                max_turn_delay_us: random.choose_item(&[50, 300, 3000]),
                turn_step_duration: Duration::ZERO,
                max_sync_delay_us: random.choose_item(&[200, 2000, 20_000]),
                max_clock_drift_ppm: random.choose_item(&[0, 100, 20_000]),
                pause_stops_clock: false,
            },
            network: if is_overlapping { draw_network(random) } else { NetworkQuality::default() },
            fault_mode,
            fault_kinds: draw_fault_kinds(random, &fault_kinds),
            fault_steps: Step::VARIANTS.to_vec(),
            // Shorter than the election timeout, close to it, and one or several tenures.
            fault_durations_ms: vec![
                1..300,
                300..1500,
                random.choose_item(&[1500..6000, 1500..6000, 1500..25_000]),
            ],
            fault_targets: [Target::VARIANTS, &handoff_targets].concat(),
            fault_phase_duration: random.draw_duration(8000..20_000),
            damages_retired_voters: false,
            archive_outages: Vec::new(),
            file_fault: None,
            destroyed_count: 0,
            locations: random.choose_subset(&list_locations(), 0.3),
            user_count: random.draw_number(2..=5),
            large_group_cell_count: None,
            actions: [Action::BASE_MIX, &optional_actions].concat(),
            has_files: false,
            has_rich_actions: false,
            has_push: false,
            max_action_interval_ms: random.choose_item(&[300, 600, 3000]),
            long_text_probability: random.choose_item(&[0.0, 0.05, 0.3]),
            unordered_key_probability: random.choose_item(&[0.0, 0.2, 1.0]),
            duplicate_request_probability: random.choose_item(&[0.0, 0.1, 0.4]),
            state_comparison_interval: 8,
            max_event_count: 3_000_000,
        }
    }
}

pub(crate) fn list_locations() -> [Location; COORDINATES.len()] {
    COORDINATES.map(|(latitude, longitude)| {
        Location::new(latitude, longitude).expect("COORDINATES are in range")
    })
}

fn draw_fault_kinds(random: &Random, candidates: &[FaultKind]) -> Vec<FaultKind> {
    let mut kinds = random.choose_subset(candidates, random.choose_item(&[0.1, 0.3, 1.0]));
    kinds.extend(kinds.contains(&FaultKind::CpuShortage).then_some(FaultKind::CpuThrottle));
    kinds
}

fn draw_config(random: &Random) -> ClusterConfig {
    let (profile, profile_tenure_s) =
        if random.draw_bool(0.3) { (&FULL_PROFILE, 80.0) } else { (&DEV_PROFILE, 10.0) };
    let host_count = random.choose_item(&[1, 1, 3, 5]);
    let mut config = ClusterConfig {
        hosts: (0..host_count).map(|index| format!("host{index}")).collect(),
        epoch_unix_ms: START_TIME.0 / 1000,
        start_offset_s: random.draw_number(0.0..86_400.0),
        time_scale: profile_tenure_s / random.draw_number(2.5..6.0),
        phase_offsets: random.draw_bool(0.5),
        worker_count: random.draw_number(1..=3),
        directory_shard_count: random.draw_number(1..=2),
        archive_shard_count: random.draw_number(1..=2),
        archive_tail_age_s: random.choose_item(&[0, 1, 3, 60]),
        post_cache_mib: 1,
        password_hash: PasswordHashConfig { memory_kib: 8, iteration_count: 1 },
        ..ClusterConfig::clone(profile)
    };
    // The loser of a race for a handle must not lock the winner out.
    config.limits.account_failed_logins.burst = 10_000;
    config.push.origins = vec![crate::workload::PUSH_ORIGIN.into()];
    config.push.contact = "mailto:operator@example.org".into();
    if random.draw_bool(0.1) {
        config.limits.account_writes = LOW_WRITE_LIMIT;
    }
    config
}

fn draw_network(random: &Random) -> NetworkQuality {
    NetworkQuality {
        max_jitter_us: random.choose_item(&[0, 1000, 20_000]),
        loss_probability: random.choose_item(&[0.0, 0.0, 0.01, 0.1]),
        duplication_probability: random.choose_item(&[0.0, 0.0, 0.05]),
        long_delay_probability: random.choose_item(&[0.0, 0.0, 0.002, 0.03]),
    }
}
