//! Fault injection into an emulated cluster.
//!
//! A satellite emulates network, disk and clock faults itself, so they can come from any machine.
//! Signals and disk damage go through the launcher's control socket, to which another satellite
//! of the same host relays them from other machines.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use zimra_protocol::admin::{AdminRequest, Fault};
use zimra_protocol::{CellId, ErrorCode, SatelliteId};

use crate::AdminClient;
use crate::launcher::{self, CpuLimit, DiskDamage, ProcessCommand};

const INJECTION_TIMEOUT: Duration = Duration::from_secs(5);
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long routes avoid a destroyed satellite whose slot gets no new one.
const MAX_VACANCY_DURATION: Duration = Duration::from_secs(365 * 86_400);

/// A fault. Each has a duration, which for a fault that ends the process is the time until restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::Subcommand)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// Kill the process
    #[command(alias = "reset")]
    Kill,
    /// Stop the process, then resume it
    Pause,
    /// End the process and lose its unsynced writes
    PowerLoss,
    /// Kill the process and restart it on an empty disk
    EmptyDisk,
    /// Kill the process and erase its disk; it stays down until `zimra retire` and `zimra admit`
    Destroy,
    /// Copy the disk, wait, then kill the process and restart it on the copy
    OldDisk {
        /// The time between the copy and the kill
        #[arg(long, default_value_t = 2000)]
        age_ms: u64,
    },
    /// Kill the process and restart it with random bits of its disk inverted
    BitFlip {
        /// The number of bits
        #[arg(long, default_value_t = 1)]
        bit_count: u16,
    },
    /// Delay every sync
    SlowDisk {
        /// The delay
        #[arg(long, default_value_t = 200)]
        sync_delay_ms: u64,
    },
    /// Report the disk as full
    FullDisk,
    /// Fail syncs with an I/O error; a failed sync of the log ends the process
    FailingSync {
        /// The files whose syncs fail
        #[arg(long, value_enum, default_value_t, ignore_case = true)]
        #[serde(default)]
        store: FaultStore,
    },
    /// Fail reads with an I/O error; the process is killed first if they are reads of the log
    FailingRead {
        /// The files whose reads fail
        #[arg(long, value_enum, default_value_t, ignore_case = true)]
        #[serde(default)]
        store: FaultStore,
    },
    /// Drop frames exchanged with other satellites; clients stay connected
    Cutoff {
        /// The frames to drop
        #[arg(long, value_enum, default_value_t, ignore_case = true)]
        #[serde(default)]
        direction: CutoffDirection,
    },
    /// Cut the link to one neighbour; routes detour after the detection delay
    LinkCut {
        /// The neighbour's id [default: the satellite that follows in the same plane]
        #[arg(long)]
        #[serde(skip_serializing_if = "Option::is_none")]
        neighbour: Option<u16>,
    },
    /// Limit the traffic with other satellites
    LinkThrottle {
        /// The limit in each direction
        #[arg(long, default_value_t = 125_000)]
        bytes_per_second: u64,
    },
    /// Step the wall clock to an offset, and step it back afterwards
    #[command(alias = "clock-step")]
    ClockOffset {
        /// The offset from true time
        #[arg(long, default_value_t = 50, allow_negative_numbers = true)]
        offset_ms: i64,
    },
    /// Stop the process for a part of every 100 ms, as a hypervisor's steal time does
    CpuThrottle {
        /// The part in which the process is stopped
        #[arg(long, default_value_t = 85)]
        stopped_percent: u8,
        /// Throttle every satellite of the target's host
        #[arg(long)]
        #[serde(default)]
        whole_host: bool,
    },
    /// Confine all satellites of every host to a part of its cores
    CpuShortage {
        /// The part of the cores that remains; at least one core does
        #[arg(long, default_value_t = 25)]
        core_percent: u8,
    },
}

impl FaultKind {
    /// Fails if a parameter is out of its range.
    pub fn validate(self) -> Result<()> {
        let (name, percent) = match self {
            Self::CpuThrottle { stopped_percent, .. } => ("stopped_percent", stopped_percent),
            Self::CpuShortage { core_percent } => ("core_percent", core_percent),
            _ => return Ok(()),
        };
        ensure!((1..100).contains(&percent), "`{name}` must be from 1 to 99, but is {percent}");
        Ok(())
    }
}

/// The part of a satellite's disk on which syncs or reads fail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FaultStore {
    /// The write-ahead log
    #[default]
    Log,
    /// The archive store
    Archive,
}

