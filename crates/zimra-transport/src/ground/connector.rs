//! [`Connector`]: opens connections from the ground to satellites.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time;
use tokio_rustls::TlsConnector;
use zimra_config::ClusterConfig;
use zimra_orbit::{Location, Schedule};
use zimra_protocol::admin::{AdminFrame, AdminReplyFrame};
use zimra_protocol::api::{ClientFrame, ServerFrame};
use zimra_protocol::limits::{MAX_FRAME_BYTES, MAX_REQUEST_BYTES};
use zimra_protocol::{SatelliteId, WorkerAddress};

use super::link::GroundLink;
use super::receiver::FrameReader;
use super::{FrameReceiver, FrameSender, TlsStream};
use crate::frame::append_frame;
use crate::handshake::{HANDSHAKE_TIMEOUT, Hello, HelloReply, MAX_HELLO_BYTES, Origin, Service};
use crate::{Credential, Role, TransportError};

/// rustls reads 4 KiB at a time. This buffer lets one system call read a whole feed page.
const READ_BUFFER_BYTES: usize = 16 * 1024;
/// TCP, TLS and the hello take one round trip each.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 3;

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

    /// Connects a terminal at `location` to a worker. It requires the terminal credential. In an
    /// emulated cluster, frames are delayed both ways, and the link closes when the satellite sets.
    pub async fn connect_terminal(
        &self,
        address: WorkerAddress,
        location: Location,
    ) -> Result<(FrameSender<ClientFrame>, FrameReceiver<ServerFrame>), TransportError> {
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
    ) -> Result<(FrameSender<AdminFrame>, FrameReceiver<AdminReplyFrame>), TransportError> {
        let hello = Hello { satellite, service: Service::Admin, origin: Origin::Admin };
        self.connect(hello, MAX_FRAME_BYTES, None).await
    }

    async fn connect<S: Serialize, R: DeserializeOwned>(
        &self,
        hello: Hello,
        send_limit_bytes: usize,
        link: Option<GroundLink>,
    ) -> Result<(FrameSender<S>, FrameReceiver<R>), TransportError> {
        // The TLS state is large, and boxing keeps it out of every caller's future.
        let handshake = Box::pin(async {
            let (read_half, write_half) = tokio::io::split(self.send_hello(hello).await?);
            let mut reader = FrameReader::new(read_half);
            reader.read_frame::<HelloReply>().await?.0?;
            let (sender, writer) = FrameSender::start(write_half, send_limit_bytes, link.clone());
            Ok((sender, FrameReceiver::new(reader, link, writer)))
        });
        let result = time::timeout(HANDSHAKE_TIMEOUT, handshake).await;
        result.unwrap_or(Err(TransportError::HandshakeTimeout))
    }

    async fn send_hello(&self, hello: Hello) -> Result<TlsStream, TransportError> {
        let address = self.cluster.get_address(&self.schedule, hello.satellite);
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        socket.write_all(&hello.service.to_preamble()).await?;
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, socket);
        let connector = TlsConnector::from(self.credential.tls.client.clone());
        let mut stream = connector.connect(Role::Host.to_server_name(), socket).await?;
        let mut frame = Vec::new();
        append_frame(&mut frame, &hello, MAX_HELLO_BYTES)?;
        stream.write_all(&frame).await?;
        stream.flush().await?;
        Ok(stream)
    }
}
