//! Liveness probes, as UDP datagrams: a [`Prober`] sends them to the port of a [`ProbeResponder`].
//!
//! They need no connection, because the thread that owns the connections may be the starved one. A
//! saturated machine gives a thread a few milliseconds a second, so the responder does little, waits
//! for no lock, and gets one probe for all workers of a satellite.
//!
//! A datagram starts with an HMAC under a key that only satellites and operators have. A reply echoes
//! its probe's time, so a copy of it proves nothing later.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ring::hmac;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use zimra_protocol::timing::PROBE_INTERVAL;
use zimra_protocol::{MonotonicTime, Priority, SatelliteId, codec};

use super::{Network, PeerFrame};
use crate::emulation::Direction;
use crate::handshake::HANDSHAKE_TIMEOUT;
use crate::{read_clocks, read_monotonic_clock};

const TAG_BYTES: usize = 32;
const MAX_DATAGRAM_BYTES: usize = 128;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Datagram {
    prober: SatelliteId,
    responder: SatelliteId,
    /// On the prober's clock.
    probed_at: MonotonicTime,
    emulated_round_trip: Duration,
    /// `None` in a probe. A reply has the age of the responder's process, and whether that is starved.
    reply: Option<(Duration, bool)>,
}

struct AuthenticatedSocket {
    socket: UdpSocket,
    key: hmac::Key,
}

impl AuthenticatedSocket {
    fn bind(network: &Network, address: SocketAddr) -> io::Result<Self> {
        let secret = network.id_key.ok_or(io::Error::other("the credential has no id key"))?;
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &secret), b"zimra liveness probes");
        let key = hmac::Key::new(hmac::HMAC_SHA256, key.as_ref());
        Ok(Self { socket: UdpSocket::bind(address)?, key })
    }

    /// The datagram may be lost.
    fn send_datagram(&self, to: SocketAddr, datagram: Datagram) {
        let body = codec::encode(&datagram);
        _ = self.socket.send_to(&[hmac::sign(&self.key, &body).as_ref(), &body].concat(), to);
    }

    /// Returns the next valid datagram, with its source.
    fn receive_datagram(&self) -> io::Result<(Datagram, SocketAddr)> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let (length, source) = match self.socket.recv_from(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            };
            if let Some((tag, body)) = buffer[..length].split_at_checked(TAG_BYTES)
                && hmac::verify(&self.key, body, tag).is_ok()
                && let Ok(datagram) = codec::decode(body)
            {
                return Ok((datagram, source));
            }
        }
    }
}

/// The satellite's UDP port.
pub struct ProbeResponder {
    network: Arc<Network>,
    socket: AuthenticatedSocket,
}

impl ProbeResponder {
    /// Binds the port that has the number of the satellite's TCP port.
    pub fn bind(network: Arc<Network>) -> io::Result<Self> {
        let socket = AuthenticatedSocket::bind(&network, network.resolve_local_address()?)?;
        Ok(Self { network, socket })
    }

    /// Answers each probe with the result of `check_starvation`, if there is one. It returns only if
    /// the socket fails.
    pub fn serve_probes(
        self,
        mut check_starvation: impl FnMut() -> Option<bool>,
    ) -> io::Result<Infallible> {
        let (started_at, mut is_cut_off) = (read_monotonic_clock(), false);
        loop {
            let (probe, source) = self.socket.receive_datagram()?;
            let (now, links) = (read_monotonic_clock(), self.network.links.as_ref());
            is_cut_off = links.and_then(|it| it.try_check_cutoff(now)).unwrap_or(is_cut_off);
            if probe.responder == self.network.satellite
                && probe.reply.is_none()
                && !is_cut_off
                && let Some(is_starved) = check_starvation()
            {
                let reply = Some((now - started_at, is_starved));
                self.socket.send_datagram(source, Datagram { reply, ..probe });
            }
        }
    }
}