/// The frames that a cutoff drops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum CutoffDirection {
    /// All frames
    #[default]
    Both,
    /// Frames to the satellite
    Inbound,
    /// Frames from the satellite
    Outbound,
}

/// The satellite at which a fault is aimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultTarget {
    /// This satellite.
    Satellite(SatelliteId),
    /// The holder of the cell's lease, as the replicas report it.
    Owner(CellId),
    /// The scheduled owner of the cell's next tenure.
    Successor(CellId),
}

impl AdminClient {
    /// Returns the satellite that `target` denotes now.
    pub async fn resolve_target(&self, target: FaultTarget) -> Result<SatelliteId> {
        match target {
            FaultTarget::Satellite(satellite) => Ok(satellite),
            FaultTarget::Owner(cell) => {
                let owner = self.get_cell_status(cell).await.owner;
                Ok(owner
                    .with_context(|| format!("no satellite holds the lease of cell {cell}"))?
                    .id)
            }
            FaultTarget::Successor(cell) => {
                let schedule = &self.cluster.schedule;
                let handoff = schedule.get_tenure(cell, SystemTime::now().into()).end;
                Ok(schedule.get_tenure(cell, handoff).owner)
            }
        }
    }

    /// Lets emulated routes pass through the slot `satellite` again.
    pub(crate) async fn restore_routes(&self, satellite: SatelliteId) -> Result<()> {
        let injection = Injection { client: self, satellite, duration: Duration::ZERO };
        injection.announce_outage(Fault::RouterDown(satellite)).await
    }

    /// Starts the fault `kind` on every satellite of `host` at once. A kind that ends processes must
    /// be injected on that machine, because no satellite remains to relay it.
    pub async fn inject_host_fault(
        &self,
        host: &str,
        kind: FaultKind,
        duration: Duration,
    ) -> Result<()> {
        let satellites = self.cluster.list_host_satellites(self.cluster.config.find_host(host)?);
        let injections = satellites.into_iter().map(|id| self.inject_fault(id, kind, duration));
        futures::future::try_join_all(injections).await.map(drop)
    }

    /// Starts the fault `kind` on `satellite` and returns. The fault ends after `duration`.
    pub async fn inject_fault(
        &self,
        satellite: SatelliteId,
        kind: FaultKind,
        duration: Duration,
    ) -> Result<()> {
        let config = &self.cluster.config;
        ensure!(config.emulation.enabled, "faults need a cluster with `emulation.enabled = true`");
        self.cluster.check_satellite(satellite)?;
        kind.validate()?;
        let injection = Injection { client: self, satellite, duration };
        match kind {
            FaultKind::Kill => injection.kill_process(None).await,
            FaultKind::Pause => injection.control_process(ProcessCommand::Pause(duration)).await,
            FaultKind::PowerLoss => injection.send_fatal_fault(Fault::PowerLoss).await,
            FaultKind::EmptyDisk => injection.kill_process(Some(DiskDamage::Erase)).await,
            FaultKind::Destroy => {
                injection.control_process(ProcessCommand::Destroy).await?;
                let vacancy = Injection { duration: MAX_VACANCY_DURATION, ..injection };
                vacancy.announce_exit().await
            }
            FaultKind::OldDisk { age_ms } => {
                injection.control_process(ProcessCommand::SaveDisk).await?;
                tokio::time::sleep(Duration::from_millis(age_ms)).await;
                injection.kill_process(Some(DiskDamage::RollBack)).await
            }
            FaultKind::BitFlip { bit_count } => {
                injection.kill_process(Some(DiskDamage::FlipBits(bit_count))).await
            }
            FaultKind::SlowDisk { sync_delay_ms } => {
                injection.send_fault(Fault::SlowDisk { sync_delay_ms }).await
            }
            FaultKind::FullDisk => injection.send_fault(Fault::FullDisk).await,
            FaultKind::FailingSync { store: FaultStore::Log } => {
                injection.send_fatal_fault(Fault::FailingLogSync).await
            }
            FaultKind::FailingSync { store: FaultStore::Archive } => {
                injection.send_fault(Fault::FailingArchiveSync).await
            }
            FaultKind::FailingRead { store: FaultStore::Log } => {
                injection.kill_process(Some(DiskDamage::FailLogRead)).await
            }
            FaultKind::FailingRead { store: FaultStore::Archive } => {
                injection.send_fault(Fault::FailingArchiveRead).await
            }
            FaultKind::Cutoff { direction } => injection.cut_off(direction).await,
            FaultKind::LinkCut { neighbour } => injection.cut_link(neighbour).await,
            FaultKind::LinkThrottle { bytes_per_second } => {
                injection.send_fault(Fault::LinkThrottle { bytes_per_second }).await
            }
            FaultKind::ClockOffset { offset_ms } => {
                injection.send_fault(Fault::ClockOffset { offset_ms }).await
            }
            FaultKind::CpuThrottle { stopped_percent, whole_host } => {
                injection.limit_cpu(CpuLimit::Throttle { stopped_percent }, whole_host).await
            }
            FaultKind::CpuShortage { core_percent } => injection.confine_hosts(core_percent).await,
        }
    }
}

