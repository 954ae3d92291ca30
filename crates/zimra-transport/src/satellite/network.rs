//! [`Network`]: what the threads of one satellite share for networking.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, Socket, TcpKeepalive, Type};
use zimra_config::{ClusterConfig, SharedSettings};
use zimra_orbit::Schedule;
use zimra_protocol::SatelliteId;

use super::Slots;
use crate::emulation::Links;
use crate::resolver::{Resolver, resolve_host};
use crate::tls::TlsConfig;
use crate::{Credential, NetworkFault, read_clocks};

/// A connection fails once its data stays unacknowledged or unread for this long. After a
/// partition, a new connection recovers sooner than TCP's exponential backoff would.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(5);
const TCP_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(60)).with_interval(Duration::from_secs(10));
/// Unsent data waits in the priority queues, where urgent frames can pass it, not in the kernel.
const MAX_UNSENT_KERNEL_BYTES: u32 = 128 * 1024;
/// BBR, the default of some kernels, paces even small frames with a timer for each connection. This
/// is the one algorithm that every kernel allows every user.
const CONGESTION_CONTROL: &[u8] = b"reno";
/// Bounds the number of connections when the process's own limit is higher.
const MAX_DESCRIPTOR_COUNT: u64 = 1 << 20;

/// A satellite's identity, credential, peer addresses and emulated links.
pub struct Network {
    pub(super) satellite: SatelliteId,
    pub(super) cluster: Arc<ClusterConfig>,
    pub(super) schedule: Arc<Schedule>,
    pub(super) settings: SharedSettings,
    pub(super) slots: Slots,
    pub(super) tls: TlsConfig,
    pub(super) id_key: Option<[u8; 16]>,
    pub(super) links: Option<Arc<Links>>,
    resolver: Resolver,
    descriptor_limit: u64,
}

impl Network {
    /// Creates the network of `satellite`, which needs the host credential.
    pub fn new(
        credential: &Credential,
        cluster: Arc<ClusterConfig>,
        schedule: Arc<Schedule>,
        satellite: SatelliteId,
        slots: Slots,
    ) -> Self {
        let create_links = |emulation| Arc::new(Links::new(emulation, schedule.clone(), satellite));
        Self {
            satellite,
            slots,
            links: cluster.get_emulation().map(create_links),
            settings: SharedSettings::new(&cluster, credential.get_id_key()),
            cluster,
            schedule,
            tls: credential.tls.clone(),
            id_key: credential.get_id_key(),
            resolver: Resolver::default(),
            descriptor_limit: getrlimit(Resource::Nofile)
                .current
                .unwrap_or(u64::MAX)
                .min(MAX_DESCRIPTOR_COUNT),
        }
    }

    /// Returns the settings that the satellite's peers must share.
    pub fn get_settings(&self) -> &SharedSettings {
        &self.settings
    }

    /// Returns the satellite's slot table.
    pub fn get_slots(&self) -> &Slots {
        &self.slots
    }

    /// Emulates `fault` for `duration`. Repeating a fault moves its end, so a zero `duration` ends
    /// it. Without emulation the call has no effect.
    pub fn inject_fault(&self, fault: NetworkFault, duration: Duration) {
        if let Some(links) = &self.links {
            links.inject_fault(read_clocks().monotonic, fault, duration);
        }
    }

    /// Returns whether `satellite` is another satellite of the constellation.
    pub(super) fn is_peer(&self, satellite: SatelliteId) -> bool {
        satellite != self.satellite && self.schedule.get_constellation().contains(satellite)
    }

    /// Returns the satellite's port: at its host's address if the host is an IP address or
    /// `localhost`, and otherwise on all interfaces.
    pub(super) fn resolve_local_address(&self) -> io::Result<SocketAddr> {
        let (host, port) = self.cluster.get_address(&self.schedule, self.satellite);
        // A machine's own name often resolves to loopback there, while other machines can reach it.
        let is_exact = host == "localhost" || host.parse::<IpAddr>().is_ok();
        let interface = match resolve_host(host)? {
            address if is_exact => address,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        Ok(SocketAddr::new(interface, port))
    }

    /// Returns the cached address of `peer`, without blocking.
    pub(super) fn get_peer_address(&self, peer: SatelliteId) -> io::Result<SocketAddr> {
        let (host, port) = self.cluster.get_address(&self.schedule, peer);
        Ok(SocketAddr::new(self.resolver.get_address(host)?, port))
    }

    /// Starts a non-blocking connection attempt.
    pub(super) fn connect_socket(&self, peer: SatelliteId) -> io::Result<mio::net::TcpStream> {
        let address = self.get_peer_address(peer)?;
        let socket = create_socket(address)?;
        match socket.connect(&address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
            _ => Ok(mio::net::TcpStream::from_std(socket.into())),
        }
    }

    /// Returns a lower bound on the share of the descriptor limit that was in use when `socket` was
    /// opened. The kernel always assigns the lowest free descriptor, so nothing needs counting.
    pub(super) fn get_descriptor_usage_percent(&self, socket: &impl AsRawFd) -> u64 {
        socket.as_raw_fd() as u64 * 100 / self.descriptor_limit
    }
}

/// Creates a non-blocking socket. Accepted sockets inherit the options of their listener.
pub(super) fn create_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_congestion(CONGESTION_CONTROL)?;
    socket.set_tcp_user_timeout(Some(TCP_USER_TIMEOUT))?;
    socket.set_tcp_keepalive(&TCP_KEEPALIVE)?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
    Ok(socket)
}