/// The reply of a satellite whose process runs and is reachable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbeReply {
    /// The probed satellite.
    pub from: SatelliteId,
    /// When its process started, on the local clock.
    pub started_at: MonotonicTime,
    /// Whether one of its threads is late because it waits for a core.
    pub is_starved: bool,
}

#[derive(Default)]
struct Target {
    probed_at: MonotonicTime,
    newest_reply: Option<Datagram>,
}

/// Sends the probes of all threads of a satellite. No method blocks.
pub struct Prober {
    network: Arc<Network>,
    socket: AuthenticatedSocket,
    targets: Mutex<FxHashMap<SatelliteId, Target>>,
}

impl Prober {
    /// Binds an ephemeral port.
    pub fn bind(network: Arc<Network>) -> io::Result<Self> {
        let address = SocketAddr::new(network.resolve_local_address()?.ip(), 0);
        let socket = AuthenticatedSocket::bind(&network, address)?;
        socket.socket.set_nonblocking(true)?;
        Ok(Self { network, socket, targets: Mutex::default() })
    }

    /// Probes `to`, unless that was done lately. Returns the time of its latest probe.
    pub fn send_probe(&self, to: SatelliteId) -> MonotonicTime {
        let probed_at = read_monotonic_clock();
        {
            let mut targets = self.lock_targets();
            let target = targets.entry(to).or_default();
            if probed_at - target.probed_at < PROBE_INTERVAL {
                return target.probed_at;
            }
            target.probed_at = probed_at;
        }
        if let Some(emulated_round_trip) = self.emulate_round_trip(to)
            && let Ok(address) = self.network.get_peer_address(to)
        {
            let (prober, responder) = (self.network.satellite, to);
            let probe = Datagram { prober, responder, probed_at, emulated_round_trip, reply: None };
            self.socket.send_datagram(address, probe);
        }
        probed_at
    }

    /// Removes from `probes` those that have timed out or have a reply, and returns the replies.
    /// Each has a satellite, and the result of [`Self::send_probe`].
    pub fn take_replies(&self, probes: &mut Vec<(SatelliteId, MonotonicTime)>) -> Vec<ProbeReply> {
        while let Ok((reply, _)) = self.socket.receive_datagram() {
            if let Some(target) = self.lock_targets().get_mut(&reply.responder)
                && reply.prober == self.network.satellite
                && reply.probed_at <= target.probed_at
                && target.newest_reply.is_none_or(|newest| newest.probed_at < reply.probed_at)
            {
                target.newest_reply = Some(reply);
            }
        }
        let (now, targets, mut replies) = (read_monotonic_clock(), self.lock_targets(), Vec::new());
        probes.retain(|&(from, probed_at)| {
            let reply = (targets.get(&from).and_then(|target| target.newest_reply)).filter(|it| {
                probed_at <= it.probed_at && probed_at + it.emulated_round_trip <= now
            });
            replies.extend(reply.and_then(|it| {
                let (age, is_starved) = it.reply?;
                Some(ProbeReply { from, started_at: it.probed_at - age, is_starved })
            }));
            reply.is_none() && now - probed_at < HANDSHAKE_TIMEOUT
        });
        replies
    }

    /// Returns `None` if the probe or its reply is lost on this satellite's side.
    fn emulate_round_trip(&self, peer: SatelliteId) -> Option<Duration> {
        let Some(links) = &self.network.links else { return Some(Duration::ZERO) };
        let payload = (&[0; MAX_DATAGRAM_BYTES][..]).into();
        let frame = PeerFrame { peer, priority: Priority::Control, transit: None, payload };
        let compute_delay = |direction| links.compute_delay(read_clocks(), direction, &frame);
        Some(2 * compute_delay(Direction::Outbound)? + compute_delay(Direction::Inbound)?)
    }

    fn lock_targets(&self) -> MutexGuard<'_, FxHashMap<SatelliteId, Target>> {
        self.targets.lock().expect("no thread panics while it holds the lock")
    }
}