/// The steps of one fault.
struct Injection<'a> {
    client: &'a AdminClient,
    satellite: SatelliteId,
    duration: Duration,
}

impl Injection<'_> {
    async fn kill_process(&self, damage: Option<DiskDamage>) -> Result<()> {
        self.control_process(ProcessCommand::Kill { downtime: self.duration, damage }).await?;
        self.announce_exit().await
    }

    /// Succeeds even if no satellite remains to hear of it.
    async fn announce_exit(&self) -> Result<()> {
        _ = self.announce_outage(Fault::RouterDown(self.satellite)).await;
        Ok(())
    }

    async fn limit_cpu(&self, limit: CpuLimit, is_host_wide: bool) -> Result<()> {
        let duration = self.duration;
        self.control_process(ProcessCommand::LimitCpu { limit, duration, is_host_wide }).await
    }

    async fn confine_hosts(&self, core_percent: u8) -> Result<()> {
        let cluster = &self.client.cluster;
        let satellites = (0..cluster.config.hosts.len())
            .filter_map(|host| cluster.list_host_satellites(host).first().copied());
        let confine_host = async |satellite| {
            let injection = Injection { satellite, ..*self };
            injection.limit_cpu(CpuLimit::Confinement { core_percent }, true).await
        };
        futures::future::try_join_all(satellites.map(confine_host)).await.map(drop)
    }

    async fn send_fatal_fault(&self, fault: Fault) -> Result<()> {
        self.control_process(ProcessCommand::ExpectExit { downtime: self.duration }).await?;
        let request = self.build_request(fault);
        match self.client.send_request(self.satellite, request, INJECTION_TIMEOUT).await {
            Err(error) if error.code != ErrorCode::OutcomeUnknown => Err(error.into()),
            // The process may exit before it replies.
            _ => self.announce_exit().await,
        }
    }

    async fn cut_off(&self, direction: CutoffDirection) -> Result<()> {
        let inbound = direction != CutoffDirection::Outbound;
        let outbound = direction != CutoffDirection::Inbound;
        self.send_fault(Fault::Cutoff { inbound, outbound }).await?;
        self.announce_outage(Fault::RouterDown(self.satellite)).await
    }

    async fn cut_link(&self, neighbour: Option<u16>) -> Result<()> {
        let neighbours = self.client.cluster.config.constellation.list_neighbours(self.satellite);
        let [_, previous_slot, ..] = neighbours;
        let neighbour = neighbour.map_or(previous_slot, SatelliteId);
        ensure!(
            neighbours.contains(&neighbour),
            "satellite {} has no link to {neighbour}: its neighbours are {:?}",
            self.satellite,
            neighbours.map(|satellite| satellite.0)
        );
        self.announce_outage(Fault::LinkCut(self.satellite, neighbour)).await
    }

    /// Tells the link emulation of every running satellite about a change of the grid.
    async fn announce_outage(&self, outage: Fault) -> Result<()> {
        let (satellites, request) = (self.client.list_satellites(), self.build_request(outage));
        let results =
            self.client.broadcast_request(satellites, &request, ANNOUNCEMENT_TIMEOUT).await;
        ensure!(
            results.iter().any(|(_, result)| result.is_ok()),
            "no satellite accepted the fault"
        );
        Ok(())
    }

    async fn send_fault(&self, fault: Fault) -> Result<()> {
        let request = self.build_request(fault);
        self.client.send_request(self.satellite, request, INJECTION_TIMEOUT).await?;
        Ok(())
    }

    async fn control_process(&self, command: ProcessCommand) -> Result<()> {
        launcher::control_process(self.client, self.satellite, command).await
    }

    fn build_request(&self, fault: Fault) -> AdminRequest {
        AdminRequest::InjectFault { fault, duration_ms: self.duration.as_millis() as u64 }
    }
}
