//! [`FaultKind`]: what each fault does to the cluster.

use std::time::Duration;

use strum::VariantArray;
use zimra_protocol::SatelliteId;

use crate::cluster::{Cluster, Condition, Throttle};
use crate::random::Random;

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum FaultKind {
    /// The process ends, and the batch that it was syncing reaches the disk.
    Kill,
    /// The process ends, and the batch that it was syncing is torn.
    PowerLoss,
    /// The process is suspended, with replies that it has computed and not sent.
    Pause,
    /// Each turn waits up to 40 ms for a core, which postpones the detection of failures.
    CpuShortage,
    /// The process restarts without its log and archive.
    EmptyDisk,
    /// The process restarts with earlier copies of its log and archive.
    OldDisk,
    /// The process restarts with a damaged log batch and damaged archive values.
    BitFlip,
    /// Syncs take up to 400 ms.
    SlowDisk,
    /// No sync completes.
    HungDisk,
    /// The disk is nearly full.
    FullDisk,
    /// Frames from and to other satellites are lost. Clients stay connected.
    Cutoff,
    /// Frames from other satellites are lost.
    InboundCutoff,
    /// Frames to other satellites are lost.
    OutboundCutoff,
    /// Frames between two satellites are lost.
    LinkCut,
    /// The satellite's links are slow.
    LinkThrottle,
    /// The wall clock moves to a limit of its tolerance.
    ClockOffset,
    /// The wall clock steps by up to two tenures, six hours or a week, and later steps back.
    ClockStep,
    /// An operator drains the satellite.
    Drain,
    /// All satellites of one of three or more hosts lose power.
    HostLoss,
    /// All satellites lose power, for a short time or for half an orbit.
    ClusterStop,
    /// A sync of the log fails and ends the process, and the next syncs of the archive fail too.
    FailingSync,
    /// The process restarts with an unreadable log segment and an unreadable archive.
    FailingRead,
    /// The process is stopped for up to 85 ms of every 100 ms.
    CpuThrottle,
}

impl FaultKind {
    /// Returns whether the fault destroys synced data.
    pub(super) fn damages_disk(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::BitFlip | Self::FailingRead)
    }

    /// Returns whether other satellites must take over while the fault lasts. A satellite that is
    /// slow, has a wrong clock or lacks one link may instead impair its cells until the fault ends.
    pub(super) fn is_masked(self) -> bool {
        !matches!(
            self,
            Self::CpuShortage
                | Self::CpuThrottle
                | Self::SlowDisk
                | Self::LinkThrottle
                | Self::LinkCut
                | Self::ClockStep
        )
    }

    /// Starts the fault on `satellite`, and returns its duration, which only a cluster stop
    /// extends. A link cut separates the satellite from `peer`.
    pub(super) fn start_fault(
        self,
        cluster: &mut Cluster,
        random: &Random,
        satellite: SatelliteId,
        peer: SatelliteId,
        duration: Duration,
    ) -> Duration {
        let condition = match self {
            Self::HostLoss => {
                let schedule = cluster.schedule.clone();
                for other in schedule.get_constellation().list_satellites() {
                    if schedule.get_host(other) == schedule.get_host(satellite) {
                        cluster.add_condition(other, Condition::Stopped, duration);
                    }
                }
                Condition::Stopped
            }
            Self::ClusterStop => {
                let half_orbit = cluster.schedule.get_orbit_period() / 2;
                let duration = random.choose_item(&[duration, half_orbit]);
                cluster.stop_all(duration);
                return duration + Duration::from_secs(1);
            }
            // Replay finds the batch in a cache, and writes it again.
            Self::Kill | Self::FailingSync => {
                cluster.finish_sync(satellite);
                Condition::Stopped
            }
            Self::PowerLoss
            | Self::EmptyDisk
            | Self::OldDisk
            | Self::BitFlip
            | Self::FailingRead => Condition::Stopped,
            Self::Pause => Condition::Paused,
            Self::CpuShortage => {
                Condition::CpuShortage { run_queue_delay: random.draw_duration(3..40) }
            }
            Self::CpuThrottle => {
                Condition::CpuThrottle(Throttle { stopped_percent: random.draw_number(40..=85) })
            }
            Self::SlowDisk => Condition::SlowDisk { sync_delay: random.draw_duration(20..400) },
            Self::HungDisk => Condition::SlowDisk { sync_delay: duration },
            Self::FullDisk => Condition::FullDisk,
            Self::Cutoff => {
                cluster.add_condition(satellite, Condition::InboundCutoff, duration);
                Condition::OutboundCutoff
            }
            Self::InboundCutoff => Condition::InboundCutoff,
            Self::OutboundCutoff => Condition::OutboundCutoff,
            Self::LinkCut => Condition::LinkCut { peer },
            Self::LinkThrottle => Condition::LinkThrottle {
                bytes_per_second: random.choose_item(&[5000, 50_000, 500_000]),
            },
            Self::ClockOffset => {
                Condition::ClockOffset { offset_us: random.choose_item(&[-50_000, 50_000]) }
            }
            Self::ClockStep => {
                let (tenure, hour) =
                    (cluster.schedule.get_tenure_length(), Duration::from_secs(3600));
                let limit_us =
                    random.choose_item(&[2 * tenure, 6 * hour, 168 * hour]).as_micros() as i64;
                Condition::ClockOffset { offset_us: random.draw_number(-limit_us..=limit_us) }
            }
            Self::Drain => Condition::Draining,
        };
        tracing::info!(time = cluster.get_time().0, satellite = satellite.0, ?condition, ?duration);
        cluster.add_condition(satellite, condition, duration);
        self.damage_disk(cluster, random, satellite);
        duration
    }

    fn damage_disk(self, cluster: &mut Cluster, random: &Random, satellite: SatelliteId) {
        if self == Self::EmptyDisk {
            cluster.forget_slots(satellite);
        }
        let satellite = cluster.get_satellite(satellite);
        match self {
            Self::EmptyDisk => {
                satellite.log.clear();
                satellite.archive.clear();
            }
            Self::OldDisk => {
                satellite.log.roll_back(random);
                satellite.archive.restore_backup();
            }
            Self::BitFlip => {
                satellite.log.corrupt_batch(random);
                satellite.archive.corrupt_values(random);
            }
            Self::FailingSync => {
                satellite.archive.store.inject_sync_failures(random.draw_number(1..4))
            }
            Self::FailingRead => {
                satellite.log.corrupt_batch(random);
                satellite.archive.inject_read_failure();
            }
            _ => {}
        }
    }
}
