//! Decides whether a satellite accepts a hello.
//!
//! TLS has verified that the cluster's authority issued the certificate. What remains is that the
//! certificate's role matches what the hello claims, so that no role can act as another. The one
//! exception is an operator's terminal, which gets receipts.

use std::time::Duration;

use mio::net::TcpStream;
use zimra_protocol::Timestamp;

use super::Network;
use crate::handshake::{Hello, Origin};
use crate::{Refusal, Role, Service};

/// The rest is kept for satellites, operators and files.
const MAX_TERMINAL_DESCRIPTOR_PERCENT: u64 = 75;

/// Checks a hello that `service` received. If the connection is an emulated ground link, it
/// returns the time until the satellite sets.
pub(super) fn check_hello(
    network: &Network,
    service: Service,
    socket: &TcpStream,
    role: Role,
    hello: Hello,
    time: Timestamp,
) -> Result<Option<Duration>, Refusal> {
    if hello.satellite != network.satellite || hello.service != service {
        return Err(Refusal::WrongAddress(network.satellite));
    }
    let location = match (role, hello.origin, service) {
        (Role::Admin, Origin::Admin, Service::Admin) => return Ok(None),
        (Role::Host, Origin::Satellite { restore_generation, .. }, _)
            if restore_generation != network.cluster.restore_generation =>
        {
            return Err(Refusal::OtherRestoreGeneration(network.cluster.restore_generation));
        }
        (Role::Host, Origin::Satellite { worker_count, .. }, _)
            if worker_count != network.cluster.worker_count =>
        {
            return Err(Refusal::OtherWorkerCount(network.cluster.worker_count));
        }
        (Role::Host, Origin::Satellite { zone_resolution, .. }, _)
            if zone_resolution != network.cluster.zone_resolution =>
        {
            return Err(Refusal::OtherZoneResolution(network.cluster.zone_resolution));
        }
        (Role::Host, Origin::Satellite { host_assignment_hash, .. }, _)
            if host_assignment_hash != network.schedule.hash_host_assignment() =>
        {
            return Err(Refusal::OtherHostAssignment);
        }
        (Role::Host, Origin::Satellite { id, .. }, Service::Peers) if network.is_peer(id) => {
            return Ok(None);
        }
        (Role::Terminal | Role::Admin, Origin::Terminal(location), Service::Worker(_)) => location,
        _ => return Err(Refusal::WrongRole(role)),
    };
    if network.get_descriptor_usage_percent(socket) >= MAX_TERMINAL_DESCRIPTOR_PERCENT {
        return Err(Refusal::TooManyConnections);
    }
    if network.cluster.get_emulation().is_none() {
        return Ok(None);
    }
    match network.schedule.get_set_time(location, network.satellite, time) - time {
        Duration::ZERO => Err(Refusal::NotVisible),
        remaining => Ok(Some(remaining)),
    }
}
