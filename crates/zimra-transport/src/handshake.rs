//! The messages that open a connection.
//!
//! The connector sends a plaintext preamble that names a [`Service`], completes the TLS handshake
//! and sends a [`Hello`]. The satellite answers with a [`HelloReply`]. The preamble only selects an
//! endpoint: the hello repeats it under TLS, and the certificate alone grants a role.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zimra_config::get_mismatch_advice;
use zimra_orbit::Location;
use zimra_protocol::admin::SettingHash;
use zimra_protocol::{SatelliteId, Slot};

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
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The satellite that the connector expects to reach.
    pub(crate) satellite: SatelliteId,
    pub(crate) service: Service,
    pub(crate) origin: Origin,
}

/// What the connector claims to be.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Origin {
    Satellite {
        id: SatelliteId,
        greeting: Greeting,
        /// The entry that the connector's slot table has for the acceptor.
        acceptor_slot: Slot,
        setting_hashes: Vec<SettingHash>,
    },
    Terminal(Location),
    Admin,
    /// A machine that is about to start satellites. The frame after the reply is the slot table.
    Launcher {
        setting_hashes: Vec<SettingHash>,
    },
}

/// What two satellites tell each other about their slots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// The entry of the slot table that the sender was started with.
    pub(crate) identity: Slot,
    pub(crate) slot_digest: u64,
}

/// The first frame from the satellite. Only another satellite receives a greeting.
pub(crate) type HelloReply = Result<Option<Greeting>, Refusal>;

/// Why a satellite refused an authenticated connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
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
    /// The satellite has another value for this setting, so the two would place data differently or
    /// issue other ids.
    #[error("it has another `{0}`: {advice}", advice = get_mismatch_advice(.0))]
    OtherSetting(String),
    /// The connector's entry of `host_generations` is lower than the slot table's, so another machine
    /// has taken over its satellites.
    #[error(
        "`zimra replace` gave this host's satellites to another machine: stop this host and keep it \
         stopped or, if it is the new machine, restart it with the cluster.toml that `replace` wrote"
    )]
    ReplacedHost,
    /// The same holds for the satellite's own host.
    #[error(
        "it runs on a machine that `zimra replace` has replaced, or with an older cluster.toml"
    )]
    ReplacedAcceptor,
    /// The connector has been retired, as this entry of its slot shows.
    #[error("`zimra retire` has banned this satellite")]
    Retired(Slot),
    /// The satellite has been retired.
    #[error("`zimra retire` has banned it")]
    RetiredAcceptor,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handshake_matches_its_golden_file() {
        zimra_golden::Golden::default()
            .add_type::<(Hello, HelloReply)>("handshake")
            .assert_file("golden/handshake.txt");
    }
}
