//! [`Connector`]: opens connections from the ground to satellites.

use std::io;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::time;
use zimra_config::{ClusterConfig, SharedSettings};
use zimra_orbit::{Location, Schedule};
use zimra_protocol::admin::{AdminFrame, AdminReplyFrame};
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use zimra_protocol::{SatelliteId, SlotTable, WorkerAddress};

use super::Connection;
use super::link::GroundLink;
use super::tls_stream::TlsStream;
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, Origin, Service};
use crate::resolver::Resolver;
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
    resolver: Resolver,
}

impl Connector {
    /// Creates a connector. `schedule` must have been built from `cluster`.
    pub fn new(
        credential: Credential,
        cluster: Arc<ClusterConfig>,
        schedule: Arc<Schedule>,
    ) -> Self {
        Self::with_resolver(credential, cluster, schedule, Resolver::default())
    }

    /// Resolves every host now, because any may be the next owner's during an outage of DNS.
    fn with_resolver(
        credential: Credential,
        cluster: Arc<ClusterConfig>,
        schedule: Arc<Schedule>,
        resolver: Resolver,
    ) -> Self {
        cluster.hosts.iter().for_each(|host| _ = resolver.get_address(host));
        Self { credential, cluster, schedule, resolver }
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

    /// Returns the hashed settings of this machine.
    pub fn hash_settings(&self) -> SharedSettings {
        SharedSettings::new(&self.cluster, self.credential.get_id_key())
    }

    /// Returns the slot table of `satellite`, which refuses a machine with other settings. It
    /// requires the host credential.
    pub async fn fetch_slots(&self, satellite: SatelliteId) -> Result<SlotTable, TransportError> {
        let origin = Origin::Launcher { setting_hashes: self.hash_settings().list_hashes() };
        let hello = Hello { satellite, service: Service::Peers, origin };
        let mut connection = self.connect::<(), SlotTable>(hello, 0, None).await?;
        let result = time::timeout(HANDSHAKE_TIMEOUT, connection.receive()).await;
        result.unwrap_or(Err(TransportError::HandshakeTimeout))
    }

    /// Waits for DNS only if the satellite's host has never been resolved.
    async fn open_socket(&self, satellite: SatelliteId) -> io::Result<TcpStream> {
        let (host, port) = self.cluster.get_address(&self.schedule, satellite);
        match self.resolver.get_address(host) {
            Ok(address) => TcpStream::connect((address, port)).await,
            Err(_) => TcpStream::connect((host, port)).await,
        }
    }

    async fn connect<S: Serialize, R: DeserializeOwned>(
        &self,
        hello: Hello,
        send_limit_bytes: usize,
        link: Option<GroundLink>,
    ) -> Result<Connection<S, R>, TransportError> {
        // The TLS state is large, and boxing keeps it out of every caller's future.
        let handshake = Box::pin(async {
            let socket = self.open_socket(hello.satellite).await?;
            socket.set_nodelay(true)?;
            let stream = TlsStream::new(socket, &self.credential.tls, hello.service.to_preamble())?;
            Connection::open(stream, hello, send_limit_bytes, link).await
        });
        let result = time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
        result.unwrap_or(Err(TransportError::HandshakeTimeout))
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, Ipv4Addr};
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use tokio::net::TcpListener;

    use super::*;
    use crate::{Role, generate_credentials};

    /// The system's resolver gives this name another address, on which nothing listens.
    const HOST: &str = "localhost";
    const HOST_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

    #[tokio::test]
    async fn first_connection_to_a_host_succeeds_during_an_outage_of_dns() {
        static QUERY_COUNT: AtomicUsize = AtomicUsize::new(0);
        let resolver = Resolver::new(|_| match QUERY_COUNT.fetch_add(1, Ordering::Relaxed) {
            0 => Ok(HOST_ADDRESS),
            _ => Err(io::ErrorKind::TimedOut.into()),
        });
        let listener = TcpListener::bind((HOST_ADDRESS, 0)).await.unwrap();
        let mut config = ClusterConfig::load_full();
        (config.hosts, config.base_port) =
            (vec![HOST.into()], listener.local_addr().unwrap().port());
        let directory = tempfile::tempdir().unwrap();
        generate_credentials(directory.path()).unwrap();
        let credential = Credential::load(directory.path(), Role::Terminal).unwrap();
        let schedule = Arc::new(config.build_schedule().unwrap());
        let connector = Connector::with_resolver(credential, config.into(), schedule, resolver);
        let resolution = async {
            while QUERY_COUNT.load(Ordering::Relaxed) == 0
                || connector.resolver.get_address(HOST).is_err()
            {
                time::sleep(Duration::from_millis(1)).await;
            }
        };
        time::timeout(Duration::from_secs(60), resolution).await.unwrap();
        connector.open_socket(SatelliteId(0)).await.unwrap();
    }
}
