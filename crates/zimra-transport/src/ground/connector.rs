//! [`Connector`]: opens connections from the ground to satellites.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time;
use zimra_config::ClusterConfig;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::admin::{AdminFrame, AdminReplyFrame};
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use zimra_protocol::{SatelliteId, WorkerAddress};

use super::Connection;
use super::link::GroundLink;
use super::tls_stream::TlsStream;
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, Origin, Service};
use crate::{Credential, TransportError};

/// TCP, TLS and the hello take one round trip each.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;

/// A terminal's connection to a worker.
pub type TerminalConnection = Connection<ClientFrame, ServerFrame>;
/// An operator's connection to a satellite.
pub type AdminConnection = Connection<AdminFrame, AdminReplyFrame>;

/// Opens connections to the satellites of one cluster. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Connector {
    credential: Credential,
    cluster: Arc<ClusterConfig>,
    schedule: Arc<Schedule>,
}

impl Connector {
    /// Creates a connector. `schedule` must have been built from `cluster`.
    pub fn new(
        credential: Credential,
        cluster: Arc<ClusterConfig>,
        schedule: Arc<Schedule>,
    ) -> Self {
        Self { credential, cluster, schedule }
    }

    /// Connects a terminal at `location` to a worker. It requires the terminal credential, or the
    /// admin credential for receipts. In an emulated cluster, frames are delayed both ways, and the
    /// link closes when the satellite sets.
    pub async fn connect_terminal(
        &self,
        address: WorkerAddress,
        location: Location,
    ) -> Result<TerminalConnection, TransportError> {
        let WorkerAddress { satellite, worker } = address;
        let link = self.cluster.get_emulation().map(|emulation| {
            GroundLink::new(emulation, self.schedule.clone(), location, satellite)
        });
        if let Some(link) = &link {
            time::sleep(link.get_round_trip_time() * HANDSHAKE_ROUND_TRIP_COUNT).await;
        }
        let hello = Hello {
            satellite,
            service: Service::Worker(worker),
            origin: Origin::Terminal(location),
        };
        self.connect(hello, MAX_REQUEST_BYTES, link).await
    }

    /// Connects an operator to `satellite`, with no emulated delay. It requires the admin
    /// credential. The satellite passes each request to the worker that it concerns.
    pub async fn connect_admin(
        &self,
        satellite: SatelliteId,
    ) -> Result<AdminConnection, TransportError> {
        let hello = Hello { satellite, service: Service::Admin, origin: Origin::Admin };
        self.connect(hello, MAX_FRAME_BYTES, None).await
    }

    async fn connect<S: Serialize, R: DeserializeOwned>(
        &self,
        hello: Hello,
        send_limit_bytes: usize,
        link: Option<GroundLink>,
    ) -> Result<Connection<S, R>, TransportError> {
        // The TLS state is large, and boxing keeps it out of every caller's future.
        let handshake = Box::pin(async {
            let address = self.cluster.get_address(&self.schedule, hello.satellite);
            let socket = TcpStream::connect(address).await?;
            socket.set_nodelay(true)?;
            let stream = TlsStream::new(socket, &self.credential.tls, hello.service.to_preamble())?;
            Connection::open(stream, hello, send_limit_bytes, link).await
        });
        let result = time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
        result.unwrap_or(Err(TransportError::HandshakeTimeout))
    }
}
