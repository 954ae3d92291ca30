//! [`Plan`]: what a load scenario draws once per seed.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use zimra_config::ClusterConfig;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::{CellId, Timestamp};

use super::terminal::GroundQuality;
use super::{LoadOptions, LoadScenario};
use crate::cluster::{Hardware, MachineSize, NetworkQuality, START_TIME};
use crate::parameters::{FULL_PROFILE, Parameters};
use crate::random::Random;

const DEFAULT_COST_SCALE: u32 = 20;
/// The sessions and cells of a real satellite with one worker, at about half of its capacity.
const REAL_SESSION_COUNT: usize = 20_000;
const REAL_CELL_COUNT: usize = 240;
/// The real operations a second that version 0.5.0 serves on the smaller host of `HostOverload`.
const REAL_HOST_CAPACITY: f64 = 82_000.0;
/// The size of the first city over that of each other one, unless a whole host is to be busy.
const FAR_CITY_DIVISOR: usize = 24;
/// Lagos is the busy city. The others are Nairobi, Dhaka, Lima, Novosibirsk, Cairo, Mexico City,
/// Jakarta and Paris.
const CITIES: [(f64, f64); 9] = [
    (6.9, 4.5),
    (-1.3, 36.8),
    (23.8, 90.4),
    (-12.0, -77.0),
    (55.0, 82.9),
    (30.0, 31.2),
    (19.4, -99.1),
    (-6.2, 106.8),
    (48.9, 2.4),
];

/// The time for the import, and for the sessions' start unless that is the incident.
pub(super) const PRELOAD_DURATION: Duration = Duration::from_secs(17);
/// When the first measured second starts. The times below count seconds from it.
pub(super) const LOAD_START: Timestamp =
    Timestamp(START_TIME.0 + PRELOAD_DURATION.as_micros() as u64);
const INCIDENT_START_S: usize = 6;
/// The time after an overload or a pause from which latency must be normal.
pub(super) const RECOVERY_DURATION_S: usize = 5;
/// The same after a power loss or a burst of sessions, whose overload ends at an unknown time.
const FAILOVER_DURATION_S: usize = 10;
/// Sessions that start within less time are a burst, which may cause errors.
const MIN_GRADUAL_START_DURATION_S: usize = 20;
/// The time for which normal latency is then checked.
const CHECKED_DURATION_S: usize = 6;

pub(super) struct Plan {
    pub(super) scenario: LoadScenario,
    pub(super) machine_size: MachineSize,
    /// The cells of each city. Those of the first have the same owners.
    pub(super) cities: Vec<Vec<CellId>>,
    /// By city.
    pub(super) session_counts: Vec<usize>,
    /// The first cities, whose load varies and is measured.
    pub(super) measured_city_count: usize,
    pub(super) utilization: f64,
    pub(super) is_heavy: bool,
    pub(super) far_follow_share: f64,
    pub(super) ground: GroundQuality,
    /// The seconds of the overload, the pause or the sessions' start, or the second of a power loss.
    pub(super) incident_s: Range<usize>,
    /// How long a satellite has no power.
    pub(super) outage_duration: Duration,
    config: ClusterConfig,
    /// The time of the first city's next handoff, after [`LOAD_START`].
    handoff_delay: Duration,
}

impl Plan {
    pub(super) fn new(scenario: LoadScenario, random: &Random, options: LoadOptions) -> Self {
        let cost_scale = options.cost_scale.unwrap_or(DEFAULT_COST_SCALE);
        let is_host_shared =
            matches!(scenario, LoadScenario::HostOverload | LoadScenario::CpuShortage);
        let host_count = if is_host_shared { 1 } else { random.choose_item(&[1, 5]) };
        let config = ClusterConfig {
            hosts: (0..host_count).map(|index| format!("host{index}")).collect(),
            epoch_unix_ms: START_TIME.0 / 1000,
            start_offset_s: random.draw_number(1000.0..86_400.0),
            phase_offsets: false,
            worker_count: random.choose_item(&[1, 1, 1, 2]),
            directory_shard_count: 1,
            post_cache_mib: 1024 / cost_scale,
            ..FULL_PROFILE.clone()
        };
        let schedule = config.build_schedule().expect("the configuration is valid");
        let divide_among_cities = |real_count: usize| {
            let count = real_count / cost_scale as usize;
            let divide = |index| match index {
                _ if is_host_shared => count.div_ceil(CITIES.len()),
                0 => count,
                _ => count.div_ceil(FAR_CITY_DIVISOR),
            };
            Vec::from_iter((0..CITIES.len()).map(divide))
        };
        let cities = CITIES.into_iter().zip(divide_among_cities(REAL_CELL_COUNT));
        let cities = cities.map(|(centre, count)| select_cells(&schedule, centre, count, random));
        let (core_count, packets_per_s) = match is_host_shared {
            _ if scenario == LoadScenario::CpuShortage => (4, 1_000_000),
            true => random.choose_item(&[(2, 1_000_000), (16, 60_000)]),
            false => (32, 1_000_000),
        };
        let incident_s = match scenario {
            LoadScenario::ColdStart => 0..random.draw_number(5..=30),
            LoadScenario::SatelliteOverload | LoadScenario::HostOverload => {
                INCIDENT_START_S..INCIDENT_START_S + random.draw_number(6..=10)
            }
            LoadScenario::CpuThrottle | LoadScenario::CpuShortage => {
                INCIDENT_START_S..INCIDENT_START_S + 12
            }
            LoadScenario::Pause => INCIDENT_START_S..INCIDENT_START_S + 3,
            _ => INCIDENT_START_S..INCIDENT_START_S,
        };
        let handoff_delay = match scenario {
            LoadScenario::SuccessorPowerLoss => {
                Duration::from_secs(INCIDENT_START_S as u64) + random.draw_duration(100..3000)
            }
            _ if random.draw_bool(0.25) => {
                random.draw_duration(1000..1000 * incident_s.end as u64 + 1000)
            }
            _ => random.draw_duration(45_000..60_000),
        };
        let utilization_percent =
            random.draw_number(if options.is_heavy { 40..=70 } else { 30..=60 });
        Self {
            scenario,
            machine_size: MachineSize { core_count, packets_per_s, cost_scale },
            cities: cities.collect(),
            session_counts: divide_among_cities(REAL_SESSION_COUNT),
            measured_city_count: if is_host_shared { CITIES.len() } else { 1 },
            utilization: f64::from(options.utilization.unwrap_or(utilization_percent)) / 100.0,
            is_heavy: options.is_heavy,
            far_follow_share: random.choose_item(&[0.1, 0.5, 0.9]),
            ground: GroundQuality {
                delay: Duration::from_millis(random.choose_item(&[3, 3, 20])),
                loss_probability: random.choose_item(&[0.0, 0.0, 0.001]),
                has_resets: random.draw_bool(0.7),
            },
            incident_s,
            outage_duration: Duration::from_secs(random.choose_item(&[2, 20])),
            config,
            handoff_delay,
        }
    }

