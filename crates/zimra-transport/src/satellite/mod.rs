//! A satellite's end of its connections: non-blocking sockets, driven by their threads' own loops.

mod admission;
mod bundle;
mod connection;
mod endpoint;
mod fragment;
mod listener;
mod network;
mod peer;
mod poller;
mod probes;
mod slots;
mod stream;
mod waiter;

pub use connection::ConnectionId;
pub use endpoint::{Endpoint, Event, SharedCount};
pub(crate) use fragment::PeerFrame;
pub use listener::{AcceptedSocket, Listener};
pub use network::Network;
pub use probes::{ProbeReply, ProbeResponder, Prober};
pub use slots::Slots;
pub use waiter::{Waiter, Waker};
