//! Decides whether a satellite accepts a hello.
//!
//! TLS has verified that the cluster's authority issued the certificate. What remains is that the
//! certificate's role matches what the hello claims, so that no role can act as another. The one
//! exception is an operator's terminal, which gets receipts.

use std::time::Duration;

use mio::net::TcpStream;
use zimra_protocol::Timestamp;
use zimra_protocol::admin::SettingHash;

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
    hello: &Hello,
    time: Timestamp,
) -> Result<Option<Duration>, Refusal> {
    if hello.satellite != network.satellite || hello.service != service {
        return Err(Refusal::WrongAddress(network.satellite));
    }
    let location = match (role, &hello.origin, service) {
        (Role::Admin, Origin::Admin, Service::Admin) => return Ok(None),
        (Role::Host, Origin::Launcher { setting_hashes }, Service::Peers) => {
            return check_settings(network, setting_hashes).map(|()| None);
        }
        (
            Role::Host,
            Origin::Satellite { id, greeting, acceptor_slot, setting_hashes },
            Service::Peers,
        ) => {
            check_settings(network, setting_hashes)?;
            if !network.is_peer(*id) {
                return Err(Refusal::WrongRole(Role::Host));
            }
            network.slots.merge_entries([(network.satellite, *acceptor_slot)]);
            return network.slots.check_pair(*id, greeting.identity).map(|()| None);
        }
        (Role::Terminal | Role::Admin, Origin::Terminal(location), Service::Worker(_)) => *location,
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

fn check_settings(network: &Network, setting_hashes: &[SettingHash]) -> Result<(), Refusal> {
    let mismatch = network.settings.find_peer_mismatch(setting_hashes);
    mismatch.map_or(Ok(()), |name| Err(Refusal::OtherSetting(name.to_owned())))
}