    /// Returns the least capacity that the scenario assumes, so that a build that serves less gets no lighter load.
    pub(super) fn get_min_capacity(&self) -> f64 {
        match self.scenario {
            LoadScenario::HostOverload => {
                REAL_HOST_CAPACITY / f64::from(self.machine_size.cost_scale)
            }
            _ => 0.0,
        }
    }

    pub(super) fn is_session_burst(&self) -> bool {
        self.scenario == LoadScenario::ColdStart
            && self.incident_s.len() < MIN_GRADUAL_START_DURATION_S
    }

    /// Returns the seconds in which latency must be normal again. The load ends with them.
    pub(super) fn get_recovered_s(&self) -> Range<usize> {
        let start = self.incident_s.end
            + match self.scenario {
                LoadScenario::Steady => 0,
                LoadScenario::OwnerPowerLoss | LoadScenario::SuccessorPowerLoss => {
                    FAILOVER_DURATION_S
                }
                _ if self.is_session_burst() => FAILOVER_DURATION_S,
                _ => RECOVERY_DURATION_S,
            };
        start..start + CHECKED_DURATION_S
    }

    /// The run that measures the capacity has no handoff of the first city.
    pub(super) fn build_parameters(&self, random: &Random, has_incident: bool) -> Parameters {
        let schedule = self.config.build_schedule().expect("the configuration is valid");
        let delay = if has_incident { self.handoff_delay } else { Duration::from_secs(60) };
        let handoff_time = schedule.get_tenure(self.cities[0][0], START_TIME).end;
        let shift_s = (handoff_time.0 as f64 - (LOAD_START + delay).0 as f64) / 1e6;
        let start_offset_s = self.config.start_offset_s + shift_s;
        Parameters {
            config: ClusterConfig { start_offset_s, ..self.config.clone() }.into(),
            hardware: Hardware {
                max_turn_delay_us: 20,
                turn_step_duration: self.machine_size.get_turn_step_duration(),
                max_sync_delay_us: 600,
                max_clock_drift_ppm: 100,
                pause_stops_clock: false,
            },
            network: NetworkQuality::default(),
            state_comparison_interval: 1024,
            max_event_count: 2_000_000_000 / u64::from(self.machine_size.cost_scale),
            ..Parameters::new(random)
        }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let MachineSize { core_count, packets_per_s, .. } = self.machine_size;
        let Self { scenario, incident_s, ground, outage_duration, handoff_delay, config, .. } =
            self;
        let (host_count, worker_count) = (config.hosts.len(), config.worker_count);
        write!(
            formatter,
            "{scenario} in seconds {incident_s:?}: hosts {host_count} x {core_count} cores x \
             {packets_per_s} packets a second, workers {worker_count}, far follows {:.0}%, \
             {ground:?}, outage {outage_duration:?}, handoff at {handoff_delay:.1?}, utilization {:.0}%",
            100.0 * self.far_follow_share,
            100.0 * self.utilization,
        )
    }
}

/// Returns `count` cells near `centre` that have the same three owners from [`START_TIME`].
fn select_cells(
    schedule: &Schedule,
    (latitude, longitude): (f64, f64),
    count: usize,
    random: &Random,
) -> Vec<CellId> {
    let to_cell = |offsets: [f64; 2]| {
        let location = Location::new(latitude + offsets[0], longitude + offsets[1]);
        location.expect("CITIES are far from the poles").to_cell()
    };
    let list_owners = |cell| schedule.list_tenures(cell, START_TIME).take(3).map(|it| it.owner);
    let (mut cells, mut radius_degrees) = (BTreeSet::new(), 0.0);
    while cells.len() < count {
        let cell = to_cell([(); 2].map(|()| random.draw_number(-1.0..1.0) * radius_degrees));
        if list_owners(cell).eq(list_owners(to_cell([0.0; 2]))) {
            cells.insert(cell);
        }
        radius_degrees += 0.002;
    }
    cells.into_iter().collect()
}
