//! The messages that open a connection.
//!
//! The connector sends a plaintext preamble that names a [`Service`], completes the TLS handshake
//! and sends a [`Hello`]. The satellite answers with a [`HelloReply`]. The preamble only selects an
//! endpoint: the hello repeats it under TLS, and the certificate alone grants a role.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_orbit::Location;
use zimra_protocol::SatelliteId;

use crate::Role;

/// The time from the TCP connection attempt to the reply to the hello.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit of a [`Hello`] or [`HelloReply`] frame.
pub(crate) const MAX_HELLO_BYTES: usize = 256;

pub(crate) type Preamble = [u8; 4];

/// The part of a satellite that serves a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// A worker, by index. It serves terminals.
    Worker(u8),
    /// The service for operators.
    Admin,
    /// The links to other satellites, which all workers share.
    Peers,
}

impl Service {
    pub(crate) fn to_preamble(self) -> Preamble {
        match self {
            Self::Worker(index) => [b'Z', b'M', b'W', index],
            Self::Admin => *b"ZMA\0",
            Self::Peers => *b"ZMP\0",
        }
    }

    pub(crate) fn from_preamble(preamble: Preamble, worker_count: u8) -> Option<Self> {
        let mut services = (0..worker_count).map(Self::Worker).chain([Self::Admin, Self::Peers]);
        services.find(|service| service.to_preamble() == preamble)
    }
}

/// The first frame from the connector.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The satellite that the connector expects to reach.
    pub(crate) satellite: SatelliteId,
    pub(crate) service: Service,
    pub(crate) origin: Origin,
}

/// What the connector claims to be.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Origin {
    Satellite {
        id: SatelliteId,
        restore_generation: u64,
        worker_count: u8,
        zone_resolution: u8,
        host_assignment_hash: [u8; 8],
    },
    Terminal(Location),
    Admin,
}

/// The first frame from the satellite.
pub(crate) type HelloReply = Result<(), Refusal>;

/// Why a satellite refused an authenticated connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The certificate has this role, which does not permit the connection.
    #[error("the {0} credential does not permit this kind of connection")]
    WrongRole(Role),
    /// The hello names another satellite or service than the one that received it.
    #[error("the address belongs to satellite {0}; check `hosts` and `base_port` in cluster.toml")]
    WrongAddress(SatelliteId),
    /// The satellite is below the terminal's horizon. Only an emulated cluster checks this.
    #[error("the satellite is not visible from the terminal's location")]
    NotVisible,
    /// The satellite keeps its remaining file descriptors for other satellites and its disk.
    #[error("the satellite has too many connections")]
    TooManyConnections,
    /// The satellite has this `restore_generation`, so it issues other ids than the connector.
    #[error("its `restore_generation` is {0}; use the newest cluster.toml on every host")]
    OtherRestoreGeneration(u64),
    /// The satellite has this `worker_count`, so the connector would ask the wrong worker for a
    /// replica, and mistake its answer for an empty disk.
    #[error("its `worker_count` is {0}; use the same cluster.toml on every host")]
    OtherWorkerCount(u8),
    /// The satellite assigns satellites to other hosts than the connector does, so the two would
    /// place shards differently, and some satellites would run twice.
    #[error(
        "it assigns satellites to other hosts; use the same `hosts` and `host_strides` on every host"
    )]
    OtherHostAssignment,
    /// The satellite has this `zone_resolution`, so it assigns cells to other workers and owners.
    #[error("its `zone_resolution` is {0}; use the same cluster.toml on every host")]
    OtherZoneResolution(u8),
}
