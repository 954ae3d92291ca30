//! A satellite's end of its connections: non-blocking sockets, driven by their threads' own loops.

mod admission;
mod connection;
mod endpoint;
mod fragment;
mod handshaker;
mod listener;
mod network;
mod peer;
mod poller;
mod stream;

pub use connection::ConnectionId;
pub use endpoint::{DetachedTerminal, Endpoint, Event};
pub(crate) use fragment::PeerFrame;
pub use handshaker::Handshaker;
pub use listener::{AcceptedSocket, Listener};
pub use network::Network;
