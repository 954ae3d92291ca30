//! Authenticated, framed connections to and between satellites, and the emulation of their links.
//!
//! - A [`Credential`] proves a [`Role`] in one cluster. [`generate_credentials`] creates them.
//! - On the ground, a [`Connector`] opens a [`Connection`] on tokio.
//! - A [`LinkScheduler`] at each end of a terminal's connection decides which frames use the link.
//! - A satellite has one [`Network`]. Its [`Listener`] accepts sockets, and non-blocking
//!   [`Endpoint`]s serve them. A thread waits for its endpoints with a [`Waiter`].
//! - Satellites refuse a peer that their [`Slots`] ban, and spread that table by gossip.

mod clock;
mod credential;
mod emulation;
mod error;
mod frame;
mod ground;
mod handshake;
mod resolver;
mod satellite;
mod scheduler;
mod tls;

pub use clock::{read_clocks, read_monotonic_clock, round_up_to_tick};
pub use credential::{Credential, CredentialError, Role, generate_credentials};
pub use emulation::NetworkFault;
pub use error::TransportError;
pub use ground::{AdminConnection, Connection, Connector, ScheduledConnection, TerminalConnection};
pub use handshake::{Refusal, Service};
pub use satellite::{
    AcceptedSocket, ConnectionId, Endpoint, Event, Listener, Network, ProbeReply, ProbeResponder,
    Prober, SharedCount, Slots, Waiter, Waker,
};
pub use scheduler::{
    LinkEstimate, LinkScheduler, RateEstimator, SatelliteScheduler, ScheduledFrame, Scheduling,
    TerminalScheduler, TransferState,
};

/// The number of variants of `zimra_protocol::Priority`.
const PRIORITY_COUNT: usize = zimra_protocol::Priority::Bulk as usize + 1;
